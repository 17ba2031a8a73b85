//! What the review of a ladder finds.

use ferro_chain::{Tx, Txid};
use ferro_pool::blockers::Blockers;

use super::Alarm;
use super::rule::Reason;

/// The rung to show, and what could change that.
#[derive(Debug)]
pub(crate) struct Choice {
    pub rung: usize,
    pub is_acceptable: bool,
    /// Whether no rung is acceptable, and another ladder is paying for a rival.
    pub awaits_payment: bool,
    /// Whether only an old tip and its pool call for a higher rung. That pool may refuse this one.
    pub awaits_tip: bool,
    pub(super) reason: Reason,
    /// The move of the market that could change the choice.
    pub alarm: Option<Alarm>,
    /// What keeps out the rungs that would be chosen instead.
    pub blockers: Blockers,
    /// What that rung would replace.
    pub replaced: Vec<Txid>,
    /// What its package has that this pool would refuse, and that the goal does without.
    pub left_out: Vec<Tx>,
}

impl Choice {
    pub fn is_behind(&self) -> bool {
        matches!(self.reason, Reason::Behind { .. })
    }

    pub fn is_goal_confirmed(&self) -> bool {
        self.reason == Reason::GoalConfirmed
    }
}
