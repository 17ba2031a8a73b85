//! Which member may choose a ladder's rung.

use ferro_chain::ChainView;
use ferro_node::Routing;

use super::*;

#[test]
fn a_follower_that_is_late_for_a_block_raises_no_ladder() {
    let (mut group, rungs) = (Group::new(8), rungs_on(&Utxo::genesis(1)));
    let [leader, followers @ ..] = group.roles();
    let rival = TxBuilder::new([1, 2].map(Utxo::genesis)).fee_sat(50_000).build();
    group.call(BUILDER, package(&rival));
    group.run_ms(3_000);
    followers.into_iter().for_each(|host| group.rig.cut(BUILDER, host));
    group.rig.delay = Duration::from_millis(200);
    group.mine(vec![spend(Utxo::genesis(2), 1_000)]);
    while group.rig.node(leader).chain().tip().height < 2 {
        group.run_ms(1);
    }
    group.call_leader(ladder(&rungs, 99));
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), Some(0));
}

#[test]
fn a_ladder_that_fires_without_a_leader_starts_on_an_acceptable_rung() {
    let (mut group, cheat) = (Group::new(9), spend(Utxo::genesis(1), 500));
    let (rungs, sweep) = (rungs_on(&Utxo::of(&cheat, 0)), spend(Utxo::of(&cheat, 0), 5_000));
    group.arm(Arming {
        txs: Vec::new(),
        ladder: Some((rungs.clone(), 99)),
        funding: None,
        rung_is_goal: false,
    });
    group.run_ms(500);
    group.roles()[..2].iter().for_each(|host| group.rig.kill(*host, 0));
    group.run_ms(3_000);
    let txs = vec![cheat, sweep];
    group.call(BUILDER, Call::Submit(Submission { txs, max_feerate: None, by_courier: true }));
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), Some(3));
}

#[test]
fn each_block_without_a_leader_costs_a_rung_once_there_is_one() {
    for restarts in [false, true] {
        let (mut group, rungs) = (Group::new(10), rungs_on(&Utxo::genesis(1)));
        group.call_leader(ladder(&rungs, 99));
        group.run_ms(2_000);
        [[1, 2], [1, 3], [2, 3]].into_iter().for_each(|[a, b]| group.rig.cut(a, b));
        for block in 0..5 {
            for host in MEMBERS.into_iter().filter(|_| restarts && block == 3) {
                group.rig.kill(host, 0);
                group.rig.start(host);
            }
            group.run_ms(6_000);
            group.mine(Vec::new());
        }
        group.run_ms(2_000);
        assert_eq!(group.shown(&rungs), Some(0));
        group.rig.cuts.clear();
        group.run_ms(20_000);
        assert_eq!(group.shown(&rungs), Some(5), "{restarts}");
    }
}

/// A follower alone pools a dear rival of the rungs on coin 1.
fn with_a_rival_at_a_follower(seed: u64) -> (Group, usize) {
    let mut group = Group::new(seed);
    let follower = group.roles()[1];
    group.rig.carries_gossip = false;
    group.rig.push_as_stranger(follower, &[vec![spend(Utxo::genesis(1), 50_000)]]);
    group.run_ms(1_000);
    assert_eq!(group.rig.node(follower).pool().len(), 1);
    (group, follower)
}

fn parked(call: Call) -> Call {
    Call::Routed(Routing { after: 0, is_parked: true }, call.into())
}

#[test]
fn a_followers_own_pool_raises_no_ladder_that_is_logged_or_parked() {
    for is_parked in [false, true] {
        let ((mut group, follower), rungs) =
            (with_a_rival_at_a_follower(11), rungs_on(&Utxo::genesis(1)));
        match is_parked {
            true => group.call(follower, parked(ladder(&rungs, 99))),
            false => group.call(group.roles()[0], ladder(&rungs, 99)),
        };
        group.run_ms(5_000);
        assert_eq!(group.shown(&rungs), Some(0), "{is_parked}");
    }
}

#[test]
fn a_member_without_a_leader_outbids_a_rival_only_from_the_builders_tip() {
    for (has_rival_died, rung) in [(true, 0), (false, 7)] {
        let (mut group, rungs) = (Group::new(12), rungs_on(&Utxo::genesis(1)));
        let member = group.roles()[1];
        let rival = TxBuilder::new([1, 2].map(Utxo::genesis)).fee_sat(70_000).build();
        group.call(BUILDER, package(&rival));
        group.run_ms(3_000);
        (0..4).filter(|host| *host != member).for_each(|host| group.rig.cut(host, member));
        group.mine(Vec::from_iter(has_rival_died.then(|| spend(Utxo::genesis(2), 1_000))));
        group.run_ms(2_000);
        group.call(member, parked(ladder(&rungs, 99)));
        group.rig.cuts.retain(|cut| !cut.contains(&BUILDER));
        group.run_ms(20_000);
        assert_eq!(group.shown(&rungs), Some(rung), "{has_rival_died}");
    }
}

#[test]
fn a_follower_shows_no_top_rung_of_a_ladder_that_the_log_has_just_ended() {
    let (mut group, rungs) = (Group::new(13), rungs_on(&Utxo::genesis(1)));
    group.call_leader(ladder(&rungs, 4));
    group.run_ms(1_000);
    assert!(group.submit(&spend(Utxo::genesis(1), 1_500)));
    group.mine(Vec::new());
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), None);
}

#[test]
fn a_groups_deadline_goes_by_the_builders_height_while_no_block_arrives() {
    let (mut group, rungs) = (Group::new(14), rungs_on(&Utxo::genesis(1)));
    group.call_leader(ladder(&rungs, 5));
    MEMBERS.into_iter().for_each(|host| group.rig.hosts[host].hears_blocks = false);
    for rung in [0, 7] {
        group.mine(Vec::new());
        group.run_ms(8_000);
        assert_eq!(group.shown(&rungs), Some(rung));
    }
}

#[test]
fn a_follower_passes_on_a_quote_that_its_leader_cannot_hear() {
    let (mut group, rungs) = (Group::new(15), rungs_on(&Utxo::genesis(1)));
    let leader = group.roles()[0];
    group.rig.carries_gossip = false;
    group.rig.cut(BUILDER, leader);
    group.call(BUILDER, package(&spend(Utxo::genesis(1), 5_000)));
    group.call(leader, ladder(&rungs, 99));
    group.run_ms(2_000);
    assert_eq!(group.shown(&rungs), Some(3));
}

#[test]
fn a_call_replaces_the_ladder_that_it_double_spends_although_its_parked_copy_came_first() {
    let mut group = Group::new(16);
    let [old, new] = [2, 3].map(|fee_coin| {
        let child = TxBuilder::new([1, fee_coin].map(Utxo::genesis));
        Vec::from_iter((0..8).map(|rung| child.clone().fee_sat(1_000 << rung).build()))
    });
    group.call_leader(ladder(&old, 99));
    group.run_ms(1_000);
    let follower = group.roles()[1];
    let after = group.rig.node(follower).group().unwrap().committed;
    let routing = Routing { after, is_parked: true };
    group.call(follower, Call::Routed(routing, ladder(&new, 99).into()));
    group.run_ms(1_000);
    let routing = Routing { is_parked: false, ..routing };
    group.call_leader(Call::Routed(routing, ladder(&new, 99).into()));
    for repeated in [&old, &new] {
        group.call_leader(ladder(repeated, 99));
        group.run_ms(2_000);
        assert_eq!(group.shown(&new), Some(1));
    }
}

#[test]
fn two_parked_ladders_of_one_batch_end_as_on_a_lone_node() {
    for has_leader in [true, false] {
        let mut group = Group::new(17);
        let ladders = [(2, 3_001), (3, 1_000)].map(|(fee_coin, first_sat)| {
            let child = TxBuilder::new([1, fee_coin].map(Utxo::genesis));
            Vec::from_iter((0..8).map(|rung| child.clone().fee_sat(first_sat << rung).build()))
        });
        let [leader, followers @ ..] = group.roles();
        let after = group.rig.node(leader).group().unwrap().committed;
        let send = |group: &mut Group, host, is_parked| {
            for rungs in &ladders {
                let call = Call::Routed(Routing { after, is_parked }, ladder(rungs, 99).into());
                group
                    .rig
                    .call(host, Call::Batched(ferro_node::BatchId(is_parked.into()), call.into()));
            }
        };
        if !has_leader {
            group.rig.kill(leader, 0);
            group.run_ms(1);
        }
        followers.into_iter().for_each(|follower| send(&mut group, follower, true));
        group.run_ms(2_000);
        let leader = group.roles()[0];
        send(&mut group, leader, false);
        group.run_ms(3_000);
        assert_eq!(group.shown(&ladders[1]), Some(2), "{has_leader}");
        assert_eq!(group.state(leader, &ladders[0][0]), Some(PackageState::Waiting));
    }
}

/// The rung that the builder has just after the block that calls for the top one.
fn rung_at_the_deadline(alone_ms: u64) -> Option<usize> {
    let (mut group, rungs) = (Group::new(31), rungs_on(&Utxo::genesis(1)));
    group.call_leader(ladder(&rungs, 4));
    group.run_ms(1_000);
    group.roles()[..2].iter().for_each(|host| group.rig.kill(*host, 0));
    group.run_ms(alone_ms);
    group.mine(Vec::new());
    group.shown(&rungs)
}

#[test]
fn a_sole_survivor_shows_the_top_rung_as_soon_as_the_deadline_calls_for_it() {
    assert_eq!(rung_at_the_deadline(5_000), Some(7));
}

#[test]
#[should_panic(expected = "known bug leaderless-group-waits-at-its-deadline")]
fn a_member_that_has_just_lost_its_group_shows_the_top_rung_at_once() {
    let rung = rung_at_the_deadline(1_000);
    assert_eq!(rung, Some(7), "known bug leaderless-group-waits-at-its-deadline");
}

#[test]
fn a_rival_that_only_a_leaderless_member_pools_raises_no_parked_ladder() {
    let ((mut group, member), rungs) =
        (with_a_rival_at_a_follower(25), rungs_on(&Utxo::genesis(1)));
    MEMBERS.into_iter().filter(|host| *host != member).for_each(|host| group.rig.cut(host, member));
    group.run_ms(3_000);
    group.call(member, parked(ladder(&rungs, 99)));
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), Some(0));
}

#[test]
fn an_armed_ladder_does_not_outbid_a_bump_that_brings_its_parent() {
    for (has_leader, blocks) in [(true, 1), (false, 1), (false, 99)] {
        let (mut group, cheat) = (Group::new(26), spend(Utxo::genesis(1), 500));
        let (rungs, bump) = (rungs_on(&Utxo::of(&cheat, 0)), spend(Utxo::of(&cheat, 0), 3_000));
        group.arm(Arming {
            txs: Vec::new(),
            ladder: Some((rungs, blocks)),
            funding: None,
            rung_is_goal: false,
        });
        group.run_ms(500);
        let [leader, follower, survivor] = group.roles();
        let routing = Routing { after: group.rig.node(leader).committed(), is_parked: !has_leader };
        if !has_leader {
            [leader, follower].into_iter().for_each(|host| group.rig.kill(host, 0));
            group.run_ms(3_000);
        }
        let txs = vec![cheat, bump.clone()];
        let call = Call::Submit(Submission { txs, max_feerate: None, by_courier: true });
        group.call(if has_leader { leader } else { survivor }, Call::Routed(routing, call.into()));
        group.run_ms(5_000);
        assert_eq!(group.shown(&[bump]), Some(0), "{has_leader} {blocks}");
    }
}

#[test]
fn an_armed_package_does_not_outbid_the_ladder_that_ends_it_and_brings_its_parent() {
    let (mut group, cheat) = (Group::new(29), spend(Utxo::genesis(1), 500));
    let (rungs, justice) = (rungs_on(&Utxo::of(&cheat, 0)), spend(Utxo::of(&cheat, 0), 5_000));
    group.arm(Arming { txs: vec![justice], ladder: None, funding: None, rung_is_goal: false });
    group.run_ms(500);
    let Call::Ladder(ladder) = ladder(&rungs, 99) else { unreachable!() };
    group.call_leader(Call::Ladder(LadderSubmission { parents: vec![cheat], ..ladder }));
    group.run_ms(5_000);
    assert_eq!(group.shown(&rungs), Some(0));
}
