//! Goes on with the members of a conflicted record that can still confirm.
//!
//! Whoever spends a package's anchor, or its child's other coin, must not stop its other transactions.
//! The record itself stays conflicted. Each reconciliation of it would find the same members again, so their new
//! records need no write that anybody waits for. But the record must not end before they are saved: a lone
//! node's disk takes deletions last, and a group waits until they are in its log.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::Txid;
use ferro_pool::blockers::Subject;

use super::catalog::{Catalog, Entry, RecordSlot};
use super::context::Context;
use super::disk::format::RecordState;
use super::reconciler::{Judged, Reconciler};
use super::record::{Record, RecordKind, Rung};
use super::records::Records;
use super::remainder::Survivors;
use crate::StorageError;

impl Reconciler {
    pub(super) fn save_survivors(
        &mut self,
        Judged { slot, record, outlook }: &Judged,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        if !self.records.catalog[*slot].is_wanted() {
            return Ok(());
        }
        if !cx.is_ready {
            self.make_due(*slot);
            return Ok(());
        }
        let is_ending = self.records.catalog.is_buried(*slot, cx.agreed_height);
        let is_left = |txid| Ok(!self.has_moved_on(txid, record, is_ending)?);
        let survivors = Survivors::of_conflict(record, outlook, is_left)?;
        if !survivors.is_empty() {
            self.save_remainders(*slot, survivors, cx)?;
        }
        if is_ending && !self.records.parked_remainders_of(*slot, record)?.is_empty() {
            self.defer(*slot, cx.clock.now);
        }
        Ok(())
    }

    fn save_remainders(
        &mut self,
        slot: RecordSlot,
        survivors: Survivors,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        let Entry { id, serial, .. } = self.records.catalog[slot];
        let is_imported = !self.records.catalog.is_made_here(&self.records.catalog[slot]);
        let (whole, whole_state) = (self.records.read(slot)?, self.record_state(slot, cx.chain));
        for mut body in whole.split(survivors, cx.chain) {
            (body.record.whole, body.record.is_imported) = (Some(id), is_imported);
            // In a group it is parked, and so goes to the leader.
            if serial.is_logged() {
                body.record.after = serial.index().max(Some(self.records.highest_index()));
            }
            let catalog = &self.records.catalog;
            let older = self.records.repeat_of(&body.record)?.map(|(older, _)| older);
            if older.is_some_and(|older| catalog[older].is_wanted()) {
                continue;
            }
            let older = older.filter(|older| !catalog[*older].serial.is_logged());
            body.replaces.extend(older.map(|older| catalog[older].serial));
            let serial = self.records.take_serial();
            let record_state = whole_state.of_part(&whole.record, &body.record);
            let entry = self.records.put_later(serial, &body, record_state);
            let remainder = Arc::new(body.record);
            let new = self.add(entry, &remainder, record_state, older);
            self.tell_of_saving(new, &remainder, cx);
            self.records.made_without_calls += 1;
        }
        Ok(())
    }

    /// Whether `whole` need not answer for this member: a remainder of it does, a later call does, or a bump
    /// has beaten it. A later call may be abandoned, so a record that `is_ending` leaves nothing to one.
    fn has_moved_on(
        &self,
        txid: Txid,
        whole: &Record,
        is_ending: bool,
    ) -> Result<bool, StorageError> {
        // No other call answers for a rung, since it need not have them all.
        if whole.rungs().iter().any(|rung| rung.child.txid() == txid) {
            let is_part = |entry: &Entry| entry.is_remainder && entry.timestamp == whole.timestamp;
            let parts = self.records.named(txid, is_part).collect::<Result<Vec<_>, _>>()?;
            return Ok(parts.iter().any(|(_, part)| part.is_remainder_of(whole)));
        }
        let is_held = |by: &dyn Fn(&Entry) -> bool| {
            let may_have = |entry: &Entry| {
                entry.timestamp >= whole.timestamp
                    && entry.submitter == whole.submitter
                    && entry.kind != RecordKind::Abandonment
                    && by(entry)
            };
            for found in self.records.named(txid, may_have) {
                let (_, other) = found?;
                if other.members.iter().any(|member| member.txid() == txid)
                    && (other.timestamp > whole.timestamp || other.is_remainder_of(whole))
                {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        if is_held(&|entry| {
            entry.is_remainder && entry.timestamp == whole.timestamp && !entry.is_superseded
        })? {
            return Ok(true);
        }
        if is_held(&Entry::is_wanted)? {
            return Ok(!is_ending);
        }
        Ok(!is_held(&|entry| !entry.is_superseded)? && is_held(&|entry| entry.is_superseded)?)
    }
}

impl RecordState {
    /// That of a `part` of the record that has this one. A ladder goes on from where it stood, or if that rung is
    /// lost, from the next that it has.
    pub(super) fn of_part(self, whole: &Record, part: &Record) -> Self {
        let Some(top) = part.rungs().len().checked_sub(1) else { return Self::default() };
        let is_kept =
            |old: &&Rung| part.rungs().iter().any(|it| it.child.txid() == old.child.txid());
        let new =
            |old: u8| whole.rungs()[..old.into()].iter().filter(is_kept).count().min(top) as u8;
        Self {
            logged_rung: new(self.logged_rung),
            progress: self.progress.renumbered(new),
            ..Self::default()
        }
    }
}

impl Records {
    /// What goes on of a record that is still wanted, and of those in turn. Whoever abandons it means them too.
    pub(super) fn remainders_of(
        &self,
        slot: RecordSlot,
        whole: &Record,
    ) -> Result<BTreeSet<RecordSlot>, StorageError> {
        let mut found = BTreeSet::new();
        if self.catalog[slot].is_wanted() {
            self.find_remainders(whole, &mut found)?;
        }
        Ok(found)
    }

    /// Those of them that this member has made, and that its leader has yet to adopt.
    pub(super) fn parked_remainders_of(
        &self,
        slot: RecordSlot,
        whole: &Record,
    ) -> Result<BTreeSet<RecordSlot>, StorageError> {
        if self.catalog.stats().parked == 0 {
            return Ok(BTreeSet::new());
        }
        let mut found = self.remainders_of(slot, whole)?;
        found.retain(|slot| self.catalog[*slot].is_parked() && self.catalog[*slot].is_of_group);
        Ok(found)
    }

    pub(super) fn find_remainders(
        &self,
        whole: &Record,
        found: &mut BTreeSet<RecordSlot>,
    ) -> Result<(), StorageError> {
        let is_left = |entry: &Entry| entry.is_remainder && entry.is_wanted();
        for holder in whole.names().flat_map(|txid| self.named(txid, is_left)) {
            let (slot, part) = holder?;
            if part.is_remainder_of(whole) && found.insert(slot) {
                self.find_remainders(&part, found)?;
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// The record that a remainder [names](Record::whole). A member may have a logged and a parked copy.
    pub(super) fn wholes_of(&self, part: &Record) -> impl Iterator<Item = (RecordSlot, &Entry)> {
        let name = part.whole.and(part.names().next());
        let holders = name.into_iter().flat_map(|txid| self.candidates(Subject::Tx(txid)));
        holders.filter(|(_, entry)| Some(entry.id) == part.whole)
    }
}

impl Record {
    /// The two must share a transaction. One from an earlier release names no record, and has only its stamp.
    fn is_remainder_of(&self, whole: &Self) -> bool {
        self.is_remainder
            && self.submitted_txs().count() < whole.submitted_txs().count()
            && (self.timestamp == whole.timestamp || self.whole == Some(whole.id()))
    }
}
