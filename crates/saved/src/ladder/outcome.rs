//! What the review of a ladder finds.

use ferro_pool::blockers::Blockers;

use super::Alarm;
use super::fellows::Ahead;

/// The rung to show, and why.
#[derive(Debug)]
pub(crate) struct Choice {
    pub rung: usize,
    pub is_acceptable: bool,
    pub hindrance: Option<Hindrance>,
    /// The move of the market that could change the choice.
    pub alarm: Option<Alarm>,
    /// What keeps out the rungs that would be chosen instead.
    pub blockers: Blockers,
}

/// What keeps a ladder out of the next block, and is no reason to pay more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hindrance {
    /// A lock, a missing parent, or another rule that no fee meets.
    Rule,
    /// A rival that no rung outbids has replaced a parent.
    ParentReplaced,
    /// Other ladders of this node.
    Behind(Ahead),
}

impl Choice {
    pub fn is_behind(&self) -> bool {
        matches!(self.hindrance, Some(Hindrance::Behind(_)))
    }
}
