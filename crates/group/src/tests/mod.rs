//! Members under a seeded simulation of faults, with a checker.

mod faults;
mod forwarding;
mod lineage;
mod machine;
mod reading;
mod restarts;
mod scenes;
mod stalls;
mod upgrades;
mod world;

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::log::Position;

/// A mistake in the recovery rule, which the checker must notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Plant {
    /// Plain Raft.
    TrustsItsDisk,
    AsksOnlyOne,
    KeepsOldTerm,
    HasNoFloor,
    KeepsOldAcks,
}

thread_local! {
    static PLANTED: Cell<Option<Plant>> = const { Cell::new(None) };
}

impl Plant {
    pub fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }

    pub fn spoil_answers(count: usize, term: u64, last: Position) -> (usize, u64, Position) {
        match PLANTED.get() {
            Some(Self::TrustsItsDisk) => (usize::MAX, 0, Position::default()),
            Some(Self::AsksOnlyOne) if count > 0 => (usize::MAX, term, last),
            Some(Self::KeepsOldTerm) => (count, 0, last),
            Some(Self::HasNoFloor) => (count, term, Position::default()),
            _ => (count, term, last),
        }
    }
}

/// `GROUP_SEEDS=FIRST..END` runs others.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    let given = std::env::var("GROUP_SEEDS").ok();
    let given = given.as_ref().and_then(|text| text.split_once(".."));
    given.map_or(0..usual, |(first, end)| first.parse().unwrap()..end.parse().unwrap())
}

fn fails(size: usize, seed: u64) -> bool {
    catch_unwind(AssertUnwindSafe(|| faults::run(size, seed))).is_err()
}

fn assert_holds(size: usize) {
    for seed in seeds(150) {
        assert!(
            !fails(size, seed),
            "replay: GROUP_SEEDS={seed}..{} cargo test -p ferro-group",
            seed + 1
        );
    }
}

#[test]
fn three_members_keep_every_commit_through_random_faults() {
    assert_holds(3);
}

#[test]
fn five_members_keep_every_commit_through_random_faults() {
    assert_holds(5);
}

#[test]
fn resuming_members_whose_disks_are_good_loses_no_commit() {
    for seed in seeds(60) {
        println!("GROUP_SEEDS={seed}..{}", seed + 1);
        faults::run_with(3 + seed as usize % 2 * 2, seed, true);
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..5 {
        assert_eq!(faults::run(3, seed), faults::run(3, seed));
        assert_eq!(faults::run(5, seed), faults::run(5, seed));
    }
}

#[test]
fn every_planted_fault_is_caught() {
    use Plant::*;
    for plant in [TrustsItsDisk, AsksOnlyOne, KeepsOldTerm, HasNoFloor, KeepsOldAcks] {
        PLANTED.set(Some(plant));
        let seed = (0..5_000).find(|seed| fails(3, *seed));
        println!("{plant:?} is caught by seed {seed:?}");
        assert!(seed.is_some(), "{plant:?} was not caught");
    }
}
