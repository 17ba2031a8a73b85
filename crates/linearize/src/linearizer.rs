use std::cmp::Ordering;

use crate::forest::Forest;
use crate::{Chunk, FeeRate, Graph, MAX_TXS, TxSet, chunk_order};

/// Finds linearizations. It holds the working memory and the random state for any number of calls.
#[derive(Clone)]
pub struct Linearizer {
    forest: Forest,
    order: Order,
    chunks: [Chunk; MAX_TXS],
}

/// The result of [`Linearizer::linearize`], borrowed until the next call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Linearization<'a> {
    /// The index of every transaction, parents before children.
    pub order: &'a [u8],
    /// The chunks of `order`, best first. Each takes its next `txs.len()` entries.
    pub chunks: &'a [Chunk],
    /// Whether `order` is proven optimal. If so, every chunk is connected, and none has a part
    /// that could go first at the same feerate.
    pub optimal: bool,
    /// The work done, in the unit of the budget.
    pub cost_ops: u64,
}

impl Linearizer {
    /// A linearizer whose choices follow from `seed`. Someone who knows the seed can search for a
    /// graph that takes it long to solve, though never for one that it solves wrongly.
    pub fn new(seed: u64) -> Self {
        Self {
            forest: Forest::new(seed),
            order: Order { txs: [0; MAX_TXS], len: 0, placed: TxSet::EMPTY },
            chunks: [Chunk::default(); MAX_TXS],
        }
    }

    /// Orders `graph` at least as well as `old_order` does, and optimally if the budget allows.
    ///
    /// Any list will do for `old_order`: transactions that it lacks come last, ancestors
    /// that it has too late are moved up, and repeated or unknown indices are ignored.
    ///
    /// An operation is one look at a transaction or a chunk, and takes about 15 ns. No step
    /// begins once `budget_ops` is spent, but loading the old order and writing out the new one
    /// always happen. Only the order carries over between calls, not the unfinished proof, so a
    /// graph that ran out of budget should get a larger one next time.
    ///
    /// In an optimal order, ties between chunks go to the smaller and then to the lowest index.
    /// Inside a chunk, the next transaction is the one of highest feerate whose parents are
    /// placed, with ties broken likewise.
    pub fn linearize(
        &mut self,
        graph: &Graph,
        old_order: Option<&[u8]>,
        budget_ops: u64,
    ) -> Linearization<'_> {
        self.order.complete(graph, old_order.unwrap_or_default());
        let mut optimal = true;
        let mut cost_ops = graph.len() as u64;
        // A chain, which includes every lone transaction and pair, has no other order.
        if !self.order.is_chain(graph) {
            self.forest.load(graph, self.order.as_slice());
            optimal = self.forest.improve(graph, budget_ops);
            let count = self.forest.write_chunks(graph, &mut self.chunks);
            cost_ops += self.forest.cost_ops();
            self.order.arrange(graph, &mut self.chunks[..count]);
        }
        let order = self.order.as_slice();
        let chunks = chunk_order(graph, order, &mut self.chunks);
        Linearization { order, chunks, optimal, cost_ops }
    }
}

/// A linearization being written from the front.
#[derive(Clone)]
struct Order {
    txs: [u8; MAX_TXS],
    len: usize,
    placed: TxSet,
}

impl Order {
    /// Becomes the linearization of `graph` that is closest to `hint`.
    fn complete(&mut self, graph: &Graph, hint: &[u8]) {
        self.clear();
        for tx in hint.iter().map(|&tx| usize::from(tx)).filter(|&tx| tx < graph.len()) {
            self.extend(graph, graph.ancestors(tx) - self.placed);
        }
        self.extend(graph, graph.all() - self.placed);
    }

    /// Becomes `chunks`, best first, with parents first among those of equal feerate.
    fn arrange(&mut self, graph: &Graph, chunks: &mut [Chunk]) {
        self.clear();
        chunks.sort_unstable_by(|a, b| {
            best_first(a.feerate, b.feerate).then_with(|| a.txs.first().cmp(&b.txs.first()))
        });
        for next in 0..chunks.len() {
            let is_ready = |chunk: &Chunk| {
                chunk.txs.iter().all(|tx| graph.parents(tx).is_subset(self.placed | chunk.txs))
            };
            let ready = chunks[next..].iter().position(is_ready).expect("chunks form no cycle");
            chunks[next..=next + ready].rotate_right(1);
            self.extend(graph, chunks[next].txs);
        }
    }

    /// Appends `txs`, whose other ancestors are all placed, taking the best that is ready each time.
    fn extend(&mut self, graph: &Graph, txs: TxSet) {
        let mut ready = self.ready_among(graph, txs);
        while let Some(tx) =
            ready.iter().min_by(|&a, &b| best_first(graph.feerate(a), graph.feerate(b)))
        {
            self.txs[self.len] = tx as u8;
            self.len += 1;
            self.placed.insert(tx);
            ready.remove(tx);
            ready |= self.ready_among(graph, graph.children(tx) & txs);
        }
    }

    fn ready_among(&self, graph: &Graph, txs: TxSet) -> TxSet {
        txs.iter().filter(|&tx| graph.parents(tx).is_subset(self.placed)).collect()
    }

    fn is_chain(&self, graph: &Graph) -> bool {
        self.as_slice()
            .windows(2)
            .all(|pair| graph.parents(pair[1].into()).contains(pair[0].into()))
    }

    fn clear(&mut self) {
        self.len = 0;
        self.placed = TxSet::EMPTY;
    }

    fn as_slice(&self) -> &[u8] {
        &self.txs[..self.len]
    }
}

fn best_first(a: FeeRate, b: FeeRate) -> Ordering {
    b.cmp_rate(a).then(a.size.cmp(&b.size))
}
