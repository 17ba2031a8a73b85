//! What a node knows of a gateway in front of it: that there is one, when that has refilled it, and its news.

use crate::{Mark, Node};

impl Node {
    /// Tells a node that has just started that a gateway has refilled it in some earlier run.
    pub fn expect_gateway(&mut self) {
        self.saved.hold_ladders();
    }

    /// Tells it how far some writers had got, and returns all that it has heard. The latest come first.
    pub fn share_marks(&mut self, marks: &[Mark]) -> Vec<Mark> {
        self.saved.share_marks(marks)
    }

    /// How often it has had cause to think that it has missed a change, since it started.
    pub fn doubts(&self) -> u64 {
        self.saved.doubts()
    }
}
