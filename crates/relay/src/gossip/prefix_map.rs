//! A table by prefix whose lookups can be prefetched.
//!
//! A node hears of each transaction from half of its neighbours, and its caches are cold at every
//! turn. In a general hash table each of those lookups waits for memory three times, at addresses that
//! cannot be known beforehand. Here a whole message's lookups wait twice, together.

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::prefetch;

const VACANT: Cell = Cell { prefix: 0, position: u32::MAX };
const LEAST_CELLS: usize = 16;

/// Several values may have one prefix.
pub(super) struct PrefixMap<T> {
    hasher: KeyedHasher,
    /// Linear probing. The length is a power of two, and at least half are vacant.
    cells: Vec<Cell>,
    /// In their order of arrival, until some are removed.
    entries: Vec<(u32, T)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Cell {
    prefix: u32,
    position: u32,
}

impl<T> PrefixMap<T> {
    pub(super) fn new(hasher: KeyedHasher) -> Self {
        Self { hasher, cells: vec![VACANT; LEAST_CELLS], entries: Vec::new() }
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Where the first value under `prefix` is that `is_it` accepts. That holds until a removal.
    #[inline]
    pub(super) fn position(&self, prefix: u32, is_it: impl Fn(&T) -> bool) -> Option<usize> {
        let at = self.probe(prefix, |position| is_it(&self.entries[position].1)).ok()?;
        Some(self.cells[at].position as usize)
    }

    pub(super) fn at(&self, position: usize) -> &T {
        &self.entries[position].1
    }

    pub(super) fn at_mut(&mut self, position: usize) -> &mut T {
        &mut self.entries[position].1
    }

    pub(super) fn get(&self, prefix: u32) -> Option<&T> {
        self.position(prefix, |_| true).map(|position| self.at(position))
    }

    pub(super) fn get_mut(&mut self, prefix: u32) -> Option<&mut T> {
        self.position(prefix, |_| true).map(|position| self.at_mut(position))
    }

    pub(super) fn get_or_insert_with(&mut self, prefix: u32, make: impl FnOnce() -> T) -> &mut T {
        let position = self.position(prefix, |_| true);
        let position = position.unwrap_or_else(|| self.insert(prefix, make()));
        self.at_mut(position)
    }

    /// Adds a value, whatever else has the prefix, and returns its position.
    pub(super) fn insert(&mut self, prefix: u32, value: T) -> usize {
        let position = self.len();
        if 2 * position >= self.cells.len() {
            self.cells = vec![VACANT; 2 * self.cells.len()];
            (0..position).for_each(|position| self.index(position));
        }
        self.entries.push((prefix, value));
        self.index(position);
        position
    }

    /// Takes a value under `prefix` that `is_it` accepts.
    pub(super) fn remove(&mut self, prefix: u32, is_it: impl Fn(&T) -> bool) -> Option<T> {
        let mut hole = self.probe(prefix, |position| is_it(&self.entries[position].1)).ok()?;
        let (position, last) = (self.cells[hole].position, self.len() - 1);
        let moved = self.probe(self.entries[last].0, |other| other == last);
        self.cells[moved.expect("every entry has a cell")].position = position;

        // A later cell moves back unless that would put it before its home.
        let (mask, mut at) = (self.cells.len() - 1, hole);
        loop {
            at = (at + 1) & mask;
            let cell = self.cells[at];
            if cell == VACANT {
                break;
            }
            if at.wrapping_sub(self.home(cell.prefix)) & mask >= at.wrapping_sub(hole) & mask {
                (self.cells[hole], hole) = (cell, at);
            }
        }
        self.cells[hole] = VACANT;
        Some(self.entries.swap_remove(position as usize).1)
    }

    /// Removes everything, and keeps room for about `len` values.
    pub(super) fn clear(&mut self, len: usize) {
        self.entries.clear();
        self.entries.shrink_to(2 * len);
        self.cells = vec![VACANT; (2 * len).next_power_of_two().max(LEAST_CELLS)];
    }

    /// The first step of warming the cache for a lookup.
    #[inline]
    pub(super) fn prefetch_cell(&self, prefix: u32) {
        prefetch::start_of(&self.cells[self.home(prefix)]);
    }

    /// The second, for when the first has had time. Says whether there is such a value.
    #[inline]
    pub(super) fn prefetch_value(&self, prefix: u32) -> bool {
        self.get(prefix).inspect(|value| prefetch::all_of(*value)).is_some()
    }

    #[cfg(test)]
    pub(super) fn iter(&self) -> impl Iterator<Item = &(u32, T)> {
        self.entries.iter()
    }

    /// The cell of the entry that `is_it` accepts by its position, or else the vacant one that ends the search.
    #[inline]
    fn probe(&self, prefix: u32, is_it: impl Fn(usize) -> bool) -> Result<usize, usize> {
        let mut at = self.home(prefix);
        loop {
            match self.cells[at] {
                VACANT => return Err(at),
                cell if cell.prefix == prefix && is_it(cell.position as usize) => return Ok(at),
                _ => at = (at + 1) & (self.cells.len() - 1),
            }
        }
    }

    fn index(&mut self, position: usize) {
        let prefix = self.entries[position].0;
        let (Ok(at) | Err(at)) = self.probe(prefix, |_| false);
        self.cells[at] = Cell { prefix, position: position as u32 };
    }

    #[inline]
    fn home(&self, prefix: u32) -> usize {
        self.hasher.hash(&prefix) as usize & (self.cells.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn it_agrees_with_a_list() {
        for (seed, prefixes) in [3, 20, 300].into_iter().enumerate() {
            let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
            let (mut map, mut model) = (PrefixMap::new(KeyedHasher::new(seed as u64)), Vec::new());
            for _ in 0..50_000 {
                let entry @ (prefix, value) =
                    (rng.random_range(0..prefixes), rng.random_range(0..3));
                let place = model.iter().position(|other| *other == entry);
                let found = map.position(prefix, |it| *it == value).map(|at| *map.at(at));
                assert_eq!(found, place.map(|_| value));
                if let Some(place) = place {
                    model.swap_remove(place);
                    assert_eq!(map.remove(prefix, |it| *it == value), Some(value));
                } else if rng.random_ratio(1, 5_000) {
                    model.clear();
                    map.clear(prefix as usize);
                } else {
                    model.push(entry);
                    map.insert(prefix, value);
                }
                assert!(map.iter().eq(&model));
            }
        }
    }
}
