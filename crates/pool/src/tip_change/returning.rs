//! Finding what a reorganization gives back. This needs the new chain and not the pool.
//!
//! The undone blocks are read a piece at a time, into a short note of each transaction. If they hold
//! more than the pool could, the notes decide which are the best, and only the pieces that have some
//! of those, and were not kept, are read again.

use std::fmt;
use std::sync::Arc;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::table::ShardedTable;
use ferro_chain::{
    ChainView, Coin, OutPoint, PositionTable, Script, ScriptKind, Tx, Txid, UndoneTxs, prefetch,
};
use ferro_linearize::FeeRate;
use smallvec::SmallVec;

use super::BlockTxs;
use crate::graph::Stage;
use crate::stored::{Locks, feerate_of};
use crate::{Limits, policy};

/// A block may hold a cluster of any size. One with more transactions than this is cut down here,
/// without regard to its pooled descendants, because the main loop must plan a cluster in one go.
const LARGEST_GROUP_TXS: usize = 2_048;
/// However small the pool, this much returns, and is then evicted by the exact rule.
const LEAST_ROOM_VBYTES: u64 = if cfg!(test) { 100_000 } else { 32_000_000 };
/// Of a branch of any length, this many unconfirmed transactions are considered, oldest first. That is twice
/// what a builder's pool holds, and bounds the notes to a few hundred megabytes.
const MOST_DEEP_TXS: usize = 4 << 20;

/// The blocks that a reorganization exchanges, to be [run](Self::run) on any thread.
pub struct Reorganization {
    pub(super) disconnected: Vec<Arc<dyn UndoneTxs>>,
    /// `None` if they are too many for memory.
    pub(super) connected: Option<Vec<BlockTxs>>,
    pub(super) limits: Limits,
    pub(super) hasher: KeyedHasher,
}

/// The old branch's transactions that the new one lacks, parents first.
#[derive(Default)]
pub struct Returning {
    pub(super) undone: Vec<Undone>,
    /// Whether the pool will not be shown the new blocks.
    pub(super) lacks_blocks: bool,
}

pub(super) enum Undone {
    /// Its signatures were checked in its block.
    Returns { tx: Tx, fee_sat: u64, locks: Locks },
    /// It cannot be pooled on the new tip, or would be evicted at once.
    Lost { txid: Txid, outputs: u32 },
}

/// The notes, parents first, with a way to find a txid among them.
struct Notes {
    list: Vec<Note>,
    positions: PositionTable,
    hasher: KeyedHasher,
    /// The value of every output.
    values_sat: Vec<u64>,
    /// Whether each is P2WPKH, which is all that the policy asks of a spent script.
    are_keyed: Vec<bool>,
    /// Each child with a parent, in the order of the children.
    spends: Vec<(u32, u32)>,
}

struct Note {
    txid: Txid,
    feerate: FeeRate,
    first_value: u32,
    outputs: u32,
    locks: Locks,
    returns: bool,
}

impl Reorganization {
    /// How many transactions it goes through, for a caller that models its time.
    pub fn tx_count(&self) -> u64 {
        self.disconnected.iter().map(|block| u64::from(block.tx_count())).sum()
    }

    /// Checks the undone transactions against `next`, the chain at its new tip.
    pub fn run(self, next: &dyn ChainView) -> Returning {
        let room_vbytes = self.limits.ceiling_vbytes().max(LEAST_ROOM_VBYTES);
        let (reconfirmed, lacks_blocks) = (self.index_connected(), self.connected.is_none());
        let most_txs =
            (self.tx_count() as usize).min(if lacks_blocks { MOST_DEEP_TXS } else { usize::MAX });
        let is_reconfirmed = |tx: &Tx| {
            let is_it = |other: &&Tx| other.txid() == tx.txid();
            reconfirmed.find(self.hasher.hash_id(&tx.txid()), is_it).is_some()
                || lacks_blocks && next.confirmed_height(&tx.txid()).is_some()
        };
        let mut notes = Notes::new(most_txs, self.hasher.clone());
        let (mut pieces, mut vbytes) = (Vec::new(), 0);
        for block in &self.disconnected {
            for positions in block.pieces() {
                let read = move || {
                    block.read(positions.clone()).into_iter().filter(move |tx| !is_reconfirmed(tx))
                };
                let first = notes.list.len();
                if first == most_txs {
                    break;
                }
                let txs = Vec::from_iter(read().take(most_txs - first));
                for tx in prefetch::with_bytes(&txs) {
                    notes.add(tx, &self.limits, next);
                    vbytes += u64::from(tx.vsize());
                }
                pieces.push((
                    first..notes.list.len(),
                    Some(txs).filter(|_| vbytes <= room_vbytes),
                    read,
                ));
            }
        }
        let Notes { mut list, spends, .. } = { notes };
        trim_giants(&mut list, &spends, &self.limits);
        if vbytes > room_vbytes {
            keep_best(&mut list, &spends, room_vbytes);
        }
        let mut undone = Vec::with_capacity(list.len());
        for (numbers, held, read) in pieces {
            let notes = &list[numbers];
            let read_again = || notes.iter().any(|note| note.returns).then(|| read().collect());
            let mut txs = held.or_else(read_again).into_iter().flatten();
            undone.extend(notes.iter().map(|note| match txs.next().filter(|_| note.returns) {
                Some(tx) => {
                    Undone::Returns { tx, fee_sat: note.feerate.fee as u64, locks: note.locks }
                }
                None => Undone::Lost { txid: note.txid, outputs: note.outputs },
            }));
        }
        Returning { undone, lacks_blocks }
    }

    fn index_connected(&self) -> ShardedTable<&Tx> {
        let hash = |tx: &&Tx| self.hasher.hash_id(&tx.txid());
        let mut table = ShardedTable::new();
        for tx in
            self.connected.iter().flatten().flat_map(|block| prefetch::with_ids(txs_of(block)))
        {
            table.insert_unique(hash(&tx), tx, hash);
        }
        table
    }
}

impl Notes {
    fn new(most_txs: usize, hasher: KeyedHasher) -> Self {
        let (list, positions) =
            (Vec::with_capacity(most_txs), PositionTable::with_capacity(most_txs));
        Self {
            list,
            positions,
            hasher,
            values_sat: Vec::new(),
            are_keyed: Vec::new(),
            spends: Vec::new(),
        }
    }

    fn add(&mut self, tx: &Tx, limits: &Limits, next: &dyn ChainView) {
        let (tip, at) = (next.tip(), self.list.len() as u32);
        let mut parents = SmallVec::<[u32; 2]>::new();
        let mut coin = |outpoint: OutPoint| {
            let Some(parent) = self.position(&outpoint.txid) else { return next.coin(&outpoint) };
            let note = Some(&self.list[parent as usize]).filter(|note| note.returns)?;
            parents.push(parent);
            // The block was valid, so the output exists. Only a signature's check would need its real script.
            let output = (note.first_value + outpoint.vout) as usize;
            let script = if self.are_keyed[output] { Script::faucet() } else { Script::new(&[]) };
            let (value_sat, height) = (self.values_sat[output], tip.height + 1);
            Some(Coin { value_sat, script, height, is_coinbase: false })
        };
        let checked = policy::check_alone(tx, limits, &tip).ok().and_then(|()| {
            let coins: SmallVec<[Coin; 2]> =
                tx.outpoints().map(&mut coin).collect::<Option<_>>()?;
            Some((policy::check_spends(tx, &coins, next, &tip).ok()?, Locks::of(tx, &coins)))
        });
        let returns = checked.is_some();
        let (fee_sat, locks) = checked.unwrap_or((0, Locks::None));
        parents.sort_unstable();
        parents.dedup();
        self.spends.extend(parents.into_iter().filter(|_| returns).map(|parent| (at, parent)));
        let (first_value, outputs) = (self.values_sat.len() as u32, tx.output_count() as u32);
        self.values_sat.extend(tx.outputs().map(|output| output.value_sat));
        self.are_keyed
            .extend(tx.outputs().map(|it| ScriptKind::of(it.script) == ScriptKind::P2wpkh));
        let (txid, feerate) = (tx.txid(), feerate_of(tx, fee_sat));
        self.list.push(Note { txid, feerate, first_value, outputs, locks, returns });
        self.positions.insert(self.hasher.hash_id(&txid), at, |_| false);
    }

    fn position(&self, txid: &Txid) -> Option<u32> {
        self.positions.find(self.hasher.hash_id(txid), |at| self.list[at as usize].txid == *txid)
    }
}

fn trim_giants(notes: &mut [Note], spends: &[(u32, u32)], limits: &Limits) {
    let mut related: Vec<u32> =
        spends.iter().flat_map(|&(child, parent)| [child, parent]).collect();
    related.sort_unstable();
    related.dedup();
    let (mut stage, mut spends) = (Stage::default(), spends.iter().peekable());
    for &at in &related {
        let parents = std::iter::from_fn(|| spends.next_if(|(child, _)| *child == at));
        let nodes = parents.filter_map(|(_, parent)| related.binary_search(parent).ok());
        stage.add(notes[at as usize].feerate, nodes);
    }
    stage.trim(limits.cluster_limit(), LARGEST_GROUP_TXS);
    for (node, &at) in stage.nodes().iter().zip(&related) {
        notes[at as usize].returns = !node.is_removed;
    }
}

/// Lets only the best `room_vbytes` return, each with its parents.
///
/// A transaction counts at the feerate that it has with the descendants that pay for it, and at no more
/// than its parents. That is its chunk's feerate in a chain, and near it in other shapes. The room is
/// more than the cap, so the last word is the pool's own eviction.
fn keep_best(notes: &mut [Note], spends: &[(u32, u32)], room_vbytes: u64) {
    let spends = spends.iter().map(|&(child, parent)| (child as usize, parent as usize));
    let spends = spends.filter(|&(child, _)| notes[child].returns);
    let mut worth: Vec<FeeRate> = notes.iter().map(|note| note.feerate).collect();
    for (child, parent) in spends.clone().rev() {
        // Descendants that meet again are counted for each way to them, so sums need a bound.
        let is_bounded = u64::from(worth[child].size) + u64::from(worth[parent].size) < 1 << 20;
        let is_bounded = is_bounded && worth[child].fee.checked_add(worth[parent].fee).is_some();
        if is_bounded && worth[child].cmp_rate(worth[parent]).is_gt() {
            worth[parent] = worth[parent] + worth[child];
        }
    }
    for (child, parent) in spends {
        worth[child] = worth[child].lower(worth[parent]);
    }
    let mut best_first: Vec<u32> = (0..notes.len() as u32).collect();
    best_first.retain(|&at| notes[at as usize].returns);
    // Among equals, parents stay first.
    best_first.sort_by(|&a, &b| worth[b as usize].cmp_rate(worth[a as usize]));
    let mut vbytes = 0;
    for at in best_first {
        let note = &mut notes[at as usize];
        note.returns = vbytes < room_vbytes;
        vbytes += u64::from(note.feerate.size);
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
        write!(f, "Returning({} transactions)", self.undone.len())
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{AcceptAllVerifier, MemoryView};

    use super::*;
    use crate::{Options, Pool};

    /// Three blocks of payments with uneven fees. Most spend the change of one in the block before.
    fn blocks() -> Vec<Vec<Tx>> {
        let mut blocks: Vec<Vec<Tx>> = Vec::new();
        for height in 0..3 {
            let payment = |at: u32| {
                let number = 3_000 * height + at;
                let parent = blocks.last().filter(|_| !at.is_multiple_of(3));
                let coin = parent
                    .map_or(Utxo::genesis(number), |parents| Utxo::of(&parents[at as usize], 0));
                let draw = u64::from(number.wrapping_mul(2_654_435_761) >> 22);
                TxBuilder::new([coin]).fee_sat(200 + draw * draw / 50).build()
            };
            blocks.push((0..3_000).map(payment).collect());
        }
        blocks
    }

    fn undo(blocks: &[Vec<Tx>], max_vbytes: u64, pooled: &[Tx]) -> Pool {
        let limits = Limits { max_vbytes, block_vbytes: 100_000, ..Limits::default() };
        let (mut pool, mut chain) =
            (Pool::new(limits, Arc::new(AcceptAllVerifier), 1), MemoryView::new());
        blocks.iter().for_each(|block| chain.connect(block));
        for tx in pooled.chunks(1) {
            pool.submit(tx, &chain, Options::default()).unwrap();
        }
        blocks.iter().for_each(|_| _ = chain.disconnect());
        let undone: Vec<&[Tx]> = blocks.iter().map(Vec::as_slice).collect();
        pool.apply_tip_change(&undone, &[], &chain, 0);
        pool.assert_invariants(&chain);
        pool
    }

    #[test]
    fn a_pool_with_too_little_room_gets_what_eviction_would_have_left() {
        let blocks = blocks();
        let child = |parent| TxBuilder::new([Utxo::of(parent, 0)]).fee_sat(200).build();
        let pooled: Vec<Tx> = blocks[2].iter().step_by(10).map(child).collect();
        let (small, large) =
            (undo(&blocks, 300_000, &pooled), undo(&blocks, u32::MAX.into(), &pooled));
        assert_eq!(large.len(), 9_300);
        assert!(small.totals().vbytes > 299_000);
        assert_eq!(small.template(299_000).fee_sat, large.template(299_000).fee_sat);
    }
}
