//! Members of an earlier release, which differ here only in the level that they read.

use super::machine::Disk;
use super::scenes::{SECOND, restart, working};
use super::world::World;
use crate::{GroupRole, GroupTrouble, Level};

fn restart_as(world: &mut World, at: usize, readable: Level, disk: Option<Disk>) {
    world.machines[at].readable = readable;
    restart(world, at, disk);
    world.run_for(2 * SECOND);
}

fn old_group(size: usize) -> World {
    let mut world = World::new(size, 3);
    (0..size).for_each(|at| world.kill(at));
    (0..size).for_each(|at| restart_as(&mut world, at, Level::THIRD, None));
    assert!(world.commits_within(3 * SECOND));
    world
}

fn levels(world: &World) -> Vec<Level> {
    world.machines.iter().filter_map(|it| Some(it.member()?.level())).collect()
}

#[test]
fn the_level_rises_with_the_last_upgrade_and_no_member_counts_as_upgraded_for_being_away() {
    let mut world = old_group(5);
    world.kill(4);
    for at in 0..4 {
        restart_as(&mut world, at, Level::FOURTH, None);
        assert!(world.commits_within(3 * SECOND));
    }
    assert_eq!(levels(&world), [Level::THIRD; 4]);
    restart_as(&mut world, 4, Level::THIRD, None);
    world.heal_and_check();
    assert_eq!(levels(&world), [Level::THIRD; 5]);

    // It reaches only some of the others, and the rest learn the level from those.
    world.cuts.extend([(4, 0), (0, 4)]);
    restart_as(&mut world, 4, Level::FOURTH, None);
    assert_eq!(levels(&world), [Level::FOURTH; 5]);
}

#[test]
fn a_member_that_was_upgraded_and_has_gone_back_keeps_the_level_down() {
    let mut world = old_group(5);
    restart_as(&mut world, 4, Level::FOURTH, None);
    (0..3).for_each(|at| restart_as(&mut world, at, Level::FOURTH, None));
    world.kill(4);
    world.run_for(SECOND);
    restart_as(&mut world, 3, Level::FOURTH, None);
    restart_as(&mut world, 4, Level::THIRD, None);
    world.heal_and_check();
    assert_eq!(levels(&world), [Level::THIRD; 5]);
}

#[test]
fn the_level_outlasts_an_old_member_and_every_restart() {
    let (mut world, at) = working(3, 3);
    restart_as(&mut world, at[2], Level::THIRD, Some(Disk::default()));
    let outdated = Some(GroupTrouble::Outdated(world.machines[at[2]].id));
    assert_eq!(world.member(at[0]).status().trouble, outdated);
    assert_eq!(world.member(at[2]).status().role, GroupRole::Recovering);
    assert!(world.commits_within(SECOND));

    world.kill(at[2]);
    world.run_for(SECOND);
    assert_eq!(world.member(at[0]).status().trouble, None);
    world.kill(at[1]);
    restart(&mut world, at[0], None);
    assert_eq!(levels(&world), [Level::FOURTH]);

    world.machines[at[2]].readable = Level::FOURTH;
    world.heal_and_check();
    assert_eq!(levels(&world), [Level::FOURTH; 3]);
}

#[test]
fn the_others_say_that_a_member_lags_which_cannot_keep_up() {
    let (mut world, at) = working(3, 4);
    for is_full in [true, false] {
        world.machines[at[2]].is_disk_full = is_full;
        assert!(world.commits_within(SECOND));
        world.run_for(4 * SECOND);
        let lagging = world.member(at[1]).members().into_iter().filter(|it| it.is_lagging);
        assert!(lagging.map(|it| it.id).eq(is_full.then_some(world.machines[at[2]].id)));
    }
}
