//! Going on without the silent members, and what each of them does when it returns.
//!
//! The operator's word may have been wrong. A member that returns may then have commits which the others have
//! lost, under indices and even terms that they have used again. So it takes no part until it has compared its
//! log with what they had. If it has more, its state keeps that beside the log, and it starts over as if empty.

use rand::Rng;

use super::{Member, raft_of};
use crate::log::{Header, Log};
use crate::roster::{Roster, Seat};
use crate::{Event, ResumeError};

impl Member {
    /// Takes the operator's word that this member's disk is not old, and goes on without those that are silent.
    pub fn resume(&mut self) -> Result<(), ResumeError> {
        let (term, floor) = self.recovery.resume(&self.sessions, self.writer.last, self.now)?;
        tracing::warn!("going on without the silent members, on the operator's word");
        let (now, last, random) = (self.now, floor.max(self.writer.last), self.random.random());
        let applied = self.sessions.heard(now).map(|(_, report)| report.applied);
        let committed = applied.fold(self.committed(), u64::max).min(last.index);
        let silent = self.sessions.others.iter().filter(|other| other.answer_at(now).is_none());
        for seat in Vec::from_iter(silent.map(|other| other.seat)) {
            self.change_roster(|roster| roster.0[seat].begin_absence(last, committed, random));
        }
        // No vote or acknowledgement of this member now counts with one that has not heard of that.
        self.sessions.epoch = self.random.random();
        self.take_term(term);
        Ok(())
    }

    /// Says whether the state has something that clients were told is saved, and that the log lacks.
    pub fn set_unlogged(&mut self, has_unlogged: bool) {
        let has_unlogged = has_unlogged || self.seat().unsettled().is_some();
        if has_unlogged != self.seat().has_unlogged() {
            self.change_seat(|seat| seat.set_unlogged(has_unlogged));
        }
    }

    /// Whether every member is known to have [no such thing](Self::set_unlogged). Until then a state may lack
    /// records, or their endings.
    pub fn is_log_complete(&self) -> bool {
        !self.log().header.roster.0[..=self.sessions.others.len()].iter().any(Seat::has_unlogged)
    }

    pub(super) fn seat(&self) -> &Seat {
        &self.log().header.roster.0[self.sessions.seat]
    }

    pub(super) fn merge_roster(&mut self, other: &Roster) {
        let (own, before) = (self.sessions.seat, self.seat().unsettled());
        self.change_roster(|roster| roster.merge(other, own));
        let Some(absence) = self.seat().unsettled().filter(|_| before.is_none()) else { return };
        if self.last() <= absence.last && self.state.applied <= absence.last.index {
            return self.settle();
        }
        tracing::warn!(
            "the group was resumed without entries that this member has: it will hand them in, and be refilled"
        );
        self.set_unlogged(true);
        self.begin_run();
    }

    /// Has the state keep what the group may have lost, and drops the log once that is on disk.
    pub(super) fn poll_divergence(&mut self) -> Option<Event> {
        let absence = self.seat().unsettled()?;
        if !self.state.has_diverged {
            self.state.has_diverged = self.state.can_apply;
            let event = Event::Diverged { committed: absence.committed, last: absence.last.index };
            return self.state.has_diverged.then_some(event);
        }
        if self.state.applied_on_disk == 0 && self.writer.start_over(self.raft.store()) {
            let Header { group, term, vote, roster, .. } = self.log().header;
            let mut log = Log::default();
            log.header = Header { group, term, vote, roster, ..Header::default() };
            log.voters.clone_from(&self.log().voters);
            self.raft = raft_of(self.me, log);
            (self.state.applied, self.state.has_diverged) = (0, false);
            self.settle();
            self.begin_run();
        }
        None
    }

    fn settle(&mut self) {
        self.change_seat(|seat| seat.absence.iter_mut().for_each(|own| own.is_settled = true));
    }

    fn change_seat(&mut self, change: impl FnOnce(&mut Seat)) {
        let own = self.sessions.seat;
        self.change_roster(|roster| change(&mut roster.0[own]));
    }

    fn change_roster(&mut self, change: impl FnOnce(&mut Roster)) {
        let roster = &mut self.raft.mut_store().header.roster;
        let before = *roster;
        change(roster);
        if *roster != before {
            self.sessions.forget_unsettled(roster);
            self.writer.note_header();
            self.sessions.greet_all();
        }
    }
}
