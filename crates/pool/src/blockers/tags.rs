//! Finds small values by txid or outpoint, at four bytes for each key.

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::table::ShardedTable;

use super::Subject;

/// A multimap that keeps only a 32-bit tag of each key.
///
/// A lookup never misses a value. With five million entries, about one lookup in a thousand also
/// yields a false match. So callers check what they find, or do something that is harmless to
/// repeat.
#[derive(Debug)]
pub struct TagIndex<V> {
    hasher: KeyedHasher,
    table: ShardedTable<(Tag, V)>,
}

/// Stands for a key in one [`TagIndex`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(u32);

impl<V: Copy + Eq> TagIndex<V> {
    /// An empty index. `seed` must be unknown to peers.
    pub fn new(seed: u64) -> Self {
        Self { hasher: KeyedHasher::new(seed), table: ShardedTable::new() }
    }

    /// The distinct tags of `subjects`.
    pub fn tags(&self, subjects: impl Iterator<Item = Subject>) -> Vec<Tag> {
        let mut tags: Vec<Tag> = subjects.map(|subject| self.tag(subject)).collect();
        tags.sort_unstable();
        tags.dedup();
        tags
    }

    /// Files `value` under each of `tags`.
    pub fn insert(&mut self, tags: &[Tag], value: V) {
        for tag in tags {
            self.table.insert_unique(tag.spread(), (*tag, value), |(tag, _)| tag.spread());
        }
    }

    /// Undoes one [`insert`](Self::insert).
    pub fn remove(&mut self, tags: &[Tag], value: V) {
        for tag in tags {
            let removed = self.table.remove(tag.spread(), |entry| *entry == (*tag, value));
            debug_assert!(removed.is_some(), "nothing was filed under {tag:?}");
        }
    }

    /// The values that are filed under `subject`, and now and then another.
    pub fn find(&self, subject: Subject) -> impl Iterator<Item = V> + use<'_, V> {
        let tag = self.tag(subject);
        self.table.candidates(tag.spread()).filter(move |entry| entry.0 == tag).map(|entry| entry.1)
    }

    /// Whether nothing is filed.
    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    fn tag(&self, subject: Subject) -> Tag {
        Tag(self.hasher.hash(&subject) as u32)
    }
}

impl Tag {
    /// The table reads the bottom, the middle and the top of a hash.
    fn spread(self) -> u64 {
        u64::from(self.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}
