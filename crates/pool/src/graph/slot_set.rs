//! A set of slots, at one bit each, so that even a million of them stay in the cache.

use super::TxSlot;

/// The slots that share a word.
pub(super) const WORD_SLOTS: usize = 64;

#[derive(Clone, Default)]
pub struct TxSlotSet {
    words: Vec<u64>,
    len: usize,
}

impl TxSlotSet {
    #[inline]
    pub fn contains(&self, slot: TxSlot) -> bool {
        let (word, bit) = place(slot);
        self.words.get(word).is_some_and(|word| word & bit != 0)
    }

    /// Returns whether it is new.
    pub fn insert(&mut self, slot: TxSlot) -> bool {
        let (word, bit) = place(slot);
        if word >= self.words.len() {
            self.words.resize(word + 1, 0);
        }
        let is_new = self.words[word] & bit == 0;
        self.words[word] |= bit;
        self.len += usize::from(is_new);
        is_new
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, slot: TxSlot) -> bool {
        let was_there = self.contains(slot);
        if was_there {
            let (word, bit) = place(slot);
            self.words[word] &= !bit;
            self.len -= 1;
        }
        was_there
    }

    /// Takes out the highest slot.
    pub fn pop(&mut self) -> Option<TxSlot> {
        while self.words.pop_if(|word| *word == 0).is_some() {}
        let bit = self.words.last()?.ilog2() as usize;
        let slot = TxSlot(((self.words.len() - 1) * WORD_SLOTS + bit) as u32);
        self.remove(slot);
        Some(slot)
    }

    pub fn union<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut words = Vec::new();
        for set in sets {
            words.resize(words.len().max(set.words.len()), 0);
            words.iter_mut().zip(&set.words).for_each(|(word, other)| *word |= other);
        }
        let len = words.iter().map(|word: &u64| word.count_ones() as usize).sum();
        Self { words, len }
    }

    pub fn iter(&self) -> impl Iterator<Item = TxSlot> {
        self.occupied_words().flat_map(|word| {
            let slots = (word * WORD_SLOTS..(word + 1) * WORD_SLOTS).map(|at| TxSlot(at as u32));
            slots.filter(|&slot| self.contains(slot))
        })
    }

    /// The numbers of the words that hold any slot.
    pub(super) fn occupied_words(&self) -> impl Iterator<Item = usize> {
        (0..self.words.len()).filter(|&word| self.words[word] != 0)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

#[inline]
fn place(TxSlot(index): TxSlot) -> (usize, u64) {
    (index as usize / WORD_SLOTS, 1 << (index as usize % WORD_SLOTS))
}
