//! No call makes a saved or remembered witness heavier, or invalid.

use ferro_pool::Reason;

use super::*;
use crate::LadderSubmission;

/// A transaction, and its twin with a heavy witness.
fn twins(builder: TxBuilder) -> [Tx; 2] {
    [builder.build(), builder.witness_pad(20_000).build()]
}

impl Rig {
    fn assert_saved_as(&mut self, tx: &Tx) {
        self.restart_and_settle();
        assert_eq!(self.pool.twin_of(tx).map(Tx::weight), Some(tx.weight()));
    }
}

#[test]
fn a_repeat_keeps_the_lighter_witness_in_either_order() {
    let [light, heavy] = twins(spend(&[coin(0)], 20_000));
    for order in [[&light, &heavy], [&heavy, &light]] {
        for is_ladder in [false, true] {
            let mut rig = Rig::new(Limits::default());
            assert!(rig.relay(&[&heavy]));
            for tx in order {
                let (parents, children) = (Vec::new(), vec![tx.clone()]);
                let ladder = LadderSubmission {
                    parents,
                    children,
                    deadline_height: 100,
                    rung_is_goal: false,
                };
                match is_ladder {
                    true => assert!(rig.answer(Request::Ladder(ladder)).refusal().is_none()),
                    false => _ = rig.submit(&[tx]).unwrap(),
                }
            }
            rig.assert_saved_as(&light);
        }
    }
}

#[test]
fn a_repeat_keeps_its_witness_while_a_twin_is_confirmed() {
    let (mut rig, [light, heavy]) = (Rig::new(Limits::default()), twins(spend(&[coin(0)], 9_000)));
    rig.submit(&[&light]).unwrap();
    rig.mine(&[&heavy]);
    rig.submit(&[&light]).unwrap();
    rig.reorganize(1, &[vec![], vec![]]);
    rig.settle();
    rig.assert_saved_as(&light);
}

#[test]
fn a_bump_keeps_the_lighter_witness_of_the_parent_that_it_takes_over() {
    let (mut rig, [light, heavy]) = (Rig::new(Limits::default()), twins(spend(&[coin(0)], 9_000)));
    let child = |fee_sat| spend(&[Utxo::of(&light, 0)], fee_sat).build();
    assert!(rig.relay(&[&heavy, &child(1_000)]));
    rig.submit_as_stranger(&[&light, &child(1_000)]).unwrap();
    rig.submit_as_stranger(&[&heavy, &child(2_000)]).unwrap();
    rig.assert_saved_as(&light);
}

#[test]
fn an_import_keeps_the_lighter_witness_whoever_has_it() {
    let [light, heavy] = twins(spend(&[coin(0)], 20_000));
    for [own, imported] in [[&light, &heavy], [&heavy, &light]] {
        let [mut rig, mut source] = [(); 2].map(|()| Rig::new(Limits::default()));
        rig.submit(&[own]).unwrap();
        source.settle();
        source.submit(&[imported]).unwrap();
        rig.import(&source.exports()[0]);
        rig.assert_saved_as(&light);
    }
}

#[test]
fn the_lighter_of_two_refused_twins_is_remembered() {
    let [light, heavy] = twins(spend(&[coin(0)], 0));
    for order in [[&light, &heavy], [&heavy, &light]] {
        let mut rig = Rig::new(Limits::default());
        for tx in order {
            assert_eq!(rig.submit_as_stranger(&[tx]).unwrap_err().reason, Reason::MinRelayFee);
        }
        rig.submit_as_stranger(&[&spend(&[Utxo::of(&light, 0)], 1_000).build()]).unwrap();
    }
}

#[test]
fn a_forged_parent_takes_the_place_of_no_valid_one() {
    let valid = spend(&[coin(0)], 0).witness_pad(100).build();
    let forged = spend(&[coin(0)], 0).bad_signature().build();
    for order in [[&valid, &forged], [&forged, &valid]] {
        let mut rig = Rig::new(Limits::default());
        for tx in order {
            rig.with(|saved, cx| saved.remember_parent(tx.clone(), Submitter::STRANGER, cx));
        }
        rig.submit_as_stranger(&[&spend(&[Utxo::of(&valid, 0)], 1_000).build()]).unwrap();
    }
}

#[test]
fn a_flood_of_free_parents_parts_no_parent_from_its_child() {
    let large = |nth: u32| spend(&[coin(10 + nth)], 0).witness_pad(390_000).build();
    let alike = |nth| spend(&[coin(10)], 0).sequence(u32::MAX - nth).witness_pad(30_000).build();
    for flood in [Vec::from_iter((0..40).map(large)), (0..400).map(alike).collect()] {
        let mut rig = Rig::new(Limits::default());
        let parent = spend(&[coin(0)], 0).witness_pad(31_000).build();
        for tx in flood.iter().chain([&parent]).chain(&flood) {
            let call = rig.send(&[tx]);
            assert_eq!(rig.verdict(call).unwrap_err().reason, Reason::MinRelayFee);
        }
        rig.submit(&[&spend(&[Utxo::of(&parent, 0)], 20_000).build()]).unwrap();
    }
}
