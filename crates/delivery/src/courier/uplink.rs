//! Large offers take turns, because all routes share the node's way out.
//!
//! Forty copies at once would each crawl, and would starve gossip, which needs only one. So a window bounds the
//! large offers that are unanswered, at all builders together. It grows while answers are quick. Meanwhile the
//! other builders are asked, and those that gossip has reached are sent nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_wire::Moment;
use ferro_wire::courier::{BuilderSet, ParcelId};

/// The first window, which is half a second at 10 Mbit/s, and the widest.
const WINDOW_BYTES: [u64; 2] = [640 << 10, 64 << 20];
/// An answer that is quicker than the first of these widens the window. One slower than the second narrows it.
const ANSWER_TIMES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(1)];
/// The least and the most time for which an unanswered offer keeps its place in the window.
const HOLDS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];

#[derive(Debug)]
pub(super) struct Uplink {
    /// The bytes of each offer that has a place, oldest first, and their sum.
    flying: BTreeMap<(Moment, BuilderSet, ParcelId), u64>,
    bytes: u64,
    window_bytes: u64,
    /// For how long a large offer may be taken to be still on its way.
    pub hold: Duration,
    answered_at: Moment,
    /// How long anything may wait behind large offers: what the last one took, unless a check has since been quick.
    pub queue: Duration,
    /// Every other turn is the best parcel's. The rest go round, so that one copy of each gets out early.
    is_bests_turn: bool,
    last_in_round: ParcelId,
}

impl Uplink {
    pub fn has_room(&self) -> bool {
        self.bytes <= self.window_bytes
    }

    /// The parcel after which the one whose turn it is comes, unless that is the best.
    pub fn turn_after(&self) -> Option<ParcelId> {
        (!self.is_bests_turn).then_some(self.last_in_round)
    }

    pub fn note_offer(&mut self, builder: BuilderSet, id: ParcelId, bytes: u64, now: Moment) {
        self.bytes += bytes;
        self.bytes -= self.flying.insert((now, builder, id), bytes).unwrap_or(0);
        if !self.is_bests_turn {
            self.last_in_round = id;
        }
        self.is_bests_turn = !self.is_bests_turn;
    }

    pub fn note_answer(&mut self, builder: BuilderSet, id: ParcelId, sent_at: Moment, now: Moment) {
        let (took, is_used) = (now - sent_at, 2 * self.bytes > self.window_bytes);
        let bytes = self.flying.remove(&(sent_at, builder, id)).unwrap_or(0);
        self.bytes -= bytes;
        if took <= ANSWER_TIMES[0] && is_used {
            self.window_bytes += bytes;
        } else if took > ANSWER_TIMES[1] {
            self.window_bytes = self.window_bytes.saturating_sub(bytes / 2);
        }
        self.window_bytes = self.window_bytes.clamp(WINDOW_BYTES[0], WINDOW_BYTES[1]);
        // An offer that lost its place while on its way would let in another, and the queue would grow without end.
        self.hold = (2 * took.min(self.hold)).clamp(HOLDS[0], HOLDS[1]);
        (self.answered_at, self.queue) =
            (now, if took > ANSWER_TIMES[1] { took } else { Duration::ZERO });
    }

    pub fn note_checked(&mut self, took: Duration) {
        if took <= ANSWER_TIMES[1] {
            self.queue = Duration::ZERO;
        }
    }

    /// Frees the places that silent builders hold. If none has answered meanwhile, the way out may be very slow. Then
    /// one offer goes at a time, and is given longer.
    pub fn handle_timeout(&mut self, now: Moment) {
        let mut is_stalled = false;
        while self.poll_timeout() <= now
            && let Some(((sent_at, ..), bytes)) = self.flying.pop_first()
        {
            self.bytes -= bytes;
            is_stalled |= self.answered_at < sent_at;
        }
        if is_stalled {
            (self.window_bytes, self.hold) = (0, (2 * self.hold).min(HOLDS[1]));
        }
    }

    pub fn poll_timeout(&self) -> Moment {
        self.flying.keys().next().map_or(Moment::NEVER, |(sent_at, ..)| *sent_at + self.hold)
    }
}

impl Default for Uplink {
    fn default() -> Self {
        Self {
            flying: BTreeMap::new(),
            bytes: 0,
            window_bytes: WINDOW_BYTES[0],
            hold: HOLDS[0],
            answered_at: Moment::START,
            queue: Duration::ZERO,
            is_bests_turn: true,
            last_in_round: ParcelId::BEST,
        }
    }
}
