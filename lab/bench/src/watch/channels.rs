//! Every revoked state of every channel, made again from its number whenever it is needed.

use std::collections::{HashSet, VecDeque};

use bitcoin::hex::DisplayHex;
use ferro_chain::hashing::KeyedHasher;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{GENESIS_TXID, Tx};
use serde_json::{Value, json};

use super::Options;

/// Far above what the traffic pays.
const FEE_SAT: u64 = 200_000;

pub(super) struct Channels {
    count: u32,
    hasher: KeyedHasher,
    /// The states that have yet to be published, each of another channel.
    cheats: VecDeque<u32>,
    /// Their justice has real signatures. Nothing verifies the others', and signing them would take minutes.
    signed: HashSet<u32>,
}

/// A commitment that its channel has revoked, and what punishes it.
pub(super) struct State {
    pub channel: u32,
    pub cheat: Tx,
    pub justice: Tx,
}

impl Channels {
    pub fn new(options: &Options, most_cheats: usize) -> Self {
        let (count, hasher) = (options.channels, KeyedHasher::new(options.seed));
        let unsigned = Self { count, hasher, cheats: VecDeque::new(), signed: HashSet::new() };
        // A large prime spreads them over the store.
        let numbers = (0..u64::from(options.armed))
            .map(|nth| (nth * 2_654_435_761 % u64::from(options.armed)) as u32);
        let mut cheated = HashSet::new();
        let cheats = numbers.filter(|number| cheated.insert(unsigned.channel_of(*number)));
        let cheats = VecDeque::from_iter(cheats.take(most_cheats));
        Self { signed: cheats.iter().copied().collect(), cheats, ..unsigned }
    }

    pub fn next_cheat(&mut self) -> Option<State> {
        self.cheats.pop_front().map(|number| self.state(number))
    }

    /// A thousandth of the channels have a tenth of the states, and of 900,000 the busiest has a hundredth.
    fn channel_of(&self, number: u32) -> u32 {
        let draw = (self.hasher.hash(&number) >> 11) as f64 / (1u64 << 53) as f64;
        (draw.powi(3) * f64::from(self.count)) as u32
    }

    pub fn state(&self, number: u32) -> State {
        let channel = self.channel_of(number);
        let cheat = TxBuilder::new([Utxo::genesis(channel)])
            .fee_sat(FEE_SAT + u64::from(number % 50_000_000));
        let cheat = cheat.outputs(2).witness_pad(110).build();
        let justice = TxBuilder::new([Utxo::of(&cheat, 0)]).fee_sat(FEE_SAT).witness_pad(45);
        let justice =
            if self.signed.contains(&number) { justice.witness_pad(0).ecdsa() } else { justice }
                .build();
        State { channel, cheat, justice }
    }
}

pub(super) fn funding(channel: u32) -> Value {
    json!({"txid": *GENESIS_TXID, "vout": channel})
}

pub(super) fn hex(tx: &Tx) -> String {
    tx.bytes().to_lower_hex_string()
}
