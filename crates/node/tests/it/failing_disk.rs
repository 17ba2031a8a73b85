//! What a node does while the disk of its chain, or of its records, fails.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{BlockHash, ChainView, InvalidateError, Script, Tx};
use ferro_node::{
    AbandonError, Arming, BlockCall, BlockRefusal, Call, LadderSubmission, Reply, SavedReply,
    Submission,
};

use crate::fallback::run_ms;
use crate::ladders::world::World;
use crate::reorganizations::{BUILDER, RELAY, call, run};
use crate::rig::{Health, Rig, SavedDisk, contact, network};

fn try_block(rig: &mut Rig) -> Result<BlockHash, BlockRefusal> {
    let order = BlockCall::Generate { payout: Script::faucet(), txs: None, submit: true };
    let Reply::Block(made) = call(rig, BUILDER, Call::Block(order)) else { panic!("not ready") };
    made.map(|block| block.hash())
}

fn invalidate(rig: &mut Rig, block: BlockHash) -> Result<(), InvalidateError> {
    let reply = call(rig, RELAY, Call::Block(BlockCall::Invalidate(block)));
    let Reply::Invalidated(outcome) = reply else { panic!("{reply:?}") };
    outcome
}

/// A builder and a relay that share three blocks.
fn pair() -> (Rig, [BlockHash; 3]) {
    let mut rig = Rig::new(network(1, 1, 100_000, true), 1);
    run(&mut rig);
    let blocks = [(); 3].map(|()| try_block(&mut rig).unwrap());
    (rig, blocks)
}

fn restart(rig: &mut Rig, host: usize) {
    rig.kill(host, 0);
    rig.start(host);
    run(rig);
}

fn heights(rig: &Rig) -> [u32; 2] {
    [BUILDER, RELAY].map(|host| rig.node(host).chain().tip().height)
}

#[test]
fn a_builder_that_cannot_write_shows_no_block() {
    let (mut rig, _) = pair();
    rig.hosts[BUILDER].chain.set_full(true);
    for _ in 0..2 {
        assert_eq!(try_block(&mut rig), Err(BlockRefusal::StorageFailed));
        assert_eq!(heights(&rig), [3, 3]);
    }
    assert!(rig.node(BUILDER).chain().is_store_failing());

    rig.hosts[BUILDER].chain.set_full(false);
    run(&mut rig);
    try_block(&mut rig).unwrap();
    assert_eq!(heights(&rig), [4, 4]);
}

#[test]
fn an_invalidation_is_refused_unless_it_is_on_the_disk() {
    let (mut rig, blocks) = pair();
    rig.hosts[RELAY].chain.set_full(true);
    assert_eq!(invalidate(&mut rig, blocks[2]), Err(InvalidateError::StorageFailed));
    assert_eq!(heights(&rig), [3, 3]);
}

#[test]
fn an_invalidation_outlasts_the_chain() {
    let (mut rig, blocks) = pair();
    invalidate(&mut rig, blocks[2]).unwrap();
    rig.hosts[RELAY].chain.lose_commits();
    restart(&mut rig, RELAY);
    assert_eq!(heights(&rig), [3, 2]);
}

fn read_block(rig: &Rig, host: usize, hash: &BlockHash) -> bool {
    let chain = rig.node(host).chain();
    chain.reader(chain.tree().find(hash).unwrap()).unwrap().block().is_ok()
}

#[test]
fn a_block_that_the_disk_has_lost_is_fetched_again() {
    let (mut rig, blocks) = pair();
    run(&mut rig);
    rig.hosts[BUILDER].chain.lose_body(&blocks[0]);
    assert!(!read_block(&rig, BUILDER, &blocks[0]) && rig.node(BUILDER).chain().is_damaged());
    run(&mut rig);
    assert!(!rig.node(BUILDER).chain().is_damaged());
    restart(&mut rig, BUILDER);
    assert!(read_block(&rig, BUILDER, &blocks[0]));
}

#[test]
fn a_lost_block_that_the_peers_have_pruned_comes_from_a_builder() {
    let (pruned, whole) = (1, 2);
    let mut settings = network(1, 2, 100_000, true);
    settings[BUILDER].peers.outbound = 0;
    settings[pruned].chain.keep_bytes = Some(1);
    (settings[whole].peers.bootstrap, settings[whole].peers.outbound) = (vec![contact(pruned)], 1);
    let mut rig = Rig::new(settings, 1);
    run(&mut rig);
    let blocks = [(); 6].map(|()| try_block(&mut rig).unwrap());
    rig.hosts[whole].chain.lose_body(&blocks[0]);
    assert!(!read_block(&rig, whole, &blocks[0]));
    (0..12).for_each(|_| run(&mut rig));
    assert!(read_block(&rig, whole, &blocks[0]));
}

#[test]
fn a_builder_gives_up_a_branch_that_nobody_can_follow_for_want_of_its_lost_block() {
    let mut rig = Rig::new(network(2, 1, 100_000, true), 1);
    (rig.hosts[BUILDER].may_restart, rig.hosts[BUILDER].restarts_itself) = (true, false);
    run(&mut rig);
    try_block(&mut rig).unwrap();
    rig.call(BUILDER, Call::SetNetworkActive(false));
    let alone = [(); 5].map(|()| try_block(&mut rig).unwrap());
    rig.kill(BUILDER, 0);
    rig.hosts[BUILDER].chain.lose_body(&alone[0]);
    rig.start(BUILDER);
    run_ms(&mut rig, 10_000);
    assert!(rig.hosts[BUILDER].wants_restart);

    rig.kill(BUILDER, 0);
    rig.start(BUILDER);
    run_ms(&mut rig, 70_000);
    let block = try_block(&mut rig).unwrap();
    assert!((0..3).all(|host| rig.node(host).chain().tip().hash == block));
}

#[test]
fn a_lost_block_that_the_peers_have_built_on_costs_no_chain_although_none_can_send_it() {
    let mut settings = network(1, 1, 100_000, true);
    settings[RELAY].chain.keep_bytes = Some(1);
    let mut rig = Rig::new(settings, 1);
    run(&mut rig);
    let blocks = [(); 6].map(|()| try_block(&mut rig).unwrap());
    run_ms(&mut rig, 30_000);
    rig.hosts[BUILDER].chain.lose_body(&blocks[0]);
    assert!(!read_block(&rig, BUILDER, &blocks[0]));
    run_ms(&mut rig, 60_000);
    try_block(&mut rig).unwrap();
    assert!(heights(&rig) == [7, 7] && rig.node(BUILDER).chain().is_damaged());
}

#[test]
fn a_reorganization_gets_a_lost_block_from_a_peer_that_has_left_it() {
    let (mut rig, blocks) = pair();
    restart(&mut rig, RELAY);
    rig.hosts[RELAY].chain.lose_body(&blocks[2]);
    call(&mut rig, BUILDER, Call::Block(BlockCall::Invalidate(blocks[2])));
    (0..2).for_each(|_| _ = try_block(&mut rig).unwrap());
    assert_eq!(heights(&rig), [4, 4]);
}

#[test]
fn a_ladder_meets_its_deadline_while_the_disk_holds_the_tip_back() {
    for (hangs, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::new(1, 12, 1);
        let wallet = world.wallet;
        world.rig.hosts[wallet].chain.set_full(!hangs);
        world.rig.hosts[wallet].is_chain_hung = hangs;
        // The tip moves with each block, until too many wait for the disk.
        while world.rig.node(wallet).chain().tip().height == world.height() {
            world.pass_over(false);
        }
        // Ladders count no blocks from before their time, so these cannot raise it after a restart.
        world.run_s(60);
        world.submit(world.height() + 3);
        world.run_s(1);
        assert_eq!(world.rung_at(0), Some(0));
        if restarts {
            world.rig.kill(wallet, 0);
            world.rig.start(wallet);
            world.run_s(if hangs { 60 } else { 20 });
        }
        world.pass_over(false);
        world.run_s(5);
        assert_eq!(world.rung_at(0), Some(11), "hangs: {hangs}, restarts: {restarts}");
    }
}

fn rung_after_a_restart(health: Health) -> Option<usize> {
    rung_after_a_restart_with(|disk| disk.health = health)
}

/// The wallet's ladder follows a copy to its third rung, and then every node restarts without that copy.
fn rung_after_a_restart_with(fault: impl FnOnce(&mut SavedDisk)) -> Option<usize> {
    let mut world = World::new(1, 4, 1);
    let wallet = world.wallet;
    world.submit(100);
    world.run_s(5);
    fault(&mut world.rig.hosts[wallet].saved);
    let (parents, children) = (vec![world.parent.clone()], world.rungs[2..].to_vec());
    world.rig.call(
        0,
        Call::Ladder(LadderSubmission {
            parents,
            children,
            deadline_height: 100,
            rung_is_goal: false,
        }),
    );
    world.run_s(5);
    assert_eq!(world.rung_at(wallet), Some(2));
    [0, wallet].into_iter().for_each(|host| world.rig.kill(host, 0));
    world.rig.hosts[0].saved = Default::default();
    [0, wallet].into_iter().for_each(|host| world.rig.start(host));
    world.run_s(20);
    world.rung_at(wallet)
}

#[test]
fn a_ladder_that_climbed_on_a_full_disk_stays_up_after_a_restart() {
    assert_eq!(rung_after_a_restart(Health::Sound), Some(2));
    assert_eq!(rung_after_a_restart(Health::Full), Some(2));
}

#[test]
fn a_climb_does_not_wait_for_a_full_disks_next_try_and_later_blocks_count_from_it() {
    let mut world = World::new(1, 12, 1);
    let wallet = world.wallet;
    world.submit(100);
    world.run_s(5);
    world.rig.hosts[wallet].saved.health = Health::Full;
    world.pass_over(false);
    world.run_ms(300);
    world.rig.push_as_stranger(wallet, &[vec![world.rungs[5].clone()]]);
    world.run_ms(300);
    world.rig.kill(wallet, 0);
    world.pass_over(false);
    world.rig.hosts[wallet].saved.health = Health::Sound;
    world.rig.start(wallet);
    world.run_s(20);
    assert_eq!(world.rung_at(wallet), Some(6));
    assert_eq!(ferro_node::SavedReader::spares(&*world.rig.hosts[wallet].saved.reader()), []);
}

#[test]
fn a_ladders_own_write_asks_for_room_for_its_spare_and_so_does_each_later_one() {
    let mut world = World::new(1, 4, 1);
    let wallet = world.wallet;
    world.rig.hosts[wallet].saved.delay = Duration::from_secs(1);
    for health in [Health::Full, Health::Sound] {
        world.rig.hosts[wallet].saved.health = health;
        world.submit(100);
        assert_eq!(world.rig.hosts[wallet].saved.ladders, 1);
        world.run_s(5);
    }
    restart(&mut world.rig, wallet);
    world.rig.hosts[wallet].saved.ladders = 0;
    world.pass_over(false);
    world.run_s(20);
    assert_eq!(world.rig.hosts[wallet].saved.ladders, 1);
}

/// A ladder on a disk whose writes take `delay_ms`. A stranger has just sent its node the third rung.
fn climbing_on_a_slow_disk(delay_ms: u64) -> World {
    let mut world = World::new(1, 4, 1);
    world.submit(100);
    world.run_s(5);
    world.rig.hosts[world.wallet].saved.delay = Duration::from_millis(delay_ms);
    world.rig.push_as_stranger(world.wallet, &[vec![world.rungs[2].clone()]]);
    world.run_ms(200);
    world
}

/// The rung in the ladder's status, and the milliseconds until the reply.
fn told_rung(world: &mut World) -> (usize, u64) {
    let id = world.rig.call(world.wallet, Call::PackageStatus(world.parent.txid()));
    for waited_ms in (0..10_000).step_by(10) {
        if let Some((_, reply)) = world.rig.replies.iter().find(|reply| reply.0 == id) {
            let Reply::PackageStatus(Some(status)) = reply else { panic!("{reply:?}") };
            let rung = world.rungs.iter().position(|rung| status.txids.contains(&rung.txid()));
            return (rung.expect("it names a rung"), waited_ms);
        }
        world.run_ms(10);
    }
    panic!("the status never comes");
}

/// Every node restarts with an empty pool, and only what was reported as written is on the disk.
fn rung_after_a_power_cut(world: &mut World) -> Option<usize> {
    let wallet = world.wallet;
    [0, wallet].into_iter().for_each(|host| world.rig.kill(host, 0));
    [0, wallet].into_iter().for_each(|host| world.rig.start(host));
    world.run_s(20);
    world.rung_at(wallet)
}

#[test]
fn a_rung_that_a_status_has_told_of_outlasts_a_kill_on_a_slow_disk() {
    for health in [Health::Sound, Health::Full] {
        let mut world = climbing_on_a_slow_disk(1_000);
        world.rig.hosts[world.wallet].saved.health = health;
        assert_eq!(told_rung(&mut world).0, 2);
        assert_eq!(rung_after_a_power_cut(&mut world), Some(2));

        // The second climb comes while the first is being written.
        let mut world = climbing_on_a_slow_disk(1_000);
        world.rig.hosts[world.wallet].saved.health = health;
        world.rig.push_as_stranger(world.wallet, &[vec![world.rungs[3].clone()]]);
        world.run_ms(200);
        assert_eq!(told_rung(&mut world).0, 3);
        assert_eq!(rung_after_a_power_cut(&mut world), Some(3));
    }
}

#[test]
fn a_rung_that_an_event_has_told_of_outlasts_a_kill_unless_the_disk_hangs() {
    for (delay_ms, kept) in [(1_000, 2), (1_000_000, 0)] {
        let mut world = climbing_on_a_slow_disk(delay_ms);
        let (wallet, txid) = (world.wallet, world.rungs[2].txid());
        assert_eq!(world.rung_at(0), Some(2));
        let end = world.rig.now + Duration::from_secs(5);
        while !world.rig.hosts[wallet].events.iter().any(|event| event.txids.contains(&txid)) {
            world.rig.turn(end).expect("the climb is told");
        }
        assert_eq!(rung_after_a_power_cut(&mut world), Some(kept));
    }
}

#[test]
fn a_status_that_waits_for_the_disk_is_not_refused_for_a_short_pause() {
    // Without a neighbour, the node does not become ready again.
    for is_cut_off in [false, true] {
        let mut world = climbing_on_a_slow_disk(1_000);
        world.rig.delay = Duration::from_millis(50);
        let id = world.rig.call(world.wallet, Call::PackageStatus(world.parent.txid()));
        world.rig.hosts[world.wallet].is_paused = true;
        world.run_s(2);
        world.rig.hosts[0].is_paused = is_cut_off;
        world.rig.hosts[world.wallet].is_paused = false;
        world.run_s(4);
        match world.rig.replies.iter().find(|reply| reply.0 == id) {
            Some((_, Reply::PackageStatus(Some(_)))) if !is_cut_off => {}
            Some((_, Reply::NotReady(_))) if is_cut_off => {}
            other => panic!("cut off: {is_cut_off}, and the reply is {other:?}"),
        }
    }
}

#[test]
fn a_write_that_hangs_counts_as_failing_until_it_ends() {
    let mut world = World::new(1, 4, 1);
    world.rig.hosts[world.wallet].saved.delay = Duration::from_secs(20);
    world.submit(100);
    let is_failing = |world: &World| world.rig.node(world.wallet).save_failed_unix_s().is_some();
    world.run_s(4);
    assert!(!is_failing(&world));
    world.run_s(3);
    assert!(is_failing(&world));
    world.rig.hosts[world.wallet].saved.delay = Duration::ZERO;
    world.run_s(15);
    assert!(!is_failing(&world));
}

#[test]
fn a_hung_disk_holds_up_no_climb_and_only_the_first_statuses() {
    let mut world = climbing_on_a_slow_disk(1_000_000);
    world.pass_over(false);
    world.run_s(1);
    assert_eq!(world.rung_at(0), Some(3));
    assert!(matches!(told_rung(&mut world), (3, ..=5_000)));
    assert_eq!(told_rung(&mut world), (3, 0));
}

#[test]
fn the_status_of_a_ladder_near_its_deadline_does_not_wait_for_the_disk() {
    let mut world = World::new(1, 4, 1);
    world.submit(3);
    world.run_s(5);
    world.rig.hosts[world.wallet].saved.delay = Duration::from_secs(1_000);
    world.pass_over(false);
    world.run_ms(500);
    assert_eq!(told_rung(&mut world), (3, 0));
    assert_eq!(rung_after_a_power_cut(&mut world), Some(3));
}

#[test]
fn a_climb_during_the_write_of_a_repeat_outlasts_a_kill() {
    // The status is asked for before the repeat is written, or just after.
    for ask_ms in [200, 950] {
        let mut world = World::new(1, 4, 1);
        world.submit(100);
        world.run_s(5);
        world.rig.hosts[world.wallet].saved.delay = Duration::from_secs(1);
        world.submit(100);
        world.run_ms(100);
        world.rig.push_as_stranger(world.wallet, &[vec![world.rungs[2].clone()]]);
        world.run_ms(ask_ms);
        assert_eq!(told_rung(&mut world).0, 2);
        assert_eq!(rung_after_a_power_cut(&mut world), Some(2));
    }
}

#[test]
fn a_climb_during_the_last_write_of_a_repeat_outlasts_a_kill() {
    // A repeat's note is written again for only eight climbs. The next is left to the background.
    for climbs in 1..11 {
        let mut world = World::new(1, 12, 1);
        world.submit(100);
        world.run_s(5);
        world.rig.hosts[world.wallet].saved.delay = Duration::from_secs(1);
        world.submit(100);
        for rung in 1..=climbs {
            world.run_ms(if rung == 1 { 100 } else { 1_000 });
            world.rig.push_as_stranger(world.wallet, &[vec![world.rungs[rung].clone()]]);
        }
        world.run_ms(950);
        assert_eq!(told_rung(&mut world).0, climbs);
        assert_eq!(rung_after_a_power_cut(&mut world), Some(climbs));
    }
}

#[test]
#[should_panic(expected = "known bug rung-is-lost-on-a-disk-that-takes-nothing")]
fn a_ladder_that_climbed_on_a_read_only_disk_stays_up_after_a_restart() {
    let rung = rung_after_a_restart(Health::ReadOnly);
    assert_eq!(rung, Some(2), "known bug rung-is-lost-on-a-disk-that-takes-nothing");
}

#[test]
#[should_panic(expected = "known bug rung-is-lost-on-a-disk-that-takes-nothing")]
fn a_ladder_stays_up_although_its_node_dies_while_the_climb_is_being_written() {
    let rung = rung_after_a_restart_with(|disk| disk.delay = Duration::from_secs(6));
    assert_eq!(rung, Some(2), "known bug rung-is-lost-on-a-disk-that-takes-nothing");
}

#[test]
fn a_call_in_doubt_is_not_denied_while_a_kill_could_bring_it_back() {
    let spend = |coin| TxBuilder::new([coin]).fee_sat(1_000).build();
    let (tx, other) = (spend(Utxo::genesis(1)), spend(Utxo::genesis(2)));
    let justice = spend(Utxo::of(&other, 0));
    let is_denied = |rig: &mut Rig, tx: &Tx| {
        let status = call(rig, RELAY, Call::PackageStatus(tx.txid()));
        let ending = call(rig, RELAY, Call::Abandon(tx.txid()));
        let is_unknown =
            matches!(ending, Reply::Saved(SavedReply::Abandoned(Err(AbandonError::Unknown))));
        assert_eq!(matches!(status, Reply::PackageStatus(None)), is_unknown, "{ending:?}");
        is_unknown
    };
    for (tx, is_armed) in [(tx, false), (justice, true)] {
        let ((mut rig, _), txs) = (pair(), vec![tx.clone()]);
        let request = match is_armed {
            true => Call::Arm(Arming { txs, ladder: None, funding: None, rung_is_goal: false }),
            false => Call::Submit(Submission { txs, max_feerate: None, by_courier: true }),
        };
        rig.hosts[RELAY].saved.health = Health::InDoubt;
        assert!(matches!(call(&mut rig, RELAY, request), Reply::Saved(SavedReply::InDoubt(_))));
        assert_eq!([&tx, &other].map(|tx| is_denied(&mut rig, tx)), [false, true]);
        rig.hosts[RELAY].saved.health = Health::Sound;
        run_ms(&mut rig, 1_500);
        assert!(is_denied(&mut rig, &tx));
        rig.kill(RELAY, 0);
        rig.start(RELAY);
        run_ms(&mut rig, 3_000);
        assert!(is_denied(&mut rig, &tx));
    }
}
