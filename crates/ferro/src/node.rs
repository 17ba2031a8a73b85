//! `ferro node`: runs one node.

use std::env;
use std::net::SocketAddr;
use std::path::{self, PathBuf};
use std::process::ExitCode;

use ferro_daemon::Exit;
use ferro_daemon::config::{Config, Override};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The node's settings; docs/node.toml explains them. The other flags override this file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where the chain and the saved packages are kept
    #[arg(long, value_name = "DIR")]
    datadir: Option<PathBuf>,
    /// Where peers connect
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where clients connect
    #[arg(long, value_name = "IP:PORT")]
    rpc_listen: Option<SocketAddr>,
    /// Which events are logged, such as `debug` or `warn,ferro_relay=debug`
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
    /// Any other setting, such as `peers.outbound=12`; may be repeated
    #[arg(long = "set", value_name = "NAME=VALUE")]
    overrides: Vec<Override>,
    /// Let a builder with no block begin the chain. Give it at the first start of a new network, and never again
    // It is off because a builder that has lost its disk has the same files as one of a new network, and would
    // begin a second chain. See `journal/heartbeats.md`.
    #[arg(long, env = "FERRO_NEW_NETWORK")]
    new_network: bool,
    /// Check the settings, print the node's id, and exit
    #[arg(long)]
    check: bool,
    /// Keep what is intact of damaged saved packages, say what is lost, and exit. A start does that too
    #[arg(long, conflicts_with = "check")]
    salvage: bool,
    /// Have the next start hold back every armed close, and exit. Run it on a stopped node that has had a stand-in, or whose data is a copy
    #[arg(long, conflicts_with_all = ["check", "salvage"])]
    doubt: bool,
    /// The launcher that started this node. The node dies with it
    #[arg(long, env = "FERRO_LAUNCHER_PID", hide = true)]
    launcher_pid: Option<i32>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if let Some(pid) = args.launcher_pid {
        die_with(pid)?;
    }
    let datadir = args.datadir.map(path::absolute).transpose()?;
    let flags = [
        ("datadir", datadir.map(|dir| dir.display().to_string())),
        ("listen", args.listen.map(|address| address.to_string())),
        ("rpc.listen", args.rpc_listen.map(|address| address.to_string())),
        ("log", args.log),
    ];
    let flags = flags.into_iter().filter_map(|(key, value)| Some(Override::new(key, value?)));
    let config = Config::load(&args.config, &flags.chain(args.overrides).collect::<Vec<_>>())?;
    let config = Config { is_new_network: args.new_network, ..config };
    if args.check {
        println!("{}", config.id());
    } else if args.salvage {
        salvage(&config)?;
    } else if args.doubt {
        ferro_daemon::doubt(&config.node.datadir)?;
        println!(
            "The next start holds back every armed close, until its wallet arms it again or you call \
             `markcomplete` with `release=true`"
        );
    } else {
        keep_freed_memory();
        if ferro_daemon::run(config)? == Exit::Restart {
            return Err(ferro_daemon::restart().into());
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Each block frees a hundred megabytes that the next minute needs again. By default the allocator
/// gives them back within seconds, and the kernel must clear them anew.
fn keep_freed_memory() {
    /// The allocator waits four times this long.
    const PURGE_DELAY_MS: std::ffi::c_long = 20_000;
    if env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    }
}

/// A launcher stops its nodes itself. This covers its being killed outright, where Linux can.
pub fn die_with(launcher_pid: i32) -> anyhow::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let parent = rustix::process::getppid().map(|pid| pid.as_raw_pid());
    anyhow::ensure!(parent == Some(launcher_pid), "the launcher has gone");
    Ok(())
}

fn salvage(config: &Config) -> anyhow::Result<()> {
    let salvaged = ferro_daemon::salvage(&config.node.datadir)?;
    if salvaged.damage.is_empty() {
        println!("The saved packages are not damaged");
        return Ok(());
    }
    salvaged.damage.iter().for_each(|line| println!("- {line}"));
    println!(
        "Kept {} intact records and notes. The old files now end in .damaged, and can be deleted.\n\
         Start the node. Then restore a backup, have wallets repeat the calls since, and call `markcomplete`.",
        salvaged.kept
    );
    Ok(())
}
