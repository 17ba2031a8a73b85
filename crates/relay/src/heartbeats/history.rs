//! What one builder has been heard to say.

use std::collections::VecDeque;

use ferro_wire::Moment;
use ferro_wire::courier::Report;
use ferro_wire::heartbeat::{BuilderStatus, Refilled};

use super::{FRESH_FOR, Round};

/// The heights that are remembered. A node that is further behind forgets the oldest.
const MAX_HEIGHTS: usize = 16;

/// One heartbeat, and how new it is known to be.
#[derive(Clone, Copy, Debug)]
pub struct ReceivedBeat {
    /// What the builder said.
    pub status: BuilderStatus,
    /// It was said after this question was asked.
    pub round: Round,
    /// When that question was asked, or when it came unasked from the builder itself.
    pub at: Moment,
    /// The builder's own time then.
    pub stamp: u64,
}

impl ReceivedBeat {
    /// Whether it still counts.
    pub fn is_fresh(&self, now: Moment) -> bool {
        now - self.at < FRESH_FOR
    }
}

/// One builder's heartbeats.
#[derive(Debug, Default)]
pub struct BeatHistory {
    last: Option<ReceivedBeat>,
    last_ready: Option<ReceivedBeat>,
    /// The last that it said from a whole pool.
    last_whole: Option<BuilderStatus>,
    /// The last time that it named each height while it was ready, lowest and oldest first.
    heights: VecDeque<Named>,
}

#[derive(Clone, Copy, Debug)]
struct Named {
    height: u32,
    round: Round,
    at: Moment,
}

impl BeatHistory {
    /// The newest.
    pub fn last(&self) -> Option<&ReceivedBeat> {
        self.last.as_ref()
    }

    /// The newest in which the builder was ready.
    pub fn last_ready(&self) -> Option<&ReceivedBeat> {
        self.last_ready.as_ref()
    }

    /// Its prices. While it refills after a start, those from before stand in for what it has yet to read.
    /// The price of the next block does so only on the same tip, since a block takes what paid it.
    pub fn prices(&self) -> Option<Report> {
        let BuilderStatus { report, refilled, tip, .. } = self.last_ready?.status;
        match (refilled, self.last_whole) {
            (Refilled::Wholly, _) | (Refilled::NextBlock, None) => Some(report),
            (Refilled::NextBlock, Some(whole)) => {
                Some(Report { next_block: report.next_block, ..report.at_least(whole.report) })
            }
            (Refilled::Partly, whole) => {
                whole.filter(|whole| whole.tip == tip).map(|whole| report.at_least(whole.report))
            }
        }
    }

    /// The last question after which, and the last moment at which, the builder was ready and had nothing above `height`.
    pub fn last_at_most(&self, height: u32) -> Option<(Round, Moment)> {
        let named = self.heights.iter().rfind(|named| named.height <= height)?;
        Some((named.round, named.at))
    }

    pub(super) fn add(&mut self, beat: ReceivedBeat) {
        let beat =
            ReceivedBeat { at: self.last.map_or(beat.at, |last| last.at.max(beat.at)), ..beat };
        self.last = Some(beat);
        if beat.status.is_ready {
            let height = beat.status.tip.height;
            self.heights.retain(|named| named.height < height);
            if self.heights.len() == MAX_HEIGHTS {
                self.heights.pop_front();
            }
            self.heights.push_back(Named { height, round: beat.round, at: beat.at });
            self.last_ready = Some(beat);
            if beat.status.refilled == Refilled::Wholly {
                self.last_whole = Some(beat.status);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::{ChainView, MemoryView};
    use ferro_linearize::{Band, FeeRate};
    use ferro_wire::courier::BuildersTip;

    use super::*;

    #[test]
    fn a_refilling_builder_keeps_its_last_prices() {
        let report = |next_block, deeper| Report {
            floor: FeeRate::new(1, 1),
            next_block: FeeRate::new(next_block, 1),
            backlog: [Band::of(FeeRate::new(deeper, 1)); Report::BACKLOG_BLOCKS.len()],
        };
        let mut history = BeatHistory::default();
        let mut hear = |refilled, height, report| {
            let tip = BuildersTip { height, ..MemoryView::new().tip().into() };
            let (builder_peers, snapshot) = (0, None);
            let status = BuilderStatus {
                is_ready: true,
                tip,
                report,
                refilled,
                builder_peers,
                snapshot,
                listeners: 0,
                is_behind: false,
                is_congested: false,
            };
            history.add(ReceivedBeat { status, round: Round(0), at: Moment::START, stamp: 0 });
            history.prices()
        };
        assert_eq!(hear(Refilled::Partly, 3, report(1, 1)), None);
        assert_eq!(hear(Refilled::Wholly, 3, report(50, 40)), Some(report(50, 40)));
        assert_eq!(hear(Refilled::Partly, 3, report(1, 1)), Some(report(50, 40)));
        assert_eq!(hear(Refilled::Partly, 3, report(60, 1)), Some(report(60, 40)));
        assert_eq!(hear(Refilled::Partly, 4, report(1, 1)), None);
        assert_eq!(hear(Refilled::NextBlock, 4, report(45, 1)), Some(report(45, 40)));
        assert_eq!(hear(Refilled::Wholly, 4, report(45, 2)), Some(report(45, 2)));
    }
}
