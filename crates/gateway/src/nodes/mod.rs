//! The nodes behind the gateway, what is known of each, and calls that do not outwait a silent one.

mod debts;
mod view;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use ferro_rpc::client::{CallError, Client, Reply};
use ferro_rpc::stamp::Stamp;
use ferro_rpc::text::Budget;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::Config;
use crate::call::acting_for;
pub use crate::call::{Call, Outcome, outcome_of};
pub use debts::Debts;
pub use view::{Info, Standing, Tip, View};

/// The requests of each [`Lane`] that may be under way at one node, each on a connection of its own.
/// Stops a flood of calls from using up the node's connections.
const REQUESTS_PER_LANE: [usize; 4] = [1_024, 1_024, 512, 256];
/// Stops calls from piling up behind a node that answers the monitor and nothing else.
const LONGEST_QUEUE: Duration = Duration::from_secs(10);
/// The most that a client may wait for a node that is up. Making many blocks can take minutes.
const LONGEST_CALL: Duration = Duration::from_secs(900);

/// Requests that wait only for each other, so that nothing else can hold up a rescue.
#[derive(Clone, Copy)]
enum Lane {
    Rescues,
    /// And a client's other changes.
    Payments,
    Reads,
    /// The gateway's own comparing and copying.
    Copies,
}

/// Every node. Clones share them.
#[derive(Clone)]
pub struct Nodes(Arc<Shared>);

struct Shared {
    ports: Vec<Port>,
    view: watch::Sender<View>,
    copies: usize,
    patience: Duration,
}

struct Port {
    url: String,
    /// With how many outages the node had had when its connections were last forgotten.
    client: Mutex<(Client, u64)>,
    lanes: [Semaphore; 4],
    /// Not in the view, since these change with every call, and many wait on that.
    debts: watch::Sender<Debts>,
}

/// One of the nodes.
#[derive(Clone)]
pub struct Node {
    pub nodes: Nodes,
    pub index: usize,
    /// How long a call through this handle outlasts the node's going down. Mostly it is zero.
    pub grace: Duration,
}

impl Lane {
    fn of_changes(calls: &[Call]) -> Self {
        if calls.iter().any(Call::is_rescue) { Self::Rescues } else { Self::Payments }
    }
}

impl Nodes {
    pub fn new(config: &Config, budget: &Budget) -> Result<Self, CallError> {
        let ports = config.nodes.iter().map(|node| {
            let client = Client::new(&node.rpc, &node.auth)?.with_timeout(LONGEST_CALL);
            Ok(Port {
                url: node.rpc.clone(),
                client: Mutex::new((client.with_budget(budget.clone()), 0)),
                lanes: REQUESTS_PER_LANE.map(Semaphore::new),
                debts: watch::Sender::default(),
            })
        });
        Ok(Self(Arc::new(Shared {
            ports: ports.collect::<Result<_, CallError>>()?,
            view: watch::Sender::new(View::new(config.nodes.len())),
            copies: config.copies,
            patience: Duration::from_millis(config.patience_ms),
        })))
    }

    pub fn all(&self) -> impl Iterator<Item = Node> {
        (0..self.count()).map(|index| self.get(index))
    }

    pub fn get(&self, index: usize) -> Node {
        Node { nodes: self.clone(), index, grace: Duration::ZERO }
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

    /// Whether a node that is refilled from some others, each complete or not, gets back every package that it may have
    /// lost. One that has lost its own copies too vouches for nothing, unless all are asked.
    pub fn are_enough_sources(&self, are_complete: impl Iterator<Item = bool>) -> bool {
        let are_complete: Vec<bool> = are_complete.collect();
        are_complete.len() + 1 == self.count()
            || are_complete.iter().filter(|it| **it).count() >= self.quorum()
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

    pub fn view<T>(&self, look: impl FnOnce(&View) -> T) -> T {
        look(&self.0.view.borrow())
    }

    pub fn standings(&self) -> Vec<Standing> {
        self.view(|it| it.all.clone())
    }

    /// Waits until `is_met` holds of the standings, and returns them.
    pub async fn until(&self, mut is_met: impl FnMut(&[Standing]) -> bool) -> Vec<Standing> {
        self.until_view(|view| is_met(&view.all)).await.all
    }

    /// The same for the whole view.
    pub async fn until_view(&self, is_met: impl FnMut(&View) -> bool) -> View {
        let mut view = self.0.view.subscribe();
        view.wait_for(is_met).await.expect("`self` holds the sender").clone()
    }

    /// Notes that a client is about to see something of `tip`.
    pub fn show(&self, tip: Tip) {
        self.change(|view| {
            view.show(tip);
            false
        });
    }

    /// `change` returns whether it did something that others may be waiting for.
    pub fn change(&self, change: impl FnOnce(&mut View) -> bool) {
        self.0.view.send_if_modified(|view| {
            let (tip, has_changed) = (view.tip, change(view));
            view.choose_tip(Instant::now());
            has_changed || view.tip != tip
        });
    }
}

impl Node {
    pub fn url(&self) -> &str {
        &self.port().url
    }

    /// For requests that must neither queue nor end when the node goes down.
    pub fn client(&self) -> Client {
        let (client, known_outages) =
            &mut *self.port().client.lock().expect("a panic ends the process");
        let outages = self.nodes.view(|it| it.all[self.index].outages);
        // A machine that has rebooted closes its old connections only as each is used.
        if std::mem::replace(known_outages, outages) != outages {
            client.forget_connections();
        }
        client.clone()
    }

    pub fn standing(&self) -> Standing {
        self.nodes.view(|it| it.all[self.index].clone())
    }

    pub fn is_trusted(&self) -> bool {
        self.nodes.view(|it| it.is_trusted(self.index))
    }

    pub fn objection(&self) -> Option<&'static str> {
        self.nodes.view(|it| it.objection(self.index))
    }

    pub fn debts<T>(&self, look: impl FnOnce(&Debts) -> T) -> T {
        look(&self.port().debts.borrow())
    }

    pub fn update_debts(&self, change: impl FnOnce(&mut Debts)) {
        self.port().debts.send_modify(change);
    }

    /// Waits until it has been given all that enough other nodes had at `moment`.
    pub async fn until_compared(&self, moment: Instant) {
        _ = self.port().debts.subscribe().wait_for(|it| it.repaired_to >= Some(moment)).await;
    }

    /// Waits until the node has every change that had been acknowledged by `moment`.
    pub async fn until_paid(&self, moment: Instant) {
        _ = self.port().debts.subscribe().wait_for(|it| !it.owes_from(moment)).await;
    }

    pub fn update(&self, change: impl FnOnce(&mut Standing)) {
        self.nodes.change(|View { all, .. }| {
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
                it.go_down();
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
            let patience = self.nodes.patience() + self.grace;
            return timeout(patience, work).await.unwrap_or(Err(CallError::TimedOut));
        }
        let end = async {
            self.nodes.until(|all| all[self.index].outages != outages).await;
            if !self.grace.is_zero() {
                sleep(self.grace).await;
            }
        };
        tokio::select! {
            result = work => result,
            () = end => Err(CallError::TimedOut),
        }
    }

    /// Sends `calls` as one batch. The first gets `stamp`, and each later one the next.
    pub async fn send(
        &self,
        stamp: Option<&Stamp>,
        calls: &[Call],
    ) -> Result<Vec<Reply>, CallError> {
        let lane = if stamp.is_some() { Lane::of_changes(calls) } else { Lane::Copies };
        self.send_in(lane, stamp, calls).await
    }

    /// Sends a client's reads as one batch.
    pub async fn read(&self, calls: &[Call]) -> Result<Vec<Reply>, CallError> {
        self.send_in(Lane::Reads, None, calls).await
    }

    async fn send_in(
        &self,
        lane: Lane,
        stamp: Option<&Stamp>,
        calls: &[Call],
    ) -> Result<Vec<Reply>, CallError> {
        if let Some(objection) = self.objection() {
            return Err(CallError::NotConnected(objection.to_owned()));
        }
        let send = async {
            let place = self.port().lanes[lane as usize].acquire();
            let _place = timeout(LONGEST_QUEUE, place)
                .await
                .map_err(|_| CallError::NotConnected("too many calls are waiting for it".into()))?;
            let client = acting_for(self.client(), calls);
            let calls = calls.iter().map(|call| (call.method.as_str(), &call.params));
            let answer = client.stamped_batch(stamp, calls).await?;
            // All that is known of the node is known of one run of one process.
            let both = answer.identity.zip(self.standing().identity);
            let is_known = both.is_some_and(|(answered, known)| answered.is_same_run(known));
            if !is_known || self.objection().is_some() {
                return Err(CallError::Unreachable("another process answered".to_owned()));
            }
            Ok(answer.replies)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_with_a_package_takes_a_place_from_rescues() {
        let takes_one = |methods: [&str; 2]| {
            let calls = methods.map(|method| Call::new(method, Value::Null));
            matches!(Lane::of_changes(&calls), Lane::Rescues)
        };
        assert!(!takes_one(["importpackage", "abandonpackage"]));
        assert!(takes_one(["sendrawtransaction", "submitladder"]));
    }
}
