//! Finding a block's transactions among those that the node already has.

use std::sync::Arc;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{
    BlockHash, BlockReader, Checked, HeaderId, Outline, PAGE_TXS, PositionTable, Tx, prefetch,
};
use ferro_wire::blocks::ShortId;

/// Other blocks are searched, which may mean reading them, only while more than one transaction in
/// this many is missing.
const WORTH_A_SEARCH: usize = 100;

/// A job: hash every candidate for each of some blocks, and check each page that is then full.
///
/// Reading the pool costs far more than hashing it, so the blocks of a rush share one reading.
pub(super) struct Matching {
    pub(super) blocks: Vec<Sought>,
    /// Keys the tables of ids, which a peer chose.
    pub(super) hasher: KeyedHasher,
    pub(super) pooled: Vec<(Tx, Checked)>,
    pub(super) pool_tip: BlockHash,
}

/// One block whose transactions are looked for.
pub(super) struct Sought {
    pub(super) id: HeaderId,
    pub(super) outline: Arc<Outline>,
    pub(super) ids: Arc<[ShortId]>,
    /// Blocks of other branches, the likeliest first, with what is known of their transactions.
    pub(super) rivals: Vec<(BlockReader, Checked)>,
}

/// The same, while the job runs.
struct Search<'a> {
    sought: &'a Sought,
    hasher: &'a KeyedHasher,
    /// Finds positions by short id. Of equal ids only the first is kept.
    positions: PositionTable,
    found: Matches,
    missing: usize,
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
    pub(super) fn run(self) -> Vec<(HeaderId, Matches)> {
        let Self { blocks, hasher, pooled, pool_tip } = self;
        let mut searches =
            Vec::from_iter(blocks.iter().map(|it| Search::new(it, &hasher, pool_tip)));
        // Each batch is dropped while it is still in the cache.
        let (mut pooled, mut batch) = (pooled.into_iter(), Vec::with_capacity(prefetch::BATCH));
        while pooled.len() > 0 {
            batch.extend(pooled.by_ref().take(prefetch::BATCH));
            pooled.as_slice().iter().take(prefetch::BATCH).for_each(|(tx, _)| prefetch::ids(tx));
            searches.iter_mut().for_each(|search| search.place(&batch));
            batch.clear();
        }
        searches.into_iter().map(|search| (search.sought.id, search.finish())).collect()
    }

    /// How many transactions it reads or looks for.
    pub(super) fn tx_count(&self) -> usize {
        self.pooled.len() + self.blocks.iter().map(|block| block.ids.len()).sum::<usize>()
    }
}

impl<'a> Search<'a> {
    fn new(sought: &'a Sought, hasher: &'a KeyedHasher, pool_tip: BlockHash) -> Self {
        let ids = &sought.ids;
        let mut positions = PositionTable::with_capacity(ids.len());
        let hashes: Vec<u64> = ids.iter().map(|id| hasher.hash(id)).collect();
        for (position, id) in ids.iter().enumerate().skip(1) {
            hashes.get(position + prefetch::BATCH).inspect(|hash| positions.prefetch(**hash));
            positions.insert(hashes[position], position as u32, |at| ids[at as usize] == *id);
        }
        let found = Matches { pool_tip: Some(pool_tip), ..Matches::none(&sought.outline) };
        Self { sought, hasher, positions, missing: found.slots.len() - 1, found }
    }

    /// Puts each of a batch in the empty slot that has its short id, if there is one.
    ///
    /// That is three cache misses in a row, so the batch is taken through them one at a time.
    fn place(&mut self, batch: &[(Tx, Checked)]) {
        let Self { sought: Sought { outline, ids, .. }, hasher, positions, found, missing } = self;
        let (block, mut names) = (outline.hash(), [(ShortId::default(), 0); prefetch::BATCH]);
        for ((tx, _), name) in batch.iter().zip(&mut names) {
            let id = ShortId::new(&block, tx);
            *name = (id, hasher.hash(&id));
            positions.prefetch(name.1);
        }
        let names = &names[..batch.len()];
        for likely in names.iter().filter_map(|(_, hash)| positions.find(*hash, |_| true)) {
            prefetch::start_of(&ids[likely as usize]);
            prefetch::start_of(&found.slots[likely as usize]);
            prefetch::start_of(&found.checked[likely as usize]);
        }
        for ((id, hash), (tx, checked)) in names.iter().zip(batch) {
            let position = positions.find(*hash, |at| ids[at as usize] == *id);
            if let Some(at) = position.map(|at| at as usize)
                && found.slots[at].is_none()
            {
                (found.slots[at], found.checked[at]) = (Some(tx.clone()), *checked);
                *missing -= 1;
            }
        }
    }

    /// Looks in the rivals for what the pool lacked, and checks the pages.
    fn finish(mut self) -> Matches {
        let Sought { outline, rivals, .. } = self.sought;
        for (rival, checked) in rivals {
            for start in (0..rival.tx_count()).step_by(PAGE_TXS as usize) {
                if self.missing * WORTH_A_SEARCH < self.found.slots.len() {
                    break;
                }
                // What cannot be read is downloaded instead.
                let txs = rival.transactions(start..start + PAGE_TXS).unwrap_or_default();
                let txs = Vec::from_iter(txs.into_iter().map(|tx| (tx, *checked)));
                txs.chunks(prefetch::BATCH).for_each(|batch| self.place(batch));
            }
        }
        for page in 0..outline.page_count() {
            let is_full = self.found.page(outline, page).iter().all(Option::is_some);
            if is_full && !self.found.is_page(outline, page) {
                self.found.clear_page(outline, page);
            }
        }
        self.found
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
        let blocks = vec![Sought { id: HeaderId::GENESIS, outline, ids, rivals: Vec::new() }];
        let (_, found) = Matching { blocks, hasher, pooled, pool_tip }.run().remove(0);
        for position in 1..=1_000 {
            let is_kept = !(256..512).contains(&position);
            assert_eq!(found.slots[position].as_ref(), is_kept.then(|| &block.txs()[position]));
            assert_eq!(found.checked[position] == Checked::Witnesses, is_kept);
        }
    }
}
