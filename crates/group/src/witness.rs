//! How far a key has seen its group get, by a file that outlasts the data directory.

use ferro_wire::{Reader, WireError, Writer};

use crate::GroupId;
use crate::eras::{Position, era_of};

/// A committed entry of one group's log, and all before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    pub(crate) id: GroupId,
    pub(crate) generation: Generation,
    /// The name of its leader's [run](crate::lineage).
    pub(crate) run: u64,
    pub(crate) position: Position,
}

/// How often the operator has given up a loss. An emptied group has a new id, and goes on with this count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Generation {
    count: u64,
    /// Stands for the group that had the first loss.
    origin: u64,
}

/// What a log says to a [`Reach`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It includes that, or a member has handed it in.
    Included,
    /// That is from before a loss which the operator has given up.
    WrittenOff,
    /// It is an older copy of that log.
    Older,
    /// It is another group's.
    Foreign,
}

/// No leader has this name, since those fit a number of JSON.
const NO_RUN: u64 = u64::MAX;

impl Reach {
    /// One that no log includes, whatever is restored to it.
    pub fn lost(self) -> Self {
        Self { run: NO_RUN, ..self }
    }

    /// The same entry, in the generation of `seen` unless its own has more losses behind it.
    pub fn after(self, seen: Self) -> Self {
        let is_later = self.generation.count > seen.generation.count;
        Self { generation: if is_later { self.generation } else { seen.generation }, ..self }
    }

    /// Whether the two differ in no more than their positions.
    pub fn is_like(self, other: Self) -> bool {
        Self { position: other.position, ..self } == other
    }

    /// Whether a log of its group that ends at `last` has it. Raft promises that only within an era.
    pub(crate) fn is_within(self, last: Position) -> bool {
        let Position { term, index } = self.position;
        self.run != NO_RUN
            && era_of(last.term) == era_of(term)
            && (last.term >= term && last.index >= index)
    }

    /// Whether such a log surely lacks it.
    pub(crate) fn is_beyond(self, last: Position) -> bool {
        self.run == NO_RUN || self.position > last
    }

    /// Always writes the same number of bytes.
    pub fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        let Position { term, index } = self.position;
        self.generation.write(bytes.bytes(&self.id)).u64(self.run).u64(term).u64(index)
    }

    /// Reads those.
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (id, generation, run) = (reader.array()?, Generation::read(reader)?, reader.u64()?);
        let position = Position { term: reader.u64()?, index: reader.u64()? };
        Ok(Self { id, generation, run, position })
    }
}

impl Generation {
    /// That of a group which has lost nothing.
    pub fn first(id: GroupId) -> Self {
        Self { count: 0, origin: u128::from_le_bytes(id) as u64 }
    }

    pub fn next(self) -> Self {
        Self { count: self.count.saturating_add(1), ..self }
    }

    pub fn follows(self, other: Self) -> bool {
        self.origin == other.origin && self.count > other.count
    }

    pub fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        bytes.u64(self.count).u64(self.origin)
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self { count: reader.u64()?, origin: reader.u64()? })
    }
}
