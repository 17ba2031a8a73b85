//! How fast one builder may be asked about parcels, or offered them again.
//!
//! Such *repeats* mostly add nothing to its pool, so it counts them as waste, and stops reading a link that
//! wastes more than its share. Strangers decide how small that share is, and a counterparty or a block
//! decides when repeats are due. A new rescue must not be stuck behind them. So a run of repeats starts
//! small, doubles with each round trip, shrinks when they begin to queue, and stops when the builder says so.

use std::time::Duration;

use ferro_wire::Moment;

/// The unanswered repeats that a run starts with. They fit the least that any builder tolerates.
pub(super) const FIRST_WINDOW: usize = 4;
/// The longest that we slow down when a builder asks us to, since the flood that caused it may end
/// at any time.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// If a builder will not read us for longer than this, we dial again, because a new link starts
/// with no debt.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// A builder that is short of time reads a busy link slowly without saying so. A new parcel waits this
/// long for the repeats in front of it to be answered. It can be short, because the dial that follows is
/// given up if they are answered first.
const LONGEST_QUEUE: Duration = Duration::from_millis(300);
/// A repeat has queued if its answer takes this much longer than on a clear link.
const QUEUED: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct Repeats {
    unanswered: usize,
    /// How much the window has grown since this run began, in halves of a repeat.
    growth: usize,
    /// How long a check and an offer take on a clear link. Only an offer waits for the builder's intake.
    clear: [Option<Duration>; 2],
    resume_at: Moment,
    /// Until when anything that is sent now would wait to be read.
    unread_until: Moment,
    /// How many are still in front of a new parcel, and when that has waited too long for them.
    blockage: Option<(usize, Moment)>,
}

/// What the answer to a repeat is timed by.
#[derive(Clone, Copy, Debug)]
pub(super) struct Repeat {
    sent_at: Moment,
    is_offer: bool,
    is_among_first: bool,
}

impl Repeats {
    /// Whether one more may be unanswered.
    pub(super) fn has_room(&self) -> bool {
        self.unanswered < FIRST_WINDOW + self.growth / 2
    }

    /// None is to be sent before this.
    pub(super) fn resume_at(&self) -> Moment {
        self.resume_at
    }

    /// Whether a new parcel would reach the builder sooner on a new link.
    pub(super) fn is_link_stuck(&self, now: Moment) -> bool {
        self.unread_until > now + LONGEST_PAUSE || self.stuck_at() <= now
    }

    /// When the link will count as stuck, unless more answers come.
    pub(super) fn stuck_at(&self) -> Moment {
        self.blockage.map_or(Moment::NEVER, |(_, at)| at)
    }

    /// A new parcel has been sent behind whatever is unanswered.
    pub(super) fn note_new_parcel(&mut self, now: Moment) {
        if self.unanswered > FIRST_WINDOW {
            self.blockage.get_or_insert((self.unanswered, now + LONGEST_QUEUE));
        }
    }

    /// Its answer can overtake those of repeats, which shows that they are not in its way.
    pub(super) fn note_new_parcel_answered(&mut self) {
        self.blockage = None;
    }

    /// How many are unanswered.
    pub(super) fn unanswered(&self) -> usize {
        self.unanswered
    }

    pub(super) fn note_request(&mut self, is_offer: bool, now: Moment) -> Repeat {
        self.unanswered += 1;
        Repeat { sent_at: now, is_offer, is_among_first: self.unanswered <= FIRST_WINDOW }
    }

    pub(super) fn note_answer(&mut self, repeat: Repeat, now: Moment) {
        self.unanswered -= 1;
        self.blockage = self.blockage.map(|(ahead, at)| (ahead - 1, at)).filter(|it| it.0 > 0);
        let time = now - repeat.sent_at;
        let clear = self.clear[usize::from(repeat.is_offer)].get_or_insert(time);
        *clear = if repeat.is_among_first { time } else { time.min(*clear) };
        if time > *clear + QUEUED {
            self.growth = self.growth.min(2 * self.unanswered).saturating_sub(1);
        } else if now >= self.resume_at {
            self.growth += 2;
        }
    }

    /// There is nothing more to send for now.
    pub(super) fn end_run(&mut self) {
        self.growth = 0;
    }

    pub(super) fn slow_down(&mut self, span: Duration, now: Moment) {
        self.resume_at = self.resume_at.max(now + span.min(LONGEST_WAIT));
        self.end_run();
    }

    /// Each repeat that is still unanswered will bring another such pause.
    pub(super) fn note_pause(&mut self, span: Duration, now: Moment) {
        let span = span * (self.unanswered as u32 + 1);
        self.unread_until = now + span;
        self.slow_down(span, now);
    }

    /// Keeps the wait across links. Otherwise a parcel that is expensive to refuse would make us
    /// redial in a loop.
    pub(super) fn handle_link_down(&mut self) {
        *self = Self { resume_at: self.resume_at, ..Self::default() };
    }
}
