//! Which call ends which, whatever the clocks say, and what stays ended.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::copies::{package, rig};
use super::*;
use crate::saved::PackageState::Pooled;
use crate::saved::order::Order;
use crate::saved::record::MAX_RUNGS;
use crate::{Import, ImportOutcome, LadderSubmission, Listing, Mark, Query, RecordKind};

impl Rig {
    /// Makes a call as the gateway `writer`, whose clock says `tick`, and again until it has seen all.
    fn through(&mut self, writer: u64, tick: u64, request: Request) {
        let mark = Some(Mark { writer, tick });
        let mut given = GivenStamp { mark, ..Stamp(tick).into() };
        for _ in 0..2 {
            let Reply::LaterStamp(Stamp(stamp), seen) = self.answer(request.clone(), Some(given))
            else {
                return;
            };
            given = GivenStamp { stamp: Stamp(tick.max(stamp + 1)), mark, seen: seen.into() };
        }
        panic!("it was shown all that this node has");
    }

    fn import_all(&mut self, exports: &[Vec<u8>]) {
        exports.iter().for_each(|bytes| _ = self.import(bytes));
    }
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
    let (mut early, mut late) = (rig(), rig());
    early.through(1, 1 << 60, abandon_the_parent());
    late.through(3, 100, package(10_000));
    let (abandonment, package) = (early.exports(), late.exports());
    early.import_all(&package);
    late.import_all(&abandonment);
    assert_eq!([&mut early, &mut late].map(|it| it.state(&rescue(10_000, 1).1)), [Some(Pooled); 2]);
    assert_eq!(early.digests(), late.digests());
}

#[test]
fn a_child_that_only_some_nodes_paired_is_abandoned_with_its_parent_unless_it_was_sent_again() {
    let (parent, child) = rescue(10_000, 1);
    let send = |tx: &Tx| {
        Request::Submit(Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: false })
    };
    for (is_copied_first, is_sent_again) in
        [(true, false), (false, false), (true, true), (false, true)]
    {
        let (mut paired, mut lone) = (rig(), rig());
        paired.through(1, 10, send(&parent));
        paired.through(1, 20, send(&child));
        assert!(lone.relay(&[&parent, &child]));
        lone.through(1, 20, send(&child));
        if is_sent_again {
            lone.through(1, 25, send(&child));
        }
        if is_copied_first {
            paired.import_all(&lone.exports());
        }
        [&mut paired, &mut lone].into_iter().for_each(|it| it.through(1, 30, abandon_the_parent()));
        paired.import_all(&lone.exports());
        paired.restart();
        lone.import_all(&paired.exports());
        assert_eq!(
            [&mut paired, &mut lone].map(|it| it.state(&child).is_some()),
            [is_sent_again; 2]
        );
        assert_eq!(paired.digests(), lone.digests());
    }
}

#[test]
fn a_call_with_a_slow_clock_ends_what_it_is_shown_and_a_late_one_is_shown_nothing() {
    let (mut rig, parent) = (rig(), rescue(0, 1).0);
    rig.through(1, 100, package(10_000));
    let late =
        GivenStamp { mark: Some(Mark { writer: 3, tick: 1 << 60 }), ..Stamp(1 << 60).into() };
    assert!(matches!(rig.answer(abandon_the_parent(), Some(late)), Reply::LaterStamp(..)));
    assert_eq!(rig.state(&parent), Some(Pooled));
    rig.through(5, 7, abandon_the_parent());
    assert_eq!(rig.state(&parent), None);
}

#[test]
fn a_record_with_the_highest_stamp_can_be_abandoned_even_if_it_claims_to_be_ours() {
    let (mut home, parent) = (rig(), rescue(0, 1).0);
    home.answer(package(10_000), None);
    let ours = Import::decode(&home.exports()[0]).unwrap().body.record.order.only_mark().unwrap();
    for writer in [0, ours.writer] {
        let (mut rig, mark) = (rig(), Some(Mark { writer, tick: u64::MAX }));
        rig.answer(package(10_000), Some(GivenStamp { mark, ..Stamp(u64::MAX).into() }));
        assert!(matches!(rig.answer(abandon_the_parent(), None), Reply::Abandoned(Ok(()))));
        assert_eq!(rig.state(&parent), None);
    }
}

#[test]
fn a_status_is_of_the_newest_package_after_the_clock_was_set_back() {
    let (parent, other_child) = rescue(30_000, 2);
    let txs = vec![parent.clone(), other_child.clone()];
    let other = Request::Submit(Submission { txs, max_feerate: None, by_courier: true });
    for is_through_a_gateway in [false, true] {
        let mut rig = rig();
        rig.through(1, 1 << 60, package(10_000));
        match is_through_a_gateway {
            true => rig.through(3, 100, other.clone()),
            false => drop(rig.answer(other.clone(), None)),
        }
        assert_eq!(rig.status(parent.txid()).unwrap().txids[1], other_child.txid());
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
fn a_package_is_not_lost_with_a_bump_that_was_on_one_disk() {
    let (mut lost, mut other) = (rig(), rig());
    lost.through(1, 1, package(10_000));
    lost.through(1, 2, package(20_000));
    other.import(&lost.exports()[1]);
    assert_eq!(other.state(&rescue(10_000, 1).1), Some(Pooled));
}

#[test]
fn a_package_stays_one_when_a_later_payment_of_it_is_imported() {
    let submission = |by_courier| {
        let txs = vec![spend(&[coin(0)], 1_000).build()];
        Request::Submit(Submission { txs, max_feerate: None, by_courier })
    };
    let (mut first, mut second) = (rig(), rig());
    first.through(1, 1, submission(true));
    second.through(1, 2, submission(false));
    let (package, payment) = (first.exports(), second.exports());
    first.import_all(&payment);
    second.import_all(&package);
    for rig in [&first, &second] {
        assert_eq!(rig.list(Query::default(), 1)[0].kind, RecordKind::Package);
    }
    assert_eq!(first.digests(), second.digests());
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
    rig.answer(Request::Abandon(txs[0].txid()), None);
    while !rig.saved.list(&mut listing, &rig.chain).unwrap() {}
    assert!(listing.next().is_some());
    assert!(listing.into_page().is_empty());
}

#[test]
fn ended_records_have_a_quota_and_bumps_and_abandonments_still_fit() {
    let mut rig = rig();
    rig.settings.quota_bytes = 4_000;
    rig.restart();
    rig.answer(package(10_000), None);
    for index in 10..500 {
        let tx = spend(&[coin(index)], 1_000).build();
        rig.stamped(1, Request::Abandon(spend(&[coin(index)], 1).build().txid()));
        if rig.submit(&[&tx]).is_ok() {
            let abandoned = rig.answer(Request::Abandon(tx.txid()), None);
            assert!(matches!(abandoned, Reply::Abandoned(Ok(()))));
        }
    }
    assert!(rig.saved.stats().bytes < 8_000, "{:?}", rig.saved.stats());
    assert!(matches!(rig.answer(package(20_000), None), Reply::Judged(Ok(_))));
    assert!(matches!(rig.answer(abandon_the_parent(), None), Reply::Abandoned(Ok(()))));
}

/// A bump that spends a coin of its own, and so ends no other.
fn with_fresh_coin(index: u64) -> (Request, Tx) {
    let (parent, child) = rescue(10_000 * index, index as u32);
    let txs = vec![parent, child.clone()];
    (Request::Submit(Submission { txs, max_feerate: None, by_courier: true }), child)
}

#[test]
fn an_abandonment_ends_a_package_beside_one_that_many_writers_have_repeated() {
    for is_direct in [true, false] {
        let mut rig = rig();
        (1..300).for_each(|run| rig.through(run, run, with_fresh_coin(run.min(2)).0));
        match is_direct {
            true => _ = rig.answer(abandon_the_parent(), None),
            false => rig.through(300, 300, abandon_the_parent()),
        }
        assert_eq!([1, 2].map(|index| rig.state(&with_fresh_coin(index).1)), [None; 2]);
    }
}

#[test]
fn the_packages_of_more_writers_than_a_call_can_name_take_one_direct_abandonment_or_two_others() {
    for is_direct in [true, false] {
        let mut rig = rig();
        (1..300).for_each(|run| rig.through(run, run, with_fresh_coin(run).0));
        assert!(rig.state(&with_fresh_coin(1).1).is_some());
        match is_direct {
            true => _ = rig.answer(abandon_the_parent(), None),
            false => (300..302).for_each(|tick| rig.through(300, tick, abandon_the_parent())),
        }
        rig.restart();
        assert!((1..300).all(|run| rig.state(&with_fresh_coin(run).1).is_none()));
    }
}

/// No word has passed. The nodes hold the same if the bump was the first call, and the package an
/// acknowledged later one.
#[test]
#[should_panic(expected = "known bug unseen-package-stays-open")]
fn a_bump_ends_a_package_that_nobody_could_tell_it_of() {
    let (mut away, mut home) = (rig(), rig());
    away.through(1, 1, package(10_000));
    home.through(3, 2, package(20_000));
    home.import_all(&away.exports());
    assert_eq!(home.state(&rescue(10_000, 1).1), None, "known bug unseen-package-stays-open");
}

#[test]
fn a_node_names_an_early_writer_until_its_gateways_no_longer_do() {
    let (mut away, mut home) = (rig(), rig());
    away.through(1, 1, package(10_000));
    let marks = Vec::from_iter((1..=100).rev().map(|writer| Mark { writer, tick: 1 }));
    let mut after_many = |news: &[Mark]| (0..2_000).map(|_| home.saved.share_marks(news)).last();
    assert_eq!([after_many(&marks), after_many(&[])], [(); 2].map(|()| Some(marks.clone())));
    home.answer(package(20_000), None);
    home.import_all(&away.exports());
    assert_eq!(home.state(&rescue(10_000, 1).1), None);
    let kept = (0..2_000).map(|_| home.saved.share_marks(&marks[..1]).len()).last();
    assert_eq!(kept, Some(16));
}

#[test]
fn a_package_that_is_abandoned_at_a_node_stays_so_beside_an_earlier_copy_and_not_a_later() {
    let (mut away, mut home, child) = (rig(), rig(), rescue(10_000, 1).1);
    away.restart();
    [&mut away, &mut home].into_iter().for_each(|rig| _ = rig.answer(package(10_000), None));
    home.saved.share_marks(&away.saved.share_marks(&[]));
    assert!(matches!(home.answer(abandon_the_parent(), None), Reply::Abandoned(Ok(()))));
    home.import_all(&away.exports());
    assert_eq!(home.state(&child), None);
    away.answer(package(10_000), None);
    home.import_all(&away.exports());
    assert_eq!(home.state(&child), Some(Pooled));
}

#[test]
fn a_call_that_has_only_heard_of_a_package_is_told_to_get_above_its_stamp() {
    let mut rig = rig();
    rig.through(1, 1 << 60, package(10_000));
    let (mark, seen) = (Some(Mark { writer: 3, tick: 100 }), rig.saved.share_marks(&[]).into());
    let mut given = GivenStamp { stamp: Stamp(100), mark, seen };
    assert!(matches!(rig.answer(package(10_000), Some(given.clone())), Reply::LaterStamp(..)));
    given.stamp = Stamp(101);
    assert!(matches!(rig.answer(package(10_000), Some(given)), Reply::Judged(Ok(_))));
}

#[test]
fn a_repeat_that_has_risen_too_little_does_not_lower_its_records_stamp() {
    let mut rig = rig();
    rig.through(1, 1 << 60, package(10_000));
    let (mark, seen) = (Some(Mark { writer: 3, tick: 100 }), rig.saved.share_marks(&[]).into());
    let given = GivenStamp { stamp: Stamp(101), mark, seen };
    assert!(matches!(rig.answer(package(10_000), Some(given)), Reply::Judged(Ok(_))));
    assert_eq!(rig.status(rescue(0, 1).0.txid()).unwrap().stamp, Stamp(1 << 60));
}

#[test]
fn a_call_that_has_risen_too_little_still_gives_its_parent_its_status() {
    let package = |wallet| {
        let txs = <[Tx; 2]>::from(rescue(10_000 * u64::from(wallet), wallet)).into();
        Request::Submit(Submission { txs, max_feerate: None, by_courier: true })
    };
    // Another node, which lacks the first package, has told it of a lower stamp.
    for stamp in [101, 1 << 60].map(Stamp) {
        let mut rig = rig();
        rig.through(1, 1 << 60, package(1));
        let (mark, seen) = (Some(Mark { writer: 3, tick: 100 }), rig.saved.share_marks(&[]).into());
        let reply = rig.answer(package(2), Some(GivenStamp { stamp, mark, seen }));
        assert!(matches!(reply, Reply::Judged(Ok(_))));
        assert_eq!(rig.status(rescue(0, 1).0.txid()).unwrap().stamp, Stamp((1 << 60) + 1));
    }
}

#[test]
fn a_call_that_has_risen_too_little_gets_above_a_package_that_two_gateways_saved() {
    let package = |wallet| {
        let txs = <[Tx; 2]>::from(rescue(10_000 * u64::from(wallet), wallet)).into();
        Request::Submit(Submission { txs, max_feerate: None, by_courier: true })
    };
    let (mut home, mut other) = (rig(), rig());
    home.through(1, 1 << 60, package(1));
    other.through(5, 1 << 59, package(1));
    home.import_all(&other.exports());
    let seen = [(1, 1 << 60), (5, 1 << 59)].map(|(writer, tick)| Mark { writer, tick }).into();
    let given = GivenStamp { stamp: Stamp(101), mark: Some(Mark { writer: 3, tick: 100 }), seen };
    assert!(matches!(home.answer(package(2), Some(given)), Reply::Judged(Ok(_))));
    assert_eq!(home.status(rescue(0, 1).0.txid()).unwrap().stamp, Stamp((1 << 60) + 1));
}

/// Whether a package comes back from a backup, if a ladder has replaced it and so many cheaper ones have
/// followed. A ladder ends others at its dearest rung, and is ended at its cheapest, so fees can fall.
fn comes_back_after(ladders: u64, top_sat: fn(u64) -> u64) -> bool {
    let saved = |tick, request| {
        let mut rig = rig();
        rig.through(1, tick, request);
        rig.exports()
    };
    let ladder = |top_sat| {
        let children = [2_000, top_sat].map(|fee_sat| rescue(fee_sat, 1).1).into();
        let parents = vec![rescue(0, 1).0];
        Request::Ladder(LadderSubmission { parents, children, deadline_height: 99 })
    };
    let (mut rig, backup) = (rig(), saved(1, package(50_000)));
    rig.import_all(&backup);
    rig.import_all(&saved(2, ladder(90_000)));
    (3..ladders + 3).for_each(|it| rig.import_all(&saved(it, ladder(top_sat(it)))));
    rig.import_all(&backup);
    rig.state(&rescue(50_000, 1).1).is_some()
}

#[test]
fn a_record_is_remembered_for_as_long_as_the_later_ones_pay_less() {
    assert!(!comes_back_after(5 * MAX_RUNGS as u64, |tick| 3_000 + tick));
}

#[test]
#[should_panic(expected = "known bug forgotten-package-comes-back")]
fn a_package_stays_ended_when_only_forgotten_records_had_ended_it() {
    let is_back = comes_back_after(5 * MAX_RUNGS as u64, |tick| 9_000 - tick);
    assert!(!is_back, "known bug forgotten-package-comes-back");
}

#[test]
fn a_newer_import_does_not_put_a_forged_witness_in_the_place_of_a_valid_one() {
    let (mut rig, (parent, child)) = (rig(), rescue(10_000, 1));
    let forged = spend(&[Utxo::anchor_of(&parent), coin(1)], 10_000).version(3).bad_signature();
    rig.through(1, 1, package(10_000));
    let mut import = Import::decode(&rig.exports()[0]).unwrap();
    import.body.record.take_witnesses(&[forged.build()]);
    for tick in [2, 3] {
        import.body.record.order = Order::new(Mark { writer: 1, tick });
        rig.answer(Request::Import(Box::new(import.clone())), None);
        rig.restart();
        rig.settle();
        assert!(rig.pool.contains(&child.txid()));
    }
}

/// Two gateways that have not heard of each other each save a payment at a node of their own. The second
/// replaces it, and the first ends it with `ending`. Returns its state once the second node has all that.
fn state_after_two_endings(ending: impl Fn(&Tx) -> Request) -> Option<PackageState> {
    let payment = spend(&[coin(0)], 1_000).build();
    let (mut first, mut emptied, mut second) = (rig(), rig(), rig());
    first.through(1, 10, send_alone(&payment));
    emptied.through(1, 20, ending(&payment));
    second.through(3, 30, send_alone(&payment));
    second.through(3, 40, send_alone(&spend(&[coin(0)], 9_000).build()));
    second.import_all(&[emptied.exports(), first.exports()].concat());
    second.state(&payment)
}

fn send_alone(tx: &Tx) -> Request {
    Request::Submit(Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: false })
}

#[test]
fn a_payment_that_was_abandoned_once_and_replaced_once_stays_ended() {
    assert_eq!(state_after_two_endings(|payment| Request::Abandon(payment.txid())), None);
}

#[test]
fn a_payment_that_two_gateways_replaced_apart_stays_ended() {
    let state = state_after_two_endings(|_| send_alone(&spend(&[coin(0)], 5_000).build()));
    assert_eq!(state, None);
}

/// Two gateways that have not heard of each other each save the payment, and end it by an abandonment or
/// else a replacement. Returns the two copies, and then the two endings.
fn ended_apart(payment: &Tx, are_abandoned: [bool; 2]) -> Vec<Vec<u8>> {
    let made = |writer: u64, tick, request| {
        let mut rig = rig();
        rig.through(writer, tick, request);
        rig.exports().remove(0)
    };
    let ending = |at: usize| match are_abandoned[at] {
        true => Request::Abandon(payment.txid()),
        false => send_alone(&spend(&[coin(0)], [5_000, 9_000][at]).build()),
    };
    let copies = [1, 3].map(|writer| made(writer, 10, send_alone(payment)));
    [copies, [made(1, 20, ending(0)), made(3, 20, ending(1))]].concat()
}

#[test]
fn endings_count_together_in_any_order_and_only_once_each_call_has_one() {
    let payment = spend(&[coin(0)], 1_000).build();
    for are_abandoned in [[false, false], [false, true], [true, true]] {
        let exports = ended_apart(&payment, are_abandoned);
        for order in [[0, 1, 2, 3], [0, 1, 3, 2], [0, 2, 1, 3], [2, 0, 3, 1], [2, 3, 0, 1]] {
            let mut rig = rig();
            order[..3].iter().for_each(|at| _ = rig.import(&exports[*at]));
            assert_eq!(rig.state(&payment).is_some(), order[3] > 1, "{are_abandoned:?} {order:?}");
            rig.import(&exports[order[3]]);
            assert_eq!(rig.state(&payment), None, "{are_abandoned:?} {order:?}");
            rig.restart();
            assert_eq!(rig.state(&payment), None);
        }
    }
}

#[test]
fn endings_count_together_after_a_salvage_that_has_lost_every_note() {
    let payment = spend(&[coin(0)], 1_000).build();
    for are_abandoned in [[false, false], [false, true], [true, true]] {
        for count in [3, 4] {
            let mut rig = rig();
            rig.import_all(&ended_apart(&payment, are_abandoned)[..count]);
            let bodies = rig.disk.records().into_iter().filter(|(key, _)| key % 2 == 0);
            rig.disk = Arc::new(bodies.chain([crate::SALVAGE_MARK]).collect());
            rig.restart();
            assert_eq!(rig.state(&payment).is_some(), count == 3, "{are_abandoned:?}");
        }
    }
}

#[test]
fn endings_that_arrive_at_once_count_together_and_no_export_says_so() {
    let (mut home, payment) = (rig(), spend(&[coin(0)], 1_000).build());
    let exports = ended_apart(&payment, [false, true]);
    home.import_all(&exports[..2]);
    for bytes in &exports[2..] {
        home.call(Request::Import(Box::new(Import::decode(bytes).unwrap())));
    }
    home.settle();
    home.restart();
    assert_eq!(home.state(&payment), None);
    // The replacement may be on this disk alone.
    let mut other = rig();
    let query = Query { txid: Some(payment.txid()), with_superseded: true, ..Query::default() };
    home.list(query, 9)
        .iter()
        .for_each(|it| _ = other.import(&it.export().unwrap().unwrap().bytes));
    assert!(other.state(&payment).is_some());
}

#[test]
fn a_payment_that_three_gateways_saved_apart_is_live_only_while_one_of_them_wants_it() {
    let payment = spend(&[coin(0)], 1_000).build();
    for seed in 0..300 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut exports, mut is_wanted) = (Vec::new(), false);
        for writer in [1, 3, 5] {
            let (mut home, mut wants) = (rig(), false);
            for tick in 1..rng.random_range(3..5) {
                let choice = if tick == 1 { 0 } else { rng.random_range(0..6) };
                let request = match choice {
                    0 => send_alone(&payment),
                    1 | 2 => Request::Abandon(payment.txid()),
                    _ => send_alone(&spend(&[coin(0)], 3_000 * choice).build()),
                };
                // Its disk is lost, or its pool would refuse the payment.
                if choice == 0 || choice > 2 || rng.random() {
                    home = rig();
                }
                home.through(writer, 10 * tick, request);
                exports.extend(home.exports());
                wants = choice == 0;
            }
            is_wanted |= wants;
        }
        let mut nodes = [rig(), rig()];
        for node in &mut nodes {
            exports.shuffle(&mut rng);
            for bytes in &exports {
                node.call(Request::Import(Box::new(Import::decode(bytes).unwrap())));
                if rng.random() {
                    node.settle();
                    rng.random::<bool>().then(|| node.restart());
                }
            }
            node.settle();
            assert_eq!(node.state(&payment).is_some(), is_wanted, "seed {seed}");
        }
        for (from, to) in [(0, 1), (1, 0), (0, 1)] {
            nodes[to].import_all(&nodes[from].exports());
            assert_eq!(nodes[to].state(&payment).is_some(), is_wanted, "seed {seed}");
        }
        assert_eq!(nodes[0].digests(), nodes[1].digests(), "seed {seed}");
    }
}
