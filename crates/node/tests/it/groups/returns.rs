//! A member that has missed the end of a ladder, and gets the blocks before the log.

use ferro_chain::ChainView;
use ferro_node::Routing;

use super::*;

const DEADLINE: u32 = 6;

/// The rung that the builder holds after a follower has been `away` from the abandonment of a ladder until its
/// deadline is near, and has come `back`.
fn rung_after(
    away: impl Fn(&mut Rig, [usize; 3]),
    back: impl Fn(&mut Rig, usize),
) -> Option<usize> {
    let (mut group, rungs) = (Group::new(1), rungs_on(&Utxo::genesis(1)));
    let roles = group.roles();
    group.call_leader(ladder(&rungs, DEADLINE));
    // So that the log takes more than one slice to replay.
    for coin in 100..110 {
        let large = TxBuilder::new([Utxo::genesis(coin)]).fee_sat(100_000).pad(40_000).build();
        assert!(group.submit(&large));
    }
    group.run_ms(500);
    away(&mut group.rig, roles);
    let reply = group.call_leader(Call::Abandon(rungs[0].txid()));
    assert!(matches!(reply, SavedReply::Behind(_) | SavedReply::Abandoned(Ok(()))), "{reply:?}");
    (0..4).for_each(|_| group.mine(Vec::new()));
    group.run_ms(3_000);
    back(&mut group.rig, roles[2]);
    for _ in 0..200 {
        group.rig.call(roles[2], Call::PackageStatus(rungs[0].txid()));
        group.run_ms(25);
    }
    group.shown(&rungs)
}

fn kill(rig: &mut Rig, [.., host]: [usize; 3]) {
    rig.kill(host, usize::MAX);
}

#[test]
fn a_member_that_restarts_shows_no_rung_of_an_ended_ladder() {
    assert_eq!(rung_after(kill, Rig::start), Some(0));
}

#[test]
fn a_member_that_replays_the_log_shows_no_rung_of_an_ended_ladder() {
    let replace = |rig: &mut Rig, host: usize| {
        rig.kill(host, 0);
        rig.hosts[host].saved.wipe();
        rig.hosts[host].log = Default::default();
        rig.start(host);
    };
    assert_eq!(rung_after(|_, _| {}, replace), Some(0));
}

#[test]
fn a_member_that_wakes_shows_no_rung_of_an_ended_ladder() {
    let pause = |rig: &mut Rig, [.., host]: [usize; 3]| {
        rig.hosts[host].is_paused = true;
        // Until the others have given up its links.
        let end = rig.now + Duration::from_secs(3);
        while rig.turn(end).is_some() {}
    };
    let wake = |rig: &mut Rig, host: usize| {
        (rig.hosts[host].is_paused, rig.group_delay) = (false, Some(Duration::from_millis(101)));
    };
    assert_eq!(rung_after(pause, wake), Some(0));
}

#[test]
fn a_member_that_hears_a_follower_and_not_the_leader_shows_no_rung_of_an_ended_ladder() {
    assert_eq!(rung_after(|rig, [leader, _, host]| rig.cut(leader, host), |_, _| {}), Some(0));
}

#[test]
fn a_member_whose_outage_ends_shows_no_rung_of_an_ended_ladder() {
    let cut_off = |rig: &mut Rig, [leader, other, host]: [usize; 3]| {
        [BUILDER, leader, other].into_iter().for_each(|peer| rig.cut(host, peer));
    };
    let builder_first = |rig: &mut Rig, host: usize| {
        rig.cuts.retain(|ends| !ends.contains(&BUILDER));
        let limit = rig.now + Duration::from_secs(30);
        while rig.node(host).chain().tip() != rig.node(BUILDER).chain().tip() {
            rig.turn(limit).expect("it gets the blocks");
        }
        rig.cuts.clear();
    };
    assert_eq!(rung_after(cut_off, builder_first), Some(0));
}

#[test]
fn a_member_that_gets_heartbeats_before_blocks_shows_no_rung_of_an_ended_ladder() {
    let (mut group, rungs) = (Group::new(1), rungs_on(&Utxo::genesis(1)));
    let [leader, other, away] = group.roles();
    group.call_leader(ladder(&rungs, DEADLINE));
    group.run_ms(500);
    [leader, other].into_iter().for_each(|peer| group.rig.cut(away, peer));
    group.call_leader(Call::Abandon(rungs[0].txid()));
    // To this member, that is like an outage which falls between two heartbeats.
    group.run_ms(3_000);
    group.rig.hosts[away].hears_blocks = false;
    (0..4).for_each(|_| group.generate(Vec::new()));
    group.run_ms(200);
    group.rig.cuts.clear();
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), Some(0));
}

#[test]
fn a_member_that_starts_alone_sends_a_parked_call_at_once_and_then_meets_its_deadlines() {
    let mut group = Group::new(2);
    let [old, new] = [1, 2].map(|coin| rungs_on(&Utxo::genesis(coin)));
    group.call_leader(ladder(&old, DEADLINE));
    group.run_ms(500);
    MEMBERS.into_iter().for_each(|host| group.rig.kill(host, usize::MAX));
    (0..4).for_each(|_| group.mine(Vec::new()));
    group.rig.start(MEMBERS[0]);
    group.run_ms(1_000);
    let parked = Call::Routed(Routing { after: 0, is_parked: true }, ladder(&new, 99).into());
    assert!(matches!(group.call(MEMBERS[0], parked), Reply::Saved(SavedReply::Parked)));
    group.run_ms(200);
    assert_eq!(group.shown(&new), Some(0));
    group.run_ms(1_500);
    assert_eq!(group.shown(&old), Some(old.len() - 1));
}

#[test]
fn a_follower_that_is_paused_or_dead_delays_no_call() {
    let mut group = Group::new(32);
    let (follower, mut coins) = (group.roles()[2], 0..);
    let mut slowest = |group: &mut Group| {
        let wait = |coin| {
            let sent_at = group.rig.now;
            assert!(group.submit(&spend(Utxo::genesis(coin), 1_000)));
            group.rig.now - sent_at
        };
        coins.by_ref().take(80).map(wait).max()
    };
    let usual = slowest(&mut group);
    for is_paused in [true, false] {
        group.rig.hosts[follower].is_paused = is_paused;
        assert!(slowest(&mut group) <= usual, "{is_paused}");
    }
    group.rig.kill(follower, 0);
    assert!(slowest(&mut group) <= usual);
}
