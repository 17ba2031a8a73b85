//! A bump must beat the saved records that it would end, whether or not they are pooled yet.
//!
//! After a start or a reorganization, and on a group's new leader, the pool lacks them for a moment. It
//! would then take a cheaper package than the one that is saved.

use ferro_chain::Tx;
use ferro_pool::{Reason, Refusal};

use super::relations::{live_rivals, spenders, value_now};
use super::request::Request;
use crate::catalog::{Entry, RecordSlot, State};
use crate::context::Context;
use crate::reconciler::Reconciler;
use crate::record::{Record, Submitter, Terms};
use crate::supersede::margin_sat;
use crate::{StorageError, Timestamp};

/// Each costs a read of the disk, and a loop of bumps with fresh coins leaves thousands.
const MAX_RIVALS: usize = 16;

/// Offers the pool those records now, so that its verdict on the call is the usual one. Returns a refusal
/// if a dearer one is still out, and only because this node cannot pool it for now.
pub(super) fn offer_rivals(
    request: &Request,
    submitter: Submitter,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Result<Option<Refusal>, StorageError> {
    let catalog = &reconciler.records.catalog;
    let (members, children): (&[Tx], &[Tx]) = match request {
        Request::Submit(submission) => (&submission.txs, &[]),
        Request::Ladder(ladder) => (&ladder.parents, &ladder.children),
        Request::Abandon(_) | Request::Import(_) => return Ok(None),
    };
    let stats = catalog.stats();
    let mut coins = members.iter().chain(children).flat_map(Tx::outpoints);
    if stats.unjudged == 0 && stats.conflicted == 0 && (cx.log.is_none() || stats.waiting == 0)
        || coins.all(|coin| spenders(coin, catalog).next().is_none())
    {
        return Ok(None);
    }
    let terms = Terms::of_children(children, 0);
    let bump = Record { submitter, ..Record::new(Timestamp::default(), terms, members.into()) };
    let rivals = live_rivals(&bump, catalog);
    let late = rivals.iter().filter(|slot| is_late(&catalog[**slot], cx));
    let conflicted = rivals.iter().filter(|slot| may_have_revived(&catalog[**slot]));
    let mut refusal = None;
    for slot in Vec::from_iter(late.chain(conflicted).copied().take(MAX_RIVALS)) {
        // The reconciliation of one record can end another.
        if reconciler.records.catalog.get(slot).is_none() {
            continue;
        }
        refusal = refusal.or(offer_rival(&bump, slot, reconciler, cx)?);
    }
    Ok(refusal)
}

fn offer_rival(
    bump: &Record,
    slot: RecordSlot,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Result<Option<Refusal>, StorageError> {
    let (rival, rung) = (reconciler.records.get(slot)?, reconciler.ladders.shown(slot));
    let Some(margin_sat) = margin_sat(bump, (&rival, rung), |coin| value_now(coin, reconciler, cx))
    else {
        return Ok(None);
    };
    reconciler.reconcile(slot, rival.clone(), false, cx);
    let is_only_late = reconciler.records.catalog.get(slot).is_some_and(|entry| is_late(entry, cx));
    Ok((margin_sat <= 0 && is_only_late).then(|| {
        let txid = rival.txids(rung).last().expect("a package has a member");
        let detail = format!("the saved package of {txid} pays {} sat more", -margin_sat);
        Refusal { conflicts: vec![txid], ..Refusal::new(Reason::InsufficientFee, detail) }
    }))
}

/// Whether a record has yet to be offered, or its signatures are being verified. In a group, one that
/// this pool has no room for counts too, since another member's may.
fn is_late(entry: &Entry, cx: &Context<'_>) -> bool {
    entry.is_open() && (entry.state == State::Unjudged || entry.is_under_floor && cx.log.is_some())
}

/// Only a reconciliation tells whether the block that conflicted a record has just been undone.
fn may_have_revived(entry: &Entry) -> bool {
    entry.is_wanted() && matches!(entry.state, State::Conflicted { .. })
}
