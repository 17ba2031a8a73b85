//! What a router can do for a member that has lost its leader: bring it commits, or say that there are none.
//!
//! Such a member acts as a sole survivor, and would pay for ladders that the others have ended. A router that reaches both
//! sides carries an *excerpt* of the log across. It has only committed entries, so any member can give one, the
//! order of calls is kept, and nothing in it is ever proposed again. Nobody acknowledges it, so it commits nothing.

use std::time::Duration;

use ferro_wire::{Reader, WireError, Writer};
use raft::eraftpb::Entry;
use raft::{GetEntriesContext, Storage};

use super::Member;
use crate::eras::{Position, era_of, read_position, write_position};
use crate::message::{read_entries, write_entry};
use crate::{GroupId, Level};

/// An excerpt takes no more entries than fit in this, since it is made on the main loop.
const EXCERPT_BYTES: u64 = 256 << 10;
/// How long a router's word holds that nothing is being committed.
const STALL_HOLDS: Duration = Duration::from_secs(1);

/// Committed entries, for a member that has all before them.
#[derive(Clone, Debug)]
pub struct Excerpt {
    group: GroupId,
    level: Level,
    after: Position,
    entries: Vec<Entry>,
}

impl Excerpt {
    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.group.to_vec();
        write_position(bytes.u8(self.level.0), self.after).list(&self.entries, write_entry);
        bytes
    }

    /// Fails unless these are the bytes of entries that some log could have.
    pub fn decode(bytes: &[u8]) -> Result<Self, WireError> {
        let mut reader = Reader::new(bytes);
        let (group, level) = (reader.array()?, Level(reader.u8()?));
        let after = read_position(&mut reader)?;
        let entries = read_entries(&mut reader, after.index)?;
        reader.finish()?;
        let terms = [after.term].into_iter().chain(entries.iter().map(|entry| entry.term));
        let excerpt = terms.is_sorted().then_some(Self { group, level, after, entries });
        excerpt.ok_or(WireError::Invalid("order of terms"))
    }
}

impl Member {
    /// The next commits after `index`. `None` if it has none, or has dropped them.
    pub fn excerpt(&self, index: u64) -> Option<Excerpt> {
        let (log, context) = (self.log(), GetEntriesContext::empty(false));
        let end = self.raft.raft.raft_log.committed.min(log.last().index);
        let after = log.position_of(index).filter(|_| index < end)?;
        let entries = log.entries(index + 1, end + 1, EXCERPT_BYTES, context).ok()?;
        Some(Excerpt { group: log.header.group?, level: self.level(), after, entries })
    }

    /// Takes the commits, if it has no leader and they go on from its own.
    pub fn take_excerpt(&mut self, Excerpt { group, level, after, entries }: &Excerpt) {
        self.flush();
        let Some(last) = entries.last() else { return };
        // To enter another era takes a leader, who says what this member must keep.
        let eras = [after.term, last.term, self.last().term].map(era_of);
        let is_of_this_log = self.log().header.group == Some(*group)
            && *level <= self.sessions.readable
            && eras == [era_of(self.term()); 3]
            && self.log().position_of(after.index) == Some(*after)
            && after.index >= self.raft.raft.raft_log.committed;
        let is_free = self.leader().is_none() && self.incoming.is_none() && !self.has_diverged();
        if !is_of_this_log || !is_free || !self.can_write() {
            return;
        }
        if last.term > self.term() {
            self.take_term(last.term);
        }
        self.raise_level(*level);
        self.raft.raft.raft_log.maybe_append(after.index, after.term, last.index, entries);
    }

    /// Takes a router's word that no majority can commit now, and that it knows of no commit after `index`.
    pub fn note_stall(&mut self, index: u64) {
        if self.state.applied >= index {
            let stalled = &mut self.leadership.stalled;
            let since = if stalled.contains(&self.now) { stalled.start } else { self.now };
            *stalled = since..self.now + STALL_HOLDS;
        }
    }

    /// Whether a router keeps saying that this member is missing nothing. The first words may have waited out a pause or a cut.
    pub fn misses_nothing(&self) -> bool {
        let stalled = &self.leadership.stalled;
        (stalled.start + STALL_HOLDS..stalled.end).contains(&self.now)
    }

    /// For how long it has known of no leader.
    pub fn time_without_leader(&self) -> Duration {
        self.now - self.leadership.led_at
    }
}
