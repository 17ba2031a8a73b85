//! Express can be neither skipped nor clogged, and its forwarders are never paused.

use std::sync::Arc;

use ferro_chain::StandInVerifier;
use ferro_linearize::FeeRate;
use ferro_pool::{Limits, Pool};
use ferro_wire::LinkId;
use ferro_wire::gossip::GossipMessage;
use smallvec::smallvec;

use super::hostile::SALT;
use super::mesh::Mesh;
use super::*;
use crate::gossip::Settings;

const WALLET: usize = 3;
const PUPPET: usize = 9;

/// Builder 0 is three links from the wallet's node, and a puppet has dialled every member. Ticks are
/// so rare that only express can be quick.
fn route() -> Mesh {
    let mut mesh = Mesh::with_builders(4, 1);
    mesh.set(&Settings { tick_ms: 2_000, ..Settings::default() });
    for member in 0..=WALLET {
        if member > 0 {
            mesh.link(member, member - 1);
        }
        mesh.link(PUPPET, member);
        mesh.say(PUPPET, member, GossipMessage::Open(SALT));
    }
    mesh.run_ms(10_000);
    mesh
}

fn send(mesh: &mut Mesh, package: &[&Tx]) {
    mesh.submit(WALLET, package);
    mesh.express(WALLET, package);
}

fn assert_no_honest_peer_is_paused(mesh: &Mesh) {
    assert!(mesh.paused.iter().all(|(_, whom)| *whom == PUPPET), "{:?}", mesh.paused);
}

#[test]
fn a_heavy_package_takes_one_round_trip_more_at_each_hop() {
    let mut mesh = route();
    let parent = TxBuilder::new([Utxo::genesis(0)]).witness_pad(300_000).build();
    let package = [&parent, &child(&parent, 0, 200_000)];
    send(&mut mesh, &package);
    mesh.run_ms(3 * 95);
    assert!(mesh.holds(0, &package));
    assert_no_honest_peer_is_paused(&mesh);
}

#[test]
fn a_package_that_a_relay_already_has_is_passed_on() {
    let mut mesh = route();
    let rescue = payment(0, 5_000);
    (1..WALLET).for_each(|relay| mesh.submit(relay, &[&rescue]));
    send(&mut mesh, &[&rescue]);
    mesh.run_ms(3 * 35);
    assert!(mesh.holds(0, &[&rescue]));
}

#[test]
fn junk_that_the_next_hop_refuses_neither_delays_a_rescue_nor_pauses_its_forwarder() {
    for (count, pad, fee_sat) in [(400, 24_000, 900_000), (1_000, 0, 20_000)] {
        let mut mesh = route();
        let pin = TxBuilder::new((1..=count).map(Utxo::genesis)).fee_sat(5_000_000).build();
        mesh.submit(WALLET - 1, &[&pin]);
        for coin in 1..=count {
            let junk = TxBuilder::new([Utxo::genesis(coin)]).witness_pad(pad).fee_sat(fee_sat);
            mesh.say(PUPPET, WALLET, GossipMessage::Push(smallvec![junk.build()]));
        }
        let rescue = payment(0, 2_000);
        send(&mut mesh, &[&rescue]);
        mesh.run_ms(3 * 35);
        assert!(mesh.holds(0, &[&rescue]), "{pad}");
        mesh.run_ms(1_000);
        assert_no_honest_peer_is_paused(&mesh);
    }
}

#[test]
fn a_bump_loop_is_passed_on_once_a_tick_and_holds_up_no_other_replacement() {
    let mut mesh = route();
    (0..=WALLET).for_each(|member| mesh.submit(member, &[&payment(0, 1_000)]));
    for step in 1..=200 {
        mesh.say(PUPPET, WALLET, GossipMessage::Push(smallvec![payment(1, step * 1_000)]));
        mesh.run_ms(1);
    }
    let rescue = payment(0, 5_000);
    send(&mut mesh, &[&rescue]);
    mesh.run_ms(3 * 35);
    assert!(mesh.holds(0, &[&rescue]));
    assert!(mesh.members[WALLET].gossip.stats().pushes <= 3);
    mesh.run_ms(6_000);
    assert!(mesh.holds(0, &[&payment(1, 200_000)]));
}

#[test]
fn what_beats_recent_blocks_is_carried_through_relays_that_junk_has_filled() {
    let mut mesh = Mesh::with_builders(4, 1);
    mesh.block_price = FeeRate::new(20, 1);
    // Member 2 has room, between relays that have none.
    for member in [1, WALLET] {
        let limits = Limits { max_vbytes: 200_000, ..Limits::default() };
        mesh.members[member].pool = Pool::new(limits, Arc::new(StandInVerifier::new(128)), 0);
        for coin in 100..130 {
            let junk = TxBuilder::new([Utxo::genesis(coin)]).pad(9_000);
            mesh.submit_verified(member, &junk.fee_sat(u64::from(coin) * 6_000).build());
        }
    }
    (1..=WALLET).for_each(|member| mesh.link(member, member - 1));
    mesh.run_ms(3_000);
    let parents = [0, 1, 2].map(|coin| payment(coin, 0));
    let rescue = [&parents[0], &child(&parents[0], 0, 9_000)];
    let cheap = [&parents[1], &child(&parents[1], 0, 3_000)];
    mesh.express(WALLET, &rescue);
    mesh.express(WALLET, &cheap);
    mesh.run_ms(3 * 35);
    assert!(mesh.holds(0, &rescue) && !mesh.holds(1, &rescue));
    assert!(mesh.holds(2, &cheap) && !mesh.holds(0, &cheap));

    // Its signatures are verified first, or the forwarder would be blamed for a forgery.
    let forged = TxBuilder::new([Utxo::of(&parents[2], 0)]).fee_sat(9_000).bad_signature();
    mesh.link(PUPPET, 1);
    mesh.say(PUPPET, 1, GossipMessage::Open(SALT));
    mesh.say(PUPPET, 1, GossipMessage::Push(smallvec![parents[2].clone(), forged.build()]));
    mesh.run_ms(100);
    assert!(matches!(mesh.closed[..], [(1, PUPPET, _)]), "{:?}", mesh.closed);
}

#[test]
fn a_saved_package_crosses_a_new_link_first_even_between_different_tips() {
    let mut mesh = Mesh::with_builders(3, 1);
    mesh.link(1, 0);
    let parent = payment(0, 0);
    let package = [parent.clone(), child(&parent, 0, 2_000)];
    (1..5_000).for_each(|coin| mesh.submit(2, &[&payment(coin, 90_000)]));
    mesh.submit(2, &package.each_ref());
    (0..2).for_each(|member| mesh.connect_block(member));
    mesh.run_ms(10_000);
    mesh.link(2, 1);
    mesh.drive(2, |gossip, cx| gossip.offer_first(LinkId(1), &[package.clone().into()], cx));
    mesh.run_ms(6 * 32);
    assert!(mesh.holds(0, &package.each_ref()));
}

#[test]
fn a_relay_carries_on_no_witness_that_it_has_not_verified() {
    for is_confirmed in [false, true] {
        let mut mesh = Mesh::with_builders(2, 1);
        let limits = Limits { max_vbytes: 200_000, ..Limits::default() };
        mesh.members[1].pool = Pool::new(limits, Arc::new(StandInVerifier::new(0)), 0);
        for coin in 100..130 {
            let junk = TxBuilder::new([Utxo::genesis(coin)]).pad(9_000);
            mesh.submit(1, &[&junk.fee_sat(u64::from(coin) * 6_000).build()]);
        }
        mesh.link(1, 0);
        mesh.link(PUPPET, 1);
        mesh.say(PUPPET, 1, GossipMessage::Open(SALT));
        mesh.run_ms(3_000);

        // The builder lacks the parent, so it verifies whichever witness it is sent.
        let parent = TxBuilder::new([Utxo::genesis(0)]).fee_sat(500_000);
        let (sound, forged) = (parent.build(), parent.bad_signature().build());
        match is_confirmed {
            true => mesh.mine(1, std::slice::from_ref(&sound)),
            false => mesh.submit(1, &[&sound]),
        }
        let under_the_floor = child(&sound, 0, 1_000);
        mesh.say(PUPPET, 1, GossipMessage::Push(smallvec![forged, under_the_floor.clone()]));
        mesh.run_ms(200);
        assert!(mesh.closed.is_empty(), "{:?}", mesh.closed);
        assert_eq!(mesh.holds(0, &[&sound, &under_the_floor]), !is_confirmed);
    }
}

/// Gives a member a small pool, full of what pays over 60 sat/vB.
fn raise_floor(mesh: &mut Mesh, member: usize) {
    let limits = Limits { max_vbytes: 200_000, ..Limits::default() };
    mesh.members[member].pool = Pool::new(limits, Arc::new(StandInVerifier::new(0)), 0);
    for coin in 100..130 {
        let junk = TxBuilder::new([Utxo::genesis(coin)]).pad(9_000);
        mesh.submit(member, &[&junk.fee_sat(u64::from(coin) * 6_000).build()]);
    }
}

#[test]
fn a_relay_that_only_carried_a_package_is_offered_the_parent_that_it_has_room_for() {
    let mut mesh = Mesh::with_builders(2, 1);
    raise_floor(&mut mesh, 1);
    mesh.link(1, 0);
    mesh.link(PUPPET, 1);
    mesh.say(PUPPET, 1, GossipMessage::Open(SALT));
    mesh.run_ms(3_000);

    let parent = payment(0, 500_000);
    let under_the_floor = child(&parent, 0, 1_000);
    mesh.say(PUPPET, 1, GossipMessage::Push(smallvec![parent.clone(), under_the_floor.clone()]));
    mesh.run_ms(35);
    assert!(mesh.holds(0, &[&parent, &under_the_floor]) && !mesh.holds(1, &[&parent]));
    mesh.run_ms(500);
    assert!(mesh.holds(1, &[&parent]));
}

#[test]
fn a_parent_is_offered_by_itself_if_the_floor_passed_the_child_that_it_was_pushed_with() {
    let mut mesh = Mesh::with_builders(2, 1);
    mesh.link(1, 0);
    mesh.run_ms(3_000);

    raise_floor(&mut mesh, 0);
    let parent = payment(0, 500_000);
    let package = [&parent, &child(&parent, 0, 1_000)];
    mesh.submit(1, &package);
    mesh.express(1, &package);
    mesh.run_ms(500);
    assert!(mesh.holds(0, &[&parent]) && !mesh.holds(0, &package));
}

#[test]
fn a_parent_is_offered_by_itself_if_the_floor_passed_the_child_that_it_was_fetched_with() {
    // The request may come before the next tick or after it.
    for phase_ms in (0..100).step_by(10) {
        let mut mesh = Mesh::with_builders(2, 1);
        mesh.link(1, 0);
        mesh.run_ms(3_000);
        mesh.submit(1, &[&payment(1, 500_000)]);
        mesh.run_ms(100 + phase_ms);

        raise_floor(&mut mesh, 0);
        let parent = payment(0, 500_000);
        let too_heavy_to_push = TxBuilder::new([Utxo::of(&parent, 0)]).pad(30_000);
        let package = [&parent, &too_heavy_to_push.fee_sat(100_000).build()];
        mesh.submit(1, &package);
        mesh.express(1, &package);
        mesh.run_ms(500);
        assert!(mesh.holds(0, &[&parent]) && !mesh.holds(0, &package), "{phase_ms}");
    }
}
