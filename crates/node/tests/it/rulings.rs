//! Without couriers, payments cross between builders that an `invalidateblock` keeps on different branches.

use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{BlockCall, Call};

use crate::fallback::{payment, run_ms, send_raw};
use crate::rig::{Rig, contact, network};

/// More than a new link is offered first.
const PAYMENTS: u32 = 700;
const RELAY: usize = 2;

fn make_block(rig: &mut Rig, builder: usize, txs: &[Tx]) {
    let (payout, txs) = (Script::faucet(), Some(txs.to_vec()));
    rig.call(builder, Call::Block(BlockCall::Generate { payout, txs, submit: true }));
    run_ms(rig, 500);
}

/// Builder 1 has ruled out the first of builder 0's blocks. While they are cut off, each is sent payments, and
/// builder 0 confirms some. Returns how many of those are lacking on the other side ten seconds afterwards.
fn lacking_across(blocks: usize, does_ruler_build: bool) -> usize {
    let mut rig = Rig::new(network(2, 0, 1_000_000, false), 1);
    run_ms(&mut rig, 20_000);
    (0..blocks).for_each(|_| make_block(&mut rig, 0, &[]));
    let first = rig.node(1).chain().hash_at(1).unwrap();
    rig.call(1, Call::Block(BlockCall::Invalidate(first)));
    run_ms(&mut rig, 30_000);
    rig.call(0, Call::SetNetworkActive(false));
    let sent = [0, PAYMENTS]
        .map(|at| Vec::from_iter((at..at + PAYMENTS).map(|coin| payment(coin, 5_000))));
    for (builder, txs) in sent.iter().enumerate() {
        txs.iter().for_each(|tx| send_raw(&mut rig, builder, tx));
        run_ms(&mut rig, 10_000);
        if builder == 0 || does_ruler_build {
            make_block(&mut rig, builder, &txs[..10]);
        }
    }
    rig.call(0, Call::SetNetworkActive(true));
    run_ms(&mut rig, 10_000);
    assert_eq!(rig.node(1).chain().tip().height, u32::from(does_ruler_build));
    let lacks = |builder: usize, tx: &Tx| !rig.node(builder).pool().contains(&tx.txid());
    (0..2).map(|from| sent[from].iter().filter(|tx| lacks(1 - from, tx)).count()).sum()
}

#[test]
fn payments_cross_both_ways_between_builders_that_a_ruling_keeps_apart() {
    for (blocks, does_ruler_build) in [(1, false), (1, true), (10, false), (10, true)] {
        assert_eq!(lacking_across(blocks, does_ruler_build), 0, "{blocks} {does_ruler_build}");
    }
}

#[test]
fn payments_cross_between_builders_that_have_been_apart_for_thirty_blocks() {
    assert_eq!([true, false].map(|variant| lacking_across(30, variant)), [0, 0]);
}

/// The first builder has made 40 blocks. The second has ruled them out, and so has a relay that has dialled both.
/// Nobody can dial the relay, and the builders have no link.
fn bridged_by_a_relay() -> Rig {
    bridged(&[1, RELAY], None)
}

fn bridged(rulers: &[usize], keep_blocks: Option<u32>) -> Rig {
    let mut settings = network(2, 1, 1_000_000, false);
    settings[RELAY].chain.keep_blocks = keep_blocks;
    // With a snapshot it would prune these blocks only if they were large.
    settings[RELAY].chain.keep_snapshot = Some(false);
    settings
        .iter_mut()
        .for_each(|node| (node.peers.outbound, node.peers.bootstrap) = (0, Vec::new()));
    settings[RELAY].peers.addnode = vec![contact(0), contact(1)];
    let mut rig = Rig::new(settings, 1);
    run_ms(&mut rig, 20_000);
    (0..40).for_each(|_| make_block(&mut rig, 0, &[]));
    let first = rig.node(0).chain().hash_at(1).unwrap();
    for &host in rulers {
        rig.call(host, Call::Block(BlockCall::Invalidate(first)));
    }
    run_ms(&mut rig, 30_000);
    rig
}

/// While the relay is cut off, `from` is sent payments, and confirms one in each of its next blocks. Returns
/// how many `to` lacks ten seconds afterwards.
fn lacking_after_a_cut(rig: &mut Rig, (from, to): (usize, usize), blocks: usize) -> usize {
    rig.call(RELAY, Call::SetNetworkActive(false));
    let sent = Vec::from_iter((0..PAYMENTS).map(|coin| payment(coin, 5_000)));
    sent.iter().for_each(|tx| send_raw(rig, from, tx));
    run_ms(rig, 10_000);
    sent.chunks(1).take(blocks).for_each(|txs| make_block(rig, from, txs));
    rig.call(RELAY, Call::SetNetworkActive(true));
    run_ms(rig, 10_000);
    sent.iter().filter(|tx| !rig.node(to).pool().contains(&tx.txid())).count()
}

#[test]
fn a_long_branch_that_is_ruled_out_is_read_and_not_stored() {
    let mut rig = bridged_by_a_relay();
    assert_eq!(lacking_after_a_cut(&mut rig, (0, RELAY), 30), 0);
    let (chain, tip) = (rig.node(RELAY).chain(), rig.node(0).chain().tip());
    assert!(!chain.tree()[chain.tree().find(&tip.hash).unwrap()].has_body());
    run_ms(&mut rig, 60_000);
    assert_eq!(rig.node(RELAY).blocks().stats().blocks_fetched, u64::from(tip.height));
}

#[test]
fn the_pool_of_a_relay_that_nobody_has_dialled_crosses_a_ruling() {
    assert_eq!(lacking_after_a_cut(&mut bridged_by_a_relay(), (RELAY, 0), 0), 0);
}

#[test]
fn what_has_confirmed_behind_a_relay_that_nobody_has_dialled_crosses_a_ruling() {
    assert_eq!(lacking_after_a_cut(&mut bridged_by_a_relay(), (1, 0), 1), 0);
}

#[test]
fn what_is_pooled_or_confirmed_behind_such_a_relay_reaches_a_builder_that_has_ruled_it_out() {
    for blocks in [0, 1, 30] {
        assert_eq!(lacking_after_a_cut(&mut bridged(&[1], None), (0, 1), blocks), 0, "{blocks}");
    }
}

#[test]
#[should_panic(expected = "known bug long-ruled-out-branch-hides-its-payments")]
fn what_a_relay_has_pruned_crosses_a_ruling() {
    let mut rig = bridged(&[1], Some(24));
    rig.cut(1, RELAY);
    let tx = payment(0, 5_000);
    make_block(&mut rig, 0, std::slice::from_ref(&tx));
    (0..60).for_each(|_| make_block(&mut rig, 0, &[]));
    assert!(rig.node(RELAY).chain().pruned_height() > 41);
    rig.cuts.clear();
    run_ms(&mut rig, 120_000);
    assert!(rig.node(1).blocks().stats().blocks_fetched > 60);
    let has_crossed = rig.node(1).pool().contains(&tx.txid());
    assert!(has_crossed, "known bug long-ruled-out-branch-hides-its-payments");
}
