//! A queue that serves the best first, and starves nothing.

use std::collections::BTreeMap;

/// Half of all that is spent goes to the least key, and half to the oldest entry. So whatever comes later and
/// outranks an entry, it waits for at most twice what it found here. The owner bounds the length.
#[derive(Debug)]
pub struct FairQueue<K, V = ()> {
    /// Each with the number of its arrival.
    entries: BTreeMap<K, (u64, V)>,
    by_age: BTreeMap<u64, K>,
    arrivals: u64,
    /// How much more has been spent on the best than on the oldest.
    lead: i64,
}

impl<K: Copy + Ord, V> FairQueue<K, V> {
    /// Adds an entry. A key that is waiting already keeps its age.
    pub fn insert(&mut self, key: K, value: V) {
        self.arrivals += 1;
        let arrival = self.entries.get(&key).map_or(self.arrivals, |(arrival, _)| *arrival);
        self.entries.insert(key, (arrival, value));
        self.by_age.insert(arrival, key);
    }

    /// Looks an entry up.
    pub fn get(&self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|(_, value)| value)
    }

    /// Takes an entry out of its turn.
    pub fn remove(&mut self, key: K) -> Option<V> {
        let (arrival, value) = self.entries.remove(&key)?;
        self.by_age.remove(&arrival);
        Some(value)
    }

    /// The entry whose turn it is.
    pub fn peek(&self) -> Option<(K, &V)> {
        let (key, (_, value)) = match self.lead {
            ..=0 => self.entries.first_key_value()?,
            _ => self.entries.get_key_value(self.by_age.first_key_value()?.1)?,
        };
        Some((*key, value))
    }

    /// Takes that entry. `cost` says what serving it takes, in any unit.
    pub fn pop(&mut self, cost: impl FnOnce(K, &V) -> u64) -> Option<(K, V)> {
        let (key, value) = self.peek()?;
        let cost = cost(key, value).cast_signed();
        self.lead += if self.lead > 0 { -cost } else { cost };
        Some((key, self.remove(key)?))
    }

    /// As [`pop`](Self::pop), but the best get this many turns for each of the oldest's.
    pub fn pop_mostly_best(&mut self, turns: u64) -> Option<(K, V)> {
        let cost = if self.lead > 0 { turns } else { 1 };
        self.pop(|_, _| cost)
    }

    /// Takes the entry with the greatest key, to make room.
    pub fn pop_worst(&mut self) -> Option<V> {
        self.remove(*self.entries.last_key_value()?.0)
    }

    /// All that wait, best first.
    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.entries.iter().map(|(key, (_, value))| (*key, value))
    }

    /// How many wait.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether none does.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

impl<R: Copy + Ord, V> FairQueue<(R, u64), V> {
    /// Adds a value that has no key of its own, behind the others of its rank.
    pub fn push(&mut self, rank: R, value: V) {
        self.insert((rank, self.arrivals), value);
    }
}

impl<K, V> Default for FairQueue<K, V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), by_age: BTreeMap::new(), arrivals: 0, lead: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_of_better_entries_takes_only_half_of_the_turns() {
        let mut queue = FairQueue::default();
        "abc".chars().for_each(|name| queue.push(9, name));
        let served = (0..6).filter_map(|_| {
            (0..2).for_each(|_| queue.push(0, '!'));
            queue.pop(|_, _| 1).map(|(_, name)| name)
        });
        assert_eq!(String::from_iter(served), "!a!b!c");
        queue.push(5, 'd');
        assert_eq!((queue.pop_worst(), queue.len()), (Some('d'), 9));
    }
}
