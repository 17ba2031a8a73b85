//! Judges calls against the table, and gathers their effects in one entry.

use std::collections::BTreeSet;

use ferro_chain::{ChainView, DiskAllowance, OutPoint};
use ferro_pool::blockers::Subject;

use super::armed::Armed;
use super::entry::{Entry, Removals};
use super::request::{MAX_ARMED_PER_TXID, Name, Step, WatchChange, WatchLimit};
use super::row::{Finding, Head, Item, Key, Row};
use super::slots::Slot;
use super::table::{Table, read};
use crate::context::Context;
use crate::disk::Store;
use crate::{Reply, SavedSettings, StorageError, Timestamp};

/// About 2 ms of the main loop at each member. An armed record counts as its size in such rows.
const ROWS_PER_ENTRY: u64 = 2_048;
const ROW_BYTES: u64 = 128;
/// Serials keep up with the clock, so that a disk which is rolled back does not use one twice.
const SERIALS_PER_MS: u64 = 1 << 12;

#[derive(Clone, Copy)]
pub(super) struct Quota {
    watched: u32,
    armed_bytes: u64,
    /// What records take of that which have fired, and are still open.
    pub fired_bytes: u64,
}

/// An entry that calls are being added to. They all add, or all remove, so none bears on another.
pub(super) struct PendingEntry<'a> {
    pub entry: Entry,
    table: &'a Table,
    removals: &'a Removals,
    store: &'a Store,
    chain: &'a dyn ChainView,
    allowance: DiskAllowance,
    gaps: Box<dyn Iterator<Item = Slot> + 'a>,
    is_removal: Option<bool>,
    added: BTreeSet<OutPoint>,
    watched: usize,
    armed_bytes: u64,
    room: u64,
}

impl Quota {
    pub fn of(settings: &SavedSettings) -> Self {
        Self {
            watched: settings.max_watched,
            armed_bytes: settings.armed_quota_bytes,
            fired_bytes: 0,
        }
    }
}

impl<'a> PendingEntry<'a> {
    /// The table gets `fresh_id` if it has none yet.
    pub fn new(
        (table, removals, store): (&'a Table, &'a Removals, &'a Store),
        (judged_at, fresh_id): (u64, u64),
        cx: &'a Context<'_>,
    ) -> Self {
        let id = if table.head.id == 0 { fresh_id } else { table.head.id };
        let last_serial = table.head.last_serial.max(cx.clock.unix_ms * SERIALS_PER_MS);
        Self {
            entry: Entry { head: Head { id, last_serial }, judged_at, ..Entry::default() },
            table,
            removals,
            store,
            chain: cx.chain,
            allowance: DiskAllowance::new(cx.chain),
            gaps: Box::new(table.slots.gaps(table.own.end)),
            is_removal: None,
            added: BTreeSet::new(),
            watched: table.watched_count(),
            armed_bytes: table.armed_bytes,
            room: ROWS_PER_ENTRY,
        }
    }

    pub fn has_room_for(&self, change: &WatchChange) -> bool {
        // It may arm the same transactions on other terms.
        let is_repeat = matches!(change.steps.front(), Some(Step::Add(item, _)) if self.added.contains(&item.id()));
        self.room > 0 && !is_repeat && self.is_removal.is_none_or(|own| own == change.is_removal())
    }

    /// Takes as many of a call's steps as fit. If it fails, it has taken none, and has no more room.
    pub fn add(
        &mut self,
        change: &mut WatchChange,
        after: Option<u64>,
        quota: Option<Quota>,
    ) -> Result<(), Box<Reply>> {
        if let Some(limit) = quota.and_then(|quota| self.exceeded_by(change, quota)) {
            return Err(Reply::Watching(Err(limit)).into());
        }
        self.is_removal = Some(change.is_removal());
        // A call that has seen the whole log is never late.
        let after = after.filter(|after| *after < self.entry.judged_at);
        let before = (self.entry.rows.len(), self.entry.findings.len());
        while let Some(step) = change.steps.pop_front_if(|_| self.room > 0) {
            self.room = if self.allowance.is_left(self.chain) { self.room - 1 } else { 0 };
            let is_timely = match step {
                Step::Add(item, finding) => self.put(item, finding, after),
                Step::Remove(name) => self.named(name, change).map(|mut rows| {
                    rows.retain(|(slot, _)| !self.table.is_own(*slot));
                    self.entry.rows.extend(rows.iter().map(|(slot, _)| (*slot, None)));
                    let is_timely =
                        rows.iter().all(|(_, row)| after.is_none_or(|after| after > row.judged_at));
                    if matches!(name, Name::Channel(..)) {
                        // What has fired goes on.
                        rows.retain(|(slot, _)| !self.table.fired.contains(*slot));
                        let txids = rows
                            .iter()
                            .filter_map(|(_, row)| row.item.armed()?.shown_txids().last());
                        change.disarmed.extend(txids);
                    }
                    let is_buried = match name {
                        Name::Watch(_) | Name::Row { is_buried: false, .. } => None,
                        Name::Row { .. } => Some(true),
                        Name::Armed(_) | Name::Channel(..) => Some(false),
                    };
                    self.entry
                        .endings
                        .extend(rows.iter().filter_map(|(_, row)| Some((row.serial, is_buried?))));
                    is_timely
                }),
            };
            if is_timely != Ok(true) {
                self.entry.rows.truncate(before.0);
                self.entry.findings.truncate(before.1);
                self.room = 0;
                let void = |_| Reply::Void { committed: self.entry.judged_at, has_ended: true };
                return Err(is_timely.map_or_else(Reply::StorageFailed, void).into());
            }
        }
        Ok(())
    }

    /// It goes by the index alone, so about one new row in a thousand passes for a repeat.
    fn exceeded_by(&self, change: &WatchChange, quota: Quota) -> Option<WatchLimit> {
        let sharing = |subject| {
            self.table
                .index
                .find(subject)
                .filter(|slot| self.table.slots.contains(Slot(*slot)))
                .count()
        };
        let mut items = change
            .steps
            .iter()
            .map_while(|step| if let Step::Add(item, _) = step { Some(item) } else { None });
        if let item @ Item::Armed(armed) = items.clone().next()? {
            let is_over =
                self.armed_bytes + quota.fired_bytes + armed.disk_bytes() > quota.armed_bytes;
            let is_crowded = item.subjects().any(|subject| sharing(subject) >= MAX_ARMED_PER_TXID);
            let limit = is_over
                .then_some(WatchLimit::Armed(quota.armed_bytes))
                .or(is_crowded.then_some(WatchLimit::Crowded));
            return limit.filter(|_| !self.copy_of(item).is_ok_and(|copy| copy.is_some()));
        }
        let (room, mut new) =
            ((quota.watched as usize).saturating_sub(self.watched), BTreeSet::new());
        let mut is_new = |coin| {
            !self.added.contains(&coin) && sharing(Subject::Coin(coin)) == 0 && new.insert(coin)
        };
        let is_over = change.steps.len() > room
            && items.by_ref().filter(|item| is_new(item.id())).nth(room).is_some();
        is_over.then_some(WatchLimit::Watched(quota.watched))
    }

    /// Returns false if the call is late.
    fn put(
        &mut self,
        item: Item,
        finding: Option<Box<Finding>>,
        after: Option<u64>,
    ) -> Result<bool, StorageError> {
        let id = item.id();
        if !self.added.insert(id) {
            return Ok(true);
        }
        let (slot, serial) = match self.copy_of(&item)? {
            Some((slot, old))
                if item.armed().zip(old.item.armed()).is_none_or(|(new, old)| new.repeats(old)) =>
            {
                (slot, old.serial)
            }
            _ if after.is_some_and(|after| self.removals.may_be_later(&id, after)) => {
                return Ok(false);
            }
            copy => {
                let slot = copy
                    .map(|(slot, _)| slot)
                    .or_else(|| self.gaps.next())
                    .expect("the gaps have no end");
                let bytes = item.armed().map_or(0, Armed::disk_bytes);
                self.watched += usize::from(bytes == 0);
                (self.armed_bytes, self.room) =
                    (self.armed_bytes + bytes, self.room.saturating_sub(bytes / ROW_BYTES));
                let Entry { head, judged_at, rows, .. } = &mut self.entry;
                head.last_serial += 1;
                rows.push((
                    slot,
                    Some(Row { serial: head.last_serial, judged_at: *judged_at, item }),
                ));
                (slot, head.last_serial)
            }
        };
        self.entry.findings.extend(finding.map(|finding| (slot, Finding { serial, ..*finding })));
        Ok(true)
    }

    fn copy_of(&self, item: &Item) -> Result<Option<(Slot, Row)>, StorageError> {
        let mut copies = self.table.copies_of(item, self.store)?.into_iter();
        Ok(copies.find(|(slot, _)| !self.table.is_own(*slot)))
    }

    /// A channel's rows come one at a time, and the rest go back to `change`.
    fn named(
        &self,
        name: Name,
        change: &mut WatchChange,
    ) -> Result<Vec<(Slot, Row)>, StorageError> {
        let row_if = |slot, is_named: &dyn Fn(&Row) -> bool| {
            let row = read::<Row>(Key::Row(slot), self.store)?.filter(is_named);
            Ok(Vec::from_iter(row.map(|row| (slot, row))))
        };
        match name {
            Name::Watch(coin) => self.table.find(
                Subject::Coin(coin),
                |item| item.watched() == Some(coin),
                self.store,
            ),
            Name::Armed(txid) => self.table.holding(txid, self.store),
            Name::Row { slot, serial, .. } => row_if(slot, &|row| row.serial == serial),
            Name::Channel(funding, start) => {
                let Some(slot) = self.table.channel(funding, start).next() else {
                    return Ok(Vec::new());
                };
                change.steps.push_front(Step::Remove(Name::Channel(funding, Slot(slot.0 + 1))));
                row_if(slot, &|row| {
                    row.item.armed().is_some_and(|armed| armed.funding == Some(funding))
                })
            }
        }
    }
}

/// About when a row was added.
pub(super) fn timestamp_of(serial: u64) -> Timestamp {
    Timestamp(serial / SERIALS_PER_MS * 1_000)
}
