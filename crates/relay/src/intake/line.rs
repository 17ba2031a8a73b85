//! The packages that one origin has waiting.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::PUSHED_PRIORITY;
use super::candidate::Candidate;

/// One turn in this many goes to the oldest package. Otherwise a forwarder that is fed junk which
/// claims to pay well would never get a rescue judged.
const OLDEST_EVERY: u64 = 2;
/// One in this many goes to the best that was not pushed. No quota limits pushes, so a stream of them could
/// be both the best and the oldest for ever.
const REQUESTED_EVERY: u64 = 2 * OLDEST_EVERY;

#[derive(Default)]
pub(super) struct Line {
    /// Boxed, because taking the first entry of a node moves all the others.
    by_arrival: BTreeMap<u64, Box<Candidate>>,
    /// Highest first, and then oldest, which keeps parents before their children.
    by_priority: BTreeSet<(Reverse<u32>, u64)>,
    arrivals: u64,
    turns: u64,
    bytes: usize,
    /// Where its class's round stood when it began to wait for this turn.
    pub since_ops: u64,
}

impl Line {
    pub fn since(since_ops: u64) -> Self {
        Self { since_ops, ..Self::default() }
    }

    pub fn push(&mut self, candidate: Candidate) {
        self.arrivals += 1;
        self.bytes += candidate.allocated_bytes();
        self.by_priority.insert((Reverse(candidate.priority), self.arrivals));
        self.by_arrival.insert(self.arrivals, Box::new(candidate));
    }

    /// What [`pop`](Self::pop) would take.
    pub fn peek(&self) -> Option<&Candidate> {
        self.by_arrival.get(&self.next()?).map(Box::as_ref)
    }

    pub fn pop(&mut self) -> Option<Candidate> {
        let next = self.next()?;
        self.turns += 1;
        self.remove(next)
    }

    pub fn pop_worst(&mut self) -> Option<Candidate> {
        self.remove(self.by_priority.last()?.1)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn into_candidates(self) -> impl Iterator<Item = Candidate> {
        self.by_arrival.into_values().map(|it| *it)
    }

    pub fn assert_invariants(&self) {
        let listed = self.by_arrival.iter().map(|(arrival, it)| (Reverse(it.priority), *arrival));
        assert_eq!(listed.collect::<BTreeSet<_>>(), self.by_priority);
        assert_eq!(
            self.by_arrival.values().map(|it| it.allocated_bytes()).sum::<usize>(),
            self.bytes
        );
    }

    fn next(&self) -> Option<u64> {
        if self.turns % OLDEST_EVERY == OLDEST_EVERY - 1 {
            return self.by_arrival.keys().next().copied();
        }
        let mut requested = self.by_priority.range((Reverse(PUSHED_PRIORITY - 1), 0)..);
        let is_their_turn = self.turns % REQUESTED_EVERY == OLDEST_EVERY;
        let best = is_their_turn.then(|| requested.next()).flatten().or(self.by_priority.first());
        best.map(|(_, arrival)| *arrival)
    }

    fn remove(&mut self, arrival: u64) -> Option<Candidate> {
        let candidate = self.by_arrival.remove(&arrival)?;
        self.by_priority.remove(&(Reverse(candidate.priority), arrival));
        self.bytes -= candidate.allocated_bytes();
        Some(*candidate)
    }
}
