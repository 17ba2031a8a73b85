//! What batches have brought, and the pool has yet to judge.
//!
//! Nearly every package is judged at once. One that needs a job or a second chance moves to a second line, which the
//! intake drains as fast as it gets time for signatures. So a herd takes as long as this host needs for it, and
//! holds up no payment meanwhile.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_wire::gossip::{Package, bytes_of};
use ferro_wire::{LinkId, Moment};

/// The longest that a plain package waits.
pub(super) const OLDEST: Duration = Duration::from_secs(20);
/// What each line may hold, and for how long. On a crowded host, the first outlasts a burst and a block, and the
/// second a herd. Past that the node cannot judge everything.
const LIMITS: [(u64, Duration); 2] = [(32 << 20, OLDEST), (24 << 20, Duration::from_secs(60))];

#[derive(Default)]
pub(super) struct Backlog {
    pub(super) fresh: Line,
    pub(super) slow: Line,
    /// Something has been dropped, and a pool sync must find it once there is time.
    pub(super) has_shed: bool,
}

#[derive(Default)]
pub(super) struct Line {
    arrivals: VecDeque<Arrival>,
    bytes: u64,
}

pub(super) struct Arrival {
    pub(super) link: LinkId,
    pub(super) at: Moment,
    pub(super) package: Package,
}

impl Backlog {
    pub(super) fn bytes(&self) -> u64 {
        self.fresh.bytes + self.slow.bytes
    }

    /// All that came before this has been judged, or is in the intake.
    pub(super) fn judged_until(&self) -> Moment {
        self.fresh.oldest().min(self.slow.oldest())
    }

    /// Drops the older half of a line that is over a limit, much of which a block will bring. Returns when the
    /// newest of that came.
    pub(super) fn shed(&mut self, now: Moment) -> Option<Moment> {
        let mut until = None;
        for (line, (bytes, wait)) in [&mut self.fresh, &mut self.slow].into_iter().zip(LIMITS) {
            if line.bytes <= bytes && now - line.oldest() <= wait {
                continue;
            }
            while line.bytes > bytes / 2 || now - line.oldest() > wait / 2 {
                until = until.max(line.link().and_then(|link| line.pop(link)).map(|it| it.at));
            }
        }
        self.has_shed |= until.is_some();
        until
    }

    /// Says whether the link had brought any of it.
    pub(super) fn forget(&mut self, link: LinkId) -> bool {
        let before = self.bytes();
        for Line { arrivals, bytes } in [&mut self.fresh, &mut self.slow] {
            arrivals.retain(|arrival| arrival.link != link);
            *bytes = arrivals.iter().map(|arrival| bytes_of(&arrival.package)).sum();
        }
        self.bytes() < before
    }
}

impl Line {
    pub(super) fn push(&mut self, arrival: Arrival) {
        self.bytes += bytes_of(&arrival.package);
        self.arrivals.push_back(arrival);
    }

    /// Takes the oldest, if this link has brought it.
    pub(super) fn pop(&mut self, link: LinkId) -> Option<Arrival> {
        let arrival = self.arrivals.pop_front_if(|arrival| arrival.link == link)?;
        self.bytes -= bytes_of(&arrival.package);
        Some(arrival)
    }

    /// Who has brought the oldest.
    pub(super) fn link(&self) -> Option<LinkId> {
        self.arrivals.front().map(|arrival| arrival.link)
    }

    pub(super) fn oldest(&self) -> Moment {
        self.arrivals.front().map_or(Moment::NEVER, |arrival| arrival.at)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    pub(super) fn packages(&self) -> impl Iterator<Item = &Package> {
        self.arrivals.iter().map(|arrival| &arrival.package)
    }
}
