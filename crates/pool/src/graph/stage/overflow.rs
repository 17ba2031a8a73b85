//! Making staged clusters fit their limits.
//!
//! The rule is to take one transaction at a time from the worst end until the cluster fits. Each
//! removal can split the cluster, and finding that out afresh every time would be quadratic. Run
//! backwards it is only a union-find: add transactions best first, and one is taken exactly if the
//! group that it completes is overfull.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use ferro_linearize::FeeRate;
use smallvec::SmallVec;

use super::{Stage, Staged};
use crate::graph::{ChunkKey, TxSlot};

/// The most that a cluster may hold.
#[derive(Clone, Copy)]
pub struct ClusterLimit {
    pub txs: usize,
    pub vbytes: u64,
}

/// The protected transactions alone are over the limit.
pub struct ProtectedOverflow;

impl Stage {
    /// The unprotected transactions that must go, from the worst end of the present linearizations.
    pub fn overflow(&self, limit: ClusterLimit) -> Result<Vec<usize>, ProtectedOverflow> {
        let vbytes = self.nodes.iter().map(|node| u64::from(node.feerate.size)).sum();
        if limit.allows(self.nodes.len(), vbytes) {
            return Ok(Vec::new());
        }
        let mut groups = Groups::new(&self.nodes);
        let (protected, mut others): (Vec<_>, Vec<_>) =
            self.kept().partition(|&node| self.nodes[node].is_protected);
        if !groups.overfilling(&self.nodes, protected, limit).is_empty() {
            return Err(ProtectedOverflow);
        }
        others.sort_by_key(|&node| self.nodes[node].old_chunk);
        Ok(groups.overfilling(&self.nodes, others, limit))
    }

    /// Removes what overfills a cluster after a reorganization, in groups of more than `min_txs`.
    ///
    /// Such a group may be far too large to linearize. Its worst end is found by peeling: always
    /// take, of the transactions with no children left, the one that pays least for itself and
    /// for the ancestors that only it pays for.
    pub fn trim(&mut self, limit: ClusterLimit, min_txs: usize) {
        let mut groups = Groups::new(&self.nodes);
        self.kept().for_each(|node| groups.join_parents(&self.nodes, node));
        let is_crowded = |&node: &usize| !groups.fits(node, limit) && groups.txs(node) > min_txs;
        let crowded: Vec<_> = self.kept().filter(is_crowded).collect();
        if crowded.is_empty() {
            return;
        }
        // A removed parent of something that is kept has confirmed.
        for &node in &crowded {
            let mut parents = std::mem::take(&mut self.nodes[node].parents);
            parents.retain(|parent| !self.nodes[*parent].is_removed);
            self.nodes[node].parents = parents;
        }

        let mut children = vec![0_u32; self.nodes.len()];
        let edges = crowded.iter().flat_map(|&node| &self.nodes[node].parents);
        edges.for_each(|&parent| children[parent] += 1);
        let burdened = self.burdened_feerates(&crowded, &children);
        let rank = |node: usize| (self.nodes[node].worth(burdened[node]), node);
        let mut childless: BinaryHeap<_> =
            crowded.iter().filter(|&&node| children[node] == 0).map(|&node| rank(node)).collect();
        let mut worst_first = Vec::with_capacity(crowded.len());
        while let Some((_, node)) = childless.pop() {
            worst_first.push(node);
            for &parent in &self.nodes[node].parents {
                children[parent] -= 1;
                if children[parent] == 0 {
                    childless.push(rank(parent));
                }
            }
        }

        let best_first = worst_first.into_iter().rev();
        for node in Groups::new(&self.nodes).overfilling(&self.nodes, best_first, limit) {
            self.remove(node);
        }
    }

    /// The feerate of each of `nodes` together with the poorer parents that have no other child.
    fn burdened_feerates(&self, nodes: &[usize], children: &[u32]) -> Vec<FeeRate> {
        let mut feerates: Vec<_> = self.nodes.iter().map(|node| node.feerate).collect();
        for &node in nodes {
            let dependants = self.nodes[node].parents.iter().filter(|&&at| children[at] == 1);
            let mut burdens: SmallVec<[FeeRate; 2]> = dependants.map(|&at| feerates[at]).collect();
            burdens.sort_by(|a, b| a.cmp_rate(*b));
            for burden in burdens {
                if burden.cmp_rate(feerates[node]).is_lt() {
                    feerates[node] += burden;
                }
            }
        }
        feerates
    }

    fn kept(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&node| !self.nodes[node].is_removed)
    }
}

impl Staged {
    /// A sort key for trimming, in which the worst transaction is the greatest. It stands for what
    /// the transaction pays once its children are gone: `burdened`, or its chunk's feerate if it
    /// was paying for further ancestors.
    fn worth(&self, burdened: FeeRate) -> ChunkKey {
        let own = ChunkKey::new(burdened, TxSlot::NONE, 0, 0..1);
        self.old_chunk.map_or(own, |chunk| chunk.max(own))
    }
}

impl ClusterLimit {
    pub fn allows(self, txs: usize, vbytes: u64) -> bool {
        txs <= self.txs && vbytes <= self.vbytes
    }
}

/// A union-find over a stage's nodes.
pub(super) struct Groups(SmallVec<[Group; 8]>);

struct Group {
    leader: usize,
    txs: usize,
    vbytes: u64,
}

impl Groups {
    pub fn new(nodes: &[Staged]) -> Self {
        let alone = |(leader, node): (usize, &Staged)| Group {
            leader,
            txs: 1,
            vbytes: node.feerate.size.into(),
        };
        Self(nodes.iter().enumerate().map(alone).collect())
    }

    pub fn root(&mut self, mut node: usize) -> usize {
        while self.0[node].leader != node {
            self.0[node].leader = self.0[self.0[node].leader].leader;
            node = self.0[node].leader;
        }
        node
    }

    pub fn join_parents(&mut self, nodes: &[Staged], node: usize) {
        for &parent in nodes[node].parents.iter().filter(|&&parent| !nodes[parent].is_removed) {
            let mut roots = [self.root(node), self.root(parent)];
            roots.sort_by_key(|&root| Reverse(self.0[root].txs));
            if let Ok([larger, smaller]) = self.0.get_disjoint_mut(roots) {
                smaller.leader = larger.leader;
                larger.txs += smaller.txs;
                larger.vbytes += smaller.vbytes;
            }
        }
    }

    /// Adds `order`, which has parents first, and returns those that land in an overfull group.
    fn overfilling(
        &mut self,
        nodes: &[Staged],
        order: impl IntoIterator<Item = usize>,
        limit: ClusterLimit,
    ) -> Vec<usize> {
        let overfills = |&node: &usize| {
            self.join_parents(nodes, node);
            !self.fits(node, limit)
        };
        order.into_iter().filter(overfills).collect()
    }

    fn txs(&mut self, node: usize) -> usize {
        let root = self.root(node);
        self.0[root].txs
    }

    fn fits(&mut self, node: usize, limit: ClusterLimit) -> bool {
        let root = self.root(node);
        limit.allows(self.0[root].txs, self.0[root].vbytes)
    }
}
