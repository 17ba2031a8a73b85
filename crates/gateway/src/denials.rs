//! A pool that has refused a saved transaction is not believed alone when it says that there is none.
//!
//! Such an answer becomes -28, and never another node's, which may not have heard of a rival. So a
//! counterparty can close only the reads of a transaction that it keeps out. Nor is a block denied unless
//! every node denies it.

use ferro_rpc::error::Code;
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::nodes::{Call, Node, Outcome};
use crate::reads::{Reader, Reading, ask, is_not_found, no_node};

/// The answers of one node, without the denials that another might contradict.
pub async fn read(reader: &Reader, calls: &[Call]) -> Vec<Outcome> {
    match reader.reading(calls, None).await {
        Some(mut reading) => {
            check_blocks(reader, calls, &mut reading.outcomes).await;
            reader.show(check(reader, calls, reading).await)
        }
        None => vec![Err(no_node()); calls.len()],
    }
}

/// One node alone may have a stale block. If it is on another tip, it would miscount the confirmations.
async fn check_blocks(reader: &Reader, calls: &[Call], outcomes: &mut [Outcome]) {
    let is_block = |it: &Call| ["getblock", "getblockheader"].contains(&&*it.method);
    let denials =
        calls.iter().zip(outcomes).filter(|(call, it)| is_block(call) && is_not_found(it));
    let header = |call: &Call| Call::new("getblockheader", json!([call.param(0, "blockhash")]));
    let (headers, denials): (Vec<_>, Vec<_>) = denials.map(|(call, it)| (header(call), it)).unzip();
    if headers.is_empty() {
        return;
    }
    let (nodes, headers) = (&reader.nodes, &headers);
    let look = |node: Node| async move {
        node.standing().is_up.then_some(())?;
        timeout(nodes.silence(), ask(&node, headers)).await.ok()?.ok()
    };
    let readings = join_all(nodes.all().map(look)).await;
    for (at, denial) in denials.into_iter().enumerate() {
        let lacks =
            |it: &Option<Reading>| it.as_ref().is_some_and(|it| is_not_found(&it.outcomes[at]));
        if !readings.iter().all(lacks) {
            *denial =
                Err(Code::NotReady
                    .because("A node that is down or on another tip may have that block"));
        }
    }
}

async fn check(reader: &Reader, calls: &[Call], mut reading: Reading) -> Reading {
    if reading.refused == 0 || reader.nodes.count() == 1 {
        return reading;
    }
    let node = &reader.nodes.get(reading.node);
    let checks = calls.iter().zip(&mut reading.outcomes).map(|(call, outcome)| async move {
        let Some(txid) = denied(call, outcome) else { return };
        let stands = match keeps_out(node, &txid).await {
            Some(true) => others_lack(reader, node.index, &txid).await,
            answer => answer.is_some(),
        };
        if !stands {
            *outcome = Err(Code::NotReady.because(
                "One pool lacks that transaction, but another may hold it: ask `getpackagestatus`",
            ));
        }
    });
    join_all(checks).await;
    reading
}

/// The transaction that `outcome` may wrongly deny.
fn denied(call: &Call, outcome: &Outcome) -> Option<Value> {
    let is_denial = is_not_found(outcome) || outcome.as_ref().is_ok_and(|it| it.get() == "null");
    (is_denial && call.shows_pool()).then(|| call.param(0, "txid"))?
}

/// Whether `txid` is in a record that waits at `node`, and in neither its pool nor its chain.
async fn keeps_out(node: &Node, txid: &Value) -> Option<bool> {
    let field = |outcome: &Outcome, name: &str| {
        serde_json::from_str::<Value>(outcome.as_ref().ok()?.get()).ok()?.get(name).cloned()
    };
    let status = ask(node, &[Call::new("getpackagestatus", json!([txid]))]).await.ok()?.outcomes;
    if is_not_found(&status[0]) || field(&status[0], "state")? != "waiting" {
        return Some(false);
    }
    let calls = [entry_of(txid), Call::new("getrawtransaction", json!([txid, 1]))];
    let found = ask(node, &calls).await.ok()?.outcomes;
    let is_pruned = found[1].as_ref().is_err_and(|error| error.code == Code::Misc);
    Some(found[0].is_err() && !is_pruned && field(&found[1], "blockhash").is_none())
}

/// Whether every node but `first` says that it does not pool `txid`. One that has no peers, while
/// `first` has, may hold it only for want of a rival.
async fn others_lack(reader: &Reader, first: usize, txid: &Value) -> bool {
    let (all, calls) = (reader.nodes.standings(), [entry_of(txid)]);
    let is_blind = |at: usize| all[at].is_peerless && !all[first].is_peerless;
    let others = (0..all.len()).filter(|at| *at != first && !is_blind(*at));
    let lacks = |it: &Option<Reading>| it.as_ref().is_some_and(|it| is_not_found(&it.outcomes[0]));
    all.iter().all(|it| it.is_up)
        && join_all(others.map(|at| reader.reading(&calls, Some(at)))).await.iter().all(lacks)
}

fn entry_of(txid: &Value) -> Call {
    Call::new("getmempoolentry", json!([txid]))
}
