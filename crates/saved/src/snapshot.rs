//! The records of one moment, for a backup.
//!
//! Taking a snapshot copies the catalog's entries and the store's index, and no record. The store never
//! overwrites a record in place, so any thread can then read them all while the node goes on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::{Tx, Txid};
use ferro_wire::WireError;

use super::catalog::Entry;
use super::disk::SavedReader;
use super::disk::format::{Body, RecordState};
use super::listing::{Listed, rank_of};
use super::record::{RecordKind, Submitter};
use super::records::Records;
use super::shared::SharedView;
use super::watch::{WatchExport, WatchSnapshot};
use crate::{StorageError, Timestamp};

/// The records of one moment. An ended one is left out only if another does all that it would in a restore: end its
/// own live copy, what its call ended, and the armed rows that it bumped, and show that a later call repeats it.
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
            entries: entries.collect(),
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
    /// And the records that tell a child of its beaten parent go first, or that parent would be offered meanwhile.
    pub fn sort(&mut self) {
        let at_stake_below = self.last_chance_to_pay_less();
        let mut outbid = self.take_outbid();
        let beaten = self.take_with_descendants(&mut outbid);
        self.entries.extend(outbid.into_iter().filter(|entry| entry.timestamp < at_stake_below));
        let telling = BTreeSet::from_iter(beaten.iter().map(family));
        self.entries.extend(beaten);
        self.entries.sort_by_cached_key(|entry| {
            let is_confirmed = entry.is_wanted() && !entry.is_open() && !entry.is_conflicted();
            (
                !telling.contains(&family(entry)) || entry.is_remainder,
                is_confirmed,
                entry.is_remainder,
                entry.is_remainder && entry.is_open(),
                rank_of(entry),
            )
        });
        self.watches.sort();
    }

    /// A record that is sent again after a loss would supersede a later one that pays less, unless the backup shows
    /// that it is a repeat. It takes a ladder, an arming or an abandonment for a later one to pay less.
    fn last_chance_to_pay_less(&self) -> Timestamp {
        let is_chance = |entry: &&Entry| {
            matches!(entry.kind, RecordKind::Ladder | RecordKind::Abandonment) || entry.was_armed
        };
        let stamps = self.entries.iter().filter(is_chance).map(|entry| entry.timestamp);
        let of_rows = self.watches.has_armed().then_some(Timestamp(u64::MAX));
        stamps.chain(of_rows).max().unwrap_or_default()
    }

    /// Most superseded records have a later one that pays more for the same coins, and so stands for them.
    fn take_outbid(&mut self) -> Vec<Entry> {
        self.entries.sort_unstable_by_key(|entry| (family(entry), Reverse(entry.timestamp)));
        let mut later: Option<Entry> = None;
        let outbid = self.entries.extract_if(.., |entry| {
            let is_outbid = later.is_some_and(|later| {
                family(&later) == family(entry)
                    && later.bid.outdoes(entry.bid)
                    && !entry.bid.outdoes(later.bid)
            });
            let is_kept = !entry.is_superseded || entry.was_armed || !is_outbid;
            if is_kept && !entry.is_remainder && !entry.was_armed {
                later = Some(*entry);
            }
            !is_kept
        });
        outbid.collect()
    }

    /// Those of the `outbid` records of which a wanted one has a member among its ancestors, and has not noted it as
    /// [beaten](super::record::Record::beaten). It would learn that from them.
    fn take_with_descendants(&self, outbid: &mut Vec<Entry>) -> Vec<Entry> {
        let mut ancestors = BTreeSet::<Txid>::new();
        let heirs = self.entries.iter().filter(|entry| entry.is_wanted() && entry.has_ancestors);
        for Body { record, .. } in heirs.filter(|_| !outbid.is_empty()).flat_map(|it| self.body(it))
        {
            let txids = record.ancestors.iter().map(Tx::txid);
            ancestors.extend(txids.filter(|txid| !record.beaten.contains(txid)));
        }
        if ancestors.is_empty() {
            return Vec::new();
        }
        // A parent that the bump has too is not beaten.
        let families = BTreeSet::from_iter(outbid.iter().map(family));
        let bumps =
            self.entries.iter().filter(|it| it.is_wanted() && families.contains(&family(it)));
        for bump in bumps.flat_map(|entry| self.body(entry)) {
            bump.record.names().for_each(|txid| _ = ancestors.remove(&txid));
        }
        // The latest that has each is enough.
        let telling = outbid.extract_if(.., |entry| {
            let count = ancestors.len();
            let body = (count > 0).then(|| self.body(entry).ok()).flatten();
            body.iter().flat_map(|it| it.record.names()).for_each(|it| _ = ancestors.remove(&it));
            ancestors.len() < count
        });
        telling.collect()
    }

    /// The store's position at its moment.
    pub fn position(&self) -> u64 {
        self.disk.position()
    }

    /// How many records there are.
    pub fn count(&self) -> usize {
        self.entries.len() + self.watches.count()
    }

    /// Reads the watched outpoints in this place, unless it is a package's. They come last.
    pub fn read_watches(&self, place: usize) -> Option<Result<WatchExport, StorageError>> {
        let place = place.checked_sub(self.entries.len())?;
        Some(self.watches.read(place, |key| self.find(key)))
    }

    /// Reads the record in this place, as a restart at that moment would have found it.
    pub fn read(&self, place: usize) -> Result<Listed, StorageError> {
        let entry = &self.entries[place];
        let body = self.body(entry)?;
        let record_state = match entry.has_record_state {
            true => {
                RecordState::decode(&self.get(entry.serial.state_key())?, body.record.rung_count())
                    .map_err(damaged)?
            }
            false => RecordState::default(),
        };
        Ok(Listed::of_body(entry, body, record_state, &self.shared))
    }

    fn body(&self, entry: &Entry) -> Result<Body, StorageError> {
        Body::decode(&self.get(entry.serial.body_key())?).map_err(damaged)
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

/// The same for a record and its bumps, as long as they spend the same outside coins.
fn family(entry: &Entry) -> (Submitter, u32) {
    (entry.submitter, entry.coins)
}

fn damaged(why: WireError) -> StorageError {
    StorageError::Failed(format!("a record is damaged: {why}"))
}
