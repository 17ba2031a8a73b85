//! Pages of records.
//!
//! No index orders all the records, and one would cost every submission something for the sake of a
//! rare reader. So each page is a walk over the catalog, in slices. A record that changes
//! meanwhile may be counted or not. A page for one txid, or of a catalog that fits a slice, is of one moment.

use std::collections::{BTreeSet, BinaryHeap};
use std::sync::Arc;

use ferro_chain::{ChainView, Txid};
use ferro_wire::courier::Priority;

use super::catalog::{Entry, RecordSlot};
use super::disk::SavedReader;
use super::disk::format::{Body, RecordState};
use super::event::Ending;
use super::ladder::goal::Goal;
use super::reconciler::Reconciler;
use super::record::{PackageId, RecordKind, Submitter, Terms};
use super::shared::SharedView;
use super::stamps::Timestamp;
use super::status::PackageState;
use super::transfer::Export;
use crate::StorageError;

/// Under half a millisecond.
const SLOTS_PER_SLICE: usize = if cfg!(test) { 3 } else { 8_192 };

/// So many records are read from the disk sooner than a large store's index is copied.
const MOST_READ_AT_ONCE: usize = 16;

/// Which records to list, and in which order. The default is all but superseded packages, best first.
#[derive(Clone, Debug, Default)]
pub struct Query {
    /// In the order of their writes, instead of best first.
    pub newest_first: bool,
    /// Only those behind this [`Listed::cursor`].
    pub after: Option<u128>,
    /// Only those in one of these [`Listed::state`]s.
    pub states: Option<Vec<Option<PackageState>>>,
    /// Superseded packages too. A superseded ladder is always listed.
    pub with_superseded: bool,
    /// Only these.
    pub ids: Option<BTreeSet<PackageId>>,
    /// Only those that this txid names.
    pub txid: Option<Txid>,
    /// Only those that this account is shown.
    pub viewer: Option<Submitter>,
}

/// A page that is being gathered.
#[derive(Debug)]
pub struct Listing {
    query: Query,
    count: usize,
    position: usize,
    total: u64,
    /// The best so far, with the worst on top.
    best: BinaryHeap<(u128, RecordSlot)>,
    /// The cursor of the worst of those, once the walk is over.
    last: Option<u128>,
    /// Those that have been described, once the walk is over. The worst comes first.
    page: Vec<Listed>,
}

/// One record of a page.
#[derive(Clone, Debug)]
pub struct Listed {
    /// Its place in the order that was asked for.
    pub cursor: u128,
    /// Its name on every node.
    pub id: PackageId,
    /// When it was last submitted.
    pub timestamp: Timestamp,
    /// Why it is idle, if it is.
    pub ending: Option<Ending>,
    /// Which call made it.
    pub kind: RecordKind,
    /// Whose it is.
    pub submitter: Submitter,
    /// Its state at its last reconciliation, or `None` if it is idle or is an abandonment. One that has
    /// not been reconciled since a restart counts as waiting.
    pub state: Option<PackageState>,
    /// The feerate of its worst chunk when it was saved. For a ladder, that of its dearest rung.
    pub priority: Priority,
    /// Present if it is a ladder.
    pub ladder: Option<LadderPosition>,
    key: u64,
    record_state: RecordState,
    source: Source,
    /// Absent if it has no more use for its ancestors.
    shared: Option<SharedView>,
}

#[derive(Clone, Debug)]
enum Source {
    Disk(Arc<dyn SavedReader>),
    Bytes(Arc<[u8]>),
    Read(Box<Body>),
}

/// How far a ladder has climbed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LadderPosition {
    /// The rung that is shown, from 0.
    pub rung: usize,
    /// How many there are.
    pub rungs: usize,
    /// The height to be confirmed by.
    pub deadline_height: u32,
    /// What must confirm by then.
    pub goal: Goal,
}

impl Listing {
    /// Asks for the first `count` records that `query` picks.
    pub fn new(query: Query, count: usize) -> Self {
        Self {
            query,
            count,
            position: 0,
            total: 0,
            best: BinaryHeap::new(),
            last: None,
            page: Vec::new(),
        }
    }

    /// How many records the query picked, on this page and behind it.
    pub fn total(&self) -> u64 {
        self.total
    }

    /// The cursor behind which the next page starts, if there is one. The last records of this page
    /// may have changed since the walk, and so be missing from it.
    pub fn next(&self) -> Option<u128> {
        self.last.filter(|_| self.total > self.count as u64)
    }

    /// What was found, in order.
    pub fn into_page(mut self) -> Vec<Listed> {
        self.page.reverse();
        self.page
    }

    /// Does one slice. Returns whether that was the last.
    pub(super) fn advance(
        &mut self,
        reconciler: &Reconciler,
        chain: &dyn ChainView,
    ) -> Result<bool, StorageError> {
        let catalog = &reconciler.records.catalog;
        if let Some(txid) = self.query.txid.take() {
            for found in reconciler.records.named(txid, |_| true) {
                let (slot, _) = found?;
                self.consider(slot, &catalog[slot]);
            }
            self.position = usize::MAX;
        }
        if self.position < catalog.slot_count() {
            let end = self.position + SLOTS_PER_SLICE;
            catalog.range(self.position..end).for_each(|(slot, entry)| self.consider(slot, entry));
            if end < catalog.slot_count() {
                self.position = end;
                return Ok(false);
            }
        }
        self.position = usize::MAX;
        self.last = self.last.or(self.best.peek().map(|(cursor, _)| *cursor));
        // A record that ends before the page is read must still be on it, or its bump would be missing too.
        let store = &reconciler.records.store;
        let frozen = (self.best.len() > MOST_READ_AT_ONCE).then(|| store.reader().frozen());
        let source = |key| match (store.unwritten(key), &frozen) {
            (Some(bytes), _) => Source::Bytes(bytes.clone()),
            (None, Some(disk)) => Source::Disk(disk.clone()),
            (None, None) => match store.get(key) {
                Ok(Some(bytes)) => Source::Bytes(bytes.into()),
                _ => Source::Disk(store.reader().clone()),
            },
        };
        for (cursor, slot) in std::iter::from_fn(|| self.best.pop()).take(SLOTS_PER_SLICE / 2) {
            // The slot may hold another record by now, or none.
            if catalog.get(slot).is_some_and(|entry| self.query.picks(entry)) {
                let source = source(catalog[slot].serial.body_key());
                self.page.push(Listed::new(cursor, slot, source, reconciler, chain));
            }
        }
        Ok(self.best.is_empty())
    }

    fn consider(&mut self, slot: RecordSlot, entry: &Entry) {
        let cursor = self.query.cursor_of(entry);
        if self.query.after.is_some_and(|after| cursor <= after) || !self.query.picks(entry) {
            return;
        }
        self.total += 1;
        if self.best.len() < self.count {
            self.best.push((cursor, slot));
        } else if let Some(mut worst) = self.best.peek_mut().filter(|worst| cursor < worst.0) {
            *worst = (cursor, slot);
        }
    }
}

impl Query {
    fn picks(&self, entry: &Entry) -> bool {
        (self.with_superseded || !entry.is_hidden())
            && !entry.is_in_doubt
            && entry.submitter.is_shown_to(self.viewer)
            && self.ids.as_ref().is_none_or(|ids| ids.contains(&entry.id))
            && self.states.as_ref().is_none_or(|states| states.contains(&state_of(entry)))
    }

    fn cursor_of(&self, entry: &Entry) -> u128 {
        if self.newest_first { u128::from(!entry.serial.0) } else { rank_of(entry) }
    }
}

impl Listed {
    fn new(
        cursor: u128,
        slot: RecordSlot,
        source: Source,
        reconciler: &Reconciler,
        chain: &dyn ChainView,
    ) -> Self {
        let entry = &reconciler.records.catalog[slot];
        let ladder = reconciler.ladders.get(slot).map(|climb| LadderPosition {
            rung: climb.shown(),
            rungs: climb.rung_count(),
            deadline_height: climb.deadline_height,
            goal: climb.goal,
        });
        let (record_state, shared) =
            (reconciler.record_state(slot, chain), reconciler.records.shared.view());
        Self { cursor, ladder, ..Self::of_entry(entry, record_state, source, &shared) }
    }

    /// Describes a record that has been read already.
    pub(super) fn of_body(
        entry: &Entry,
        body: Body,
        record_state: RecordState,
        shared: &SharedView,
    ) -> Self {
        let ladder = match body.record.terms {
            Terms::Ladder { ref rungs, deadline_height } => {
                let rung = record_state.progress.shown.into();
                let goal = body.record.goal;
                Some(LadderPosition { rung, rungs: rungs.len(), deadline_height, goal })
            }
            _ => None,
        };
        Self { ladder, ..Self::of_entry(entry, record_state, Source::Read(Box::new(body)), shared) }
    }

    fn of_entry(
        entry: &Entry,
        record_state: RecordState,
        source: Source,
        shared: &SharedView,
    ) -> Self {
        let Entry { id, timestamp, kind, submitter, priority, .. } = *entry;
        let ending = match (entry.is_abandoned, entry.is_superseded) {
            (true, _) => Some(Ending::Abandoned),
            (_, is_superseded) => is_superseded.then_some(Ending::Superseded),
        };
        let state = state_of(entry);
        let may_borrow = state.is_some_and(|state| state != PackageState::Confirmed);
        Self {
            cursor: rank_of(entry),
            id,
            timestamp,
            ending,
            kind,
            submitter,
            state,
            priority,
            ladder: None,
            key: entry.serial.body_key(),
            record_state,
            source,
            shared: may_borrow.then(|| shared.clone()),
        }
    }

    /// Reads the whole record from the disk, on any thread. `None` if the disk no longer has it.
    pub fn export(&self) -> Result<Option<Export>, StorageError> {
        let decode = |bytes: &[u8]| {
            let damaged = |why| StorageError::Failed(format!("a record is damaged: {why}"));
            Body::decode(bytes).map_err(damaged)
        };
        let body = match &self.source {
            Source::Disk(reader) => reader.get(self.key)?.as_deref().map(decode).transpose()?,
            Source::Bytes(bytes) => Some(decode(bytes)?),
            Source::Read(body) => Some(Body::clone(body)),
        };
        let Some(mut body) = body else { return Ok(None) };
        let ancestors = self.shared.as_ref().map(|shared| shared.complete(&mut body.record));
        Ok(Some(Export::new(body, self.record_state, ancestors.unwrap_or_default())))
    }
}

/// Abandonments come first, so that a restore offers nothing that has ended.
pub(super) fn rank_of(entry: &Entry) -> u128 {
    let class: u128 = match entry.kind {
        RecordKind::Abandonment => 0,
        _ if entry.is_open() => 1,
        _ => 2,
    };
    class << 96 | u128::from(!entry.priority.0) << 64 | u128::from(entry.id.0)
}

fn state_of(entry: &Entry) -> Option<PackageState> {
    entry.is_wanted().then(|| PackageState::of(entry))
}
