//! What must neither raise a ladder nor hold it back: guesses, repeats, replays, queues and disks.

use ferro_pool::Reason;
use ferro_wire::NodeId;

use super::ladders::{rung, with_ladder};
use super::*;
use crate::PackageState::{Confirmed, Pooled};
use crate::record::Terms;

fn ladder() -> Rig {
    with_ladder(Limits::default(), 50)
}

fn submit_again(rig: &mut Rig) {
    rig.try_ladder(&Vec::from_iter((0..5).map(rung)), 50).unwrap().verdict.unwrap();
}

/// One builder of three asks for one rung more, again and again. Returns where that ends.
fn after_nagging(rig: &mut Rig) -> usize {
    for _ in 0..5 {
        rig.settle();
        rig.hear_quotes(&[1], 3);
    }
    rig.rung().0
}

#[test]
fn a_rung_that_a_builder_names_is_only_a_request() {
    let refusal =
        Refusal { conflicts: vec![rung(4).txid()], ..Refusal::new(Reason::InsufficientFee, "") };
    for (naming, builder_count, expected) in [(1, 21, 0), (2, 21, 4), (1, 3, 0), (2, 3, 4)] {
        let mut rig = ladder();
        rig.hear(vec![(NodeId([0; 32]), refusal.clone()); naming], builder_count);
        assert_eq!(rig.rung(), (expected, Pooled), "{naming} of {builder_count}");
    }
}

#[test]
fn only_a_new_block_renews_a_lone_builders_allowance() {
    let import_of_a_later_copy = |rig: &mut Rig| {
        let mut other = Rig::new(Limits::default());
        other.run_for(Duration::from_secs(600));
        submit_again(&mut other);
        assert_eq!(rig.import(&other.exports()[0]), crate::ImportOutcome::Saved);
    };
    let tricks: [&dyn Fn(&mut Rig); 3] = [&submit_again, &Rig::restart, &import_of_a_later_copy];
    for (index, trick) in tricks.into_iter().enumerate() {
        let mut rig = ladder();
        assert_eq!(after_nagging(&mut rig), 2);
        trick(&mut rig);
        assert_eq!(after_nagging(&mut rig), 2, "trick {index}");
        rig.mine(&[]);
        assert_eq!(after_nagging(&mut rig), 4);
    }
}

#[test]
fn a_lone_builder_does_not_get_halfway_again_at_a_second_copy() {
    let mut rig = ladder();
    assert!(rig.relay(&[&rung(2)]));
    assert_eq!(after_nagging(&mut rig), 2);
}

#[test]
fn blocks_that_are_fetched_again_after_a_false_start_cost_no_rung() {
    let mut rig = Rig::new(Limits::default());
    (0..9).for_each(|_| rig.mine(&[]));
    submit_again(&mut rig);
    (rig.chain, rig.builders_height) = (MemoryView::new(), Some(9));
    for _ in 0..9 {
        rig.restart();
        rig.settle();
        rig.mine(&[]);
    }
    assert_eq!(rig.rung(), (0, Pooled));
    rig.mine(&[]);
    assert_eq!(rig.rung(), (1, Pooled));
}

#[test]
fn a_tip_that_dips_on_its_way_up_costs_only_the_height_that_it_gains() {
    let mut rig = Rig::new(Limits::default());
    (0..3).for_each(|_| rig.mine(&[]));
    submit_again(&mut rig);
    rig.coming = Some(rig.chain.tip().hash);
    rig.reorganize(3, &[]);
    rig.settle();
    rig.coming = None;
    rig.reorganize(0, &[vec![], vec![], vec![], vec![]]);
    assert_eq!(rig.rung(), (1, Pooled));
}

#[test]
fn a_block_on_its_way_costs_a_new_ladder_nothing_even_after_a_restart() {
    let mut rig = Rig::new(Limits::default());
    let mut ahead = rig.chain.clone();
    ahead.connect(&[]);
    (rig.coming, rig.builders_height) = (Some(ahead.tip().hash), Some(1));
    submit_again(&mut rig);
    rig.restart();
    rig.coming = None;
    for expected in [0, 1] {
        rig.mine(&[]);
        assert_eq!(rig.rung(), (expected, Pooled));
    }
}

#[test]
fn a_rung_that_a_full_disk_refused_is_written_when_it_works_or_at_a_stop() {
    for stops_at_once in [false, true] {
        let mut rig = ladder();
        rig.is_disk_full = true;
        assert!(rig.relay(&[&rescue(10_000, 2).1]));
        assert_eq!(rig.rung(), (2, Pooled));
        rig.is_disk_full = false;
        if stops_at_once {
            rig.with(|saved, cx| saved.handle_stop(cx.clock.now));
            rig.disk.apply(rig.writes.drain(..).flat_map(|write| write.changes));
        } else {
            rig.settle();
        }
        rig.restart();
        assert_eq!(rig.rung(), (2, Pooled));
    }
}

#[test]
fn a_package_that_beats_the_going_price_is_quoted_nothing_while_it_waits() {
    let mut rig = Rig::new(Limits { max_vbytes: 1_000, ..Limits::default() });
    rig.going_price = Some(FeeRate::new(1, 1));
    assert!(rig.relay(&[&spend(&[coin(9)], 9_000_000).pad(850).build()]));
    let tx = spend(&[coin(0)], 1_000).build();
    rig.submit(&[&tx]).unwrap();
    let refusal = |rig: &mut Rig| rig.status(tx.txid()).unwrap().refusal.unwrap();
    assert_eq!(refusal(&mut rig).shortfall_sat, None);

    rig.going_price = Some(FeeRate::new(20, 1));
    assert_eq!(refusal(&mut rig).shortfall_sat, Some(20 * u64::from(tx.vsize()) - 1_000));
}

#[test]
fn a_price_without_a_quorum_raises_no_ladder_that_is_submitted_or_repeated() {
    for is_repeat in [true, false] {
        let mut rig = Rig::new(Limits { max_vbytes: 1_000, ..Limits::default() });
        rig.going_price = Some(FeeRate::new(1, 1));
        assert!(rig.relay(&[&spend(&[coin(9)], 9_000_000).pad(850).build()]));
        if is_repeat {
            submit_again(&mut rig);
        }
        rig.unproven_price = Some(FeeRate::new(300, 1));
        submit_again(&mut rig);
        assert_eq!(rig.rung().0, 0, "{is_repeat}");
    }
}

#[test]
fn a_wallets_repeat_mends_the_witnesses_of_an_imported_ladder() {
    let parent = rescue(0, 1).0;
    let forged = |fee_sat| {
        spend(&[Utxo::anchor_of(&parent), coin(1)], fee_sat).version(3).bad_signature().build()
    };
    for (index, fee_sat) in [(1, 8_000), (0, 2_000)] {
        let mut import = crate::Import::decode(&ladder().exports()[0]).unwrap();
        let Terms::Ladder { rungs, .. } = &mut import.body.record.terms else { unreachable!() };
        rungs[index].child = forged(fee_sat);
        let mut rig = Rig::new(Limits::default());
        rig.call(Request::Import(Box::new(import)));
        rig.sync();

        submit_again(&mut rig);
        rig.restart();
        assert_eq!(rig.rung(), (0, Pooled));
        // Nor does a repeat put a forgery in the place of what is sound.
        rig.try_ladder(&[rung(0), forged(8_000), rung(2), rung(3), rung(4)], 50).unwrap();
        rig.mine(&[]);
        assert_eq!(rig.rung(), (1, Pooled));
    }
}

#[test]
fn a_ladder_that_has_confirmed_is_taken_by_a_node_that_never_had_it() {
    for confirmed in [0, 2, 4] {
        let mut rig = Rig::new(Limits::default());
        rig.mine(&[&rescue(0, 1).0, &rung(confirmed)]);
        let stranger = spend(&[coin(7)], 900_000).build();
        for other in [stranger, rung(confirmed)] {
            assert!(rig.try_ladder(&[rung(confirmed), other], 50).is_err());
        }
        submit_again(&mut rig);
        assert_eq!(rig.rung(), (confirmed, Confirmed));
        rig.reorganize(1, &[vec![], vec![]]);
        assert_eq!(rig.rung(), (confirmed, Pooled));
    }
}

#[test]
fn a_rung_that_nobody_could_verify_is_verified_after_a_reorganization() {
    let (mut rig, parent) = (Rig::new(Limits::default()), rescue(0, 1).0);
    let forged = spend(&[Utxo::anchor_of(&parent), coin(1)], 8_000).version(3).bad_signature();
    rig.mine(&[&parent, &rung(0)]);
    rig.try_ladder(&[rung(0), forged.build()], 3).unwrap().verdict.unwrap();
    rig.reorganize(1, &[vec![], vec![]]);
    rig.settle();
    assert!(rig.pool.contains(&rung(0).txid()), "the forged top rung is not acceptable");
}
