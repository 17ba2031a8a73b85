//! What the parts of a run share: the clients, the history, and the wait for the nodes to agree.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use ferro_chain::Txid;
use ferro_check::gateway::history::Entry;
use ferro_rpc::client::{CallError, Client};
use ferro_rpc::unix_us;
use futures_util::future::try_join_all;
use serde_json::Value;
use tokio::time::sleep;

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
    pub gateways: Vec<Client>,
    /// The number of each channel, by its parent.
    pub channels: Mutex<HashMap<Txid, u32>>,
    pub history: Mutex<Vec<Entry>>,
    /// When the wallets and the faults stop.
    pub end: Instant,
}

impl Stage {
    pub fn record(&self, entry: Entry) {
        lock(&self.history).push(entry);
    }

    pub fn is_on(&self) -> bool {
        Instant::now() < self.end
    }

    /// Waits until the nodes agree on every record that was stamped before now.
    pub async fn await_refill(&self, after: &str) {
        let now_us = unix_us();
        self.await_that(after, async || self.agree(Some(now_us)).await).await;
    }

    /// Waits until the nodes agree on everything, and the gateways are healthy and copy nothing.
    pub async fn await_rest(&self, after: &str) {
        let is_at_rest = async || {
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
