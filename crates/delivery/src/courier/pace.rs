//! Tells whether a line of first offers is moving, so that questions and copies would only slow it.

use std::time::Duration;

use ferro_wire::Moment;

/// A line from which this many have been taken within this time counts as *brisk* for as long again.
const BRISK: (usize, Duration) = (64, Duration::from_secs(1));

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// How many have been taken since when.
    taken: (usize, Moment),
    brisk_until: Moment,
}

impl Pace {
    pub fn note_taken(&mut self, more: usize, now: Moment) {
        let (count, since) = self.taken;
        self.taken = if now - since > BRISK.1 { (more, now) } else { (count + more, since) };
        if self.taken.0 >= BRISK.0 {
            (self.taken, self.brisk_until) = ((0, now), now + BRISK.1);
        }
    }

    pub fn is_brisk(&self, now: Moment) -> bool {
        now < self.brisk_until
    }
}
