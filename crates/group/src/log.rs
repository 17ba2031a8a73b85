//! The entries that a member keeps, in memory, as Raft reads them.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::eras::Eras;
pub(crate) use crate::eras::Position;
use crate::lineage::Lineage;
use crate::roster::Roster;
use crate::witness::Generation;
use crate::{GroupId, Level};

impl Position {
    pub fn of(snapshot: &Snapshot) -> Self {
        let metadata = snapshot.get_metadata();
        Self { term: metadata.term, index: metadata.index }
    }
}

/// All that is stored beside the entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Header {
    pub group: Option<GroupId>,
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// The last entry that has been dropped.
    pub base: Position,
    pub roster: Roster,
    pub eras: Eras,
    pub level: Level,
    pub generation: Generation,
}

#[derive(Debug, Default)]
pub(crate) struct Log {
    pub header: Header,
    pub lineage: Lineage,
    pub voters: Vec<u64>,
    /// The snapshot that this member could start now.
    pub snapshot_at: Option<Position>,
    /// Each with the size of all that came before it.
    entries: VecDeque<(usize, Entry)>,
}

impl Log {
    pub fn last(&self) -> Position {
        let last = self.entries.back();
        last.map_or(self.header.base, |(_, entry)| Position {
            term: entry.term,
            index: entry.index,
        })
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        let offset = index.checked_sub(self.header.base.index + 1)?;
        self.entries.get(offset as usize).map(|(_, entry)| entry)
    }

    pub fn position_of(&self, index: u64) -> Option<Position> {
        let base = self.header.base;
        let term = self.get(index).map(|entry| entry.term);
        Some(Position { term: term.or((index == base.index).then_some(base.term))?, index })
    }

    /// An index up to which no entry that this log has or has had is better than `end`.
    pub fn last_index_upto(&self, end: Position) -> u64 {
        let is_better = |entry: &&Entry| entry.term > end.term;
        let first_better = self.after(0).find(is_better).map_or(u64::MAX, |entry| entry.index);
        if self.header.base.term > end.term { 0 } else { end.index.min(first_better - 1) }
    }

    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range(self.count_upto(index)..).map(|(_, entry)| entry)
    }

    /// The memory that the entries after `index` take.
    pub fn bytes_after(&self, index: u64) -> usize {
        self.entries.get(self.count_upto(index)).map_or(0, |(before, _)| self.end() - before)
    }

    /// The lowest index after which the entries take at most `bytes`.
    pub fn index_leaving(&self, bytes: usize) -> u64 {
        let end = self.end();
        self.header.base.index
            + self.entries.partition_point(|(before, _)| end - before > bytes) as u64
    }

    /// Adds `entry`, in place of any at or after its index.
    pub fn put(&mut self, entry: Entry) {
        self.entries.truncate(self.count_upto(entry.index - 1));
        assert_eq!(entry.index, self.last().index + 1, "a log has no gaps");
        self.header.eras.note_entry(self.last(), entry.term);
        self.entries.push_back((self.end(), entry));
    }

    pub fn drop_upto(&mut self, index: u64) {
        let base = self.position_of(index).expect("only entries of the log are dropped");
        self.entries.drain(..self.count_upto(index));
        self.header.base = base;
    }

    /// Drops every entry, and goes on from `base`.
    pub fn restart_at(&mut self, base: Position) {
        self.entries.clear();
        self.lineage = Lineage::after_snapshot(base.index);
        (self.header.base, self.header.commit) = (base, base.index);
    }

    /// What is left of it without any entry, even those that it has dropped.
    pub fn emptied(&self) -> Self {
        let Header { group, term, vote, roster, level, generation, .. } = self.header;
        let header = Header { group, term, vote, roster, level, generation, ..Header::default() };
        Self { header, voters: self.voters.clone(), ..Self::default() }
    }

    fn count_upto(&self, index: u64) -> usize {
        (index.saturating_sub(self.header.base.index) as usize).min(self.entries.len())
    }

    fn end(&self) -> usize {
        self.entries
            .back()
            .map_or(0, |(before, entry)| before + size_of::<Entry>() + entry.data.len())
    }

    pub fn snapshot_of(&self, position: Position) -> Snapshot {
        let mut snapshot = Snapshot::default();
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (position.term, position.index);
        metadata.set_conf_state(self.conf_state());
        snapshot
    }

    fn conf_state(&self) -> ConfState {
        ConfState { voters: self.voters.clone(), ..ConfState::default() }
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Header { term, vote, commit, .. } = self.header;
        Ok(RaftState::new(
            HardState { term, vote, commit, ..HardState::default() },
            self.conf_state(),
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.header.base.index {
            return Err(StorageError::Compacted.into());
        }
        let (max_bytes, mut bytes) = (max_size.into().unwrap_or(u64::MAX), 0);
        let fits = |entry: &&Entry| {
            bytes += (size_of::<Entry>() + entry.data.len()) as u64;
            entry.index < high && (entry.index == low || bytes <= max_bytes)
        };
        Ok(self.after(low - 1).take_while(fits).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.position_of(index) {
            Some(position) => Ok(position.term),
            None if index < self.header.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.header.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let snapshot = self.snapshot_at.map(|position| self.snapshot_of(position));
        snapshot.ok_or(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
