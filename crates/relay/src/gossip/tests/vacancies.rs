//! Losers whose conflict only the last member saw, or only the last few.

use std::sync::Arc;

use ferro_chain::StandInVerifier;
use ferro_pool::{Limits, MAX_VACANCIES, Pool};
use ferro_wire::gossip::GossipMessage;

use super::mesh::Mesh;
use super::*;

/// Longer than anything stays in the orphanage.
const LONG_MS: u64 = 15_000;
const ALLOWED_MS: u64 = 2_000;

fn spend(coins: impl IntoIterator<Item = u32>) -> TxBuilder {
    TxBuilder::new(coins.into_iter().map(Utxo::genesis))
}

/// A line whose pools hold more than a pool sync's pages show, all of it better than any victim here,
/// and whose blocks are too small for a victim to be worth restoring.
pub(super) fn crowded_line(count: u8) -> Mesh {
    let mut mesh = Mesh::new(count);
    let crowd: Vec<Tx> = (1_000..9_000).map(|coin| payment(coin, 200_000)).collect();
    for index in 0..usize::from(count) {
        let limits = Limits { block_vbytes: 10_000, ..Limits::default() };
        mesh.members[index].pool = Pool::new(limits, Arc::new(StandInVerifier::new(0)), 0);
        crowd.iter().for_each(|tx| mesh.submit(index, &[tx]));
    }
    mesh.run_ms(300);
    (1..usize::from(count)).for_each(|index| mesh.link(index - 1, index));
    mesh.run_ms(2_000);
    mesh
}

/// The other members have `pins` when the first gets `victim`, and neither can outbid the other.
/// Then `withdrawal` takes a pin away.
fn assert_gets_in(pins: &[&[&Tx]], victim: &[&Tx], wait_ms: u64, withdrawal: &Tx) {
    let mut mesh = crowded_line(3);
    for pin in pins {
        (1..3).for_each(|index| mesh.submit(index, pin));
    }
    mesh.submit(0, victim);
    mesh.run_ms(wait_ms);
    assert!(mesh.holds(0, victim) && !mesh.holds(1, victim));
    mesh.submit(2, &[withdrawal]);
    mesh.run_ms(ALLOWED_MS);
    assert!(mesh.holds(2, victim));
}

#[test]
fn a_refused_package_gets_in_when_its_pin_goes_long_after() {
    let (parent, pin) = (payment(0, 0), spend([0, 1]).fee_sat(20_100).build());
    let victim = [&parent, &child(&parent, 0, 20_000)];
    assert_gets_in(&[&[&pin]], &victim, LONG_MS, &payment(1, 21_000));
}

#[test]
fn a_refused_package_gets_in_when_only_its_rival_s_child_goes() {
    let (parent, rival) = (payment(0, 0), payment(0, 1));
    let paying = TxBuilder::new([Utxo::of(&rival, 0), Utxo::genesis(1)]).fee_sat(20_100).build();
    let victim = [&parent, &child(&parent, 0, 20_000)];
    assert_gets_in(&[&[&rival, &paying]], &victim, LONG_MS, &payment(1, 21_000));
}

#[test]
fn a_refused_package_gets_in_when_any_member_leaves_its_full_cluster() {
    let parent = spend([0]).outputs(64).fee_sat(5_000).build();
    let member = |vout| TxBuilder::new([Utxo::of(&parent, vout), Utxo::genesis(vout)]);
    let mut cluster = vec![parent.clone(), member(1).fee_sat(100_000).pad(40_000).build()];
    cluster.extend((2..64).map(|vout| member(vout).fee_sat(5_000).build()));
    let victim = [&parent, &child(&parent, 0, 20_000)];
    let mut mesh = crowded_line(2);
    mesh.submit(1, &Vec::from_iter(&cluster));
    mesh.submit(0, &victim);
    mesh.run_ms(LONG_MS);
    assert!(mesh.holds(0, &victim) && !mesh.holds(1, &victim));
    mesh.submit(1, &[&payment(2, 120_000)]);
    mesh.run_ms(ALLOWED_MS);
    assert!(mesh.holds(1, &victim));
}

#[test]
fn an_orphan_gets_in_when_a_conflict_that_it_does_not_watch_goes() {
    let pins =
        [0, 1, 2, 3, 4].map(|coin| spend([coin, 10 + coin]).fee_sat(9_000).pad(5_000).build());
    let (pins, victim) = (pins.each_ref().map(|pin| [pin]), spend(0..5).fee_sat(40_000).build());
    let pins = pins.each_ref().map(|pin| &pin[..]);
    assert_gets_in(&pins, &[&victim], 1_000, &payment(12, 10_000));
}

#[test]
fn a_package_too_cheap_to_restore_comes_back_after_a_cycle_that_one_node_saw() {
    let mut mesh = crowded_line(2);
    let parent = payment(0, 0);
    let victim = [&parent, &child(&parent, 0, 20_000)];
    mesh.submit(0, &victim);
    mesh.run_ms(LONG_MS);
    mesh.submit(1, &[&spend([0, 1]).fee_sat(21_000).build()]);
    mesh.submit(1, &[&payment(1, 22_000)]);
    assert!(!mesh.holds(1, &victim));
    mesh.run_ms(ALLOWED_MS);
    assert!(mesh.holds(1, &victim));
}

/// The rival wins only with its sibling's fee, so the neighbour takes the sibling alone.
#[test]
fn a_package_too_cheap_to_restore_comes_back_at_once_if_it_outbids_its_own_rival() {
    let mut mesh = crowded_line(2);
    let parent = payment(0, 0);
    let victim = [&parent, &child(&parent, 0, 3_000)];
    mesh.submit(0, &victim);
    mesh.run_ms(LONG_MS);
    mesh.submit(1, &[&parent, &child(&parent, 0, 400), &child(&parent, 2, 9_000)]);
    assert!(!mesh.holds(1, &victim));
    mesh.run_ms(ALLOWED_MS);
    assert!(mesh.holds(1, &victim));
}

#[test]
fn a_loop_of_bumps_over_a_loser_asks_for_nothing() {
    let mut mesh = Mesh::line(1);
    mesh.link(0, 1);
    mesh.submit(0, &[&payment(0, 1_000)]);
    for step in 2..100 {
        let parent = payment(0, step);
        mesh.submit(0, &[&parent, &child(&parent, 0, step * 1_000)]);
        mesh.run_ms(100);
    }
    assert!(!mesh.to_puppets.iter().any(|(_, sent)| matches!(sent, GossipMessage::Vacant(_))));
}

#[test]
fn losers_get_in_although_more_coins_are_freed_than_a_question_names() {
    let coins = 10_000..10_000 + 2 * MAX_VACANCIES as u32;
    let (pin, victim) =
        (spend(coins.clone()).fee_sat(200_000).build(), payment(coins.end - 1, 2_000));
    assert_gets_in(&[&[&pin]], &[&victim], LONG_MS, &payment(coins.start, 210_000));
}
