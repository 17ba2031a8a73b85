//! Pleas that are forged, replayed, swallowed or sent in circles.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{Block, Plea};
use ferro_relay::CloseReason;
use ferro_wire::blocks::BlockMessage;

use super::hostile::tip;
use super::rig::{Net, Node, ONE_WAY, payments, seconds};

const KEEPER: usize = 0;
const ASKER: usize = 1;
/// The asker's is the first.
const ASKERS_LINK: u64 = 0;
const NOW_MS: u64 = 1_800_000_000_000;

/// Nodes from 2 up are relays that have pruned most of these blocks. The asker has dialled node 2.
fn scene(relays: usize, links: &[(usize, usize)]) -> (Net, Vec<Arc<Block>>) {
    let mut net = Net::new(2 + relays);
    net.nodes[2..].fill_with(|| Node::new(Some(24)));
    let miners = Vec::from_iter([KEEPER].into_iter().chain(2..2 + relays));
    let blocks = (0..200).map(|_| net.mine(&miners, Vec::new())).collect();
    for (from, to) in [(ASKER, 2)].iter().chain(links) {
        net.link(*from, *to);
        net.run_for(seconds(1));
    }
    (net, blocks)
}

/// A row of two relays, and an asker that fetches nothing.
fn idle_asker() -> (Net, Vec<Arc<Block>>) {
    let (mut net, blocks) = scene(2, &[(2, 3), (3, KEEPER)]);
    net.nodes[ASKER].tamper = Box::new(|it| matches!(it, BlockMessage::Plea(_)).then_some(it));
    // If it lacked the blocks it would end its link after a minute, since its requests go unanswered.
    net.drive(ASKER, |_, cx| {
        blocks.iter().for_each(|it| _ = cx.chain.add_block(it.clone(), Default::default()));
    });
    (net, blocks)
}

fn say(net: &mut Net, plea: Plea, pause_s: u64) {
    net.send(ASKER, ASKERS_LINK, BlockMessage::Plea(Box::new(plea)));
    net.run_for(seconds(pause_s));
}

fn fetched(net: &Net) -> Vec<u64> {
    net.nodes[2..].iter().map(|it| it.blocks.stats().blocks_fetched).collect()
}

/// Has the asker plead as a builder would, and returns the seconds that it takes to catch up.
fn catch_up(net: &mut Net) -> Option<u64> {
    let key = net.key.clone();
    (0..300).find(|at| {
        net.drive(ASKER, |blocks, cx| _ = blocks.plead(&key, NOW_MS + 1_000 * at, cx));
        net.run_for(seconds(1));
        net.height(ASKER) == 200
    })
}

#[test]
fn a_forged_or_old_plea_fetches_nothing() {
    let (mut net, blocks) = idle_asker();
    let old = Plea::new(&net.key, blocks[0].hash(), NOW_MS - 3_600_000);
    say(&mut net, old.clone(), 5);
    assert!(net.closed.is_empty());
    say(&mut net, Plea { unix_ms: NOW_MS, ..old }, 5);
    assert_eq!(net.closed, [(2, ASKER, CloseReason::Misbehaved("forged plea"))]);
    assert_eq!(fetched(&net), [0, 0]);
}

#[test]
fn a_plea_that_is_replayed_or_goes_back_fetches_nothing_more() {
    let (mut net, blocks) = idle_asker();
    let plea = Plea::new(&net.key, blocks[100].hash(), NOW_MS);
    for at in 1..=25 {
        say(&mut net, plea.clone(), 10);
        let back = Plea::new(&net.key, blocks[0].hash(), NOW_MS + at);
        say(&mut net, back, 10);
    }
    assert_eq!(fetched(&net), [64, 64]);
}

#[test]
fn blocks_that_nobody_takes_are_fetched_ever_less_often() {
    let (mut net, blocks) = idle_asker();
    for at in 0..600 {
        let plea = Plea::new(&net.key, blocks[0].hash(), NOW_MS + at);
        say(&mut net, plea, 2);
    }
    assert!(net.closed.is_empty());
    assert!(fetched(&net).iter().all(|it| (64..=6 * 64).contains(it)), "{:?}", fetched(&net));
}

#[test]
fn a_plea_does_not_go_round_a_circle() {
    let (mut net, blocks) = scene(4, &[(2, 3), (3, 4), (4, 5), (5, 2)]);
    let sent = Rc::new(Cell::new(0));
    for relay in &mut net.nodes[2..] {
        let sent = sent.clone();
        relay.tamper = Box::new(move |it| {
            sent.set(sent.get() + u32::from(matches!(it, BlockMessage::Plea(_))));
            Some(it)
        });
    }
    let plea = Plea::new(&net.key, blocks[0].hash(), NOW_MS);
    say(&mut net, plea, 60);
    assert_eq!((sent.get(), fetched(&net)), (4, vec![0; 4]));
}

#[test]
fn only_the_relays_on_one_path_fetch_for_a_plea() {
    let (mut net, _) = scene(3, &[(2, 3), (2, 4), (3, KEEPER), (4, KEEPER)]);
    assert!(catch_up(&mut net).is_some_and(|it| it < 20));
    assert_eq!(fetched(&net), [176, 176, 0]);
}

#[test]
fn strangers_that_swallow_pleas_cost_one_turn() {
    let strangers = (4..10).map(|it| (it, 2));
    let (mut net, _) = scene(8, &Vec::from_iter(strangers.chain([(2, 3), (3, KEEPER)])));
    net.nodes[4..].iter_mut().for_each(|it| it.tamper = Box::new(|_| None));
    assert!(catch_up(&mut net).is_some_and(|it| (20..40).contains(&it)));
}

#[test]
fn a_builder_that_pleads_onward_and_takes_nothing_does_not_have_the_chain_fetched() {
    let (mut net, blocks) = idle_asker();
    for (at, base) in (0..).zip(blocks.iter().step_by(32)) {
        let plea = Plea::new(&net.key, base.hash(), NOW_MS + at);
        say(&mut net, plea, 3);
    }
    // The second relay has been paid for its first 64, by the first.
    assert_eq!(fetched(&net), [64, 96]);
}

#[test]
fn a_builder_that_lets_its_plea_lapse_does_not_have_blocks_fetched_again_and_again() {
    // It pauses, or it ends its link.
    for (pause_s, reconnects) in [(31, false), (4, true)] {
        let (mut net, blocks) = idle_asker();
        let mut link = ASKERS_LINK;
        for at in 0..20 {
            let plea = Plea::new(&net.key, blocks[0].hash(), NOW_MS + at);
            net.send(ASKER, link, BlockMessage::Plea(Box::new(plea)));
            net.run_for(seconds(pause_s));
            if reconnects {
                net.cut(link);
                net.link(ASKER, 2);
                link = 3 + at;
            }
        }
        assert!(fetched(&net).iter().all(|it| *it <= 2 * 64), "{:?}", fetched(&net));
    }
}

#[test]
fn a_builder_that_takes_nothing_gets_one_window_in_ten_minutes() {
    let (mut net, blocks) = idle_asker();
    for at in 0..200 {
        let plea = Plea::new(&net.key, blocks[at / 2].hash(), NOW_MS + at as u64);
        let link = if at == 0 { ASKERS_LINK } else { 2 + at as u64 };
        net.send(ASKER, link, BlockMessage::Plea(Box::new(plea)));
        net.run_for(seconds(18));
        net.cut(link);
        net.link(ASKER, 2);
    }
    assert!((64..=10 * 64).contains(&fetched(&net)[0]), "{:?}", fetched(&net));
}

#[test]
fn strangers_that_say_they_have_the_blocks_do_not_stop_a_plea() {
    for victim in [ASKER, 2] {
        let (mut net, blocks) = scene(3, &[(2, 3), (3, KEEPER)]);
        net.nodes[4].tamper = Box::new(|it| matches!(it, BlockMessage::Tip { .. }).then_some(it));
        let key = net.key.clone();
        let is_through = (0..60).any(|at| {
            // Each link is left before it can be found out.
            net.link(4, victim);
            net.send(4, 3 + at, tip(blocks[199].header()));
            net.run_for(ONE_WAY * 2);
            net.drive(ASKER, |blocks, cx| _ = blocks.plead(&key, NOW_MS + 1_000 * at, cx));
            net.run_for(seconds(1));
            net.cut(3 + at);
            net.height(ASKER) == 200
        });
        assert!(is_through, "{victim}");
    }
}

/// Whether the asker gets a pruned block of 20,000 payments within five minutes. It takes eight round trips on each link.
fn large_block_crosses(links: &[(usize, usize)], lag: Duration) -> bool {
    let count = links.iter().map(|it| it.0).max().unwrap() + 1;
    let mut net = Net::new(count);
    net.nodes[2..].fill_with(|| Node::new(Some(24)));
    let miners = Vec::from_iter([KEEPER].into_iter().chain(2..count));
    net.mine(&miners, payments(0..20_000));
    (1..200).for_each(|_| _ = net.mine(&miners, Vec::new()));
    links.iter().for_each(|(from, to)| net.link(*from, *to));
    net.run_for(seconds(1));
    miners.iter().for_each(|it| net.nodes[*it].lag = lag);
    catch_up(&mut net);
    net.height(ASKER) > 0
}

#[test]
fn a_block_that_takes_forty_seconds_on_each_link_crosses_a_row() {
    assert!(large_block_crosses(&[(ASKER, 2), (2, 3), (3, KEEPER)], seconds(5)));
}

#[test]
fn a_large_block_crosses_although_the_builder_turns_from_one_row_to_the_next() {
    let rows = [2, 5, 8].map(|it| [(ASKER, it), (it, it + 1), (it + 1, it + 2), (it + 2, KEEPER)]);
    assert!(large_block_crosses(rows.as_flattened(), Duration::from_millis(1_800)));
}
