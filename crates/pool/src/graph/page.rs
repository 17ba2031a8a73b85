//! One page of a [sorted set](super::sorted). Its keys stay where they were put, and a short list gives their order.

use std::ops::Range;
use std::slice::SliceIndex;

use ferro_chain::prefetch;

/// With keys of 24 bytes, a page just fits an allocation of 3,584.
pub const PAGE_LEN: usize = 127;
const CELL_BITS: u32 = 8;
pub const HINT_BITS: u32 = u32::BITS - CELL_BITS;

pub trait Key: Ord + Copy {
    /// What unused cells hold.
    const FILLER: Self;

    /// A number of [`HINT_BITS`] that is never less for a greater key. Keys are compared only where their hints are equal.
    fn hint(&self) -> u32;
}

#[repr(C)]
pub struct Page<K> {
    len: u32,
    /// Each cell once: those in use in the order of their keys, with the hint above the cell's number, and then the rest.
    order: [u32; PAGE_LEN],
    cells: [K; PAGE_LEN],
}

impl<K: Key> Page<K> {
    pub fn new() -> Box<Self> {
        let order = std::array::from_fn(|cell| cell as u32);
        Box::new(Self { len: 0, order, cells: [K::FILLER; PAGE_LEN] })
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// The key at this place in the order, after its hint.
    #[inline]
    pub fn at(&self, at: usize) -> (u32, K) {
        (self.used()[at] >> CELL_BITS, self.cells[cell_of(self.order[at])])
    }

    #[inline]
    pub fn holds_at(&self, at: usize, (hint, key): (u32, &K)) -> bool {
        let is_it = |entry: &u32| entry >> CELL_BITS == hint && self.cells[cell_of(*entry)] == *key;
        self.used().get(at).is_some_and(is_it)
    }

    /// How many keys have a lower hint, or have this one and are ahead.
    ///
    /// A page is seldom in the cache. Bisection would wait for its lines one after another, so all are asked for at once.
    #[inline]
    pub fn count_ahead(&self, hint: u32, is_ahead: impl Fn(&K) -> bool) -> usize {
        self.prefetch_order();
        let end = self.used().partition_point(|entry| entry >> CELL_BITS <= hint);
        let is_ahead =
            |entry: &u32| entry >> CELL_BITS < hint || is_ahead(&self.cells[cell_of(*entry)]);
        // A new key is mostly behind all that tie with it.
        match &self.used()[..end] {
            [rest @ .., last] if !is_ahead(last) => rest.partition_point(is_ahead),
            _ => end,
        }
    }

    #[inline]
    pub fn insert(&mut self, at: usize, (hint, key): (u32, K)) {
        let (len, cell) = (self.len(), cell_of(self.order[self.len()]));
        self.cells[cell] = key;
        self.order.copy_within(at..len, at + 1);
        self.order[at] = hint << CELL_BITS | cell as u32;
        self.len += 1;
    }

    /// Adds a key that is behind all others.
    #[inline]
    pub fn push(&mut self, (hint, key): (u32, K)) {
        let entry = &mut self.order[self.len as usize];
        self.cells[cell_of(*entry)] = key;
        *entry = hint << CELL_BITS | cell_of(*entry) as u32;
        self.len += 1;
    }

    #[inline]
    pub fn remove(&mut self, places: Range<usize>) {
        self.order[places.start..self.len as usize].rotate_left(places.len());
        self.len -= places.len() as u32;
    }

    /// Moves keys to the end of `other`.
    pub fn move_to(&mut self, other: &mut Self, places: Range<usize>) {
        self.fetched();
        places.clone().for_each(|at| other.push(self.at(at)));
        self.remove(places);
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&K) -> bool) {
        let mut kept = 0;
        for at in 0..self.len() {
            let is_kept = keep(&self.cells[cell_of(self.order[at])]);
            self.order.swap(kept, at);
            kept += usize::from(is_kept);
        }
        self.len = kept as u32;
    }

    /// The keys at these places, in order.
    #[inline]
    pub fn keys(
        &self,
        places: impl SliceIndex<[u32], Output = [u32]>,
    ) -> impl DoubleEndedIterator<Item = K> {
        self.used()[places].iter().map(|entry| self.cells[cell_of(*entry)])
    }

    /// All its keys in order, each after its hint.
    pub fn hinted(&self) -> impl Iterator<Item = (u32, K)> {
        (0..self.len()).map(|at| self.at(at))
    }

    /// Asks for all of it, since the processor cannot foresee the order of its cells.
    #[inline]
    pub fn fetched(&self) -> &Self {
        prefetch::all_of(self);
        self
    }

    #[inline]
    pub fn prefetch_order(&self) {
        prefetch::all_of(&self.order);
    }

    #[inline]
    fn used(&self) -> &[u32] {
        &self.order[..self.len()]
    }
}

#[inline]
fn cell_of(entry: u32) -> usize {
    entry as usize % (1 << CELL_BITS)
}
