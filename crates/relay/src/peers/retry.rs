//! When to try a contact again.

use std::time::Duration;

use ferro_wire::{Contact, Moment};
use rand::Rng;

use crate::Backoff;

/// A contact, with the record of our failures to reach it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Retry {
    pub(super) contact: Contact,
    pub(super) failures: u16,
    pub(super) due: Moment,
    backoff: Backoff,
}

impl Retry {
    pub(super) fn new(contact: Contact) -> Self {
        Self { contact, failures: 0, due: Moment::START, backoff: Backoff::default() }
    }

    pub(super) fn fail(&mut self, now: Moment, longest: Duration, rng: &mut impl Rng) {
        self.failures = self.failures.saturating_add(1);
        self.due = now + self.backoff.next_wait(longest, rng);
    }
}
