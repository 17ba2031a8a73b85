//! Who must be woken when a transaction enters or leaves the pool. It is built for waiters that an
//! attacker can create.
//!
//! A stranger can have any number of packages wait for one transaction, and then move it. So a change
//! only marks its key, and the owner takes the waiters a few at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

/// Waiters, each filed under a few keyed hashes. `E` says what happened to a key.
#[derive(Debug)]
pub struct Waiters<W, E> {
    /// `None` is never stored. It is where the range of a key starts.
    by_key: BTreeSet<(u64, Option<W>)>,
    marked: BTreeMap<u64, E>,
}

impl<W: Copy + Ord, E: Copy> Waiters<W, E> {
    /// Files a waiter under each key.
    pub fn insert(&mut self, waiter: W, keys: &[u64]) {
        for key in keys {
            self.by_key.insert((*key, Some(waiter)));
        }
    }

    /// Undoes that.
    pub fn remove(&mut self, waiter: W, keys: &[u64]) {
        for key in keys {
            self.by_key.remove(&(*key, Some(waiter)));
        }
    }

    /// How many filings there are.
    pub fn len(&self) -> usize {
        self.by_key.len()
    }

    /// Whether nobody waits.
    pub fn is_empty(&self) -> bool {
        self.by_key.is_empty()
    }

    /// Notes that something happened to a key, and says whether anyone waits for it. Of several events, the
    /// first is kept.
    pub fn mark(&mut self, key: u64, event: E) -> bool {
        let is_awaited = self.first(key).is_some();
        if is_awaited {
            self.marked.entry(key).or_insert(event);
        }
        is_awaited
    }

    /// Whether some waiters are yet to be woken.
    pub fn is_marked(&self) -> bool {
        !self.marked.is_empty()
    }

    /// Takes a waiter off a key that has been marked. Its other keys stay.
    pub fn next_woken(&mut self) -> Option<(W, E)> {
        loop {
            let (&key, &event) = self.marked.first_key_value()?;
            let waiter = self.first(key);
            self.by_key.remove(&(key, waiter));
            if self.first(key).is_none() {
                self.marked.remove(&key);
            }
            if let Some(waiter) = waiter {
                return Some((waiter, event));
            }
        }
    }

    /// The filing that follows `last`, or else the first, with its key.
    pub fn next_after(&self, last: Option<(u64, W)>) -> Option<(u64, W)> {
        let start =
            last.map_or(Bound::Unbounded, |(key, waiter)| Bound::Excluded((key, Some(waiter))));
        let &(key, waiter) = self.by_key.range((start, Bound::Unbounded)).next()?;
        Some((key, waiter?))
    }

    fn first(&self, key: u64) -> Option<W> {
        self.by_key.range((key, None)..).next().filter(|entry| entry.0 == key)?.1
    }
}

impl<W, E> Default for Waiters<W, E> {
    fn default() -> Self {
        Self { by_key: BTreeSet::new(), marked: BTreeMap::new() }
    }
}
