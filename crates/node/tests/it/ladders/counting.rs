//! Which blocks cost a rung: those made after the builders could have it, whatever the clocks say and whenever the blocks come.

use std::time::Duration;

use ferro_chain::ChainView;
use ferro_node::Call;

use super::FAR_DEADLINE;
use super::world::{BLOCK_VBYTES, World};
use crate::rig::{contact, network};

const HOUR_MS: i64 = 3_600_000;

#[test]
fn only_the_blocks_that_were_made_after_a_ladder_count_against_it() {
    for (blocks_after, away_s) in [(0, 0), (0, 60), (2, 5)] {
        let mut world = World::new(2, 12, 1);
        world.set_wallet_linked(false);
        (0..5).for_each(|_| world.pass_over(false));
        world.run_s(2);
        world.submit(FAR_DEADLINE);
        world.run_s(away_s);
        // It has the builders' word before it has their old blocks, and is cut off again for the new ones.
        world.rig.delay = Duration::from_millis(200);
        world.set_wallet_linked(true);
        while world.rung_at(0).is_none() {
            world.run_ms(10);
        }
        world.run_ms(400);
        world.set_wallet_linked(false);
        for _ in 0..blocks_after {
            world.run_s(2);
            world.pass_over(false);
        }
        world.run_s(away_s);
        world.set_wallet_linked(true);
        world.run_s(20);
        assert_eq!(world.rung_at(0), Some(blocks_after));
    }
}

/// The first builder is cut off, and makes five blocks. The wallet's node stays with the second.
fn partitioned() -> World {
    let mut world = World::new(2, 12, 1);
    world.rig.call(0, Call::SetNetworkActive(false));
    for _ in 0..5 {
        world.run_s(2);
        world.pass_over(false);
    }
    world.run_s(3);
    world
}

fn rung_after_a_late_healing(mut world: World) -> Option<usize> {
    world.run_s(60);
    world.rig.call(0, Call::SetNetworkActive(true));
    world.run_s(30);
    assert_eq!(world.rig.node(world.wallet).chain().tip().height, 5);
    world.rung_at(0)
}

#[test]
fn old_blocks_cost_a_ladder_nothing_however_late_they_come() {
    let mut world = partitioned();
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    world.pass_over_at(1, false);
    assert_eq!(rung_after_a_late_healing(world), Some(1));
}

#[test]
fn old_blocks_cost_nothing_at_a_node_that_has_seen_no_fresh_one() {
    let mut world = partitioned();
    world.set_wallet_linked(false);
    world.pass_over_at(1, false);
    world.run_s(20);
    world.submit(FAR_DEADLINE);
    world.set_wallet_linked(true);
    let rung = rung_after_a_late_healing(world);
    assert_eq!(rung, Some(0));
}

#[test]
fn a_block_that_is_made_soon_after_a_copys_rung_passes_it_over() {
    let mut world = World::new(2, 12, 1);
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    world.rig.push_as_stranger(world.wallet, &[vec![world.rungs[3].clone()]]);
    world.run_s(3);
    world.pass_over(false);
    world.run_s(3);
    assert_eq!(world.rung_at(0), Some(4));
}

#[test]
fn a_block_that_is_made_before_a_cut_lets_a_ladder_out_costs_nothing() {
    let mut world = World::new(1, 4, 1);
    world.set_wallet_linked(false);
    world.submit(FAR_DEADLINE);
    world.run_s(2);
    world.pass_over(false);
    world.set_wallet_linked(true);
    world.run_s(5);
    assert_eq!(world.rung_at(0), Some(0));
}

#[test]
fn a_ladder_that_is_saved_out_of_touch_climbs_for_a_block_of_the_same_second() {
    let mut world = World::new(1, 4, 1);
    world.set_wallet_linked(false);
    world.submit(FAR_DEADLINE);
    world.set_wallet_linked(true);
    world.run_ms(100);
    world.pass_over(false);
    world.run_s(5);
    assert_eq!(world.rung_at(0), Some(1));
}

#[test]
fn a_ladder_climbs_for_the_blocks_of_the_few_builders_that_are_left() {
    let mut world = World::new(5, 4, 1);
    (1..5).for_each(|builder| world.rig.kill(builder, 0));
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    world.pass_over(false);
    world.run_s(3);
    assert_eq!(world.rung_at(0), Some(1));
}

#[test]
fn a_ladder_that_is_down_pays_for_the_blocks_of_those_that_answered_while_one_builder_hung() {
    let mut world = World::new(3, 4, 1);
    world.rig.hosts[2].is_paused = true;
    world.submit(FAR_DEADLINE);
    world.run_s(5);
    world.rig.kill(world.wallet, 0);
    world.pass_over(false);
    world.rig.start(world.wallet);
    world.run_s(20);
    assert_eq!(world.rung_at(0), Some(1));
}

#[test]
fn a_block_of_the_same_second_costs_nothing_if_it_is_older_than_the_ladder() {
    // The relay has a peer, and so no reason to think that it is behind.
    let mut world = World::new(2, 12, 1);
    world.rig.call(0, Call::SetNetworkActive(false));
    (0..5).for_each(|_| world.pass_over(false));
    world.run_ms(100);
    world.submit(FAR_DEADLINE);
    assert_eq!(rung_after_a_late_healing(world), Some(0));
}

#[test]
fn a_block_that_comes_at_once_after_a_copys_rung_passes_it_over() {
    let mut world = World::new(2, 12, 1);
    world.submit(FAR_DEADLINE);
    world.rig.push_as_stranger(world.wallet, &[vec![world.rungs[3].clone()]]);
    world.run_ms(300);
    world.pass_over(false);
    world.run_s(3);
    assert_eq!(world.rung_at(0), Some(4));
}

#[test]
fn a_rush_of_blocks_counts_at_a_node_that_was_out_of_touch() {
    let mut world = World::new(1, 12, 1);
    (0..20).for_each(|_| world.pass_over(false));
    world.set_wallet_linked(false);
    (0..2).for_each(|_| world.pass_over(false));
    world.run_ms(100);
    world.submit(FAR_DEADLINE);
    world.set_wallet_linked(true);
    world.run_ms(100);
    (0..3).for_each(|_| world.pass_over(false));
    world.run_s(5);
    assert_eq!(world.rung_at(0), Some(3));
}

/// The relay is cut off while the first builder makes two blocks, and takes a ladder. That builder makes a
/// third once the cut has let the ladder out. Returns its rung once it has them all.
fn rung_after_two_old_blocks_and_a_new_one(mut world: World) -> Option<usize> {
    world.set_wallet_linked(false);
    for _ in 0..2 {
        world.pass_over(false);
        world.run_ms(400);
    }
    world.submit(FAR_DEADLINE);
    world.set_wallet_linked(true);
    world.run_ms(800);
    world.pass_over(false);
    world.run_s(20);
    world.rung_at(world.wallet)
}

fn with_wrong_clock(mut world: World, host: usize, error_ms: i64) -> World {
    world.rig.kill(host, 0);
    world.rig.hosts[host].clock_error_ms = error_ms;
    world.rig.start(host);
    world.run_s(20);
    world
}

/// A builder, a relay, and a relay without a courier that is linked only to the first.
fn line() -> World {
    let mut hosts = network(1, 2, BLOCK_VBYTES, false);
    let peers = &mut hosts[2].peers;
    (peers.bootstrap, peers.outbound, peers.addnode) = (Vec::new(), 0, vec![contact(1)]);
    hosts[1].peers.outbound = 1;
    hosts[0].peers.outbound = 0;
    World::on(hosts, 12, 1)
}

#[test]
fn a_wrong_clock_at_the_relay_or_at_a_builder_changes_no_climb() {
    for error_ms in [-HOUR_MS, -900, 900, HOUR_MS] {
        for (world, host) in [(World::new(2, 12, 1), 0), (World::new(2, 12, 1), 2), (line(), 2)] {
            let world = with_wrong_clock(world, host, error_ms);
            let rung = rung_after_two_old_blocks_and_a_new_one(world);
            assert_eq!(rung, Some(1), "{error_ms} ms at {host}");
        }
    }
}

#[test]
fn one_builders_clock_does_not_date_anothers_blocks() {
    for error_ms in [-HOUR_MS, HOUR_MS] {
        let world = with_wrong_clock(World::new(2, 12, 1), 1, error_ms);
        assert_eq!(rung_after_two_old_blocks_and_a_new_one(world), Some(1));
    }
}

/// The builder is cut off, and makes blocks before the ladder. Meanwhile the node has only a relay,
/// whose clock is off by `error_ms`. Then the builder is back for the node, and for the relay if that `is_linked`,
/// and makes the new blocks.
fn rung_beside_a_relay(error_ms: i64, [old, new]: [usize; 2], is_linked: bool) -> Option<usize> {
    let mut hosts = network(1, 2, BLOCK_VBYTES, true);
    hosts[2].peers.addnode = vec![contact(0), contact(1)];
    hosts[1].peers.addnode = vec![contact(0)];
    hosts.iter_mut().for_each(|host| host.peers.outbound = 0);
    let mut world = with_wrong_clock(World::on(hosts, 12, 1), 1, error_ms);
    world.rig.call(0, Call::SetNetworkActive(false));
    if !is_linked {
        world.rig.cut(0, 1);
    }
    // After a start it has heard only the relay.
    let mut world = with_wrong_clock(world, 2, 0);
    (0..old).for_each(|_| world.pass_over(false));
    world.run_s(2);
    world.submit(FAR_DEADLINE);
    world.run_s(42);
    world.rig.call(0, Call::SetNetworkActive(true));
    world.run_s(60);
    (0..new).for_each(|_| world.pass_over(false));
    world.run_s(5);
    world.rung_at(0)
}

#[test]
fn a_relays_wrong_clock_changes_no_climb_although_it_is_the_only_peer_for_a_while() {
    for (error_ms, old, new) in [(0, 3, 1), (60_000, 3, 1), (-60_000, 3, 1), (4_000, 0, 2)] {
        assert_eq!(rung_beside_a_relay(error_ms, [old, new], false), Some(new), "{error_ms} ms");
    }
}

#[test]
fn a_relays_wrong_clock_changes_no_climb_although_it_brings_the_blocks_before_the_builder_answers()
{
    let rung = |error_ms| rung_beside_a_relay(error_ms, [3, 1], true);
    assert_eq!(rung(0), Some(1));
    assert_eq!(rung(60_000), Some(1));
}

#[test]
fn a_ladder_climbs_again_after_its_nodes_clock_is_set_back() {
    let mut world = with_wrong_clock(World::new(1, 12, 1), 1, HOUR_MS);
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    world.rig.hosts[world.wallet].clock_error_ms = 0;
    for rung in 1..3 {
        world.run_s(60);
        world.pass_over(false);
        world.run_s(3);
        assert_eq!(world.rung_at(0), Some(rung));
    }
}

#[test]
fn what_a_builders_clock_once_said_is_forgotten_when_it_cannot_be_asked_again() {
    let mut hosts = network(1, 2, BLOCK_VBYTES, false);
    hosts[2].peers.addnode = vec![contact(0), contact(1)];
    let mut world = with_wrong_clock(World::on(hosts, 12, 1), 0, HOUR_MS);
    world.rig.cut(0, world.wallet);
    let mut world = with_wrong_clock(world, 0, 0);
    world.submit(FAR_DEADLINE);
    world.run_s(5);
    world.pass_over(false);
    world.run_s(5);
    assert_eq!(world.rung_at(0), Some(1));
}

#[test]
fn a_peer_that_does_not_tell_the_time_does_not_keep_up_an_earlier_peers_lie() {
    let mut hosts = network(1, 3, BLOCK_VBYTES, false);
    for (host, dialled) in hosts.iter_mut().zip([&[][..], &[0], &[0], &[1, 2]]) {
        let (peers, addnode) = (&mut host.peers, dialled.iter().copied().map(contact).collect());
        (peers.bootstrap, peers.outbound, peers.addnode) = (Vec::new(), 0, addnode);
    }
    let mut world = World::on(hosts, 12, 1);
    (1..3).for_each(|host| world.rig.cut(host, 3));
    let mut world = with_wrong_clock(world, 1, HOUR_MS);
    for host in [1, 2] {
        world.rig.cuts.retain(|ends| !ends.contains(&host));
        world.run_s(120);
    }
    world.submit(FAR_DEADLINE);
    world.run_s(5);
    world.pass_over(false);
    world.run_s(5);
    assert_eq!(world.rung_at(0), Some(1));
}

#[test]
fn a_wrong_clock_at_a_builder_that_cannot_be_asked_changes_no_climb() {
    let rung =
        |error_ms| rung_after_two_old_blocks_and_a_new_one(with_wrong_clock(line(), 0, error_ms));
    assert_eq!(rung(0), Some(1));
    assert_eq!(rung(-HOUR_MS), Some(1));
}

#[test]
fn old_blocks_cost_nothing_although_the_nodes_clock_is_put_forward_before_they_come() {
    let rung = |error_ms| {
        let mut world = partitioned();
        world.rig.hosts[world.wallet].clock_error_ms = error_ms;
        world.run_s(3);
        world.submit(FAR_DEADLINE);
        world.rig.hosts[world.wallet].clock_error_ms = 0;
        rung_after_a_late_healing(world)
    };
    assert_eq!(rung(0), Some(0));
    assert_eq!(rung(-HOUR_MS), Some(0));
}

/// The wall clock jumps just as it does when it is set, but the builders' clocks jump with it.
#[test]
fn a_block_that_was_made_while_the_node_was_suspended_counts() {
    let mut world = World::new(1, 12, 1);
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    world.set_wallet_linked(false);
    world.pass_over(false);
    world.run_s(3);
    world.rig.hosts.iter_mut().for_each(|host| host.clock_error_ms = HOUR_MS);
    world.run_s(3);
    world.set_wallet_linked(true);
    world.run_s(30);
    assert_eq!(world.rung_at(0), Some(1));
}

#[test]
fn a_new_block_counts_although_the_nodes_clock_is_put_forward() {
    for (before_ms, after_ms) in [(-HOUR_MS, 0), (0, HOUR_MS)] {
        for world in [World::new(2, 12, 1), line()] {
            let mut world = with_wrong_clock(world, 2, before_ms);
            world.submit(FAR_DEADLINE);
            world.run_s(3);
            world.rig.hosts[world.wallet].clock_error_ms = after_ms;
            for rung in 1..3 {
                world.pass_over(false);
                world.run_s(40);
                assert_eq!(world.rung_at(0), Some(rung), "from {before_ms} to {after_ms} ms");
            }
        }
    }
}

#[test]
fn old_blocks_cost_nothing_although_the_nodes_clock_is_put_forward_while_it_is_down() {
    let rung = |error_ms| {
        let mut world = with_wrong_clock(partitioned(), 2, error_ms);
        world.submit(FAR_DEADLINE);
        world.run_s(3);
        rung_after_a_late_healing(with_wrong_clock(world, 2, 0))
    };
    assert_eq!(rung(0), Some(0));
    assert_eq!(rung(-HOUR_MS), Some(0));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Setting {
    BeforeTheLadder,
    Once,
    Twice,
    WhileDown,
}

/// The first builder is cut off, and makes two blocks before the ladder. The node's clock is set from one
/// error to the other. Then the blocks come, and a new one.
fn rung_after_setting(world: World, setting: Setting, [from_ms, to_ms]: [i64; 2]) -> Option<usize> {
    let wallet = world.wallet;
    let mut world = with_wrong_clock(world, wallet, from_ms);
    world.rig.call(0, Call::SetNetworkActive(false));
    (0..2).for_each(|_| world.pass_over(false));
    if setting == Setting::BeforeTheLadder {
        world.rig.hosts[wallet].clock_error_ms = to_ms;
    }
    world.run_s(3);
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    if setting == Setting::WhileDown {
        world = with_wrong_clock(world, wallet, to_ms);
    } else if setting == Setting::Twice {
        world.rig.hosts[wallet].clock_error_ms = to_ms + 2 * HOUR_MS;
        world.run_s(40);
    }
    world.rig.hosts[wallet].clock_error_ms = to_ms;
    world.run_s(40);
    world.rig.call(0, Call::SetNetworkActive(true));
    world.run_s(60);
    assert_eq!(world.rung_at(0), Some(0), "the old blocks cost nothing");
    world.pass_over(false);
    world.run_s(3);
    world.rung_at(0)
}

#[test]
fn no_setting_of_the_nodes_clock_changes_a_climb() {
    let errors_ms = [0, -HOUR_MS, HOUR_MS];
    for setting in [Setting::BeforeTheLadder, Setting::Once, Setting::Twice, Setting::WhileDown] {
        for errors_ms in errors_ms.iter().flat_map(|from| errors_ms.map(|to| [*from, to])) {
            for builders in [1, 2] {
                let rung = rung_after_setting(World::new(builders, 12, 1), setting, errors_ms);
                assert_eq!(rung, Some(1), "{setting:?}, {errors_ms:?}, {builders} builders");
            }
        }
    }
}

#[test]
fn setting_the_nodes_clock_changes_no_climb_although_a_builders_is_wrong_too() {
    let world = with_wrong_clock(World::new(2, 12, 1), 0, -HOUR_MS);
    let rung = rung_after_setting(world, Setting::Once, [-HOUR_MS, 0]);
    assert_eq!(rung, Some(1));
}
