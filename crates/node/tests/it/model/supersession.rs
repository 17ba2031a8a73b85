//! When a later saved package ends an earlier record.
//!
//! The specification: it "double-spends it (every rung, for a ladder), spends no outside coin that
//! it does not spend, and pays more in its new transactions than those that it double-spends. An
//! earlier ladder counts at its cheapest rung, and a later one at its dearest."

use ferro_chain::{OutPoint, Tx};

use super::catalog::{Catalog, conflict};
use super::record::{Fate, Record, Rung};

/// `Some(true)` if `later` must end `earlier`, and `Some(false)` if it must not. `None` if the node
/// may be unable to tell, because the chain has spent or lost some of their coins, or has moved.
pub fn ends(later: &Record, earlier: &Record, catalog: &Catalog) -> Option<bool> {
    let (dearest, cheapest) = (later.rungs.last().expect("there is a rung"), &earlier.rungs[0]);
    let members: Vec<&Tx> = dearest.members.iter().collect();
    let is_double_spent = |rung: &Rung, rivals: &[&Tx]| {
        rung.members.iter().any(|old| rivals.iter().any(|tx| conflict(tx, old)))
    };
    if !earlier.rungs.iter().all(|rung| is_double_spent(rung, &members)) {
        return Some(false);
    }
    if [later, earlier].iter().any(|it| it.met_new_tip || it.has_lost_ancestor()) {
        return None;
    }
    let has = |txs: &[Tx], tx: &Tx| txs.iter().any(|it| it.txid() == tx.txid());
    let is_new = |tx: &&Tx| {
        has(&dearest.unconfirmed, tx) && !earlier.rungs.iter().any(|it| has(&it.unconfirmed, tx))
    };
    let new: Vec<&Tx> = members.into_iter().filter(is_new).collect();
    let is_victim = |old: &&Tx| new.iter().any(|tx| conflict(tx, old));
    let is_covered = |coin: OutPoint| {
        dearest.members.iter().any(|tx| tx.txid() == coin.txid)
            || cheapest.members.iter().flat_map(Tx::outpoints).any(|spent| spent == coin)
    };
    let new_sat: u64 = new.iter().map(|tx| catalog.fee_sat(tx)).sum();
    let victims = cheapest.unconfirmed.iter().filter(is_victim);
    let holds = earlier.rungs.iter().all(|rung| is_double_spent(rung, &new))
        && new.iter().flat_map(|tx| tx.outpoints()).all(is_covered)
        && new_sat > victims.map(|tx| catalog.fee_sat(tx)).sum();
    let is_open = [dearest, cheapest].iter().all(|rung| rung.fate == Fate::Open)
        && [later, earlier].iter().all(|record| record.fate() == Fate::Open);
    (is_open || !holds).then_some(holds)
}
