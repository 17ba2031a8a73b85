//! `ferro net`: runs a whole network on this machine, or one host's share of a larger one.

use std::env::current_exe;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use ferro_daemon::config::read_text;
use ferro_launcher::{Directory, Layout, LocalNetwork, Options, Plan};
use tokio::signal::unix::{SignalKind, signal};

#[cfg(feature = "lab")]
use crate::lab::spread;
use crate::share::Share;

#[derive(Debug, clap::Subcommand)]
pub enum Args {
    /// Start one process for each node, write DIR/nodes.json, and stay until interrupted
    Up {
        /// Where the keys, settings, logs and data go. A network that is there already continues
        #[arg(long)]
        dir: PathBuf,
        /// Also start an Electrum server in front of the group or the last node, and write DIR/electrum.json.
        /// A new network then has only the 128,000 genesis coins that the server can show to wallets
        #[arg(long)]
        electrum: bool,
        #[command(flatten)]
        options: Options,
    },
    /// Spread a network over many hosts: write the one secret file that each of them needs
    Plan {
        /// The hosts' names or addresses, one to a line. After it may come its part, such as
        /// `builders=N`, `attacks` or `loses-power`: see lab/load/README.md
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// The file to write
        #[arg(long, value_name = "FILE")]
        plan: PathBuf,
        #[command(flatten)]
        options: Options,
        #[command(flatten)]
        layout: Layout,
    },
    /// Start this host's share of a plan, or start it again, and stay until interrupted
    Host {
        #[command(flatten)]
        share: Share,
        /// The wait between starting one node and the next
        #[arg(long, value_name = "MS", default_value_t = 100)]
        stagger_ms: u64,
    },
    /// Send this host's share of a run's traffic, watch its builders, and keep a small record
    #[cfg(feature = "lab")]
    Load(spread::LoadArgs),
    /// Merge the hosts' records into one report
    #[cfg(feature = "lab")]
    Merge(spread::MergeArgs),
    /// List all the nodes of a --remote-rpc plan in DIR, so that any machine can load or attack them
    List {
        /// What `ferro net plan` wrote
        #[arg(long, value_name = "FILE")]
        plan: PathBuf,
        /// Where to write nodes.json and the nodes' settings
        #[arg(long)]
        dir: PathBuf,
    },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args {
        Args::Up { dir, electrum, options } => keep(|| up(&dir, &Options { electrum, ..options }))?,
        Args::Plan { hosts, plan, options, layout } => {
            let list = read_text(&hosts).with_context(|| hosts.display().to_string())?;
            let planned = Plan::new(&list, &options, &layout)?;
            #[cfg(feature = "lab")]
            let planned = ferro_load::hostile::hosts::prepare(planned)?;
            planned.save(&plan)?;
            println!("Copy {} to every host, and run `ferro net host` there.", plan.display());
        }
        Args::Host { share, stagger_ms } => {
            keep(|| host(&share, Duration::from_millis(stagger_ms)))?;
        }
        #[cfg(feature = "lab")]
        Args::Load(args) => return spread::load(args),
        #[cfg(feature = "lab")]
        Args::Merge(args) => return spread::merge(args),
        Args::List { plan, dir } => {
            let plan = Plan::load(&plan)?;
            plan.write_overview(&Directory::new(&dir)?, &plan.members(), &current_exe()?)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn up(dir: &Path, options: &Options) -> anyhow::Result<LocalNetwork> {
    let network = LocalNetwork::start(&current_exe()?, dir, options)?;
    for node in network.nodes() {
        println!("{:<12} {:<24} pid {}", node.name, node.rpc, node.pid);
    }
    if let Some(address) = network.electrum_address() {
        println!("{:<12} tcp://{address}", "electrum");
    }
    println!("The network is up, and listed in {}/nodes.json. Ctrl-C stops it.", dir.display());
    Ok(network)
}

fn host(share: &Share, stagger: Duration) -> anyhow::Result<LocalNetwork> {
    let (plan, host) = share.load()?;
    #[cfg(feature = "lab")]
    spread::serve_clock(&plan, host)?;
    let network = LocalNetwork::start_share(&current_exe()?, &share.dir, &plan, host, stagger)?;
    // One node in trouble is no reason to stop the others.
    match network.wait_for_links() {
        Ok(()) => println!("{} nodes are up and linked. Ctrl-C stops them.", network.nodes().len()),
        Err(error) => eprintln!("warning: {error}"),
    }
    Ok(network)
}

/// Starts some nodes, and stops them on SIGINT or SIGTERM.
fn keep(start: impl FnOnce() -> anyhow::Result<LocalNetwork>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        // Caught before any node starts, so that an early signal is not lost.
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let _network = start()?;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        Ok(())
    })
}
