//! Finding a block's transactions among those that the node already has.

use std::sync::Arc;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{BlockReader, Outline, PAGE_TXS, Tx, prefetch};
use hashbrown::HashTable;

use super::short_id::ShortId;

/// Other blocks are searched, which may mean reading them, only while more than one transaction in
/// this many is missing.
const WORTH_A_SEARCH: usize = 100;

/// A job: hash every candidate, and check each page that is then full.
pub(super) struct Matching {
    pub(super) outline: Arc<Outline>,
    pub(super) ids: Arc<[ShortId]>,
    /// Keys the table of ids, which a peer chose.
    pub(super) hasher: KeyedHasher,
    pub(super) pooled: Vec<Tx>,
    /// Blocks of other branches, the likeliest first.
    pub(super) rivals: Vec<BlockReader>,
}

/// The body as far as it was found. Every page that is full has been checked.
pub(super) struct Matches {
    pub(super) slots: Vec<Option<Tx>>,
    /// By position: whether it came from the pool, which has checked its witnesses.
    pub(super) verified: Vec<bool>,
}

impl Matches {
    /// Nothing but the coinbase.
    pub(super) fn none(outline: &Outline) -> Self {
        let mut slots = vec![None; outline.tx_count() as usize];
        slots[0] = Some(outline.coinbase().clone());
        Self { verified: vec![false; slots.len()], slots }
    }

    /// Forgets a page that failed its check.
    pub(super) fn clear_page(&mut self, outline: &Outline, page: u32) {
        for position in outline.page_range(page).filter(|position| *position > 0) {
            self.slots[position as usize] = None;
            self.verified[position as usize] = false;
        }
    }

    pub(super) fn page(&self, outline: &Outline, page: u32) -> &[Option<Tx>] {
        let range = outline.page_range(page);
        &self.slots[range.start as usize..range.end as usize]
    }
}

impl Matching {
    pub(super) fn run(self) -> Matches {
        let positions = self.index();
        let mut found = Matches::none(&self.outline);
        let mut missing = found.slots.len() - 1;
        for tx in prefetch::with_ids(&self.pooled) {
            if let Some(position) = self.place(&positions, &mut found, tx) {
                found.verified[position] = true;
                missing -= 1;
            }
        }
        for rival in &self.rivals {
            for start in (0..rival.tx_count()).step_by(PAGE_TXS as usize) {
                if missing * WORTH_A_SEARCH < found.slots.len() {
                    break;
                }
                // What cannot be read is downloaded instead.
                for tx in &rival.transactions(start..start + PAGE_TXS).unwrap_or_default() {
                    missing -= usize::from(self.place(&positions, &mut found, tx).is_some());
                }
            }
        }
        for page in 0..self.outline.page_count() {
            let slots = found.page(&self.outline, page);
            let is_full = slots.iter().all(Option::is_some);
            if is_full && !self.outline.is_page(page, slots.iter().flatten()) {
                found.clear_page(&self.outline, page);
            }
        }
        found
    }

    /// Finds positions by short id. Of equal ids only the first is kept.
    fn index(&self) -> HashTable<u32> {
        let mut positions = HashTable::with_capacity(self.ids.len());
        let rehash = |position: &u32| self.hasher.hash(&self.ids[*position as usize]);
        for (position, id) in (0..).zip(self.ids.iter()).skip(1) {
            let is_same = |other: &u32| self.ids[*other as usize] == *id;
            positions.entry(self.hasher.hash(id), is_same, rehash).or_insert(position);
        }
        positions
    }

    /// Puts `tx` in the empty slot that has its short id, if there is one.
    fn place(&self, positions: &HashTable<u32>, found: &mut Matches, tx: &Tx) -> Option<usize> {
        let id = ShortId::new(&self.outline.hash(), tx);
        let is_same = |position: &u32| self.ids[*position as usize] == id;
        let position = *positions.find(self.hasher.hash(&id), is_same)? as usize;
        let slot = &mut found.slots[position];
        slot.is_none().then(|| *slot = Some(tx.clone()))?;
        Some(position)
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{BuilderKey, ChainParams, ChainView, Draft, MemoryView, Script};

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
        let draft =
            Draft { parent, unix_s: 0, txs, fee_sat: 0, payout: Script::faucet(), extra_nonce: 0 };
        let block = draft.assemble(&BuilderKey::new(&[1; 32], &params).unwrap()).unwrap();
        let mut ids: Vec<_> =
            block.txs().iter().map(|tx| ShortId::new(&block.hash(), tx)).collect();
        ids[300] = ShortId::new(&block.hash(), &pooled[1_000]);

        let (outline, hasher) = (block.outline().clone(), KeyedHasher::new(0));
        let found = Matching { outline, ids: ids.into(), hasher, pooled, rivals: Vec::new() }.run();
        for position in 1..=1_000 {
            let is_kept = !(256..512).contains(&position);
            assert_eq!(found.slots[position].as_ref(), is_kept.then(|| &block.txs()[position]));
            assert_eq!(found.verified[position], is_kept);
        }
    }
}
