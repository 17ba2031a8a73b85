//! The floor (rule 2).

use ferro_linearize::FeeRate;

use crate::{Limits, SatRate};

/// The least feerate that the pool admits, as an exact fraction.
#[derive(Clone, Copy)]
pub(crate) struct Floor {
    feerate: FeeRate,
    minimum: FeeRate,
    increment: SatRate,
}

impl Floor {
    pub fn new(limits: &Limits) -> Self {
        let minimum = limits.min_relay_feerate();
        Self { feerate: minimum, minimum, increment: limits.incremental_sat_per_byte }
    }

    pub fn feerate(self) -> FeeRate {
        self.feerate
    }

    /// The floor once a chunk of this feerate has been evicted.
    pub fn above(self, evicted: FeeRate) -> Self {
        Self { feerate: self.feerate.higher(self.increment.added_to(evicted)), ..self }
    }

    /// The floor after a block of this price.
    pub fn at_most(self, price: FeeRate) -> Self {
        Self { feerate: self.feerate.lower(self.minimum.higher(price)), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evictions_only_raise_the_floor_and_blocks_only_lower_it() {
        let floor = Floor::new(&Limits::default()).above(FeeRate::new(1_000, 141));
        assert_eq!(floor.feerate, FeeRate::new(1_141, 141));
        assert_eq!(floor.above(FeeRate::new(999, 141)).feerate, floor.feerate);
        assert_eq!(floor.at_most(FeeRate::new(1_142, 141)).feerate, floor.feerate);
        assert_eq!(floor.at_most(FeeRate::new(1_140, 141)).feerate, FeeRate::new(1_140, 141));
        assert_eq!(floor.at_most(FeeRate::new(0, 1)).feerate, FeeRate::new(1, 1));
    }
}
