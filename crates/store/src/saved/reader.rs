//! Reading records while others are written.

use std::ops::ControlFlow;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::SavedError;
use super::error::Failure;
use super::index::{Index, Located};
use super::pause::{Gate, Pause};
use super::segment::Segment;

/// A scan reads neighbouring records together, up to about this much.
const RUN_BYTES: u64 = 64 << 10;

/// Reads a store from any thread. It sees every write that has been reported done and none that
/// has failed, never waits for a sync, and goes on working when the disk is full.
#[derive(Clone, Debug)]
pub struct SavedReader {
    path: Arc<Path>,
    /// Never held across a use of the disk.
    index: Arc<RwLock<Index>>,
    /// Why every write fails.
    refusal: Arc<OnceLock<String>>,
    /// The position after the last that has failed to read. Cleaning goes on until it has passed that.
    suspect_to: Arc<AtomicU64>,
    is_full: Arc<AtomicBool>,
    pub(super) gate: Arc<Gate>,
    is_unwritable: Arc<AtomicBool>,
}

impl SavedReader {
    pub(super) fn new(path: &Path, index: Index) -> Self {
        let (refusal, suspect_to, is_full, is_unwritable) = Default::default();
        Self {
            path: path.into(),
            index: Arc::new(RwLock::new(index)),
            refusal,
            suspect_to,
            is_full,
            gate: Arc::default(),
            is_unwritable,
        }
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
        let mut next_key = Some(from_key);
        while let Some(run) = next_key.and_then(|key| self.run_from(key)) {
            let start = run[0].position();
            next_key = run[run.len() - 1].key.checked_add(1);
            let bytes = run[0].read_through(&run[run.len() - 1]).unwrap_or_default();
            for located in run {
                // A read of the record alone says what is wrong, and has its segment salvaged.
                let flow = match located.within(start, &bytes) {
                    Some(value) => visit(located.key, value),
                    None => visit(
                        located.key,
                        &self.read(&located).map_err(|error| error.at(&self.path))?,
                    ),
                };
                if flow.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// A reader that no later write changes. While it lasts, cleaning frees none of the present files.
    pub fn frozen(&self) -> Self {
        Self { index: Arc::new(RwLock::new(self.index().clone())), ..self.clone() }
    }

    /// Blocks until every write that it can see has been reported, and holds back the next.
    pub fn pause_writes(&self) -> Pause {
        self.gate.clone().pause()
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

    /// How many bytes the store has ever written. Neither cleaning nor a restart lowers it.
    pub fn position(&self) -> u64 {
        self.index().end
    }

    /// Tells this log from every other, and from what a salvage makes of it. It gives no secret away.
    pub fn fingerprint(&self) -> u64 {
        self.index().segments.last().map_or(0, Segment::fingerprint)
    }

    /// Whether it still uses a file that has been found damaged or unreadable. The other records can be read.
    pub fn is_damaged(&self) -> bool {
        self.refusal.get().is_some() || self.has_suspect_segment()
    }

    /// Whether the disk has lacked room since a record was last saved.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    pub(super) fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Relaxed);
    }

    /// Whether the last try at writing failed. The store tries when it opens, and then until a try succeeds.
    pub fn is_unwritable(&self) -> bool {
        self.is_unwritable.load(Relaxed)
    }

    pub(super) fn set_unwritable(&self, is_unwritable: bool) {
        self.is_unwritable.store(is_unwritable, Relaxed);
    }

    pub(super) fn has_suspect_segment(&self) -> bool {
        let suspect_to = self.suspect_to.load(Relaxed);
        self.index().segments.first().is_some_and(|oldest| oldest.start < suspect_to)
    }

    pub(super) fn suspect(&self, position: u64) {
        self.suspect_to.fetch_max(position + 1, Relaxed);
    }

    pub(super) fn check_writable(&self) -> Result<(), Failure> {
        self.refusal.get().map_or(Ok(()), |detail| Err(Failure::Damaged(detail.clone())))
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

    /// The first record from `key` on, and those after it that are best read with it.
    fn run_from(&self, key: u64) -> Option<Vec<Located>> {
        let index = self.index();
        let mut all = index.all_from(key);
        let mut run = vec![all.next()?];
        for next in all {
            if next.position() >= run[0].position() + RUN_BYTES
                || !next.closely_follows(&run[run.len() - 1])
            {
                break;
            }
            run.push(next);
        }
        Some(run)
    }

    pub(super) fn read(&self, located: &Located) -> Result<Vec<u8>, Failure> {
        crate::waiting::timed(|| located.read()).inspect_err(|_| self.suspect(located.position()))
    }

    /// Makes every write fail from now on.
    pub(super) fn refuse_writes(&self, detail: String) {
        if self.refusal.set(detail.clone()).is_ok() {
            let error = Failure::Damaged(detail).at(&self.path);
            tracing::error!(%error, "no more packages can be saved");
        }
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
