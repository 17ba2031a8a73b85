//! Pooled transactions with their relatives, as `getmempoolentry` shows them.
//!
//! The main loop copies only what the pool alone knows. Who is whose parent can be read from the
//! transactions, so that and the sums over relatives are worked out here.

use std::collections::HashMap;

use ferro_chain::{Tx, Txid};
use ferro_pool::{FeeRate, Pool};
use serde::Serialize;

use super::Id;
use crate::rpc::amount::Coins;

/// What the main loop copies about a pooled transaction.
pub struct Pooled {
    tx: Tx,
    fee_sat: u64,
    unix_s: u64,
    height: u32,
    chunk: FeeRate,
}

impl Pooled {
    pub fn copy(pool: &Pool, entry: ferro_pool::Entry) -> Self {
        let ferro_pool::Entry { key, tx, fee_sat, unix_s, height } = entry;
        let chunk = pool.chunk_feerate(key).expect("an entry is pooled");
        Self { tx: tx.clone(), fee_sat, unix_s, height, chunk }
    }
}

/// For each transaction, the positions of those that it spends.
pub fn parents_within<'a>(txs: impl Iterator<Item = &'a Tx> + Clone) -> Vec<Vec<usize>> {
    let positions: HashMap<Txid, usize> = txs.clone().map(Tx::txid).zip(0..).collect();
    let parents_of = |tx: &Tx| {
        let spent = tx.outpoints().filter_map(|outpoint| positions.get(&outpoint.txid).copied());
        let mut parents: Vec<usize> = spent.collect();
        parents.sort_unstable();
        parents.dedup();
        parents
    };
    txs.map(parents_of).collect()
}

/// Some whole clusters, with their edges.
pub struct Linked {
    members: Vec<Pooled>,
    parents: Vec<Vec<usize>>,
    children: Vec<Vec<usize>>,
}

#[derive(Serialize)]
pub struct Entry {
    vsize: u32,
    weight: u32,
    time: u64,
    height: u32,
    descendantcount: usize,
    descendantsize: u32,
    ancestorcount: usize,
    ancestorsize: u32,
    chunkweight: u64,
    wtxid: Id,
    fees: Fees,
    depends: Vec<Id>,
    spentby: Vec<Id>,
    #[serde(rename = "bip125-replaceable")]
    is_replaceable: bool,
    unbroadcast: bool,
}

#[derive(Serialize)]
struct Fees {
    base: Coins,
    modified: Coins,
    ancestor: Coins,
    descendant: Coins,
    chunk: Coins,
}

/// Which way to follow the edges.
#[derive(Clone, Copy)]
pub enum Kin {
    Ancestors,
    Descendants,
}

/// A transaction with all of its ancestors, or all of its descendants.
struct Family {
    count: usize,
    vbytes: u32,
    fee: Coins,
}

impl Linked {
    pub fn new(members: Vec<Pooled>) -> Self {
        let parents = parents_within(members.iter().map(|member| &member.tx));
        let mut children = vec![Vec::new(); parents.len()];
        for (child, parents) in parents.iter().enumerate() {
            parents.iter().for_each(|&parent| children[parent].push(child));
        }
        Self { members, parents, children }
    }

    pub fn txid(&self, position: usize) -> Txid {
        self.members[position].tx.txid()
    }

    pub fn entry(&self, position: usize) -> Entry {
        let Pooled { tx, fee_sat, unix_s, height, chunk } = &self.members[position];
        let ancestors = self.family(position, Kin::Ancestors);
        let descendants = self.family(position, Kin::Descendants);
        let ids = |positions: &[usize]| {
            let mut txids: Vec<Txid> = positions.iter().map(|&at| self.txid(at)).collect();
            txids.sort_unstable();
            txids.into_iter().map(Id::from).collect()
        };
        Entry {
            vsize: tx.vsize(),
            weight: tx.weight(),
            time: *unix_s,
            height: *height,
            descendantcount: descendants.count,
            descendantsize: descendants.vbytes,
            ancestorcount: ancestors.count,
            ancestorsize: ancestors.vbytes,
            chunkweight: weight_of(*chunk),
            wtxid: tx.wtxid().into(),
            fees: Fees {
                base: Coins(*fee_sat),
                modified: Coins(*fee_sat),
                ancestor: ancestors.fee,
                descendant: descendants.fee,
                chunk: Coins::fee_of(*chunk),
            },
            depends: ids(&self.parents[position]),
            spentby: ids(&self.children[position]),
            is_replaceable: true,
            unbroadcast: false,
        }
    }

    /// `position` and then the positions of all its `kin`.
    pub fn with_kin(&self, position: usize, kin: Kin) -> Vec<usize> {
        let edges = match kin {
            Kin::Ancestors => &self.parents,
            Kin::Descendants => &self.children,
        };
        // A cluster is small, so a list serves as both the queue and the set of those seen.
        let (mut found, mut visited) = (vec![position], 0);
        while let Some(&next) = found.get(visited) {
            for relative in &edges[next] {
                if !found.contains(relative) {
                    found.push(*relative);
                }
            }
            visited += 1;
        }
        found
    }

    fn family(&self, position: usize, kin: Kin) -> Family {
        let found = self.with_kin(position, kin);
        Family {
            count: found.len(),
            vbytes: found.iter().map(|&at| self.members[at].tx.vsize()).sum(),
            fee: Coins(found.iter().map(|&at| self.members[at].fee_sat).sum()),
        }
    }
}

/// The pool ranks by vbytes. With four to each, fee over weight falls as the chunks' order does.
pub fn weight_of(chunk: FeeRate) -> u64 {
    4 * u64::from(chunk.size)
}
