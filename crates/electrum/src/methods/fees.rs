//! What it costs to get in. The node's amounts are passed on as text, and never through a float.

use ferro_rpc::error::RpcError;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::call::{Call, Outcome, json};
use crate::session::Caller;

/// The furthest target that a node takes.
const MAX_TARGET_BLOCKS: u32 = 1_008;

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

pub async fn histogram(caller: &Caller) -> Outcome {
    json(caller.read(1, |index, _| Ok(index.view().pool.histogram())).await?)
}
