//! `ferro packages`: backs up the saved packages of a running node, and restores them.
//!
//! A backup has one line for each entry of `listpackages`, and a last line that counts them.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use ferro_rpc::client::Client;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use crate::target::Target;

/// Few enough not to hold up a rescue that the node is given meanwhile.
const RECORDS_PER_CALL: usize = 500;
const IDS_PER_PAGE: usize = 100_000;

#[derive(Debug, clap::Subcommand)]
pub enum Args {
    /// Write every saved package to a file, the best first
    Backup(Transfer),
    /// Give a node the packages in a backup. What it has ended since stays ended
    Restore(Transfer),
}

#[derive(Debug, clap::Args)]
pub struct Transfer {
    #[command(flatten)]
    target: Target,
    /// The backup. It holds signed transactions that were never shown, so keep it private
    file: PathBuf,
}

#[derive(Deserialize)]
struct Page<T> {
    packages: Vec<T>,
    next: Option<String>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Line {
    Entry { record: String },
    End { entries: usize },
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (Args::Backup(Transfer { target, file }) | Args::Restore(Transfer { target, file })) =
        &args;
    let (url, credentials) = target.resolve()?;
    let client = Client::new(&url, &credentials.load()?)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let summary = match args {
        Args::Backup(_) => runtime.block_on(backup(&client, file)),
        Args::Restore(_) => runtime.block_on(restore(&client, file)),
    };
    println!("{}", summary.with_context(|| format!("between {url} and {}", file.display()))?);
    Ok(ExitCode::SUCCESS)
}

async fn backup(client: &Client, path: &Path) -> anyhow::Result<String> {
    let ids = list_ids(client).await?;
    // An earlier backup is replaced only by a whole one.
    let draft = path.with_added_extension("new");
    let file =
        OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    let (mut out, bar, mut entries) = (BufWriter::new(file), progress(ids.len() as u64), 0);
    for ids in ids.chunks(RECORDS_PER_CALL) {
        let query = json!([{"ids": ids, "limit": ids.len()}]);
        let page: Page<Box<RawValue>> = client.call("listpackages", query).await?;
        page.packages.iter().try_for_each(|entry| writeln!(out, "{entry}"))?;
        entries += page.packages.len();
        bar.inc(ids.len() as u64);
    }
    writeln!(out, "{}", json!({"entries": entries}))?;
    out.into_inner()?.sync_all()?;
    fs::rename(draft, path)?;
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;
    bar.finish_and_clear();
    Ok(format!("Wrote {entries} records to {}", path.display()))
}

/// A record that changes its state moves in the listing's order, and could slip between two pages.
/// So each page is a whole bucket of ids, which a record never leaves.
async fn list_ids(client: &Client) -> anyhow::Result<Vec<String>> {
    #[derive(Deserialize)]
    struct Entry {
        id: String,
        state: String,
        feerate: Option<f64>,
    }
    let digests: serde_json::Value = client.call("getpackagedigests", [1]).await?;
    let buckets = digests["count"].as_u64().unwrap_or(0) as usize * 2 / IDS_PER_PAGE + 1;
    let mut entries = Vec::new();
    for bucket in 0..buckets {
        let query = json!({"brief": true, "limit": IDS_PER_PAGE, "buckets": buckets, "in_buckets": [bucket]});
        let page: Page<Entry> = client.call("listpackages", [query]).await?;
        ensure!(page.next.is_none(), "the node is saving packages faster than they can be listed");
        entries.extend(page.packages);
    }
    let place = |entry: &Entry| match entry.state.as_str() {
        "abandoned" => 0,
        "pooled" | "waiting" => 1,
        _ => 2,
    };
    let feerate = |entry: &Entry| entry.feerate.unwrap_or(0.0);
    entries.sort_by(|a, b| place(a).cmp(&place(b)).then(feerate(b).total_cmp(&feerate(a))));
    Ok(entries.into_iter().map(|entry| entry.id).collect())
}

async fn restore(client: &Client, path: &Path) -> anyhow::Result<String> {
    #[derive(Deserialize)]
    struct Imported {
        outcome: String,
    }
    let file = File::open(path)?;
    let bar = progress(file.metadata()?.len());
    let mut lines = BufReader::new(bar.wrap_read(file)).lines();
    let (mut outcomes, mut expected) = (BTreeMap::<String, usize>::new(), None);
    loop {
        let mut records = Vec::new();
        for line in lines.by_ref().take(RECORDS_PER_CALL) {
            match serde_json::from_str(&line?) {
                Ok(Line::Entry { record }) => records.push(("importpackage", [record])),
                Ok(Line::End { entries }) => expected = Some(entries),
                // The rest is worth having, and the count below will not add up.
                Err(_) => {}
            }
        }
        if records.is_empty() {
            break;
        }
        for reply in client.batch(records).await? {
            *outcomes.entry(reply.parse::<Imported>()?.outcome).or_default() += 1;
        }
    }
    bar.finish_and_clear();
    let count: usize = outcomes.values().sum();
    if expected != Some(count) {
        bail!("the backup is cut short or damaged; only {count} of its records were restored");
    }
    let details: String =
        outcomes.iter().map(|(outcome, count)| format!(", {count} {outcome}")).collect();
    Ok(format!("Restored {count} records{details}"))
}

fn progress(total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:40} {percent}%, {eta} left");
    ProgressBar::new(total).with_style(style.expect("a valid template"))
}
