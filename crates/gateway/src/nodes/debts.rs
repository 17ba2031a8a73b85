//! The acknowledged changes that a node does not have yet, by when each was acknowledged.
//!
//! An acknowledgement waits for only some of the nodes. A read that follows it must not go to one of
//! the others before that has the change too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use tokio::time::Instant;

use crate::transfer::Window;

/// What one node is behind with.
#[derive(Debug, Default)]
pub struct Debts {
    /// How many requests it has yet to answer, for each moment. The lanes bound these.
    awaited: BTreeMap<Instant, usize>,
    /// The first and the last change that only a repair can bring it.
    missed: Option<RangeInclusive<Instant>>,
    /// Repairs have brought it all that was acknowledged before this, by any gateway.
    pub repaired_to: Option<Instant>,
    /// The last change that its pool did not take when it was made.
    pub last_unpooled: Option<Instant>,
    /// The saved records that its pool has never held, as it last said. A displaced one is no gap.
    pub refused: u64,
}

impl Debts {
    /// Whether it lacks any change that had been acknowledged by then.
    pub fn owes_from(&self, moment: Instant) -> bool {
        self.awaited.first_key_value().is_some_and(|(at, _)| *at <= moment)
            || self.has_missed_by(moment)
    }

    /// The same, for the changes that only a repair can bring it.
    pub fn has_missed_by(&self, moment: Instant) -> bool {
        self.missed.as_ref().is_some_and(|missed| *missed.start() <= moment)
    }

    /// About how many changes its pool lacks. It can count one only once a repair has brought it.
    pub fn unpooled(&self) -> u64 {
        self.refused + u64::from(self.last_unpooled > self.repaired_to)
    }

    pub fn has_missed(&self) -> bool {
        self.missed.is_some()
    }

    pub fn await_answer(&mut self, at: Instant) {
        *self.awaited.entry(at).or_default() += 1;
    }

    pub fn note_answer(&mut self, at: Instant) {
        if let Some(count) = self.awaited.remove(&at).filter(|count| *count > 1) {
            self.awaited.insert(at, count - 1);
        }
    }

    pub fn note_unpooled(&mut self, at: Instant) {
        self.last_unpooled = self.last_unpooled.max(Some(at));
    }

    pub fn note_miss(&mut self, at: Instant) {
        let (first, last) = self.missed.take().map_or((at, at), RangeInclusive::into_inner);
        self.missed = Some(first.min(at)..=last.max(at));
    }

    /// It has been given all that was acknowledged before `horizon`, but for the stamps in `window`.
    /// A change that it has missed can have one of those, if it met a record from a fast clock.
    pub fn note_repair(&mut self, horizon: Instant, window: Window) {
        self.repaired_to = self.repaired_to.max(Some(horizon));
        if window.is_some() {
            return;
        }
        let rest = self.missed.take().map(|it| horizon.max(*it.start())..=*it.end());
        self.missed = rest.filter(|it| !it.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_node_owes_until_it_answers_or_a_later_repair_ends() {
        let (mut debts, start) = (Debts::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        [1, 1].into_iter().for_each(|seconds| debts.await_answer(at(seconds)));
        debts.note_answer(at(1));
        assert!(!debts.owes_from(at(0)) && debts.owes_from(at(1)));
        debts.note_answer(at(1));
        assert!(!debts.owes_from(at(9)));

        [6, 2].into_iter().for_each(|seconds| debts.note_miss(at(seconds)));
        debts.note_repair(at(7), Some((0, 1)));
        assert!(debts.owes_from(at(3)), "a repair that left stamps out has paid");
        debts.note_repair(at(4), None);
        assert!(!debts.owes_from(at(3)) && debts.owes_from(at(7)));
        debts.note_repair(at(7), None);
        assert!(!debts.owes_from(at(9)));
    }
}
