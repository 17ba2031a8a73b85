//! A group whose majority is up and sound goes on.

use std::collections::BTreeSet;

use super::machine::{FIT, entry};
use super::scenes::{SECOND, working};
use crate::Fitness;
use crate::message::Message;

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

#[test]
fn entries_are_not_sent_again_and_again_to_a_member_whose_disk_is_slow_to_take_them() {
    let (mut world, at) = working(3, 2);
    world.kill(at[2]);
    assert!(world.commits_within(SECOND));
    world.run_for(SECOND);
    world.start(at[2]);
    let (synced_at, mut appends) = (world.now + SECOND * 2 / 5, BTreeSet::new());
    while world.now < synced_at {
        world.step();
        for ((_, number), (_, to, bytes)) in &world.mail {
            if let Ok(Message::Raft { message, .. }) = Message::decode(bytes) {
                appends.extend(
                    (*to == at[2] && !message.entries.is_empty())
                        .then_some((message.index, *number)),
                );
            }
        }
        if !appends.is_empty() {
            let write = &mut world.machines[at[2]].process.as_mut().unwrap().write;
            write.iter_mut().for_each(|(ends, _)| *ends = synced_at);
        }
    }
    let starts = BTreeSet::from_iter(appends.iter().map(|(index, _)| index));
    assert!(!appends.is_empty() && appends.len() <= starts.len() + 1, "{appends:?}");
    world.heal_and_check();
}
