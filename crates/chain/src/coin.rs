//! Unspent outputs, and the ones that the chain starts with.

use std::sync::LazyLock;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};

use crate::hashing::sha256;
use crate::{Output, Script, Tx};

/// One coin, in sat.
pub const COIN_SAT: u64 = 100_000_000;

/// How many genesis coins a network has, unless it limits them.
pub const ALL_GENESIS_COINS: u64 = 1 << 32;
/// As many as one transaction can show to a wallet, in the 4 MB to which decoders limit it.
pub const SHOWN_GENESIS_COINS: u32 = 128_000;

/// The txid whose outputs are the genesis coins. No transaction has it.
pub static GENESIS_TXID: LazyLock<Txid> =
    LazyLock::new(|| Txid::from_byte_array(sha256(&[b"ferrocoin genesis"])));

/// Where genesis coin `index` is.
#[inline]
pub fn genesis_outpoint(index: u32) -> OutPoint {
    OutPoint::new(*GENESIS_TXID, index)
}

/// An unspent output, with what the rules need to know about its origin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coin {
    /// What it holds.
    pub value_sat: u64,
    /// Who may spend it.
    pub script: Script,
    /// The block that made it. An unconfirmed output counts as made by the next block.
    pub height: u32,
    /// Whether it has to mature.
    pub is_coinbase: bool,
}

impl Coin {
    /// The coin that `output` becomes at `height`.
    #[inline]
    pub fn new(output: Output<'_>, height: u32, is_coinbase: bool) -> Self {
        Self {
            value_sat: output.value_sat,
            script: Script::new(output.script),
            height,
            is_coinbase,
        }
    }

    /// A genesis coin. They are all alike.
    #[inline]
    pub fn genesis() -> Self {
        Self { value_sat: COIN_SAT, script: Script::faucet(), height: 0, is_coinbase: false }
    }
}

impl Tx {
    /// The coin that output `vout` becomes at `height`, unless it is absent or can never be spent.
    #[inline]
    pub fn coin(&self, vout: u32, height: u32) -> Option<Coin> {
        let output = self.output(vout).filter(|output| !output.is_unspendable())?;
        Some(Coin::new(output, height, self.is_coinbase()))
    }
}
