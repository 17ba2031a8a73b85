//! Spreads the main benchmark's traffic with libp2p's gossipsub: one process for each node, on our
//! sockets with the same delays. The nodes keep no pool and check nothing, so this measures relay
//! alone. `journal/runs/throughput.md` has the results.

#[path = "../../../../crates/transport/src/delay.rs"]
mod delay;
mod node;
#[path = "../../../../crates/transport/src/socket.rs"]
mod socket;

use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use clap::Parser;
use ferro_measure::{Percentiles, Seconds};
use ferro_workload::{Profile, Submission, Terrain, Workload};
use node::Record;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Time for the nodes to make their traffic, link up, and form the mesh.
const WARM_UP: Duration = Duration::from_secs(10);

/// The first nodes are builders, and the last ones withhold.
#[derive(Clone, Parser)]
struct Args {
    /// How many nodes, builders and withholders included
    #[arg(long, default_value_t = 24)]
    nodes: usize,
    /// The nodes that a rescue must reach
    #[arg(long, default_value_t = 4)]
    builders: usize,
    /// Nodes that join the mesh, and forward nothing
    #[arg(long, default_value_t = 0)]
    withholders: usize,
    /// Links that each node opens
    #[arg(long, default_value_t = 8)]
    outbound: usize,
    /// Ordinary transactions a second, outside bursts
    #[arg(long, default_value_t = 500.0)]
    rate: f64,
    /// The same during bursts, which take 2 s in every 30; 0 for none [default: 10/3 of the rate]
    #[arg(long)]
    burst_rate: Option<f64>,
    /// How long the traffic lasts
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Decides the traffic and the links
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The nodes listen on loopback, on this port and up
    #[arg(long, default_value_t = 14_000)]
    first_port: u16,
    /// Be this node, and start at this Unix time in microseconds
    #[arg(long, hide = true, num_args = 2)]
    node: Vec<u64>,
}

impl Args {
    fn honest(&self) -> usize {
        self.nodes - self.withholders
    }

    /// What an honest node would publish. Every process makes the same.
    fn traffic(&self) -> Vec<Submission> {
        let mut profile = Profile::peak(self.rate, Duration::from_secs(self.seconds));
        profile.burst_tx_per_s = self.burst_rate.unwrap_or(profile.burst_tx_per_s);
        let terrain = Terrain {
            entry_nodes: (self.builders..self.honest()).collect(),
            block_vbytes: 30_000_000,
            block_interval: Some(Duration::from_secs(60)),
            pool_vbytes: 75_000_000,
        };
        Workload::new(&profile, &terrain, 0..profile.genesis_coins(), self.seed)
            .filter(|submission| submission.footing.required_refusal().is_none())
            .collect()
    }
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    if let [index, start_us] = args.node[..] {
        let start = SystemTime::UNIX_EPOCH + Duration::from_micros(start_us);
        let record = node::run(&args, index as usize, start)?;
        println!("{}", serde_json::to_string(&record)?);
        return Ok(());
    }
    let start_us = (SystemTime::UNIX_EPOCH.elapsed()? + WARM_UP).as_micros().to_string();
    let spawn = |index: usize| {
        Command::new(std::env::current_exe()?)
            .args(std::env::args().skip(1))
            .args(["--node", &index.to_string(), &start_us])
            .stdout(Stdio::piped())
            .spawn()
    };
    let children = (0..args.nodes).map(spawn).collect::<Result<Vec<_>, _>>()?;
    let mut records = Vec::new();
    for child in children {
        let output = child.wait_with_output()?;
        records.push(serde_json::from_slice(&output.stdout).context("a node failed")?);
    }
    report(&args, &records[..args.honest()]);
    Ok(())
}

fn report(args: &Args, honest: &[Record]) {
    let traffic = args.traffic();
    let time_to_all = |nodes: &[Record], rescues: bool| -> Percentiles {
        let chosen = traffic.iter().enumerate().filter(|(_, it)| it.class.is_rescue() == rescues);
        let took_s = |node: &Record, index: usize| node.took_s[index].unwrap_or(f64::INFINITY);
        chosen.map(|(at, _)| nodes.iter().map(|it| took_s(it, at)).fold(0.0, f64::max)).collect()
    };
    let (builders, relays) = honest.split_at(args.builders);
    for (name, times) in [
        ("rescues, to every builder", time_to_all(builders, true)),
        ("ordinary, to every builder", time_to_all(builders, false)),
        ("ordinary, to every honest node", time_to_all(honest, false)),
    ] {
        let [p50, p99, max] = [times.p50_s, times.p99_s, times.max_s].map(Seconds);
        println!("{name:<31} p50 {p50}  p99 {p99}  max {max}  (s, of {})", times.count);
    }
    let arrivals = || builders.iter().flat_map(|builder| &builder.took_s);
    let lost = arrivals().filter(|took_s| took_s.is_none()).count();
    println!("never reached a builder: {:.2}%", 100. * lost as f64 / arrivals().count() as f64);
    let txs = || traffic.iter().flat_map(|submission| &submission.txs);
    let mean = |of: fn(&Record) -> f64| relays.iter().map(of).sum::<f64>() / relays.len() as f64;
    println!(
        "a relay: {:.1} links, {:.0} µs of CPU a transaction, {:.2} bytes received a byte",
        mean(|it| it.links as f64),
        mean(|it| it.cpu_s) * 1e6 / txs().count() as f64,
        mean(|it| it.received_bytes as f64) / txs().map(|tx| f64::from(tx.size())).sum::<f64>(),
    );
}
