//! What a node tells of itself. Gateways and commands read the same types.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ferro_chain::{BlockHash, Txid};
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
    /// Why it might not save a wallet's next call, or might have lost an earlier one.
    pub unreliable: Option<String>,
    /// Whether the caller's role may save nothing. An earlier release does not say.
    #[serde(default)]
    pub read_only: bool,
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
#[allow(missing_docs, reason = "`help getgroupinfo` explains them")]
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
#[allow(missing_docs, reason = "`help getgroupinfo` explains them")]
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
    /// Whether it is linked, and yet is catching up, cannot write, or has stopped applying the log.
    #[serde(default)]
    pub lagging: bool,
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

/// The result of `getstatus`, from a node, a gateway or an Electrum server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// As at `/health`, but `degraded` also while a member is down or a renewal has been refused.
    pub status: String,
    /// The release and commit of whoever answers. An earlier release does not say.
    pub version: Option<String>,
    /// What an operator must see to.
    pub warnings: Vec<String>,
    /// When the server's certificate expires, in seconds since 1970, if it has one.
    pub certificate_expiry: Option<i64>,
    /// The node's own. A gateway gives those of its leader, or else of the best member that answers.
    pub node: Option<Figures>,
    /// The group, or a gateway's nodes. A lone node has none.
    pub members: Vec<MemberStatus>,
    /// Only from an Electrum server.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub electrum: Option<Electrum>,
}

/// Where an Electrum server stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Electrum {
    /// Its index's tip, once it has one.
    pub height: Option<u32>,
    /// How many wallets are connected.
    pub connections: usize,
    /// How many scripts they follow.
    pub subscriptions: usize,
}

/// Where one node stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figures {
    /// Its key.
    pub id: String,
    /// Its release and commit.
    pub version: Option<String>,
    /// While it is not ready, or fetches old blocks: what it waits for, how far it has come, and the time left.
    pub catching_up: Option<String>,
    /// Its tip.
    pub tip: Tip,
    /// Absent before the first block.
    pub tip_age_s: Option<u64>,
    /// How many the network has.
    pub builders: usize,
    /// How many of them were heard in the last 14 s.
    pub builders_heard: usize,
    /// How many records are in each state.
    pub records: BTreeMap<String, u64>,
    /// How many outpoints are watched.
    pub watched: usize,
    /// The lowest deadline of an unconfirmed ladder.
    pub nearest_deadline_height: Option<u32>,
    /// What would not make the next block. An earlier release does not say.
    #[serde(default)]
    pub risks: Risks,
    /// Absent if the system does not tell.
    pub disk: Option<Disk>,
}

/// How much of what a node has saved is at risk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Risks {
    /// The open records that would not make the next block, or have missed their deadlines.
    pub at_risk: usize,
    /// Those that have missed them.
    pub missed: usize,
    /// The armed records that cannot pay the going price.
    pub armed_under_price: u64,
    /// The armed closes that are held back.
    #[serde(default)]
    pub held: u64,
    /// The open one with the nearest deadline.
    pub worst: Option<Worst>,
}

/// The first record that `listatrisk` gives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Worst {
    /// Its last transaction.
    pub txid: Txid,
    /// The wallet's name for it.
    pub label: Option<String>,
    /// The height to be confirmed by.
    pub deadline_height: Option<u32>,
}

impl Risks {
    /// What an operator must see to. Wallets can rely on the node in spite of it.
    pub fn warning(&self) -> Option<String> {
        let missed = (self.missed > 0).then(|| {
            let count = match self.missed {
                1 => "a saved package has missed its deadline".into(),
                count => format!("{count} saved packages have missed their deadlines"),
            };
            format!("{count}: pay more, or abandon what `listatrisk` lists first")
        });
        missed.into_iter().chain(self.held_warning()).reduce(|one, next| format!("{one}\n{next}"))
    }

    /// The part of that which is about closes.
    pub fn held_warning(&self) -> Option<String> {
        let count = match self.held {
            0 => return None,
            1 => "an armed close is".into(),
            count => format!("{count} armed closes are"),
        };
        Some(format!(
            "{count} held back: have the wallets arm their latest states again. If none that `listatrisk` \
             lists can have been revoked, call `markcomplete` with `release=true`"
        ))
    }
}

/// The disk of a node's data directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Disk {
    /// What the chain and the records take.
    pub used_bytes: u64,
    /// What the node may still write.
    pub free_bytes: u64,
    /// What blocks like the latest add.
    pub growth_bytes_per_day: u64,
    /// Until it is full at that pace. Absent if nothing is added.
    pub days_left: Option<u64>,
}

/// One member, as the node or the gateway that answers sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Its key, unless it has never answered the gateway.
    pub id: Option<String>,
    /// As in the file of whoever answers.
    pub address: String,
    /// What it is doing.
    pub state: MemberState,
    /// By how many changes it trails the furthest member, if that is known.
    pub behind: Option<u64>,
    /// Its own figures, which only a gateway asks for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub node: Option<Figures>,
}

/// What a member is doing, as far as another can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum MemberState {
    /// It judges the group's changes.
    Leader,
    /// It answers, and does not lead.
    Follower,
    /// It has yet to catch up with the chain or the log.
    CatchingUp,
    /// It does not answer.
    Down,
}
