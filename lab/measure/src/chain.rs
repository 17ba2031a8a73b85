//! What the run saw of the chain, and whether its blocks are sound.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use ferro_chain::{BlockHash, GENESIS_TXID, Txid};
use ferro_workload::{Footing, Submission};

use super::event::Block;
use super::report::{Violation, Violations};

/// A block is made, and a package is in flight, for a while before anyone shows the block.
const LEAD_US: u64 = 1_000_000;
/// A node that shows a block later than this after the first was catching up, not connecting it.
const LONGEST_SPREAD_US: u64 = 20_000_000;
/// The most transactions and vbytes in a cluster (§3).
const CLUSTER_LIMITS: (usize, u32) = (64, 101_000);

/// The blocks of a run, and what is needed to judge them.
#[derive(Debug, Default)]
pub(super) struct ChainLog {
    sent: HashMap<Txid, SentTx>,
    blocks: HashMap<BlockHash, Block>,
    /// When each block was first and last seen to become a node's tip.
    spreads_us: HashMap<BlockHash, RangeInclusive<u64>>,
    tips: BTreeMap<usize, BlockHash>,
    /// Every tip that a node has shown, by node and time.
    past_tips: BTreeMap<(usize, u64), BlockHash>,
}

#[derive(Debug)]
struct SentTx {
    /// Those that are not genesis coins.
    parents: Box<[Txid]>,
    replaces: Option<Txid>,
    vsize: u32,
}

/// The best chain at the end of the run.
#[derive(Debug, Default)]
pub(super) struct BestChain {
    pub(super) heights: HashMap<Txid, u32>,
    pub(super) blocks: usize,
    pub(super) stale_blocks: usize,
    pub(super) foreign_txs: usize,
}

/// How a transaction got into the chain.
#[derive(Clone, Copy, Debug)]
pub struct Confirmation {
    /// The lowest block that held it, on any branch.
    pub first_height: u32,
    /// Whether the longest branch holds it.
    pub stands: bool,
}

impl ChainLog {
    pub(super) fn record_sent(&mut self, submission: &Submission) {
        let replaces = match submission.footing {
            Footing::Replaces(original) => Some(original),
            Footing::BadSignature => return,
            _ => None,
        };
        for tx in &submission.txs {
            let parents = tx.outpoints().map(|spent| spent.txid).filter(|id| *id != *GENESIS_TXID);
            let sent = SentTx { parents: parents.collect(), replaces, vsize: tx.vsize() };
            self.sent.insert(tx.txid(), sent);
        }
    }

    pub(super) fn record_tip(&mut self, node: usize, hash: BlockHash, at_us: u64) {
        self.tips.insert(node, hash);
        self.past_tips.insert((node, at_us), hash);
        let spread = self.spreads_us.entry(hash).or_insert(at_us..=at_us);
        if at_us < spread.start() + LONGEST_SPREAD_US {
            *spread = at_us.min(*spread.start())..=at_us.max(*spread.end());
        }
    }

    pub(super) fn record_block(&mut self, block: Block) {
        self.blocks.insert(block.hash, block);
    }

    /// Where each of `txids` confirmed, for those that did.
    pub(super) fn confirmations(&self, txids: &HashSet<Txid>) -> HashMap<Txid, Confirmation> {
        let highest = self.blocks.values().max_by_key(|block| (block.height, block.hash));
        let best = std::iter::successors(highest, |block| self.blocks.get(&block.previous));
        let best: HashSet<BlockHash> = best.map(|block| block.hash).collect();
        let mut found = HashMap::new();
        for block in self.blocks.values() {
            for txid in block.txids.iter().filter(|txid| txids.contains(*txid)) {
                let fresh = Confirmation { first_height: block.height, stands: false };
                let known = found.entry(*txid).or_insert(fresh);
                known.first_height = known.first_height.min(block.height);
                known.stands |= best.contains(&block.hash);
            }
        }
        found
    }

    /// Whether a package and its ancestors are too large for a cluster, on the last tip that `node`
    /// had shown by `at_us`. A wallet spends a coin once a builder has it in a block, and at a node
    /// that lacks that block, the coin still has its whole unconfirmed line behind it.
    pub(super) fn overfills_cluster(
        &self,
        package: &[Txid],
        (node, at_us): (usize, u64),
        start: BlockHash,
    ) -> bool {
        let shown = self.past_tips.range((node, 0)..=(node, at_us)).next_back();
        let mut tip = shown.map_or(start, |(_, hash)| *hash);
        let mut unconfirmed: HashSet<Txid> = HashSet::new();
        let mut edge = package.to_vec();
        while let Some(txid) = edge.pop() {
            if let Some(sent) = self.sent.get(&txid).filter(|_| unconfirmed.insert(txid)) {
                edge.extend(&sent.parents);
            }
        }
        while tip != start {
            let Some(block) = self.blocks.get(&tip) else { return false };
            block.txids.iter().for_each(|txid| _ = unconfirmed.remove(txid));
            tip = block.previous;
        }
        let vsize: u32 = unconfirmed.iter().map(|txid| self.sent[txid].vsize).sum();
        unconfirmed.len() > CLUSTER_LIMITS.0 || vsize > CLUSTER_LIMITS.1
    }

    /// For each block of the run, from the first node showing it to the last.
    pub(super) fn spreads_us(&self) -> impl Iterator<Item = &RangeInclusive<u64>> {
        self.blocks.keys().filter_map(|hash| self.spreads_us.get(hash))
    }

    /// For each large block, from the first node showing its height until half of them have. `None` if they never did.
    pub(super) fn median_spreads_us(&self) -> impl Iterator<Item = Option<u64>> {
        let spread =
            |reached: Vec<(u64, _)>| Some(reached.get(self.tips.len() / 2)?.0 - reached[0].0);
        self.large_blocks_reached_us().map(spread)
    }

    /// For each block with at least half of the largest one's transactions, when each node first
    /// showed its height, in order.
    pub(super) fn large_blocks_reached_us(&self) -> impl Iterator<Item = Vec<(u64, usize)>> {
        let most_txs = self.blocks.values().map(|block| block.txids.len()).max().unwrap_or(0);
        let large = self.blocks.values().filter(move |block| 2 * block.txids.len() >= most_txs);
        large.map(|block| {
            let mut reached_us = BTreeMap::new();
            for (&(node, at_us), tip) in &self.past_tips {
                if self.blocks.get(tip).is_some_and(|tip| tip.height >= block.height) {
                    reached_us.entry(node).or_insert(at_us);
                }
            }
            let mut reached_us =
                Vec::from_iter(reached_us.into_iter().map(|(node, at)| (at, node)));
            reached_us.sort_unstable();
            reached_us
        })
    }

    /// Whether a package scheduled `at_us` met a block being made, relayed or connected.
    pub(super) fn is_connecting(&self, at_us: u64) -> bool {
        self.spreads_us().any(|spread| at_us + LEAD_US >= *spread.start() && at_us <= *spread.end())
    }

    /// Whether all running nodes are on one tip, which is `start` or a block that has been read.
    pub(super) fn tips_agree(&self, is_running: impl Fn(usize) -> bool, start: BlockHash) -> bool {
        let mut tips = self.tips.iter().filter(|(node, _)| is_running(**node)).map(|(_, tip)| tip);
        tips.next().is_none_or(|first| {
            tips.all(|tip| tip == first) && (*first == start || self.blocks.contains_key(first))
        })
    }

    /// The highest tip of a running node, and the running nodes that are not on it.
    pub(super) fn stragglers(
        &self,
        is_running: impl Fn(usize) -> bool,
    ) -> Option<(BlockHash, Vec<usize>)> {
        let tips = self.tips.iter().filter(|(node, _)| is_running(**node));
        let height = |hash: &BlockHash| self.blocks.get(hash).map(|block| block.height);
        let (_, best) = tips.clone().max_by_key(|(_, hash)| height(hash))?;
        Some((*best, tips.filter(|(_, hash)| *hash != best).map(|(node, _)| *node).collect()))
    }

    /// Says where `tip` is, as seen from `best`.
    fn place(&self, tip: &BlockHash, best: &BlockHash) -> String {
        let Some((tip, best)) = self.blocks.get(tip).zip(self.blocks.get(best)) else {
            return "and no builder was seen on that block or on the best".to_owned();
        };
        let mut chain = std::iter::successors(Some(best), |block| self.blocks.get(&block.previous));
        let branch = if chain.any(|block| block.hash == tip.hash) { "the best" } else { "another" };
        format!("at height {} of {} on {branch} branch", tip.height, best.height)
    }

    /// Checks that the running nodes agree on a tip, and that its blocks hold parents before
    /// children, no transaction twice and no two rivals. With `alone`, they hold nothing foreign.
    pub(super) fn audit(
        &self,
        is_running: impl Fn(usize) -> bool,
        alone: bool,
        violations: &mut Violations,
    ) -> BestChain {
        let Some((best, stragglers)) = &self.stragglers(is_running) else {
            return BestChain::default();
        };
        for node in stragglers {
            let hash = &self.tips[node];
            violations.add(Violation::TipsDisagree, || {
                format!("node {node} is on {hash:.12}, {}", self.place(hash, best))
            });
        }

        let parent = |block: &&Block| self.blocks.get(&block.previous);
        let blocks: Vec<_> = std::iter::successors(self.blocks.get(best), parent).collect();
        let stale_blocks = self.blocks.len() - blocks.len();
        let mut chain = BestChain { blocks: blocks.len(), stale_blocks, ..BestChain::default() };
        for block in blocks.into_iter().rev() {
            for txid in block.txids.iter().skip(1) {
                let mut report =
                    |kind| violations.add(kind, || format!("{txid} in {}", block.hash));
                let Some(SentTx { parents, .. }) = self.sent.get(txid) else {
                    chain.foreign_txs += 1;
                    alone.then(|| report(Violation::UnknownTransaction));
                    continue;
                };
                if !parents.iter().all(|parent| chain.heights.contains_key(parent)) {
                    report(Violation::ChildBeforeParent);
                }
                if chain.heights.insert(*txid, block.height).is_some() {
                    report(Violation::ConflictInChain);
                }
            }
        }
        let mut rivals: Vec<_> = (chain.heights.keys())
            .filter(|txid| {
                self.sent[*txid].replaces.is_some_and(|id| chain.heights.contains_key(&id))
            })
            .collect();
        rivals.sort_unstable();
        for txid in rivals {
            violations.add(Violation::ConflictInChain, || format!("{txid} and what it replaced"));
        }
        chain
    }
}
