//! The first step of an import: what the record comes to beside those that are here.
//!
//! It is from a backup, or from before its node joined a group, and so has no index. Timestamps say which records
//! came after it, since each is above all that its node had met. One that has ended is saved too,
//! idle, and ends what its call did. So the order of imports does not matter.

use std::collections::BTreeSet;

use ferro_chain::Tx;

use super::draft::{PendingRecord, Then, imported_progress, keep_ancestors, settled_state};
use super::order::is_later_than;
use super::relations::{Handle, Relations};
use super::request::ImportOutcome;
use super::stop::Stop;
use super::survey::{Survey, is_abandoned_by};
use super::witnesses::keep_lighter;
use crate::ancestors::filled_up;
use crate::catalog::{Catalog, Entry, RecordSlot};
use crate::context::Context;
use crate::disk::format::{Body, EncodedTxs, RecordState, Serial};
use crate::event::Ending;
use crate::limits::shed_excess;
use crate::reconciler::Reconciler;
use crate::record::{Fuse, Record, RecordKind};
use crate::records::Records;
use crate::transfer::Import;
use crate::{Reply, StorageError, Timestamp};

/// Which records came before and after one from a backup.
pub(super) fn survey(
    Import { body: Body { record, .. }, record_state }: &Import,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Survey, StorageError> {
    survey_beside((record, *record_state), &|_| false, reconciler, cx)
}

/// The same for a member's own, which came before every call to its group.
pub(super) fn survey_own(
    import: (&Record, RecordState),
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Survey, StorageError> {
    survey_beside(import, &|entry| entry.is_of_group && !entry.is_imported, reconciler, cx)
}

fn survey_beside(
    (record, record_state): (&Record, RecordState),
    is_surely_later: &dyn Fn(&Entry) -> bool,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Survey, StorageError> {
    let own = Entry { is_superseded: record_state.is_idle(), ..Entry::new(Serial(0), record, 0) };
    // A live copy outlasts an ended one that had not seen its call.
    let catalog = &reconciler.records.catalog;
    let unseen = reconciler.records.copies_of(record)?.into_iter().find(|(slot, copy)| {
        let (ended, live) = if own.is_idle() { (record, &**copy) } else { (&**copy, record) };
        let is_abandoned = record_state.is_abandoned || catalog[*slot].is_abandoned;
        let is_misjudged = || is_abandoned && has_fired_late(ended, live, &reconciler.records);
        catalog[*slot].is_idle() != own.is_idle()
            && (!ended.may_follow(live) || live.called_at() == ended.called_at() && is_misjudged())
    });
    let is_later = |entry: &Entry| match &unseen {
        _ if entry.index() <= record.lost_after => false,
        Some((slot, _)) if catalog[*slot].serial == entry.serial => own.is_idle(),
        _ if is_surely_later(entry) => true,
        _ => is_later_than(entry, (record, &own), &reconciler.records),
    };
    let mut survey = Survey::of(record, &is_later, reconciler, cx)?;
    let is_abandoned = record_state.is_abandoned
        || survey.ended_by.is_some_and(|by| is_abandoned_by(record, &catalog[by]));
    // Its remainders may have come first, or a later bump have made them, and nothing else connects them with its abandonment.
    if is_abandoned {
        let mut parts = BTreeSet::new();
        reconciler.records.find_remainders(record, &mut parts)?;
        parts.retain(|part| {
            let part = &catalog[*part];
            catalog.is_committed(part)
                && part.timestamp <= record.timestamp
                && !is_surely_later(part)
        });
        parts.extend(&survey.ends);
        survey.ends = Vec::from_iter(parts);
    }
    Ok(survey)
}

/// Whether an `ended` firing came after a `live` one, and only its channel's tombstone can have ended it.
fn has_fired_late(ended: &Record, live: &Record, records: &Records) -> bool {
    let is_abandonment = |entry: &Entry| entry.abandons(ended.submitter);
    // An earlier release has noted no firing.
    let is_later = |(ended, live): (&Fuse, &Fuse)| {
        ended.fired_at == Timestamp(0) || ended.fired_at > live.fired_at
    };
    !ended.is_remainder
        && ended
            .fuse
            .as_deref()
            .filter(|it| it.funding.is_some())
            .zip(live.fuse.as_deref())
            .is_some_and(is_later)
        && ended.names().all(|txid| records.named(txid, is_abandonment).next().is_none())
}

/// The pool has no say: a client may have been told that the record is saved.
///
/// One that `is_parked` is saved even if it is buried here. Its member may keep records for longer, and hands
/// it in until the log has it.
pub(super) fn draft(
    Import { mut body, mut record_state }: Import,
    survey: &Survey,
    is_parked: bool,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<PendingRecord, Stop> {
    let (records, catalog) = (&reconciler.records, &reconciler.records.catalog);
    let stop = |outcome| Err(Reply::Imported(outcome).into());
    if let Some(outcome) = needless(&body.record, survey, catalog) {
        let import = Import { body, record_state };
        let copy = survey.copy.filter(|_| !is_parked && survey.is_copy_later);
        let merged = copy.map(|copy| merge((&import, survey), copy, reconciler, cx)).transpose()?;
        return merged.flatten().map_or_else(|| stop(outcome), Ok);
    }
    if body.record.after.is_none() {
        body.record.is_imported = !catalog.is_of_member();
    }
    let (ending, parts) = survey.ending(&body, reconciler, cx)?.unzip();
    // If it had ended when it was listed, its remainders were listed too.
    let parts = parts.filter(|_| !record_state.is_idle()).unwrap_or_default();
    if !record_state.is_idle() {
        record_state.is_abandoned = ending == Some(Ending::Abandoned);
        record_state.is_superseded = ending == Some(Ending::Superseded);
    }
    let (relations, state) =
        (survey.relations(catalog), settled_state(&body.record, &record_state, cx));
    let changes_others = relations.repeats.is_some() || !relations.ends.is_empty();
    if !is_parked
        && !changes_others
        && catalog.would_be_buried(body.record.kind(), state, cx.agreed_height)
    {
        return stop(ImportOutcome::Buried);
    }
    if let Some(copy) = survey.copy {
        take_over(&mut body, copy, records, cx)?;
    }
    let then =
        Then::Import { is_settled: state.settled_height().is_some(), is_known: false, parts };
    let mut draft = PendingRecord { body, record_state, relations, then, needs_blocks: false };
    draft.record_state.progress =
        imported_progress(record_state, draft.repeated(reconciler), reconciler);
    Ok(draft)
}

/// A later `copy` takes an import's place, and undoes nothing else of its call. So that copy is saved again if the
/// import ends other records, has more ancestors, a lighter witness or a higher rung, moves its first call, or has woken
/// sooner.
fn merge(
    (Import { body: import, record_state }, survey): (&Import, &Survey),
    copy: RecordSlot,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Option<PendingRecord>, StorageError> {
    let (records, catalog) = (&reconciler.records, &reconciler.records.catalog);
    let (entry, mut held) = (&catalog[copy], records.read(copy)?);
    let has_grown = entry.is_wanted()
        && add_ancestors(&mut held, import, records)
            | keep_lighter(&mut held.record, &import.record, cx);
    let (record, earlier) = (&mut held.record, &import.record);
    let first_called_at = record.first_called_at();
    correct_first_call(record, (earlier, *record_state), records);
    let mut relations = survey.relations(catalog);
    if record.first_called_at() > first_called_at {
        let is_later = |other: &Entry| is_later_than(other, (record, entry), records);
        let mut ends = Survey::of(record, &is_later, reconciler, cx)?.relations(catalog).ends;
        ends.retain(|end| !relations.ends.contains(end));
        relations.ends.append(&mut ends);
    }
    let has_woken_sooner = entry.is_wanted()
        && !record_state.is_abandoned
        && earlier.fuse.is_some()
        && record.wake_with(earlier);
    // A copy from before an abandonment says nothing of the ladder that was saved after that.
    let progress = imported_progress(*record_state, Some(copy), reconciler);
    let has_climbed = (entry.is_open() || entry.is_conflicted())
        && earlier.called_at() >= record.first_called_at()
        && reconciler.ladders.get(copy).is_some_and(|own| progress.is_above(&own.progress));
    let is_news = has_grown || has_climbed || has_woken_sooner;
    if !is_news && record.first_called_at() == first_called_at && relations.ends.is_empty() {
        return Ok(None);
    }
    let mut draft = saved_again((copy, held), !is_news, reconciler, cx);
    if has_climbed {
        draft.record_state.progress = progress;
    }
    Ok(Some(PendingRecord { relations, ..draft }))
}

/// Makes `record` a repeat of an imported `earlier` copy, unless that was abandoned in between. An old disk or an
/// earlier backup may have lacked that abandonment, and then the second call becomes the first.
fn correct_first_call(
    record: &mut Record,
    (earlier, record_state): (&Record, RecordState),
    records: &Records,
) {
    let between = record.repeats_since..record.repeated_at;
    if record_state.is_abandoned && between.contains(&earlier.called_at())
        || !between.is_empty() && records.is_abandoned_in(record, between)
    {
        let repeated_at = std::mem::take(&mut record.repeated_at);
        let is_first = repeated_at == record.timestamp;
        record.repeats_since = if is_first { Timestamp(0) } else { repeated_at };
    }
    let is_repeat = !record_state.is_abandoned
        && record.kind() != RecordKind::Abandonment
        && !record.is_remainder
        && (record.is_of_a_call() || earlier.is_of_a_call())
        && earlier.first_called_at() < record.first_called_at()
        && !records.is_abandoned_in(earlier, earlier.called_at()..record.first_called_at());
    if is_repeat {
        record.repeated_at =
            if record.is_of_a_call() { record.first_called_at() } else { Timestamp(0) };
        record.repeats_since = earlier.first_called_at();
        record.goal = earlier.goal.repeated(record.goal);
        record.fuse.iter_mut().for_each(|fuse| fuse.is_judged = true);
    }
}

/// Gives `held` the ancestors that only `import` has, if they fit. Returns whether it has.
fn add_ancestors(held: &mut Body, import: &Body, records: &Records) -> bool {
    let is_new =
        |tx: &Tx| held.record.find(&tx.txid()).or(records.shared.get(&tx.txid())).is_none();
    let mut confirmed = held.confirmed_ancestors.decode();
    let count = held.record.ancestors.len() + confirmed.len();
    confirmed = filled_up(
        confirmed,
        import.confirmed_ancestors.decode().into_iter().filter(is_new).collect(),
    );
    let added = import.record.ancestors.iter().filter(|tx| is_new(tx));
    let ancestors = held.record.ancestors.iter().chain(added).cloned().collect();
    let mut record = Record { ancestors, is_verified: false, ..held.record.clone() };
    if !shed_excess(&mut record).is_empty() || record.ancestors.len() + confirmed.len() == count {
        return false;
    }
    *held = Body::new(record, EncodedTxs::new(&confirmed));
    true
}

/// Puts `body` in the place of the record in `slot`, whose state it keeps.
fn saved_again(
    (slot, body): (RecordSlot, Body),
    is_known: bool,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> PendingRecord {
    let catalog = &reconciler.records.catalog;
    let is_settled = catalog[slot].state.settled_height().is_some();
    PendingRecord {
        body: Body::new(body.record, body.confirmed_ancestors),
        record_state: reconciler.record_state(slot, cx.chain),
        relations: Relations { repeats: Some(Handle::of(slot, catalog)), ends: Vec::new() },
        then: Then::Import { is_settled, is_known, parts: Vec::new() },
        needs_blocks: false,
    }
}

/// Gives a record that no pool has judged all that is worth keeping of the copy whose place it takes.
pub(super) fn take_over(
    body: &mut Body,
    copy: RecordSlot,
    records: &Records,
    cx: &Context<'_>,
) -> Result<(), StorageError> {
    let catalog = &records.catalog;
    // Its node may not have seen the reorganization that gave this one its ancestors.
    let held = records.read(copy)?;
    keep_ancestors(body, &held);
    body.record.inherit((&held.record, catalog[copy].is_wanted()), cx);
    keep_witnesses(&mut body.record, &held.record, cx);
    shed_excess(&mut body.record);
    if catalog[copy].is_wanted() {
        body.record.wake_with(&held.record);
    }
    Ok(())
}

/// The outcome, if the records that are here leave no place for this one.
pub(super) fn needless(
    record: &Record,
    survey: &Survey,
    catalog: &Catalog,
) -> Option<ImportOutcome> {
    if let Some(copy) = survey.copy.filter(|_| survey.is_copy_later) {
        let is_hidden = catalog[copy].is_hidden();
        return Some(if is_hidden { ImportOutcome::Superseded } else { ImportOutcome::Known });
    }
    // It would end that record in the next restore.
    let is_below = |slot: &_| catalog[*slot].timestamp <= record.timestamp;
    (record.kind() == RecordKind::Abandonment && survey.spares.iter().any(is_below))
        .then_some(ImportOutcome::Superseded)
}

/// Gives an import the witnesses of `own` that are known to be valid. A forged one in their place would
/// keep the package out for good. A lighter one stays if the pool finds it valid.
fn keep_witnesses(import: &mut Record, own: &Record, cx: &Context<'_>) {
    let txs = Vec::from_iter(own.all_txs().cloned());
    let proven = if own.is_verified { txs } else { cx.pool.sendable(&txs, false, cx.chain) };
    let offered = Record { is_verified: false, ..import.clone() };
    import.take_witnesses(&proven);
    import.is_verified = own.is_verified && import.all_txs().all(|tx| proven.contains(tx));
    keep_lighter(import, &offered, cx);
}
