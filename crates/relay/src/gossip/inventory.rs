//! What this node has lately accepted, refused and seen confirmed. Like the pool, all is found by prefix.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use ferro_pool::{Change, Pool, RemoveCause, TxKey};
use ferro_wire::gossip::{Salt, ShortId};
use ferro_wire::{Fingerprint, Moment};

use super::recent::{Recent, Recents};
use super::refusals::Refusals;

/// By this long after a block even a slow neighbour has it, and has said what its floor has become.
pub(super) const TIP_SETTLES: Duration = Duration::from_secs(6);
const CONFIRMED_HEAPS: usize = 256;
/// Together the heaps hold more than the largest block confirms.
const HEAP_ENTRIES: usize = 1 << 10;

pub(super) struct Inventory {
    pub(super) recent: Recents,
    pub(super) refusals: Refusals,
    /// What the pool has taken from a rival branch, and is neither announced nor listed until the
    /// neighbours have been told of that branch.
    pub(super) quiet: BTreeSet<Fingerprint>,
    /// This node's own payments that nobody is to hear of yet, and until when at most. The wallets' calls bound them.
    pub(super) hidden: BTreeMap<Fingerprint, (TxKey, Moment)>,
    /// The transactions that the latest block took from our pool. A neighbour that lacks the block
    /// may still offer them. That is rare, and a block is large, so they are not indexed: they are
    /// split into unsorted lists by prefix, and a search reads one list.
    confirmed: Vec<Vec<Fingerprint>>,
    tip_changed: Moment,
    /// What has been fetched on this tip, only to find no room in the pool.
    pub(super) roomless_bytes: u64,
}

impl Inventory {
    pub(super) fn new(seed: u64, now: Moment) -> Self {
        let hasher = KeyedHasher::new(seed);
        Self {
            recent: Recents::new(hasher.clone(), now),
            refusals: Refusals::new(hasher),
            quiet: BTreeSet::new(),
            hidden: BTreeMap::new(),
            confirmed: Vec::new(),
            tip_changed: now,
            roomless_bytes: 0,
        }
    }

    pub(super) fn handle_pool_change(&mut self, change: &Change) {
        let Change::Removed { tx, cause, .. } = change else { return };
        let fingerprint = Fingerprint::of(tx);
        if *cause != RemoveCause::Confirmed {
            self.recent.find(fingerprint).into_iter().for_each(Recent::doubt);
        } else {
            self.confirmed.resize_with(CONFIRMED_HEAPS, Vec::new);
            let heap = &mut self.confirmed[fingerprint.prefix as usize % CONFIRMED_HEAPS];
            heap.extend((heap.len() < HEAP_ENTRIES).then_some(fingerprint));
        }
        if *cause == RemoveCause::Replaced {
            self.refusals.insert_loser(tx);
        }
    }

    pub(super) fn handle_tip_change(&mut self, is_reorganization: bool, now: Moment) {
        // What confirmed is still taken to be everywhere, and an undone block need not return it.
        if is_reorganization {
            self.recent.doubt_all();
        }
        (self.tip_changed, self.roomless_bytes) = (now, 0);
        self.confirmed = Vec::new();
        self.refusals.doubt_all();
        self.refusals.age();
    }

    /// Whether a pooled transaction is left out of what neighbours are told.
    pub(super) fn is_quiet(&self, fingerprint: Fingerprint) -> bool {
        self.quiet.contains(&fingerprint) || self.hidden.contains_key(&fingerprint)
    }

    pub(super) fn has_quiet(&self) -> bool {
        !self.quiet.is_empty() || !self.hidden.is_empty()
    }

    /// Forgets what is no longer recent.
    pub(super) fn age(&mut self, now: Moment) {
        self.recent.age(now);
        self.refusals.doubt_if_due(now);
        if self.tip_age(now) >= TIP_SETTLES {
            self.confirmed = Vec::new();
        }
    }

    pub(super) fn tip_age(&self, now: Moment) -> Duration {
        now - self.tip_changed
    }

    /// Whether the tip took this from our pool, less than [`TIP_SETTLES`] ago.
    pub(super) fn has_just_confirmed(&self, (id, salt): (ShortId, Salt)) -> bool {
        let heap = self.confirmed.get(id.prefix as usize % CONFIRMED_HEAPS);
        let is_it = |it: &Fingerprint| it.prefix == id.prefix && salt.shorten(*it) == id;
        heap.is_some_and(|heap| heap.iter().any(is_it))
    }

    /// Warms the cache for looking up a message's offers, a table at a time, so that the misses overlap.
    pub(super) fn prefetch(&self, prefixes: impl Iterator<Item = u32> + Clone, pool: &Pool) {
        let mut others = Vec::with_capacity(prefixes.size_hint().0);
        self.recent.prefetch(prefixes, |prefix| others.push(prefix));
        pool.prefetch_prefixes(others.iter().copied());
    }
}

/// The pooled transaction that has this id under this salt.
pub(super) fn find_pooled((id, salt): (ShortId, Salt), pool: &Pool) -> Option<TxKey> {
    pool.with_prefix(id.prefix).find(|(_, tx)| salt.short_id(tx) == id).map(|(key, _)| key)
}
