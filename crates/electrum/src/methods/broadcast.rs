//! Broadcasts. They need nothing of the index, so they work while it is catching up.
//!
//! The node takes each as a stranger's rescue: it saves it, pairs it with a parent that it refused for
//! its fee, and sends it by courier.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_rpc::client::{CallError, Reply};
use ferro_rpc::error::{Code, RpcError};
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep, timeout};

use super::call::{Call, Outcome, json};
use crate::lanes::Lane;
use crate::session::{Caller, node_error};

/// Room for a commitment with 80 HTLCs, and for no more than 30 signatures.
const SHORT_BROADCAST_DIGITS: usize = 8 << 10;
/// The protocol has no way to lift `maxfeerate`, which would stop a small child from paying for a large parent.
const NO_FEE_CAP: u8 = 0;
/// For so long a node that is down or starting is tried again. ldk-node waits 5 s.
const RETRY_TIME: Duration = Duration::from_secs(4);
const RETRY_GAP: Duration = Duration::from_millis(100);
/// The reply waits this long at most for histories to show the broadcast. The sender's own always do.
const INDEX_TIME: Duration = Duration::from_millis(200);

#[derive(Deserialize)]
struct Verdict {
    package_msg: String,
    #[serde(rename = "tx-results")]
    members: BTreeMap<String, Member>,
    refusal: Option<Box<RawValue>>,
}

#[derive(Serialize, Deserialize)]
struct Member {
    txid: String,
    error: Option<String>,
}

/// A broadcast, as the node takes it.
struct Submission {
    method: &'static str,
    raw: Box<RawValue>,
    is_verbose: bool,
    is_accepted: bool,
    outcome: Option<Outcome>,
}

/// Carries out broadcasts in order, and gives their outcomes. Neighbours share a request, and so a sync.
pub async fn broadcast(caller: &Caller, calls: Vec<&Call>) -> Vec<Outcome> {
    let mut all = Vec::from_iter(calls.into_iter().map(Submission::new));
    let deadline = Instant::now() + RETRY_TIME;
    let (mut run, mut digits) = (Vec::new(), 0);
    for submission in all.iter_mut().flatten() {
        digits += submission.raw.get().len();
        if digits > SHORT_BROADCAST_DIGITS {
            submit(caller, std::mem::take(&mut run), deadline).await;
            digits = submission.raw.get().len();
        }
        run.push(submission);
    }
    submit(caller, run, deadline).await;
    all.into_iter().map(|submission| submission?.outcome.expect("each was submitted")).collect()
}

/// Lets the index catch up, so that other connections are likely to see what this one has broadcast.
pub async fn await_index(caller: &Caller) {
    _ = timeout(INDEX_TIME, caller.fresh_tip()).await;
}

/// Sending the same again does no harm.
async fn submit(caller: &Caller, mut run: Vec<&mut Submission>, deadline: Instant) {
    while let Some(first) = run.first() {
        let is_short = first.raw.get().len() <= SHORT_BROADCAST_DIGITS;
        let lane = if is_short { Lane::ShortBroadcast } else { Lane::LongBroadcast };
        let turn = caller.client.enter(lane).await;
        let calls = Vec::from_iter(run.iter().map(|it| (it.method, (&it.raw, NO_FEE_CAP))));
        let results = match caller.server.node.batch(calls).await {
            Ok(replies) => replies.into_iter().map(Reply::parse).collect(),
            Err(error) => vec![Err(error); run.len()],
        };
        drop(turn);
        let is_judged = |result: &&Result<_, _>| !result.as_ref().is_err_and(has_no_verdict);
        let judged = results.iter().take_while(is_judged).count();
        for (submission, result) in run.iter_mut().zip(results) {
            submission.outcome =
                Some(result.map_err(node_error).and_then(|it| submission.read(it)));
            if submission.is_accepted {
                *caller.last_broadcast.lock() = Some(Instant::now());
            }
        }
        // A later one may have been refused for the lack of one that was not judged.
        run.drain(..judged);
        run.retain(|submission| !submission.is_accepted && Instant::now() < deadline);
        if !run.is_empty() {
            sleep(RETRY_GAP).await;
        }
    }
}

/// A group with no leader refuses a parent with -28 and its refusal, so that the child can follow.
fn has_no_verdict(error: &CallError) -> bool {
    let data = if let CallError::Rpc(error) = error { error.data.as_ref() } else { None };
    error.node_is_down() && data.is_none_or(|data| data.get("refusal").is_none())
}

impl Submission {
    fn new(call: &Call) -> Result<Self, RpcError> {
        let (method, name, is_verbose) = match call.method.ends_with("_package") {
            true => ("submitpackage", "raw_txs", call.optional(1, "verbose")?.unwrap_or(false)),
            false => ("sendrawtransaction", "raw_tx", false),
        };
        Ok(Self {
            method,
            raw: call.required(0, name)?,
            is_verbose,
            is_accepted: false,
            outcome: None,
        })
    }

    /// What the client is told of the node's `result`.
    fn read(&mut self, result: Box<RawValue>) -> Outcome {
        if self.method != "submitpackage" {
            self.is_accepted = true;
            return Ok(result);
        }
        let Verdict { package_msg, members, refusal } = serde_json::from_str(result.get())
            .map_err(|why| Code::Internal.because(format!("The node's verdict: {why}")))?;
        self.is_accepted = package_msg == "success";
        let errors = Vec::from_iter(members.into_values().filter(|member| member.error.is_some()));
        match self.is_accepted {
            _ if self.is_verbose => Ok(result),
            true => json(json!({"success": true})),
            false => json(json!({"success": false, "errors": errors, "refusal": refusal})),
        }
    }
}
