//! Every revoked state of every channel, made again from its number whenever it is needed.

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
}

/// A commitment that its channel has revoked, and what punishes it.
pub(super) struct State {
    pub channel: u32,
    pub cheat: Tx,
    pub justice: Tx,
}

impl Channels {
    pub fn new(options: &Options) -> Self {
        Self { count: options.channels, hasher: KeyedHasher::new(options.seed) }
    }

    /// A thousandth of the channels have a tenth of the states, and of 900,000 the busiest has a hundredth.
    pub fn state(&self, number: u32) -> State {
        let draw = (self.hasher.hash(&number) >> 11) as f64 / (1u64 << 53) as f64;
        let channel = (draw.powi(3) * f64::from(self.count)) as u32;
        let cheat = TxBuilder::new([Utxo::genesis(channel)])
            .fee_sat(FEE_SAT + u64::from(number % 50_000_000));
        let cheat = cheat.outputs(2).witness_pad(110).build();
        let justice =
            TxBuilder::new([Utxo::of(&cheat, 0)]).fee_sat(FEE_SAT).witness_pad(45).build();
        State { channel, cheat, justice }
    }
}

pub(super) fn funding(channel: u32) -> Value {
    json!({"txid": *GENESIS_TXID, "vout": channel})
}

pub(super) fn hex(tx: &Tx) -> String {
    tx.bytes().to_lower_hex_string()
}
