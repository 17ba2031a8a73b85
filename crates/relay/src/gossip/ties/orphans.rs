//! What a rival's pool spends from its branch is an orphan here until that branch has come.

use crate::Moment;
use crate::budget::Budget;
use crate::gossip::fetching::Want;

/// The orphans that we take from such a peer, each second and at once. More would come in vain, and
/// in the way of the blocks.
const ALLOWED: (u64, u64) = (50, 256);
/// Over a minute's worth. This bounds what a peer gains by claiming a branch that it withholds.
const MAX_REMEMBERED: usize = 4_096;

/// The orphans of one neighbour, whose branch we have only part of.
pub(in crate::gossip) struct EarlyOrphans {
    allowed: Budget,
    /// Their offers. The packages are too many to stay parked, and a sweep would take seconds.
    pub(super) wants: Vec<Want>,
}

impl EarlyOrphans {
    pub(super) fn new() -> Self {
        Self { allowed: Budget::new(ALLOWED.0, ALLOWED.1, Moment::START), wants: Vec::new() }
    }

    /// Whether one more request is allowed, if it and all that are `owed` should bring orphans.
    pub(in crate::gossip) fn allows_more(&self, owed: usize, now: Moment) -> bool {
        (owed as u64) < self.allowed.left(now)
    }

    pub(in crate::gossip) fn note(&mut self, want: Want, now: Moment) {
        self.allowed.spend(1, now);
        if self.wants.len() < MAX_REMEMBERED {
            self.wants.push(want);
        }
    }
}
