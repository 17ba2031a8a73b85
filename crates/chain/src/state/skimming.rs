//! Reading the blocks that a failing disk keeps the tip from.
//!
//! They can be neither stored nor validated, but an armed record must hear of its parent. So each is read once and
//! dropped, and only the awaited transactions are kept. Its builder's signature is all that vouches for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::{BlockHash, OutPoint, Txid};

use super::{Chain, HeaderId};
use crate::{Block, ChainView, Coin, Tip, Tx};

#[derive(Default)]
pub(super) struct Skimming {
    last_read: Option<HeaderId>,
    /// The one body that has been fetched only to be read.
    body: Option<(HeaderId, Arc<Block>)>,
    /// The armed records bound these.
    sighted: BTreeMap<Txid, (HeaderId, Tx)>,
}

/// The active chain, followed by what is known of the blocks that have only been read.
pub(super) struct Ahead<'a> {
    chain: &'a Chain,
    tip: HeaderId,
}

impl Chain {
    /// The block to fetch for [`take_to_skim`](Self::take_to_skim), even if there is no room for bodies.
    pub fn lacking_to_skim(&self) -> Option<HeaderId> {
        let will_come = |id: HeaderId| self.has_room() && self.tree[id].tx_count() == 0;
        self.next_to_skim().filter(|id| self.body_to_skim(*id).is_none() && !will_come(*id))
    }

    /// Takes that block.
    pub fn take_to_skim(&mut self, id: HeaderId, block: Arc<Block>) {
        self.skimming.body = Some((id, block));
    }

    /// Reads the next such block if it is here, keeps what `pick` returns of it, and says whether it has.
    pub fn skim(&mut self, pick: impl FnOnce(&[Tx]) -> Vec<Tx>) -> bool {
        if self.held_back_from().is_none() && self.skimmed().is_none() {
            self.skimming = Skimming::default();
        }
        let Some(id) = self.next_to_skim() else { return false };
        let Some(picked) = self.body_to_skim(id).map(|block| pick(block.txs())) else {
            return false;
        };
        self.skimming.sighted.extend(picked.into_iter().map(|tx| (tx.txid(), (id, tx))));
        (self.skimming.last_read, self.skimming.body) = (Some(id), None);
        true
    }

    pub(super) fn skimmed(&self) -> Option<Ahead<'_>> {
        let tip = self.tree.fork(self.skimming.last_read?, self.best_header);
        (self.height_of(tip) > self.tip().height).then_some(Ahead { chain: self, tip })
    }

    fn next_to_skim(&self) -> Option<HeaderId> {
        let best_height = self.held_back_from().filter(|_| !self.awaits_new_coins())?;
        let shared_height = |id| self.height_of(self.tree.fork(id, self.best_header));
        let read =
            self.skimming.last_read.map_or(0, shared_height).max(shared_height(self.tip_id()));
        let is_disks_fault = !self.awaits_lost_body();
        (is_disks_fault && read < best_height)
            .then(|| self.tree.ancestor(self.best_header, read + 1))
    }

    fn body_to_skim(&self, id: HeaderId) -> Option<&Block> {
        let fetched = self.skimming.body.as_ref().filter(|body| body.0 == id).map(|body| &*body.1);
        fetched.or(self.held.get(&id).map(|body| &*body.block))
    }
}

impl Ahead<'_> {
    fn sighted(&self, txid: &Txid) -> Option<(u32, &Tx)> {
        let (id, tx) = self.chain.skimming.sighted.get(txid)?;
        self.chain.tree.leads_to(*id, self.tip).then(|| (self.chain.height_of(*id), tx))
    }

    fn block_at(&self, height: u32) -> Tip {
        self.chain.tip_at(self.chain.tree.ancestor(self.tip, height))
    }
}

/// Its coins are those of the active chain.
impl ChainView for Ahead<'_> {
    fn tip(&self) -> Tip {
        self.chain.tip_at(self.tip)
    }

    fn coin(&self, outpoint: &OutPoint) -> Option<Coin> {
        self.chain.coin(outpoint)
    }

    fn confirmed_height(&self, txid: &Txid) -> Option<u32> {
        self.sighted(txid).map(|(height, _)| height).or_else(|| self.chain.confirmed_height(txid))
    }

    fn hash_at(&self, height: u32) -> Option<BlockHash> {
        (height <= self.tip().height).then(|| self.block_at(height).hash)
    }

    fn median_time_at(&self, height: u32) -> u32 {
        self.block_at(height).median_time
    }

    fn confirmed_tx(&self, txid: &Txid, min_height: u32) -> Option<Tx> {
        let sighted = self.sighted(txid).filter(|(height, _)| *height >= min_height);
        sighted.map(|(_, tx)| tx.clone()).or_else(|| self.chain.confirmed_tx(txid, min_height))
    }
}
