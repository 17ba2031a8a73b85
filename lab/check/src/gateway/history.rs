//! What wallets sent to gateways and got back. Times are microseconds since 1970, as stamps are.

use serde::{Deserialize, Serialize};

use super::shared::Exchange;

/// One line of the history.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "is", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Entry {
    /// A wallet's call.
    Call(Call),
    /// A request about a channel that wallets share.
    Exchange(Exchange),
    /// The wallets and the faults began, and went on until `until_us`.
    Began { at_us: u64, until_us: u64 },
    /// A node was found to have stopped unasked.
    Exited { node: usize, at_us: u64 },
    /// A gateway gave the height of the tip. Each gateway is asked one call at a time.
    Tip { gateway: usize, height: u32 },
    /// A gateway was killed, and is about to be started again.
    Restart { gateway: usize, at_us: u64 },
    /// A gateway's stream told an event of a channel, or told `missed`.
    Event { gateway: usize, at_us: u64, channel: Option<u32>, name: String },
    /// A fault began. If it `loses_disk`, the node came back with an old or empty one.
    Fault { node: usize, at_us: u64, until_us: u64, kind: String, loses_disk: bool },
    /// The nodes were waited for, until they held the same records and no more were copied.
    Rest { after: String, took_us: u64, is_reached: bool },
    /// What each node held of a channel, once all was healed and at rest.
    Final { channel: u32, looks: Vec<Look> },
    /// From this time on, blocks confirmed everything that was still open.
    Mined { at_us: u64 },
    /// A node was asked directly for its height.
    Height { node: usize, at_us: u64, height: Option<u32> },
    /// One batch gave a gateway's height, and then the block that confirms some payment, if any.
    Read { gateway: usize, sent_us: u64, answered_us: u64, height: u32, block: Option<String> },
    /// A block is not in any chain that is higher than `last_height`.
    Undone { block: String, last_height: u32 },
    /// A gateway acknowledged a payment, and then answered whether its output exists.
    Paid { gateway: usize, txid: String, is_seen: bool },
    /// A backup or a restore ended, at a node that had no fault.
    Transfer { node: usize, at_us: u64, command: String, error: Option<String> },
}

/// A call about one channel, which has one parent. Its wallet makes one call at a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// Which channel.
    pub channel: u32,
    /// Which gateway was called.
    pub gateway: usize,
    /// When the call was sent.
    pub sent_us: u64,
    /// When it was answered.
    pub answered_us: u64,
    /// What was asked.
    pub request: Request,
    /// What came back.
    pub outcome: Outcome,
    /// What each node said when it was asked directly, just after a change was answered.
    pub looks: Vec<Look>,
    /// When those looks were over.
    pub looked_us: u64,
    /// If clocks are wrong: the least by which the gateway's was ahead, or behind if negative.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_ahead_us: Option<i64>,
}

impl Call {
    /// The lowest stamp that it can have been given.
    pub fn least_stamp(&self) -> u64 {
        self.sent_us.saturating_add_signed(self.clock_ahead_us.unwrap_or(0))
    }
}

/// What a wallet can ask. A name is one of the channel's children, or else its parent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// `submitpackage` with one child, or `submitladder` with several.
    Submit(Vec<Child>),
    /// `abandonpackage`.
    Abandon(Option<Child>),
    /// `getpackagestatus`.
    Status(Option<Child>),
}

/// A transaction that spends one of the wallet's coins, and as a rule the parent's anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Child {
    /// Which of the wallet's coins.
    pub coin: u32,
    /// What it pays.
    pub fee_sat: u64,
    /// How it stands to the parent.
    #[serde(default)]
    pub shape: Shape,
}

/// How a child stands to its channel's parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// It is submitted with the parent.
    #[default]
    Paired,
    /// It is submitted alone, so the parent is only an ancestor of its record.
    Lone,
    /// It is submitted alone, and spends the parent's own coin in place of the anchor.
    Rival,
}

/// What a reply comes to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The change was acknowledged.
    Done,
    /// A refusal, with its reason.
    Refused(String),
    /// Error -20, with the number of disks that it counts.
    InDoubt(usize),
    /// Error -28.
    NotReady,
    /// The connection to the gateway failed.
    Silence,
    /// A status, with its stamp.
    Found(u64),
    /// A status that says that it may be stale, since too few nodes answered, or that is of the parent alone.
    Unsure,
    /// Error -5.
    NotFound,
    /// Anything else.
    Nonsense(String),
}

/// The records that a node lists for a channel, unless it did not answer.
pub type Look = Option<Vec<Held>>;

/// One record on one node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Held {
    /// Its child, or its rungs.
    pub children: Vec<Child>,
    /// Its stamp.
    pub stamp: u64,
    /// As `listpackages` has it.
    pub state: String,
}
