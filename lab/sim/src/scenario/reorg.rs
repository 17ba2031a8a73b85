//! A builder undoes six blocks, and spends some of their coins in another way.

use std::time::Duration;

use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{BlockHash, ChainView, Script as Payout, Tx};
use ferro_node::{BlockCall, Call, Node};

use super::Script;
use super::web::Web;
use crate::engine::Probe;
use crate::network::Network;
use crate::stage::Stage;

/// The blocks that are undone.
pub(crate) const DEPTH: u32 = 6;
/// The new branch is two longer, in case the old one grows meanwhile.
pub(crate) const NEW_BLOCKS: u32 = DEPTH + 2;
const CONFLICTS: usize = 20;
/// The builder that does it.
const BUILDER: usize = 0;

/// The blocks that are made beforehand hold this many seconds of traffic: 20,000 payments at peak.
const EARLIER_TRAFFIC_S: f64 = 20.0 / 3.0;
/// What those payments pay, which is the median of ordinary traffic.
const EARLIER_SAT_PER_VBYTE: u64 = 10;
const SPREADING: Duration = Duration::from_secs(30);

/// By default, the first six blocks of the run are undone just after they are made, under a [`Web`].
#[derive(Default)]
pub(super) struct Reorg {
    is_of_earlier_blocks: bool,
    is_sudden: bool,
    /// Each is spent once in the old branch, with a child, and once in the new.
    contested: Vec<Utxo>,
    first_height: u32,
    web: Web,
    undone: Option<Undone>,
}

struct Undone {
    at: Duration,
    /// The lowest block of the old branch.
    hash: BlockHash,
    has_spread: bool,
}

impl Script for Reorg {
    fn prepare(&mut self, stage: &mut Stage) {
        if !self.is_of_earlier_blocks {
            return;
        }
        let mut txs = self.contest_coins(stage).concat();
        let payments = (stage.plan.tx_per_s() * EARLIER_TRAFFIC_S) as u32 / DEPTH;
        for _ in 0..DEPTH {
            txs.extend((0..payments).map(|_| {
                let payment = TxBuilder::new([stage.coin()]);
                let fee_sat = EARLIER_SAT_PER_VBYTE * u64::from(payment.vsize());
                payment.fee_sat(fee_sat).build()
            }));
            build(stage, std::mem::take(&mut txs));
        }
        let height = self.first_height + DEPTH - 1;
        stage.wait_until(SPREADING, |Stage { network, .. }| {
            (0..network.nodes).all(|index| height_of(network, index) >= height)
        });
    }

    fn step(&mut self, stage: &mut Stage) {
        let is_due = height_of(&stage.network, BUILDER) + 1 >= self.first_height + DEPTH
            && (!self.is_of_earlier_blocks || stage.elapsed() >= stage.duration() / 3);
        if self.contested.is_empty() {
            for package in self.contest_coins(stage) {
                stage.submit(stage.wallet_nodes[0], &package);
            }
            if !self.is_sudden {
                self.web = Web::start(stage);
            }
        } else if self.undone.is_none() && is_due {
            self.undone = self.web.join(stage).then(|| self.undo(stage)).flatten();
        } else if let Some(undone) = self.undone.as_mut().filter(|undone| !undone.has_spread) {
            self.web.bump(stage);
            undone.has_spread =
                stage.network.running_builders().all(|(_, node)| has_left(node, undone.hash));
            if undone.has_spread {
                stage
                    .figures
                    .insert("reorg_at_builders_s", (stage.elapsed() - undone.at).as_secs_f64());
                stage.audit_all();
            }
        }
    }

    fn finish(&mut self, stage: &mut Stage) {
        if !self.undone.as_ref().is_some_and(|undone| undone.has_spread) {
            return stage.violations.push("the reorganization did not happen".into());
        }
        let hosts = stage.network.world.survey(|_, host| host.usage());
        let hosts = &hosts[..stage.network.nodes];
        let downloads: u64 = hosts.iter().map(|usage| usage.probed[Probe::Returned as usize]).sum();
        let longest = hosts.iter().map(|usage| usage.longest_turn).max().unwrap_or_default();
        stage.figures.insert("reorg_downloads_per_node", downloads as f64 / hosts.len() as f64);
        stage.figures.insert("longest_template_wait_ms", longest.as_secs_f64() * 1e3);
    }
}

impl Reorg {
    /// Six blocks are made before the traffic, and undone a third of the way through it. So a short
    /// run needs no quick blocks, which would carry packages and decide contests.
    pub(super) fn of_earlier_blocks() -> Self {
        Self { is_of_earlier_blocks: true, ..Self::default() }
    }

    /// Without a web to wait for, the blocks are undone as soon as they are made.
    pub(super) fn sudden() -> Self {
        Self { is_sudden: true, ..Self::default() }
    }

    /// Chooses the coins that both branches spend, and returns the old branch's spends.
    fn contest_coins(&mut self, stage: &mut Stage) -> Vec<[Tx; 2]> {
        self.first_height = height_of(&stage.network, BUILDER) + 1;
        self.contested = (0..CONFLICTS).map(|_| stage.coin()).collect();
        let spend = |coin: &Utxo| {
            let parent = TxBuilder::new([coin.clone()]).fee_sat(50_000).build();
            let child = TxBuilder::new([Utxo::of(&parent, 0)]).fee_sat(50_000).build();
            [parent, child]
        };
        self.contested.iter().map(spend).collect()
    }

    fn undo(&self, stage: &mut Stage) -> Option<Undone> {
        let chain = stage.network.world.host(BUILDER).node()?.chain();
        let heights = chain.tip().height + 1 - DEPTH..=chain.tip().height;
        let blocks: Vec<_> = heights
            .filter_map(|height| chain.reader(chain.active_at(height)?)?.block().ok())
            .collect();
        let hash = blocks.first()?.hash();
        let returned: usize = blocks.iter().map(|block| block.txs().len() - 1).sum();
        stage.figures.insert("reorg_txs", returned as f64);
        // The newest block's transactions are still on their way to many nodes for the first time.
        for tx in blocks.iter().rev().skip(1).flat_map(|block| block.txs()) {
            stage.network.world.mark(tx.txid(), Probe::Returned);
        }
        (0..stage.network.nodes)
            .for_each(|index| stage.network.world.host_mut(index).reset_longest_turn());

        stage.call(BUILDER, Call::Block(BlockCall::Invalidate(hash)));
        let double_spend = |coin: &Utxo| TxBuilder::new([coin.clone()]).fee_sat(200).build();
        let mut txs: Vec<Tx> = self.contested.iter().map(double_spend).collect();
        for _ in 0..NEW_BLOCKS {
            build(stage, std::mem::take(&mut txs));
        }
        Some(Undone { at: stage.elapsed(), hash, has_spread: false })
    }
}

/// Has the builder make a block of exactly these transactions.
fn build(stage: &mut Stage, txs: Vec<Tx>) {
    let block = BlockCall::Generate { payout: Payout::faucet(), txs: Some(txs), submit: true };
    stage.call(BUILDER, Call::Block(block));
}

fn height_of(network: &Network, index: usize) -> u32 {
    network.world.host(index).node().map_or(0, |node| node.chain().tip().height)
}

fn has_left(node: &Node, hash: BlockHash) -> bool {
    node.chain().tree().find(&hash).is_none_or(|id| !node.chain().is_active(id))
}
