//! Which members have records of their own, that clients were told are saved and that the log lacks.
//!
//! Every disk keeps this and every greeting carries it, so it holds while such a member is silent.

use ferro_wire::{Reader, WireError, Writer};

use crate::eras::first_term_of_era;

const MAX_MEMBERS: usize = 5;

/// A count for each member, in the order of their ids, which only that member raises. It is even while the
/// member has such records, so one that has never spoken counts as having some.
///
/// A member that enters an [era](crate::eras) raises its count to that era's first term. Until then it may have
/// commits that the era's log has lost. Only an operator can do that in its place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Roster([u64; MAX_MEMBERS]);

impl Roster {
    pub fn has_unlogged(&self, seat: usize) -> bool {
        self.0[seat].is_multiple_of(2)
    }

    pub fn with_unlogged(mut self, seat: usize, has_unlogged: bool) -> Self {
        self.0[seat] =
            self.0[seat].saturating_add((has_unlogged != self.has_unlogged(seat)).into());
        self
    }

    pub fn has_entered(&self, seat: usize, term: u64) -> bool {
        self.0[seat] >= first_term_of_era(term)
    }

    pub fn with_entered(mut self, seat: usize, term: u64) -> Self {
        self.0[seat] = self.0[seat].max(first_term_of_era(term) + self.0[seat] % 2);
        self
    }

    pub fn merged(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|seat| self.0[seat].max(other.0[seat])))
    }

    pub fn write<'a>(&self, bytes: &'a mut Vec<u8>) -> &'a mut Vec<u8> {
        self.0.iter().fold(bytes, |bytes, count| bytes.varint(*count))
    }

    pub fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let mut roster = Self::default();
        for count in &mut roster.0 {
            *count = reader.varint()?;
        }
        Ok(roster)
    }
}
