//! Which earlier copies of its own state a group is known to include.
//!
//! An index cannot tell, and nor can a term: a group that goes on from old disks counts both again. So each leader
//! names its *run* in an entry of its own before it judges, and a copy is of one run at one index. That entry also
//! lists the earlier runs, for a member whose snapshot has skipped their entries.

use ferro_wire::{Reader, WireError, Writer};
use raft::eraftpb::Entry;

use crate::eras::Position;

/// The run of a leader that names none, as in 5c6418f6.
const UNNAMED: u64 = 0;
/// Stands for the runs that a snapshot has skipped.
const FORGOTTEN: (u64, u64) = (1, 0);
/// They are written with every header. A copy from before so many is no longer known to be included.
const MAX_RUNS: usize = 128;
/// Opens an entry's context, and makes it longer than a group's id.
const TAG: &[u8] = b"runs of this group";

/// What the committed entries add up to.
#[derive(Debug, Default)]
pub(crate) struct Lineage {
    /// Each run's name, and the index up to which it is included. The latest is last.
    runs: Vec<(u64, u64)>,
    /// The term in which the latest leads.
    term: u64,
    /// The last entry that has been noted.
    index: u64,
    /// No later entry has noted a restore from beyond its own index.
    restored_at: u64,
}

impl Lineage {
    /// That of a log from before runs had names, whose entries up to `index` are dropped.
    pub fn unnamed(index: u64) -> Self {
        Self { runs: vec![(UNNAMED, index)], index, ..Self::default() }
    }

    pub fn after_snapshot(index: u64) -> Self {
        Self { runs: vec![FORGOTTEN, (UNNAMED, index)], index, ..Self::default() }
    }

    /// What a state includes that has `applied` this much. A restore takes few entries, so a run that it has
    /// brought may reach beyond the log.
    pub fn at(&self, applied: u64) -> Vec<(u64, u64)> {
        let is_restored = |index| index > self.index && applied >= self.restored_at;
        let reach = |index: u64| if is_restored(index) { index } else { index.min(applied) };
        self.runs.iter().map(|&(run, index)| (run, reach(index))).collect()
    }

    /// Whether such a state has what `run` had committed by `index`. `None` until it is told what a snapshot skipped.
    pub fn includes(&self, (run, index): (u64, u64), applied: u64) -> Option<bool> {
        let known = self.at(applied).into_iter().find(|known| known.0 == run);
        // A full list has dropped its oldest runs. One that a leader has named just after its refill never gets them.
        let has_skipped = self.runs.contains(&FORGOTTEN);
        let may_have_dropped = (has_skipped || self.runs.len() >= MAX_RUNS) && index <= applied;
        (self.index >= applied && (!has_skipped || self.latest(applied).is_some()))
            .then(|| known.map_or(may_have_dropped, |known| known.1 >= index))
    }

    /// The last of [those](Self::at), if a leader has named it and no snapshot has overtaken the log.
    pub fn latest(&self, applied: u64) -> Option<(u64, Position)> {
        let (run, index) = *self.runs.last()?;
        let position = Position { term: self.term, index: index.min(applied) };
        (run != UNNAMED && self.index >= applied).then_some((run, position))
    }

    /// The context of an entry by which `run` goes on from these runs, and from those that were `restored`.
    pub fn naming(&self, run: u64, restored: &[(u64, u64)]) -> Vec<u8> {
        let restored = &restored[restored.len().saturating_sub(MAX_RUNS)..];
        let mut bytes = TAG.to_vec();
        // A name must fit a number of JSON exactly.
        write_runs(&mut bytes, &[&self.runs, restored, &[(run >> 11, 0)]].concat());
        bytes
    }

    /// Takes the next committed entry, or one that it has had.
    pub fn note(&mut self, entry: &Entry) {
        if entry.index <= self.index {
            return;
        }
        self.index = entry.index;
        let named =
            entry.context.strip_prefix(TAG).and_then(|it| read_runs(&mut Reader::new(it)).ok());
        let latest = named.as_ref().unwrap_or(&self.runs).last().map_or(UNNAMED, |(run, _)| *run);
        let run = match named {
            Some(named) => {
                if self.runs.contains(&FORGOTTEN) {
                    self.runs.clear();
                }
                named.into_iter().for_each(|(run, index)| self.include(run, index));
                latest
            }
            None if entry.term == self.term || latest == UNNAMED => latest,
            // An election's own entry changes nothing, and may have the index of one that was lost.
            None if entry.data.is_empty() => return,
            None => UNNAMED,
        };
        self.include(run, entry.index);
        self.term = entry.term;
    }

    pub fn write(&self, bytes: &mut Vec<u8>) {
        write_runs(bytes.varint(self.term).varint(self.index), &self.runs);
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (term, index) = (reader.varint()?, reader.varint()?);
        Ok(Self { term, index, restored_at: index, runs: read_runs(reader)? })
    }

    fn include(&mut self, run: u64, index: u64) {
        let known =
            self.runs.iter().rposition(|known| known.0 == run).map(|at| self.runs.remove(at));
        if index > known.map_or(0, |known| known.1).max(self.index) {
            self.restored_at = self.index;
        }
        self.runs.push((run, known.map_or(index, |known| known.1.max(index))));
        self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS));
    }
}

fn write_runs(bytes: &mut Vec<u8>, runs: &[(u64, u64)]) {
    bytes.list(runs, |bytes, (run, index)| bytes.u64(*run).varint(*index));
}

fn read_runs(reader: &mut Reader<'_>) -> Result<Vec<(u64, u64)>, WireError> {
    reader.list(2 * MAX_RUNS + 1, |reader| Ok((reader.u64()?, reader.varint()?)))
}
