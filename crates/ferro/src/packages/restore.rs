//! Gives a node the records of a backup, as many as can be read.

use std::collections::BTreeMap;
use std::io;
use std::iter;
use std::path::Path;

use anyhow::{Context, ensure};
use ferro_daemon::rpc::{MergePlan, Origin};
use ferro_rpc::client::Client;
use indicatif::ProgressBar;
use serde::Deserialize;
use serde_json::json;

use super::lines::{Line, lines_of};
use super::origin::{Head, Verdict};
use super::transfer::{DIGITS_PER_BATCH, Failures, import, tell};
use super::{closes, list, merge, progress};

type Lines = Box<dyn Iterator<Item = io::Result<Vec<u8>>>>;

/// The records that a restore has yet to send, and what became of the others.
#[derive(Default)]
struct Batch {
    records: Vec<String>,
    digits: usize,
    /// Earlier releases wrote records that later calls had ended as if they were live.
    skips_ended: bool,
    /// Whether some are not armed. Those may need an ancestor that comes before them, and the best should be first.
    is_ordered: bool,
    plan: MergePlan,
    highest_stamp: u64,
    outcomes: BTreeMap<String, usize>,
    failures: Failures,
}

/// What a node says of its records.
#[derive(Deserialize)]
struct Target {
    store: Origin,
    total: u64,
}

pub async fn run(
    client: &Client,
    path: &Path,
    merges: bool,
    settled: bool,
) -> anyhow::Result<String> {
    let bar = progress(path.metadata()?.len());
    let mut lines = lines_of(path, &bar)?;
    let first = lines.next().transpose()?.unwrap_or_default();
    let head = Head::read(&first);
    let options = json!({"store": true, "superseded": true, "brief": true, "limit": 1});
    let Target { store, total } = list(client, options.clone()).await?;
    // Only a snapshot counts armed records and watches.
    let snapshot = json!({"store": true, "snapshot": true, "brief": true, "limit": 1});
    let is_empty = total == 0 && list::<Target>(client, snapshot).await?.total == 0;
    let skips_ended = head.store.as_ref().is_none_or(|backup| backup.runs.is_empty());
    if !merges && head.verdict(&store, is_empty)? == Verdict::Skip {
        let caveat = match skips_ended {
            true => {
                ". If it had lost records under an earlier release, which noted no loss, add --merge"
            }
            false => "",
        };
        return Ok(format!(
            "Restored nothing: the node has had every record of this backup, so those that it lacks have ended \
             since{caveat}{}",
            advice(&store)
        ));
    }
    let backup = head.store.clone().unwrap_or_default();
    let (lines, is_foreign) = (iter::once(Ok(first)).chain(lines), backup.id != store.id);
    let (plan, lines) = if is_foreign && !is_empty {
        let (first, second) = twice(path, lines)?;
        (
            merge::plan(client, (&store, &backup), first).await.context("nothing was restored")?,
            second,
        )
    } else {
        tell(client, json!({"follow": backup.stamp})).await?;
        (MergePlan::default(), Box::new(lines) as Lines)
    };
    merge::amend(client, &plan).await.context("nothing was restored")?;
    if is_foreign && head.store.is_some() {
        closes::fence(client).await?;
    }
    let mut batch = Batch { skips_ended, plan, ..Batch::default() };
    let mut summary = import_all(client, &mut batch, lines).await?;
    bar.finish_and_clear();
    closes::tell_of_held(client).await;
    // What has been lost meanwhile may be some of these.
    let now = list::<Target>(client, options).await?.store;
    let has_all = store.runs.is_empty() || now.includes(&store);
    if head.store.is_some() && (is_foreign || has_all) {
        let Batch { plan: MergePlan { overlap, .. }, highest_stamp, .. } = &batch;
        let overlap =
            if is_empty { [*highest_stamp; 2] } else { [overlap.had.0, overlap.common.0] };
        // An incomplete store may yet get back calls that this backup lacks.
        let overlap = (is_foreign && has_all && backup.complete).then_some(overlap);
        tell(client, json!({"restored": backup, "overlap": overlap})).await?;
    }
    if merges && !is_empty {
        summary += ". Some that were bumped or abandoned since the backup may be back";
    }
    merge::report(&batch.plan, summary + advice(&now), settled)
}

/// Two passes over the `lines` of the file at `path`. Those of a pipe are kept in memory.
fn twice(
    path: &Path,
    lines: impl Iterator<Item = io::Result<Vec<u8>>> + 'static,
) -> io::Result<(Lines, Lines)> {
    if path.is_file() {
        return Ok((Box::new(lines_of(path, &ProgressBar::hidden())?), Box::new(lines)));
    }
    let all: Vec<_> = lines.collect::<io::Result<_>>()?;
    Ok((Box::new(all.clone().into_iter().map(Ok)), Box::new(all.into_iter().map(Ok))))
}

/// No restore makes a store complete, since no backup shows that nothing was saved after it.
fn advice(store: &Origin) -> &'static str {
    match store.complete {
        true => "",
        false => {
            ". The node may still lack later calls: once wallets have repeated those, call its `markcomplete`"
        }
    }
}

async fn import_all(client: &Client, batch: &mut Batch, lines: Lines) -> anyhow::Result<String> {
    let mut expected = None;
    for line in lines {
        let line = Line::read(&line?);
        expected = line.entries.or(expected);
        batch.add(line, client).await?;
    }
    batch.send(client).await?;
    let Batch { outcomes, failures, .. } = batch;
    let count: usize = outcomes.values().sum();
    ensure!(failures.count == 0, "{failures}. The other {count} were restored");
    ensure!(
        expected == Some(count),
        "the backup is cut short or damaged; only {count} of its records were restored"
    );
    let details: String =
        outcomes.iter().map(|(outcome, count)| format!(", {count} {outcome}")).collect();
    Ok(format!("Restored {count} records{details}"))
}

impl Batch {
    async fn add(&mut self, line: Line, client: &Client) -> anyhow::Result<()> {
        self.highest_stamp = self.highest_stamp.max(line.highest_stamp());
        let bytes = (!self.plan.is_plain()).then(|| line.bytes()).flatten();
        let planned =
            bytes.map(|bytes| self.plan.apply(&bytes).map(|it| faster_hex::hex_string(&it)));
        if self.skips_ended && line.has_ended() || planned == Some(None) {
            self.count("ended".to_owned());
        } else if let Some(record) = planned.flatten().or(line.record) {
            self.is_ordered |= line.state != "armed";
            self.digits += record.len();
            self.records.push(record);
        }
        if self.digits < DIGITS_PER_BATCH { Ok(()) } else { self.send(client).await }
    }

    async fn send(&mut self, client: &Client) -> anyhow::Result<()> {
        let records: Vec<&str> = self.records.iter().map(String::as_str).collect();
        let outcomes = import(client, &records, self.is_ordered, &mut self.failures).await?;
        outcomes.into_iter().for_each(|outcome| self.count(outcome));
        (self.records, self.digits, self.is_ordered) = Default::default();
        Ok(())
    }

    fn count(&mut self, outcome: String) {
        *self.outcomes.entry(outcome).or_default() += 1;
    }
}
