//! Attacks that make an honest link carry little, with far less junk than counts as a flood.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, ShortId};
use ferro_wire::prefix_of;

use super::hostile::{SALT, with_puppets};
use super::jamming::assert_arrives;
use super::mesh::Mesh;
use super::*;

/// Runs `attack` every 10 ms. After three seconds, a payment that all the junk outbids must cross in time.
fn cross(mesh: &mut Mesh, most_ms: u64, mut attack: impl FnMut(&mut Mesh)) {
    for _ in 0..300 {
        attack(mesh);
        mesh.run_ms(10);
    }
    let rescue = payment(0, 2_000);
    mesh.submit(0, &[&rescue]);
    assert_arrives(mesh, (1, &[&rescue]), most_ms, attack);
    assert!(mesh.closed.is_empty() && !mesh.paused.contains(&(1, 0)));
}

pub(super) fn junk(coin: u32) -> TxBuilder {
    TxBuilder::new([Utxo::genesis(coin)]).fee_sat(9_000)
}

#[test]
fn twins_that_each_end_has_with_another_witness_do_not_throttle_the_link() {
    let mut coins = 1..;
    cross(&mut Mesh::line(2), 300, |mesh| {
        for coin in coins.by_ref().take(10) {
            mesh.submit_verified(0, &junk(coin).witness_pad(1).build());
            mesh.submit_verified(1, &junk(coin).build());
        }
    });
}

#[test]
pub(super) fn junk_that_comes_another_way_once_it_has_been_asked_for_does_not_throttle_the_link() {
    let mut coins = 1..;
    let mut unsent = BTreeMap::new();
    cross(&mut Mesh::line(2), 300, |mesh| {
        for tx in coins.by_ref().take(10).map(|coin| junk(coin).build()) {
            mesh.submit_verified(0, &tx);
            unsent.insert(prefix_of(tx.txid()), tx);
        }
        let asked: Vec<_> = mesh.asked_of(0).map(|id| id.prefix).collect();
        for tx in asked.iter().filter_map(|prefix| unsent.remove(prefix)) {
            mesh.submit_verified(1, &tx);
        }
    });
}

/// Gives a member a heavy transaction, and returns the id under which each puppet was offered it.
fn offer_heavy(mesh: &mut Mesh, member: usize) -> Vec<(usize, ShortId)> {
    mesh.submit(member, &[&junk(1 << 30).witness_pad(390_000).fee_sat(900_000).build()]);
    mesh.run_ms(500);
    let offers = mesh.to_puppets.drain(..).filter_map(|(puppet, message)| match message {
        GossipMessage::Announce { offers, .. } => Some((puppet, offers[0].id)),
        _ => None,
    });
    offers.collect()
}

fn fetch_often(id: ShortId) -> GossipMessage {
    GossipMessage::Fetch { whole_chunks: false, ids: vec![id; MAX_ITEMS] }
}

#[test]
fn a_peer_is_not_read_for_as_long_as_it_has_too_many_requests_waiting() {
    let mut mesh = with_puppets(1);
    let (_, id) = offer_heavy(&mut mesh, 1)[0];
    let mut messages = 0;
    for _ in 0..1_000 {
        if mesh.is_read(2, 1) {
            mesh.say(2, 1, fetch_often(id));
            messages += 1;
        }
        mesh.run_ms(10);
        mesh.to_puppets.clear();
    }
    assert_eq!(messages, 21);
}

/// Member 1 has dialled member 0, and so have a hundred strangers who take all that they can.
pub(super) fn among_greedy_strangers() -> Mesh {
    let mut mesh = Mesh::new(2);
    mesh.link(1, 0);
    for puppet in 2..102 {
        mesh.link(puppet, 0);
        mesh.say(puppet, 0, GossipMessage::Open(SALT));
    }
    for (puppet, id) in offer_heavy(&mut mesh, 0) {
        mesh.say(puppet, 0, fetch_often(id));
    }
    mesh
}

/// Member 0 is given `per_s` children a second, each of a parent that member 1 has refused.
fn cross_orphans(parent_pad: usize, child_pad: usize, per_s: usize) {
    let mut mesh = among_greedy_strangers();
    let pin_and_feed = |coin| {
        mesh.submit(1, &[&junk(coin).fee_sat(20_000_000).build()]);
        let parent = junk(coin).outputs(50).witness_pad(parent_pad).fee_sat(20_000_000).build();
        mesh.submit(0, &[&parent]);
        parent
    };
    let count = (per_s * 33).div_ceil(50);
    let parents: Vec<Tx> = (1..=count as u32).map(pin_and_feed).collect();
    let (mut steps, mut sent) = (0, 0);
    cross(&mut mesh, 500, |mesh| {
        steps += 1;
        while sent < steps * per_s / 100 {
            let coin = Utxo::of(&parents[sent % count], (sent / count) as u32);
            let fee_sat = 9_000 + 20 * child_pad as u64;
            let child = TxBuilder::new([coin]).witness_pad(child_pad).fee_sat(fee_sat).build();
            mesh.submit_verified(0, &child);
            sent += 1;
        }
        mesh.to_puppets.clear();
    });
}

#[test]
fn orphans_of_heavy_parents_do_not_put_a_link_in_line_with_greedy_strangers() {
    cross_orphans(30_000, 0, 50);
}

#[test]
fn orphans_that_are_sent_twice_do_not_put_a_link_in_line_with_greedy_strangers() {
    cross_orphans(0, 6_000, 100);
    cross_orphans(0, 1_500, 400);
}

/// Each step gives member 0 so many orphans. Fifty share a parent, which member 1 refuses.
fn orphans(parent_pad: usize, per_step: usize) -> impl FnMut(&mut Mesh) {
    let (mut coins, mut parent) = (50.., payment(0, 0));
    move |mesh: &mut Mesh| {
        for coin in coins.by_ref().take(per_step) {
            if coin % 50 == 0 {
                parent = junk(coin).outputs(50).witness_pad(parent_pad).fee_sat(900_000).build();
                mesh.submit(1, &[&junk(coin).fee_sat(900_000).build()]);
                mesh.submit_verified(0, &parent);
            }
            mesh.submit_verified(0, &child(&parent, coin % 50, 20_000));
        }
        mesh.to_puppets.clear();
    }
}

/// A counterparty's child has paid for the commitment at member 0, and member 1 has refused that child.
/// So the rescue is a chunk by itself, and member 1 has to ask for its parent.
fn cross_with_a_parent_that_must_be_asked_for(
    mut mesh: Mesh,
    (junk_pad, per_step): (usize, usize),
) {
    let commitment = TxBuilder::new([Utxo::genesis(0)]).outputs(2).pad(2_000).build();
    let coins = [Utxo::of(&commitment, 1), Utxo::genesis(1 << 29)];
    mesh.submit(1, &[&junk(1 << 29).fee_sat(500_000).build()]);
    mesh.submit(0, &[&commitment, &TxBuilder::new(coins).fee_sat(500_000).build()]);
    let mut attack = orphans(junk_pad, per_step);
    for _ in 0..800 {
        attack(&mut mesh);
        mesh.run_ms(10);
    }
    let rescue = child(&commitment, 0, 10_000);
    mesh.submit(0, &[&rescue]);
    assert_arrives(&mut mesh, (1, &[&commitment, &rescue]), 500, attack);
}

#[test]
fn a_stranger_gets_a_rescue_s_parent_while_heavier_junk_and_greedy_strangers_take_all_else() {
    cross_with_a_parent_that_must_be_asked_for(among_greedy_strangers(), (0, 0));
    cross_with_a_parent_that_must_be_asked_for(among_greedy_strangers(), (30_000, 1));
}

#[test]
fn answers_about_vacant_coins_do_not_put_a_link_in_line_with_greedy_strangers() {
    cross_vacancies(among_greedy_strangers(), 100_000);
}

#[test]
fn answers_about_vacant_coins_do_not_use_up_what_the_link_is_served() {
    cross_vacancies(Mesh::line(2), 390_000);
}

/// Member 1 keeps seeing coins freed, and is then offered heavy junk that it still refuses.
fn cross_vacancies(mut mesh: Mesh, pad: usize) {
    let mut step = 0;
    let (cycled, pinned) = (1..=20, 100);
    for coin in cycled.clone() {
        mesh.submit(1, &[&junk(pinned + coin).fee_sat(9_000_000).build()]);
        let heavy = TxBuilder::new([coin, pinned + coin].map(Utxo::genesis)).witness_pad(pad);
        mesh.submit(0, &[&heavy.fee_sat(9_000_000).build()]);
    }
    mesh.run_ms(10_000);
    let mut attack = |mesh: &mut Mesh| {
        step += 1;
        if step % 60 == 0 {
            mesh.submit_verified(1, &junk(1_000 + step).build());
            let coins = cycled.clone().chain([1_000 + step]).map(Utxo::genesis);
            mesh.submit_verified(1, &TxBuilder::new(coins).fee_sat(9_000_000).build());
        } else if step % 60 == 1 && step > 1 {
            mesh.submit_verified(1, &junk(999 + step).fee_sat(9_100_000).build());
        }
        mesh.to_puppets.clear();
    };
    for _ in 0..1_000 {
        attack(&mut mesh);
        mesh.run_ms(10);
    }
    cross(&mut mesh, 500, attack);
}

#[test]
fn orphans_in_large_clusters_do_not_use_up_what_the_link_is_served() {
    for (per_step, is_stranger) in [(15, false), (15, true)] {
        let mut mesh = if is_stranger { among_greedy_strangers() } else { Mesh::line(2) };
        cross(&mut mesh, 1_000, orphans(0, per_step));
    }
}

/// Member 1 checks 8,000 signatures a second. The junk has half as many, in bursts, and 500 twins a second.
#[test]
fn second_copies_among_slow_verdicts_do_not_throttle_the_link() {
    let (mut mesh, mut coins, mut steps) = (Mesh::new(2), 1.., 0);
    mesh.make_signatures_costly(1, ferro_pool::Limits::default());
    (mesh.members[1].job_ms, mesh.delay) = (8, Duration::from_millis(150));
    mesh.link(1, 0);
    mesh.run_ms(1_000);
    let mut attack = |mesh: &mut Mesh| {
        steps += 1;
        for _ in (0..60).filter(|_| steps % 50 == 0) {
            let inputs = coins.by_ref().take(33).map(Utxo::genesis);
            mesh.submit_verified(0, &TxBuilder::new(inputs).fee_sat(500_000).build());
        }
        for coin in coins.by_ref().take(5) {
            mesh.submit_verified(0, &junk(coin).witness_pad(1).build());
            mesh.submit_verified(1, &junk(coin).build());
        }
    };
    for _ in 0..700 {
        attack(&mut mesh);
        mesh.run_ms(10);
    }
    cross(&mut mesh, 1_000, attack);
}
