//! What a member is made from, and what comes out of it.

use bytes::Bytes;
use ferro_wire::NodeId;

/// Tells one group from another that has the same members. Its first leader draws it.
pub type GroupId = [u8; 16];

/// Who is in the group.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This member.
    pub me: NodeId,
    /// Every member, this one included, in any order.
    pub members: Vec<NodeId>,
    /// How much of the log it keeps.
    pub limits: LogLimits,
}

/// How much of the log a member keeps, in memory and on disk, once it has applied it.
#[derive(Clone, Copy, Debug)]
pub struct LogLimits {
    /// Entries are dropped this many at a time, unless they are large.
    pub compaction_entries: u64,
    /// What it keeps for a member that is silent, or cannot write. Beyond this, that one gets a snapshot.
    pub absent_bytes: usize,
    /// What it keeps for one that is catching up. This must hold what is logged during a snapshot.
    pub lagging_bytes: usize,
}

impl Default for LogLimits {
    fn default() -> Self {
        Self { compaction_entries: 1024, absent_bytes: 64 << 20, lagging_bytes: 512 << 20 }
    }
}

/// How far a state has got. It keeps this on its own disk, in step with its contents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// That of its last entry.
    pub index: u64,
    /// See [`Member::applied_era`](crate::Member::applied_era).
    pub era: u64,
}

/// Something for the driver to do.
#[derive(Debug)]
pub enum Output {
    /// Send this to [`Member::handle_message`](crate::Member::handle_message) there. It may be lost or late.
    Send(NodeId, Vec<u8>),
    /// Change the log's store, and report [`Member::handle_written`](crate::Member::handle_written).
    Write(LogWrite),
}

/// Changes to the log's store, to be synced together or not at all. There is one at a time.
#[derive(Debug)]
pub struct LogWrite {
    /// Each key, with its new bytes, or `None` to delete it.
    pub changes: Vec<(u64, Option<Vec<u8>>)>,
}

/// Something for the state to do or to know.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// The leader has changed, or this member may now judge. If it does not lead, nobody knows what
    /// will become of its open proposals.
    LeaderChanged,
    /// Apply this committed entry. Those that the group makes for itself are empty.
    Apply(u64, Bytes),
    /// This token of [`Member::confirm`](crate::Member::confirm), and every lower one, is confirmed.
    Confirmed(u64),
    /// Another member has applied more, its link has come or gone, or the [`Restraint`] has changed.
    Progress,
    /// A member has [sent](crate::Member::send_note) this.
    Note(NodeId, Bytes),
    /// Answer with [`Member::give_piece`](crate::Member::give_piece).
    ///
    /// A piece holds, for a range of keys, what entries up to `upto` have made and what is still there now.
    /// Entries go on being applied between pieces, and the receiver gets those afterwards.
    WantPiece(PieceRequest),
    /// Replace a range of the state with this piece of a snapshot.
    Piece(Bytes),
    /// That was the last piece. The state has now reached this index.
    Refilled(u64),
    /// Keep this beside the log, and say when it is [on disk](crate::Member::handle_kept).
    Diverged(Divergence),
}

/// What a member has, and the group was resumed without. Clients may have been told of it.
#[derive(Debug, PartialEq, Eq)]
pub struct Divergence {
    /// The group's entries after this index are later than all of it.
    pub last: u64,
    /// If present, what entries after this index have made leaves the state, whose index goes back to 0.
    pub undo_after: Option<u64>,
    /// The entries that the state has not had. If it applies them, its index must go back to 0 too.
    pub unapplied: Vec<Bytes>,
}

/// What a state must not act on, because the log may have changed it. Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Restraint {
    /// Nothing. The member is in step with a leader, or seems to be alone.
    #[default]
    None,
    /// What the others have too. One of them knows better, and acts on that.
    Shared,
    /// Everything. The member has just started or woken, and is about to learn what it has missed.
    All,
}

/// Names the next piece of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PieceRequest {
    /// Who gets it.
    pub to: NodeId,
    /// The snapshot's index.
    pub upto: u64,
    /// Where the last piece ended, or 0.
    pub cursor: u64,
}

/// This member may not add to the log now. Nothing was logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this member does not lead its group")]
pub struct NotLeader;
