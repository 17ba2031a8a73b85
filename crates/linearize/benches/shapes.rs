//! Times the linearizer from cold, on graphs that it has never seen.
//!
//! Each graph is solved once in each of three passes, with the same random choices, and its time is
//! the least of the three. That removes interruptions by other programs, while the thousands of
//! graphs between two visits keep the branch predictor from learning any of them.

use std::hint::black_box;
use std::time::Instant;

use ferro_linearize::shapes::{Fees, Shape};
use ferro_linearize::{Graph, Linearizer, MAX_TXS};
use rand::SeedableRng;
use rand::rngs::SmallRng;

const GRAPHS_PER_KIND: usize = 1_000;
const PASSES: usize = 3;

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
    let mut samples = vec![Sample { nanos: u64::MAX, ops: 0 }; total];
    for _ in 0..PASSES {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut linearizer = Linearizer::new(seed);
        for (index, sample) in samples.iter_mut().enumerate() {
            let fees = Fees::ALL[index / shapes.len() % Fees::ALL.len()];
            let graph = shapes[index % shapes.len()].generate(count, fees, &mut rng);
            let Sample { nanos, ops } = solve(&mut linearizer, &graph);
            *sample = Sample { nanos: nanos.min(sample.nanos), ops };
        }
    }
    samples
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
