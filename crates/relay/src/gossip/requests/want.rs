//! Offers of what we lack, and one peer's queue of them.

use std::collections::{BTreeMap, VecDeque};

use ferro_wire::Moment;
use ferro_wire::gossip::{Magnitude, Offer, Scope};

use super::{LOOKED_UP_AT_ONCE, REQUEST_BYTES};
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
    /// It was on a shortlist, so the peer has offered it before.
    Shortlist,
    /// It was sent unasked.
    Pushed,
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
    kinds: [Buckets; 2],
    ranked_lead_bytes: i64,
    /// The best feerate that was dropped, while the queue is still long.
    shed: Option<Magnitude>,
}

/// Wants by feerate, and in their order of arrival. Feerates are few, so unlike a heap this reads memory in order.
#[derive(Default)]
struct Buckets {
    by_feerate: BTreeMap<Magnitude, VecDeque<WantedOffer>>,
    len: usize,
}

impl Queue {
    /// Adds a want. At `capacity` the worse half of the commoner kind is dropped, and their number is returned.
    pub(super) fn push(&mut self, want: WantedOffer, capacity: usize) -> usize {
        self.kinds[want.kind()].push(want);
        if self.len() < capacity {
            return 0;
        }
        let kind = usize::from(self.kinds[1].len >= self.kinds[0].len);
        let count = self.kinds[kind].len.div_ceil(2);
        self.shed = self.kinds[kind].drop_worst(count).filter(|_| kind == 0);
        count
    }

    pub(super) fn pop(&mut self) -> Option<WantedOffer> {
        let turn = usize::from(self.ranked_lead_bytes <= 0);
        self.kinds[turn].pop().or_else(|| self.kinds[1 - turn].pop())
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

    /// Those with a feerate of `least` or more.
    pub(super) fn at_least(&self, least: Magnitude) -> impl Iterator<Item = &WantedOffer> {
        self.kinds[0].by_feerate.range(least..).flat_map(|(_, wants)| wants)
    }

    /// Whether something of the same kind is better.
    pub(super) fn outranks(&self, want: &WantedOffer) -> bool {
        let best = self.kinds[want.kind()].by_feerate.last_key_value();
        best.is_some_and(|(feerate, _)| *feerate > want.offer.feerate)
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
        self.kinds[0].len + self.kinds[1].len
    }
}

impl Buckets {
    fn push(&mut self, want: WantedOffer) {
        let bucket = self.by_feerate.entry(want.offer.feerate).or_default();
        if bucket.back().is_none_or(|last| last.serial <= want.serial) {
            bucket.push_back(want);
        } else {
            // It has had a turn already. Near the front is as good as its exact place, and costs less.
            let near = bucket.iter().take(LOOKED_UP_AT_ONCE);
            bucket.insert(near.take_while(|it| it.serial <= want.serial).count(), want);
        }
        self.len += 1;
    }

    fn pop(&mut self) -> Option<WantedOffer> {
        let mut best = self.by_feerate.last_entry()?;
        self.len -= 1;
        if best.get().len() == 1 {
            return best.remove().pop_front();
        }
        // Otherwise a peer could fill each bucket in turn, and keep its memory with one want.
        let bucket = best.get_mut();
        if bucket.capacity() > LONG.max(4 * bucket.len()) {
            bucket.shrink_to(2 * bucket.len());
        }
        bucket.pop_front()
    }

    /// Returns the best feerate that it dropped.
    fn drop_worst(&mut self, mut count: usize) -> Option<Magnitude> {
        self.len -= count;
        loop {
            let (feerate, mut bucket) = self.by_feerate.pop_first()?;
            if bucket.len() < count {
                count -= bucket.len();
                continue;
            }
            bucket.truncate(bucket.len() - count);
            bucket.shrink_to_fit();
            self.by_feerate.extend((!bucket.is_empty()).then_some((feerate, bucket)));
            return Some(feerate);
        }
    }
}

#[cfg(test)]
mod tests {
    use ferro_wire::gossip::ShortId;

    use super::*;

    #[test]
    fn buckets_that_have_nearly_drained_keep_little_memory() {
        let mut buckets = Buckets::default();
        for feerate in (0..100).map(Magnitude) {
            let offer = Offer { id: ShortId { prefix: 0, tag: 0 }, feerate, size: Magnitude(0) };
            (0..10_000).for_each(|_| buckets.push(WantedOffer::new(offer, Source::Fresh)));
            (1..10_000).for_each(|_| _ = buckets.pop());
        }
        assert!(buckets.by_feerate.values().all(|bucket| bucket.capacity() <= LONG));
    }
}
