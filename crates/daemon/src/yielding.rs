//! Leaving a full host's cores to the wallets, this node's and its neighbours'.
//!
//! The kernel shares cores equally among the threads that want one. When a block reaches fifty relays on eight cores, a
//! thread that is saving rescues gets as little as each that is only catching up. No process may raise a priority that it
//! has lowered, so a relay that waits long for cores puts its [bulk](is_bulk) work off instead, between short bursts.
//! The others then wait less, and so yield less: the cores stay in use, with short queues.
//! `journal/yielding.md` has the figures.

use std::time::Duration;

use ferro_relay::scheduler::{Source, Turn, Work};
use ferro_wire::Moment;

use crate::core_times::CoreTimes;

/// The CPU time of bulk work between two looks at the host.
const BURST: Duration = Duration::from_millis(8);
/// However long a burst was, the next follows this soon.
const LONGEST: Duration = Duration::from_millis(160);
/// A thread may wait this long for a core, for each second that it runs, before the host counts as full.
const TOLERATED: f64 = 0.25;
/// It yields for this many times as long as it has waited beyond that.
const PER_WAIT: f64 = 8.;
/// Bulk work may always have this share of a core, since other programs may not yield in return. The second is for a
/// host that is said to be shared with other nodes.
const LEAST_SHARE: [f64; 2] = [1. / 3., 1. / 20.];

pub(crate) struct Yielding {
    least_share: f64,
    burst_began: Moment,
    burst: Duration,
    /// The thread's totals at the last look, and what it had in the last few bursts.
    totals: CoreTimes,
    lately: CoreTimes,
}

/// Whether no wallet's call and no rescue waits for this, or not for long. Strangers' links may bring one to be carried.
pub(crate) fn is_bulk(turn: Turn) -> bool {
    matches!(
        turn,
        (Work::Tip | Work::Fresh | Work::Repair, Source::Own) | (Work::Fresh, Source::Links)
    )
}

impl Yielding {
    pub(crate) fn new(is_host_shared: bool) -> Self {
        let (burst, totals, lately) = Default::default();
        let least_share = LEAST_SHARE[usize::from(is_host_shared)];
        Self { least_share, burst_began: Moment::START, burst, totals, lately }
    }

    /// When bulk work may go on.
    pub(crate) fn until(&self) -> Moment {
        self.burst_began
    }

    /// Notes some bulk work, and returns whether that completes a burst.
    pub(crate) fn charge(&mut self, took: Duration) -> bool {
        self.burst += took;
        self.burst >= BURST
    }

    /// Decides when the next burst begins, by the thread's `totals`.
    pub(crate) fn end_burst(&mut self, totals: CoreTimes, may_yield: bool, now: Moment) {
        let new = totals.since(std::mem::replace(&mut self.totals, totals));
        self.lately.ran = self.lately.ran / 2 + new.ran;
        self.lately.waited = self.lately.waited / 2 + new.waited;
        let (burst, crowding) = (std::mem::take(&mut self.burst), self.lately.crowding());
        let stretch = match crowding - TOLERATED {
            excess if may_yield && excess > 0. => 1. + crowding + PER_WAIT * excess,
            _ => 0.,
        };
        let due = self.burst_began + burst.mul_f64(stretch.min(self.least_share.recip()));
        self.burst_began = due.clamp(now, now + LONGEST);
    }
}
