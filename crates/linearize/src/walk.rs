//! What cutting each edge of one tree would gain, all found in one pass.

use crate::{Chunk, Graph, MAX_TXS, TxSet};

/// One tree, seen from its root. Each other member heads a *branch*: itself and all beyond it.
#[derive(Clone)]
pub(crate) struct Walk {
    /// The members, root first and each after its stem.
    outwards: [u8; MAX_TXS],
    len: usize,
    /// For each member, its neighbour on the way to the root.
    stems: [u8; MAX_TXS],
    /// For each member, its branch. The root's is the whole tree.
    branches: [Chunk; MAX_TXS],
    /// The members that are a parent of their stem, rather than a child.
    parents_of_stems: TxSet,
}

/// An active dependency.
#[derive(Clone, Copy)]
pub(crate) struct Edge {
    pub(crate) parent: usize,
    pub(crate) child: usize,
    /// What stays joined to the parent if the edge is cut.
    pub(crate) top: TxSet,
}

impl Walk {
    pub(crate) fn new() -> Self {
        Self {
            outwards: [0; MAX_TXS],
            len: 0,
            stems: [0; MAX_TXS],
            branches: [Chunk::default(); MAX_TXS],
            parents_of_stems: TxSet::EMPTY,
        }
    }

    /// Walks the tree that the `active` edges join to `root`, and returns its number of members.
    pub(crate) fn measure(
        &mut self,
        graph: &Graph,
        active: &[TxSet; MAX_TXS],
        root: usize,
    ) -> usize {
        self.outwards[0] = root as u8;
        self.branches[root] = Chunk::single(graph, root);
        let mut len = 1;
        let mut parents_of_stems = TxSet::EMPTY;
        // One flat loop. Nested loops over each member's neighbours mispredict at every member.
        let mut seen = TxSet::single(root);
        let mut frontier = active[root];
        while let Some(tx) = frontier.first() {
            let stem = active[tx] & seen;
            self.stems[tx] = stem.0.trailing_zeros() as u8;
            parents_of_stems |= TxSet(u64::from(graph.children(tx).overlaps(stem)) << tx);
            self.branches[tx] = Chunk::single(graph, tx);
            self.outwards[len] = tx as u8;
            len += 1;
            seen.insert(tx);
            frontier = (frontier | active[tx]) - seen;
        }
        for tx in self.outwards[1..len].iter().rev().map(|&tx| usize::from(tx)) {
            self.branches[usize::from(self.stems[tx])].absorb(self.branches[tx]);
        }
        (self.len, self.parents_of_stems) = (len, parents_of_stems);
        len
    }

    /// Each branch, with how far the parent side of the edge that holds it leads the child side.
    pub(crate) fn gains(&self) -> impl Iterator<Item = (usize, i128)> {
        let whole = self.whole().feerate;
        self.outwards[1..self.len].iter().map(move |&tx| {
            let tx = usize::from(tx);
            let branch = self.branches[tx].feerate;
            let is_top = self.parents_of_stems.contains(tx);
            let top = std::hint::select_unpredictable(is_top, branch, whole - branch);
            (tx, top.lead_over(whole))
        })
    }

    /// The edge that holds `branch`.
    pub(crate) fn edge(&self, branch: usize) -> Edge {
        let (stem, txs) = (self.stems[branch].into(), self.branches[branch].txs);
        if self.parents_of_stems.contains(branch) {
            Edge { parent: branch, child: stem, top: txs }
        } else {
            Edge { parent: stem, child: branch, top: self.whole().txs - txs }
        }
    }

    fn whole(&self) -> Chunk {
        self.branches[usize::from(self.outwards[0])]
    }
}
