//! How long blocks that have been shown, and have not come, are waited for.
//!
//! Only what a builder has signed and the node has checked earns time, and only so much of it between
//! two whole blocks. So neither junk nor a builder that withholds its blocks can stop the others.

use std::time::Duration;

use ferro_wire::Moment;

/// What a new header earns, and each piece of a block.
pub(super) const SILENCE: Duration = Duration::from_secs(6);
/// The most that pieces earn without making up a block. Stops a builder that trickles an endless one.
const LONGEST: Duration = Duration::from_secs(30);
/// If no block comes of a wait, the next begins no sooner than this after it.
const RENEWAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Wait {
    /// When a better chain was shown, and when a piece of it came, first since the last whole block.
    shown_at: Option<Moment>,
    first_piece_at: Option<Moment>,
    progress_at: Moment,
}

impl Wait {
    /// A header is new, or a peer has shown a tip that cannot be placed yet.
    pub(super) fn note_header(&mut self, now: Moment) {
        if begin(&mut self.shown_at, now) == now {
            self.progress_at = now;
        }
    }

    /// An outline or a page has proved right.
    pub(super) fn note_piece(&mut self, now: Moment) {
        if now + SILENCE <= begin(&mut self.first_piece_at, now) + LONGEST {
            self.progress_at = now;
        }
    }

    /// A block is whole, or the delay is the node's own.
    pub(super) fn start_over(&mut self, now: Moment) {
        (self.shown_at, self.first_piece_at) = (None, None);
        self.progress_at = now;
    }

    /// Until when pieces have earned time, if they began soon after the whole block that came at `last`.
    pub(super) fn pieces_since(&self, last: Moment) -> Moment {
        let has_followed = self.first_piece_at.is_some_and(|at| at < last + SILENCE);
        if has_followed { self.progress_at.max(last) } else { last }
    }

    /// When something last earned time.
    pub(super) fn progress_at(&self) -> Moment {
        self.progress_at
    }
}

/// When the present wait began, which is now unless one began lately.
fn begin(began: &mut Option<Moment>, now: Moment) -> Moment {
    *began.insert(began.filter(|at| now < *at + RENEWAL).unwrap_or(now))
}
