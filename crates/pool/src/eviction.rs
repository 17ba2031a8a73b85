//! The cap and the floor (rules 2 and 6).

use ferro_linearize::FeeRate;

use crate::graph::ChunkKey;
use crate::{Limits, Pool, RemoveCause};

/// The least feerate that the pool admits, as an exact fraction.
#[derive(Clone, Copy)]
pub(crate) struct Floor {
    feerate: FeeRate,
    minimum: FeeRate,
    increment_sat_per_vbyte: i64,
}

/// What the pool would be after [`Pool::drain`], without doing it.
#[derive(Clone, Copy)]
pub(crate) struct Outlook {
    /// The best chunk that would be gone.
    pub horizon: Option<ChunkKey>,
    pub vbytes: u64,
    pub floor: FeeRate,
}

impl Pool {
    /// Evicts the worst chunks until the pool is within its cap.
    pub(crate) fn drain(&mut self) {
        if self.vbytes() <= self.limits.max_vbytes {
            return;
        }
        self.improve(u64::MAX);
        while self.vbytes() > self.limits.max_vbytes {
            let worst = self.graph.index().worst_first().next().expect("the pool is not empty");
            self.floor = self.floor.above(worst.feerate());
            if self.graph.is_alone(worst.slot) {
                self.evict_alone(worst);
                continue;
            }
            let chunk: Vec<_> = self.graph.chunk_members(worst).collect();
            self.remove_with_descendants(chunk, RemoveCause::Evicted, &mut { u64::MAX });
        }
    }

    fn evict_alone(&mut self, chunk: ChunkKey) {
        self.note_departure(chunk.slot);
        let tx = &self.graph.payload(chunk.slot).tx;
        self.displaced.stir_around(tx);
        self.lookup.remove(tx, chunk.slot);
        self.graph.detach_cluster(chunk.slot);
        self.release(chunk.slot, RemoveCause::Evicted);
    }

    /// The pool as it is.
    pub(crate) fn present(&self) -> Outlook {
        Outlook { horizon: None, vbytes: self.vbytes(), floor: self.floor() }
    }

    /// The pool as a drain would leave it. Evicting a cluster's last chunk leaves its other chunks
    /// as they were, so that is the index with its end cut off.
    pub(crate) fn drained(&self) -> Outlook {
        let mut outlook = self.present();
        for worst in self.graph.index().worst_first() {
            if outlook.vbytes <= self.limits.max_vbytes {
                break;
            }
            outlook.vbytes -= worst.vbytes();
            outlook.horizon = Some(worst);
        }
        if let Some(best_evicted) = outlook.horizon {
            outlook.floor = self.floor.above(best_evicted.feerate()).feerate;
        }
        outlook
    }
}

impl Floor {
    pub fn new(limits: &Limits) -> Self {
        let minimum = limits.min_relay_feerate();
        let increment_sat_per_vbyte = limits.incremental_sat_per_byte.into();
        Self { feerate: minimum, minimum, increment_sat_per_vbyte }
    }

    pub fn feerate(self) -> FeeRate {
        self.feerate
    }

    /// The floor once a chunk of this feerate has been evicted.
    pub fn above(self, evicted: FeeRate) -> Self {
        let increment = self.increment_sat_per_vbyte * i64::from(evicted.size);
        Self { feerate: higher(self.feerate, evicted + FeeRate::new(increment, 0)), ..self }
    }

    /// The floor a block later. It rounds, upward, only when the denominator has no bit to spare,
    /// and so by less than a billionth of a sat per vbyte.
    pub fn halved(self) -> Self {
        let FeeRate { fee, size } = self.feerate;
        let half = match size.checked_mul(2) {
            Some(doubled) if fee % 2 == 1 => FeeRate::new(fee, doubled),
            _ => FeeRate::new((fee + 1) / 2, size),
        };
        Self { feerate: higher(self.minimum, half), ..self }
    }
}

/// `first`, unless `second` is higher.
pub(crate) fn higher(first: FeeRate, second: FeeRate) -> FeeRate {
    if second.cmp_rate(first).is_gt() { second } else { first }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_halves_exactly_down_to_the_minimum() {
        let floor = Floor::new(&Limits::default()).above(FeeRate::new(1_000, 141));
        assert_eq!(floor.feerate, FeeRate::new(1_141, 141));
        assert_eq!(floor.above(FeeRate::new(999, 141)).feerate, floor.feerate);
        assert_eq!(floor.halved().halved().halved().feerate, FeeRate::new(1_141, 8 * 141));
        assert_eq!(floor.halved().halved().halved().halved().feerate, FeeRate::new(1, 1));
    }

    #[test]
    fn the_highest_floor_comes_down_too() {
        let mut floor =
            Floor::new(&Limits::default()).above(FeeRate::new(2_100_000_000_000_000, 61));
        for _ in 0..45 {
            floor = floor.halved();
        }
        assert_eq!(floor.feerate, FeeRate::new(1, 1));
    }
}
