//! A group whose majority is up and sound goes on.

use super::machine::{FIT, entry};
use super::scenes::{SECOND, working};
use crate::Fitness;

#[test]
fn a_group_goes_on_although_its_longest_log_is_on_a_full_disk() {
    for seed in 0..10 {
        let (mut world, at) = working(3 + seed as usize % 2 * 2, seed);
        world.isolate(at[0]);
        (0..=seed).for_each(|value| _ = world.member(at[0]).propose(entry(value, 0)).unwrap());
        world.run_for(SECOND / 5);
        at.iter().for_each(|at| world.kill(*at));
        world.cuts.clear();
        world.machines[at[0]].is_disk_full = true;
        at.iter().for_each(|at| world.start(*at));
        assert!(world.commits_within(5 * SECOND), "seed {seed}");
        world.heal_and_check();
    }
}

#[test]
fn a_leader_hands_over_to_a_claimant_that_is_as_fit_and_not_again_at_once() {
    let (mut world, at) = working(3, 1);
    world.member(at[2]).set_fitness(Fitness { hears_outside: false, ..FIT });
    for (wait_s, claimant, leader) in [(5, 2, 0), (5, 1, 1), (0, 0, 1), (5, 0, 0)] {
        world.run_for(wait_s * SECOND);
        world.member(at[claimant]).claim_lead();
        world.run_for(SECOND);
        assert_eq!(world.judge(), Some(at[leader]));
    }
    world.heal_and_check();
}
