//! The end of a log whose member cannot lead.
//!
//! After a restart of them all, only a member with the best log may stand, because any of the others may have
//! acknowledged its last entries and lost them. If that member cannot write, it lends them those entries instead.
//! They only lengthen a log that they match, and nobody acknowledges them. So every log is still the start of
//! one that some leader had, and nothing is committed by this.

use ferro_wire::NodeId;
use raft::eraftpb::Entry;
use raft::{GetEntriesContext, Storage};

use super::{APPEND_BYTES, Member};
use crate::eras::{Position, era_of};
use crate::message::{Message, Report};

impl Member {
    /// Answers a greeting from a member that waits for entries which no leader will send.
    pub(super) fn lend_entries(&mut self, to: NodeId, other: Report) {
        let (log, after) = (self.log(), other.last);
        let is_needed = !other.is_whole && !other.has_leader && !self.can_write();
        if is_needed && after < log.last() && log.position_of(after.index) == Some(after) {
            let (end, context) = (log.last().index + 1, GetEntriesContext::empty(false));
            let entries = log.entries(after.index + 1, end, APPEND_BYTES, context);
            self.sends.extend(entries.map(|entries| (to, Message::Lent { after, entries })));
        }
    }

    pub(super) fn handle_lent(&mut self, after: Position, entries: &[Entry]) {
        // To enter another era takes a leader, who says what this member must keep.
        let fits =
            |entry: &Entry| entry.term <= self.term() && era_of(entry.term) == era_of(after.term);
        let is_waiting = self.recovery.has_recovered() && !self.is_whole();
        if is_waiting && self.leader().is_none() && after == self.last() && entries.iter().all(fits)
        {
            self.raft.raft.raft_log.append(entries);
        }
    }
}
