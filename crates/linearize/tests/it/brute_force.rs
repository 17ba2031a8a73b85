//! The definition, run as written: try every subset.

use ferro_linearize::{Graph, TxSet};

use crate::surplus;

/// Repeatedly takes the set of highest feerate that holds its own parents, the smallest on a tie.
pub fn chunks(graph: &Graph) -> Vec<TxSet> {
    let mut chunks = Vec::new();
    let mut rest = graph.all();
    while !rest.is_empty() {
        let subsets =
            std::iter::successors(Some(rest.0), |bits| Some(bits.checked_sub(1)? & rest.0));
        let best = subsets
            .map(TxSet)
            .filter(|txs| !txs.is_empty())
            .filter(|&txs| txs.iter().all(|tx| !graph.parents(tx).overlaps(rest - txs)))
            .max_by(|&a, &b| surplus(graph, a, graph.total(b)).cmp(&0).then(b.len().cmp(&a.len())))
            .unwrap();
        chunks.push(best);
        rest -= best;
    }
    chunks
}
