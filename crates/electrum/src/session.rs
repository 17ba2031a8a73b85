//! One client's state, and its ways to the index and the node.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bitcoin::OutPoint;
use bitcoin::hashes::Hash;
use ferro_rpc::client::CallError;
use ferro_rpc::error::{Code, RpcError};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::time::Instant;

use crate::audience::Audience;
use crate::clients::{Charge, Client};
use crate::fate::Finding;
use crate::freshness::Tip;
use crate::index::{Index, ReadError, ScriptHash, ScriptKey, Status, UNLIMITED};
use crate::lanes::Lane;
use crate::old_blocks::Shown;
use crate::parents::RefusedParents;
use crate::server::Server;
use crate::subscriptions::Inbox;

/// A read of more transactions or headers than this is a long one. These take under a millisecond.
pub const SHORT_READ_ITEMS: usize = 128;
/// About what a subscription takes, in the session and in the server's table.
pub const SUBSCRIPTION_BYTES: usize = 512;

/// What all parts of a connection share.
pub struct Caller {
    pub server: Arc<Server>,
    pub audience: Arc<Audience>,
    pub client: Arc<Client>,
    pub _charge: Charge,
    /// When the node last took a broadcast of its own, which its reads must show.
    pub last_broadcast: Mutex<Option<Instant>>,
    pub parents: Mutex<RefusedParents>,
    pub shown: Mutex<Shown>,
}

/// What only its requests and notifications, which take turns, can change.
pub struct Session<'a> {
    pub caller: &'a Caller,
    /// The minor version of the protocol, once it has been agreed.
    pub version: Option<u32>,
    /// Whether to close the connection after the reply.
    pub is_ending: bool,
    /// The last tip that it was told of, if it follows the tip.
    pub tip: Option<Tip>,
    /// Whether that tip is in the reply that is being put together.
    pub is_tip_in_reply: bool,
    pub scripts: HashMap<ScriptKey, Followed>,
    pub outputs: BTreeMap<(ScriptKey, OutPoint), FollowedOutput>,
    pub scripts_of_outputs: HashMap<OutPoint, ScriptKey>,
    pub inbox: Arc<Inbox>,
}

/// A subscription to a script.
pub struct Followed {
    pub script: ScriptHash,
    /// Whether the client has used version 1.7's method, whose notifications have its name.
    pub is_by_whole_script: bool,
    pub status: Status,
    pub _charge: Charge,
}

/// A subscription to an output.
pub struct FollowedOutput {
    pub told: Finding,
    pub _charge: Charge,
}

impl<'a> Session<'a> {
    pub fn new(caller: &'a Caller) -> Self {
        let (scripts, inbox) = (HashMap::new(), Inbox::new(caller.client.id));
        Self {
            caller,
            version: None,
            is_ending: false,
            tip: None,
            is_tip_in_reply: false,
            scripts,
            outputs: BTreeMap::new(),
            scripts_of_outputs: HashMap::new(),
            inbox,
        }
    }

    /// Fails if it may follow nothing more.
    pub fn require_room(&self) -> Result<(), RpcError> {
        let limit = self.caller.server.limits.subscriptions;
        let full =
            || Code::Misc.because(format!("A connection may follow at most {limit} scripts"));
        (self.scripts.len() + self.outputs.len() < limit).then_some(()).ok_or_else(full)
    }

    /// The followed outputs that pay `script`.
    pub fn outputs_of(&self, script: ScriptKey) -> impl Iterator<Item = OutPoint> {
        let later = self.outputs.range((script, OutPoint::new(Hash::all_zeros(), 0))..);
        later.map_while(move |((paid, outpoint), _)| (*paid == script).then_some(*outpoint))
    }

    /// Stops the news of `script`, unless it or one of its outputs is followed.
    pub fn release(&self, script: ScriptKey) {
        if !self.scripts.contains_key(&script) && self.outputs_of(script).next().is_none() {
            self.caller.server.subscriptions.remove(script, &self.inbox);
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        let subscriptions = &self.caller.server.subscriptions;
        let scripts = self.scripts.keys().chain(self.scripts_of_outputs.values());
        scripts.for_each(|script| subscriptions.remove(*script, &self.inbox));
        subscriptions.remove_tip(&self.inbox);
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.client.leave();
    }
}

impl Caller {
    /// The tip, once the index is fit to answer.
    pub async fn fresh_tip(&self) -> Result<Tip, RpcError> {
        let seen = *self.last_broadcast.lock();
        self.server.freshness.require(seen).await
    }

    /// Reads a fresh index. `read` is told how many items it may take: at first a few, and if that is
    /// too few, `limit`, in the lane of long reads.
    pub async fn read<T: Send + 'static>(
        &self,
        limit: usize,
        read: impl Fn(&Index, usize) -> Result<T, ReadError> + Clone + Send + 'static,
    ) -> Result<T, RpcError> {
        self.fresh_tip().await?;
        self.read_in(Lane::ShortRead, limit, read).await
    }

    /// The same for any view, with the first try in `lane`.
    pub async fn read_in<T: Send + 'static>(
        &self,
        lane: Lane,
        limit: usize,
        read: impl Fn(&Index, usize) -> Result<T, ReadError> + Clone + Send + 'static,
    ) -> Result<T, RpcError> {
        let (first, short) = (read.clone(), SHORT_READ_ITEMS.min(limit));
        let mut outcome = self.in_lane(lane, move |index| first(index, short)).await;
        if matches!(outcome, Err(ReadError::TooLong)) && limit > short {
            outcome = self.in_lane(Lane::LongRead, move |index| read(index, limit)).await;
        }
        outcome.map_err(|error| self.explain(error))
    }

    /// Goes on with a long read, once others have had their turns.
    pub async fn read_on<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Index) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, RpcError> {
        self.in_lane(Lane::LongRead, read).await.map_err(|error| self.explain(error))
    }

    /// The most transactions that the operator allows a history.
    pub fn history_limit(&self) -> usize {
        self.server.limits.history.unwrap_or(UNLIMITED)
    }

    /// Runs `work` when its turn comes, without holding up other sockets.
    pub async fn in_lane<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl FnOnce(&Index) -> T + Send + 'static,
    ) -> T {
        let (turn, server) = (self.client.enter(lane).await, self.server.clone());
        if matches!(lane, Lane::ShortRead) {
            // The other sockets move to another thread, which spares this request two waits for a core.
            return tokio::task::block_in_place(|| work(&server.index));
        }
        // The work keeps the turn, or hanging up would be a way to start more.
        let work = tokio::task::spawn_blocking(move || (work(&server.index), turn).0);
        work.await.expect("reads do not panic")
    }

    pub fn explain(&self, error: ReadError) -> RpcError {
        match &error {
            // Electrum looks for these very words.
            ReadError::TooLong => Code::Misc
                .because(error.to_string())
                .with_data(&json!({"limit": self.server.limits.history})),
            ReadError::NoBlock(_) => Code::InvalidParameter.because(error.to_string()),
            ReadError::NotInBlock(_) => Code::NotFound.because(error.to_string()),
            ReadError::Store(failure) => {
                self.server.note_failure(failure);
                Code::Database.because(error.to_string())
            }
        }
    }

    /// Asks the node one thing.
    pub async fn fetch<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl Serialize,
    ) -> Result<T, RpcError> {
        let _turn = self.client.enter(Lane::ShortFetch).await;
        self.audience.node.call(method, params).await.map_err(node_error)
    }
}

/// The node's own error, or else why it gave none.
pub fn node_error(error: CallError) -> RpcError {
    let CallError::Rpc(error) = error else { return Code::NotReady.because(error.to_string()) };
    let passed_on = Code::from_repr(error.code).unwrap_or(Code::Misc).because(error.message);
    error.data.iter().fold(passed_on, RpcError::with_data)
}
