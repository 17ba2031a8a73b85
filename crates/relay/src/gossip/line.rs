//! Transactions that wait to be offered, in the order of their [ranks](super::ranking).
//!
//! A third of the bytes go to the oldest instead. So whatever comes later and outranks a transaction, it
//! waits for at most three times the bytes that it found here.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ferro_pool::TxKey;
use ferro_wire::gossip::Magnitude;

pub(super) struct Line<T> {
    entries: BTreeMap<TxKey, (Place, T)>,
    by_rank: BTreeSet<(Place, TxKey)>,
    by_age: BTreeMap<u64, TxKey>,
    /// How far the oldest are behind their third.
    owed_to_oldest: i64,
    arrivals: u64,
}

/// A rank, and the order of arrival.
type Place = (Reverse<Magnitude>, u64);

impl<T> Line<T> {
    /// Adds a transaction. One that is waiting already keeps its age.
    pub(super) fn insert(&mut self, key: TxKey, rank: Magnitude, value: T) {
        let earlier = self.entries.get(&key).map(|((_, arrival), _)| *arrival);
        self.remove(key);
        self.arrivals += 1;
        let place = (Reverse(rank), earlier.unwrap_or(self.arrivals));
        self.entries.insert(key, (place, value));
        self.by_rank.insert((place, key));
        self.by_age.insert(place.1, key);
    }

    pub(super) fn get(&self, key: TxKey) -> Option<(Magnitude, &T)> {
        self.entries.get(&key).map(|((rank, _), value)| (rank.0, value))
    }

    pub(super) fn remove(&mut self, key: TxKey) -> Option<(Magnitude, T)> {
        let (place, value) = self.entries.remove(&key)?;
        self.by_rank.remove(&(place, key));
        self.by_age.remove(&place.1);
        Some((place.0.0, value))
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(TxKey) -> bool) {
        let gone: Vec<TxKey> = self.entries.keys().copied().filter(|key| !is_kept(*key)).collect();
        gone.into_iter().for_each(|key| drop(self.remove(key)));
    }

    pub(super) fn best(&self) -> Option<TxKey> {
        self.by_rank.first().map(|(_, key)| *key)
    }

    pub(super) fn worst(&self) -> Option<TxKey> {
        self.by_rank.last().map(|(_, key)| *key)
    }

    /// Whose turn it is, and whether that is for its age.
    pub(super) fn next(&self) -> Option<(TxKey, bool)> {
        let is_oldest = self.owed_to_oldest > 0;
        let key = if is_oldest { self.by_age.values().next().copied() } else { self.best() };
        Some((key?, is_oldest))
    }

    /// Counts what a turn has taken.
    pub(super) fn note_turn(&mut self, bytes: u64, is_oldest: bool) {
        self.owed_to_oldest += bytes.cast_signed() * if is_oldest { -2 } else { 1 };
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        let (entries, by_rank, by_age) = Default::default();
        Self { entries, by_rank, by_age, owed_to_oldest: 0, arrivals: 0 }
    }
}
