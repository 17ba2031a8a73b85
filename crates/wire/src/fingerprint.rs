//! A short name for a transaction with its witness.

use bitcoin::hashes::Hash;
use ferro_chain::{Tx, Txid};

/// A transaction's name inside one node: enough to work out its id on any link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fingerprint {
    /// The first four bytes of the txid.
    pub prefix: u32,
    /// The first eight bytes of the wtxid.
    pub digest: u64,
}

impl Fingerprint {
    /// That of `tx`.
    pub fn of(tx: &Tx) -> Self {
        let [a, b, c, d, e, f, g, h, ..] = tx.wtxid().to_byte_array();
        Self { prefix: prefix_of(tx.txid()), digest: u64::from_le_bytes([a, b, c, d, e, f, g, h]) }
    }
}

/// The first four bytes of a txid.
pub fn prefix_of(txid: Txid) -> u32 {
    let [a, b, c, d, ..] = txid.to_byte_array();
    u32::from_le_bytes([a, b, c, d])
}
