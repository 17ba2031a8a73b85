//! Changes the records as a committed entry says.
//!
//! Applying an entry again does no harm, even over the effects of later ones. That happens after a refill
//! that was cut short, and after a salvage.
//!
//! Every member must come to the same records. So all that decides the outcome is read before anything changes.

use std::sync::Arc;

use ferro_chain::Tx;

use super::entry::LogEntry;
use super::{log, undecodable};
use crate::StorageError;
use crate::calls::Calls;
use crate::calls::apply::{Added, add, offer_added};
use crate::calls::effects::Save;
use crate::calls::relations::Handle;
use crate::catalog::{RecordSlot, State};
use crate::context::Context;
use crate::disk::format::{Body, RecordState, Serial};
use crate::event::Ending;
use crate::reconciler::Reconciler;
use crate::record::Record;
use crate::wakeups::ancestor_came;

/// The records that have the same members as one of an entry.
type Copies = Vec<(RecordSlot, Arc<Record>)>;

impl Calls {
    /// The log's own entries are empty. If it fails, nothing has changed.
    pub(crate) fn apply(
        &mut self,
        (index, bytes): (u64, &[u8]),
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Result<(), StorageError> {
        let own = self.member.own_entry(index, bytes);
        let decoded = (own.is_none() && !bytes.is_empty()).then(|| LogEntry::decode(bytes));
        let (is_own, decoded) = (own.is_some(), decoded.transpose().map_err(undecodable)?);
        let mut copies = Vec::new();
        if let Some(LogEntry::Save { records, .. }) = own.as_deref().or(decoded.as_ref()) {
            for (body, _) in records {
                copies.push(reconciler.records.copies_of(&body.record)?);
            }
        }
        match own.map(|own| std::mem::replace(own, LogEntry::Share(Vec::new()))).or(decoded) {
            None | Some(LogEntry::RollCall(_) | LogEntry::Present(_) | LogEntry::Pleas(_)) => {}
            Some(LogEntry::Save { records, ends }) => {
                let added =
                    save(index, records.into_iter().zip(copies), &ends, is_own, reconciler, cx);
                reconciler.records.store.set_applied(index);
                self.follow_up(added, reconciler, cx);
            }
            Some(LogEntry::Climb(climbs)) => {
                climbs.into_iter().for_each(|(serial, rung)| climb(serial, rung, reconciler, cx));
            }
            Some(LogEntry::Expire(serials)) => {
                serials.into_iter().for_each(|serial| expire(serial, reconciler));
            }
            Some(LogEntry::Share(ancestors)) => share(&ancestors, reconciler, cx),
        }
        reconciler.records.store.set_applied(index);
        self.finish_proposal((index, is_own), reconciler, cx);
        Ok(())
    }

    /// What an entry's new records mean for the parked ones and for the pool, which differ between members.
    fn follow_up(&mut self, added: Added, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        for (slot, record) in &added {
            self.review_parked_around(record, reconciler, cx);
            reconciler.records.just_saved.push(record.clone());
            if record.after.is_none() {
                reconciler.records.share_ancestors(*slot, record);
            }
        }
        // A backlog, a restore and an upgrade wait for their turn, so that the best of many go first.
        let is_urgent = added.first().is_some_and(|(_, record)| record.after.is_some());
        if is_urgent && cx.is_ready && log(cx).is_caught_up() {
            offer_added(added, reconciler, cx);
        }
    }
}

/// Adds a call's record, ends those that it ends, and adds what is left of them.
fn save(
    index: u64,
    records: impl Iterator<Item = ((Body, RecordState), Copies)>,
    ends: &[Serial],
    is_own: bool,
    reconciler: &mut Reconciler,
    cx: &Context<'_>,
) -> Added {
    let mut added = Added::new();
    for (nth, ((mut body, record_state), mut copies)) in records.enumerate() {
        let ending = Ending::by(body.record.kind());
        // A block template must never rest on another node's word.
        body.record.is_verified &= is_own || !cx.is_builder;
        // A leader lists a narrower copy that the entry joins. One of d8508d99 joins none, and its members must agree.
        copies.retain(|(slot, copy)| {
            let own = &reconciler.records.catalog[*slot];
            let is_earlier = own.is_wanted() && own.serial.index().is_some_and(|it| it < index);
            !is_earlier || ends.contains(&own.serial) || copy.identity() == body.record.identity()
        });
        if let Some(twin) = added.iter().find(|(_, other)| other.is_same(&body.record)) {
            copies = vec![twin.clone()];
        }
        added.extend(save_one(
            Serial::logged(index, nth),
            (body, record_state),
            copies,
            reconciler,
            cx,
        ));
        for serial in ends.iter().filter(|_| nth == 0) {
            if let Some(slot) = reconciler.records.catalog.slot_of(*serial) {
                reconciler.retire(slot, ending, cx.chain);
            }
        }
    }
    added
}

/// Puts a record in the place of its earlier and parked copies, unless it or a later copy is here.
fn save_one(
    serial: Serial,
    (body, mut record_state): (Body, RecordState),
    mut copies: Copies,
    reconciler: &mut Reconciler,
    cx: &Context<'_>,
) -> Option<(RecordSlot, Arc<Record>)> {
    let catalog = &reconciler.records.catalog;
    // A member's own copy may be of a later call, or know of an ending. Its review decides that.
    copies.retain(|(slot, _)| {
        let own = &catalog[*slot];
        !own.is_from_before()
            || own.timestamp == body.record.timestamp && own.is_idle() <= record_state.is_idle()
    });
    let later = copies.extract_if(.., |(slot, _)| catalog[*slot].serial.index() >= serial.index());
    let is_here = later.count() > 0;
    copies.sort_by_key(|(slot, _)| (catalog[*slot].is_wanted(), catalog[*slot].serial.index()));
    let kept = copies.pop_if(|_| !is_here).map(|(slot, _)| slot);
    for (slot, copy) in copies {
        // A parked one may be of a later call than this entry's.
        if !is_here || reconciler.records.catalog[slot].serial.is_logged() {
            reconciler.forget(slot, Some(&copy));
        }
    }
    if is_here {
        return None;
    }
    let catalog = &reconciler.records.catalog;
    if let Some(old) = kept.filter(|old| catalog[*old].is_wanted())
        && let Some(mut climb) = reconciler.ladders.get(old)
    {
        // It may have climbed since the leader judged its repeat, or have confirmed on a lower rung.
        if !matches!(catalog[old].state, State::Confirmed { .. }) {
            climb.import(record_state.progress);
        }
        (record_state.progress, record_state.logged_rung) =
            (climb.progress, record_state.logged_rung.max(catalog[old].logged_rung));
    }
    let repeats = kept.map(|old| Handle::of(old, catalog));
    repeats.inspect(|old| _ = reconciler.log_requests.buried.remove(&old.serial));
    let entry = reconciler.records.put_later(serial, &body, record_state);
    Some(add(entry, Save { body, record_state, repeats }, reconciler, cx))
}

pub(super) fn climb(serial: Serial, rung: u8, reconciler: &mut Reconciler, cx: &Context<'_>) {
    let catalog = &mut reconciler.records.catalog;
    let Some(slot) = catalog.slot_of(serial).filter(|slot| catalog[*slot].logged_rung < rung)
    else {
        return;
    };
    let Some(mut climb) =
        reconciler.ladders.get(slot).filter(|climb| usize::from(rung) < climb.rung_count())
    else {
        return;
    };
    catalog.update(slot, |entry| entry.logged_rung = rung);
    // The member that asked may have counted a block which this one has yet to see.
    if catalog[slot].is_open() {
        climb.follow_copy(rung, cx);
        reconciler.set_climb(slot, climb, None, cx.chain);
    }
    reconciler.records.write_record_state(slot, reconciler.record_state(slot, cx.chain));
    reconciler.make_due(slot);
}

fn expire(serial: Serial, reconciler: &mut Reconciler) {
    if let Some(slot) = reconciler.records.catalog.slot_of(serial) {
        reconciler.end(slot, reconciler.records.get(slot).ok().as_deref(), Ending::Buried);
    }
}

pub(super) fn share(ancestors: &[Tx], reconciler: &mut Reconciler, cx: &Context<'_>) {
    for tx in ancestors {
        reconciler.records.shared.import(tx, &mut reconciler.records.store, cx.clock.now);
        ancestor_came(reconciler, tx);
    }
}
