//! Finds a block's transactions and spends, at about 40 bytes a transaction.

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid};

use crate::hashing::KeyedHasher;
use crate::{PositionTable, Tx, prefetch};

/// Stands for a parent that is not in the block.
const OUTSIDE: u32 = u32::MAX;

/// Holds positions only: the keys stay in the transactions.
pub(super) struct BlockIndex {
    /// Keyed by the block's hash, which nobody knows until its transactions are chosen.
    hasher: KeyedHasher,
    positions: PositionTable,
    spends: PositionTable,
    /// For each input after the coinbase's, the earlier transaction of the block that it spends.
    parents: Vec<u32>,
    /// Where the inputs of each transaction start among those, and where the last one's end.
    first_inputs: Vec<u32>,
    pub(super) has_double_spend: bool,
}

impl BlockIndex {
    pub(super) fn new(hash: BlockHash, txs: &[Tx], input_count: usize) -> Self {
        let seed = hash.as_byte_array().first_chunk().copied().map_or(0, u64::from_le_bytes);
        let mut index = Self {
            hasher: KeyedHasher::new(seed),
            positions: PositionTable::with_capacity(txs.len()),
            spends: PositionTable::with_capacity(input_count),
            parents: Vec::with_capacity(input_count),
            first_inputs: Vec::with_capacity(txs.len() + 1),
            has_double_spend: false,
        };
        // A batch is hashed first, so that its places in the tables arrive together.
        let (mut hashes, mut fetched) = (Vec::new(), prefetch::with_inputs(txs));
        for start in (0..).step_by(prefetch::BATCH).take(txs.len().div_ceil(prefetch::BATCH)) {
            fetched.by_ref().take(prefetch::BATCH).for_each(|tx| index.hash(tx, &mut hashes));
            let mut hashes = hashes.drain(..);
            for position in start..(txs.len() as u32).min(start + prefetch::BATCH as u32) {
                index.add(txs, position, || hashes.next().expect("it was hashed"));
            }
        }
        index.first_inputs.push(index.parents.len() as u32);
        index
    }

    pub(super) fn position(&self, txs: &[Tx], txid: &Txid) -> Option<u32> {
        self.positions.find(self.hasher.hash_id(txid), |at| txs[at as usize].txid() == *txid)
    }

    /// The position of the transaction that spends `outpoint`.
    pub(super) fn spender(&self, txs: &[Tx], outpoint: &OutPoint) -> Option<u32> {
        self.spends.find(self.hashes_of(outpoint).1, |at| spends(&txs[at as usize], outpoint))
    }

    pub(super) fn parents(&self) -> impl Iterator<Item = Option<u32>> {
        self.parents.iter().map(inside)
    }

    pub(super) fn parents_of(&self, position: usize) -> impl Iterator<Item = Option<u32>> {
        let [start, end] = [position, position + 1].map(|at| self.first_inputs[at] as usize);
        self.parents[start..end].iter().map(inside)
    }

    /// Those of its txid, and of all of it.
    fn hashes_of(&self, outpoint: &OutPoint) -> (u64, u64) {
        let of_txid = self.hasher.hash_id(&outpoint.txid);
        (of_txid, self.hasher.hash(&(of_txid, outpoint.vout)))
    }

    /// Lists the hashes that [`add`](Self::add) takes for `tx`.
    fn hash(&self, tx: &Tx, hashes: &mut Vec<u64>) {
        let mut push = |table: &PositionTable, hash| {
            table.prefetch(hash);
            hashes.push(hash);
        };
        for outpoint in tx.outpoints() {
            let (parent_hash, spend_hash) = self.hashes_of(&outpoint);
            push(&self.positions, parent_hash);
            push(&self.spends, spend_hash);
        }
        push(&self.positions, self.hasher.hash_id(&tx.txid()));
    }

    fn add(&mut self, txs: &[Tx], position: u32, mut next_hash: impl FnMut() -> u64) {
        let tx = &txs[position as usize];
        self.first_inputs.push(self.parents.len() as u32);
        for outpoint in tx.outpoints() {
            let (parent_hash, spend_hash) = (next_hash(), next_hash());
            if position == 0 {
                continue;
            }
            let is_parent = |at| txs[at as usize].txid() == outpoint.txid;
            self.parents.push(self.positions.find(parent_hash, is_parent).unwrap_or(OUTSIDE));
            // A transaction that spends one output twice is caught by `rules::check_tx`.
            let is_spender = |at| at == position || spends(&txs[at as usize], &outpoint);
            let rival = self.spends.insert(spend_hash, position, is_spender);
            self.has_double_spend |= rival.is_some_and(|rival| rival != position);
        }
        self.positions.insert(next_hash(), position, |at| txs[at as usize].txid() == tx.txid());
    }
}

fn inside(parent: &u32) -> Option<u32> {
    (*parent != OUTSIDE).then_some(*parent)
}

fn spends(tx: &Tx, outpoint: &OutPoint) -> bool {
    tx.outpoints().any(|spent| spent == *outpoint)
}
