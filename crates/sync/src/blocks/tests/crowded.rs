//! Blocks among relays that are short of time.

use std::time::Duration;

use ferro_wire::blocks::BlockMessage;

use super::rig::{Net, ONE_WAY, payments, seconds};
use crate::blocks::Blocks;

#[test]
fn a_relay_that_is_short_of_time_asks_for_little_at_once_and_for_nothing_twice() {
    let mut net = Net::new(9);
    net.nodes[0].blocks.set_short_of_time(true);
    net.mine(&Vec::from_iter(1..9), payments(0..20_000));
    (1..9).for_each(|peer| net.link(0, peer));
    net.run_for(ONE_WAY * 3 / 2);
    // Answers lie unread for three seconds.
    net.nodes[1..].iter_mut().for_each(|peer| peer.lag = seconds(3));
    net.run_for(seconds(7));
    let under_way: usize = net.nodes[0].blocks.neighbours.values().map(|it| it.asked.len()).sum();
    assert!((1..=96).contains(&under_way), "{under_way}");
    net.run_for(seconds(10));
    let stats = net.nodes[0].blocks.stats();
    assert_eq!((net.height(0), stats.transactions_fetched, stats.timeouts), (1, 20_000, 0));
}

#[test]
fn a_builder_does_not_wait_for_a_slow_relay_whose_link_came_back_first() {
    let mut net = Net::new(5);
    net.nodes[0].blocks = Blocks::new(&net.nodes[0].chain, true, 0);
    [0, 2, 3, 4].into_iter().for_each(|node| net.nodes[node].is_builder = true);
    net.mine(&[1, 2, 3, 4], payments(0..10_000));
    net.link(0, 1);
    net.nodes[1].lag = seconds(10);
    net.run_for(2 * ONE_WAY);
    (2..5).for_each(|fellow| net.link(0, fellow));
    net.run_for(Duration::from_millis(500));
    assert_eq!((net.height(0), net.nodes[0].blocks.stats().timeouts), (1, 0));
}

#[test]
fn the_blocks_of_a_rush_that_wait_for_the_pool_share_one_reading_of_it() {
    let mut net = Net::new(2);
    net.link(0, 1);
    (net.nodes[0].pool, net.nodes[0].is_listing) = (payments(0..10_000), true);
    (0..6).for_each(|nth| net.publish(1, payments(1_000 * nth..1_000 * (nth + 1)), |_| {}));
    net.run_for(seconds(1));
    net.nodes[0].is_listing = false;
    net.drive(0, Blocks::advance);
    let stats = net.nodes[0].blocks.stats();
    assert_eq!((net.height(0), net.nodes[0].listings), (6, 1));
    assert_eq!((stats.transactions_matched, stats.transactions_fetched), (6_000, 0));
}

#[test]
fn a_node_whose_every_timer_is_late_still_leaves_a_silent_source() {
    let mut net = Net::new(3);
    net.nodes[0].blocks.set_short_of_time(true);
    net.mine(&[1, 2], payments(0..100));
    net.nodes[1].tamper = Box::new(|sent| matches!(sent, BlockMessage::Tip { .. }).then_some(sent));
    (1..3).for_each(|peer| net.link(0, peer));
    for _ in 0..10 {
        net.run_for(4 * ONE_WAY);
        net.now += Duration::from_millis(2_500);
    }
    assert_eq!((net.height(0), net.nodes[0].blocks.stats().timeouts), (1, 1));
}
