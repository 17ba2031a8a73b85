//! Which transactions of each record may go on as remainders, by the model's own account of calls and blocks.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{OutPoint, Tx, Txid};

use super::catalog::Catalog;
use super::ledger::Ledger;
use super::record::{ChainStatus, Name, Record};

#[derive(Default)]
pub struct Leftovers {
    /// For each bump of a record, and each tip at which it was conflicted, what that left.
    left: BTreeSet<(Name, BTreeSet<Txid>)>,
    /// The submitted transactions that spend each coin.
    spenders: BTreeMap<OutPoint, BTreeSet<Txid>>,
}

impl Leftovers {
    pub fn note_saved(&mut self, record: &Record) {
        let txs = record.rungs.iter().flat_map(|rung| rung.members.iter().chain(&rung.unconfirmed));
        for tx in txs {
            for coin in tx.outpoints() {
                self.spenders.entry(coin).or_default().insert(tx.txid());
            }
        }
    }

    /// The members that are neither beaten nor in the later package.
    pub fn note_bump(&mut self, later: &Record, earlier: &Record) {
        let left = earlier.members().filter(|tx| !later.always_meets(tx));
        self.left.insert((earlier.name.clone(), left.map(Tx::txid).collect()));
    }

    /// The members and rungs of a conflicted record that can still confirm, as far as the node can tell.
    pub fn note_tip(&mut self, record: &Record, catalog: &Catalog, ledger: &Ledger) {
        if !matches!(record.chain_status(), ChainStatus::Conflicted { .. }) {
            return;
        }
        let can_confirm = |tx: &&Tx| {
            let family = catalog.unconfirmed_family(std::slice::from_ref(tx), ledger);
            let mut known = family.iter().filter(|tx| record.holds(&tx.txid()) || record.knows(tx));
            !family.is_empty() && known.all(|tx| ledger.conflict_height(tx).is_none())
        };
        let left = record.members().filter(can_confirm);
        self.left.insert((record.name.clone(), left.map(Tx::txid).collect()));
    }

    /// Whether one bump or one conflict has left all of these of another record.
    pub fn explain(&self, part: &Name) -> bool {
        let has_all = |left: &BTreeSet<Txid>| part.txids.iter().all(|txid| left.contains(txid));
        self.left.iter().any(|(whole, left)| whole != part && has_all(left))
    }

    /// Whether a remainder may have this transaction.
    pub fn may_hold(&self, txid: &Txid) -> bool {
        self.left.iter().any(|(_, left)| left.contains(txid))
    }

    pub fn is_double_spent(&self, tx: &Tx) -> bool {
        let mut spenders = tx.outpoints().flat_map(|coin| self.spenders.get(&coin)).flatten();
        spenders.any(|txid| *txid != tx.txid())
    }

    /// Nothing more may go on of these records.
    pub fn forget(&mut self, is_over: impl Fn(&Name) -> bool) {
        self.left.retain(|(whole, _)| !is_over(whole));
    }
}
