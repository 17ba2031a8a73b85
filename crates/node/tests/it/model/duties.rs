//! The transactions that the node has acknowledged, one by one, whatever has become of their records.

use std::collections::BTreeMap;

use ferro_chain::{Tx, Txid};

use super::catalog::{Catalog, conflict};
use super::ledger::Ledger;
use super::record::{ChainStatus, Presence, Record};

/// Those that were neither abandoned nor double-spent by a later saved one, and that blocks have not ended.
#[derive(Default)]
pub struct Duties(BTreeMap<Txid, Record>);

impl Duties {
    /// Takes a submission or an import that has, or may have, taken effect.
    pub fn note_saved(&mut self, new: &Record) {
        let is_replaced = |old: &Tx| new.always_meets(old) && !new.always_has(old);
        self.0.retain(|_, duty| !is_replaced(duty.rungs[0].child()));
        if new.is_import && new.presence != Presence::Saved {
            self.release(new, |_| false);
        } else if new.presence == Presence::Saved && !new.is_import {
            self.add(new);
        }
    }

    pub fn add(&mut self, new: &Record) {
        for tx in new.rungs[0].members.iter().filter(|tx| new.always_has(tx)) {
            self.0.insert(tx.txid(), Record::package(vec![tx.clone()], true));
        }
    }

    /// A package is abandoned whole, but for what `is_wanted` in another.
    pub fn release(&mut self, record: &Record, is_wanted: impl Fn(&Tx) -> bool) {
        self.0.retain(|txid, duty| !record.holds(txid) || is_wanted(duty.rungs[0].child()));
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Forgets those that are so deep in the chain, or whose conflicts are, that their records may end.
    pub fn follow(&mut self, catalog: &Catalog, ledger: &Ledger, keep_blocks: u32) {
        self.0.retain(|_, duty| {
            duty.judge(catalog, ledger);
            !duty.is_buried(ledger.height(), keep_blocks)
        });
    }

    /// Those that can still confirm.
    pub fn valid(&mut self, catalog: &Catalog, ledger: &Ledger) -> Vec<Tx> {
        self.0.values_mut().for_each(|duty| duty.judge(catalog, ledger));
        let open = self.0.values().filter(|duty| duty.chain_status() == ChainStatus::Open);
        open.map(|duty| duty.rungs[0].child().clone()).collect()
    }
}

impl Record {
    /// Whether every rung has `old` or double-spends it. A ladder shows only one, so it replaces no more.
    pub fn always_meets(&self, old: &Tx) -> bool {
        let meets = |tx: &Tx| conflict(tx, old) || tx.txid() == old.txid();
        self.rungs.iter().all(|rung| rung.members.iter().any(meets))
    }

    /// Whether `tx` is a member, and not just one of a ladder's children.
    pub fn always_has(&self, tx: &Tx) -> bool {
        let members = &self.rungs[0].members;
        members[..members.len() - usize::from(self.climb.is_some())]
            .iter()
            .any(|member| member.txid() == tx.txid())
    }
}
