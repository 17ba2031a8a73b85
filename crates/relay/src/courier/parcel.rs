//! A package in the courier's hands.

use std::cmp::Ordering;
use std::sync::Arc;

use ferro_chain::{Tx, Txid};
use ferro_linearize::FeeRate;

/// What a request and its answer cost beyond their contents.
const REQUEST_COST_BYTES: u64 = 64;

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

/// What an offer weighs in its sender's budget.
pub(super) fn offer_cost_bytes(txs: &[Tx]) -> u64 {
    REQUEST_COST_BYTES + txs.iter().map(|tx| u64::from(tx.size())).sum::<u64>()
}

/// What a question weighs in it.
pub(super) fn ask_cost_bytes(txids: &[Txid]) -> u64 {
    REQUEST_COST_BYTES + size_of_val(txids) as u64
}

#[derive(Debug)]
pub(super) struct Parcel {
    pub(super) txs: Arc<[Tx]>,
    /// A small number that no other parcel has: its bit in each route's receipts.
    pub(super) place: usize,
    /// It is kept only for the builders that have not answered.
    pub(super) is_confirmed: bool,
}
