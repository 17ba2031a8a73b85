//! `ferro packages`: backs up the saved packages of a running node, and restores them.
//!
//! A backup has one line for each entry of a snapshot, and a last line that counts them. The first line
//! also says whose records they are, in `store`.

mod backup;
mod closes;
mod lines;
mod merge;
mod origin;
mod restore;
mod transfer;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use ferro_rpc::client::{CallError, Client};
use indicatif::{ProgressBar, ProgressStyle};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::target::Target;

#[derive(Debug, clap::Subcommand)]
pub enum Args {
    /// Write every saved package of this moment to a file, the best first
    Backup(Transfer),
    /// Give the packages in a backup to a node or group that is empty, or has lost them
    Restore {
        #[command(flatten)]
        transfer: Transfer,
        /// Add them to whatever it has. Some that were bumped or abandoned since may come back
        #[arg(long)]
        merge: bool,
        /// Succeed although the two stores disagree on some records. The node's word stands on those
        #[arg(long, requires = "merge")]
        settled: bool,
    },
}

#[derive(Debug, clap::Args)]
pub struct Transfer {
    #[command(flatten)]
    target: Target,
    /// The backup. It holds signed transactions that were never shown, so keep it private
    file: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (Args::Backup(transfer) | Args::Restore { transfer, .. }) = &args;
    let Transfer { target, file } = transfer;
    let server = target.resolve()?;
    let (client, url) = (server.client()?, &server.url);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let summary = match args {
        Args::Backup(_) => runtime.block_on(backup::run(&client, file)),
        Args::Restore { merge, settled, .. } => {
            runtime.block_on(restore::run(&client, file, merge, settled))
        }
    };
    println!("{}", summary.with_context(|| format!("between {url} and {}", file.display()))?);
    Ok(ExitCode::SUCCESS)
}

/// Calls `listpackages`, and waits a while for a node that is not ready.
async fn list<T: DeserializeOwned>(client: &Client, options: Value) -> Result<T, CallError> {
    transfer::call_each(client, "listpackages", &[[options]]).await?.remove(0).parse()
}

fn progress(total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:40} {percent}%, {eta} left");
    ProgressBar::new(total).with_style(style.expect("a valid template"))
}
