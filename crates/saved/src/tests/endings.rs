//! Which call ends which, whatever the clocks say, and what stays ended.

use super::calls::lone;
use super::copies::{package, rig};
use super::*;
use crate::PackageState::Pooled;
use crate::record::MAX_RUNGS;
use crate::{BatchId, Import, ImportOutcome, LadderSubmission, Listing, Query, RecordKind};

const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// A node whose clock is so far ahead.
fn ahead(skew: Duration) -> Rig {
    Rig { skew, ..rig() }
}

/// A payment, a package that replaces it, and a lone child that replaces only that package's.
fn replaced_twice(lone_fee_sat: u64) -> (Tx, [Tx; 2], Tx) {
    let parent = spend(&[coin(0)], 200).outputs(2).build();
    let child = |fee_sat| spend(&[Utxo::of(&parent, 0)], fee_sat).build();
    (spend(&[coin(0)], 1_000).build(), [parent.clone(), child(3_000)], child(lone_fee_sat))
}

fn abandon_the_parent() -> Request {
    Request::Abandon(rescue(0, 1).0.txid())
}

#[test]
fn an_abandonment_with_a_fast_clock_does_not_end_a_package_that_it_never_saw() {
    let mut fast = ahead(YEAR);
    fast.answer_after(0, abandon_the_parent());
    for (mut home, has_key) in
        [true, false].map(|it| [(rig(), it), (Rig::leader(), it)]).into_iter().flatten()
    {
        if has_key {
            home.take_key_of(&fast)
        } else {
            home.import_all(&fast.exports())
        };
        home.answer(package(10_000));
        home.import_all(&fast.exports());
        let mut restored = rig();
        restored.import_all(&home.exports());
        let states = [&mut home, &mut restored].map(|rig| rig.state(&rescue(10_000, 1).1));
        assert_eq!(states, [Some(Pooled); 2]);
    }
}

#[test]
fn an_abandonment_stops_a_package_that_arrives_late_and_not_one_that_is_later() {
    let (mut rig, child) = (rig(), rescue(10_000, 1).1);
    let abandon = Request::Abandon(child.txid());
    assert!(matches!(rig.answer_after(0, abandon.clone()), Reply::Abandoned(Ok(()))));
    let known = rig.saved.highest_index();
    rig.restart();
    assert!(matches!(rig.answer_after(0, package(10_000)), Reply::Void { has_ended: true, .. }));
    assert!(rig.pool.is_empty() && rig.state(&child).is_none());
    assert!(matches!(rig.answer_after(known, package(10_000)), Reply::Judged(Ok(_))));
    let Reply::Void { committed, has_ended: false } = rig.answer_after(known, abandon.clone())
    else {
        panic!("a late abandonment is void")
    };
    assert_eq!(rig.state(&child), Some(Pooled));
    rig.answer_after(committed, abandon);
    assert_eq!(rig.state(&child), None);
}

#[test]
fn a_routed_batch_knows_its_own_records_and_stops_at_a_void_call() {
    let (mut rig, other) = (rig(), spend(&[coin(7)], 900).build());
    let mut batch = |id, requests: [Request; 3]| {
        let routing = Some(Routing { after: 0, is_parked: false });
        let sequence = || Sequence { batch: Some(BatchId(id)), routing, ..Sequence::default() };
        requests.map(|request| rig.call_in(sequence(), request)).map(|call| rig.reply(call))
    };
    let replies = batch(1, [package(10_000), abandon_the_parent(), package(20_000)]);
    assert!(matches!(replies, [_, Reply::Abandoned(Ok(())), Reply::Judged(Ok(_))]), "{replies:?}");
    let replies = batch(2, [package(30_000), lone(&other), abandon_the_parent()]);
    assert!(replies.iter().all(|reply| matches!(reply, Reply::Void { .. })), "{replies:?}");
    assert_eq!([&other, &rescue(20_000, 1).1].map(|tx| rig.state(tx)), [None, Some(Pooled)]);
}

#[test]
fn a_record_with_the_highest_timestamp_can_be_abandoned_and_stays_so() {
    let (mut home, mut rig, parent) = (rig(), rig(), rescue(0, 1).0);
    home.answer(package(10_000));
    let mut import = Box::new(Import::decode(&home.exports()[0]).unwrap());
    import.body.record.timestamp = Timestamp(u64::MAX);
    rig.answer(Request::Import(import.clone()));
    assert!(matches!(rig.answer(abandon_the_parent()), Reply::Abandoned(Ok(()))));
    rig.answer(Request::Import(import));
    assert_eq!(rig.state(&parent), None);
}

#[test]
fn a_call_is_the_latest_after_the_clock_was_set_back() {
    for (wallet, old_state) in [(1, None), (2, Some(PackageState::Waiting))] {
        let (mut rig, (parent, child)) = (ahead(YEAR), rescue(30_000, wallet));
        rig.answer(package(10_000));
        rig.skew = Duration::ZERO;
        rig.restart();
        rig.submit(&[&parent, &child]).unwrap();
        assert_eq!(rig.status(parent.txid()).unwrap().txids[1], child.txid());
        assert_eq!(rig.state(&rescue(10_000, 1).1), old_state);
    }
}

#[test]
fn a_payment_stays_replaced_however_often_its_replacement_is_bumped() {
    let (mut rig, (payment, package, _)) = (rig(), replaced_twice(0));
    rig.submit(&[&payment]).unwrap();
    let backup = rig.exports();
    rig.submit(&package.each_ref()).unwrap();
    for bumps in 1..=2 * MAX_RUNGS as u64 {
        rig.submit(&[&replaced_twice(3_000 + 500 * bumps).2]).unwrap();
    }
    assert_eq!(rig.saved.stats().abandoned, 2 + MAX_RUNGS as u64);
    let mut refilled = Rig::new(Limits::default());
    refilled.import_all(&backup);
    refilled.import_all(&rig.exports());
    rig.restart();
    assert_eq!(rig.import(&backup[0]), ImportOutcome::Superseded);
    assert_eq!((rig.state(&payment), refilled.state(&payment)), (None, None));
}

#[test]
fn a_loop_of_large_bumps_keeps_few() {
    let mut rig = rig();
    for bumps in 1..10 {
        rig.submit(&[&spend(&[coin(0)], 200_000 * bumps).pad(90_000).build()]).unwrap();
    }
    assert_eq!(rig.saved.stats().abandoned, 2);
}

#[test]
fn a_package_stays_one_when_a_later_payment_of_it_is_imported() {
    let submission = |by_courier| {
        let txs = vec![spend(&[coin(0)], 1_000).build()];
        Request::Submit(Submission { txs, max_feerate: None, by_courier })
    };
    let (mut first, mut second) = (rig(), ahead(Duration::from_secs(1)));
    first.answer(submission(true));
    second.answer(submission(false));
    first.import_all(&second.exports());
    assert_eq!(first.list(Query::default(), 1)[0].kind, RecordKind::Package);
    assert_eq!(first.summary(), second.summary());
}

#[test]
fn a_listing_goes_on_although_its_whole_page_has_changed() {
    // They take two slices.
    let (mut rig, fees) = (rig(), [900, 800, 700, 600]);
    let txs = fees.map(|fee| spend(&[coin(fee)], fee.into()).build());
    txs.iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
    let query = Query { states: Some(vec![Some(Pooled)]), ..Query::default() };
    let mut listing = Listing::new(query, 1);
    assert!(!rig.saved.list(&mut listing, &rig.chain).unwrap());
    rig.answer(Request::Abandon(txs[0].txid()));
    while !rig.saved.list(&mut listing, &rig.chain).unwrap() {}
    assert!(listing.next().is_some());
    assert!(listing.into_page().is_empty());
}

#[test]
fn ended_records_have_a_quota_and_bumps_and_abandonments_still_fit() {
    let mut rig = rig();
    rig.settings.quota_bytes = 4_000;
    rig.restart();
    rig.answer(package(10_000));
    for index in 10..500 {
        let tx = spend(&[coin(index)], 1_000).build();
        rig.answer_after(0, Request::Abandon(spend(&[coin(index)], 1).build().txid()));
        if rig.submit(&[&tx]).is_ok() {
            let abandoned = rig.answer(Request::Abandon(tx.txid()));
            assert!(matches!(abandoned, Reply::Abandoned(Ok(()))));
        }
    }
    assert!(rig.saved.stats().bytes < 8_000, "{:?}", rig.saved.stats());
    assert!(matches!(rig.answer(package(20_000)), Reply::Judged(Ok(_))));
    assert!(matches!(rig.answer(abandon_the_parent()), Reply::Abandoned(Ok(()))));
}

/// A bump that spends a coin of its own, and so ends no other.
fn with_fresh_coin(index: u64) -> (Request, Tx) {
    let (parent, child) = rescue(10_000 * index, index as u32);
    let txs = vec![parent, child.clone()];
    (Request::Submit(Submission { txs, max_feerate: None, by_courier: true }), child)
}

#[test]
fn one_abandonment_ends_the_packages_of_any_number_of_runs() {
    let mut rig = rig();
    for run in 1..300 {
        let call = rig.call(with_fresh_coin(run).0);
        rig.verdict(call).unwrap();
        rig.restart();
    }
    assert!(rig.state(&with_fresh_coin(1).1).is_some());
    rig.answer_after(rig.saved.highest_index(), abandon_the_parent());
    rig.restart();
    assert!((1..300).all(|run| rig.state(&with_fresh_coin(run).1).is_none()));
}

/// Whether a package comes back from a backup, if a ladder has replaced it and so many cheaper ones have
/// followed. A ladder ends others at its dearest rung, and is ended at its cheapest, so fees can fall.
fn comes_back_after(ladders: u64, top_sat: fn(u64) -> u64) -> bool {
    let saved = |tick, request| {
        let mut rig = ahead(Duration::from_millis(tick));
        rig.answer(request);
        rig.exports()
    };
    let ladder = |top_sat| {
        let children = [2_000, top_sat].map(|fee_sat| rescue(fee_sat, 1).1).into();
        let parents = vec![rescue(0, 1).0];
        Request::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height: 99,
            rung_is_goal: false,
        })
    };
    let (mut rig, backup) = (rig(), saved(1, package(50_000)));
    rig.import_all(&backup);
    rig.import_all(&saved(2, ladder(90_000)));
    (3..ladders + 3).for_each(|time| rig.import_all(&saved(time, ladder(top_sat(time)))));
    rig.import_all(&backup);
    rig.state(&rescue(50_000, 1).1).is_some()
}

#[test]
fn a_record_is_remembered_for_as_long_as_the_later_ones_pay_less() {
    assert!(!comes_back_after(5 * MAX_RUNGS as u64, |tick| 3_000 + tick));
}

#[test]
fn a_package_stays_ended_when_only_forgotten_records_had_ended_it() {
    assert!(!comes_back_after(5 * MAX_RUNGS as u64, |tick| 9_000 - tick));
}

#[test]
fn a_sibling_of_many_forgotten_bumps_is_restored() {
    let (mut home, mut away, (_, [parent, _], _)) = (rig(), ahead(YEAR), replaced_twice(0));
    let claim = spend(&[Utxo::of(&parent, 1)], 1_000).build();
    home.submit(&[&parent, &claim]).unwrap();
    for bumps in 1..=2 * MAX_RUNGS as u64 {
        away.submit(&[&parent, &replaced_twice(1_000 * bumps).2]).unwrap();
    }
    assert_eq!(away.import(&home.exports()[0]), ImportOutcome::Saved);
    assert_eq!(away.state(&claim), Some(Pooled));
}

#[test]
fn a_loop_of_rescues_and_abandonments_keeps_to_the_quota_and_late_calls_stay_void() {
    let mut rig = rig();
    rig.settings.quota_bytes = 10_000;
    rig.restart();
    for index in 1..500 {
        let (known, (request, child)) = (rig.saved.highest_index(), with_fresh_coin(index));
        assert!(matches!(rig.answer(request.clone()), Reply::Judged(Ok(_))));
        assert!(matches!(rig.answer(Request::Abandon(child.txid())), Reply::Abandoned(Ok(()))));
        assert!(matches!(rig.answer_after(known, request), Reply::Void { has_ended: true, .. }));
    }
    let disk_bytes: usize = rig.disk.records().values().map(Vec::len).sum();
    assert!(disk_bytes < 25_000, "{disk_bytes} bytes");
    rig.restart();
    rig.settle();
    assert!(rig.pool.is_empty());
}

#[test]
fn a_newer_import_does_not_put_a_forged_witness_in_the_place_of_a_valid_one() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    let forged = spend(&[Utxo::anchor_of(&parent), coin(1)], 10_000).version(3).bad_signature();
    rig.answer(package(10_000));
    let mut import = Import::decode(&rig.exports()[0]).unwrap();
    import.body.record.take_witnesses(&[forged.build()]);
    for tick in [2, 3] {
        import.body.record.timestamp = Timestamp(tick);
        rig.answer(Request::Import(Box::new(import.clone())));
        rig.restart();
        rig.settle();
        assert!(rig.pool.contains(&child.txid()));
    }
}

#[test]
fn a_payment_that_was_saved_and_ended_on_two_disks_stays_ended_in_any_order_and_after_a_salvage() {
    let payment = |fee_sat| spend(&[coin(0)], fee_sat).build();
    let abandon = Request::Abandon(payment(1_000).txid());
    let [first, second] = [5_000, 9_000].map(|fee_sat| lone(&payment(fee_sat)));
    for endings in [[&first, &second], [&first, &abandon], [&abandon, &second], [&abandon; 2]] {
        let calls = endings.into_iter().flat_map(|ending| [lone(&payment(1_000)), ending.clone()]);
        let export = |(second, request)| {
            let mut rig = ahead(Duration::from_secs(second));
            rig.answer_after(0, request);
            rig.exports().remove(0)
        };
        let exports = Vec::from_iter((1..).zip(calls).map(export));
        for order in [[0, 1, 2, 3], [0, 2, 3, 1], [3, 0, 1, 2], [1, 3, 2, 0]] {
            let mut rig = rig();
            for at in order {
                rig.call(Request::Import(Box::new(Import::decode(&exports[at]).unwrap())));
            }
            rig.settle();
            assert_eq!(rig.state(&payment(1_000)), None, "{order:?}");
            let bodies = rig.disk.records().into_iter().filter(|(key, _)| key % 2 == 0);
            rig.disk = Arc::new(bodies.chain([crate::SALVAGE_MARK]).collect());
            rig.restart();
            assert_eq!(rig.state(&payment(1_000)), None, "{order:?}");
        }
    }
}

#[test]
fn a_repeat_does_not_lower_its_record_s_timestamp() {
    let (mut rig, parent) = (ahead(YEAR), rescue(0, 1).0.txid());
    rig.answer(package(10_000));
    let first = rig.status(parent).unwrap().timestamp;
    rig.skew = Duration::ZERO;
    rig.restart();
    rig.answer(package(10_000));
    assert!(rig.status(parent).unwrap().timestamp > first);
}
