//! What differs in a request if the node is a member of a group.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ferro_node::{Call, Node, Reply, SavedReply};
use ferro_rpc::route::{Route, Setback};

use super::Backend;
use super::error::{Code, RpcError};

/// The reads of saved records, which are sure only after a read index.
const RECORD_READS: [&str; 7] = [
    "getpackagestatus",
    "listaccounts",
    "listarmed",
    "listatrisk",
    "listpackages",
    "listspends",
    "markcomplete",
];
/// What else a router asks a leader without needing its pool.
const POOLLESS_READS: [&str; 2] = ["getblockchaininfo", "exportancestor"];

/// One request to a member. Clones share it.
#[derive(Clone, Default)]
pub(super) struct MemberRequest(Arc<Shared>);

#[derive(Default)]
struct Shared {
    reads_records: AtomicBool,
    may_read_pool: AtomicBool,
    /// The last call of a restore is a change too, and a group that has lost records is waiting for it.
    imports: AtomicBool,
    /// Whether the member has all that was committed before the request came.
    is_confirmed: AtomicBool,
}

impl MemberRequest {
    /// Notes that the request has a call of `method`.
    pub fn note(&self, method: &str) {
        let reads_records = RECORD_READS.contains(&method);
        self.0.imports.fetch_or(method == "importpackage", Relaxed);
        self.0.reads_records.fetch_or(reads_records, Relaxed);
        self.0.may_read_pool.fetch_or(!reads_records && !POOLLESS_READS.contains(&method), Relaxed);
    }

    /// Gets one read index for all the calls, if any needs it. A router's reads are not run without.
    pub async fn confirm(
        &self,
        backend: &Backend,
        route: Option<Route>,
        has_changes: bool,
    ) -> Result<(), RpcError> {
        let has_changes = has_changes || self.0.imports.load(Relaxed);
        let is_required = !has_changes && route.is_some_and(|route| !route.is_parked);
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

/// Fails if a listing could lack something that a client was told is saved.
pub(super) fn require_all_records(
    node: &Node,
    member: Option<&MemberRequest>,
) -> Result<(), RpcError> {
    require_all_commits(node, member)?;
    node.incomplete().map_or(Ok(()), |mark| Err(Code::NotReady.because(mark.to_string())))
}

/// Fails if that is for a reason of the node's group.
pub(super) fn require_all_commits(
    node: &Node,
    member: Option<&MemberRequest>,
) -> Result<(), RpcError> {
    if member.is_some_and(MemberRequest::may_be_stale) {
        return Err(Code::NotReady.because("Without a leader, this member may lack some changes"));
    }
    node.left_out().map_or(Ok(()), |member| Err(Code::NotReady.because(member.to_string())))
}

/// The reply, unless it is a setback.
pub(super) fn if_judged(reply: Reply) -> Result<Reply, RpcError> {
    Err(error_of(match reply {
        Reply::Saved(SavedReply::NotLeader) => Setback::NotLeader,
        Reply::Saved(SavedReply::Void { committed, has_ended }) => {
            Setback::Void { after: committed, has_ended }
        }
        Reply::Saved(SavedReply::Parked) => Setback::Parked,
        Reply::Saved(SavedReply::Undecided) => Setback::Undecided { committed: false },
        Reply::Saved(SavedReply::Behind(ids)) => Setback::Behind {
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
