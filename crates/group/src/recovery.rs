//! What a member must learn before it takes part, because its disk may be old or empty.
//!
//! It waits until a majority of the group, not counting itself, has said what it has on disk. That is both of
//! the others in a group of three, and three of the four in a group of five. One of those was in every majority
//! that this member was ever in. So it takes their highest term, as if it had voted in it. Their best last
//! entry is its *floor*: it votes for no log below that, and stands only once it has reached it.
//!
//! Members that are recovering answer too, so any number can restart together. But their disks may be old as well.
//! So it relies on them only once the rest have had time to answer, and never if it knows its own disk to be bad.

use std::time::Duration;

use ferro_wire::{Moment, NodeId};

use crate::log::Position;
use crate::message::Report;
use crate::sessions::{Other, Sessions};

/// Enough for a member that is up to dial, and to answer from across the world.
const FOR_THE_REST: Duration = Duration::from_secs(1);

/// Why a member will not go on without those that are silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResumeError {
    /// It is not in a group.
    #[error("this node is in no group")]
    NoGroup,
    /// It lacks no answer.
    #[error("this member waits for nobody: run this on the member that was restarted")]
    NotWaiting,
    /// The others are working, so the silent member is silent only to this one.
    #[error(
        "the group has a leader, so it has not stopped: mend this member's links to the others"
    )]
    HasLeader,
    /// It would have no majority even so.
    #[error("too few members can be reached to make a majority: start another one")]
    NoMajority,
    /// Its disk had no log when it started.
    #[error(
        "this member's disk was empty, so it cannot vouch for what the silent member has: start that member, or an empty node with its key"
    )]
    EmptyDisk,
    /// Its disk has less than it once reported.
    #[error(
        "member {0} knows that this member's disk is old, so it cannot vouch for what the silent member has: start that member, or an empty node with its key"
    )]
    OldDisk(NodeId),
    /// Every log is lost, and it cannot begin one now.
    #[error(
        "every member has lost its log, so nothing can be committed: run `ferro rpc resumegroup` on member {0}, which has the most records"
    )]
    NoLog(NodeId),
}

#[derive(Debug)]
pub(crate) struct Recovery {
    /// What it has been sent since does not make up for that.
    began_empty: bool,
    /// When a majority had first answered.
    answered_at: Option<Moment>,
    /// Known once enough have answered.
    floor: Option<Position>,
}

impl Recovery {
    pub fn new(last: Position) -> Self {
        Self { began_empty: last.index == 0, answered_at: None, floor: None }
    }

    pub fn has_recovered(&self) -> bool {
        self.floor.is_some()
    }

    /// Whether a log that ends at `last` has all that this member may ever have acknowledged.
    pub fn is_enough(&self, last: Position) -> bool {
        self.floor.is_some_and(|floor| last >= floor)
    }

    /// Goes by the latest answers, and by where its `own` log ends. If that ends the recovery, it returns the term to take.
    pub fn review(&mut self, sessions: &Sessions, own: Position, now: Moment) -> Option<u64> {
        // One that has gone silent may since have answered another run of this member.
        let is_heard = |other: &&Other| other.report_at(now).and(other.answer).is_some();
        let has_majority = sessions.others.iter().filter(is_heard).count() >= sessions.majority();
        let counts_silent = self.has_recovered() && !has_majority;
        let counts = |other: &&Other| is_heard(other) || counts_silent;
        let answers = || sessions.others.iter().filter(counts).filter_map(|other| other.answer);
        let (count, (term, last)) = (answers().count(), best_of(answers()));
        #[cfg(test)]
        let (count, term, last) = crate::tests::Plant::spoil_answers(count, term, last);
        match &mut self.floor {
            // The floor may have been an entry that was never committed, and that nobody has any more.
            Some(floor) if has_majority || count == sessions.others.len() => {
                *floor = last.min(*floor)
            }
            None if count >= sessions.majority() => {
                let sound = answers().filter(|answer| answer.is_whole).count();
                let is_certain = sound >= sessions.majority() || count == sessions.others.len();
                let is_bad = self.began_empty && last.index > 0
                    || sessions.others.iter().any(|other| other.has_heard_of_more_than(own));
                let has_waited = *self.answered_at.get_or_insert(now) + FOR_THE_REST <= now;
                (is_certain || has_waited && !is_bad).then_some(())?;
                self.floor = Some(last);
                return Some(term);
            }
            _ => {}
        }
        None
    }

    /// Takes the operator's word that this disk, whose log ends at `last`, is not old. The answers of those
    /// who are there then suffice. Returns the term to take.
    pub fn resume(
        &mut self,
        sessions: &Sessions,
        last: Position,
        now: Moment,
    ) -> Result<u64, ResumeError> {
        let present = || sessions.others.iter().filter(|other| other.report_at(now).is_some());
        let answers = || present().filter_map(|other| other.answer);
        let knows_better = present().find(|other| other.has_heard_of_more_than(last));
        if self.is_enough(last) || answers().count() == sessions.others.len() {
            return Err(ResumeError::NotWaiting);
        } else if answers().count() + 1 < sessions.majority() {
            return Err(ResumeError::NoMajority);
        } else if self.began_empty {
            return Err(ResumeError::EmptyDisk);
        } else if let Some(other) = knows_better {
            return Err(ResumeError::OldDisk(other.id));
        } else if answers().any(|answer| answer.has_leader) {
            return Err(ResumeError::HasLeader);
        }
        let (term, floor) = best_of(answers());
        self.floor = Some(floor);
        Ok(term)
    }
}

fn best_of(answers: impl Iterator<Item = Report>) -> (u64, Position) {
    answers.fold(Default::default(), |(term, last), answer| {
        (answer.term.max(term), answer.last.max(last))
    })
}
