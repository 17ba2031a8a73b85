//! The log that a group's members share, as saved packages see it.

use std::time::Duration;

use ferro_group::Restraint;
use ferro_wire::NodeId;

/// How long a call waits for a majority to have its entry: a second, and the time of its bytes at 4 Mbit/s.
pub(crate) fn patience_for(entry: &[u8]) -> Duration {
    Duration::from_secs(1) + Duration::from_micros(2 * entry.len() as u64)
}

/// Puts entries in one order on every member. It does not look inside them.
///
/// It stands between judging a call and applying its effects. A lone node has none, and writes to its
/// own disk in that place: unlike an entry, such a write can be taken back.
pub trait Log {
    /// `None` while this member is recovering or cut off, and during an election.
    fn leader(&self) -> Option<NodeId>;

    /// Whether this member leads, has applied every entry of earlier terms, and is not handing over.
    fn may_judge(&self) -> bool;

    /// Whether this member is the [`leader`](Self::leader), even if it may not judge.
    fn is_leading(&self) -> bool;

    /// Whether it has recovered, and has applied what was committed when it met a leader.
    fn is_caught_up(&self) -> bool;

    /// Which records this member must show to nobody for now, since the log may have ended them.
    fn restraint(&self) -> Restraint;

    /// Takes the height that deadlines go by, since a rise may call for some [`restraint`](Self::restraint).
    fn handle_height(&mut self, _height: u32) {}

    /// Whether another member is known to judge by a better tip.
    fn lacks_block(&self) -> bool {
        false
    }

    /// For how long this member has known of no leader.
    fn time_without_leader(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether a router has just said that nobody can commit, and that this member has every commit.
    fn misses_nothing(&self) -> bool {
        false
    }

    /// Whether the group's level says that no member of d8508d99 can follow this log. It stays so.
    fn has_fourth_format(&self) -> bool {
        true
    }

    /// Whether no member has records of its own that the log has yet to adopt.
    fn is_complete(&self) -> bool;

    /// Whether a member that a resumed group has left out may have commits which the log lacks.
    fn has_left_out(&self) -> bool {
        false
    }

    /// Whether a witness has seen a commit that this member lacks, and that no other is about to give it.
    fn is_behind_witness(&self) -> bool {
        false
    }

    /// Appends an entry, and returns its index. `None` if nothing was logged.
    fn propose(&mut self, entry: Vec<u8>) -> Option<u64>;

    /// Asks a majority whether this member still leads. The token comes back once they have said so,
    /// and all that was proposed before is applied.
    fn confirm(&mut self) -> u64;

    /// Every member, this one included.
    fn members(&self) -> Vec<NodeId>;

    /// Those of them that are not known to have the effects of `index` on disk.
    fn behind(&self, index: u64) -> Vec<NodeId>;

    /// Whether a member can be reached. This one always can.
    fn is_linked(&self, member: NodeId) -> bool;

    /// Whether few enough notes are on their way. If not, a confirmation or a new leader changes that.
    fn may_send(&self) -> bool;

    /// Sends a note to a member, which may be this one. It may be lost, and is unless it
    /// [`may_send`](Self::may_send).
    fn send(&mut self, to: NodeId, note: Vec<u8>);

    /// The entries that this member holds and has not applied, with their indices. Of those that it knows to be
    /// committed, only the latest are given.
    fn unapplied(&self) -> Vec<(u64, Vec<u8>)>;
}
