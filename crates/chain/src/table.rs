//! Hash tables that start empty and grow to millions of entries without a long pause.
//!
//! One table that doubles at a million entries stops its thread for a tenth of a second. These
//! begin as one small table, split once into many shards, and from then on double a shard at a time.

use std::hash::Hash;

use hashbrown::HashTable;

use crate::hashing::KeyedHasher;

/// How many entries the first table holds before it splits.
const SPLIT_LEN: usize = 3_584;
/// A power of two. A million entries make shards of about 4,000.
const SHARDS: usize = 256;

/// A sharded table whose caller supplies hashes and equality, so that an entry can be a small
/// handle to a key that is stored elsewhere.
///
/// All 64 bits of a hash must be well mixed, as [`KeyedHasher`]'s are. Iteration order depends only
/// on the hashes and on the calls made.
#[derive(Clone, Debug)]
pub struct ShardedTable<T> {
    /// One shard, or `SHARDS` of them.
    shards: Vec<HashTable<T>>,
    len: usize,
}

impl<T> ShardedTable<T> {
    /// An empty table.
    pub fn new() -> Self {
        Self { shards: vec![HashTable::new()], len: 0 }
    }

    /// The entry with this hash that `is_match` accepts.
    #[inline]
    pub fn find(&self, hash: u64, is_match: impl FnMut(&T) -> bool) -> Option<&T> {
        self.shards[self.shard_of(hash)].find(hash, is_match)
    }

    /// As [`find`](Self::find). The caller must not change what the entry hashes to.
    #[inline]
    pub fn find_mut(&mut self, hash: u64, is_match: impl FnMut(&T) -> bool) -> Option<&mut T> {
        let shard = self.shard_of(hash);
        self.shards[shard].find_mut(hash, is_match)
    }

    /// Every entry with this hash, and perhaps a few others.
    #[inline]
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = &T> {
        self.shards[self.shard_of(hash)].iter_hash(hash)
    }

    /// Adds an entry without looking for an equal one. `rehash` gives the hash of any entry.
    #[inline]
    pub fn insert_unique(&mut self, hash: u64, entry: T, rehash: impl Fn(&T) -> u64) -> &mut T {
        if self.len == SPLIT_LEN && self.shards.len() == 1 {
            self.split(&rehash);
        }
        self.len += 1;
        let shard = self.shard_of(hash);
        self.shards[shard].insert_unique(hash, entry, rehash).into_mut()
    }

    /// Removes and returns the entry with this hash that `is_match` accepts.
    #[inline]
    pub fn remove(&mut self, hash: u64, is_match: impl FnMut(&T) -> bool) -> Option<T> {
        let shard = self.shard_of(hash);
        let (entry, _) = self.shards[shard].find_entry(hash, is_match).ok()?.remove();
        self.len -= 1;
        Some(entry)
    }

    /// Removes the entries that `keep` refuses.
    pub fn retain(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        self.shards.iter_mut().for_each(|shard| shard.retain(&mut keep));
        self.len = self.shards.iter().map(HashTable::len).sum();
    }

    /// Removes every entry and frees the memory.
    pub fn clear(&mut self) {
        *self = Self::new();
    }

    /// Every entry.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.shards.iter().flatten()
    }

    /// The number of entries.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The heap memory of the table itself.
    pub fn allocated_bytes(&self) -> usize {
        let shards = self.shards.iter();
        shards.map(|shard| size_of_val(shard) + shard.allocation_size()).sum()
    }

    /// Uses the middle of the hash: a shard takes its bucket from the bottom and its tag from the top.
    #[inline]
    fn shard_of(&self, hash: u64) -> usize {
        (hash >> 32) as usize & (self.shards.len() - 1)
    }

    #[cold]
    fn split(&mut self, rehash: &impl Fn(&T) -> u64) {
        let entries = std::mem::take(&mut self.shards[0]);
        self.shards.resize_with(SHARDS, HashTable::new);
        for entry in entries {
            let hash = rehash(&entry);
            let shard = self.shard_of(hash);
            self.shards[shard].insert_unique(hash, entry, rehash);
        }
    }
}

impl<T> Default for ShardedTable<T> {
    fn default() -> Self {
        Self::new()
    }
}

/// A map on a [`ShardedTable`], safe for keys that peers choose.
#[derive(Clone, Debug)]
pub struct ShardedMap<K, V> {
    hasher: KeyedHasher,
    table: ShardedTable<(K, V)>,
}

impl<K: Hash + Eq, V> ShardedMap<K, V> {
    /// An empty map whose hash is keyed by `seed`.
    pub fn new(seed: u64) -> Self {
        Self { hasher: KeyedHasher::new(seed), table: ShardedTable::new() }
    }

    /// The value of `key`.
    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.table.find(self.hasher.hash(key), |(other, _)| other == key).map(|(_, value)| value)
    }

    /// The value of `key`, to change.
    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let entry = self.table.find_mut(self.hasher.hash(key), |(other, _)| other == key);
        entry.map(|(_, value)| value)
    }

    /// Whether `key` has a value.
    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Sets the value of `key`, and returns the one it had.
    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let hash = self.hasher.hash(&key);
        if let Some((_, old)) = self.table.find_mut(hash, |(other, _)| *other == key) {
            return Some(std::mem::replace(old, value));
        }
        self.table.insert_unique(hash, (key, value), |(key, _)| self.hasher.hash(key));
        None
    }

    /// The value of `key`, which `make` supplies if there was none.
    #[inline]
    pub fn get_or_insert_with(&mut self, key: K, make: impl FnOnce() -> V) -> &mut V {
        let hash = self.hasher.hash(&key);
        let is_match = |(other, _): &(K, V)| *other == key;
        if self.table.find(hash, is_match).is_some() {
            return &mut self.table.find_mut(hash, is_match).expect("it was just found").1;
        }
        &mut self.table.insert_unique(hash, (key, make()), |(key, _)| self.hasher.hash(key)).1
    }

    /// Removes `key`, and returns the value it had.
    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.table.remove(self.hasher.hash(key), |(other, _)| other == key).map(|(_, value)| value)
    }

    /// Removes the entries that `keep` refuses.
    pub fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        self.table.retain(|(key, value)| keep(key, value));
    }

    /// Removes every entry and frees the memory.
    pub fn clear(&mut self) {
        self.table.clear();
    }

    /// Every key and value.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.table.iter().map(|(key, value)| (key, value))
    }

    /// The number of entries.
    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    /// The heap memory of the map itself.
    pub fn allocated_bytes(&self) -> usize {
        self.table.allocated_bytes()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_map_agrees_with_a_btree_across_the_split() {
        let (mut map, mut model) = (ShardedMap::new(1), BTreeMap::new());
        let random = KeyedHasher::new(2);
        for step in 0..100_000u64 {
            let draw = random.hash(&step);
            let key = (draw >> 8) % 20_000;
            match draw % 4 {
                0 => assert_eq!(map.insert(key, step), model.insert(key, step)),
                1 => assert_eq!(map.get_or_insert_with(key, || 7), model.entry(key).or_insert(7)),
                2 => assert_eq!(map.remove(&key), model.remove(&key)),
                _ => assert_eq!(map.get(&key), model.get(&key)),
            }
            assert_eq!(map.len(), model.len());
        }
        assert_eq!(map.table.shards.len(), SHARDS);
        map.retain(|key, _| key % 3 == 0);
        model.retain(|key, _| key % 3 == 0);
        assert_eq!(map.len(), model.len());
        assert_eq!(
            map.iter().map(|(key, value)| (*key, *value)).collect::<BTreeMap<_, _>>(),
            model
        );
    }

    #[test]
    fn an_empty_map_costs_almost_nothing() {
        assert!(ShardedMap::<u64, u64>::new(0).allocated_bytes() <= 64);
    }
}
