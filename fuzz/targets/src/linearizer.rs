//! The linearizer against brute force.

use std::cmp::Ordering;

use ferro_linearize::{
    Chunk, FeeRate, Graph, Linearization, Linearizer, MAX_TXS, TxSet, compare_diagrams,
};

use crate::choices::Choices;

/// Larger graphs have too many subsets, and are compared with a second search instead.
const BRUTE_FORCE_TXS: usize = 11;

pub(crate) fn run(input: &[u8]) {
    let mut choices = Choices(input);
    let mut linearizer = Linearizer::new(choices.number());
    let (budget_ops, hint) = (choices.number(), choices.list(16, Choices::byte));
    let mut graph = Graph::new();
    while !choices.is_spent() && graph.len() < MAX_TXS {
        let feerate = FeeRate::new(choices.number().cast_signed(), choices.number() as u32);
        let parents = choices.list(8, |choices| choices.below(graph.len()));
        // What overflows is refused, and leaves the graph as it was.
        let _ = graph.push(feerate, parents.into_iter().collect::<TxSet>() & graph.all());
    }

    let first = linearizer.linearize(&graph, Some(&hint), budget_ops);
    assert_parents_first(&graph, first);
    let (order, chunks) = (first.order.to_vec(), first.chunks.to_vec());
    let best = linearizer.linearize(&graph, Some(&order), u64::MAX);
    assert_parents_first(&graph, best);
    let feerates = |chunks: &[Chunk]| chunks.iter().map(|chunk| chunk.feerate).collect::<Vec<_>>();
    let change = compare_diagrams(feerates(best.chunks), feerates(&chunks));
    assert!(best.optimal && change.is_some_and(Ordering::is_ge));
    assert_eq!(best.order, Linearizer::new(0).linearize(&graph, None, u64::MAX).order);
    if graph.len() <= BRUTE_FORCE_TXS {
        assert_no_subset_is_better(&graph, best.chunks);
    }
}

fn assert_parents_first(graph: &Graph, result: Linearization) {
    let mut placed = TxSet::EMPTY;
    for tx in result.order.iter().map(|tx| usize::from(*tx)) {
        assert!(graph.parents(tx).is_subset(placed));
        placed.insert(tx);
    }
    assert_eq!((placed, result.order.len()), (graph.all(), graph.len()));
}

fn assert_no_subset_is_better(graph: &Graph, chunks: &[Chunk]) {
    let mut rest = graph.all();
    for chunk in chunks {
        let ours = graph.total(chunk.txs);
        let is_closed = |txs: &TxSet| {
            txs.is_subset(rest) && txs.iter().all(|tx| !graph.parents(tx).overlaps(rest - *txs))
        };
        for txs in (1..=rest.0).map(TxSet).filter(is_closed) {
            let other = graph.total(txs);
            let lead = i128::from(ours.fee) * i128::from(other.size)
                - i128::from(other.fee) * i128::from(ours.size);
            let is_part = txs != chunk.txs && txs.is_subset(chunk.txs);
            assert!(lead > 0 || lead == 0 && !is_part, "{txs:?} beats {chunk:?} in {graph:?}");
        }
        rest -= chunk.txs;
    }
    assert!(rest.is_empty());
}
