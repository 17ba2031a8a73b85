//! The places of rows, and sets of them at a bit each.

/// A row's place. It is used again once its row has been removed, so the store's keys stay dense.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RowSlot(pub u32);

impl RowSlot {
    /// No row has it.
    pub const END: Self = Self(u32::MAX);
}

const WORD_BITS: u32 = u64::BITS;
/// A page has no words beyond its last member's, so slots that are passed over cost next to nothing.
const WORDS_PER_PAGE: usize = 1 << 15;

#[derive(Clone, Debug, Default)]
pub(super) struct RowSlotSet {
    pages: Vec<Vec<u64>>,
    len: usize,
    /// No word before this one has a member.
    first_word: usize,
}

impl RowSlotSet {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn contains(&self, slot: RowSlot) -> bool {
        let (word, bit) = place(slot);
        self.word(word) & bit != 0
    }

    pub fn insert(&mut self, slot: RowSlot) {
        let (word, bit) = place(slot);
        self.len += usize::from(!self.contains(slot));
        *self.word_mut(word) |= bit;
        self.first_word = self.first_word.min(word);
    }

    pub fn set(&mut self, slot: RowSlot, is_member: bool) {
        if is_member { self.insert(slot) } else { self.remove(slot) }
    }

    pub fn remove(&mut self, slot: RowSlot) {
        if self.contains(slot) {
            let (word, bit) = place(slot);
            *self.word_mut(word) &= !bit;
            self.len -= 1;
        }
    }

    pub fn pop_first(&mut self) -> Option<RowSlot> {
        let start = RowSlot(self.first_word as u32 * WORD_BITS);
        let first = self.members_from(start).take(self.len).next()?;
        self.remove(first);
        self.first_word = place(first).0;
        Some(first)
    }

    pub fn members_from(&self, start: RowSlot) -> impl Iterator<Item = RowSlot> {
        self.words_from(place(start).0).flat_map(members).filter(move |slot| *slot >= start)
    }

    pub fn count_from(&self, start: RowSlot) -> usize {
        let (first, bit) = place(start);
        let mask = |index| if index == first { !(bit - 1) } else { u64::MAX };
        self.words_from(first).map(|(index, word)| (word & mask(index)).count_ones() as usize).sum()
    }

    /// The slots from `start` on that it lacks, lowest first and without end.
    pub fn gaps(&self, start: RowSlot) -> impl Iterator<Item = RowSlot> {
        let words = (place(start).0..).map(|index| (index, !self.word(index)));
        words.flat_map(members).filter(move |slot| *slot >= start)
    }

    fn word(&self, index: usize) -> u64 {
        let page = self.pages.get(index / WORDS_PER_PAGE);
        page.and_then(|page| page.get(index % WORDS_PER_PAGE)).copied().unwrap_or(0)
    }

    fn word_mut(&mut self, index: usize) -> &mut u64 {
        let (page, at) = (index / WORDS_PER_PAGE, index % WORDS_PER_PAGE);
        self.pages.resize(self.pages.len().max(page + 1), Vec::new());
        let page = &mut self.pages[page];
        page.resize(page.len().max(at + 1), 0);
        &mut page[at]
    }

    fn words_from(&self, first: usize) -> impl Iterator<Item = (usize, u64)> {
        let pages = self.pages.iter().enumerate().skip(first / WORDS_PER_PAGE);
        pages.flat_map(move |(page, words)| {
            let start = page * WORDS_PER_PAGE;
            let words = words.iter().enumerate().skip(first.saturating_sub(start));
            words.map(move |(at, word)| (start + at, *word))
        })
    }
}

fn place(RowSlot(slot): RowSlot) -> (usize, u64) {
    ((slot / WORD_BITS) as usize, 1 << (slot % WORD_BITS))
}

fn members((index, mut word): (usize, u64)) -> impl Iterator<Item = RowSlot> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros())?;
        word &= word - 1;
        Some(RowSlot(index as u32 * WORD_BITS + bit))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ferro_chain::hashing::KeyedHasher;

    use super::*;

    #[test]
    fn it_agrees_with_a_btree() {
        [0, 3 * WORDS_PER_PAGE as u32 * WORD_BITS - 150].into_iter().for_each(agrees_from);
    }

    fn agrees_from(first: u32) {
        let (mut set, mut model) = (RowSlotSet::default(), BTreeSet::new());
        for step in 0..20_000u64 {
            let draw = KeyedHasher::new(1).hash(&step);
            let slot = RowSlot(first + (draw >> 8) as u32 % 300);
            match draw % 5 {
                0 => assert_eq!(set.pop_first(), model.pop_first()),
                1 => _ = (set.remove(slot), model.remove(&slot)),
                _ => _ = (set.insert(slot), model.insert(slot)),
            }
            assert_eq!(set.len(), model.len());
            assert_eq!(set.count_from(slot), model.range(slot..).count());
            assert!(set.members_from(slot).eq(model.range(slot..).copied()));
            assert_eq!(
                set.gaps(slot).nth(2),
                (slot.0..).map(RowSlot).filter(|gap| !model.contains(gap)).nth(2)
            );
        }
    }
}
