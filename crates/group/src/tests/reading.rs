//! Reads at a leader that has been replaced without knowing it.

use std::time::Duration;

use super::scenes::{SECOND, working};
use super::world::World;

fn read_at(world: &mut World, at: usize) {
    let process = world.machines[at].process.as_mut().expect("it runs");
    process.tokens.push((process.member.confirm(), world.truth.applied));
}

/// A distant follower asks twice for one read. The pause falls between its second question and its
/// acknowledgement of the first. The world fails the test if a read lacks a commit.
#[test]
fn a_leader_that_wakes_confirms_no_read_by_an_acknowledgement_from_before_its_pause() {
    for steps in 0..30 {
        let (mut world, at) = working(3, steps);
        let (leader, far) = (at[0], at[1]);
        let delay = Duration::from_millis(45);
        world.delays.extend([((leader, far), delay), ((far, leader), delay)]);
        read_at(&mut world, far);
        (0..steps).for_each(|_| world.step());
        world.machines[leader].paused_until = world.now + 2 * SECOND;
        assert!(world.commits_within(2 * SECOND));
        read_at(&mut world, leader);
        world.run_for(2 * SECOND);
        world.heal_and_check();
    }
}
