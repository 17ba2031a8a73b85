//! `ferro electrum`: an Electrum server in front of a node or a gateway.

use std::net::SocketAddr;
use std::path::{self, PathBuf};
use std::process::ExitCode;

use ferro_daemon::config::Override;
use ferro_electrum::{Config, Exit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Enough to tell every wallet of a block. Reading the index has threads of its own.
const MAX_THREADS: usize = 4;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The server's settings; docs/electrum.toml explains them. The other flags override this file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The node or gateway [default: 127.0.0.1:18643]
    #[arg(long)]
    url: Option<String>,
    /// Its password, best its `stranger_auth`. The variable keeps it out of the process list
    #[arg(long, value_name = "USER:PASSWORD", env = "FERRO_AUTH", hide_env_values = true)]
    auth: Option<String>,
    /// Or the cookie file in the node's data directory, which may change or be missing while the server runs
    #[arg(long, value_name = "FILE")]
    cookie: Option<PathBuf>,
    /// The authority that has signed its certificate [default: the system's]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// Where wallets connect over plain TCP [default: 127.0.0.1:60401]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where the index is kept
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Any other setting, such as `limits.history=1000`; may be repeated
    #[arg(long = "set", value_name = "NAME=VALUE")]
    overrides: Vec<Override>,
    /// Check the settings, and exit
    #[arg(long)]
    check: bool,
    /// The launcher that started this server. The server dies with it
    #[arg(long, env = "FERRO_LAUNCHER_PID", hide = true)]
    launcher_pid: Option<i32>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.launcher_pid.map(crate::node::die_with).transpose()?;
    let absolute = |file: Option<PathBuf>| {
        file.map(|file| path::absolute(file).map(|file| file.display().to_string())).transpose()
    };
    // A cookie takes the place of the password in the file or the variable.
    let flags = [
        ("url", args.url),
        ("auth", args.cookie.as_ref().map(|_| String::new()).or(args.auth)),
        ("cookie", absolute(args.cookie)?),
        ("ca", absolute(args.ca)?),
        ("listen", args.listen.map(|address| address.to_string())),
        ("dir", absolute(args.dir)?),
    ];
    let flags = flags.into_iter().filter_map(|(key, value)| Some(Override::new(key, value?)));
    let config =
        Config::load(args.config.as_deref(), &Vec::from_iter(flags.chain(args.overrides)))?;
    ferro_electrum::check(&config)?;
    if args.check {
        return Ok(ExitCode::SUCCESS);
    }
    match serve(config)? {
        Exit::Stopped => Ok(ExitCode::SUCCESS),
        Exit::Damaged => Err(ferro_daemon::restart().into()),
    }
}

fn serve(config: Config) -> anyhow::Result<Exit> {
    let _logs = ferro_daemon::start_logs(&config.log, config.log_json)?;
    ferro_daemon::raise_file_limit();
    let threads = std::thread::available_parallelism()?.get().min(MAX_THREADS);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(threads).enable_all().build()?.block_on(async {
        ferro_daemon::ignore_harmless_signals()?;
        let (mut term, mut int) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let stopping = CancellationToken::new();
        let stop = stopping.clone().drop_guard();
        tokio::spawn(async move {
            tokio::select! { _ = term.recv() => (), _ = int.recv() => () }
            drop(stop);
        });
        ferro_electrum::run(config, stopping).await
    })
}
