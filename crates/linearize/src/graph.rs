use std::fmt;

use crate::{FeeRate, MAX_TXS, TxSet};

/// Up to [`MAX_TXS`] transactions and their dependencies. It need not be connected.
///
/// A transaction is known by its index, counted from zero in the order of [`Graph::push`]. A graph
/// never has a cycle, and the fee and size of any set of its transactions fit in a [`FeeRate`].
/// Methods that read panic on an index that the graph does not have.
///
/// It lives in 3 KiB without allocating; keep one and [`clear`](Graph::clear) it between uses.
#[derive(Clone)]
pub struct Graph {
    nodes: [Node; MAX_TXS],
    len: usize,
    /// The total size, and the total of the fees without their signs.
    magnitude: FeeRate,
}

#[derive(Clone, Copy, Default)]
struct Node {
    feerate: FeeRate,
    parents: TxSet,
    children: TxSet,
    ancestors: TxSet,
    descendants: TxSet,
}

/// Why a [`Graph`] refused a change. The graph is then as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GraphError {
    /// It already holds [`MAX_TXS`] transactions.
    #[error("a graph holds at most {MAX_TXS} transactions")]
    Full,
    /// A transaction without size has no feerate.
    #[error("a transaction's size is zero")]
    ZeroSize,
    /// The sizes, or the fees without their signs, would add up to more than a [`FeeRate`] holds.
    #[error("the total fee or size overflows")]
    Overflow,
    /// An index is not that of a transaction in the graph.
    #[error("no transaction has that index")]
    UnknownTx,
    /// A transaction would be its own ancestor.
    #[error("the dependencies would form a cycle")]
    Cycle,
}

impl Graph {
    /// An empty graph.
    pub fn new() -> Self {
        Self { nodes: [Node::default(); MAX_TXS], len: 0, magnitude: FeeRate::ZERO }
    }

    /// Empties the graph, in constant time.
    #[inline]
    pub fn clear(&mut self) {
        self.len = 0;
        self.magnitude = FeeRate::ZERO;
    }

    /// Adds a transaction that spends `parents`, and returns its index.
    pub fn push(&mut self, feerate: FeeRate, parents: TxSet) -> Result<usize, GraphError> {
        if self.len == MAX_TXS {
            return Err(GraphError::Full);
        }
        if feerate.size == 0 {
            return Err(GraphError::ZeroSize);
        }
        if !parents.is_subset(self.all()) {
            return Err(GraphError::UnknownTx);
        }
        let fee = self.magnitude.fee.checked_add_unsigned(feerate.fee.unsigned_abs());
        let size = self.magnitude.size.checked_add(feerate.size);
        let (fee, size) = fee.zip(size).ok_or(GraphError::Overflow)?;
        self.magnitude = FeeRate::new(fee, size);

        let tx = self.len;
        let itself = TxSet::single(tx);
        self.nodes[tx] =
            Node { feerate, ancestors: itself, descendants: itself, ..Node::default() };
        self.len += 1;
        self.link(tx, parents);
        Ok(tx)
    }

    /// Makes `child` depend on `parents` too, whichever of them was pushed first.
    pub fn add_parents(&mut self, child: usize, parents: TxSet) -> Result<(), GraphError> {
        if child >= self.len || !parents.is_subset(self.all()) {
            return Err(GraphError::UnknownTx);
        }
        if parents.overlaps(self.descendants(child)) {
            return Err(GraphError::Cycle);
        }
        self.link(child, parents);
        Ok(())
    }

    fn link(&mut self, child: usize, parents: TxSet) {
        let mut above = TxSet::EMPTY;
        for parent in parents.iter() {
            self.nodes[parent].children.insert(child);
            above |= self.nodes[parent].ancestors;
        }
        self.nodes[child].parents |= parents;
        let below = self.nodes[child].descendants;
        for ancestor in above.iter() {
            self.nodes[ancestor].descendants |= below;
        }
        for descendant in below.iter() {
            self.nodes[descendant].ancestors |= above;
        }
    }

    /// The number of transactions.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no transactions.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The set of all transactions.
    #[inline]
    pub fn all(&self) -> TxSet {
        TxSet::below(self.len)
    }

    /// The fee and size of `tx` alone.
    #[inline]
    pub fn feerate(&self, tx: usize) -> FeeRate {
        self.node(tx).feerate
    }

    /// The fee and size of `txs` together.
    pub fn total(&self, txs: TxSet) -> FeeRate {
        txs.iter().map(|tx| self.feerate(tx)).sum()
    }

    /// The transactions that `tx` spends.
    #[inline]
    pub fn parents(&self, tx: usize) -> TxSet {
        self.node(tx).parents
    }

    /// The transactions that spend `tx`.
    #[inline]
    pub fn children(&self, tx: usize) -> TxSet {
        self.node(tx).children
    }

    /// `tx` and everything that it depends on.
    #[inline]
    pub fn ancestors(&self, tx: usize) -> TxSet {
        self.node(tx).ancestors
    }

    /// `tx` and everything that depends on it.
    #[inline]
    pub fn descendants(&self, tx: usize) -> TxSet {
        self.node(tx).descendants
    }

    /// `tx` and everything joined to it by spends among the transactions of `within`.
    pub fn component(&self, tx: usize, within: TxSet) -> TxSet {
        within.reach(tx, |tx| self.parents(tx) | self.children(tx))
    }

    #[inline]
    fn node(&self, tx: usize) -> &Node {
        &self.nodes[..self.len][tx]
    }
}

impl Default for Graph {
    fn default() -> Self {
        Self::new()
    }
}

impl fmt::Debug for Graph {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let nodes = self.nodes[..self.len].iter();
        let rows = nodes.map(|node| (node.feerate.fee, node.feerate.size, node.parents));
        f.debug_map().entries(rows.enumerate()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIT: FeeRate = FeeRate::new(1, 1);

    #[test]
    fn a_late_parent_reaches_every_descendant() -> Result<(), GraphError> {
        let mut graph = Graph::new();
        let child = graph.push(UNIT, TxSet::EMPTY)?;
        let grandchild = graph.push(UNIT, TxSet::single(child))?;
        let parent = graph.push(UNIT, TxSet::EMPTY)?;
        graph.add_parents(child, TxSet::single(parent))?;
        assert_eq!(graph.ancestors(grandchild), graph.all());
        assert_eq!(graph.descendants(parent), graph.all());
        let ends = TxSet::from_iter([parent, grandchild]);
        assert_eq!(graph.component(parent, ends), TxSet::single(parent));
        assert_eq!(graph.add_parents(parent, TxSet::single(grandchild)), Err(GraphError::Cycle));
        Ok(())
    }

    #[test]
    fn bad_input_is_refused_and_changes_nothing() -> Result<(), GraphError> {
        let mut graph = Graph::new();
        graph.push(FeeRate::new(-5, 5), TxSet::EMPTY)?;
        for (feerate, parents, error) in [
            (FeeRate::new(1, 0), TxSet::EMPTY, GraphError::ZeroSize),
            (FeeRate::new(i64::MAX, 1), TxSet::EMPTY, GraphError::Overflow),
            (FeeRate::new(i64::MIN, 1), TxSet::EMPTY, GraphError::Overflow),
            (FeeRate::new(1, u32::MAX), TxSet::EMPTY, GraphError::Overflow),
            (UNIT, TxSet::single(1), GraphError::UnknownTx),
        ] {
            assert_eq!(graph.push(feerate, parents), Err(error));
        }
        assert_eq!(graph.add_parents(1, TxSet::single(0)), Err(GraphError::UnknownTx));
        for tx in 1..MAX_TXS {
            assert_eq!(graph.push(UNIT, TxSet::single(0)), Ok(tx));
        }
        assert_eq!(graph.push(UNIT, TxSet::EMPTY), Err(GraphError::Full));
        Ok(())
    }
}
