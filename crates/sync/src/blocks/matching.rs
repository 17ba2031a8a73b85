//! Finding a block's transactions among those that the node already has.

use std::sync::Arc;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{
    BlockHash, BlockReader, Checked, Outline, PAGE_TXS, PositionTable, Tx, prefetch,
};
use ferro_wire::blocks::ShortId;

/// Other blocks are searched, which may mean reading them, only while more than one transaction in
/// this many is missing.
const WORTH_A_SEARCH: usize = 100;

/// A job: hash every candidate, and check each page that is then full.
pub(super) struct Matching {
    pub(super) outline: Arc<Outline>,
    pub(super) ids: Arc<[ShortId]>,
    /// Keys the table of ids, which a peer chose.
    pub(super) hasher: KeyedHasher,
    pub(super) pooled: Vec<(Tx, Checked)>,
    pub(super) pool_tip: BlockHash,
    /// Blocks of other branches, the likeliest first, with what is known of their transactions.
    pub(super) rivals: Vec<(BlockReader, Checked)>,
}

/// The body as far as it was found. Every page that is full has been checked.
pub(super) struct Matches {
    pub(super) slots: Vec<Option<Tx>>,
    /// By position, what the pool has checked, and on which tip.
    pub(super) checked: Vec<Checked>,
    pub(super) pool_tip: Option<BlockHash>,
}

impl Matches {
    /// Nothing but the coinbase.
    pub(super) fn none(outline: &Outline) -> Self {
        let mut slots = vec![None; outline.tx_count() as usize];
        slots[0] = Some(outline.coinbase().clone());
        Self { checked: vec![Checked::Nothing; slots.len()], pool_tip: None, slots }
    }

    /// Forgets a page that failed its check.
    pub(super) fn clear_page(&mut self, outline: &Outline, page: u32) {
        for position in outline.page_range(page).filter(|position| *position > 0) {
            self.slots[position as usize] = None;
            self.checked[position as usize] = Checked::Nothing;
        }
    }

    /// Whether a page is all here, and right.
    pub(super) fn is_page(&self, outline: &Outline, page: u32) -> bool {
        let slots = self.page(outline, page);
        outline.is_page(
            page,
            prefetch::ahead(slots, |slot| slot.iter().for_each(prefetch::ids)).flatten(),
        )
    }

    pub(super) fn page(&self, outline: &Outline, page: u32) -> &[Option<Tx>] {
        let range = outline.page_range(page);
        &self.slots[range.start as usize..range.end as usize]
    }
}

impl Matching {
    pub(super) fn run(mut self) -> Matches {
        let positions = self.index();
        let mut found = Matches { pool_tip: Some(self.pool_tip), ..Matches::none(&self.outline) };
        let pooled = std::mem::take(&mut self.pooled);
        let mut missing = found.slots.len() - 1 - self.place(&positions, &mut found, pooled);
        for (rival, checked) in &self.rivals {
            for start in (0..rival.tx_count()).step_by(PAGE_TXS as usize) {
                if missing * WORTH_A_SEARCH < found.slots.len() {
                    break;
                }
                // What cannot be read is downloaded instead.
                let txs = rival.transactions(start..start + PAGE_TXS).unwrap_or_default();
                let txs = txs.into_iter().map(|tx| (tx, *checked)).collect();
                missing -= self.place(&positions, &mut found, txs);
            }
        }
        for page in 0..self.outline.page_count() {
            let is_full = found.page(&self.outline, page).iter().all(Option::is_some);
            if is_full && !found.is_page(&self.outline, page) {
                found.clear_page(&self.outline, page);
            }
        }
        found
    }

    /// Finds positions by short id. Of equal ids only the first is kept.
    fn index(&self) -> PositionTable {
        let mut positions = PositionTable::with_capacity(self.ids.len());
        let hashes: Vec<u64> = self.ids.iter().map(|id| self.hasher.hash(id)).collect();
        for (position, id) in self.ids.iter().enumerate().skip(1) {
            hashes.get(position + prefetch::BATCH).inspect(|hash| positions.prefetch(**hash));
            positions.insert(hashes[position], position as u32, |at| self.ids[at as usize] == *id);
        }
        positions
    }

    /// Moves each of `txs` to the empty slot that has its short id, and counts those that had one.
    ///
    /// That is three cache misses in a row, so a batch is taken through them one at a time.
    fn place(
        &self,
        positions: &PositionTable,
        found: &mut Matches,
        txs: Vec<(Tx, Checked)>,
    ) -> usize {
        let (block, mut txs, mut placed) = (self.outline.hash(), txs.into_iter(), 0);
        let mut batch = Vec::with_capacity(prefetch::BATCH);
        while txs.len() > 0 {
            for at in 0..prefetch::BATCH.min(txs.len()) {
                txs.as_slice().get(at + prefetch::BATCH).inspect(|(tx, _)| prefetch::ids(tx));
                let id = ShortId::new(&block, &txs.as_slice()[at].0);
                let hash = self.hasher.hash(&id);
                positions.prefetch(hash);
                batch.push((id, hash));
            }
            for likely in batch.iter().filter_map(|(_, hash)| positions.find(*hash, |_| true)) {
                prefetch::start_of(&self.ids[likely as usize]);
                prefetch::start_of(&found.slots[likely as usize]);
                prefetch::start_of(&found.checked[likely as usize]);
            }
            for ((id, hash), (tx, checked)) in batch.drain(..).zip(&mut txs) {
                let position = positions.find(hash, |at| self.ids[at as usize] == id);
                if let Some(at) = position.map(|at| at as usize)
                    && found.slots[at].is_none()
                {
                    (found.slots[at], found.checked[at]) = (Some(tx), checked);
                    placed += 1;
                }
            }
        }
        placed
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{BlockDraft, BuilderKey, ChainParams, ChainView, MemoryView, Script};

    use super::*;

    /// Grinding 48 bits is too slow for a test, so the list is bent to fit the impostor instead.
    #[test]
    fn a_collision_costs_one_page() {
        let params = ChainParams {
            builders: [BuilderKey::public_key(&[1; 32])].into(),
            ..ChainParams::default()
        };
        let pooled: Vec<Tx> =
            (0..1_001).map(|coin| TxBuilder::new([Utxo::genesis(coin)]).build()).collect();
        let (parent, txs) = (MemoryView::new().tip(), pooled[..1_000].to_vec());
        let draft = BlockDraft {
            parent,
            unix_ms: 0,
            txs,
            fee_sat: 0,
            payout: Script::faucet(),
            extra_nonce: 0,
        };
        let block = draft.assemble(&BuilderKey::new(&[1; 32], &params).unwrap()).unwrap();
        let mut ids: Vec<_> =
            block.txs().iter().map(|tx| ShortId::new(&block.hash(), tx)).collect();
        ids[300] = ShortId::new(&block.hash(), &pooled[1_000]);

        let (outline, hasher) = (block.outline().clone(), KeyedHasher::new(0));
        let pooled = pooled.into_iter().map(|tx| (tx, Checked::Witnesses)).collect();
        let (ids, pool_tip) = (ids.into(), parent.hash);
        let found = Matching { outline, ids, hasher, pooled, pool_tip, rivals: Vec::new() }.run();
        for position in 1..=1_000 {
            let is_kept = !(256..512).contains(&position);
            assert_eq!(found.slots[position].as_ref(), is_kept.then(|| &block.txs()[position]));
            assert_eq!(found.checked[position] == Checked::Witnesses, is_kept);
        }
    }
}
