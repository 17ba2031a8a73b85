//! A script's history, and subscriptions to it.

use std::sync::atomic::Ordering::Relaxed;

use ferro_rpc::error::{Code, RpcError};

use super::call::{Call, Outcome, json};
use crate::index::{History, Index, ReadError, ScriptHash, ScriptKey};
use crate::lanes::Lane;
use crate::output::{Page, Part};
use crate::session::{Caller, Followed, Session};

/// About what a subscription takes, in the session and in the server's table.
const SUBSCRIPTION_BYTES: usize = 512;

/// The script that a call is about.
pub fn script_of(caller: &Caller, call: &Call) -> Result<(ScriptHash, ScriptKey), RpcError> {
    let script = call.required(0, "scripthash")?;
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
    let ((script, key), limit) = (script_of(session.caller, call)?, server.limits.subscriptions);
    session.caller.fresh_tip().await?;
    let is_new = !session.scripts.contains_key(&key);
    if is_new && session.scripts.len() >= limit {
        return Err(Code::Misc.because(format!("A connection may follow at most {limit} scripts")));
    }
    // It is listed before it is read, so that no change falls between the two.
    let _charge = client.charge(SUBSCRIPTION_BYTES);
    session.scripts.entry(key).or_insert(Followed { script, status: Default::default(), _charge });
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
    session.caller.server.subscriptions.remove(key, &session.inbox);
    session.scripts.remove(&key).is_some()
}
