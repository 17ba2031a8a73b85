//! No answer depends on a false match in an index, or on what a bound has let go of.

use super::calls::lone;
use super::copies::rig;
use super::*;
use crate::EventKind;
use crate::cramped::Room;

fn payment(nth: u32, fee_sat: u64) -> Tx {
    spend(&[coin(nth)], fee_sat).build()
}

#[test]
fn a_parked_call_is_adopted_beside_later_records_that_only_seem_to_share_its_coin() {
    Room::cramp();
    let mut rig = Rig::leader();
    (0..30).for_each(|nth| assert!(rig.answer(lone(&payment(nth, 1_000))).refusal().is_none()));
    let late = Vec::from_iter((30..40).map(|nth| payment(nth, 1_000)));
    late.iter().for_each(|tx| _ = rig.route(lone(tx), 0, true));
    (0..2).for_each(|_| rig.commit());
    assert!(late.iter().all(|tx| rig.state(tx) == Some(PackageState::Pooled)));
}

#[test]
fn a_bump_ends_a_record_that_only_seems_to_have_it() {
    Room::cramp();
    let mut rig = rig();
    for nth in 0..30 {
        let [old, bump] = [1_000, 5_000].map(|fee_sat| payment(nth, fee_sat));
        [&old, &bump].into_iter().for_each(|tx| _ = rig.submit(&[tx]).unwrap());
        assert_eq!(rig.state(&old), None);
    }
}

#[test]
fn a_conflict_has_its_rival_and_height_although_its_block_is_not_kept() {
    let (mut rig, rival) = (rig(), payment(0, 9_000));
    rig.submit(&[&payment(0, 1_000)]).unwrap();
    let full = |first: u32| Vec::from_iter((first..first + 300).map(|nth| payment(nth, 500)));
    rig.reorganize(0, &[[full(1_000), vec![rival.clone()]].concat(), full(2_000), full(3_000)]);
    rig.settle();
    let conflicts = rig.events.iter().filter_map(|event| match &event.kind {
        EventKind::Conflicted { height, by } => Some((*height, by.to_vec())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(conflicts), [(1, vec![rival])]);
}

#[test]
fn a_slot_takes_its_next_state_beside_records_that_only_seem_to_have_the_last() {
    Room::cramp();
    let mut rig = Rig { audit: None, ..rig() };
    (100..160).for_each(|nth| _ = rig.submit(&[&payment(nth, 1_000)]).unwrap());
    for sequence in 0..30 {
        let txs = vec![spend(&[coin(0)], 1_000 + sequence).lock_time(500).build()];
        let funding = Some(coin(0).outpoint);
        rig.arm_state(crate::Arming { txs, ladder: None, rung_is_goal: false, funding }, sequence);
    }
    assert_eq!(rig.saved.watch_stats().armed, 1);
}
