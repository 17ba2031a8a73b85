//! Random forks, invalid blocks, restarts and disk failures, with jobs run and finished in any
//! order, against a model that replays the chain from genesis for every answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{
    Block, BlockHash, ChainEvent, ChainJob, ChainOutcome, ChainView, MemoryView, NextTip, OutPoint,
    Tx,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::rig::Rig;

struct World {
    rig: Rig,
    rng: SmallRng,
    /// Every block that was made, in order.
    made: Vec<Arc<Block>>,
    by_hash: BTreeMap<BlockHash, Arc<Block>>,
    ruled_out: BTreeSet<BlockHash>,
    /// Every output of every branch, so that conflicts and missing inputs are common.
    utxos: Vec<Utxo>,
    txs: Vec<Tx>,
    started: Vec<ChainJob>,
    ran: Vec<ChainOutcome>,
    /// A move that is offered and not yet made, as while a pool prepares for it.
    next: Option<Arc<NextTip>>,
    /// The chain according to the tip changes alone, as a pool would know it.
    told: Vec<BlockHash>,
}

#[test]
fn the_chain_agrees_with_a_replay_from_genesis() {
    let only = std::env::var("FERRO_SEED").ok().map(|seed| seed.parse().unwrap());
    for seed in only.map_or(0..150, |seed: u64| seed..seed + 1) {
        let outcome = std::panic::catch_unwind(|| World::new(seed).run());
        assert!(outcome.is_ok(), "replay: FERRO_SEED={seed} cargo test -p ferro-chain replay");
    }
}

impl World {
    fn new(seed: u64) -> Self {
        Self {
            rig: Rig::new(),
            rng: SmallRng::seed_from_u64(seed),
            made: Vec::new(),
            by_hash: BTreeMap::new(),
            ruled_out: BTreeSet::new(),
            utxos: (0..12).map(Utxo::genesis).collect(),
            txs: Vec::new(),
            started: Vec::new(),
            ran: Vec::new(),
            next: None,
            told: Vec::new(),
        }
    }

    fn run(mut self) {
        for _ in 0..250 {
            match self.rng.random_range(0..100) {
                0..20 => self.make_block(),
                20..26 => self.offer_again(),
                26..86 => self.advance_a_job(),
                86..90 => self.rig.store.set_full(self.rng.random_bool(0.4)),
                90..96 => self.rig.chain.tick(),
                96 => self.invalidate(),
                97 => self.restart(),
                _ => self.heal(),
            }
            self.started.extend(std::iter::from_fn(|| self.rig.chain.poll_job()));
            self.check_coins();
        }
        self.heal();
    }

    fn make_block(&mut self) {
        let recent = &self.made[self.made.len().saturating_sub(6)..];
        let parent = match recent.choose(&mut self.rng) {
            Some(block) if self.rng.random_bool(0.6) => block.hash(),
            _ => self.rig.tip(),
        };
        // Its ancestors' headers may have been lost in a restart.
        for block in self.branch(parent) {
            self.rig.chain.add_header(block.header()).unwrap();
        }
        let (mut view, mut txs) = (self.replay(parent).0, Vec::new());
        for _ in 0..self.rng.random_range(0..8) {
            let tx = self.some_tx();
            if is_valid(&view, &tx) || self.rng.random_bool(0.02) {
                view.connect(std::slice::from_ref(&tx));
                txs.push(tx);
            }
        }
        txs.dedup();
        let draft = self.rig.draft(parent, txs);
        let Ok(block) = draft.assemble(&self.rig.key).map(Arc::new) else { return };
        self.by_hash.insert(block.hash(), block.clone());
        self.made.push(block.clone());
        if self.rng.random_bool(0.8) {
            _ = self.rig.chain.add_block(block, Default::default());
        }
    }

    fn some_tx(&mut self) -> Tx {
        if let Some(tx) = self.txs.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.5)) {
            return tx.clone();
        }
        let count = self.rng.random_range(1..=2);
        let inputs = self.utxos.choose_multiple(&mut self.rng, count).cloned();
        let tx = TxBuilder::new(inputs).fee_sat(self.rng.random_range(0..9)).outputs(2).build();
        self.utxos.extend(
            [0, 1].map(|vout| Utxo::of(&tx, vout)).into_iter().filter(|utxo| utxo.value_sat > 99),
        );
        self.utxos.truncate(60);
        self.txs.push(tx.clone());
        tx
    }

    fn offer_again(&mut self) {
        if let Some(block) = self.made.choose(&mut self.rng) {
            _ = self.rig.chain.add_block(block.clone(), Default::default());
        }
    }

    /// Runs a job, reports one that ran a while ago, or makes the move that one found good.
    fn advance_a_job(&mut self) {
        if let Some(next) = self.next.take_if(|_| self.rng.random_bool(0.5)) {
            return self.move_tip(&next);
        }
        let Some(last) = (self.started.len() + self.ran.len()).checked_sub(1) else { return };
        let pick = self.rng.random_range(0..=last);
        let Some(pick) = pick.checked_sub(self.started.len()) else {
            return self.ran.push(self.started.swap_remove(pick).run());
        };
        if let Some(ChainEvent::MoveReady(next)) = self.rig.chain.finish(self.ran.swap_remove(pick))
        {
            assert!(self.next.replace(next).is_none(), "one move at a time");
        }
    }

    fn move_tip(&mut self, next: &NextTip) {
        self.rig.chain.move_tip(next);
        for block in next.change().disconnected.iter().rev() {
            assert_eq!(self.told.pop(), Some(block.hash()));
        }
        self.told.extend(next.change().connected.iter().map(|block| block.hash()));
        let chain = &self.rig.chain;
        assert_eq!(next.tip(), chain.tip());
        assert!(
            self.utxos.iter().all(|utxo| next.coin(&utxo.outpoint) == chain.coin(&utxo.outpoint))
        );
        let mut txids = self.txs.iter().map(Tx::txid);
        assert!(txids.all(|txid| next.confirmed_height(&txid) == chain.confirmed_height(&txid)));
    }

    /// As for a client, the call is over only when it is saved.
    fn invalidate(&mut self) {
        let Some(hash) = self.made.choose(&mut self.rng).map(|block| block.hash()) else { return };
        if self.rig.chain.invalidate(&hash).is_ok() {
            self.ruled_out.insert(hash);
            self.drain();
        }
    }

    fn restart(&mut self) {
        (self.started, self.ran, self.next) = (Vec::new(), Vec::new(), None);
        self.rig.restart();
        self.told = self.branch(self.rig.tip()).iter().map(|block| block.hash()).collect();
    }

    fn drain(&mut self) {
        self.rig.store.set_full(false);
        while !(self.rig.chain.is_settled() && self.rig.chain.is_saved()) {
            self.rig.chain.tick();
            self.started.extend(std::iter::from_fn(|| self.rig.chain.poll_job()));
            assert!(
                self.started.len() + self.ran.len() > 0 || self.next.is_some(),
                "there is work, and no job"
            );
            self.advance_a_job();
        }
    }

    /// With every block offered and a working disk, the tip is as high as any valid branch.
    fn heal(&mut self) {
        for block in &self.made {
            _ = self.rig.chain.add_block(block.clone(), Default::default());
        }
        self.drain();
        let is_allowed =
            |tip| self.branch(tip).iter().all(|block| !self.ruled_out.contains(&block.hash()));
        let tips = self.made.iter().map(|block| block.hash());
        let valid = tips.filter(|tip| is_allowed(*tip) && self.replay(*tip).1);
        assert_eq!(self.told.len(), valid.map(|tip| self.branch(tip).len()).max().unwrap_or(0));
        assert!(is_allowed(self.rig.tip()));
    }

    fn check_coins(&self) {
        let (chain, (model, is_valid)) = (&self.rig.chain, self.replay(self.rig.tip()));
        assert!(
            is_valid
                && self
                    .branch(self.rig.tip())
                    .iter()
                    .map(|block| block.hash())
                    .eq(self.told.clone())
        );
        for Utxo { outpoint, .. } in &self.utxos {
            assert_eq!(chain.coin(outpoint), model.coin(outpoint), "{outpoint}");
        }
        for txid in self.txs.iter().map(Tx::txid) {
            assert_eq!(chain.confirmed_height(&txid), model.confirmed_height(&txid), "{txid}");
            assert_eq!(chain.coin(&OutPoint::new(txid, 2)), None);
        }
    }

    fn branch(&self, tip: BlockHash) -> Vec<Arc<Block>> {
        let parent = |block: &&Arc<Block>| self.by_hash.get(&block.header().parent());
        let mut blocks: Vec<_> =
            std::iter::successors(self.by_hash.get(&tip), parent).cloned().collect();
        blocks.reverse();
        blocks
    }

    /// The coins after `tip`, and whether every transaction on the way was valid.
    fn replay(&self, tip: BlockHash) -> (MemoryView, bool) {
        let (mut view, mut is_all_valid) = (MemoryView::new(), true);
        for block in self.branch(tip) {
            for (position, tx) in block.txs().iter().enumerate().skip(1) {
                view.connect(&block.txs()[1..position]);
                is_all_valid &= is_valid(&view, tx);
                view.disconnect();
            }
            view.connect(&block.txs()[1..]);
        }
        (view, is_all_valid)
    }
}

fn is_valid(view: &MemoryView, tx: &Tx) -> bool {
    tx.outpoints().all(|outpoint| view.coin(&outpoint).is_some())
}
