//! Outpoints that wallets watch, and packages that they have armed.
//!
//! There are millions, and nearly all sleep for good. So they are not in the catalog, but are rows of a table
//! of their own, in the same store and the same log. Each part uses only those listed before it.
//!
//! | Part | What it owns or does |
//! |---|---|
//! | [`slots`], [`codec`], [`armed`], [`lent`], [`row`], [`spend`] | What a row and a finding are, and their bytes. |
//! | [`tombstones`], [`census`], [`table`], [`loans`] | An index of the rows, the findings, and the ancestors that rows share. |
//! | [`search`], [`scan`] | Finding spends and parents: in old blocks, and in the pool and new blocks. |
//! | [`listing`] | The spends since a cursor. |
//! | [`request`], [`shown`], [`claims`], [`entry`], [`trimming`], [`draft`], [`changes`], [`export`], [`adoption`], [`salvage`] | Adding and removing rows, refills, backups, joining a group and damage. |
//! | [`holds`], [`parents`], [`deadline`], [`clearance`], [`alarms`], [`waking`], [`unapplied`], [`leaving`], [`removal`], [`ended`] | Firing and ending armed rows. |
//! | [`armed_page`] | Listing them. |

mod adoption;
mod alarms;
mod armed;
mod armed_page;
mod bumps;
mod census;
mod changes;
mod claims;
mod clearance;
mod codec;
mod contests;
mod deadline;
mod draft;
mod ended;
mod entry;
mod export;
#[cfg(any(test, feature = "audit"))]
mod facts;
mod holds;
mod lateness;
mod leaving;
mod lent;
mod listing;
mod loans;
mod parents;
mod removal;
mod request;
mod row;
mod salvage;
mod scan;
mod search;
mod shown;
mod slots;
mod spend;
mod table;
mod tombstones;
mod trimming;
mod unapplied;
mod waking;

use std::collections::BTreeMap;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Chain, ChainView, Tx, Txid};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;
use ferro_wire::courier::Priority;
use ferro_wire::{Moment, WireError};

use super::calls::Calls;
use super::context::Context;
use super::disk::Store;
use super::reconciler::Reconciler;
use super::record::{Record, Submitter};
use super::records::Records;
use crate::settings::USUAL_RECORD_BYTES;
use crate::{
    CallId, Event, Hazard, Reply, Routing, SavedSettings, StorageError, Timestamp, WriteId,
};
use adoption::{Adoption, Note};
pub use armed::{Armed, Arming};
pub use armed_page::{ArmedPage, ArmedQuery};
use changes::{Changes, Judged};
use codec::{Codec, VERSION};
use entry::{Entry, Removals};
pub use export::WatchExport;
pub(super) use export::WatchSnapshot;
pub use holds::DOUBT_MARK;
use holds::Holds;
pub use listing::{SpendCursor, SpendPage};
pub(super) use parents::Parents;
pub use request::{WatchChange, WatchLimit};
pub(super) use row::KEYS;
use row::Key;
pub use row::{BlockId, Spender};
use scan::Scan;
pub use scan::ScanContext;
pub use search::{SearchJob, SearchOutcome};
use slots::RowSlot;
pub use spend::{Spend, SpendState};
use table::Table;
use unapplied::Unapplied;
use waking::{Parts, Waking};

/// A refill's cursors below this are slots. The packages' serials are all above it.
pub(super) const CURSORS_END: u64 = RowSlot::END.0 as u64;

/// How much is watched and armed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WatchStats {
    /// The outpoints.
    pub watched: usize,
    /// The records.
    pub armed: usize,
    /// What those take of their quota.
    pub armed_bytes: u64,
}

pub(super) struct Watcher {
    table: Table,
    scan: Scan,
    removals: Removals,
    changes: Changes,
    waking: Waking,
    unapplied: Unapplied,
    adoption: Adoption,
    holds: Holds,
    /// Rows that may have fired, and that an `abandonarmed` is about to remove.
    leaving: Vec<RowSlot>,
    /// The abandonments under way that may end rows. The RPC server bounds these.
    abandoning: BTreeMap<CallId, (Txid, Submitter)>,
    seed: u64,
}

impl Watcher {
    pub fn new(settings: &SavedSettings, store: &Store, seed: u64) -> Self {
        // Without its mark, a start checks every row.
        let mark = table::read(Key::Mark, store).ok().flatten();
        let size = table::read(Key::Size, store).ok().flatten().unwrap_or_default();
        let changes = Changes::new(settings, KeyedHasher::new(seed).hash("the table's id"));
        let (scan, removals) = Default::default();
        Self {
            table: Table::new(mark, size, seed),
            scan,
            removals,
            changes,
            adoption: Adoption::default(),
            holds: Holds::default(),
            leaving: Vec::new(),
            abandoning: BTreeMap::new(),
            unapplied: Unapplied::default(),
            seed,
            waking: Waking::new(settings.keep_blocks),
        }
    }

    /// Takes the value of one of its [`KEYS`], at a start.
    pub fn load(&mut self, key: u64, bytes: &[u8], store: &mut Store) -> Result<(), WireError> {
        self.table.load(key, bytes, store)
    }

    pub fn finish_loading(&mut self) {
        self.table.finish_loading();
    }

    /// All is loaded on a node that is in no group.
    pub fn run_alone(&mut self, is_salvaged: bool, store: &mut Store) -> Result<(), StorageError> {
        self.table.floor = table::read(Key::Floor, store)?.unwrap_or_default();
        if is_salvaged {
            salvage::raise_floor(KeyedHasher::new(self.seed).hash("floor"), &mut self.table, store);
            salvage::end_again(&mut self.table, store)?;
        }
        holds::doubt_at_start(&mut self.table, false, store)
    }

    /// All is loaded, and shows the changes up to `index`.
    pub fn start(&mut self, index: u64, store: &mut Store, chain: &Chain) {
        self.removals.horizon = index;
        if store.reader().incomplete().is_some() {
            self.table.doubt_all(store);
        }
        self.scan.start(&mut self.table, store, chain);
    }

    /// Which quotas would refuse one more watch, or one more armed record of twice the mean size.
    pub fn full_quotas(&self, fired_bytes: u64) -> impl Iterator<Item = &'static str> + use<> {
        let mut quota = self.changes.quota;
        // A quota of zero switches its calls off.
        quota.fired_bytes = 0;
        let (arms, watches) = (quota.allows_armed(1), quota.room_beside(0) > 0);
        quota.fired_bytes = fired_bytes;
        let WatchStats { watched, armed, armed_bytes } = self.stats();
        let next_bytes = USUAL_RECORD_BYTES.max(2 * armed_bytes / (armed as u64).max(1));
        let arming = (arms && !quota.allows_armed(armed_bytes + next_bytes))
            .then_some("armed records fill their quota");
        let watching = (watches && quota.room_beside(watched) == 0)
            .then_some("watched outpoints fill their quota");
        arming.into_iter().chain(watching)
    }

    pub fn stats(&self) -> WatchStats {
        let Table { armed, armed_bytes, .. } = &self.table;
        WatchStats {
            watched: self.table.watched_count(),
            armed: armed.len(),
            armed_bytes: *armed_bytes,
        }
    }

    /// The latest armed record that would fire with `txid`, and when it was armed. A row that a call has just ended
    /// may have yet to be removed.
    pub fn armed_with(
        &self,
        (txid, viewer): (Txid, Option<Submitter>),
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Option<(Armed, Timestamp)>, StorageError> {
        let mut rows = self.table.holding((txid, viewer), &reconciler.records.store)?;
        rows.sort_by_key(|(_, row)| (row.stamp, row.serial));
        for (slot, row) in rows.iter().rev() {
            if let Some(armed) = row.item.armed()
                && let Ok(arming) = armed.open()
                && !adoption::is_needless((*slot, row), &self.table, &reconciler.records)?
                && let fired = row.fired(armed, arming, self.table.index_of(*slot, row))
                && fired.keeps(txid, reconciler, cx)?
            {
                return Ok(Some((armed.clone(), row.stamp)));
            }
        }
        Ok(None)
    }

    pub fn armed_page(
        &self,
        query: ArmedQuery,
        records: &Records,
    ) -> Result<ArmedPage, StorageError> {
        ArmedPage::read(query, &self.table, records)
    }

    /// See [`Table::lend_awaited`].
    pub fn lend_awaited(&self, armed: &mut Armed, owner: Submitter, store: &Store) {
        self.table.lend_awaited(armed, owner, store);
    }

    pub fn census(&self) -> &census::Census {
        &self.table.census
    }

    /// So many of the armed records from a slot on that are held back, lack a parent or cannot pay `price`, and why.
    pub fn at_risk(
        &self,
        (price, viewer): (Priority, Option<Submitter>),
        (start, limit): (u32, usize),
        records: &Records,
    ) -> Result<(ArmedPage, Vec<Hazard>), StorageError> {
        let start = RowSlot(start);
        let under = self.table.census.under((price, viewer), start).take(limit + 1);
        let mut hazards = BTreeMap::from_iter(under.map(|slot| (slot, Hazard::UnderPrice)));
        let stranded = self.stranded(viewer, start).take(limit + 1);
        hazards.extend(stranded.map(|slot| (slot, Hazard::MissingAncestor)));
        let held = self.held(viewer, start).into_iter().flat_map(|it| it.take(limit + 1));
        hazards.extend(held.map(|slot| (slot, Hazard::Held)));
        let page = ArmedPage::of((hazards.keys().copied(), limit), |_| true, &self.table, records)?;
        let listed = page.slots.iter().map(|slot| hazards[slot]).collect();
        Ok((page, listed))
    }

    /// How many armed records would fire but for a parent that has gone.
    pub fn stranded_count(&self, viewer: Option<Submitter>) -> usize {
        self.stranded(viewer, RowSlot(0)).count()
    }

    fn stranded(&self, viewer: Option<Submitter>, start: RowSlot) -> impl Iterator<Item = RowSlot> {
        let Table { stranded, ending, census, .. } = &self.table;
        let is_shown = move |slot: &RowSlot| census.owner(*slot).is_shown_to(viewer);
        stranded.members_from(start).filter(|slot| !ending.contains(*slot)).filter(is_shown)
    }

    /// How many closes are held back.
    pub fn held_count(&self, viewer: Option<Submitter>) -> u64 {
        self.held(viewer, RowSlot(0)).into_iter().flatten().count() as u64
    }

    /// Those that are held, and those that get no clearance.
    fn held(
        &self,
        viewer: Option<Submitter>,
        start: RowSlot,
    ) -> [impl Iterator<Item = RowSlot>; 2] {
        let Table { held, fired, census, .. } = &self.table;
        let kinds: [Box<dyn Iterator<Item = RowSlot>>; 2] =
            [Box::new(held.members_from(start)), Box::new(self.waking.clearance.stalled(start))];
        let is_shown = move |slot: &RowSlot| {
            !fired.contains(*slot) && (viewer.is_none() || census.owner(*slot).is_shown_to(viewer))
        };
        kinds.map(|slots| slots.filter(is_shown))
    }

    /// Holds every close that the group has.
    pub fn doubt(&mut self) {
        (self.table.unwritten_doubt, self.table.doubts_own) = (Some(u64::MAX), true);
        self.table.doubt_closes();
    }

    /// Whether the other members have yet to hear of that.
    pub fn has_unwritten_doubt(&self) -> bool {
        self.table.unwritten_doubt.is_some()
    }

    pub fn vouch(&mut self, id: CallId, releases: bool, now: Moment) {
        self.holds.vouch(id, releases, now);
    }

    pub fn handle_call(&mut self, id: CallId, change: WatchChange, routing: Option<Routing>) {
        self.note_leaving(&change);
        self.changes.push(Some(id), change, routing);
    }

    pub fn awaits(&self, write: WriteId) -> bool {
        self.changes.awaits(write)
    }

    /// The write that it [`awaits`](Self::awaits) has ended.
    pub fn handle_written(
        &mut self,
        result: Result<(), StorageError>,
        store: &mut Store,
        chain: &dyn ChainView,
    ) {
        let Self { table, scan, removals, changes, waking, .. } = self;
        if result.is_ok() && changes.has_urgent() {
            waking.clearance.handle_marked();
        }
        if matches!(result, Err(StorageError::InDoubt(_))) {
            store.doubt(changes.txids_under_way());
        }
        changes.handle_written(result, |Judged(entry, replaced)| {
            entry.apply(replaced, (table, scan, removals), store, chain);
            table
        });
    }

    /// Takes an entry of the log or a piece of a refill. `None` if that is not the table's.
    pub fn apply(
        &mut self,
        bytes: &[u8],
        store: &mut Store,
        chain: &dyn ChainView,
    ) -> Option<Result<(), StorageError>> {
        let Self { table, scan, removals, unapplied, .. } = self;
        (bytes.first() == Some(&VERSION)).then(|| {
            *unapplied = Unapplied::default();
            let entry =
                Entry::decode(bytes).map_err(|error| StorageError::Failed(error.to_string()))?;
            let entry = entry.shifted(table.own.end.0.into());
            let replaced = entry.replaced(table, store)?;
            for (key, value) in entry.changes(&replaced) {
                match value {
                    Some(bytes) => store.put_later(key, bytes),
                    None => store.delete_later(key),
                }
            }
            entry.apply(replaced, (table, scan, removals), store, chain);
            Ok(())
        })
    }

    /// This entry, of any kind, has been applied.
    pub fn handle_applied(&mut self, index: u64, entry: &[u8]) {
        self.changes.handle_applied((index, entry), &self.table);
    }

    pub fn handle_refilled(&mut self, index: u64) {
        self.removals.horizon = index;
    }

    /// All is loaded on a member. If it `is_new` to its group, every row is its own.
    pub fn join_group(&mut self, is_new: bool, store: &mut Store) -> Result<(), StorageError> {
        match table::read(Key::Own, store)? {
            None if self.table.slots.is_empty() => {}
            _ if is_new => self.disown(0, store),
            own => self.table.set_own(own.unwrap_or_default()),
        }
        self.adoption = Adoption::of(&self.table);
        holds::doubt_at_start(&mut self.table, true, store)
    }

    /// See [`adoption::disown`].
    pub fn disown(&mut self, shared_index: u64, store: &mut Store) {
        adoption::disown(shared_index, &mut self.table, store);
    }

    /// How many of its rows the group has yet to adopt.
    pub fn own_count(&self) -> usize {
        self.table.own_count
    }

    /// Takes a member's request. Returns whether that is the table's.
    pub fn handle_note(&mut self, bytes: &[u8]) -> bool {
        let Ok((change, last_serial)) = Note::open(bytes) else { return false };
        // The member asks again.
        if !self.changes.has_own_change() {
            self.table.head.last_serial = self.table.head.last_serial.max(last_serial);
            self.changes.push(None, change, None);
        }
        true
    }

    pub fn handle_confirmed(&mut self, token: u64) {
        self.waking.clearance.handle_confirmed(token, &mut self.table);
    }

    pub fn handle_deposed(&mut self) {
        self.changes.give_up();
        self.unapplied = Unapplied::default();
    }

    /// The piece of a refill at a cursor below [`CURSORS_END`], and the next cursor.
    pub fn piece(
        &self,
        cursor: u64,
        store: &Store,
    ) -> Result<(Vec<u8>, Option<u64>), StorageError> {
        let RowSlot(base) = self.table.own.end;
        let piece = Entry::piece(RowSlot(base + cursor as u32), &self.table, store)?;
        let piece = piece.shifted(-i64::from(base));
        Ok((piece.encode(), Some(piece.span.1.0.into())))
    }

    pub fn snapshot(&self) -> WatchSnapshot {
        WatchSnapshot::of(&self.table)
    }

    pub fn handle_pooled(&mut self, tx: &Tx) {
        if !self.table.is_idle() {
            self.scan.arrivals.push(tx.clone());
            for slot in self.table.listeners_of(Subject::Tx(tx.txid())) {
                self.table.woken.insert(slot);
            }
        }
    }

    /// Has the armed rows checked that a new record may end, take the place of, or bring a parent of.
    pub fn handle_saved(&mut self, record: &Record) {
        let table = &mut self.table;
        if table.armed.is_empty() {
            return;
        }
        let may_end = record.submitter.is_named() && record.is_of_a_call();
        let coins = record.submitted_txs().filter(|_| may_end).flat_map(Tx::outpoints);
        let subjects = coins.map(Subject::Coin).chain(record.names().map(Subject::Tx));
        let listeners = subjects.flat_map(|subject| table.listeners_of(subject));
        let named =
            record.names().flat_map(|txid| table.index.candidates(Subject::Tx(txid))).map(RowSlot);
        Vec::from_iter(listeners.chain(named)).into_iter().for_each(|slot| table.doubt(slot));
    }

    pub fn handle_tip_change(&mut self, fork_height: u32, chain: &dyn ChainView) {
        let is_reorganization = self.scan.handle_tip_change(fork_height, &mut self.table, chain);
        self.waking.handle_tip_change(is_reorganization, &mut self.table, chain);
    }

    /// Wakes the armed rows that await any of `txs`, and returns those.
    pub fn handle_skimmed(&mut self, txs: &[Tx]) -> Vec<Tx> {
        let (table, mut awaited) = (&mut self.table, Vec::new());
        let subjects = txs.iter().map(|tx| Subject::Tx(tx.txid()));
        let indexed = table.index.find_places(subjects.clone());
        let mut found = Vec::from_iter(indexed.into_iter().map(|(at, slot)| (at, RowSlot(slot))));
        for (at, subject) in subjects.enumerate() {
            found.extend(table.listeners_of(subject).into_iter().map(|slot| (at, slot)));
        }
        for (at, slot) in found.into_iter().filter(|(_, slot)| table.armed.contains(*slot)) {
            table.woken.insert(slot);
            awaited.push(txs[at].clone());
        }
        awaited
    }

    /// Wakes the armed rows whose locks have ended in a [view that is ahead](ChainView::ahead) of the tip.
    pub fn end_locks(&mut self, ahead: &dyn ChainView) {
        self.waking.handle_tip_change(false, &mut self.table, ahead);
    }

    pub fn handle_searched(&mut self, outcome: SearchOutcome) {
        self.scan.handle_searched(outcome);
    }

    /// The lowest block that it has yet to read.
    pub fn first_unread_height(&self) -> u32 {
        self.table.scanned_height + 1
    }

    pub fn spends(
        &self,
        query: (Option<SpendCursor>, usize, Option<Submitter>),
        store: &Store,
        chain: &Chain,
        pool: &Pool,
    ) -> Option<SpendPage> {
        SpendPage::new(query, (&self.table, &self.scan, store), chain, pool)
    }

    pub fn poll_timeout(&self, is_ready: bool) -> Moment {
        let waking_at = if is_ready {
            let marks_at = match self.changes.has_urgent() {
                true => Moment::NEVER,
                false => self.waking.clearance.marks_timeout(&self.table),
            };
            self.waking.poll_timeout(&self.table).min(self.unapplied.poll_timeout()).min(marks_at)
        } else {
            Moment::NEVER
        };
        self.changes
            .poll_timeout()
            .min(waking_at)
            .min(self.holds.poll_timeout(&self.table))
            .min(self.adoption.poll_timeout(&self.table))
            .min(self.scan.poll_timeout(&self.table, is_ready))
    }

    /// Fires what is due, and begins the next change.
    pub fn handle_timeout(
        &mut self,
        calls: &mut Calls,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        if cx.is_ready {
            self.unapplied.run_slice(&self.table, calls, reconciler, cx);
            let Self { table, scan, changes, .. } = self;
            let parts = &mut Parts { table, scan, changes, calls, reconciler };
            self.waking.run_slice(parts, cx);
            let may_end =
                || cx.log.as_ref().is_none_or(|log| log.may_judge()) && !changes.has_own_change();
            if let Some(change) = self.waking.poll_ended(may_end, parts, cx) {
                self.changes.push(None, change, None);
            }
            if !self.changes.has_urgent()
                && let Some(marks) =
                    self.waking.clearance.poll_marks(&mut self.table, reconciler, cx)
            {
                self.changes.push_urgent(marks);
            }
        }
        if !self.see_to_leaving(calls, reconciler, cx) {
            return;
        }
        _ = self.end_disarmed(reconciler, cx.chain);
        self.holds.run_slice(
            (&mut self.table, &mut self.changes),
            &mut reconciler.records.store,
            cx,
        );
        self.adoption.run_slice((&mut self.table, &mut self.scan), &mut reconciler.records, cx);
        self.changes.advance(&self.table, &self.removals, (calls, reconciler), cx);
    }

    /// Does one slice of the scan. It may have a job to give.
    pub fn advance_scan(&mut self, store: &mut Store, cx: &ScanContext<'_>) -> Option<SearchJob> {
        self.scan.run_slice(&mut self.table, store, cx);
        self.scan.save_mark(&mut self.table, store, cx.chain);
        self.scan.search.poll_job(cx.chain)
    }

    pub fn drain_events(&mut self, records: &Records) -> impl Iterator<Item = Event> {
        if !self.scan.arrivals.is_empty() {
            self.scan.read_arrivals(&mut self.table, &records.store);
        }
        let ended = self.removals.ended.drain(..).filter_map(|row| row.into_event(records));
        ended.chain(self.scan.events.drain(..))
    }

    pub fn drain_replies(&mut self) -> impl Iterator<Item = (CallId, Reply)> {
        self.changes.replies.drain(..)
    }
}
