//! The backend's `sendrawtransaction`.
//!
//! `lightningd` makes a child for its commitment's anchor only if the first broadcast of that commitment succeeds. So
//! one that lacks only fee is kept, and called a success. It then goes out with each child, as one package.
//! `lightningd` sends both again at every block, and at least once a minute.

use std::sync::Arc;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Amount, OutPoint, Transaction, TxIn, Txid};
use ferro_rpc::client::RpcError;
use ferro_rpc::error::Code;
use ferro_rpc::refusal::lacks_only_fee;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Backend;
use crate::node::{Trouble, lacks_room, words};
use crate::store::{CLOSES, Close};

/// BOLT 3's amount for an anchor.
const MAX_ANCHOR: Amount = Amount::from_sat(330);

#[derive(Deserialize)]
pub struct Broadcast {
    tx: String,
    #[serde(default)]
    allowhighfees: bool,
}

/// Why the node did not take a transaction.
struct Refused {
    words: String,
    /// Whether it lacks nothing but fee.
    needs_child: bool,
    /// Whether a group is sending it all the same, and only cannot commit it.
    is_sent: bool,
}

pub async fn send(backend: Arc<Backend>, broadcast: Broadcast) -> anyhow::Result<Value> {
    let outcome = match deserialize_hex::<Transaction>(&broadcast.tx) {
        Err(error) => Err(Refused::because(format!("TX decode failed: {error}"))),
        Ok(tx) if is_commitment(&tx) => send_commitment(&backend, &broadcast, &tx).await?,
        Ok(tx) => send_other(&backend, &broadcast, &tx).await?,
    };
    Ok(match outcome {
        Ok(()) => json!({"success": true, "errmsg": ""}),
        Err(refused) => json!({"success": false, "errmsg": refused.words}),
    })
}

async fn send_commitment(
    backend: &Backend,
    broadcast: &Broadcast,
    tx: &Transaction,
) -> anyhow::Result<Result<(), Refused>> {
    let txid = tx.compute_txid();
    backend.store.write(|tables| {
        let funding = tx.input[0].previous_output;
        let new = Close { funding, commitment: broadcast.tx.clone(), child: None, refusal: None };
        let close = tables.get(CLOSES, txid)?.unwrap_or(new);
        tables.put(CLOSES, txid, &close)
    })?;
    let outcome = submit(backend, broadcast, Vec::new(), true).await;
    record(backend, txid, None, &outcome)?;
    Ok(outcome.or_else(
        |refused| if refused.needs_child || refused.is_sent { Ok(()) } else { Err(refused) },
    ))
}

async fn send_other(
    backend: &Backend,
    broadcast: &Broadcast,
    tx: &Transaction,
) -> anyhow::Result<Result<(), Refused>> {
    let mut parents: Vec<(Txid, String)> = Vec::new();
    for OutPoint { txid, vout } in tx.input.iter().map(|input| input.previous_output) {
        let Some(Close { commitment, .. }) = backend.store.get(CLOSES, txid)? else { continue };
        let outputs = deserialize_hex::<Transaction>(&commitment)?.output;
        let is_anchor = outputs.get(vout as usize).is_some_and(|out| out.value <= MAX_ANCHOR);
        if is_anchor && parents.iter().all(|(other, _)| *other != txid) {
            parents.push((txid, commitment));
        }
    }
    // Such a payment has no deadline, so it keeps its source from the builders.
    if parents.is_empty() && tx.input.iter().all(is_from_wallet) {
        let params = (&broadcast.tx, broadcast.max_feerate());
        let outcome = backend.node.call::<Txid>("sendrawtransaction", params).await;
        return Ok(outcome.map(drop).or_else(unless_confirmed));
    }
    let (txids, parents): (Vec<_>, Vec<_>) = parents.into_iter().unzip();
    let outcome = submit(backend, broadcast, parents, !txids.is_empty()).await;
    for parent in txids {
        record(backend, parent, Some(tx.compute_txid()), &outcome)?;
    }
    Ok(outcome.or_else(|refused| if refused.is_sent { Ok(()) } else { Err(refused) }))
}

/// Sends the transaction by courier, behind the parents in `package`. What `is_close` waits for no commit, since
/// `lightningd` sends it again anyway, and makes no child meanwhile.
async fn submit(
    backend: &Backend,
    broadcast: &Broadcast,
    mut package: Vec<String>,
    is_close: bool,
) -> Result<(), Refused> {
    package.push(broadcast.tx.clone());
    let mut trouble = Trouble::default();
    loop {
        let params = (&package, broadcast.max_feerate());
        let is_enough = |error: &RpcError| is_close && Refused::uncommitted(error).is_some();
        let result =
            match backend.node.call_until::<Value>("submitpackage", params, is_enough).await {
                Ok(result) => result,
                Err(error) => {
                    return Refused::uncommitted(&error)
                        .map_or_else(|| unless_confirmed(error), Err);
                }
            };
        let Some(refusal) = result.get("refusal") else { return Ok(()) };
        let refused = Refused::of(refusal);
        if !lacks_room(refusal) {
            return Err(refused);
        }
        trouble.pause(format!("a broadcast waits for ferro: {}", refused.words)).await;
    }
}

/// Keeps and logs what really became of a commitment.
fn record(
    backend: &Backend,
    commitment: Txid,
    child: Option<Txid>,
    outcome: &Result<(), Refused>,
) -> anyhow::Result<()> {
    let refusal = outcome.as_ref().err().map(|refused| refused.words.clone());
    backend.store.write(|tables| {
        let Some(close) = tables.get(CLOSES, commitment)? else { return Ok(()) };
        // Once it has a child, how it fares alone says nothing.
        if child.is_none() && close.child.is_some() {
            return Ok(());
        }
        let with = child.map_or("by itself".to_owned(), |child| format!("with child {child}"));
        match &refusal {
            Some(words) if outcome.as_ref().is_err_and(|refused| refused.is_sent) => {
                tracing::warn!("commitment {commitment} is being sent {with}: {words}")
            }
            Some(words) => tracing::warn!("commitment {commitment} was refused {with}: {words}"),
            None => tracing::info!("commitment {commitment} is saved {with}"),
        }
        tables.put(CLOSES, commitment, &Close { child, refusal, ..close })
    })
}

/// BOLT 3 marks a commitment in the top bytes of its lock time and its sequence.
fn is_commitment(tx: &Transaction) -> bool {
    matches!(&tx.input[..], [funding] if funding.sequence.0 >> 24 == 0x80)
        && tx.lock_time.to_consensus_u32() >> 24 == 0x20
}

/// Whether it is spent by a plain key. Whatever belongs to a channel is spent by a script.
fn is_from_wallet(input: &TxIn) -> bool {
    let lengths = Vec::from_iter(input.witness.iter().map(<[u8]>::len));
    matches!(lengths[..], [64 | 65] | [_, 33])
}

fn unless_confirmed(error: RpcError) -> Result<(), Refused> {
    match Code::from_repr(error.code) {
        Some(Code::AlreadyConfirmed) => Ok(()),
        _ => Err(Refused::because(error.message)),
    }
}

impl Broadcast {
    fn max_feerate(&self) -> Option<u32> {
        self.allowhighfees.then_some(0)
    }
}

impl Refused {
    fn because(words: String) -> Self {
        Self { words, needs_child: false, is_sent: false }
    }

    /// A rival changes nothing. After a failure `lightningd` pays only for its partner's unrevoked commitments, and
    /// nothing that it tells a plugin shows a rival to be one of those.
    fn of(refusal: &Value) -> Self {
        Self { words: words(refusal), needs_child: lacks_only_fee(refusal), is_sent: false }
    }

    /// What a group that cannot commit has done with a package, if that is known.
    fn uncommitted(error: &RpcError) -> Option<Self> {
        let data = error.data.as_ref()?;
        let is_parked = data["parked"].as_array().is_some_and(|members| !members.is_empty());
        if is_parked || data["committed"] == true {
            return Some(Self { is_sent: true, ..Self::because(error.message.clone()) });
        }
        data.get("refusal").map(Self::of)
    }
}
