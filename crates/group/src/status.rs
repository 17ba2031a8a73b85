//! A member's view of its group, for operators and routers.

use std::fmt;

use ferro_wire::NodeId;

use crate::{GroupId, ResumeError};

/// Where a member stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupStatus {
    /// The same on all members, once each knows it.
    pub id: Option<GroupId>,
    /// What it is doing.
    pub role: GroupRole,
    /// Raft's term.
    pub term: u64,
    /// Whom it follows, or itself.
    pub leader: Option<NodeId>,
    /// The highest index that it knows to be committed.
    pub committed: u64,
    /// The highest that it has applied.
    pub applied: u64,
    /// It has caught up, is ready, has the most work among the members, and hears from outside the group.
    pub is_fit: bool,
    /// While it is recovering, the members that have not answered.
    pub awaited: Vec<NodeId>,
    /// Every member, itself included, in the order of their ids.
    pub members: Vec<MemberStatus>,
    /// What an operator must see to.
    pub trouble: Option<GroupTrouble>,
}

/// What a member is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupRole {
    /// It has started, and waits to hear what the others have.
    Recovering,
    /// It does not yet have all that was committed before it started.
    CatchingUp,
    /// It follows a leader, or waits for one.
    Follower,
    /// It stands, or leads and may not judge.
    Candidate,
    /// It leads, and may judge.
    Leader,
}

/// One member, as another sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    /// Its key.
    pub id: NodeId,
    /// Whether it has spoken in the last half second.
    pub is_linked: bool,
    /// Whether it is another that is linked, and that is catching up, cannot write, or has stopped applying the log.
    pub is_lagging: bool,
    /// What it last had applied on disk, if it has said.
    pub applied: Option<u64>,
}

/// A member that its group was resumed without. Nobody can deny a record that it may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the group was resumed without member {0}, which may have changes that the others lack: start it, or an empty node with its key, or else call `markcomplete` on any member"
)]
pub struct LeftOut(pub NodeId);

/// Something that keeps a member or its group from committing, or from being sure of an answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupTrouble {
    /// Enough members are there, and yet none leads.
    NoLeader,
    /// Every member has lost its log, and this one could begin another.
    NoLog(NodeId),
    /// Too few members are there.
    NoMajority,
    /// A majority is there, but some of it was restarted, and must hear from a member that is silent.
    Stalled {
        /// Those that wait.
        restarted: Vec<NodeId>,
        /// Those for which they wait.
        silent: Vec<NodeId>,
    },
    /// This member cannot write its log or its records.
    DiskFailing,
    /// This member cannot read the next entry, or a record that it changes.
    CannotApply,
    /// That member lists other members, or has another group's disk.
    Stranger(NodeId),
    /// That member runs a release from before the group's [level](crate::Level).
    Outdated(NodeId),
    /// That member is silent, and may have records that the log lacks.
    Incomplete(NodeId),
    /// That member is handing in records that the log lacks.
    HandingIn(NodeId),
}

impl GroupTrouble {
    /// A name that does not change, for programs.
    pub fn word(&self) -> &'static str {
        match self {
            Self::NoLeader | Self::NoLog(_) => "group-no-leader",
            Self::NoMajority => "group-no-majority",
            Self::Stalled { .. } => "group-stalled",
            Self::DiskFailing => "group-disk-failing",
            Self::CannotApply => "group-cannot-apply",
            Self::Stranger(_) => "group-stranger",
            Self::Outdated(_) => "group-outdated",
            Self::Incomplete(_) => "group-incomplete",
            Self::HandingIn(_) => "group-handing-in",
        }
    }
}

impl fmt::Display for GroupTrouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |ids: &[NodeId]| Vec::from_iter(ids.iter().map(NodeId::to_string)).join(", ");
        match self {
            Self::NoLeader => write!(f, "the group has no leader, so nothing can be committed"),
            Self::NoLog(id) => ResumeError::NoLog(*id).fmt(f),
            Self::NoMajority => write!(
                f,
                "this member cannot reach a majority of its group: start the other members, or mend the links to them"
            ),
            Self::Stalled { restarted, silent } => write!(
                f,
                "commits have stopped, because {} was restarted while {} is silent: start the silent member. If it is gone for good, run `ferro rpc resumegroup` on the restarted one",
                list(restarted),
                list(silent),
            ),
            Self::DiskFailing => {
                write!(f, "this member cannot write to its disk, so it takes no part in commits")
            }
            Self::CannotApply => write!(
                f,
                "this member cannot apply the group's log, and its own log says why: mend its disk, or upgrade it"
            ),
            Self::Incomplete(id) => write!(
                f,
                "no read is sure, because member {id} is silent and has not handed in its own records: start it, or an empty node with its key"
            ),
            Self::HandingIn(id) => {
                write!(
                    f,
                    "no read is sure until member {id} has handed in its own records. If it has lost some, its own status says so"
                )
            }
            Self::Outdated(id) => write!(
                f,
                "member {id} takes no part, because it runs an earlier release than its group: upgrade it"
            ),
            Self::Stranger(id) => write!(
                f,
                "member {id} has another list in [group], or the data directory of another group"
            ),
        }
    }
}
