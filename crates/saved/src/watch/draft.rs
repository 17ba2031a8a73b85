//! Judges calls against the table, and gathers their effects in one entry.

mod former;
mod lending;

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{ChainView, DiskAllowance, Txid};
use ferro_pool::blockers::Subject;
use ferro_wire::Clock;

use super::armed::{Armed, Arming};
use super::claims::Vetting;
use super::entry::{Entry, Removals};
use super::request::{Credit, MAX_ARMED_PER_TXID, Source, Step, WatchChange, WatchLimit};
use super::row::{
    Amendment, Finding, Head, Hold, Item, Key, Removal, Row, RowId, SERIALS_PER_MS, Shown, Stamped,
};
use super::shown::{Signs, former_mark};
use super::slots::{RowSlot, RowSlotSet};
use super::table::{Table, read};
use crate::account::{Charge, Purpose};
use crate::context::Context;
use crate::reconciler::Reconciler;
use crate::records::Records;
use crate::{
    Ending, ImportOutcome, Reply, SavedSettings, StorageError, Submitter, Timestamp, Usage,
};

/// About 2 ms of the main loop at each member. An armed record counts as its size in such rows.
const ROWS_PER_ENTRY: u64 = 2_048;
const ROW_BYTES: u64 = 128;
/// Nobody copies a disk, uses it and puts the copy back in less time.
const QUICKEST_ROLLBACK_MS: u64 = 1_000;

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
    records: &'a Records,
    chain: &'a dyn ChainView,
    clock: Clock,
    allowance: DiskAllowance,
    gaps: Box<dyn Iterator<Item = RowSlot> + 'a>,
    /// Where its calls come from, and whether they remove.
    class: Option<(Source, bool)>,
    added: BTreeSet<RowId>,
    ended: BTreeSet<RowSlot>,
    /// The table's, as this entry leaves it.
    hold: Option<(RowSlot, Hold)>,
    signs: Signs<'a>,
    vetting: Vetting<'a>,
    /// Whether a leader of d8508d99 may follow this one.
    may_revert: bool,
    watched: usize,
    armed_bytes: u64,
    /// What it adds for each account.
    taken: BTreeMap<Submitter, Usage>,
    /// What the ancestors of an owner without an allowance may take.
    ancestor_room_bytes: u64,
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

    /// Whether records that have yet to fire may take this much.
    pub fn allows_armed(self, bytes: u64) -> bool {
        bytes + self.fired_bytes <= self.armed_bytes
    }

    /// How many outpoints may be watched beside these.
    pub fn room_beside(self, watched: usize) -> usize {
        (self.watched as usize).saturating_sub(watched)
    }

    /// Some node has accepted a copy already, and its firings and repeats may have taken it over the same quota.
    fn for_source(self, source: Source) -> Self {
        let Self { watched, armed_bytes, .. } = self;
        match source {
            Source::Copy => Self {
                watched: watched.saturating_add(watched / 4),
                armed_bytes: armed_bytes.saturating_add(armed_bytes / 4),
                fired_bytes: 0,
            },
            Source::Call | Source::Node => self,
        }
    }
}

impl<'a> PendingEntry<'a> {
    /// The table gets `fresh_id` if it has none yet.
    pub fn new(
        (table, removals, reconciler): (&'a Table, &'a Removals, &'a Reconciler),
        (fresh_id, quota): (u64, Quota),
        cx: &'a Context<'_>,
    ) -> Self {
        let records = &reconciler.records;
        // The write of an import must take that to the ceiling.
        records.store.stamps.leave_room(cx.clock);
        // An old disk may have used those before, and a cursor from then would cover the new rows.
        let are_serials_ahead =
            table.head.last_serial / SERIALS_PER_MS > cx.clock.unix_ms + QUICKEST_ROLLBACK_MS;
        let id = if table.head.id == 0 || are_serials_ahead { fresh_id } else { table.head.id };
        let last_serial = table.head.last_serial.max(cx.clock.unix_ms * SERIALS_PER_MS);
        let (judged_at, signs) = (records.highest_index(), Signs::new(table, records, cx));
        Self {
            entry: Entry { head: Head { id, last_serial }, judged_at, ..Entry::default() },
            table,
            removals,
            records,
            clock: cx.clock,
            chain: cx.chain,
            allowance: DiskAllowance::new(cx.chain),
            gaps: Box::new(table.slots.gaps(table.own.end.max(table.floor))),
            class: None,
            added: BTreeSet::new(),
            ended: BTreeSet::new(),
            hold: table.hold(),
            signs,
            vetting: Vetting::new(signs, reconciler, cx),
            may_revert: !cx.has_fourth_format(),
            watched: table.watched_count(),
            armed_bytes: table.armed_bytes,
            taken: BTreeMap::new(),
            ancestor_room_bytes: quota.armed_bytes,
            room: ROWS_PER_ENTRY,
        }
    }

    pub fn has_room_for(&self, change: &WatchChange) -> bool {
        // It may arm the same transactions on other terms.
        let is_repeat = change.next_item().is_some_and(|item| self.is_added(item));
        let class = (change.source, change.is_removal());
        self.room > 0 && !is_repeat && self.class.is_none_or(|own| own == class)
    }

    /// Whether it has this item, or has changed that one's slot.
    fn is_added(&self, item: &Item) -> bool {
        let mark =
            item.claim().map(|(key, _)| RowId::Tombstone(Removal::Claims(key, 0), item.owner()));
        mark.into_iter().chain([item.id()]).any(|id| self.added.contains(&id))
    }

    /// Takes as many of a call's steps as fit. If it fails, it has taken none, and has no more room.
    pub fn add(
        &mut self,
        change: &mut WatchChange,
        after: Option<u64>,
        quota: Option<Quota>,
    ) -> Result<(), Box<Reply>> {
        let arming =
            change.next_item().and_then(Item::armed).filter(|_| change.source == Source::Call);
        let overruled = arming.map(|armed| self.vetting.vet(armed)).transpose()?;
        if let Some(limit) =
            quota.and_then(|quota| self.exceeded_by(change, quota.for_source(change.source)))
        {
            return Err(Reply::Watching(Err(limit)).into());
        }
        self.class = Some((change.source, change.is_removal()));
        for (slot, serial) in
            overruled.into_iter().flatten().filter(|it| !self.ended.contains(&it.0))
        {
            change.steps.push_front(Step::End { slot, serial, ending: Some(Ending::Superseded) });
        }
        // A call that has seen the whole log is never late.
        let after = after.filter(|after| *after < self.entry.judged_at);
        let before = (self.entry.rows.len(), self.entry.findings.len(), self.hold);
        while self.room > 0
            && change.next_item().is_none_or(|item| item.claim().is_none() || !self.is_added(item))
            && let Some(step) = change.steps.pop_front()
        {
            self.room = if self.allowance.is_left(self.chain) { self.room - 1 } else { 0 };
            let is_timely = match step {
                Step::Add(
                    Stamped(Item::Tombstone(Removal::Claims(key, sequence), owner), stamp),
                    _,
                ) => self.claim((key, sequence), owner, (None, stamp), change).map(|()| true),
                Step::Add(Stamped(Item::Tombstone(removal, owner), stamp), _) => {
                    self.remove((removal, owner, stamp), after, change)
                }
                Step::Add(stamped, finding) => self.put((stamped, finding), after, change),
                Step::Amend(amendment) => self.amend(amendment, false).map(|()| true),
                Step::Fence => self.amend(Amendment::default(), true).map(|()| true),
                Step::Show { slot, serial } => self.show((slot, serial), change).map(|()| true),
                Step::End { slot, serial, ending } => match self.row_in(slot) {
                    // An arming may have come to borrow it since.
                    Ok(Some(row))
                        if row.serial == serial
                            && !self.table.must_lend(&row, self.clock, self.chain) =>
                    {
                        self.end_by_itself((slot, &row), ending, change).map(|()| true)
                    }
                    other => other.map(|_| true),
                },
            };
            if is_timely != Ok(true) {
                self.entry.rows.truncate(before.0);
                self.entry.findings.truncate(before.1);
                self.hold = before.2;
                self.room = 0;
                let void = |_| Reply::Void { committed: self.entry.judged_at, has_ended: true };
                return Err(is_timely.map_or_else(Reply::StorageFailed, void).into());
            }
        }
        // Only the last call of an entry may have more.
        self.room = if change.steps.is_empty() { self.room } else { 0 };
        Ok(())
    }

    /// It goes by the index alone, so about one new row in a thousand passes for a repeat.
    fn exceeded_by(&self, change: &WatchChange, quota: Quota) -> Option<WatchLimit> {
        let (owner, allowance) = (change.next_item()?.owner(), change.caller.1);
        let sharing = |subject, among: &RowSlotSet| {
            let slots = self.table.index.candidates(subject).map(RowSlot);
            slots.filter(|it| among.contains(*it) && self.table.census.owner(*it) == owner).count()
        };
        let own = allowance.map(|allowance| (allowance, self.usage_of(owner)));
        if let item @ Item::Armed(armed) = change.next_item()? {
            // A wallet that could not replace its old state could not revoke it either.
            let freed_bytes = self.outranked_by(item).iter().map(Armed::disk_bytes).sum::<u64>();
            let is_over = armed.disk_bytes() > freed_bytes
                && !quota.allows_armed((self.armed_bytes + armed.disk_bytes()) - freed_bytes);
            let is_crowded = item
                .subjects()
                .any(|subject| sharing(subject, &self.table.armed) >= MAX_ARMED_PER_TXID);
            let copy = self.copy_of(item).ok().flatten();
            let earlier = copy.as_ref().and_then(|(_, row)| row.item.armed());
            let own = own.and_then(|(it, used)| {
                let opens_slot = item.claim().is_some()
                    && self.logged_claims(item).is_ok_and(|rows| rows.is_empty());
                let purpose = if opens_slot { Purpose::Slot } else { Purpose::Arming };
                it.charge(&used, charge_of((armed, purpose), earlier, freed_bytes)).err()
            });
            let shared = (is_over.then_some(WatchLimit::Armed(quota.armed_bytes)))
                .or(is_crowded.then_some(WatchLimit::Crowded));
            return own.map(WatchLimit::OwnArmed).or(shared.filter(|_| copy.is_none()));
        }
        let own = own.map(|(it, used)| {
            let room = u64::from(it.max_watched).saturating_sub(used.watched);
            (room as usize, WatchLimit::OwnWatched(it.max_watched))
        });
        let shared = (quota.room_beside(self.watched), WatchLimit::Watched(quota.watched));
        let ((room, limit), mut new) =
            (own.filter(|own| own.0 <= shared.0).unwrap_or(shared), BTreeSet::new());
        let mut is_new = |coin| {
            !self.added.contains(&RowId::Watch(coin, owner))
                && sharing(Subject::Coin(coin), &self.table.watches) == 0
                && new.insert(coin)
        };
        let coins = change.steps.iter().map_while(|step| step.item()?.watched());
        let is_over =
            change.steps.len() > room && coins.filter(|coin| is_new(*coin)).nth(room).is_some();
        is_over.then_some(limit)
    }

    /// What an account will have once this entry is applied, or a little more.
    fn usage_of(&self, owner: Submitter) -> Usage {
        let usage = self.records.catalog.usages.charged_to(owner, self.clock);
        let usage = usage.with_rows(self.table.census.usage(owner));
        let taken = self.taken.get(&owner).copied().unwrap_or_default();
        Usage {
            watched: usage.watched + taken.watched,
            armed_bytes: usage.armed_bytes + taken.armed_bytes,
            ancestor_bytes: usage.ancestor_bytes + taken.ancestor_bytes,
            ..usage
        }
    }

    /// Adds a row, or raises the stamp of the one that it repeats. Returns false if the call is late.
    fn put(
        &mut self,
        (Stamped(mut item, mut stamp), finding): (Stamped, Option<Box<Finding>>),
        after: Option<u64>,
        change: &mut WatchChange,
    ) -> Result<bool, StorageError> {
        let id = item.id();
        let is_recent = matches!(item, Item::Tombstone(Removal::Copies(..), _) | Item::Lent(_));
        if self.added.contains(&id) || self.may_revert && is_recent {
            return Ok(true);
        }
        let (copy, mut tombstones) =
            (self.copy_of(&item)?, self.table.tombstones_of(&item, &self.records.store)?);
        tombstones.retain(|(slot, row)| {
            !self.table.is_own(*slot) && former::is_in_force(row, copy.is_some())
        });
        // A copy without a stamp is from a release before the one that has written these rows.
        let is_copy = change.source == Source::Copy;
        let outranks = |row: &Row, stamp| Some(row.stamp) >= stamp;
        if is_copy
            && (tombstones.iter().any(|(_, row)| outranks(row, stamp))
                || self.has_moved_on((&item, stamp), copy.is_some())?)
        {
            if change.outcome == ImportOutcome::Known {
                change.outcome = ImportOutcome::Superseded;
            }
            return Ok(true);
        }
        if is_copy && self.takes_terms(copy.as_ref(), (&item, stamp), change)? {
            return Ok(true);
        } else if is_copy && stamp.is_none() {
            stamp = Some(self.stamp_of_old(&item));
            item = copy.as_ref().map_or(item, |(_, held)| held.item.clone());
        }
        let earlier = copy.as_ref().and_then(|(_, old)| old.item.armed());
        let is_repeat =
            copy.is_some() && item.armed().zip(earlier).is_none_or(|(new, old)| new.repeats(old));
        let is_late = |after| {
            self.removals.may_be_later(&id, after)
                || copy.iter().chain(&tombstones).any(|(_, row)| after <= row.judged_at)
        };
        // A router that has lost a reply sends the call again, and so meets its own row.
        if !is_repeat && after.is_some_and(is_late) {
            return Ok(false);
        }
        let is_disputed = change.credit == Credit::Disputed;
        if let Item::Armed(new) = &mut item {
            earlier.inspect(|old| new.follow(old, is_copy));
            new.is_suspect |= is_disputed && !new.is_close();
        }
        // A dispute is about that very call, and says nothing of its wallet's next.
        let is_known =
            |held: &Row| outranks(held, stamp) && !(is_disputed && Some(held.stamp) == stamp);
        let (slot, serial) = match &copy {
            Some((slot, held)) if is_copy && is_known(held) => (*slot, held.serial),
            _ => {
                let is_copy = is_copy && self.counts_as_copy(&item, copy.as_ref(), change)?;
                let stamps = &self.records.store.stamps;
                let stamp = stamp.unwrap_or_else(|| stamps.take(self.clock));
                change.outcome = ImportOutcome::Saved;
                if let Some((slot, old)) =
                    copy.as_ref().filter(|(_, old)| old.item.claim() != item.claim())
                {
                    self.keep_shown((*slot, old), change)?;
                }
                if let Some(claim) = item.claim() {
                    self.claim(claim, item.owner(), (Some(id), Some(stamp)), change)?;
                }
                if let Some((_, old)) = &copy {
                    self.note_new_terms((&old.item, &item), stamp)?;
                }
                self.lend_to(&mut item, stamp, change.caller.1)?;
                self.added.insert(id);
                self.write(item, (stamp, is_copy), copy)
            }
        };
        self.entry.findings.extend(finding.map(|finding| (slot, Finding { serial, ..*finding })));
        Ok(true)
    }

    /// Whether later states or its firing keep a copy out, with no tombstone to say so.
    fn has_moved_on(
        &self,
        (item, stamp): (&Item, Option<Timestamp>),
        is_here: bool,
    ) -> Result<bool, StorageError> {
        Ok(self.is_outranked(item)?
            || !is_here && self.precedes_slot(item, stamp)?
            || stamp.is_none() && self.has_fired(item)?)
    }

    /// A close that does is [held](super::holds). One that could fire here or at its member a moment ago still can.
    fn counts_as_copy(
        &mut self,
        item: &Item,
        old: Option<&(RowSlot, Row)>,
        change: &WatchChange,
    ) -> Result<bool, StorageError> {
        if !item.armed().is_some_and(Armed::is_close) {
            return Ok(true);
        }
        let is_free = |(slot, old): &(RowSlot, Row)| {
            old.item.claim() == item.claim()
                && self.table.closes.contains(*slot)
                && !self.table.holds_back(*slot, old)
        };
        if change.credit == Credit::Sound
            || change.credit == Credit::Plain && old.is_some_and(is_free)
        {
            return Ok(false);
        }
        self.amend(Amendment::default(), false).map(|()| true)
    }

    /// The first hold releases the copies that an earlier release has imported.
    fn amend(&mut self, amendment: Amendment, fences: bool) -> Result<(), StorageError> {
        let (last_serial, (slot, old)) = (self.entry.head.last_serial, self.hold.unzip());
        let mut new = old.unwrap_or(Hold { released: last_serial, ..Hold::default() });
        new = Hold { fenced: if fences { last_serial + 1 } else { new.fenced }, ..new };
        let new = new.amended(amendment);
        if old == Some(new) {
            return Ok(());
        } else if self.may_revert {
            return Err(StorageError::Failed("this needs every member to be upgraded".into()));
        }
        let slot = slot.or_else(|| self.gaps.next()).expect("the gaps have no end");
        let stamp = self.records.store.stamps.take(self.clock);
        let Entry { head, judged_at, rows, .. } = &mut self.entry;
        head.last_serial += 1;
        let (serial, item) = (head.last_serial, Item::Hold(new));
        let row = Some(Row { serial, judged_at: *judged_at, stamp, is_copy: false, item });
        match rows.iter_mut().find(|(own, _)| *own == slot) {
            Some((_, earlier)) => *earlier = row,
            None => rows.push((slot, row)),
        }
        self.hold = Some((slot, new));
        Ok(())
    }

    /// Ends the rows that claim a slot by lower sequences, but for the one that is about to be `renewed`. A tombstone then
    /// marks this sequence, and outlasts the row that has it.
    fn claim(
        &mut self,
        (key, sequence): (Txid, u64),
        owner: Submitter,
        (renewed, stamp): (Option<RowId>, Option<Timestamp>),
        change: &mut WatchChange,
    ) -> Result<(), StorageError> {
        let (mark, mut old_mark) = (Item::Tombstone(Removal::Claims(key, sequence), owner), None);
        for (slot, row) in self.logged_claims(&mark)? {
            if row.item.is_tombstone() {
                old_mark = Some((slot, row));
            } else if row.item.claim() < mark.claim() && Some(row.item.id()) != renewed {
                self.end((slot, &row), Some(Ending::Superseded), change)?;
            }
        }
        self.added.insert(mark.id());
        if old_mark.as_ref().is_none_or(|(_, old)| old.item.claim() < mark.claim()) {
            // Of two copies of a row, the one with the later stamp counts.
            let stamp = stamp.max(old_mark.as_ref().map(|(_, old)| old.stamp.next()));
            change.outcome = ImportOutcome::Saved;
            self.write(mark, (stamp.unwrap_or_default(), change.source == Source::Copy), old_mark);
        }
        Ok(())
    }

    /// The log's rows for the slot of `item`.
    fn logged_claims(&self, item: &Item) -> Result<Vec<(RowSlot, Row)>, StorageError> {
        let Some((key, _)) = item.claim() else { return Ok(Vec::new()) };
        let mut rows = self.table.claims(key, &self.records.store)?;
        rows.retain(|(slot, _)| !self.table.is_own(*slot));
        Ok(rows)
    }

    fn is_outranked(&self, item: &Item) -> Result<bool, StorageError> {
        Ok(self.logged_claims(item)?.iter().any(|(_, row)| row.item.claim() > item.claim()))
    }

    /// The armed records that an item would end by its sequence.
    fn outranked_by(&self, item: &Item) -> Vec<Armed> {
        let rows = self.logged_claims(item).unwrap_or_default().into_iter();
        let lower = rows.filter(|(_, row)| row.item.claim() < item.claim());
        lower.filter_map(|(_, row)| row.item.armed().cloned()).collect()
    }

    /// Whether a row from an earlier release's backup has fired since. If that release has fired it, and a parent is
    /// still unconfirmed, it may have been armed again before the backup.
    fn has_fired(&self, item: &Item) -> Result<bool, StorageError> {
        let Some(armed) = item.armed() else { return Ok(false) };
        let is_confirmed = |txid| self.chain.confirmed_height(txid).is_some();
        let last = *armed.txids.last().expect("an import is checked");
        for found in
            self.records.named(last, |entry| entry.was_armed && entry.submitter == armed.owner)
        {
            let (_, fired) = found?;
            let is_new = fired.fuse.as_ref().is_some_and(|fuse| !fuse.awaited.is_empty());
            if BTreeSet::from_iter(fired.names())
                == BTreeSet::from_iter(armed.txids.iter().copied())
                && (is_new || armed.awaited.iter().all(is_confirmed))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The stamp of a row from a release that gave it none. It follows the records of its own backup, which come first,
    /// but yields to the rows of any later one, and to the calls that were made here since.
    fn stamp_of_old(&self, item: &Item) -> Timestamp {
        let Records { catalog, store, .. } = self.records;
        // That hashes its transactions, and a tower has few records or none.
        let arming = item.armed().filter(|_| !catalog.is_empty()).and_then(|it| it.open().ok());
        let txids = arming.iter().flat_map(Arming::all_txs).map(|tx| Subject::Tx(tx.txid()));
        let coins = arming.iter().flat_map(Arming::coins).map(Subject::Coin);
        let kin = txids.chain(coins).flat_map(|it| catalog.candidates(it)).map(|(_, entry)| entry);
        kin.filter(|it| {
            !catalog.is_made_here(it) || it.timestamp <= store.stamps.highest_imported()
        })
        .map(|entry| entry.timestamp.next())
        .fold(Timestamp(1), Timestamp::max)
    }

    /// Returns the row's slot and serial. A watch keeps its serial, by which cursors and findings know it.
    fn write(
        &mut self,
        item: Item,
        (stamp, is_copy): (Timestamp, bool),
        copy: Option<(RowSlot, Row)>,
    ) -> (RowSlot, u64) {
        let (slot, old) = copy.unzip();
        let slot = slot.or_else(|| self.gaps.next()).expect("the gaps have no end");
        let bytes = self.take_room(&item);
        if old.is_none() {
            self.watched += usize::from(item.watched().is_some());
            self.armed_bytes += bytes;
            let Usage { watched, armed_bytes, .. } = self.taken.entry(item.owner()).or_default();
            *watched += u64::from(item.watched().is_some());
            *armed_bytes += bytes;
        }
        let Entry { head, judged_at, rows, .. } = &mut self.entry;
        head.last_serial += 1;
        let kept = old.filter(|old| old.item.watched().is_some());
        let serial = kept.map_or(head.last_serial, |old| old.serial);
        rows.push((slot, Some(Row { serial, judged_at: *judged_at, stamp, is_copy, item })));
        (slot, serial)
    }

    /// Returns what an item takes of the armed records' quota.
    fn take_room(&mut self, item: &Item) -> u64 {
        let bytes = item.armed().map_or(0, Armed::disk_bytes);
        self.room = self.room.saturating_sub(bytes / ROW_BYTES);
        bytes
    }

    /// Removes the rows that a tombstone ends, and then adds that, even if there are none: a failed write, a lost
    /// file or a backup may have some. Returns false if the call is late.
    ///
    /// A channel's rows go one at a time, and the rest go back to `change`.
    fn remove(
        &mut self,
        (removal, owner, stamp): (Removal, Submitter, Option<Timestamp>),
        after: Option<u64>,
        change: &mut WatchChange,
    ) -> Result<bool, StorageError> {
        let tombstone = Stamped(Item::Tombstone(removal, owner), stamp);
        let (mut rows, next) = match removal {
            Removal::Channel(funding) => {
                let slot = self
                    .table
                    .channel(funding, change.progress)
                    .find(|it| self.table.census.owner(*it) == owner);
                let row = slot.map(|slot| self.row_in(slot)).transpose()?.flatten();
                (Vec::from_iter(slot.zip(row)), slot.map(|slot| RowSlot(slot.0 + 1)))
            }
            _ => (self.table.find(removal.subject(), |_| true, &self.records.store)?, None),
        };
        rows.retain(|(slot, row)| {
            let is_below = stamp.is_none_or(|stamp| row.stamp <= stamp);
            let is_here = !self.table.is_own(*slot) && !self.ended.contains(slot);
            is_below && is_here && row.item.owner() == owner && removal.covers(&row.item)
        });
        // A tombstone is as large as its watch, so it would give a full disk nothing back. A watch that returns
        // sends nothing. A group must have it, for its other members' disks.
        let saves_room = matches!(removal, Removal::Watch(_))
            && !rows.is_empty()
            && !self.records.catalog.is_of_member()
            && self.records.store.reader().is_full();
        for (slot, row) in rows {
            if after.is_some_and(|after| after <= row.judged_at) {
                return Ok(false);
            }
            self.end((slot, &row), row.item.armed().map(|_| Ending::Abandoned), change)?;
            if matches!(removal, Removal::Channel(_)) {
                self.note_disarmed(&row)?;
            }
        }
        if let Some(next) = next {
            change.progress = next;
            change.steps.push_front(Step::Add(tombstone, None));
            return Ok(true);
        }
        if !saves_room {
            self.put((tombstone, None), None, change)?;
        }
        change.progress = Default::default();
        Ok(true)
    }

    fn end(
        &mut self,
        (slot, row): (RowSlot, &Row),
        ending: Option<Ending>,
        change: &mut WatchChange,
    ) -> Result<(), StorageError> {
        self.keep_shown((slot, row), change)?;
        self.ended.insert(slot);
        self.entry.rows.push((slot, None));
        self.entry.endings.extend(ending.map(|ending| (row.serial, ending)));
        Ok(())
    }

    /// A row that is about to go may be all that tells of a public state. One that is held has not fired here.
    fn keep_shown(
        &mut self,
        (slot, row): (RowSlot, &Row),
        change: &mut WatchChange,
    ) -> Result<(), StorageError> {
        if let Some(armed) = row.item.armed()
            && let Some(shown) = Shown::of(armed)
            && let Ok(arming) = armed.open()
            && (self.signs.is_due(&arming) && !self.table.holds_back(slot, row)
                || self.signs.is_public((slot, armed), &arming)?)
        {
            self.mark(shown.into_item(), change)?;
        }
        Ok(())
    }

    fn show(
        &mut self,
        (slot, serial): (RowSlot, u64),
        change: &mut WatchChange,
    ) -> Result<(), StorageError> {
        let row = self.row_in(slot)?.filter(|row| row.serial == serial);
        let Some(armed) = row.as_ref().and_then(|row| row.item.armed()) else { return Ok(()) };
        let former = self.may_revert.then(|| former_mark(armed));
        let mut marks = Shown::of(armed).map(Shown::into_item).into_iter().chain(former);
        marks.try_for_each(|mark| self.mark(mark, change))
    }

    /// No quota refuses this, and its call's outcome stays as it is.
    fn mark(&mut self, mark: Item, change: &mut WatchChange) -> Result<(), StorageError> {
        if let Some(claim) = mark.claim().filter(|_| !self.added.contains(&mark.id())) {
            let (outcome, stamp) = (change.outcome, self.records.store.stamps.take(self.clock));
            self.claim(claim, mark.owner(), (None, Some(stamp)), change)?;
            change.outcome = outcome;
        }
        Ok(())
    }

    /// A member's own rows are not the log's to change.
    fn row_in(&self, slot: RowSlot) -> Result<Option<Row>, StorageError> {
        let is_logged = self.table.slots.contains(slot) && !self.table.is_own(slot);
        if is_logged { read(Key::Row(slot), &self.records.store) } else { Ok(None) }
    }

    fn copy_of(&self, item: &Item) -> Result<Option<(RowSlot, Row)>, StorageError> {
        let mut copies = self.table.copies_of(item, &self.records.store)?.into_iter();
        Ok(copies.find(|(slot, _)| !self.table.is_own(*slot)))
    }
}

/// That of an arming which may repeat an `earlier` one, and outranks so many bytes in its slot.
fn charge_of(
    (armed, purpose): (&Armed, Purpose),
    earlier: Option<&Armed>,
    outranked_bytes: u64,
) -> Charge {
    let mut stored = armed.clone();
    earlier.inspect(|earlier| stored.follow(earlier, false));
    let freed_bytes = earlier.map_or(0, Armed::disk_bytes) + outranked_bytes;
    let added_bytes = stored.disk_bytes();
    Charge { purpose, added_bytes, replaced_bytes: freed_bytes, freed_bytes, fee_sat: 0 }
}
