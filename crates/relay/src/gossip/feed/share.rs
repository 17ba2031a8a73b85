//! How much of what the pool has lately taken the feed has brought, first or not.

use std::time::Duration;

use ferro_wire::Moment;

/// Both counts halve this often.
const HALF_LIFE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Share {
    brought: u64,
    taken: u64,
    /// The total of transactions accepted from peers, as far as it has been counted.
    counted: u64,
    halves_at: Moment,
}

impl Share {
    pub(super) fn note_brought(&mut self, txs: usize) {
        self.brought += txs as u64;
    }

    /// Takes that total, at a tick.
    pub(super) fn review(&mut self, accepted: u64, now: Moment) {
        self.taken += accepted - std::mem::replace(&mut self.counted, accepted);
        if now >= self.halves_at {
            (self.brought, self.taken) = (self.brought / 2, self.taken / 2);
            self.halves_at = now + HALF_LIFE;
        }
    }

    /// Whether it has brought anything, and nearly all.
    pub(super) fn suffices(&self) -> bool {
        8 * self.brought > 7 * self.taken
    }
}
