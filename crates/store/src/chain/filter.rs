//! Says from memory that a run lacks a key, which saves reading one of its pages.

use ferro_chain::prefetch;

/// With four bits set for each, about one absent key in thirty gets through.
const KEYS_PER_WORD: u64 = 8;

/// A Bloom filter in which each key has its bits in one word. Keys must be spread evenly, and sorted
/// ones fill it from start to end.
pub struct Filter(Box<[u64]>);

impl Filter {
    /// An empty filter, which takes a byte for each of `keys`.
    pub fn new(keys: u64) -> Self {
        Self(vec![0; (keys / KEYS_PER_WORD + 1) as usize].into())
    }

    pub fn insert(&mut self, key: u64) {
        self.0[self.word_of(key)] |= bits_of(key);
    }

    pub fn prefetch(&self, key: u64) {
        prefetch::start_of(&self.0[self.word_of(key)]);
    }

    pub fn may_contain(&self, key: u64) -> bool {
        !self.0[self.word_of(key)] & bits_of(key) == 0
    }

    fn word_of(&self, key: u64) -> usize {
        ((u128::from(key) * self.0.len() as u128) >> 64) as usize
    }
}

fn bits_of(key: u64) -> u64 {
    (0..4).fold(0, |bits, field| bits | 1 << ((key >> (6 * field)) % 64))
}
