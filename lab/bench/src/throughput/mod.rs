//! How much a real node takes from its peers and passes on, and what it does past that.
//!
//! The `traffic` is made first. Then scripted `peers` offer it to every node over real links, on a
//! schedule that does not wait for the nodes, and fetch it back from the last node. Meanwhile local
//! `wallets` send rescues. Once the traffic ends, every pool must come to hold all of it that is over
//! its floor, and the sinks must get the last one's. No block is made. `journal/runs/throughput.md` has the results.

mod peers;
mod report;
mod traffic;
mod wallets;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use clap::value_parser;
use ferro_chain::Txid;
use ferro_launcher::Process;
use ferro_launcher::{NetworkError, NodeEntry, Override, ScratchNetwork};
use ferro_rpc::client::{CallError, Client, Metrics};
use ferro_wire::peers::Hello;
use ferro_wire::{Purpose, VERSION};
use futures_util::future::try_join_all;
use serde::de::IgnoredAny;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, sleep_until};

use self::peers::{Feeder, Link, Receipts, TURN};
pub use self::report::Report;
use self::report::{Passage, Usage, count_missing};
use self::traffic::Traffic;

/// The pools have this long to catch up.
const SETTLING: Duration = Duration::from_secs(180);
const POLL_EVERY: Duration = Duration::from_millis(500);
/// How many chunks are looked up, to tell whether a pool has caught up.
const SAMPLE: usize = 5_000;
/// Long enough for the sinks to be offered, and to fetch, what a pool has just accepted.
const LAST_FETCH: Duration = Duration::from_secs(2);

/// The size of the run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Transactions a second that the feeders offer
    #[arg(long, default_value_t = 50_000, value_parser = value_parser!(u32).range(100..=1_000_000))]
    pub rate: u32,
    /// For how long
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u64).range(1..=120))]
    pub seconds: u64,
    /// Sign the feeders' traffic with real ECDSA
    // It gains the true cost of signatures: 73 to 79 µs of a node's CPU for each transaction, where
    // simulated ones take 9 to 12 (`journal/runs/calm.md`). It is off because few machines have that for a
    // whole network. Turn it on to measure verifying. See `journal/signatures-off-the-main-loop.md`.
    #[arg(long)]
    pub ecdsa: bool,
    /// Peers of each node that announce all the traffic, by turns
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u8).range(1..=32))]
    pub feeders: u8,
    /// Peers of the last node that each fetch everything
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=32))]
    pub sinks: u8,
    /// Local clients that flood the last node with batches of `sendrawtransaction`
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=1_000))]
    pub callers: u32,
    /// How many nodes. The first is a builder
    #[arg(long, default_value_t = 1)]
    pub nodes: usize,
    /// The size of each pool
    #[arg(long, value_name = "V", default_value_t = 300_000_000)]
    pub pool_vbytes: u64,
    /// A further setting for every node, such as `courier.enabled=false`; may be repeated
    #[arg(long = "set", value_name = "NAME=VALUE")]
    pub overrides: Vec<Override>,
    /// Decides the traffic
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl Options {
    fn duration(&self) -> Duration {
        Duration::from_secs(self.seconds)
    }

    fn network(&self) -> ferro_launcher::Options {
        ferro_launcher::Options {
            nodes: self.nodes,
            block_interval_s: 0,
            pool_vbytes: Some(self.pool_vbytes),
            builder_pool_vbytes: Some(self.pool_vbytes),
            overrides: self.overrides.clone(),
            ..ferro_launcher::Options::default()
        }
    }
}

/// Why the run has no result.
#[derive(Debug, thiserror::Error)]
pub enum ThroughputError {
    /// The nodes could not be started.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// A call failed.
    #[error(transparent)]
    Call(#[from] CallError),
    /// A node hung up on a feeder or a sink.
    #[error("a node hung up on an honest peer")]
    LinkLost,
    /// A sink was sent other bytes than the feeders had.
    #[error("{0} came back changed")]
    Changed(Txid),
}

/// Runs the benchmark with `program` as the nodes.
pub async fn run(program: &Path, options: &Options) -> Result<Report, ThroughputError> {
    let traffic = Arc::new(block_in_place(|| Traffic::new(options)));
    let receipts: Vec<_> = (0..options.sinks).map(|_| Arc::new(Receipts::new(&traffic))).collect();
    let network = ScratchNetwork::start(program, options.network()).await?;
    let (start, mut peers) = start_peers(&network, options, &traffic, &receipts).await?;
    tokio::select! {
        report = observe(network.nodes(), options, &traffic, &receipts, start) => report,
        Some(Ok(Err(error))) = peers.join_next() => Err(error),
    }
}

async fn start_peers(
    network: &ScratchNetwork,
    options: &Options,
    traffic: &Arc<Traffic>,
    receipts: &[Arc<Receipts>],
) -> Result<(Instant, JoinSet<Result<(), ThroughputError>>), ThroughputError> {
    let hello = Hello {
        version: VERSION,
        features: Default::default(),
        network: network.directory().network_file()?.network().id,
        purpose: Purpose::Gossip,
        listen_port: 0,
        insists: true,
    };
    let nodes = network.directory().contacts()?;
    let start = Instant::now() + Duration::from_secs(1);
    let mut peers = JoinSet::new();
    for (&node, number) in
        nodes.iter().flat_map(|node| (0..options.feeders).map(move |n| (node, n)))
    {
        let feeder = Feeder::new(Link::open(node, hello, number).await?, traffic.clone());
        peers.spawn(feeder.run(start, TURN * u32::from(number) / u32::from(options.feeders)));
    }
    for (number, receipts) in (options.feeders..).zip(receipts) {
        let link = Link::open(nodes[nodes.len() - 1], hello, number).await?;
        peers.spawn(peers::sink(link, traffic.clone(), receipts.clone(), start));
    }
    Ok((start, peers))
}

async fn observe(
    nodes: &[NodeEntry],
    options: &Options,
    traffic: &Traffic,
    receipts: &[Arc<Receipts>],
    start: Instant,
) -> Result<Report, ThroughputError> {
    let connect = |node: &NodeEntry| Ok(node.client()?.with_timeout(SETTLING));
    let clients = nodes.iter().map(connect).collect::<Result<Vec<Client>, CallError>>()?;
    let (builder, entry) = (&clients[0], &clients[clients.len() - 1]);
    let end = start + options.duration();
    sleep_until(start).await;
    let callers: JoinSet<_> =
        (0..options.callers).map(|caller| wallets::flood(entry.clone(), caller, end)).collect();
    let local_rescues = wallets::time_rescues(entry, builder, start, options.duration()).await?;
    let calls: u32 = callers.join_all().await.into_iter().sum::<Result<_, _>>()?;
    let calls_per_s = f64::from(calls) / start.elapsed().as_secs_f64();

    sleep_until(end).await;
    let settled_after = wait_until_settled(&clients, traffic, end).await?;
    sleep(LAST_FETCH).await;
    let usage = nodes.iter().zip(&clients).map(|(node, client)| read_usage(node, client));
    let nodes = try_join_all(usage).await?;
    let floor = floor_sat_per_kvb(&entry.metrics().await?);
    // What is still on its way is late, and not lost.
    let mut earlier = usize::MAX;
    while let missing @ 1.. = count_missing(traffic, receipts, floor)
        && missing < std::mem::replace(&mut earlier, missing)
    {
        sleep(LAST_FETCH).await;
    }
    let passage = Passage::new(traffic, receipts, floor, options.duration());
    Ok(Report { passage, local_rescues, calls_per_s, settled_after, nodes })
}

/// Waits until every pool has settled, and says how long after `end` the last one did.
async fn wait_until_settled(
    clients: &[Client],
    traffic: &Traffic,
    end: Instant,
) -> Result<Option<Duration>, CallError> {
    for client in clients {
        while !has_settled(client, traffic).await? {
            if end.elapsed() > SETTLING {
                return Ok(None);
            }
            sleep(POLL_EVERY).await;
        }
    }
    Ok(Some(end.elapsed()))
}

/// Whether a pool has stopped growing, and holds a sample of all that is over its floor.
async fn has_settled(client: &Client, traffic: &Traffic) -> Result<bool, CallError> {
    let before = client.metrics().await?;
    let floor_sat_per_kvb = floor_sat_per_kvb(&before);
    let sample = traffic.items.iter().step_by(traffic.items.len().div_ceil(SAMPLE).max(1));
    let owed = sample.filter(|item| item.sat_per_kvb as f64 > floor_sat_per_kvb);
    let calls: Vec<_> = owed.map(|item| ("getmempoolentry", (item.txs[0].txid(),))).collect();
    let replies = client.batch(calls).await?;
    let accepted = |page: &Metrics| page.sum("ferro_accepted_transactions_total");
    Ok(replies.into_iter().all(|reply| reply.parse::<IgnoredAny>().is_ok())
        && accepted(&client.metrics().await?) == accepted(&before))
}

fn floor_sat_per_kvb(metrics: &Metrics) -> f64 {
    1_000.0 * metrics.sum("ferro_pool_floor_sat_per_vbyte")
}

async fn read_usage(node: &NodeEntry, client: &Client) -> Result<Usage, CallError> {
    let metrics = client.metrics().await?;
    let read = |name| metrics.sum(name);
    Ok(Usage {
        name: node.name.clone(),
        accepted: read("ferro_accepted_transactions_total"),
        cpu_s: read("process_cpu_seconds_total"),
        main_loop_s: read("ferro_main_loop_busy_seconds_total"),
        longest_turn_s: read("ferro_main_loop_longest_turn_seconds"),
        peak_memory_bytes: Process::find(node).and_then(Process::peak_memory_bytes).unwrap_or(0),
        pauses: read("ferro_gossip_pauses_total"),
        timeouts: read("ferro_gossip_timeouts_total"),
        duplicates: read("ferro_gossip_duplicates_total"),
    })
}
