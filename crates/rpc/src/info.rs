//! What a node tells of itself. Gateways and commands read the same types.

use std::net::SocketAddr;

use ferro_chain::BlockHash;
use serde::{Deserialize, Serialize};

/// An even number survives no more failures than the odd one below it.
pub const GROUP_SIZES: [usize; 2] = [3, 5];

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
    #[serde(with = "faster_hex::nopfx_ignorecase::array")]
    pub chainwork: [u8; 32],
}

/// Where a member stands in its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/rpc.md explains them")]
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

/// A member's part in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "docs/rpc.md explains them")]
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
