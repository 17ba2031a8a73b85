//! Holds a group to what its member's key has seen of it.
//!
//! A member with an old or empty disk catches up from the others. If all their disks are as old, only a witness outside
//! the data directories can tell. So a member that has caught up compares the log with its witness.

use ferro_group::{GroupId, Member};
use ferro_saved::Loss;

/// No leader has this name, since those fit a number of JSON.
const NO_RUN: u64 = u64::MAX;

/// A committed entry of one group's log, and all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupReach {
    /// The group's.
    pub id: GroupId,
    /// The name of its leader's run.
    pub run: u64,
    /// The entry's.
    pub index: u64,
}

/// Where a member stands with its witness.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Accusation {
    /// The log includes what the witness has seen, or the operator has given that up.
    #[default]
    None,
    /// The member has yet to catch up.
    Pending(GroupReach),
    /// The log lacks something.
    Made(GroupReach),
}

impl GroupReach {
    /// Whether it says only that an earlier run has found a loss.
    pub fn is_accusation(&self) -> bool {
        self.run == NO_RUN
    }

    /// What the witness says once the operator has given the loss up, until it follows the log again.
    pub const NOTHING: Self = Self { id: [0; 16], run: 0, index: 0 };
}

impl Accusation {
    pub fn of(seen: GroupReach) -> Self {
        if seen == GroupReach::NOTHING { Self::None } else { Self::Pending(seen) }
    }

    pub fn is_pending(&self) -> bool {
        matches!(self, Self::Pending(_))
    }

    pub fn is_made(&self) -> bool {
        matches!(self, Self::Made(_))
    }

    /// Returns the loss, if this is when it is found.
    pub fn review(&mut self, member: &Member) -> Option<Loss> {
        let Self::Pending(seen) = *self else { return None };
        let id = member.group_id();
        let is_included = match id.filter(|_| member.is_caught_up()) {
            _ if seen.is_accusation() => false,
            // A resumed group already doubts itself until the member that it has left out answers.
            id => {
                id? == seen.id
                    && (member.left_out().is_some() || member.includes(seen.run, seen.index)?)
            }
        };
        *self = if is_included { Self::None } else { Self::Made(seen) };
        (!is_included).then_some(if id == Some(seen.id) { Loss::Replaced } else { Loss::Missing })
    }

    /// The member hands in what its group was resumed without, and its state has `applied` this much of that.
    pub fn handle_divergence(&mut self, applied: u64) {
        if matches!(self, Self::Pending(seen) if seen.index <= applied) {
            *self = Self::None;
        }
    }

    /// What the witness is to say, if that is known. No restore can take an accusation back.
    pub fn testimony(&self, member: &Member) -> Option<GroupReach> {
        match *self {
            Self::Pending(_) => None,
            Self::Made(seen) => Some(GroupReach { run: NO_RUN, ..seen }),
            Self::None => {
                let (id, (run, index)) = member.group_id().zip(member.latest_run())?;
                member.is_caught_up().then_some(GroupReach { id, run, index })
            }
        }
    }
}
