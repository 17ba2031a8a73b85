//! Whether transactions would be accepted. The node judges one package at a time, and these need not be related.

use bitcoin::hex::FromHex;
use bitcoin::{Txid, Wtxid};
use ferro_chain::Tx;
use ferro_rpc::error::{Code, RpcError};
use serde::{Deserialize, Serialize};

use super::call::{Call, Outcome, json};
use crate::lanes::Lane;
use crate::session::{Caller, node_error};

/// As many as a package may have.
const MAX_TXS: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
struct Verdict {
    txid: Txid,
    wtxid: Wtxid,
    allowed: bool,
    #[serde(alias = "reject-reason", skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
}

pub async fn test(caller: &Caller, call: &Call) -> Outcome {
    let hexes: Vec<String> = call.required(0, "raw_txs")?;
    if !(1..=MAX_TXS).contains(&hexes.len()) {
        return Err(Code::InvalidParams.because(format!("raw_txs: give 1 to {MAX_TXS}")));
    }
    let (hexes, families) = caller.in_lane(Lane::Decode, |_| sort_out(hexes)).await?;
    let mut verdicts = vec![None; hexes.len()];
    for family in families {
        let _turn = caller.client.enter(Lane::LongFetch).await;
        let package = Vec::from_iter(family.iter().map(|at| &hexes[*at]));
        let judged = caller.audience.node.call::<Vec<Verdict>>("testmempoolaccept", [package]);
        for (at, verdict) in family.into_iter().zip(judged.await.map_err(node_error)?) {
            verdicts[at] = Some(verdict);
        }
    }
    json(verdicts)
}

/// Puts together the positions of those that spend each other, or the same coin.
fn sort_out(hexes: Vec<String>) -> Result<(Vec<String>, Vec<Vec<usize>>), RpcError> {
    let mut families: Vec<Vec<usize>> = Vec::new();
    let mut txs = Vec::new();
    for (at, hex) in hexes.iter().enumerate() {
        let tx = Vec::from_hex(hex).ok().and_then(|bytes| Tx::decode(&bytes).ok());
        let tx = tx.ok_or_else(|| Code::Undecodable.because(format!("TX decode failed: {at}")))?;
        txs.push((tx.txid(), std::collections::HashSet::<_>::from_iter(tx.outpoints())));
        let (txid, coins) = &txs[at];
        let is_related = |other: &usize| {
            let (other, its_coins) = &txs[*other];
            coins.iter().any(|coin| coin.txid == *other || its_coins.contains(coin))
                || its_coins.iter().any(|coin| coin.txid == *txid)
        };
        let related = families.extract_if(.., |family| family.iter().any(is_related));
        let family = related.flatten().chain([at]).collect();
        families.push(family);
    }
    Ok((hexes, families))
}
