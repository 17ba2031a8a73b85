//! A map that forgets what has not been written for longest.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};

use crate::hashing::KeyedHasher;

/// Keeps at least the `N` entries that were written last, and at most twice as many.
///
/// The system chooses the key of its hash. It cannot be iterated, so that changes no result.
#[derive(Debug)]
pub struct Generations<K, V, const N: usize> {
    newer: HashMap<K, V, KeyedHasher>,
    older: HashMap<K, V, KeyedHasher>,
}

impl<K: Hash + Eq, V, const N: usize> Generations<K, V, N> {
    /// Looks an entry up, which does not keep it for longer.
    pub fn get(&self, key: &K) -> Option<&V> {
        self.newer.get(key).or_else(|| self.older.get(key))
    }

    /// The same, to change it.
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.newer.get_mut(key).or_else(|| self.older.get_mut(key))
    }

    /// Writes an entry as the newest.
    pub fn insert(&mut self, key: K, value: V) {
        self.newer.insert(key, value);
        if self.newer.len() >= N {
            self.age();
        }
    }

    /// Forgets the older generation now, for an owner that also goes by time or by size.
    pub fn age(&mut self) {
        let empty = HashMap::with_hasher(self.newer.hasher().clone());
        self.older = std::mem::replace(&mut self.newer, empty);
    }

    /// Takes an entry out.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let older = self.older.remove(key);
        self.newer.remove(key).or(older)
    }
}

impl<K, V, const N: usize> Default for Generations<K, V, N> {
    fn default() -> Self {
        let hasher = KeyedHasher::new(RandomState::new().hash_one(()));
        Self { newer: HashMap::with_hasher(hasher.clone()), older: HashMap::with_hasher(hasher) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_stays_for_as_long_as_it_is_written() {
        let mut map = Generations::<u32, u32, 4>::default();
        for key in 1..100 {
            map.insert(0, key);
            map.insert(key, key);
        }
        assert_eq!([0, 1, 99].map(|key| map.get(&key).copied()), [Some(99), None, Some(99)]);
        assert!(map.newer.len() + map.older.len() <= 8);
        assert_eq!((map.remove(&0), map.remove(&0)), (Some(99), None));
    }
}
