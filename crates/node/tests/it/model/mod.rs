//! A naive model of saved packages and ladders (`docs/spec.md` §1 and §3 to §5), and a driver that
//! holds a real node to it through random histories.
//!
//! A history is a series of steps. In each, something happens to the node ([`actions`],
//! [`mining`]), the node has two seconds to come to rest, and then the model tries every record and
//! every rung against the pool and the template ([`checks`]). The model keeps no index and waits for
//! nothing. It knows what clients were told ([`records`]) and what is in the chain ([`ledger`]).

mod actions;
mod calls;
mod catalog;
mod changes;
mod checks;
mod copies;
mod duties;
mod history;
mod ledger;
mod liars;
mod maker;
mod mining;
mod record;
mod records;
mod search;
mod setup;
mod supersession;

use rand::SeedableRng;
use rand::rngs::SmallRng;

pub use checks::Violation;
use copies::Copies;
use history::History;
use liars::{Hardships, Liars};
pub use search::{Trial, replay, search};

#[test]
fn one_node_keeps_its_promises() {
    search::<History>(40_000);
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
}

impl Trial for History {
    const TEST: &str = "one_node_keeps_its_promises";
    const STEPS: u64 = 100;

    fn new(seed: u64, is_told: bool) -> Self {
        let mut history = History::new(seed, is_told);
        history.tell(|history| history.setup.to_string());
        history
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
