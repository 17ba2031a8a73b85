//! `getpackagestatus`, from every node at once.

use ferro_rpc::error::Code;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::Value;
use serde_json::value::to_raw_value;
use tokio::time::{Instant, timeout, timeout_at};

use crate::nodes::{Call, Nodes, Outcome, Tip, View};
use crate::reads::{ask, is_not_found, no_node};

/// From the least settled to the most. Between nodes on one tip, the later is the better informed.
const STATES: [&str; 4] = ["waiting", "pooled", "conflicted", "confirmed"];

/// What one node has said of one package.
struct Testimony {
    outcome: Outcome,
    /// Null if the outcome is an error.
    status: Value,
    /// The node's tip, if that was the gateway's.
    tip: Option<Tip>,
    /// Whether the node has every change that it ever acknowledged.
    is_complete: bool,
    /// Whether it has no peers, while another node has. Its pool and its rung may be out of date.
    is_cut_off: bool,
}

/// Waits until every answer is sure, and a moment longer for the other nodes.
pub async fn read(nodes: &Nodes, calls: &[Call]) -> Vec<Outcome> {
    // A node that is being refilled may be the first to get a block.
    let has_witness = |view: &View| {
        !view.is_served() || (0..nodes.count()).any(|at| view.is_trusted(at) && view.is_on_tip(at))
    };
    _ = timeout(nodes.silence(), nodes.until_view(has_witness)).await;
    let (start, standings) = nodes.view(|view| (view.tip, view.all.clone()));
    let trusted = nodes.all().filter(|node| node.is_trusted());
    let mut asked: FuturesUnordered<_> =
        trusted.map(|node| async move { ask(&node, calls).await }).collect();
    let mut heard: Vec<Vec<Testimony>> = calls.iter().map(|_| Vec::new()).collect();
    let mut deadline = Instant::now() + nodes.silence() * 30;
    while let Ok(Some(reading)) = timeout_at(deadline, asked.next()).await {
        let Ok(reading) = reading else { continue };
        let tip = reading.is_on_tip(nodes, start).then_some(reading.tips[1]);
        let is_complete = standings[reading.node].is_complete;
        let is_cut_off = standings[reading.node].is_peerless
            && standings.iter().any(|it| it.is_up && !it.is_peerless);
        for (heard, outcome) in heard.iter_mut().zip(reading.outcomes) {
            let status = outcome.as_ref().ok().and_then(|it| serde_json::from_str(it.get()).ok());
            let status = status.unwrap_or_default();
            heard.push(Testimony { outcome, status, tip, is_complete, is_cut_off });
        }
        let is_done = heard.iter().all(|heard| is_sure(heard, best(heard), nodes));
        let wait = if is_done { nodes.head_start() } else { nodes.silence() };
        deadline = deadline.min(Instant::now() + wait);
    }
    heard.iter().map(|heard| conclude(heard, nodes)).collect()
}

impl Testimony {
    /// Whether a node that has peers could know better. What the chain has settled needs none.
    fn is_blind(&self) -> bool {
        self.is_cut_off && self.is_open()
    }

    fn is_open(&self) -> bool {
        STATES[..2].iter().any(|state| self.status["state"] == *state)
    }

    /// Whether it has the same record and tip as `shown`, but keeps it out of its pool or is on another
    /// rung. Either may be on an island. A record that only waits for its turn tells of no rival.
    fn disputes(&self, shown: &Testimony) -> bool {
        let differs = |field: &str| self.status[field] != shown.status[field];
        let is_displaced = shown.status["state"] == "pooled" && self.status["refusal"].is_object();
        let is_alike = self.tip == shown.tip && !differs("stamp") && !self.is_blind();
        is_alike && (is_displaced || differs("txids") && shown.is_open() && self.is_open())
    }
}

/// The newest record that a node on the tip has. Of a ladder's rungs, it is the one that most builders hold.
fn best(heard: &[Testimony]) -> Option<&Testimony> {
    heard.iter().filter(|it| it.tip.is_some() && it.outcome.is_ok()).max_by_key(|it| {
        let state = STATES.iter().position(|state| it.status["state"] == *state);
        let holding = it.status["builders"]["holding"].as_u64();
        (it.status["stamp"].as_u64(), it.tip.map(|tip| tip.work), !it.is_blind(), state, holding)
    })
}

/// Whether a quorum of complete nodes agree that this is the record, or that there is none. One of
/// those has had every acknowledged change. It is not enough that they answered: "unknown" is also
/// what a node says of a record that it has ended. For `pooled`, most nodes must have had their say.
fn is_sure(heard: &[Testimony], record: Option<&Testimony>, nodes: &Nodes) -> bool {
    let agrees = |it: &&Testimony| match record {
        Some(record) => it.status["stamp"] == record.status["stamp"],
        None => is_not_found(&it.outcome),
    };
    let is_pooled = record.is_some_and(|it| it.status["state"] == "pooled");
    heard.iter().filter(|it| it.is_complete).filter(agrees).count() >= nodes.quorum()
        && (!is_pooled || 2 * heard.iter().filter(agrees).count() > nodes.count())
        && !record.is_some_and(Testimony::is_blind)
}

fn conclude(heard: &[Testimony], nodes: &Nodes) -> Outcome {
    let record = best(heard);
    let is_sure = is_sure(heard, record, nodes);
    if let Some(shown @ Testimony { status, tip: Some(tip), .. }) = record {
        nodes.show(*tip);
        let mut merged = merge(status.clone(), heard);
        let is_stale = status["may_be_stale"] == true;
        merged["may_be_stale"] =
            (is_stale || !is_sure || heard.iter().any(|it| it.disputes(shown))).into();
        return Ok(to_raw_value(&merged).expect("it is JSON already"));
    }
    let errors = || heard.iter().filter_map(|it| it.outcome.as_ref().err());
    let error = errors().find(|it| (it.code == Code::NotFound) == is_sure);
    Err(error.cloned().unwrap_or_else(|| match errors().next() {
        Some(_) => Code::NotReady
            .because("Too few nodes are up and refilled to tell whether that package is saved"),
        None => no_node(),
    }))
}

/// `status`, with the best receipts that any node has for the same package, and how many nodes have
/// it.
fn merge(mut status: Value, heard: &[Testimony]) -> Value {
    let copies: Vec<_> = heard.iter().filter(|it| it.status["stamp"] == status["stamp"]).collect();
    let same_rung =
        copies.iter().filter(|it| it.tip.is_some() && it.status["txids"] == status["txids"]);
    let receipts = same_rung.map(|it| &it.status["builders"]).max_by_key(|builders| {
        let refusing = builders["refusing"].as_array().map(Vec::len);
        (builders["asked"].as_bool(), builders["holding"].as_u64(), refusing)
    });
    status["builders"] = receipts.cloned().unwrap_or_default();
    status["copies"] = copies.len().into();
    status
}
