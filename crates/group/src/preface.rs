//! What goes ahead of each greeting, since d8508d99 reads none that is longer.
//!
//! At the fourth [level](crate::level) a greeting is not heard without it. So whoever hears a member knows what its
//! [witness](crate::witness) has seen.

use ferro_wire::{Reader, WireError, Writer};

use crate::Level;
use crate::eras::{Position, read_position, write_position};
use crate::witness::{Generation, Reach};

/// What one run of a member says. The default is that of a run that says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Preface {
    pub run: u64,
    /// The highest level that its program reads.
    pub readable: Level,
    pub of_group: Level,
    pub generation: Generation,
    /// What its witness said at its start, until it has judged that.
    pub seen: Option<Reach>,
    /// The end of the log that it has kept beside that of a resumed group, if any.
    pub kept: Position,
}

/// It is sent as a note that asks for some serials to expire, which d8508d99 reads and ignores.
const EXPIRY: u8 = 3;
/// Each serial carries seven bytes and then this, which no real one has.
const SERIAL_END: u8 = 0x80;

impl Preface {
    pub fn of_run(self, run: u64) -> Self {
        if self.run == run { self } else { Self::default() }
    }

    pub fn to_note(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.generation.write(bytes.u64(self.run).u8(self.readable.0).u8(self.of_group.0));
        write_position(&mut bytes, self.kept).list(self.seen.as_slice(), |to, it| it.write(to));
        bytes.resize(bytes.len().next_multiple_of(7), 0);
        let mut note = vec![EXPIRY];
        note.list(bytes.as_chunks::<7>().0, |note, chunk| note.bytes(chunk).u8(SERIAL_END));
        note
    }

    pub fn from_note(note: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(note.strip_prefix(&[EXPIRY])?);
        let serials = reader.list(32, Reader::array::<8>).ok()?;
        reader.finish().ok().filter(|()| serials.iter().all(|it| it[7] == SERIAL_END))?;
        let bytes = Vec::from_iter(serials.iter().flat_map(|it| &it[..7]).copied());
        Self::read(&mut Reader::new(&bytes)).ok()
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self {
            run: reader.u64()?,
            readable: Level(reader.u8()?),
            of_group: Level(reader.u8()?),
            generation: Generation::read(reader)?,
            kept: read_position(reader)?,
            seen: reader.list(1, Reach::read)?.pop(),
        })
    }
}
