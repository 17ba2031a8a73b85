//! How many requests one peer may have open, so that the intake's queue stays short.
//!
//! A delivery that stands in our own queue for longer than an offer waits is asked for again, of every
//! peer that offered it. A node that is behind would then do more for each transaction, and stay behind.
//! So a peer's quota follows the speed of its verdicts, and the backlog stays in the queues of offers.
//! There it takes a few bytes, the best goes first, and what a block takes is never fetched.
//!
//! That keeps the main loop busy with gossip, and a node that is short of CPU needs it for its wallets and
//! for blocks. So while it is *pressed* the quotas fall to a trickle, which is the best that each peer offers.

use std::time::Duration;

use ferro_wire::Moment;

/// The least quota. Those of all peers together must be judged well within the wait of an offer.
const LEAST: usize = 16;
/// The same while the node is pressed.
const TRICKLE: usize = 2;
/// The quota of a new link, and what an unused one falls back to.
const FIRST: usize = 256;
const IDLE: usize = 64;
/// How long a peer's deliveries should take to be judged, once all that it owes has come.
const BACKLOG: Duration = Duration::from_millis(100);
/// The outcomes over which their pace is averaged.
const SMOOTHING: u32 = 64;
/// The second copies that one slow outcome can explain, and the most that are remembered.
const EXPLAINED_COPIES: (usize, usize) = (8, 512);
/// A node is pressed if its tick is this late. So is one whose tip is late, if recent ticks were late by the
/// second figure. A late tip alone does not count, or a builder could throttle all gossip with a slow block.
const PRESSED: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(25));
/// The later a tick, the more the quotas are cut. But a pause is one tick, and they must soon be back after it.
const DEEPEST_CUT: usize = 8;

/// How short of CPU the node is, at one tick.
#[derive(Clone, Copy)]
pub(super) struct Pressure {
    /// What every quota is divided by.
    cut: usize,
    /// How late recent ticks were.
    lately: Duration,
}

impl Pressure {
    pub(super) fn new(late_by: Duration, lately_late_by: Duration, is_tip_late: bool) -> Self {
        let least = 1 + usize::from(is_tip_late && lately_late_by > PRESSED.1);
        let cut = 1 + (late_by.as_millis() / PRESSED.0.as_millis()) as usize;
        Self { cut: cut.clamp(least, DEEPEST_CUT), lately: lately_late_by }
    }
}

pub(super) struct Quota {
    /// In halves of a request.
    halves: usize,
    /// The requests that have no outcome yet, and those of them that have been answered.
    open: usize,
    answered: usize,
    /// The time between outcomes while any is awaited. The best deliveries are judged first, so how
    /// long each one waited would say little.
    pace: Duration,
    waiting_since: Moment,
    /// How many more second copies are put down to our own slowness.
    explained_copies: usize,
    /// What `halves` may grow to before the next tick.
    most: usize,
}

impl Quota {
    pub(super) fn new() -> Self {
        let (open, answered, pace, waiting_since, explained_copies) = Default::default();
        Self {
            halves: 2 * FIRST,
            open,
            answered,
            pace,
            waiting_since,
            explained_copies,
            most: usize::MAX,
        }
    }

    /// How many more requests may be opened.
    pub(super) fn left(&self) -> usize {
        (self.halves / 2).saturating_sub(self.open)
    }

    /// Whether it is so low only because the node has been pressed.
    pub(super) fn is_trickle(&self) -> bool {
        self.halves < 2 * LEAST
    }

    pub(super) fn note_request(&mut self) {
        self.open += 1;
    }

    pub(super) fn note_answer(&mut self, now: Moment) {
        if self.answered == 0 {
            self.waiting_since = now;
        }
        self.answered += 1;
    }

    /// `is_wanted` says whether offers are waiting for the quota.
    pub(super) fn note_outcome(&mut self, round_trip: Duration, is_wanted: bool, now: Moment) {
        let gap = now - std::mem::replace(&mut self.waiting_since, now);
        self.pace = (self.pace * (SMOOTHING - 1) + gap) / SMOOTHING;
        if self.pace * (self.halves / 2) as u32 > round_trip + BACKLOG {
            self.shrink();
        } else if is_wanted || self.halves < self.halves_in_use() {
            self.halves = self.most.min(self.halves + 2);
        }
        self.open -= 1;
        self.answered -= 1;
    }

    /// A request took so long to reach its outcome that other peers may have been asked too.
    pub(super) fn note_slowness(&mut self) {
        self.explained_copies =
            (self.explained_copies + EXPLAINED_COPIES.0).min(EXPLAINED_COPIES.1);
    }

    /// A second copy is quickly dropped, but after slow outcomes it shows that too much is open. Otherwise
    /// it shows nothing: anyone can cause one, with a twin or by being quicker.
    pub(super) fn note_duplicate(&mut self, round_trip: Duration, is_wanted: bool, now: Moment) {
        if self.explained_copies == 0 {
            return self.note_outcome(round_trip, is_wanted, now);
        }
        self.explained_copies -= 1;
        self.shrink();
        self.open -= 1;
        self.answered -= 1;
    }

    /// Shrinks a quota that is not being used. Otherwise every idle peer could add a full queue to
    /// an overload. Pressure shrinks any quota.
    pub(super) fn tick(&mut self, pressure: Pressure) {
        // A trickle stays one for a while, or each round trip would undo the cut.
        let is_held = pressure.cut > 1 || pressure.lately > PRESSED.0 && self.is_trickle();
        self.halves -= self.halves.saturating_sub(self.halves_in_use()) / 16;
        self.halves = (self.halves / pressure.cut).max(2 * TRICKLE);
        // Answers that cost nothing would otherwise open it so far that one delivery stalls the node.
        self.most = match (is_held, pressure.lately > PRESSED.1) {
            (true, _) => self.halves,
            (false, true) => self.halves + self.halves.max(2 * LEAST) / 4,
            (false, false) => usize::MAX,
        };
    }

    /// Lowers the quota at half the rate at which requests finish, so that new requests never stop
    /// altogether.
    fn shrink(&mut self) {
        self.halves -= usize::from(self.halves > 2 * LEAST);
    }

    /// Twice what is open, since offers come in batches.
    fn halves_in_use(&self) -> usize {
        2 * IDLE.max(2 * self.open)
    }
}
