//! The coins at the tip: the store, seen through the steps that it has not yet committed.

use std::sync::Arc;

use bitcoin::{OutPoint, Txid};

use crate::{ChainStore, Coin, Direction, Place, Step, StoreError, StoredOutput, Tx};

/// An unsaved step is no more than its block and the block's index, so moving the tip copies no
/// coins. For any key the newest step that mentions it has the answer, and the store is asked only
/// about the others. That is why a commit, finished or not, never changes what this says.
#[derive(Clone)]
pub(super) struct Coins {
    pub(super) store: Arc<dyn ChainStore>,
    /// Oldest first.
    pub(super) unsaved: Vec<Step>,
    /// The store's last step, for a moment more. Whoever follows a block asks about all of it, and
    /// memory answers several times faster than the store.
    pub(super) just_saved: Option<Step>,
}

impl Coins {
    pub(super) fn new(store: Arc<dyn ChainStore>) -> Self {
        Self { store, unsaved: Vec::new(), just_saved: None }
    }

    fn newest_first(&self) -> impl Iterator<Item = &Step> {
        self.unsaved.iter().rev().chain(&self.just_saved)
    }

    /// The coin at `outpoint`, if it is confirmed and unspent.
    pub(super) fn coin(&self, outpoint: &OutPoint) -> Result<Option<Coin>, StoreError> {
        let mut is_restored = false;
        for Step { direction, height, block } in self.newest_first() {
            if !is_restored && block.spends(outpoint) {
                if *direction == Direction::Connect {
                    return Ok(None);
                }
                is_restored = true;
            }
            if let Some(position) = block.position(&outpoint.txid) {
                let coin = block.coin(position, outpoint.vout, *height);
                return Ok(coin.filter(|_| *direction == Direction::Connect));
            }
        }
        let stored = self.store.output(outpoint)?;
        Ok(stored
            .and_then(|StoredOutput { coin, is_spent }| (is_restored || !is_spent).then_some(coin)))
    }

    /// Where `txid` is, if it is confirmed.
    pub(super) fn locate(&self, txid: &Txid) -> Result<Option<Place>, StoreError> {
        for Step { direction, height, block } in self.newest_first() {
            if let Some(index) = block.position(txid) {
                let place = Place { height: *height, index };
                return Ok((*direction == Direction::Connect).then_some(place));
            }
        }
        self.store.locate(txid)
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

    fn output(&self, outpoint: &OutPoint) -> Option<Coin> {
        for Step { direction, height, block } in self.0.newest_first() {
            if let Some(position) = block.position(&outpoint.txid) {
                let coin = block.coin(position, outpoint.vout, *height);
                return coin.filter(|_| *direction == Direction::Connect);
            }
        }
        Some(self.0.store.output(outpoint).ok()??.coin)
    }
}
