//! Reading records while others are written.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Arc, OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::SavedError;
use super::error::Failure;
use super::index::{Index, Located};

/// Reads a store from any thread. It sees every write that has been reported done and none that
/// has failed, never waits for a sync, and goes on working when the disk is full.
#[derive(Clone, Debug)]
pub struct SavedReader {
    path: Arc<Path>,
    /// Never held across a use of the disk.
    index: Arc<RwLock<Index>>,
    damage: Arc<OnceLock<String>>,
}

impl SavedReader {
    pub(super) fn new(path: &Path, index: Index) -> Self {
        Self { path: path.into(), index: Arc::new(RwLock::new(index)), damage: Arc::default() }
    }

    /// The record with this key.
    pub fn get(&self, key: u64) -> Result<Option<Vec<u8>>, SavedError> {
        let located = self.index().first_from(key).filter(|located| located.key == key);
        located.map(|located| self.read(&located)).transpose().map_err(|error| error.at(&self.path))
    }

    /// Shows `visit` each record from `from_key` on, in key order, until it breaks off. A record
    /// that is written or deleted meanwhile may or may not be shown.
    pub fn scan(
        &self,
        from_key: u64,
        mut visit: impl FnMut(u64, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), SavedError> {
        for located in self.locate_from(from_key) {
            let bytes = self.read(&located).map_err(|error| error.at(&self.path))?;
            if visit(located.key, &bytes).is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Every record, in key order.
    pub fn records(&self) -> Result<Vec<(u64, Vec<u8>)>, SavedError> {
        let mut records = Vec::new();
        self.scan(0, |key, bytes| {
            records.push((key, bytes.to_vec()));
            ControlFlow::Continue(())
        })?;
        Ok(records)
    }

    /// What is wrong, if a record has been found damaged. The next start would refuse the store, so
    /// every write fails from then on. The other records can still be read.
    pub fn damage(&self) -> Option<&str> {
        self.damage.get().map(String::as_str)
    }

    /// The records from `key` on. The index is held only while each is found.
    pub(super) fn locate_from(&self, key: u64) -> impl Iterator<Item = Located> {
        let mut next_key = Some(key);
        std::iter::from_fn(move || {
            let located = self.index().first_from(next_key?)?;
            next_key = located.key.checked_add(1);
            Some(located)
        })
    }

    pub(super) fn read(&self, located: &Located) -> Result<Vec<u8>, Failure> {
        let result = located.read();
        if let Err(Failure::Damaged(detail)) = &result
            && self.damage.set(detail.clone()).is_ok()
        {
            let error = Failure::Damaged(detail.clone()).at(&self.path);
            tracing::error!(%error, "no more packages can be saved");
        }
        result
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn index(&self) -> RwLockReadGuard<'_, Index> {
        self.index.read().expect("nothing panics while it changes the index")
    }

    pub(super) fn index_mut(&self) -> RwLockWriteGuard<'_, Index> {
        self.index.write().expect("nothing panics while it changes the index")
    }
}
