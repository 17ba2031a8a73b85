//! How many requests about new parcels may lie unread at a builder.
//!
//! A flooded builder reads a link without credit a few times a second, and nothing overtakes within a link.
//! So once a request has lain unread for long, parcels wait here instead, where the best go first. They
//! leave sixteen to a message, as a *probe*: a check that finds the few which gossip has not brought.
//!
//! A late receipt does not show that a link is read slowly, since the offer may wait for the intake. But
//! a probe is answered as soon as it is read, and any answer shows that all before it was read too.

use std::collections::VecDeque;
use std::time::Duration;

use super::repeats::FIRST_WINDOW;
use crate::Moment;

/// The window closes to this once a request has lain unread for so long. A builder reads that
/// few ahead of those who have a backlog.
const NARROWEST: usize = 2;
const LATE: Duration = Duration::from_secs(1);
/// An answer within this time opens it to so many times the requests that were unread with its own.
const PROMPT: (Duration, usize) = (Duration::from_millis(500), 4);
/// So do this many answers within this time of each other. A builder that is short of CPU answers late, but it
/// reads all that has come, so a narrow window would only add to the wait.
const BURST: (usize, Duration) = (8, Duration::from_millis(100));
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
    /// When the latest burst of answers began, and how many it has had.
    burst: (Moment, usize),
    /// The probes that have no answer yet: when each was sent, and how many had been read by then.
    probes: VecDeque<(Moment, usize)>,
}

impl Backlog {
    pub(super) fn new() -> Self {
        let (unread, burst, probes) = Default::default();
        Self { unread, read: 0, window: usize::MAX, burst, probes }
    }

    /// Closes the window if the link is slow.
    pub(super) fn review(&mut self, now: Moment) {
        if self.late_at() <= now {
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

    /// Whether this many are to be asked after instead. One probe may always go.
    pub(super) fn may_probe(&self, waiting: usize) -> bool {
        waiting > 0 && !self.has_room(waiting) && (self.probes.is_empty() || self.has_room(1))
    }

    /// When to probe even if none waits, to learn whether those that have left are stuck.
    pub(super) fn probes_at(&self) -> Moment {
        let is_deep = self.unread.len() > DEEP.0 && self.probes.is_empty();
        if is_deep { self.late_at() } else { Moment::NEVER }
    }

    /// When a new link will be quicker, unless more is read.
    pub(super) fn stuck_at(&self) -> Moment {
        let Some(&(sent_at, read)) = self.probes.front().filter(|_| self.unread.len() > DEEP.0)
        else {
            return Moment::NEVER;
        };
        sent_at + LATE.max(DEEP.1 * (self.read - read) as u32 / self.unread.len() as u32)
    }

    pub(super) fn mark(&self) -> Mark {
        Mark(self.read + self.unread.len())
    }

    pub(super) fn note_request(&mut self, now: Moment) {
        self.unread.push_back((now, self.unread.len() + 1));
    }

    /// The last request was a probe.
    pub(super) fn note_probe(&mut self, now: Moment) {
        self.probes.push_back((now, self.read));
    }

    pub(super) fn note_probe_answered(&mut self) {
        self.probes.pop_front();
    }

    /// Takes the answer to what was sent at this place.
    pub(super) fn note_answer(&mut self, Mark(read): Mark, now: Moment) {
        let newly_read = self.unread.drain(..read.saturating_sub(self.read)).next_back();
        self.read = self.read.max(read);
        if let Some((_, depth)) = newly_read.filter(|(sent_at, _)| now - *sent_at < PROMPT.0) {
            self.window = self.window.max(PROMPT.1 * depth);
        }
        let (began_at, answers) = self.burst;
        self.burst = if now - began_at < BURST.1 { (began_at, answers + 1) } else { (now, 1) };
        if self.burst.1 >= BURST.0 {
            self.window = self.window.max(PROMPT.1 * self.burst.1);
        }
    }

    /// Keeps the window, since the next link is to the same builder.
    pub(super) fn handle_link_down(&mut self) {
        *self = Self { window: self.window, ..Self::new() };
    }

    fn late_at(&self) -> Moment {
        self.unread.front().map_or(Moment::NEVER, |(sent_at, _)| *sent_at + LATE)
    }
}
