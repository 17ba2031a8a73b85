//! The records of one moment, for a backup.
//!
//! Taking a snapshot copies the catalog's entries and the store's index, and no record. The store never
//! overwrites a record in place, so any thread can then read them all while the node goes on.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use super::catalog::Entry;
use super::disk::SavedReader;
use super::disk::format::{Body, RecordState};
use super::listing::{Listed, rank_of};
use super::records::Records;
use super::shared::SharedView;
use super::watch::{WatchExport, WatchSnapshot};
use crate::StorageError;

/// Every record that had not ended at one moment, and the abandonments. It also has the ended records that
/// nothing else in it is sure to end, since an old disk or backup may have those live.
#[derive(Debug)]
pub struct Snapshot {
    entries: Vec<Entry>,
    /// What background writes had yet to put on the disk.
    unwritten: BTreeMap<u64, Arc<[u8]>>,
    disk: Arc<dyn SavedReader>,
    shared: SharedView,
    watches: WatchSnapshot,
}

impl Snapshot {
    pub(super) fn of(records: &Records, watches: WatchSnapshot) -> Self {
        let entries = records.catalog.range(0..usize::MAX).map(|(_, entry)| *entry);
        Self {
            entries: entries.filter(|entry| !entry.is_abandoned || entry.was_armed).collect(),
            unwritten: records.store.all_unwritten().clone(),
            disk: records.store.reader().frozen(),
            shared: records.shared.view(),
            watches,
        }
    }

    /// Puts the records in a listing's order, so that a restore saves the best first. It takes too long
    /// for the main loop.
    ///
    /// But remainders follow the conflicted records, by which alone a node can tell that they were abandoned.
    pub fn sort(&mut self) {
        self.drop_outbid();
        self.entries.sort_by_cached_key(|entry| {
            let is_confirmed = entry.is_wanted() && !entry.is_open() && !entry.is_conflicted();
            (
                is_confirmed,
                entry.is_remainder,
                entry.is_remainder && entry.is_open(),
                rank_of(entry),
            )
        });
        self.watches.sort();
    }

    /// Most superseded records have a later one that pays more for the same coins, and so stands for them.
    fn drop_outbid(&mut self) {
        let family = |entry: &Entry| (entry.submitter, entry.coins);
        self.entries.sort_unstable_by_key(|entry| (family(entry), Reverse(entry.timestamp)));
        let mut later: Option<Entry> = None;
        self.entries.retain(|entry| {
            let is_outbid = later.is_some_and(|later| {
                family(&later) == family(entry)
                    && later.bid.outdoes(entry.bid)
                    && !entry.bid.outdoes(later.bid)
            });
            let is_kept = !entry.is_superseded || entry.was_armed || !is_outbid;
            if is_kept && !entry.is_remainder && !entry.was_armed {
                later = Some(*entry);
            }
            is_kept
        });
    }

    /// How many records there are.
    pub fn count(&self) -> usize {
        self.entries.len() + self.watches.count()
    }

    /// Reads the watched outpoints in this place, unless it is a package's. They come last.
    pub fn read_watches(&self, place: usize) -> Option<Result<WatchExport, StorageError>> {
        Some(self.watches.read(place.checked_sub(self.entries.len())?, |key| self.find(key)))
    }

    /// Reads the record in this place, as a restart at that moment would have found it.
    pub fn read(&self, place: usize) -> Result<Listed, StorageError> {
        let entry = &self.entries[place];
        let damaged = |why| StorageError::Failed(format!("a record is damaged: {why}"));
        let body = Body::decode(&self.get(entry.serial.body_key())?).map_err(damaged)?;
        let record_state = match entry.has_record_state {
            true => {
                RecordState::decode(&self.get(entry.serial.state_key())?, body.record.rung_count())
                    .map_err(damaged)?
            }
            false => RecordState::default(),
        };
        Ok(Listed::of_body(entry, body, record_state, &self.shared))
    }

    fn get(&self, key: u64) -> Result<Vec<u8>, StorageError> {
        self.find(key)?
            .ok_or_else(|| StorageError::Failed(format!("the saved record {key} is missing")))
    }

    fn find(&self, key: u64) -> Result<Option<Vec<u8>>, StorageError> {
        match self.unwritten.get(&key) {
            Some(bytes) => Ok(Some(bytes.to_vec())),
            None => self.disk.get(key),
        }
    }
}
