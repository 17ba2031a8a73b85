//! A naive model of saved packages and ladders (`docs/spec.md` §1 and §3 to §5), and a driver that
//! holds a real node to it through random histories.
//!
//! A history is a series of steps. In each, something happens to the node ([`actions`],
//! [`mining`]), the node has two seconds to come to rest, and then the model tries every record and
//! every rung against the pool and the template ([`checks`]). The model keeps no index and waits for
//! nothing. It knows what clients were told ([`records`]) and what is in the chain ([`ledger`]).

mod actions;
mod armings;
mod calls;
mod catalog;
mod changes;
mod checks;
mod copies;
mod duties;
mod history;
mod ledger;
mod leftovers;
mod liars;
mod maker;
mod mining;
mod reads;
mod record;
mod records;
mod search;
mod setup;
mod supersession;
mod twins;
mod wishes;

use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use checks::Violation;
use copies::Copies;
use history::History;
use liars::{Hardships, Liars};
pub use search::{Trial, replay, search};
use setup::Setup;
use twins::Twins;

#[test]
fn one_node_keeps_its_promises() {
    search::<History>(40_000);
}

#[test]
fn a_tower_keeps_its_promises() {
    search::<Tower>(6_000);
}

#[test]
fn twins_offer_the_same() {
    search::<Twins>(2_400);
}

#[test]
fn copies_of_a_ladder_climb_as_one() {
    search::<Copies>(3_200);
}

#[test]
fn a_ladder_pays_what_it_must_among_liars_and_faults() {
    search::<Liars>(3_200);
}

#[test]
fn a_ladder_bears_hardships_among_liars() {
    search::<Hardships>(400);
}

/// Every seed that has ever broken a promise. Add to the file, and remove none.
#[test]
fn seeds_that_once_failed_pass() {
    let seeds = include_str!("failed-seeds.txt").split_whitespace();
    replay::<History>(&Vec::from_iter(seeds.map(|seed| seed.parse().expect("a number"))));
    replay::<Tower>(&[
        510, 566, 3_082, 5_472, 5_663, 5_773, 10_704, 22_854, 500_254, 500_293, 500_447, 500_475,
    ]);
    replay::<Twins>(&[819, 3_322, 3_372, 3_413, 11_363, 14_574, 20_030, 20_151]);
}

#[test]
fn a_rival_beats_no_parent_that_was_abandoned() {
    replay::<Twins>(&[500_708]);
}

#[test]
fn a_rival_beats_a_parent_although_an_abandoned_call_had_contested_its_record() {
    replay::<Tower>(&[700_141, 700_702]);
    replay::<Twins>(&[701_023]);
}

#[test]
fn a_settled_record_notes_that_its_ancestor_is_beaten() {
    replay::<Tower>(&[700_033, 700_617]);
    replay::<Twins>(&[701_161, 701_164]);
}

#[test]
fn an_armed_record_fires_as_soon_as_its_parent_is_kept_out() {
    replay::<Tower>(&[700_326, 700_398, 701_125]);
}

impl Trial for History {
    const TEST: &str = "one_node_keeps_its_promises";
    const STEPS: u64 = 100;

    fn new(seed: u64, is_told: bool) -> Self {
        History::with(Setup::new(seed), seed, is_told)
    }

    fn step(&mut self, dice: u64) -> Result<(), Violation> {
        self.rng = SmallRng::seed_from_u64(dice);
        self.act();
        self.check()
    }

    fn story(mut self) -> Vec<String> {
        if self.rig.is_running(self.setup.subject()) {
            self.tell_pool();
        }
        self.story.unwrap_or_default()
    }
}

/// A history whose wallets also arm and watch. It has its own seeds, so that the others still mean what they did.
struct Tower(History);

impl Trial for Tower {
    const TEST: &str = "a_tower_keeps_its_promises";
    const STEPS: u64 = 60;

    fn new(seed: u64, is_told: bool) -> Self {
        Self(History::with(Setup::of_tower(seed), seed, is_told))
    }

    fn step(&mut self, dice: u64) -> Result<(), Violation> {
        self.0.step(dice)
    }

    fn story(self) -> Vec<String> {
        self.0.story()
    }
}
