//! When to try a contact again.

use std::time::Duration;

use ferro_wire::{Contact, Moment};
use rand::Rng;

const FIRST_WAIT: Duration = Duration::from_millis(100);

/// A contact, with the record of our failures to reach it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Retry {
    pub(super) contact: Contact,
    pub(super) failures: u16,
    pub(super) due: Moment,
}

impl Retry {
    pub(super) fn new(contact: Contact) -> Self {
        Self { contact, failures: 0, due: Moment::START }
    }

    /// Waits twice as long as last time, up to `longest`. The wait is shortened at random by up to
    /// half, so that those who lost a peer together do not come back together.
    pub(super) fn fail(&mut self, now: Moment, longest: Duration, rng: &mut impl Rng) {
        let wait = (FIRST_WAIT * (1 << self.failures.min(16))).min(longest);
        self.failures = self.failures.saturating_add(1);
        self.due = now + wait.mul_f32(rng.random_range(0.5..=1.0));
    }
}
