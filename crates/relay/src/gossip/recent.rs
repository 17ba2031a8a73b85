//! The transactions that are still spreading, and who is known to have them.
//!
//! Half of a node's neighbours offer it each transaction, all within a second, so this is the table
//! that is searched most. Entries lie in their order of arrival behind a small index, which keeps
//! that second's worth on a few dozen pages. In one hash table they were spread over a thousand.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use ferro_wire::gossip::{Magnitude, Salt, ShortId};
use ferro_wire::{Fingerprint, Moment};

use super::prefix_map::PrefixMap;
use super::slots::{PeerSlot, PeerSlotSet};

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
    pub(super) known: PeerSlotSet,
    /// Those of `known` that have only been offered a descendant, with that descendant's prefix.
    /// They get this transaction when they fetch that one.
    pub(super) rides_to: PeerSlotSet,
    pub(super) rides_with: u32,
    /// Its [rank](super::ranking::rank) here, or zero if it has not been ranked.
    pub(super) rank: Magnitude,
    /// It has been here before, so neighbours may remember refusing it.
    pub(super) again: bool,
    /// It may have left the pool unconfirmed, so only the pool can say whether we have it.
    pub(super) is_displaced: bool,
}

impl Recent {
    /// Forgets who has it. Whatever took it from our pool may have taken it from theirs.
    pub(super) fn doubt(&mut self) {
        (self.is_displaced, self.known) = (true, PeerSlotSet::default());
    }
}

pub(super) struct Recents {
    /// The newer, then the older.
    generations: [PrefixMap<Recent>; 2],
    /// For each of them, who has had which entry without credit. That is rare, so it is kept apart.
    free_copies: [BTreeMap<usize, PeerSlotSet>; 2],
    since: Moment,
}

impl Recents {
    pub(super) fn new(hasher: KeyedHasher, now: Moment) -> Self {
        let generations = [hasher.clone(), hasher].map(PrefixMap::new);
        Self { generations, free_copies: Default::default(), since: now }
    }

    pub(super) fn find(&mut self, fingerprint: Fingerprint) -> Option<&mut Recent> {
        let (age, position) = self.locate(fingerprint.prefix, |other| other == fingerprint)?;
        Some(self.generations[age].at_mut(position))
    }

    pub(super) fn find_offered(&mut self, id: ShortId, salt: Salt) -> Option<&mut Recent> {
        let (age, position) = self.locate(id.prefix, |other| salt.shorten(other) == id)?;
        Some(self.generations[age].at_mut(position))
    }

    /// Whether a neighbour asks for something that it has lately been told of. That is true only once.
    pub(super) fn take_free_copy(&mut self, id: ShortId, salt: Salt, slot: PeerSlot) -> bool {
        self.locate(id.prefix, |other| salt.shorten(other) == id).is_some_and(|(age, position)| {
            let takers = self.free_copies[age].entry(position).or_default();
            let is_due = self.generations[age].at(position).known.without(*takers).contains(slot);
            takers.insert(slot);
            is_due
        })
    }

    /// Whether something with this prefix has been named to some neighbour only through a descendant.
    pub(super) fn has_rider(&self, prefix: u32) -> bool {
        let found = self.locate(prefix, |_| true);
        found.is_some_and(|(age, at)| !self.generations[age].at(at).rides_to.is_empty())
    }

    /// Makes a transaction recent, if it is not.
    pub(super) fn touch(&mut self, fingerprint: Fingerprint) -> &mut Recent {
        let found = self.locate(fingerprint.prefix, |other| other == fingerprint);
        let (age, position) = found.unwrap_or_else(|| (0, self.insert(fingerprint)));
        self.generations[age].at_mut(position)
    }

    /// Brings what is known under these prefixes into the cache, and reports those that are not recent.
    pub(super) fn prefetch(
        &self,
        prefixes: impl Iterator<Item = u32> + Clone,
        lacking: impl FnMut(u32),
    ) {
        let [newer, older] = &self.generations;
        for prefix in prefixes.clone() {
            newer.prefetch_cell(prefix);
            older.prefetch_cell(prefix);
        }
        prefixes
            .filter(|it| !newer.prefetch_value(*it) && !older.prefetch_value(*it))
            .for_each(lacking);
    }

    pub(super) fn doubt_all(&mut self) {
        for generation in &mut self.generations {
            (0..generation.len()).for_each(|position| generation.at_mut(position).doubt());
        }
    }

    /// Forgets the older generation, when it is time.
    pub(super) fn age(&mut self, now: Moment) {
        let len = self.generations[0].len();
        if now - self.since >= SPAN || len >= GENERATION_ENTRIES {
            self.generations.swap(0, 1);
            self.generations[0].clear(len);
            self.free_copies[1] = std::mem::take(&mut self.free_copies[0]);
            self.since = now;
        }
    }

    fn locate(&self, prefix: u32, is_it: impl Fn(Fingerprint) -> bool) -> Option<(usize, usize)> {
        let position =
            |age: usize| self.generations[age].position(prefix, |it| is_it(it.fingerprint));
        (0..2).find_map(|age| Some((age, position(age)?)))
    }

    fn insert(&mut self, fingerprint: Fingerprint) -> usize {
        let known = PeerSlotSet::default();
        let recent = Recent {
            fingerprint,
            known,
            rides_to: known,
            rides_with: 0,
            rank: Magnitude(0),
            again: false,
            is_displaced: false,
        };
        self.generations[0].insert(fingerprint.prefix, recent)
    }
}
