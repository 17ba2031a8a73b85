//! What a bump keeps of the memos of the records, saved or still armed, that it carries on.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::{OutPoint, Tx};

use super::relations::spenders;
use crate::context::Context;
use crate::record::{Fired, Record, RecordKind};
use crate::records::Records;
use crate::supersede::beats_a_member;
use crate::{Claim, Deadline, Memo};

/// In a loop of bumps with fresh coins, each would otherwise read all before it. The latest have what the others said.
const MAX_READ_RIVALS: usize = 64;
const MAX_RIVALS: usize = 4;

/// Gives a call the label and the deadline that it does not say anew, from the most urgent record that it carries on.
/// If it shows a slot's state, it also takes that slot and sequence.
pub(super) fn inherit_memo(
    record: &mut Record,
    earlier: impl Iterator<Item = Arc<Record>>,
    armed: &[Fired],
    cx: &Context<'_>,
) {
    if record.kind() == RecordKind::Abandonment {
        return;
    }
    let earlier = Vec::from_iter(earlier);
    let armed = armed.iter().map(|it| it.record(it.fuse.armed_at, it.fuse.counted_from(&[], 0)));
    let armed = Vec::from_iter(armed.map(Arc::new));
    let claim = earlier.iter().chain(&armed).find_map(|old| claim_shown_by(record, old));
    let (earlier, armed) =
        (earlier.into_iter(), armed.into_iter().filter(|it| takes_stake(record, it)));
    let coins = LazyCell::new(|| record.submitted_txs().flat_map(Tx::outpoints).collect());
    let has_said = |old: &Record| old.memo.is_some() || old.kind() == RecordKind::Ladder;
    let earlier =
        Vec::from_iter(earlier.filter(|old| has_said(old) && carries_on((record, &coins), old)));
    // A bump that is parked, or that adds a coin, has not ended the record that it has inherited from.
    let is_latest = |old: &&Arc<Record>| {
        !earlier.iter().any(|it| it.timestamp > old.timestamp && beats_a_member(it, old))
    };
    let latest = earlier.iter().filter(is_latest).cloned().chain(armed);
    let mut memos = Vec::from_iter(latest.map(|old| (old.due_height(cx), old.label())));
    memos.sort_by_key(|(height, _)| height.unwrap_or(u32::MAX));
    let height = memos.first().and_then(|(height, _)| *height);
    let label = memos.into_iter().find_map(|(_, label)| label);
    let deadline = height.filter(|_| record.kind() != RecordKind::Ladder).map(Deadline::Height);
    let kept = Memo { label, deadline, claim, fee_sat: None };
    if kept != Memo::default() {
        record.memo = record.memo.as_deref().cloned().unwrap_or_default().over(&kept).shared();
    }
}

/// The latest of its account's open records that a call double-spends.
pub(super) fn rivals_of(record: &Record, records: &Records) -> Vec<Arc<Record>> {
    let coins = record.package(0).flat_map(Tx::outpoints);
    let found = coins.flat_map(|coin| spenders(coin, &records.catalog));
    let open = found.filter(|(_, it)| it.is_open() && it.submitter == record.submitter);
    let slots = BTreeSet::from_iter(open.map(|(slot, it)| (Reverse(it.timestamp), slot)));
    let read =
        slots.into_iter().take(MAX_READ_RIVALS).filter_map(|(_, slot)| records.get(slot).ok());
    read.filter(|old| beats_a_member(record, old)).take(MAX_RIVALS).collect()
}

/// Those of an arming's transactions that spend its `funding`. The others may only pay their fees.
pub(crate) fn closes_of<'a>(
    txs: impl Iterator<Item = &'a Tx>,
    funding: Option<OutPoint>,
) -> impl Iterator<Item = &'a Tx> {
    txs.filter(move |tx| tx.outpoints().any(|coin| Some(coin) == funding))
}

/// The slot of `old`, if a call has its state. Without a funding to tell that by, the call must be its bump.
fn claim_shown_by(record: &Record, old: &Record) -> Option<Claim> {
    let claim = old.memo.as_ref()?.claim.as_ref()?;
    let has = |tx: &Tx| record.find(&tx.txid()).is_some();
    let funding = old.fuse.as_ref().and_then(|fuse| fuse.funding);
    let mut closes = closes_of(old.submitted_txs(), funding).peekable();
    let shows = match closes.peek() {
        Some(_) => closes.any(has),
        None => old.members.iter().any(has) && beats_a_member(record, old),
    };
    shows.then(|| claim.clone())
}

/// A call that only takes a record's fee coin does another job.
fn carries_on((record, coins): (&Record, &BTreeSet<OutPoint>), old: &Record) -> bool {
    // A claim that swaps its fee coin still begins with the same input, and pays to the same place.
    let is_alike = |one: &Tx, other: &Tx| {
        one.outpoints().next() == other.outpoints().next()
            && one.output(0).map(|it| it.script) == other.output(0).map(|it| it.script)
    };
    old.names().any(|txid| record.names().any(|own| own == txid))
        || old.package(0).flat_map(Tx::outpoints).all(|coin| coins.contains(&coin))
        || old.package(0).any(|tx| record.submitted_txs().any(|own| is_alike(own, tx)))
        || takes_stake(record, old)
}

fn takes_stake(record: &Record, old: &Record) -> bool {
    old.fuse.as_ref().is_some_and(|fuse| record.may_end_armed(old, &fuse.awaited))
}
