//! Offers of what we lack, and one peer's queue of them.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;

use super::REQUEST_BYTES;
use crate::Moment;
use crate::gossip::id::Magnitude;
use crate::gossip::message::{Offer, Scope};
use crate::gossip::ranking::claimed_wait;

/// One peer's offer of something that we lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::gossip) struct WantedOffer {
    pub(in crate::gossip) offer: Offer,
    pub(in crate::gossip) source: Source,
    pub(in crate::gossip) question: Question,
    /// When it stops waiting for other peers. It is set when it first waits, and never moves.
    pub(super) deadline: Moment,
    /// The order of arrival, which puts parents before children at equal feerates.
    pub(super) serial: u32,
}

impl WantedOffer {
    pub(in crate::gossip) fn new(offer: Offer, source: Source) -> Self {
        Self { offer, source, question: Question::Fetch, deadline: Moment::NEVER, serial: 0 }
    }

    /// The same offer with another question, and the same deadline.
    pub(in crate::gossip) fn asking(self, question: Question) -> Self {
        Self { question, ..self }
    }

    /// 0 if it has a feerate, and 1 if it has a rank.
    fn kind(&self) -> usize {
        claimed_wait(self.offer.feerate).is_some().into()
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

/// A queue of this many wants is a backlog, and not just a burst that the next answer clears.
const LONG: usize = 256;
/// The queue takes turns between offers with a feerate and offers with a rank. This bounds the lead
/// of either kind, so that an idle one cannot save up turns.
const MOST_LEAD_BYTES: i64 = 128 << 10;

/// The wants that a peer's window has no room for yet, best first.
///
/// A feerate cannot be compared with a [rank](crate::gossip::ranking), so the two kinds take turns
/// by bytes. Otherwise what was offered before or after a flood would wait for all of it.
#[derive(Default)]
pub(super) struct Queue {
    /// Those with feerates, and those with ranks.
    heaps: [BinaryHeap<WantedOffer>; 2],
    ranked_lead_bytes: i64,
    /// The best feerate that was dropped, while the queue is still long.
    shed: Option<Magnitude>,
}

impl Queue {
    /// Adds a want. At `capacity` the worse half of the commoner kind is dropped, and their number is returned.
    pub(super) fn push(&mut self, want: WantedOffer, capacity: usize) -> usize {
        self.heaps[want.kind()].push(want);
        if self.len() < capacity {
            return 0;
        }
        let kind = usize::from(self.heaps[1].len() >= self.heaps[0].len());
        let mut all = std::mem::take(&mut self.heaps[kind]).into_vec();
        let len = all.len();
        all.select_nth_unstable_by(len / 2, |a, b| b.cmp(a));
        self.shed = (kind == 0).then_some(all[len / 2].offer.feerate);
        all.truncate(len / 2);
        self.heaps[kind] = all.into();
        len - len / 2
    }

    pub(super) fn pop(&mut self) -> Option<WantedOffer> {
        let turn = usize::from(self.ranked_lead_bytes <= 0);
        let heap = &mut self.heaps[if self.heaps[turn].is_empty() { 1 - turn } else { turn }];
        // A flood's memory is given back.
        if heap.len() <= 1 { std::mem::take(heap).pop() } else { heap.pop() }
    }

    /// Counts a request against its kind.
    pub(super) fn note_asked(&mut self, want: &WantedOffer) {
        let bytes = want.offer.size.value().max(REQUEST_BYTES).cast_signed();
        let lead = self.ranked_lead_bytes + [-bytes, bytes][want.kind()];
        self.ranked_lead_bytes = lead.clamp(-MOST_LEAD_BYTES, MOST_LEAD_BYTES);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether something of the same kind is better.
    pub(super) fn outranks(&self, want: &WantedOffer) -> bool {
        self.heaps[want.kind()].peek().is_some_and(|best| best.offer.feerate > want.offer.feerate)
    }

    /// Whether the queue is long and has something better, so that the want's turn is far off.
    pub(super) fn buries(&self, want: &WantedOffer) -> bool {
        self.is_long() && self.outranks(want)
    }

    pub(super) fn is_long(&self) -> bool {
        self.len() >= LONG
    }

    /// The feerate up to which new offers would only be dropped again.
    pub(super) fn shedding(&mut self, capacity: usize) -> Option<Magnitude> {
        self.shed = self.shed.filter(|_| self.len() >= capacity / 4);
        self.shed
    }

    fn len(&self) -> usize {
        self.heaps.iter().map(BinaryHeap::len).sum()
    }
}

impl Ord for WantedOffer {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |it: &Self| (it.offer.feerate, Reverse(it.serial));
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for WantedOffer {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
