//! Changes the records as a committed entry says.
//!
//! Applying an entry again does no harm, even over the effects of later ones. That happens after a refill
//! that was cut short, and after a salvage.

use std::sync::Arc;

use ferro_chain::Tx;

use super::entry::LogEntry;
use super::log;
use crate::calls::Calls;
use crate::calls::apply::{Added, add, offer_added};
use crate::calls::effects::Save;
use crate::calls::relations::Handle;
use crate::catalog::RecordSlot;
use crate::context::Context;
use crate::disk::format::{Body, RecordState, Serial};
use crate::event::Ending;
use crate::reconciler::Reconciler;
use crate::record::Record;
use crate::wakeups::ancestor_came;

impl Calls {
    /// The log's own entries are empty.
    pub(crate) fn apply(
        &mut self,
        (index, bytes): (u64, &[u8]),
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let own = self.member.take_own_entry(index, bytes);
        let is_own = own.is_some();
        match own.map(Ok).or_else(|| (!bytes.is_empty()).then(|| LogEntry::decode(bytes))) {
            _ if self.member.is_stuck => return,
            None => {}
            Some(Ok(LogEntry::Save { records, ends })) => {
                let added = save(index, records, &ends, is_own, reconciler, cx);
                reconciler.records.store.set_applied(index);
                self.follow_up(added, reconciler, cx);
            }
            Some(Ok(LogEntry::Climb(climbs))) => {
                climbs.into_iter().for_each(|(serial, rung)| climb(serial, rung, reconciler, cx));
            }
            Some(Ok(LogEntry::Expire(serials))) => {
                serials.into_iter().for_each(|serial| expire(serial, reconciler));
            }
            Some(Ok(LogEntry::Share(ancestors))) => share(&ancestors, reconciler, cx),
            Some(Err(error)) => {
                tracing::error!(index, %error, "an entry of the group's log cannot be read; upgrade this node");
                return self.member.is_stuck = true;
            }
        }
        reconciler.records.store.set_applied(index);
        self.finish_proposal((index, is_own), reconciler, cx);
    }

    /// What an entry's new records mean for the parked ones and for the pool, which differ between members.
    fn follow_up(&mut self, added: Added, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        for (slot, record) in &added {
            self.review_parked_around(record, reconciler, cx);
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
    records: Vec<(Body, RecordState)>,
    ends: &[Serial],
    is_own: bool,
    reconciler: &mut Reconciler,
    cx: &Context<'_>,
) -> Added {
    let mut added = Added::new();
    for (nth, (mut body, record_state)) in records.into_iter().enumerate() {
        let ending = Ending::by(body.record.kind());
        // A block template must never rest on another node's word.
        body.record.is_verified &= is_own || !cx.is_builder;
        added.extend(save_one(Serial::logged(index, nth), (body, record_state), reconciler, cx));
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
    reconciler: &mut Reconciler,
    cx: &Context<'_>,
) -> Option<(RecordSlot, Arc<Record>)> {
    // A copy that cannot be read is as good as gone.
    let mut copies = reconciler.records.copies_of(&body.record).unwrap_or_default();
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
        // It may have climbed since the leader judged its repeat.
        climb.import(record_state.progress);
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
