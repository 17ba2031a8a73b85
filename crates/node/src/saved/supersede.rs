//! When a later record ends an earlier one (`docs/spec.md` §4).
//!
//! The rule looks at the two records and the chain, never at the pool, so every node that has both
//! comes to the same answer. Evicting is not enough, and nor is a double spend. If the later one
//! spends a coin that the earlier does not, it can be cycled out through that coin, and then the
//! earlier must still be there to come back.

use ferro_chain::{ChainView, OutPoint, Tx};

use super::fate::{Fate, Outlook};
use super::record::Record;

/// A record, with what the chain says about it.
#[derive(Clone, Copy)]
pub(super) struct Party<'a> {
    pub(super) record: &'a Record,
    pub(super) outlook: &'a Outlook,
}

/// Whether `later` ends `earlier`, if its stamp is the higher. A later ladder counts at its dearest
/// rung, and an earlier one at its cheapest.
pub(super) fn supersedes(later: Party<'_>, earlier: Party<'_>, chain: &dyn ChainView) -> bool {
    if later.outlook.fate() != Fate::Open || earlier.outlook.fate() != Fate::Open {
        return false;
    }
    let is_new = |tx: &&Tx| earlier.record.find(&tx.txid()).is_none();
    let new: Vec<&Tx> = later.dearest_members().filter(is_new).collect();
    let coins: Vec<OutPoint> = new.iter().flat_map(|tx| tx.outpoints()).collect();
    let is_double_spent = |tx: &&Tx| tx.outpoints().any(|coin| coins.contains(&coin));
    let rungs = &earlier.outlook.rungs;
    // To double-spend only an ancestor is not enough: that may be somebody else's payment.
    let is_beaten = |rung: usize| earlier.record.package(rung).any(|tx| is_double_spent(&tx));
    if !(0..rungs.len()).all(is_beaten) {
        return false;
    }
    let is_covered = |coin: &OutPoint| {
        !later.is_outside(coin)
            || earlier.record.package(0).flat_map(Tx::outpoints).any(|it| it == *coin)
    };
    let old = rungs[0].unconfirmed.iter().filter(is_double_spent);
    let fees_sat = later.fees_sat(new.iter().copied(), chain).zip(earlier.fees_sat(old, chain));
    coins.iter().all(is_covered) && fees_sat.is_some_and(|(new_sat, old_sat)| new_sat > old_sat)
}

impl<'a> Party<'a> {
    /// The unconfirmed members of its dearest rung.
    pub(super) fn dearest_members(self) -> impl Iterator<Item = &'a Tx> {
        let unconfirmed = &self.outlook.rungs[self.dearest()].unconfirmed;
        self.record.package(self.dearest()).filter(|tx| unconfirmed.contains(tx))
    }

    /// Whether no member of its dearest rung creates `coin`.
    pub(super) fn is_outside(self, coin: &OutPoint) -> bool {
        self.record.package(self.dearest()).all(|tx| tx.txid() != coin.txid)
    }

    fn dearest(self) -> usize {
        self.record.rung_count() - 1
    }

    fn fees_sat(self, mut txs: impl Iterator<Item = &'a Tx>, chain: &dyn ChainView) -> Option<u64> {
        txs.try_fold(0, |sum, tx| self.record.fee_sat(tx, chain)?.checked_add(sum))
    }
}
