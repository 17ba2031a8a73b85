//! A log is not complete before it has answered every [witness](crate::witness) that is known.
//!
//! Each member judges its own, once it has caught up. Until then it tells the others what that has seen, so a leader
//! need not wait for a member in order to know that nothing is lost.

use super::Member;
use crate::sessions::Other;
use crate::witness::Generation;
use crate::{Reach, Verdict};

impl Member {
    /// How far the state has got, if it has caught up.
    pub fn reach(&self) -> Option<Reach> {
        let (run, position) = self.log().lineage.latest(self.state.applied)?;
        let (id, generation) = (self.group_id()?, self.generation()?);
        self.is_caught_up().then_some(Reach { id, generation, run, position })
    }

    /// Says what this member's witness had seen at the start, or that it has been judged.
    pub fn set_witnessed(&mut self, seen: Option<Reach>) {
        self.sessions.seen = seen;
        self.sessions.announce_to_all();
        self.has_progress = true;
    }

    /// `None` until that is known. Unless it `gives_up`, it waits for what a resumed group's silent member may bring.
    pub fn judge(&self, seen: Reach, gives_up: bool) -> Option<Verdict> {
        if self.generation().filter(|_| self.is_caught_up())?.follows(seen.generation) {
            return Some(Verdict::WrittenOff);
        } else if self.group_id() != Some(seen.id) {
            return Some(Verdict::Foreign);
        }
        let log = self.log();
        if self.includes(seen)? {
            return Some(Verdict::Included);
        }
        let others = self.sessions.others.iter();
        let others = others.map(|it| (it.id, it.seat, it.preface.kept));
        let all = others.chain([(self.me, self.sessions.seat, self.sessions.kept)]);
        let (roster, mut may_come) = (log.header.roster, self.left_out().is_some());
        for (id, seat, _) in all.filter(|(.., kept)| seen.is_within(*kept)) {
            let is_done = roster.has_entered(seat, log.last().term) && !roster.has_unlogged(seat);
            // In place of a silent one, an empty node may have said that it is done.
            if is_done && self.is_linked(id) {
                return Some(Verdict::Included);
            }
            may_come |= !is_done;
        }
        (gives_up || !may_come).then_some(Verdict::Older)
    }

    /// Whether a witness shows that it lacks a commit, which that witness's member lacked too when it last spoke. It need not
    /// have caught up.
    pub fn is_behind_witness(&self) -> bool {
        let others = self.sessions.others.iter();
        let heard = others.filter_map(|it| it.preface.seen.zip(it.hello));
        let own = self.sessions.seen.map(|seen| (seen, self.last()));
        heard.map(|(seen, hello)| (seen, hello.report.last.max(self.last()))).chain(own).any(
            |(seen, last)| match self.judge(seen, false) {
                Some(verdict) => matches!(verdict, Verdict::Older | Verdict::Foreign),
                None if self.is_caught_up() => self.includes(seen) == Some(false),
                None if self.generation().is_some_and(|it| it.follows(seen.generation)) => false,
                None => self.group_id() != Some(seen.id) || seen.is_beyond(last),
            },
        )
    }

    /// Takes a witness that accuses the log, and whose member has gone silent before it could say so. Only a leader does.
    pub fn take_silent_witness(&mut self) -> Option<Reach> {
        let is_due = |other: &Other| {
            other.preface.seen.is_some_and(|seen| self.is_accused_by(seen))
                && other.report_at(self.now).is_none()
                && self.reads.is_confirmed(other.witness_token)
                && self.may_judge()
        };
        let at = self.sessions.others.iter().position(is_due)?;
        self.sessions.others[at].preface.seen.take()
    }

    /// Takes the operator's word that nothing more will come of the loss which `seen` has shown.
    pub fn write_off(&mut self, seen: Reach) {
        self.raise_generation(seen.generation.next());
    }

    /// Whether the log may lack what the witness of the member in this seat has seen. A resumed group doubts itself
    /// anyway while it has left a member out, and goes on meanwhile.
    pub(super) fn owes_witness(&self, seat: usize) -> bool {
        self.witness_at(seat).is_some_and(|seen| {
            let is_open = self.leads() && self.judge(seen, false).is_none();
            self.left_out().is_none() && (is_open || self.is_accused_by(seen))
        })
    }

    pub(super) fn witness_at(&self, seat: usize) -> Option<Reach> {
        let other = self.sessions.others.iter().find(|other| other.seat == seat);
        other.map_or(self.sessions.seen, |other| other.preface.seen)
    }

    pub(super) fn is_accused_by(&self, seen: Reach) -> bool {
        matches!(self.judge(seen, false), Some(Verdict::Older | Verdict::Foreign))
    }

    /// Takes what the latest greetings came with.
    pub(super) fn review_witnesses(&mut self) {
        for other in &mut self.sessions.others {
            if other.preface.seen.is_none() {
                other.witness_token = 0;
            } else if other.witness_token == 0 {
                other.witness_token = self.reads.issue();
            }
        }
        self.generation().inspect(|generation| self.raise_generation(*generation));
    }

    fn includes(&self, seen: Reach) -> Option<bool> {
        self.log().lineage.includes((seen.run, seen.position.index), self.state.applied)
    }

    /// The highest that any member of this very group has told of.
    fn generation(&self) -> Option<Generation> {
        let id = self.group_id()?;
        let is_fellow = |other: &&Other| other.hello.is_some_and(|hello| hello.group == Some(id));
        let told = self.sessions.others.iter().filter(is_fellow).map(|it| it.preface.generation);
        told.chain([self.log().header.generation, Generation::first(id)]).max()
    }

    fn raise_generation(&mut self, generation: Generation) {
        if generation > self.log().header.generation {
            self.raft.mut_store().header.generation = generation;
            self.writer.note_header();
            self.sessions.announce_to_all();
        }
    }
}
