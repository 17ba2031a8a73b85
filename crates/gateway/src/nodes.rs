//! The nodes behind the gateway, what is known of each, and calls that do not outwait a silent one.

use std::sync::Arc;
use std::time::Duration;

use ferro_rpc::client::{CallError, Client, Reply};
use ferro_rpc::error::{Code, RpcError};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_json::value::RawValue;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use crate::Config;

/// The requests of one lane that may be under way at one node, each on a connection of its own.
/// Stops a flood of calls from using up the node's connections.
const REQUESTS_PER_LANE: usize = 1_024;
/// Stops calls from piling up behind a node that answers the monitor and nothing else.
const LONGEST_QUEUE: Duration = Duration::from_secs(10);
/// The most that a client may wait for a node that is up. Making many blocks can take minutes.
const LONGEST_CALL: Duration = Duration::from_secs(900);

/// What a client is told: a node's result as the node wrote it, or an error.
pub type Outcome = Result<Box<RawValue>, RpcError>;

/// A client's call.
#[derive(Clone, Debug)]
pub struct Call {
    pub method: String,
    pub params: Option<Box<RawValue>>,
}

/// A tip's total work. Greater is more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Work(#[serde(with = "hex::serde")] [u8; 32]);

/// What the gateway needs of `getblockchaininfo`.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Tip {
    pub chainwork: Work,
}

/// What is known of one node.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Standing {
    /// Whether it answers, and has caught up with the chain.
    pub is_up: bool,
    /// How many times it has gone down.
    pub outages: u64,
    /// Whether it has been given all that another node holds, since it last came up.
    pub is_current: bool,
    /// Whether it was refilled from enough nodes to get back every package that it may have lost.
    /// Only then is a missing record there evidence of anything.
    pub is_complete: bool,
    /// Whether its events are being read.
    pub is_streaming: bool,
    pub work: Work,
    /// The least by which its clock is ahead of ours, or behind if negative.
    pub clock_offset_s: f64,
    /// The records that it is known to lack. Those not yet compared are not counted.
    pub missing: u64,
    /// The records that it has been given by repairs.
    pub repaired: u64,
}

/// Every node. Clones share them.
#[derive(Clone)]
pub struct Nodes(Arc<Shared>);

struct Shared {
    ports: Vec<Port>,
    standings: watch::Sender<Vec<Standing>>,
    copies: usize,
    patience: Duration,
}

struct Port {
    url: String,
    client: Client,
    /// For lone payments, and for everything else, so that a rescue never waits behind payments.
    lanes: [Semaphore; 2],
}

/// One of the nodes.
#[derive(Clone)]
pub struct Node {
    pub nodes: Nodes,
    pub index: usize,
}

impl Call {
    pub fn new(method: &str, params: Value) -> Self {
        Self { method: method.to_owned(), params: serde_json::value::to_raw_value(&params).ok() }
    }

    pub fn tip() -> Self {
        Self { method: "getblockchaininfo".to_owned(), params: None }
    }
}

impl Nodes {
    pub fn new(config: &Config) -> Result<Self, CallError> {
        let ports = config.nodes.iter().map(|node| {
            Ok(Port {
                url: node.rpc.clone(),
                client: Client::new(&node.rpc, &node.auth)?.with_timeout(LONGEST_CALL),
                lanes: [REQUESTS_PER_LANE; 2].map(Semaphore::new),
            })
        });
        Ok(Self(Arc::new(Shared {
            ports: ports.collect::<Result<_, CallError>>()?,
            standings: watch::Sender::new(vec![Standing::default(); config.nodes.len()]),
            copies: config.copies,
            patience: Duration::from_millis(config.patience_ms),
        })))
    }

    pub fn all(&self) -> impl Iterator<Item = Node> {
        (0..self.count()).map(|index| self.get(index))
    }

    pub fn get(&self, index: usize) -> Node {
        Node { nodes: self.clone(), index }
    }

    pub fn count(&self) -> usize {
        self.0.ports.len()
    }

    pub fn copies(&self) -> usize {
        self.0.copies
    }

    /// So many nodes must include one that has any package that was acknowledged.
    pub fn quorum(&self) -> usize {
        self.count() - self.copies() + 1
    }

    /// How many other nodes a node must be refilled from, so that they include a copy of every
    /// package that it may have lost.
    pub fn sources_needed(&self) -> usize {
        self.quorum().min(self.count() - 1)
    }

    /// How much longer than the quickest node another is waited for, when it may not be needed.
    pub fn patience(&self) -> Duration {
        self.0.patience
    }

    /// How long a read is left to one node before the next is asked too.
    pub fn head_start(&self) -> Duration {
        self.patience() / 8
    }

    /// How long a node may say nothing before it counts as down.
    pub fn silence(&self) -> Duration {
        self.patience() * 5
    }

    pub fn standings(&self) -> Vec<Standing> {
        self.0.standings.borrow().clone()
    }

    /// Waits until `is_met` holds of the standings, and returns them.
    pub async fn until(&self, mut is_met: impl FnMut(&[Standing]) -> bool) -> Vec<Standing> {
        let mut standings = self.0.standings.subscribe();
        standings.wait_for(|all| is_met(all)).await.expect("`self` holds the sender").clone()
    }
}

/// Whether to believe node `index`. A node that has come back may lack records, and hold some that
/// have ended. So until it is refilled, it is used only if no other answers.
pub fn is_trusted(all: &[Standing], index: usize) -> bool {
    all[index].is_up && (all[index].is_current || !all.iter().any(|it| it.is_current))
}

impl Node {
    pub fn url(&self) -> &str {
        &self.port().url
    }

    /// For requests that must neither queue nor end when the node goes down.
    pub fn client(&self) -> &Client {
        &self.port().client
    }

    pub fn standing(&self) -> Standing {
        self.nodes.0.standings.borrow()[self.index].clone()
    }

    pub fn is_trusted(&self) -> bool {
        is_trusted(&self.nodes.0.standings.borrow(), self.index)
    }

    pub fn update(&self, change: impl FnOnce(&mut Standing)) {
        self.nodes.0.standings.send_if_modified(|all| {
            let before = all[self.index].clone();
            change(&mut all[self.index]);
            all[self.index] != before
        });
    }

    /// Notes that the node is down. It may come back with any disk.
    pub fn mark_down(&self, error: &CallError) {
        self.update(|it| {
            if it.is_up {
                tracing::warn!(node = self.url(), %error, "a node is down");
                (it.is_up, it.is_current, it.outages) = (false, false, it.outages + 1);
                it.is_complete = false;
            }
        });
    }

    /// Runs `work` until the node goes down. One that is down already gets only a short try.
    pub async fn while_up<T>(
        &self,
        work: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        let Standing { is_up, outages, .. } = self.standing();
        if !is_up {
            return timeout(self.nodes.patience(), work).await.unwrap_or(Err(CallError::TimedOut));
        }
        tokio::select! {
            result = work => result,
            _ = self.nodes.until(|all| all[self.index].outages != outages) => Err(CallError::TimedOut),
        }
    }

    /// Sends `calls` as one batch. The first gets `stamp`, and each later one the next.
    pub async fn send(&self, stamp: Option<u64>, calls: &[Call]) -> Result<Vec<Reply>, CallError> {
        let are_payments = calls.iter().all(|call| call.method == "sendrawtransaction");
        let send = async {
            let place = self.port().lanes[usize::from(are_payments)].acquire();
            let _place = timeout(LONGEST_QUEUE, place)
                .await
                .map_err(|_| CallError::NotConnected("too many calls are waiting for it".into()))?;
            let calls = calls.iter().map(|call| (call.method.as_str(), &call.params));
            Ok(self.client().stamped_batch(stamp, calls).await?.replies)
        };
        self.while_up(send).await
    }

    /// Makes one call of the gateway's own.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        method: &str,
        params: Value,
    ) -> Result<T, CallError> {
        self.send(None, &[Call::new(method, params)]).await?.remove(0).parse()
    }

    fn port(&self) -> &Port {
        &self.nodes.0.ports[self.index]
    }
}

/// A node's own answer, to pass on to the client. Any other failure is the outer error.
pub fn outcome_of(reply: Reply) -> Result<Outcome, CallError> {
    match reply.parse() {
        Ok(result) => Ok(Ok(result)),
        Err(CallError::Rpc(error)) => {
            let passed_on =
                Code::from_repr(error.code).unwrap_or(Code::Misc).because(error.message);
            Ok(Err(error.data.iter().fold(passed_on, RpcError::with_data)))
        }
        Err(error) => Err(error),
    }
}
