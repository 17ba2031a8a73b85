//! What is left of a record that has lost only some of its members, to a bump or to the chain.
//!
//! The members that are left become records of their own, with the timestamp of the call that saved them.
//! So nothing else needs to know that a record can end in part.

use std::collections::BTreeSet;

use ferro_chain::{ChainView, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_relay::connected_parts;

use super::ancestors::{missing_from, parents};
use super::chain_status::{Outlook, RungOutlook};
use super::record::{Record, Rung, Terms};
use super::supersede::Spends;
use crate::StorageError;

/// The transactions of one record that go on.
#[derive(Debug)]
pub(super) struct Survivors {
    members: Vec<Tx>,
    rungs: Vec<Rung>,
    /// See [`Record::beaten`].
    beaten: BTreeSet<Txid>,
}

impl Survivors {
    /// Those of `earlier`, which `later` supersedes. A member that both have goes on in `later`.
    pub(super) fn of_bump(earlier: &Record, later: &Record) -> Self {
        let spends = Spends::of(later);
        let is_carried = |tx: &Tx| later.members.iter().any(|member| member.txid() == tx.txid());
        let beaten = earlier.all_txs().filter(|tx| spends.covers(tx) && !is_carried(tx));
        let rungs = earlier.rungs().iter().filter(|rung| !spends.covers(&rung.child));
        Self {
            members: earlier.members.iter().filter(|tx| !spends.covers(tx)).cloned().collect(),
            rungs: rungs.cloned().collect(),
            beaten: beaten.map(Tx::txid).chain(earlier.beaten.iter().copied()).collect(),
        }
    }

    /// Those of a conflicted record that can still confirm, and that `is_left` picks.
    pub(super) fn of_conflict(
        record: &Record,
        outlook: &Outlook,
        is_left: impl Fn(Txid) -> Result<bool, StorageError>,
    ) -> Result<Self, StorageError> {
        // Every rung has all the members.
        let (valid, mut members, mut rungs) =
            (still_valid(&outlook.rungs[0]), Vec::new(), Vec::new());
        for tx in record.members.iter().filter(|tx| valid.contains(tx)) {
            members.extend(is_left(tx.txid())?.then(|| tx.clone()));
        }
        for (rung, outlook) in record.rungs().iter().zip(&outlook.rungs) {
            if still_valid(outlook).contains(&&rung.child) && is_left(rung.child.txid())? {
                rungs.push(rung.clone());
            }
        }
        Ok(Self { members, rungs, beaten: record.beaten.iter().copied().collect() })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.members.is_empty() && self.rungs.is_empty()
    }

    /// One record for each family of them, so that none waits for another. `whole` is the record that
    /// they were part of, as the disk holds it.
    pub(super) fn into_records(self, whole: &Record, chain: &dyn ChainView) -> Vec<Record> {
        let Self { members, rungs, beaten } = self;
        let parts = match whole.terms {
            Terms::Ladder { deadline_height, .. } if !rungs.is_empty() => {
                vec![(Terms::Ladder { rungs: rungs.into(), deadline_height }, members)]
            }
            _ => {
                let by_courier = whole.kind().is_by_courier();
                let terms = if by_courier { Terms::Package } else { Terms::Payment };
                connected_parts(&members).into_iter().map(|part| (terms.clone(), part)).collect()
            }
        };
        let remainder = |(terms, members): (Terms, Vec<Tx>)| {
            let (members, ancestors) = (members.into(), Box::default());
            let mut part =
                Record { terms, members, ancestors, is_remainder: true, ..whole.clone() };
            part.ancestors = missing_from(&part, |txid| whole.find(txid).cloned()).into();
            part.beaten = beaten.iter().copied().filter(|txid| part.find(txid).is_some()).collect();
            if !part.fees_sat.is_empty() {
                part.note_fees(chain);
            }
            // A parent must not keep the rank that its child paid for.
            if let Some(own) = own_feerate(&part, chain) {
                part.priority = part.priority.min(own.into());
            }
            part
        };
        parts.into_iter().map(remainder).collect()
    }
}

/// The unconfirmed transactions of a rung that descend from none that has lost a coin. Empty unless some have.
fn still_valid(rung: &RungOutlook) -> Vec<&Tx> {
    let mut valid = Vec::from_iter(rung.unconfirmed.iter().chain(&rung.withheld));
    let (lost_coins, mut lost) = (BTreeSet::from_iter(&rung.lost_coins), BTreeSet::new());
    loop {
        let is_lost = |tx: &mut &Tx| {
            tx.outpoints().any(|coin| lost_coins.contains(&coin))
                || parents(tx).any(|parent| lost.contains(&parent))
        };
        let newly_lost = Vec::from_iter(valid.extract_if(.., is_lost).map(Tx::txid));
        if newly_lost.is_empty() {
            return if lost.is_empty() { Vec::new() } else { valid };
        }
        lost.extend(newly_lost);
    }
}

/// What the dearest rung of a record pays without its ancestors, if the chain still has its coins.
fn own_feerate(record: &Record, chain: &dyn ChainView) -> Option<FeeRate> {
    let txs = record.package(record.rung_count() - 1);
    let fee_sat: u64 = txs.clone().map(|tx| record.fee_sat(tx, chain)).sum::<Option<_>>()?;
    Some(FeeRate::new(fee_sat.try_into().ok()?, txs.map(Tx::vsize).sum()))
}
