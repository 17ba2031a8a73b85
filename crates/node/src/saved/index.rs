//! Finds records by txid or outpoint, at eight bytes an entry.

use std::hash::Hash;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::table::ShardedTable;

use super::shelf::Slot;

/// A multimap that keeps only a 32-bit tag of each key.
///
/// A lookup never misses a slot, but with five million entries about one in a thousand yields a
/// stranger, and a slot may come twice. Callers check, or do something that is harmless to repeat.
#[derive(Debug)]
pub(super) struct Index {
    hasher: KeyedHasher,
    table: ShardedTable<(Tag, Slot)>,
}

impl Index {
    pub(super) fn new(seed: u64) -> Self {
        Self { hasher: KeyedHasher::new(seed), table: ShardedTable::new() }
    }

    pub(super) fn tag(&self, key: &impl Hash) -> Tag {
        Tag(self.hasher.hash(key) as u32)
    }

    pub(super) fn insert(&mut self, tag: Tag, slot: Slot) {
        self.table.insert_unique(tag.spread(), (tag, slot), |(tag, _)| tag.spread());
    }

    /// Undoes one [`insert`](Self::insert).
    pub(super) fn remove(&mut self, tag: Tag, slot: Slot) {
        let removed = self.table.remove(tag.spread(), |entry| *entry == (tag, slot));
        debug_assert!(removed.is_some(), "{slot:?} was never indexed under {tag:?}");
    }

    pub(super) fn find<K: Hash>(&self, key: &K) -> impl Iterator<Item = Slot> + use<'_, K> {
        let tag = self.tag(key);
        self.table.candidates(tag.spread()).filter(move |entry| entry.0 == tag).map(|entry| entry.1)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.table.is_empty()
    }
}

/// Stands for a key in one [`Index`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tag(u32);

impl Tag {
    /// The table reads the bottom, the middle and the top of a hash.
    fn spread(self) -> u64 {
        u64::from(self.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}
