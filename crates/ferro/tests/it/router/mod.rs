//! `ferro gateway` in front of a group: calls, faults, and what the client sees.

pub mod accounts;
mod armed_samples;
mod arming;
mod branches;
mod changes;
mod lower_tips;
mod machines;
mod operating;
mod reads;
mod returns;
mod risks;
mod slot_samples;
mod slots;
mod spends;
mod ungrouped;
mod unreached;
mod upgrade;
mod witness;

use ferro_chain::Tx;
use ferro_rpc::client::{CallError, RpcError};
use serde_json::{Value, json};

use crate::gateway::health;
use crate::harness::*;

/// A builder, the members, and a gateway in front of them.
struct Group {
    gateway: Node,
    network: Network,
}

impl Group {
    fn start() -> Self {
        Self::with(3, 2, "")
    }

    fn with(size: usize, copies: usize, flags: &str) -> Self {
        let flags = format!("--nodes {} --builders 1 --group {size} {flags}", size + 1);
        Self::of(Network::start(&flags), copies)
    }

    fn of(network: Network, copies: usize) -> Self {
        let group = Self { gateway: network.gateway(1.., copies), network };
        group.until_healthy();
        group
    }

    fn builder(&self) -> &Node {
        &self.network[0]
    }

    fn members(&self) -> &[Node] {
        &self.network[1..]
    }

    /// The members: the leader first, once there is one.
    fn by_rank(&self) -> Vec<&Node> {
        let mut leader = Value::Null;
        until("a leader", || {
            leader = health(&self.gateway).1["leader"].take();
            !leader.is_null()
        });
        let mut members = Vec::from_iter(self.members());
        members.sort_by_key(|member| leader != member.entry.rpc);
        members
    }

    #[track_caller]
    fn until_healthy(&self) {
        until("the group to be healthy", || health(&self.gateway).1["status"] == "ok");
    }

    #[track_caller]
    fn until_warned(&self, words: &str) {
        until(words, || health(&self.gateway).1["warnings"].to_string().contains(words));
    }

    #[track_caller]
    fn until_led_by_another(&self, old: &Node) {
        until("another leader", || self.by_rank()[0].entry.rpc != old.entry.rpc);
    }

    /// Makes the call again for as long as its answer is not clear, as a wallet would.
    #[track_caller]
    fn insist(&self, method: &str, params: Value) -> Result<Value, RpcError> {
        let mut answer = None;
        until("a clear answer", || {
            answer = match self.gateway.try_call(method, params.clone()) {
                Ok(result) => Some(Ok(result)),
                Err(CallError::Rpc(error)) => is_clear(&error).then_some(Err(error)),
                Err(error) => panic!("{method}: {error}"),
            };
            answer.is_some()
        });
        answer.unwrap()
    }

    /// The `package_msg` that a wallet ends up with.
    #[track_caller]
    fn verdict<'a>(&self, txs: impl IntoIterator<Item = &'a Tx>) -> Value {
        self.insist("submitpackage", json!([hexes(txs), 0])).unwrap()["package_msg"].take()
    }

    #[track_caller]
    fn save<'a>(&self, txs: impl IntoIterator<Item = &'a Tx>) {
        assert_eq!(self.verdict(txs), "success");
    }

    /// Whether the group is sure that it has a record with `tx`, once it is sure of either.
    #[track_caller]
    fn has(&self, tx: &Tx) -> bool {
        let mut answer = None;
        until("a sure status", || {
            answer = match self.insist("getpackagestatus", json!([id(tx)])) {
                Ok(status) => (status["may_be_stale"] == false).then_some(true),
                Err(error) => (error.code == -5).then_some(false),
            };
            answer.is_some()
        });
        answer.unwrap()
    }
}

fn is_clear(error: &RpcError) -> bool {
    let is_committed = error.data.as_ref().is_some_and(|data| data["committed"] == true);
    is_committed || ![-20, -28].contains(&error.code)
}

/// Closes all its links, to the other members too. Gateways still reach it.
fn cut_off(member: &Node) {
    member.call("setnetworkactive", json!([false]));
}

fn reconnect(member: &Node) {
    member.call("setnetworkactive", json!([true]));
}

/// The `package_msg` of each, when they are sent as one batch.
fn verdicts_of_batch(gateway: &Node, txs: &[&Tx]) -> Vec<Value> {
    let calls = txs.iter().map(|tx| ("submitpackage", json!([hexes([*tx])])));
    let replies = RUNTIME.block_on(gateway.client.batch(calls)).unwrap();
    replies.into_iter().map(|reply| reply.parse::<Value>().unwrap()["package_msg"].take()).collect()
}
