//! A group whose majority is up and sound goes on.

use super::machine::entry;
use super::scenes::{SECOND, working};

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
