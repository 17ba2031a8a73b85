//! A package in the courier's hands.

use std::cmp::Ordering;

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

impl ParcelId {
    /// Sorts before every other.
    pub(super) const FIRST: Self = Self { priority: Priority(u32::MAX), serial: 0 };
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

/// Splits transactions into the packages that spends connect. A package falls apart like this when
/// the parent of two children confirms.
pub fn connected_parts(txs: &[Tx]) -> Vec<Vec<Tx>> {
    let mut part_of: Vec<usize> = (0..txs.len()).collect();
    for (parent, child) in spends(txs) {
        let (kept, merged) = (part_of[parent], part_of[child]);
        if kept != merged {
            part_of.iter_mut().filter(|part| **part == merged).for_each(|part| *part = kept);
        }
    }
    let members = |part| txs.iter().zip(&part_of).filter(move |(_, of)| **of == part);
    let parts = (0..txs.len()).filter(|index| part_of[*index] == *index);
    parts.map(|part| members(part).map(|(tx, _)| tx.clone()).collect()).collect()
}

/// The transactions that no other spends from. Whoever holds these holds the whole package.
pub(super) fn childless(txs: &[Tx]) -> Vec<Txid> {
    let mut txids: Vec<_> = txs.iter().map(|tx| Some(tx.txid())).collect();
    for (parent, _) in spends(txs) {
        txids[parent] = None;
    }
    txids.into_iter().flatten().collect()
}

/// The positions of parent and child, for every input that stays among `txs`.
fn spends(txs: &[Tx]) -> Vec<(usize, usize)> {
    if txs.len() < 2 {
        return Vec::new();
    }
    let mut by_txid: Vec<(Txid, usize)> = txs.iter().map(Tx::txid).zip(0..).collect();
    by_txid.sort_unstable();
    let position = |txid| Some(by_txid[by_txid.binary_search_by_key(&txid, |it| it.0).ok()?].1);
    let inputs = txs.iter().zip(0..).flat_map(|(tx, at)| tx.outpoints().map(move |it| (it, at)));
    inputs.filter_map(|(outpoint, child)| Some((position(outpoint.txid)?, child))).collect()
}

/// What an offer weighs in both ends' budgets.
pub(super) fn offer_cost_bytes(txs: &[Tx]) -> u64 {
    REQUEST_COST_BYTES + txs.iter().map(|tx| u64::from(tx.size())).sum::<u64>()
}

/// What a question weighs in them.
pub(super) fn ask_cost_bytes(txids: &[Txid]) -> u64 {
    REQUEST_COST_BYTES + size_of_val(txids) as u64
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;

    #[test]
    fn children_of_a_confirmed_parent_are_packages_of_their_own() {
        let parent = TxBuilder::new([Utxo::genesis(0)]).outputs(2).build();
        let [left, right] = [0, 1].map(|vout| TxBuilder::new([Utxo::of(&parent, vout)]).build());
        let whole = [left.clone(), right.clone(), parent];

        assert_eq!(connected_parts(&whole), [whole.to_vec()]);
        assert_eq!(childless(&whole), [left.txid(), right.txid()]);
        assert_eq!(connected_parts(&whole[..2]), [[left], [right]]);
    }
}
