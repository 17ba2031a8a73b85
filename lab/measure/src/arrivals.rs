//! Decides, from polls of the builders, when enough of them held a package at once.
//!
//! A poll shows the builder at some unknown moment between the question and the answer. So a
//! builder is credited only from the *answer* of the first poll that found the package until the
//! *question* of the latest. The result can be late by one polling gap, and is never early.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// How many of `running` builders must hold a package: 95%, rounded up.
pub fn quorum(running: usize) -> usize {
    (running * 95).div_ceil(100).max(1)
}

/// When a question was put to a node, and when its answer was back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Poll {
    /// Just before the question was sent.
    pub asked_us: u64,
    /// Just after the answer was read.
    pub answered_us: u64,
}

/// The packages that are on their way, and which builders are known to hold them.
#[derive(Debug)]
pub struct Arrivals {
    running: Vec<bool>,
    /// A package that waited for a builder cannot have arrived before that builder stopped.
    last_stop_us: u64,
    /// For each package and builder, a time during which it was certainly held.
    held_us: BTreeMap<u64, Vec<Option<RangeInclusive<u64>>>>,
}

impl Arrivals {
    /// Starts with `builders` builders, all running.
    pub fn new(builders: usize) -> Self {
        Self { running: vec![true; builders], last_stop_us: 0, held_us: BTreeMap::new() }
    }

    /// Begins to follow the submission `id`.
    pub fn watch(&mut self, id: u64) {
        self.held_us.insert(id, vec![None; self.running.len()]);
    }

    /// Gives up on the submission `id`.
    pub fn forget(&mut self, id: u64) {
        self.held_us.remove(&id);
    }

    /// Notes that a builder has stopped or is back. One that has stopped holds nothing.
    pub fn set_running(&mut self, builder: usize, running: bool, now_us: u64) {
        if self.running[builder] && !running {
            self.last_stop_us = now_us;
            self.held_us.values_mut().for_each(|spans| spans[builder] = None);
        }
        self.running[builder] = running;
    }

    /// Whether the submission `id` is followed, and `builder` counts and lacked it when last asked.
    pub fn is_lacking(&self, id: u64, builder: usize) -> bool {
        self.running[builder] && self.held_us.get(&id).is_some_and(|spans| spans[builder].is_none())
    }

    /// Notes one builder's answer about one package. If that proves the package to have arrived,
    /// returns when, and stops following it.
    pub fn observe(&mut self, id: u64, builder: usize, held: bool, poll: Poll) -> Option<u64> {
        let spans = self.held_us.get_mut(&id)?;
        let since_us = spans[builder].as_ref().map_or(poll.answered_us, |span| *span.start());
        spans[builder] = (held && self.running[builder]).then_some(since_us..=poll.asked_us);

        let needed = quorum(self.running.iter().filter(|running| **running).count());
        let spans = spans.iter().flatten();
        let arrived_us = (spans.clone().map(|span| self.last_stop_us.max(*span.start())))
            .filter(|moment| spans.clone().filter(|span| span.contains(moment)).count() >= needed)
            .min()?;
        self.forget(id);
        Some(arrived_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn watching(builders: usize) -> Arrivals {
        let mut arrivals = Arrivals::new(builders);
        arrivals.watch(0);
        arrivals
    }

    fn poll(arrivals: &mut Arrivals, builder: usize, held: bool, asked_us: u64) -> Option<u64> {
        arrivals.observe(0, builder, held, Poll { asked_us, answered_us: asked_us + 2 })
    }

    #[test]
    fn the_quorum_rounds_up() {
        assert_eq!([0, 1, 8, 19, 20, 40].map(quorum), [1, 1, 8, 19, 19, 38]);
    }

    #[test]
    fn a_package_arrives_with_the_last_builders_first_answer() {
        let arrivals = &mut watching(2);
        assert_eq!(poll(arrivals, 0, true, 10), None);
        assert_eq!(poll(arrivals, 1, true, 20), None);
        assert_eq!(poll(arrivals, 1, true, 30), None);
        assert_eq!(poll(arrivals, 0, true, 30), Some(22));
    }

    #[test]
    fn holding_in_turn_is_not_holding_at_once() {
        let arrivals = &mut watching(2);
        for (builder, held, at) in [(0, true, 10), (0, true, 20), (1, true, 25), (1, true, 35)] {
            assert_eq!(poll(arrivals, builder, held, at), None);
        }
        assert_eq!(poll(arrivals, 0, false, 40), None);
    }

    #[test]
    fn waiting_for_a_builder_counts_until_it_stops() {
        let arrivals = &mut watching(2);
        assert_eq!(poll(arrivals, 0, true, 10), None);
        arrivals.set_running(1, false, 500);
        assert_eq!(poll(arrivals, 0, true, 510), Some(500));
    }
}
