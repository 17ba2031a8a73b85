//! The records, wherever they are: the catalog, the cache and the disk, kept in step.

use std::cell::{Cell, LazyCell};
use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use super::ancestors::pooled_tx;
use super::cache::Cache;
use super::catalog::{Catalog, Entry, RecordSlot, SavedStats};
use super::disk::format::{Body, RecordState, Serial};
use super::disk::{SavedReader, Store};
use super::limits::Size;
use super::record::{Record, RecordKind, Submitter};
use super::settings::SavedSettings;
use super::shared::SharedAncestors;
use super::supersede::supersedes;
use super::wish::Wish;
use crate::{Claim, StorageError};

/// A record takes in no more ancestors once they would make this much. It borrows the rest.
const MAX_OWN_ANCESTOR_BYTES: usize = 128 << 10;
/// Nor while this much waits for the disk, since all of it is in memory.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
/// An import keeps as many as a submission can have. More than this it borrows.
const MAX_IMPORTED_ANCESTOR_BYTES: usize = 512 << 10;
/// Shared ancestors are in memory too. A stranger has to get this much into blocks that are undone.
const MAX_SHARED_BYTES: u64 = 256 << 20;
/// Ancestors have this much room however small the quota is.
const MIN_ROOM_BYTES: u64 = 16 << 20;
/// Fetching a record takes as long as judging this many inputs.
const RECORD_EFFORT: u64 = 32;

/// Every record of one node.
#[derive(Debug)]
pub(super) struct Records {
    pub(super) catalog: Catalog,
    pub(super) cache: Cache,
    pub(super) store: Store,
    pub(super) shared: SharedAncestors,
    /// That of the next record which this node saves by itself.
    pub(super) next_serial: Serial,
    /// How many [remainders](super::remainder) and fired records have been saved since the start.
    pub(super) made_without_calls: u64,
    /// What has been saved or kept out since the watcher last looked for the armed records that this ends or wakes.
    pub(super) just_saved: Vec<Arc<Record>>,
    /// Those of the fired records that have been added since the watcher last looked for their tombstones.
    pub(super) channels_to_check: BTreeSet<OutPoint>,
    /// The same for the slots of any records, each with its owner.
    pub(super) claims_to_check: Vec<(Claim, Submitter)>,
    /// Whether an event was left out since the node last asked, because its record could not be read.
    pub(super) has_untold: bool,
    /// See [`Saved::effort`](crate::Saved::effort).
    pub(super) effort: Cell<u64>,
    /// Records grow only while all of them take less than this. It is half of the quota, and shared
    /// ancestors get a quarter, so no reorganization takes the last quarter from new packages.
    growth_limit_bytes: u64,
    /// The lowest undone block from which ancestors were taken that may not be on the disk yet.
    taken_from_height: Option<u32>,
}

impl Records {
    pub(super) fn new(reader: Arc<dyn SavedReader>, settings: &SavedSettings, seed: u64) -> Self {
        let shared_bytes = (settings.quota_bytes / 4).clamp(MIN_ROOM_BYTES, MAX_SHARED_BYTES);
        Self {
            catalog: Catalog::new(settings.keep_blocks, settings.is_member, seed),
            cache: Cache::new(seed),
            shared: SharedAncestors::new(shared_bytes, reader.position()),
            store: Store::new(reader),
            next_serial: Serial(0),
            made_without_calls: 0,
            just_saved: Vec::new(),
            channels_to_check: BTreeSet::new(),
            claims_to_check: Vec::new(),
            has_untold: false,
            effort: Cell::new(0),
            growth_limit_bytes: (settings.quota_bytes / 2).max(MIN_ROOM_BYTES),
            taken_from_height: None,
        }
    }

    pub(super) fn stats(&self) -> SavedStats {
        let (stats, shared) = (self.catalog.stats(), self.shared.bytes());
        SavedStats { open_bytes: stats.open_bytes + shared, bytes: stats.bytes + shared, ..stats }
    }

    pub(super) fn take_serial(&mut self) -> Serial {
        self.next_serial.0 += 1;
        Serial(self.next_serial.0 - 1)
    }

    /// No committed record has a higher [index](Entry::index).
    pub(super) fn highest_index(&self) -> u64 {
        if self.catalog.is_of_member() { self.store.applied() } else { self.next_serial.0 }
    }

    /// Writes a new record in the background, and returns its entry.
    pub(super) fn put_later(
        &mut self,
        serial: Serial,
        body: &Body,
        record_state: RecordState,
    ) -> Entry {
        let (entry, puts) = body.puts(record_state, serial);
        puts.into_iter().for_each(|(key, bytes)| self.store.put_later(key, bytes));
        entry
    }

    /// Whether so much waits for the disk that nothing more should.
    pub(super) fn is_backed_up(&self) -> bool {
        self.store.unwritten_bytes() >= MAX_UNWRITTEN_BYTES
    }

    /// A record with the ancestors that it borrows, from memory or with one read of the disk.
    pub(super) fn get(&self, slot: RecordSlot) -> Result<Arc<Record>, StorageError> {
        let record = match self.cache.get(slot) {
            Some(shown) => shown.record.clone(),
            None => Arc::new(self.with_loans(slot, self.read(slot)?.record)),
        };
        let inputs: usize = record.all_txs().map(Tx::input_count).sum();
        self.effort.set(self.effort.get() + RECORD_EFFORT + inputs as u64);
        Ok(record)
    }

    /// The same, for a record that may stay in memory. What is pooled of it is not held twice.
    pub(super) fn get_sharing(
        &self,
        slot: RecordSlot,
        pool: &Pool,
    ) -> Result<Arc<Record>, StorageError> {
        let mut record = self.get(slot)?;
        if let Some(Record { members, ancestors, .. }) = Arc::get_mut(&mut record) {
            for tx in members.iter_mut().chain(ancestors) {
                if let Some(pooled) = pooled_tx(pool, &tx.txid()).filter(|pooled| pooled == tx) {
                    *tx = pooled;
                }
            }
        }
        Ok(record)
    }

    /// Reads all that the disk has under a record's key, which leaves out what it borrows.
    pub(super) fn read(&self, slot: RecordSlot) -> Result<Body, StorageError> {
        let key = self.catalog[slot].serial.body_key();
        let unreadable = |why| StorageError::Failed(format!("the saved record {key} is {why}"));
        let bytes = self.store.get(key)?.ok_or_else(|| unreadable("missing".into()))?;
        Body::decode(&bytes).map_err(|why| unreadable(format!("damaged: {why}")))
    }

    /// The record state that the disk has for a record, if it has one that can be read.
    pub(super) fn read_record_state(
        &self,
        slot: RecordSlot,
        record: &Record,
    ) -> Option<RecordState> {
        let entry = Some(&self.catalog[slot]).filter(|entry| entry.has_record_state)?;
        RecordState::decode(&self.store.get(entry.serial.state_key()).ok()??, record.rung_count())
            .ok()
    }

    /// The records that `txid` names and `is_wanted` picks, latest first, and wallets' before strangers'.
    /// Each is read as it is taken.
    pub(super) fn named(
        &self,
        txid: Txid,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> impl Iterator<Item = Result<(RecordSlot, Arc<Record>), StorageError>> {
        let found =
            self.catalog.candidates(Subject::Tx(txid)).filter(|(_, entry)| is_wanted(entry));
        // A remainder has the timestamp of its record. It comes after that, unless it is the ladder that goes on.
        let rank = |entry: &Entry| {
            let goes_on =
                entry.is_remainder && entry.kind == RecordKind::Ladder && !entry.is_conflicted();
            (
                entry.submitter.is_named(),
                entry.timestamp,
                goes_on,
                !entry.is_remainder,
                entry.serial,
            )
        };
        let mut found: Vec<_> = found.map(|(slot, entry)| (rank(entry), slot)).collect();
        found.sort_unstable();
        found.dedup();
        let records = found.into_iter().rev().map(|(.., slot)| Ok((slot, self.get(slot)?)));
        records.filter(move |read| {
            read.as_ref().map_or(true, |found| found.1.names().any(|name| name == txid))
        })
    }

    /// The records that are [the same](Record::is_same) as this one. Only a group's member can have two: a logged one
    /// and a parked one.
    pub(super) fn copies_of(
        &self,
        record: &Record,
    ) -> Result<Vec<(RecordSlot, Arc<Record>)>, StorageError> {
        let id = LazyCell::new(|| record.id());
        let found = match Wish::of(record) {
            Some(wish) => Vec::from_iter(self.named(wish.name(), |it| it.may_be_of(&wish))),
            None => {
                let txid = record.names().last().expect("every record has a name");
                self.named(txid, |entry| entry.id == *id).collect()
            }
        };
        found
            .into_iter()
            .filter(|read| read.as_ref().map_or(true, |(_, other)| other.is_same(record)))
            .collect()
    }

    /// The one of those that it repeats.
    pub(super) fn repeat_of(
        &self,
        record: &Record,
    ) -> Result<Option<(RecordSlot, Arc<Record>)>, StorageError> {
        Ok(self
            .copies_of(record)?
            .into_iter()
            .min_by_key(|(slot, _)| self.catalog[*slot].is_idle()))
    }

    /// Whether a call with a higher index than `after` has abandoned one of these.
    pub(super) fn is_abandoned_after(
        &self,
        (txids, owner): (&[Txid], Submitter),
        after: u64,
    ) -> bool {
        let is_later = |entry: &Entry| {
            let is_call = entry.is_of_group || !self.catalog.is_of_member();
            entry.abandons(owner) && is_call && entry.index() > after
        };
        txids.iter().any(|txid| self.named(*txid, is_later).any(|found| found.is_ok()))
    }

    /// Whether a member has parked a call that may supersede this record once it is adopted.
    pub(super) fn has_parked_bump(&self, slot: RecordSlot) -> bool {
        if self.catalog.stats().parked == 0 {
            return false;
        }
        // A climb cannot be taken back, so what cannot be read counts as a bump.
        let Ok(record) = self.get(slot) else { return true };
        let coins = record.submitted_txs().flat_map(Tx::outpoints);
        let rivals = coins.flat_map(|coin| self.catalog.candidates(Subject::Coin(coin)));
        let own = &self.catalog[slot];
        let is_later = |entry: &Entry| own.serial.is_logged() || entry.timestamp > own.timestamp;
        let parked = rivals.filter(|(_, it)| it.is_in_doubt && is_later(it)).map(|(slot, _)| slot);
        let mut parked = BTreeSet::from_iter(parked).into_iter().map(|slot| self.get(slot).ok());
        parked.any(|bump| bump.is_none_or(|bump| supersedes(&bump, &record, |_| Some(0))))
    }

    /// Adds ancestors to a record as far as there is room, and returns it as it is then. They may be
    /// from blocks as low as `undone_height`.
    pub(super) fn add_ancestors(
        &mut self,
        slot: RecordSlot,
        ancestors: Vec<Tx>,
        undone_height: Option<u32>,
    ) -> Result<Arc<Record>, StorageError> {
        let mut body = self.read(slot)?;
        let old = self.with_loans(slot, body.record.clone());
        self.note_taken_from(undone_height);
        let may_grow = self.catalog.stats().bytes < self.growth_limit_bytes && !self.is_backed_up();
        let mut own_bytes: usize = body.record.ancestors.iter().map(|tx| tx.bytes().len()).sum();
        let (mut size, mut own) = (Size::of(&body.record), Vec::new());
        for tx in ancestors {
            let (bytes, grown) = (own_bytes + tx.bytes().len(), size.with(&tx, old.rung_count()));
            // What is shared stays so, or each start would copy it into every record.
            let is_shared = self.shared.get(&tx.txid()).is_some();
            if may_grow && !is_shared && bytes <= MAX_OWN_ANCESTOR_BYTES && grown.check().is_ok() {
                (own_bytes, size) = (bytes, grown);
                own.push(tx);
            } else {
                self.shared.lend(slot, &tx, &mut self.store);
            }
        }
        if !own.is_empty() {
            body.record.ancestors = body.record.ancestors.into_iter().chain(own).collect();
            self.rewrite(slot, &body);
        }
        let record = Arc::new(self.with_loans(slot, body.record));
        self.catalog.update(slot, |entry| entry.has_ancestors = !record.ancestors.is_empty());
        self.catalog.reindex(slot, Some(&old), &record);
        self.cache.replace(slot, &record);
        Ok(record)
    }

    /// Makes an imported record borrow its ancestors if they are large, as it did where it came from.
    pub(super) fn share_ancestors(&mut self, slot: RecordSlot, record: &Record) {
        let bytes: usize = record.ancestors.iter().map(|tx| tx.bytes().len()).sum();
        if bytes > MAX_IMPORTED_ANCESTOR_BYTES
            && self.catalog[slot].is_wanted()
            && let Ok(mut body) = self.read(slot)
        {
            let ancestors = body.record.ancestors.into_iter();
            body.record.ancestors =
                ancestors.filter(|tx| !self.shared.lend(slot, tx, &mut self.store)).collect();
            self.rewrite(slot, &body);
        }
    }

    /// The lowest undone block that the next start would need, if it came now.
    pub(super) fn unwritten_from_height(&self) -> Option<u32> {
        self.taken_from_height.filter(|_| self.store.has_unwritten_bodies())
    }

    /// Deletes the shared ancestors that nobody needs. No record may be due to be reconciled.
    pub(super) fn sweep_shared(&mut self, now: Moment) {
        if self.catalog.stats().unjudged == 0 {
            self.shared.sweep(&mut self.store, now);
        }
    }

    /// Puts a repeat, which is on disk, in the place of the record that it repeats.
    pub(super) fn renew(&mut self, slot: RecordSlot, repeat: Entry, record: &Arc<Record>) {
        let old = self.get(slot).ok();
        self.shared.end_loans(slot);
        self.catalog[slot].keys().for_each(|key| self.store.delete_later(key));
        self.catalog.reindex(slot, old.as_deref(), record);
        self.cache.replace(slot, record);
        self.catalog.update(slot, |entry| {
            let Entry { priority, state, told, is_under_floor, .. } = *entry;
            *entry = Entry { priority, state, told, is_under_floor, ..repeat };
        });
    }

    pub(super) fn write_record_state(&mut self, slot: RecordSlot, record_state: RecordState) {
        self.catalog.update(slot, |entry| entry.has_record_state = true);
        self.store.put_later(self.catalog[slot].serial.state_key(), record_state.encode());
    }

    /// Forgets a record, and deletes it in the background. `record` is its contents, if readable.
    pub(super) fn remove(&mut self, slot: RecordSlot, record: Option<&Record>) {
        self.cache.release_ended(self.catalog.rank(slot));
        self.shared.end_loans(slot);
        self.catalog.remove(slot, record).keys().for_each(|key| self.store.delete_later(key));
    }

    fn note_taken_from(&mut self, undone_height: Option<u32>) {
        self.taken_from_height =
            self.unwritten_from_height().into_iter().chain(undone_height).min();
    }

    pub(super) fn rewrite(&mut self, slot: RecordSlot, body: &Body) {
        let bytes = body.encode();
        self.catalog.update(slot, |entry| entry.disk_bytes = bytes.len() as u32);
        self.store.put_later(self.catalog[slot].serial.body_key(), bytes);
    }

    fn with_loans(&self, slot: RecordSlot, mut record: Record) -> Record {
        let loans = self.shared.loans(slot);
        if !loans.is_empty() {
            record.ancestors = [&record.ancestors, loans].concat().into();
            // They may have come with an import.
            record.is_verified = false;
        }
        record
    }
}
