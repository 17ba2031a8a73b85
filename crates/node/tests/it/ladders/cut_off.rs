//! A relay that can count on nothing but its courier: blocks or gossip do not reach it, or its disk is full.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Script, Tx};
use ferro_node::{Arming, BlockCall, Call};

use super::world::World;

#[test]
fn a_deadline_goes_by_the_builders_heartbeats_while_no_block_arrives() {
    let mut world = World::new(3, 12, 1);
    world.submit(5);
    world.run_s(3);
    world.rig.hosts[world.wallet].hears_blocks = false;
    for rung in [0, 0, 11] {
        world.pass_over(false);
        world.run_s(8);
        assert_eq!(world.rung_at(0), Some(rung));
    }
    assert_eq!(world.rig.node(world.wallet).chain().tip().height, 0);
}

/// Its deadline is six blocks after the cheat that is returned.
fn arm_a_justice(world: &mut World, delay: u32) -> Tx {
    let cheat = TxBuilder::new([Utxo::genesis(0)]).build();
    let justice = TxBuilder::new([Utxo::of(&cheat, 0)]).sequence(delay);
    world.rungs = (0..8).map(|rung| justice.clone().fee_sat(1_000 << rung).build()).collect();
    let arming = Arming {
        txs: Vec::new(),
        ladder: Some((world.rungs.clone(), 6)),
        funding: None,
        rung_is_goal: false,
    };
    world.rig.call(world.wallet, Call::Arm(arming));
    world.run_s(1);
    cheat
}

#[test]
fn an_armed_ladder_fires_and_meets_its_deadline_while_the_disk_holds_the_tip_back() {
    for (delay, restarts) in [(0, false), (3, false), (0, true)] {
        let mut world = World::new(1, 1, 1);
        let (wallet, cheat) = (world.wallet, arm_a_justice(&mut world, delay));
        world.rig.hosts[wallet].chain.set_full(true);
        while world.rig.node(wallet).chain().tip().height == world.height() {
            world.pass_over(false);
        }
        let block =
            BlockCall::Generate { payout: Script::faucet(), txs: Some(vec![cheat]), submit: true };
        world.rig.call(0, Call::Block(block));
        if restarts {
            world.rig.kill(wallet, 0);
            world.rig.start(wallet);
        }
        for depth in 1..=5 {
            world.run_s(20);
            let expected = (depth >= delay).then_some(if depth == 5 { 7 } else { 0 });
            assert_eq!(world.rung_at(0), expected, "{delay} {restarts} {depth}");
            world.pass_over(false);
        }
    }
}

#[test]
fn a_builder_takes_the_members_of_a_parcel_that_are_not_pinned() {
    let mut world = World::new(2, 1, 1);
    world.rig.carries_gossip = false;
    let parent = TxBuilder::new([Utxo::genesis(10)]).outputs(2).build();
    let [child, pinned] = [0, 1].map(|vout| {
        TxBuilder::new([Utxo::of(&parent, vout), Utxo::genesis(11 + vout)]).fee_sat(4_000).build()
    });
    let pins = [vec![TxBuilder::new([Utxo::genesis(12)]).fee_sat(90_000).build()]];
    (0..2).for_each(|builder| world.rig.push_as_stranger(builder, &pins));
    world.run_s(1);
    let txs = vec![pinned, child.clone(), parent];
    let submission = ferro_node::Submission { txs, max_feerate: None, by_courier: true };
    world.rig.call(world.wallet, Call::Submit(submission));
    world.run_s(3);
    assert!((0..2).all(|builder| world.rig.node(builder).pool().contains(&child.txid())));
}

#[test]
fn a_fired_ladder_keeps_its_deadline_while_the_tip_is_held_below_its_parent() {
    let mut world = World::new(1, 1, 1);
    // A full disk lets a tip move 256 blocks.
    (0..300).for_each(|_| world.pass_over(false));
    let (wallet, cheat) = (world.wallet, arm_a_justice(&mut world, 0));
    world.mine_at(0, Some(vec![cheat]));
    world.run_s(5);
    world.rig.stop(wallet);
    world.rig.hosts[wallet].chain = Default::default();
    world.rig.hosts[wallet].chain.set_full(true);
    world.rig.delay = Duration::from_millis(5);
    world.rig.start(wallet);
    for depth in 1..=5 {
        world.run_s(20);
        assert!(world.rig.node(wallet).chain().held_back_from().is_some());
        assert_eq!(world.rung_at(0), Some(if depth == 5 { 7 } else { 0 }), "{depth}");
        world.pass_over(false);
    }
}
