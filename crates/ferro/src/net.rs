//! `ferro net up`: runs a whole network on this machine.

use std::path::PathBuf;
use std::process::ExitCode;

use ferro_lab::network::{LocalNetwork, Options};
use tokio::signal::unix::{SignalKind, signal};

#[derive(Debug, clap::Subcommand)]
pub enum Args {
    /// Start one process for each node, write DIR/nodes.json, and stay until interrupted
    Up {
        /// Where the keys, settings, logs and data go. A network that is there already continues
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        options: Options,
    },
}

pub fn run(Args::Up { dir, options }: Args) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        // Caught before any node starts, so that an early signal is not lost.
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let network = LocalNetwork::start(&std::env::current_exe()?, &dir, &options)?;
        for node in network.nodes() {
            println!("{:<12} {:<24} pid {}", node.name, node.rpc, node.pid);
        }
        println!("The network is up, and listed in {}/nodes.json. Ctrl-C stops it.", dir.display());
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        Ok(ExitCode::SUCCESS)
    })
}
