//! What a peer has asked us for, and how fast it is served.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_wire::Moment;
use ferro_wire::blocks::BlockRequest;

/// Unused allowance is kept for this long.
const BURST: Duration = Duration::from_millis(100);

/// One peer's unanswered requests, and its rate limit.
#[derive(Default)]
pub(super) struct Client {
    pub(super) requests: VecDeque<BlockRequest>,
    /// Whether a job has its oldest requests.
    pub(super) is_waiting: bool,
    pub(super) pace: Pace,
    /// Until when it counts as fetching.
    pub(super) fetches_until: Moment,
}

/// A rate limit, kept as the earliest moment at which more may be sent.
#[derive(Clone, Copy, Default)]
pub(super) struct Pace(pub(super) Moment);

impl Pace {
    pub(super) fn charge(&mut self, bytes: u64, bytes_per_s: u64, now: Moment) {
        let idle = (now - self.0).saturating_sub(BURST);
        self.0 += idle + Duration::from_micros(bytes * 1_000_000 / bytes_per_s);
    }
}
