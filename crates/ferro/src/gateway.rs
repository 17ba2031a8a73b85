//! `ferro gateway`: one address in front of several nodes.

use std::path::PathBuf;
use std::process::ExitCode;

use ferro_gateway::Config;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Enough for peak traffic. A gateway shares its machine with a wallet.
const THREADS: usize = 2;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The gateway's settings; docs/gateway.toml explains them
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Check the settings, and exit
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    if args.check {
        return Ok(ExitCode::SUCCESS);
    }
    let _logs = ferro_daemon::start_logs(&config.log, config.log_json)?;
    ferro_daemon::raise_file_limit();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    runtime.block_on(async {
        ferro_daemon::ignore_harmless_signals()?;
        let stopping = CancellationToken::new();
        for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
            let (mut signals, stopping) = (signal(kind)?, stopping.clone());
            tokio::spawn(async move {
                signals.recv().await;
                stopping.cancel();
            });
        }
        ferro_gateway::run(config, stopping).await
    })?;
    Ok(ExitCode::SUCCESS)
}
