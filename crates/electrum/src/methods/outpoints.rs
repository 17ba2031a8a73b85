//! An output's status, and subscriptions to it. It is followed through its script.

use std::sync::atomic::Ordering::Relaxed;

use bitcoin::{OutPoint, ScriptBuf};
use ferro_chain::GENESIS_TXID;
use ferro_rpc::error::{Code, RpcError};

use super::call::{Call, Outcome, json};
use crate::fate::Fate;
use crate::index::ScriptKey;
use crate::lanes::Lane;
use crate::session::{Caller, FollowedOutput, SUBSCRIPTION_BYTES, Session};

pub async fn status(caller: &Caller, call: &Call) -> Outcome {
    let output = output_of(caller, call)?;
    caller.fresh_tip().await?;
    json(caller.find_fate(output, Fate::default(), Lane::ShortRead).await?.fate)
}

pub async fn subscribe(session: &mut Session<'_>, call: &Call) -> Outcome {
    let (caller, output @ (script, outpoint)) = (session.caller, output_of(session.caller, call)?);
    caller.fresh_tip().await?;
    if !session.scripts_of_outputs.contains_key(&outpoint) {
        session.require_room()?;
    }
    // It is listed before it is read, so that no change falls between the two.
    caller.server.subscriptions.add(script, &session.inbox);
    let told = caller.find_fate(output, Fate::default(), Lane::ShortRead).await;
    let told = told.inspect_err(|_| session.release(script))?;
    let _charge = caller.client.charge(SUBSCRIPTION_BYTES);
    session.outputs.insert(output, FollowedOutput { told, _charge });
    if let Some(old) =
        session.scripts_of_outputs.insert(outpoint, script).filter(|it| *it != script)
    {
        forget(session, (old, outpoint));
    }
    caller.client.is_subscriber.store(true, Relaxed);
    json(told.fate)
}

pub fn unsubscribe(session: &mut Session, call: &Call) -> Outcome {
    let outpoint = outpoint_of(call)?;
    let script = session.scripts_of_outputs.remove(&outpoint);
    json(script.inspect(|script| forget(session, (*script, outpoint))).is_some())
}

fn forget(session: &mut Session, output: (ScriptKey, OutPoint)) {
    session.outputs.remove(&output);
    session.release(output.0);
}

fn outpoint_of(call: &Call) -> Result<OutPoint, RpcError> {
    Ok(OutPoint::new(call.required(0, "tx_hash")?, call.required(1, "txout_idx")?))
}

fn output_of(caller: &Caller, call: &Call) -> Result<(ScriptKey, OutPoint), RpcError> {
    let (outpoint, script) = (outpoint_of(call)?, call.required::<ScriptBuf>(2, "spk_hint")?);
    if outpoint.txid == *GENESIS_TXID {
        return Err(Code::InvalidParameter.because("No transaction has funded a genesis coin"));
    }
    Ok((caller.server.index.store.salt.key_of(script.as_bytes()), outpoint))
}
