//! Single stories, each with the outcome that operators are promised.

use std::time::Duration;

use ferro_wire::NodeId;

use super::machine::{Disk, FIT};
use super::world::World;
use crate::{Fitness, GroupRole, GroupTrouble, ResumeError};

pub(super) const SECOND: Duration = Duration::from_secs(1);

/// A group that has committed for a while, with its leader first and then its followers.
pub(super) fn working(size: usize, seed: u64) -> (World, Vec<usize>) {
    let mut world = World::new(size, seed);
    (0..40).for_each(|_| assert!(world.commits_within(3 * SECOND)));
    world.run_for(SECOND);
    let leader = world.judge().unwrap();
    (world, (0..size).map(|offset| (leader + offset) % size).collect())
}

pub(super) fn restart(world: &mut World, at: usize, disk: Option<Disk>) {
    world.kill(at);
    disk.into_iter().for_each(|disk| world.machines[at].disk = disk);
    world.start(at);
}

#[test]
fn three_stall_with_one_dead_and_one_restarted_until_the_operator_resumes() {
    let (mut world, at) = working(3, 1);
    assert_eq!(world.member(at[1]).resume(), Err(ResumeError::NotWaiting));
    world.kill(at[2]);
    restart(&mut world, at[1], None);
    assert!(!world.commits_within(3 * SECOND));
    let (restarted, silent) = (vec![world.machines[at[1]].id], vec![world.machines[at[2]].id]);
    let stalled = Some(GroupTrouble::Stalled { restarted, silent: silent.clone() });
    assert_eq!(world.member(at[0]).status().trouble, stalled);
    let status = world.member(at[1]).status();
    assert_eq!(
        (status.role, status.awaited, status.trouble),
        (GroupRole::Recovering, silent, stalled)
    );

    assert_eq!(world.member(at[1]).resume(), Ok(()));
    assert!(world.commits_within(SECOND));
    assert_eq!(world.member(at[0]).status().trouble, None);
    world.heal_and_check();
}

#[test]
fn a_member_whose_disk_is_empty_or_known_to_be_old_will_not_resume() {
    let (mut world, at) = working(3, 2);
    let old = world.machines[at[1]].disk.clone();
    assert!(world.commits_within(SECOND));
    world.run_for(SECOND);
    world.kill(at[2]);
    let witness = world.machines[at[0]].id;
    for (disk, refusal) in
        [(old, ResumeError::OldDisk(witness)), (Disk::default(), ResumeError::EmptyDisk)]
    {
        restart(&mut world, at[1], Some(disk));
        world.run_for(SECOND);
        assert_eq!(world.member(at[1]).resume(), Err(refusal));
    }
    world.kill(at[0]);
    world.run_for(SECOND);
    assert_eq!(world.member(at[1]).resume(), Err(ResumeError::NoMajority));
    assert_eq!(world.member(at[1]).status().trouble, Some(GroupTrouble::NoMajority));
    world.heal_and_check();
}

/// With odd seeds the lost commits are of a term that the resumed members have not heard of.
#[test]
fn a_member_that_returns_with_commits_which_a_resumed_group_has_lost_hands_them_in() {
    for seed in 0..60 {
        let (mut world, mut at) = working(3, seed);
        at.rotate_left(seed as usize % 2);
        let [silent, rolled_back, lagging] = at[..] else { unreachable!() };
        let (old_disk, truth) = (world.machines[rolled_back].disk.clone(), world.truth.clone());
        world.kill(lagging);
        (0..=seed % 40).for_each(|_| assert!(world.commits_within(3 * SECOND)));
        world.run_for(SECOND);
        world.kill(silent);
        world.kill(rolled_back);
        let lost = world.truth.records.split_off(&(truth.applied + 1));
        world.chosen.truncate(truth.applied as usize);
        (world.truth, world.leaders, world.mail) = (truth, Default::default(), Default::default());
        restart(&mut world, rolled_back, Some(old_disk));
        world.start(lagging);
        // The second time, the logs have parted already.
        for _ in 0..2 {
            world.run_for(SECOND);
            for member in [rolled_back, lagging] {
                assert_eq!(world.member(member).resume(), Ok(()));
            }
            (0..=seed % 7).for_each(|_| assert!(world.commits_within(3 * SECOND)));
            [rolled_back, lagging].into_iter().for_each(|member| restart(&mut world, member, None));
        }

        let diverged_disk = world.machines[silent].disk.clone();
        world.start(silent);
        world.run_for(SECOND / 200 * (seed % 12) as u32);
        world.kill(silent);
        world.heal_and_check();
        let is_handed_in = |value: &u64| world.handed_in.contains(&value.to_le_bytes().to_vec());
        assert!(!lost.is_empty() && lost.values().all(is_handed_in), "{seed}");
        restart(&mut world, silent, Some(diverged_disk));
        world.heal_and_check();
    }
}

#[test]
fn a_member_is_not_resumed_while_the_others_have_a_leader() {
    let (mut world, at) = working(3, 14);
    world.cuts.extend([(at[1], at[2]), (at[2], at[1])]);
    restart(&mut world, at[1], None);
    world.run_for(SECOND);
    assert_eq!(world.member(at[1]).resume(), Err(ResumeError::HasLeader));
}

#[test]
fn a_silent_member_s_unlogged_records_are_remembered_through_restarts_and_empty_disks() {
    let mut world = World::new(5, 15);
    world.machines[0].has_unlogged = true;
    assert!(world.commits_within(3 * SECOND));
    world.kill(0);
    let incomplete = Some(GroupTrouble::Incomplete(world.machines[0].id));
    for trouble in [incomplete, None] {
        (1..5).for_each(|at| restart(&mut world, at, (at == 1).then(Disk::default)));
        world.run_for(3 * SECOND);
        for at in 1..5 {
            assert_eq!(world.member(at).status().trouble, trouble);
            assert_eq!(world.member(at).is_log_complete(), trouble.is_none());
        }
        world.machines[0].has_unlogged = false;
        world.start(0);
        world.run_for(SECOND);
        world.kill(0);
    }
}

#[test]
fn an_empty_node_with_the_dead_members_key_ends_the_stall() {
    let (mut world, at) = working(3, 3);
    world.kill(at[0]);
    restart(&mut world, at[1], None);
    assert!(!world.commits_within(2 * SECOND));
    restart(&mut world, at[0], Some(Disk::default()));
    assert!(world.commits_within(SECOND));
    world.heal_and_check();
    assert!(world.pieces > 0);
}

/// The replacement and the leader commit, and then the old machine returns beside the member that lacks that.
#[test]
fn a_replaced_machine_that_was_only_cut_off_does_not_undo_its_replacements_commits() {
    for seed in 0..20 {
        let (mut world, at) = working(3, seed);
        let old_process = world.machines[at[1]].process.take();
        let old_disk = std::mem::take(&mut world.machines[at[1]].disk);
        world.start(at[1]);
        world.run_for(2 * SECOND);
        if seed % 2 == 1 {
            // Then it has never heard of the old run.
            restart(&mut world, at[2], None);
            world.run_for(2 * SECOND);
        }
        world.isolate(at[2]);
        (0..3).for_each(|_| assert!(world.commits_within(3 * SECOND)));
        world.run_for(SECOND);

        world.cuts.clear();
        world.isolate(at[0]);
        world.mail.clear();
        (world.machines[at[1]].process, world.machines[at[1]].disk) = (old_process, old_disk);
        assert!(!world.commits_within(3 * SECOND), "{seed}");
        assert_eq!(world.member(at[1]).status().role, GroupRole::Recovering);
        world.heal_and_check();
    }
}

#[test]
fn five_go_on_with_one_dead_while_each_of_the_others_is_emptied() {
    let (mut world, at) = working(5, 4);
    world.kill(at[4]);
    for emptied in &at[..4] {
        restart(&mut world, *emptied, Some(Disk::default()));
        assert!(world.commits_within(SECOND));
        world.run_for(SECOND);
        assert!(world.member(*emptied).is_caught_up());
    }
    world.heal_and_check();
}

/// The three who answer lack the entry, and get it afterwards, from a leader that still has the old run's word.
#[test]
fn five_do_not_add_a_forgotten_acknowledgement_to_a_later_one() {
    let (mut world, at) = working(5, 5);
    world.cuts.extend(at[2..].iter().map(|follower| (at[0], *follower)));
    world.call();
    world.run_for(SECOND / 25);
    let committed = world.truth.applied;
    world.cuts.extend([(at[0], at[1]), (at[1], at[0])]);
    restart(&mut world, at[1], Some(Disk::default()));
    world.run_for(SECOND / 25);
    assert_eq!(world.member(at[1]).status().role, GroupRole::CatchingUp);
    world.cuts.remove(&(at[0], at[2]));
    world.run_for(SECOND / 10);
    assert_eq!(world.truth.applied, committed, "only two disks have the entry");
    world.heal_and_check();
}

#[test]
fn two_members_that_lose_their_states_keep_their_logs_and_are_refilled() {
    let (mut world, at) = working(3, 13);
    // Only those two have the last entries, so one of them must lead for a while.
    world.isolate(at[2]);
    assert!(world.commits_within(SECOND));
    for member in &at[..2] {
        world.kill(*member);
        world.machines[*member].disk.state = Default::default();
    }
    world.heal_and_check();
    assert!(world.pieces > 0);
}

#[test]
fn a_leader_that_is_unfit_or_cannot_write_hands_over() {
    let unfit = [
        Fitness { is_ready: false, ..FIT },
        Fitness { hears_outside: false, ..FIT },
        Fitness { work: 0, ..FIT },
    ];
    for (seed, fitness) in unfit.into_iter().map(Some).chain([None]).enumerate() {
        let (mut world, at) = working(3, seed as u64);
        match fitness {
            Some(fitness) => world.member(at[0]).set_fitness(fitness),
            None => world.machines[at[0]].is_disk_full = true,
        }
        world.call();
        world.run_for(3 * SECOND);
        assert!(world.judge().is_some_and(|judge| judge != at[0]), "{fitness:?}");
        assert!(!world.member(at[0]).status().is_fit);
        assert!(world.commits_within(SECOND));
    }
}

#[test]
fn a_leader_that_has_yet_to_offer_its_records_hands_over() {
    let (mut world, at) = working(3, 16);
    world.member(at[0]).set_fitness(Fitness { has_offered: false, ..FIT });
    world.run_for(SECOND);
    assert!(world.judge().is_some_and(|judge| judge != at[0]));
}

#[test]
fn a_leader_stays_if_none_is_better() {
    let (mut world, at) = working(3, 6);
    let term = world.member(at[0]).status().term;
    at.iter().for_each(|at| world.member(*at).set_fitness(Fitness { hears_outside: false, ..FIT }));
    world.run_for(5 * SECOND);
    assert_eq!((world.judge(), world.member(at[0]).status().term), (Some(at[0]), term));
}

#[test]
fn a_member_that_was_cut_off_does_not_depose_the_leader() {
    let (mut world, at) = working(3, 7);
    let term = world.member(at[0]).status().term;
    world.isolate(at[1]);
    world.run_for(5 * SECOND);
    assert_eq!(world.member(at[1]).leader(), None);
    let (next, cut_off) = (world.member(at[0]).next_index(), world.machines[at[1]].id);
    assert!(world.commits_within(SECOND));
    world.run_for(SECOND);
    assert_eq!(world.member(at[0]).behind(next), [cut_off]);
    world.heal_and_check();
    assert_eq!(world.member(at[0]).status().term, term);
}

#[test]
fn the_log_on_disk_stays_short() {
    let (world, _) = working(3, 8);
    assert!(world.machines.iter().all(|machine| machine.disk.log.len() < 8));
}

#[test]
fn a_disk_from_another_group_with_the_same_keys_takes_no_part() {
    let (mut world, at) = working(3, 9);
    let foreign = world.machines[at[0]].disk.clone();
    let mut world = World { machines: std::mem::take(&mut world.machines), ..World::new(3, 10) };
    at.iter().for_each(|at| world.kill(*at));
    at.iter().for_each(|at| restart(&mut world, *at, Some(Disk::default())));
    assert!(world.commits_within(3 * SECOND));
    world.run_for(SECOND);
    restart(&mut world, at[0], Some(foreign));
    world.run_for(SECOND);
    assert!(world.commits_within(SECOND));
    let stranger: NodeId = world.machines[at[0]].id;
    assert_eq!(world.member(at[1]).status().trouble, Some(GroupTrouble::Stranger(stranger)));
    assert_eq!(world.member(at[0]).status().role, GroupRole::Recovering);
    world.kill(at[0]);
    world.run_for(SECOND);
    assert_eq!(world.member(at[1]).status().trouble, None);
}

#[test]
fn no_new_log_begins_beside_records_whose_log_is_lost() {
    let (mut world, at) = working(3, 11);
    at.iter().for_each(|at| world.kill(*at));
    world.machines.iter_mut().for_each(|machine| machine.disk.log.clear());
    at.iter().for_each(|at| world.start(*at));
    world.run_for(3 * SECOND);
    assert!(at.iter().all(|at| world.member(*at).leader().is_none()));
}

#[test]
fn garbled_messages_are_refused() {
    let (mut world, at) = working(3, 12);
    let from = world.machines[at[0]].id;
    for bytes in [&[][..], &[9], &[0, 1, 2], &[1; 18], &[2; 14], &[4, 200, 1]] {
        assert!(world.member(at[1]).handle_message(from, bytes).is_err());
    }
}

#[test]
fn members_whose_answers_take_longer_than_an_election_timeout_still_commit() {
    for seed in 0..10 {
        let mut world = World::new(3, seed);
        let pairs = (0..3).flat_map(|from| (0..3).map(move |to| (from, to)));
        world.delays.extend(pairs.map(|pair| (pair, Duration::from_millis(175))));
        world.run_for(Duration::from_secs(30));
        assert!(world.commits_within(Duration::from_secs(2)), "seed {seed}");
    }
}

#[test]
fn two_distant_survivors_do_not_go_on_splitting_the_vote() {
    for seed in 0..30 {
        let mut world = World::new(3, seed);
        world.run_for(Duration::from_secs(3));
        let pairs = (0..3).flat_map(|from| (0..3).map(move |to| (from, to)));
        world.delays.extend(pairs.map(|pair| (pair, Duration::from_millis(95))));
        let leader = world.judge().expect("near members have a leader by now");
        world.kill(leader);
        assert!(world.commits_within(Duration::from_millis(2_500)), "seed {seed}");
    }
}
