//! What this node holds, has lately accepted, and has refused, all found by prefix.

use std::sync::Arc;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::table::ShardedTable;
use ferro_pool::{Pool, TxKey};
use hashbrown::HashTable;

use super::fetching::Source;
use super::id::Fingerprint;
use super::neighbour::Slot;
use super::parking::Obstacles;
use super::recent::Recents;
use super::ties::Roster;
use super::{Salt, ShortId};
use crate::Moment;

/// The refusals in one generation. This bounds memory under a flood.
const GENERATION_ENTRIES: usize = 100_000;
/// More than the largest block confirms.
const CONFIRMED_ENTRIES: usize = 1 << 18;
/// Refusals remembered for one prefix. Without it, thousands of witnesses for a victim's txid
/// would cover the tag of the real one.
const REFUSALS_PER_PREFIX: usize = 2;

/// Why an offer of a transaction is ignored.
#[derive(Clone, Copy)]
pub(super) enum Grounds {
    /// It was replaced here, perhaps by something that has gone since.
    Replaced,
    /// The pool refused it, with these in its way.
    Judged(Obstacles),
}

pub(super) struct Inventory {
    hasher: KeyedHasher,
    pooled: ShardedTable<(u32, TxKey)>,
    pub(super) recent: Recents,
    /// Refused or displaced since the last block, then before it.
    refused: [HashTable<(Fingerprint, Grounds)>; 2],
    pub(super) confirmed: Confirmed,
    /// What our side of a tie has confirmed, which the other side holds in its pools.
    pub(super) contested: Option<Arc<Roster>>,
}

/// What has just left the pool for a block. A neighbour that lacks the block may offer it again,
/// and a page of a sweep may have crossed the block. That is rare and a block is large, so the list
/// is only sorted when it is first searched.
#[derive(Default)]
pub(super) struct Confirmed {
    fingerprints: Vec<Fingerprint>,
    is_sorted: bool,
}

impl Confirmed {
    pub(super) fn insert(&mut self, fingerprint: Fingerprint) {
        if self.fingerprints.len() < CONFIRMED_ENTRIES {
            self.fingerprints.push(fingerprint);
            self.is_sorted = false;
        }
    }

    fn contains(&mut self, id: ShortId, salt: Salt) -> bool {
        if !std::mem::replace(&mut self.is_sorted, true) {
            self.fingerprints.sort_unstable_by_key(|fingerprint| fingerprint.prefix);
        }
        let first = self.fingerprints.partition_point(|other| other.prefix < id.prefix);
        let mut twins = self.fingerprints[first..].iter().take_while(|it| it.prefix == id.prefix);
        twins.any(|twin| salt.shorten(*twin) == id)
    }
}

impl Inventory {
    pub(super) fn new(seed: u64, now: Moment) -> Self {
        let hasher = KeyedHasher::new(seed);
        Self {
            pooled: ShardedTable::new(),
            recent: Recents::new(hasher.clone(), now),
            hasher,
            refused: Default::default(),
            confirmed: Confirmed::default(),
            contested: None,
        }
    }

    /// Whether a neighbour's offer is of nothing new. If it is of a recent transaction, this also
    /// notes that the neighbour has it. An offer made `again` is settled only by the pool or a new block.
    pub(super) fn settles(
        &mut self,
        (id, salt): (ShortId, Salt),
        slot: Slot,
        source: Source,
        pool: &Pool,
    ) -> bool {
        let again = source == Source::Again;
        if let Some(recent) = self.recent.find_offered(id, salt) {
            recent.known.insert(slot);
            if !again {
                return true;
            }
        }
        let hash = self.hasher.hash(&id.prefix);
        let refusals = self.refused.iter().filter(|_| !again);
        let mut grounds =
            refusals.filter_map(|table| table.find(hash, |it| salt.shorten(it.0) == id));
        self.find_pooled(id, salt, pool).is_some()
            || grounds.any(|(_, grounds)| source == Source::Fresh || self.still_stand(*grounds))
            || source != Source::Fresh && self.confirmed.contains(id, salt)
            || self.contested.as_ref().is_some_and(|roster| roster.contains(id, salt))
    }

    /// Whether to go on ignoring what a sweep shows that a neighbour still holds. Otherwise a pin
    /// that only we had seen would keep its victim out long after it was withdrawn.
    fn still_stand(&self, grounds: Grounds) -> bool {
        let is_pooled =
            |prefix| self.pooled.find(self.hasher.hash(&prefix), |it| it.0 == prefix).is_some();
        matches!(grounds, Grounds::Judged(obstacles) if obstacles.iter().all(is_pooled))
    }

    pub(super) fn find_pooled(&self, id: ShortId, salt: Salt, pool: &Pool) -> Option<TxKey> {
        let is_it = |&(prefix, key): &(u32, TxKey)| {
            prefix == id.prefix && pool.tx(key).is_some_and(|tx| salt.short_id(tx) == id)
        };
        self.pooled.find(self.hasher.hash(&id.prefix), is_it).map(|&(_, key)| key)
    }

    pub(super) fn insert_pooled(&mut self, prefix: u32, key: TxKey) {
        let hasher = &self.hasher;
        self.pooled.insert_unique(hasher.hash(&prefix), (prefix, key), |e| hasher.hash(&e.0));
    }

    pub(super) fn remove_pooled(&mut self, prefix: u32, key: TxKey) {
        self.pooled.remove(self.hasher.hash(&prefix), |entry| entry.1 == key);
    }

    /// Warms the cache for settling a message's offers, a table at a time, so that the misses overlap.
    pub(super) fn prefetch(&self, prefixes: impl Iterator<Item = u32>) {
        self.prefetch_pooled(self.recent.prefetch(prefixes).into_iter());
    }

    /// Warms the cache for adding, finding or removing pooled transactions with these prefixes.
    pub(super) fn prefetch_pooled(&self, prefixes: impl Iterator<Item = u32>) {
        self.pooled.prefetch(prefixes.map(|prefix| self.hasher.hash(&prefix)), |it| it.0);
    }

    /// Remembers, for a block or two, that fetching this exact transaction is pointless.
    pub(super) fn refuse(&mut self, fingerprint: Fingerprint, grounds: Grounds) {
        if self.refused[0].len() >= GENERATION_ENTRIES {
            self.age_refusals();
        }
        let (hasher, table) = (&self.hasher, &mut self.refused[0]);
        let hash = hasher.hash(&fingerprint.prefix);
        let twins = table.iter_hash(hash).filter(|it| it.0.prefix == fingerprint.prefix).count();
        if let Some(known) = table.find_mut(hash, |it| it.0 == fingerprint) {
            known.1 = grounds;
        } else if twins < REFUSALS_PER_PREFIX {
            table.insert_unique(hash, (fingerprint, grounds), |it| hasher.hash(&it.0.prefix));
        }
    }

    pub(super) fn was_refused(&self, fingerprint: Fingerprint) -> bool {
        let hash = self.hasher.hash(&fingerprint.prefix);
        self.refused.iter().any(|table| table.find(hash, |it| it.0 == fingerprint).is_some())
    }

    /// Forgets the older refusals.
    pub(super) fn age_refusals(&mut self) {
        self.refused[1] = std::mem::take(&mut self.refused[0]);
    }
}
