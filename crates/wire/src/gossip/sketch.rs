//! What a node holds of some feerates, in about half a byte for each chunk.

use super::Magnitude;
use crate::{Reader, WireError, Writer};

/// The most cells in one sketch. It bounds the memory of a request that waits.
pub const MAX_CELLS: usize = 16_384;

/// Digests of the chunks whose feerates have a magnitude from `top` down to `bottom`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sketch {
    /// The highest magnitude that it covers.
    pub top: Magnitude,
    /// The lowest.
    pub bottom: Magnitude,
    /// The cells of each magnitude at which anything is held. A cell is the exclusive or of some chunks' names.
    pub ranges: Vec<(Magnitude, Vec<u64>)>,
}

impl Sketch {
    /// That of a whole pool which holds nothing.
    pub const EMPTY: Self = Self { top: Magnitude::MAX, bottom: Magnitude(0), ranges: Vec::new() };

    /// The cells of all its ranges together.
    pub fn cell_count(&self) -> usize {
        self.ranges.iter().map(|(_, cells)| cells.len()).sum()
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (top, bottom, mut left) = (Magnitude(reader.u8()?), Magnitude(reader.u8()?), MAX_CELLS);
        let ranges = reader.list(1 << u8::BITS, |reader| {
            let (magnitude, cells) = (Magnitude(reader.u8()?), reader.list(left, Reader::u64)?);
            left -= cells.len();
            Ok((magnitude, cells))
        })?;
        Ok(Self { top, bottom, ranges })
    }

    pub(super) fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        writer.u8(self.top.0).u8(self.bottom.0).list(&self.ranges, |writer, (magnitude, cells)| {
            writer.u8(magnitude.0).list(cells, |writer, cell| writer.u64(*cell))
        })
    }
}
