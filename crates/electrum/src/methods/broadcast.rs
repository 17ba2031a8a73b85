//! Broadcasts. They need nothing of the index, so they work while it is catching up.
//!
//! The node takes each as a stranger's rescue: it saves it, pairs it with a parent that it refused for
//! its fee, and sends it by courier.

use std::collections::BTreeMap;
use std::time::Duration;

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
}

#[derive(Serialize, Deserialize)]
struct Member {
    txid: String,
    error: Option<String>,
}

pub async fn broadcast(caller: &Caller, call: &Call) -> Outcome {
    if !call.method.ends_with("_package") {
        let txid = submit(caller, "sendrawtransaction", call.required(0, "raw_tx")?).await?;
        note_acceptance(caller).await;
        return Ok(txid);
    }
    let is_verbose = call.optional(1, "verbose")?.unwrap_or(false);
    let result = submit(caller, "submitpackage", call.required(0, "raw_txs")?).await?;
    let Verdict { package_msg, members } = serde_json::from_str(result.get())
        .map_err(|why| Code::Internal.because(format!("The node's verdict: {why}")))?;
    if package_msg == "success" {
        note_acceptance(caller).await;
    }
    let errors = Vec::from_iter(members.into_values().filter(|member| member.error.is_some()));
    match package_msg.as_str() {
        _ if is_verbose => Ok(result),
        "success" => json(json!({"success": true})),
        _ => json(json!({"success": false, "errors": errors})),
    }
}

/// Sending the same again does no harm.
async fn submit(
    caller: &Caller,
    method: &str,
    raw: Box<RawValue>,
) -> Result<Box<RawValue>, RpcError> {
    let deadline = Instant::now() + RETRY_TIME;
    let is_short = raw.get().len() <= SHORT_BROADCAST_DIGITS;
    let lane = if is_short { Lane::ShortBroadcast } else { Lane::LongBroadcast };
    loop {
        let turn = caller.client.enter(lane).await;
        match caller.server.node.call(method, (&raw, NO_FEE_CAP)).await {
            Err(error) if error.node_is_down() && Instant::now() < deadline => drop(turn),
            outcome => return outcome.map_err(node_error),
        }
        sleep(RETRY_GAP).await;
    }
}

async fn note_acceptance(caller: &Caller) {
    *caller.last_broadcast.lock() = Some(Instant::now());
    _ = timeout(INDEX_TIME, caller.fresh_tip()).await;
}
