//! A herd is shared out among all builders in *stripes*, so that each has little to pass on.

use ferro_relay::heartbeats::bit_of;
use ferro_wire::courier::{BuilderSet, MAX_BATCH_TXS};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::builders::positions;

/// The builders of a stripe. Either may be slow or swallow it, and each costs every builder a copy.
const BUILDERS: usize = 2;
/// Its closes, which fill one message.
const CLOSES: usize = MAX_BATCH_TXS / 2;

#[derive(Debug, Default)]
pub(super) struct Stripe {
    builders: BuilderSet,
    closes_left: usize,
}

impl Stripe {
    /// The builders for one more close, if this stripe has room and they are all `among` these.
    pub fn extend(&mut self, among: BuilderSet) -> Option<BuilderSet> {
        self.closes_left = self.closes_left.checked_sub(1)?;
        (self.builders & !among == 0).then_some(self.builders)
    }

    /// Begins the next with one close. Its builders are drawn by lot, so that no two are always together. The `fit` come first.
    pub fn begin(&mut self, among: BuilderSet, fit: BuilderSet, rng: &mut impl Rng) -> BuilderSet {
        let mut builders: BuilderSet = 0;
        for some in [among & fit, among & !fit] {
            let wanted = BUILDERS - builders.count_ones() as usize;
            builders |=
                positions(some).map(bit_of).choose_multiple(rng, wanted).iter().sum::<BuilderSet>();
        }
        *self = Self { builders, closes_left: CLOSES - 1 };
        builders
    }
}
