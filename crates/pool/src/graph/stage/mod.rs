//! A scratch copy of some clusters, on which a change is tried.

mod overflow;
mod solve;

use std::collections::BTreeMap;
use std::ops::Range;

use ferro_linearize::FeeRate;
use smallvec::SmallVec;

pub use self::overflow::ClusterLimit;
use self::solve::Part;
pub use self::solve::Solver;
use super::{ChunkKey, TxGraph, TxSlot};

/// Copied and new transactions, known by their index, with parents always before their children.
///
/// Use it in three phases: edit, [`split`](Self::split) into connected parts, and solve those.
#[derive(Default)]
pub struct Stage {
    pub(super) nodes: SmallVec<[Staged; 2]>,
    /// The nodes of each copied cluster, by its arrival number.
    loaded: BTreeMap<u64, Range<usize>>,
    /// Chunks from this one on are treated as if they had been evicted.
    horizon: Option<ChunkKey>,
    pub(super) parts: SmallVec<[Part; 1]>,
}

pub struct Staged {
    /// `None` for a new transaction, until it is stored.
    pub slot: Option<TxSlot>,
    pub feerate: FeeRate,
    /// Enough of its parents to imply all its ancestors. A new transaction has them all.
    pub parents: SmallVec<[usize; 2]>,
    /// The chunk that it has in the graph.
    pub old_chunk: Option<ChunkKey>,
    pub is_removed: bool,
    /// Whether it must stay, even if its cluster is overfull.
    pub is_protected: bool,
    pub(super) was_optimal: bool,
}

impl Stage {
    /// A stage that does not see `horizon` or any worse chunk. With one, it must not be attached.
    pub fn with_horizon(horizon: Option<ChunkKey>) -> Self {
        Self { horizon, ..Self::default() }
    }

    /// Copies the cluster of `slot`, unless it is here already, and returns the node of `slot`.
    pub fn load<T>(&mut self, graph: &TxGraph<T>, slot: TxSlot) -> usize {
        let cluster = graph.cluster(slot);
        let loaded = self.loaded.entry(cluster.arrival).or_insert_with(|| {
            let start = self.nodes.len();
            self.nodes.reserve(cluster.members.len() + 1);
            let chunks = cluster.chunks().map(|chunk| (chunk, cluster.key_of(chunk)));
            for (chunk, key) in chunks.filter(|(_, key)| self.horizon.is_none_or(|end| *key < end))
            {
                self.nodes.extend(chunk.iter().map(|position| Staged {
                    slot: Some(cluster.members[position].slot),
                    feerate: cluster.members[position].feerate(),
                    parents: cluster.nearest_ancestors(position).map(|at| start + at).collect(),
                    old_chunk: Some(key),
                    is_removed: false,
                    is_protected: false,
                    was_optimal: cluster.is_optimal,
                }));
            }
            start..self.nodes.len()
        });
        loaded.start + cluster.position_of(slot)
    }

    /// The node of `slot`, if its cluster has been copied.
    pub fn node_of<T>(&self, graph: &TxGraph<T>, slot: TxSlot) -> Option<usize> {
        let cluster = graph.cluster(slot);
        Some(self.loaded.get(&cluster.arrival)?.start + cluster.position_of(slot))
    }

    /// Adds a new transaction and returns its node.
    pub fn add(&mut self, feerate: FeeRate, parents: impl IntoIterator<Item = usize>) -> usize {
        let mut parents: SmallVec<_> = parents.into_iter().collect();
        parents.sort_unstable();
        parents.dedup();
        self.nodes.push(Staged {
            slot: None,
            feerate,
            parents,
            old_chunk: None,
            is_removed: false,
            is_protected: false,
            was_optimal: false,
        });
        self.nodes.len() - 1
    }

    /// Gives a copied transaction a new parent.
    pub fn link(&mut self, child: usize, parent: usize) {
        assert!(parent < child, "parents are staged before their children");
        if self.nodes[child].parents.last() != Some(&parent) {
            self.nodes[child].parents.push(parent);
        }
    }

    pub fn remove(&mut self, node: usize) {
        self.nodes[node].is_removed = true;
    }

    /// Removes the stored transactions that are doomed.
    pub fn remove_where(&mut self, is_doomed: impl Fn(TxSlot) -> bool) {
        for node in &mut self.nodes {
            node.is_removed |= node.slot.is_some_and(&is_doomed);
        }
    }

    /// Removes everything that depends on something removed.
    pub fn remove_descendants(&mut self) {
        for node in 0..self.nodes.len() {
            if self.nodes[node].parents.iter().any(|&parent| self.nodes[parent].is_removed) {
                self.remove(node);
            }
        }
    }

    /// Protects `nodes` and all their ancestors.
    pub fn protect(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.nodes[node].is_protected = true);
        for node in (0..self.nodes.len()).rev() {
            let (earlier, rest) = self.nodes.split_at_mut(node);
            if rest[0].is_protected {
                rest[0].parents.iter().for_each(|&parent| earlier[parent].is_protected = true);
            }
        }
    }

    /// Changes a fee or a size. The part that holds it must be solved again.
    pub fn set_feerate(&mut self, node: usize, feerate: FeeRate) {
        self.nodes[node].feerate = feerate;
        self.nodes[node].was_optimal = false;
        self.parts.iter_mut().for_each(|part| part.forget_if_holds(node));
    }

    /// Says where a new transaction has been stored.
    pub fn assign(&mut self, node: usize, slot: TxSlot) {
        self.nodes[node].slot = Some(slot);
    }

    pub fn nodes(&self) -> &[Staged] {
        &self.nodes
    }

    /// The graph's transactions that this stage removes, parents first.
    pub fn removed(&self) -> impl DoubleEndedIterator<Item = TxSlot> {
        self.nodes.iter().filter(|node| node.is_removed).filter_map(|node| node.slot)
    }

    /// The copied clusters that lose a member.
    pub fn clusters_with_removals(&self) -> impl Iterator<Item = &[Staged]> {
        let clusters = self.loaded.values().map(|nodes| &self.nodes[nodes.clone()]);
        clusters.filter(|nodes| nodes.iter().any(|node| node.is_removed))
    }

    /// Whether the cluster of this chunk of the graph has been copied.
    pub fn has_copied(&self, chunk: &ChunkKey) -> bool {
        self.loaded.contains_key(&chunk.arrival())
    }

    /// The chunks that the copied clusters have in the graph, best first.
    pub fn old_diagram(&self) -> Vec<FeeRate> {
        let mut keys: Vec<_> = self.nodes.iter().filter_map(|node| node.old_chunk).collect();
        keys.dedup();
        keys.sort_unstable();
        keys.iter().map(ChunkKey::feerate).collect()
    }

    /// One member of each copied cluster.
    pub(super) fn loaded_clusters(&self) -> impl Iterator<Item = TxSlot> {
        self.loaded.values().filter_map(|nodes| self.nodes[nodes.start].slot)
    }
}
