//! Blocks of uneven transactions.

use std::sync::Arc;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{
    Block, BlockDraft, BuilderKey, ChainParams, ChainView, MemoryView, OutPoint, Script, Tip,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const WALLETS: usize = 1_000;

/// What transactions spend, apart from the 30% that have a parent in the same block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// Four in five spend a wallet's next genesis coin, and the rest a confirmed output.
    Fresh,
    /// All spend confirmed outputs of any age, as on a chain that has run for a while.
    Mature,
    /// All spend genesis coins from all over the range: the worst case for a bitmap.
    Scattered,
}

pub struct Traffic {
    rng: SmallRng,
    mix: Mix,
    key: BuilderKey,
    tip: Tip,
    /// How many genesis coins each wallet has spent.
    used: [u32; WALLETS],
    confirmed: Vec<(OutPoint, u64)>,
}

impl Traffic {
    pub fn new(seed: u64, mix: Mix) -> Self {
        let builders = [BuilderKey::public_key(&[1; 32])].into();
        let params = ChainParams {
            builders,
            block_vbytes: 1 << 30,
            block_interval_s: 0,
            ..ChainParams::default()
        };
        let key = BuilderKey::new(&[1; 32], &params).expect("the key is a builder's");
        let (rng, tip) = (SmallRng::seed_from_u64(seed), MemoryView::new().tip());
        Self { rng, mix, key, tip, used: [0; WALLETS], confirmed: Vec::new() }
    }

    /// A block, and the outpoints and values that it spends from earlier ones.
    pub fn next_block(&mut self, tx_count: usize) -> (Arc<Block>, Vec<(OutPoint, u64)>) {
        let (mut txs, mut outside, mut made) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..tx_count {
            let mut inputs = Vec::new();
            while inputs.is_empty() || self.rng.random_bool(0.3) {
                let parent = self.rng.random_bool(0.3).then(|| take(&mut self.rng, &mut made));
                let (outpoint, value_sat) = parent.flatten().unwrap_or_else(|| {
                    outside.push(self.outside_coin());
                    outside[outside.len() - 1]
                });
                inputs.push(Utxo { outpoint, value_sat, script: Script::faucet() });
            }
            let outputs =
                if self.rng.random_bool(0.005) { 40 } else { self.rng.random_range(1..=3) };
            let tx = TxBuilder::new(inputs).outputs(outputs).build();
            let outpoints = (0..).map(|vout| OutPoint::new(tx.txid(), vout));
            made.extend(outpoints.zip(tx.outputs().map(|output| output.value_sat)));
            txs.push(tx);
        }
        self.confirmed.extend(made);
        let payout = Script::faucet();
        let draft =
            BlockDraft { parent: self.tip, unix_ms: 0, txs, fee_sat: 0, payout, extra_nonce: 0 };
        let block = draft.assemble(&self.key).expect("the block is not too large");
        self.tip = Tip { hash: block.hash(), height: self.tip.height + 1, ..self.tip };
        (Arc::new(block), outside)
    }

    fn outside_coin(&mut self) -> (OutPoint, u64) {
        let is_old =
            self.mix == Mix::Mature || (self.mix == Mix::Fresh && self.rng.random_bool(0.2));
        if let Some(coin) = is_old.then(|| take(&mut self.rng, &mut self.confirmed)).flatten() {
            return coin;
        }
        // Log-uniform, so a few wallets are hot.
        let wallet = (WALLETS as f64).powf(self.rng.random()) as usize;
        let index = ((wallet as u32) << 22) + self.used[wallet];
        self.used[wallet] += 1;
        let index =
            if self.mix == Mix::Scattered { index.wrapping_mul(0x9e37_79b1) } else { index };
        let utxo = Utxo::genesis(index);
        (utxo.outpoint, utxo.value_sat)
    }
}

fn take<T>(rng: &mut SmallRng, items: &mut Vec<T>) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(rng.random_range(0..items.len())))
}
