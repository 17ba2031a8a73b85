//! A ladder goes by the answers of builders that have its node's blocks.

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Tx};

use super::FAR_DEADLINE;
use super::world::{BLOCK_VBYTES, World};
use crate::rig::network;

const RUNG_TO_OUTBID: usize = 5;

/// Three builders, of which some have a rival of the ladder and will get no block.
fn with_a_rival_at(late: &[usize], has_courier: bool) -> World {
    let mut world = World::on(network(3, 1, BLOCK_VBYTES, has_courier), 12, 1);
    let rival = TxBuilder::new([1, 50].map(Utxo::genesis)).fee_sat(7_000).build();
    world.pool_only_at(late, &[vec![rival]]);
    assert_eq!(world.cheapest_at(late[0]), Some(RUNG_TO_OUTBID));
    late.iter().for_each(|builder| world.rig.hosts[*builder].hears_blocks = false);
    world
}

fn end_of_the_rival() -> Vec<Tx> {
    vec![TxBuilder::new([Utxo::genesis(50)]).fee_sat(1_000).build()]
}

#[test]
fn a_builder_that_lacks_a_block_raises_no_ladder() {
    for (late, has_courier, seconds) in
        [(&[2][..], true, 25), (&[2], false, 25), (&[1, 2], true, 8)]
    {
        let mut world = with_a_rival_at(late, has_courier);
        world.mine_at(0, Some(end_of_the_rival()));
        assert_eq!(world.rig.node(world.wallet).chain().tip().height, 1);
        world.submit(FAR_DEADLINE);
        world.run_s(seconds);
        assert_eq!((world.rung_at(0), world.rung_at(2)), (Some(0), None), "{late:?} {has_courier}");
    }
}

#[test]
fn a_rival_that_outlives_the_block_is_outbid_without_waiting_for_a_regular_heartbeat() {
    for has_courier in [true, false] {
        let mut world = with_a_rival_at(&[2], has_courier);
        world.rig.hosts[2].hears_blocks = true;
        world.pass_over(false);
        world.submit(FAR_DEADLINE);
        world.run_s(1);
        assert_eq!(world.rung_at(2), Some(RUNG_TO_OUTBID), "{has_courier}");
    }
}

#[test]
fn most_builders_are_heeded_in_the_end_although_they_never_get_the_block() {
    let mut world = with_a_rival_at(&[1, 2], true);
    world.mine_at(0, Some(end_of_the_rival()));
    world.submit(FAR_DEADLINE);
    world.run_s(15);
    assert_eq!(world.rung_at(2), Some(RUNG_TO_OUTBID));
}

#[test]
fn blocks_raise_a_ladder_that_most_builders_hold_although_its_parent_is_pinned_here() {
    let mut world = World::on(network(4, 0, BLOCK_VBYTES, true), 12, 1);
    world.rig.kill(2, 0);
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    let pin = TxBuilder::new([Utxo::genesis(0)]).fee_sat(900_000).build();
    world.pool_only_at(&[world.wallet], &[vec![pin]]);
    world.rig.carries_gossip = false;
    for rung in 1..=3 {
        world.pass_over(false);
        world.run_s(3);
        assert_eq!((world.rung_at(0), world.rung_at(world.wallet)), (Some(rung), None));
    }
}
