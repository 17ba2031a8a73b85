//! One real node with a watchtower's load: every channel closing while fees rise.
//!
//! The node has a relay's pool, which holds about a quarter of 900,000 packages, so most of them are
//! evicted and wait under the floor. Every reply is checked, and so is every record after a kill
//! and after a backup has been restored. `group` is another run with the same packages.

mod group;

use std::path::{Path, PathBuf};
use std::time::Duration;

use bitcoin::consensus::deserialize_partial;
use bitcoin::hex::{DisplayHex, FromHex};
use bitcoin::{Transaction, Wtxid};
use ferro_chain::Txid;
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_launcher::Process;
use ferro_launcher::{LocalNetwork, NetworkError, Scratch};
use ferro_measure::Percentiles;
use ferro_rpc::client::{CallError, Client};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until};

const POOL_VBYTES: u64 = 75_000_000;
const CALLS_PER_BATCH: usize = 250;
const BATCHES_IN_FLIGHT: usize = 4;
/// Blocks of each size are timed this often, and the sizes are in packages. That is 24 blocks in all,
/// so no record is buried.
const BLOCK_REPEATS: usize = 4;
const BLOCK_SIZES: [usize; 3] = [0, 100, 2_000];
/// How many of the best packages must be back before a restart counts as having offered them.
const BEST: usize = 1_000;

/// The size of the run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How many packages are saved before the timed part
    #[arg(long, default_value_t = 900_000, value_parser = clap::value_parser!(u32).range(120_000..=10_000_000))]
    pub packages: u32,
    /// Packages a second in the timed part, each in a call of its own
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(1..=50_000))]
    pub rate: u32,
    /// How long the timed part lasts
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(10..=600))]
    pub seconds: u32,
    /// Decides sizes and fees
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Instead, fill a group of three through its gateway, and empty one member for the timed part
    #[arg(long)]
    pub group: bool,
    /// The `ferro` that runs the nodes, to measure another version [default: this one]
    #[arg(long, value_name = "FILE")]
    pub program: Option<PathBuf>,
}

/// Why the run has no result.
#[derive(Debug, thiserror::Error)]
pub enum WatchtowerError {
    /// The node could not be started.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// A call failed.
    #[error(transparent)]
    Call(#[from] CallError),
    /// The node gave a wrong answer.
    #[error("package {0} is {1:?}")]
    Wrong(usize, String),
    /// A backup was restored, and something is missing or changed.
    #[error("the restored records are not those that were listed")]
    Unequal,
}

/// Runs the benchmark with `program` as the node, and gives each finding to `say`.
pub async fn run(
    program: &Path,
    options: &Options,
    say: impl Fn(String),
) -> Result<(), WatchtowerError> {
    if options.group {
        return group::run(program, options, say).await;
    }
    let directory = Scratch::new().map_err(NetworkError::from)?;
    let shape = ferro_launcher::Options {
        nodes: 1,
        block_interval_s: 0,
        builder_pool_vbytes: Some(POOL_VBYTES),
        ..ferro_launcher::Options::default()
    };
    let mut network = block_in_place(|| LocalNetwork::start(program, directory.path(), &shape))?;
    let client = network.nodes()[0].client()?;
    let mut tower =
        Tower { client, rng: ChaCha8Rng::seed_from_u64(options.seed), saved: Vec::new() };
    let usage = |network: &LocalNetwork| {
        let process = Process::find(&network.nodes()[0]);
        let read = |figure: fn(Process) -> Option<u64>| process.and_then(figure).unwrap_or(0);
        (read(Process::cpu_us), read(Process::peak_memory_bytes) >> 20)
    };

    for count in [options.packages / 10, options.packages] {
        let per_s = tower.fill(count as usize).await?;
        say(format!("{count} saved, in batches, at {per_s:.0} a second"));
        for size in BLOCK_SIZES {
            say(format!("  a block of {size} of them: {}", in_ms(tower.time_blocks(size).await?)));
        }
    }
    let cpu_before_us = usage(&network).0;
    let replies = tower.time_submissions(options).await?;
    let (cpu_us, memory_mib) = usage(&network);
    say(format!("{} more at {} a second: {}", replies.count, options.rate, in_ms(replies)));
    say(format!("  {} µs of CPU each", (cpu_us - cpu_before_us) / replies.count as u64));
    say(format!("  peak memory {memory_mib} MiB, pool included"));

    network.kill(0);
    let killed = Instant::now();
    network.restart(0)?;
    block_in_place(|| network.wait_for(0))?;
    let (elapsed_s, cpu_s) = (killed.elapsed().as_secs_f64(), usage(&network).0 as f64 / 1e6);
    say(format!("killed, and answers after {elapsed_s:.2} s ({cpu_s:.2} s of CPU)"));
    tower.await_best().await?;
    say(format!("  the best {BEST} are pooled after {:.2} s", killed.elapsed().as_secs_f64()));
    let pooled = tower.check_all().await?;
    say(format!("  all {} are there in the right state; {pooled} are pooled", tower.saved.len()));
    say(format!("  peak memory {} MiB", usage(&network).1));

    let start = Instant::now();
    let backup = tower.back_up().await?;
    say(format!("{} listed in {:.1} s", backup.len(), start.elapsed().as_secs_f64()));
    network.kill(0);
    let saved_directory = Path::new(&network.nodes()[0].datadir).join("saved");
    std::fs::remove_dir_all(saved_directory).map_err(NetworkError::from)?;
    network.restart(0)?;
    block_in_place(|| network.wait_for(0))?;
    let start = Instant::now();
    tower.restore(&backup).await?;
    say(format!("  and imported into an empty store in {:.1} s", start.elapsed().as_secs_f64()));
    if !have_same_records(&backup, &tower.back_up().await?) {
        return Err(WatchtowerError::Unequal);
    }
    Ok(())
}

struct Tower {
    client: Client,
    rng: ChaCha8Rng,
    saved: Vec<Package>,
}

#[derive(Clone)]
struct Package {
    txids: [Txid; 2],
    sat_per_vbyte: f64,
    is_confirmed: bool,
}

#[derive(Deserialize)]
struct Submitted {
    package_msg: String,
}

#[derive(Deserialize)]
struct Status {
    state: String,
}

#[derive(Deserialize)]
struct Page {
    packages: Vec<Listed>,
    next: Option<String>,
}

#[derive(Deserialize)]
struct Listed {
    id: String,
    stamp: u64,
    kind: String,
    txids: Vec<Txid>,
    record: String,
}

impl Tower {
    /// Makes the next commitment and child, as the arguments of `submitpackage`. A fifth have HTLCs.
    /// The market rises by 1 sat/vB every thousand packages, and some wallets pay far above it.
    fn next_package(&mut self) -> ([String; 2], u8) {
        let index = self.saved.len() as u32;
        let htlcs = if self.rng.random_bool(0.2) { self.rng.random_range(1..12) } else { 0 };
        let parent = TxBuilder::new([Utxo::genesis(2 * index)]).version(3).fee_sat(0);
        let parent = parent.outputs(2 + htlcs).anchor().witness_pad(110).build();
        let child =
            TxBuilder::new([Utxo::anchor_of(&parent), Utxo::genesis(2 * index + 1)]).version(3);
        let premium = self.rng.random_range(0.01..1.0_f64).recip();
        let sat_per_vbyte = 1.0 + f64::from(index) / 1000.0 + premium;
        let fee_sat = sat_per_vbyte * f64::from(parent.vsize() + child.vsize());
        let txs = [parent, child.fee_sat(fee_sat as u64).build()];
        let txids = txs.each_ref().map(|tx| tx.txid());
        self.saved.push(Package { txids, sat_per_vbyte, is_confirmed: false });
        (txs.map(|tx| tx.bytes().to_lower_hex_string()), 0)
    }

    /// Saves packages until there are `count`, and returns how many it saved a second.
    async fn fill(&mut self, count: usize) -> Result<f64, WatchtowerError> {
        let (start, first, client) = (Instant::now(), self.saved.len(), &self.client.clone());
        let batches = (first..count).step_by(CALLS_PER_BATCH).map(|from| {
            let indexes = from..count.min(from + CALLS_PER_BATCH);
            let calls: Vec<_> = indexes.map(|_| ("submitpackage", self.next_package())).collect();
            async move {
                let mut replies = client.batch(calls).await?.into_iter().zip(from..);
                replies.try_for_each(|(reply, index)| accepted(index, reply.parse()?))
            }
        });
        stream::iter(batches).buffered(BATCHES_IN_FLIGHT).try_collect::<()>().await?;
        Ok((count - first) as f64 / start.elapsed().as_secs_f64())
    }

    /// An open loop: each reply is timed from when its call was due, however late that was sent.
    async fn time_submissions(
        &mut self,
        options: &Options,
    ) -> Result<Percentiles, WatchtowerError> {
        let (start, mut calls) = (Instant::now(), JoinSet::new());
        for count in 0..options.rate * options.seconds {
            let due = start + Duration::from_secs(count.into()) / options.rate;
            let index = self.saved.len();
            let params = self.next_package();
            let client = self.client.clone();
            sleep_until(due).await;
            calls.spawn(async move {
                accepted(index, client.call("submitpackage", params).await?)?;
                Ok(due.elapsed().as_secs_f64())
            });
        }
        calls.join_all().await.into_iter().collect()
    }

    /// Times `generateblock`, which builds, validates and applies a block of the newest packages.
    async fn time_blocks(&mut self, size: usize) -> Result<Percentiles, WatchtowerError> {
        let mut seconds = Vec::new();
        for _ in 0..BLOCK_REPEATS {
            let mut txids = Vec::new();
            for package in
                self.saved.iter_mut().rev().filter(|package| !package.is_confirmed).take(size)
            {
                package.is_confirmed = true;
                txids.extend(package.txids);
            }
            let start = Instant::now();
            self.client.call::<IgnoredAny>("generateblock", (FAUCET_ADDRESS, txids)).await?;
            seconds.push(start.elapsed().as_secs_f64());
            sleep(Duration::from_millis(200)).await;
        }
        Ok(seconds.into_iter().collect())
    }

    async fn await_best(&self) -> Result<(), WatchtowerError> {
        let mut open: Vec<&Package> =
            self.saved.iter().filter(|package| !package.is_confirmed).collect();
        open.select_nth_unstable_by(BEST, |a, b| b.sat_per_vbyte.total_cmp(&a.sat_per_vbyte));
        while self
            .states(open[..BEST].iter().copied())
            .await?
            .iter()
            .any(|state| state.as_deref() != Some("pooled"))
        {
            sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    /// Returns how many are pooled.
    async fn check_all(&self) -> Result<usize, WatchtowerError> {
        let mut pooled = 0;
        for (batch, packages) in self.saved.chunks(BEST).enumerate() {
            for (offset, state) in self.states(packages).await?.into_iter().enumerate() {
                match (packages[offset].is_confirmed, state.as_deref()) {
                    (true, Some("confirmed")) | (false, Some("waiting")) => {}
                    (false, Some("pooled")) => pooled += 1,
                    _ => {
                        return Err(WatchtowerError::Wrong(
                            batch * BEST + offset,
                            state.unwrap_or_default(),
                        ));
                    }
                }
            }
        }
        Ok(pooled)
    }

    async fn back_up(&self) -> Result<Vec<Listed>, CallError> {
        let (mut backup, mut after) = (Vec::new(), None);
        loop {
            let options = json!({"after": after, "limit": 10_000});
            let page: Page = self.client.call("listpackages", [options]).await?;
            backup.extend(page.packages);
            after = page.next;
            if after.is_none() {
                return Ok(backup);
            }
        }
    }

    async fn restore(&self, backup: &[Listed]) -> Result<(), CallError> {
        let batches = backup.chunks(CALLS_PER_BATCH).map(|records| async {
            let calls = records.iter().map(|listed| ("importpackage", [&listed.record]));
            let mut replies = self.client.batch(calls).await?.into_iter();
            replies.try_for_each(|reply| reply.parse::<IgnoredAny>().map(drop))
        });
        stream::iter(batches).buffered(BATCHES_IN_FLIGHT).try_collect().await
    }

    async fn states(
        &self,
        packages: impl IntoIterator<Item = &Package>,
    ) -> Result<Vec<Option<String>>, CallError> {
        let calls = packages.into_iter().map(|package| ("getpackagestatus", [package.txids[1]]));
        let replies = self.client.batch(calls).await?.into_iter();
        Ok(replies.map(|reply| reply.parse::<Status>().ok().map(|status| status.state)).collect())
    }
}

/// The bytes differ, since a record says how it came to its node.
fn have_same_records(before: &[Listed], after: &[Listed]) -> bool {
    let [before, after] = [before, after].map(|all| {
        let mut contents = Vec::from_iter(all.iter().map(|listed| {
            (&listed.id, listed.stamp, &listed.kind, &listed.txids, wtxids_in(&listed.record))
        }));
        contents.sort_unstable();
        contents
    });
    before == after && after.iter().all(|(.., txids, wtxids)| wtxids.len() >= txids.len())
}

/// Those of its members and ancestors, wherever the format puts them. All of ours have witnesses.
fn wtxids_in(record: &str) -> Vec<Wtxid> {
    let bytes = Vec::from_hex(record).unwrap_or_default();
    let starts = (0..bytes.len()).map(|offset| &bytes[offset..]);
    let starts = starts.filter(|start| matches!(start, [2 | 3, 0, 0, 0, 0, 1, ..]));
    let txs = starts.filter_map(|start| deserialize_partial::<Transaction>(start).ok());
    txs.map(|(tx, _)| tx.compute_wtxid()).collect()
}

fn accepted(index: usize, Submitted { package_msg }: Submitted) -> Result<(), WatchtowerError> {
    if package_msg == "success" { Ok(()) } else { Err(WatchtowerError::Wrong(index, package_msg)) }
}

fn in_ms(Percentiles { p50_s, p99_s, max_s, .. }: Percentiles) -> String {
    format!("p50 {:.1} ms, p99 {:.1} ms, longest {:.1} ms", p50_s * 1e3, p99_s * 1e3, max_s * 1e3)
}
