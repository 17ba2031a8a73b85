//! The packages that only the floor or the cap keeps out.
//!
//! Whether one fits depends on its feerate and its size, and a small package may fit where a larger
//! and better one does not. So they queue by size, and a round takes the best that fits from the heads
//! of those queues. It never walks over the packages that do not fit.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Bound;

use ferro_chain::{OutPoint, Tx};
use ferro_linearize::FeeRate;

use crate::{Pool, Refusal};

/// What a package needs of a full pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    fee_sat: i64,
    /// With `fee_sat`, the feerate of its worst chunk.
    chunk_vbytes: u32,
    /// The size of what is not pooled yet, or 0 for a replacement, which only has the floor to pass.
    vbytes: u32,
}

impl Room {
    pub(super) fn wanted_by(txs: &[Tx], refusal: &Refusal, pool: &Pool) -> Option<Self> {
        let FeeRate { fee, size } = refusal.feerate?;
        let absent = txs.iter().filter(|tx| !pool.contains(&tx.txid()));
        // Over the cap it may have been judged as after a drain, which can take its conflicts away.
        let has_neighbour =
            |coin: OutPoint| pool.spender(&coin).is_some() || pool.contains(&coin.txid);
        // A lighter witness that takes the place of a pooled one is a replacement too.
        let has_heavier_twin = |tx: &Tx| {
            pool.key_of(&tx.txid())
                .and_then(|key| pool.tx(key))
                .is_some_and(|twin| twin.weight() > tx.weight())
        };
        let may_replace = !refusal.conflicts.is_empty()
            || txs.iter().any(has_heavier_twin)
            || pool.vbytes() > pool.limits.max_vbytes
                && txs.iter().flat_map(Tx::outpoints).any(has_neighbour);
        let vbytes = if may_replace { 0 } else { absent.map(Tx::vsize).sum() };
        Some(Self { fee_sat: fee, chunk_vbytes: size, vbytes })
    }

    /// The weaker of two requirements: it is met whenever either of them is.
    pub(super) fn easier(self, other: Self) -> Self {
        let dearer = if other.feerate().cmp_rate(self.feerate()).is_gt() { other } else { self };
        Self { vbytes: self.vbytes.min(other.vbytes), ..dearer }
    }

    /// The feerate that the floor must fall to.
    pub fn feerate(self) -> FeeRate {
        FeeRate::new(self.fee_sat, self.chunk_vbytes)
    }
}

/// Every waiter that needs [`Room`].
#[derive(Debug)]
pub(super) struct RoomQueue<W> {
    by_vbytes: BTreeMap<u32, BTreeSet<Position<W>>>,
    /// No waiter pays more. While the floor is above it, a round need not look at the queues.
    best: Option<Position<W>>,
    /// While a round is under way, the next waiter of each size, with that size.
    heads: BinaryHeap<Reverse<(Position<W>, u32)>>,
    /// A package of this size did not fit in this round, so no later one that is as large will.
    too_large_vbytes: u32,
}

/// Sorts best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Position<W> {
    fee_sat: i64,
    chunk_vbytes: u32,
    waiter: W,
}

impl<W: Copy + Ord> RoomQueue<W> {
    pub(super) fn new() -> Self {
        Self {
            by_vbytes: BTreeMap::new(),
            best: None,
            heads: BinaryHeap::new(),
            too_large_vbytes: u32::MAX,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_vbytes.is_empty()
    }

    pub(super) fn insert(&mut self, waiter: W, room: Room) {
        let position = Position::new(waiter, room);
        self.by_vbytes.entry(room.vbytes).or_default().insert(position);
        self.best = self.best.into_iter().chain([position]).min();
    }

    pub(super) fn remove(&mut self, waiter: W, room: Room) {
        if let Some(queue) = self.by_vbytes.get_mut(&room.vbytes)
            && queue.remove(&Position::new(waiter, room))
            && queue.is_empty()
        {
            self.by_vbytes.remove(&room.vbytes);
        }
    }

    pub(super) fn start_round(&mut self, floor: FeeRate) {
        if self.best.is_none_or(|best| best.feerate().cmp_rate(floor).is_lt()) {
            return self.heads.clear();
        }
        let head =
            |(vbytes, queue): (&u32, &BTreeSet<_>)| Some(Reverse((*queue.first()?, *vbytes)));
        self.heads = self.by_vbytes.iter().filter_map(head).collect();
        self.best = self.heads.peek().map(|Reverse((head, _))| *head);
        self.too_large_vbytes = u32::MAX;
    }

    pub(super) fn is_in_round(&self) -> bool {
        !self.heads.is_empty()
    }

    pub(super) fn next(&mut self, pool: &Pool) -> Option<W> {
        while let Some(Reverse((head, vbytes))) = self.heads.pop() {
            if head.feerate().cmp_rate(pool.floor()).is_lt() {
                self.heads.clear();
            } else if vbytes >= self.too_large_vbytes || !pool.has_room(head.feerate(), vbytes) {
                self.too_large_vbytes = self.too_large_vbytes.min(vbytes);
            } else if let Some(queue) = self.by_vbytes.get(&vbytes) {
                let next = queue.range((Bound::Excluded(head), Bound::Unbounded)).next();
                self.heads.extend(next.map(|next| Reverse((*next, vbytes))));
                if queue.contains(&head) {
                    return Some(head.waiter);
                }
            }
        }
        None
    }
}

impl Pool {
    /// Whether evicting only chunks under `feerate` would make room for `vbytes` more.
    fn has_room(&self, feerate: FeeRate, vbytes: u32) -> bool {
        let mut excess = (self.vbytes() + u64::from(vbytes)).saturating_sub(self.limits.max_vbytes);
        let chunks = self.graph.index().worst_first();
        let mut worse = chunks.take_while(|chunk| chunk.feerate().cmp_rate(feerate).is_lt());
        vbytes == 0
            || excess == 0
            || worse.any(|chunk| {
                excess = excess.saturating_sub(chunk.vbytes());
                excess == 0
            })
    }
}

impl<W> Position<W> {
    fn new(waiter: W, room: Room) -> Self {
        Self { fee_sat: room.fee_sat, chunk_vbytes: room.chunk_vbytes, waiter }
    }

    fn feerate(&self) -> FeeRate {
        FeeRate::new(self.fee_sat, self.chunk_vbytes)
    }
}

impl<W: Ord> Ord for Position<W> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.feerate().cmp_rate(self.feerate()).then_with(|| self.waiter.cmp(&other.waiter))
    }
}

impl<W: Ord> PartialOrd for Position<W> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
