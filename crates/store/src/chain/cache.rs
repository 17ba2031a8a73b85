//! What has lately been read.
//!
//! A coin is asked for three times: when its spender enters the pool, when the block is validated,
//! and when that block is committed. Usually no other commit comes between, so only the first needs
//! the disk. Each commit starts a new cache, so nothing here is ever stale. It takes over the words,
//! of which a commit knows exactly which have changed.
//!
//! Nobody waits for a shard that is in use: it counts as empty. A job that loses its core while it
//! holds one would otherwise stop the main loop until it has a core again.

use std::sync::{Mutex, MutexGuard};

use ferro_chain::{Coin, PositionTable, Script, StoredOutput, prefetch};

use super::lock;
use super::run::Entry;
use super::words::Words;

/// Keeps a validating thread out of the main loop's way, and each table quick to grow.
const SHARDS: usize = 64;
/// With the limit on [`Words`], holds the cache to 18 MiB however many coins peers ask about. Together the
/// shards have room for about a block of outputs. Later ones are read each time.
const SHARD_OUTPUTS: usize = 2_560;
const GROWTH_OUTPUTS: usize = SHARD_OUTPUTS / 4;
/// Standard scripts are no longer.
const MAX_SCRIPT_BYTES: usize = 34;

/// Outputs and words, under keys that are already well mixed.
pub struct Cache([Mutex<Shard>; SHARDS]);

#[derive(Default)]
struct Shard {
    outputs: Vec<Cached>,
    /// Of `outputs`, once there are any.
    positions: Option<PositionTable>,
    words: Words,
}

/// Names an output, with its transaction's name in the ledger.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct OutputName(pub [u8; 12], pub u32);

/// An output and its flag, in 72 bytes.
struct Cached {
    name: OutputName,
    value_sat: u64,
    /// The flag's number, above a bit with its value.
    flag: u64,
    height: u32,
    is_coinbase: bool,
    script_len: u8,
    script: [u8; MAX_SCRIPT_BYTES],
}

impl Cached {
    fn new(name: OutputName, output: &StoredOutput, flag: u64) -> Option<Self> {
        let Coin { value_sat, height, is_coinbase, .. } = output.coin;
        let (mut script, len) = ([0; MAX_SCRIPT_BYTES], output.coin.script.len());
        script.get_mut(..len)?.copy_from_slice(&output.coin.script);
        let flag = flag << 1 | u64::from(output.is_spent);
        Some(Self { name, value_sat, flag, height, is_coinbase, script_len: len as u8, script })
    }

    fn expand(&self) -> (StoredOutput, u64) {
        let Self { value_sat, flag, height, is_coinbase, .. } = *self;
        let script = Script::new(&self.script[..self.script_len.into()]);
        let coin = Coin { value_sat, script, height, is_coinbase };
        (StoredOutput { coin, is_spent: flag & 1 != 0 }, flag >> 1)
    }
}

impl Cache {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }

    /// The cache for after a commit that wrote these words.
    pub fn after(&self, written: &[Entry]) -> Self {
        let shard =
            |at: usize| Shard { words: lock(&self.0[at]).words.clone(), ..Shard::default() };
        let next = Self(std::array::from_fn(|at| Mutex::new(shard(at))));
        written.iter().for_each(|word| next.set_word(word.key, word.value));
        next
    }

    /// An output, with its flag.
    pub fn output(&self, key: u64, name: OutputName) -> Option<(StoredOutput, u64)> {
        let Shard { outputs, positions, .. } = &*self.shard(key)?;
        let at = positions.as_ref()?.find(key, |at| outputs[at as usize].name == name)?;
        Some(outputs[at as usize].expand())
    }

    pub fn add_output(&self, key: u64, name: OutputName, output: &StoredOutput, flag: u64) {
        let Some(mut shard) = self.shard(key) else { return };
        let Shard { outputs, positions, .. } = &mut *shard;
        let at = outputs.len();
        if let Some(cached) = Cached::new(name, output, flag).filter(|_| at < SHARD_OUTPUTS) {
            if at == outputs.capacity() {
                outputs.reserve_exact(GROWTH_OUTPUTS);
            }
            outputs.push(cached);
            let table =
                positions.get_or_insert_with(|| PositionTable::with_capacity(SHARD_OUTPUTS));
            table.insert(key, at as u32, |_| false);
        }
    }

    /// Finding an output is two cache misses in a row. This starts the first.
    pub fn prefetch_position(&self, key: u64) {
        let Some(shard) = self.shard(key) else { return };
        shard.positions.iter().for_each(|table| table.prefetch(key));
    }

    /// Starts the second, and says whether the output seems to be there. If not, it asks for the room that it will take.
    pub fn prefetch_output(&self, key: u64) -> bool {
        let Some(mut shard) = self.shard(key) else { return false };
        let Shard { outputs, positions, .. } = &mut *shard;
        let found = positions.as_ref().and_then(|table| table.find(key, |_| true));
        match found {
            Some(at) => prefetch::all_of(&outputs[at as usize]),
            None => outputs.spare_capacity_mut().iter().take(1).for_each(prefetch::all_of),
        }
        found.is_some()
    }

    pub fn prefetch_word(&self, key: u64) {
        self.shard(key).inspect(|shard| shard.words.prefetch(key));
    }

    pub fn word(&self, key: u64) -> Option<u64> {
        self.shard(key)?.words.get(key)
    }

    pub fn set_word(&self, key: u64, value: u64) {
        let Some(mut shard) = self.shard(key) else { return };
        shard.words.set(Entry { key, value });
    }

    fn shard(&self, key: u64) -> Option<MutexGuard<'_, Shard>> {
        self.0[(key >> 32) as usize % SHARDS].try_lock().ok()
    }
}
