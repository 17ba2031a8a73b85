//! One channel's transactions, the wallet's and the attacker's, all with real signatures.

pub(crate) mod funding;

use bitcoin::hex::DisplayHex;
use ferro_actors::channel::anchor_child;
use ferro_attack::reorg::DoubleSpend;
use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use serde::{Deserialize, Serialize};

/// What a rescue pays when it has no rival, in sat/vB. It beats about nine payments in ten.
pub(crate) const RESCUE_RATE: u64 = 25;
/// What a commitment pays of that, if it is sent without its child.
const OWN_WAY_RATE: u64 = 15;
const CHILD_VBYTES: u64 = 152;
/// A pin of 1,100 vbytes that pays 30 sat/vB, and what the wallet pays to outbid it.
pub(crate) const PIN_SAT: u64 = 33_000;
pub(crate) const OUTBID_SAT: u64 = 45_000;
/// What each move of a cycle adds to the last.
const STEP_SAT: u64 = 1_000;
/// The wallets' coins count up from here, and the attacker's down from the last.
const FIRST_COIN: u32 = 1 << 30;
/// Apart from those, since a channel goes without its funding until that has confirmed.
const FIRST_FUNDING_COIN: u32 = FIRST_COIN + (1 << 28);
/// About 100 sat/vB, which no block leaves out.
const FUNDING_FEE_SAT: u64 = 11_000;

/// How a rescue is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Path {
    /// By `submitpackage` or `submitladder`, at a node with the usual settings.
    Courier,
    /// The same, at a node whose courier is off.
    Gossip,
    /// The parent and then the child, by `sendrawtransaction`. The parent pays its own way.
    Raw,
}

impl Path {
    pub(crate) const ALL: [Self; 3] = [Self::Courier, Self::Gossip, Self::Raw];

    pub(crate) fn label(self) -> &'static str {
        match self {
            Self::Courier => "courier",
            Self::Gossip => "gossip alone",
            Self::Raw => "sendrawtransaction",
        }
    }
}

pub(crate) struct Channel {
    number: u32,
    path: Path,
    /// Added to the commitment's witness.
    filler_bytes: usize,
    /// Whether its coins come from its [funding](Self::funding_txs), and not straight from the genesis block.
    is_funded: bool,
}

impl Channel {
    pub(crate) fn new(number: u32, path: Path) -> Self {
        Self { number, path, filler_bytes: 0, is_funded: false }
    }

    /// One that spends the outputs of its [funding](Self::funding_txs), which must have confirmed.
    pub(crate) fn funded(number: u32, path: Path) -> Self {
        Self { is_funded: true, ..Self::new(number, path) }
    }

    /// One transaction for a channel's own coin, and one for the coin that pays its fees.
    pub(crate) fn funding_txs(number: u32) -> [Tx; 2] {
        [0, 1].map(|nth| funding_tx(number, nth))
    }

    /// The same, with a commitment that is too many bytes to be pushed. Only a simulated signature
    /// takes filler, so that is the one exception to real signatures.
    pub(crate) fn heavy(self) -> Self {
        Self { filler_bytes: 25_000, ..self }
    }

    /// The commitment and its child, at the usual feerate.
    pub(crate) fn rescue(&self) -> [Tx; 2] {
        let parent_vbytes = u64::from(self.commitment(2).vsize());
        let parent_sat = if self.path == Path::Raw { OWN_WAY_RATE * parent_vbytes } else { 0 };
        self.close(parent_sat, RESCUE_RATE * (parent_vbytes + CHILD_VBYTES) - parent_sat)
    }

    /// The same for a given fee. A commitment that travels alone must win alone, so it pays that
    /// fee itself, and its child pays the usual feerate on top.
    pub(crate) fn rescue_paying(&self, fee_sat: u64) -> [Tx; 2] {
        match self.path {
            Path::Raw => self.close(fee_sat, RESCUE_RATE * CHILD_VBYTES),
            Path::Courier | Path::Gossip => self.close(0, fee_sat),
        }
    }

    fn close(&self, parent_sat: u64, child_sat: u64) -> [Tx; 2] {
        let parent = self.commitment(2).fee_sat(parent_sat).build();
        let child = anchor_child(&parent, self.coin(1));
        [parent, child.ecdsa().fee_sat(child_sat).build()]
    }

    /// The commitment, and four children of which the last two outbid a pin.
    pub(crate) fn ladder(&self) -> (Tx, [Tx; 4]) {
        let [parent, first] = self.rescue();
        let [second, third, fourth] = [PIN_SAT / 2, OUTBID_SAT, 2 * OUTBID_SAT]
            .map(|fee_sat| self.rescue_paying(fee_sat)[1].clone());
        (parent, [first, second, third, fourth])
    }

    /// A revoked commitment, with as large a child as version 3 allows.
    pub(crate) fn pin(&self) -> [Tx; 2] {
        let revoked = self.commitment(3).build();
        let child = anchor_child(&revoked, self.attacker_coin()).pad(760);
        [revoked, child.ecdsa().fee_sat(PIN_SAT).build()]
    }

    /// A child that takes the commitment's anchor, and then the payment that withdraws it. Also
    /// returns that payment's fee, which is what the cycle costs.
    pub(crate) fn cycle(&self, commitment: &Tx) -> ([Tx; 2], u64) {
        let fee_sat = RESCUE_RATE * (u64::from(commitment.vsize()) + CHILD_VBYTES) + 2 * STEP_SAT;
        let displacer = anchor_child(commitment, self.attacker_coin()).fee_sat(fee_sat - STEP_SAT);
        let withdrawal = TxBuilder::new([self.attacker_coin()]).fee_sat(fee_sat);
        ([displacer.ecdsa().build(), withdrawal.ecdsa().build()], fee_sat)
    }

    /// The same two, dear enough for any block.
    pub(crate) fn double_spend(&self) -> DoubleSpend {
        let [commitment, _] = self.rescue();
        let rival = anchor_child(&commitment, self.attacker_coin()).fee_sat(2 * OUTBID_SAT);
        let withdrawal = TxBuilder::new([self.attacker_coin()]).fee_sat(STEP_SAT);
        DoubleSpend { old: [commitment, rival.ecdsa().build()], new: withdrawal.ecdsa().build() }
    }

    fn commitment(&self, outputs: usize) -> TxBuilder {
        let commitment = TxBuilder::new([self.coin(0)]).version(3).outputs(outputs).anchor();
        match self.filler_bytes {
            0 => commitment.ecdsa(),
            bytes => commitment.witness_pad(bytes),
        }
    }

    fn coin(&self, nth: u32) -> Utxo {
        match self.is_funded {
            true => Utxo::of(&funding_tx(self.number, nth), 0),
            false => Utxo::genesis(FIRST_COIN + 2 * self.number + nth),
        }
    }

    fn attacker_coin(&self) -> Utxo {
        Utxo::genesis(u32::MAX - self.number)
    }
}

fn funding_tx(channel: u32, nth: u32) -> Tx {
    TxBuilder::new([Utxo::genesis(FIRST_FUNDING_COIN + 2 * channel + nth)])
        .fee_sat(FUNDING_FEE_SAT)
        .build()
}

pub(crate) fn hex(tx: &Tx) -> String {
    tx.bytes().to_lower_hex_string()
}

pub(crate) fn hex_all(txs: &[Tx]) -> Vec<String> {
    txs.iter().map(hex).collect()
}
