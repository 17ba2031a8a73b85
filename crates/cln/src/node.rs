//! Calls to the ferro node or gateway, which outlast its absence.
//!
//! `lightningd` dies of an error from its backend, and takes a failed broadcast for one that was never sent. So a call
//! waits for a real answer, however long that takes.

use std::time::Duration;

use anyhow::bail;
use bitcoin::OutPoint;
use ferro_rpc::client::{CallError, Client, RpcError};
use ferro_rpc::error::Code;
use ferro_rpc::text::NO_ROOM;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

/// The wait before another try.
const PAUSE: Duration = Duration::from_millis(500);
/// Enough for a full block on a slow link.
const TIMEOUT: Duration = Duration::from_secs(120);
/// For a caller who would rather hear that the node is silent.
const BRIEF_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the log repeats that something is stuck.
const REMINDER: Duration = Duration::from_secs(60);

pub struct Node {
    /// For a caller who tries again by itself.
    pub client: Client,
}

impl Node {
    /// Fails if the node turns the settings away. One that is down is waited for later.
    pub async fn new(client: Client) -> anyhow::Result<Self> {
        let node = Self { client: client.with_timeout(TIMEOUT) };
        match node.briefly().call::<Value>("listarmed", [outpoint(OutPoint::null())]).await {
            Err(CallError::Rpc(error)) if !may_pass(&error) => {
                bail!("the plugin needs a wallet's password: {error}")
            }
            Err(error @ (CallError::Tls(_) | CallError::Http(..))) if error.was_unsent() => {
                bail!("check ferro-url and the options beside it: {error}")
            }
            _ => Ok(node),
        }
    }

    pub fn briefly(&self) -> Client {
        self.client.clone().with_timeout(BRIEF_TIMEOUT)
    }

    /// The result, or an error that another try would not change.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl Serialize,
    ) -> Result<T, RpcError> {
        self.call_until(method, params, |_| false).await
    }

    /// The same, or an earlier error that `is_enough` to act on.
    pub async fn call_until<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl Serialize,
        is_enough: impl Fn(&RpcError) -> bool,
    ) -> Result<T, RpcError> {
        let mut trouble = Trouble::default();
        loop {
            match self.client.call(method, &params).await {
                Ok(result) => return Ok(result),
                Err(CallError::Rpc(error)) if !may_pass(&error) || is_enough(&error) => {
                    return Err(error);
                }
                Err(error) => trouble.pause(format!("{method} waits for ferro: {error}")).await,
            }
        }
    }
}

/// Whether the error tells of the node's state, and not of the call.
pub fn may_pass(error: &RpcError) -> bool {
    matches!(Code::from_repr(error.code), Some(Code::NotReady | Code::Database))
        || error.message == NO_ROOM
}

/// The same for a refusal.
pub fn lacks_room(refusal: &Value) -> bool {
    refusal["reason"] == "storage-failed"
}

/// A refusal, for people.
pub fn words(refusal: &Value) -> String {
    let [reason, detail] =
        ["reason", "detail"].map(|key| refusal[key].as_str().unwrap_or_default());
    let shortfall = refusal.get("shortfall_sat").map(|sat| format!(" ({sat} sat short)"));
    format!("{reason}, {detail}{}", shortfall.unwrap_or_default())
}

/// As the node writes one.
pub fn outpoint(OutPoint { txid, vout }: OutPoint) -> Value {
    json!({"txid": txid, "vout": vout})
}

/// A run of failed tries.
#[derive(Default)]
pub struct Trouble {
    logged: Option<Instant>,
}

impl Trouble {
    /// Waits for the next try, and logs `why` now and then.
    pub async fn pause(&mut self, why: String) {
        if self.logged.is_none_or(|logged| logged.elapsed() >= REMINDER) {
            tracing::warn!("{why}");
            self.logged = Some(Instant::now());
        }
        sleep(PAUSE).await;
    }
}
