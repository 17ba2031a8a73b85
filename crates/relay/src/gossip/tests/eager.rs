//! A link that a node depends on skips the tick, the offer and the request, and no other link does.

use ferro_wire::gossip::{GossipMessage, ShortId};

use super::hostile::{SALT, announce};
use super::jamming::time_ms;
use super::mesh::Mesh;
use super::*;

/// Each of `members` is given a payment every 20 ms, for two seconds.
fn run_traffic(mesh: &mut Mesh, members: &[usize], first_coin: u32) {
    let mut coins = first_coin..;
    for _ in 0..100 {
        for (member, coin) in members.iter().zip(&mut coins) {
            mesh.submit(*member, &[&payment(coin, 1_000)]);
        }
        mesh.run_ms(20);
    }
    mesh.run_ms(1_500);
}

fn assert_crosses_in_the_links_delay(mesh: &mut Mesh, hops: usize) {
    let parent = payment(0, 0);
    let rescue = [&parent, &child(&parent, 0, 2_000)];
    mesh.submit(0, &rescue);
    mesh.run_ms(hops as u64 * 33);
    assert!(mesh.holds(hops, &rescue));
}

#[test]
fn a_path_that_carries_everything_costs_only_its_delay_and_no_second_copy() {
    let mut mesh = Mesh::line(8);
    run_traffic(&mut mesh, &[0], 1);
    assert_crosses_in_the_links_delay(&mut mesh, 7);
    assert!(mesh.members[1..].iter().all(|member| member.gossip.stats().bodies == 102));
}

#[test]
fn children_that_only_pay_together_cross_it_as_quickly() {
    let mut mesh = Mesh::line(8);
    run_traffic(&mut mesh, &[0], 1);
    let parent = TxBuilder::new([Utxo::genesis(0)]).outputs(2).pad(1_000).build();
    let package = [&parent, &child(&parent, 0, 800), &child(&parent, 1, 800)];
    mesh.submit(0, &package);
    mesh.run_ms(7 * 33);
    assert!(mesh.holds(7, &package));
}

#[test]
fn a_node_whose_chosen_peers_withhold_invites_a_link_that_has_carried_nothing() {
    let mut mesh = Mesh::line(4);
    for (member, puppet) in (1..4).flat_map(|member| (10..17).map(move |puppet| (member, puppet))) {
        mesh.link(member, puppet);
        mesh.say(puppet, member, GossipMessage::Open(SALT));
        mesh.say(puppet, member, announce(ShortId { prefix: puppet as u32, tag: 0 }));
    }
    mesh.run_ms(1_000);
    assert_crosses_in_the_links_delay(&mut mesh, 3);
}

#[test]
fn invitations_end_when_there_is_a_choice_of_links() {
    let mut mesh = Mesh::line(4);
    run_traffic(&mut mesh, &[0, 1, 2, 3], 0);
    [(0, 2), (0, 3), (1, 3)].into_iter().for_each(|(from, to)| mesh.link(from, to));
    run_traffic(&mut mesh, &[0, 1, 2, 3], 1_000);
    let copies = |mesh: &Mesh| -> u64 {
        mesh.members.iter().map(|member| member.gossip.stats().duplicate_bodies).sum()
    };
    let before = copies(&mesh);
    run_traffic(&mut mesh, &[0, 1, 2, 3], 2_000);
    assert_eq!(copies(&mesh), before);
    assert!(mesh.closed.is_empty() && mesh.paused.is_empty());
}

/// The new links' first pages find nothing, and what is asked of them comes just after the old links' pushes.
#[test]
fn invitations_end_even_if_the_new_links_are_never_first() {
    let mut mesh = Mesh::line(4);
    run_traffic(&mut mesh, &[0, 1, 2, 3], 0);
    [(0, 2), (0, 3), (1, 3)].into_iter().for_each(|(from, to)| mesh.link(from, to));
    mesh.run_ms(1_000);
    run_traffic(&mut mesh, &[0, 1, 2, 3], 1_000);
    let copies = |mesh: &Mesh| -> u64 {
        mesh.members.iter().map(|member| member.gossip.stats().duplicate_bodies).sum()
    };
    let before = copies(&mesh);
    run_traffic(&mut mesh, &[0, 1, 2, 3], 2_000);
    assert_eq!(copies(&mesh), before);
}

#[test]
fn double_spends_do_not_end_the_invitations_on_a_path_that_carries_everything() {
    let mut mesh = Mesh::line(8);
    run_traffic(&mut mesh, &[0], 1);
    for coin in 1_000..1_020 {
        (0..8).for_each(|member| mesh.submit(member, &[&payment(coin, 1_000 + member as u64)]));
        mesh.run_ms(100);
    }
    let rescue = payment(0, 2_000);
    mesh.submit(0, &[&rescue]);
    super::jamming::assert_arrives(&mut mesh, (7, &[&rescue]), 7 * 33, |_| {});
}

/// With one honest link for each node, the honest links form a tree whose depth grows with the square
/// root of its size. `ferro sim one-honest-peer` has paths of 3.3 s at 1,000 nodes, so 12,000 have some of
/// over 11 s. This is one such path, with enough traffic for every hop to be eager.
#[test]
#[should_panic(expected = "known bug one-honest-link-is-too-slow-at-full-size")]
fn a_payment_crosses_the_deepest_tree_of_honest_links_in_ten_seconds() {
    let (mut mesh, mut steps) = (Mesh::line(140), 0);
    mesh.delay = std::time::Duration::from_millis(80);
    let mut traffic = |mesh: &mut Mesh| {
        steps += 1;
        if steps % 4 == 0 {
            mesh.submit(0, &[&payment(steps, 5_000)]);
        }
    };
    for _ in 0..3_000 {
        traffic(&mut mesh);
        mesh.run_ms(10);
    }
    let rescue = payment(0, 5_000);
    mesh.submit(0, &[&rescue]);
    let took_ms = time_ms(&mut mesh, (139, &[&rescue]), traffic);
    assert!(took_ms <= 15_000, "it takes much longer than the links' delay");
    assert!(took_ms <= PROMISED_MS, "known bug one-honest-link-is-too-slow-at-full-size");
}
