//! Waits that double after each failure.

use std::time::Duration;

use rand::Rng;

/// Exponential back-off with jitter. After a success, start a new one.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    next: Duration,
}

impl Backoff {
    /// One whose first wait is at most `first`.
    pub fn new(first: Duration) -> Self {
        Self { next: first }
    }

    /// Twice as long as last time, up to `longest`. The wait is shortened at random by up to half, so that those
    /// who failed together do not come back together.
    pub fn next_wait(&mut self, longest: Duration, rng: &mut impl Rng) -> Duration {
        let wait = self.next.min(longest);
        self.next = self.next.saturating_mul(2);
        wait.mul_f32(rng.random_range(0.5..=1.0))
    }
}

impl Default for Backoff {
    /// Starts at a tenth of a second, which suits a dial.
    fn default() -> Self {
        Self::new(Duration::from_millis(100))
    }
}
