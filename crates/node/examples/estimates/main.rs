//! Compares designs for `estimatesmartfee` in a simulated market.
//!
//!     cargo run --release -p ferro-node --example estimates [-- [tuning] [detail]]
//!
//! The node's margins were chosen on the `tuning` shapes. The default shapes were never used for that.

mod market;

use ferro_linearize::FeeRate;
use ferro_node::{Confidence, estimate_feerate};

use market::{Bids, Demand, Round, Shape};

const TARGETS: [usize; 6] = [1, 2, 3, 6, 9, 12];
/// Each run starts from an empty chain, and counts from this height.
const FIRST_BLOCK: usize = 6;
const BLOCKS: u32 = 200;
const SEEDS: u64 = 4;

/// An estimate from the rounds so far. The last one's block is still to come.
type Design = fn(&[Round], usize, Confidence) -> FeeRate;

const DESIGNS: [(&str, Design); 5] = [
    ("depth in the pool", pool_depth),
    ("the going price", |rounds, _, _| rounds[rounds.len() - 1].report.next_block),
    ("quantile of past prices", past_prices),
    ("ours, with no reports", |rounds, target, confidence| {
        estimate_feerate(past(rounds).map(|round| round.block), None, target, confidence)
    }),
    ("ours", |rounds, target, confidence| {
        let report = rounds.last().map(|round| round.report);
        estimate_feerate(past(rounds).map(|round| round.block), report, target, confidence)
    }),
];

fn past(rounds: &[Round]) -> impl Iterator<Item = &Round> {
    rounds.iter().rev().skip(1)
}

/// What this project did at first: the feerate that many blocks deep in the pool, or half as many.
fn pool_depth(rounds: &[Round], target: usize, confidence: Confidence) -> FeeRate {
    let now = &rounds[rounds.len() - 1];
    let half_blocks = if confidence == Confidence::Conservative { target } else { 2 * target };
    let rival = now.half_blocks.get(half_blocks - 1).copied().unwrap_or(0);
    now.report.floor.higher(FeeRate::new(rival + 1, 1_000))
}

/// What would have been enough nearly every time in the last 144 blocks, or the going price.
fn past_prices(rounds: &[Round], target: usize, confidence: Confidence) -> FeeRate {
    let prices: Vec<_> = past(rounds).take(144).map(|round| round.needed).collect();
    let mut cheapest: Vec<_> = prices.windows(target.min(prices.len())).map(least).collect();
    cheapest.sort_by(|a, b| b.cmp_rate(*a));
    let one_miss_in = if confidence == Confidence::Conservative { 50 } else { 10 };
    cheapest[cheapest.len() / one_miss_in].higher(rounds[rounds.len() - 1].report.next_block)
}

fn least(feerates: &[FeeRate]) -> FeeRate {
    feerates.iter().copied().reduce(FeeRate::lower).expect("a target is at least 1")
}

fn shapes(is_tuning: bool) -> Vec<Shape> {
    use Demand::{Jumps, Ramps, Steps, Walk, Wave};
    let (demands, bids, sizes): (&[_], &[_], &[_]) = if is_tuning {
        (
            &[
                Wave(12),
                Wave(20),
                Wave(40),
                Wave(90),
                Steps(4, 4),
                Steps(10, 10),
                Steps(6, 24),
                Steps(15, 45),
                Ramps(25),
                Walk(15),
                Walk(30),
                Jumps(8),
            ],
            &[Bids::LogLogistic, Bids::Uniform, Bids::LogUniform],
            &[(200, 3), (500, 10)],
        )
    } else {
        (
            &[
                Wave(16),
                Wave(30),
                Wave(60),
                Steps(7, 5),
                Steps(20, 20),
                Ramps(40),
                Walk(22),
                Jumps(14),
            ],
            &[Bids::LogLogistic, Bids::Exponential, Bids::Round],
            &[(300, 5), (1_000, 30)],
        )
    };
    let mut shapes = Vec::new();
    for (&demand, &bids) in
        demands.iter().flat_map(|demand| bids.iter().map(move |bids| (demand, bids)))
    {
        let sized = |&(block_txs, pool_blocks)| Shape { demand, bids, block_txs, pool_blocks };
        shapes.extend(sizes.iter().map(sized));
    }
    shapes
}

/// For each estimate, what it paid over the least that would have done. Under 1 it was late.
fn ratios(runs: &[Vec<Round>], design: Design, target: usize, confidence: Confidence) -> Vec<f64> {
    let value = |rate: FeeRate| rate.fee as f64 / f64::from(rate.size);
    let ratio = |rounds: &[Round], at: usize| {
        let needed: Vec<_> = rounds[at..at + target].iter().map(|round| round.needed).collect();
        let enough = least(&needed).higher(rounds[at].report.floor);
        value(design(&rounds[..=at], target, confidence)) / value(enough)
    };
    let of_run = |rounds| (FIRST_BLOCK..BLOCKS as usize - target).map(move |at| ratio(rounds, at));
    runs.iter().map(Vec::as_slice).flat_map(of_run).collect()
}

/// The percentage in time, and the median ratio.
fn score(mut ratios: Vec<f64>) -> (f64, f64) {
    ratios.sort_by(f64::total_cmp);
    let late = ratios.partition_point(|&ratio| ratio < 1.0);
    (100.0 - 100.0 * late as f64 / ratios.len() as f64, ratios[ratios.len() / 2])
}

fn main() {
    let has = |word: &str| std::env::args().any(|arg| arg == word);
    let shapes = shapes(has("tuning"));
    let play = |shape: &Shape| (0..SEEDS).map(|seed| shape.play(BLOCKS, seed)).collect::<Vec<_>>();
    let runs: Vec<_> = shapes.iter().map(play).collect();
    println!(
        "{} shapes. For targets {TARGETS:?}: percent in time, median overpayment",
        shapes.len()
    );
    for (confidence, goal) in [(Confidence::Conservative, 95.0), (Confidence::Economical, 80.0)] {
        println!("\n{confidence:?}");
        for (name, design) in DESIGNS {
            let of_shape = |runs| TARGETS.map(|target| ratios(runs, design, target, confidence));
            let all: Vec<_> = runs.iter().map(Vec::as_slice).map(of_shape).collect();
            let pooled =
                |at: usize| score(all.iter().flat_map(|market| market[at].clone()).collect());
            let cells: Vec<_> = all.iter().map(|market| market.clone().map(score)).collect();
            let count = |test: &dyn Fn(&(f64, f64)) -> bool| {
                cells.iter().filter(|row| row.iter().any(test)).count()
            };
            let (late, dear) = (count(&|score| score.0 < goal), count(&|score| score.1 > 2.0));
            let row = show(std::array::from_fn(pooled));
            println!(
                "{name:24}{row} | shapes with a target too often late {late}, too dear {dear}"
            );
            for (shape, row) in shapes.iter().zip(cells).filter(|_| has("detail") && name == "ours")
            {
                println!("{:24}{} | {shape:?}", "", show(row));
            }
        }
    }
}

fn show(row: [(f64, f64); TARGETS.len()]) -> String {
    row.map(|(percent, ratio)| format!(" | {percent:5.1} {ratio:4.2}")).concat()
}
