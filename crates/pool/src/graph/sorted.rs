//! A sorted set in pages, like a B-tree of two levels.
//!
//! Single changes cost about what a B-tree's do. What it adds is a change of any share of the set in
//! one pass through memory, which is how a block leaves the index and a reorganization enters it.

use std::ops::Bound;

use ferro_chain::prefetch;

const PAGE_LEN: usize = 128;
/// How full a bulk change leaves the pages that it makes, so that the next insertions do not split them.
const FILLED_LEN: usize = PAGE_LEN * 7 / 8;

pub struct SortedSet<K> {
    /// There is always one. Only a page that is alone may be empty.
    pages: Vec<Vec<K>>,
    /// One for each page but the first. A page's keys are at or behind its fence, and ahead of the next.
    fences: Vec<K>,
}

impl<K: Ord + Copy> SortedSet<K> {
    /// Returns whether it is new.
    pub fn insert(&mut self, key: K) -> bool {
        let (number, at) = self.place_of(&key, |other| *other < key);
        if self.pages[number].get(at) == Some(&key) {
            return false;
        }
        if self.pages[number].len() == PAGE_LEN {
            self.make_room(number);
            return self.insert(key);
        }
        self.pages[number].insert(at, key);
        true
    }

    /// Moves keys from a full page to the one before, or else splits it. Chunks of one feerate come in their
    /// order, so splitting alone would leave every page behind them half empty.
    fn make_room(&mut self, number: usize) {
        if let [.., before, page] = &mut self.pages[..=number]
            && before.len() <= PAGE_LEN * 3 / 4
        {
            before.extend(page.drain(..FILLED_LEN - before.len()));
            self.fences[number - 1] = page[0];
            return;
        }
        let mut upper = Vec::with_capacity(PAGE_LEN);
        upper.extend(self.pages[number].drain(PAGE_LEN / 2..));
        self.fences.insert(number, upper[0]);
        self.pages.insert(number + 1, upper);
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, key: &K) -> bool {
        let (number, at) = self.place_of(key, |other| other < key);
        if self.pages[number].get(at) != Some(key) {
            return false;
        }
        self.pages[number].remove(at);
        if self.pages[number].is_empty() && self.pages.len() > 1 {
            self.pages.remove(number);
            self.fences.remove(number.saturating_sub(1));
        }
        true
    }

    /// Removes the keys that `keep` refuses, and then adds `arriving`, none of which it still holds.
    pub fn retain_and_merge(&mut self, mut keep: impl FnMut(&K) -> bool, arriving: Self) {
        let old = std::mem::take(self);
        let mut arriving = arriving.pages.into_iter().flatten().peekable();
        let mut pages = old.pages;
        for number in 0..pages.len() {
            pages.get(number + 1).inspect(|next| prefetch::leading(next));
            let mut page = std::mem::take(&mut pages[number]);
            page.retain(&mut keep);
            let is_due = |key: &K| old.fences.get(number).is_none_or(|fence| key < fence);
            if !arriving.peek().is_some_and(is_due) {
                self.push_page(page);
                continue;
            }
            for key in page {
                while let Some(earlier) = arriving.next_if(|other| *other < key) {
                    self.push(earlier);
                }
                self.push(key);
            }
            while let Some(later) = arriving.next_if(is_due) {
                self.push(later);
            }
        }
    }

    /// The keys from `start` on, in order.
    pub fn iter_from(&self, start: Bound<K>) -> impl Iterator<Item = K> {
        let (number, at) = match start {
            Bound::Unbounded => (0, 0),
            Bound::Included(key) => self.place_of(&key, |other| *other < key),
            Bound::Excluded(key) => self.place_of(&key, |other| *other <= key),
        };
        self.pages[number][at..].iter().chain(self.pages[number + 1..].iter().flatten()).copied()
    }

    /// The keys ahead of `end`, nearest first.
    pub fn iter_back_from(&self, end: K) -> impl Iterator<Item = K> {
        let (number, at) = self.place_of(&end, |other| *other < end);
        self.pages[..number].iter().flatten().chain(&self.pages[number][..at]).rev().copied()
    }

    /// Every key, the last first.
    pub fn iter_back(&self) -> impl Iterator<Item = K> {
        self.pages.iter().flatten().rev().copied()
    }

    /// An estimate, which is too high for a set of less than one page.
    pub fn allocated_bytes(&self) -> usize {
        self.pages.len() * (size_of::<Vec<K>>() + (PAGE_LEN + 1) * size_of::<K>())
    }

    /// The page of `key`, and how many of that page's keys are ahead.
    ///
    /// A page is seldom in the cache. Bisection would wait for its lines one after another, and a
    /// change then for those that it shifts, so all are asked for at once.
    fn place_of(&self, key: &K, is_ahead: impl Fn(&K) -> bool) -> (usize, usize) {
        let number = self.fences.partition_point(|fence| fence <= key);
        let page = &self.pages[number];
        prefetch::all_of(&page[..]);
        (number, page.partition_point(is_ahead))
    }

    /// Adds a key that is behind all others.
    fn push(&mut self, key: K) {
        if self.last_page().len() >= FILLED_LEN {
            self.fences.push(key);
            self.pages.push(Vec::with_capacity(PAGE_LEN));
        }
        self.last_page().push(key);
    }

    /// Adds keys that are behind all others. Sparse pages are joined.
    fn push_page(&mut self, page: Vec<K>) {
        let Some(&first) = page.first() else { return };
        let last = self.last_page();
        if last.is_empty() {
            *last = page;
        } else if last.len() + page.len() <= FILLED_LEN {
            last.extend(page);
        } else {
            self.fences.push(first);
            self.pages.push(page);
        }
    }

    fn last_page(&mut self) -> &mut Vec<K> {
        self.pages.last_mut().expect("there is always a page")
    }
}

impl<K> Default for SortedSet<K> {
    fn default() -> Self {
        Self { pages: vec![Vec::new()], fences: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_a_btree() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut set, mut model) = (SortedSet::default(), BTreeSet::new());
        for round in 0..200 {
            let (low, inserts) = (rng.random_range(0..3_000_u32), rng.random_range(0.0..1.0));
            for _ in 0..rng.random_range(0..2_000) {
                let key = low + rng.random_range(0..400);
                if rng.random_bool(inserts) {
                    assert_eq!(set.insert(key), model.insert(key), "round {round}");
                } else {
                    assert_eq!(set.remove(&key), model.remove(&key), "round {round}");
                }
            }
            if round % 4 == 0 {
                let modulus = rng.random_range(1..6);
                model.retain(|key| key % modulus != 0);
                let mut arriving = SortedSet::default();
                for key in (0..rng.random_range(0..600)).map(|step| low + 3 * step) {
                    _ = model.insert(key) && arriving.insert(key);
                }
                set.retain_and_merge(|key| key % modulus != 0, arriving);
            }
            assert!(set.iter_back().eq(model.iter().rev().copied()));
            assert!(set.iter_back_from(low).eq(model.range(..low).rev().copied()));
            for start in [Bound::Unbounded, Bound::Included(low), Bound::Excluded(low)] {
                assert!(set.iter_from(start).eq(model.range((start, Bound::Unbounded)).copied()));
            }
        }
    }
}
