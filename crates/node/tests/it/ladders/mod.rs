//! A ladder at a relay, among real builders and with real timestamps.

mod advice;
mod counting;
mod crowds;
mod cut_off;
mod late_builders;
mod wide_pins;
pub mod world;

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_linearize::FeeRate;
use ferro_node::{
    Arming, Call, Import, Listing, PackageState, Query, Reply, SavedReply, Submission,
};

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
    // Nor do those of two, which have emptied their pools. It takes most builders' word of what they now hold.
    for (dear_builders, is_price_up, rung) in
        [([0, 0], false, 0), ([0, 1], false, 0), ([0, 1], true, 11)]
    {
        let mut world = World::on(network(3, 1, BLOCK_VBYTES, false), 12, 1);
        world.pass_over_at(2, false);
        for builder in dear_builders {
            world.run_s(3);
            world.pass_over_at(builder, true);
        }
        if is_price_up {
            let filler = |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(9_000_000).pad(9_000);
            let fillers = Vec::from_iter((100..115).map(|coin| vec![filler(coin).build()]));
            (0..3).for_each(|builder| world.rig.push_as_stranger(builder, &fillers));
        }
        world.run_s(3);
        world.submit(FAR_DEADLINE);
        world.run_s(3);
        assert_eq!(world.rung_at(0), Some(rung));
    }
}

/// What a node exports of packages with real signatures, which pay more than any rung.
pub fn exports(count: u32) -> Vec<Vec<u8>> {
    let mut other = World::new(1, 1, 2);
    for coin in 100..100 + count {
        let txs = vec![TxBuilder::new([Utxo::genesis(coin)]).fee_sat(90_000).ecdsa().build()];
        other.rig.call(0, Call::Submit(Submission { txs, max_feerate: None, by_courier: false }));
    }
    other.run_s(5);
    let mut listing = Listing::new(Query::default(), usize::MAX);
    while !other.rig.node(0).list_saved(&mut listing).unwrap() {}
    listing.into_page().iter().map(|listed| listed.export().unwrap().unwrap().bytes).collect()
}

#[test]
fn imports_that_wait_for_their_checks_do_not_keep_a_ladder_from_its_deadline() {
    let mut world = World::new(1, 4, 1);
    world.sign_rungs();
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
fn a_ladder_that_has_confirmed_can_be_armed_again() {
    let mut world = World::new(1, 4, 1);
    let ladder = Some((world.rungs.clone(), FAR_DEADLINE));
    world.mine_at(0, Some(vec![world.parent.clone(), world.rungs[1].clone()]));
    let arming =
        Arming { txs: vec![world.parent.clone()], ladder, funding: None, rung_is_goal: false };
    world.rig.call(world.wallet, Call::Arm(arming));
    world.run_s(3);
    let (_, reply) = world.rig.replies.pop_back().unwrap();
    assert!(matches!(reply, Reply::Saved(SavedReply::Watching(Ok(_)))), "{reply:?}");
    assert_eq!(world.listed().state, Some(PackageState::Confirmed));
}
