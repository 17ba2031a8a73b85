//! What a group's log may hold, which is what every member is known to read.
//!
//! The level rises once a member hears all the others at a higher one, and never falls. Every disk keeps it, and it goes
//! ahead of each member's greetings, so whoever has an entry of a level has that level too. A member that is away counts
//! as neither old nor new. One that cannot read the group's level is not heard, and so can neither vote nor lead.

use ferro_wire::{Reader, WireError, Writer};

/// A format of the saved packages, by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Level(pub(crate) u8);

impl Level {
    /// That of d8508d99, which names none.
    pub const THIRD: Self = Self(3);
    /// It has the marks of shown states, and the holds of restored ones.
    pub const FOURTH: Self = Self(4);
    /// The highest that this program reads.
    pub const LATEST: Self = Self::FOURTH;
}

impl Default for Level {
    fn default() -> Self {
        Self::THIRD
    }
}

/// What one run of a member says of levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Levels {
    run: u64,
    /// The highest that its program reads.
    pub readable: Level,
    pub of_group: Level,
}

/// They are sent as a note that asks for two serials to expire, which d8508d99 reads and ignores.
const NOTE_START: [u8; 2] = [3, 2];
const SERIAL_BIT: u64 = 1 << 63;

impl Levels {
    pub fn new(run: u64, readable: Level, of_group: Level) -> Self {
        Self { run: run | SERIAL_BIT, readable, of_group }
    }

    /// These, if that run has said them. Otherwise those of a run that says none.
    pub fn of_run(self, run: u64) -> Self {
        if self.run == run | SERIAL_BIT { self } else { Self::default() }
    }

    pub fn to_note(self) -> Vec<u8> {
        let levels = u16::from_le_bytes([self.readable.0, self.of_group.0]);
        let mut note = NOTE_START.to_vec();
        note.u64(self.run).u64(u64::from(levels) | SERIAL_BIT);
        note
    }

    pub fn from_note(note: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(note.strip_prefix(&NOTE_START)?);
        let levels = Self::read(&mut reader).ok()?;
        reader.finish().ok().map(|()| levels)
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (run, [readable, of_group, ..]) = (reader.u64()?, reader.u64()?.to_le_bytes());
        Ok(Self { run, readable: Level(readable), of_group: Level(of_group) })
    }
}
