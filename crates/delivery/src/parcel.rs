//! A package in the courier's hands.

use std::sync::Arc;

use ferro_chain::Tx;
use ferro_wire::MAX_MESSAGE_BYTES;
use ferro_wire::carry::Body;
use ferro_wire::courier::{BuilderSet, MAX_PARCEL_TXS};

/// What a request and its answer cost beyond their contents.
const REQUEST_COST_BYTES: u64 = 64;
/// What each transaction adds to a check.
const NAME_COST_BYTES: u64 = 16;

/// It leaves a message room for the longest path.
pub(super) const MAX_REQUEST_BYTES: u64 = MAX_MESSAGE_BYTES as u64 - 256;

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
        parcel_cost_bytes(self.iter())
    }

    /// Only a deep reorganization makes a package that fits no message, and no pool would take it whole.
    pub(super) fn fits(&self) -> bool {
        self.iter().count() <= MAX_PARCEL_TXS && self.cost_bytes() <= MAX_REQUEST_BYTES
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Tx> {
        self.joints.iter().chain(&*self.txs)
    }
}

/// What a check of this many transactions weighs in its sender's budget.
pub(super) fn check_cost_bytes(names: usize) -> u64 {
    REQUEST_COST_BYTES + NAME_COST_BYTES * names as u64
}

/// The same for a request through a carrier.
pub(super) fn request_bytes(body: &Body) -> u64 {
    match body {
        Body::Parcel(_, txs) => parcel_cost_bytes(txs.iter()),
        Body::Questions(all) => {
            check_cost_bytes(all.iter().map(|question| 1 + question.names.len()).sum())
        }
    }
}

fn parcel_cost_bytes<'a>(txs: impl Iterator<Item = &'a Tx>) -> u64 {
    REQUEST_COST_BYTES + txs.map(|tx| u64::from(tx.size())).sum::<u64>()
}

#[derive(Debug)]
pub(super) struct Parcel {
    pub(super) contents: Contents,
    /// A small number that no other parcel has: its place in each route's receipts.
    pub(super) place: usize,
    /// It is kept only for the builders that have not answered.
    pub(super) is_confirmed: bool,
    /// A payment is shown only to the builders that carriers have not reached.
    pub(super) builders: BuilderSet,
}

impl Parcel {
    pub(super) fn is_package(&self) -> bool {
        self.builders == BuilderSet::MAX
    }

    pub(super) fn is_for(&self, bit: BuilderSet) -> bool {
        includes(self.builders, bit)
    }
}

/// The full set also has the builders that have no bit.
pub(super) fn includes(builders: BuilderSet, bit: BuilderSet) -> bool {
    builders == BuilderSet::MAX || builders & bit != 0
}
