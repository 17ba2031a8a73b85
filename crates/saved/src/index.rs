//! Finds records by txid or by coin, at about eleven bytes for each.

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::prefetch;
use ferro_pool::OrderedTable;
use ferro_pool::blockers::Subject;
use smallvec::SmallVec;

use super::cramped::Room;

/// The half of a word that holds the number of a slot. The other is a keyed hash of a subject.
const SLOT_BITS: u64 = u32::MAX as u64;

/// A lookup never misses a slot. With five million entries, about one lookup in a thousand also
/// yields a false match. So callers check what they find, or do something that is harmless to
/// repeat.
#[derive(Debug)]
pub(super) struct SubjectIndex {
    hasher: KeyedHasher,
    table: OrderedTable,
}

impl SubjectIndex {
    /// An empty index. `seed` must be unknown to peers.
    pub(super) fn new(seed: u64) -> Self {
        Self { hasher: KeyedHasher::new(seed), table: OrderedTable::default() }
    }

    /// The same with room for `count` words. Growing to millions would leave freed memory that nothing uses again.
    pub(super) fn with_capacity(seed: u64, count: usize) -> Self {
        Self { table: OrderedTable::with_capacity(count), ..Self::new(seed) }
    }

    pub(super) fn len(&self) -> usize {
        self.table.len()
    }

    pub(super) fn insert(&mut self, subjects: impl Iterator<Item = Subject>, slot: u32) {
        self.words(subjects, slot).into_iter().for_each(|word| self.table.insert(word));
    }

    /// Adds [`words`](Self::words), without waiting for memory at each.
    pub(super) fn insert_words(&mut self, words: &[u64]) {
        for batch in words.chunks(prefetch::BATCH) {
            batch.iter().for_each(|word| self.table.prefetch(*word));
            batch.iter().for_each(|word| self.table.insert(*word));
        }
    }

    /// Undoes one [`insert`](Self::insert).
    pub(super) fn remove(&mut self, subjects: impl Iterator<Item = Subject>, slot: u32) {
        for word in self.words(subjects, slot) {
            self.table.remove(word);
            self.table.shrink_around(word);
        }
    }

    pub(super) fn candidates(&self, subject: Subject) -> impl Iterator<Item = u32> {
        self.filed_under(self.tag(subject))
    }

    /// What [`candidates`](Self::candidates) gives for each of `subjects`, without waiting for memory at each.
    pub(super) fn find_all(&self, subjects: impl Iterator<Item = Subject>) -> Vec<u32> {
        self.find_places(subjects).into_iter().map(|(_, slot)| slot).collect()
    }

    /// The same, each with the place of its subject.
    pub(super) fn find_places(&self, subjects: impl Iterator<Item = Subject>) -> Vec<(usize, u32)> {
        let (mut tags, mut found) = (Vec::new(), Vec::new());
        subjects.for_each(|subject| tags.push(self.tag(subject)));
        for (place, tag) in prefetch::ahead(&tags, |tag| self.table.prefetch_run(*tag)).enumerate()
        {
            found.extend(self.filed_under(*tag).map(|slot| (place, slot)));
        }
        found
    }

    fn filed_under(&self, tag: u64) -> impl Iterator<Item = u32> {
        self.table.range(tag..=tag | SLOT_BITS).map(|word| word as u32)
    }

    /// Each is there once, and its place in the table is on its way to the cache.
    pub(super) fn words(
        &self,
        subjects: impl Iterator<Item = Subject>,
        slot: u32,
    ) -> SmallVec<[u64; 8]> {
        let mut words: SmallVec<_> =
            subjects.map(|subject| self.tag(subject) | u64::from(slot)).collect();
        words.iter().for_each(|word| self.table.prefetch(*word));
        words.sort_unstable();
        words.dedup();
        words
    }

    /// The upper half of a word.
    pub(super) fn tag(&self, subject: Subject) -> u64 {
        self.hasher.hash(&subject) & !(u64::MAX >> Room::now().tag_bits)
    }
}
