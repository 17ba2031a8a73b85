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

/// Replaces each two of `nodes` by [`sha256d`] of both.
///
/// One hash is three compressions, each waiting for the last. Several are taken through each of those
/// together, so that the processor overlaps them.
pub(crate) fn sha256d_pairs(nodes: &mut Vec<[u8; 32]>) {
    const LANES: usize = 16;
    const START: [u32; 8] = [
        0x6a09_e667,
        0xbb67_ae85,
        0x3c6e_f372,
        0xa54f_f53a,
        0x510e_527f,
        0x9b05_688c,
        0x1f83_d9ab,
        0x5be0_cd19,
    ];
    let compress = |state: &mut [u32; 8], block: &[u8]| {
        sha2::compress256(state, std::slice::from_ref(block.into()));
    };
    let (after_pair, mut seconds) = (padding(64), [padding(32); LANES]);
    let pairs = nodes.len() / 2;
    for first in (0..pairs).step_by(LANES) {
        let states = &mut [START; LANES][..LANES.min(pairs - first)];
        for (state, pair) in states.iter_mut().zip(nodes[2 * first..].chunks_exact(2)) {
            compress(state, pair.as_flattened());
        }
        states.iter_mut().for_each(|state| compress(state, &after_pair));
        for (state, second) in states.iter_mut().zip(&mut seconds) {
            second[..32].copy_from_slice(&digest(std::mem::replace(state, START)));
        }
        states.iter_mut().zip(&seconds).for_each(|(state, second)| compress(state, second));
        nodes[first..].iter_mut().zip(states).for_each(|(node, state)| *node = digest(*state));
    }
    nodes.truncate(pairs);
}

/// The last block of a message of `len` bytes, without those bytes.
fn padding(len: usize) -> [u8; 64] {
    let mut block = [0; 64];
    block[len % 64] = 0x80;
    block[56..].copy_from_slice(&(8 * len as u64).to_be_bytes());
    block
}

#[inline]
fn digest(state: [u32; 8]) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    bytes
}
