//! Commits that a router carries past a cut.

use rand::Rng;

use super::machine::Disk;
use super::scenes::{SECOND, restart, working};
use super::world::World;
use crate::Excerpt;

fn has_all(world: &World, at: usize) -> bool {
    world.machines[at].disk.state == world.truth
}

#[test]
fn a_member_that_is_cut_off_applies_what_a_router_brings_even_if_it_led_or_has_restarted() {
    for (rank, restarts) in [(0, false), (2, false), (0, true), (2, true)] {
        let (mut world, at) = working(3, 5);
        world.isolate(at[rank]);
        // A leader still takes this call, which will never be committed.
        world.call();
        world.run_for(2 * SECOND);
        assert!(world.commits_within(SECOND));
        if restarts {
            restart(&mut world, at[rank], None);
        }
        world.run_for(SECOND);
        assert!(!has_all(&world, at[rank]));
        world.has_router = true;
        world.run_for(SECOND);
        assert!(has_all(&world, at[rank]), "{rank} {restarts}");
        world.heal_and_check();
    }
}

#[test]
fn an_excerpt_of_another_group_or_a_garbled_one_changes_nothing() {
    let ((mut world, at), (mut other, other_at)) = (working(3, 5), working(3, 6));
    world.isolate(at[2]);
    world.run_for(SECOND);
    let index = world.member(at[2]).committed();
    other.kill(other_at[2]);
    let other_index = other.member(other_at[0]).committed();
    assert!(other.commits_within(SECOND) && world.commits_within(SECOND));
    other.run_for(SECOND);
    world.run_for(SECOND);
    let foreign = other.member(other_at[0]).excerpt(other_index).unwrap().encode();
    let mut own = world.member(at[0]).excerpt(index).unwrap().encode();
    assert!((0..own.len()).all(|len| Excerpt::decode(&own[..len]).is_err()));
    own[..16].copy_from_slice(&foreign[..16]);
    world.member(at[2]).take_excerpt(&Excerpt::decode(&own).unwrap());
    assert_eq!(world.member(at[2]).committed(), index);
}

#[test]
fn a_router_beside_random_cuts_and_restarts_loses_no_commit() {
    for seed in 0..20 {
        let size = [3, 5][seed as usize % 2];
        let (mut world, _) = working(size, seed);
        world.has_router = true;
        let emptied = world.random.random_range(0..size);
        for _ in 0..30 {
            let at = world.random.random_range(0..size);
            match world.random.random_range(0..5) {
                0 => world.isolate(at),
                1 => world.isolate(world.judge().unwrap_or(at)),
                2 => restart(&mut world, at, (at == emptied).then(Disk::default)),
                _ => world.cuts.clear(),
            }
            for _ in 0..world.random.random_range(1..200) {
                world.call();
                world.step();
            }
        }
        world.heal_and_check();
    }
}
