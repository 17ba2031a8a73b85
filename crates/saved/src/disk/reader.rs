//! How a node reads its saved records.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::completeness::{Incomplete, Loss, StoreId};
use crate::{StorageError, Timestamp};

/// Reads what the node's [`Write`](crate::Write)s have stored.
///
/// It must see every write that was reported done, and must not wait for one that is under way: the
/// node calls it between inputs.
pub trait SavedReader: Debug + Send + Sync {
    /// The value under `key`.
    fn get(&self, key: u64) -> Result<Option<Vec<u8>>, StorageError>;

    /// Shows `visit` every key and value, in the order of the keys. It may read others meanwhile.
    fn scan(&self, visit: &mut dyn FnMut(u64, &[u8])) -> Result<(), StorageError>;

    /// A reader of the same keys and values, which no later write changes.
    fn frozen(&self) -> Arc<dyn SavedReader>;

    /// What failed writes left as [spares](crate::Write::spares), in earlier runs. Some may be out of date.
    fn spares(&self) -> Vec<(u64, Vec<u8>)>;

    /// A number that every change has raised, in this run or an earlier one.
    fn position(&self) -> u64;

    /// No [`Write`](crate::Write) of an earlier run had a higher stamp, even if the store has lost it.
    fn ceiling(&self) -> Timestamp;

    /// Whose store it is.
    fn id(&self) -> StoreId {
        StoreId::default()
    }

    /// The mark that it was opened with. The node's driver clears that.
    fn incomplete(&self) -> Option<Incomplete>;

    /// Whether a record has been found damaged, so that nothing more can be saved.
    fn is_damaged(&self) -> bool {
        false
    }

    /// Whether the disk has lacked room since a record was last saved.
    fn is_full(&self) -> bool {
        false
    }

    /// Whether the disk has refused the store's own last try at writing.
    fn is_unwritable(&self) -> bool {
        false
    }
}

/// Saved records in memory, for tests and the simulator.
#[derive(Debug, Default)]
pub struct MemorySaved {
    records: Mutex<BTreeMap<u64, Vec<u8>>>,
    spares: Mutex<BTreeMap<u64, Vec<u8>>>,
    changes: AtomicU64,
    ceiling: AtomicU64,
    /// How many reads succeed first, and how many then fail.
    failing_reads: Mutex<(u64, u64)>,
    is_full: Mutex<bool>,
    incomplete: Mutex<Option<Incomplete>>,
}

impl MemorySaved {
    /// Makes the changes of a [`Write`](crate::Write).
    pub fn apply(&self, changes: impl IntoIterator<Item = (u64, Option<Vec<u8>>)>) {
        let mut records = lock(&self.records);
        for (key, value) in changes {
            self.changes.fetch_add(1, Ordering::Relaxed);
            lock(&self.spares).remove(&key);
            match value {
                Some(bytes) => records.insert(key, bytes),
                None => records.remove(&key),
            };
        }
    }

    /// Raises the [ceiling](SavedReader::ceiling).
    pub fn raise_ceiling(&self, Timestamp(stamp): Timestamp) {
        self.ceiling.fetch_max(stamp, Ordering::Relaxed);
    }

    /// Keeps the spares of a [`Write`](crate::Write) that has failed.
    pub fn keep_spares(&self, spares: Vec<(u64, Vec<u8>)>) {
        lock(&self.spares).extend(spares);
    }

    /// Sets the mark that the next start finds, or clears it.
    pub fn set_loss(&self, loss: Option<Loss>) {
        *lock(&self.incomplete) = loss.map(|loss| Incomplete { loss, position: self.position() });
    }

    /// Sets it as a salvage does that finds these serials, and no others, to be from before its damage.
    pub fn set_damage(&self, earlier_serials: u64) {
        *lock(&self.incomplete) =
            Some(Incomplete { loss: Loss::Damaged, position: earlier_serials });
    }

    /// Makes the next so many reads of a value fail.
    pub fn fail_reads(&self, count: u64) {
        self.fail_reads_after(0, count);
    }

    /// The same after so many that are `spared`.
    pub fn fail_reads_after(&self, spared: u64, count: u64) {
        *lock(&self.failing_reads) = (spared, count);
    }

    /// Sets what [`SavedReader::is_full`] says.
    pub fn set_full(&self, is_full: bool) {
        *lock(&self.is_full) = is_full;
    }

    /// A copy of every key and value.
    pub fn records(&self) -> BTreeMap<u64, Vec<u8>> {
        lock(&self.records).clone()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}

impl FromIterator<(u64, Vec<u8>)> for MemorySaved {
    fn from_iter<T: IntoIterator<Item = (u64, Vec<u8>)>>(records: T) -> Self {
        Self { records: Mutex::new(records.into_iter().collect()), ..Self::default() }
    }
}

impl SavedReader for MemorySaved {
    fn get(&self, key: u64) -> Result<Option<Vec<u8>>, StorageError> {
        let (spared, failing) = &mut *lock(&self.failing_reads);
        if *spared > 0 {
            *spared -= 1;
        } else if *failing > 0 {
            *failing -= 1;
            return Err(StorageError::Failed("the disk cannot be read".into()));
        }
        Ok(lock(&self.records).get(&key).cloned())
    }

    fn scan(&self, visit: &mut dyn FnMut(u64, &[u8])) -> Result<(), StorageError> {
        self.records().iter().for_each(|(key, bytes)| visit(*key, bytes));
        Ok(())
    }

    fn frozen(&self) -> Arc<dyn SavedReader> {
        Arc::new(Self::from_iter(self.records()))
    }

    fn spares(&self) -> Vec<(u64, Vec<u8>)> {
        lock(&self.spares).clone().into_iter().collect()
    }

    fn position(&self) -> u64 {
        self.changes.load(Ordering::Relaxed)
    }

    fn ceiling(&self) -> Timestamp {
        Timestamp(self.ceiling.load(Ordering::Relaxed))
    }

    fn incomplete(&self) -> Option<Incomplete> {
        *lock(&self.incomplete)
    }

    fn is_full(&self) -> bool {
        *lock(&self.is_full)
    }
}
