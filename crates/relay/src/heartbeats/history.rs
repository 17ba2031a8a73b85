//! What one builder has been heard to say.

use std::collections::VecDeque;

use ferro_wire::Moment;
use ferro_wire::heartbeat::BuilderStatus;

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
        }
    }
}
