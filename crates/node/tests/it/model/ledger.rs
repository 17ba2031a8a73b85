//! The model's own account of the chain: which transactions it holds, and who spent each coin.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{BlockHash, GENESIS_TXID, OutPoint, Tx, Txid};

/// Every block that was made, on any branch, without its coinbase.
#[derive(Default)]
pub struct BlockTree(BTreeMap<BlockHash, (BlockHash, Vec<Tx>)>);

impl BlockTree {
    pub fn insert(&mut self, hash: BlockHash, parent: BlockHash, txs: Vec<Tx>) {
        self.0.insert(hash, (parent, txs));
    }

    pub fn txs(&self, hash: &BlockHash) -> &[Tx] {
        &self.0[hash].1
    }
}

/// One branch of the tree.
#[derive(Default)]
pub struct Ledger {
    /// From height 1 up.
    hashes: Vec<BlockHash>,
    heights: BTreeMap<Txid, u32>,
    spends: BTreeMap<OutPoint, (Txid, u32)>,
}

/// How a ledger moved.
#[derive(Default)]
pub struct Move {
    pub connected: u32,
    pub disconnected: u32,
    /// The transactions of the disconnected blocks.
    pub undone: BTreeSet<Txid>,
}

impl Ledger {
    pub fn height(&self) -> u32 {
        self.hashes.len() as u32
    }

    pub fn confirmed_height(&self, txid: &Txid) -> Option<u32> {
        self.heights.get(txid).copied()
    }

    pub fn is_confirmed(&self, tx: &Tx) -> bool {
        self.heights.contains_key(&tx.txid())
    }

    pub fn is_spent(&self, coin: &OutPoint) -> bool {
        self.spends.contains_key(coin)
    }

    pub fn spend_height(&self, coin: &OutPoint) -> Option<u32> {
        self.spends.get(coin).map(|(_, height)| *height)
    }

    /// The height of the first block that holds a conflict of `tx`.
    pub fn conflict_height(&self, tx: &Tx) -> Option<u32> {
        let spends = tx.outpoints().filter_map(|coin| self.spends.get(&coin));
        spends.filter(|(spender, _)| *spender != tx.txid()).map(|(_, height)| *height).min()
    }

    /// Whether the next block may hold `tx` after `earlier`. Locks are by height only.
    pub fn may_confirm(&self, tx: &Tx, earlier: &[Tx]) -> bool {
        let is_spendable = |(coin, sequence): (OutPoint, u32)| {
            let is_confirmed = coin.txid == *GENESIS_TXID || self.heights.contains_key(&coin.txid);
            let is_in_block = sequence != 1 && earlier.iter().any(|tx| tx.txid() == coin.txid);
            let is_taken = earlier.iter().flat_map(Tx::outpoints).any(|other| other == coin);
            (is_confirmed || is_in_block) && !is_taken && !self.is_spent(&coin)
        };
        tx.lock_time() <= self.height() && tx.outpoints().zip(tx.sequences()).all(is_spendable)
    }

    /// Moves to the block `tip`, which is at `height`.
    pub fn follow(&mut self, tree: &BlockTree, mut tip: BlockHash, mut height: u32) -> Move {
        let mut branch = Vec::new();
        while height > 0 && self.hashes.get(height as usize - 1) != Some(&tip) {
            branch.push(tip);
            (tip, height) = (tree.0[&tip].0, height - 1);
        }
        let old = self.hashes.split_off(height as usize);
        let mut undone = BTreeSet::new();
        for tx in old.iter().flat_map(|hash| tree.txs(hash)) {
            self.heights.remove(&tx.txid());
            tx.outpoints().for_each(|coin| _ = self.spends.remove(&coin));
            undone.insert(tx.txid());
        }
        for hash in branch.iter().rev() {
            self.hashes.push(*hash);
            for tx in tree.txs(hash) {
                let height = self.height();
                self.heights.insert(tx.txid(), height);
                self.spends.extend(tx.outpoints().map(|coin| (coin, (tx.txid(), height))));
            }
        }
        Move { connected: branch.len() as u32, disconnected: old.len() as u32, undone }
    }
}
