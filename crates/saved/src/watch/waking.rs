//! Decides when an armed row fires, and when it ends.
//!
//! A check asks the pool and the chain, so it is right at any time, and may be made too often. The scan calls for
//! one when a parent comes or a funding is spent, an alarm when a lock ends or that spend is buried, and a new
//! record if it may have ended the row.
//!
//! Each member fires by itself, unless the row needs [clearance](super::clearance). The row stays, and fires again after a crash, until the leader or the lone node
//! finds its ordinary record durable. From then on reorganizations are that record's business.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::{ChainView, DiskAllowance, Txid};
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use super::adoption::is_needless;
use super::alarms::Alarms;
use super::armed::{Arming, Lock};
use super::changes::Changes;
use super::clearance::{Clearance, Trace, is_sure};
use super::codec::Codec;
use super::contests::Contests;
use super::deadline::count_start;
use super::parents::Parents;
use super::request::{Source, Step, WatchChange};
use super::row::{BlockId, Finding, Key, Row, Shown};
use super::scan::Scan;
use super::shown::{Signs, has_former_mark};
use super::slots::RowSlot;
use super::table::{Table, read};
use crate::calls::Calls;
use crate::calls::firing::Standing;
use crate::chain_status::is_spent;
use crate::context::Context;
use crate::disk::Store;
use crate::reached::Reached;
use crate::reconciler::Reconciler;
use crate::{Ending, StorageError};

/// About 2 ms if the rows sleep on, and ten times that if all fire. Each slice more would keep the last justice
/// waiting for a whole turn of the main loop.
const CHECKS_PER_SLICE: usize = 512;
/// How long a fired row waits for its record to be durable, before that is asked again.
const PAUSE: Duration = Duration::from_millis(250);

pub(super) struct Waking {
    alarms: Alarms,
    /// Where and when the round through the ending rows goes on.
    round: (RowSlot, Moment),
    keep_blocks: u32,
    held_until: Moment,
    /// The rows that wait for a call which is about to end them, a parent's reconciliation or a mark, and when they are
    /// next checked.
    put_off: (BTreeSet<RowSlot>, Moment),
    contests: Contests,
    pub clearance: Clearance,
}

/// The parts that a check works on.
pub(super) struct Parts<'a> {
    pub table: &'a mut Table,
    pub scan: &'a mut Scan,
    pub changes: &'a Changes,
    pub calls: &'a mut Calls,
    pub reconciler: &'a mut Reconciler,
}

impl Waking {
    pub fn new(keep_blocks: u32) -> Self {
        let (alarms, round, held_until, put_off, contests, clearance) = Default::default();
        Self { alarms, round, keep_blocks, held_until, put_off, contests, clearance }
    }

    pub fn handle_tip_change(
        &mut self,
        is_reorganization: bool,
        table: &mut Table,
        chain: &dyn ChainView,
    ) {
        self.alarms.ring(chain.tip(), is_reorganization, table);
        table.review_lent();
    }

    pub fn poll_timeout(&self, table: &Table) -> Moment {
        let moments = [
            self.alarms.has_checks(table).then_some(self.held_until),
            Some(self.clearance.poll_timeout().max(self.held_until)),
            (!table.ending.is_empty()).then_some(self.round.1),
            self.put_off.0.first().map(|_| self.put_off.1.max(self.held_until)),
        ];
        moments.into_iter().flatten().min().unwrap_or(Moment::NEVER)
    }

    pub fn run_slice(&mut self, parts: &mut Parts<'_>, cx: &mut Context<'_>) {
        let (now, allowance) = (cx.clock.now, DiskAllowance::new(cx.chain));
        // Its group may know that its rows were abandoned.
        if cx.is_restrained() {
            return self.held_until = now + PAUSE / 10;
        }
        self.clearance.run_slice(parts.table, parts.reconciler, cx);
        if self.put_off.1 <= now {
            let (slots, _) =
                std::mem::replace(&mut self.put_off, (BTreeSet::new(), now + PAUSE / 2));
            slots.into_iter().for_each(|slot| parts.table.woken.insert(slot));
        }
        self.alarms.take_new_locks(parts.table);
        let chain = cx.chain;
        for _ in (0..CHECKS_PER_SLICE).take_while(|_| allowance.is_left(chain)) {
            let Some(slot) = self.alarms.next_check(parts.table) else {
                return parts.scan.closings.clear();
            };
            if !parts.table.fired.contains(slot) && self.check(slot, parts, cx).is_err() {
                parts.scan.unreadable.push(slot);
            }
        }
    }

    /// The next few rows that have done their job. Only whoever `may_end` them looks.
    pub fn poll_ended(
        &mut self,
        may_end: impl FnOnce() -> bool,
        parts: &mut Parts<'_>,
        cx: &Context<'_>,
    ) -> Option<WatchChange> {
        if parts.table.ending.is_empty() || cx.clock.now < self.round.1 {
            return None;
        }
        self.round.1 = cx.clock.now + PAUSE;
        let count = (parts.table.woken.is_empty() && may_end()).then_some(CHECKS_PER_SLICE)?;
        let slots = Vec::from_iter(parts.table.ending.members_from(self.round.0).take(count + 1));
        self.round.0 = slots.get(count).copied().unwrap_or_default();
        if slots.len() > count {
            self.round.1 = cx.clock.now + PAUSE / 10;
        }
        let slots = slots.into_iter().take(count);
        let ended = Vec::from_iter(slots.filter_map(|slot| self.end_of(slot, parts, cx)));
        (!ended.is_empty()).then(|| WatchChange::of(Source::Node, ended))
    }

    fn end_of(&self, slot: RowSlot, parts: &mut Parts<'_>, cx: &Context<'_>) -> Option<Step> {
        let Parts { table, scan, reconciler, .. } = parts;
        let row = scan.row(slot, &reconciler.records.store)?;
        if table.must_lend(&row, cx.clock, cx.chain) {
            table.ending.remove(slot);
            return None;
        } else if table.lent.contains(slot) {
            return Some(Step::End { slot, serial: row.serial, ending: None });
        }
        let (armed, arming) = row.item.armed().and_then(|it| Some((it, it.open().ok()?)))?;
        let is_buried = noted_block(slot, &row, &reconciler.records.store)
            .filter(|block| block.height > 0 && block.is_in(cx.chain))
            .is_some_and(|block| self.buried_at(block) <= cx.agreed_height)
            && (is_held((slot, &row), &arming, table, cx)
                || !Parents::of((&arming, armed), table, reconciler, cx).ok()?.missing.is_empty());
        let fired = row.fired(armed, arming, table.index_of(slot, &row));
        let ending = match fired.standing(reconciler, cx).ok()? {
            _ if is_buried => Some(Ending::Buried),
            Standing::Ended(_) | Standing::Settled if fired.may_be_revived(reconciler, cx) => {
                return None;
            }
            Standing::Ended(ending) => Some(ending),
            Standing::Settled => None,
            // A member has dropped its parked record for the log's earlier copy.
            Standing::Needed if table.fired.contains(slot) => {
                table.fired.remove(slot);
                table.ending.remove(slot);
                table.doubt(slot);
                return None;
            }
            Standing::Needed | Standing::Parked | Standing::Saving => return None,
        };
        Some(Step::End { slot, serial: row.serial, ending })
    }

    pub fn check(
        &mut self,
        slot: RowSlot,
        parts: &mut Parts<'_>,
        cx: &mut Context<'_>,
    ) -> Result<(), StorageError> {
        let records = &parts.reconciler.records;
        let Some(row) = read::<Row>(Key::Row(slot), &records.store)? else { return Ok(()) };
        let Some(armed) = row.item.armed() else { return Ok(()) };
        let reached = Reached::of(cx.chain);
        let chain = &*reached;
        let is_awaiting = armed.lacks_awaited_parent(cx.pool, chain);
        // No block would tell of a parent that has only passed for missing.
        if is_awaiting && cx.chain.has_damaged_coins() {
            return Err(StorageError::Failed("the coins cannot be read".into()));
        }
        // Nearly every row ends here, before its transactions are hashed.
        if is_awaiting
            && !parts.table.closes.contains(slot)
            && row.item.subjects().all(|it| records.catalog.candidates(it).next().is_none())
        {
            parts.table.stranded.remove(slot);
            self.follow_funding((slot, &row), parts, cx);
            return Ok(());
        }
        let Ok(arming) = armed.open() else { return Ok(()) };
        if is_needless((slot, &row), parts.table, records)? {
            return Ok(());
        }
        self.mark_if_public((slot, &row), &arming, parts, cx)?;
        let mut fired = row.fired(armed, arming.clone(), parts.table.index_of(slot, &row));
        let parents = Parents::of((&arming, armed), parts.table, parts.reconciler, cx)?.tried(cx);
        // Nothing would tell when only its fee begins to keep a saved parent out.
        let is_awaiting = is_awaiting
            && armed.awaited.iter().any(|txid| parents.has_no_trace_of(txid, parts.reconciler));
        let is_held = is_held((slot, &row), &arming, parts.table, cx);
        let is_closed =
            self.review_funding((slot, &row), (is_held, !parents.missing.is_empty()), parts, cx);
        parts.table.stranded.set(slot, parents.strands((&arming, armed), is_closed, chain));
        // The index does not know a parent that was there at the arming, so no block would tell of its return.
        let lock = match parents.missing.is_empty() {
            true => arming.lock(chain),
            false => Some(Lock::Height(chain.tip().height + 1)),
        };
        (is_held || lock.is_some()).then(|| self.clearance.forget(slot));
        match lock {
            Some(_) if is_awaiting => {}
            Some(lock) => self.alarms.set(lock, slot),
            None if is_held => {}
            None if parents.is_unjudged
                || parts.calls.is_ending(&fired, parts.reconciler, cx)
                || self.contests.awaits_log(row.serial, &arming, cx) =>
            {
                self.put_off.0.insert(slot);
            }
            None if !self.is_cleared((slot, &row), &arming, parts, cx) => {}
            None => {
                if armed.blocks().is_some() {
                    fired.fuse.start = count_start((&arming, armed), &parents, cx);
                }
                fired.twins.extend(parents.borrowed);
                parts.calls.fire(fired, parts.reconciler, cx)?;
                parts.table.ending.insert(slot);
                parts.table.fired.insert(slot);
                return Ok(());
            }
        }
        let parents = parents.missing.into_iter().map(Subject::Tx);
        parts.table.listen(slot, parents.chain(arming.coins().map(Subject::Coin)));
        match fired.standing(parts.reconciler, cx)? {
            Standing::Needed | Standing::Parked => return Ok(()),
            // Another member has fired it, or its wallet has submitted it.
            Standing::Saving | Standing::Settled => parts.table.fired.insert(slot),
            Standing::Ended(_) => {}
        }
        parts.table.ending.insert(slot);
        self.round.1 = cx.clock.now;
        Ok(())
    }

    fn is_cleared(
        &mut self,
        (slot, row): (RowSlot, &Row),
        arming: &Arming,
        parts: &Parts<'_>,
        cx: &Context<'_>,
    ) -> bool {
        let Some((armed, shown)) = row.item.armed().and_then(|it| Some((it, Shown::of(it)?)))
        else {
            let waits = parts.table.closes.contains(slot)
                && cx.log.as_deref().is_some_and(|log| log.is_behind_witness());
            if waits {
                self.clearance.clears((slot, row.serial), Trace::Nothing, false, cx);
                self.put_off.0.insert(slot);
            }
            return !waits;
        };
        let (table, store) = (&*parts.table, &parts.reconciler.records.store);
        let is_marked = shown.is_written(table, store) == Ok(true)
            && (cx.has_fourth_format() || has_former_mark(armed, table, store) == Ok(true));
        let is_sure = is_sure(parts.reconciler, cx) && !parts.changes.is_ending(slot);
        let chain = Reached::of(cx.chain);
        let is_confirmed = |parent: &Txid| chain.confirmed_height(parent).is_some();
        let trace = if is_marked {
            Trace::Mark
        } else if !parts.changes.may_have_ended(slot) && arming.parents().iter().all(is_confirmed) {
            Trace::DueRow
        } else {
            Trace::Nothing
        };
        self.clearance.clears((slot, row.serial), trace, is_sure, cx)
    }

    /// The pool may drop a state, and the trimmer its record, while its row sleeps on.
    fn mark_if_public(
        &mut self,
        (slot, row): (RowSlot, &Row),
        arming: &Arming,
        parts: &Parts<'_>,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        let records = &parts.reconciler.records;
        if let Some(armed) = row.item.armed()
            && let Some(shown) = Shown::of(armed)
            && Signs::new(parts.table, records, cx).is_public((slot, armed), arming)?
            && !shown.is_written(parts.table, &records.store)?
        {
            self.clearance.mark(slot, row.serial);
            self.put_off.0.insert(slot);
        }
        Ok(())
    }

    /// Notes whether a row's funding is spent, and returns that. It reports the row if it is held.
    fn review_funding(
        &mut self,
        (slot, row): (RowSlot, &Row),
        (is_held, lacks_parent): (bool, bool),
        parts: &mut Parts<'_>,
        cx: &Context<'_>,
    ) -> bool {
        let is_closed = (is_held || lacks_parent) && self.follow_funding((slot, row), parts, cx);
        // Nothing is at risk once another spend of the funding has confirmed.
        parts.table.held.set(slot, is_held && !is_closed);
        if !is_closed {
            note((slot, row), BlockId::at(0, cx.chain), &mut parts.reconciler.records.store);
        }
        is_closed
    }

    /// Sees to the end of a row that lacks a parent or is held, if its funding is spent. Returns whether that is.
    fn follow_funding(
        &mut self,
        (slot, row): (RowSlot, &Row),
        parts: &mut Parts<'_>,
        cx: &Context<'_>,
    ) -> bool {
        let (store, chain) = (&mut parts.reconciler.records.store, cx.chain);
        let Some(armed) = row.item.armed() else { return false };
        let Some(funding) = armed.funding.filter(|funding| chain.coin(funding).is_none()) else {
            return false;
        };
        let known = [noted_block(slot, row, store), parts.scan.closings.get(&funding).copied()];
        let closed_in = known.into_iter().flatten().find(|it| it.height > 0 && it.is_in(chain));
        // A spend that was seen stands with its block, though a snapshot has left the funding out.
        if closed_in.is_none() && !is_spent(&funding, armed.sightings.as_deref(), chain) {
            return false;
        }
        let block = closed_in.unwrap_or_else(|| BlockId::at(cx.tip_height(), chain));
        note((slot, row), block, store);
        // The channel's rows from before its funding confirmed have no sighting of that.
        if closed_in.is_none() && chain.forgotten_height().is_some() {
            parts.scan.closings.insert(funding, block);
            let others = Vec::from_iter(parts.table.channel(funding, RowSlot(0)));
            others.into_iter().for_each(|other| parts.table.doubt(other));
        }
        match self.buried_at(block) {
            height if height <= cx.tip_height() => parts.table.ending.insert(slot),
            height => self.alarms.set_burial(height, slot),
        }
        true
    }

    fn buried_at(&self, block: BlockId) -> u32 {
        block.height.saturating_add(self.keep_blocks)
    }
}

/// A claim that lists its confirmed commitment among its parents can forfeit nothing.
fn is_held((slot, row): (RowSlot, &Row), arming: &Arming, table: &Table, cx: &Context<'_>) -> bool {
    table.holds_back(slot, row)
        && arming.closes().all(|close| cx.chain.confirmed_height(&close.txid()).is_none())
}

/// Gives an armed row its [`Finding`].
fn note((slot, row): (RowSlot, &Row), block: BlockId, store: &mut Store) {
    if noted_block(slot, row, store) != Some(block) {
        let finding = Finding { serial: row.serial, block, spender: None };
        store.put_later(Key::Finding(slot).number(), finding.encode());
    }
}

fn noted_block(slot: RowSlot, row: &Row, store: &Store) -> Option<BlockId> {
    let finding = read::<Finding>(Key::Finding(slot), store).ok()??;
    (finding.serial == row.serial).then_some(finding.block)
}
