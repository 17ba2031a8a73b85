//! The coins at the tip: the store, seen through the steps that it has not yet committed.

use std::sync::Arc;

use bitcoin::{OutPoint, Txid};

use crate::{
    Block, ChainStore, Coin, GENESIS_TXID, Step, StoreError, StoredOutput, Tx, TxLocation,
};

/// The unspent outputs at the tip: the store, plus the blocks that have been connected or undone
/// since its last commit. Those are kept as they are, with their indexes, so moving the tip copies
/// no coins. A connected block answers for every output that it creates or spends. Otherwise the
/// store answers, but outputs and spends from undone blocks are ignored. So the answers are the
/// same before, during and after a commit.
#[derive(Clone)]
pub(super) struct Coins {
    pub(super) store: Arc<dyn ChainStore>,
    /// Oldest first.
    pub(super) unsaved: Vec<Step>,
    /// The store's last step, for a moment more. Whoever follows a block asks about all of it, and
    /// memory answers several times faster than the store.
    pub(super) just_saved: Option<Step>,
    /// A store has every genesis coin, and the network only so many.
    genesis_coins: u64,
}

impl Coins {
    pub(super) fn new(store: Arc<dyn ChainStore>, genesis_coins: u64) -> Self {
        Self { store, unsaved: Vec::new(), just_saved: None, genesis_coins }
    }

    fn newest_first(&self) -> impl Iterator<Item = &Step> {
        self.unsaved.iter().rev().chain(&self.just_saved)
    }

    /// The connected blocks that are still in the chain, with their heights, newest first.
    fn connected(&self) -> impl Iterator<Item = (u32, &Block)> {
        let mut undone_from = u32::MAX;
        self.newest_first().filter_map(move |step| match step {
            Step::Connect(height, block) => (*height < undone_from).then_some((*height, &**block)),
            Step::Disconnect(height, _) => {
                undone_from = undone_from.min(*height);
                None
            }
        })
    }

    /// Whether what the store has at this height may be of an undone block.
    fn is_undone(&self, height: u32) -> bool {
        self.newest_first().any(|step| matches!(step, Step::Disconnect(from, _) if *from <= height))
    }

    /// The coin at `outpoint`, if it is confirmed and unspent.
    pub(super) fn coin(&self, outpoint: &OutPoint) -> Result<Option<Coin>, StoreError> {
        for (height, block) in self.connected() {
            if block.spends(outpoint) {
                return Ok(None);
            }
            if let Some(position) = block.position(&outpoint.txid) {
                return Ok(block.coin(position, outpoint.vout, height));
            }
        }
        let restores =
            |step: &Step| matches!(step, Step::Disconnect(_, it) if it.has_spent(outpoint));
        let is_unspent =
            |output: &StoredOutput| !output.is_spent || self.newest_first().any(restores);
        Ok(self.stored_output(outpoint)?.filter(is_unspent).map(|output| output.coin))
    }

    /// The same even if it is spent.
    pub(super) fn output(&self, outpoint: &OutPoint) -> Option<Coin> {
        for (height, block) in self.connected() {
            if let Some(position) = block.position(&outpoint.txid) {
                return block.coin(position, outpoint.vout, height);
            }
        }
        Some(self.stored_output(outpoint).ok()??.coin)
    }

    /// Where `txid` is, if it is confirmed.
    pub(super) fn locate(&self, txid: &Txid) -> Result<Option<TxLocation>, StoreError> {
        for (height, block) in self.connected() {
            if let Some(index) = block.position(txid) {
                return Ok(Some(TxLocation { height, index }));
            }
        }
        Ok(self.store.locate(txid)?.filter(|place| !self.is_undone(place.height)))
    }

    fn stored_output(&self, outpoint: &OutPoint) -> Result<Option<StoredOutput>, StoreError> {
        if u64::from(outpoint.vout) >= self.genesis_coins && outpoint.txid == *GENESIS_TXID {
            return Ok(None);
        }
        Ok(self.store.output(outpoint)?.filter(|output| !self.is_undone(output.coin.height)))
    }
}

/// Every output that the active chain has made, spent or not. It is cheap to take, and any thread
/// may use it.
#[derive(Clone)]
pub struct History(pub(super) Coins);

impl History {
    /// The coins that a confirmed transaction spent. `None` for a coinbase, and if any of them was
    /// pruned, was reorganized away or cannot be read.
    pub fn spent_by(&self, tx: &Tx) -> Option<Vec<Coin>> {
        tx.outpoints().map(|outpoint| self.output(&outpoint)).collect()
    }

    /// One such coin.
    pub fn output(&self, outpoint: &OutPoint) -> Option<Coin> {
        self.0.output(outpoint)
    }
}
