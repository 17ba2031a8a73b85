//! The search: chunks as trees of *active* dependencies, cut and merged until no cut pays.
//!
//! Between steps, every dependency that joins two chunks has the strictly higher feerate on the
//! parent's side. So the chunks, sorted by feerate, are always a linearization.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::walk::{Edge, Walk};
use crate::{Chunk, Graph, MAX_TXS, TxSet};

/// After this many cuts in a row that split nothing, one is chosen at random. Always taking the
/// best cut can go round in a circle, and an attacker could build a graph on which it does.
const STALLS_BEFORE_RANDOM_CUT: u8 = 3;

#[derive(Clone)]
pub(crate) struct Forest {
    /// For each transaction, the parents and children that active edges join it to.
    active: [TxSet; MAX_TXS],
    /// For each transaction, the member of its tree that stands for the tree.
    root_of: [u8; MAX_TXS],
    /// The trees, each at the index of its root.
    trees: [Tree; MAX_TXS],
    roots: TxSet,
    /// The roots of trees that may have an edge worth cutting.
    unproven: TxSet,
    /// The roots of proven trees with an edge whose two sides have the same feerate.
    tied: TxSet,
    walk: Walk,
    rng: SmallRng,
    cost_ops: u64,
}

#[derive(Clone, Copy, Default)]
struct Tree {
    chunk: Chunk,
    /// The parents of its members, whether inside it or not.
    parents: TxSet,
    /// The children of its members, likewise.
    children: TxSet,
    stalls: u8,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Up,
    Down,
}

impl Forest {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            active: [TxSet::EMPTY; MAX_TXS],
            root_of: [0; MAX_TXS],
            trees: [Tree::default(); MAX_TXS],
            roots: TxSet::EMPTY,
            unproven: TxSet::EMPTY,
            tied: TxSet::EMPTY,
            walk: Walk::new(),
            rng: SmallRng::seed_from_u64(seed),
            cost_ops: 0,
        }
    }

    /// Starts afresh, with chunks at least as good as those of the linearization `order`.
    pub(crate) fn load(&mut self, graph: &Graph, order: &[u8]) {
        (self.roots, self.unproven, self.tied) = Default::default();
        self.cost_ops = 0;
        for tx in order.iter().map(|&tx| usize::from(tx)) {
            self.active[tx] = TxSet::EMPTY;
            self.plant(graph, tx, TxSet::single(tx));
            self.settle(graph, tx, Direction::Up);
        }
    }

    /// Works until the chunks are optimal, or returns false when the budget is spent.
    pub(crate) fn improve(&mut self, graph: &Graph, budget_ops: u64) -> bool {
        // Trees take turns, so that a hard one cannot keep the budget from the others.
        let mut turn = 0;
        while let Some(root) = self.unproven.next_from(turn) {
            if self.cost_ops >= budget_ops {
                return false;
            }
            if let Some(edge) = self.choose_cut(graph, root) {
                self.cut(graph, root, edge);
            }
            turn = root + 1;
        }
        true
    }

    /// Writes the chunks, in no order, and returns their number.
    pub(crate) fn write_chunks(&mut self, graph: &Graph, chunks: &mut [Chunk; MAX_TXS]) -> usize {
        let mut count = 0;
        let mut write = |chunk| {
            chunks[count] = chunk;
            count += 1;
        };
        for root in self.roots.iter() {
            if self.tied.contains(root) {
                self.split_ties(graph, root, &mut write);
            } else {
                write(self.trees[root].chunk);
            }
        }
        count
    }

    pub(crate) fn cost_ops(&self) -> u64 {
        self.cost_ops
    }

    /// An edge whose parent side beats its child side. If there is none, the tree is proven.
    fn choose_cut(&mut self, graph: &Graph, root: usize) -> Option<Edge> {
        self.walk_tree(graph, root);
        let (mut branch, gain) = self.walk.gains().max_by_key(|&(_, gain)| gain)?;
        if gain <= 0 {
            self.unproven.remove(root);
            if gain == 0 {
                self.tied.insert(root);
            }
            return None;
        }
        if self.trees[root].stalls == STALLS_BEFORE_RANDOM_CUT {
            self.trees[root].stalls = 0;
            let paying = self.walk.gains().filter(|&(_, gain)| gain > 0);
            let paying = paying.map(|(branch, _)| branch).collect();
            branch = self.pick(paying);
        }
        Some(self.walk.edge(branch))
    }

    fn cut(&mut self, graph: &Graph, root: usize, edge: Edge) {
        self.active[edge.parent].remove(edge.child);
        self.active[edge.child].remove(edge.parent);
        let top = edge.top;
        let bottom = self.trees[root].chunk.txs - top;

        // If the top also depends on the bottom it cannot leave. The chunk stays, on a new tree.
        let needed = top.iter().fold(TxSet::EMPTY, |set, tx| set | graph.parents(tx)) & bottom;
        if !needed.is_empty() {
            self.activate(graph, needed, top);
            self.trees[root].stalls += 1;
            return;
        }

        self.uproot(root);
        self.plant(graph, edge.parent, top);
        self.plant(graph, edge.child, bottom);
        self.settle(graph, edge.parent, Direction::Up);
        self.settle(graph, self.root_of[edge.child].into(), Direction::Down);
    }

    /// Merges a tree with its worst parent, or its best child, for as long as they are out of order.
    fn settle(&mut self, graph: &Graph, mut root: usize, direction: Direction) {
        while let Some(other) = self.most_out_of_order(root, direction) {
            root = match direction {
                Direction::Up => self.merge(graph, other, root),
                Direction::Down => self.merge(graph, root, other),
            };
        }
    }

    fn most_out_of_order(&mut self, root: usize, direction: Direction) -> Option<usize> {
        let tree = &self.trees[root];
        let neighbours = if direction == Direction::Up { tree.parents } else { tree.children };
        let mut unseen = neighbours - tree.chunk.txs;
        let mut bar = tree.chunk.feerate;
        let mut found = None;
        while let Some(tx) = unseen.first() {
            let other = usize::from(self.root_of[tx]);
            let Chunk { txs, feerate } = self.trees[other].chunk;
            let (upper, lower) =
                if direction == Direction::Up { (feerate, bar) } else { (bar, feerate) };
            if upper.cmp_rate(lower).is_le() {
                (found, bar) = (Some(other), feerate);
            }
            unseen -= txs;
            self.cost_ops += 1;
        }
        found
    }

    /// Joins the tree `upper` to the tree `lower`, which depends on it. Returns the new root.
    fn merge(&mut self, graph: &Graph, upper: usize, lower: usize) -> usize {
        let (top, bottom) = (self.trees[upper].chunk.txs, self.trees[lower].chunk.txs);
        self.activate(graph, self.trees[lower].parents & top, bottom);

        let (root, joining) =
            if top.len() >= bottom.len() { (upper, lower) } else { (lower, upper) };
        let Tree { chunk, parents, children, .. } = self.trees[joining];
        for tx in chunk.txs.iter() {
            self.root_of[tx] = root as u8;
            self.cost_ops += 1;
        }
        let tree = &mut self.trees[root];
        tree.chunk.absorb(chunk);
        tree.parents |= parents;
        tree.children |= children;
        self.uproot(joining);
        self.tied.remove(root);
        self.unproven.insert(root);
        root
    }

    /// Activates a random edge from one of `parents`, which all have a child in `bottom`.
    fn activate(&mut self, graph: &Graph, parents: TxSet, bottom: TxSet) {
        let parent = self.pick(parents);
        let child = self.pick(graph.children(parent) & bottom);
        self.active[parent].insert(child);
        self.active[child].insert(parent);
    }

    /// Records `txs`, which active edges already span, as a tree.
    fn plant(&mut self, graph: &Graph, root: usize, txs: TxSet) {
        let mut tree = Tree::default();
        for tx in txs.iter() {
            tree.chunk.absorb(Chunk::single(graph, tx));
            tree.parents |= graph.parents(tx);
            tree.children |= graph.children(tx);
            self.root_of[tx] = root as u8;
            self.cost_ops += 1;
        }
        self.trees[root] = tree;
        self.roots.insert(root);
        if txs != TxSet::single(root) {
            self.unproven.insert(root);
        }
    }

    fn uproot(&mut self, root: usize) {
        self.roots.remove(root);
        self.unproven.remove(root);
        self.tied.remove(root);
    }

    /// Splits a proven tree as finely as its feerate allows.
    ///
    /// In a proven tree, an edge of negative gain is a child side subsidizing a parent side. A set
    /// can go first at the chunk's feerate exactly if it holds its members' parents and every child
    /// that subsidizes them. The finest chunks are therefore the groups whose members all need each
    /// other in one of those two ways: strongly connected components.
    fn split_ties(&mut self, graph: &Graph, root: usize, write: &mut impl FnMut(Chunk)) {
        self.walk_tree(graph, root);
        let mut subsidies = [TxSet::EMPTY; MAX_TXS];
        for (branch, _) in self.walk.gains().filter(|&(_, gain)| gain < 0) {
            let Edge { parent, child, .. } = self.walk.edge(branch);
            subsidies[parent].insert(child);
            subsidies[child].insert(parent);
        }
        let mut rest = self.trees[root].chunk.txs;
        while let Some(tx) = rest.first() {
            let needed = rest.reach(tx, |tx| graph.parents(tx) | subsidies[tx]);
            let txs = needed.reach(tx, |tx| graph.children(tx) | subsidies[tx]);
            write(Chunk { txs, feerate: graph.total(txs) });
            rest -= txs;
            self.cost_ops += needed.len() as u64;
        }
    }

    fn walk_tree(&mut self, graph: &Graph, root: usize) {
        self.cost_ops += self.walk.measure(graph, &self.active, root) as u64;
    }

    /// A random member of a set that has one.
    fn pick(&mut self, set: TxSet) -> usize {
        let index = (u64::from(self.rng.next_u32()) * set.len() as u64) >> 32;
        set.iter().nth(index as usize).expect("there is something to choose from")
    }
}
