//! A ladder at a relay, among real builders and with real timestamps.

pub mod world;

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{ChainView, Tx};
use ferro_linearize::FeeRate;
use ferro_node::{Call, Import, Listing, Query, Submission};

use crate::rig::network;
use world::{BLOCK_VBYTES, World};

const FAR_DEADLINE: u32 = 1_000;

#[test]
fn two_blocks_at_once_do_not_leave_the_price_to_one_builder() {
    let mut world = World::new(5, 12, 1);
    world.liar().price = Some(FeeRate::new(50_000, 1));
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    // The honest reports then come before the blocks that they follow.
    world.rig.hosts[world.wallet].is_paused = true;
    (0..2).for_each(|_| world.pass_over(false));
    world.run_s(3);
    world.rig.hosts[world.wallet].is_paused = false;
    for _ in 0..10 {
        world.run_s(1);
        world.rig.repeat_lie();
    }
    assert_eq!(world.rig.node(world.wallet).report_count(), 5);
    assert_eq!(world.rung_at(0), Some(2));
}

#[test]
fn a_restarted_ladder_waits_for_the_builders_price() {
    let mut world = World::new(3, 12, 1);
    (0..3).for_each(|_| world.pass_over(true));
    world.run_s(3);
    assert!(
        world.rig.node(world.wallet).recent_block_price().cmp_rate(FeeRate::new(999, 1)).is_gt()
    );
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    world.rig.kill(world.wallet, 0);
    world.liar().price = Some(FeeRate::new(50_000, 1));
    (0..2).for_each(|host| world.rig.hosts[host].is_paused = true);
    world.rig.start(world.wallet);
    world.run_s(20);
    assert_eq!(world.rung_at(world.wallet), Some(0));
}

#[test]
fn one_builders_blocks_do_not_set_the_price_of_a_ladder_without_a_courier() {
    for (dear_builders, rung) in [([0, 0], 0), ([0, 1], 11)] {
        let mut world = World::on(network(3, 1, BLOCK_VBYTES, false), 12, 1);
        world.pass_over_at(2, false);
        for builder in dear_builders {
            world.run_s(3);
            world.pass_over_at(builder, true);
        }
        world.run_s(3);
        world.submit(FAR_DEADLINE);
        world.run_s(3);
        assert_eq!(world.rung_at(0), Some(rung));
    }
}

#[test]
fn only_the_blocks_that_were_made_after_a_ladder_count_against_it() {
    for (blocks_after, away_s) in [(0, 0), (0, 60), (2, 5)] {
        let mut world = World::new(2, 12, 1);
        world.set_wallet_linked(false);
        (0..5).for_each(|_| world.pass_over(false));
        world.run_s(2);
        world.submit(FAR_DEADLINE);
        for _ in 0..blocks_after {
            world.run_s(2);
            world.pass_over(false);
        }
        world.run_s(away_s);
        world.set_wallet_linked(true);
        world.run_s(20);
        assert_eq!(world.rung_at(0), Some(blocks_after));
    }
}

/// The first builder is cut off, and makes five blocks. The wallet's node stays with the second.
fn partitioned() -> World {
    let mut world = World::new(2, 12, 1);
    world.rig.call(0, Call::SetNetworkActive(false));
    for _ in 0..5 {
        world.run_s(2);
        world.pass_over(false);
    }
    world.run_s(3);
    world
}

fn rung_after_a_late_healing(mut world: World) -> Option<usize> {
    world.run_s(60);
    world.rig.call(0, Call::SetNetworkActive(true));
    world.run_s(30);
    assert_eq!(world.rig.node(world.wallet).chain().tip().height, 5);
    world.rung_at(0)
}

#[test]
fn old_blocks_cost_a_ladder_nothing_however_late_they_come() {
    let mut world = partitioned();
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    world.pass_over_at(1, false);
    assert_eq!(rung_after_a_late_healing(world), Some(1));
}

#[test]
#[should_panic(expected = "known bug late-old-blocks-count-at-an-unproven-clock")]
fn old_blocks_cost_nothing_at_a_node_that_has_seen_no_fresh_one() {
    let mut world = partitioned();
    world.set_wallet_linked(false);
    world.pass_over_at(1, false);
    world.run_s(20);
    world.submit(FAR_DEADLINE);
    world.set_wallet_linked(true);
    let rung = rung_after_a_late_healing(world);
    assert_eq!(rung, Some(0), "known bug late-old-blocks-count-at-an-unproven-clock");
}

#[test]
fn a_block_that_is_made_soon_after_a_copys_rung_passes_it_over() {
    let mut world = World::new(2, 12, 1);
    world.submit(FAR_DEADLINE);
    world.run_s(3);
    world.rig.push_as_stranger(world.wallet, &[vec![world.rungs[3].clone()]]);
    world.run_s(3);
    world.pass_over(false);
    world.run_s(3);
    assert_eq!(world.rung_at(0), Some(4));
}

/// What a node exports of packages with real signatures, which pay more than any rung.
fn exports(count: u32) -> Vec<Vec<u8>> {
    let mut other = World::new(1, 1, 2);
    for coin in 100..100 + count {
        let txs = vec![TxBuilder::new([Utxo::genesis(coin)]).fee_sat(90_000).ecdsa().build()];
        other.rig.call(0, Call::Submit(Submission { txs, max_feerate: None, by_courier: false }));
    }
    other.run_s(5);
    let mut listing = Listing::new(Query::default(), usize::MAX);
    while !other.rig.node(0).list_saved(&mut listing).unwrap() {}
    listing.into_page().iter().map(|it| it.export().unwrap().unwrap().bytes).collect()
}

#[test]
fn imports_that_wait_for_their_checks_do_not_keep_a_ladder_from_its_deadline() {
    let mut world = World::new(1, 4, 1);
    let child = TxBuilder::new([Utxo::anchor_of(&world.parent), Utxo::genesis(1)]).version(3);
    let rung = |fee_sat| -> Tx { child.clone().fee_sat(fee_sat).ecdsa().build() };
    world.rungs = [2_000, 4_000, 6_000, 8_000].map(rung).into();
    world.submit(3);
    world.run_s(1);
    let ladder = world.listed().export().unwrap().unwrap().bytes;

    world.rig.kill(world.wallet, 0);
    world.rig.hosts[world.wallet].saved.wipe();
    world.rig.start(world.wallet);
    world.run_s(15);
    // The imports take a minute to verify, and the ladder is one of them.
    world.rig.hosts[world.wallet].signature_time = Duration::from_millis(100);
    for bytes in exports(600).iter().chain([&ladder]) {
        world.rig.call(world.wallet, Call::Import(Box::new(Import::decode(bytes).unwrap())));
    }
    world.run_s(1);
    world.pass_over(false);
    world.run_s(10);
    assert_eq!(world.rung_at(0), Some(3));
}

#[test]
#[should_panic(expected = "known bug ladder-skips-a-block-of-its-own-second")]
fn a_ladder_that_is_saved_out_of_touch_climbs_for_a_block_of_the_same_second() {
    let rung_after_a_block = |later_ms| {
        let mut world = World::new(1, 4, 1);
        world.set_wallet_linked(false);
        world.submit(FAR_DEADLINE);
        world.run_ms(later_ms);
        world.pass_over(false);
        world.set_wallet_linked(true);
        world.run_s(5);
        world.rung_at(world.wallet)
    };
    assert_eq!(rung_after_a_block(1_100), Some(1));
    assert_eq!(
        rung_after_a_block(100),
        Some(1),
        "known bug ladder-skips-a-block-of-its-own-second"
    );
}
