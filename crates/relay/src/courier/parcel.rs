//! A package in the courier's hands.

use std::cmp::Ordering;
use std::sync::Arc;

use ferro_chain::Tx;
use ferro_linearize::FeeRate;

use crate::wire::{Reader, WireError, Writer};

/// What a request and its answer cost beyond their contents.
const REQUEST_COST_BYTES: u64 = 64;
/// What each transaction adds to a check.
const NAME_COST_BYTES: u64 = 16;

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
    pub(super) const BEST: Self = Self { priority: Priority(u32::MAX), serial: 0 };
    /// And none after this.
    pub(super) const WORST: Self = Self { priority: Priority(0), serial: u64::MAX };

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self { priority: Priority(reader.u32()?), serial: reader.varint()? })
    }

    pub(super) fn write<W: Writer>(self, writer: &mut W) -> &mut W {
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

/// The transactions of a parcel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contents {
    /// Those that the builders are to hold.
    pub txs: Arc<[Tx]>,
    /// Confirmed members without which those would be several packages, and could not pay for each other.
    pub joints: Box<[Tx]>,
}

impl<T: Into<Arc<[Tx]>>> From<T> for Contents {
    fn from(txs: T) -> Self {
        Self { txs: txs.into(), joints: Box::default() }
    }
}

impl Contents {
    /// All that an offer has.
    pub(super) fn whole(&self) -> Arc<[Tx]> {
        if self.joints.is_empty() { self.txs.clone() } else { self.iter().cloned().collect() }
    }

    /// What an offer weighs in its sender's budget.
    pub(super) fn cost_bytes(&self) -> u64 {
        REQUEST_COST_BYTES + self.iter().map(|tx| u64::from(tx.size())).sum::<u64>()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Tx> {
        self.joints.iter().chain(&*self.txs)
    }
}

/// What a check of this many transactions weighs in its sender's budget.
pub(super) fn check_cost_bytes(names: usize) -> u64 {
    REQUEST_COST_BYTES + NAME_COST_BYTES * names as u64
}

#[derive(Debug)]
pub(super) struct Parcel {
    pub(super) contents: Contents,
    /// A small number that no other parcel has: its place in each route's receipts.
    pub(super) place: usize,
    /// It is kept only for the builders that have not answered.
    pub(super) is_confirmed: bool,
}
