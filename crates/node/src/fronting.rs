//! What a node knows of a gateway in front of it: only that there is one, and when that has refilled it.

use crate::Node;

impl Node {
    /// Tells a node that has just started that a gateway has refilled it in some earlier run.
    pub fn expect_gateway(&mut self) {
        self.saved.hold_ladders();
    }

    /// How often it has had cause to think that it has missed a change, since it started.
    pub fn doubts(&self) -> u64 {
        self.saved.doubts()
    }
}
