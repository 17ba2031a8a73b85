//! Random graphs that are hard to linearize, for tests, benchmarks and simulated attackers.
//!
//! ```
//! use ferro_linearize::shapes::{Fees, Shape};
//! use rand::{SeedableRng, rngs::SmallRng};
//!
//! let graph = Shape::Bipartite.generate(64, Fees::Rising, &mut SmallRng::seed_from_u64(1));
//! assert_eq!(graph.component(0, graph.all()), graph.all());
//! ```

use rand::Rng;

use crate::{FeeRate, Graph, MAX_TXS, TxSet};

/// How a generated graph's transactions depend on each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// Each spends the one before it.
    Chain,
    /// Each spends one earlier transaction.
    Tree,
    /// Each spends about three earlier transactions.
    Sparse,
    /// Each spends about a third of the earlier transactions.
    Dense,
    /// Four layers, each spending about a quarter of the one above.
    Layered,
    /// Half are parents, and each of the others spends about three of them.
    Bipartite,
    /// Half are parents, and each of the others spends them all: the most edges that can matter.
    CompleteBipartite,
    /// Half are parents, and the `k`th of the others spends the first `k` of them.
    Staircase,
}

/// How a generated graph's fees are drawn. They are never negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fees {
    /// Feerates from 1 to 100, whatever the position.
    Uniform,
    /// Later transactions tend to pay more, so chunks are large and their borders unclear.
    Rising,
    /// A few sizes and whole feerates from 1 to 4, so that many sets tie exactly.
    Tied,
    /// Fees from 1 up to the most that a full graph can hold, over every order of magnitude.
    Extreme,
}

impl Shape {
    /// Every shape.
    pub const ALL: [Self; 8] = [
        Self::Chain,
        Self::Tree,
        Self::Sparse,
        Self::Dense,
        Self::Layered,
        Self::Bipartite,
        Self::CompleteBipartite,
        Self::Staircase,
    ];

    /// A connected graph of `count` transactions, or of [`MAX_TXS`] if that is fewer. Parents have
    /// lower indices than their children, and sizes are from 100 to 1,500.
    pub fn generate(self, count: usize, fees: Fees, rng: &mut impl Rng) -> Graph {
        let count = count.min(MAX_TXS);
        let mut graph = Graph::new();
        for tx in 0..count {
            let mut parents = self.parents(tx, count, rng);
            if tx + 1 == count {
                parents |= loose_ends(&graph, parents);
            }
            graph.push(fees.draw(tx, count, rng), parents).expect("drawn within the limits");
        }
        graph
    }

    fn parents(self, tx: usize, count: usize, rng: &mut impl Rng) -> TxSet {
        let half = count / 2;
        match self {
            _ if tx == 0 => TxSet::EMPTY,
            Self::Chain => TxSet::single(tx - 1),
            Self::Tree => draw_from(0..tx, 1, rng),
            Self::Sparse => draw_from(0..tx, 3, rng),
            Self::Dense => draw_from(0..tx, tx.div_ceil(3), rng),
            Self::Layered => {
                let width = count.div_ceil(4);
                let layer_start = tx - tx % width;
                let Some(above) = layer_start.checked_sub(width) else { return TxSet::EMPTY };
                draw_from(above..layer_start, width.div_ceil(4), rng)
            }
            Self::Bipartite | Self::CompleteBipartite | Self::Staircase if tx < half => {
                TxSet::EMPTY
            }
            Self::Bipartite => draw_from(0..half, 3, rng),
            Self::CompleteBipartite => TxSet::below(half),
            Self::Staircase => TxSet::below(half.min(tx - half + 1)),
        }
    }
}

impl Fees {
    /// Every way of drawing fees.
    pub const ALL: [Self; 4] = [Self::Uniform, Self::Rising, Self::Tied, Self::Extreme];

    fn draw(self, tx: usize, count: usize, rng: &mut impl Rng) -> FeeRate {
        let size = match self {
            Self::Tied => 100 * rng.random_range(1..=2),
            _ => rng.random_range(100..=1_500),
        };
        let fee = match self {
            Self::Uniform => rng.random_range(size..=100 * size),
            Self::Rising => rng.random_range(size..=50 * size) + size * (50 * tx / count) as i64,
            Self::Tied => size * rng.random_range(1..=4),
            Self::Extreme => {
                let most = (i64::MAX / MAX_TXS as i64) >> rng.random_range(0..56);
                rng.random_range(1..=most)
            }
        };
        FeeRate::new(fee, size as u32)
    }
}

fn draw_from(range: std::ops::Range<usize>, draws: usize, rng: &mut impl Rng) -> TxSet {
    (0..draws).map(|_| rng.random_range(range.clone())).collect()
}

/// One transaction of each component of `graph` that holds none of `parents`.
fn loose_ends(graph: &Graph, parents: TxSet) -> TxSet {
    let leads_a_loose_component = |&tx: &usize| {
        let component = graph.component(tx, graph.all());
        component.first() == Some(tx) && !component.overlaps(parents)
    };
    graph.all().iter().filter(leads_a_loose_component).collect()
}
