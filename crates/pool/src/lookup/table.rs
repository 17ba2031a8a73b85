//! A set of 64-bit words whose upper bits are evenly spread, kept in order with gaps.
//!
//! This is Amble and Knuth's ordered hash table. A word lies at the place that its value suggests, or
//! as soon after as smaller words allow. So a search reads one line of memory, whose address is known
//! beforehand and can be prefetched. Removal leaves no tombstone, and any size will do, so a table that
//! is full for months stays three quarters used. `journal/pool-lookup.md` compares it with `hashbrown`.

use std::ops::RangeInclusive;

use ferro_chain::prefetch;

/// Greater than any word, so it ends a search as they do.
const GAP: u64 = u64::MAX;
/// Shards grow one at a time, so a million words stall for half a millisecond. With many more of them,
/// finding a shard would be a cache miss of its own.
const SHARD_BITS: u32 = 4;
/// The upper bits, which alone decide where a word belongs.
pub const PLACE_BITS: u32 = 24;

/// A set of words, none of them `u64::MAX`, whose upper bits are evenly spread.
#[derive(Debug, Default)]
pub struct OrderedTable {
    /// By the upper bits.
    shards: [Shard; 1 << SHARD_BITS],
}

#[derive(Debug, Default)]
struct Shard {
    /// Rising, but for gaps. No gap lies between a word and its home.
    cells: Box<[u64]>,
    /// How many of the cells are homes. The rest take what overflows from those.
    homes: u32,
    len: u32,
}

impl OrderedTable {
    /// An empty one that will be three quarters used at `count` words.
    pub fn with_capacity(count: usize) -> Self {
        let mut table = Self::default();
        for shard in table.shards.iter_mut().filter(|_| count > 0) {
            shard.homes = ((count + count / 3) >> SHARD_BITS) as u32;
            shard.grow();
        }
        table
    }

    /// The words in `range`, whose ends must agree in their `PLACE_BITS`.
    #[inline]
    pub fn range(&self, range: RangeInclusive<u64>) -> impl Iterator<Item = u64> {
        let (low, high) = range.into_inner();
        let shard = &self.shards[shard_of(low)];
        let cells = shard.cells[shard.home(low)..].iter().copied();
        cells
            .skip_while(move |&word| word < low)
            .take_while(move |&word| word <= high && word != GAP)
    }

    /// Asks for the place of `word`, and does not wait for it.
    #[inline]
    pub fn prefetch(&self, word: u64) {
        let shard = &self.shards[shard_of(word)];
        shard.cells.get(shard.home(word)).map(prefetch::start_of);
    }

    /// The same with the cells that a search for an absent word mostly reads, which may be on the next line.
    #[inline]
    pub fn prefetch_run(&self, word: u64) {
        let shard = &self.shards[shard_of(word)];
        shard.cells[shard.home(word)..].iter().step_by(5).take(2).for_each(prefetch::start_of);
    }

    /// Adds a word, even if it is there already.
    pub fn insert(&mut self, word: u64) {
        self.shards[shard_of(word)].insert(word);
    }

    /// Removes a word that is there.
    pub fn remove(&mut self, word: u64) {
        self.shards[shard_of(word)].remove(word);
    }

    /// Gives back memory of the shard that `word` belongs to, if that is under half used.
    pub fn shrink_around(&mut self, word: u64) {
        let shard = &mut self.shards[shard_of(word)];
        if shard.homes / 2 > shard.len + 64 {
            shard.homes = 0;
            shard.grow();
        }
    }

    /// Removes from one more shard the words that `keep` refuses. Returns how many that had, or `None`
    /// once all have had their turn. `cursor` starts at 0. The table may change between calls.
    pub fn retain_next(&mut self, cursor: &mut usize, keep: impl Fn(u64) -> bool) -> Option<usize> {
        let shard = self.shards.get_mut(*cursor)?;
        let visited = shard.len as usize;
        shard.retain(keep);
        *cursor += 1;
        Some(visited)
    }

    /// How many words it has.
    #[allow(clippy::len_without_is_empty, reason = "nobody asks that")]
    pub fn len(&self) -> usize {
        self.shards.iter().map(|shard| shard.len as usize).sum()
    }

    pub(super) fn allocated_bytes(&self) -> usize {
        self.shards.iter().map(|shard| size_of_val(&*shard.cells)).sum()
    }
}

fn shard_of(word: u64) -> usize {
    (word >> (u64::BITS - SHARD_BITS)) as usize
}

impl Shard {
    /// Scales the place bits that did not choose the shard to the number of homes.
    #[inline]
    fn home(&self, word: u64) -> usize {
        let place = (word >> (u64::BITS - PLACE_BITS) << (u32::BITS - PLACE_BITS)) as u32;
        ((u64::from(place << SHARD_BITS) * u64::from(self.homes)) >> u32::BITS) as usize
    }

    /// Where `word` is, or would go.
    fn position(&self, word: u64) -> usize {
        let home = self.home(word);
        home + self.cells[home..].iter().take_while(|&&other| other < word).count()
    }

    fn insert(&mut self, word: u64) {
        let at = self.position(word);
        let gap = self.cells[at..].iter().position(|&other| other == GAP);
        // Beyond four words in five homes, the runs that an insertion shifts grow long.
        let Some(run) = gap.filter(|_| self.len < self.homes - self.homes / 5) else {
            self.grow();
            return self.insert(word);
        };
        self.cells.copy_within(at..at + run, at + 1);
        self.cells[at] = word;
        self.len += 1;
    }

    fn remove(&mut self, word: u64) {
        let mut at = self.position(word);
        assert_eq!(self.cells[at], word, "only what was inserted is removed");
        while let Some(&next) = self.cells.get(at + 1)
            && next != GAP
            && self.home(next) <= at
        {
            self.cells[at] = next;
            at += 1;
        }
        self.cells[at] = GAP;
        self.len -= 1;
    }

    fn retain(&mut self, keep: impl Fn(u64) -> bool) {
        // Which words stay cannot be predicted, so they are gathered without a branch.
        let (mut kept, mut len) = (vec![GAP; self.len as usize + 1], 0);
        for &word in &self.cells {
            kept[len] = word;
            len += usize::from((word != GAP) & keep(word));
        }
        self.cells.fill(GAP);
        self.lay_out(kept[..len].iter().copied());
    }

    /// Makes three homes for every two words, and room to spare behind the last word.
    #[cold]
    fn grow(&mut self) {
        let old = std::mem::take(self);
        self.homes = old.homes.max(old.len + old.len / 2 + 6);
        let end = old.words().fold(0, |end, word| self.home(word).max(end) + 1);
        let homes = self.homes as usize;
        self.cells = vec![GAP; end.max(homes) + 2 + homes.isqrt() / 2].into();
        self.lay_out(old.words());
    }

    /// Puts rising words into cells that are all gaps.
    fn lay_out(&mut self, words: impl Iterator<Item = u64>) {
        let (mut end, mut len) = (0, 0);
        for word in words {
            let at = self.home(word).max(end);
            self.cells[at] = word;
            (end, len) = (at + 1, len + 1);
        }
        self.len = len;
    }

    fn words(&self) -> impl Iterator<Item = u64> {
        self.cells.iter().copied().filter(|&word| word != GAP)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const REST: u64 = u64::MAX >> PLACE_BITS;

    /// One word in ten is aimed at the first place, the last, or one between them.
    #[test]
    fn it_agrees_with_a_btree_even_at_crowded_places() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut table, mut model) = (OrderedTable::default(), BTreeSet::new());
        let mut cursor = 0;
        for step in 0..60_000 {
            let aimed = [0, !REST, 1 << 63][step % 3] | rng.random_range(0..REST);
            let word = if rng.random_ratio(1, 10) { aimed } else { rng.random_range(0..GAP) };
            match model.range(word..).next().copied().filter(|_| rng.random_ratio(1, 4)) {
                Some(old) => _ = (model.remove(&old), table.remove(old), table.shrink_around(old)),
                None => _ = (model.insert(word), table.insert(word)),
            }
            if step % 5_000 == 4_999 {
                let keep = |word: u64| word.is_multiple_of(5) == (step % 20_000 == 9_999);
                while table.retain_next(&mut cursor, keep).is_some() {}
                model.retain(|&word| keep(word));
                cursor = 0;
                assert!(table.shards.iter().flat_map(Shard::words).eq(model.iter().copied()));
            }
            let place = word & !REST..=word | REST;
            assert!(table.range(place.clone()).eq(model.range(place).copied()), "step {step}");
            assert_eq!(table.len(), model.len());
        }
    }
}
