//! What the parts of a run share: the clients, the history, and the wait for the nodes to agree.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use ferro_chain::Txid;
use ferro_check::gateway::history::Entry;
use ferro_rpc::client::Client;
use ferro_rpc::unix_us;
use tokio::time::sleep;

use super::Part;
use super::clocks::Clocks;
use super::members;
use crate::witness::lock;

/// The node that its proxy does not delay.
pub(super) const NEAREST: usize = 0;
/// The time that a refill of 900,000 records is allowed.
const LONGEST_REFILL: Duration = Duration::from_secs(120);
const POLL_PERIOD: Duration = Duration::from_millis(200);

pub(super) struct Stage {
    pub builder: Client,
    /// The gateways' nodes, called directly.
    pub nodes: Vec<Client>,
    /// The same, for wallets that wait as long as it takes.
    pub patient_nodes: Vec<Client>,
    pub gateways: Vec<Client>,
    pub parts: Vec<Part>,
    pub clocks: Option<Clocks>,
    /// Channels take their coins from here up.
    pub base_coin: u32,
    /// The channel and the record of each child that has been sent.
    pub records: Mutex<HashMap<Txid, (u32, u8)>>,
    /// Whether [`Part::StaleNode`] has the nearest node cut off.
    pub is_nearest_isolated: AtomicBool,
    /// The payment that the latest reorganization undoes.
    pub lost_payment: Mutex<Option<Txid>>,
    /// What blocks have confirmed, and until when each was last in the builder's chain.
    pub confirmed_until_us: Mutex<HashMap<Txid, u64>>,
    pub history: Mutex<Vec<Entry>>,
    /// When the wallets and the faults stop.
    pub end: OnceLock<Instant>,
}

impl Stage {
    pub fn has(&self, part: Part) -> bool {
        self.parts.contains(&part)
    }

    pub fn is_group(&self) -> bool {
        self.nodes.len() > 1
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
        let members = members::survey(&self.nodes).await.into_iter().flatten();
        let index = members.map(|member| member.committed).max().unwrap_or(0);
        let has_recovered = async || {
            let member = members::survey(&self.nodes[node..=node]).await.pop().flatten();
            member.is_some_and(|member| member.has_reached(index))
        };
        self.await_that("a disk was lost", has_recovered).await;
    }

    /// The member that is cut off on purpose, and so cannot come to rest.
    pub fn isolated(&self) -> Option<usize> {
        self.is_nearest_isolated.load(Relaxed).then_some(NEAREST)
    }

    /// Waits until the members agree on everything, but for one that is isolated.
    pub async fn await_rest(&self, after: &str) {
        self.await_that(after, async || !self.is_group() || self.has_one_log().await).await;
    }

    /// Whether every member has applied all that is committed, and keeps nothing beside the log.
    async fn has_one_log(&self) -> bool {
        let before = members::survey(&self.nodes).await.into_iter().flatten();
        let index = before.map(|member| member.committed).max().unwrap_or(0);
        sleep(POLL_PERIOD).await;
        let mut members = members::survey(&self.nodes).await.into_iter().enumerate();
        members.all(|(node, member)| {
            self.isolated() == Some(node)
                || member.is_some_and(|member| member.has_reached(index) && !member.has_parked())
        })
    }

    async fn await_that(&self, after: &str, is_met: impl AsyncFn() -> bool) {
        let (start, mut is_reached) = (Instant::now(), false);
        while !is_reached && start.elapsed() < LONGEST_REFILL {
            sleep(POLL_PERIOD).await;
            is_reached = is_met().await;
        }
        let took_us = start.elapsed().as_micros() as u64;
        self.record(Entry::Rest { after: after.to_owned(), took_us, is_reached });
    }
}
