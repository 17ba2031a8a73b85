//! Members that start again with less than their group has.

use super::machine::{Disk, FIT};
use super::scenes::{SECOND, restart, working};
use super::world::World;
use crate::{Fitness, Restraint};

#[test]
fn a_lost_or_old_log_is_no_divergence_in_a_group_that_was_once_resumed() {
    for seed in 0..12 {
        let (mut world, at) = working(3, seed);
        let old_log = world.machines[at[2]].disk.log.clone();
        world.limits.compaction_entries = [4, 1_000][seed as usize / 2 % 2];
        world.kill(at[2]);
        restart(&mut world, at[1], None);
        world.run_for(SECOND);
        assert_eq!(world.member(at[1]).resume(), Ok(()));
        world.heal_and_check();
        (0..20).for_each(|_| assert!(world.commits_within(SECOND)));
        world.run_for(SECOND);

        let state = world.machines[at[2]].disk.state.clone();
        let log = if seed % 2 == 0 { Default::default() } else { old_log };
        restart(&mut world, at[2], Some(Disk { log, state }));
        world.heal_and_check();
        assert!(world.handed_in.is_empty(), "seed {seed}");
    }
}

/// Two followers that have restarted beside a dead leader. The second has missed a commit.
fn restarted_pair(seed: u64) -> (World, [usize; 2]) {
    let (mut world, at) = working(3, seed);
    world.kill(at[2]);
    assert!(world.commits_within(SECOND));
    world.run_for(SECOND);
    at[..2].iter().for_each(|at| world.kill(*at));
    world.start(at[2]);
    world.run_for(SECOND / 2 * seed as u32);
    world.start(at[1]);
    (world, [at[1], at[2]])
}

#[test]
fn a_member_leaves_the_group_s_records_to_a_restarted_one_that_has_applied_more() {
    for seed in 0..4 {
        let (mut world, [knowing, behind]) = restarted_pair(seed);
        for _ in 0..1_000 {
            world.step();
            assert_ne!(world.member(behind).restraint(), Restraint::None, "seed {seed}");
        }
        assert_eq!(world.member(knowing).restraint(), Restraint::None);
    }
}

#[test]
fn a_member_leaves_nothing_to_a_restarted_one_that_cannot_act() {
    let unfit = [Fitness { is_ready: false, ..FIT }, Fitness { hears_outside: false, ..FIT }];
    for fitness in unfit.into_iter().map(Some).chain([None]) {
        let (mut world, [knowing, behind]) = restarted_pair(0);
        world.run_for(3 * SECOND);
        match fitness {
            Some(fitness) => world.member(knowing).set_fitness(fitness),
            None => world.kill(knowing),
        }
        world.run_for(SECOND);
        assert_eq!(world.member(behind).restraint(), Restraint::None, "{fitness:?}");
    }
}

#[test]
fn a_distant_follower_s_return_does_not_depose_the_leader() {
    for seed in 0..20 {
        let (mut world, at) = working(3, seed);
        let pairs = (0..3).flat_map(|from| (0..3).map(move |to| (from, to)));
        world.delays.extend(pairs.map(|pair| (pair, SECOND / 9)));
        world.kill(at[2]);
        world.run_for(2 * SECOND + SECOND / 50 * seed as u32);
        let term = world.member(at[0]).status().term;
        world.start(at[2]);
        world.run_for(3 * SECOND);
        let status = world.member(at[0]).status();
        assert_eq!((status.term, world.judge()), (term, Some(at[0])), "seed {seed}");
    }
}

#[test]
fn four_of_five_elect_a_leader_although_the_longest_log_has_died_again() {
    for seed in 0..10 {
        let (mut world, at) = working(5, seed);
        world.isolate(at[0]);
        world.call();
        world.run_for(SECOND / 4);
        at.iter().for_each(|at| world.kill(*at));
        world.cuts.clear();
        at.iter().for_each(|at| world.start(*at));
        world.run_for(SECOND / 10);
        world.kill(at[0]);
        assert!(world.commits_within(3 * SECOND), "seed {seed}");
        world.heal_and_check();
    }
}

#[test]
fn two_bad_disks_of_five_do_not_vouch_for_each_other() {
    for seed in 0..8 {
        let (mut world, at) = working(5, seed);
        let are_empty = seed % 2 == 0;
        at[3..].iter().for_each(|at| world.kill(*at));
        let disks = [1, 2].map(|nth| world.machines[at[nth]].disk.clone());
        assert!(world.commits_within(SECOND));
        world.isolate(at[0]);
        for (at, disk) in at[1..].iter().zip(disks) {
            restart(&mut world, *at, Some(if are_empty { Disk::default() } else { disk }));
        }
        at[3..].iter().for_each(|at| world.start(*at));
        // Only an empty disk is known to be bad, so only that is a reason to wait for good.
        world.run_for(if are_empty { 5 * SECOND } else { SECOND * 9 / 10 });
        assert!(at[1..].iter().all(|at| !world.member(*at).may_judge()), "seed {seed}");
        world.heal_and_check();
    }
}

#[test]
fn four_of_five_that_restart_together_go_on_with_one_empty_disk() {
    for seed in 0..8 {
        let (mut world, at) = working(5, seed);
        at.iter().for_each(|at| world.kill(*at));
        world.machines[at[1]].disk = Disk::default();
        at[1..].iter().for_each(|at| world.start(*at));
        assert!(world.commits_within(3 * SECOND), "seed {seed}");
        world.run_for(SECOND);
        assert!(world.member(at[1]).is_whole(), "seed {seed}");
        world.heal_and_check();
    }
}
