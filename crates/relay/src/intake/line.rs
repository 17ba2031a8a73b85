//! The packages that one origin has waiting.

use std::cmp::Reverse;
use std::collections::VecDeque;

use super::candidate::Candidate;
use super::{Cargo, Origin};
use crate::FairQueue;

/// The turns of the best carried payments, for each of the oldest's. A node that cannot keep up then delays those
/// that would miss the next block anyway.
const BEST_PAYMENTS_TURNS: u64 = 7;

/// At most one of its two queues is in use.
#[derive(Default)]
pub(super) struct Line {
    /// For as long as all have one priority, as gossip's do, the oldest is also the best.
    equals: VecDeque<Candidate>,
    /// The oldest get some of the turns. Otherwise a forwarder that is fed junk which claims to pay well would
    /// never get a rescue judged.
    ranked: FairQueue<(Reverse<u32>, u64), Box<Candidate>>,
    bytes: usize,
    /// Where its class's round stood when it began to wait for this turn.
    pub since_ops: u64,
}

impl Line {
    pub fn since(since_ops: u64) -> Self {
        Self { since_ops, ..Self::default() }
    }

    pub fn push(&mut self, candidate: Candidate) {
        self.bytes += candidate.allocated_bytes();
        let is_equal = self.equals.back().is_none_or(|last| last.priority == candidate.priority);
        if is_equal && self.ranked.is_empty() {
            return self.equals.push_back(candidate);
        }
        for candidate in std::mem::take(&mut self.equals).into_iter().chain([candidate]) {
            self.ranked.push(Reverse(candidate.priority), Box::new(candidate));
        }
    }

    /// What [`pop`](Self::pop) would take.
    pub fn peek(&self) -> Option<&Candidate> {
        self.equals.front().or_else(|| Some(self.ranked.peek()?.1))
    }

    pub fn best(&self) -> Option<&Candidate> {
        self.equals.front().or_else(|| Some(self.ranked.iter().next()?.1))
    }

    pub fn pop(&mut self) -> Option<Candidate> {
        let next = self.equals.pop_front().or_else(|| {
            let turns = match self.ranked.peek()?.1.origin {
                Origin::Carried(_, Cargo::Payment) => BEST_PAYMENTS_TURNS,
                _ => 1,
            };
            Some(*self.ranked.pop_mostly_best(turns)?.1)
        });
        next.inspect(|candidate| self.bytes -= candidate.allocated_bytes())
    }

    pub fn pop_worst(&mut self) -> Option<Candidate> {
        let worst = self.equals.pop_back().or_else(|| Some(*self.ranked.pop_worst()?));
        worst.inspect(|candidate| self.bytes -= candidate.allocated_bytes())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn into_candidates(mut self) -> impl Iterator<Item = Candidate> {
        std::iter::from_fn(move || self.pop())
    }

    pub fn assert_invariants(&self) {
        assert!(self.equals.is_empty() || self.ranked.is_empty());
        let all = self.equals.iter().chain(self.ranked.iter().map(|(_, candidate)| &**candidate));
        assert_eq!(all.map(Candidate::allocated_bytes).sum::<usize>(), self.bytes);
    }
}
