//! SHA-256 on the processor's own instructions, and a keyed hash for tables.

use std::hash::{BuildHasher, Hash};

use sha2::{Digest, Sha256};

/// The hash of one node's tables.
///
/// Peers choose txids and outpoints. With a known hash they could aim them all at one bucket, so
/// each node draws its own key. The same seed always gives the same hash.
#[derive(Clone, Debug)]
pub struct KeyedHasher(ahash::RandomState);

impl KeyedHasher {
    /// Derives the key from `seed`, which must be unknown to peers.
    pub fn new(seed: u64) -> Self {
        let key = sha256(&[b"ferro table key", &seed.to_le_bytes()]);
        let (words, _) = key.as_chunks();
        let word = |index: usize| u64::from_le_bytes(words[index]);
        Self(ahash::RandomState::with_seeds(word(0), word(1), word(2), word(3)))
    }

    /// Hashes one value.
    #[inline]
    pub fn hash(&self, value: &(impl Hash + ?Sized)) -> u64 {
        BuildHasher::hash_one(self, value)
    }

    /// Hashes a txid or a wtxid, in half the time that its bytes would take.
    #[inline]
    pub fn hash_id(&self, id: &impl AsRef<[u8; 32]>) -> u64 {
        let (halves, _) = id.as_ref().as_chunks();
        self.hash(&(u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1])))
    }

    /// The same for an outpoint.
    #[inline]
    pub fn hash_outpoint(&self, outpoint: &bitcoin::OutPoint) -> u64 {
        self.hash(&(self.hash_id(&outpoint.txid), outpoint.vout))
    }
}

impl BuildHasher for KeyedHasher {
    type Hasher = ahash::AHasher;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}

/// SHA-256 of `parts`, joined.
#[inline]
pub fn sha256(parts: &[&[u8]]) -> [u8; 32] {
    let mut engine = Sha256::new();
    for part in parts {
        engine.update(part);
    }
    engine.finalize().into()
}

/// SHA-256, twice, of `parts`, joined: the hash of ids and merkle trees.
#[inline]
pub fn sha256d(parts: &[&[u8]]) -> [u8; 32] {
    sha256(&[&sha256(parts)])
}
