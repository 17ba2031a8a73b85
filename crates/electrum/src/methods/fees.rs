//! What it costs to get in. The node's amounts are passed on as text, and never through a float.

use std::time::Duration;

use ferro_rpc::error::RpcError;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use tokio::time::Instant;

use super::call::{Call, Outcome, json};
use crate::index::{self, Pooled};
use crate::lanes::Lane;
use crate::session::Caller;

/// The furthest target that a node takes.
const MAX_TARGET_BLOCKS: u32 = 1_008;
/// A histogram serves this long for each pooled transaction, so that no crowd of clients can spend a core on it.
const HISTOGRAM_TIME: Duration = Duration::from_micros(5);

#[derive(Serialize, Deserialize)]
pub struct Floors {
    mempoolminfee: Box<RawValue>,
    pub minrelaytxfee: Box<RawValue>,
    incrementalrelayfee: Box<RawValue>,
}

pub async fn floors(caller: &Caller) -> Result<Floors, RpcError> {
    caller.fetch("getmempoolinfo", ()).await
}

pub async fn estimate(caller: &Caller, call: &Call) -> Outcome {
    #[derive(Deserialize)]
    struct Estimate {
        feerate: Box<RawValue>,
    }
    let blocks = call.required::<u32>(0, "number")?.clamp(1, MAX_TARGET_BLOCKS);
    let mode: Option<String> = call.optional(1, "mode")?;
    Ok(caller.fetch::<Estimate>("estimatesmartfee", (blocks, mode)).await?.feerate)
}

pub async fn recent(caller: &Caller) -> Outcome {
    let read = |index: &index::Index, _| {
        let show = |tx: &Pooled| json!({"txid": tx.txid, "fee": tx.fee_sat, "vsize": tx.vsize});
        Ok(Vec::from_iter(index.view().pool.recent().map(show)))
    };
    json(caller.read(1, read).await?)
}

pub async fn histogram(caller: &Caller) -> Outcome {
    caller.fresh_tip().await?;
    let mut kept = caller.server.histogram.lock().await;
    if kept.as_ref().is_none_or(|(_, until)| *until < Instant::now()) {
        let make = |index: &index::Index| {
            let txs = index.view().pool.all();
            (index::histogram(&txs), Instant::now() + HISTOGRAM_TIME * txs.len() as u32)
        };
        *kept = Some(caller.in_lane(Lane::Histogram, make).await);
    }
    json(kept.as_ref().map(|(histogram, _)| histogram))
}
