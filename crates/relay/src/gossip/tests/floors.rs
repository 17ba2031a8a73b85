//! What a full pool has turned away comes back when a block makes room.

use std::sync::Arc;

use ferro_chain::StandInVerifier;
use ferro_pool::{Limits, Pool};

use super::jamming::assert_arrives;
use super::mesh::Mesh;
use super::*;

/// More than the routine pages show in a minute.
const RICH: usize = 10_000;

fn rich() -> Vec<Tx> {
    (100_000..)
        .step_by(10)
        .take(RICH)
        .map(|coin| payment(coin, 100_000 + u64::from(coin)))
        .collect()
}

fn vbytes(txs: &[Tx]) -> u64 {
    txs.iter().map(|tx| u64::from(tx.vsize())).sum()
}

/// A line whose pools all hold the rich payments. The last has room for `spare_vbytes` more.
fn ending_in_a_small_pool(count: u8, spare_vbytes: u64) -> Mesh {
    let (mut mesh, rich) = (Mesh::new(count), rich());
    let limits = Limits { max_vbytes: vbytes(&rich) + spare_vbytes, ..Limits::default() };
    mesh.members.last_mut().unwrap().pool = Pool::new(limits, Arc::new(StandInVerifier::new(0)), 0);
    for index in 0..usize::from(count) {
        rich.iter().for_each(|tx| mesh.submit_verified(index, tx));
    }
    mesh.run_ms(300);
    (1..usize::from(count)).for_each(|index| mesh.link(index - 1, index));
    mesh.run_ms(2_000);
    mesh
}

fn mine_everywhere(mesh: &mut Mesh, txs: &[Tx]) {
    (0..mesh.members.len()).rev().for_each(|index| mesh.mine(index, txs));
}

#[test]
fn all_that_was_evicted_comes_back_when_the_floor_falls() {
    let cheap: Vec<Tx> = (0..9_000).map(|coin| payment(coin, 1_000 + u64::from(coin))).collect();
    let dear: Vec<Tx> = (20_000..29_100).map(|coin| payment(coin, 50_000)).collect();
    let mut mesh = ending_in_a_small_pool(3, vbytes(&dear));
    for txs in [&cheap, &dear] {
        txs.iter().for_each(|tx| mesh.submit_verified(0, tx));
        mesh.run_ms(10_000);
    }
    assert!(!mesh.holds(2, &[&cheap[0]]) && !mesh.holds(2, &[&cheap[8_000]]));

    mine_everywhere(&mut mesh, &dear);
    assert_arrives(&mut mesh, (2, &Vec::from_iter(&cheap)), 3_000, |_| {});
}

/// The pool evicts nothing for what it refuses. So its floor never rises.
#[test]
fn what_a_full_pool_refused_comes_when_a_block_makes_room() {
    let (dear, cheap) = ([0, 1].map(|coin| payment(coin, 50_000)), payment(2, 1_000));
    let mut mesh = ending_in_a_small_pool(2, vbytes(&dear) - 1);
    for tx in dear.iter().chain([&cheap]) {
        mesh.submit(0, &[tx]);
        mesh.run_ms(500);
    }
    mesh.run_ms(15_000);
    assert!(!mesh.holds(1, &[&cheap]));
    let offers = mesh.members[1].gossip.stats().offers;
    mine_everywhere(&mut mesh, &dear);
    assert_arrives(&mut mesh, (1, &[&cheap]), 1_000, |_| {});
    assert!(mesh.members[1].gossip.stats().offers - offers < 2_000, "the whole pool was listed");
}

#[test]
fn a_fallen_floor_is_refilled_from_a_neighbour_that_gets_the_block_late() {
    let dear: Vec<Tx> = (1..10).map(|coin| payment(coin, 50_000)).collect();
    let (mut mesh, cheap) = (ending_in_a_small_pool(2, vbytes(&dear[2..])), payment(0, 1_000));
    for tx in [&cheap].into_iter().chain(&dear) {
        mesh.submit(0, &[tx]);
        mesh.run_ms(1_500);
    }
    assert!(!mesh.holds(1, &[&cheap]));
    mesh.mine(1, &dear);
    mesh.connect_block(1);
    mesh.run_ms(7_000);
    mesh.mine(0, &dear);
    mesh.connect_block(0);
    assert_arrives(&mut mesh, (1, &[&cheap]), 1_000, |_| {});
}

#[test]
fn what_is_under_a_floor_that_a_block_is_about_to_lower_comes_when_it_falls() {
    let dear: Vec<Tx> =
        (1..10).map(|coin| payment(coin, 50_000 + u64::from(coin) * 1_000)).collect();
    let (mut mesh, cheap) = (ending_in_a_small_pool(2, vbytes(&dear[2..])), payment(0, 5_000));
    for tx in &dear {
        mesh.submit(0, &[tx]);
        mesh.run_ms(500);
    }
    mesh.mine(0, &dear);
    let offers = mesh.members[1].gossip.stats().offers;
    mesh.submit(0, &[&cheap]);
    mesh.run_ms(1_500);
    assert_eq!(mesh.members[1].gossip.stats().offers, offers);
    mesh.mine(1, &dear);
    assert_arrives(&mut mesh, (1, &[&cheap]), 300, |_| {});
}

/// The full pool has room for the parent, and would have to evict better payments for its large child.
#[test]
fn a_parent_that_fits_a_full_pool_gets_in_although_its_child_does_not() {
    let parent = payment(0, 3_000);
    let child = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(60_000).pad(1_000).build();
    let arrives_with = |txs: &[&Tx]| {
        let mut mesh = ending_in_a_small_pool(2, parent.vsize().into());
        mesh.submit(0, txs);
        mesh.run_ms(PROMISED_MS);
        mesh.holds(1, &[&parent])
    };
    assert!(arrives_with(&[&parent]), "it does not fit alone");
    assert!(arrives_with(&[&parent, &child]));
}

#[test]
fn a_full_pool_takes_as_much_of_a_chunk_as_fits() {
    let mut chain = vec![payment(0, 0)];
    (1..20).for_each(|at| chain.push(child(&chain[at - 1], 0, 1_000 * at as u64)));
    let mut mesh = ending_in_a_small_pool(2, vbytes(&chain[..12]));
    let chain = Vec::from_iter(&chain);
    mesh.submit(0, &chain);
    assert_arrives(&mut mesh, (1, &chain[..12]), 1_000, |_| {});
}

/// The full pool either refuses the first child with its parent, or has a floor that keeps it from being offered.
#[test]
fn a_child_follows_the_parent_that_its_sibling_has_paid_for() {
    let pauses_and_fees = [(500, 900_000), (500, 9_000_000), (20_000, 9_000_000)];
    for (rise_sat, (pause_ms, fee_sat)) in
        [0, 1].into_iter().flat_map(|rise| pauses_and_fees.map(|case| (rise, case)))
    {
        let mut mesh = ending_in_a_small_pool(3, 10_000);
        for coin in 1..10 {
            let cheap = TxBuilder::new([Utxo::genesis(coin)]).pad(2_000);
            mesh.submit_verified(2, &cheap.fee_sat(200_000 + rise_sat * u64::from(coin)).build());
        }
        let parent = TxBuilder::new([Utxo::genesis(0)]).outputs(2).pad(2_000).build();
        let first = child(&parent, 0, 50_000);
        mesh.run_ms(500);
        mesh.submit(0, &[&parent, &first]);
        mesh.run_ms(pause_ms);
        assert!(!mesh.holds(2, &[&parent]));
        mesh.submit(0, &[&child(&parent, 1, fee_sat)]);
        assert_arrives(&mut mesh, (2, &[&parent, &first]), 1_000, |_| {});
    }
}

/// The cheap ones pay just under the pool's worst, so their offers look no different.
#[test]
fn a_full_relay_does_not_fetch_all_of_a_larger_pool_in_vain() {
    let filler = |coin, fee_sat| TxBuilder::new([Utxo::genesis(coin)]).pad(20_000).fee_sat(fee_sat);
    let dear = Vec::from_iter((0..50).map(|coin| filler(coin, 22_900).build()));
    let cheap = Vec::from_iter((50..2_000).map(|coin| filler(coin, 22_000).build()));
    let mut mesh = Mesh::new(2);
    let limits = Limits { max_vbytes: vbytes(&dear) + 1_000, ..Limits::default() };
    mesh.members[1].pool = Pool::new(limits, Arc::new(StandInVerifier::new(0)), 0);
    mesh.link(1, 0);
    dear.iter().chain(&cheap).for_each(|tx| mesh.submit_verified(0, tx));
    for blocks in 1..=2 {
        mesh.run_ms(30_000);
        let bodies = mesh.members[1].gossip.stats().bodies;
        assert!(bodies < 600 * blocks, "{bodies}");
        mine_everywhere(&mut mesh, &[]);
    }
    mesh.run_ms(30_000);
    mine_everywhere(&mut mesh, &dear);
    mesh.run_ms(3_000);
    assert_eq!(mesh.members[1].pool.len(), dear.len());
}

/// Each small child would have its heavy sibling offered again, at every node that it reaches.
#[test]
fn small_children_cannot_make_a_flood_of_their_heavy_siblings() {
    let mut mesh = Mesh::new(2);
    mesh.has_receipts = true;
    mesh.link(0, 1);
    let parent = |coin| TxBuilder::new([Utxo::genesis(coin)]).outputs(2).fee_sat(200).build();
    let parents = Vec::from_iter((0..60).map(parent));
    for parent in &parents {
        let heavy = TxBuilder::new([Utxo::of(parent, 0)]).witness_pad(380_000).fee_sat(400_000);
        [parent, &heavy.build()].into_iter().for_each(|tx| mesh.submit_verified(0, tx));
        mesh.run_ms(500);
    }
    // A node that is idle forgets nothing.
    for coin in 100..130 {
        mesh.submit_verified(0, &payment(coin, 500));
        mesh.run_ms(500);
    }
    let offers = mesh.members[1].gossip.stats().offers;
    parents.iter().for_each(|parent| mesh.submit_verified(0, &child(parent, 1, 5_000)));
    mesh.run_ms(1_000);
    assert_eq!(mesh.members[1].gossip.stats().offers - offers, parents.len() as u64);
}
