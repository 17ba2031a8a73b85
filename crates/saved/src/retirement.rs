//! How records end: a later call retires one, and blocks bury it.

use ferro_chain::ChainView;
use ferro_pool::blockers::Subject;

use super::catalog::{Entry, RecordSlot, State, Told};
use super::event::{Ending, EventKind};
use super::reconciler::{Judged, Reconciler};
use super::record::Record;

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
            self.note_outside(slot, &record);
            self.emit(slot, &record, EventKind::Ended(ending));
            if is_abandonment {
                // No entry names those. If they cannot be read now, their next review drops them.
                for part in self.records.parked_remainders_of(slot, &record).unwrap_or_default() {
                    self.end(part, self.records.get(part).ok().as_deref(), ending);
                }
                self.wake_holders(&record, Entry::is_conflicted);
            } else {
                self.wake_holders(&record, |it| {
                    it.is_open() && it.is_under_floor || it.is_wanted() && it.has_ancestors
                });
            }
        } else {
            self.note_untold(slot);
        }
        self.records.catalog.update(slot, |entry| {
            entry.is_abandoned |= is_abandonment;
            entry.is_superseded |= !is_abandonment;
        });
        self.withdraw(slot);
        self.records.write_record_state(slot, self.record_state(slot, chain));
        self.make_due(slot);
    }

    /// Ends a record that blocks have buried, and returns whether it has. In a group that takes an entry, unless
    /// the record is never offered or is not in the log. Its remainders must be in the log first.
    pub(super) fn bury(&mut self, slot: RecordSlot, record: Option<&Record>) -> bool {
        let entry = &self.records.catalog[slot];
        let parked = record.filter(|_| entry.is_conflicted());
        let parked = parked.map(|record| self.records.parked_remainders_of(slot, record));
        if parked.is_some_and(|parked| !parked.is_ok_and(|parked| parked.is_empty())) {
            return false;
        }
        if entry.serial.is_logged() && entry.is_wanted() {
            self.log_requests.buried.insert(entry.serial);
            return false;
        }
        self.end(slot, record, Ending::Buried);
        true
    }

    /// Tells clients that a record has ended, and forgets it. `record` is its contents, if they can be read.
    pub(super) fn end(&mut self, slot: RecordSlot, record: Option<&Record>, ending: Ending) {
        match record {
            Some(record) => self.emit(slot, record, EventKind::Ended(ending)),
            None => self.note_untold(slot),
        }
        self.forget(slot, record);
    }

    /// Has clients told that they have missed an event, since its record cannot be read.
    pub(super) fn note_untold(&mut self, slot: RecordSlot) {
        self.records.has_untold |= self.records.catalog[slot].is_wanted();
    }

    pub(super) fn forget(&mut self, slot: RecordSlot, record: Option<&Record>) {
        if let Some(record) = record.filter(|_| self.records.catalog[slot].is_in_doubt) {
            self.wake_holders(record, Entry::is_conflicted);
        }
        record.inspect(|record| self.note_forgotten(slot, record));
        self.log_requests.buried.remove(&self.records.catalog[slot].serial);
        self.work_queue.remove(self.records.catalog.rank(slot));
        self.work_queue.unmark_bulky(slot, &self.records.catalog);
        self.ladders.remove(slot);
        self.risks.remove(slot);
        self.scanner.unreadable.remove(&slot);
        self.records.remove(slot, record);
    }

    /// Makes some of the records due that have a member of one which is ending. A conflicted one may have left
    /// that member to it, and one that is out of the pool hears nothing from the pool if the member is beaten.
    fn wake_holders(&mut self, ending: &Record, picks: impl Fn(&Entry) -> bool) {
        let catalog = &self.records.catalog;
        let holders = ending.names().flat_map(|txid| catalog.candidates(Subject::Tx(txid)));
        let picked =
            Vec::from_iter(holders.filter(|(_, entry)| picks(entry)).map(|(slot, _)| slot));
        picked.into_iter().for_each(|slot| self.make_due(slot));
    }

    /// Stops a loop of bumps from filling the disk with superseded records.
    pub(super) fn forget_surplus(
        &mut self,
        Judged { slot, record, .. }: &Judged,
        chain: &dyn ChainView,
    ) {
        for slot in self.records.catalog.surplus_beside(*slot, record) {
            self.forget_early(slot, chain);
        }
    }

    /// Forgets an ended record that blocks have not buried, unless a descendant cannot be read to note what it has beaten.
    /// Returns whether it has.
    pub(super) fn forget_early(&mut self, slot: RecordSlot, chain: &dyn ChainView) -> bool {
        let record = self.records.get(slot).ok();
        let is_told = record.as_ref().is_none_or(|it| self.hand_down_beaten(it, chain).is_ok());
        is_told.then(|| self.forget(slot, record.as_deref())).is_some()
    }

    /// Takes an idle record out of the courier's hands, and stops its ladder.
    pub(super) fn withdraw(&mut self, slot: RecordSlot) {
        self.records.cache.release_ended(self.records.catalog.rank(slot));
        self.risks.remove(slot);
        self.records.catalog.update(slot, |entry| {
            entry.told = Told::Nothing;
            if entry.state.settled_height().is_none() {
                entry.state = State::Unjudged;
            }
        });
        if let Some(climb) = self.ladders.get(slot) {
            self.ladders.set(slot, climb, false, None);
        }
    }
}
