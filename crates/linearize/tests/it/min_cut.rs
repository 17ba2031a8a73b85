//! Optimal chunks by maximum flow, for graphs too large for brute force.
//!
//! Give each transaction its surplus over the feerate of the whole. The set of greatest surplus
//! that holds its own parents is one side of a minimum cut (Picard, 1976). If that surplus is
//! positive, the set goes first, and each side is solved by itself.

use std::collections::VecDeque;

use ferro_linearize::{Graph, MAX_TXS, TxSet};

use crate::surplus;

const SOURCE: usize = MAX_TXS;
const SINK: usize = MAX_TXS + 1;
const VERTICES: usize = MAX_TXS + 2;
const UNLIMITED: i128 = i128::MAX / 4;

pub fn chunks(graph: &Graph) -> Vec<TxSet> {
    let mut chunks = Vec::new();
    let mut unsolved = vec![graph.all()];
    while let Some(txs) = unsolved.pop() {
        match better_or_equal_part(graph, txs) {
            Some(part) => unsolved.extend([part, txs - part]),
            None => chunks.push(txs),
        }
    }
    chunks
}

/// A proper part of `txs` that can go first without loss, if there is one.
fn better_or_equal_part(graph: &Graph, txs: TxSet) -> Option<TxSet> {
    let mut network = Network::new(graph, txs);
    network.saturate();
    // Where no set has a surplus, what any one vertex still reaches is a minimum cut too.
    std::iter::once(SOURCE).chain(txs.iter()).find_map(|start| {
        let came_from = network.search(start);
        let part: TxSet = txs.iter().filter(|&tx| came_from[tx].is_some()).collect();
        (!part.is_empty() && part != txs).then_some(part)
    })
}

struct Network {
    vertices: Vec<usize>,
    capacity: Vec<[i128; VERTICES]>,
}

impl Network {
    fn new(graph: &Graph, txs: TxSet) -> Self {
        let mut capacity = vec![[0; VERTICES]; VERTICES];
        let whole = graph.total(txs);
        for tx in txs.iter() {
            let surplus = surplus(graph, TxSet::single(tx), whole);
            capacity[SOURCE][tx] = surplus.max(0);
            capacity[tx][SINK] = (-surplus).max(0);
            for parent in (graph.parents(tx) & txs).iter() {
                capacity[tx][parent] = UNLIMITED;
            }
        }
        Self { vertices: txs.iter().chain([SINK]).collect(), capacity }
    }

    /// Edmonds and Karp: fill shortest paths until none is left.
    fn saturate(&mut self) {
        loop {
            let came_from = self.search(SOURCE);
            let mut path = Vec::new();
            let mut to = SINK;
            while let Some(from) = came_from[to].filter(|_| to != SOURCE) {
                path.push((from, to));
                to = from;
            }
            let Some(flow) = path.iter().map(|&(from, to)| self.capacity[from][to]).min() else {
                return;
            };
            for (from, to) in path {
                self.capacity[from][to] -= flow;
                self.capacity[to][from] += flow;
            }
        }
    }

    /// For each vertex that spare capacity reaches from `start`, the one before it.
    fn search(&self, start: usize) -> [Option<usize>; VERTICES] {
        let mut came_from = [None; VERTICES];
        came_from[start] = Some(start);
        let mut queue = VecDeque::from([start]);
        while let Some(from) = queue.pop_front() {
            for &to in &self.vertices {
                if came_from[to].is_none() && self.capacity[from][to] > 0 {
                    came_from[to] = Some(from);
                    queue.push_back(to);
                }
            }
        }
        came_from
    }
}
