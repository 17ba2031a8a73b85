//! Every chunk of every cluster, best first.

use std::cmp::Ordering;
use std::ops::{Bound, Range, RangeBounds};

use ferro_chain::prefetch;
use ferro_linearize::{FeeRate, Histogram};
use smallvec::SmallVec;

use super::page::{HINT_BITS, Key};
use super::sorted::SortedSet;
use super::{TxSlot, TxSlotSet};

/// How far `mark` may be from the end of the next block. That bounds the walk needed to find that
/// end.
const MAX_DRIFT_VBYTES: u64 = 8_000;

/// A chunk's place in the order: by falling feerate, then older clusters first, then by position
/// in the cluster, which keeps parents ahead of children that pay the same.
#[derive(Clone, Copy, Debug)]
pub struct ChunkKey {
    fee: i64,
    size: u32,
    /// Its first member.
    pub slot: TxSlot,
    /// The cluster's arrival number, then a byte each for the positions where it starts and ends.
    rank: u64,
}

/// The chunks of a few clusters.
pub type ChunkKeys = SmallVec<[ChunkKey; 4]>;

pub struct ChunkIndex {
    keys: SortedSet<ChunkKey>,
    /// It counts as one of them, and joins them once its page has had time to arrive.
    newest: Option<ChunkKey>,
    vbytes: u64,
    fee_sat: i64,
    histogram: Histogram,
    /// No chunk is smaller, so a template with less room than this is finished.
    least_vbytes: u32,
    block_vbytes: u64,
    /// A place near the end of the next block, and the size of all that is ahead of it.
    mark: ChunkKey,
    ahead_vbytes: u64,
}

impl ChunkKey {
    /// Behind every real chunk.
    pub const LAST: Self = Self { fee: -1, size: 1, slot: TxSlot::NONE, rank: 0 };

    pub fn new(feerate: FeeRate, slot: TxSlot, arrival: u64, positions: Range<usize>) -> Self {
        let rank = arrival << 16 | (positions.start as u64) << 8 | positions.end as u64;
        Self { fee: feerate.fee, size: feerate.size, slot, rank }
    }

    /// Where a chunk would go that is not pooled yet: behind all that pay as much.
    pub fn of_newcomer(feerate: FeeRate) -> Self {
        Self { fee: feerate.fee, size: feerate.size, slot: TxSlot::NONE, rank: u64::MAX }
    }

    /// Ahead of every real chunk of this feerate, and behind all that pay more.
    pub fn first_of(feerate: FeeRate) -> Self {
        Self::new(feerate, TxSlot::NONE, 0, 0..0)
    }

    pub fn feerate(&self) -> FeeRate {
        FeeRate::new(self.fee, self.size)
    }

    pub fn vbytes(&self) -> u64 {
        self.size.into()
    }

    /// The arrival number that names its cluster.
    pub fn arrival(&self) -> u64 {
        self.rank >> 16
    }

    /// Where its members are in its cluster.
    pub fn positions(&self) -> Range<usize> {
        usize::from((self.rank >> 8) as u8)..usize::from(self.rank as u8)
    }
}

impl Key for ChunkKey {
    const FILLER: Self = Self::LAST;

    /// The top of its feerate as a float, whose division keeps the order. A fee that a float would round is above the range.
    #[inline]
    #[allow(
        clippy::manual_clamp,
        reason = "a feerate with no size must come first, and `clamp` keeps NaN"
    )]
    fn hint(&self) -> u32 {
        const HIGHEST: f64 = (1 << 21) as f64;
        const DOUBLING_BITS: u32 = 5;
        let rate = (self.fee as f64 / f64::from(self.size)).min(HIGHEST).max(f64::MIN_POSITIVE);
        let shift = f64::MANTISSA_DIGITS - 1 + DOUBLING_BITS - HINT_BITS;
        ((HIGHEST.to_bits() - rate.to_bits()) >> shift).min((1 << HINT_BITS) - 1) as u32
    }
}

impl Ord for ChunkKey {
    fn cmp(&self, other: &Self) -> Ordering {
        other.feerate().cmp_rate(self.feerate()).then(self.rank.cmp(&other.rank))
    }
}

impl PartialOrd for ChunkKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }

    /// Without a branch, since a search cannot predict any.
    #[inline]
    fn lt(&self, other: &Self) -> bool {
        let lead = self.feerate().lead_over(other.feerate());
        lead + i128::from(self.rank < other.rank) > 0
    }

    #[inline]
    fn le(&self, other: &Self) -> bool {
        !other.lt(self)
    }
}

impl PartialEq for ChunkKey {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for ChunkKey {}

impl ChunkIndex {
    pub fn new(block_vbytes: u64) -> Self {
        Self {
            keys: SortedSet::default(),
            newest: None,
            fee_sat: 0,
            vbytes: 0,
            histogram: Histogram::default(),
            least_vbytes: u32::MAX,
            block_vbytes,
            mark: ChunkKey::LAST,
            ahead_vbytes: 0,
        }
    }

    pub fn insert(&mut self, key: ChunkKey) {
        self.keys.prefetch(&key);
        self.place_newest();
        self.newest = Some(key);
        self.count(key);
    }

    fn place_newest(&mut self) {
        let is_new = self.newest.take().is_none_or(|key| self.keys.insert(key));
        assert!(is_new, "a chunk is indexed once");
    }

    fn count(&mut self, key: ChunkKey) {
        self.vbytes += key.vbytes();
        self.fee_sat += key.fee;
        self.histogram.add(key.feerate());
        self.least_vbytes = self.least_vbytes.min(key.size);
        if key < self.mark {
            self.ahead_vbytes += key.vbytes();
        }
    }

    pub fn remove(&mut self, key: ChunkKey) {
        let is_newest = self.newest.take_if(|newest| *newest == key).is_some();
        assert!(is_newest || self.keys.remove(&key), "every chunk is indexed");
        self.uncount(key);
    }

    /// Removes `old` and adds `new`. A chunk that is in both stays where it is, and the others' pages arrive together.
    pub fn exchange(&mut self, mut old: ChunkKeys, mut new: ChunkKeys) {
        old.sort_unstable_by_key(|key| key.rank);
        new.retain(|key| {
            let twin = old.binary_search_by_key(&key.rank, |other| other.rank).ok();
            let is_same =
                |at: &usize| (old[*at].feerate(), old[*at].slot) == (key.feerate(), key.slot);
            let twin = twin.filter(is_same);
            twin.inspect(|at| old[*at].slot = TxSlot::NONE).is_none()
        });
        old.retain(|key| key.slot != TxSlot::NONE);
        old.iter().chain(&new).take(prefetch::BATCH).for_each(|key| self.keys.prefetch(key));
        old.into_iter().for_each(|key| self.remove(key));
        new.into_iter().for_each(|key| self.insert(key));
        self.follow_block_end();
    }

    /// Removes the chunks whose first members are `leaving`, and adds `arriving`, in one pass.
    pub fn replace(&mut self, leaving: &TxSlotSet, arriving: SortedSet<ChunkKey>) {
        self.place_newest();
        arriving.iter_back().for_each(|key| self.count(key));
        let mut keys = std::mem::take(&mut self.keys);
        let keep = |key: &ChunkKey| {
            let is_leaving = leaving.contains(key.slot);
            if is_leaving {
                self.uncount(*key);
            }
            !is_leaving
        };
        keys.retain_and_merge(keep, arriving);
        self.keys = keys;
        self.follow_block_end();
    }

    fn uncount(&mut self, key: ChunkKey) {
        self.vbytes -= key.vbytes();
        self.fee_sat -= key.fee;
        self.histogram.remove(key.feerate());
        if key < self.mark {
            self.ahead_vbytes -= key.vbytes();
        }
    }

    /// The chunks behind `after`, best first.
    pub fn iter_after(&self, after: Option<ChunkKey>) -> impl Iterator<Item = ChunkKey> {
        self.iter_from(after.map_or(Bound::Unbounded, Bound::Excluded))
    }

    fn iter_from(&self, start: Bound<ChunkKey>) -> impl Iterator<Item = ChunkKey> {
        let newest = self.newest.filter(|key| (start, Bound::Unbounded).contains(key));
        merged(self.keys.iter_from(start), newest, ChunkKey::lt)
    }

    fn iter_back_from(&self, end: ChunkKey) -> impl Iterator<Item = ChunkKey> {
        merged(self.keys.iter_back_from(end), self.newest.filter(|key| *key < end), ChunkKey::gt)
    }

    /// The chunk just ahead of `key`.
    pub fn ahead_of(&self, key: ChunkKey) -> Option<ChunkKey> {
        self.iter_back_from(key).next()
    }

    pub fn worst_first(&self) -> impl Iterator<Item = ChunkKey> {
        merged(self.keys.iter_back(), self.newest, ChunkKey::gt)
    }

    /// The best chunk that the next block has no room for.
    pub fn first_left_out(&self) -> Option<ChunkKey> {
        self.first_beyond(self.block_vbytes)
    }

    /// The best chunk that does not fit in the first `depth_vbytes`. It is found by walking from the
    /// end of the next block or of the pool, so `depth_vbytes` should be near one of them.
    pub fn first_beyond(&self, depth_vbytes: u64) -> Option<ChunkKey> {
        Some(self.end_of(depth_vbytes).0).filter(|&key| key != ChunkKey::LAST)
    }

    /// Moves the mark back to the end of the next block, if it has drifted.
    pub fn follow_block_end(&mut self) {
        if self.ahead_vbytes.abs_diff(self.vbytes.min(self.block_vbytes)) > MAX_DRIFT_VBYTES {
            (self.mark, self.ahead_vbytes) = self.end_of(self.block_vbytes);
        }
    }

    /// That chunk, or [`ChunkKey::LAST`], with the size of all that is ahead of it.
    pub fn end_of(&self, depth_vbytes: u64) -> (ChunkKey, u64) {
        if self.vbytes <= depth_vbytes {
            return (ChunkKey::LAST, self.vbytes);
        }
        let is_mark_nearer = self.ahead_vbytes.abs_diff(depth_vbytes) < self.vbytes - depth_vbytes;
        let (mark, mut ahead_vbytes) = if is_mark_nearer {
            (self.mark, self.ahead_vbytes)
        } else {
            (ChunkKey::LAST, self.vbytes)
        };
        let found = if ahead_vbytes > depth_vbytes {
            self.iter_back_from(mark).find(|key| {
                ahead_vbytes -= key.vbytes();
                ahead_vbytes <= depth_vbytes
            })
        } else {
            self.iter_from(Bound::Included(mark)).find(|key| {
                let fits = ahead_vbytes + key.vbytes() <= depth_vbytes;
                ahead_vbytes += if fits { key.vbytes() } else { 0 };
                !fits
            })
        };
        (found.expect("there is more than that"), ahead_vbytes)
    }

    pub fn vbytes(&self) -> u64 {
        self.vbytes
    }

    pub fn fee_sat(&self) -> u64 {
        self.fee_sat.cast_unsigned()
    }

    pub fn histogram(&self) -> &Histogram {
        &self.histogram
    }

    pub fn least_vbytes(&self) -> u64 {
        self.least_vbytes.into()
    }

    pub fn allocated_bytes(&self) -> usize {
        self.keys.allocated_bytes()
    }
}

/// `keys`, with `extra` in front of the first that it `precedes`.
fn merged(
    keys: impl Iterator<Item = ChunkKey>,
    mut extra: Option<ChunkKey>,
    precedes: impl Fn(&ChunkKey, &ChunkKey) -> bool,
) -> impl Iterator<Item = ChunkKey> {
    let mut keys = keys.peekable();
    std::iter::from_fn(move || {
        let is_next = |extra: &mut ChunkKey| keys.peek().is_none_or(|key| precedes(extra, key));
        extra.take_if(is_next).or_else(|| keys.next())
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_walk_agrees_with_a_sorted_list_after_each_exchange() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut index, mut clusters) = (ChunkIndex::new(9_000), vec![ChunkKeys::new(); 100]);
        let spelled = |key: ChunkKey| (key, key.feerate(), key.slot);
        for _ in 0..3_000 {
            // There are so few feerates that a chunk often comes back, or one that only sorts as it does.
            let (arrival, chunks) = (rng.random_range(0..100), rng.random_range(0..5));
            let new = ChunkKeys::from_iter((0..chunks).map(|at| {
                let feerate = FeeRate::new(rng.random_range(1..3), 100 * rng.random_range(1..3));
                ChunkKey::new(feerate, TxSlot(rng.random_range(0..2)), arrival as u64, at..at + 1)
            }));
            index.exchange(std::mem::replace(&mut clusters[arrival], new.clone()), new);

            let mut all = Vec::from_iter(clusters.iter().flatten().copied());
            all.sort_unstable();
            assert!(index.iter_after(None).map(spelled).eq(all.iter().copied().map(spelled)));
            assert!(index.worst_first().eq(all.iter().rev().copied()));
            for key in &clusters[arrival] {
                let at = all.binary_search(key).unwrap();
                assert!(index.iter_after(Some(*key)).eq(all[at + 1..].iter().copied()));
                assert_eq!(index.ahead_of(*key), all[..at].last().copied());
            }
            let mut vbytes = 0;
            let left_out = all.into_iter().find(|key| {
                vbytes += key.vbytes();
                vbytes > 9_000
            });
            assert_eq!(index.first_left_out(), left_out);
        }
    }

    #[test]
    fn hints_never_contradict_the_order_of_chunks() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut keys = vec![ChunkKey::LAST];
        for _ in 0..20_000 {
            let fee = rng.random_range(0..i64::MAX / 4) >> rng.random_range(0..62);
            let size = (rng.random_range(0..u32::MAX / 4) >> rng.random_range(0..30)) + 1;
            let alike =
                [(fee, size), (3 * fee, 3 * size), (fee + 1, size), (3 * fee + 1, 3 * size)];
            keys.extend(alike.map(|(fee, size)| ChunkKey::first_of(FeeRate::new(fee, size))));
        }
        keys.sort_unstable();
        assert!(keys.is_sorted_by_key(|key| key.hint()) && ChunkKey::LAST.hint() < 1 << HINT_BITS);
        assert!(keys.windows(2).all(|pair| pair[0] != pair[1] || pair[0].hint() == pair[1].hint()));
        let [one, other] =
            [1_410, 1_411].map(|fee| ChunkKey::first_of(FeeRate::new(fee, 141)).hint());
        assert!(one > other);
    }
}
