//! What differs in a request if the node is a member of a group.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ferro_node::{Call, Reply, Routing};
use ferro_rpc::route::{Route, Setback};

use super::Backend;
use super::error::{Code, RpcError};

/// The reads of saved records, which are sure only after a read index.
const RECORD_READS: [&str; 2] = ["getpackagestatus", "listpackages"];
/// What else a router asks a leader without needing its pool.
const POOLLESS_READS: [&str; 2] = ["getblockchaininfo", "exportancestor"];
/// With these, a gateway for nodes that are no group would copy one member's stale records to another.
const NOT_FOR_MEMBERS: [&str; 4] =
    ["getpackagedigests", "setrefilled", "notecomplete", "sharemarks"];

/// One request to a member. Clones share it.
#[derive(Clone)]
pub(super) struct MemberRequest(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Absent if a wallet calls directly.
    route: Option<Route>,
    reads_records: AtomicBool,
    may_read_pool: AtomicBool,
    /// Whether the member has all that was committed before the request came.
    is_confirmed: AtomicBool,
}

impl MemberRequest {
    pub fn new(route: Option<Route>) -> Self {
        Self(Arc::new(Shared { route, ..Shared::default() }))
    }

    pub fn is_routed(&self) -> bool {
        self.0.route.is_some()
    }

    /// Notes that the request has a call of `method`.
    pub fn admit(&self, method: &str) -> Result<(), RpcError> {
        if NOT_FOR_MEMBERS.contains(&method) {
            return Err(Code::Misc.because(format!("A group's members have no use for `{method}`")));
        }
        let reads_records = RECORD_READS.contains(&method);
        self.0.reads_records.fetch_or(reads_records, Relaxed);
        self.0.may_read_pool.fetch_or(!reads_records && !POOLLESS_READS.contains(&method), Relaxed);
        Ok(())
    }

    /// Gives a submission or an abandonment the route of its request.
    pub fn routed(&self, call: Call) -> Call {
        match self.0.route {
            Some(Route { after, is_parked }) => {
                Call::Routed(Routing { after, is_parked }, Box::new(call))
            }
            None => call,
        }
    }

    /// Gets one read index for all the calls, if any needs it. A router's reads are not run without.
    pub async fn confirm(&self, backend: &Backend, has_changes: bool) -> Result<(), RpcError> {
        let is_required = !has_changes && self.0.route.is_some_and(|route| !route.is_parked);
        if !is_required && !self.0.reads_records.load(Relaxed) {
            return Ok(());
        }
        let reads_pool = is_required && self.0.may_read_pool.load(Relaxed);
        let barrier = if reads_pool { Call::PoolBarrier } else { Call::ReadBarrier };
        let is_confirmed = matches!(backend.node.call(barrier).await?, Reply::Done);
        self.0.is_confirmed.store(is_confirmed, Relaxed);
        if is_required && !is_confirmed { Err(error_of(Setback::NotLeader)) } else { Ok(()) }
    }

    /// Whether the records that the request reads may lack a committed change.
    pub fn may_be_stale(&self) -> bool {
        !self.0.is_confirmed.load(Relaxed)
    }
}

/// The reply, unless it is one that only a member gives.
pub(super) fn if_judged(reply: Reply) -> Result<Reply, RpcError> {
    Err(error_of(match reply {
        Reply::NotLeader => Setback::NotLeader,
        Reply::Void { committed, has_ended } => Setback::Void { after: committed, has_ended },
        Reply::Parked => Setback::Parked,
        Reply::Undecided => Setback::Undecided { committed: false },
        Reply::Behind(ids) => Setback::Behind {
            committed: true,
            behind: ids.iter().map(ToString::to_string).collect(),
        },
        reply => return Ok(reply),
    }))
}

pub(super) fn error_of(setback: Setback) -> RpcError {
    let (code, message) = match setback {
        Setback::NotLeader => (
            Code::NotReady,
            "This member does not lead its group, and has saved nothing: call a gateway, or the leader",
        ),
        Setback::Void { .. } => {
            (Code::NotReady, "The log has a change that the call has not seen, so it saved nothing")
        }
        Setback::Halted => (Code::NotReady, "Not run: an earlier call of its batch has no verdict"),
        Setback::Parked => {
            (Code::Database, "The call is not committed, but is being sent to the builders")
        }
        Setback::Undecided { .. } => {
            (Code::Database, "The call is not known to be committed, and may yet take effect")
        }
        Setback::Behind { .. } => {
            (Code::Database, "The call has taken effect, but not yet at every member")
        }
    };
    code.because(message).with_data(&setback)
}
