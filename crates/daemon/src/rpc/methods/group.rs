//! Where a node stands in its group. A router reads the same types.

use std::net::SocketAddr;

use ferro_chain::BlockHash;
use ferro_node::{Call, GroupRole, GroupStatus, Node, Reply};
use serde::{Deserialize, Serialize};

use crate::rpc::NodeIdentity;
use crate::rpc::error::Code;
use crate::rpc::health::warnings;
use crate::rpc::json::block::chainwork;
use crate::rpc::method::{Access, Method};
use crate::rpc::plan::{Answer, Plan, unexpected};

pub(super) const METHODS: &[Method] = &[
    Method {
        name: "getgroupinfo",
        access: Access::Read,
        about: "Tells where this node stands in its group, also while it is not ready.",
        params: &[],
        result: "`{node_id, listen, run, committed, network, ready, readable, may_be_stale, \
                 tip: {hash, height, chainwork}, \
                 max_request_bytes, warnings, group: {id, role, term, leader, committed, applied, parked, \
                 fit, awaited, members: [{id, linked, applied}], trouble: {reason, advice}}}`. `group` is \
                 null on a lone node. `role` is `leader`, `follower`, `candidate`, `recovering` while \
                 the `awaited` members have yet to answer, or `catching-up`. `parked` counts the records \
                 that it offers and that are not in the log yet.",
        plan: |_| {
            Ok(Plan::task(|backend| async move {
                let (identity, limit) = (backend.identity, backend.requests.limit_bytes());
                Answer::of(
                    backend.node.read(move |node| NodeInfo::of(node, identity, limit)).await?,
                )
            }))
        },
    },
    Method {
        name: "resumegroup",
        access: Access::Operator,
        about: "For a member that was restarted while another is down for good: says that its disk is \
                not an old copy, so that the group commits again without the other. Error -1 if it is \
                not waiting for that, or if its disk is known to be empty or old.",
        params: &[],
        result: "null.",
        plan: |_| {
            Ok(Plan::call(Call::ResumeGroup, |reply| match reply {
                Reply::Resumed(Ok(())) => Answer::of(()),
                Reply::Resumed(Err(error)) => Err(Code::Misc.because(error.to_string())),
                other => Err(unexpected(&other)),
            }))
        },
    },
];

/// The result of `getgroupinfo`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeInfo {
    /// Its key.
    pub node_id: String,
    /// Where it takes peers.
    pub listen: SocketAddr,
    /// Different at every start.
    pub run: String,
    /// The highest index that it knows to be committed.
    pub committed: u64,
    /// The same for all nodes that take the same blocks to be valid.
    pub network: String,
    /// Whether it has caught up with the chain, and so judges and saves.
    pub ready: bool,
    /// Whether it gives reads of the chain and the pool.
    pub readable: bool,
    /// Whether no builder has lately confirmed its tip.
    pub may_be_stale: bool,
    /// Its tip.
    pub tip: Tip,
    /// The longest request that it reads.
    pub max_request_bytes: usize,
    /// What is wrong with the node itself, in words for people.
    pub warnings: Vec<String>,
    /// Absent on a lone node.
    pub group: Option<GroupInfo>,
}

/// A block that a node has as its tip. It can be read from `getblockchaininfo` too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// Its hash.
    #[serde(alias = "bestblockhash")]
    pub hash: BlockHash,
    /// Its height.
    #[serde(alias = "blocks")]
    pub height: u32,
    /// Greater is more.
    #[serde(with = "hex::serde")]
    pub chainwork: [u8; 32],
}

/// A [`GroupStatus`], as JSON has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`GroupStatus` explains them")]
pub struct GroupInfo {
    pub id: Option<String>,
    pub role: MemberRole,
    pub term: u64,
    pub leader: Option<String>,
    pub committed: u64,
    pub applied: u64,
    pub parked: u64,
    pub fit: bool,
    pub awaited: Vec<String>,
    pub members: Vec<MemberInfo>,
    pub trouble: Option<Trouble>,
}

/// A [`GroupRole`], as JSON has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "`GroupRole` explains them")]
pub enum MemberRole {
    Recovering,
    CatchingUp,
    Follower,
    Candidate,
    Leader,
}

/// One member, as the one that answers sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberInfo {
    /// Its key.
    pub id: String,
    /// Whether it has spoken lately.
    pub linked: bool,
    /// What it last had applied on disk, if it has said.
    pub applied: Option<u64>,
}

/// What keeps a member or its group from committing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trouble {
    /// A name that does not change.
    pub reason: String,
    /// What the operator should do.
    pub advice: String,
}

impl NodeInfo {
    fn of(node: &Node, identity: NodeIdentity, max_request_bytes: usize) -> Self {
        let tip = &node.chain().tree()[node.chain().tip_id()];
        Self {
            node_id: identity.id.to_string(),
            listen: identity.listen,
            run: format!("{:016x}", identity.run),
            committed: node.committed(),
            network: format!("{:016x}", identity.network),
            ready: node.is_ready(),
            readable: node.why_no_reads().is_none(),
            may_be_stale: node.freshness().is_stale,
            tip: Tip {
                hash: tip.hash(),
                height: tip.height(),
                chainwork: chainwork(tip.chainwork()).0,
            },
            max_request_bytes,
            warnings: warnings(node).into_iter().map(String::from).collect(),
            group: node.group().map(|group| GroupInfo::of(group, node.saved_stats().parked)),
        }
    }
}

impl GroupInfo {
    fn of(status: GroupStatus, parked: u64) -> Self {
        let members = status.members.iter().map(|member| MemberInfo {
            id: member.id.to_string(),
            linked: member.is_linked,
            applied: member.applied,
        });
        Self {
            id: status.id.map(hex::encode),
            role: match status.role {
                GroupRole::Recovering => MemberRole::Recovering,
                GroupRole::CatchingUp => MemberRole::CatchingUp,
                GroupRole::Follower => MemberRole::Follower,
                GroupRole::Candidate => MemberRole::Candidate,
                GroupRole::Leader => MemberRole::Leader,
            },
            term: status.term,
            leader: status.leader.map(|id| id.to_string()),
            committed: status.committed,
            applied: status.applied,
            parked,
            fit: status.is_fit,
            awaited: status.awaited.iter().map(ToString::to_string).collect(),
            members: members.collect(),
            trouble: (status.trouble).map(|trouble| Trouble {
                reason: trouble.word().into(),
                advice: trouble.to_string(),
            }),
        }
    }
}
