//! Everything that a run sends and sees. A history file is these, one JSON object to a line.

use ferro_chain::{BlockHash, Txid};
use ferro_workload::{Profile, Submission, Terrain};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

/// One observation. Nodes are named by their place in the network's list, and times run from the
/// start of the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A submission left for its node.
    Sent {
        /// When. How far this is behind its schedule is the generator's lag.
        at_us: u64,
        /// What.
        submission: Submission,
    },
    /// A node answered a submission, or failed to. A wallet whose node dies tries another, so
    /// there can be several of these for one submission.
    Answered {
        /// When.
        at_us: u64,
        /// The submission.
        id: u64,
        /// The node that was asked.
        node: usize,
        /// What the answer came to.
        answer: Answer,
        /// The call's result or error, as it was received.
        reply: Option<Box<RawValue>>,
    },
    /// An eligible submission was held by 95% of the running builders at once.
    Arrived {
        /// When.
        at_us: u64,
        /// The submission.
        id: u64,
    },
    /// A node showed a new tip.
    Tip {
        /// When.
        at_us: u64,
        /// How long before that it was asked.
        #[serde(default)]
        took_us: u64,
        /// The node.
        node: usize,
        /// Its best block.
        hash: BlockHash,
    },
    /// A block was read from a builder.
    Block(Block),
    /// A node stopped, or is answering again.
    Liveness {
        /// When that was noticed.
        at_us: u64,
        /// The node.
        node: usize,
        /// Whether it now runs.
        running: bool,
    },
    /// A node's pool was seen at its cap or with a raised floor.
    PoolFull {
        /// When.
        at_us: u64,
        /// The node.
        node: usize,
    },
    /// A builder's whole pool, read once the run had settled.
    Pool {
        /// The builder.
        node: usize,
        /// What it held.
        txids: Vec<Txid>,
    },
    /// What a node consumed. It counts only if the node ran throughout.
    Usage(Usage),
}

/// What a run was, which is the first line of its history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// The wall-clock time from which the run's times count.
    pub unix_us: u64,
    /// How many nodes there are.
    pub nodes: usize,
    /// How many of them, from the first on, are builders.
    pub builders: usize,
    /// The tip at the start.
    pub tip: BlockHash,
    /// Its height.
    pub height: u32,
    /// Whether nothing else uses or disturbs the network. If so, blocks may hold only this run's
    /// traffic, and no node may stop.
    pub alone: bool,
    /// The workload's seed.
    pub seed: u64,
    /// The workload's first genesis coin.
    pub first_coin: u32,
    /// The traffic.
    pub profile: Profile,
    /// The network's settings.
    pub terrain: Terrain,
}

/// What became of one call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// The node acknowledged exactly the transactions that it was sent.
    Accepted,
    /// The node refused them, for this reason.
    Refused(String),
    /// The node was dead, starting, silent or in doubt. It may have taken them all the same.
    None(String),
    /// The reply was neither an acknowledgement nor a refusal with a reason.
    Nonsense(String),
}

impl Answer {
    /// Whether a wallet would send the call again.
    pub fn is_inconclusive(&self) -> bool {
        matches!(self, Self::None(_))
    }
}

/// A block, as far as it is checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    /// Its hash.
    pub hash: BlockHash,
    /// Its parent's hash.
    #[serde(alias = "previousblockhash")]
    pub previous: BlockHash,
    /// Its height.
    pub height: u32,
    /// Its transactions in order, from the coinbase on.
    #[serde(alias = "tx")]
    pub txids: Vec<Txid>,
}

/// One process's costs over a run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// The node.
    pub node: usize,
    /// User and kernel time of all its threads, if the process could be inspected.
    pub cpu_us: Option<u64>,
    /// The most memory that it has had resident, likewise.
    pub peak_memory_bytes: Option<u64>,
    /// What it read from its peers' sockets.
    pub received_bytes: u64,
}
