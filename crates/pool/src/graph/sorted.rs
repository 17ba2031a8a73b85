//! A sorted set in pages, like a B-tree of two levels.
//!
//! A single change reads a few lines of memory, since it searches short hints and moves no key. What it adds to a B-tree is a
//! change of any share of the set in one pass through memory, which is how a block leaves the index and a reorganization enters it.

use std::ops::Bound;

use super::page::{Key, PAGE_LEN, Page};

/// How full a bulk change leaves the pages that it makes, so that the next insertions do not split them.
const FILLED_LEN: usize = PAGE_LEN * 7 / 8;

pub struct SortedSet<K> {
    /// There is always one. Only a page that is alone may be empty.
    #[allow(clippy::vec_box, reason = "a new page shifts the others")]
    pages: Vec<Box<Page<K>>>,
    /// One for each page but the first. A page's keys are at or behind its fence, and ahead of the next.
    fences: Vec<K>,
    fence_hints: Vec<u32>,
}

impl<K: Key> SortedSet<K> {
    /// Returns whether it is new.
    pub fn insert(&mut self, key: K) -> bool {
        let (number, at, hint) = self.place_of(&key, |other| *other < key);
        if self.pages[number].holds_at(at, (hint, &key)) {
            return false;
        }
        if self.pages[number].len() == PAGE_LEN {
            self.make_room(number);
            return self.insert(key);
        }
        self.pages[number].insert(at, (hint, key));
        true
    }

    /// Asks for the last page that `key` may belong to, and does not wait for it.
    pub fn prefetch(&self, key: &K) {
        let hint = key.hint();
        self.pages[self.fence_hints.partition_point(|other| *other <= hint)].prefetch_order();
    }

    /// Moves keys from a full page to the one before, or else splits it. Chunks of one feerate come in their
    /// order, so splitting alone would leave every page behind them half empty.
    fn make_room(&mut self, number: usize) {
        if let [.., before, page] = &mut self.pages[..=number]
            && before.len() <= PAGE_LEN * 3 / 4
        {
            page.move_to(before, 0..FILLED_LEN - before.len());
            (self.fence_hints[number - 1], self.fences[number - 1]) = page.at(0);
            return;
        }
        let mut upper = Page::new();
        self.pages[number].move_to(&mut upper, PAGE_LEN / 2..PAGE_LEN);
        self.add_page(number + 1, upper);
    }

    fn add_page(&mut self, number: usize, page: Box<Page<K>>) {
        let (hint, first) = page.at(0);
        self.fences.insert(number - 1, first);
        self.fence_hints.insert(number - 1, hint);
        self.pages.insert(number, page);
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, key: &K) -> bool {
        let (number, at, hint) = self.place_of(key, |other| other < key);
        if !self.pages[number].holds_at(at, (hint, key)) {
            return false;
        }
        self.pages[number].remove(at..at + 1);
        if self.pages[number].len() == 0 && self.pages.len() > 1 {
            self.pages.remove(number);
            self.fences.remove(number.saturating_sub(1));
            self.fence_hints.remove(number.saturating_sub(1));
        }
        true
    }

    /// Removes the keys that `keep` refuses, and then adds `arriving`, none of which it still holds.
    pub fn retain_and_merge(&mut self, mut keep: impl FnMut(&K) -> bool, arriving: Self) {
        let Self { pages, fences, .. } = std::mem::take(self);
        let mut arriving =
            arriving.pages.iter().flat_map(|page| page.fetched().hinted()).peekable();
        let (mut pages, mut fences) = (pages.into_iter(), fences.into_iter());
        while let Some(mut page) = pages.next() {
            pages.as_slice().first().map(|next| next.fetched());
            page.retain(&mut keep);
            let fence = fences.next();
            let is_due = |(_, key): &(u32, K)| fence.is_none_or(|fence| *key < fence);
            if !arriving.peek().is_some_and(is_due) {
                self.push_page(page);
                continue;
            }
            for hinted in page.hinted() {
                while let Some(earlier) = arriving.next_if(|other| *other < hinted) {
                    self.push(earlier);
                }
                self.push(hinted);
            }
            while let Some(later) = arriving.next_if(is_due) {
                self.push(later);
            }
        }
    }

    /// The keys from `start` on, in order.
    pub fn iter_from(&self, start: Bound<K>) -> impl Iterator<Item = K> {
        let (number, at, _) = match start {
            Bound::Unbounded => (0, 0, 0),
            Bound::Included(key) => self.place_of(&key, |other| *other < key),
            Bound::Excluded(key) => self.place_of(&key, |other| *other <= key),
        };
        let later = self.pages[number + 1..].iter().flat_map(|page| page.fetched().keys(..));
        self.pages[number].keys(at..).chain(later)
    }

    /// The keys ahead of `end`, nearest first.
    pub fn iter_back_from(&self, end: K) -> impl Iterator<Item = K> {
        let (number, at, _) = self.place_of(&end, |other| *other < end);
        let earlier = self.pages[..number].iter().flat_map(|page| page.keys(..));
        earlier.chain(self.pages[number].keys(..at)).rev()
    }

    /// Every key, the last first.
    pub fn iter_back(&self) -> impl Iterator<Item = K> {
        self.pages.iter().rev().flat_map(|page| page.keys(..).rev())
    }

    pub fn allocated_bytes(&self) -> usize {
        self.pages.len() * (size_of::<Page<K>>() + size_of::<(usize, K, u32)>())
    }

    /// The page of `key`, how many of that page's keys are ahead, and its hint.
    #[inline]
    fn place_of(&self, key: &K, is_ahead: impl Fn(&K) -> bool) -> (usize, usize, u32) {
        let hint = key.hint();
        let mut number = self.fence_hints.partition_point(|other| *other <= hint);
        if number > 0 && self.fence_hints[number - 1] == hint && *key < self.fences[number - 1] {
            let lower = self.fence_hints.partition_point(|other| *other < hint);
            number = lower + self.fences[lower..number].partition_point(|fence| fence <= key);
        }
        (number, self.pages[number].count_ahead(hint, is_ahead), hint)
    }

    /// Adds a key that is behind all others.
    fn push(&mut self, hinted: (u32, K)) {
        if self.last_page().len() < FILLED_LEN {
            return self.last_page().push(hinted);
        }
        let mut page = Page::new();
        page.push(hinted);
        self.add_page(self.pages.len(), page);
    }

    /// Adds keys that are behind all others. Sparse pages are joined.
    fn push_page(&mut self, mut page: Box<Page<K>>) {
        let (last, len) = (self.last_page(), page.len());
        if last.len() == 0 {
            *last = page;
        } else if len == 0 || last.len() + len <= FILLED_LEN {
            page.move_to(last, 0..len);
        } else {
            self.add_page(self.pages.len(), page);
        }
    }

    fn last_page(&mut self) -> &mut Box<Page<K>> {
        self.pages.last_mut().expect("there is always a page")
    }
}

impl<K: Key> Default for SortedSet<K> {
    fn default() -> Self {
        Self { pages: vec![Page::new()], fences: Vec::new(), fence_hints: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Runs of keys share a hint, and some of those are longer than a page.
    impl Key for u32 {
        const FILLER: Self = 0;

        fn hint(&self) -> u32 {
            if *self < 1_000 { self / 300 } else { self / 3 }
        }
    }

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
