//! Tells which links make a flood of unpaid bytes. The intake's meter guards the processor, and would let in several
//! times what a builder's network can carry.

use std::collections::BTreeMap;

use ferro_relay::Budget;
use ferro_wire::{LinkId, Moment};

/// What one link may bring whatever the others do, in bytes a second and at once.
const QUIET_BYTES: (u64, u64) = (2 << 10, 16 << 10);

/// One kind of unpaid bytes.
pub(super) struct Excess {
    of_all: Budget,
    /// The most that one message takes of that, so that the largest is no flood by itself.
    most_bytes: u64,
    /// Only a flood gives a link one of these.
    of_each: BTreeMap<LinkId, Budget>,
}

impl Excess {
    /// All links together may bring this much, in bytes a second and at once.
    pub fn new((rate, burst): (u64, u64), now: Moment) -> Self {
        Self {
            of_all: Budget::new(rate, burst, now),
            most_bytes: burst / 2,
            of_each: BTreeMap::new(),
        }
    }

    /// Counts bytes, and returns whether they are too many both for all links and for this one.
    pub fn is_exceeded_by(&mut self, link: LinkId, bytes: u64, now: Moment) -> bool {
        let quiet = || Budget::new(QUIET_BYTES.0, QUIET_BYTES.1, now);
        !self.of_all.try_spend(bytes.min(self.most_bytes), now)
            && !self.of_each.entry(link).or_insert_with(quiet).try_spend(bytes, now)
    }

    pub fn handle_peer_down(&mut self, link: LinkId) {
        self.of_each.remove(&link);
    }
}
