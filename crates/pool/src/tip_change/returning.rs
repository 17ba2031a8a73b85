//! Finding what a reorganization gives back. This needs the new chain and not the pool.

use std::fmt;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::table::ShardedTable;
use ferro_chain::{ChainView, Coin, OutPoint, Tx, Txid, prefetch};
use smallvec::SmallVec;

use super::BlockTxs;
use crate::commit::feerate_of;
use crate::graph::Stage;
use crate::pool::Locks;
use crate::{Limits, policy};

/// A block may hold a cluster of any size. One with more transactions than this is cut down here,
/// without regard to its pooled descendants, because the main loop must plan a cluster in one go.
const LARGEST_GROUP_TXS: usize = 2_048;

/// The blocks that a reorganization exchanges, to be [run](Self::run) on any thread.
pub struct Reorganization {
    pub(super) disconnected: Vec<BlockTxs>,
    pub(super) connected: Vec<BlockTxs>,
    pub(super) limits: Limits,
    pub(super) hasher: KeyedHasher,
}

/// The old branch's transactions that the new one lacks, parents first.
#[derive(Default)]
pub struct Returning(pub(super) Vec<Undone>);

pub(super) struct Undone {
    pub tx: Tx,
    pub fee_sat: u64,
    pub locks: Locks,
    /// False if it cannot be pooled on the new tip. Its signatures were checked in its block.
    pub is_valid: bool,
    /// Whether it has a valid parent or child in the list.
    pub has_relatives: bool,
}

/// The list, with a way to find a txid in it.
struct Listing {
    list: Vec<Undone>,
    positions: ShardedTable<u32>,
    hasher: KeyedHasher,
}

impl Reorganization {
    /// How many transactions it goes through, for a caller that models its time.
    pub fn tx_count(&self) -> u64 {
        self.disconnected.iter().map(|block| txs_of(block).len() as u64).sum()
    }

    /// Checks the undone transactions against `next`, the chain at its new tip.
    pub fn run(self, next: &dyn ChainView) -> Returning {
        let tip = next.tip();
        let list = Vec::with_capacity(self.tx_count() as usize);
        let mut undone = Listing { list, positions: ShardedTable::new(), hasher: self.hasher };
        let reconfirmed = undone.index(&self.connected);
        for tx in self.disconnected.iter().flat_map(|block| prefetch::with_bytes(txs_of(block))) {
            let is_it = |other: &&Tx| other.txid() == tx.txid();
            if reconfirmed.find(undone.hasher.hash(&tx.txid()), is_it).is_some() {
                continue;
            }
            let mut parents = SmallVec::<[usize; 2]>::new();
            let mut coin = |outpoint: OutPoint| match undone.position(&outpoint.txid) {
                Some(at) if undone.list[at].is_valid => {
                    parents.push(at);
                    undone.list[at].tx.coin(outpoint.vout, tip.height + 1)
                }
                Some(_) => None,
                None => next.coin(&outpoint),
            };
            let checked = policy::check_alone(tx, &self.limits, &tip).ok().and_then(|()| {
                let coins: SmallVec<[Coin; 2]> =
                    tx.outpoints().map(&mut coin).collect::<Option<_>>()?;
                Some((policy::check_spends(tx, &coins, next, &tip).ok()?, Locks::of(tx, &coins)))
            });
            let is_valid = checked.is_some();
            let has_relatives = is_valid && !parents.is_empty();
            parents.into_iter().for_each(|at| undone.list[at].has_relatives |= is_valid);
            let (fee_sat, locks) = checked.unwrap_or((0, Locks::None));
            undone.push(Undone { tx: tx.clone(), fee_sat, locks, is_valid, has_relatives });
        }
        undone.trim_giants(&self.limits);
        Returning(undone.list)
    }
}

impl Listing {
    fn index<'a>(&self, blocks: &'a [BlockTxs]) -> ShardedTable<&'a Tx> {
        let hash = |tx: &&Tx| self.hasher.hash(&tx.txid());
        let mut table = ShardedTable::new();
        for tx in blocks.iter().flat_map(|block| prefetch::with_ids(txs_of(block))) {
            table.insert_unique(hash(&tx), tx, hash);
        }
        table
    }

    fn push(&mut self, undone: Undone) {
        let at = self.list.len() as u32;
        self.list.push(undone);
        let hash = |at: &u32| self.hasher.hash(&self.list[*at as usize].tx.txid());
        self.positions.insert_unique(hash(&at), at, hash);
    }

    fn position(&self, txid: &Txid) -> Option<usize> {
        let is_it = |at: &u32| self.list[*at as usize].tx.txid() == *txid;
        self.positions.find(self.hasher.hash(txid), is_it).map(|at| *at as usize)
    }

    fn trim_giants(&mut self, limits: &Limits) {
        let related: Vec<usize> =
            (0..self.list.len()).filter(|&at| self.list[at].has_relatives).collect();
        let mut stage = Stage::default();
        for Undone { tx, fee_sat, .. } in related.iter().map(|&at| &self.list[at]) {
            let parents = tx.outpoints().filter_map(|spent| self.position(&spent.txid));
            let nodes = parents.filter_map(|at| related.binary_search(&at).ok());
            stage.add(feerate_of(tx, *fee_sat), nodes);
        }
        stage.trim(limits.cluster_limit(), LARGEST_GROUP_TXS);
        for (node, &at) in stage.nodes().iter().zip(&related) {
            self.list[at].is_valid = !node.is_removed;
        }
    }
}

pub(super) fn txs_of(block: &BlockTxs) -> &[Tx] {
    (**block).as_ref()
}

impl fmt::Debug for Reorganization {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Reorganization({} blocks)", self.disconnected.len())
    }
}

impl fmt::Debug for Returning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Returning({} transactions)", self.0.len())
    }
}
