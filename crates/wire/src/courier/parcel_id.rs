//! What a sender calls a parcel.

use std::cmp::Ordering;

use ferro_linearize::FeeRate;

use crate::{Reader, WireError, Writer};

/// A feerate in sat per 1,000 vbytes, rounded down. It decides whose turn it is, and never whether
/// a package is acceptable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority(pub u32);

impl From<FeeRate> for Priority {
    fn from(rate: FeeRate) -> Self {
        let sat_per_kvb = i128::from(rate.fee.max(0)) * 1000 / i128::from(rate.size.max(1));
        Self(u32::try_from(sat_per_kvb).unwrap_or(u32::MAX))
    }
}

/// The sender's name for a parcel. It sorts best first. A builder only repeats it, and does not
/// believe the priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParcelId {
    /// What it pays.
    pub priority: Priority,
    /// Tells apart the parcels of one sender.
    pub serial: u64,
}

impl ParcelId {
    /// No parcel sorts before this.
    pub const BEST: Self = Self { priority: Priority(u32::MAX), serial: 0 };

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self { priority: Priority(reader.u32()?), serial: reader.varint()? })
    }

    pub(crate) fn write<W: Writer>(self, writer: &mut W) -> &mut W {
        writer.u32(self.priority.0).varint(self.serial)
    }
}

impl Ord for ParcelId {
    fn cmp(&self, other: &Self) -> Ordering {
        other.priority.cmp(&self.priority).then(self.serial.cmp(&other.serial))
    }
}

impl PartialOrd for ParcelId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
