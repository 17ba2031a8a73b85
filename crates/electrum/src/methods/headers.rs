//! Block headers, and proofs that they lie under a checkpoint.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use bitcoin::TxMerkleNode;
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::hashes::Hash;
use ferro_rpc::error::{Code, RpcError};
use serde_json::{Value, json};

use super::call::{Call, Outcome, json};
use crate::index::{Chain, Index, ReadError, merkle_root};
use crate::notifications::show_tip;
use crate::session::{Caller, Session};

const MAX_HEADERS: u32 = 2_016;

pub async fn subscribe(session: &mut Session<'_>) -> Outcome {
    let Caller { server, client, .. } = session.caller;
    server.old_blocks.require()?;
    server.subscriptions.add_tip(&session.inbox);
    let tip = session.caller.fresh_tip().await?;
    client.is_subscriber.store(true, Relaxed);
    session.tip = Some(tip);
    json(show_tip(tip))
}

pub async fn header(caller: &Caller, call: &Call) -> Outcome {
    let height: u32 = call.required(0, "height")?;
    let checkpoint = call.optional(1, "cp_height")?.unwrap_or(0);
    let (headers, proof) = read(caller, height..height.saturating_add(1), checkpoint).await?;
    let header = headers.first().ok_or_else(|| caller.explain(ReadError::NoBlock(height)))?;
    let Some(mut proof) = proof else { return json(header) };
    proof["header"] = json!(header);
    json(proof)
}

pub async fn headers(session: &Session<'_>, call: &Call) -> Outcome {
    let (start, count): (u32, u32) =
        (call.required(0, "start_height")?, call.required(1, "count")?);
    let heights = start..start.saturating_add(count.min(MAX_HEADERS));
    let checkpoint = call.optional(2, "cp_height")?.unwrap_or(0);
    let (headers, proof) = read(session.caller, heights, checkpoint).await?;
    let mut result = proof.unwrap_or_default();
    (result["count"], result["max"]) = (json!(headers.len()), json!(MAX_HEADERS));
    match session.version {
        Some(6..) => result["headers"] = json!(headers),
        _ => result["hex"] = json!(headers.concat()),
    }
    json(result)
}

/// Those of `heights` that there are, in hex, and unless `checkpoint` is 0 the proof of the last.
async fn read(
    caller: &Caller,
    heights: Range<u32>,
    checkpoint: u32,
) -> Result<(Vec<String>, Option<Value>), RpcError> {
    if checkpoint > 0 && !heights.is_empty() && heights.end - 1 > checkpoint {
        return Err(
            Code::InvalidParameter.because("cp_height is under a header that was asked for")
        );
    }
    let read = move |index: &Index, limit| {
        let chain = index.chain();
        let heights = heights.start..heights.end.min(chain.len());
        if heights.len() + checkpoint.min(chain.len()) as usize > limit {
            return Err(ReadError::TooLong);
        }
        let last = heights.clone().next_back().filter(|_| checkpoint > 0);
        let proof = last.map(|last| prove(index, &chain, last, checkpoint)).transpose()?;
        let headers = heights.map(|height| Ok(serialize_hex(&index.header_at(&chain, height)?)));
        Ok((headers.collect::<Result<_, ReadError>>()?, proof))
    };
    caller.read(usize::MAX, read).await
}

fn prove(index: &Index, chain: &Chain, height: u32, checkpoint: u32) -> Result<Value, ReadError> {
    index.header_at(chain, checkpoint)?;
    let hash_at = |height| Ok(index.header_at(chain, height)?.block_hash().to_byte_array());
    let hashes = (0..=checkpoint).map(hash_at).collect::<Result<Vec<_>, ReadError>>()?;
    let mut branch = Vec::new();
    let root = TxMerkleNode::from_byte_array(merkle_root(&hashes, height as usize, &mut branch));
    let branch = Vec::from_iter(branch.into_iter().map(TxMerkleNode::from_byte_array));
    Ok(json!({"root": root, "branch": branch}))
}
