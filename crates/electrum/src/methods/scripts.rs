//! A script's history, and subscriptions to it.

use std::sync::atomic::Ordering::Relaxed;

use bitcoin::ScriptBuf;
use ferro_rpc::error::RpcError;

use super::call::{Call, Outcome, json};
use crate::index::{History, Index, ReadError, ScriptHash, ScriptKey};
use crate::lanes::Lane;
use crate::output::{Page, Part};
use crate::session::{Caller, Followed, SUBSCRIPTION_BYTES, Session};

/// The script that a call is about.
pub fn script_of(caller: &Caller, call: &Call) -> Result<(ScriptHash, ScriptKey), RpcError> {
    let script = match call.has_whole_script() {
        true => ScriptHash::of(call.required::<ScriptBuf>(0, "scriptpubkey")?.as_bytes()),
        false => call.required(0, "scripthash")?,
    };
    Ok((script, caller.server.index.store.salt.key(script)))
}

/// The whole history or its pooled part, as `open` gives it.
pub async fn history(
    caller: &Caller,
    call: &Call,
    open: fn(&Index, ScriptKey, usize) -> Result<History, ReadError>,
) -> Result<Part, RpcError> {
    let (_, key) = script_of(caller, call)?;
    let read = move |index: &Index, limit| Page::read(index, open(index, key, limit)?);
    Ok(caller.read(caller.history_limit(), read).await?.show(caller))
}

pub async fn subscribe(session: &mut Session<'_>, call: &Call) -> Outcome {
    let Caller { server, client, .. } = session.caller;
    let (script, key) = script_of(session.caller, call)?;
    session.caller.fresh_tip().await?;
    let is_new = !session.scripts.contains_key(&key);
    if is_new {
        session.require_room()?;
    }
    // It is listed before it is read, so that no change falls between the two.
    let _charge = client.charge(SUBSCRIPTION_BYTES);
    let is_by_whole_script = call.has_whole_script();
    let followed = Followed { script, is_by_whole_script, status: Default::default(), _charge };
    session.scripts.entry(key).or_insert(followed).is_by_whole_script = is_by_whole_script;
    server.subscriptions.add(key, &session.inbox);
    match session.status_in(Lane::ShortRead, key).await {
        Ok(status) => {
            client.is_subscriber.store(true, Relaxed);
            let digest = status.digest;
            session.scripts.entry(key).and_modify(|followed| followed.status = status);
            json(digest)
        }
        Err(error) => {
            if is_new {
                forget(session, key);
            }
            Err(error)
        }
    }
}

pub fn unsubscribe(session: &mut Session, call: &Call) -> Outcome {
    json(forget(session, script_of(session.caller, call)?.1))
}

fn forget(session: &mut Session, key: ScriptKey) -> bool {
    let was_followed = session.scripts.remove(&key).is_some();
    session.release(key);
    was_followed
}
