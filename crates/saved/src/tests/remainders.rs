//! A bump, or a conflict in the chain, ends only the transactions that it beats.

mod survivors;

use ferro_pool::Reason;

use super::calls::lone;
use super::*;
use crate::LadderSubmission;
use crate::PackageState::{Conflicted, Pooled, Waiting};
use crate::Submitter;

/// A parent, the child that pays for it, and a claim of one of its outputs.
fn family() -> [Tx; 3] {
    let parent = spend(&[coin(0)], 1_000).outputs(2).anchor().build();
    let claim = spend(&[Utxo::of(&parent, 1)], 3_000).build();
    [parent.clone(), child(&parent, 2_000), claim]
}

fn child(parent: &Tx, fee_sat: u64) -> Tx {
    spend(&[Utxo::anchor_of(parent), coin(1)], fee_sat).build()
}

impl Rig {
    pub(super) fn restart_and_settle(&mut self) {
        self.restart();
        self.settle();
    }

    pub(super) fn submit_as_stranger(&mut self, txs: &[&Tx]) -> Result<Accepted, Refusal> {
        let txs = txs.iter().copied().cloned().collect();
        let request = Request::Submit(Submission { txs, max_feerate: None, by_courier: false });
        let sequence = Sequence { submitter: Submitter::STRANGER, ..Sequence::default() };
        let id = self.call_in(sequence, request);
        match self.reply(id) {
            Reply::Judged(verdict) => verdict,
            Reply::Unsaved => Err(Refusal::new(ferro_pool::Reason::StorageFailed, "only sent")),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_sibling_is_on_disk_when_the_bump_is_acknowledged() {
    let (mut rig, [parent, old, claim]) = (Rig::new(Limits::default()), family());
    rig.submit(&[&parent, &old, &claim]).unwrap();
    let call = rig.send(&[&parent, &child(&parent, 5_000)]);
    rig.verdict(call).unwrap();
    rig.restart_and_settle();
    assert_eq!([&old, &claim].map(|tx| rig.state(tx)), [None, Some(Pooled)]);
}

#[test]
fn two_calls_at_once_each_end_their_own_part() {
    let [parent, old, claim] = family();
    let (bump, dearer_claim) =
        (child(&parent, 5_000), spend(&[Utxo::of(&parent, 1)], 9_000).build());
    for ending in [Request::Abandon(claim.txid()), lone(&dearer_claim)] {
        let mut rig = Rig::new(Limits::default());
        rig.submit(&[&parent, &old, &claim]).unwrap();
        rig.send(&[&bump]);
        rig.call(ending);
        rig.settle();
        rig.restart_and_settle();
        assert_eq!([&old, &claim, &bump].map(|tx| rig.state(tx)), [None, None, Some(Pooled)]);
    }
}

#[test]
fn a_replaced_parent_is_never_offered_and_its_ladder_sleeps_until_it_confirms() {
    let (mut rig, [parent, ..]) = (Rig::new(Limits::default()), family());
    let rungs = [2_000, 90_000].map(|fee_sat| child(&parent, fee_sat));
    let (parents, children) = (vec![parent.clone()], rungs.to_vec());
    rig.call(Request::Ladder(LadderSubmission {
        parents,
        children,
        deadline_height: 4,
        rung_is_goal: true,
    }));
    rig.settle();
    let rival = spend(&[coin(0)], 9_000).build();
    rig.submit(&[&rival]).unwrap();
    (0..3).for_each(|_| rig.mine(&[]));
    assert_eq!([&parent, &rival].map(|tx| rig.state(tx)), [None, Some(Pooled)]);

    rig.call(Request::Abandon(rival.txid()));
    rig.settle();
    rig.restart_and_settle();
    let status = rig.status(rungs[0].txid()).unwrap();
    assert_eq!((status.state, status.refusal.unwrap().reason), (Waiting, Reason::MissingInputs));
    assert_eq!(rig.pool.len(), 0);
    rig.mine(&[&parent]);
    assert!(rig.pool.contains(&rungs[1].txid()), "its deadline is near");
}

#[test]
fn a_conflict_of_one_child_stops_neither_its_parent_nor_its_sibling() {
    let (mut rig, [parent, old, claim]) = (Rig::new(Limits::default()), family());
    rig.submit(&[&parent, &old, &claim]).unwrap();
    rig.mine(&[&spend(&[coin(1)], 0).build()]);
    rig.restart_and_settle();
    assert_eq!(rig.state(&old), Some(Conflicted));
    assert!(rig.pool.contains(&parent.txid()) && rig.pool.contains(&claim.txid()));
    assert_eq!(rig.saved.stats().pooled, 1, "a second look makes no second record");

    rig.call(Request::Abandon(old.txid()));
    rig.settle();
    rig.restart_and_settle();
    assert_eq!(rig.pool.len(), 0, "the package is abandoned whole");
}

#[test]
fn a_parent_does_not_wait_for_a_child_that_nobody_pays_for_any_more() {
    let (mut rig, parent) =
        (Rig::new(Limits::default()), spend(&[coin(0)], 1_000).outputs(2).build());
    let free = spend(&[Utxo::of(&parent, 0)], 0).outputs(2).build();
    let payer = spend(&[Utxo::of(&free, 0), coin(1)], 5_000).build();
    rig.submit(&[&parent, &free, &payer]).unwrap();
    rig.mine(&[&spend(&[coin(1)], 0).build()]);
    rig.restart_and_settle();
    assert!(rig.pool.contains(&parent.txid()) && !rig.pool.contains(&free.txid()));
}

#[test]
fn a_repeat_keeps_the_ancestors_that_have_confirmed_since() {
    let (mut rig, parent) =
        (Rig::new(Limits::default()), spend(&[coin(0)], 50_000).pad(40_000).build());
    let child = spend(&[Utxo::of(&parent, 0)], 1_000).build();
    assert!(rig.relay(&[&parent]));
    rig.submit(&[&child]).unwrap();
    rig.mine(&[&parent]);
    rig.submit(&[&child]).unwrap();
    rig.chain = MemoryView::new();
    rig.restart_and_settle();
    assert_eq!(rig.state(&child), Some(Pooled));
}

#[test]
fn a_cheaper_child_is_refused_before_the_saved_one_is_pooled_again() {
    let (mut rig, [parent, saved, _]) = (Rig::new(Limits::default()), family());
    rig.submit(&[&parent, &saved]).unwrap();
    rig.restart();
    let refusal = rig.submit(&[&parent, &child(&parent, 1_500)]).unwrap_err();
    assert_eq!((refusal.reason, refusal.conflicts), (Reason::InsufficientFee, vec![saved.txid()]));
}

#[test]
fn imports_leave_the_same_records_in_either_order() {
    let [parent, old, claim] = family();
    let (mut home, bump) = (Rig::new(Limits::default()), child(&parent, 5_000));
    home.submit(&[&parent, &old, &claim]).unwrap();
    let earlier = home.exports().remove(0);
    home.submit(&[&parent, &bump]).unwrap();
    let has_bump =
        |bytes: &Vec<u8>| bytes.windows(bump.bytes().len()).any(|window| window == bump.bytes());
    let later = home.exports().into_iter().find(has_bump).unwrap();
    for order in [[&earlier, &later], [&later, &earlier]] {
        let mut copy = Rig::new(Limits::default());
        order.iter().for_each(|export| _ = copy.import(export));
        copy.settle();
        assert_eq!((copy.state(&claim), copy.summary()), (Some(Pooled), home.summary()));
    }
}

#[test]
fn a_stranger_changes_no_record_of_a_wallet() {
    let (mut rig, [parent, own, _]) = (Rig::new(Limits::default()), family());
    rig.submit(&[&parent, &own]).unwrap();
    let (before, events) = (rig.status(own.txid()).unwrap(), rig.events.len());
    rig.submit_as_stranger(&[&parent, &own]).unwrap();
    assert_eq!((rig.status(own.txid()).unwrap(), rig.events.len()), (before, events));

    let rival = child(&parent, 5_000);
    rig.submit_as_stranger(&[&rival]).unwrap();
    rig.restart_and_settle();
    assert_eq!([&own, &rival].map(|tx| rig.state(tx)), [Some(Waiting), Some(Pooled)]);
    assert!(
        rig.saved
            .reconciler
            .records
            .catalog
            .candidates(ferro_pool::blockers::Subject::Tx(rival.txid()))
            .any(|(_, entry)| entry.is_open() && entry.kind.is_by_courier()),
        "it goes by courier"
    );
}

#[test]
fn strangers_fill_only_their_own_quota() {
    let mut rig = Rig::new(Limits::default());
    (rig.settings.quota_bytes, rig.settings.stranger_quota_bytes) = (2_000, 4_000);
    rig.restart();
    let payment = |index, fee_sat| spend(&[coin(index)], fee_sat).build();
    let saved = (0..).take_while(|index| rig.submit_as_stranger(&[&payment(*index, 500)]).is_ok());
    assert!((10..20).contains(&saved.count()));
    // Each is larger than the last by about one record.
    let bump = |nth: usize| spend(&[coin(0)], nth as u64 * 10_000).witness_pad(nth * 250).build();
    let bumps = (1..10).take_while(|nth| rig.submit_as_stranger(&[&bump(*nth)]).is_ok());
    assert!((2..7).contains(&bumps.count()), "bumps have a quarter more");
    assert_eq!(rig.saved.stats().open_bytes, 0);
    rig.submit(&[&payment(50, 500)]).unwrap();
}

#[test]
fn a_parent_that_is_saved_again_is_beaten_no_more() {
    for repeats_child in [true, false] {
        let mut rig = Rig::new(Limits::default());
        let [parent, bump] = [1_000, 90_000].map(|fee_sat| spend(&[coin(0)], fee_sat).build());
        let child = spend(&[Utxo::of(&parent, 0)], 20_000).build();
        rig.submit(&[&parent, &child]).unwrap();
        rig.submit(&[&bump]).unwrap();
        rig.answer(Request::Abandon(bump.txid()));
        rig.restart_and_settle();
        assert!(!rig.pool.contains(&parent.txid()));
        rig.submit(&[&parent]).unwrap();
        if repeats_child {
            rig.submit(&[&child]).unwrap();
        }
        rig.restart();
        assert!(rig.relay(&[&spend(&[coin(0)], 3_000).build()]));
        rig.settle();
        assert_eq!(rig.state(&child), Some(Pooled), "it pays for its parent");
    }
}

#[test]
fn a_bump_ends_the_remainder_of_an_undone_conflict() {
    let [parent, old, claim] = family();
    for new_parent in [spend(&[coin(0)], 9_000).anchor().build(), parent.clone()] {
        let mut rig = Rig::new(Limits::default());
        rig.submit(&[&parent, &old, &claim]).unwrap();
        rig.mine(&[&spend(&[coin(1)], 0).build()]);
        rig.reorganize(1, &[vec![], vec![]]);
        rig.settle();
        let bump = child(&new_parent, 20_000);
        rig.submit(&[&new_parent, &bump]).unwrap();
        rig.answer(Request::Abandon(bump.txid()));
        rig.restart_and_settle();
        let is_unbeaten = new_parent == parent;
        assert_eq!([&parent, &claim].map(|tx| rig.pool.contains(&tx.txid())), [is_unbeaten; 2]);
    }
}
