//! How far a ladder has climbed. All of it is in the ladder's note, so that no start, repeat or
//! import makes a block count twice or gives a builder a second say.

use ferro_chain::BlockHash;
use ferro_wire::{Reader, WireError, Writer};

/// How far a ladder has climbed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::saved) struct Progress {
    /// The rung that the network is shown.
    pub shown: u8,
    /// The lowest rung that will do. One below it is shown only while no other is acceptable.
    pub least: u8,
    /// The tip up to which the blocks that passed it over are counted, while that matters.
    pub counted_height: Option<u32>,
    /// The latest date of a counted block, if it is known.
    pub counted_s: Option<u32>,
    /// Whether the tip was below the counted height at the last look.
    pub has_lost_blocks: bool,
    /// When it was first shown, while older blocks may still come. Those cost it nothing.
    pub begun: Option<Cutoff>,
    /// The rung that it has just left, and when. Older blocks passed that one over, and not the new one.
    pub left: Option<(u8, Cutoff)>,
    /// The highest rung to which one builder alone may raise it before the next block.
    pub lone_reach: Option<u8>,
}

/// A moment, in terms that tell which blocks were made before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::saved) struct Cutoff {
    /// Those that are dated before this were.
    pub unix_ms: u64,
    /// Whether a block is taken for one of them if its date is too coarse to tell.
    pub expects_old: bool,
    /// This block, whose header had arrived, was made before, and so were its ancestors.
    pub coming: Option<(u32, BlockHash)>,
}

impl Progress {
    pub fn is_above(&self, other: &Self) -> bool {
        (self.least, self.shown) > (other.least, other.shown)
    }

    /// What older nodes did not write is left out if it is empty, so that they can import the rest.
    pub fn write(&self, bytes: &mut Vec<u8>) {
        let Self { shown, least, counted_height, counted_s, begun, left, lone_reach, .. } = *self;
        bytes.u8(shown).u8(least);
        write_some(bytes, counted_height, Writer::u32);
        if *self != (Self { shown, least, counted_height, ..Self::default() }) {
            write_some(bytes, counted_s, Writer::u32);
            write_some(bytes, begun, |bytes, cutoff| cutoff.write(bytes));
            write_some(bytes, left, |bytes, (rung, cutoff)| cutoff.write(bytes.u8(rung)));
            write_some(bytes, lone_reach, Writer::u8);
            bytes.extend(self.has_lost_blocks.then_some(1));
        }
    }

    /// Reads the end of a note, for a record that has this many rungs.
    pub fn read(reader: &mut Reader<'_>, rung_count: usize) -> Result<Self, WireError> {
        let rung = |reader: &mut Reader<'_>| {
            let rung = Some(reader.u8()?).filter(|rung| usize::from(*rung) < rung_count);
            rung.ok_or(WireError::Invalid("rung"))
        };
        let (shown, least) = (rung(reader)?, rung(reader)?);
        let counted_height = read_some(reader, |it| it.u32())?;
        let mut progress = Self { shown, least, counted_height, ..Self::default() };
        if !reader.rest().is_empty() {
            progress.counted_s = read_some(reader, |it| it.u32())?;
            progress.begun = read_some(reader, Cutoff::read)?;
            progress.left = read_some(reader, |it| Ok((rung(it)?, Cutoff::read(it)?)))?;
            progress.lone_reach = read_some(reader, rung)?;
            progress.has_lost_blocks = !reader.rest().is_empty() && reader.flag()?;
        }
        Ok(progress)
    }
}

impl Cutoff {
    /// Older nodes wrote a second word that was 0, or a Unix time if they expected old blocks.
    fn write(self, bytes: &mut Vec<u8>) -> &mut Vec<u8> {
        let rest = self.unix_ms % 1_000 + 1_000 * u64::from(self.expects_old);
        write_block(bytes.u32((self.unix_ms / 1_000) as u32).u32(rest as u32), self.coming)
    }

    fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (unix_s, rest) = (u64::from(reader.u32()?), u64::from(reader.u32()?));
        let unix_ms = 1_000 * unix_s + if rest < 2_000 { rest % 1_000 } else { 0 };
        Ok(Self { unix_ms, expects_old: rest >= 1_000, coming: read_block(reader)? })
    }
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
