//! A sorted map from keys to locations, for keys that are close together.
//!
//! A B-tree that is filled in order of key leaves its nodes half empty, and takes 40 bytes for each
//! record. Here neighbours share all but the last byte of their keys, and a record takes 13.

use std::collections::BTreeMap;

/// A page grows by this many at a time, and gives memory back when it has twice as many to spare.
const STEP: usize = 8;

/// Where a record's bytes lie in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed)]
pub struct Location {
    pub position: u64,
    pub len: u32,
}

/// Pages by all but the last byte of a key. Each is sorted by that byte, and none is empty.
#[derive(Clone, Debug, Default)]
pub struct Locations(BTreeMap<u64, Vec<(u8, Location)>>);

impl Locations {
    /// Returns the location that `key` had.
    pub fn insert(&mut self, key: u64, location: Location) -> Option<Location> {
        let page = self.0.entry(key >> 8).or_default();
        match search(page, key) {
            Ok(at) => Some(std::mem::replace(&mut page[at].1, location)),
            Err(at) => {
                if page.len() == page.capacity() {
                    page.reserve_exact(STEP);
                }
                page.insert(at, (key as u8, location));
                None
            }
        }
    }

    pub fn remove(&mut self, key: u64) -> Option<Location> {
        let page = self.0.get_mut(&(key >> 8))?;
        let (_, location) = page.remove(search(page, key).ok()?);
        if page.is_empty() {
            self.0.remove(&(key >> 8));
        } else if page.capacity() >= page.len() + 2 * STEP {
            // An allocator may leave a block as it is when asked to shrink it a little.
            *page = page.to_vec();
        }
        Some(location)
    }

    pub fn get(&self, key: u64) -> Option<Location> {
        let page = self.0.get(&(key >> 8))?;
        Some(page[search(page, key).ok()?].1)
    }

    /// The keys from `key` on, in order, with their locations.
    pub fn all_from(&self, key: u64) -> impl Iterator<Item = (u64, Location)> {
        self.0.range(key >> 8..).flat_map(move |(high, page)| {
            let at = page.partition_point(|(low, _)| (high << 8 | u64::from(*low)) < key);
            page[at..].iter().map(move |(low, location)| (high << 8 | u64::from(*low), *location))
        })
    }
}

fn search(page: &[(u8, Location)], key: u64) -> Result<usize, usize> {
    page.binary_search_by_key(&(key as u8), |(low, _)| *low)
}

#[cfg(test)]
mod tests {
    use ferro_chain::hashing::KeyedHasher;

    use super::*;

    #[test]
    fn it_agrees_with_a_btree() {
        let (mut map, mut model) = (Locations::default(), BTreeMap::new());
        let random = KeyedHasher::new(1);
        for step in 0..100_000 {
            let draw = random.hash(&step);
            let key = ((draw >> 8) % 2_000).wrapping_sub(600);
            let location = Location { position: step, len: 1 };
            // It fills and empties by turns.
            if draw % 64 < step / 5_000 % 2 * 48 {
                assert_eq!(map.insert(key, location), model.insert(key, location));
            } else {
                assert_eq!(map.remove(key), model.remove(&key));
            }
            assert_eq!(map.get(key ^ 1), model.get(&(key ^ 1)).copied());
            assert_eq!(map.all_from(key).next(), model.range(key..).next().map(|(k, v)| (*k, *v)));
        }
    }
}
