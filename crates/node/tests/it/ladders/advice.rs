//! Ladders whose conflicts only the builders hold.

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_node::{Arming, Call, LadderSubmission};

use super::FAR_DEADLINE;
use super::world::{BLOCK_VBYTES, World};
use crate::rig::network;

/// The parent has three outputs, and the rungs spend the first.
fn world(has_courier: bool, cluster_txs: usize) -> World {
    let mut hosts = network(2, 1, BLOCK_VBYTES, has_courier);
    hosts.iter_mut().for_each(|host| host.pool.cluster_txs = cluster_txs);
    let mut world = World::on(hosts, 1, 1);
    world.parent = TxBuilder::new([Utxo::genesis(0)]).outputs(3).fee_sat(9_000).build();
    world.rungs = rungs_on(Utxo::of(&world.parent, 0));
    world
}

fn pay(coin: Utxo, fee_sat: u64) -> Tx {
    TxBuilder::new([coin]).fee_sat(fee_sat).build()
}

fn rungs_on(coin: Utxo) -> Vec<Tx> {
    (1..=12).map(|it| pay(coin.clone(), it * 1_000)).collect()
}

fn submit(world: &mut World, parents: &[&Tx], children: Vec<Tx>) {
    let parents = parents.iter().copied().cloned().collect();
    let ladder =
        LadderSubmission { parents, children, deadline_height: FAR_DEADLINE, rung_is_goal: false };
    world.rig.call(world.wallet, Call::Ladder(ladder));
    world.run_s(10);
}

#[test]
fn a_rival_of_a_side_member_is_outbid_by_the_cheapest_rung_that_can_or_not_at_all() {
    // The diagram improves only once the rung pays more than the rival.
    for (has_courier, is_confirmed, rival_sat, rung) in [
        (true, false, 9_500, 9),
        (false, false, 9_500, 9),
        (true, true, 9_500, 9),
        (true, false, 90_000, 0),
        (true, true, 90_000, 0),
    ] {
        let mut world = world(has_courier, 64);
        let (parent, rungs) = (world.parent.clone(), world.rungs.clone());
        if is_confirmed {
            world.mine_at(0, Some(vec![parent.clone()]));
        }
        let side = pay(Utxo::of(&parent, 1), 7_000);
        submit(&mut world, &[&parent, &side], rungs);
        let rival = pay(Utxo::of(&parent, 1), rival_sat);
        world.pool_only_at(&[0, 1], &[vec![rival]]);
        world.run_s(if has_courier { 0 } else { 10 });
        let has_side = world.rig.node(0).pool().contains(&side.txid());
        assert_eq!(
            (world.rung_at(0), has_side),
            (Some(rung), rung > 0),
            "{has_courier} {is_confirmed}"
        );
    }
}

#[test]
fn a_side_members_rival_that_only_builders_have_raises_only_the_first_rung() {
    for has_courier in [true, false] {
        let mut world = world(has_courier, 64);
        let (parent, rungs) = (world.parent.clone(), world.rungs.clone());
        submit(&mut world, &[&parent, &pay(Utxo::of(&parent, 1), 7_000)], rungs);
        for rival_sat in [9_500, 10_500, 11_500] {
            world.pool_only_at(&[0, 1], &[vec![pay(Utxo::of(&parent, 1), rival_sat)]]);
            world.run_s(10);
            assert_eq!(world.rung_at(0), Some(9), "{has_courier} {rival_sat}");
        }
        world.pool_only_at(&[0, 1], &[vec![pay(Utxo::of(&parent, 0), 10_500)]]);
        world.run_s(10);
        assert!(world.rung_at(0) > Some(9), "a rival of the rung is outbid: {has_courier}");
    }
}

#[test]
fn a_blocked_side_member_does_not_hide_the_price_of_the_rungs_own_rival() {
    for is_locked in [false, true] {
        let mut world = world(true, 64);
        let (parent, rungs) = (world.parent.clone(), world.rungs.clone());
        let side = TxBuilder::new([Utxo::of(&parent, 1)]).fee_sat(7_000);
        let side = if is_locked { side.sequence(144) } else { side }.build();
        let (txs, ladder) = (vec![parent.clone(), side], Some((rungs, FAR_DEADLINE)));
        let arming = Arming { txs, ladder, rung_is_goal: false, funding: None };
        world.rig.call(world.wallet, Call::Arm(arming));
        world.run_s(10);
        let rivals =
            [(1, 90_000), (0, 2_500)].map(|(vout, sat)| vec![pay(Utxo::of(&parent, vout), sat)]);
        world.pool_only_at(&[0, 1], &rivals[usize::from(is_locked)..]);
        assert_eq!(world.rung_at(0), Some(2), "{is_locked}");
    }
}

/// Only a builder has room for neither both ladders nor the bystanders, since its relay has not seen those.
#[test]
fn bystanders_that_never_reach_the_node_start_no_fight() {
    let mut world = world(true, 6);
    let parent = world.parent.clone();
    let first = pay(Utxo::of(&parent, 2), 200);
    let claims = [0, 1].map(|vout| pay(Utxo::of(&parent, vout), 900));
    let second = pay(Utxo::of(&claims[0], 0), 200);
    let third = pay(Utxo::of(&second, 0), 200);
    submit(&mut world, &[&parent, &claims[1]], rungs_on(Utxo::of(&claims[1], 0))[3..].into());
    world.rig.carries_gossip = false;
    (0..2).for_each(|builder| world.rig.push_as_stranger(builder, &[vec![first.clone()]]));
    world.run_s(1);

    world.rungs = rungs_on(Utxo::of(&third, 0));
    let rungs = world.rungs.clone();
    submit(&mut world, &[&parent, &claims[0], &second, &third], rungs);
    let climbs = world.rig.hosts[world.wallet].events.iter();
    assert_eq!(
        climbs.filter(|it| matches!(it.kind, ferro_node::EventKind::Climbed { .. })).count(),
        0
    );
}

#[test]
fn a_pin_in_its_own_pool_keeps_no_ladder_from_the_rung_that_the_builders_ask_for() {
    let mut world = world(true, 64);
    let (parent, rungs) = (world.parent.clone(), world.rungs.clone());
    submit(&mut world, &[&parent], rungs.clone());
    world.rig.carries_gossip = false;
    world.rig.push_as_stranger(world.wallet, &[vec![pay(Utxo::of(&rungs[0], 0), 50_000)]]);
    world.pool_only_at(&[0, 1], &[vec![pay(Utxo::of(&parent, 0), 2_500)]]);
    assert_eq!([0, world.wallet].map(|host| world.rung_at(host)), [Some(2), Some(0)]);
}

#[test]
fn a_rung_that_gets_in_by_itself_leaves_no_stale_price() {
    for is_confirmed in [true, false] {
        let mut world = world(true, 64);
        let parent = world.parent.clone();
        world.rungs = (1..=40).map(|it| pay(Utxo::of(&parent, 0), it * 1_000)).collect();
        if is_confirmed {
            world.mine_at(0, Some(vec![parent.clone()]));
        }
        world.pool_only_at(&[0, 1], &[vec![pay(Utxo::genesis(9), 5_000)]]);
        world.rig.carries_gossip = false;
        let side = TxBuilder::new([Utxo::of(&parent, 1), Utxo::genesis(9)]).fee_sat(300).build();
        let rungs = world.rungs.clone();
        submit(&mut world, &[&parent, &side], rungs);
        // The rival's 5,000 sat, the first rung's 1,000, and their own bytes.
        assert!(world.rung_at(0) <= Some(6), "{is_confirmed} {:?}", world.rung_at(0));
        assert!(world.rig.node(0).pool().contains(&side.txid()), "{is_confirmed}");
    }
}
