//! The keys under which coins are filed.

use ferro_chain::{OutPoint, Txid};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

/// The most outputs in one record of the ledger. Scripts are at most 10,000 bytes, so a page's length
/// fits in an [`Extent`](super::ledger::Extent).
pub const RECORD_OUTPUTS: u32 = 16;
/// The flags in one word of the index.
pub const WORD_FLAGS: u64 = 63;

/// Makes keys. Peers choose txids and genesis coins, so without a secret they could aim them all at
/// one page of a run, and make it spill over hundreds.
#[derive(Clone, Copy, Debug)]
pub struct Secret(pub u64);

impl Secret {
    /// The key of the pointers to the record that holds output `vout` of `txid`.
    pub fn pointer_key(self, txid: &Txid, vout: u32) -> u64 {
        xxh3_64_with_seed(txid.as_ref(), self.0 ^ u64::from(vout / RECORD_OUTPUTS))
    }

    /// What stands for `txid` in the ledger. To be taken for another, a txid must share this with it,
    /// and also a pointer's key or a page. Nobody without the secret can search for such a pair.
    pub fn record_name(self, txid: &Txid) -> [u8; 12] {
        let hash = xxh3_128_with_seed(txid.as_ref(), !self.0).to_le_bytes();
        std::array::from_fn(|at| hash[at])
    }

    pub fn cache_key(self, &OutPoint { txid, vout }: &OutPoint) -> u64 {
        xxh3_64_with_seed(txid.as_ref(), self.0 ^ u64::from(vout))
    }

    /// The key of the word that holds `flag`, and the flag's bit in it.
    pub fn word_key(self, flag: u64) -> (u64, u64) {
        // SplitMix64's finalizer. Each step can be undone, so no two words share a key.
        let mut key = (flag / WORD_FLAGS) ^ self.0;
        key = (key ^ key >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        key = (key ^ key >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (key ^ key >> 31, 1 << (flag % WORD_FLAGS))
    }
}
