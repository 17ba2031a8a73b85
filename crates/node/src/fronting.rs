//! What a node knows of a gateway in front of it: only that there is one, and when that has refilled it.

use crate::Node;

/// Its state.
#[derive(Debug, Default)]
pub(crate) struct Fronting {
    has_gateway: bool,
    pauses: u64,
}

impl Node {
    /// Tells a node that has just started that a gateway has refilled it in some earlier run.
    pub fn expect_gateway(&mut self) {
        self.fronting.has_gateway = true;
        self.saved.hold_ladders();
    }

    /// How often it has been paused since it started.
    pub fn pauses(&self) -> u64 {
        self.fronting.pauses
    }

    /// It may have missed changes, as if it had been down.
    pub(crate) fn note_absence(&mut self) {
        self.fronting.pauses += 1;
        if self.fronting.has_gateway {
            self.saved.hold_ladders();
        }
    }

    /// A gateway has given it all that it missed up to the end of so many `pauses`.
    pub(crate) fn handle_refilled(&mut self, pauses: u64) {
        self.fronting.has_gateway = true;
        if pauses == self.fronting.pauses {
            self.saved.release_ladders();
        }
    }
}
