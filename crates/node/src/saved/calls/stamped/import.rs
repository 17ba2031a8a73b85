//! The first step of an import: what the record comes to beside those that are here.

use std::cmp::Reverse;

use super::search::{Caller, relations_of};
use super::stamping::relate;
use crate::Reply;
use crate::saved::calls::draft::{
    Draft, Stop, Then, imported_progress, keep_ancestors, settled_state,
};
use crate::saved::calls::request::ImportOutcome;
use crate::saved::catalog::RecordSlot;
use crate::saved::context::Context;
use crate::saved::disk::format::{Body, Note};
use crate::saved::limits::shed_excess;
use crate::saved::order::Order;
use crate::saved::reconciler::Reconciler;
use crate::saved::record::{Record, RecordKind, Terms};
use crate::saved::transfer::Import;

pub(in crate::saved::calls) fn draft(
    Import { mut body, mut note, is_awaited }: Import,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Draft, Stop> {
    // Another node's word ends nothing. Its bump may be on one disk, and then be lost.
    let is_marked = std::mem::take(&mut note.is_superseded);
    if is_awaited {
        relate(&mut body.record, Caller::Gateway, reconciler, cx)?;
    }
    if let Some((slot, held)) = reconciler.records.repeat_of(&body.record)? {
        merge(&mut body, &mut note, (slot, &held), reconciler, cx)?;
    }
    let (relations, _) = relations_of(&body.record, None, reconciler, cx)?;
    note.is_abandoned |= relations.is_abandoned;
    note.is_superseded |= relations.is_superseded;
    let state = settled_state(&body.record, &note, cx);
    let catalog = &reconciler.records.catalog;
    let changes_others = relations.repeats.is_some() || !relations.ends.is_empty();
    // But it is reason not to take a record that would be live for lack of that bump.
    let is_unwanted = is_marked && !note.is_idle()
        || catalog.would_be_buried(body.record.kind(), state, cx.agreed_height);
    if !changes_others && is_unwanted {
        return Err(Reply::Imported(ImportOutcome::Buried).into());
    }
    let then = Then::Import { is_settled: state.settled_height().is_some() };
    let mut draft = Draft { body, note, relations, then, needs_blocks: false };
    draft.note.progress = imported_progress(note, draft.repeated(reconciler), reconciler);
    Ok(draft)
}

/// Makes one record of an import and the copy that is `held` here. Stops if that is no change.
fn merge(
    body: &mut Body,
    note: &mut Note,
    (slot, held): (RecordSlot, &Record),
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<(), Stop> {
    let entry = &reconciler.records.catalog[slot];
    // Once two unrelated calls are one record, nothing that has seen only one of them can end either.
    let mut is_superseded = false;
    if !held.order.has_seen(&body.record.order) && !body.record.order.has_seen(&held.order) {
        let (relations, _) = relations_of(&body.record, None, reconciler, cx)?;
        note.is_abandoned |= relations.is_abandoned;
        is_superseded = relations.is_superseded;
    }
    let mut copies = [(held, entry.is_abandoned), (&body.record, note.is_abandoned)];
    let (order, is_abandoned) = Order::merge(copies.map(|(it, flag)| (&it.order, flag)));
    let is_stale = held.order.has_seen(&body.record.order);
    let own_rank = (Reverse((entry.is_abandoned, entry.is_superseded)), held.stamp);
    let rank = (Reverse((note.is_abandoned, is_superseded)), body.record.stamp);
    let is_newer = !is_stale && (body.record.order.has_seen(&held.order) || rank > own_rank);
    copies.swap(0, usize::from(is_newer));
    // A package stays in the courier's hands, unless it was abandoned before it became a payment.
    let [(newer, _), (older, was_abandoned)] = copies;
    let is_package = newer.kind() == RecordKind::Package
        || older.kind() == RecordKind::Package
            && (!was_abandoned || older.order.has_seen(&newer.order));
    let stamp = newer.stamp.max(older.stamp);

    let is_same_order = order == held.order || is_abandoned && order.marks().eq(held.order.marks());
    let was = (held.stamp, entry.is_abandoned, held.kind() == RecordKind::Package);
    if is_same_order && (stamp, is_abandoned, is_package) == was {
        let outcome =
            if entry.is_hidden() { ImportOutcome::Superseded } else { ImportOutcome::Known };
        return Err(Reply::Imported(outcome).into());
    }
    if is_newer {
        // Its node may not have seen the reorganization that gave this one its ancestors.
        let own = reconciler.records.read(slot)?;
        keep_ancestors(body, &own);
        keep_witnesses(&mut body.record, &own.record, cx);
        shed_excess(&mut body.record);
    } else {
        *body = reconciler.records.read(slot)?;
        note.progress = reconciler.ladders.get(slot).map(|it| it.progress).unwrap_or_default();
    }
    (body.record.order, body.record.stamp) = (order, stamp);
    if is_package {
        body.record.terms = Terms::Package;
    }
    (note.is_abandoned, note.is_superseded) = (is_abandoned, is_stale && entry.is_superseded);
    Ok(())
}

/// Gives an import the witnesses of `own` that are known to be valid. A forged one in their place would
/// keep the package out for good.
fn keep_witnesses(import: &mut Record, own: &Record, cx: &Context<'_>) {
    let txs = Vec::from_iter(own.all_txs().cloned());
    let proven = if own.is_verified { txs } else { cx.pool.sendable(&txs, false, cx.chain) };
    import.take_witnesses(&proven);
    import.is_verified = own.is_verified && import.all_txs().all(|tx| proven.contains(tx));
}
