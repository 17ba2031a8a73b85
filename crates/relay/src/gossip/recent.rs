//! The transactions that are still spreading, and who is known to have them.
//!
//! Half of a node's neighbours offer it each transaction, all within a second, so this is the table
//! that is searched most. Entries lie in their order of arrival behind a small index, which keeps
//! that second's worth on a few dozen pages. In one hash table they were spread over a thousand.

use std::hint::black_box;
use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use hashbrown::HashTable;

use super::id::{Fingerprint, Salt, ShortId};
use super::slots::SlotSet;
use crate::Moment;

/// A transaction counts as recent for one to two of these spans, which is longer than it takes to
/// cross the network.
const SPAN: Duration = Duration::from_secs(4);
/// The entries in one generation. This bounds memory under a flood.
const GENERATION_ENTRIES: usize = 100_000;

/// A transaction that is still spreading.
#[derive(Clone, Copy)]
pub(super) struct Recent {
    pub(super) fingerprint: Fingerprint,
    /// The neighbours that have it, or that we have told about it.
    pub(super) known: SlotSet,
    /// Of those, the ones that have only been told of a descendant, and the prefix of that.
    pub(super) rides_to: SlotSet,
    pub(super) rides_with: u32,
    /// It has been here before, so neighbours may remember refusing it.
    pub(super) again: bool,
    /// We have passed it on along the express path.
    pub(super) is_expressed: bool,
    /// It has been replaced or evicted.
    pub(super) is_displaced: bool,
}

pub(super) struct Recents {
    hasher: KeyedHasher,
    /// The newer, then the older.
    generations: [Generation; 2],
    since: Moment,
}

#[derive(Default)]
struct Generation {
    entries: Vec<Recent>,
    /// By prefix.
    positions: HashTable<u32>,
}

impl Recents {
    pub(super) fn new(hasher: KeyedHasher, now: Moment) -> Self {
        Self { hasher, generations: Default::default(), since: now }
    }

    pub(super) fn find(&mut self, fingerprint: Fingerprint) -> Option<&mut Recent> {
        let (age, position) = self.locate(fingerprint.prefix, |other| other == fingerprint)?;
        Some(&mut self.generations[age].entries[position])
    }

    pub(super) fn find_offered(&mut self, id: ShortId, salt: Salt) -> Option<&mut Recent> {
        let (age, position) = self.locate(id.prefix, |other| salt.shorten(other) == id)?;
        Some(&mut self.generations[age].entries[position])
    }

    /// Whether something with this prefix has been named to some neighbour only through a descendant.
    pub(super) fn has_rider(&self, prefix: u32) -> bool {
        let found = self.locate(prefix, |other| other.prefix == prefix);
        found.is_some_and(|(age, at)| !self.generations[age].entries[at].rides_to.is_empty())
    }

    /// Makes a transaction recent, if it is not.
    pub(super) fn touch(&mut self, fingerprint: Fingerprint) -> &mut Recent {
        let found = self.locate(fingerprint.prefix, |other| other == fingerprint);
        let (age, position) = found.unwrap_or_else(|| (0, self.insert(fingerprint)));
        &mut self.generations[age].entries[position]
    }

    /// Brings what is known under these prefixes into the cache. Returns those that are not recent.
    pub(super) fn prefetch(&self, prefixes: impl Iterator<Item = u32>) -> Vec<u32> {
        let mut lacking: Vec<u32> = prefixes.collect();
        let mut guesses: Vec<&Recent> = Vec::with_capacity(lacking.len());
        for Generation { entries, positions } in &self.generations {
            lacking.retain(|prefix| {
                let guess = positions.find(self.hasher.hash(prefix), |_| true);
                guesses.extend(guess.map(|position| &entries[*position as usize]));
                guess.is_none()
            });
        }
        black_box(guesses.iter().fold(0, |sum, it| sum ^ it.fingerprint.prefix ^ it.known.len()));
        lacking
    }

    /// Forgets the older generation, when it is time.
    pub(super) fn age(&mut self, now: Moment) {
        let len = self.generations[0].entries.len();
        if now - self.since >= SPAN || len >= GENERATION_ENTRIES {
            self.generations.swap(0, 1);
            let Generation { entries, positions } = &mut self.generations[0];
            entries.clear();
            entries.shrink_to(2 * len);
            *positions = HashTable::with_capacity(len);
            self.since = now;
        }
    }

    fn locate(&self, prefix: u32, is_it: impl Fn(Fingerprint) -> bool) -> Option<(usize, usize)> {
        let hash = self.hasher.hash(&prefix);
        self.generations.iter().enumerate().find_map(|(age, Generation { entries, positions })| {
            let position = positions.find(hash, |at| is_it(entries[*at as usize].fingerprint))?;
            Some((age, *position as usize))
        })
    }

    fn insert(&mut self, fingerprint: Fingerprint) -> usize {
        let Generation { entries, positions } = &mut self.generations[0];
        let (position, known) = (entries.len(), SlotSet::default());
        entries.push(Recent {
            fingerprint,
            known,
            rides_to: known,
            rides_with: 0,
            again: false,
            is_expressed: false,
            is_displaced: false,
        });
        let hash_at = |at: &u32| self.hasher.hash(&entries[*at as usize].fingerprint.prefix);
        positions.insert_unique(hash_at(&(position as u32)), position as u32, hash_at);
        position
    }
}
