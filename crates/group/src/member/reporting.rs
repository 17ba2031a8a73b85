//! What a member tells the others, the state and the operator about itself.

use std::time::Duration;

use ferro_wire::NodeId;
use raft::StateRole;

use super::Member;
use crate::fitness::Merit;
use crate::log::Position;
use crate::message::Report;
use crate::{Fitness, GroupId, GroupRole, GroupStatus, GroupTrouble, MemberStatus};

/// An election is no trouble, unless it takes this long.
const LEADERLESS_ALLOWED: Duration = Duration::from_secs(1);

impl Member {
    /// The highest index that it knows to be committed.
    pub fn committed(&self) -> u64 {
        self.raft.raft.raft_log.committed.max(self.state.applied)
    }

    /// The name of each leader's run, and the index up to which the state includes it. The latest is last.
    pub fn runs(&self) -> Vec<(u64, u64)> {
        self.log().lineage.at(self.state.applied)
    }

    /// The same on all members, once each knows it.
    pub fn group_id(&self) -> Option<GroupId> {
        self.log().header.group
    }

    /// Whether member `id` is this one, or has spoken lately.
    pub fn is_linked(&self, id: NodeId) -> bool {
        id == self.me || self.sessions.heard(self.now).any(|(other, _)| other == id)
    }

    /// Whether a member that can judge has a tip with more work than this one's.
    pub fn lacks_block(&self) -> bool {
        let mut judges =
            self.sessions.heard(self.now).filter(|(_, other)| other.merit >= Merit::Ready);
        judges.any(|(_, other)| other.work > self.appraisal.fitness.work)
    }

    /// Says that the node's tip has moved. The others hear of it before any entry that is judged from there.
    pub fn set_work(&mut self, work: u64) {
        self.set_fitness(Fitness { work, ..self.appraisal.fitness });
    }

    /// The members that are not known to have applied `index` on their disks.
    pub fn behind(&self, index: u64) -> Vec<NodeId> {
        let behind = self.members().into_iter().filter(|member| member.applied < Some(index));
        behind.map(|member| member.id).collect()
    }

    /// Where it stands.
    pub fn status(&self) -> GroupStatus {
        let role = match self.raft.raft.state {
            _ if !self.recovery.has_recovered() => GroupRole::Recovering,
            _ if self.may_judge() => GroupRole::Leader,
            StateRole::Follower if self.is_caught_up() => GroupRole::Follower,
            StateRole::Follower => GroupRole::CatchingUp,
            _ => GroupRole::Candidate,
        };
        let awaited = self
            .sessions
            .others
            .iter()
            .filter(|other| other.answer.is_none() && role == GroupRole::Recovering);
        GroupStatus {
            id: self.group_id(),
            role,
            term: self.term(),
            leader: self.leader(),
            committed: self.committed(),
            applied: self.state.applied,
            is_fit: self.merit() >= Merit::Fit,
            awaited: awaited.map(|other| other.id).collect(),
            members: self.members(),
            trouble: self.trouble(),
        }
    }

    pub(crate) fn report(&self) -> Report {
        let applied = self.state.applied_on_disk;
        let had_log = applied > 0 || self.log().header.group.is_some();
        Report {
            term: self.writer.term,
            // Records whose log is lost still show that there was one. No new log may begin beside them.
            last: self.writer.last.max(Position { term: 0, index: had_log.into() }),
            applied,
            is_whole: self.is_whole(),
            lacks_state: self.lacks_state(),
            has_leader: self.leader().is_some(),
            can_write_log: !self.writer.is_failing(self.now),
            merit: self.merit(),
            work: self.appraisal.fitness.work,
        }
    }

    /// What it knows of each member, itself included.
    pub fn members(&self) -> Vec<MemberStatus> {
        let me = MemberStatus {
            id: self.me,
            is_linked: true,
            is_lagging: false,
            applied: Some(self.state.applied_on_disk),
        };
        let others = self.sessions.others.iter().map(|other| MemberStatus {
            id: other.id,
            is_linked: other.report_at(self.now).is_some(),
            is_lagging: other.is_lagging(self.now),
            applied: other.hello.map(|hello| hello.report.applied),
        });
        let mut members = Vec::from_iter(others.chain([me]));
        members.sort_unstable_by_key(|member| member.id);
        members
    }

    fn trouble(&self) -> Option<GroupTrouble> {
        let outdated = self.sessions.others.iter().find(|other| self.now < other.outdated_until);
        let outdated = outdated.map(|other| GroupTrouble::Outdated(other.id));
        if let Some(stranger) =
            self.sessions.others.iter().find(|other| self.now < other.stranger_until)
        {
            return Some(GroupTrouble::Stranger(stranger.id));
        } else if self.writer.is_failing(self.now) {
            return Some(GroupTrouble::DiskFailing);
        } else if self.state.retry_at.is_some() {
            return Some(GroupTrouble::CannotApply);
        } else if self.now < self.leadership.led_at + LEADERLESS_ALLOWED {
            let roster = &self.log().header.roster;
            let seats = self.members().into_iter().enumerate();
            let accuses = |seat| self.witness_at(seat).is_some_and(|seen| self.is_accused_by(seen));
            let owes = |seat| roster.has_unlogged(seat) || accuses(seat);
            let owing = seats.filter_map(|(seat, it)| owes(seat).then_some(it));
            let owing = self.leader().and(owing.min_by_key(|it| it.is_linked)).map(|member| {
                if member.is_linked {
                    GroupTrouble::HandingIn(member.id)
                } else {
                    GroupTrouble::Incomplete(member.id)
                }
            });
            return outdated.or(owing);
        }
        if outdated.is_some() {
            return outdated;
        }
        let present =
            Vec::from_iter(self.sessions.heard(self.now).chain([(self.me, self.report())]));
        let restarted = Vec::from_iter(
            present.iter().filter(|(_, report)| !report.is_whole).map(|(id, _)| *id),
        );
        let silent = Vec::from_iter(
            self.sessions.others.iter().map(|other| other.id).filter(|id| !self.is_linked(*id)),
        );
        Some(if present.len() < self.sessions.majority() {
            GroupTrouble::NoMajority
        } else if restarted.is_empty() || silent.is_empty() {
            self.founder().map_or(GroupTrouble::NoLeader, GroupTrouble::NoLog)
        } else {
            GroupTrouble::Stalled { restarted, silent }
        })
    }
}
