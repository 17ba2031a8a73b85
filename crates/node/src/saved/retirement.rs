//! How records end: a later call retires one, and blocks bury it.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::{ChainView, Tx};
use ferro_pool::blockers::Subject;

use super::catalog::{Entry, RecordSlot, State, Told};
use super::context::Context;
use super::event::{Ending, EventKind};
use super::fate::{Fate, Outlook};
use super::order::Order;
use super::reconciler::{Judged, Reconciler};
use super::record::{Record, RecordKind};
use super::supersede::supersedes;

impl Reconciler {
    /// Stops offering and showing a record that is abandoned or superseded. It stays, idle, until
    /// blocks end it.
    pub(super) fn retire(&mut self, slot: RecordSlot, ending: Ending, chain: &dyn ChainView) {
        let Entry { is_abandoned, is_superseded, .. } = self.records.catalog[slot];
        let is_abandonment = ending == Ending::Abandoned;
        if if is_abandonment { is_abandoned } else { is_superseded } {
            return;
        }
        if let Ok(record) = self.records.get(slot) {
            self.emit(slot, &record, EventKind::Ended(ending));
        }
        self.records.catalog.update(slot, |entry| {
            entry.is_abandoned |= is_abandonment;
            entry.is_superseded |= !is_abandonment;
        });
        self.withdraw(slot);
        self.records.write_note(slot, self.note(slot, chain));
        self.make_due(slot);
    }

    /// Retires a record that a later one ends, which has this `order`. If that took other endings too, it
    /// counts as superseded, which is not copied: one of those may be a bump that only this disk has.
    pub(super) fn retire_by(
        &mut self,
        slot: RecordSlot,
        (ending, order): (Ending, &Order),
        chain: &dyn ChainView,
    ) {
        let is_joint = self.records.catalog[slot].mark().is_none()
            && self.records.get(slot).is_ok_and(|it| !order.has_seen(&it.order));
        self.retire(slot, if is_joint { Ending::Superseded } else { ending }, chain);
    }

    /// Marks as abandoned what a conflicted record has superseded, and the chain has left open. Blocks will
    /// end the record and not those, and then nothing else would tell another node that they have ended.
    pub(super) fn abandon_survivors(&mut self, record: &Record, cx: &Context<'_>) {
        let may_survive = |it: &Entry| {
            it.is_superseded && !it.is_abandoned && it.state.settled_height().is_none()
        };
        for slot in self.spenders(record, may_survive) {
            let is_survivor = |other: Arc<Record>| {
                has_ended(record, &other)
                    && Outlook::of(&other, cx.pool, cx.chain).fate() == Fate::Open
            };
            if self.records.get(slot).is_ok_and(is_survivor) {
                self.retire(slot, Ending::Abandoned, cx.chain);
            }
        }
    }

    /// Whether a record is only superseded, and by a payment that has confirmed. That ends long before it.
    pub(super) fn has_lost_to_a_payment(
        &self,
        Judged { slot, record, .. }: &Judged,
        cx: &Context<'_>,
    ) -> bool {
        let Entry { is_superseded, is_abandoned, .. } = self.records.catalog[*slot];
        let is_payment = |it: &Entry| it.kind == RecordKind::Payment && !it.is_superseded;
        let is_winner = |other: Arc<Record>| {
            has_ended(&other, record)
                && matches!(Outlook::of(&other, cx.pool, cx.chain).fate(), Fate::Confirmed { .. })
        };
        let has_won = |slot| self.records.get(slot).is_ok_and(is_winner);
        is_superseded && !is_abandoned && self.spenders(record, is_payment).into_iter().any(has_won)
    }

    /// The wanted ones among the records that spend a coin of this one.
    fn spenders(
        &self,
        record: &Record,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> BTreeSet<RecordSlot> {
        let coins = record.submitted_txs().flat_map(Tx::outpoints);
        let filed = coins.flat_map(|coin| self.records.catalog.find(Subject::Coin(coin)));
        filed.filter(|(_, entry)| is_wanted(entry)).map(|(slot, _)| slot).collect()
    }

    /// Ends a record that blocks have buried, and returns whether it has. In a group that takes an entry, unless
    /// the record is never offered or is not in the log.
    pub(super) fn bury(&mut self, slot: RecordSlot, record: Option<&Record>) -> bool {
        let entry = &self.records.catalog[slot];
        if entry.serial.is_logged() && entry.is_wanted() {
            self.wishes.buried.insert(entry.serial);
            return false;
        }
        self.end(slot, record, Ending::Buried);
        true
    }

    /// Tells clients that a record has ended, and forgets it. `record` is its contents, if they can be read.
    pub(super) fn end(&mut self, slot: RecordSlot, record: Option<&Record>, ending: Ending) {
        if let Some(record) = record {
            self.emit(slot, record, EventKind::Ended(ending));
        }
        self.forget(slot, record);
    }

    pub(super) fn forget(&mut self, slot: RecordSlot, record: Option<&Record>) {
        self.wishes.buried.remove(&self.records.catalog[slot].serial);
        self.work_queue.remove(self.records.catalog.rank(slot));
        self.work_queue.unmark_bulky(slot, &self.records.catalog);
        self.ladders.remove(slot);
        self.records.remove(slot, record);
    }

    /// Stops a loop of bumps from filling the disk with superseded records.
    pub(super) fn forget_surplus(&mut self, Judged { slot, record, .. }: &Judged) {
        for slot in self.records.catalog.surplus_beside(*slot, record) {
            self.end(slot, self.records.get(slot).ok().as_deref(), Ending::Superseded);
        }
    }

    /// Takes an idle record out of the courier's hands, and stops its ladder.
    pub(super) fn withdraw(&mut self, slot: RecordSlot) {
        self.records.cache.release(self.records.catalog.rank(slot));
        self.records.catalog.update(slot, |entry| {
            entry.told = Told::Nothing;
            if entry.state.settled_height().is_none() {
                entry.state = State::Unjudged;
            }
        });
        if let Some(climb) = self.ladders.get(slot) {
            self.ladders.set(slot, climb, false, None);
            self.ladders.endings.add(slot, self.records.catalog[slot].serial);
        }
    }
}

/// Whether `later` has a part in the end of a record that is known to be superseded. So the value of a coin
/// that only that record spends need not be found.
fn has_ended(later: &Record, earlier: &Record) -> bool {
    earlier.order.own_marks().any(|mark| later.order.reaches(mark))
        && supersedes(later, earlier, |_| Some(0))
}
