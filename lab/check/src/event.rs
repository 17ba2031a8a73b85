//! The lines of a history file: a [`Setup`], then one [`Event`] to a line, as JSON.
//!
//! Nodes are named by their place in the network's list. Times are microseconds from the setup's
//! `unix_us`. Members that the judge has no use for are ignored.

use bitcoin::{BlockHash, Txid};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The first line. A file that only notes faults needs nothing but `unix_us`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Setup {
    /// The wall-clock time from which the file's times count.
    pub unix_us: u64,
    /// How many nodes, from the first on, are builders.
    pub builders: Option<usize>,
    /// The height of the tip at the start.
    pub height: Option<u32>,
    /// The network's settings.
    pub terrain: Option<Terrain>,
}

/// The settings that the judge needs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terrain {
    /// The size of the largest block.
    pub block_vbytes: u64,
}

/// One thing that a client did or saw.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum Event {
    /// A submission left for a node.
    Sent { at_us: u64, submission: Submission },
    /// A node's result or error for submission `id` of this file, or none if it was silent.
    Answered { at_us: u64, id: u64, node: usize, reply: Option<Value> },
    /// An eligible submission was held by 95% of the running builders at once.
    Arrived { at_us: u64, id: u64 },
    /// A node showed a new tip.
    Tip(Sighting),
    /// A builder made a block because it was asked to.
    Mined(Sighting),
    /// A block, whether or not it stayed in the chain.
    Block(Block),
    /// A node stopped answering, or answers again.
    Liveness { at_us: u64, node: usize, running: bool },
    /// The first tip that a node showed after a restart. Its port was still closed at `absent_us`.
    Returned {
        #[serde(flatten)]
        sighting: Sighting,
        absent_us: u64,
    },
    /// A node's pool was seen at its cap, or with a raised floor.
    PoolFull { at_us: u64, node: usize },
    /// A whole pool. Without a `tip`, it belongs to one of the last two that the node showed.
    Pool { node: usize, tip: Option<BlockHash>, txids: Vec<Txid> },
    /// A block template: each transaction in order, with the fee that the node gave for it.
    Template { node: usize, previous: BlockHash, txs: Vec<(Txid, i64)> },
    /// What a node said of some saved packages, all at one `tip`. `None` is error -5.
    Statuses {
        asked_us: u64,
        #[serde(default)]
        took_us: u64,
        node: usize,
        tip: BlockHash,
        statuses: Vec<(Txid, Option<Status>)>,
    },
    /// A node acknowledged a ladder. Each rung is also recorded as a submission.
    Ladder(Ladder),
    /// `abandonpackage` was called.
    Abandoned(Abandonment),
    /// A parent was refused for its fee, in a `sendrawtransaction` that began at `refused_us`. The
    /// next one, of a child that pays for both, ended at `at_us`, and with this error if any.
    Paired { refused_us: u64, at_us: u64, node: usize, error: Option<i32> },
    /// A node's word on who holds a package, and theirs.
    Receipts(Receipts),
    /// A node's `/events` told of a package that this file sent, or said that it had missed some.
    /// If it named a block as `ahead_of`, that block had been made by then: a hash cannot be guessed.
    Heard {
        at_us: u64,
        node: usize,
        event: Notice,
        txids: Vec<Txid>,
        #[serde(skip_serializing_if = "Option::is_none")]
        ahead_of: Option<BlockHash>,
    },
    /// Whether a package was `allowed` for one sat less than its quote, and for the quote itself.
    Quote { node: usize, shortfall_sat: u64, allowed: [bool; 2] },
    /// After a replacement cycle, the most polls in a row that found its victim `waiting` at its own
    /// node, although `testmempoolaccept` allowed it there. They are a quarter of a second apart.
    Cycled { node: usize, txid: Txid, idle_polls: u32 },
    /// What `/health` said, between two calls that were both answered or both got -28.
    Health { node: usize, status: String, answering: bool },
    /// A node's totals over all the replacements that it has accepted, those from peers too.
    Replacements { node: usize, fee_gain_sat: u64, bytes: u64 },
    /// Something was done to the network.
    Fault(Fault),
    /// Whatever a node had written between these times was taken from it.
    DiskLost { node: usize, from_us: u64, until_us: u64 },
    /// A node has salvaged its saved packages. We had `harmed` these of its stored values, which are in hex.
    Salvaged { node: usize, at_us: u64, harmed: Vec<String> },
    /// A node's process ended unasked. `damaged` says that one of its files had been corrupted.
    Exited { at_us: u64, node: usize, damaged: bool, log: String },
    /// Traffic and faults ended, and blocks were made until no more would confirm. These are the
    /// last tips of the nodes that still exist; `None` stands for one that does not answer.
    Drained { at_us: u64, tips: Vec<(usize, Option<BlockHash>)> },
    /// What the benchmark's own measurement made of the traffic.
    Measured(Measured),
    /// What a node consumed, which no promise is about.
    Usage(Value),
}

/// The transactions of one call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// Its number within its file.
    pub id: u64,
    /// Raw transactions in hex, parents first. They include a parent that the node is to pair with
    /// the call, and for an import they are those of the record.
    pub txs: Vec<String>,
    /// Whether it beats every floor and conflict, and its arrival is watched for.
    pub eligible: bool,
    /// When it was due to be sent. Without this, it was sent on time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scheduled_us: Option<u64>,
    /// Within how many blocks it must confirm, counted from the highest that its file has so far.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline_blocks: Option<u32>,
}

/// The verdict of the benchmark's measurement, which knows nothing of faults.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measured {
    /// Eligible packages that were refused, or took over ten seconds.
    pub late: usize,
    /// Rescues that were unconfirmed at their deadline.
    pub deadlines_missed: usize,
    /// Each other kind of thing that it found wrong, with how often and an example.
    pub violations: Vec<String>,
}

/// An answer to `getbestblockhash`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    /// When it came.
    pub at_us: u64,
    /// How long before that it was asked for. The tip was the node's at some moment in between.
    #[serde(default)]
    pub took_us: u64,
    /// Who answered.
    pub node: usize,
    /// Its tip.
    pub hash: BlockHash,
}

/// A block, by its transactions' ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    /// Its hash.
    pub hash: BlockHash,
    /// Its parent.
    #[serde(alias = "previousblockhash")]
    pub previous: BlockHash,
    /// Its height.
    pub height: u32,
    /// Its transactions, from the coinbase on.
    #[serde(alias = "tx")]
    pub txids: Vec<Txid>,
    /// The latest that it was made by its header, if the builders' clock is the history's.
    #[serde(default)]
    pub dated_us: Option<u64>,
}

/// An answer to `getpackagestatus`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Where the package stands.
    pub state: State,
    /// Its members.
    pub txids: Vec<Txid>,
    /// How deep it is.
    pub confirmations: i64,
    /// The ancestor for want of which it is `unknown`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing: Option<Txid>,
}

/// The states of a saved package.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// What is unconfirmed of it is in the node's pool.
    Pooled,
    /// It is displaced, evicted, or not valid at present.
    Waiting,
    /// It is waiting or conflicted, and the node lacks the ancestor that would tell which.
    Unknown,
    /// All of it is in the chain.
    Confirmed,
    /// A conflict of it, or of an ancestor, is in the chain.
    Conflicted,
}

impl State {
    /// Whether the chain has yet to decide.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Pooled | Self::Waiting | Self::Unknown)
    }
}

/// Alternative children of one parent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ladder {
    /// Who saved it.
    pub node: usize,
    /// The txid by which its status is asked for.
    pub parent: Txid,
    /// Cheapest first.
    pub rungs: Vec<Txid>,
    /// The height of its node's tip just before.
    #[serde(default)]
    pub height: u32,
    /// The height to be confirmed by.
    pub deadline: u32,
}

/// A call of `abandonpackage`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Abandonment {
    /// When it began.
    pub sent_us: u64,
    /// When it ended.
    pub at_us: u64,
    /// Who was called.
    pub node: usize,
    /// The txid that named the package.
    pub txid: Txid,
    /// Whether it ended a record. `None` if there was no reply, or one that left that in doubt.
    pub ended: Option<bool>,
}

/// A `pooled` status of a package that pays well and has no conflict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipts {
    /// When the package was submitted.
    pub sent_us: u64,
    /// When that call ended.
    pub saved_us: u64,
    /// When its status was asked for.
    pub asked_us: u64,
    /// When the builders and the node had been asked for the package itself, which came after.
    pub at_us: u64,
    /// Who saved it.
    pub node: usize,
    /// Its child.
    pub txid: Txid,
    /// How many builders the node knows of.
    pub total: usize,
    /// How many it says hold the package.
    pub holding: usize,
    /// Those that had it neither in the pool nor in the chain.
    pub lacking: Vec<usize>,
}

/// The kinds of event in `docs/rpc.md`. Those that leave a package's state alone are `Other`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the reference describes each")]
pub enum Notice {
    Saved,
    Displaced,
    Waiting,
    Unknown,
    Restored,
    Confirmed,
    Conflicted,
    Revived,
    Climbed,
    Ended,
    Missed,
    #[serde(other)]
    Other,
}

/// A fault, and when it was in force.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// What was done.
    pub kind: String,
    /// To whom. Empty if it was done to the links.
    pub nodes: Vec<usize>,
    /// If it split the network, in one direction or both, the nodes on one side.
    #[serde(default)]
    pub side: Vec<usize>,
    /// When it began.
    pub from_us: u64,
    /// When it was undone.
    pub until_us: u64,
}

impl Fault {
    /// The kind that makes a node's writes fail.
    pub const FULL_DISK: &str = "full-disk";
}
