//! Rivals that other nodes hold, and that come back along the express path.
//!
//! Without a courier no builder's refusal reaches a ladder, and a pin that this pool refuses never
//! displaces it. So the pin itself is the evidence. Nobody's word is taken for anything: it must be
//! valid, and the ladder climbs only as far as it takes to replace it. Whoever can make such a rival
//! could have raised the ladder as far by sending one to this pool.

use std::sync::Arc;

use ferro_chain::{AcceptAllVerifier, Txid};
use ferro_pool::blockers::Subject;
use ferro_pool::{Options, Pool};
use ferro_relay::connected_parts;
use ferro_wire::gossip::Package;

use super::catalog::RecordSlot;
use super::context::Context;
use super::fate::Outlook;
use super::reconciler::{Checked, MAX_CHECKS, Reconciler};

/// Has the ladders that show `loser` outbid `rival`. If its signatures have to be verified first, this
/// is called again.
pub(super) fn answer(
    reconciler: &mut Reconciler,
    loser: Txid,
    rival: Package,
    cx: &mut Context<'_>,
) {
    let holders = reconciler.records.catalog.find(Subject::Tx(loser));
    let open = holders.filter(|(_, entry)| entry.is_open()).map(|(slot, _)| slot);
    let can_climb =
        |slot: &RecordSlot| reconciler.ladders.get(*slot).is_some_and(|it| !it.is_on_top());
    let slots: Vec<RecordSlot> = open.filter(can_climb).collect();
    if slots.is_empty() || rival.is_empty() {
        return;
    }
    // Nobody verifies the witness that was sent for a pooled member, and a light one would raise the rival.
    let rival: Package = rival.iter().map(|tx| cx.pool.twin_of(tx).unwrap_or(tx).clone()).collect();
    // A pool that holds nothing but the rival stands in for the one that refused.
    let mut elsewhere = Pool::new(cx.pool.limits().clone(), Arc::new(AcceptAllVerifier), 0);
    let unchecked = Options { skip_signatures: true, ..Options::default() };
    for part in connected_parts(&rival) {
        if elsewhere.submit(&part, cx.chain, unchecked).is_err() {
            return;
        }
        // With a quote, signatures are checked before fees.
        let verdict = cx.pool.test(&part, cx.chain, Options { quote: true, ..Options::default() });
        if let Some(refusal) = verdict.err().filter(|it| !it.reason.is_fee()) {
            let check = cx.pool.signature_check_for(&refusal, &part, cx.chain);
            // Imports can keep all their places for minutes, so rivals have as many again.
            if let Some(check) = check.filter(|_| reconciler.checks.len() < 2 * MAX_CHECKS) {
                reconciler.checks.push(check, Checked::Rival(loser, rival));
            }
            return;
        }
    }
    slots.into_iter().for_each(|slot| outbid(reconciler, slot, &mut elsewhere, cx));
}

/// Raises a ladder to the cheapest rung that `elsewhere` would take. A rival that no rung can replace
/// is ignored, since climbing would only cost more once it is gone.
fn outbid(reconciler: &mut Reconciler, slot: RecordSlot, elsewhere: &mut Pool, cx: &Context<'_>) {
    let (Some(mut climb), Ok(record)) =
        (reconciler.ladders.get(slot), reconciler.records.get(slot))
    else {
        return;
    };
    let outlook = Outlook::of(&record, cx.pool, cx.chain);
    let unchecked = Options { skip_signatures: true, ..Options::default() };
    let gets_in = |rung: &usize| {
        let rung = &outlook.rungs[*rung];
        let is_taken = |part: &Vec<_>| elsewhere.test(part, cx.chain, unchecked).is_ok();
        rung.is_open() && connected_parts(&rung.unconfirmed).iter().all(is_taken)
    };
    let rung = (climb.shown()..climb.rung_count()).find(gets_in);
    let Some(rung) = rung.filter(|rung| *rung > climb.least()) else { return };
    if elsewhere.contains(&record.rungs()[rung].child.txid()) {
        climb.follow_copy(rung as u8, cx);
    } else {
        climb.outbid(rung as u8, cx);
    }
    reconciler.set_climb(slot, climb, None, cx.chain);
    reconciler.make_due(slot);
}
