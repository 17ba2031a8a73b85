//! A record's lineage: the ancestors that had only just confirmed when it was saved.
//!
//! A node that sees a reorganization undo them learns them from the old blocks. One whose chain data
//! was lost meanwhile never sees those blocks. It could not broadcast the ancestors again, nor tell
//! whether the new chain conflicts with them. So they must be on the disk, where they are read only
//! if a start finds the chain without them.
//!
//! Most are there already, because a wallet spends the change of a payment that it saved here. Such a
//! record *lends* its transaction, and only the others are copied into the new record. A lender stays
//! for 24 blocks. If it is abandoned sooner, it leaves an [`Heirloom`] for the rest of that time.

use std::collections::BTreeMap;

use ferro_chain::{ChainView, GENESIS_TXID, Tx, Txid};

use super::Saved;
use super::record::{Fate, Record};
use super::shelf::Slot;

/// Ancestors with more confirmations than this are taken to be there for good.
const MAX_CONFIRMATIONS: u32 = 6;
/// With the next, stops a payment from a wide or heavy family from costing much more than itself.
const MAX_LOOKUPS: usize = 16;
const MAX_BYTES: u32 = 32 << 10;

/// What takes an abandoned lender's place on the disk.
#[derive(Debug)]
pub(super) struct Heirloom {
    /// Where its transaction confirmed.
    pub(super) height: u32,
    /// That transaction, and its lineage.
    pub(super) txs: Vec<Tx>,
}

impl Record {
    /// One of several members could outlive the record, if a reorganization let another be replaced.
    pub(super) fn can_lend(&self) -> bool {
        self.members.len() == 1 && self.rung.is_none()
    }
}

impl Saved {
    /// The ancestors of `txs` that were recent at `height` and have no lender, nearest first.
    pub(super) fn lineage(&self, txs: &[Tx], height: u32, chain: &dyn ChainView) -> Vec<Tx> {
        let min_height = (height + 1).saturating_sub(MAX_CONFIRMATIONS);
        let mut bytes = 0;
        ancestors(txs, |txid| {
            if self.archive.holders(txid).any(|record| record.can_lend()) {
                return None;
            }
            // A coinbase goes with its block, and no pool would take it.
            let tx = chain.confirmed_tx(txid, min_height).filter(|tx| !tx.is_coinbase())?;
            (bytes + tx.size() <= MAX_BYTES).then(|| {
                bytes += tx.size();
                tx
            })
        })
    }

    /// What a record must leave behind if it is abandoned now.
    pub(super) fn heirloom(&self, slot: Slot, chain: &dyn ChainView) -> Option<Heirloom> {
        let record = Some(&self.shelf[slot]).filter(|record| record.can_lend())?;
        let Fate::Confirmed { height } = record.verdict(chain).fate else { return None };
        let mut txs = vec![chain.confirmed_tx(&record.members[0], height)?];
        txs.extend(self.lineage(&txs, height, chain));
        Some(Heirloom { height, txs })
    }

    /// Gives each record that was just loaded the ancestors that the chain has lost and others hold.
    pub(super) fn borrow_lineages(&mut self, heirlooms: &[Tx], chain: &dyn ChainView) {
        let heirlooms: BTreeMap<Txid, &Tx> = heirlooms.iter().map(|tx| (tx.txid(), tx)).collect();
        for slot in self.shelf.slots() {
            let borrowed = ancestors(&self.shelf[slot].txs, |txid| {
                let holders = self.shelf.holders(txid);
                let mut held = holders.iter().flat_map(|holder| self.shelf[*holder].txs.iter());
                let tx = held.find(|tx| tx.txid() == *txid).or(heirlooms.get(txid).copied())?;
                chain.confirmed_height(txid).is_none().then(|| tx.clone())
            });
            for tx in &borrowed {
                self.shelf.add_tx(slot, tx);
                self.shelf[slot].has_borrowed = true;
            }
        }
    }

    pub(super) fn has_buried_heirloom(&self) -> bool {
        self.heirlooms.first().is_some_and(|(height, _)| self.is_buried(*height))
    }

    pub(super) fn end_heirlooms(&mut self) {
        while self.has_buried_heirloom() {
            self.chores.delete(self.heirlooms.pop_first().map(|(_, id)| id.package_key()));
        }
    }
}

/// Whether the chain has lost a parent of `txs` that it had when they were saved.
pub(super) fn is_orphaned(txs: &[Tx], chain: &dyn ChainView) -> bool {
    outside_parents(txs, txs).any(|txid| chain.confirmed_height(&txid).is_none())
}

/// Walks back from `txs`, nearest first, through the ancestors that `find` supplies.
fn ancestors(txs: &[Tx], mut find: impl FnMut(&Txid) -> Option<Tx>) -> Vec<Tx> {
    let (mut found, mut wanted) = (Vec::new(), Vec::new());
    let want = |wanted: &mut Vec<Txid>, children: &[Tx]| {
        for txid in outside_parents(children, txs) {
            if wanted.len() < MAX_LOOKUPS && !wanted.contains(&txid) {
                wanted.push(txid);
            }
        }
    };
    want(&mut wanted, txs);
    for next in 0..MAX_LOOKUPS {
        let Some(txid) = wanted.get(next) else { break };
        if let Some(tx) = find(txid) {
            want(&mut wanted, std::slice::from_ref(&tx));
            found.push(tx);
        }
    }
    found
}

fn outside_parents(children: &[Tx], inside: &[Tx]) -> impl Iterator<Item = Txid> {
    let parents = children.iter().flat_map(Tx::outpoints).map(|outpoint| outpoint.txid);
    parents.filter(|txid| *txid != *GENESIS_TXID && inside.iter().all(|tx| tx.txid() != *txid))
}
