//! The inbound handshakes under way: which goes next, and which goes when there are too many.

use std::net::SocketAddr;

use ferro_crowds::EvictionOrder;
use ferro_wire::LinkId;

use crate::link::Link;
use crate::schedule::{Class, Position};

/// An address group with more unanswered callers than this waits behind the others.
const CROWD: usize = 8;

/// Callers that we have answered must wait a round trip, and each cost us a key exchange. So they
/// have places of their own, which sockets that are opened for nothing cannot take.
pub(crate) struct Callers {
    max_unanswered: usize,
    unanswered: EvictionOrder<LinkId>,
    answered: EvictionOrder<LinkId>,
}

impl Callers {
    pub(crate) fn new(max_unanswered: usize) -> Self {
        Self {
            max_unanswered,
            unanswered: EvictionOrder::default(),
            answered: EvictionOrder::default(),
        }
    }

    /// Adds a caller, and returns one that has to go.
    pub(crate) fn insert(&mut self, link: LinkId, address: SocketAddr) -> Option<LinkId> {
        self.unanswered.insert(link, address);
        self.unanswered.victim().filter(|_| self.unanswered.count() > self.max_unanswered)
    }

    /// Notes that a caller has our answer, and returns one that has to go.
    pub(crate) fn note_answer(&mut self, link: LinkId, address: SocketAddr) -> Option<LinkId> {
        if self.unanswered.remove(link) {
            self.answered.insert(link, address);
        }
        self.answered.victim().filter(|_| self.answered.count() > 2 * self.max_unanswered)
    }

    pub(crate) fn remove(&mut self, link: LinkId) {
        self.unanswered.remove(link);
        self.answered.remove(link);
    }

    /// Reading a first message is cheap, so it goes with accepting, and before the next is accepted.
    /// Then a pass with credit goes ahead. Of the rest, handshakes that are half done are finished
    /// first, and crowded addresses wait for the others.
    pub(crate) fn position(&self, link: &Link) -> Position {
        if !link.has_opened {
            return Position { class: Class::Listener, rank: -1 };
        } else if link.account.has_credit() {
            return Position { class: Class::Rescues, rank: 0 };
        }
        let is_in_crowd = self.unanswered.count_near(link.address) > CROWD;
        let rank = if link.has_sent() { 0 } else { 1 + i64::from(is_in_crowd) };
        Position { class: Class::Handshakes, rank }
    }
}
