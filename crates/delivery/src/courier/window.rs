//! How fast one builder may be asked about parcels, or offered them again.
//!
//! Such *repeats* mostly add nothing to its pool, so it counts them as waste, and stops reading a link that wastes
//! more than its share. A rescue that has no lane must not be stuck behind them. So a run of repeats starts small,
//! grows with each round trip, shrinks when they begin to queue, and stops when the builder says so.

use std::time::Duration;

use ferro_wire::Moment;

use super::link::Request;

/// The unanswered repeats that a run starts with, which any builder tolerates, and the most.
pub(super) const FIRST_WINDOW: usize = 4;
const WIDEST: usize = 128;
/// A repeat has queued if its answer takes this much longer than the quickest of its run.
const QUEUED: Duration = Duration::from_millis(50);
/// The longest that we slow down when a builder asks us to, since the flood that caused it may end at any time.
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// A flooded builder reads a link without credit a few times a second. Lateness does not show that, since a besieged
/// intake or a full line delays all alike. What does is two requests that leave together, and are answered
/// this late and this far apart.
const LATE: Duration = Duration::from_millis(500);
const APART: Duration = Duration::from_millis(25);
/// The empty checks that are sent to test for that, and the least time between tests.
pub(super) const CHECKS_PER_TEST: usize = 2;
const TESTS_APART: Duration = Duration::from_secs(3);
/// If more first offers than this would take longer than this to be read, a new link is quicker.
const DEEP: (usize, Duration) = (8, Duration::from_secs(3));

#[derive(Debug)]
pub(super) struct Window {
    /// How much it has grown since this run began, in halves of a repeat.
    growth: usize,
    /// No repeat is to be sent before this.
    pub resume_at: Moment,
    /// Present while the link is known to be read slowly.
    pub reads_every: Option<Duration>,
    /// Of checks and of offers. Only an offer waits for the builder's intake.
    quickest: [Duration; 2],
    /// The last request to be answered, and when that was.
    last: Option<(Request, Moment)>,
    pub wants_test: bool,
    next_test_at: Moment,
}

impl Window {
    pub fn size(&self) -> usize {
        FIRST_WINDOW + self.growth / 2
    }

    pub fn note_answer(&mut self, request: Request, now: Moment) {
        let took = now - request.sent_at;
        let last = self.last.replace((request, now));
        let twin = last.filter(|(last, _)| {
            (last.sent_at, last.is_offer) == (request.sent_at, request.is_offer)
        });
        if let Some(gap) = twin.map(|(_, answered_at)| now - answered_at) {
            self.reads_every = Some(gap)
                .filter(|gap| *gap >= APART && (took >= LATE || self.reads_every.is_some()));
        }
        if !request.is_first {
            let quickest = &mut self.quickest[usize::from(request.is_offer)];
            *quickest = took.min(*quickest);
            let is_clear =
                took <= *quickest + QUEUED && self.resume_at <= now && self.reads_every.is_none();
            let step = if request.is_offer { 2 } else { 6 };
            self.growth = if is_clear {
                (self.growth + step).min(2 * (WIDEST - FIRST_WINDOW))
            } else {
                self.growth.saturating_sub(1)
            };
        }
    }

    /// Whether a test is to leave now.
    pub fn begins_test(&mut self, now: Moment) -> bool {
        let is_due =
            std::mem::take(&mut self.wants_test) && self.next_test_at.max(self.resume_at) <= now;
        if is_due {
            self.next_test_at = now + TESTS_APART;
        }
        is_due
    }

    /// Whether a new link would be quicker than one with so many first offers on it.
    pub fn is_too_deep(&self, offers: usize) -> bool {
        offers > DEEP.0 && self.reads_every.is_some_and(|gap| gap * offers as u32 > DEEP.1)
    }

    pub fn slow_down(&mut self, span: Duration, now: Moment) {
        self.resume_at = self.resume_at.max(now + span.min(LONGEST_WAIT));
        self.end_run();
    }

    /// Nothing is unanswered.
    pub fn end_run(&mut self) {
        (self.growth, self.quickest) = (0, [Duration::MAX; 2]);
    }

    /// The next link is to the same builder, so the rest is kept. Otherwise a parcel that is expensive to refuse would
    /// make us redial in a loop.
    pub fn handle_link_down(&mut self) {
        self.last = None;
        self.end_run();
    }
}

impl Default for Window {
    fn default() -> Self {
        let (resume_at, reads_every, last, wants_test, next_test_at) = Default::default();
        Self {
            growth: 0,
            resume_at,
            reads_every,
            quickest: [Duration::MAX; 2],
            last,
            wants_test,
            next_test_at,
        }
    }
}
