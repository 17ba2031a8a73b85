//! The calls of a backup or a restore. Each is bounded in bytes. A record that fails is counted among the
//! [`Failures`], and holds up no other.

use std::fmt::{self, Display};
use std::time::Duration;

use ferro_rpc::client::{CallError, Client, Reply};
use ferro_rpc::error::Code;
use ferro_rpc::requests::MAX_REQUEST_BYTES;
use futures_util::{StreamExt, stream};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::{Instant, sleep};

/// Records that are imported together, and share a sync. Few enough not to hold up a rescue.
const RECORDS_PER_BATCH: usize = 500;
/// The same in hexadecimal digits. A larger record goes alone.
pub const DIGITS_PER_BATCH: usize = 4 << 20;
/// So that a node decodes one while it saves another, if their order does not matter.
const BATCHES_IN_FLIGHT: usize = 4;
/// How long a backup or a restore waits for a node that is not ready. A stall of a second causes that.
const READINESS_PATIENCE: Duration = Duration::from_secs(20);
/// Between two tries of one call.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The records that could not be moved.
#[derive(Debug, Default)]
pub struct Failures {
    /// How many there are.
    pub count: usize,
    first_cause: Option<String>,
}

/// Calls `method` once for each of `params`, in one batch. Those from the first that finds the node not
/// ready are made again, for a while.
pub async fn call_each(
    client: &Client,
    method: &str,
    params: &[impl Serialize],
) -> Result<Vec<Reply>, CallError> {
    let (mut replies, deadline) = (Vec::new(), Instant::now() + READINESS_PATIENCE);
    let is_ready = |reply: &Reply| !matches!(reply.error(), Some(error) if error.code == Code::NotReady as i32);
    loop {
        let calls = Vec::from_iter(params[replies.len()..].iter().map(|params| (method, params)));
        let mut new = client.batch(calls).await?;
        replies.extend(new.drain(..new.iter().take_while(|reply| is_ready(reply)).count()));
        match new.into_iter().next() {
            None => return Ok(replies),
            Some(refusal) if Instant::now() >= deadline => refusal.parse()?,
            Some(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Gives the node a word of the restore's own.
pub async fn tell(client: &Client, word: Value) -> Result<(), CallError> {
    let reply = call_each(client, "importpackage", &[[word]]).await?.remove(0);
    reply.parse::<IgnoredAny>().map(drop)
}

impl Failures {
    /// Counts one.
    pub fn note(&mut self, cause: impl Display) {
        self.count += 1;
        self.first_cause.get_or_insert_with(|| cause.to_string());
    }
}

impl Display for Failures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = self.first_cause.as_deref().unwrap_or_default();
        write!(out, "{} records failed, the first with: {cause}", self.count)
    }
}

/// Gives `records` to a node, and returns its outcome for each that did not fail.
pub async fn import(
    client: &Client,
    mut records: &[&str],
    is_ordered: bool,
    failures: &mut Failures,
) -> Result<Vec<String>, CallError> {
    #[derive(Deserialize)]
    struct Imported {
        outcome: String,
    }
    let (mut outcomes, mut batches) = (Vec::with_capacity(records.len()), Vec::new());
    while let Some(first) = records.first() {
        let mut digits = 0;
        let fits = |record: &&&str| {
            digits += record.len();
            digits <= DIGITS_PER_BATCH
        };
        let count = records.iter().take(RECORDS_PER_BATCH).take_while(fits).count().max(1);
        let batch = Vec::from_iter(records[..count].iter().map(|record| [*record]));
        records = &records[count..];
        // The node would close the connection, which says nothing of why.
        if first.len() + 1_024 > MAX_REQUEST_BYTES {
            failures.note(format!("a record of {} bytes is too large", first.len() / 2));
        } else {
            batches.push(batch);
        }
    }
    let replies = stream::iter(&batches).map(|batch| call_each(client, "importpackage", batch));
    let mut replies = replies.buffered(if is_ordered { 1 } else { BATCHES_IN_FLIGHT });
    while let Some(replies) = replies.next().await {
        for reply in replies? {
            let imported = reply.parse::<Imported>().map_err(|error| failures.note(error));
            outcomes.extend(imported.map(|imported| imported.outcome));
        }
    }
    Ok(outcomes)
}
