//! Comparing the nodes' records, and giving each what it lacks.
//!
//! Every record has the same id on every node, and of two versions the one with the later stamp
//! counts. So a repair only copies: the node that imports a record works out for itself what that
//! ends. Nodes are compared by digests, and only the buckets whose digests differ are listed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use ferro_rpc::client::CallError;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::nodes::{Call, Node, Nodes, Standing};
use crate::stamps::Stamps;

/// How often the nodes are compared. Each looks through its whole index for that, so the period
/// grows by as much again for each `RECORDS_PER_PERIOD`.
const PERIOD: Duration = Duration::from_millis(500);
const RECORDS_PER_PERIOD: u64 = 200_000;
const RECORDS_PER_BUCKET: u64 = 4;
const MAX_BUCKETS: u64 = 1 << 16;
/// The ids in one page of a listing, and so the most that wait for the page after.
const IDS_PER_PAGE: usize = 20_000;
/// Records that are fetched together. Each fetch costs the node a walk over its whole index.
const RECORDS_PER_FETCH: usize = 4_000;
const FETCHES_AT_ONCE: usize = 3;
/// Records that are imported together, and share a sync. Few enough not to hold up a rescue.
const RECORDS_PER_BATCH: usize = 500;

#[derive(Deserialize)]
struct Digests {
    count: u64,
    digests: Vec<String>,
}

#[derive(Deserialize)]
struct Page {
    packages: Vec<Entry>,
    next: Option<String>,
    total: u64,
}

#[derive(Deserialize)]
struct Entry {
    id: String,
    stamp: u64,
    state: String,
    record: Option<String>,
}

pub async fn run(nodes: Nodes, stamps: Arc<Stamps>) {
    let mut repairs: Vec<Option<JoinHandle<()>>> = nodes.all().map(|_| None).collect();
    let (mut horizon, mut differed) = (stamps.take(0, &Default::default()).unix_us, false);
    let mut horizon_at = Instant::now();
    loop {
        // Changes that were stamped since the last survey may still be on their way.
        let before_stamp =
            std::mem::replace(&mut horizon, stamps.take(0, &Default::default()).unix_us);
        let since = std::mem::replace(&mut horizon_at, Instant::now());
        let all = nodes.standings();
        let (count, differs, surveyed) = survey(&nodes, &all, before_stamp).await;
        for (node, repair) in nodes.all().zip(&mut repairs) {
            let standing = &all[node.index];
            if !standing.is_up || repair.as_ref().is_some_and(|it| !it.is_finished()) {
                continue;
            }
            let others = all.iter().enumerate().filter(|(at, it)| it.is_up && *at != node.index);
            let can_complete =
                !standing.is_complete && nodes.are_enough_sources(others.map(|(_, it)| it));
            // Nodes end records when a block reaches them, so a difference seen once may be nothing.
            if !standing.is_current || can_complete || (differs && differed) {
                let before_stamp = standing.is_complete.then_some(before_stamp);
                *repair = Some(tokio::spawn(repair_node(node, before_stamp, since)));
            } else if !differs {
                node.update(|it| it.missing = 0);
                if surveyed.contains(&node.index) && surveyed.len() >= nodes.quorum() {
                    node.update_debts(|it| it.note_repair(since));
                }
            }
        }
        differed = differs;
        let has_returned =
            |now: &[Standing]| now.iter().zip(&all).any(|(now, was)| now.is_up && !was.is_up);
        let period = PERIOD * (1 + count / RECORDS_PER_PERIOD) as u32;
        _ = timeout(period, nodes.until(has_returned)).await;
    }
}

/// The most records that a current node has, whether the current nodes differ, and which answered.
async fn survey(nodes: &Nodes, all: &[Standing], before_stamp: u64) -> (u64, bool, Vec<usize>) {
    let current = nodes.all().filter(|node| all[node.index].is_current);
    let answers = join_all(current.map(|node| async move {
        digests(&node, 1, Some(before_stamp)).await.map(|it| (node.index, it))
    }));
    let (surveyed, answers): (_, Vec<Digests>) = answers.await.into_iter().flatten().unzip();
    let count = answers.iter().map(|it| it.count).max().unwrap_or(0);
    (count, answers.iter().any(|it| it.digests != answers[0].digests), surveyed)
}

/// Gives `node` what the others had at `since`. If that succeeds with any that is trusted, it is
/// current.
async fn repair_node(node: Node, before_stamp: Option<u64>, since: Instant) {
    let (outages, mut sources, mut is_current) =
        (node.standing().outages, Vec::new(), node.nodes.count() == 1);
    // One that is not trusted may still have the only other copy of a package.
    for source in node.nodes.all().filter(|it| it.index != node.index && it.standing().is_up) {
        let (is_trusted, standing) = (source.is_trusted(), source.standing());
        match copy_missing(&source, &node, before_stamp).await {
            Ok(()) => {
                sources.push(standing);
                is_current |= is_trusted;
            }
            Err(error) => {
                tracing::warn!(from = source.url(), to = node.url(), %error, "a repair was cut short");
            }
        }
    }
    if sources.len() + 1 >= node.nodes.quorum() {
        node.update_debts(|it| it.note_repair(since));
    }
    node.update(|it| {
        if is_current && it.is_up && it.outages == outages {
            if !it.is_current {
                tracing::info!(
                    node = node.url(),
                    sources = sources.len(),
                    "a node has been refilled"
                );
            }
            (it.is_current, it.missing) = (true, 0);
            it.is_complete |= node.nodes.are_enough_sources(&sources);
        }
    });
}

/// Copies in the order of the listing: abandonments, then the best packages first.
async fn copy_missing(from: &Node, to: &Node, before_stamp: Option<u64>) -> Result<(), CallError> {
    let (theirs, ours) =
        tokio::try_join!(digests(from, 1, before_stamp), digests(to, 1, before_stamp))?;
    if theirs.count == 0 || theirs.digests == ours.digests {
        return Ok(());
    }
    to.update(|it| it.missing = theirs.count.saturating_sub(ours.count));
    let mut query = json!({"brief": true, "limit": IDS_PER_PAGE, "before_stamp": before_stamp});
    let buckets = (ours.count / RECORDS_PER_BUCKET).min(MAX_BUCKETS);
    if buckets > 1 {
        let (theirs, ours) = tokio::try_join!(
            digests(from, buckets, before_stamp),
            digests(to, buckets, before_stamp)
        )?;
        let pairs = theirs.digests.iter().zip(&ours.digests).enumerate();
        let differing: Vec<usize> = pairs.filter(|(_, (a, b))| a != b).map(|(at, _)| at).collect();
        if differing.is_empty() {
            return Ok(());
        }
        (query["buckets"], query["in_buckets"]) = (buckets.into(), differing.into());
    }

    let (mut held, mut listing) = (HashMap::new(), Some(query.clone()));
    while let Some(page) = next_page(to, &mut listing).await? {
        held.extend(page.packages.into_iter().map(|entry| (entry.id.clone(), entry.version())));
    }
    let mut listing = Some(query);
    while let Some(page) = next_page(from, &mut listing).await? {
        let unlisted = page.total.saturating_sub(page.packages.len() as u64);
        let is_missing = |entry: &Entry| held.remove(&entry.id) < Some(entry.version());
        let ids: Vec<String> =
            page.packages.into_iter().filter(is_missing).map(|it| it.id).collect();
        to.update(|it| it.missing = ids.len() as u64 + unlisted.saturating_sub(held.len() as u64));
        let fetches: Vec<_> =
            ids.chunks(RECORDS_PER_FETCH).map(|ids| copy_records(from, to, ids)).collect();
        stream::iter(fetches).buffered(FETCHES_AT_ONCE).try_collect::<()>().await?;
    }
    Ok(())
}

async fn copy_records(from: &Node, to: &Node, ids: &[String]) -> Result<(), CallError> {
    // Large records fill a page before its limit does.
    let mut listing = Some(json!({"ids": ids, "limit": ids.len()}));
    while let Some(page) = next_page(from, &mut listing).await? {
        for entries in page.packages.chunks(RECORDS_PER_BATCH) {
            let import = |entry: &Entry| Call::new("importpackage", json!([entry.record]));
            for reply in to.send(None, &entries.iter().map(import).collect::<Vec<_>>()).await? {
                reply.parse::<Value>()?;
            }
            to.update(|it| {
                it.missing = it.missing.saturating_sub(entries.len() as u64);
                it.repaired += entries.len() as u64;
            });
        }
    }
    Ok(())
}

async fn digests(
    node: &Node,
    buckets: u64,
    before_stamp: Option<u64>,
) -> Result<Digests, CallError> {
    node.ask("getpackagedigests", json!([buckets, before_stamp])).await
}

/// Lists by `query`, and moves it on to the page after, or takes it if there is none.
async fn next_page(node: &Node, query: &mut Option<Value>) -> Result<Option<Page>, CallError> {
    let Some(mut asked) = query.take() else { return Ok(None) };
    let page: Page = node.ask("listpackages", json!([asked])).await?;
    asked["after"] = json!(page.next);
    *query = page.next.is_some().then_some(asked);
    Ok(Some(page))
}

impl Entry {
    /// Greater for the version of a record that counts.
    fn version(&self) -> (u64, bool) {
        (self.stamp, self.state == "abandoned")
    }
}
