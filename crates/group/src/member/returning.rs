//! Going on without the silent members, and what each of them does when it returns.
//!
//! The operator's word may have been wrong, and then a member returns with commits that the others have lost.
//! So before it follows a leader of a later [era](crate::eras), its state keeps whatever that leader lacks
//! beside the log. Only if it knew some of that to be committed does it also give up its log, and start over.

use bytes::Bytes;
use ferro_wire::NodeId;
use rand::Rng;

use super::{Member, raft_of};
use crate::eras::{Position, era_of, first_term_in, last_term_in, new_era};
use crate::roster::Roster;
use crate::sessions::Other;
use crate::{Divergence, Event, LeftOut, ResumeError};

/// How far a member has got with following a leader whose log left its era at `end`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Return {
    end: Position,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Untold,
    Keeping,
    Kept,
    Done,
}

impl Member {
    /// Takes the operator's word that this member's disk is not old, and goes on without those that are silent.
    pub fn resume(&mut self) -> Result<(), ResumeError> {
        if let Some(founder) = self.founder() {
            return self.refound(founder);
        }
        let term = self.recovery.resume(&self.sessions, self.writer.last, self.now)?;
        tracing::warn!("going on without the silent members, on the operator's word");
        let term = new_era(term.max(self.term()), self.random.random());
        self.take_term(term);
        Ok(())
    }

    /// Stands for the last resumption before the entry that the state was last given, or is 0. Without its log,
    /// only this tells whether a state is of the group's present era, or has commits that the group has lost.
    pub fn applied_era(&self) -> u64 {
        if self.state.applied > 0 { self.state.era } else { 0 }
    }

    /// Says that the state has on disk all that it has been told to keep.
    pub fn handle_kept(&mut self) {
        let keeping = self.returning.iter_mut().filter(|own| own.stage == Stage::Keeping);
        keeping.for_each(|own| own.stage = Stage::Kept);
    }

    /// Whether it has yet to settle a [`Divergence`]. Until then it neither stands nor follows.
    pub fn has_diverged(&self) -> bool {
        self.returning.is_some_and(|own| own.stage != Stage::Done)
    }

    /// Says whether the state has something that clients were told is saved, and that the log lacks.
    pub fn set_unlogged(&mut self, has_unlogged: bool) {
        let (log, seat) = (self.log(), self.sessions.seat);
        // Its log enters an era only once the state has kept what that era lacks.
        let roster = log.header.roster.with_entered(seat, log.last().term);
        self.set_roster(roster.with_unlogged(seat, has_unlogged));
    }

    /// What any run of this member last [said](Self::set_unlogged) of that, as far as is known. At first it is true.
    pub fn has_unlogged(&self) -> bool {
        self.log().header.roster.has_unlogged(self.sessions.seat)
    }

    /// A member that the group was resumed without, and that has yet to say whether it has more commits.
    pub fn left_out(&self) -> Option<LeftOut> {
        let (log, mut others) = (self.log(), self.sessions.others.iter());
        let other =
            others.find(|other| !log.header.roster.has_entered(other.seat, log.last().term));
        other.map(|other| LeftOut(other.id))
    }

    /// Takes the operator's word that the members which were [left out](Self::left_out) have nothing more.
    pub fn write_off_left_out(&mut self) {
        let (log, others) = (self.log(), self.sessions.others.iter());
        let enter =
            |roster: Roster, other: &Other| roster.with_entered(other.seat, log.last().term);
        self.set_roster(others.fold(log.header.roster, enter));
    }

    /// Whether every member is known to have [no such thing](Self::set_unlogged), and no witness to have seen more.
    /// Until then a state may lack records, or their endings.
    pub fn is_log_complete(&self) -> bool {
        let owes = |seat| self.log().header.roster.has_unlogged(seat) || self.owes_witness(seat);
        !(0..=self.sessions.others.len()).any(owes)
    }

    pub(super) fn set_roster(&mut self, roster: Roster) {
        if std::mem::replace(&mut self.raft.mut_store().header.roster, roster) != roster {
            self.writer.note_header();
            self.sessions.greet_all();
        }
    }

    /// Whether `leader` may change this member's log or state in `term`.
    pub(super) fn may_follow(&mut self, leader: NodeId, term: u64) -> bool {
        let last = self.last_known();
        if self.has_diverged() || term < self.term() || era_of(term) == era_of(last.term) {
            return !self.has_diverged();
        }
        let hello = self.sessions.get(leader).and_then(|other| other.hello);
        let hello = hello.filter(|hello| hello.report.last.term == term);
        let Some(end) = hello.and_then(|hello| hello.eras.end_of(last.term)) else { return false };
        if self.returning.is_none_or(|own| own.end != end) {
            let has_more = last > end || self.state.applied > end.index;
            let stage = if has_more { Stage::Untold } else { Stage::Done };
            self.returning = Some(Return { end, stage });
        }
        !self.has_diverged()
    }

    pub(super) fn poll_divergence(&mut self) -> Option<Event> {
        let Return { end, stage } = self.returning?;
        let is_of_other_era = self.applied_era() > era_of(end.term);
        let is_unlogged = is_of_other_era && self.last_known() > self.last();
        let shared = if is_unlogged { 0 } else { self.log().last_index_upto(end) };
        let starts_over = self.committed() > shared;
        let (stage, event) = match stage {
            Stage::Untold if self.may_feed_state() => {
                tracing::warn!(
                    starts_over,
                    "handing in entries that the group was resumed without"
                );
                self.note_kept();
                let later = self.unapplied().filter(|(index, _)| *index > shared);
                let unapplied: Vec<Bytes> = later.map(|(_, entry)| entry).collect();
                let undo_after = starts_over.then_some(shared);
                (Stage::Keeping, Some(Divergence { last: end.index, undo_after, unapplied }))
            }
            Stage::Kept if !starts_over || self.start_over() => {
                self.state.applied = self.state.applied_on_disk;
                self.state.catches_up_at = Some(self.reads.issue());
                (Stage::Done, None)
            }
            _ => return None,
        };
        self.returning = Some(Return { end, stage });
        event.map(Event::Diverged)
    }

    /// Tells the others how far its hand-in reaches. What a state has applied was committed, in whatever term.
    fn note_kept(&mut self) {
        let applied =
            Position { term: last_term_in(self.applied_era()), index: self.state.applied };
        let kept = if applied.index > self.last().index { applied } else { self.last() };
        // A divergence that is told again finds the state set back.
        self.sessions.kept = self.sessions.kept.max(kept);
        self.sessions.announce_to_all();
    }

    pub(super) fn retell_divergence(&mut self) {
        self.returning.iter_mut().for_each(|own| own.stage = Stage::Untold);
    }

    /// The last entry of its log, or one that stands for the state's if that is of a later era.
    fn last_known(&self) -> Position {
        let applied =
            Position { term: first_term_in(self.applied_era()), index: self.state.applied };
        if applied.term > self.last().term { applied } else { self.last() }
    }

    /// Gives up the log, unless that is being written. Returns whether it has.
    fn start_over(&mut self) -> bool {
        if !self.writer.start_over(self.raft.store()) {
            return false;
        }
        (self.raft, self.state.applied) = (raft_of(self.me, self.log().emptied()), 0);
        self.begin_run();
        true
    }
}
