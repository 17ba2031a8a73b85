//! The first step of an import: what the record comes to beside those that are here.
//!
//! It is from a backup, or from before its node joined a group, and so has no index. Timestamps say which records
//! came after it, since each is above those of the related records before it. One that has ended is saved too,
//! idle, and ends what its call did. So the order of imports does not matter.
//!
//! The calls that were made here after the [fork](crate::transfer::Fork) come after it in any case.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::Tx;

use super::draft::{PendingRecord, Then, imported_progress, keep_ancestors, settled_state};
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
use crate::record::{Record, RecordKind, Terms};
use crate::records::Records;
use crate::transfer::{Import, call_index, is_made_here};
use crate::{Reply, StorageError};

/// Which records came before and after one from a backup.
pub(super) fn survey(
    Import { body: Body { record, .. }, record_state, fork }: &Import,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Survey, StorageError> {
    let (records, index) = (&reconciler.records, fork.index_for(record.called_at(), cx.clock));
    // A mere doubt about its clock is no reason to refuse a copy that asks for the same.
    let is_harmless = |entry: &Entry, held: &Record| {
        let are_live = entry.is_wanted() && !record_state.is_idle();
        let are_alike = held.is_same(record) && held.deadline_height() == record.deadline_height();
        fork.index.is_none() && are_live && are_alike
    };
    // One that cannot be read is left alone.
    let is_after_fork = |entry: &Entry| {
        entry.index() > index
            && kin(entry, record, records).is_none_or(|held| {
                call_index(entry, &held, &records.catalog) > index && !is_harmless(entry, &held)
            })
    };
    survey_beside((record, *record_state), &is_after_fork, reconciler, cx)
}

/// The same for a member's own, which came before every call to its group.
pub(super) fn survey_own(
    import: (&Record, RecordState),
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Survey, StorageError> {
    survey_beside(import, &|entry| entry.is_of_group, reconciler, cx)
}

fn survey_beside(
    (record, record_state): (&Record, RecordState),
    is_after_fork: &dyn Fn(&Entry) -> bool,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Survey, StorageError> {
    let own = Entry { is_superseded: record_state.is_idle(), ..Entry::new(Serial(0), record, 0) };
    // A live copy outlasts an ended one that had not seen its call.
    let catalog = &reconciler.records.catalog;
    let unseen = reconciler.records.copies_of(record)?.into_iter().find(|(slot, copy)| {
        let (ended, live) = if own.is_idle() { (record, &**copy) } else { (&**copy, record) };
        let is_misjudged = || is_disarmed(&catalog[*slot], copy, &reconciler.records);
        catalog[*slot].is_idle() != own.is_idle()
            && (!ended.may_follow(live) || live.called_at() == ended.called_at() && is_misjudged())
    });
    let is_later = |entry: &Entry| match &unseen {
        _ if entry.index() <= record.lost_after => false,
        Some((slot, _)) if catalog[*slot].serial == entry.serial => own.is_idle(),
        _ if is_after_fork(entry) => true,
        _ => is_later_by_arming(entry, (record, own.is_idle()), &reconciler.records)
            .unwrap_or_else(|| entry.recency() >= own.recency()),
    };
    let mut survey = Survey::of(record, &is_later, reconciler, cx)?;
    let is_abandoned = record_state.is_abandoned
        || survey.ended_by.is_some_and(|by| is_abandoned_by(record, &catalog[by]));
    // Its remainders may have come first, and nothing else connects them with its abandonment.
    if is_abandoned && !survey.is_copy_later {
        let mut parts = BTreeSet::new();
        reconciler.records.find_remainders(record, &mut parts)?;
        parts.retain(|part| {
            let part = &catalog[*part];
            catalog.is_committed(part) && part.timestamp <= record.timestamp && !is_after_fork(part)
        });
        parts.extend(&survey.ends);
        survey.ends = Vec::from_iter(parts);
    }
    Ok(survey)
}

/// Whether a fired record was taken for a [misfiring](crate::misfirings), and no abandonment names it.
fn is_disarmed(entry: &Entry, record: &Record, records: &Records) -> bool {
    let is_abandonment = |entry: &Entry| entry.kind == RecordKind::Abandonment;
    entry.is_abandoned
        && !record.is_remainder
        && record.fuse.as_ref().is_some_and(|fuse| fuse.funding.is_some())
        && record.names().all(|txid| records.named(txid, is_abandonment).next().is_none())
}

/// Whether `entry` came after `import`, if one has fired and the other repeats it or may end it. The arming
/// counts then, since a node that lacked the other call may have fired it at any time.
fn is_later_by_arming(
    entry: &Entry,
    (import, is_idle): (&Record, bool),
    records: &Records,
) -> Option<bool> {
    (entry.was_armed || import.fuse.is_some()).then_some(())?;
    let held = kin(entry, import, records)?;
    // Of two firings of one arming, the one that has ended is the later.
    if entry.is_idle() != is_idle && held.called_at() == import.called_at() && held.is_same(import)
    {
        return Some(entry.is_idle());
    }
    let yields = |fired: &Record, later: &Record| match fired.is_same(later) {
        true => fired.called_at() < later.called_at(),
        false => fired.fuse.iter().any(|fuse| later.may_end_armed(fired, &fuse.awaited)),
    };
    if entry.was_armed && yields(&held, import) {
        return Some(false);
    }
    (import.fuse.is_some() && yields(import, &held)).then_some(true)
}

fn kin(entry: &Entry, record: &Record, records: &Records) -> Option<Arc<Record>> {
    records.get(slot_of_kin(entry, record, &records.catalog)?).ok()
}

/// Where a record is that shares a txid or a coin with `record`.
pub(super) fn slot_of_kin(entry: &Entry, record: &Record, catalog: &Catalog) -> Option<RecordSlot> {
    let mut kin = record.subjects().flat_map(|subject| catalog.find(subject));
    kin.find(|(_, other)| other.serial == entry.serial).map(|(slot, _)| slot)
}

/// The pool has no say: a client may have been told that the record is saved.
///
/// One that `is_parked` is saved even if it is buried here. Its member may keep records for longer, and hands
/// it in until the log has it.
pub(super) fn draft(
    Import { mut body, mut record_state, fork }: Import,
    survey: &Survey,
    is_parked: bool,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<PendingRecord, Stop> {
    let (records, catalog) = (&reconciler.records, &reconciler.records.catalog);
    let stop = |outcome| Err(Reply::Imported(outcome).into());
    if let Some(outcome) = needless(&body.record, survey, catalog) {
        let copy = survey.copy.filter(|copy| !is_parked && catalog[*copy].is_wanted());
        let fork = fork.index_for(body.record.called_at(), cx.clock);
        let mended = copy.map(|copy| mend((&body, fork), copy, reconciler, cx)).transpose()?;
        return mended.flatten().map_or_else(|| stop(outcome), Ok);
    }
    body.record.is_imported = !catalog.is_of_member();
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
    let then = Then::Import { is_settled: state.settled_height().is_some(), parts };
    let mut draft = PendingRecord { body, record_state, relations, then, needs_blocks: false };
    draft.record_state.progress =
        imported_progress(record_state, draft.repeated(reconciler), reconciler);
    Ok(draft)
}

/// Saves a later `copy` again if only `import` has some of its ancestors, or shows that it was right to fire.
fn mend(
    (import, fork): (&Body, u64),
    copy: RecordSlot,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Option<PendingRecord>, StorageError> {
    let (records, held) = (&reconciler.records, reconciler.records.read(copy)?);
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
        (record, confirmed) = (held.record.clone(), held.confirmed_ancestors.decode());
    }
    let is_borne_out = is_made_here(&record, &records.catalog)
        && record.fuse.as_ref().is_some_and(|fuse| fuse.funding.is_some())
        && record.called_at() == import.record.called_at();
    if record.ancestors.len() + confirmed.len() == count && !is_borne_out {
        return Ok(None);
    }
    // Its new index must not make it a call after the fork.
    if is_borne_out || record.fuse.is_none() && records.catalog[copy].index() <= fork {
        (record.after, record.is_imported) = (None, !records.catalog.is_of_member());
    }
    let is_settled = records.catalog[copy].state.settled_height().is_some();
    Ok(Some(PendingRecord {
        body: Body::new(record, EncodedTxs::new(&confirmed)),
        record_state: reconciler.record_state(copy, cx.chain),
        relations: Relations {
            repeats: Some(Handle::of(copy, &records.catalog)),
            ends: Vec::new(),
        },
        then: Then::Import { is_settled, parts: Vec::new() },
        needs_blocks: false,
    }))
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
    keep_witnesses(&mut body.record, &held.record, cx);
    shed_excess(&mut body.record);
    if catalog[copy].is_wanted() && catalog[copy].kind == RecordKind::Package {
        body.record.terms = Terms::Package;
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
