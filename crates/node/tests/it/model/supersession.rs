//! When a later saved package ends an earlier record.
//!
//! The specification: it beats a member (of every rung, for a ladder), spends no outside coin that the
//! earlier does not spend, and pays more in its new transactions than those that it double-spends. A
//! member is beaten if every rung of the later double-spends it. An earlier ladder pays what its
//! cheapest rung does, and a later one what its dearest does. The chain is not mentioned, so it makes no
//! difference what is confirmed or conflicted.

use ferro_chain::{GENESIS_TXID, OutPoint, Tx};

use super::catalog::{Catalog, conflict};
use super::record::{ChainStatus, Record, Rung};

/// `Some(true)` if `later` must end `earlier`, and `Some(false)` if it must not. `None` if it would,
/// but that turns on the value of a coin whose transaction the node may no longer have.
pub fn ends(later: &Record, earlier: &Record, catalog: &Catalog, is_pruned: bool) -> Option<bool> {
    let (dearest, cheapest) = (later.rungs.last().expect("there is a rung"), &earlier.rungs[0]);
    let is_double_spent = |rung: &Rung, rivals: &[&Tx]| {
        let mut lost = rung.members.iter().filter(|old| rivals.iter().any(|tx| conflict(tx, old)));
        lost.any(|old| later.always_meets(old))
    };
    let mut new: Vec<&Tx> = dearest.members.iter().collect();
    if later.is_remainder || !earlier.rungs.iter().all(|rung| is_double_spent(rung, &new)) {
        return Some(false);
    }
    let mut old: Vec<&Tx> = earlier.members().collect();
    let is_shared = |tx: &Tx, old: &[&Tx]| {
        old.iter().any(|other| {
            other.txid() == tx.txid() || other.outpoints().any(|coin| coin.txid == tx.txid())
        })
    };
    while let Some(at) = new.iter().position(|tx| is_shared(tx, &old)) {
        old.push(new.remove(at));
    }
    let coins: Vec<OutPoint> = new.iter().flat_map(|tx| tx.outpoints()).collect();
    let is_covered = |coin: &OutPoint| {
        new.iter().any(|tx| tx.txid() == coin.txid)
            || cheapest.members.iter().flat_map(Tx::outpoints).any(|spent| spent == *coin)
    };
    let new_sat: u64 = new.iter().map(|tx| catalog.fee_sat(tx)).sum();
    let victims = || cheapest.members.iter().filter(|old| new.iter().any(|tx| conflict(tx, old)));
    let holds = earlier.rungs.iter().all(|rung| is_double_spent(rung, &new))
        && coins.iter().all(is_covered)
        && new_sat > victims().map(|tx| catalog.fee_sat(tx)).sum();

    let is_plain = |coin: OutPoint| {
        coins.contains(&coin)
            || coin.txid == *GENESIS_TXID
            || [later, earlier].iter().any(|record| record.holds(&coin.txid))
    };
    let is_unspent = cheapest.chain_status == ChainStatus::Open
        && victims().all(|tx| cheapest.unconfirmed.iter().any(|other| other.txid() == tx.txid()));
    let has_parents = (!is_pruned || is_unspent)
        && [later, earlier].iter().all(|record| !record.met_new_tip && !record.has_lost_ancestor());
    (!holds || has_parents || victims().flat_map(Tx::outpoints).all(is_plain)).then_some(holds)
}
