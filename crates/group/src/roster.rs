//! What every member keeps on disk about each, so that it holds while that one is silent.
//!
//! A member's state can have what clients were told is saved, and what the log lacks. Either it is from before
//! the group, or the others were resumed without this member and have lost commits that it has. Greetings carry
//! the roster, and each fact in it only grows, so any two merge.

use ferro_wire::{Reader, WireError, Writer};

use crate::log::Position;

const MAX_MEMBERS: usize = 5;

/// One seat for each member, in the order of their ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Roster(pub [Seat; MAX_MEMBERS]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Seat {
    /// Odd while the log has all that this member's state does. Only that member raises it.
    turn: u64,
    /// The last time that the others went on without it.
    pub absence: Option<Absence>,
}

/// The others have gone on without a member, on an operator's word that may have been wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Absence {
    /// It counts that member's absences, and a random number breaks ties.
    name: (u64, u64),
    /// Whether that member has since made its log agree with theirs.
    pub is_settled: bool,
    /// The best last entry that they had. A log that is no better holds no commit which they lack.
    pub last: Position,
    /// What they knew to be committed.
    pub committed: u64,
}

impl Roster {
    /// Takes in what another member knows. A disk may have been rolled back since it settled, so nobody else
    /// can say that of the `own` seat.
    pub fn merge(&mut self, other: &Self, own: usize) {
        for (at, (seat, other)) in self.0.iter_mut().zip(&other.0).enumerate() {
            let told = |absence: Absence| Absence {
                is_settled: absence.is_settled && at != own,
                ..absence
            };
            seat.turn = seat.turn.max(other.turn);
            seat.absence = seat.absence.max(other.absence.map(told));
        }
    }

    pub fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        for Seat { turn, absence } in self.0 {
            bytes.varint(turn).flag(absence.is_some());
            if let Some(Absence { name, is_settled, last, committed }) = absence {
                bytes.varint(name.0).u64(name.1).flag(is_settled);
                bytes.varint(last.term).varint(last.index).varint(committed);
            }
        }
        bytes
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let mut roster = Self::default();
        for seat in &mut roster.0 {
            seat.turn = reader.varint()?;
            if reader.flag()? {
                seat.absence = Some(Absence {
                    name: (reader.varint()?, reader.u64()?),
                    is_settled: reader.flag()?,
                    last: Position { term: reader.varint()?, index: reader.varint()? },
                    committed: reader.varint()?,
                });
            }
        }
        Ok(roster)
    }
}

impl Seat {
    /// That is so until the member says otherwise.
    pub fn has_unlogged(&self) -> bool {
        self.turn.is_multiple_of(2)
    }

    pub fn set_unlogged(&mut self, has_unlogged: bool) {
        self.turn = self.turn.saturating_add((has_unlogged != self.has_unlogged()).into());
    }

    /// Its absence, while its log may differ from the group's.
    pub fn unsettled(&self) -> Option<Absence> {
        self.absence.filter(|absence| !absence.is_settled)
    }

    /// The others go on from `last`. If they have done so before, that is where the logs parted.
    pub fn begin_absence(&mut self, last: Position, committed: u64, random: u64) {
        let name = (self.absence.map_or(0, |old| old.name.0.saturating_add(1)), random);
        let first = Absence { name, is_settled: false, last, committed };
        self.absence = Some(Absence { name, ..self.unsettled().unwrap_or(first) });
    }
}
