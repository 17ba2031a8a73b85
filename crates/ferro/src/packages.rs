//! `ferro packages`: backs up the saved packages of a running node, and restores them.
//!
//! A backup has one line for each entry of `listpackages`, and a last line that counts them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File, OpenOptions, Permissions, TryLockError};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use ferro_gateway::transfer::{DIGITS_PER_BATCH, Failures, Fetch, Listed, import, list};
use ferro_rpc::client::Client;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Deserialize;
use serde_json::json;

use crate::target::Target;

/// Each pass of a backup has only what was saved during the one before.
const MAX_PASSES: usize = 16;
/// The states of a record that a later call has ended.
const ENDED: [&str; 2] = ["abandoned", "superseded"];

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
#[serde(untagged)]
enum Line {
    Entry {
        record: String,
        #[serde(default)]
        kind: String,
        #[serde(default)]
        state: String,
        #[serde(default)]
        stamp: u64,
    },
    End {
        entries: usize,
    },
}

/// The records that a restore has yet to send, and what became of the others.
#[derive(Default)]
struct Batch {
    records: Vec<String>,
    digits: usize,
    outcomes: BTreeMap<String, usize>,
    failures: Failures,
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
    // A link would be replaced, and what it leads to would stay old. To follow it would let its maker choose a victim.
    let is_plain = fs::symlink_metadata(path).map_or(true, |it| it.is_file());
    ensure!(is_plain, "a backup replaces only a regular file: give the real path of a link");
    // Two at once would put each other's drafts in place.
    let lock = path.with_added_extension("lock");
    // It stays, and another user may take the next backup.
    let lock = match File::create_new(&lock) {
        Ok(new) => {
            _ = new.set_permissions(Permissions::from_mode(0o644));
            new
        }
        Err(error) => (OpenOptions::new().append(true).open(&lock))
            .or_else(|_| File::open(&lock))
            .map_err(|_| error)?,
    };
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another backup to this file is running"),
        locked => locked?,
    }
    // An earlier backup is replaced only by a whole one. A draft that was left may be open to others.
    let draft = path.with_added_extension("new");
    _ = fs::remove_file(&draft);
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
    let mut out = BufWriter::new(file);
    let run = run_of(client).await?;
    let (entries, failures) = write_records(client, &mut out).await?;
    // What it has lost with its disk looks like records that have ended.
    ensure!(run_of(client).await? == run, "the node has restarted meanwhile");
    writeln!(out, "{}", json!({"entries": entries}))?;
    out.into_inner()?.sync_all()?;
    ensure!(failures.count == 0, "{failures}. The other {entries} are in {}", draft.display());
    fs::rename(draft, path)?;
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;
    Ok(format!("Wrote {entries} records to {}", path.display()))
}

/// What tells this start of a node from its others, unless it is too old to say.
async fn run_of(client: &Client) -> anyhow::Result<Option<u64>> {
    Ok(client.stamped_batch(None, [("uptime", ())]).await?.identity.map(|it| it.run))
}

/// A package that is bumped meanwhile stays on the node, and is written as it was. If a record does
/// go before it is read, after very many bumps or with its blocks, another pass takes what is new.
async fn write_records(client: &Client, out: &mut impl Write) -> anyhow::Result<(usize, Failures)> {
    let (mut asked, mut entries, mut failures) = (HashSet::new(), 0, Failures::default());
    for pass in 0..MAX_PASSES {
        let mut listed = list(client).await?;
        listed.retain(|it| asked.insert(it.id));
        let (mut fetch, bar) = (Fetch::new(&listed), progress(listed.len() as u64));
        // A listing may miss the bump of a record that it finds idle. Only the first is sure of another.
        fetch.with_endings = pass == 0;
        while let Some(page) = fetch.next(client).await? {
            page.iter().try_for_each(|it| writeln!(out, "{}", it.entry))?;
            entries += page.len();
            bar.inc(page.len() as u64);
        }
        bar.finish_and_clear();
        failures.add(fetch.failures);
        asked.retain(|id| !fetch.gone.contains(id));
        // Under a loop of bumps, some idle record goes in every pass.
        let needs_a_pass =
            |it: &Listed| if it.is_idle() { pass == 0 } else { fetch.gone.contains(&it.id) };
        if !listed.iter().any(needs_a_pass) {
            return Ok((entries, failures));
        }
    }
    bail!("records keep ending before they can be read")
}

/// A record that came before the bump that has ended it would be offered until then. So those that had
/// ended go last, the newest first, wherever they are in the file. A pipe can only be read in its order.
async fn restore(client: &Client, path: &Path) -> anyhow::Result<String> {
    let file = File::open(path)?;
    let (bar, is_file) = (progress(file.metadata()?.len()), file.metadata()?.is_file());
    let (mut batch, mut ended, mut expected, mut offset) = (Batch::default(), Vec::new(), None, 0);
    for line in BufReader::new(bar.wrap_read(&file)).split(b'\n') {
        let line = line?;
        match serde_json::from_slice(&line) {
            Ok(Line::Entry { kind, state, stamp, .. })
                if is_file && kind != "abandonment" && ENDED.contains(&state.as_str()) =>
            {
                ended.push((Reverse(stamp), offset, line.len()));
            }
            Ok(Line::Entry { record, .. }) => batch.add(record, client).await?,
            Ok(Line::End { entries }) => expected = Some(entries),
            // The rest is worth having, and the count below will not add up.
            Err(_) => {}
        }
        offset += line.len() as u64 + 1;
    }
    ended.sort_unstable();
    for (_, offset, len) in ended {
        let mut line = vec![0; len];
        file.read_exact_at(&mut line, offset)?;
        if let Ok(Line::Entry { record, .. }) = serde_json::from_slice(&line) {
            batch.add(record, client).await?;
        }
    }
    batch.send(client).await?;
    let Batch { outcomes, failures, .. } = batch;
    bar.finish_and_clear();
    let count: usize = outcomes.values().sum();
    ensure!(failures.count == 0, "{failures}. The other {count} were restored");
    if expected != Some(count) {
        bail!("the backup is cut short or damaged; only {count} of its records were restored");
    }
    let details: String =
        outcomes.iter().map(|(outcome, count)| format!(", {count} {outcome}")).collect();
    Ok(format!("Restored {count} records{details}"))
}

impl Batch {
    async fn add(&mut self, record: String, client: &Client) -> anyhow::Result<()> {
        self.digits += record.len();
        self.records.push(record);
        if self.digits < DIGITS_PER_BATCH { Ok(()) } else { self.send(client).await }
    }

    async fn send(&mut self, client: &Client) -> anyhow::Result<()> {
        let records: Vec<&str> = self.records.iter().map(String::as_str).collect();
        for outcome in import(client, &records, &mut self.failures).await?.into_iter().flatten() {
            *self.outcomes.entry(outcome).or_default() += 1;
        }
        (self.records, self.digits) = Default::default();
        Ok(())
    }
}

fn progress(total: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:40} {percent}%, {eta} left");
    ProgressBar::new(total).with_style(style.expect("a valid template"))
}
