//! Times a rescue that was cycled out, as §7 of the specification says: at each builder, from when
//! the conflict leaves its pool.
//!
//! A poll shows a builder at some moment between the question and the answer. Every time here is
//! rounded against the network, so it can be too long by a gap between polls and never too short.

use std::collections::BTreeMap;

use super::arrivals::{Poll, quorum};
use super::stats::seconds;

/// One rescue that an attacker displaces with a conflict, which it then withdraws.
#[derive(Debug)]
pub struct Comeback {
    withdrawn_us: u64,
    /// One for each running builder.
    cycles: BTreeMap<usize, Cycle>,
}

/// The times within which a rescue came back to 95% of the builders.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Return {
    /// From when the conflict left each builder's pool. This is the rescue time.
    pub after_conflict_s: f64,
    /// From when the attacker submitted the withdrawal, which had to reach the builders first.
    pub after_withdrawal_s: f64,
    /// From when each builder last held it.
    pub absence_s: f64,
}

/// The cycle as one builder showed it.
#[derive(Clone, Copy, Debug)]
struct Cycle {
    /// The last that was seen of the rescue before it went.
    held_us: u64,
    /// The last that was seen of the conflict. It cannot have left before it was withdrawn.
    conflict_us: u64,
    /// The first that was seen of the rescue after that.
    back_us: Option<u64>,
}

impl Return {
    /// For a rescue that did not come back. One whose conflict confirmed is such a rescue.
    pub const NEVER: Self = Self {
        after_conflict_s: f64::INFINITY,
        after_withdrawal_s: f64::INFINITY,
        absence_s: f64::INFINITY,
    };
}

impl Comeback {
    /// The conflict is submitted at `displaced_us`, and withdrawn at `withdrawn_us`.
    pub fn new(builders: usize, displaced_us: u64, withdrawn_us: u64) -> Self {
        let fresh = Cycle { held_us: displaced_us, conflict_us: withdrawn_us, back_us: None };
        Self { withdrawn_us, cycles: (0..builders).map(|builder| (builder, fresh)).collect() }
    }

    /// Takes a builder's answer about whether it holds each of the two.
    pub fn observe(&mut self, builder: usize, has_rescue: bool, has_conflict: bool, poll: Poll) {
        let Some(cycle) = self.cycles.get_mut(&builder) else { return };
        if has_conflict {
            cycle.conflict_us = cycle.conflict_us.max(poll.asked_us);
        }
        match has_rescue {
            true if poll.asked_us < self.withdrawn_us => cycle.held_us = poll.asked_us,
            true => _ = cycle.back_us.get_or_insert(poll.answered_us),
            false => cycle.back_us = None,
        }
    }

    /// Takes a dead builder out of the count.
    pub fn remove_builder(&mut self, builder: usize) {
        self.cycles.remove(&builder);
    }

    /// The times, once 95% of the builders hold the rescue after the withdrawal.
    pub fn result(&self) -> Option<Return> {
        Some(Return {
            after_conflict_s: self.quickest_95_percent(|cycle| cycle.conflict_us)?,
            after_withdrawal_s: self.quickest_95_percent(|_| self.withdrawn_us)?,
            absence_s: self.quickest_95_percent(|cycle| cycle.held_us)?,
        })
    }

    fn quickest_95_percent(&self, since_us: impl Fn(&Cycle) -> u64) -> Option<f64> {
        let took_us = |cycle: &Cycle| Some(cycle.back_us?.saturating_sub(since_us(cycle)));
        let mut times: Vec<u64> = self.cycles.values().filter_map(took_us).collect();
        times.sort_unstable();
        times.get(quorum(self.cycles.len()) - 1).copied().map(seconds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    fn poll(at_s: u64) -> Poll {
        Poll { asked_us: at_s * SECOND, answered_us: (at_s + 2) * SECOND }
    }

    #[test]
    fn a_cycle_is_timed_from_the_last_sight_of_the_conflict() {
        let mut comeback = Comeback::new(1, 0, 100 * SECOND);
        let sightings =
            [(true, false, 10), (false, true, 50), (false, true, 130), (false, false, 140)];
        for (has_rescue, has_conflict, at_s) in sightings {
            comeback.observe(0, has_rescue, has_conflict, poll(at_s));
            assert_eq!(comeback.result(), None);
        }
        comeback.observe(0, true, false, poll(150));
        let times = Return { after_conflict_s: 22.0, after_withdrawal_s: 52.0, absence_s: 142.0 };
        assert_eq!(comeback.result(), Some(times));
    }
}
