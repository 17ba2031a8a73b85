//! The block protocol among honest nodes. `hostile` has the rest.

mod crowded;
mod hostile;
mod previews;
mod rig;

use std::sync::atomic::Ordering;

use ferro_chain::ChainView;
use ferro_chain::wallet::{TxBuilder, Utxo};

use super::Blocks;
use rig::{Net, Node, ONE_WAY, payments, seconds};

#[test]
fn a_block_crosses_hops_at_six_bytes_a_transaction_from_one_peer() {
    let (mut net, txs) = (Net::new(5), payments(0..10_000));
    for (from, to) in [(0, 1), (0, 2), (1, 3), (2, 3), (3, 4)] {
        net.link(from, to);
    }
    net.nodes.iter_mut().for_each(|node| node.pool = txs.clone());
    net.nodes[4].pool = txs
        .iter()
        .enumerate()
        .filter(|(at, _)| at % 200 > 0)
        .map(|numbered| numbered.1.clone())
        .collect();
    net.mine(&[0], txs);
    net.run_for(seconds(1));
    assert!((0..5).all(|node| net.height(node) == 1));
    // One list of 60,000 bytes, though two peers offered it, and an outline.
    assert!(net.nodes[3].received_bytes < 65_000, "{}", net.nodes[3].received_bytes);
    assert_eq!(net.nodes[4].blocks.stats().transactions_fetched, 50);
}

#[test]
fn an_empty_node_catches_up_in_few_round_trips_and_fetches_nothing_twice() {
    let mut net = Net::new(3);
    for height in 0..600 {
        net.mine(&[0, 1], payments(height * 3..height * 3 + height % 4));
    }
    (0..3).for_each(|_| net.nodes.iter_mut().for_each(|node| node.chain.tick()));
    net.link(2, 0);
    net.link(2, 1);
    net.run_for(3 * ONE_WAY);
    assert!(net.is_behind(2));
    net.run_for(seconds(4));
    assert_eq!(net.nodes[2].chain.tip(), net.nodes[0].chain.tip());
    assert_eq!(net.nodes[2].blocks.stats().transactions_fetched, 900);
    assert!(!net.is_behind(2) && net.closed.is_empty());
}

#[test]
fn the_largest_transactions_travel_one_to_a_message() {
    let mut net = Net::new(2);
    net.link(0, 1);
    let large = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(399_000).build();
    net.mine(&[0], (0..8).map(large).collect());
    net.run_for(seconds(2));
    assert_eq!((net.height(1), net.nodes[1].blocks.stats().transactions_fetched), (1, 8));
}

/// Seven fit an answer, and the window holds 47 answers.
#[test]
fn a_few_hundred_large_transactions_that_a_pool_lacks_come_in_few_round_trips() {
    let large = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(7_000).build();
    for lacking in [100, 400] {
        let (mut net, txs) = (Net::new(2), Vec::from_iter((0..1_000).map(large)));
        net.link(0, 1);
        net.run_for(seconds(1));
        net.nodes[1].pool = txs[lacking..].to_vec();
        net.mine(&[0], txs);
        let round_trips = (1..).find(|_| {
            net.run_for(2 * ONE_WAY);
            net.height(1) == 1
        });
        assert!(round_trips <= Some(8), "{round_trips:?} for {lacking}");
        assert_eq!(net.nodes[1].blocks.stats().transactions_fetched, lacking as u64);
    }
}

/// Only a page that has been checked counts as progress.
#[test]
fn a_slow_block_of_large_transactions_is_seen_to_be_coming_all_the_while() {
    let large = |coin| TxBuilder::new([Utxo::genesis(coin)]).witness_pad(2_000).build();
    let mut net = Net::new(2);
    net.link(0, 1);
    net.run_for(seconds(1));
    net.nodes[0].lag = 30 * ONE_WAY;
    net.mine(&[0], (0..2_900).map(large).collect());
    net.run_for(seconds(2));
    for second in 2..30 {
        assert!(net.height(1) == 1 || net.is_behind(1), "it gave up after {second} s");
        net.run_for(seconds(1));
    }
    assert_eq!(net.height(1), 1);
}

#[test]
fn a_reorganization_takes_its_transactions_from_the_blocks_that_it_replaces() {
    let mut net = Net::new(2);
    for start in (0..6_000).step_by(1_000) {
        net.mine(&[0], payments(start..start + 1_000));
    }
    for start in (0..5_600).step_by(800).rev() {
        net.mine(&[1], payments(start..start + 800));
    }
    (0..3).for_each(|_| net.nodes[0].chain.tick());
    net.link(0, 1);
    net.run_for(seconds(1));
    assert_eq!(net.nodes[0].chain.tip(), net.nodes[1].chain.tip());
    assert_eq!(net.nodes[0].blocks.stats().transactions_fetched, 0);
    assert_eq!(net.nodes[1].blocks.stats().blocks_fetched, 0);
}

#[test]
fn a_new_branch_is_verified_but_for_what_the_active_one_holds() {
    let mut net = Net::new(3);
    net.mine(&[0], payments(0..1_000));
    // The first node stores this rival, and never validates it.
    net.mine(&[2, 0], payments(1_000..1_300));
    net.mine(&[1], payments(0..1_300));
    net.mine(&[1], Vec::new());
    let verified = |net: &Net| net.nodes[0].verifier.verified_txs.load(Ordering::Relaxed);
    assert_eq!(verified(&net), 1_000);
    net.link(0, 1);
    net.run_for(seconds(1));
    assert_eq!((net.height(0), net.nodes[0].blocks.stats().transactions_fetched), (2, 0));
    assert_eq!(verified(&net), 1_300);
}

#[test]
fn a_branch_of_equal_work_is_fetched_but_neither_followed_nor_waited_for() {
    let mut net = Net::new(2);
    for start in [0, 1_000, 2_000] {
        net.mine(&[0], payments(start..start + 600));
        net.mine(&[1], payments(start + 400..start + 1_000));
    }
    let tips = [0, 1].map(|node| net.nodes[node].chain.tip());
    net.link(0, 1);
    net.run_for(4 * ONE_WAY);
    assert!(!net.is_behind(0) && !net.is_behind(1));
    net.run_for(seconds(2));
    for (Node { chain, blocks, .. }, tip) in net.nodes.iter().zip(tips) {
        let [(_, rival)] = blocks.rivals(chain, net.now)[..] else { panic!("one tie") };
        assert!(chain.tip() == tip && chain.tree()[rival].is_complete());
        assert_eq!(blocks.stats().transactions_fetched, 1_200);
    }
}

#[test]
fn pruned_peers_send_a_node_looking_for_one_that_is_not() {
    let mut net = Net::new(3);
    net.nodes[1] = Node::new(Some(24));
    for _ in 0..40 {
        net.mine(&[0, 1], Vec::new());
    }
    net.link(2, 1);
    net.run_for(seconds(3));
    assert!(net.is_behind(2) && net.nodes[2].blocks.needs_another_source_at() <= net.now);
    net.run_for(seconds(17));
    net.link(2, 0);
    net.run_for(seconds(1));
    assert_eq!(net.height(2), 40);
}

#[test]
fn a_link_slower_than_our_patience_still_delivers() {
    let mut net = Net::new(2);
    net.nodes[0].lag = seconds(3);
    net.mine(&[0], payments(0..5_000));
    net.link(1, 0);
    net.run_for(seconds(5));
    assert!(net.is_behind(1));
    net.run_for(seconds(12));
    assert_eq!((net.height(1), net.nodes[1].blocks.stats().transactions_fetched), (1, 5_000));
}

#[test]
fn a_node_that_is_short_of_cpu_asks_for_nothing_twice() {
    let mut net = Net::new(3);
    (net.nodes[0].lag, net.nodes[1].lag) = (seconds(3), seconds(3));
    net.mine(&[0, 1], payments(0..5_000));
    net.link(2, 0);
    net.link(2, 1);
    net.run_for(seconds(30));
    assert_eq!((net.height(2), net.nodes[2].blocks.stats().transactions_fetched), (1, 5_000));
}

/// Node 1 is a third of the way through node 0's chain.
fn half_way() -> Net {
    let mut net = Net::new(2);
    (0..300).for_each(|_| _ = net.mine(&[0], Vec::new()));
    net.link(1, 0);
    while net.height(1) < 100 {
        net.run_for(ONE_WAY);
    }
    net
}

#[test]
fn a_node_that_was_paused_does_not_blame_its_peers() {
    let mut net = half_way();
    net.now += seconds(100);
    net.drive(1, Blocks::advance);
    assert!(net.is_behind(1) && net.closed.is_empty());
    net.run_for(seconds(2));
    assert_eq!((net.height(1), net.nodes[1].blocks.stats().timeouts), (300, 0));
}

#[test]
fn a_body_that_comes_in_full_uses_every_outbound_peer() {
    let round_trips = |peers: usize| {
        let mut net = Net::new(peers + 1);
        let holders: Vec<usize> = (1..=peers).collect();
        net.mine(&holders, payments(0..23_000));
        holders.iter().for_each(|holder| net.link(0, *holder));
        let count = (1..).find(|_| {
            net.run_for(2 * ONE_WAY);
            net.height(0) == 1
        });
        assert_eq!(net.nodes[0].blocks.stats().transactions_fetched, 23_000);
        count.unwrap()
    };
    assert_eq!([1, 4].map(round_trips), [7, 4]);
}
