//! How long a saved package waits for the disk, and how long a full store takes to open.
//!
//! `cargo bench -p ferro-store --bench saved -- --help`
//!
//! Writes arrive at random, whether or not earlier ones are done, and each is timed from when it
//! was due. At the end the store is opened again and every record is checked.

mod traffic;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};
use ferro_chain::{Block, ChainStore, Commit, Step};
use ferro_store::{Change, DiskChainStore, Record, SavedStore};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use traffic::{Mix, Traffic};

/// Records end together, when a block buries them.
const DELETE_BATCH: u64 = 1_000;

#[derive(Parser)]
struct Args {
    /// Records in the store at the start. Each write adds one, and the oldest go in batches.
    #[arg(long, default_value_t = 900_000)]
    records: u64,
    /// Writes a second.
    #[arg(long, default_value_t = 2_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    /// Other nodes on this disk, which all store a block of 180,000 transactions at the start.
    #[arg(long, default_value_t = 0)]
    neighbours: usize,
    /// Where to put the stores. It should be on a real disk.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    dir: PathBuf,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let dir = tempfile::tempdir_in(&args.dir)?;
    let path = dir.path().join("saved");
    let store = SavedStore::open(&path)?;
    for first in (0..args.records).step_by(1_000) {
        let changes = (first..args.records.min(first + 1_000)).map(|key| (key, Some(record(key))));
        timed_write(&store, changes.collect(), Instant::now(), mpsc::channel().0);
    }
    let (done, filled) = mpsc::channel();
    timed_write(&store, Vec::new(), Instant::now(), done);
    filled.recv()?;

    let block = (args.neighbours > 0).then(|| Traffic::new(1, Mix::Fresh).next_block(180_000).0);
    let neighbours = (0..args.neighbours).zip(block.iter().cycle()).map(|(number, block)| {
        let (path, block) = (dir.path().join(number.to_string()), block.clone());
        thread::spawn(move || store_block(&path, block))
    });
    let neighbours: Vec<_> = neighbours.collect();
    let (process, own) = (ProcessTime::now(), ThreadTime::now());
    let waits = write_on_schedule(&args, &store);
    let (cpu, writes) = (process.elapsed() - own.elapsed(), waits.len());
    let wait = |share: f64| waits[((writes - 1) as f64 * share) as usize];
    print!(
        "{writes} writes: p50 {:.1?}, p99 {:.1?}, max {:.1?}, ",
        wait(0.5),
        wait(0.99),
        wait(1.0)
    );
    let commits = neighbours.into_iter().map(|thread| thread.join().expect("no panic"));
    match commits.collect::<Result<Vec<_>>>()?.iter().max() {
        Some(slowest) => print!("blocks stored in {slowest:.1?}"),
        None => print!("CPU {:.0?} each", cpu / writes as u32),
    }

    drop(store);
    let start = Instant::now();
    let records = SavedStore::open(&path)?.reader().records()?;
    println!(", opens in {:.2?}", start.elapsed());
    let writes = writes as u64;
    check(&records, writes - writes % DELETE_BATCH..args.records + writes)
}

/// Returns each write's wait, shortest first.
fn write_on_schedule(args: &Args, store: &SavedStore) -> Vec<Duration> {
    let (done, waits) = mpsc::channel();
    let (start, mut rng, mut due_s) = (Instant::now(), SmallRng::seed_from_u64(1), 0.0);
    for key in args.records.. {
        due_s -= (1.0 - rng.random::<f64>()).ln() / args.rate;
        if due_s > args.seconds {
            break;
        }
        let due = start + Duration::from_secs_f64(due_s);
        let mut changes = vec![(key, Some(record(key)))];
        let written = key + 1 - args.records;
        if written.is_multiple_of(DELETE_BATCH) {
            changes.extend((written - DELETE_BATCH..written).map(|key| (key, None)));
        }
        thread::sleep(due.saturating_duration_since(Instant::now()));
        timed_write(store, changes, due, done.clone());
    }
    drop(done);
    let mut waits: Vec<_> = waits.iter().collect();
    waits.sort();
    waits
}

fn timed_write(
    store: &SavedStore,
    changes: Vec<Change>,
    due: Instant,
    done: mpsc::Sender<Duration>,
) {
    store.write(changes, move |result| {
        result.expect("the disk has room");
        let _ = done.send(due.elapsed());
    });
}

/// About 700 bytes, and now and then ten times that.
fn record(key: u64) -> Vec<u8> {
    let mut rng = SmallRng::seed_from_u64(key);
    let scale = if rng.random_bool(0.01) { 10 } else { 1 };
    let mut bytes = vec![0; scale * rng.random_range(400..900)];
    rng.fill_bytes(&mut bytes);
    bytes
}

fn store_block(path: &Path, block: Arc<Block>) -> Result<Duration> {
    let (store, start) = (DiskChainStore::open(path)?, Instant::now());
    let (tip, blocks) = (block.hash(), vec![block.clone()]);
    let steps = vec![Step::Connect(1, block)];
    store.commit(&Commit {
        backfilled: vec![],
        headers: Vec::new(),
        blocks,
        steps,
        pruned: Vec::new(),
        tip,
    })?;
    Ok(start.elapsed())
}

fn check(records: &[Record], keys: Range<u64>) -> Result<()> {
    let expected = keys.map(|key| (key, record(key)));
    ensure!(records.iter().cloned().eq(expected), "the store holds the wrong records");
    Ok(())
}
