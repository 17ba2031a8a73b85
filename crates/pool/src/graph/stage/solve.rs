//! Turns what is left on a stage into linearized clusters.

use ferro_linearize::{FeeRate, Graph, Linearizer, MAX_TXS, TxSet};
use smallvec::SmallVec;

use super::overflow::Groups;
use super::{Stage, Staged};
use crate::graph::cluster::ClusterTx;
use crate::graph::{Cluster, TxSlot};

/// The linearizer with its working memory, and a count of the work done.
pub struct Solver {
    linearizer: Linearizer,
    graph: Graph,
    /// By node, its position in the part that is being solved. Other nodes' entries are stale.
    positions: Vec<u8>,
    pub spent_ops: u64,
}

/// Connected nodes of a stage: a cluster to be.
#[derive(Default)]
pub struct Part {
    /// Parents first. Once it is solved, in the order of `cluster`.
    nodes: SmallVec<[usize; 4]>,
    cluster: Option<Cluster>,
}

/// A chunk of a solved part.
pub struct StagedChunk<'a> {
    pub feerate: FeeRate,
    pub nodes: &'a [usize],
}

impl Stage {
    /// Ends the editing, and finds the connected parts. None may be over 64 transactions.
    pub fn split(&mut self) {
        let mut groups = Groups::new(&self.nodes);
        let kept = || (0..self.nodes.len()).filter(|&node| !self.nodes[node].is_removed);
        kept().for_each(|node| groups.join_parents(&self.nodes, node));
        let mut part_of_root = SmallVec::<[Option<usize>; 8]>::from_elem(None, self.nodes.len());
        for node in kept() {
            let part = *part_of_root[groups.root(node)].get_or_insert_with(|| {
                self.parts.push(Part::default());
                self.parts.len() - 1
            });
            self.parts[part].nodes.push(node);
        }
    }

    /// Linearizes optimally the parts that hold a new transaction.
    pub fn solve_new(&mut self, solver: &mut Solver) {
        for part in &mut self.parts {
            if part.nodes.iter().any(|&node| self.nodes[node].old_chunk.is_none()) {
                part.solve(&self.nodes, solver, u64::MAX);
            }
        }
    }

    /// Linearizes every part optimally.
    pub fn solve_all(&mut self, solver: &mut Solver) {
        self.solve_within(solver, &mut { u64::MAX });
    }

    /// Linearizes every part, optimally for as long as the budget lasts.
    pub fn solve_within(&mut self, solver: &mut Solver, budget_ops: &mut u64) {
        for part in &mut self.parts {
            let before_ops = solver.spent_ops;
            part.solve(&self.nodes, solver, *budget_ops);
            *budget_ops = budget_ops.saturating_sub(solver.spent_ops - before_ops);
        }
    }

    /// The chunks of the parts that are solved.
    pub fn chunks(&self) -> impl Iterator<Item = StagedChunk<'_>> {
        let solved = self.parts.iter().filter_map(|part| Some((part, part.cluster.as_ref()?)));
        solved.flat_map(|(part, cluster)| {
            cluster.chunk_starts.iter().map(|start| {
                let chunk = cluster.chunk_at(start);
                let nodes = &part.nodes[start..start + chunk.len()];
                StagedChunk { feerate: cluster.total(chunk), nodes }
            })
        })
    }

    /// The same chunks, best first.
    pub fn new_diagram(&self) -> Vec<FeeRate> {
        let mut diagram: Vec<_> = self.chunks().map(|chunk| chunk.feerate).collect();
        diagram.sort_unstable_by(|a, b| b.cmp_rate(*a));
        diagram
    }

    pub(in crate::graph) fn into_clusters(self) -> impl Iterator<Item = Cluster> {
        self.parts.into_iter().map(move |part| {
            let mut cluster = part.cluster.expect("every part is solved before it is attached");
            for (tx, &node) in cluster.members.iter_mut().zip(&part.nodes) {
                tx.slot = self.nodes[node].slot.expect("it is stored before it is attached");
            }
            cluster
        })
    }
}

impl Part {
    pub(super) fn forget_if_holds(&mut self, node: usize) {
        if self.nodes.contains(&node) {
            self.cluster = None;
        }
    }

    fn solve(&mut self, staged: &[Staged], solver: &mut Solver, budget_ops: u64) {
        if self.cluster.is_some() {
            return;
        }
        solver.spent_ops += self.nodes.len() as u64;
        if let [node] = self.nodes[..] {
            self.cluster = Some(Cluster::lone(TxSlot::NONE, staged[node].feerate, 0));
            return;
        }
        let (chunk_starts, is_optimal) = match self.inherited_chunk_starts(staged) {
            Some(chunk_starts) => (chunk_starts, true),
            None => self.linearize(staged, solver, budget_ops),
        };
        self.note_positions(staged, solver);
        let mut members = SmallVec::<[ClusterTx; 2]>::with_capacity(self.nodes.len());
        for (position, &node) in self.nodes.iter().enumerate() {
            let ancestors = (self.positions_of(&staged[node].parents, solver).iter())
                .fold(TxSet::single(position), |set, parent| set | members[parent].ancestors);
            members.push(ClusterTx::new(TxSlot::NONE, staged[node].feerate, ancestors));
        }
        self.cluster = Some(Cluster { members, chunk_starts, arrival: 0, is_optimal });
    }

    /// Whole chunks of one optimal cluster are optimal in the order that they had, since none can
    /// be split to advantage and their feerates still fall. That is what eviction and most blocks
    /// leave behind.
    fn inherited_chunk_starts(&self, staged: &[Staged]) -> Option<TxSet> {
        let mut chunk_starts = TxSet::EMPTY;
        let mut position = 0;
        for nodes in self.nodes.chunk_by(|&a, &b| staged[a].old_chunk == staged[b].old_chunk) {
            let total: FeeRate = nodes.iter().map(|&node| staged[node].feerate).sum();
            let is_whole = total == staged[nodes[0]].old_chunk?.feerate();
            if !is_whole || nodes.iter().any(|&node| !staged[node].was_optimal) {
                return None;
            }
            chunk_starts.insert(position);
            position += nodes.len();
        }
        Some(chunk_starts)
    }

    /// Puts the nodes in order, starting from the one that they have. Returns where the chunks
    /// start, and whether they are optimal.
    fn linearize(
        &mut self,
        staged: &[Staged],
        solver: &mut Solver,
        budget_ops: u64,
    ) -> (TxSet, bool) {
        solver.graph.clear();
        self.note_positions(staged, solver);
        for &node in &self.nodes {
            let parents = self.positions_of(&staged[node].parents, solver);
            solver.graph.push(staged[node].feerate, parents).expect("a part is within the limits");
        }
        let result = solver.linearizer.linearize(&solver.graph, Some(&[]), budget_ops);
        solver.spent_ops += result.cost_ops;
        self.nodes = result.order.iter().map(|&index| self.nodes[usize::from(index)]).collect();
        let mut chunk_starts = TxSet::EMPTY;
        let mut position = 0;
        for chunk in result.chunks {
            chunk_starts.insert(position);
            position += chunk.txs.len();
        }
        (chunk_starts, result.optimal)
    }

    fn note_positions(&self, staged: &[Staged], solver: &mut Solver) {
        debug_assert!(self.nodes.len() <= MAX_TXS);
        solver.positions.resize(solver.positions.len().max(staged.len()), 0);
        (0..).zip(&self.nodes).for_each(|(position, &node)| solver.positions[node] = position);
    }

    /// Leaves out those that are not in this part: parents that a block has taken.
    fn positions_of(&self, nodes: &[usize], solver: &Solver) -> TxSet {
        let positions = nodes.iter().map(|node| (node, usize::from(solver.positions[*node])));
        positions.filter(|&(node, at)| self.nodes.get(at) == Some(node)).map(|(_, at)| at).collect()
    }
}

impl Solver {
    pub fn new(seed: u64) -> Self {
        Self {
            linearizer: Linearizer::new(seed),
            graph: Graph::new(),
            positions: Vec::new(),
            spent_ops: 0,
        }
    }
}
