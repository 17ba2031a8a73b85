//! Gives a node the records of a backup, as many as can be read.

use std::collections::BTreeMap;
use std::io;
use std::iter;
use std::path::Path;

use anyhow::{Context, ensure};
use ferro_daemon::rpc::{Origin, Raise};
use ferro_rpc::client::Client;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::lines::{Line, lines_of};
use super::origin::{Head, Verdict};
use super::transfer::{DIGITS_PER_BATCH, Failures, call_each, import};
use super::{closes, list, order, progress};

/// The records that a restore has yet to send, and what became of the others.
#[derive(Default)]
struct Batch {
    records: Vec<String>,
    digits: usize,
    /// Earlier releases wrote records that later calls had ended as if they were live.
    skips_ended: bool,
    /// Whether some are not armed. Those may need an ancestor that comes before them, and the best should be first.
    is_ordered: bool,
    raise: Option<Raise>,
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
    let raise =
        order::prepare(client, (&store, &backup), (!is_empty).then_some(path), settled).await;
    let raise = raise.context("nothing was restored")?;
    if head.store.as_ref().is_some_and(|backup| backup.id != store.id) {
        closes::fence(client).await?;
    }
    let batch = Batch { skips_ended, raise, ..Batch::default() };
    let mut summary = import_all(client, batch, iter::once(Ok(first)).chain(lines)).await?;
    bar.finish_and_clear();
    closes::tell_of_held(client).await;
    // What has been lost meanwhile may be some of these.
    let now = list::<Target>(client, options).await?.store;
    let own = head.own_of(&store).filter(|_| store.runs.is_empty() || now.includes(&store));
    let other = head.store.clone().filter(|other| other.id != store.id);
    if let Some(origin) = own.cloned().or(other) {
        let reply = call_each(client, "importpackage", &[[json!({"restored": origin})]]).await?;
        reply.into_iter().try_for_each(|reply| reply.parse::<IgnoredAny>().map(drop))?;
    }
    if merges && !is_empty {
        summary += ". Some that were bumped or abandoned since the backup may be back";
    }
    Ok(summary + advice(&now))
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

async fn import_all(
    client: &Client,
    mut batch: Batch,
    lines: impl Iterator<Item = io::Result<Vec<u8>>>,
) -> anyhow::Result<String> {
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
        let raised = self.raise.as_ref().and_then(|raise| raise.apply(&line.bytes()?));
        if self.skips_ended && line.has_ended() {
            self.count("ended".to_owned());
        } else if let Some(record) = raised.map(|it| faster_hex::hex_string(&it)).or(line.record) {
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
