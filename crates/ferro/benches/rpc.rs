//! What RPC costs one real node: CPU for each call, and how long a wallet waits while another
//! client reads the whole pool.
//!
//!     cargo bench -p ferro --bench rpc -- [POOLED] [PROGRAM]
//!
//! `PROGRAM` is another build of `ferro` to measure instead. Linux only: it reads `/proc`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use bitcoin::hex::DisplayHex;
use ferro_chain::wallet::{TxBuilder, Utxo};
use ferro_chain::{Tx, genesis_outpoint};
use ferro_launcher::{LocalNetwork, NodeEntry, Options};
use ferro_rpc::client::Client;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

const CALLS: usize = 10_000;
const BATCH: usize = 500;
const READS: u32 = 3;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut args = env::args().skip(1).filter(|arg| arg != "--bench");
    let pooled: usize = args.next().map_or(Ok(1_000_000), |count| count.parse())?;
    let program = args.next().unwrap_or(env!("CARGO_BIN_EXE_ferro").into());
    let dir = tempfile::tempdir()?;
    let options = Options { nodes: 1, builders: 1, block_interval_s: 0, ..Options::default() };
    let network = LocalNetwork::start(Path::new(&program), dir.path(), &options)?;
    let node = &network.nodes()[0];
    let mut bench = Bench { client: node.client()?, node: node.clone(), next_coin: 0 };

    while bench.client.call::<Value>("getmempoolinfo", ()).await?["size"].as_u64()
        < Some(pooled as u64)
    {
        let packages: Vec<Value> = (0..BATCH).map(|_| bench.package()).collect();
        bench.run("submitpackage", &packages, BATCH).await?;
    }
    bench.cpu_for_each_call().await?;
    bench.waits_behind_large_reads().await
}

struct Bench {
    client: Client,
    node: NodeEntry,
    next_coin: u32,
}

impl Bench {
    async fn cpu_for_each_call(&mut self) -> Result<()> {
        println!("{:<44}{:>12}{:>12}", "CPU for each call, µs", "RPC thread", "main loop");
        let txids: Vec<Value> = self.client.call("getrawmempool", ()).await?;
        for batch in [1, BATCH] {
            let watched = |call| (0..20).map(move |k| genesis_outpoint((call * 20 + k) as u32));
            let watched =
                |call| watched(call).map(|coin| json!({"txid": coin.txid, "vout": coin.vout}));
            let rows: [(&str, Vec<Value>); 5] = [
                ("uptime", vec![json!([]); CALLS]),
                ("getbestblockhash", vec![json!([]); CALLS]),
                ("getmempoolentry", txids.iter().rev().take(CALLS).map(|id| json!([id])).collect()),
                (
                    "gettxspendingprevout",
                    (0..CALLS).map(|n| json!([Value::from_iter(watched(n))])).collect(),
                ),
                ("submitpackage", (0..CALLS).map(|_| self.package()).collect()),
            ];
            for (method, calls) in rows {
                let before = self.cpu()?;
                self.run(method, &calls, batch).await?;
                let after = self.cpu()?;
                let [rpc, main] = [0, 1]
                    .map(|at| (after[at] - before[at]).as_secs_f64() * 1e6 / calls.len() as f64);
                println!(
                    "{:<44}{rpc:>12.1}{main:>12.1}",
                    format!("{method}, {batch} in a request")
                );
            }
        }
        Ok(())
    }

    async fn waits_behind_large_reads(&mut self) -> Result<()> {
        println!(
            "\n{:<44}{:>12}{:>12}{:>12}",
            "submitpackage, ms, beside", "each read", "median", "longest"
        );
        for (method, params) in [
            ("getmempoolinfo", json!([])),
            ("getrawmempool", json!([])),
            ("getrawmempool", json!([true])),
            ("getblocktemplate", json!([{"rules": ["segwit"]}])),
            ("getmempoolfeeratediagram", json!([])),
            ("estimatesmartfee", json!([3])),
            ("listatrisk", json!([])),
            ("listatrisk", json!([null, 1_000])),
            ("/metrics", Value::Null),
            ("/dashboard/diagram", Value::Null),
            ("/dashboard/packages", Value::Null),
        ] {
            let label = format!("{method} {params}").replace(" null", "");
            let node = self.node.clone();
            let reading = thread::spawn(move || read_repeatedly(&node, method, params));
            let mut waits = Vec::new();
            while !reading.is_finished() {
                let (package, started) = (self.package(), Instant::now());
                self.run("submitpackage", &[package], 1).await?;
                waits.push(started.elapsed());
            }
            waits.sort();
            let times = [
                reading.join().expect("the reader does not panic")?,
                waits[waits.len() / 2],
                waits[waits.len() - 1],
            ];
            let [read, median, longest] = times.map(|time| time.as_secs_f64() * 1e3);
            println!("{label:<44}{read:>12.1}{median:>12.1}{longest:>12.1}");
        }
        Ok(())
    }

    /// Makes the calls, `batch` to a request, and checks that every package was accepted.
    async fn run(&self, method: &str, calls: &[Value], batch: usize) -> Result<()> {
        for request in calls.chunks(batch) {
            for reply in self.client.batch(request.iter().map(|params| (method, params))).await? {
                let result: Value = reply.parse()?;
                ensure!(
                    method != "submitpackage" || result["package_msg"] == "success",
                    "{result}"
                );
            }
        }
        Ok(())
    }

    /// A lone payment, or one time in three a free parent and its child, at scattered feerates.
    fn package(&mut self) -> Value {
        self.next_coin += 1;
        let fee_sat = 300 + u64::from(self.next_coin.wrapping_mul(2_654_435_761) >> 18);
        let spend = |utxo, fee_sat| TxBuilder::new([utxo]).fee_sat(fee_sat).build();
        let coin = Utxo::genesis(self.next_coin);
        let txs: Vec<Tx> = if self.next_coin.is_multiple_of(3) {
            let parent = spend(coin, 0);
            vec![spend(Utxo::of(&parent, 0), fee_sat), parent]
        } else {
            vec![spend(coin, fee_sat)]
        };
        json!([Value::from_iter(txs.iter().map(|tx| tx.bytes().to_lower_hex_string()))])
    }

    /// The time on a CPU so far of the RPC thread, and of the main loop.
    fn cpu(&self) -> Result<[Duration; 2]> {
        let process = format!("/proc/{}", self.node.pid);
        let is_rpc =
            |path: &PathBuf| fs::read(path.join("comm")).is_ok_and(|name| name == b"rpc\n");
        let mut threads =
            fs::read_dir(format!("{process}/task"))?.flatten().map(|entry| entry.path());
        let time = |thread: PathBuf| -> Result<Duration> {
            let stat = fs::read_to_string(thread.join("schedstat"))?;
            Ok(Duration::from_nanos(stat.split(' ').next().unwrap_or_default().parse()?))
        };
        Ok([time(threads.find(is_rpc).context("no RPC thread")?)?, time(process.into())?])
    }
}

/// Returns the mean time of a read. It has a runtime of its own, or parsing these replies would hold
/// up the wallet on the client's side.
#[tokio::main(flavor = "current_thread")]
async fn read_repeatedly(node: &NodeEntry, method: &str, params: Value) -> Result<Duration> {
    let (client, started, mut reads) = (node.client()?, Instant::now(), 0);
    while reads < READS || started.elapsed() < Duration::from_secs(1) {
        if method.starts_with('/') {
            client.page(method).await?;
        } else {
            client.call::<IgnoredAny>(method, &params).await?;
        }
        reads += 1;
    }
    Ok(started.elapsed() / reads)
}
