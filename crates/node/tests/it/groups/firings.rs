//! Calls that meet a record which has fired, and which the log has yet to adopt.

use ferro_chain::genesis_outpoint;
use ferro_node::WatchChange;

use super::*;

#[test]
fn abandonarmed_leaves_a_record_that_has_just_fired() {
    let (mut group, mut firsts) = (Group::new(13), Vec::new());
    group.rig.group_delay = None;
    for coin in 0..6 {
        let cheat = spend(Utxo::genesis(coin), 500);
        let coins = [Utxo::of(&cheat, 0), Utxo::genesis(100 + coin)];
        let rung = |rung: u32| TxBuilder::new(coins.clone()).fee_sat(1_000 << rung).build();
        let ladder = Some((Vec::from_iter((0..4).map(rung)), 50));
        group.arm(Arming {
            txs: Vec::new(),
            ladder,
            funding: Some(genesis_outpoint(coin)),
            rung_is_goal: false,
        });
        group.mine(vec![cheat]);
        assert_eq!(group.state(group.roles()[0], &rung(0)), Some(PackageState::Pooled));
        group.call_leader(Call::Watch(WatchChange::disarm_channel(genesis_outpoint(coin))));
        firsts.push(rung(0));
    }
    let [leader, follower, _] = group.roles();
    group.rig.kill(leader, 0);
    group.run_ms(3_000);
    let states = Vec::from_iter(firsts.iter().map(|tx| group.state(follower, tx)));
    assert_eq!(states, [Some(PackageState::Pooled); 6]);
}

#[test]
fn a_bump_ends_a_record_that_has_just_fired() {
    let (mut group, mut firsts) = (Group::new(14), Vec::new());
    group.rig.group_delay = None;
    for coin in 0..6 {
        let coins = [Utxo::genesis(coin), Utxo::genesis(100 + coin)];
        let claim = TxBuilder::new(coins.clone()).fee_sat(1_000).build();
        group.arm(Arming {
            txs: vec![claim.clone()],
            ladder: None,
            funding: None,
            rung_is_goal: false,
        });
        group.run_ms(20);
        assert_eq!(group.state(group.roles()[0], &claim), Some(PackageState::Pooled));
        assert!(group.submit(&spend(coins[0].clone(), 3_000)));
        firsts.push(claim);
    }
    group.run_ms(3_000);
    assert!(firsts.iter().all(|claim| group.state(group.roles()[0], claim).is_none()));
}

fn justice_of(cheat: &Tx) -> (Tx, Arming) {
    let justice = spend(Utxo::of(cheat, 0), 5_000);
    (
        justice.clone(),
        Arming {
            txs: vec![justice],
            ladder: None,
            funding: Some(genesis_outpoint(1)),
            rung_is_goal: false,
        },
    )
}

fn disarming() -> Call {
    Call::Watch(WatchChange::disarm_channel(genesis_outpoint(1)))
}

#[test]
fn abandonarmed_that_waits_for_a_member_does_not_end_a_later_arming() {
    let (mut group, cheat) = (Group::new(19), spend(Utxo::genesis(1), 500));
    let ((justice, arming), [leader, _, slow]) = (justice_of(&cheat), group.roles());
    group.arm(arming.clone());
    group.rig.hosts[slow].saved.delay = Duration::from_secs(1);
    group.rig.call(leader, disarming());
    group.run_ms(100);
    group.arm(arming);
    group.run_ms(3_000);
    assert_eq!(group.state(leader, &justice), Some(PackageState::Armed));
}

#[test]
fn a_member_that_is_refilled_hands_in_no_firing_of_a_disarmed_record() {
    let (mut group, cheat) = (Group::with_short_log(20), spend(Utxo::genesis(1), 500));
    let ((justice, arming), [leader, other, away]) = (justice_of(&cheat), group.roles());
    group.arm(arming.clone());
    group.call_leader(Call::Abandon(justice.txid()));
    group.arm(arming);
    group.run_ms(500);
    [leader, other].into_iter().for_each(|host| group.rig.cut(away, host));
    group.call_leader(disarming());
    group.mine(vec![cheat]);
    group.run_ms(3_000);
    group.rig.cuts.clear();
    group.run_ms(3_000);
    assert_eq!(MEMBERS.map(|host| group.state(host, &justice)), [None; 3]);
}

#[test]
fn no_firing_is_logged_behind_the_end_of_its_row() {
    for early_ms in (0..40).step_by(10) {
        let (mut group, cheat) = (Group::new(25), spend(Utxo::genesis(1), 500));
        let ((justice, arming), [leader, follower, _]) = (justice_of(&cheat), group.roles());
        group.arm(arming);
        group.run_ms(500);
        group.rig.call(leader, Call::Abandon(justice.txid()));
        group.run_ms(early_ms);
        group.generate(vec![cheat]);
        // It dies between the two halves of the abandonment.
        while group.rig.node(leader).watch_stats().armed > 0 {
            group.rig.turn(group.rig.now + Duration::from_secs(1));
        }
        group.rig.kill(leader, 0);
        group.run_ms(3_000);
        assert_eq!(group.state(follower, &justice), None, "{early_ms}");
    }
}

#[test]
fn a_stream_of_disarmings_keeps_no_other_firing_out_of_the_log() {
    let (mut group, cheat) = (Group::new(26), spend(Utxo::genesis(1), 500));
    let (leader, coins) = (group.roles()[0], 100..200);
    group.arm(justice_of(&cheat).1);
    for coin in coins.clone() {
        let arming = justice_of(&spend(Utxo::genesis(coin), 500)).1;
        group.arm(Arming { funding: Some(genesis_outpoint(coin)), ..arming });
    }
    MEMBERS.into_iter().for_each(|it| group.rig.hosts[it].saved.delay = Duration::from_millis(50));
    for coin in coins {
        group.rig.call(leader, Call::Watch(WatchChange::disarm_channel(genesis_outpoint(coin))));
        group.run_ms(20);
        if coin == 110 {
            group.generate(vec![cheat.clone()]);
        }
    }
    let stats = group.rig.node(leader).saved_stats();
    assert_eq!((stats.parked, stats.pooled), (0, 1));
}

#[test]
fn a_follower_that_gossip_reaches_before_the_log_fires_no_package_over_the_ladder_that_ends_it() {
    for (delay_ms, cheat_sat) in [(21, 500), (21, 5_000), (200, 500), (200, 5_000)] {
        let (mut group, cheat) = (Group::new(15), spend(Utxo::genesis(1), cheat_sat));
        let (rungs, justice) = (rungs_on(&Utxo::of(&cheat, 0)), spend(Utxo::of(&cheat, 0), 5_000));
        group.arm(Arming { txs: vec![justice], ladder: None, funding: None, rung_is_goal: false });
        group.run_ms(500);
        group.rig.group_delay = Some(Duration::from_millis(delay_ms));
        let Call::Ladder(ladder) = ladder(&rungs, 99) else { unreachable!() };
        group.call_leader(Call::Ladder(LadderSubmission { parents: vec![cheat], ..ladder }));
        group.run_ms(5_000);
        assert_eq!(group.shown(&rungs), Some(0), "{delay_ms} {cheat_sat}");
    }
}

#[test]
fn a_follower_that_alone_has_the_parent_and_a_rival_fires_all_the_same() {
    let (mut group, cheat) = (Group::new(16), spend(Utxo::genesis(1), 500));
    let [rival, justice] = [1_000, 5_000].map(|fee_sat| spend(Utxo::of(&cheat, 0), fee_sat));
    let txs = vec![justice.clone()];
    group.arm(Arming { txs, ladder: None, funding: None, rung_is_goal: false });
    group.run_ms(500);
    group.rig.carries_gossip = false;
    group.rig.push_as_stranger(group.roles()[1], &[vec![cheat, rival]]);
    group.run_ms(2_000);
    assert_eq!(group.shown(&[justice]), Some(0));
}

#[test]
fn a_member_that_gets_the_blocks_before_the_log_agrees_on_what_a_justice_has_paid() {
    let (mut group, cheat) = (Group::new(34), spend(Utxo::genesis(1), 500));
    let ((justice, arming), [leader, other, away]) = (justice_of(&cheat), group.roles());
    group.arm(arming);
    group.run_ms(500);
    [BUILDER, leader, other].into_iter().for_each(|host| group.rig.cut(away, host));
    for tx in [cheat, justice] {
        group.mine(vec![tx]);
        group.run_ms(1_000);
    }
    group.rig.cuts.retain(|ends| !ends.contains(&BUILDER));
    group.run_ms(15_000);
    group.rig.cuts.clear();
    group.run_ms(5_000);
    assert_eq!(MEMBERS.map(|host| group.rig.node(host).usages(None)[0].1.fees_sat), [5_000; 3]);
}
