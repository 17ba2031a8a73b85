//! When a later saved package ends an earlier record.
//!
//! The specification: it "double-spends it (every rung, for a ladder), spends no outside coin that
//! it does not spend, and pays more in its new transactions than those that it double-spends. An
//! earlier ladder counts at its cheapest rung, and a later one at its dearest."

use ferro_chain::{OutPoint, Tx};

use super::catalog::Catalog;
use super::record::{Record, Rung};

/// `Some(true)` if `later` must end `earlier`, and `Some(false)` if it must not. `None` if that
/// depends on whether saved ancestors, or the descendants of what is double-spent, are counted.
pub fn ends(later: &Record, earlier: &Record, catalog: &Catalog) -> Option<bool> {
    let readings = [(false, false), (false, true), (true, false), (true, true)];
    let verdicts = readings.map(|(with_ancestors, with_descendants)| {
        let txs = |rung: &Rung| if with_ancestors { rung.package() } else { rung.members.clone() };
        let new = &later.rungs.last().expect("there is a rung").members;
        let is_double_spent =
            |rung: &Rung| txs(rung).iter().any(|old| new.iter().any(|tx| conflict(tx, old)));
        earlier.rungs.iter().all(is_double_spent)
            && outbids(new, &txs(&earlier.rungs[0]), with_descendants, catalog)
    });
    verdicts.iter().all(|verdict| *verdict == verdicts[0]).then_some(verdicts[0])
}

fn outbids(new: &[Tx], old: &[Tx], with_descendants: bool, catalog: &Catalog) -> bool {
    let is_in = |txs: &[Tx], coin: &OutPoint| txs.iter().any(|tx| tx.txid() == coin.txid);
    let fresh = || new.iter().filter(|tx| old.iter().all(|it| it.txid() != tx.txid()));
    let mut outside = fresh().flat_map(Tx::outpoints).filter(|coin| !is_in(new, coin));
    let mut old = old.to_vec();
    catalog.sort_parents_first(&mut old);
    let mut victims: Vec<Tx> = Vec::new();
    for tx in &old {
        let descends = with_descendants && tx.outpoints().any(|coin| is_in(&victims, &coin));
        if descends || new.iter().any(|rival| conflict(rival, tx)) {
            victims.push(tx.clone());
        }
    }
    let fee_sat = |tx: &Tx| catalog.fee_sat(tx);
    outside.all(|coin| old.iter().flat_map(Tx::outpoints).any(|spent| spent == coin))
        && fresh().map(fee_sat).sum::<u64>() > victims.iter().map(fee_sat).sum()
}

/// Whether two different transactions spend one coin.
pub fn conflict(one: &Tx, other: &Tx) -> bool {
    one.txid() != other.txid() && one.outpoints().any(|coin| other.outpoints().any(|it| it == coin))
}
