//! Filling the next block (rule 7).
//!
//! Each rule of a block has its counterpart. Admission and changes of tip keep those of single
//! transactions, witnesses included, and allow no double spend. The order, the size and the count are
//! kept here, and [`coinbase_value_sat`](ferro_chain::coinbase_value_sat) bounds the coinbase.
//!
//! Choosing a block's chunks takes a few milliseconds. Cloning a reference to each of its
//! transactions takes several times that, because they lie all over the heap. So a
//! [`TemplateDraft`] collects those references in slices beforehand. The chunks are still chosen at
//! one moment, as if there were no draft.

use std::collections::{BTreeMap, VecDeque};

use ferro_chain::{MAX_BLOCK_TXS, Tx, prefetch};
use ferro_linearize::TxSet;

use crate::Pool;
use crate::graph::{ChunkKey, Cluster, TxSlot};
use crate::lookup::BATCH_TXS;

/// What one slice of a draft collects: about 8,000 transactions, in a millisecond or two.
const SLICE_VBYTES: u64 = 1_500_000;

/// Transactions for the next block, parents first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Template {
    /// The transactions.
    pub txs: Vec<Tx>,
    /// The fee of each.
    pub fees_sat: Vec<u64>,
    /// Their total fee.
    pub fee_sat: u64,
    /// Their total size.
    pub vbytes: u64,
}

/// References to the transactions that a template is likely to hold.
#[derive(Default)]
pub struct TemplateDraft {
    /// Best first, each with the version that its first member's stripe had. While that is the same,
    /// so is the chunk.
    chunks: VecDeque<(ChunkKey, u32)>,
    /// The members of those chunks, with their fees.
    members: VecDeque<(Tx, u64)>,
    /// The size of all that was collected.
    vbytes: u64,
}

impl Pool {
    /// Takes chunks best first, skipping those that do not fit or that depend on one that did not.
    pub fn template(&self, max_vbytes: u64) -> Template {
        self.fill(max_vbytes, &mut TemplateDraft::default())
    }

    /// Does one slice of `draft`. The last slice returns the [`template`](Self::template) of that moment.
    pub fn advance_template(&self, draft: &mut TemplateDraft, max_vbytes: u64) -> Option<Template> {
        let index = self.graph.index();
        let end_vbytes = draft.vbytes + SLICE_VBYTES;
        if end_vbytes >= max_vbytes.min(index.vbytes()) {
            return Some(self.fill(max_vbytes, draft));
        }
        if draft.vbytes == 0 {
            // Enough for transactions of ordinary size, so that no slice copies what is collected.
            let txs = self.len().min((max_vbytes / 160) as usize);
            draft.chunks.reserve(txs);
            draft.members.reserve(txs);
        }
        let first = draft.chunks.len();
        for key in index.iter_after(draft.chunks.back().map(|&(key, _)| key)) {
            draft.chunks.push_back((key, self.graph.version_of(key.slot)));
            draft.vbytes += key.vbytes();
            if draft.vbytes >= end_vbytes {
                break;
            }
        }
        draft.vbytes = draft.vbytes.max(end_vbytes);
        let keys: Vec<_> = draft.chunks.range(first..).map(|&(key, _)| key).collect();
        for batch in keys.chunks(BATCH_TXS) {
            batch.iter().for_each(|key| self.graph.prefetch(key.slot));
            batch.iter().for_each(|key| self.graph.prefetch_cluster(key.slot));
            let slots: Vec<_> =
                batch.iter().flat_map(|key| self.graph.chunk_members(*key)).collect();
            draft.members.extend(self.shares(&slots));
        }
        None
    }

    /// Chooses the chunks, and takes from `draft` those that have not changed.
    fn fill(&self, max_vbytes: u64, draft: &mut TemplateDraft) -> Template {
        let mut txs = Vec::with_capacity(draft.members.len() * 9 / 8);
        let mut fees_sat = Vec::with_capacity(txs.capacity());
        // The members that the draft lacks, and their places.
        let (mut slots, mut places) = (Vec::new(), Vec::new());
        let vbytes = self.choose_chunks(max_vbytes, |key| {
            let count = key.positions().len();
            if draft.skip_to(key, self.graph.version_of(key.slot)) {
                for (tx, fee_sat) in (0..count).filter_map(|_| draft.members.pop_front()) {
                    txs.push(Some(tx));
                    fees_sat.push(fee_sat);
                }
            } else {
                slots.extend(self.graph.chunk_members(key));
                places.extend(txs.len()..txs.len() + count);
                txs.resize(txs.len() + count, None);
                fees_sat.resize(txs.len(), 0);
            }
        });
        for (at, (tx, fee_sat)) in places.into_iter().zip(self.shares(&slots)) {
            (txs[at], fees_sat[at]) = (Some(tx), fee_sat);
        }
        let txs = txs.into_iter().map(|tx| tx.expect("every place is filled")).collect();
        Template { txs, fee_sat: fees_sat.iter().sum(), fees_sat, vbytes }
    }

    /// Shows `take` the chunks of a template, and returns their size.
    fn choose_chunks(&self, max_vbytes: u64, mut take: impl FnMut(ChunkKey)) -> u64 {
        let index = self.graph.index();
        let minimum = self.limits.min_relay_feerate();
        let mut room_vbytes = max_vbytes;
        // The coinbase is one of a block's transactions.
        let mut room_txs = MAX_BLOCK_TXS as usize - 1;
        let mut skips = Skips::default();
        for key in index.iter_after(None) {
            if room_vbytes < index.least_vbytes() || key.feerate().cmp_rate(minimum).is_lt() {
                break;
            }
            if key.vbytes() > room_vbytes || key.positions().len() > room_txs {
                skips.first.get_or_insert(key);
            } else if skips.first.is_none() || skips.may_take(&self.graph.cluster(key.slot), key) {
                room_vbytes -= key.vbytes();
                room_txs -= key.positions().len();
                take(key);
            }
        }
        max_vbytes - room_vbytes
    }

    /// Asking for a batch lets the processor wait for many cache misses at once.
    fn shares(&self, slots: &[TxSlot]) -> impl Iterator<Item = (Tx, u64)> {
        let touch = |batch: &&[TxSlot]| {
            batch.iter().for_each(|&slot| self.graph.prefetch(slot));
            batch.iter().for_each(|&slot| prefetch::ids(self.tx_at(slot)));
        };
        let touched = slots.chunks(BATCH_TXS).inspect(touch).flatten();
        touched.map(|&slot| (self.tx_at(slot).clone(), self.fee_at(slot)))
    }
}

impl TemplateDraft {
    /// Discards the chunks ahead of `key`. Returns whether the next members are those of `key`, as
    /// they are at this `version`.
    fn skip_to(&mut self, key: ChunkKey, version: u32) -> bool {
        while let Some(&(held, held_version)) = self.chunks.front().filter(|(held, _)| *held <= key)
        {
            self.chunks.pop_front();
            if held.slot == key.slot && held_version == version && held == key {
                return true;
            }
            self.members.drain(..held.positions().len());
        }
        false
    }
}

/// What a template has passed over. It records what was taken since, which is far less.
#[derive(Default)]
pub(crate) struct Skips {
    /// Everything ahead of this chunk was taken.
    first: Option<ChunkKey>,
    /// The members taken after that, by cluster.
    taken_later: BTreeMap<u64, TxSet>,
}

impl Skips {
    pub(crate) fn after(first: ChunkKey) -> Self {
        Self { first: Some(first), ..Self::default() }
    }

    /// Whether the ancestors of this chunk are all in the template. If so, it now counts as taken.
    pub(crate) fn may_take(&mut self, cluster: &Cluster, key: ChunkKey) -> bool {
        let chunk = cluster.chunk_at(key.positions().start);
        let later = self.taken_later.entry(cluster.arrival).or_default();
        let taken = (cluster.chunks())
            .take_while(|&early| Some(cluster.key_of(early)) < self.first)
            .fold(*later | chunk, |all, early| all | early);
        let is_ready = chunk.iter().all(|at| cluster.members[at].ancestors.is_subset(taken));
        if is_ready {
            *later |= chunk;
        }
        is_ready
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{AcceptAllVerifier, MemoryView};

    use super::*;
    use crate::{Limits, Options};

    #[test]
    fn a_draft_gives_the_template_of_its_last_slice() {
        let mut pool = Pool::new(Limits::default(), Arc::new(AcceptAllVerifier), 1);
        let mut chain = MemoryView::new();
        let spend = |coin, fee_sat| {
            [TxBuilder::new([Utxo::genesis(coin)]).outputs(300).fee_sat(fee_sat).build()]
        };
        for coin in 0..800 {
            let package = spend(coin, 20_000 + u64::from(coin));
            pool.submit(&package, &chain, Options::default()).unwrap();
        }
        let (mut draft, mut slices) = (TemplateDraft::default(), 0);
        let template = loop {
            if let Some(template) = pool.advance_template(&mut draft, 6_000_000) {
                break template;
            }
            // The best is confirmed, and its slot is used again. Another is replaced.
            let block = pool.template(10_000).txs;
            chain.connect(&block);
            pool.apply_tip_change(&[], &[&block], &chain, 0);
            for coin in [1_000 + slices, 700 + slices] {
                pool.submit(&spend(coin, 40_000), &chain, Options::default()).unwrap();
            }
            slices += 1;
        };
        assert!(slices > 1);
        assert_eq!(template, pool.template(6_000_000));
    }
}
