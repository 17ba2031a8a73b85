//! What the parts of a run share: the clients, the history, and the wait for the nodes to agree.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicU32;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use ferro_chain::Txid;
use ferro_check::gateway::history::Entry;
use ferro_rpc::client::{CallError, Client};
use ferro_rpc::unix_us;
use futures_util::future::try_join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::Part;
use super::clocks::Clocks;
use super::members;
use crate::witness::lock;

/// The time that a refill of 900,000 records is allowed.
const LONGEST_REFILL: Duration = Duration::from_secs(120);
/// Several times as long as a gateway takes to notice a difference.
const QUIET: Duration = Duration::from_secs(3);
const POLL_PERIOD: Duration = Duration::from_millis(200);

pub(super) struct Stage {
    pub builder: Client,
    /// The gateways' nodes, called directly.
    pub nodes: Vec<Client>,
    /// The same, for wallets that wait as long as it takes.
    pub patient_nodes: Vec<Client>,
    /// Whether they share a log.
    pub is_group: bool,
    pub gateways: Vec<Client>,
    pub parts: Vec<Part>,
    pub clocks: Option<Clocks>,
    /// Channels take their coins from here up.
    pub base_coin: u32,
    pub channel_count: AtomicU32,
    /// The number of each channel, by each of its names.
    pub channels: Mutex<HashMap<Txid, u32>>,
    /// The payment that the latest reorganization undoes.
    pub lost_payment: Mutex<Option<Txid>>,
    /// What blocks have confirmed, and until when each was last in the builder's chain.
    pub confirmed_until_us: Mutex<HashMap<Txid, u64>>,
    pub history: Mutex<Vec<Entry>>,
    /// When the wallets and the faults stop.
    pub end: OnceLock<Instant>,
}

/// What tells two copies of a record apart. Older nodes give no `version`.
#[derive(Deserialize)]
struct Brief {
    id: Value,
    stamp: u64,
    state: String,
    #[serde(default)]
    version: Value,
}

impl Stage {
    pub fn has(&self, part: Part) -> bool {
        self.parts.contains(&part)
    }

    pub fn record(&self, entry: Entry) {
        lock(&self.history).push(entry);
    }

    pub fn is_on(&self) -> bool {
        self.end.get().is_some_and(|end| Instant::now() < *end)
    }

    pub fn begin(&self, duration: Duration) {
        self.end.get_or_init(|| Instant::now() + duration);
        let at_us = unix_us();
        self.record(Entry::Began { at_us, until_us: at_us + duration.as_micros() as u64 });
    }

    /// Waits until `node` is whole again after it has lost its disk.
    pub async fn await_recovery(&self, node: usize) {
        const AFTER: &str = "a disk was lost";
        if !self.is_group {
            return self.await_refill(AFTER).await;
        }
        let members = members::survey(&self.nodes).await.into_iter().flatten();
        let index = members.map(|member| member.committed).max().unwrap_or(0);
        let has_recovered = async || {
            let member = members::survey(&self.nodes[node..=node]).await.pop().flatten();
            Ok(member.is_some_and(|member| member.has_reached(index)))
        };
        self.await_that(AFTER, has_recovered).await;
    }

    /// Waits until the nodes agree on every record that was saved before now.
    async fn await_refill(&self, after: &str) {
        if self.clocks.is_none() {
            let now_us = unix_us();
            return self.await_that(after, async || self.agree(Some(now_us)).await).await;
        }
        // No stamp says what is old, so each record that differs at first must once be seen alike.
        let owed = Mutex::new(None::<HashSet<Value>>);
        let is_paid = async || {
            let differing = self.differing().await?;
            let mut owed = lock(&owed);
            let owed = owed.get_or_insert_with(|| differing.clone());
            owed.retain(|id| differing.contains(id));
            Ok(owed.is_empty())
        };
        self.await_that(after, is_paid).await;
    }

    /// The ids of the records that not all nodes have alike.
    async fn differing(&self) -> Result<HashSet<Value>, CallError> {
        #[derive(Deserialize)]
        struct Page {
            packages: Vec<Brief>,
        }
        let query = json!([{"brief": true, "limit": 100_000}]);
        let pages: Vec<Page> =
            try_join_all(self.nodes.iter().map(|it| it.call("listpackages", &query))).await?;
        let mut copies = HashMap::<_, usize>::new();
        for Brief { id, stamp, state, version } in pages.into_iter().flat_map(|it| it.packages) {
            *copies.entry((id, stamp, version, state == "abandoned")).or_default() += 1;
        }
        Ok(copies
            .into_iter()
            .filter(|it| it.1 < self.nodes.len())
            .map(|((id, ..), _)| id)
            .collect())
    }

    /// Waits until the nodes agree on everything, and the gateways are healthy and copy nothing.
    pub async fn await_rest(&self, after: &str) {
        let is_at_rest = async || {
            if self.is_group || self.nodes.len() == 1 {
                return Ok(!self.is_group || self.has_one_log().await);
            }
            if !self.agree(None).await? {
                return Ok(false);
            }
            let copied = self.total("ferro_gateway_repaired_copies_total").await?;
            sleep(QUIET).await;
            let refilled = self.total("ferro_gateway_node_refilled").await? as usize;
            Ok(self.total("ferro_gateway_repaired_copies_total").await? == copied
                && refilled == self.nodes.len() * self.gateways.len()
                && self.agree(None).await?)
        };
        self.await_that(after, is_at_rest).await;
    }

    /// Whether every member has applied all that is committed, and keeps nothing beside the log.
    async fn has_one_log(&self) -> bool {
        let before = members::survey(&self.nodes).await.into_iter().flatten();
        let index = before.map(|member| member.committed).max().unwrap_or(0);
        sleep(POLL_PERIOD).await;
        let mut members = members::survey(&self.nodes).await.into_iter();
        members.all(|member| {
            member.is_some_and(|member| member.has_reached(index) && !member.has_parked())
        })
    }

    async fn await_that(&self, after: &str, is_met: impl AsyncFn() -> Result<bool, CallError>) {
        let (start, mut is_reached) = (Instant::now(), false);
        while !is_reached && start.elapsed() < LONGEST_REFILL {
            sleep(POLL_PERIOD).await;
            is_reached = is_met().await == Ok(true);
        }
        let took_us = start.elapsed().as_micros() as u64;
        self.record(Entry::Rest { after: after.to_owned(), took_us, is_reached });
    }

    async fn agree(&self, before_stamp: Option<u64>) -> Result<bool, CallError> {
        let calls = self.nodes.iter().map(|it| it.call("getpackagedigests", (1, before_stamp)));
        let digests: Vec<Value> = try_join_all(calls).await?;
        Ok(digests.iter().all(|it| *it == digests[0]))
    }

    async fn total(&self, metric: &str) -> Result<f64, CallError> {
        let pages = try_join_all(self.gateways.iter().map(Client::metrics)).await?;
        Ok(pages.iter().map(|page| page.sum(metric)).sum())
    }
}
