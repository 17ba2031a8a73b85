//! Stamps: the order in which changes count, on every node alike.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ferro_rpc::unix_us;

/// A clock in microseconds that never gives the same reading twice, and never goes back.
#[derive(Debug, Default)]
pub struct Stamps {
    /// The lowest stamp that may yet be given.
    next: AtomicU64,
}

impl Stamps {
    /// The first of `count` stamps in a row.
    pub fn take(&self, count: usize) -> u64 {
        self.next.fetch_max(unix_us(), Relaxed);
        self.next.fetch_add(count as u64, Relaxed)
    }

    /// Makes every later stamp higher than `stamp`.
    pub fn rise_above(&self, stamp: u64) {
        self.next.fetch_max(stamp.saturating_add(1), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stamps_rise_even_when_the_clock_is_behind_one_that_was_seen() {
        let (stamps, future) = (Stamps::default(), unix_us() + 3_600_000_000);
        assert!(stamps.take(5) + 5 <= stamps.take(1));
        stamps.rise_above(future);
        stamps.rise_above(7);
        assert_eq!([stamps.take(3), stamps.take(1)], [future + 1, future + 4]);
    }
}
