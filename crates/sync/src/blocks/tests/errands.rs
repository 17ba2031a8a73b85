//! A builder that only claims to be stuck behind a pruning relay.

use std::sync::Arc;

use ferro_chain::Block;
use ferro_wire::blocks::BlockMessage;

use super::hostile::tip;
use super::rig::{Net, Node, seconds};

const KEEPER: usize = 0;
const RELAY: usize = 1;
const LIAR: usize = 2;
const STUCK: usize = 3;
const LIARS_LINK: u64 = 1;

/// The relay has pruned most of these blocks, and runs an errand for the liar, which asks for none.
fn scene() -> (Net, Vec<Arc<Block>>) {
    let mut net = Net::new(4);
    net.nodes[RELAY] = Node::new(Some(24));
    let blocks: Vec<_> = (0..200).map(|_| net.mine(&[KEEPER, RELAY], Vec::new())).collect();
    [LIAR, STUCK].into_iter().for_each(|it| net.nodes[it].is_builder = true);
    net.nodes[LIAR].tamper = Box::new(|it| matches!(it, BlockMessage::Tip { .. }).then_some(it));
    net.link(RELAY, KEEPER);
    net.link(LIAR, RELAY);
    net.run_for(seconds(5));
    assert_eq!(net.nodes[RELAY].blocks.stats().blocks_fetched, 64);
    (net, blocks)
}

#[test]
fn a_builder_that_creeps_along_does_not_keep_a_relay_from_helping_another() {
    let (mut net, blocks) = scene();
    net.link(STUCK, RELAY);
    for block in &blocks[..10] {
        net.send(LIAR, LIARS_LINK, tip(block.header()));
        net.run_for(seconds(5));
    }
    assert_eq!(net.height(STUCK), 200);
}

#[test]
fn a_builder_that_goes_back_and_forth_does_not_keep_a_relay_fetching() {
    let (mut net, blocks) = scene();
    for (height, pause_s) in [(100, 1), (1, 3)].repeat(6) {
        net.send(LIAR, LIARS_LINK, tip(blocks[height - 1].header()));
        net.run_for(seconds(pause_s));
    }
    assert_eq!(net.nodes[RELAY].blocks.stats().blocks_fetched, 2 * 64);
}

#[test]
fn an_errand_does_not_hold_up_a_new_block() {
    let (mut net, blocks) = scene();
    net.nodes[KEEPER].lag = seconds(1);
    net.send(LIAR, LIARS_LINK, tip(blocks[99].header()));
    net.mine(&[KEEPER], Vec::new());
    net.run_for(seconds(3));
    assert_eq!(net.height(RELAY), 201);
}
