//! Blocks and reorganizations. The model fills every block, and the miner's node accepts it.

use std::time::Duration;

use ferro_chain::{BlockDraft, ChainView, Script, Tip, Tx};
use ferro_node::{BlockCall, Call};
use rand::Rng;

use super::history::History;
use super::setup::MINER;

impl History {
    /// Adds a block with the node's template, with nothing, or with what the node may not expect.
    pub fn mine(&mut self) {
        let wanted = self.block_contents();
        self.add_block(self.miner_tip(), wanted);
    }

    /// Adds a block with these transactions and their ancestors.
    pub fn mine_these(&mut self, txs: &[Tx]) {
        self.add_block(self.miner_tip(), self.catalog.unconfirmed_family(txs, &self.ledger));
    }

    pub fn mine_many(&mut self) {
        let count = self.rng.random_range(15..32);
        self.tell(|_| format!("  {count} empty blocks"));
        let story = self.story.take();
        for _ in 0..count {
            self.add_block(self.miner_tip(), Default::default());
        }
        self.story = story;
    }

    /// Undoes up to `max_depth` blocks, by `invalidateblock` or with a longer branch.
    pub fn reorganize(&mut self, max_depth: u32) {
        let height = self.miner_tip().height;
        let depth = self.rng.random_range(1..=max_depth).min(height);
        let chain = self.rig.node(MINER).chain();
        let hash_at = |height| chain.hash_at(height).expect("it is not above the tip");
        let old: Vec<_> = (height - depth + 1..=height).map(hash_at).collect();
        let Some(&first) = old.first() else { return };
        let height = height - depth;
        let mut parent =
            Tip { hash: hash_at(height), height, median_time: chain.median_time_at(height) };
        if !self.setup.is_relay && self.rng.random_bool(0.6) {
            self.tell(|_| format!("  the blocks above {height} are invalidated"));
            return self.order(BlockCall::Invalidate(first));
        }
        self.tell(|_| format!("  a longer branch leaves from block {height}"));
        for at in 0..=old.len() {
            let wanted = match old.get(at) {
                Some(hash) if self.rng.random_bool(0.3) => self.blocks.txs(hash).to_vec(),
                _ if self.rng.random_bool(0.5) => self.block_contents(),
                _ => Vec::new(),
            };
            let Some(block) = self.add_block(parent, wanted) else { return };
            parent = block;
        }
    }

    pub fn miner_tip(&self) -> Tip {
        self.rig.node(MINER).chain().tip()
    }

    fn block_contents(&mut self) -> Vec<Tx> {
        let is_running = self.rig.is_running(self.setup.subject());
        let wanted = match self.rng.random_range(0..10) {
            0..=2 if is_running => return self.template(self.setup.subject()),
            7 | 8 if self.setup.hears_reports => return self.template(MINER),
            0..=3 => self.saved_rung(),
            4 => self.saved_rung().map(|members| members[..1].to_vec()),
            5 if is_running => self.rival_package(),
            6 if is_running => self.maker().earlier_tx().map(|tx| vec![tx]),
            _ => None,
        };
        self.catalog.unconfirmed_family(&wanted.unwrap_or_default(), &self.miner_ledger)
    }

    pub fn template(&self, host: usize) -> Vec<Tx> {
        let node = self.rig.node(host);
        node.pool().template(node.chain().params().template_vbytes()).txs
    }

    /// Makes a block of what is valid in `wanted`. Returns it, unless a crash lost it.
    fn add_block(&mut self, parent: Tip, wanted: Vec<Tx>) -> Option<Tip> {
        self.miner_ledger.follow(&self.blocks, parent.hash, parent.height);
        let mut room_vbytes = self.rig.node(MINER).chain().params().template_vbytes();
        let mut txs = Vec::new();
        for tx in wanted {
            if u64::from(tx.vsize()) <= room_vbytes && self.miner_ledger.may_confirm(&tx, &txs) {
                room_vbytes -= u64::from(tx.vsize());
                txs.push(tx);
            }
        }
        let height = parent.height + 1;
        self.tell(|history| format!("  block {height} holds {}", history.catalog.names(&txs)));
        let draft = BlockDraft {
            parent,
            unix_ms: self.rig.clock().unix_ms,
            txs: txs.clone(),
            fee_sat: 0,
            payout: Script::faucet(),
            extra_nonce: self.rng.random(),
        };
        let block = draft.assemble(&self.key).expect("the block is well formed");
        self.blocks.insert(block.hash(), parent.hash, txs);
        self.order(BlockCall::Submit(block.encode()));
        let tree = self.rig.node(MINER).chain().tree();
        let entry = &tree[tree.find(&block.hash())?];
        assert!(!entry.is_invalid(), "the model made an invalid block");
        Some(Tip { hash: block.hash(), height, median_time: entry.median_time() })
    }

    /// No time passes, so the order overtakes any write that is under way.
    fn order(&mut self, call: BlockCall) {
        self.rig.call(MINER, Call::Block(call));
        if !self.setup.is_relay {
            self.observe();
        }
        self.run_for(Duration::ZERO);
    }
}
