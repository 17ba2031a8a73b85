//! The scenarios that only a cluster pool can run: hard clusters, reorganizations and bump loops.

use std::hint::black_box;
use std::time::Instant;

use ferro_chain::Tx;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_linearize::shapes::{Fees, Shape};
use ferro_linearize::{Linearizer, MAX_TXS, TxSet};
use ferro_pool::{Options, Reason, Sender};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::contest::{Contender, feed};
use crate::ferro::Ferro;
use crate::runner::{Scenario, report, timed};
use crate::traffic::Traffic;

const POOLED: usize = 300_000;
const RETURNED: usize = 20_000;
/// The traffic spends the coins below this.
const SPARE_COINS: u32 = 1 << 30;

pub fn scenarios() -> Vec<Scenario> {
    vec![
        ("linearizing", linearizing),
        ("reorganization", reorganization),
        ("reorganization of hard clusters", hard_reorganization),
        ("bump loop", bump_loop),
        ("costly refusals", costly_refusals),
    ]
}

fn linearizing(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut times_us = Vec::new();
    // A chain has only one order, so it is not hard.
    for shape in Shape::ALL.into_iter().filter(|&shape| shape != Shape::Chain) {
        for fees in [Fees::Uniform, Fees::Rising, Fees::Tied, Fees::Extreme].repeat(250) {
            let graph = shape.generate(MAX_TXS, fees, &mut rng);
            let linearizer = Linearizer::new(rng.random());
            // The same work three times. The least is the one that nothing interrupted.
            let run_us = |mut linearizer: Linearizer| {
                let start = Instant::now();
                assert!(linearizer.linearize(black_box(&graph), None, u64::MAX).optimal);
                1e6 * start.elapsed().as_secs_f64()
            };
            times_us.push((0..3).map(|_| run_us(linearizer.clone())).fold(f64::MAX, f64::min));
        }
    }
    report("Linearizing 64, mean, µs", times_us.iter().sum::<f64>() / times_us.len() as f64);
    report("Linearizing 64, slowest, µs", times_us.into_iter().fold(0.0, f64::max));
}

/// The six best blocks of ordinary traffic return.
fn reorganization(seed: u64) {
    let mut ferro = Ferro::new(None, RETURNED / 6, POOLED + RETURNED);
    feed(&mut ferro, &Traffic::new(seed).payments(POOLED + RETURNED, 1.0));
    let mine = |_| {
        let block = ferro.template();
        ferro.mine(&block);
        ferro.remove(&block);
        block.txs
    };
    let blocks = (0..6).map(mine).collect();
    reorganize(ferro, blocks, "Reorganization");
}

/// Everything that returns is in a cluster of 64 with many edges.
fn hard_reorganization(seed: u64) {
    let mut ferro = Ferro::new(None, RETURNED / 6, POOLED);
    feed(&mut ferro, &Traffic::new(seed).payments(POOLED, 1.0));
    let mut rng = SmallRng::seed_from_u64(seed);
    let shapes = [Shape::Sparse, Shape::Layered, Shape::Bipartite].into_iter().cycle();
    let first_coins = (SPARE_COINS..).step_by(MAX_TXS).take(RETURNED.div_ceil(MAX_TXS));
    let clusters = shapes.zip(first_coins).map(|(shape, coin)| cluster(shape, coin, &mut rng));
    let txs: Vec<_> = clusters.flatten().collect();
    let blocks: Vec<_> = txs.chunks(txs.len().div_ceil(6)).map(<[Tx]>::to_vec).collect();
    for block in &blocks {
        ferro.chain.connect(block);
        ferro.pool.apply_tip_change(&[], &[block], &ferro.chain, 0);
    }
    reorganize(ferro, blocks, "The same, all in hard clusters");
}

/// Replaces `blocks` by seven empty ones. A bump arrives after each slice of the idle work.
fn reorganize(mut ferro: Ferro, blocks: Vec<Vec<Tx>>, label: &str) {
    let bump =
        |version: u64| TxBuilder::new([Utxo::genesis(u32::MAX)]).fee_sat(500 * version).build();
    let bumps: Vec<_> = (1..=2_000).map(bump).collect();
    let old: Vec<&[Tx]> = blocks.iter().map(Vec::as_slice).collect();
    old.iter().for_each(|_| drop(ferro.chain.disconnect()));
    (0..7).for_each(|_| ferro.chain.connect(&[]));
    let expected = ferro.pooled() + old.iter().map(|block| block.len()).sum::<usize>();

    let (template, template_s) = timed(|| {
        ferro.pool.apply_tip_change(&old, &[&[][..]; 7], &ferro.chain, 0);
        ferro.settle();
        ferro.template()
    });
    assert_eq!(ferro.pooled(), expected);
    ferro.check_template(&template);
    let ((), rest_s) = timed(|| {
        for bump in bumps.chunks(1) {
            ferro.pool.submit(bump, &ferro.chain, Options::default()).expect("it pays");
            ferro.settle();
            ferro.pool.improve(10_000);
            if ferro.pool.is_optimal() {
                break;
            }
        }
    });
    assert!(ferro.pool.is_optimal());
    report(&format!("{label}: template, ms"), 1e3 * template_s);
    report(&format!("{label}: all optimal, ms"), 1e3 * (template_s + rest_s));
    ferro.finish();
}

/// Every version spends the contested coin and a fresh one, so every version is kept for restoration.
fn bump_loop(_seed: u64) {
    let mut ferro = Ferro::new(None, 3_300, 0);
    let version = |number: u32| {
        let fee_sat = 400 * u64::from(number);
        let tx = TxBuilder::new([Utxo::genesis(0), Utxo::genesis(number)]).fee_sat(fee_sat).build();
        (tx, fee_sat)
    };
    for (numbers, label) in [(1..1_001, "first 1,000"), (1_001..100_001, "next 99,000")] {
        let versions: Vec<_> = numbers.clone().map(version).collect();
        let ((), seconds) = timed(|| versions.into_iter().for_each(|tx| ferro.admit(tx)));
        report(&format!("A bump loop's {label}, µs"), 1e6 * seconds / numbers.len() as f64);
    }
    assert_eq!(ferro.pooled(), 1);
    ferro.finish();
}

/// The most work that we know how to ask for without paying: a package that pays for its conflicts
/// in 100 hard clusters but fails on the diagram, so that all that is left of them is linearized.
/// Then the same with 63 parents whose witnesses are lighter than the pool's.
fn costly_refusals(seed: u64) {
    let mut ferro = Ferro::new(None, 3_300, 0);
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut submit = |txs: &[Tx], options| {
        let before_ops = ferro.pool.metered_ops();
        let (verdict, seconds) = timed(|| ferro.pool.submit(txs, &ferro.chain, options));
        (verdict, seconds, ferro.pool.metered_ops() - before_ops)
    };
    let first_coins = (SPARE_COINS..).step_by(MAX_TXS).take(100);
    let mut conflict_fee_sat = 0;
    for first_coin in first_coins.clone() {
        let accepted = submit(&cluster(Shape::Layered, first_coin, &mut rng), Options::default()).0;
        conflict_fee_sat += accepted.expect("it pays").members[MAX_TXS - 1].fee_sat;
    }
    let parent = |coin| TxBuilder::new([Utxo::genesis(coin)]).fee_sat(2_000);
    for coin in 0..63 {
        submit(&[parent(coin).witness_pad(1_000).build()], Options::default()).0.expect("it pays");
    }

    for (parents, label) in [(0, "100 hard clusters"), (63, "those and 63 witnesses")] {
        let mut package: Vec<_> = (0..parents).map(|coin| parent(coin).build()).collect();
        let conflicts = first_coins.clone().map(|coin| Utxo::genesis(coin + MAX_TXS as u32 - 1));
        let inputs = conflicts.chain(package.iter().map(|parent| Utxo::of(parent, 0)));
        let child = TxBuilder::new(inputs).pad(55_000);
        package.push(child.fee_sat(conflict_fee_sat + 100_000).build());
        let plain = Options::default();
        let from_peer = Options { sender: Sender::Peer { quote_ops: 30_000 }, ..plain };
        let quoted = Options { quote: true, ..plain };
        for (options, with) in
            [(plain, ""), (quoted, ", with a quote"), (from_peer, ", from a peer")]
        {
            let (verdict, seconds, ops) = submit(&package, options);
            assert_eq!(verdict.expect_err("it is too large").reason, Reason::ReplacementFailed);
            report(&format!("Costliest refusal, {label}{with}, ms"), 1e3 * seconds);
            report(&format!("Metered, {label}{with}, ns an operation"), 1e9 * seconds / ops as f64);
        }
    }
    ferro.finish();
}

/// Transactions in the given shape. Each also spends a confirmed coin, from `first_coin` on.
fn cluster(shape: Shape, first_coin: u32, rng: &mut SmallRng) -> Vec<Tx> {
    let graph = shape.generate(MAX_TXS, Fees::Uniform, rng);
    let mut txs: Vec<Tx> = Vec::new();
    for (index, coin) in (0..graph.len()).zip(first_coin..) {
        let output = |parent: usize| {
            let vout = (graph.children(parent) & TxSet::below(index)).len();
            Utxo::of(&txs[parent], vout as u32)
        };
        let inputs = graph.parents(index).iter().map(output).chain([Utxo::genesis(coin)]);
        let builder = TxBuilder::new(inputs).outputs(graph.children(index).len() + 1);
        let fee_sat = u64::from(builder.vsize()) * rng.random_range(1..100);
        txs.push(builder.fee_sat(fee_sat).build());
    }
    txs
}
