//! `ferro electrum` in front of a relay, under the main benchmark's traffic on default blocks.
//!
//! Thousands of `wallets` are each paid in every block, and `probes` ask for histories and proofs all along.

mod probes;
mod wallets;

use std::collections::HashMap;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bitcoin::hex::DisplayHex;
use bitcoin::{BlockHash, TxMerkleNode};
use ferro_chain::Txid;
use ferro_chain::hashing::sha256;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_launcher::{NodeEntry, Process, ScratchNetwork};
use ferro_measure::Percentiles;
use ferro_rpc::client::Client;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStderr, Command};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use self::probes::{Confirmed, Facts, Prober};
use self::wallets::{Heard, SCRIPTS_EACH, script, scripthash};

/// Disk is given for a block of this many transactions.
const FULL_BLOCK_TXS: u64 = 180_000;
const PAYEES_PER_TX: usize = 100;
/// A run in which a wallet waits this long has failed.
const GIVE_UP: Duration = Duration::from_secs(30);

/// The size of the run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How many blocks are timed
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(2..=1_000))]
    pub blocks: u32,
    /// Seconds between blocks
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(3..))]
    pub block_interval: u32,
    /// Ordinary transactions a second, outside bursts
    #[arg(long, default_value_t = 3_000)]
    pub rate: u32,
    /// How many wallets follow twenty scripts each
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=19_000))]
    pub wallets: u32,
    /// How many of each wallet's scripts every block pays
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=20))]
    pub paid: u32,
    /// Decides the traffic and the requests
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Deserialize)]
struct Block {
    height: u32,
    merkleroot: TxMerkleNode,
    tx: Vec<Txid>,
}

struct Run<'a> {
    options: &'a Options,
    node: Client,
    wallets: Vec<Heard>,
    facts: Arc<RwLock<Facts>>,
    /// The server's log.
    log: Lines<BufReader<ChildStderr>>,
    next_coin: u32,
    indexed_txs: u64,
}

/// Runs the benchmark with `program` as the nodes, the load and the server, and gives each finding to `say`.
pub async fn run(program: &Path, options: &Options, say: impl Fn(String)) -> anyhow::Result<()> {
    let block_interval_s = options.block_interval;
    let shape = ferro_launcher::Options { nodes: 2, block_interval_s, ..Default::default() };
    let network = ScratchNetwork::start(program, shape).await?;
    let (home, relay) = (network.directory().path(), &network.nodes()[1]);
    let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    let (mut server, entry) = start_server(program, relay, address, &home.join("index")).await?;
    let log = BufReader::new(server.stderr.take().context("the server has no log")?).lines();
    let _load = start_load(program, home, options)?;

    let started = Instant::now();
    let wallets = stream::iter(0..options.wallets).map(|wallet| wallets::start(address, wallet));
    let wallets = wallets.buffered(64).try_collect().await?;
    say(format!(
        "{} wallets subscribed in {:.1} s",
        options.wallets,
        started.elapsed().as_secs_f64()
    ));
    let histories = vec![Vec::new(); (options.wallets * SCRIPTS_EACH) as usize];
    let facts = Arc::new(RwLock::new(Facts { histories, ..Facts::default() }));
    let is_over = Arc::new(AtomicBool::new(false));
    let probes =
        [Prober::histories as fn(&Prober) -> _, Prober::proofs, Prober::pings].map(|probe| {
            let prober = Prober {
                server: address,
                facts: facts.clone(),
                is_over: is_over.clone(),
                seed: options.seed,
            };
            spawn_blocking(move || probe(&prober))
        });

    let mut run =
        Run { options, node: relay.client()?, wallets, facts, log, next_coin: 0, indexed_txs: 0 };
    let timed = async {
        for round in 0..options.blocks {
            say(run.time_block(round).await?);
        }
        anyhow::Ok(())
    };
    let outcome = timed.await;
    is_over.store(true, Relaxed);
    for (name, probe) in
        ["get_history of a channel's script", "get_merkle", "ping"].into_iter().zip(probes)
    {
        let times = Percentiles::from_iter(probe.await??);
        let [p50, p99, longest] =
            [times.p50_s, times.p99_s, times.max_s].map(|seconds| seconds * 1e3);
        let count = times.count;
        say(format!(
            "{name}, {count} times: p50 {p50:.2} ms, p99 {p99:.2} ms, longest {longest:.0} ms"
        ));
    }
    outcome?;
    // The merging that the last block has started.
    sleep(Duration::from_secs(block_interval_s.into()) / 6).await;
    let megabytes = (disk_bytes(&entry.datadir)? * FULL_BLOCK_TXS / run.indexed_txs) as f64 / 1e6;
    say(format!(
        "disk: {megabytes:.1} MB for {FULL_BLOCK_TXS} transactions, of {} in all",
        run.indexed_txs
    ));
    let read =
        |figure: fn(Process) -> Option<u64>| Process::find(&entry).and_then(figure).unwrap_or(0);
    let cores = read(Process::cpu_us) as f64 / started.elapsed().as_micros() as f64;
    say(format!(
        "the server: {cores:.2} cores, peak memory {} MiB",
        read(Process::peak_memory_bytes) >> 20
    ));
    Ok(())
}

fn start_load(program: &Path, home: &Path, options: &Options) -> std::io::Result<Child> {
    let seconds = (options.blocks + 2) * options.block_interval;
    let flags = format!(
        "load --no-history --rate {} --seed {} --seconds {seconds}",
        options.rate, options.seed
    );
    let mut load = Command::new(program);
    load.args(flags.split(' ')).arg("--dir").arg(home).stdout(Stdio::null()).stderr(Stdio::null());
    load.kill_on_drop(true).spawn()
}

async fn start_server(
    program: &Path,
    node: &NodeEntry,
    address: SocketAddr,
    dir: &Path,
) -> anyhow::Result<(Child, NodeEntry)> {
    let flags = format!(
        "--url {} --auth {} --listen {address} --set log_json=true --dir",
        node.rpc, node.auth
    );
    let [program, datadir] = [program, dir].map(|path| path.display().to_string());
    let words = [&*program, "electrum"].into_iter().chain(flags.split(' ')).chain([&*datadir]);
    let command = Vec::from_iter(words.map(String::from));
    let server = Command::new(&program)
        .args(&command[1..])
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    let started = Instant::now();
    while tokio::net::TcpStream::connect(address).await.is_err() {
        ensure!(started.elapsed() < GIVE_UP, "the server does not start");
        sleep(Duration::from_millis(20)).await;
    }
    let pid = server.id().context("the server has ended")?;
    Ok((server, NodeEntry { pid, command, datadir: dir.to_owned(), ..node.clone() }))
}

impl Run<'_> {
    /// Pays every wallet, waits for the block, and says how soon after the relay had it they were told.
    async fn time_block(&mut self, round: u32) -> anyhow::Result<String> {
        let payments = self.pay(round).await?;
        let (hash, arrived) = self.await_block(payments[payments.len() - 1].1).await?;
        let header: Value = self.node.call("getblockheader", [hash]).await?;
        let height = header["height"].as_u64().context("a header has no height")? as u32;
        let (txs, fetch_ms, index_ms) = self.await_indexing(height).await?;
        // Checking takes a core for a moment, so the wallets are left to listen first.
        sleep(Duration::from_secs(self.options.block_interval.into()) / 20).await;

        let heights = self.heights_of(&payments).await?;
        let mut waits_us = Vec::new();
        for (wallet, paid) in self.wallets.iter().zip(payments.chunks(self.options.paid as usize)) {
            let mut facts = vec![(String::new(), json!(height))];
            facts.extend(paid.iter().map(|&(number, txid)| {
                (scripthash(number), self.confirm(number, txid, heights[&txid]))
            }));
            let told = loop {
                match wallet.since(&facts) {
                    Some(told) => break told,
                    None => {
                        ensure!(arrived.elapsed() < GIVE_UP, "a wallet was never told {facts:?}")
                    }
                }
                sleep(Duration::from_millis(50)).await;
            };
            waits_us.push(told.saturating_duration_since(arrived).as_micros() as u64);
        }
        let Block { height, merkleroot: merkle_root, tx } =
            self.node.call("getblock", (hash, 1)).await?;
        let sample = tx.into_iter().enumerate().step_by(17);
        let sample = Vec::from_iter(sample.map(|(position, txid)| Confirmed {
            txid,
            height,
            position,
            merkle_root,
        }));
        self.facts.write().expect("nothing panics while it holds this").confirmed.extend(sample);
        let in_time = waits_us.iter().filter(|wait_us| **wait_us <= 2_000_000).count();
        Ok(format!(
            "block {height}, {txs} transactions: fetched in {fetch_ms} ms, indexed in {index_ms} ms; \
             {in_time} wallets told within 2 s, the first after {} ms and the last after {} ms",
            waits_us.iter().min().unwrap_or(&0) / 1_000,
            waits_us.iter().max().unwrap_or(&0) / 1_000
        ))
    }

    /// Returns each script that is paid, a wallet's in a row, with the txid that pays it.
    async fn pay(&mut self, round: u32) -> anyhow::Result<Vec<(u32, Txid)>> {
        let Options { wallets, paid, .. } = *self.options;
        let slots = move |wallet| {
            (0..paid).map(move |at| wallet * SCRIPTS_EACH + (round * paid + at) % SCRIPTS_EACH)
        };
        let (mut payments, mut calls) = (Vec::new(), Vec::new());
        for numbers in Vec::from_iter((0..wallets).flat_map(slots)).chunks(PAYEES_PER_TX) {
            let tx = TxBuilder::new([Utxo::genesis(self.next_coin)]).fee_sat(2_000_000);
            let tx = numbers.iter().fold(tx, |tx, number| tx.pay(100_000, script(*number))).build();
            self.next_coin += 1;
            payments.extend(numbers.iter().map(|number| (*number, tx.txid())));
            calls.push(("sendrawtransaction", (tx.bytes().to_lower_hex_string(), 0)));
        }
        for calls in calls.chunks(500) {
            let replies = self.node.batch(calls.to_vec()).await?;
            replies.into_iter().try_for_each(|reply| reply.parse::<Txid>().map(drop))?;
        }
        Ok(payments)
    }

    /// The block that confirms `txid`, and when the relay was first seen to have it.
    async fn await_block(&self, txid: Txid) -> anyhow::Result<(BlockHash, Instant)> {
        let mut known = None;
        loop {
            let asked = Instant::now();
            let tip: BlockHash = self.node.call("getbestblockhash", ()).await?;
            if known.replace(tip) != Some(tip) {
                let tx: Value = self.node.call("getrawtransaction", (txid, 1)).await?;
                if tx["blockhash"] == json!(tip) {
                    return Ok((tip, asked));
                }
                ensure!(tx["blockhash"].is_null(), "blocks come too fast to be timed");
            }
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Where each payment has confirmed. A block may have come while they were being sent.
    async fn heights_of(&self, payments: &[(u32, Txid)]) -> anyhow::Result<HashMap<Txid, u32>> {
        let mut heights = HashMap::new();
        for (_, txid) in payments.iter().step_by(PAYEES_PER_TX) {
            let tx: Value = self.node.call("getrawtransaction", (txid, 1)).await?;
            let header: Value = self.node.call("getblockheader", [&tx["blockhash"]]).await?;
            heights.insert(*txid, header["height"].as_u64().context("no height")?.try_into()?);
        }
        Ok(heights)
    }

    /// What the server logs of the block at `height`.
    async fn await_indexing(&mut self, height: u32) -> anyhow::Result<(u64, u64, u64)> {
        loop {
            let line = self.log.next_line().await?.context("the server has ended")?;
            let event: Value = serde_json::from_str(&line).context(line)?;
            let figure =
                |name| event["fields"][name].as_u64().or(event[name].as_u64()).unwrap_or(0);
            self.indexed_txs += figure("txs");
            if figure("height") >= height.into() {
                return Ok((figure("txs"), figure("fetch_ms"), figure("index_ms")));
            }
        }
    }

    /// Notes a payment, and returns the status that its script should have.
    fn confirm(&self, number: u32, txid: Txid, height: u32) -> Value {
        let mut facts = self.facts.write().expect("nothing panics while it holds this");
        facts.paid.push(number);
        let history = &mut facts.histories[number as usize];
        history.push((txid, height));
        let text: String =
            history.iter().map(|(txid, height)| format!("{txid}:{height}:")).collect();
        json!(sha256(&[text.as_bytes()]).to_lower_hex_string())
    }
}

fn disk_bytes(path: &Path) -> std::io::Result<u64> {
    let metadata = path.metadata()?;
    if !metadata.is_dir() {
        return Ok(std::os::unix::fs::MetadataExt::blocks(&metadata) * 512);
    }
    path.read_dir()?.map(|entry| disk_bytes(&entry?.path())).sum()
}
