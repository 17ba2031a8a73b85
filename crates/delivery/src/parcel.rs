//! A package in the courier's hands.

use std::sync::Arc;

use ferro_chain::Tx;

/// What a request and its answer cost beyond their contents.
const REQUEST_COST_BYTES: u64 = 64;
/// What each transaction adds to a check.
const NAME_COST_BYTES: u64 = 16;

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
