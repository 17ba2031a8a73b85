//! The scenarios that any pool can run, so that two can be compared on the same traffic.

use crate::runner::{Scenario, report, timed};
use crate::traffic::{MEDIAN_FEERATE, Payment, Traffic};

const POOLED: usize = 300_000;
const BATCH: usize = 1_000;

/// A pool under test. Each method panics on a wrong answer.
pub trait Contender {
    type Tx;
    type Block;

    /// A pool with room for just the payments of `capacity`, if given, whose blocks take about
    /// `block_txs` payments. It will be asked to build at most `payments`.
    fn new(capacity: Option<&[Payment]>, block_txs: usize, payments: usize) -> Self;
    /// Not timed.
    fn build(&mut self, payment: &Payment) -> Self::Tx;
    fn admit(&mut self, tx: Self::Tx);
    fn template(&mut self) -> Self::Block;
    /// Not timed. Checks the block, connects it to the chain, and returns how many payments it has.
    fn mine(&mut self, block: &Self::Block) -> usize;
    fn remove(&mut self, block: &Self::Block);
    fn pooled(&self) -> usize;
    /// Not timed. Checks whatever else it can.
    fn finish(self);
}

pub fn scenarios<C: Contender>() -> Vec<Scenario> {
    vec![
        ("admission and replacement", admission::<C>),
        ("full pool", full_pool::<C>),
        ("scarce blocks", |seed| blocks::<C>(seed, 3_300, "3,300", 5)),
        ("ample block", |seed| blocks::<C>(seed, 180_000, "180,000", 1)),
        ("growth", growth::<C>),
    ]
}

fn admission<C: Contender>(seed: u64) {
    let mut traffic = Traffic::new(seed);
    let payments = traffic.payments(POOLED, 1.0);
    let bumps = traffic.bumps(&payments, 10_000);
    let mut pool = C::new(None, 3_300, POOLED + bumps.len());
    let before_bytes = resident_bytes();
    report("Admission, µs", mean_us(&feed(&mut pool, &payments)));
    report("Memory, B a transaction", (resident_bytes() - before_bytes) / POOLED as f64);
    assert_eq!(pool.pooled(), POOLED);
    report("Replacement, µs", mean_us(&feed(&mut pool, &bumps)));
    assert_eq!(pool.pooled(), POOLED);
    pool.finish();
}

fn full_pool<C: Contender>(seed: u64) {
    let mut traffic = Traffic::new(seed);
    let payments = traffic.payments(POOLED, 1.0);
    let arrivals = traffic.payments(30_000, MEDIAN_FEERATE);
    let mut pool = C::new(Some(&payments), 3_300, POOLED + arrivals.len());
    feed(&mut pool, &payments);
    assert_eq!(pool.pooled(), POOLED);
    report("Admission to a full pool, µs", mean_us(&feed(&mut pool, &arrivals)));
    assert!(pool.pooled().abs_diff(POOLED) < 1_000, "each arrival evicts about one");
    pool.finish();
}

fn blocks<C: Contender>(seed: u64, block_txs: usize, label: &str, count: u32) {
    let mut pool = C::new(None, block_txs, POOLED);
    feed(&mut pool, &Traffic::new(seed).payments(POOLED, 1.0));
    let (mut template_s, mut removal_s) = (0.0, 0.0);
    for _ in 0..count {
        let before = pool.pooled();
        let (block, seconds) = timed(|| pool.template());
        template_s += seconds;
        let txs = pool.mine(&block);
        assert!(txs.abs_diff(block_txs) < block_txs / 20, "the block has {txs} transactions");
        removal_s += timed(|| pool.remove(&block)).1;
        assert_eq!(pool.pooled(), before - txs);
    }
    report(&format!("Template of {label}, ms"), 1e3 * template_s / f64::from(count));
    report(&format!("Removing a block of {label}, ms"), 1e3 * removal_s / f64::from(count));
    pool.finish();
}

fn growth<C: Contender>(seed: u64) {
    let payments = Traffic::new(seed).payments(1_000_000, 1.0);
    let mut pool = C::new(None, 3_300, payments.len());
    let batches_s = feed(&mut pool, &payments);
    assert_eq!(pool.pooled(), payments.len());
    // The last fifth of the way to each size, so that the tables' growth is in both.
    let (small_us, large_us) = (mean_us(&batches_s[80..100]), mean_us(&batches_s[800..]));
    report("Admission at 100,000, µs", small_us);
    report("Admission at 1,000,000, µs", large_us);
    report("The second over the first", large_us / small_us);
    report("Slowest 1,000 admissions, ms", 1e3 * batches_s.into_iter().fold(0.0, f64::max));
    pool.finish();
}

/// Admits `payments` one by one, and returns the seconds that each thousand took.
pub fn feed<C: Contender>(pool: &mut C, payments: &[Payment]) -> Vec<f64> {
    let batch = |payments: &[Payment]| {
        let txs: Vec<_> = payments.iter().map(|payment| pool.build(payment)).collect();
        timed(|| txs.into_iter().for_each(|tx| pool.admit(tx))).1
    };
    payments.chunks(BATCH).map(batch).collect()
}

fn mean_us(batches_s: &[f64]) -> f64 {
    1e6 * batches_s.iter().sum::<f64>() / (batches_s.len() * BATCH) as f64
}

/// Not a number where there is no `/proc`.
fn resident_bytes() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    let kib = line.and_then(|line| line.trim_end_matches("kB").trim().parse::<f64>().ok());
    kib.map_or(f64::NAN, |kib| kib * 1024.0)
}
