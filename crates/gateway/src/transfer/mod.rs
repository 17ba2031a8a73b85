//! How records are moved: from a backup, and from node to node.
//!
//! [`list_buckets`] names them, a [`Fetch`] reads them, and [`import`] saves them. Every step is bounded in
//! bytes, and accounts for every record that it is given. One that fails is counted among the
//! [`Failures`], and holds up no other. The node that imports a record checks its checksum.

mod fetch;
mod listing;

use std::fmt::{self, Display};
use std::time::Duration;

use ferro_rpc::client::{CallError, Client, Reply};
use ferro_rpc::error::Code;
use ferro_rpc::requests::MAX_REQUEST_BYTES;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::{Instant, sleep};

pub use fetch::{Fetch, Fetched, RECORDS_PER_FETCH};
pub use listing::{Digests, Listed, Window, digests, list_buckets};

/// Records that are imported together, and share a sync. Few enough not to hold up a rescue.
pub const RECORDS_PER_BATCH: usize = 500;
/// The same in hexadecimal digits. A larger record goes alone.
pub const DIGITS_PER_BATCH: usize = 4 << 20;
/// How long a backup or a restore waits for a node that is not ready. A stall of a second causes that.
const READINESS_PATIENCE: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A node, as a source or a target of records.
pub trait Port: Sync {
    /// Calls `method` once for each of `params`, in one batch.
    fn call_each(
        &self,
        method: &str,
        params: &[impl Serialize + Sync],
    ) -> impl Future<Output = Result<Vec<Reply>, CallError>> + Send;
}

/// The records that could not be moved.
#[derive(Debug, Default)]
pub struct Failures {
    /// How many there are.
    pub count: usize,
    first_cause: Option<String>,
}

impl Port for Client {
    async fn call_each(
        &self,
        method: &str,
        params: &[impl Serialize + Sync],
    ) -> Result<Vec<Reply>, CallError> {
        let send =
            |from: usize| self.batch(Vec::from_iter(params[from..].iter().map(|it| (method, it))));
        when_ready(READINESS_PATIENCE, send).await
    }
}

/// `send` makes a batch's calls from some position on. Those from the first that finds the node not
/// ready are made again, until `patience` is over.
pub(crate) async fn when_ready<F: Future<Output = Result<Vec<Reply>, CallError>>>(
    patience: Duration,
    send: impl Fn(usize) -> F,
) -> Result<Vec<Reply>, CallError> {
    let (mut replies, deadline) = (Vec::new(), Instant::now() + patience);
    let is_ready =
        |it: &Reply| !matches!(it.error(), Some(error) if error.code == Code::NotReady as i32);
    loop {
        let mut new = send(replies.len()).await?;
        replies.extend(new.drain(..new.iter().take_while(|it| is_ready(it)).count()));
        match new.into_iter().next() {
            None => return Ok(replies),
            Some(refusal) if Instant::now() >= deadline => refusal.parse()?,
            Some(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

impl Failures {
    /// Counts one.
    pub fn note(&mut self, cause: impl Display) {
        self.count += 1;
        self.first_cause.get_or_insert_with(|| cause.to_string());
    }

    /// Counts those too.
    pub fn add(&mut self, others: Self) {
        self.count += others.count;
        self.first_cause = self.first_cause.take().or(others.first_cause);
    }
}

impl Display for Failures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = self.first_cause.as_deref().unwrap_or_default();
        write!(out, "{} records failed, the first with: {cause}", self.count)
    }
}

/// Gives `records` to a node in order, and returns its outcome for each that did not fail.
pub async fn import(
    port: &impl Port,
    mut records: &[&str],
    failures: &mut Failures,
) -> Result<Vec<Option<String>>, CallError> {
    #[derive(Deserialize)]
    struct Imported {
        outcome: String,
    }
    let mut outcomes = Vec::with_capacity(records.len());
    while let Some(first) = records.first() {
        let mut digits = 0;
        let fits = |record: &&&str| {
            digits += record.len();
            digits <= DIGITS_PER_BATCH
        };
        let count = records.iter().take(RECORDS_PER_BATCH).take_while(fits).count().max(1);
        let batch: Vec<[&str; 1]> = records[..count].iter().map(|it| [*it]).collect();
        records = &records[count..];
        // The node would close the connection, which says nothing of why.
        if first.len() + 1_024 > MAX_REQUEST_BYTES {
            failures.note(format!("a record of {} bytes is too large", first.len() / 2));
            outcomes.push(None);
            continue;
        }
        for reply in port.call_each("importpackage", &batch).await? {
            let imported = reply.parse::<Imported>().map_err(|error| failures.note(error));
            outcomes.push(imported.ok().map(|it| it.outcome));
        }
    }
    Ok(outcomes)
}

async fn ask<T: DeserializeOwned>(
    port: &impl Port,
    method: &str,
    params: Value,
) -> Result<T, CallError> {
    port.call_each(method, &[params]).await?.remove(0).parse()
}

/// Reads an id or a version.
fn from_hex<'de, D: serde::Deserializer<'de>>(json: D) -> Result<u64, D::Error> {
    u64::from_str_radix(<&str>::deserialize(json)?, 16).map_err(serde::de::Error::custom)
}
