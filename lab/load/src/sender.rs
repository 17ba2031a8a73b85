//! Makes each submission when it is due, and reads the answer.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bitcoin::hex::DisplayHex;
use ferro_chain::{Tx, Txid, Wtxid};
use ferro_measure::{Answer, Event};
use ferro_rpc::client::{CallError, RpcError};
use ferro_workload::{Submission, Workload};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use super::{Node, Run};

/// How often the wallet of a timed package checks that its node is still there.
pub(super) const WALLET_PATIENCE: Duration = Duration::from_millis(200);
/// Core's code for a transaction that has confirmed, as one may have before a second try.
pub(super) const ALREADY_IN_CHAIN: i32 = -27;

/// What the workload's wallets learn.
pub(super) enum Feedback {
    Answered { id: u64, acknowledged: bool },
    Confirmed(Vec<Txid>),
}

/// Returns once every submission is answered, and every timed one has arrived or been given up.
pub(super) async fn send_all(
    run: &Arc<Run>,
    mut workload: Workload,
    mut feedback: mpsc::UnboundedReceiver<Feedback>,
) {
    let mut calls = JoinSet::new();
    while let Some(due) = workload.next_at().map(|at| run.start + at)
        && !run.is_cut_short.load(Ordering::Relaxed)
    {
        if due <= tokio::time::Instant::now() {
            if let Some(submission) = workload.next() {
                calls.spawn(see_through(run.clone(), submission));
            }
            while calls.try_join_next().is_some() {}
            continue;
        }
        tokio::select! {
            biased;
            () = sleep_until(due) => {}
            Some(news) = feedback.recv() => match news {
                Feedback::Answered { id, acknowledged } => workload.handle_answer(id, acknowledged),
                Feedback::Confirmed(txids) => txids.iter().for_each(|id| workload.handle_confirmed(id)),
            },
        }
    }
    drop(feedback);
    while calls.join_next().await.is_some() {}
}

/// Acts as the wallet. If its node stops before a timed package has arrived, it turns to another,
/// and the clock keeps running.
async fn see_through(run: Arc<Run>, submission: Submission) {
    let id = submission.id;
    run.recorder.record(Event::Sent { at_us: run.now_us(), submission: submission.clone() });
    if submission.eligible {
        run.watchlist().watch(&submission);
    }
    let mut node = running_node(&run.nodes, submission.entry_node);
    // A restart can be over between two of the wallet's looks, so it asks what has changed.
    let mut liveness = run.nodes[node].running.subscribe();
    let mut answer = submit(&run, node, &submission, false).await;
    let acknowledged = answer == Answer::Accepted && node == submission.entry_node;
    _ = run.feedback.send(Feedback::Answered { id, acknowledged });

    while submission.eligible && run.watchlist().is_watching(id) {
        match &answer {
            Answer::Refused(reason) if run.outlast_faults && reason == "storage-failed" => {
                node = (node + 1) % run.nodes.len();
            }
            Answer::Refused(_) => return run.watchlist().forget(id),
            _ => {}
        }
        sleep(WALLET_PATIENCE).await;
        let is_unsaved = answer.is_inconclusive() || matches!(answer, Answer::Refused(_));
        if is_unsaved || liveness.has_changed().unwrap_or(true) {
            node = running_node(&run.nodes, node);
            liveness = run.nodes[node].running.subscribe();
            answer = submit(&run, node, &submission, true).await;
        }
    }
}

/// `wanted` if it runs, or else the next node that does, and is in no group.
pub(super) fn running_node(nodes: &[Node], wanted: usize) -> usize {
    let others = (wanted + 1..nodes.len()).chain((0..wanted).rev());
    let mut choices = [wanted].into_iter().chain(others.filter(|node| !nodes[*node].is_in_group));
    choices.find(|node| nodes[*node].is_running()).unwrap_or(wanted)
}

async fn submit(run: &Run, node: usize, submission: &Submission, is_retry: bool) -> Answer {
    let (answer, reply) = call(run, node, submission, is_retry).await;
    if let (Answer::Accepted, Some(listener)) = (&answer, &run.acknowledgements) {
        _ = listener.send((node, submission.txs[submission.txs.len() - 1].txid()));
    }
    let (at_us, id) = (run.now_us(), submission.id);
    run.recorder.record(Event::Answered { at_us, id, node, answer: answer.clone(), reply });
    answer
}

/// What the node's reply comes to, and the reply itself.
pub(super) async fn call(
    run: &Run,
    node: usize,
    submission: &Submission,
    is_retry: bool,
) -> (Answer, Option<Box<RawValue>>) {
    let target = &run.nodes[node];
    let hex: Vec<_> = submission.txs.iter().map(|tx| tx.bytes().to_lower_hex_string()).collect();
    let call = async {
        // A timed package comes from a wallet with a connection of its own.
        let _turn = if submission.eligible { None } else { target.calls.acquire().await.ok() };
        let no_fee_cap = 0;
        match submission.is_package() {
            true => target.client.call("submitpackage", (&hex, no_fee_cap)).await,
            false => target.client.call("sendrawtransaction", (&hex[0], no_fee_cap)).await,
        }
    };
    let result: Result<Box<RawValue>, _> = target.unless_stopped(call).await;
    match result {
        Ok(result) => (read_result(&result, &submission.txs), Some(result)),
        Err(CallError::Rpc(error)) => {
            (read_error(&error, is_retry), serde_json::value::to_raw_value(&error).ok())
        }
        Err(
            error @ (CallError::NotConnected(_)
            | CallError::PortClosed(_)
            | CallError::Unreachable(_)
            | CallError::TimedOut),
        ) => (Answer::None(error.to_string()), None),
        Err(error) => (Answer::Nonsense(error.to_string()), None),
    }
}

#[derive(Deserialize)]
struct PackageResult {
    package_msg: String,
    #[serde(rename = "tx-results", default)]
    members: HashMap<Wtxid, MemberResult>,
    refusal: Option<Refusal>,
}

#[derive(Deserialize)]
struct MemberResult {
    txid: Txid,
    error: Option<String>,
}

#[derive(Deserialize)]
struct Refusal {
    reason: String,
}

fn read_result(result: &RawValue, txs: &[Tx]) -> Answer {
    let verdict = match txs {
        [tx] => (serde_json::from_str::<Txid>(result.get()).ok())
            .and_then(|txid| (txid == tx.txid()).then_some(Answer::Accepted)),
        _ => serde_json::from_str(result.get()).ok().and_then(|result| read_package(result, txs)),
    };
    verdict.unwrap_or_else(|| Answer::Nonsense(result.get().to_owned()))
}

fn read_package(result: PackageResult, txs: &[Tx]) -> Option<Answer> {
    if let Some(Refusal { reason }) = result.refusal {
        return (reason == result.package_msg).then_some(Answer::Refused(reason));
    }
    let is_acknowledged = |tx: &Tx| {
        let member = result.members.get(&tx.wtxid());
        member.is_some_and(|member| member.txid == tx.txid() && member.error.is_none())
    };
    let is_whole = result.members.len() == txs.len() && txs.iter().all(is_acknowledged);
    (result.package_msg == "success" && is_whole).then_some(Answer::Accepted)
}

fn read_error(error: &RpcError, is_retry: bool) -> Answer {
    match (error.code, error.data.as_ref().and_then(|data| Refusal::deserialize(data).ok())) {
        // Only a gateway counts disks.
        _ if error.data.as_ref().is_some_and(|data| data["copies"].is_u64()) => {
            Answer::None(error.to_string())
        }
        (RpcError::WARMING_UP, _) => Answer::None(error.to_string()),
        (ALREADY_IN_CHAIN, _) if is_retry => Answer::Accepted,
        (_, Some(refusal)) => Answer::Refused(refusal.reason),
        (_, None) => Answer::Nonsense(error.to_string()),
    }
}
