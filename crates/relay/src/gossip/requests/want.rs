//! Offers of what we lack, and one peer's queue of them.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

use crate::Moment;
use crate::gossip::id::Magnitude;
use crate::gossip::message::{Offer, Scope};

/// One peer's offer of something that we lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::gossip) struct Want {
    pub(in crate::gossip) offer: Offer,
    pub(in crate::gossip) source: Source,
    pub(in crate::gossip) question: Question,
    /// When it stops waiting for other peers. It is set when it first waits, and never moves.
    pub(super) deadline: Moment,
    /// The order of arrival, which puts parents before children at equal feerates.
    pub(super) serial: u32,
}

impl Want {
    pub(in crate::gossip) fn new(offer: Offer, source: Source) -> Self {
        Self { offer, source, question: Question::Fetch, deadline: Moment::NEVER, serial: 0 }
    }

    /// The same offer with another question, and the same deadline.
    pub(in crate::gossip) fn asking(self, question: Question) -> Self {
        Self { question, ..self }
    }
}

/// How an offer reached us.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::gossip) enum Source {
    /// It was announced as new.
    Fresh,
    /// It was announced as restored, so a refusal that we remember may be out of date.
    Again,
    /// It was on a page of a pool sync.
    Sync,
    /// It is on the express path, and we are to pass it on.
    Express,
}

/// What to ask the peer. The tracker only carries this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::gossip) enum Question {
    /// Send it, with the ancestors that we are not known to have.
    Fetch,
    /// Do you have any relative that was not in the package that we refused? The question
    /// lists this many digests.
    Compare(Scope, u8),
    /// Send it with all its relatives.
    Whole(Scope),
}

/// The wants that a peer's window has no room for yet, best first.
#[derive(Default)]
pub(super) struct Queue {
    heap: BinaryHeap<Want>,
    /// The best feerate that was dropped, while the queue is still long.
    shed: Option<Magnitude>,
}

impl Queue {
    /// Adds a want. At `capacity` the cheaper half is dropped, and their number is returned.
    pub(super) fn push(&mut self, want: Want, capacity: usize) -> usize {
        self.heap.push(want);
        let len = self.heap.len();
        if len < capacity {
            return 0;
        }
        let mut all = std::mem::take(&mut self.heap).into_vec();
        all.select_nth_unstable_by(len / 2, |a, b| b.cmp(a));
        self.shed = Some(all[len / 2].offer.feerate);
        all.truncate(len / 2);
        self.heap = all.into();
        len - len / 2
    }

    pub(super) fn pop(&mut self) -> Option<Want> {
        if self.heap.len() <= 1 {
            // A flood's memory is given back.
            return std::mem::take(self).heap.pop();
        }
        self.heap.pop()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.heap.is_empty()
    }

    pub(super) fn best_feerate(&self) -> Option<Magnitude> {
        self.heap.peek().map(|best| best.offer.feerate)
    }

    /// The feerate up to which new offers would only be dropped again.
    pub(super) fn shedding(&mut self, capacity: usize) -> Option<Magnitude> {
        self.shed = self.shed.filter(|_| self.heap.len() >= capacity / 4);
        self.shed
    }
}

impl Ord for Want {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |it: &Self| (it.offer.feerate, Reverse(it.serial));
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Want {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
