//! One story for each rule.

use ferro_pool::Reason;

use super::*;
use crate::PackageState::{Confirmed, Conflicted, Pooled, Waiting};
use crate::{AbandonError, EventKind};

fn rig() -> Rig {
    Rig::new(Limits::default())
}

#[test]
fn a_cycled_rescue_comes_back_and_says_so() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    let (_, rival) = rescue(11_000, 2);
    assert!(rig.relay(&[&rival]));
    rig.settle();
    let refusal = rig.status(child.txid()).unwrap().refusal.unwrap();
    assert_eq!(refusal.conflicts, [rival.txid()]);
    assert_eq!(refusal.shortfall_sat, Some(1_000 + u64::from(child.size())));

    assert!(rig.relay(&[&spend(&[coin(2)], 12_000).build()]));
    rig.run_for(Duration::ZERO);
    assert_eq!(rig.state(&child), Some(Pooled));
    assert_eq!(rig.story(), ["saved", "displaced", "waiting", "restored"]);
    assert_eq!(rig.events[1].kind, EventKind::Displaced { txid: child.txid(), by: vec![rival] });
}

#[test]
fn a_return_that_a_status_has_shown_is_told_although_a_block_comes_first() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    assert!(rig.relay(&[&rescue(11_000, 2).1]) && rig.relay(&[&spend(&[coin(2)], 12_000).build()]));
    assert!(rig.relay(&[&parent, &child]));
    assert_eq!(rig.state(&child), Some(Pooled));
    rig.mine(&[&parent, &child]);
    assert_eq!(rig.story(), ["saved", "displaced", "restored", "confirmed"]);
}

#[test]
fn a_bump_loop_costs_few_offers_and_its_end_is_noticed() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    for bump in 1..=500 {
        assert!(rig.relay(&[&rescue(10_000 + 300 * bump, 2).1]));
        rig.run_for(Duration::from_millis(2));
    }
    let (_, entry) = rig.saved.reconciler.records.catalog.range(0..1).next().unwrap();
    assert!(entry.vain_wakings <= 15);
    assert!(rig.relay(&[&spend(&[coin(2)], 500_000).build()]));
    rig.run_for(Duration::from_millis(100));
    assert_eq!(rig.state(&child), Some(Pooled));
}

#[test]
fn a_failed_write_changes_nothing() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    rig.is_disk_full = true;
    let (_, bump) = rescue(20_000, 1);
    assert_eq!(rig.submit(&[&bump]).unwrap_err().reason, Reason::StorageFailed);
    let abandon = rig.call(Request::Abandon(child.txid()));
    rig.sync();
    assert!(matches!(rig.replies[&abandon], Reply::Abandoned(Err(AbandonError::Storage(_)))));
    assert_eq!((rig.state(&child), rig.state(&bump)), (Some(Pooled), None));
    let repeat = rig.submit(&[&child, &parent]).unwrap_err();
    assert_eq!(repeat.reason, Reason::StorageFailed, "even a repeat saves its stamp");
    assert_eq!(rig.state(&child), Some(Pooled));
}

#[test]
fn a_package_that_loses_during_its_write_leaves_the_disk_before_the_reply() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    let call = rig.send(&[&parent, &child]);
    assert!(rig.pool.is_empty() && rig.relay(&[&parent, &rescue(50_000, 2).1]));
    assert_eq!(rig.verdict(call).unwrap_err().reason, Reason::InsufficientFee);
    assert!(rig.is_disk_empty());
}

#[test]
fn a_package_that_is_still_on_the_disk_is_not_said_to_be_refused() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    let finish_write = |rig: &mut Rig, result| {
        let id = rig.writes.pop_front().unwrap().id;
        rig.with(|saved, cx| saved.handle_written(id, result, cx));
    };
    let call = rig.send(&[&parent, &child]);
    finish_write(&mut rig, Err(StorageError::InDoubt("stuck".into())));
    assert!(matches!(rig.replies[&call], Reply::InDoubt(_)) && rig.pool.is_empty());

    let call = rig.send(&[&parent, &child]);
    assert!(rig.relay(&[&parent, &rescue(50_000, 2).1]));
    rig.disk.apply(rig.writes[0].changes.clone());
    finish_write(&mut rig, Ok(()));
    rig.is_disk_full = true;
    rig.settle();
    assert!(matches!(rig.replies[&call], Reply::InDoubt(_)) && !rig.is_disk_empty());
    assert_eq!(rig.submit(&[&rescue(90_000, 3).1]).unwrap_err().reason, Reason::StorageFailed);
    rig.is_disk_full = false;
    rig.settle();
    assert!(rig.is_disk_empty());
}

#[test]
fn pipelined_calls_take_effect_in_order() {
    let mut rig = rig();
    let parent = spend(&[coin(0)], 1_000).build();
    let [child, cheap, bump] = [2_000, 1_000, 9_000].map(|fee| spend(&[Utxo::of(&parent, 0)], fee));
    let txs = [parent, child.build(), cheap.build(), bump.build(), spend(&[coin(1)], 500).build()];
    let calls = txs.each_ref().map(|tx| rig.send(&[tx]));
    assert_eq!(rig.writes.len(), 2, "the stranger does not wait");
    assert_eq!(calls.map(|call| rig.verdict(call).is_ok()), [true, true, false, true, true]);
    assert_eq!(rig.state(&txs[1]), None, "the bump superseded it");
}

#[test]
fn only_a_bump_without_new_coins_ends_a_record() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    let (other_coin, same_coin) = (rescue(20_000, 2).1, rescue(30_000, 1).1);
    rig.submit(&[&other_coin]).unwrap();
    assert_eq!(rig.state(&child), Some(Waiting));
    rig.submit(&[&parent, &same_coin]).unwrap();
    rig.restart();
    assert_eq!((rig.state(&child), rig.state(&other_coin)), (None, Some(Waiting)));
}

#[test]
fn a_bump_ends_a_conflicted_record_and_takes_its_place_after_a_reorganization() {
    let (mut rig, old) = (rig(), spend(&[coin(1), coin(2)], 1_000).build());
    rig.submit(&[&old]).unwrap();
    rig.mine(&[&spend(&[coin(2)], 500).build()]);
    assert_eq!(rig.state(&old), Some(Conflicted));
    let bump = spend(&[coin(1)], 2_000).build();
    rig.submit(&[&bump]).unwrap();
    rig.reorganize(1, &[vec![], vec![]]);
    rig.restart();
    rig.settle();
    assert_eq!((rig.state(&old), rig.state(&bump)), (None, Some(Pooled)));
}

#[test]
fn a_bump_ends_a_record_whose_parent_has_just_left_the_chain() {
    let (mut rig, parent) = (rig(), spend(&[coin(1)], 1_000).outputs(2).build());
    rig.mine(&[&parent]);
    let coins = [Utxo::of(&parent, 0), Utxo::of(&parent, 1)];
    let (old, bump) = (spend(&coins, 1_000).build(), spend(&coins[..1], 2_000).build());
    rig.submit(&[&old]).unwrap();
    rig.reorganize(1, &[vec![], vec![]]);
    rig.submit(&[&bump]).unwrap();
    assert_eq!((rig.state(&old), rig.state(&bump)), (None, Some(Pooled)));
}

#[test]
fn a_package_from_a_peer_is_saved_with_its_ancestors_and_a_good_witness() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    assert!(rig.relay(&[&parent, &child]));
    let forged = spend(&[Utxo::anchor_of(&parent), coin(1)], 10_000).version(3).bad_signature();
    rig.submit(&[&forged.build()]).unwrap();
    rig.restart();
    rig.settle();
    assert!(rig.pool.contains(&parent.txid()) && rig.pool.contains(&child.txid()));
}

#[test]
fn a_record_ends_144_blocks_after_its_conflict_even_across_restarts() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    rig.mine(&[&spend(&[coin(0)], 0).build()]);
    for _ in 0..144 {
        assert_eq!(rig.state(&child), Some(Conflicted));
        rig.restart();
        rig.mine(&[]);
    }
    assert!(rig.state(&child).is_none() && rig.is_disk_empty());
}

#[test]
fn the_144_blocks_do_not_count_from_a_conflict_that_was_undone_just_before_a_restart() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    let rival = spend(&[coin(0)], 0).build();
    rig.mine(&[&rival]);
    rig.reorganize(1, &[vec![], vec![]]);
    rig.restart();
    rig.reorganize(0, &[vec![], vec![rival]]);
    for _ in 0..144 {
        assert_eq!(rig.state(&child), Some(Conflicted));
        rig.mine(&[]);
    }
    assert!(rig.state(&child).is_none() && rig.is_disk_empty());
}

#[test]
fn a_record_can_confirm_while_it_is_being_abandoned() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    let abandon = rig.call(Request::Abandon(child.txid()));
    rig.reorganize(0, &[vec![parent.clone(), child.clone()]]);
    while rig.timeout() <= rig.now {
        rig.with(Saved::handle_timeout);
    }
    assert_eq!(rig.state(&parent), Some(Confirmed));
    rig.sync();
    assert!(matches!(rig.replies[&abandon], Reply::Abandoned(Ok(()))));
    assert!(rig.state(&parent).is_none());
    (0..144).for_each(|_| rig.mine(&[]));
    assert!(rig.is_disk_empty());
}

#[test]
fn an_ancestor_that_a_reorganization_undoes_is_saved_too() {
    let mut rig = rig();
    let parent = spend(&[coin(0)], 1_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 1_000).build();
    rig.mine(&[&parent]);
    rig.submit(&[&child]).unwrap();
    rig.reorganize(1, &[vec![spend(&[coin(0)], 0).build()], vec![]]);
    rig.settle();
    rig.restart();
    assert_eq!(rig.state(&child), Some(Conflicted));
    rig.reorganize(2, &[vec![], vec![], vec![]]);
    rig.settle();
    assert_eq!(rig.state(&child), Some(Pooled));
}

#[test]
fn an_ancestor_that_was_undone_unseen_is_saved_when_a_peer_brings_it() {
    let mut rig = rig();
    let parent = spend(&[coin(0)], 1_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 1_000).build();
    rig.mine(&[&parent]);
    // Too deep to be saved with the child.
    (0..6).for_each(|_| rig.mine(&[]));
    rig.submit(&[&child]).unwrap();
    rig.chain = MemoryView::new();
    rig.restart();
    rig.mine(&[]);
    assert!(rig.relay(&[&parent]));
    rig.settle();
    rig.restart();
    rig.mine(&[&spend(&[coin(0)], 0).build()]);
    assert_eq!(rig.state(&child), Some(Conflicted));
}

#[test]
fn ancestors_that_were_undone_while_the_chain_was_lost_are_conflicted_or_come_back() {
    let grandparent = spend(&[coin(0)], 1_000).build();
    let parent = spend(&[Utxo::of(&grandparent, 0)], 1_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 1_000).build();
    for (new_block, expected) in
        [(vec![spend(&[coin(0)], 0).build()], Conflicted), (vec![], Pooled)]
    {
        let mut rig = rig();
        rig.reorganize(0, &[vec![grandparent.clone()], vec![parent.clone()]]);
        rig.submit(&[&child]).unwrap();
        rig.chain = MemoryView::new();
        rig.restart();
        rig.reorganize(0, &[new_block, vec![], vec![]]);
        for _ in 0..2 {
            rig.settle();
            assert_eq!(rig.state(&child), Some(expected));
            rig.restart();
        }
    }
}

#[test]
fn a_record_that_no_pool_can_hold_is_offered_from_its_oldest_end() {
    for (count, sequence) in [(150, 0), (3, 1)] {
        let mut rig = rig();
        let next = |coin| spend(&[coin], 1_000).sequence(sequence).build();
        let line = std::iter::successors(Some(next(coin(0))), |tx| Some(next(Utxo::of(tx, 0))));
        let txs: Vec<Tx> = line.take(count).collect();
        let (last, ancestors) = txs.split_last().unwrap();
        ancestors.iter().for_each(|tx| rig.mine(&[tx]));
        rig.submit(&[last]).unwrap();
        rig.reorganize(count - 1, &vec![Vec::new(); count]);
        rig.settle();
        rig.restart();
        for _ in 0..3 {
            rig.settle();
            let block = rig.pool.template(u64::MAX).txs;
            rig.mine(&block.iter().collect::<Vec<_>>());
        }
        assert_eq!(rig.state(last), Some(Confirmed), "with {count} transactions");
    }
}

#[test]
fn a_chain_that_is_behind_makes_a_record_wait_and_nothing_worse() {
    let mut rig = rig();
    let parent = spend(&[coin(0)], 1_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 1_000).lock_time(2).build();
    rig.reorganize(0, &[vec![parent.clone()], vec![]]);
    rig.submit(&[&child]).unwrap();
    rig.chain = MemoryView::new();
    rig.restart();
    for block in [&[&parent][..], &[]] {
        rig.settle();
        assert_eq!(rig.state(&child), Some(Waiting));
        rig.mine(block);
    }
    assert_eq!(rig.state(&child), Some(Pooled));
    rig.mine(&[&child]);
    assert_eq!(rig.state(&child), Some(Confirmed));
}

#[test]
fn after_a_restart_the_best_go_first_and_the_rest_follow_as_blocks_make_room() {
    let mut rig = rig();
    let txs: Vec<Tx> = (0..300).map(|k| spend(&[coin(k)], 1_000 + u64::from(k)).build()).collect();
    txs.iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
    rig.pool =
        Rig::new(Limits { max_vbytes: 100 * u64::from(txs[0].vsize()), ..Limits::default() }).pool;
    rig.restart();
    rig.events.clear();
    rig.settle();
    for best in txs.rchunks(100) {
        assert!(best.iter().all(|tx| rig.pool.contains(&tx.txid())));
        rig.mine(&best.iter().collect::<Vec<_>>());
    }
    assert!(!rig.events.iter().any(|event| matches!(event.kind, EventKind::Displaced { .. })));
}

#[test]
fn a_few_records_follow_a_large_block() {
    let (mut rig, payment) = (rig(), |k, fee_sat| spend(&[coin(k)], fee_sat).build());
    let ours = [0, 1, 2, 3].map(|k| payment(k, 1_000));
    ours.iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
    assert!(rig.relay(&[&payment(2, 5_000)]) && rig.relay(&[&payment(3, 5_000)]));
    rig.settle();
    let mut block: Vec<Tx> = (10..200).map(|k| payment(k, 1_000)).collect();
    block.extend([ours[0].clone(), payment(2, 5_000)]);
    rig.mine(&block.iter().collect::<Vec<_>>());
    let states = ours.each_ref().map(|tx| rig.state(tx).unwrap());
    assert_eq!(states, [Confirmed, Pooled, Conflicted, Waiting]);
    assert_eq!(rig.story()[rig.story().len() - 2..], ["confirmed", "conflicted"]);
}

#[test]
fn a_damaged_record_stops_the_start() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    let bytes = &rig.disk.records()[&0];
    for len in 0..bytes.len() {
        let disk = Arc::new(MemorySaved::from_iter([(0, bytes[..len].to_vec())]));
        assert!(Saved::load(&rig.settings, disk, &rig.chain, 1).is_err());
    }
}

#[test]
fn a_confirmed_payment_is_kept_for_24_blocks_and_a_package_for_144() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    let payment = spend(&[coin(5)], 500).build();
    rig.submit(&[&payment]).unwrap();
    let txs = vec![parent.clone(), child.clone()];
    rig.call(Request::Submit(Submission { txs, max_feerate: None, by_courier: true }));
    rig.sync();
    rig.mine(&[&parent, &child, &payment]);
    for blocks in 0..=144 {
        assert_eq!(rig.state(&payment).is_some(), blocks < 24);
        assert_eq!(rig.state(&child).is_some(), blocks < 144);
        rig.mine(&[]);
    }
    assert!(rig.is_disk_empty());
}

#[test]
fn a_revived_record_that_is_still_refused_says_so() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    let rival = spend(&[coin(0)], 50_000).build();
    rig.mine(&[&rival]);
    assert_eq!(rig.events[2].kind, EventKind::Conflicted { height: 1, by: vec![rival] });
    rig.reorganize(1, &[vec![], vec![]]);
    rig.settle();
    assert_eq!(rig.story(), ["saved", "displaced", "conflicted", "revived", "waiting"]);
}

#[test]
fn a_repeat_does_not_leave_saved_as_the_last_word_on_what_is_not_pooled() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    rig.mine(&[&parent, &child]);
    rig.submit(&[&parent, &child]).unwrap();
    assert_eq!(rig.story(), ["saved", "confirmed", "saved", "confirmed"]);

    let mut rig = Rig::new(Limits { max_vbytes: 1_000, ..Limits::default() });
    assert!(rig.relay(&[&spend(&[coin(9)], 900_000).pad(850).build()]));
    rig.going_price = Some(FeeRate::new(10, 1));
    (0..2).for_each(|_| _ = rig.submit(&[&spend(&[coin(0)], 2_000).build()]).unwrap());
    assert_eq!(rig.story(), ["saved", "waiting", "saved", "waiting"]);
}

#[test]
fn a_bump_takes_one_write_and_a_crash_cannot_undo_half_of_it() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.submit(&[&parent, &child]).unwrap();
    let bump = rescue(20_000, 1).1;
    let call = rig.send(&[&bump]);
    rig.verdict(call).unwrap();
    assert_eq!(rig.disk.records().len(), 3, "the old one has yet to get its note");
    rig.restart();
    assert_eq!((rig.state(&child), rig.state(&bump).is_some()), (None, true));
    assert_eq!(*rig.status(parent.txid()).unwrap().txids, [parent.txid()]);
    rig.settle();
    assert_eq!((rig.disk.records().len(), rig.saved.stats().abandoned), (4, 1));
}

#[test]
fn the_last_quarter_of_the_quota_is_for_packages_and_a_bump_always_fits() {
    let mut rig = rig();
    let payment = |index, fee_sat| spend(&[coin(index)], fee_sat).build();
    rig.submit(&[&payment(0, 500)]).unwrap();
    rig.settings.quota_bytes = 4 * rig.saved.stats().open_bytes;
    rig.restart();
    rig.settle();
    let mut is_saved = |tx, by_courier| {
        let txs = vec![tx];
        let call = rig.call(Request::Submit(Submission { txs, max_feerate: None, by_courier }));
        let refusal = rig.verdict(call).err();
        refusal.inspect(|refusal| assert_eq!(refusal.reason, Reason::StorageFailed)).is_none()
    };
    assert_eq!([1, 2, 3].map(|index| is_saved(payment(index, 500), false)), [true, true, false]);
    assert_eq!([4, 5].map(|index| is_saved(payment(index, 500), true)), [true, false]);
    assert!(is_saved(payment(0, 5_000), false));
}

#[test]
fn what_beats_the_going_price_is_saved_and_can_be_spent_although_the_pool_is_full_of_junk() {
    let mut rig = Rig::new(Limits { max_vbytes: 1_000, ..Limits::default() });
    let junk = spend(&[coin(9)], 900_000).pad(850).build();
    assert!(rig.relay(&[&junk]));
    rig.going_price = Some(FeeRate::new(10, 1));
    assert_eq!(
        rig.submit(&[&spend(&[coin(0)], 500).build()]).unwrap_err().shortfall_sat,
        Some(600)
    );
    let parent = spend(&[coin(0)], 2_000).build();
    let child = spend(&[Utxo::of(&parent, 0)], 2_000).build();
    rig.submit(&[&parent]).unwrap();
    rig.submit(&[&child]).unwrap();
    assert_eq!(rig.status(child.txid()).unwrap().refusal.unwrap().reason, Reason::MempoolMinFee);
    assert_eq!(rig.saved.kept_out(child.txid(), &rig.pool, &rig.chain).unwrap()[0], child);
    rig.mine(&[&junk]);
    assert!(rig.pool.contains(&child.txid()));
}

/// Saves a parent that pays nothing, and twenty children that each pay for a twentieth of it. Junk keeps
/// them out of the pool. Returns the last child.
fn keep_out_a_fan(rig: &mut Rig) -> Tx {
    assert!(rig.relay(&[&spend(&[coin(9)], 9_000_000).pad(9_800).build()]));
    rig.going_price = Some(FeeRate::new(2, 1));
    let parent = spend(&[coin(0)], 0).outputs(20).build();
    let children =
        Vec::from_iter((0..20).map(|vout| spend(&[Utxo::of(&parent, vout)], 330).build()));
    let txs = [vec![parent.clone()], children.clone()].concat();
    rig.answer(Request::Submit(Submission { txs, max_feerate: None, by_courier: true }));
    assert_eq!(rig.state(&parent), Some(PackageState::Waiting));
    assert!(!rig.pool.contains(&parent.txid()));
    children[19].clone()
}

#[test]
fn the_siblings_that_pay_for_a_kept_out_parent_count_when_one_of_them_is_spent() {
    let mut rig = Rig::new(Limits { max_vbytes: 10_000, ..Limits::default() });
    let child = keep_out_a_fan(&mut rig);
    let paying = |fee_sat| spend(&[Utxo::of(&child, 0)], fee_sat).build();
    let due_sat = 2 * u64::from(paying(0).vsize());
    let refusal = rig.submit(&[&paying(due_sat - 1)]).unwrap_err();
    assert_eq!((refusal.reason, refusal.shortfall_sat), (Reason::MempoolMinFee, Some(1)));
    rig.submit(&[&paying(due_sat)]).unwrap();
    rig.mine(&[&spend(&[coin(9)], 500).build()]);
    assert!(rig.pool.contains(&paying(due_sat).txid()));
}

#[test]
fn siblings_under_the_going_price_do_not_hold_back_a_child_that_pays_for_its_ancestors() {
    let mut rig = Rig::new(Limits { max_vbytes: 10_000, ..Limits::default() });
    let child = keep_out_a_fan(&mut rig);
    rig.going_price = Some(FeeRate::new(10, 1));
    let paying = |fee_sat| spend(&[Utxo::of(&child, 0)], fee_sat).build();
    let shortfall_sat = rig.submit(&[&paying(500)]).unwrap_err().shortfall_sat.unwrap();
    rig.submit(&[&paying(499 + shortfall_sat)]).unwrap_err();
    rig.submit(&[&paying(500 + shortfall_sat)]).unwrap();
}

#[test]
fn a_ladder_on_a_kept_out_fan_pays_only_for_itself() {
    let mut rig = Rig::new(Limits { max_vbytes: 10_000, ..Limits::default() });
    let child = keep_out_a_fan(&mut rig);
    let paying = |fee_sat| spend(&[Utxo::of(&child, 0)], fee_sat).build();
    let due_sat = 2 * u64::from(paying(0).vsize());
    let mut submit = |fees_sat: &[u64]| {
        let children = fees_sat.iter().copied().map(paying).collect();
        let ladder = crate::LadderSubmission {
            parents: Vec::new(),
            children,
            deadline_height: 99,
            rung_is_goal: false,
        };
        match rig.answer(Request::Ladder(ladder)) {
            Reply::Ladder(Ok(answer)) => {
                answer.verdict.map(|_| answer.rung).map_err(|refusal| refusal.shortfall_sat)
            }
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(submit(&[due_sat - 1]), Err(Some(1)));
    assert_eq!(submit(&[due_sat, 10 * due_sat]), Ok(0));
    rig.settle();
    assert_eq!(*rig.status(paying(due_sat).txid()).unwrap().txids, [paying(due_sat).txid()]);
}

#[test]
fn a_line_of_change_can_go_on_from_a_kept_out_fan() {
    let mut rig = Rig::new(Limits { max_vbytes: 10_000, ..Limits::default() });
    let mut last = keep_out_a_fan(&mut rig);
    for _ in 0..4 {
        last = spend(&[Utxo::of(&last, 0)], 230).build();
        rig.submit(&[&last]).unwrap();
        let refusal = rig.status(last.txid()).unwrap().refusal.unwrap();
        assert_eq!((refusal.reason, refusal.shortfall_sat), (Reason::MempoolMinFee, None));
    }
}

#[test]
fn a_child_is_saved_at_whatever_moment_junk_evicts_its_saved_parent() {
    for moment in 0..3 {
        let mut rig = Rig::new(Limits { max_vbytes: 10_000, ..Limits::default() });
        rig.going_price = Some(FeeRate::new(2, 1));
        let parent = spend(&[coin(0)], 1_000).pad(200).build();
        let child = spend(&[Utxo::of(&parent, 0)], 500).build();
        let junk = spend(&[coin(9)], 9_000_000).pad(9_800).build();
        rig.submit(&[&parent]).unwrap();
        match moment {
            0 => _ = rig.pool.submit(std::slice::from_ref(&junk), &rig.chain, Options::default()),
            1 => _ = rig.relay(&[&junk]),
            _ => {}
        }
        let call = rig.send(&[&child]);
        assert!(rig.relay(&[&junk]) && !rig.pool.contains(&parent.txid()));
        assert_eq!(rig.verdict(call).err(), None, "at moment {moment}");
        assert_eq!(rig.state(&child), Some(PackageState::Waiting));
    }
}

#[test]
fn the_background_pass_brings_back_what_nothing_woke() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    rig.settings.rechecks_per_s = 1;
    rig.restart();
    rig.submit(&[&parent, &child]).unwrap();
    assert!(rig.relay(&[&rescue(11_000, 2).1]));
    rig.settle();
    rig.pool.submit(&[spend(&[coin(2)], 12_000).build()], &rig.chain, Options::default()).unwrap();
    rig.pool.drain_changes();
    rig.settle();
    assert!(rig.pool.contains(&child.txid()));
    assert_eq!(rig.saved.stats().missed_wakeups, 1);
}

#[test]
fn a_record_is_not_displaced_by_its_own_members_or_ancestors() {
    for saved_from in [0, 1, 3] {
        let mut rig = Rig::new(Limits { cluster_txs: 4, ..Limits::default() });
        let mut chain = vec![spend(&[coin(0)], 5_000).build()];
        (0..4).for_each(|at| chain.push(spend(&[Utxo::of(&chain[at], 0)], 1_000).build()));
        rig.mine(&Vec::from_iter(&chain[..4]));
        rig.submit(&Vec::from_iter(&chain[saved_from..])).unwrap();
        rig.reorganize(1, &[vec![], vec![]]);
        assert_eq!(rig.story(), ["saved", "displaced"]);
        assert_eq!(rig.events[1].kind.rivals(), []);
    }
}

#[test]
fn after_a_start_an_open_record_does_not_wait_behind_settled_ones_that_pay_more() {
    let (mut rig, open) = (rig(), spend(&[coin(0)], 200).build());
    rig.submit(&[&open]).unwrap();
    let settled = Vec::from_iter((1..500).map(|at| spend(&[coin(at)], 9_000).build()));
    settled.iter().for_each(|tx| _ = rig.send(&[tx]));
    rig.settle();
    rig.mine(&Vec::from_iter(&settled));
    rig.restart();
    rig.with(Saved::handle_timeout);
    assert!(rig.pool.contains(&open.txid()) && rig.saved.stats().unjudged > 0);

    rig.mine(&[&open]);
    (0..25).for_each(|_| rig.mine(&[]));
    assert!(rig.is_disk_empty());
}

#[test]
fn a_note_that_a_salvage_brings_back_does_not_end_a_later_package() {
    let mut rig = Rig::new(Limits::default());
    let [old, new] = [0, 1].map(|at| spend(&[coin(at)], 1_000).build());
    rig.submit(&[&old]).unwrap();
    rig.answer(Request::Abandon(old.txid()));
    let notes = rig.disk.records().into_iter().filter(|(key, _)| key % 2 == 1);
    let notes = Vec::from_iter(notes.map(|(key, bytes)| (key, Some(bytes))));
    rig.mine(&[&old]);
    (0..150).for_each(|_| rig.mine(&[]));
    assert!(rig.is_disk_empty() && !notes.is_empty());

    rig.restart();
    rig.submit(&[&new]).unwrap();
    // Their deletions were in a damaged write.
    rig.disk.apply(notes);
    rig.restart();
    rig.settle();
    assert!(rig.pool.contains(&new.txid()));
}

#[test]
fn every_pooled_record_that_blocks_leave_out_is_announced_again_in_turn() {
    let mut rig = rig();
    let txs = Vec::from_iter((0..200).map(|at| spend(&[coin(at)], 5_000 + u64::from(at)).build()));
    txs.iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
    let mut unannounced = txs.clone();
    for _ in 0..3 {
        rig.mine(&[]);
        while let Some(effect) = rig.saved.poll_effect() {
            if let crate::Effect::Remind(package) = effect {
                unannounced.retain(|tx| !package.contains(tx));
            }
        }
    }
    assert_eq!(unannounced.len(), 0);
}
