//! Attacks on what an honest link shares with strangers, at the end that did not dial it.

use std::time::Duration;

use ferro_wire::gossip::GossipMessage;
use smallvec::smallvec;

use super::hostile::SALT;
use super::jamming::assert_arrives;
use super::mesh::Mesh;
use super::throttling::junk;
use super::*;
use crate::CloseReason;

pub(super) fn run(mesh: &mut Mesh, millis: u64, attack: &mut impl FnMut(&mut Mesh)) {
    for _ in 0..millis / 10 {
        attack(mesh);
        mesh.run_ms(10);
    }
}

pub(super) fn add_strangers(mesh: &mut Mesh, member: usize, puppets: std::ops::Range<usize>) {
    for puppet in puppets {
        mesh.link(puppet, member);
        mesh.say(puppet, member, GossipMessage::Open(SALT));
    }
}

/// A puppet hands a member a transaction.
pub(super) fn bring(mesh: &mut Mesh, (puppet, member): (usize, usize), tx: Tx) {
    mesh.say(puppet, member, GossipMessage::Push(vec![smallvec![tx]]));
    assert!(mesh.closed.iter().all(|closed| matches!(closed.2, CloseReason::Unwanted(_))));
}

/// Three members in a row, with a hundred strangers at the middle one. The first two have a commitment, whose
/// only child conflicts at the last.
fn commitment_that_the_last_lacks(last_link: (usize, usize), pad: usize) -> (Mesh, Tx) {
    let mut mesh = Mesh::new(3);
    [(0, 1), last_link].into_iter().for_each(|(from, to)| mesh.link(from, to));
    add_strangers(&mut mesh, 1, 10..110);
    mesh.run_ms(300);
    let commitment = TxBuilder::new([Utxo::genesis(0)]).outputs(2).pad(pad).build();
    let coins = [Utxo::of(&commitment, 1), Utxo::genesis(1 << 29)];
    mesh.submit(2, &[&junk(1 << 29).fee_sat(5_000_000).build()]);
    mesh.submit(0, &[&commitment, &TxBuilder::new(coins).fee_sat(5_000_000).build()]);
    (mesh, commitment)
}

/// A hundred strangers bring member 1 orphans. Member 2 has dialled it.
#[test]
fn orphans_from_many_strangers_do_not_keep_back_a_rescue_s_parent() {
    let (mut mesh, commitment) = commitment_that_the_last_lacks((2, 1), 2_000);
    let (mut coins, mut parent) = (50.., payment(0, 0));
    let mut attack = |mesh: &mut Mesh| {
        for coin in coins.by_ref().take(2) {
            if coin % 50 == 0 {
                parent = junk(coin).outputs(50).fee_sat(2_000_000).build();
                mesh.submit_verified(2, &junk(coin).fee_sat(2_000_000).build());
                mesh.submit_verified(1, &parent);
            }
            let orphan = child(&parent, coin % 50, 20_000);
            bring(mesh, (10 + coin as usize % 100, 1), orphan);
        }
        mesh.to_puppets.clear();
    };
    run(&mut mesh, 20_000, &mut attack);
    let rescue = child(&commitment, 0, 10_000);
    mesh.submit(0, &[&rescue]);
    assert_arrives(&mut mesh, (2, &[&commitment, &rescue]), 1_000, attack);
}

/// A stranger claims a floor that nothing reaches, so for six seconds after a block every offer is kept for it.
#[test]
fn offers_that_are_kept_for_a_stranger_s_floor_do_not_hold_up_new_ones() {
    let (mut mesh, mut coins) = (Mesh::line(2), 1..);
    mesh.members[0].timer_ms = 4;
    add_strangers(&mut mesh, 0, 10..120);
    mesh.say(10, 0, GossipMessage::Floor { sat_per_kvb: u64::MAX });
    (0..2).for_each(|member| mesh.connect_block(member));
    let mut attack = |mesh: &mut Mesh| {
        for tx in coins.by_ref().take(50).map(|coin| junk(coin).build()) {
            (0..2).for_each(|member| mesh.submit_verified(member, &tx));
        }
        mesh.to_puppets.clear();
    };
    run(&mut mesh, 2_000, &mut attack);
    let rescue = payment(0, 2_000);
    mesh.submit(0, &[&rescue]);
    assert_arrives(&mut mesh, (1, &[&rescue]), 1_000, attack);
}

/// The counterparty's child is in the rescue's chunk at the relays, and conflicts at member 2.
#[test]
fn a_heavy_sibling_does_not_make_a_rescue_wait_with_heavy_junk() {
    let mut mesh = Mesh::line(3);
    add_strangers(&mut mesh, 1, 10..110);
    let commitment = TxBuilder::new([Utxo::genesis(0)]).outputs(2).pad(1_000).build();
    let sibling = TxBuilder::new([Utxo::of(&commitment, 1), Utxo::genesis(1 << 29)]);
    let sibling = sibling.witness_pad(380_000).fee_sat(3_000_000).build();
    for coin in 1..=800 {
        let tx = junk(coin).witness_pad(100_000).fee_sat(1_000_000).build();
        bring(&mut mesh, (10 + coin as usize % 100, 1), tx);
        mesh.run_ms(2);
    }
    let rescue = child(&commitment, 0, 25_000);
    mesh.submit(2, &[&junk(1 << 29).fee_sat(2_900_000).build()]);
    mesh.submit(0, &[&commitment, &sibling, &rescue]);
    assert_arrives(&mut mesh, (2, &[&commitment, &rescue]), 1_000, |mesh| mesh.to_puppets.clear());
}

#[test]
fn a_burst_of_orphans_does_not_keep_back_a_rescue_s_parent() {
    let (mut mesh, commitment) = commitment_that_the_last_lacks((2, 1), 20_000);
    let pin_and_feed = |coin| {
        let parent = junk(coin).outputs(50).witness_pad(13_000).fee_sat(2_000_000).build();
        mesh.submit_verified(2, &junk(coin).fee_sat(2_000_000).build());
        mesh.submit_verified(1, &parent);
        parent
    };
    let parents: Vec<Tx> = (1..=8).map(pin_and_feed).collect();
    mesh.run_ms(9_000);
    for at in 0..400 {
        let orphan = child(&parents[at / 50], at as u32 % 50, 90_000);
        bring(&mut mesh, (10 + at % 100, 1), orphan);
    }
    mesh.run_ms(500);
    let rescue = child(&commitment, 0, 40_000);
    mesh.submit(0, &[&rescue]);
    assert_arrives(&mut mesh, (2, &[&commitment, &rescue]), 1_000, |mesh| mesh.to_puppets.clear());
}

/// A few heavy orphans keep the line in use, and then more light ones come than a tick lets out of it.
#[test]
fn a_burst_of_light_orphans_does_not_push_a_rescue_s_parent_out_of_the_line() {
    let (mut mesh, commitment) = commitment_that_the_last_lacks((1, 2), 2_000);
    let pin_and_feed = |coin| {
        let parent = junk(coin).outputs(10).fee_sat(2_000_000).build();
        mesh.submit_verified(2, &junk(coin).fee_sat(2_000_000).build());
        mesh.submit_verified(1, &parent);
        parent
    };
    let parents: Vec<Tx> = (1..=400).map(pin_and_feed).collect();
    mesh.run_ms(9_000);
    let heavy = junk(999).outputs(50).witness_pad(390_000).fee_sat(2_000_000).build();
    mesh.submit_verified(2, &junk(999).fee_sat(2_000_000).build());
    mesh.submit_verified(1, &heavy);
    (0..50).for_each(|vout| mesh.submit_verified(1, &child(&heavy, vout, 300)));
    mesh.run_ms(1_000);
    let mut orphans = 0..4_000;
    let mut attack = |mesh: &mut Mesh| {
        for at in orphans.by_ref().take(25) {
            let orphan = child(&parents[at / 10], at as u32 % 10, 90_000);
            bring(mesh, (10 + at % 100, 1), orphan);
        }
        mesh.to_puppets.clear();
    };
    run(&mut mesh, 500, &mut attack);
    let rescue = child(&commitment, 0, 40_000);
    mesh.submit(0, &[&rescue]);
    assert_arrives(&mut mesh, (2, &[&commitment, &rescue]), 3_000, attack);
}

/// The backlog keeps the small children waiting until they are no longer recent.
#[test]
fn stale_offers_of_small_children_do_not_bring_their_heavy_siblings() {
    let (mut mesh, mut coins) = (Mesh::new(2), 1..);
    mesh.delay = Duration::from_millis(150);
    mesh.link(0, 1);
    mesh.run_ms(1_000);
    for coin in coins.by_ref().take(45_000) {
        mesh.submit_verified(0, &junk(coin).witness_pad(1_000).fee_sat(50_000).build());
    }
    for coin in coins.by_ref().take(20) {
        let parent = junk(coin).outputs(40).pad(300).fee_sat(0).build();
        let sibling =
            TxBuilder::new([Utxo::of(&parent, 0)]).witness_pad(370_000).fee_sat(2_400_000);
        mesh.submit(0, &[&parent, &sibling.build()]);
        (1..40).for_each(|vout| mesh.submit_verified(0, &child(&parent, vout, 3_400)));
    }
    for coin in coins.take(15) {
        mesh.run_ms(1_000);
        let rescue = payment(coin, 90_000);
        mesh.submit(0, &[&rescue]);
        assert_arrives(&mut mesh, (1, &[&rescue]), 1_500, |_| {});
    }
}

/// As above, but each child was a chunk by itself when it was offered, and its parent's payer has gone since.
#[test]
fn stale_offers_whose_chunks_have_grown_do_not_block_the_link() {
    let (mut mesh, mut coins) = (Mesh::new(2), 100..);
    mesh.delay = Duration::from_millis(150);
    mesh.link(0, 1);
    let parents = heavy_parents_with_payers(&mut mesh);
    mesh.run_ms(9_000);
    for coin in coins.by_ref().take(45_000) {
        mesh.submit_verified(0, &junk(coin).witness_pad(1_000).fee_sat(50_000).build());
    }
    for parent in &parents {
        (1..40).for_each(|vout| mesh.submit_verified(0, &child(parent, vout, 3_400)));
    }
    mesh.run_ms(4_000);
    (20..40).for_each(|coin| mesh.submit(0, &[&junk(coin).fee_sat(4_100_000).build()]));
    for coin in coins.take(15) {
        mesh.run_ms(1_000);
        let rescue = payment(coin, 90_000);
        mesh.submit(0, &[&rescue]);
        assert_arrives(&mut mesh, (1, &[&rescue]), 1_500, |_| {});
    }
}

/// Each payer also spends a coin from 20 to 39.
fn heavy_parents_with_payers(mesh: &mut Mesh) -> Vec<Tx> {
    let heavy = |coin| junk(coin).outputs(40).witness_pad(370_000).fee_sat(0).build();
    let parents: Vec<Tx> = (0..20).map(heavy).collect();
    for (parent, coin) in parents.iter().zip(20..) {
        let payer = TxBuilder::new([Utxo::of(parent, 0), Utxo::genesis(coin)]).fee_sat(4_000_000);
        mesh.submit(0, &[parent, &payer.build()]);
    }
    parents
}

#[test]
fn chunks_that_grow_between_a_page_and_its_requests_do_not_block_the_link() {
    let mut mesh = Mesh::new(2);
    for parent in heavy_parents_with_payers(&mut mesh) {
        (1..40).for_each(|vout| mesh.submit_verified(0, &child(&parent, vout, 3_400)));
    }
    mesh.run_ms(9_000);
    mesh.link(0, 1);
    while mesh.members[1].pool.len() < 30 {
        mesh.run_ms(1);
    }
    (20..40).for_each(|coin| mesh.submit(0, &[&junk(coin).fee_sat(4_100_000).build()]));
    for coin in 100..105 {
        mesh.run_ms(500);
        let rescue = payment(coin, 90_000);
        mesh.submit(0, &[&rescue]);
        assert_arrives(&mut mesh, (1, &[&rescue]), 1_500, |_| {});
    }
}
