//! A fork's transactions that lack only fee.
//!
//! A block does not say who pays for whom. So a transaction of a fork that cannot pay for itself is
//! set aside here, and joins whichever package spends from it, from the fork or from a peer.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::hashes::Hash;
use ferro_chain::{Tx, Txid};
use ferro_wire::gossip::Package;

use super::relatives::{MAX_PACKAGE_TXS, grow};

/// Bounds what is set aside when a whole fork is under our floor. A child follows its parents
/// closely, so all of it is simply dropped.
const MAX_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct Unpaid {
    txs: BTreeMap<Txid, Tx>,
    /// Each of them that spends from another, after that parent.
    spends: BTreeSet<(Txid, Txid)>,
    /// Of all that has been set aside, including what has got in since.
    bytes: u64,
}

impl Unpaid {
    pub fn insert(&mut self, tx: &Tx) {
        if self.bytes >= MAX_BYTES {
            *self = Self::default();
        }
        let parents = tx.outpoints().filter(|spent| self.txs.contains_key(&spent.txid));
        self.spends.extend(parents.map(|spent| (spent.txid, tx.txid())));
        self.bytes += u64::from(tx.size());
        self.txs.insert(tx.txid(), tx.clone());
    }

    pub fn remove(&mut self, txs: &[Tx]) {
        txs.iter().for_each(|tx| _ = self.txs.remove(&tx.txid()));
    }

    /// Adds the unpaid ancestors of a package's members, and says whether there were any.
    pub fn add_ancestors(&self, package: &mut Package) -> bool {
        self.grow(package, |tx| tx.outpoints().map(|spent| spent.txid).collect())
    }

    /// The same for all that are joined to them by spends.
    pub fn add_relatives(&self, package: &mut Package) -> bool {
        self.grow(package, |tx| {
            let spends = self.spends.range((tx.txid(), Txid::all_zeros())..);
            let children = spends.take_while(|spend| spend.0 == tx.txid()).map(|spend| spend.1);
            children.take(MAX_PACKAGE_TXS).chain(tx.outpoints().map(|spent| spent.txid)).collect()
        })
    }

    fn grow(&self, package: &mut Package, relatives: impl Fn(&Tx) -> Vec<Txid>) -> bool {
        !self.txs.is_empty() && grow(package, relatives, |txid| self.txs.get(txid))
    }
}
