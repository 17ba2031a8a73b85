//! The linearizer against two exact methods that share no code with it.

mod brute_force;
mod min_cut;

use std::cmp::Ordering;

use ferro_linearize::shapes::{Fees, Shape};
use ferro_linearize::{
    Chunk, FeeRate, Graph, Linearization, Linearizer, MAX_TXS, TxSet, chunk_order, compare_diagrams,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

#[test]
fn chunks_equal_brute_force_on_small_graphs() {
    for_each_case(120_000, |rng, linearizer| {
        let graph = random_graph(rng.random_range(0..=10), rng);
        let start = random_order(&graph, rng);
        let result = linearizer.linearize(&graph, Some(&start), u64::MAX);
        assert_optimal(&graph, result, brute_force::chunks(&graph));
    });
}

#[test]
fn chunks_equal_min_cut_on_large_graphs() {
    for_each_case(4_000, |rng, linearizer| {
        let count = if rng.random() { MAX_TXS } else { rng.random_range(2..MAX_TXS) };
        let graph = random_graph(count, rng);
        let result = linearizer.linearize(&graph, None, u64::MAX);
        assert_optimal(&graph, result, min_cut::chunks(&graph));
    });
}

#[test]
fn any_budget_leaves_the_order_no_worse() {
    for_each_case(10_000, |rng, linearizer| {
        let graph = random_graph(rng.random_range(1..=MAX_TXS), rng);
        let mut order = random_order(&graph, rng);
        for budget_ops in [0, rng.random_range(0..500), rng.random_range(0..3_000)] {
            let mut buffer = [Chunk::default(); MAX_TXS];
            let before = chunk_order(&graph, &order, &mut buffer);
            let result = linearizer.linearize(&graph, Some(&order), budget_ops);
            assert_well_formed(&graph, result);
            let change = compare_diagrams(feerates(result.chunks), feerates(before));
            assert!(change.is_some_and(Ordering::is_ge), "{change:?} from {order:?} in {graph:?}");
            assert!(result.cost_ops <= budget_ops + (MAX_TXS * MAX_TXS) as u64);
            order = result.order.to_vec();
            if result.optimal {
                assert_eq!(order, linearizer.linearize(&graph, None, u64::MAX).order);
            }
        }
    });
}

#[test]
fn the_optimal_order_depends_on_the_graph_alone() {
    for_each_case(10_000, |rng, linearizer| {
        let graph = random_graph(rng.random_range(1..=MAX_TXS), rng);
        let nonsense: Vec<u8> = (0..100).map(|_| rng.random_range(0..80)).collect();
        let mut other = Linearizer::new(rng.random());
        assert_eq!(
            linearizer.linearize(&graph, None, u64::MAX).order,
            other.linearize(&graph, Some(&nonsense), u64::MAX).order,
            "{graph:?}"
        );
    });
}

#[test]
fn diagrams_compare_as_they_do_at_every_unit_of_size() {
    // Heights are in twelfths, which are whole numbers for chunks of size 1 to 4.
    fn heights(chunks: &[FeeRate]) -> impl Iterator<Item = i64> {
        let slopes = chunks.iter().flat_map(|chunk| {
            std::iter::repeat_n(12 * chunk.fee / i64::from(chunk.size), chunk.size as usize)
        });
        slopes.chain(std::iter::repeat(0)).take(20).scan(0, |height, slope| {
            *height += slope;
            Some(*height)
        })
    }
    for_each_case(50_000, |rng, _| {
        let [left, right] = [(); 2].map(|()| {
            let mut chunks: Vec<_> = (0..rng.random_range(0..5))
                .map(|_| FeeRate::new(rng.random_range(-1..5), rng.random_range(1..=4)))
                .collect();
            chunks.sort_by(|a, b| b.cmp_rate(*a));
            chunks
        });
        let somewhere = |side| heights(&left).zip(heights(&right)).any(|(l, r)| l.cmp(&r) == side);
        let (above, below) = (somewhere(Ordering::Greater), somewhere(Ordering::Less));
        let expected = (!(above && below)).then(|| above.cmp(&below));
        assert_eq!(compare_diagrams(left, right), expected);
    });
}

/// Runs `check` with seeds from zero up. `FERRO_EFFORT=N` runs N times as many, and `FERRO_SEED`
/// runs one.
fn for_each_case(cases: u64, check: impl Fn(&mut SmallRng, &mut Linearizer)) {
    struct Replay(u64);
    impl Drop for Replay {
        fn drop(&mut self) {
            if std::thread::panicking() {
                eprintln!("replay: FERRO_SEED={} cargo test -p ferro-linearize", self.0);
            }
        }
    }
    let setting = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect(name));
    let all = 0..cases * setting("FERRO_EFFORT").unwrap_or(1);
    for seed in setting("FERRO_SEED").map_or(all, |seed| seed..seed + 1) {
        let _replay = Replay(seed);
        let mut rng = SmallRng::seed_from_u64(seed);
        // Whatever an unfinished search leaves behind must not matter to the next.
        let mut linearizer = Linearizer::new(seed);
        linearizer.linearize(&Shape::Sparse.generate(12, Fees::Tied, &mut rng), None, 60);
        check(&mut rng, &mut linearizer);
    }
}

/// Any shape and fees, with shuffled indices; sometimes in pieces, or with negative fees.
fn random_graph(count: usize, rng: &mut SmallRng) -> Graph {
    let fees = *Fees::ALL.choose(rng).unwrap();
    let model = Shape::ALL.choose(rng).unwrap().generate(count, fees, rng);
    let discount = *[0, 0, 0, 2, 50].choose(rng).unwrap();
    let edges_kept = *[1.0, 1.0, 0.6].choose(rng).unwrap();
    let mut old_index: Vec<usize> = (0..count).collect();
    old_index.shuffle(rng);

    let mut graph = Graph::new();
    for &old in &old_index {
        let FeeRate { fee, size } = model.feerate(old);
        graph.push(FeeRate::new(fee - discount * i64::from(size), size), TxSet::EMPTY).unwrap();
    }
    for (child, &old) in old_index.iter().enumerate() {
        let parents = (0..count).filter(|&tx| model.parents(old).contains(old_index[tx]));
        graph
            .add_parents(child, parents.filter(|_| rng.random_bool(edges_kept)).collect())
            .unwrap();
    }
    graph
}

fn random_order(graph: &Graph, rng: &mut SmallRng) -> Vec<u8> {
    let mut rest = graph.all();
    let mut order = Vec::new();
    while !rest.is_empty() {
        let ready: Vec<_> = rest.iter().filter(|&tx| !graph.parents(tx).overlaps(rest)).collect();
        let tx = *ready.choose(rng).unwrap();
        order.push(tx as u8);
        rest.remove(tx);
    }
    order
}

fn assert_optimal(graph: &Graph, result: Linearization, mut expected: Vec<TxSet>) {
    assert!(result.optimal);
    assert_well_formed(graph, result);
    let mut found: Vec<_> = result.chunks.iter().map(|chunk| chunk.txs).collect();
    found.sort_by_key(|txs| txs.0);
    expected.sort_by_key(|txs| txs.0);
    assert_eq!(found, expected, "{graph:?}");
}

/// The order has everything once, parents first, and the chunks cut it up at falling feerates.
fn assert_well_formed(graph: &Graph, result: Linearization) {
    let mut placed = TxSet::EMPTY;
    let mut order = result.order.iter().map(|&tx| usize::from(tx));
    for chunk in result.chunks {
        assert_eq!(chunk.feerate, graph.total(chunk.txs));
        for tx in order.by_ref().take(chunk.txs.len()) {
            assert!(chunk.txs.contains(tx) && graph.parents(tx).is_subset(placed), "{graph:?}");
            placed.insert(tx);
        }
    }
    assert_eq!((placed, result.order.len()), (graph.all(), graph.len()));
    assert!(feerates(result.chunks).is_sorted_by(|a, b| a.cmp_rate(*b).is_ge()));
}

fn feerates(chunks: &[Chunk]) -> impl Iterator<Item = FeeRate> {
    chunks.iter().map(|chunk| chunk.feerate)
}

/// `fee(txs) − feerate × size(txs)`, scaled to a whole number: the oracles' own arithmetic.
fn surplus(graph: &Graph, txs: TxSet, feerate: FeeRate) -> i128 {
    let each = txs.iter().map(|tx| graph.feerate(tx)).map(|FeeRate { fee, size }| {
        i128::from(fee) * i128::from(feerate.size) - i128::from(feerate.fee) * i128::from(size)
    });
    each.sum()
}
