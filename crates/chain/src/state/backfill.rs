//! A chain whose coins come from a snapshot: taking them, and then getting the blocks that they skipped.
//!
//! Until it has all of those, it is as one that has pruned them. A chain that does prune leaves it at that.
//! The store takes them in order, which can take days. So a block that a client asks for is fetched out of turn.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use bitcoin::OutPoint;

use super::{Chain, HeaderId, HeaderTree};
use crate::{
    Adoption, BlockPrices, BlockTrace, ChainView, CoinSource, GENESIS_TXID, HeaderRecord,
    REMEMBERED_BLOCKS, StoreError,
};

/// Skipped blocks are fetched and stored this many at a time. Their sizes are unknown until they have come.
const BLOCKS_AT_ONCE: usize = 2;
/// After this many ticks without one of them, no client is asked to wait for the rest. They may exist nowhere.
const STALLED_TICKS: u32 = 30;
/// Stops clients from queueing the whole chain ahead of one another's blocks.
const MAX_ASKED: usize = 64;
/// The present price goes by this many blocks, so that many of a snapshot's last ones are given theirs.
const PRICED_BLOCKS: u32 = 3;

pub(super) struct Backfill {
    /// The heights of the skipped blocks.
    skipped: Range<u32>,
    /// How many of the lowest the running commit has.
    saving: usize,
    idle_ticks: u32,
    /// Those that clients wait for, in the order of asking. A read adds to it.
    asked: Mutex<Vec<HeaderId>>,
}

impl Backfill {
    pub(super) fn new(tree: &HeaderTree, active: &[HeaderId]) -> Self {
        let is_skipped = |id: &HeaderId| tree[*id].record().is_skipped;
        let ends = active.iter().position(is_skipped).zip(active.iter().rposition(is_skipped));
        let skipped = ends.map_or(0..0, |(first, last)| first as u32..last as u32 + 1);
        Self { skipped, saving: 0, idle_ticks: 0, asked: Mutex::default() }
    }

    fn asked(&self) -> MutexGuard<'_, Vec<HeaderId>> {
        self.asked.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A block that was asked for is progress too, or clients could make the rest seem to have stalled.
    pub(super) fn note_body(&mut self, id: HeaderId) {
        let was_asked = self.asked().extract_if(.., |asked| *asked == id).count() > 0;
        if was_asked && self.idle_ticks < STALLED_TICKS {
            self.idle_ticks = 0;
        }
    }

    pub(super) fn tick(&mut self) {
        self.idle_ticks = self.idle_ticks.saturating_add(1);
    }
}

impl Chain {
    /// The work of giving the store these coins, which are as of block `id`. The chain must then be opened again.
    pub fn plan_adoption(
        &self,
        id: HeaderId,
        coins: Box<dyn CoinSource>,
    ) -> impl FnOnce() -> Result<(), StoreError> + Send + use<> {
        let record_of = |other: HeaderId| {
            let is_stored = self.held.get(&other).is_none_or(|body| body.is_saved);
            let is_skipped = self.tree.leads_to(other, id);
            let record = HeaderRecord { is_skipped, ..self.tree[other].record().clone() };
            match self.tree[other].has_body() && is_stored && !self.is_pruning() {
                true => record,
                false => HeaderRecord { tx_count: 0, size_bytes: 0, is_pruned: false, ..record },
            }
        };
        let signed = self.tree.newest_first().filter(|other| *other != HeaderId::GENESIS);
        let former_height = self.mending.former_height.max(self.tip().height);
        let mut adoption = Adoption {
            headers: signed.map(record_of).collect(),
            tip: self.tree[id].hash(),
            former_height: if former_height > self.height_of(id) { former_height } else { 0 },
            coins,
        };
        let (store, block_vbytes) = (self.coins.store.clone(), self.params().block_vbytes);
        let priced_from = (self.height_of(id) + 1).saturating_sub(PRICED_BLOCKS);
        move || {
            for BlockTrace { height, fee_sat, most_bytes } in
                adoption.coins.trace_blocks(priced_from)?
            {
                let prices = BlockPrices::at_most(fee_sat, most_bytes, block_vbytes);
                let records = adoption.headers.iter_mut();
                let own = records.filter(|record| record.is_skipped && record.height == height);
                own.for_each(|record| _ = record.prices.get_or_insert(prices));
            }
            store.adopt(&adoption)
        }
    }

    /// The heights of the skipped blocks that this chain wants, and has yet to store.
    pub fn backfill_heights(&self) -> Range<u32> {
        if self.is_pruning() { 0..0 } else { self.backfill.skipped.clone() }
    }

    /// Whether those are coming, so that a question about them is worth asking again.
    pub fn is_backfilling(&self) -> bool {
        !self.backfill_heights().is_empty() && self.backfill.idle_ticks < STALLED_TICKS
    }

    /// Whether a confirmed transaction may be unknown here, since it is old and all its outputs are spent.
    pub fn has_forgotten(&self) -> bool {
        self.backfill.skipped.len() > REMEMBERED_BLOCKS as usize
    }

    /// The next skipped blocks, as far as they must be fetched. [`add_block`](Self::add_block) takes them.
    pub fn skipped_bodies(&self) -> impl Iterator<Item = HeaderId> {
        self.next_skipped().filter(|id| !self.tree[*id].has_body())
    }

    /// Has a block fetched before the others, if it is a skipped one that the chain wants and lacks.
    pub fn ask_for_body(&self, id: HeaderId) {
        let is_skipped =
            self.is_active(id) && self.backfill_heights().contains(&self.height_of(id));
        let mut asked = self.backfill.asked();
        if is_skipped
            && !self.tree[id].has_body()
            && asked.len() < MAX_ASKED
            && !asked.contains(&id)
        {
            asked.push(id);
        }
    }

    /// Those that have been asked for and have not come, earliest first.
    pub fn asked_bodies(&self) -> Vec<HeaderId> {
        self.backfill.asked().clone()
    }

    /// The height of an active block that was deleted or skipped, and that the chain does not want back.
    pub fn given_up_height(&self) -> Option<u32> {
        let last = self.pruned_height();
        let is_given_up = last > 0 && !self.backfill_heights().contains(&last);
        is_given_up.then_some(if self.is_pruning() { 1 } else { last })
    }

    pub(super) fn last_forgotten_height(&self) -> Option<u32> {
        self.has_forgotten().then(|| self.backfill.skipped.end - 1 - REMEMBERED_BLOCKS)
    }

    pub(super) fn may_have_forgotten_spender(&self, outpoint: &OutPoint) -> bool {
        let Range { start, end } = self.backfill.skipped;
        // Of a block that is still skipped, the store has only the outputs that the snapshot had as unspent.
        let was_spent_lately = |made_at: u32| {
            made_at + REMEMBERED_BLOCKS >= end
                || made_at >= start && matches!(self.coins.store.output(outpoint), Ok(Some(_)))
        };
        self.has_forgotten()
            && match outpoint.txid == *GENESIS_TXID {
                true => self.coins.store.was_spent_in_snapshot(outpoint.vout) != Ok(false),
                false => !self.confirmed_height(&outpoint.txid).is_some_and(was_spent_lately),
            }
    }

    /// Takes the skipped blocks that a commit can have now.
    pub(super) fn begin_backfill(&mut self) -> Vec<HeaderId> {
        let is_here = |id: &HeaderId| self.tree[*id].has_body() && self.loss_of(*id).is_none();
        let ids: Vec<_> = self.next_skipped().take_while(is_here).collect();
        ids.iter().for_each(|id| self.tree.set_skipped(*id, false));
        self.backfill.saving = ids.len();
        ids
    }

    pub(super) fn finish_backfill(&mut self, is_saved: bool) {
        let count = std::mem::take(&mut self.backfill.saving);
        if !is_saved {
            let ids: Vec<_> = self.next_skipped().take(count).collect();
            ids.into_iter().for_each(|id| self.tree.set_skipped(id, true));
        } else if count > 0 {
            self.backfill.skipped.start += count as u32;
            self.backfill.idle_ticks = 0;
            if self.backfill.skipped.is_empty() {
                self.pruning.find_pruned_height(&self.tree, &self.active);
                self.choose_best();
            }
        }
    }

    fn next_skipped(&self) -> impl Iterator<Item = HeaderId> {
        self.backfill_heights().take(BLOCKS_AT_ONCE).map(|height| self.active[height as usize])
    }
}
