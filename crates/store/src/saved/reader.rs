//! Reading records while others are written.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::SavedError;
use super::index::Index;

/// Reads a store from any thread. It sees every write that has been reported done and none that
/// has failed, never waits for a sync, and goes on working when the disk is full.
#[derive(Clone, Debug)]
pub struct SavedReader {
    path: Arc<Path>,
    /// Never held across a use of the disk.
    index: Arc<RwLock<Index>>,
}

impl SavedReader {
    pub(super) fn new(path: &Path, index: Index) -> Self {
        Self { path: path.into(), index: Arc::new(RwLock::new(index)) }
    }

    /// The record with this key.
    pub fn get(&self, key: u64) -> Result<Option<Vec<u8>>, SavedError> {
        let located = self.index().first_from(key).filter(|located| located.key == key);
        located.map(|located| located.read()).transpose().map_err(|error| error.at(&self.path))
    }

    /// Shows `visit` each record from `from_key` on, in key order, until it breaks off. A record
    /// that is written or deleted meanwhile may or may not be shown.
    pub fn scan(
        &self,
        from_key: u64,
        mut visit: impl FnMut(u64, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), SavedError> {
        let mut next_key = Some(from_key);
        while let Some(located) = next_key.and_then(|key| self.index().first_from(key)) {
            let bytes = located.read().map_err(|error| error.at(&self.path))?;
            let goes_on = visit(located.key, &bytes).is_continue();
            next_key = located.key.checked_add(1).filter(|_| goes_on);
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
