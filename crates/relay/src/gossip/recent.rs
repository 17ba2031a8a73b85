//! A log of the transactions that are still spreading, and of who is known to have each.
//!
//! Half of a node's neighbours offer it each transaction, nearly in the order in which it got them itself, and the
//! others are told by reading on from where they stopped. So the log is mostly read in order.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::prefetch;
use ferro_pool::TxKey;
use ferro_wire::gossip::{Salt, ShortId};
use ferro_wire::{Fingerprint, Moment};
use hashbrown::HashTable;

use super::neighbour::NeighbourSet;
use super::packing::Listing;

/// How long a transaction counts as recent, which is longer than it takes to cross the network.
const SPAN: Duration = Duration::from_secs(5);
/// How often what is older is swept out.
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// The most entries after a tick. This bounds memory under a flood.
const MAX_ENTRIES: usize = 200_000;

/// A transaction that is still spreading.
#[derive(Clone, Copy)]
pub(super) struct Recent {
    pub(super) fingerprint: Fingerprint,
    /// Present while it is pooled or confirmed.
    pub(super) key: Option<TxKey>,
    /// Present if it is to be offered.
    pub(super) listing: Option<Listing>,
    /// The neighbours that have it, or that we have told about it.
    pub(super) known: NeighbourSet,
    /// The prefix of the descendant whose offer stands for it. Whoever fetches that one gets this too.
    pub(super) rides_with: Option<u32>,
    /// It has been here before, so neighbours may remember refusing it.
    pub(super) again: bool,
    /// It is not offered to neighbours whose feeds should bring it.
    pub(super) is_left_to_feed: bool,
}

impl Recent {
    /// It has left the pool unconfirmed. Whatever took it may have taken it from the neighbours' too.
    pub(super) fn displace(&mut self) {
        (self.key, self.listing, self.known, self.rides_with) = Default::default();
    }
}

pub(super) struct Recents {
    log: VecDeque<Recent>,
    /// The position of the oldest entry. Positions count all that have ever been appended.
    start: usize,
    /// The low bits of the latest position with each prefix. What a twin or a collision hides is looked up in the pool.
    positions: HashTable<u32>,
    hasher: KeyedHasher,
    /// Where the log ended, about once a second.
    ticks: VecDeque<(Moment, usize)>,
}

impl Recents {
    pub(super) fn new(hasher: KeyedHasher) -> Self {
        let (log, start, positions, ticks) = Default::default();
        Self { log, start, positions, hasher, ticks }
    }

    /// The position of the next entry.
    pub(super) fn end(&self) -> usize {
        self.start + self.log.len()
    }

    /// Where the log ended at that time, or up to a second before.
    pub(super) fn end_at(&self, then: Moment) -> usize {
        self.ticks.iter().rfind(|(at, _)| *at <= then).map_or(self.start, |(_, end)| *end)
    }

    /// The entries at these positions that are still here.
    pub(super) fn range(&mut self, range: Range<usize>) -> impl Iterator<Item = &mut Recent> {
        let [start, end] = [range.start, range.end].map(|at| at.saturating_sub(self.start));
        self.log.range_mut(start..end)
    }

    pub(super) fn find(&mut self, fingerprint: Fingerprint) -> Option<&mut Recent> {
        self.with_prefix(fingerprint.prefix).filter(|recent| recent.fingerprint == fingerprint)
    }

    #[inline]
    pub(super) fn find_offered(&mut self, id: ShortId, salt: Salt) -> Option<&mut Recent> {
        self.with_prefix(id.prefix).filter(|recent| salt.shorten(recent.fingerprint) == id)
    }

    #[inline]
    pub(super) fn with_prefix(&mut self, prefix: u32) -> Option<&mut Recent> {
        let is_it = |at: &u32| self.log[index(*at, self.start)].fingerprint.prefix == prefix;
        let at = *self.positions.find(self.hasher.hash(&prefix), is_it)?;
        self.log.get_mut(index(at, self.start))
    }

    /// Warms the cache for these lookups. A relay's is cold at every turn, and here the misses overlap.
    pub(super) fn prefetch(&self, prefixes: impl Iterator<Item = u32>) {
        let likely = |prefix| self.positions.find(self.hasher.hash(&prefix), |_| true);
        let mut cells: Vec<&u32> = Vec::with_capacity(prefixes.size_hint().0);
        cells.extend(prefixes.filter_map(likely).inspect(|cell| prefetch::start_of(*cell)));
        cells.into_iter().for_each(|at| prefetch::all_of(&self.log[index(*at, self.start)]));
    }

    /// A transaction's entry. If it has none at `position` or later, it gets one at the end of the log.
    pub(super) fn touch(&mut self, fingerprint: Fingerprint, position: usize) -> &mut Recent {
        let (start, end, hash) = (self.start, self.end(), self.hasher.hash(&fingerprint.prefix));
        let prefix = |at: &u32| self.log[index(*at, start)].fingerprint.prefix;
        let cell = self.positions.entry(
            hash,
            |at| prefix(at) == fingerprint.prefix,
            |at| self.hasher.hash(&prefix(at)),
        );
        let latest = cell.or_insert(end as u32).into_mut();
        let (key, listing, known, rides_with, again, is_left_to_feed) = Default::default();
        let mut recent =
            Recent { fingerprint, key, listing, known, rides_with, again, is_left_to_feed };
        let index = index(*latest, start);
        if self.log.get(index).is_some_and(|former| former.fingerprint == fingerprint) {
            if start + index >= position {
                return &mut self.log[index];
            }
            std::mem::swap(&mut recent, &mut self.log[index]);
        }
        *latest = end as u32;
        self.log.push_back(recent);
        &mut self.log[end - self.start]
    }

    /// Forgets what is no longer recent.
    pub(super) fn tick(&mut self, now: Moment) {
        if self.log.len() <= MAX_ENTRIES
            && self.ticks.back().is_some_and(|(at, _)| now - *at < SWEEP_EVERY)
        {
            return;
        }
        self.ticks.push_back((now, self.end()));
        let mut start = self.end().saturating_sub(MAX_ENTRIES).max(self.start);
        while let Some((_, end)) = self.ticks.pop_front_if(|(at, _)| now - *at > SPAN) {
            start = start.max(end);
        }
        let gone = start - self.start;
        self.positions.retain(|at| index(*at, self.start) >= gone);
        self.log.drain(..gone);
        self.start = start;
        // A flood's memory is given back.
        if self.log.capacity() > 8 * self.log.len() {
            self.log.shrink_to_fit();
            self.positions.shrink_to_fit(|at| {
                self.hasher.hash(&self.log[index(*at, start)].fingerprint.prefix)
            });
        }
    }
}

/// Where the position with these low bits is, in a log that begins at `start`.
#[inline]
fn index(low_bits: u32, start: usize) -> usize {
    low_bits.wrapping_sub(start as u32) as usize
}
