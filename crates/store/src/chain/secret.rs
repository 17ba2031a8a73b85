//! The keys under which coins are filed.

use std::hash::{BuildHasher, RandomState};

use ferro_chain::{OutPoint, Txid};
use siphasher::{sip, sip128};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

/// The most outputs in one record of the ledger. Scripts are at most 10,000 bytes, so a page's length
/// fits in an [`Extent`](super::ledger::Extent).
pub const RECORD_OUTPUTS: u32 = ferro_chain::GROUP_OUTPUTS;
/// The flags in one word of the index.
pub const WORD_FLAGS: u64 = 63;

/// Makes keys. Peers choose txids and genesis coins, so without a secret they could aim them all at
/// one page of a run, and make it spill over hundreds.
///
/// A ledger holds no txids, so it keeps the secret that it was begun with.
#[derive(Clone, Copy, Debug)]
pub enum Secret {
    /// A key for SipHash-2-4, and a [seed](Self::seed).
    Sip { key: [u64; 2], seed: u64 },
    /// A seed for XXH3, which is not cryptographic. Only ledgers of 070efa2 and earlier have one.
    Xxh3(u64),
}

impl Secret {
    pub fn random() -> Self {
        let [low, high, seed] = [(); 3].map(|()| RandomState::new().hash_one(()));
        Self::Sip { key: [low, high], seed }
    }

    /// The key of the pointers to the record that holds output `vout` of `txid`.
    pub fn pointer_key(self, txid: &Txid, vout: u32) -> u64 {
        let record = u64::from(vout / RECORD_OUTPUTS);
        match self {
            Self::Sip { key: [low, high], .. } => {
                sip::SipHasher24::new_with_keys(low, high ^ record).hash(txid.as_ref())
            }
            Self::Xxh3(seed) => xxh3_64_with_seed(txid.as_ref(), seed ^ record),
        }
    }

    /// What stands for `txid` in the ledger. To be taken for another, a txid must share this with it,
    /// and also a pointer's key or a page. With SipHash, nobody without the secret can search for such a pair.
    pub fn record_name(self, txid: &Txid) -> [u8; 12] {
        let hash = match self {
            Self::Sip { key: [low, high], .. } => {
                sip128::SipHasher24::new_with_keys(low, high).hash(txid.as_ref()).as_bytes()
            }
            Self::Xxh3(seed) => xxh3_128_with_seed(txid.as_ref(), !seed).to_le_bytes(),
        };
        std::array::from_fn(|at| hash[at])
    }

    /// Where in memory to look for a coin. The cache compares names, so a collision here costs only time.
    pub fn cache_key(self, &OutPoint { txid, vout }: &OutPoint) -> u64 {
        xxh3_64_with_seed(txid.as_ref(), self.seed() ^ u64::from(vout))
    }

    /// The key of the word that holds `flag`, and the flag's bit in it.
    pub fn word_key(self, flag: u64) -> (u64, u64) {
        // SplitMix64's finalizer. Each step can be undone, so no two words share a key.
        let mut key = (flag / WORD_FLAGS) ^ self.seed();
        key = (key ^ key >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        key = (key ^ key >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (key ^ key >> 31, 1 << (flag % WORD_FLAGS))
    }

    /// For the hashes that only spread keys. Whoever learned it from their timing would know nothing of SipHash's key.
    fn seed(self) -> u64 {
        match self {
            Self::Sip { seed, .. } | Self::Xxh3(seed) => seed,
        }
    }
}
