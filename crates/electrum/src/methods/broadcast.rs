//! Broadcasts. They need nothing of the index, so they work while it is catching up.
//!
//! The node takes each as a rescue: it saves it, pairs it with a parent that it refused for its fee, and sends it by
//! courier. For a wallet it would send a lone transaction as a payment, so a private client's goes as a package.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::hex::{DisplayHex, FromHex};
use ferro_chain::Tx;
use ferro_rpc::client::{CallError, Reply};
use ferro_rpc::error::{Code, RpcError};
use ferro_rpc::refusal::lacks_only_fee;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::call::{Call, Outcome, json};
use crate::lanes::Lane;
use crate::session::{Caller, node_error};

/// Room for a commitment with 80 HTLCs, and for no more than 30 signatures.
const SHORT_BROADCAST_DIGITS: usize = 8 << 10;
/// The reasons for which a broadcast gets -25.
const UNVERIFIED: [&str; 2] = ["bad-txns-inputs-missingorspent", "max-fee-exceeded"];
const STORAGE_FAILED: &str = "storage-failed";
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
    /// One that was confirmed already has none.
    #[serde(skip_serializing)]
    fees: Option<IgnoredAny>,
}

/// A broadcast, as the node takes it.
struct Submission {
    method: &'static str,
    raw: Box<RawValue>,
    /// A lone transaction that can be decoded.
    tx: Option<Tx>,
    /// Its [refused ancestors](crate::parents), until they are sent with it.
    ancestors: Vec<Tx>,
    /// The call's own argument, while a lone transaction is tried as a package.
    alone: Option<Box<RawValue>>,
    is_verbose: bool,
    is_accepted: bool,
    /// Whether it was refused as a package for the node's disk or quota.
    lacked_room: bool,
    /// Whether some try may have been saved, although no answer said so.
    is_in_doubt: bool,
    outcome: Option<Outcome>,
}

/// Carries out broadcasts in order, and gives their outcomes. Neighbours share a request, and so a sync.
pub async fn broadcast(caller: &Caller, calls: Vec<&Call>) -> Vec<Outcome> {
    let mut all = Vec::new();
    for mut submission in calls.into_iter().map(Submission::new) {
        if let Ok(submission) = &mut submission
            && let Some(tx) = submission.decode(caller).await
        {
            submission.ancestors = caller.parents.lock().ancestors_of(tx);
            if caller.audience.is_private {
                submission.wrap();
            }
        }
        all.push(submission);
    }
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
    all.iter().flatten().for_each(|submission| submission.note_outcome(caller));
    all.into_iter().map(|submission| submission?.outcome.expect("each was submitted")).collect()
}

/// Lets the index catch up, so that other connections are likely to see what this one has broadcast.
pub async fn await_index(caller: &Caller) {
    _ = timeout(INDEX_TIME, caller.fresh_tip()).await;
}

/// Sending the same again does no harm.
async fn submit(caller: &Caller, mut run: Vec<&mut Submission>, deadline: Instant) {
    while !run.is_empty() {
        let is_short =
            run.iter().map(|it| it.raw.get().len()).sum::<usize>() <= SHORT_BROADCAST_DIGITS;
        let lane = if is_short { Lane::ShortBroadcast } else { Lane::LongBroadcast };
        let turn = caller.client.enter(lane).await;
        let calls = Vec::from_iter(run.iter().map(|it| (it.method, [&it.raw])));
        let results = match caller.audience.node.batch(calls).await {
            Ok(replies) => replies.into_iter().map(Reply::parse).collect(),
            Err(error) => vec![Err(error); run.len()],
        };
        drop(turn);
        let is_judged = |result: &&Result<_, _>| !result.as_ref().is_err_and(has_no_verdict);
        let judged = results.iter().take_while(is_judged).count();
        for (submission, result) in run.iter_mut().zip(results) {
            submission.note(result);
            if submission.is_accepted {
                *caller.last_broadcast.lock() = Some(Instant::now());
            }
        }
        // A later one may have been refused for the lack of one that was not judged.
        let grown = Vec::from_iter((0..run.len()).filter(|at| {
            (*at < judged && run[*at].unwrap_if_refused()) || run[*at].add_ancestors(*at == judged)
        }));
        run.drain(..grown.iter().copied().fold(judged, usize::min));
        let may_retry = !grown.is_empty() || Instant::now() < deadline;
        run.retain(|submission| !submission.is_accepted && may_retry);
        if !run.is_empty() && grown.is_empty() {
            sleep(RETRY_GAP).await;
        }
    }
}

/// A group with no leader refuses a parent with -28 and its refusal, so that the child can follow.
fn has_no_verdict(error: &CallError) -> bool {
    let data = if let CallError::Rpc(error) = error { error.data.as_ref() } else { None };
    error.node_is_down() && data.is_none_or(|data| data.get("refusal").is_none())
}

fn may_have_saved(error: &CallError) -> bool {
    match error {
        CallError::Rpc(error) => error.data.as_ref().is_some_and(|data| data["in_doubt"] == true),
        error => !error.was_unsent(),
    }
}

fn is_for_fee(error: &RpcError) -> bool {
    let data = Value::Object(data_of(error));
    lacks_only_fee(data.get("refusal").unwrap_or(&data))
}

fn is_for_fault(error: &RpcError) -> bool {
    matches!(error.code, Code::NotReady | Code::Database)
        || data_of(error).get("reason").is_some_and(|reason| reason == STORAGE_FAILED)
}

fn data_of(error: &RpcError) -> Map<String, Value> {
    error.data.as_ref().and_then(|data| serde_json::from_str(data.get()).ok()).unwrap_or_default()
}

impl Submission {
    fn new(call: &Call) -> Result<Self, RpcError> {
        let (method, name, is_verbose) = match call.method.ends_with("_package") {
            true => ("submitpackage", "raw_txs", call.flag(1, "verbose")?),
            false => ("sendrawtransaction", "raw_tx", false),
        };
        let (tx, ancestors, is_accepted, is_in_doubt, outcome) = Default::default();
        Ok(Self {
            method,
            raw: call.required(0, name)?,
            tx,
            ancestors,
            alone: None,
            is_verbose,
            is_accepted,
            lacked_room: false,
            is_in_doubt,
            outcome,
        })
    }

    fn wrap(&mut self) {
        let package = json([&self.raw]).expect("hex is plain data");
        self.method = "submitpackage";
        self.alone = Some(std::mem::replace(&mut self.raw, package));
    }

    /// Only `sendrawtransaction` has the node remember a parent, or look for one. Returns whether to try that.
    fn unwrap_if_refused(&mut self) -> bool {
        let is_refused = matches!(&self.outcome, Some(Err(error)) if error.code == Code::Verify || is_for_fee(error));
        let Some(raw) = self.alone.take_if(|_| is_refused) else { return false };
        (self.method, self.raw) = ("sendrawtransaction", raw);
        true
    }

    /// Makes it a package with its ancestors, if the node may have forgotten them. Returns whether it has. Sent
    /// alone, one of them could be saved although its client has heard nothing but refusals.
    fn add_ancestors(&mut self, lacks_verdict: bool) -> bool {
        let lacks_inputs = matches!(&self.outcome, Some(Err(error)) if error.code == Code::Verify);
        let is_due = !self.ancestors.is_empty() && (lacks_inputs || lacks_verdict);
        if is_due {
            let family =
                std::mem::take(&mut self.ancestors).into_iter().rev().chain(self.tx.clone());
            let hexes = Vec::from_iter(family.map(|tx| tx.bytes().to_lower_hex_string()));
            (self.method, self.raw) = ("submitpackage", json(hexes).expect("hex is plain data"));
            self.alone = None;
        }
        is_due
    }

    async fn decode(&mut self, caller: &Caller) -> Option<&Tx> {
        let hex: String = serde_json::from_str(self.raw.get()).ok()?;
        let is_short = hex.len() <= SHORT_BROADCAST_DIGITS;
        let decode = move || Tx::decode(&Vec::from_hex(&hex).ok()?).ok();
        self.tx =
            if is_short { decode() } else { caller.in_lane(Lane::Decode, move |_| decode()).await };
        self.tx.as_ref()
    }

    /// Counts it. Keeps it and its ancestors afresh if it lacked only fee, and forgets them if it was accepted.
    fn note_outcome(&self, caller: &Caller) {
        let result = match &self.outcome {
            _ if self.is_accepted => "saved",
            Some(Err(error)) if is_for_fault(error) => "unsaved",
            _ if self.lacked_room => "unsaved",
            _ => "refused",
        };
        caller.server.broadcasts.with_label_values(&[caller.audience.name(), result]).inc();
        let mut parents = caller.parents.lock();
        match (&self.tx, &self.outcome) {
            (Some(tx), Some(Ok(_))) => parents.forget_ancestors_of(tx),
            (Some(tx), Some(Err(error))) if is_for_fee(error) => {
                let family = parents.ancestors_of(tx).into_iter().chain([tx.clone()]);
                family.for_each(|tx| parents.keep(tx));
            }
            _ => {}
        }
    }

    /// Takes the result of one try. Without `in_doubt`, error -28 says that nothing was saved.
    fn note(&mut self, result: Result<Box<RawValue>, CallError>) {
        self.is_in_doubt |= result.as_ref().is_err_and(may_have_saved);
        let outcome = result.map_err(node_error).and_then(|it| self.read(it));
        self.outcome = Some(outcome.map_err(|error| {
            if !self.is_in_doubt {
                return error;
            }
            let mut data = data_of(&error);
            data.insert("in_doubt".to_owned(), true.into());
            error.with_data(&data)
        }));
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
        self.lacked_room = package_msg == STORAGE_FAILED;
        if let Some(txid) = self.tx.as_ref().map(|tx| tx.txid().to_string())
            && let Some(own) = members.values().find(|member| member.txid == txid)
        {
            let code =
                if UNVERIFIED.contains(&&*package_msg) { Code::Verify } else { Code::Rejected };
            return match &own.error {
                Some(message) => Err(code.because(message).with_data(&refusal)),
                None if own.fees.is_none() => {
                    Err(Code::AlreadyConfirmed.because("Transaction outputs already in utxo set"))
                }
                None => json(txid),
            };
        }
        let errors = Vec::from_iter(members.into_values().filter(|member| member.error.is_some()));
        match self.is_accepted {
            _ if self.is_verbose => Ok(result),
            true => json(json!({"success": true})),
            false => json(json!({"success": false, "errors": errors, "refusal": refusal})),
        }
    }
}
