//! Words of the index, in a table that finds each with one cache miss, and can say beforehand which.

use ferro_chain::prefetch;

use super::run::Entry;

const FIRST_CELLS: usize = 16;
/// A table that is three quarters full at this size forgets its words: many coins share each, so the busy ones are soon back.
const MAX_CELLS: usize = 4_096;
/// No word is zero, since each has its mark.
const EMPTY: Entry = Entry { key: 0, value: 0 };

/// Linear probing, by the low bits of keys that are well mixed and secret.
#[derive(Clone)]
pub struct Words {
    cells: Box<[Entry]>,
    len: usize,
}

impl Default for Words {
    fn default() -> Self {
        Self::with_cells(FIRST_CELLS)
    }
}

impl Words {
    fn with_cells(count: usize) -> Self {
        Self { cells: vec![EMPTY; count].into(), len: 0 }
    }

    pub fn prefetch(&self, key: u64) {
        prefetch::start_of(&self.cells[self.wrap(key as usize)]);
    }

    pub fn get(&self, key: u64) -> Option<u64> {
        Some(self.cells[self.place_of(key)].value).filter(|value| *value != EMPTY.value)
    }

    pub fn set(&mut self, word: Entry) {
        if self.get(word.key).is_none() {
            if 4 * self.len == 3 * self.cells.len() {
                self.make_room();
            }
            self.len += 1;
        }
        self.cells[self.place_of(word.key)] = word;
    }

    fn make_room(&mut self) {
        let count = 2 * self.cells.len();
        let old = std::mem::replace(self, Self::with_cells(count.min(MAX_CELLS)));
        if count <= MAX_CELLS {
            old.cells.into_iter().filter(|word| *word != EMPTY).for_each(|word| self.set(word));
        }
    }

    /// The cell that has `key`, or else the one that would.
    fn place_of(&self, key: u64) -> usize {
        let mut at = self.wrap(key as usize);
        while self.cells[at].key != key && self.cells[at] != EMPTY {
            at = self.wrap(at + 1);
        }
        at
    }

    fn wrap(&self, at: usize) -> usize {
        at & (self.cells.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_word_is_the_last_that_was_set_and_only_a_full_table_forgets() {
        let (mut words, mut model) = (Words::default(), BTreeMap::new());
        let (mut rng, mut forgettings) = (SmallRng::seed_from_u64(1), 0);
        for value in 1..40_000 {
            // Many share their low bits, and some are zero.
            let [key, other] = [(); 2].map(|()| rng.random_range(0..5_000_u64) * 24);
            if model.len() == MAX_CELLS / 4 * 3 && !model.contains_key(&key) {
                (model, forgettings) = (BTreeMap::new(), forgettings + 1);
            }
            words.set(Entry { key, value });
            model.insert(key, value);
            for key in [key, other, 0] {
                assert_eq!(words.get(key), model.get(&key).copied());
            }
        }
        assert!(forgettings > 1);
    }
}
