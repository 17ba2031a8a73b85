//! Times the linearizer from cold, on graphs that it has never seen.
//!
//! Each graph is solved once in each of three passes, with the same random choices, and its time is
//! the least of the three. That removes interruptions by other programs, while the thousands of
//! graphs between two visits keep the branch predictor from learning any of them.

use std::hint::black_box;
use std::time::Instant;

use ferro_linearize::shapes::{Fees, Shape};
use ferro_linearize::{Graph, Linearizer, MAX_TXS, TxSet};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const GRAPHS_PER_KIND: usize = 1_000;
const PASSES: usize = 3;
const GENERATIONS: usize = 3_000;

fn main() {
    let seed = std::env::var("FERRO_SEED").map_or(1, |text| text.parse().expect("a number"));
    println!("| Graphs | mean µs | slowest µs | mean ops | most ops | ns an op |");
    println!("|---|--:|--:|--:|--:|--:|");
    let mut hard = Vec::new();
    for shape in Shape::ALL {
        let samples = measure(&[shape], MAX_TXS, seed);
        report(&format!("64, {shape:?}"), &samples);
        if !matches!(shape, Shape::Chain | Shape::Tree) {
            hard.extend(samples);
        }
    }
    report("64, all but chains and trees", &hard);
    report("64, bred to be slow", &breed_and_measure(seed));
    for count in [1, 2, 3, 4, 5, 8, 16, 32] {
        report(&format!("{count}, all shapes"), &measure(&Shape::ALL, count, seed));
    }
}

#[derive(Clone, Copy)]
struct Sample {
    nanos: u64,
    ops: u64,
}

fn measure(shapes: &[Shape], count: usize, seed: u64) -> Vec<Sample> {
    let total = shapes.len() * Fees::ALL.len() * GRAPHS_PER_KIND;
    least_of_passes(|| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut linearizer = Linearizer::new(seed);
        let sample = |index: usize| {
            let fees = Fees::ALL[index / shapes.len() % Fees::ALL.len()];
            solve(&mut linearizer, &shapes[index % shapes.len()].generate(count, fees, &mut rng))
        };
        (0..total).map(sample).collect()
    })
}

fn least_of_passes(pass: impl Fn() -> Vec<Sample>) -> Vec<Sample> {
    let mut samples = pass();
    for _ in 1..PASSES {
        for (sample, again) in samples.iter_mut().zip(pass()) {
            sample.nanos = sample.nanos.min(again.nanos);
        }
    }
    samples
}

/// An attacker who does not know the seed keeps every small change that costs more operations under
/// eight seeds of its own. Its slowest graph is then timed under a thousand others.
fn breed_and_measure(seed: u64) -> Vec<Sample> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let ops_under = |graph: &Graph, seeds: std::ops::Range<u64>| -> u64 {
        seeds.map(|seed| solve(&mut Linearizer::new(seed), graph).ops).sum()
    };
    let bred = [Shape::Dense, Shape::CompleteBipartite, Shape::Staircase].map(|shape| {
        let mut slowest = (0, shape.generate(MAX_TXS, Fees::Rising, &mut rng));
        for _ in 0..GENERATIONS {
            let mutant = mutate(&slowest.1, &mut rng);
            let ops = ops_under(&mutant, 0..8);
            if ops >= slowest.0 {
                slowest = (ops, mutant);
            }
        }
        slowest.1
    });
    let graph = bred.iter().max_by_key(|graph| ops_under(graph, 8..100)).expect("three graphs");
    least_of_passes(|| (100..1_100).map(|seed| solve(&mut Linearizer::new(seed), graph)).collect())
}

/// `graph` with one fee or one edge changed.
fn mutate(graph: &Graph, rng: &mut SmallRng) -> Graph {
    let changed = rng.random_range(1..graph.len());
    let mut mutant = Graph::new();
    for tx in 0..graph.len() {
        let (mut feerate, mut parents) = (graph.feerate(tx), graph.parents(tx));
        if tx == changed && rng.random_bool(0.7) {
            feerate.fee = rng.random_range(0..=100 * i64::from(feerate.size));
        } else if tx == changed {
            parents = TxSet(parents.0 ^ 1 << rng.random_range(0..tx));
        }
        mutant.push(feerate, parents).expect("within the limits");
    }
    mutant
}

fn solve(linearizer: &mut Linearizer, graph: &Graph) -> Sample {
    let start = Instant::now();
    let result = black_box(linearizer.linearize(black_box(graph), None, u64::MAX));
    let nanos = start.elapsed().as_nanos() as u64;
    assert!(result.optimal);
    Sample { nanos, ops: result.cost_ops }
}

fn report(name: &str, samples: &[Sample]) {
    let mean_and_most = |field: fn(&Sample) -> u64| {
        let values = samples.iter().map(field);
        (values.clone().sum::<u64>() as f64 / samples.len() as f64, values.max().unwrap_or(0))
    };
    let (nanos, most_nanos) = mean_and_most(|sample| sample.nanos);
    let (ops, most_ops) = mean_and_most(|sample| sample.ops);
    println!(
        "| {name} | {:.2} | {:.1} | {ops:.0} | {most_ops} | {:.1} |",
        nanos / 1e3,
        most_nanos as f64 / 1e3,
        nanos / ops
    );
}
