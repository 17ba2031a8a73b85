//! How many requests about new parcels may lie unread at a builder.
//!
//! A flooded builder reads a link without credit a few times a second, and nothing overtakes within a link.
//! On such a link parcels wait here instead, where the best go first. They leave sixteen to a message, as
//! a *probe*: a check that finds the few which gossip has not brought.
//!
//! Lateness does not show that a link is read slowly. A besieged intake or a full line delays all alike, and
//! probes would multiply that wait. What shows it is two requests that leave together and are answered apart.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_wire::Moment;

use super::repeats::FIRST_WINDOW;

/// The window of a link that is read slowly. A builder reads that few ahead of those who have a backlog.
const NARROWEST: usize = 2;
/// It narrows only once a request has lain unread for so long.
const LATE: Duration = Duration::from_secs(1);
/// A link is tested as soon as an answer is not prompt. That takes two reads, so a narrow one waits this long.
const LATE_WHEN_NARROW: Duration = Duration::from_secs(3);
/// Two answers come together if less than this lies between them.
const TOGETHER: Duration = Duration::from_millis(25);
/// An answer within this time opens the window to so many times the requests that were unread with its own.
const PROMPT: (Duration, usize) = (Duration::from_millis(500), 4);
/// A link that has been slow is not again taken for quick until the window is this wide.
const WIDE: usize = 128;
/// More than this many were sent before the link was known to be slow. If reading them would take
/// longer than this, a new link is quicker.
const DEEP: (usize, Duration) = (8, Duration::from_secs(3));

/// A place in the link: how many requests about new parcels had been sent by then.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mark(usize);

#[derive(Debug)]
pub(super) struct Backlog {
    /// When each unread request was sent, and how many were unread with it. Oldest first.
    unread: VecDeque<(Moment, usize)>,
    read: usize,
    window: usize,
    /// How many will have been read when the latest test is over.
    tested: usize,
    /// When the last request to be read was sent, and when that became known.
    last_read: Option<(Moment, Moment)>,
    /// Present while the link is taken to be read slowly: the time between two answers that showed it.
    gap: Option<Duration>,
    /// The probes that have no answer yet.
    probes: usize,
}

impl Backlog {
    pub(super) fn new() -> Self {
        let (unread, last_read, gap, probes) = Default::default();
        Self { unread, read: 0, window: usize::MAX, tested: 0, last_read, gap, probes }
    }

    /// Closes the window again if a link that is read slowly has fallen behind.
    pub(super) fn review(&mut self, now: Moment) {
        if self.gap.is_some() && self.unread.front().is_some_and(|it| now - it.0 >= LATE) {
            self.window = NARROWEST;
        }
    }

    /// The unanswered repeats that may share the link with new parcels.
    pub(super) fn room_for_repeats(&self) -> usize {
        if self.window < WIDE { (self.window / 4).clamp(1, FIRST_WINDOW) } else { usize::MAX }
    }

    /// Whether one of this many waiting parcels may be offered. A narrow window is left to probes
    /// unless they all fit.
    pub(super) fn has_room(&self, waiting: usize) -> bool {
        self.unread.len() + if self.window < WIDE { waiting } else { 1 } <= self.window
    }

    /// Whether the window is too narrow for a burst.
    pub(super) fn is_narrow(&self) -> bool {
        self.window < WIDE
    }

    /// Whether a probe has no answer yet.
    pub(super) fn is_probing(&self) -> bool {
        self.probes > 0
    }

    /// Whether this many are to be asked after instead. One probe may always go.
    pub(super) fn may_probe(&self, waiting: usize) -> bool {
        waiting > 0 && !self.has_room(waiting) && (self.probes == 0 || self.has_room(1))
    }

    /// When to send two probes even if no parcel waits, to learn how the link is read.
    pub(super) fn tests_at(&self) -> Moment {
        let is_under_way = self.read < self.tested;
        let late = if self.window == NARROWEST { LATE_WHEN_NARROW } else { PROMPT.0 };
        let oldest = self.unread.front().filter(|_| !is_under_way);
        oldest.map_or(Moment::NEVER, |(sent_at, _)| *sent_at + late)
    }

    /// Whether a new link would be quicker.
    pub(super) fn is_stuck(&self) -> bool {
        let count = self.unread.len();
        count > DEEP.0 && self.gap.is_some_and(|gap| gap * count as u32 > DEEP.1)
    }

    pub(super) fn mark(&self) -> Mark {
        Mark(self.read + self.unread.len())
    }

    pub(super) fn note_request(&mut self, now: Moment) {
        self.unread.push_back((now, self.unread.len() + 1));
    }

    /// The last request was a probe.
    pub(super) fn note_probe(&mut self) {
        self.probes += 1;
    }

    /// The last two were a test.
    pub(super) fn note_test(&mut self) {
        self.tested = self.mark().0;
    }

    pub(super) fn note_probe_answered(&mut self) {
        self.probes -= 1;
    }

    /// Takes the answer to what was sent at this place.
    pub(super) fn note_answer(&mut self, Mark(read): Mark, now: Moment) {
        let count = read.saturating_sub(self.read);
        let Some((sent_at, depth)) = self.unread.drain(..count).next_back() else { return };
        self.read = read;
        let last = self.last_read.replace((sent_at, now));
        if now - sent_at < PROMPT.0 {
            self.window = self.window.max(PROMPT.1 * depth);
        }
        match last.filter(|it| count == 1 && it.0 == sent_at).map(|(_, read_at)| now - read_at) {
            Some(gap) if gap < TOGETHER => (self.window, self.gap) = (usize::MAX, None),
            Some(gap) if now - sent_at >= LATE => (self.window, self.gap) = (NARROWEST, Some(gap)),
            _ => {}
        }
    }

    /// Keeps what is known, since the next link is to the same builder.
    pub(super) fn handle_link_down(&mut self) {
        *self = Self { window: self.window, gap: self.gap, ..Self::new() };
    }
}
