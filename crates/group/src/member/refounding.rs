//! Going on after every member has lost its log, and some have kept their states.
//!
//! The member that has applied most begins a log there, and refills the others. The lost logs may have had more, so that
//! takes the operator's word. The new log includes no earlier run, and every [witness](crate::witness) accuses it.

use ferro_wire::NodeId;
use rand::Rng;

use super::{Member, raft_of};
use crate::ResumeError;
use crate::eras::{Position, first_term_in, new_era};
use crate::lineage::Lineage;

impl Member {
    /// That member, if all have answered and it has come to this.
    pub(super) fn founder(&self) -> Option<NodeId> {
        let mut most = (self.last().index == 0).then_some((self.state.applied, self.me))?;
        for other in &self.sessions.others {
            let answer = other.report_at(self.now).and(other.answer)?;
            most = (answer.last.term == 0).then(|| most.max((answer.applied, other.id)))?;
        }
        (most.0 > 0).then_some(most.1)
    }

    pub(super) fn refound(&mut self, founder: NodeId) -> Result<(), ResumeError> {
        if founder != self.me || !self.writer.start_over(self.raft.store()) {
            return Err(ResumeError::NoLog(founder));
        }
        tracing::warn!("beginning a new log from this member's records, on the operator's word");
        let base =
            Position { term: first_term_in(self.state.era).max(1), index: self.state.applied };
        let hellos = || self.sessions.others.iter().filter_map(|other| other.hello);
        let term = hellos().map(|it| it.report.term).fold(base.term.max(self.term()), u64::max);
        let known = self.group_id().or(hellos().find_map(|hello| hello.group));
        let mut log = self.log().emptied();
        log.restart_at(base);
        log.lineage = Lineage::unnamed(base.index);
        log.header.group = Some(known.unwrap_or_else(|| self.random.random()));
        self.raft = raft_of(self.me, log);
        let term = new_era(term, self.random.random());
        self.take_term(term);
        Ok(())
    }
}
