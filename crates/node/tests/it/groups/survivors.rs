//! The last member of a group.

use super::*;

#[test]
fn a_sole_survivor_fires_an_arming_that_it_does_not_know_to_be_committed() {
    for restarts in [false, true] {
        let (mut group, cheat) = (Group::new(10), spend(Utxo::genesis(1), 500));
        let ([leader, survivor, third], rungs) = (group.roles(), rungs_on(&Utxo::of(&cheat, 0)));
        group.rig.kill(third, 0);
        group.arm(Arming {
            txs: Vec::new(),
            ladder: Some((rungs.clone(), 3)),
            funding: None,
            rung_is_goal: false,
        });
        group.rig.cut(survivor, leader);
        group.rig.kill(leader, 0);
        if restarts {
            group.rig.kill(survivor, 0);
            group.rig.start(survivor);
        }
        group.run_ms(3_000);
        assert_eq!(group.rig.node(survivor).watch_stats().armed, 0);
        group.mine(vec![cheat]);
        group.mine(Vec::new());
        group.run_ms(1_000);
        assert_eq!(group.shown(&rungs), Some(rungs.len() - 1));
    }
}

fn survivor_with_a_ladder() -> (Group, usize, Vec<Tx>) {
    let (mut group, rungs) = (Group::new(11), rungs_on(&Utxo::genesis(1)));
    let [leader, survivor, third] = group.roles();
    group.call_leader(ladder(&rungs, 6));
    group.run_ms(500);
    [leader, third].into_iter().for_each(|host| group.rig.kill(host, 0));
    group.run_ms(10_000);
    (group, survivor, rungs)
}

#[test]
fn a_sole_survivor_climbs_although_blocks_keep_coming() {
    let (mut group, _, rungs) = survivor_with_a_ladder();
    (0..10).for_each(|_| group.mine(Vec::new()));
    assert_eq!(group.shown(&rungs), Some(rungs.len() - 1));
}

#[test]
fn a_sole_survivor_climbs_although_it_keeps_stalling() {
    let (mut group, survivor, rungs) = survivor_with_a_ladder();
    for round in 0..6 {
        group.rig.hosts[survivor].is_paused = true;
        if round == 0 {
            (0..3).for_each(|_| group.mine(Vec::new()));
        }
        group.run_ms(1_200);
        group.rig.hosts[survivor].is_paused = false;
        group.run_ms(200);
    }
    assert_eq!(group.shown(&rungs), Some(rungs.len() - 1));
}
