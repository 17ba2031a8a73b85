//! Offers of what we lack, and one peer's queue of them.

use std::collections::{BTreeMap, VecDeque};

use ferro_wire::gossip::{Magnitude, Offer, Scope};

/// One peer's offer of something that we lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Want {
    pub(super) offer: Offer,
    pub(super) source: Source,
    /// Present if the peer is to be asked for these relatives too.
    pub(super) scope: Option<Scope>,
    /// How long it has waited for requests to other peers.
    pub(super) waited_ms: u16,
}

/// How an offer reached us.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// It was announced or pushed as new.
    Fresh,
    /// It was announced as new, by a peer that leaves it to the feeds.
    LeftToFeeds,
    /// It was announced a while ago, and our feed has not brought it since.
    Deferred,
    /// It was announced as restored, so a refusal that we remember may be out of date.
    Again,
    /// It was on a page of a pool sync.
    Sync,
    /// It came in a batch from our upstream.
    Feed,
    /// It was named in an audit, and our upstream should have brought it.
    Audit,
}

impl Source {
    /// Whether the peer has only just accepted it.
    pub(super) fn is_new(self) -> bool {
        matches!(self, Self::Fresh | Self::LeftToFeeds)
    }
}

impl Want {
    pub(super) fn new(offer: Offer, source: Source) -> Self {
        Self { offer, source, scope: None, waited_ms: 0 }
    }
}

/// The wants that a window has no room for: the best first, and parents before children at equal feerates. Feerates
/// are few, so unlike a heap this reads memory in order.
#[derive(Default)]
pub(super) struct WantQueue {
    by_feerate: BTreeMap<u8, VecDeque<Want>>,
    len: usize,
    /// From this feerate on, wants go in their order.
    pub(super) level_from: Option<Magnitude>,
}

impl WantQueue {
    pub(super) fn push(&mut self, want: Want) {
        let feerate = want.offer.feerate.min(self.level_from.unwrap_or(Magnitude::MAX));
        // A question about relatives takes eight times the room, and eight steps are a doubling.
        let feerate = feerate.0.saturating_sub(if want.scope.is_some() { 24 } else { 0 });
        self.by_feerate.entry(feerate).or_default().push_back(want);
        self.len += 1;
    }

    pub(super) fn take_best(&mut self, count: usize) -> Vec<Want> {
        let mut taken = Vec::with_capacity(count.min(self.len));
        while let Some(mut best) = self.by_feerate.last_entry().filter(|_| taken.len() < count) {
            let wants = best.get_mut();
            taken.extend(wants.drain(..wants.len().min(count - taken.len())));
            if wants.is_empty() {
                best.remove();
            } else if wants.capacity() > 4 * wants.len() {
                // Otherwise a peer could fill each feerate in turn, and keep its memory with one want.
                wants.shrink_to_fit();
            }
        }
        self.len -= taken.len();
        taken
    }

    /// Drops the worst, down to `len`.
    pub(super) fn truncate(&mut self, len: usize) {
        self.len = 0;
        for wants in self.by_feerate.values_mut().rev() {
            wants.truncate(len - self.len);
            wants.shrink_to_fit();
            self.len += wants.len();
        }
    }

    /// Best first.
    pub(super) fn iter(&self) -> impl Iterator<Item = &Want> {
        self.by_feerate.values().rev().flatten()
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }
}
