//! `ferro bench`: the calm benchmark, and the way to the harder ones.
//! Versions are compared by it, so its defaults must not change.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::{ArgAction, value_parser};
use ferro_launcher::{NodeEntry, Override, Scratch, ScratchNetwork, cores};
use ferro_load::rush;
use ferro_transport::Latency;
use tokio::time::{sleep, timeout};

use super::hostile::Hostile;
use super::interrupt::until_interrupted;
use super::load::{Output, Traffic};
use super::storms::Storms;

/// Block sizes, for a block a minute.
const AMPLE_VBYTES: u64 = 30_000_000;
const SCARCE_VBYTES: u64 = 700_000;
/// With scarce blocks a relay's pool takes this much for each transaction a second and minute
/// between blocks, and a builder's twice that. They then fill in a quarter and half an interval.
const SCARCE_POOL_VBYTES: u64 = 3_000;
const OTHER_LOADS: [&str; 7] =
    ["hostile", "scarce", "rescues", "mass_exit", "attacks", "reorg", "pins"];

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How many nodes, builders included
    #[arg(long, value_name = "N", default_value_t = 48)]
    nodes: usize,
    /// How many of the nodes make blocks
    #[arg(long, value_name = "B", default_value_t = 8)]
    builders: usize,
    /// How many block intervals the traffic lasts
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    blocks: u32,
    /// The time between blocks. Blocks shrink with it, so that they hold as much each second
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = value_parser!(u32).range(1..=600))]
    block_interval: u32,
    /// Scarce blocks, and pools so small that they are full from the first interval on
    #[arg(long)]
    scarce: bool,
    /// Whether rescues also go straight to the builders
    #[arg(long, default_value = "on", action = ArgAction::Set, value_parser = ferro_launcher::on_or_off())]
    courier: bool,
    /// Sign the ordinary traffic and its rescues with real ECDSA
    // It gains the true cost of signatures, and is off because a node then needs about seven times the CPU
    // (`journal/runs/calm.md`). Turn it on to try the verifying threads, if there are cores to spare.
    #[arg(long, conflicts_with = "hostile")]
    ecdsa: bool,
    #[command(flatten)]
    traffic: Traffic,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    storms: Storms,
    #[command(flatten)]
    hostile: Hostile,
    /// So many channels close with each block, at four operators, with bumps and sweeps
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=200_000))]
    #[arg(conflicts_with_all = OTHER_LOADS, conflicts_with = "outages")]
    herd: Option<u32>,
    /// With --herd: so many relays, the largest operator among them, take no other calls
    #[arg(long, value_name = "N", default_value_t = 0, requires = "herd")]
    bystanders: usize,
    /// Rescues at nodes that have just started or woken, and while a quarter of all nodes vanish
    #[arg(long, conflicts_with_all = OTHER_LOADS, conflicts_with = "blocks")]
    outages: bool,
    /// Give the builders and the measuring process cores to themselves
    // It shows what the design takes when no builder waits for a core, and is off because versions are compared
    // on a crowded machine. Turn it on to tell a queue in the node from one in the kernel (`journal/harder-loads.md`).
    #[arg(long, conflicts_with = "outages")]
    own_cores: bool,
    /// Where to record what was sent and what came back [default: a file that only a failure keeps]
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Keep the nodes' logs and the history even if the run passes, to trace its slowest packages
    #[arg(long)]
    keep_logs: bool,
    /// The `ferro` that runs the nodes, to measure another version [default: this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// A further setting for every node, such as `peers.outbound=4`; may be repeated
    #[arg(long = "set", value_name = "NAME=VALUE")]
    overrides: Vec<Override>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let interval = Duration::from_secs(args.block_interval.into());
    if args.keep_logs {
        Scratch::keep_always();
    }
    let options = ferro_load::Options {
        alone: args.storms.is_calm(),
        mine_at_end: true,
        signs_with_ecdsa: args.ecdsa,
        history: args.history.clone(),
        ..args.traffic.options(interval * args.blocks)
    };
    let shape = network_shape(&args, options.profile.tx_per_s as u64);
    let program = args.program.map_or_else(std::env::current_exe, Ok)?;
    if args.hostile.is_chosen() {
        return args.hostile.run(program, shape, options, args.own_cores, &args.output);
    }
    let (blocks, bystanders) = (args.blocks, args.bystanders);
    let herd = args.herd.map(|closes| rush::Kind::Herd { closes, blocks, bystanders });
    if let Some(kind) = herd.or(args.outages.then_some(rush::Kind::Outages)) {
        anyhow::ensure!(
            shape.nodes.saturating_sub(bystanders) >= shape.builders + 4,
            "--herd and --outages need 4 relays, besides any bystanders"
        );
        let options = rush::Options {
            kind,
            program,
            network: shape,
            traffic: options,
            has_own_cores: args.own_cores,
        };
        return until_interrupted(async {
            let report = rush::run(&options).await?;
            args.output.conclude(&report, report.passed())
        });
    }
    until_interrupted(async {
        eprintln!(
            "{} nodes, {} builders, world latency, courier {}, blocks of {} vbytes every {} s",
            shape.nodes,
            shape.builders,
            if shape.courier { "on" } else { "off" },
            shape.block_vbytes,
            shape.block_interval_s,
        );
        let slots = shape.outbound;
        let mut network = ScratchNetwork::start(&program, shape).await?;
        if args.own_cores {
            cores::set_apart(network.nodes())?;
        }
        // Every run meets its blocks at the same moments: five sixths into each interval.
        eprintln!("Waiting for a block, to start in step with the schedule");
        let first_block =
            timeout(3 * interval + Duration::from_secs(10), next_block(&network.nodes()[0]));
        first_block.await.map_err(|_| anyhow::anyhow!("the builders make no blocks"))??;
        let timing = (interval, options.profile.duration);
        let weather = args.storms.gather(&mut network, slots, timing).await?;

        let options = options.recorded_in(network.directory());
        let report = ferro_load::run(network.directory(), &options).await?;
        let has_weathered = weather.conclude().await?;
        if !report.passed() {
            print_logs(&network);
        }
        args.output.conclude(&report, report.passed() && has_weathered)
    })
}

fn network_shape(args: &Args, tx_per_s: u64) -> ferro_launcher::Options {
    let per_interval = |per_minute: u64| per_minute * u64::from(args.block_interval) / 60;
    let block_vbytes = per_interval(if args.scarce { SCARCE_VBYTES } else { AMPLE_VBYTES });
    let scarce_pool = per_interval(SCARCE_POOL_VBYTES * tx_per_s).max(3 * block_vbytes);
    ferro_launcher::Options {
        nodes: args.nodes,
        builders: args.builders,
        block_interval_s: args.block_interval,
        block_vbytes,
        pool_vbytes: Some(if args.scarce { scarce_pool } else { 75_000_000 }),
        builder_pool_vbytes: Some(if args.scarce { 2 * scarce_pool } else { 300_000_000 }),
        latency: Latency::World,
        courier: args.courier,
        overrides: args.overrides.clone(),
        ..ferro_launcher::Options::default()
    }
}

async fn next_block(builder: &NodeEntry) -> anyhow::Result<()> {
    let client = builder.client()?;
    let height = || client.call::<u32>("getblockcount", ());
    let start = height().await?;
    while height().await? == start {
        sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

/// Shows the first things that went wrong in each node's log.
fn print_logs(network: &ScratchNetwork) {
    for node in network.nodes() {
        let log = std::fs::read_to_string(network.directory().log_path(&node.name));
        let log = log.unwrap_or_default();
        let remarkable = log.lines().filter(|line| !line.contains(" INFO "));
        remarkable.take(3).for_each(|line| eprintln!("{}: {line}", node.name));
    }
}
