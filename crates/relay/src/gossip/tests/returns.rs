//! Packages that leave the pools and come back while relays believe that they have spread.

use super::jamming::assert_arrives;
use super::mesh::Mesh;
use super::vacancies::crowded_line;
use super::*;

/// Has `tx` spread along a line, and then has `leave` take it out of every pool.
fn assert_spreads_again(tx: &Tx, leave: impl Fn(&mut Mesh, usize)) {
    let mut mesh = crowded_line(3);
    mesh.submit(0, &[tx]);
    assert_arrives(&mut mesh, (2, &[tx]), 1_000, |_| {});
    (0..3).for_each(|index| leave(&mut mesh, index));
    assert!((0..3).all(|index| !mesh.holds(index, &[tx])));
    mesh.submit(0, &[tx]);
    assert_arrives(&mut mesh, (2, &[tx]), 1_000, |_| {});
}

#[test]
fn what_confirmed_and_was_undone_without_returning_spreads_again() {
    let tx = payment(0, 2_000);
    assert_spreads_again(&tx, |mesh, index| {
        mesh.mine(index, std::slice::from_ref(&tx));
        mesh.reorganize(index, (&[], &[]));
    });
}

#[test]
fn what_lost_to_a_rival_in_a_block_that_was_undone_spreads_again() {
    let rival = [TxBuilder::new([0, 1].map(Utxo::genesis)).fee_sat(5_000).build()];
    assert_spreads_again(&payment(0, 2_000), |mesh, index| {
        mesh.mine(index, &rival);
        mesh.reorganize(index, (&rival, &[payment(1, 5_000)]));
    });
}

#[test]
fn a_payment_that_a_package_displaces_at_the_far_end_returns() {
    let mut mesh = crowded_line(3);
    let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(2_000).outputs(2).build();
    let (tx, rival, payer) =
        (child(&parent, 0, 10_000), child(&parent, 0, 500), child(&parent, 1, 11_000));
    mesh.submit(0, &[&parent, &tx]);
    assert_arrives(&mut mesh, (2, &[&tx]), 1_000, |_| {});
    mesh.submit(2, &[&parent, &rival, &payer]);
    assert!(!mesh.holds(2, &[&tx]));
    assert_arrives(&mut mesh, (2, &[&tx]), 10_000, |_| {});
}

#[test]
fn what_was_not_final_while_a_tip_was_lower_comes_back_from_a_neighbour_that_kept_it() {
    let mut mesh = crowded_line(2);
    (0..6).for_each(|at| mesh.connect_block(at % 2));
    let tx = TxBuilder::new([Utxo::genesis(0)]).fee_sat(2_000).lock_time(3).build();
    mesh.submit(0, &[&tx]);
    assert_arrives(&mut mesh, (1, &[&tx]), 1_000, |_| {});
    mesh.run_ms(20_000);
    (0..2).for_each(|_| mesh.undo_empty_block(1));
    mesh.run_ms(1_000);
    assert!(!mesh.holds(1, &[&tx]));
    (0..2).for_each(|_| mesh.connect_block(1));
    assert_arrives(&mut mesh, (1, &[&tx]), 3_000, |_| {});
}
