//! What the saved packages give their node to pass on.

use ferro_pool::{Accepted, Refusal};
use ferro_wire::NodeId;

use crate::{
    AbandonError, BadLadder, Event, ImportOutcome, LadderVerdict, StorageError, WatchLimit, Write,
};

/// Something for the node's driver to do.
#[derive(Debug)]
pub enum Output {
    /// Answer a call.
    Reply(CallId, Reply),
    /// Change the records on disk.
    Write(Write),
    /// Tell whoever listens.
    Event(Event),
}

/// Ties a [`Reply`] to its call. The driver chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// The answer to a call.
#[derive(Debug)]
pub enum Reply {
    /// The call has had no effect, but the disk holds a write of it that it will not give back. If
    /// the node is restarted before the disk recovers, the call may turn out to have succeeded.
    InDoubt(StorageError),
    /// A stranger's package was accepted and is on its way to the builders, but the quota has no room for its record.
    Unsaved,
    /// This member may not judge the call. Nothing was logged or parked.
    NotLeader,
    /// A record that its router did not know of bears on the call. Nothing was saved or parked.
    Void {
        /// An index with which the call can be sent again.
        committed: u64,
        /// Whether that record would have ended the call, or may have.
        has_ended: bool,
    },
    /// This member has accepted the call alone. It offers the package, and keeps it for the next leader.
    Parked,
    /// The call is in this member's log, and may or may not be committed.
    Undecided,
    /// The abandonment is committed, but these members are not known to have applied it.
    Behind(Vec<NodeId>),
    /// A record could not be read, or an import could not be saved. The call had no effect.
    StorageFailed(StorageError),
    /// The verdict on a package. One that was submitted and accepted is on disk.
    Judged(Result<Accepted, Refusal>),
    /// The verdict on the rung that a ladder starts on.
    Ladder(Result<LadderVerdict, BadLadder>),
    /// Whether the abandonment is on disk.
    Abandoned(Result<(), AbandonError>),
    /// What became of an import.
    Imported(ImportOutcome),
    /// The change is on disk, and so many outpoints are watched.
    Watching(Result<usize, WatchLimit>),
    /// The arming could have published an old state, and has had no effect.
    Misarmed(crate::BadClaim),
}

impl Reply {
    /// Why a package or a ladder was refused, if it was.
    pub fn refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Judged(verdict) | Self::Ladder(Ok(LadderVerdict { verdict, .. })) => {
                verdict.as_ref().err()
            }
            _ => None,
        }
    }
}
