//! What a builder is still to be told for the node's [circle](crate::courier::circles).
//!
//! It counts each such *aside* as waste, and answers it like a check. So they take their places among the
//! [repeats](crate::courier::repeats), and can get the link paused no more than those.

use std::collections::VecDeque;

use ferro_wire::courier::{CourierMessage, Ending};

use crate::courier::repeats::FIRST_WINDOW;

/// The oldest make way. Each is told again later.
const MAX_WAITING: usize = 16;
/// The rest of a run's first window is left to the parcels.
const MAX_UNANSWERED: usize = FIRST_WINDOW / 2;

#[derive(Debug, Default)]
pub(in crate::courier) struct Asides {
    names: Vec<u64>,
    /// Whether they have been given on this link.
    is_named: bool,
    /// The latest first.
    waiting: VecDeque<Ending>,
    unanswered: usize,
}

impl Asides {
    pub fn set_names(&mut self, names: Vec<u64>) {
        (self.names, self.is_named) = (names, false);
    }

    pub fn push(&mut self, ending: Ending) {
        self.waiting.push_front(ending);
        self.waiting.truncate(MAX_WAITING);
    }

    pub(super) fn is_due(&self) -> bool {
        let has_more = !self.is_named || !self.waiting.is_empty();
        !self.names.is_empty() && has_more && self.unanswered < MAX_UNANSWERED
    }

    /// One must be due.
    pub(super) fn take(&mut self) -> CourierMessage {
        self.unanswered += 1;
        let was_named = std::mem::replace(&mut self.is_named, true);
        let ending = self.waiting.pop_front_if(|_| was_named);
        ending.map_or_else(|| CourierMessage::Circle(self.names.clone()), CourierMessage::Ended)
    }

    pub(super) fn unanswered(&self) -> usize {
        self.unanswered
    }

    pub(super) fn note_answer(&mut self) {
        self.unanswered -= 1;
    }

    pub(super) fn handle_link_down(&mut self) {
        (self.is_named, self.unanswered) = (false, 0);
    }
}
