//! Whether a group knows that it includes an earlier copy of its state.

use super::machine::Disk;
use super::scenes::{SECOND, restart, working};
use super::world::World;

/// Whether each member includes the copy, once the group has gone well past its index.
fn includes(world: &mut World, (run, index): (u64, u64)) -> [bool; 3] {
    (0..60).for_each(|_| assert!(world.commits_within(5 * SECOND)));
    world.run_for(SECOND);
    [0, 1, 2].map(|at| world.member(at).runs().iter().any(|own| own.0 == run && own.1 >= index))
}

#[test]
fn a_copy_stays_included_while_every_member_is_restarted_and_replaced() {
    let (mut world, at) = working(3, 1);
    let copy = world.member(at[1]).runs().pop().unwrap();
    for disk in [None, Some(Disk::default())] {
        for member in &at {
            restart(&mut world, *member, disk.clone());
            assert_eq!(includes(&mut world, copy), [true; 3]);
        }
    }
}

#[test]
fn a_group_on_old_disks_includes_a_later_copy_only_once_that_is_restored() {
    let (mut world, at) = working(3, 2);
    let disks = Vec::from_iter(world.machines.iter().map(|machine| machine.disk.clone()));
    let truth = world.truth.clone();
    world.member(at[0]).propose(super::machine::entry(1, 0)).unwrap();
    world.run_for(SECOND);
    let runs = world.member(at[0]).runs();

    (0..3).for_each(|at| world.kill(at));
    world.chosen.truncate(truth.applied as usize);
    (world.truth, world.leaders, world.mail) = (truth, Default::default(), Default::default());
    disks.into_iter().enumerate().for_each(|(at, disk)| restart(&mut world, at, Some(disk)));
    assert_eq!(includes(&mut world, runs[runs.len() - 1]), [false; 3]);
    let leader = world.judge().unwrap();
    world.member(leader).note_restored(&runs).unwrap();
    assert_eq!(includes(&mut world, runs[runs.len() - 1]), [true; 3]);
}
