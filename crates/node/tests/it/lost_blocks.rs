//! A ladder whose node comes back without the block that the ladder began on.

use std::mem;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{BlockCall, Call, LadderSubmission};

use crate::fallback::run_ms;
use crate::ladders::world::World;
use crate::rig::{Rig, network};

fn mine_nothing(rig: &mut Rig) {
    let txs = Some(Vec::new());
    rig.call(0, Call::Block(BlockCall::Generate { payout: Script::faucet(), txs, submit: true }));
    run_ms(rig, 5_000);
}

fn start(rig: &mut Rig) {
    rig.start(0);
    // The operator lets a builder that has lost its chain begin another.
    rig.assume_ready(0);
    run_ms(rig, 5_000);
}

/// A lone builder at height 1, and the rungs of its ladder.
fn with_a_ladder() -> (Rig, [Tx; 4]) {
    let mut rig = Rig::new(network(1, 0, 1_000_000, false), 1);
    run_ms(&mut rig, 1_000);
    mine_nothing(&mut rig);
    let parent = TxBuilder::new([Utxo::genesis(0)]).version(3).anchor().build();
    let coins = [Utxo::anchor_of(&parent), Utxo::genesis(1)];
    let child = |fee_sat| TxBuilder::new(coins.clone()).version(3).fee_sat(fee_sat).build();
    let rungs = [2_000, 4_000, 8_000, 16_000].map(child);
    let (parents, children) = (vec![parent], rungs.to_vec());
    rig.call(
        0,
        Call::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height: 100,
            rung_is_goal: false,
        }),
    );
    run_ms(&mut rig, 5_000);
    (rig, rungs)
}

/// The same, once it is down and has lost its chain.
fn with_a_lost_block() -> (Rig, [Tx; 4]) {
    let (mut rig, rungs) = with_a_ladder();
    rig.kill(0, usize::MAX);
    rig.hosts[0].chain = Default::default();
    (rig, rungs)
}

fn shown(rig: &Rig, rungs: &[Tx]) -> Option<usize> {
    rungs.iter().position(|rung| rig.node(0).pool().contains(&rung.txid()))
}

#[test]
fn a_block_in_the_place_of_a_lost_one_costs_a_rung_only_if_it_comes_after_the_start() {
    for is_there_at_the_start in [false, true] {
        let (mut rig, rungs) = with_a_lost_block();
        if is_there_at_the_start {
            // As if it had fetched a rival of the lost block, which would have cost nothing beside it.
            let saved = mem::take(&mut rig.hosts[0].saved);
            start(&mut rig);
            mine_nothing(&mut rig);
            rig.kill(0, usize::MAX);
            rig.hosts[0].saved = saved;
        }
        start(&mut rig);
        assert_eq!(shown(&rig, &rungs), Some(0));
        mine_nothing(&mut rig);
        assert_eq!(shown(&rig, &rungs), Some(1));
    }
}

#[test]
fn a_second_restart_does_not_hide_the_blocks_in_the_place_of_a_lost_one() {
    for blocks in [1, 2] {
        let (mut rig, rungs) = with_a_lost_block();
        start(&mut rig);
        rig.kill(0, usize::MAX);
        // As if others had made them while it was down again.
        let saved = mem::take(&mut rig.hosts[0].saved);
        start(&mut rig);
        (0..blocks).for_each(|_| mine_nothing(&mut rig));
        rig.kill(0, usize::MAX);
        rig.hosts[0].saved = saved;
        start(&mut rig);
        assert_eq!(shown(&rig, &rungs), Some(blocks));
    }
}

#[test]
fn a_block_that_was_dated_after_its_child_does_not_count_again_when_it_is_fetched_again() {
    let mut world = World::new(2, 4, 1);
    let wallet = world.wallet;
    world.pass_over(false);
    world.run_s(5);
    world.submit(100);
    world.run_s(5);
    world.rig.kill(wallet, usize::MAX);
    world.rig.hosts[0].clock_error_ms = 60_000;
    for builder in [0, 1] {
        world.run_s(5);
        world.pass_over_at(builder, false);
    }
    world.rig.start(wallet);
    world.run_s(15);
    assert_eq!(world.rung_at(wallet), Some(2));

    // It loses its chain, and is declared ready without one.
    world.rig.kill(wallet, usize::MAX);
    world.rig.hosts[wallet].chain = Default::default();
    world.rig.start(wallet);
    world.rig.assume_ready(wallet);
    world.run_s(15);
    assert_eq!((world.rig.node(wallet).chain().tip().height, world.rung_at(wallet)), (3, Some(2)));
}
