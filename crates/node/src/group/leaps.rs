//! Notices a process that may have been resumed from a snapshot of its memory.
//!
//! Such a member has gone back in time as with an old disk, and must recover likewise. Its wall clock leaps ahead of its
//! running time, and all its links break. A clock that is merely set right breaks no link, and must not cost a vote.

use std::time::Duration;

use ferro_wire::{Clock, Moment};

/// Less than it takes to save a machine's memory and to resume it.
const LEAST_LEAP_MS: u64 = 1_000;
/// A link that is this much younger or older than a leap shows nothing. A dead one has been closed by then.
const AROUND: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Leaps {
    /// What the wall clock would have said at the start, going by its last reading.
    start_unix_ms: Option<u64>,
    leapt_at: Option<Moment>,
}

impl Leaps {
    /// Returns whether the member must recover. Its newest link has been up since `linked_since`.
    pub(super) fn review(&mut self, clock: Clock, linked_since: Option<Moment>) -> bool {
        let start_unix_ms = clock.unix_ms.saturating_sub(clock.now.as_micros() / 1_000);
        let before = self.start_unix_ms.replace(start_unix_ms);
        if before.is_some_and(|before| before + LEAST_LEAP_MS <= start_unix_ms) {
            self.leapt_at = Some(clock.now);
        }
        self.leapt_at.take_if(|at| *at + AROUND < clock.now);
        self.leapt_at.take_if(|at| linked_since.is_none_or(|since| *at < since + AROUND)).is_some()
    }
}
