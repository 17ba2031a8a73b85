//! The parts of a log between resumptions.
//!
//! A resumption raises the term so far that no silent member can have used it, and so begins an *era*. Raft's
//! promise that a leader has every earlier commit holds only within one.

use ferro_wire::{Reader, WireError, Writer};

const TERM_BITS: u32 = 32;
const KEPT: usize = 8;

/// An entry's place in the log. Of two logs, the one whose last entry is greater is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

/// Each era of a log but the first, with the last entry before it. The newest is last, and unused ones are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Eras([(u64, Position); KEPT]);

pub(crate) fn era_of(term: u64) -> u64 {
    term >> TERM_BITS
}

pub(crate) fn first_term_of_era(term: u64) -> u64 {
    first_term_in(era_of(term))
}

pub(crate) fn first_term_in(era: u64) -> u64 {
    era << TERM_BITS
}

pub(crate) fn last_term_in(era: u64) -> u64 {
    first_term_in(era) | u64::from(u32::MAX)
}

/// The first term of a later era. Two resumptions that do not know of each other must not pick the same.
pub(crate) fn new_era(term: u64, random: u16) -> u64 {
    (era_of(term) + 1 + u64::from(random)) << TERM_BITS
}

pub(crate) fn write_position(bytes: &mut Vec<u8>, position: Position) -> &mut Vec<u8> {
    bytes.varint(position.term).varint(position.index)
}

pub(crate) fn read_position(reader: &mut Reader<'_>) -> Result<Position, WireError> {
    Ok(Position { term: reader.varint()?, index: reader.varint()? })
}

impl Eras {
    /// Notes that an entry of `term` now follows `last`, in place of any that did.
    pub fn note_entry(&mut self, last: Position, term: u64) {
        while self.0[KEPT - 1].0 > era_of(last.term) {
            self.0.rotate_right(1);
            self.0[0] = Default::default();
        }
        if era_of(term) > era_of(last.term) {
            // The two oldest become one, which can only make a member hand in too much.
            if self.0[0].0 > 0 {
                self.0[1].1 = self.0[0].1;
            }
            self.0.rotate_left(1);
            self.0[KEPT - 1] = (era_of(term), last);
        }
    }

    /// The last entry before the eras that are later than that of `term`.
    pub fn end_of(&self, term: u64) -> Option<Position> {
        self.0.iter().find(|(era, _)| *era > era_of(term)).map(|(_, end)| *end)
    }

    pub fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        let all = self.0.iter();
        all.fold(bytes, |bytes, (era, end)| bytes.varint(*era).varint(end.term).varint(end.index))
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let mut eras = Self::default();
        for era in &mut eras.0 {
            *era = (reader.varint()?, Position { term: reader.varint()?, index: reader.varint()? });
        }
        Ok(eras)
    }
}
