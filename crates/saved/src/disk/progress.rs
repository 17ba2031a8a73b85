//! How far a ladder has climbed. All of it is in the ladder's record state, so that no start, repeat or
//! import makes a block count twice or gives a builder a second say.

use ferro_chain::BlockHash;
use ferro_wire::courier::BuilderSet;
use ferro_wire::{Reader, WireError, Writer};

/// Follows the counted height, where a record state from before heartbeats has a flag or nothing.
const HAS_BASE: u8 = 2;

/// How far a ladder has climbed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Progress {
    /// The rung that the network is shown.
    pub shown: u8,
    /// The lowest rung that will do. One below it is shown only while no other is acceptable.
    pub least: u8,
    /// The tip up to which the blocks that passed it over are counted, while that matters.
    pub counted_height: Option<u32>,
    /// The builders that have been at or below that height since it came to its rung. Their next blocks pass it over.
    pub base: BuilderSet,
    /// The rung that it has just left, and the same for that. Older blocks passed that one over, and not the new one.
    pub left: Option<(u8, BuilderSet)>,
    /// The highest rung to which one builder alone may raise it before the next block.
    pub lone_reach: Option<u8>,
}

impl Progress {
    pub fn is_above(&self, other: &Self) -> bool {
        (self.least, self.shown) > (other.least, other.shown)
    }

    /// The same for a ladder in which each rung has the number that `new` gives it.
    pub fn renumbered(self, new: impl Fn(u8) -> u8) -> Self {
        Self {
            shown: new(self.shown),
            least: new(self.least),
            left: self.left.map(|(rung, base)| (new(rung), base)),
            lone_reach: self.lone_reach.map(&new),
            ..self
        }
    }

    pub fn write(&self, bytes: &mut Vec<u8>) {
        let Self { shown, least, counted_height, base, left, lone_reach } = *self;
        bytes.u8(shown).u8(least);
        write_some(bytes, counted_height, Writer::u32);
        bytes.u8(HAS_BASE).bytes(&base.to_le_bytes());
        write_some(bytes, left, |bytes, (rung, base)| bytes.u8(rung).bytes(&base.to_le_bytes()));
        write_some(bytes, lone_reach, Writer::u8);
    }

    /// Reads the end of a record state, for a record that has this many rungs.
    pub fn read(reader: &mut Reader<'_>, rung_count: usize) -> Result<Self, WireError> {
        let rung = |reader: &mut Reader<'_>| {
            let rung = Some(reader.u8()?).filter(|rung| usize::from(*rung) < rung_count);
            rung.ok_or(WireError::Invalid("rung"))
        };
        let (shown, least) = (rung(reader)?, rung(reader)?);
        let counted_height = read_some(reader, |reader| reader.u32())?;
        let mut progress = Self { shown, least, counted_height, ..Self::default() };
        let builders = |reader: &mut Reader<'_>| reader.array().map(BuilderSet::from_le_bytes);
        if reader.rest().first() == Some(&HAS_BASE) {
            reader.u8()?;
            progress.base = builders(reader)?;
            progress.left = read_some(reader, |reader| Ok((rung(reader)?, builders(reader)?)))?;
            progress.lone_reach = read_some(reader, rung)?;
        } else if !reader.rest().is_empty() {
            // It dates its rungs, which is of no more use. The builders are asked anew.
            read_some(reader, |reader| reader.u32())?;
            read_some(reader, skip_date)?;
            read_some(reader, |reader| rung(reader).and_then(|_| skip_date(reader)))?;
            progress.lone_reach = read_some(reader, rung)?;
            let _has_lost_blocks = !reader.rest().is_empty() && reader.flag()?;
        }
        Ok(progress)
    }
}

fn skip_date(reader: &mut Reader<'_>) -> Result<(), WireError> {
    reader.u64().and_then(|_| read_block(reader)).map(drop)
}

pub(super) fn write_block(bytes: &mut Vec<u8>, block: Option<(u32, BlockHash)>) -> &mut Vec<u8> {
    match block {
        Some((height, hash)) => bytes.flag(true).u32(height).bytes(hash.as_ref()),
        None => bytes.flag(false),
    }
}

pub(super) fn read_block(reader: &mut Reader<'_>) -> Result<Option<(u32, BlockHash)>, WireError> {
    if !reader.flag()? {
        return Ok(None);
    }
    // Both kinds of hash are 32 bytes in wire order.
    Ok(Some((reader.u32()?, BlockHash::from_raw_hash(reader.txid()?.to_raw_hash()))))
}

fn write_some<T>(
    bytes: &mut Vec<u8>,
    value: Option<T>,
    write: impl FnOnce(&mut Vec<u8>, T) -> &mut Vec<u8>,
) {
    bytes.flag(value.is_some());
    value.map(|value| write(bytes, value));
}

fn read_some<T>(
    reader: &mut Reader<'_>,
    read: impl FnOnce(&mut Reader<'_>) -> Result<T, WireError>,
) -> Result<Option<T>, WireError> {
    reader.flag()?.then(|| read(reader)).transpose()
}
