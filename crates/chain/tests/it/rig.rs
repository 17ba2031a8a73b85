//! A chain with one builder, whose jobs run on the spot.

use std::sync::Arc;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{
    Block, BlockDraft, BlockError, BlockHash, BuilderKey, Chain, ChainEvent, ChainParams,
    ChainView, MemoryStore, Retention, Script, StandInVerifier, Tip, Tx,
};

const SECRET: [u8; 32] = [7; 32];

pub struct Rig {
    pub chain: Chain,
    pub store: Arc<MemoryStore>,
    pub key: BuilderKey,
    pub unix_s: u32,
    retention: Retention,
    drafts: u64,
}

impl Rig {
    pub fn new() -> Self {
        Self::keeping(Retention::default())
    }

    pub fn keeping(retention: Retention) -> Self {
        let store = Arc::new(MemoryStore::default());
        let chain = open(&store, retention);
        let key = BuilderKey::new(&SECRET, chain.params()).unwrap();
        Self { chain, store, key, unix_s: 1_800_000_000, retention, drafts: 0 }
    }

    /// Forgets all that is not in the store.
    pub fn restart(&mut self) {
        self.chain = open(&self.store, self.retention);
    }

    pub fn draft(&mut self, parent: BlockHash, txs: Vec<Tx>) -> BlockDraft {
        let entry = &self.chain.tree()[self.chain.tree().find(&parent).unwrap()];
        let parent = Tip { hash: parent, height: entry.height(), median_time: entry.median_time() };
        self.drafts += 1;
        let (unix_ms, extra_nonce) = (1_000 * u64::from(self.unix_s), self.drafts);
        BlockDraft { parent, unix_ms, txs, fee_sat: 0, payout: Script::faucet(), extra_nonce }
    }

    pub fn build(&mut self, parent: BlockHash, txs: Vec<Tx>) -> Arc<Block> {
        Arc::new(self.draft(parent, txs).assemble(&self.key).unwrap())
    }

    /// Adds a block, runs every job, and says whether the block was found invalid.
    pub fn offer(&mut self, block: &Arc<Block>) -> Result<(), BlockError> {
        self.chain.add_block(block.clone(), Default::default())?;
        self.settle().into_iter().try_for_each(|event| match event {
            ChainEvent::Invalid(_, error) => Err(error),
            _ => Ok(()),
        })
    }

    pub fn mine(&mut self, txs: Vec<Tx>) -> Result<Arc<Block>, BlockError> {
        let block = self.build(self.tip(), txs);
        self.offer(&block).map(|()| block)
    }

    pub fn mine_empty(&mut self, count: usize) -> Vec<Arc<Block>> {
        (0..count).map(|_| self.mine(Vec::new()).unwrap()).collect()
    }

    /// Adds `count` empty blocks after `parent` without running any job, and returns the last.
    pub fn branch(&mut self, parent: BlockHash, count: usize) -> BlockHash {
        (0..count).fold(parent, |parent, _| {
            let block = self.build(parent, Vec::new());
            self.chain.add_block(block.clone(), Default::default()).unwrap();
            block.hash()
        })
    }

    pub fn settle(&mut self) -> Vec<ChainEvent> {
        let mut events = Vec::new();
        while let Some(job) = self.chain.poll_job() {
            events.extend(self.chain.finish_and_move(job.run()));
        }
        events
    }

    pub fn tip(&self) -> BlockHash {
        self.chain.tip().hash
    }
}

fn open(store: &Arc<MemoryStore>, retention: Retention) -> Chain {
    let builders = [BuilderKey::public_key(&SECRET)].into();
    let params = ChainParams {
        builders,
        block_vbytes: 200_000,
        block_interval_s: 0,
        ..ChainParams::default()
    };
    Chain::open(params, store.clone(), Arc::new(StandInVerifier::new(0)), retention).unwrap()
}

pub fn spend(genesis_coin: u32) -> TxBuilder {
    TxBuilder::new([Utxo::genesis(genesis_coin)]).fee_sat(1_000)
}

pub fn child_of(parent: &Tx) -> TxBuilder {
    TxBuilder::new([Utxo::of(parent, 0)]).fee_sat(1_000)
}
