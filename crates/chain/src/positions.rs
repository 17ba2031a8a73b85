//! A hash table of positions in a list, whose size is known beforehand.

use crate::prefetch;

/// Finds positions by hash. The keys stay in the caller's list.
///
/// A block fills a few of these at once, each too large for the cache. Unlike a general table, this
/// one can say where a hash leads without reading anything, so callers can [`prefetch`](Self::prefetch).
/// All 64 bits of a hash must be well mixed, and unknown to whoever chose the keys.
pub struct PositionTable {
    /// Linear probing. A cell has half of a hash above its position plus one, or is zero.
    cells: Box<[u64]>,
    room: usize,
}

impl PositionTable {
    /// A table for at most `len` positions.
    pub fn with_capacity(len: usize) -> Self {
        Self { cells: vec![0; len + len / 2 + 1].into(), room: len }
    }

    /// Asks for the memory that this hash leads to.
    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch::start_of(&self.cells[self.home(hash)]);
    }

    /// The position with this hash that `is_match` accepts. It is seldom shown a wrong one.
    #[inline]
    pub fn find(&self, hash: u64, is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        self.probe(hash, is_match).ok()
    }

    /// Adds `position`, unless `is_match` accepts one that is there. That one is then returned.
    #[inline]
    pub fn insert(
        &mut self,
        hash: u64,
        position: u32,
        is_match: impl FnMut(u32) -> bool,
    ) -> Option<u32> {
        match self.probe(hash, is_match) {
            Ok(other) => Some(other),
            Err(free) => {
                self.room = self.room.checked_sub(1).expect("the table was made large enough");
                self.cells[free] = hash << 32 | u64::from(position + 1);
                None
            }
        }
    }

    /// The matching position, or else the first free cell.
    #[inline]
    fn probe(&self, hash: u64, mut is_match: impl FnMut(u32) -> bool) -> Result<u32, usize> {
        let mut at = self.home(hash);
        loop {
            let cell = self.cells[at];
            let Some(position) = (cell as u32).checked_sub(1) else { return Err(at) };
            if (cell >> 32) as u32 == hash as u32 && is_match(position) {
                return Ok(position);
            }
            at = if at + 1 == self.cells.len() { 0 } else { at + 1 };
        }
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.cells.len() as u128) >> 64) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hashing::KeyedHasher;

    #[test]
    fn the_first_position_of_each_key_is_found_even_when_hashes_collide() {
        let hasher = KeyedHasher::new(1);
        for (len, distinct_hashes) in [(0, 1), (1, 1), (50, 1), (50, 7), (3_000, u64::MAX)] {
            let keys: Vec<u64> = (0..len).map(|at| hasher.hash(&at) % (2 * len)).collect();
            let hash = |key: u64| !hasher.hash(&(key % distinct_hashes));
            let first = |key| keys.iter().position(|other| *other == key).map(|at| at as u32);
            let mut table = PositionTable::with_capacity(keys.len());
            for (position, &key) in (0..).zip(&keys) {
                let earlier = table.insert(hash(key), position, |at| keys[at as usize] == key);
                assert_eq!(earlier, first(key).filter(|at| *at < position));
            }
            for key in 0..=2 * len {
                assert_eq!(table.find(hash(key), |at| keys[at as usize] == key), first(key));
            }
        }
    }
}
