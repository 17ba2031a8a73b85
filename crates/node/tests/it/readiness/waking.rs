//! A node that has started, and then misses blocks.

use std::time::Duration;

use ferro_chain::ChainView;
use ferro_node::{Call, Input};
use ferro_relay::Direction;
use ferro_wire::Purpose;

use super::{chain_of, generate, layout, payment, publish};
use crate::fallback::run_ms;

#[test]
fn a_woken_node_neither_answers_nor_builds_before_it_has_caught_up() {
    for (host, pause_s) in [(1, 2), (1, 20), (2, 2), (2, 20)] {
        let mut rig = chain_of(layout(2, 1, &[(2, 0)]), 1);
        rig.delay = Duration::from_millis(100);
        rig.hosts[host].is_paused = true;
        rig.mine(0, 30);
        rig.run_s(pause_s);
        rig.hosts[host].is_paused = false;
        let order = rig.call(host, if host == 1 { generate(Some(Vec::new())) } else { active() });
        assert_eq!(rig.first_answer(host, 10), Some(31), "{host} {pause_s}");
        if host == 1 {
            let block = rig.block_for(order, 10).unwrap();
            assert_eq!(rig.node(0).chain().hash_at(31), Some(block.header().parent()));
        }
    }
}

#[test]
fn a_relay_that_wakes_with_a_builder_tells_it_nothing_from_before_the_pause() {
    // The builders meet only at the relay, which names nobody, or else the one that is paused with it.
    for links in [&[(0, 2), (1, 2)][..], &[(0, 2), (1, 2), (2, 1)]] {
        for host in [1, 2] {
            let mut settings = layout(2, 1, links);
            settings.iter_mut().for_each(|node| publish(node, &[]));
            let mut rig = chain_of(settings, 1);
            rig.hosts[1..].iter_mut().for_each(|host| host.is_paused = true);
            rig.run_s(3);
            rig.delay = Duration::from_millis(500);
            rig.mine(0, 2);
            rig.delay = Duration::from_millis(50);
            // The first builder is slow to answer, and its news comes before its answer.
            rig.hosts.iter_mut().for_each(|host| host.is_paused = !host.is_paused);
            rig.call(host, active());
            let end = rig.now + Duration::from_millis(600);
            while rig.turn(end).is_some() {
                assert!(!rig.node(host).is_ready(), "{links:?} {host}");
            }
            rig.hosts[0].is_paused = false;
            assert_eq!(rig.first_answer(host, 10), Some(3), "{links:?} {host}");
        }
    }
}

#[test]
fn a_woken_node_is_not_cut_off_while_the_blocks_that_it_lacks_are_coming() {
    for blocks in [1, 5] {
        let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 1);
        rig.run_s(60);
        rig.hosts[1].is_paused = true;
        // It has none of their payments, so a block takes three round trips, of five seconds each.
        rig.delay = Duration::from_millis(2_500);
        for coin in 0..blocks {
            let order = rig.call(0, generate(Some(vec![payment(coin, 1_000)])));
            rig.block_for(order, 30).unwrap();
        }
        rig.run_s(3);
        rig.hosts[1].is_paused = false;
        rig.call(1, active());
        assert_eq!(rig.first_answer(1, 120), Some(1 + blocks));
    }
}

#[test]
fn a_node_is_behind_however_long_each_block_of_a_far_chain_takes() {
    let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 0);
    rig.ask(1, Call::SetNetworkActive(false));
    for coin in 0..100 {
        let order = rig.call(0, generate(Some(vec![payment(coin, 1_000)])));
        rig.block_for(order, 30).unwrap();
    }
    rig.ask(1, active());
    assert!(rig.happens(10, |rig| rig.node(1).blocks().knows_a_peers_tip()));
    rig.delay = Duration::from_millis(2_500);
    // The blocks come in lots, ten seconds apart.
    assert!(rig.happens(20, |rig| !rig.node(1).is_ready()));
    assert_eq!(rig.first_answer(1, 600), Some(100));
}

fn active() -> Call {
    Call::SetNetworkActive(true)
}

#[test]
fn a_suspension_that_only_the_wall_clock_shows_is_a_pause() {
    let mut rig = chain_of(layout(2, 0, &[]), 1);
    let mut clock = rig.clock();
    clock.unix_ms += 10_000;
    rig.node_mut(1).handle(clock, Input::Timer);
    assert!(!rig.node(1).is_ready());
}

#[test]
fn an_idle_relay_notices_a_pause_of_just_over_a_second_whenever_it_begins() {
    for phase_ms in (0..2_000).step_by(100) {
        let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 0);
        run_ms(&mut rig, phase_ms);
        let mut clock = rig.clock();
        (clock.now, clock.unix_ms) =
            (clock.now + Duration::from_millis(1_100), clock.unix_ms + 1_100);
        assert!(rig.node(1).was_paused(clock), "{phase_ms}");
    }
}

#[test]
fn a_wait_for_a_core_is_no_pause_but_the_rest_of_a_gap_is() {
    for (gap_ms, waited_ms, is_pause) in
        [(3_000, 2_900, false), (3_000, 1_000, true), (6_000, 6_000, true)]
    {
        let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 1);
        let mut clock = rig.clock();
        (clock.now, clock.unix_ms) =
            (clock.now + Duration::from_millis(gap_ms), clock.unix_ms + gap_ms);
        rig.node_mut(1).allow_for_wait(clock, Duration::from_millis(waited_ms));
        rig.node_mut(1).handle(clock, Input::Timer);
        assert_eq!(rig.node(1).is_ready(), !is_pause, "{gap_ms} {waited_ms}");
    }
}

#[test]
fn a_woken_node_that_reaches_nobody_counts_as_cut_off() {
    for is_dead in [true, false] {
        let mut rig = chain_of(layout(1, 2, &[(1, 0)]), 1);
        rig.hosts[1].is_paused = true;
        rig.hosts[0].is_paused = !is_dead;
        is_dead.then(|| rig.kill(0, 0));
        rig.run_s(3);
        rig.hosts[1].is_paused = false;
        rig.ask(1, active());
        assert_eq!(rig.first_answer(1, 11), Some(1));
    }
}

#[test]
fn a_woken_relay_with_nobody_to_ask_saves_at_once_and_holds_its_reads() {
    let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 1);
    rig.hosts[1].is_paused = true;
    rig.kill(0, 0);
    rig.run_s(3);
    rig.hosts[1].is_paused = false;
    rig.ask(1, active());
    rig.run_s(3);
    assert!(rig.node(1).is_ready());
    assert!(!rig.happens(6, |rig| rig.node(1).why_no_reads().is_none()));
    assert!(rig.happens(3, |rig| rig.node(1).why_no_reads().is_none()));
}

#[test]
fn a_node_does_not_answer_while_it_fetches_a_long_chain() {
    let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 1);
    rig.ask(1, Call::SetNetworkActive(false));
    rig.mine(0, 600);
    rig.delay = Duration::from_millis(150);
    rig.ask(1, active());
    assert!(rig.happens(30, |rig| rig.height(1) > 200));
    assert_eq!(rig.first_answer(1, 30), Some(601));
}

#[test]
fn a_node_that_is_cut_off_gives_no_stale_answer() {
    let mut rig = chain_of(layout(1, 1, &[(1, 0)]), 1);
    rig.ask(1, Call::SetNetworkActive(false));
    rig.mine(0, 5);
    rig.run_s(60);
    assert_eq!(rig.first_answer(1, 600), None);
    rig.ask(1, active());
    assert_eq!(rig.first_answer(1, 10), Some(6));
}

#[test]
fn a_long_chain_from_a_named_peer_counts_whichever_end_dialled() {
    let mut rig = chain_of(layout(1, 2, &[(1, 0), (1, 2), (2, 1)]), 1);
    rig.ask(2, Call::SetNetworkActive(false));
    rig.mine(0, 600);
    rig.run_s(5);
    // Host 1 redials at once, before the other's timer has run.
    rig.ask(2, active());
    rig.ask(1, Call::SetNetworkActive(false));
    rig.ask(1, active());
    rig.hosts[2].is_paused = true;
    rig.run_s(0);
    (rig.hosts[2].is_paused, rig.delay) = (false, Duration::from_millis(150));
    assert!(rig.happens(30, |rig| rig.height(2) > 200));
    let links = rig.node(2).peers().iter().map(|info| (info.peer.purpose, info.peer.direction));
    assert!(!links.collect::<Vec<_>>().contains(&(Purpose::Gossip, Direction::Outbound)));
    assert_eq!(rig.first_answer(2, 30), Some(601));
}
