//! The rhythm of gossip.
//!
//! Ticks keep their phase whatever the traffic, so the time of an announcement says nothing of where
//! a payment began.

use std::time::Duration;

use ferro_wire::Moment;

/// With nothing in hand, gossip wakes once in this many ticks, for pool sync and expiry.
const IDLE_TICKS: u32 = 10;

pub(super) struct Ticker {
    pub(super) period: Duration,
    /// Some moment in the rhythm.
    phase: Moment,
    pub(super) next: Moment,
}

impl Ticker {
    pub(super) fn new(period: Duration, first: Moment) -> Self {
        Self { period, phase: first, next: first }
    }

    /// A tick has run.
    pub(super) fn rest(&mut self, is_busy: bool, now: Moment) {
        self.next = self.latest(now) + self.period * if is_busy { 1 } else { IDLE_TICKS };
    }

    /// Makes sure that the coming tick is not skipped.
    pub(super) fn wake(&mut self, now: Moment) {
        if self.next > now + self.period {
            self.next = self.latest(now) + self.period;
        }
    }

    /// Makes sure of the first tick after `due`.
    pub(super) fn wake_by(&mut self, due: Moment, now: Moment) {
        if due < self.next {
            self.next = self.next.min(self.latest(due.max(now)) + self.period);
        }
    }

    /// The last moment in the rhythm that is not after `now`.
    fn latest(&self, now: Moment) -> Moment {
        let period_micros = self.period.as_micros();
        let micros = (now - self.phase).as_micros() / period_micros * period_micros;
        self.phase + Duration::from_micros(micros as u64)
    }
}
