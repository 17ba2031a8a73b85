//! What has been read since the last commit.
//!
//! A coin is asked for three times: when its spender enters the pool, when the block is validated,
//! and when that block is committed. Usually no other commit comes between, so only the first needs
//! the disk. Each commit starts a new cache, so nothing here is ever stale.

use std::sync::{Mutex, MutexGuard};

use ferro_chain::{Coin, OutPoint};
use hashbrown::HashTable;

use super::lock;
use super::run::Entry;

/// Keeps a validating thread out of the main loop's way, and each table quick to grow.
const SHARDS: usize = 64;
/// With the next two, holds the cache to 25 MiB however many coins peers ask about. Together the
/// shards have room for about a block of outputs. Later ones are read each time.
const SHARD_OUTPUTS: usize = 2_560;
/// A full shard forgets its words: many coins share each, so the busy ones are soon back.
const SHARD_WORDS: usize = 3_584;
/// Standard scripts are no longer, and a [`Coin`] holds this much without allocating.
const MAX_SCRIPT_BYTES: usize = 34;

/// Outputs and words, under keys that are already well mixed.
pub struct Cache([Mutex<Shard>; SHARDS]);

#[derive(Default)]
struct Shard {
    /// Each with its flag.
    outputs: Vec<(OutPoint, Coin, u64)>,
    /// Keys, and positions in `outputs`.
    positions: HashTable<(u32, u32)>,
    words: HashTable<Entry>,
}

impl Cache {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }

    pub fn output(&self, key: u64, outpoint: &OutPoint) -> Option<(Coin, u64)> {
        let shard = self.shard(key);
        let (_, at) = shard
            .positions
            .find(widen(key as u32), |(_, at)| shard.outputs[*at as usize].0 == *outpoint)?;
        let (_, coin, flag) = &shard.outputs[*at as usize];
        Some((coin.clone(), *flag))
    }

    pub fn add_output(&self, key: u64, outpoint: &OutPoint, coin: &Coin, flag: u64) {
        let mut shard = self.shard(key);
        let at = shard.outputs.len();
        if at < SHARD_OUTPUTS && coin.script.len() <= MAX_SCRIPT_BYTES {
            shard.outputs.reserve_exact(SHARD_OUTPUTS - at);
            shard.outputs.push((*outpoint, coin.clone(), flag));
            shard.positions.insert_unique(
                widen(key as u32),
                (key as u32, at as u32),
                |(key, _)| widen(*key),
            );
        }
    }

    pub fn word(&self, key: u64) -> Option<u64> {
        self.shard(key).words.find(key, |word| word.key == key).map(|word| word.value)
    }

    pub fn add_word(&self, key: u64, value: u64) {
        let words = &mut self.shard(key).words;
        if words.len() == SHARD_WORDS {
            words.clear();
        }
        words.insert_unique(key, Entry { key, value }, |word| word.key);
    }

    fn shard(&self, key: u64) -> MutexGuard<'_, Shard> {
        lock(&self.0[(key >> 32) as usize % SHARDS])
    }
}

/// A table takes its bucket from the bottom of a hash and its tag from the top.
fn widen(key: u32) -> u64 {
    u64::from(key) << 32 | u64::from(key)
}
