//! A random chain, with forks that share transactions.

use std::sync::Arc;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{
    Block, BlockDraft, BlockPrices, BlockReader, BuilderKey, ChainParams, ChainStore, ChainView,
    Commit, HeaderRecord, MemoryStore, MemoryView, OutPoint, Script, Step, StoreError, StoredChain,
    Tx, UndoneBlock, genesis_outpoint,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Blocks this deep are pruned, and so are never disconnected.
const KEEP_BLOCKS: usize = 6;

/// Makes commits, and remembers everything that was in them.
pub struct History {
    /// Whether each header names its parent. Those in the files of the first format do not.
    pub is_linked: bool,
    seed: u64,
    rng: SmallRng,
    key: BuilderKey,
    coins: MemoryView,
    active: Vec<Arc<Block>>,
    pruned: usize,
    /// Every block and every commit so far.
    blocks: Vec<Arc<Block>>,
    commits: Vec<Commit>,
}

impl History {
    pub fn new(seed: u64) -> Self {
        let builders = [BuilderKey::public_key(&[1; 32])].into();
        let params = ChainParams {
            builders,
            block_vbytes: 1 << 30,
            block_interval_s: 0,
            ..ChainParams::default()
        };
        Self {
            is_linked: true,
            seed,
            rng: SmallRng::seed_from_u64(seed),
            key: BuilderKey::new(&[1; 32], &params).unwrap(),
            coins: MemoryView::new(),
            active: Vec::new(),
            pruned: 0,
            blocks: Vec::new(),
            commits: Vec::new(),
        }
    }

    /// Some steps in either direction, ending with a new block.
    pub fn next_commit(&mut self) -> Commit {
        let tip = self.coins.tip().hash;
        let mut commit = Commit {
            backfilled: vec![],
            headers: vec![],
            blocks: vec![],
            steps: vec![],
            pruned: vec![],
            tip,
        };
        let mut returned = Vec::new();
        for left in (0..self.rng.random_range(1..5)).rev() {
            if left > 0 && self.active.len() > self.pruned && self.rng.random_bool(0.5) {
                let (height, block) = (self.active.len() as u32, self.active.pop().unwrap());
                self.coins.disconnect();
                returned.splice(..0, block.txs()[1..].iter().cloned());
                let block = UndoneBlock::new(BlockReader::of(block)).unwrap();
                commit.steps.push(Step::Disconnect(height, Arc::new(block)));
            } else {
                self.connect(&returned, &mut commit);
            }
        }
        while self.pruned + KEEP_BLOCKS < self.active.len() {
            commit.pruned.push(self.active[self.pruned].hash());
            self.pruned += 1;
        }
        self.commits.push(commit.clone());
        commit
    }

    /// One new block, of `txs`.
    pub fn commit_of(&mut self, txs: Vec<Tx>) -> Commit {
        let (tip, (headers, blocks, steps, pruned)) = (self.coins.tip().hash, Default::default());
        let mut commit = Commit { backfilled: vec![], headers, blocks, steps, pruned, tip };
        self.add_block(txs, &mut commit);
        self.commits.push(commit.clone());
        commit
    }

    pub fn unpruned_blocks(&self) -> usize {
        self.blocks.len() - self.pruned
    }

    /// How many commits lead to `stored`, and a model that has had them.
    pub fn model_of(&self, stored: &StoredChain) -> (usize, MemoryStore) {
        let commits = stored.tip.map_or(0, |tip| {
            1 + self.commits.iter().position(|commit| commit.tip == tip).expect("a past tip")
        });
        let model = MemoryStore::default();
        self.commits[..commits].iter().for_each(|commit| model.commit(commit).unwrap());
        if commits == 0 && stored.former_height > 0 {
            model.commit(&self.salvage_of(stored)).unwrap();
        }
        (commits, model)
    }

    /// The headers and blocks that a store says it has kept without its coins. Each is as it was committed.
    fn salvage_of(&self, stored: &StoredChain) -> Commit {
        let (headers, (mut blocks, steps, pruned)) =
            (stored.headers.clone(), <(Vec<_>, _, _)>::default());
        for kept in &headers {
            let mut committed = self.commits.iter().flat_map(|commit| &commit.headers);
            let record =
                committed.find(|record| record.header == kept.header).expect("a past header");
            let (tx_count, size_bytes) =
                if kept.tx_count > 0 { (record.tx_count, record.size_bytes) } else { (0, 0) };
            assert_eq!(
                *kept,
                HeaderRecord { tx_count, size_bytes, prices: None, ..record.clone() }
            );
            let block = self.blocks.iter().find(|block| *block.header() == kept.header);
            blocks.extend(block.filter(|_| tx_count > 0).cloned());
        }
        Commit { backfilled: vec![], headers, blocks, steps, pruned, tip: Block::genesis().hash() }
    }

    pub fn commits(&self) -> &[Commit] {
        &self.commits
    }

    /// Asks both stores everything. Panics at a wrong answer, and returns the first error.
    pub fn compare(&self, store: &impl ChainStore, model: &MemoryStore) -> Result<(), StoreError> {
        let (loaded, expected) = (store.load()?, model.load()?);
        let tip = expected.tip.filter(|tip| *tip != Block::genesis().hash());
        assert_eq!((loaded.tip, loaded.headers), (tip, expected.headers));
        for block in &self.blocks {
            let (hash, count) = (block.hash(), block.txs().len() as u32);
            let Ok(expected) = model.open_body(&hash) else {
                // A salvage leaves the files of damaged blocks too.
                let read = store.open_body(&hash).and_then(|body| body.transactions(0..count));
                match read {
                    Err(error) if error == StoreError::MissingBlock(hash) => {}
                    Err(StoreError::BadBlock(..)) if loaded.former_height > 0 => {}
                    Ok(txs) if loaded.former_height > 0 => {
                        assert!(txs.iter().map(whole).eq(block.txs().iter().map(whole)));
                    }
                    read => panic!("{hash} should be missing: {read:?}"),
                }
                continue;
            };
            let body = store.open_body(&hash)?;
            assert_eq!(body.outline()?, *block.outline());
            for indexes in [0..count, count / 2..count * 3 / 4, count - 1..count] {
                let txs = body.transactions(indexes.clone())?;
                let expected = expected.transactions(indexes)?;
                assert!(txs.iter().map(whole).eq(expected.iter().map(whole)), "seed {}", self.seed);
            }
        }
        self.compare_coins(store, model)
    }

    /// The same, but gives `store` again each block that it says is lost, as a node would. Returns how many.
    pub fn mend_and_compare(
        &self,
        store: &impl ChainStore,
        model: &MemoryStore,
    ) -> Result<usize, StoreError> {
        let mut mended = Vec::new();
        loop {
            let hash = match self.compare(store, model) {
                Err(StoreError::BadBlock(hash, _) | StoreError::MissingBlock(hash)) => hash,
                outcome => return outcome.map(|()| mended.len()),
            };
            assert!(!mended.contains(&hash), "{hash} is still lost");
            mended.push(hash);
            let blocks = self.blocks.iter().filter(|block| block.hash() == hash).cloned().collect();
            let (tip, (headers, steps, pruned)) = (model.load()?.tip.unwrap(), Default::default());
            store.commit(&Commit { backfilled: vec![], headers, blocks, steps, pruned, tip })?;
        }
    }

    pub fn compare_coins(
        &self,
        store: &impl ChainStore,
        model: &MemoryStore,
    ) -> Result<(), StoreError> {
        for tx in self.blocks.iter().flat_map(|block| block.txs()) {
            let txid = tx.txid();
            assert_eq!(store.locate(&txid)?, model.locate(&txid)?, "seed {}", self.seed);
            let vouts = (0..=tx.output_count() as u32).chain([u32::MAX]);
            for outpoint in vouts.map(|vout| OutPoint::new(txid, vout)).chain(tx.outpoints()) {
                assert_eq!(
                    store.output(&outpoint)?,
                    model.output(&outpoint)?,
                    "seed {}",
                    self.seed
                );
            }
        }
        Ok(())
    }

    fn connect(&mut self, returned: &[Tx], commit: &mut Commit) {
        let mut txs = Vec::new();
        for tx in returned {
            if self.rng.random_bool(0.7)
                && tx.outpoints().all(|outpoint| self.is_unspent(&outpoint, &txs))
            {
                txs.push(tx.clone());
            }
        }
        for _ in 0..self.rng.random_range(0..24) {
            let tx = self.new_tx(&txs);
            txs.extend(tx);
        }
        self.add_block(txs, commit);
    }

    fn add_block(&mut self, txs: Vec<Tx>, commit: &mut Commit) {
        let (mut parent, extra_nonce) = (self.coins.tip(), self.blocks.len() as u64);
        if let Some(last) = self.active.last().filter(|_| self.is_linked) {
            parent.hash = last.hash();
        }
        let draft = BlockDraft {
            parent,
            unix_ms: 0,
            txs,
            fee_sat: 0,
            payout: Script::faucet(),
            extra_nonce,
        };
        let block = Arc::new(draft.assemble(&self.key).unwrap());
        let (height, tx_count) = (parent.height + 1, block.txs().len() as u32);
        let header = block.header().clone();
        commit.headers.push(HeaderRecord {
            prices: BlockPrices::decode(&[self.rng.random_range(0..3); BlockPrices::LEN]),
            size_bytes: block.size().try_into().unwrap(),
            header,
            height,
            tx_count,
            is_pruned: false,
            is_invalid: false,
            is_skipped: false,
        });
        commit.steps.push(Step::Connect(height, block.clone()));
        commit.blocks.push(block.clone());
        commit.tip = block.hash();
        self.coins.connect(block.txs());
        self.active.push(block.clone());
        self.blocks.push(block);
    }

    /// Spends a genesis coin, and if it can, an output of this block or an earlier one.
    fn new_tx(&mut self, txs: &[Tx]) -> Option<Tx> {
        let index = self.rng.random_range(0..3_000);
        let index = if self.rng.random_bool(0.2) { u32::MAX - index } else { index };
        let mut inputs = vec![Utxo::genesis(index)];
        let source = self.active.get(self.rng.random_range(0..=self.active.len() * 3 / 2));
        let source = source.map_or(txs, |block| block.txs());
        if let Some(parent) = source.get(self.rng.random_range(0..=source.len())) {
            let utxo = Utxo::of(parent, self.rng.random_range(0..parent.output_count() as u32));
            inputs.extend(self.is_unspent(&utxo.outpoint, txs).then_some(utxo));
        }
        let outputs = [1, 1, 2, 2, 3, 15, 16, 35][self.rng.random_range(0..8)];
        let builder = TxBuilder::new(inputs).outputs(outputs).pad(self.rng.random_range(0..3) * 40);
        let builder = builder.pay(0, Script::new(&vec![0x51; self.rng.random_range(0..60)]));
        self.is_unspent(&genesis_outpoint(index), txs).then(|| builder.build())
    }

    /// Whether `outpoint` can be spent after `txs` in the next block.
    fn is_unspent(&self, outpoint: &OutPoint, txs: &[Tx]) -> bool {
        let is_made = |tx: &Tx| tx.txid() == outpoint.txid && tx.coin(outpoint.vout, 0).is_some();
        (self.coins.coin(outpoint).is_some() || txs.iter().any(is_made))
            && !txs.iter().flat_map(Tx::outpoints).any(|spent| spent == *outpoint)
    }
}

/// Equal ids prove nothing of a transaction whose ids were stored.
fn whole(tx: &Tx) -> ([[u8; 32]; 2], &[u8]) {
    (tx.ids(), tx.bytes())
}
