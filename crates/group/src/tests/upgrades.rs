//! A member of 5c6418f6, which differs here only in how it opens its links.

use super::scenes::{SECOND, working};
use super::world::World;

fn pass_for_old(world: &mut World, [old, others @ ..]: [usize; 3]) {
    let id = world.machines[old].id;
    others.into_iter().for_each(|other| world.member(other).handle_link_up(id));
    world.run_for(SECOND);
}

#[test]
fn a_later_member_gives_the_lead_back_to_an_old_one_unless_that_stays_away() {
    for (away_s, returns_in_time) in [(2, true), (12, false)] {
        let (mut world, at) = working(3, 3);
        pass_for_old(&mut world, [at[0], at[1], at[2]]);
        world.machines[at[0]].paused_until = world.now + away_s * SECOND;
        world.run_for(away_s * SECOND - SECOND / 2);
        let leader = *at[1..].iter().find(|at| world.member(**at).may_judge()).unwrap();
        assert_eq!(world.member(leader).awaits_upgrade(), returns_in_time);
        world.run_for(3 * SECOND);
        assert_eq!(world.judge(), Some(if returns_in_time { at[0] } else { leader }));
    }
}

#[test]
fn a_group_is_upgraded_unless_a_member_has_opened_its_link_as_an_old_one() {
    let (mut world, at) = working(3, 3);
    assert!(world.member(at[0]).is_upgraded());
    pass_for_old(&mut world, [at[2], at[0], at[1]]);
    assert!(!world.member(at[0]).is_upgraded());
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
