//! What the chain's store costs a node for each transaction, in CPU, disk and memory.
//!
//! `cargo bench -p ferro-store --bench chain -- --help`
//!
//! For each block, every input that is not from the block itself is looked up twice, as admission
//! and then validation would, and one transaction in ten is looked for and not found. Then the block
//! is committed. Every answer is checked.

mod traffic;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};
use ferro_chain::{Block, ChainStore, Commit, OutPoint, Step};
use ferro_store::DiskChainStore;
use peak_alloc::PeakAlloc;

use traffic::{Mix, Traffic};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 10)]
    blocks: u32,
    /// Transactions in each block.
    #[arg(long, default_value_t = 180_000)]
    txs: usize,
    /// What the transactions spend.
    #[arg(long, value_enum, default_value_t = Mix::Fresh)]
    mix: Mix,
    /// Store the blocks' bodies too, and not only their coins.
    #[arg(long)]
    bodies: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where to put the store. It should be on a real disk.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    dir: PathBuf,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Default)]
struct Costs {
    /// The benchmark's own work, which is taken off the total.
    making: Duration,
    hits: (Duration, usize),
    misses: (Duration, usize),
    slowest_commit: Duration,
    commit_heap_bytes: usize,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let dir = tempfile::tempdir_in(&args.dir)?;
    let store = DiskChainStore::open(dir.path())?;
    let (mut traffic, mut costs) = (Traffic::new(args.seed, args.mix), Costs::default());
    let start = ProcessTime::now();
    for height in 1..=args.blocks {
        run_block(&args, &store, &mut traffic, height, &mut costs)?;
    }
    let heap_bytes = HEAP.current_usage();
    drop(store);
    let (cpu, held_bytes) = (start.elapsed() - costs.making, heap_bytes - HEAP.current_usage());
    let start = Instant::now();
    let _store = DiskChainStore::open(dir.path())?;
    let opening = start.elapsed();

    let txs = args.txs * args.blocks as usize;
    let each_us = |(time, count): (Duration, usize)| time.as_secs_f64() * 1e6 / count as f64;
    let mib = |bytes: usize| bytes as f64 / f64::from(1 << 20);
    println!(
        "{:?}: CPU {:.2} µs/tx (hit {:.2} µs, miss {:.2} µs), written {} B/tx, slowest \
         commit {:.2?}, heap {:.1} MiB + {:.1} in a commit, opens in {opening:.1?}",
        args.mix,
        each_us((cpu, txs)),
        each_us(costs.hits),
        each_us(costs.misses),
        written_bytes().map_or("?".into(), |bytes| (bytes / txs).to_string()),
        costs.slowest_commit,
        mib(held_bytes),
        mib(costs.commit_heap_bytes),
    );
    Ok(())
}

fn run_block(
    args: &Args,
    store: &DiskChainStore,
    traffic: &mut Traffic,
    height: u32,
    costs: &mut Costs,
) -> Result<()> {
    let start = ThreadTime::now();
    let (block, inputs) = traffic.next_block(args.txs);
    let commit = connecting(block.clone(), height, args.bodies);
    costs.making += start.elapsed();

    let start = ThreadTime::now();
    for (outpoint, value_sat) in inputs.iter().chain(&inputs) {
        ensure!(unspent_sat(store, outpoint)? == Some(*value_sat), "{outpoint} is unspent");
    }
    costs.hits = (costs.hits.0 + start.elapsed(), costs.hits.1 + 2 * inputs.len());
    let start = ThreadTime::now();
    for tx in block.txs().iter().step_by(10) {
        ensure!(store.locate(&tx.txid())?.is_none(), "{tx:?} is not confirmed yet");
    }
    costs.misses = (costs.misses.0 + start.elapsed(), costs.misses.1 + args.txs / 10 + 1);

    HEAP.reset_peak_usage();
    let (start, heap_bytes) = (Instant::now(), HEAP.current_usage());
    store.commit(&commit)?;
    costs.slowest_commit = costs.slowest_commit.max(start.elapsed());
    costs.commit_heap_bytes =
        costs.commit_heap_bytes.max(HEAP.peak_usage().saturating_sub(heap_bytes));

    let start = ThreadTime::now();
    for (tx, (outpoint, _)) in block.txs().iter().zip(&inputs).step_by(50) {
        ensure!(
            store.locate(&tx.txid())?.map(|place| place.height) == Some(height),
            "{tx:?} is confirmed"
        );
        ensure!(unspent_sat(store, outpoint)?.is_none(), "{outpoint} is spent");
    }
    drop((block, commit));
    costs.making += start.elapsed();
    Ok(())
}

fn unspent_sat(store: &DiskChainStore, outpoint: &OutPoint) -> Result<Option<u64>> {
    Ok(store.output(outpoint)?.filter(|found| !found.is_spent).map(|found| found.coin.value_sat))
}

fn connecting(block: Arc<Block>, height: u32, with_body: bool) -> Commit {
    Commit {
        backfilled: vec![],
        headers: Vec::new(),
        blocks: with_body.then(|| block.clone()).into_iter().collect(),
        tip: block.hash(),
        steps: vec![Step::Connect(height, block)],
        pruned: Vec::new(),
    }
}

/// What Linux says this process has sent to the disk.
fn written_bytes() -> Option<usize> {
    let counters = std::fs::read_to_string("/proc/self/io").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}
