//! What wallets that share channels sent and got back.
//!
//! A channel has one parent and up to [`MOST_RECORDS`] records, each a child or a ladder. All spend
//! the same coins, and each pays more than every record with a lower number. On a watchtower's channel
//! the records are armed justices or watched outpoints instead, and none bears on another.

use serde::{Deserialize, Serialize};

/// A set of one channel's records fits in a `u64`.
pub const MOST_RECORDS: u8 = 64;

/// One request: a single call, or a batch that must run in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    /// The channel that all its calls are about.
    pub channel: u32,
    /// Who was called.
    pub server: Server,
    /// When it was sent.
    pub sent_us: u64,
    /// When it was answered, or its connection broke.
    pub answered_us: u64,
    /// Its calls.
    pub calls: Vec<(Ask, Answer)>,
}

/// A gateway, or one of the nodes behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each has its number")]
pub enum Server {
    Gateway(usize),
    Node(usize),
}

/// A call. Where it names no record, it names the parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    /// `submitpackage` or `submitladder`.
    Submit(u8),
    /// `armpackage`, `armladder` or `watchoutpoints`.
    Keep(u8),
    /// `abandonpackage` or `unwatchoutpoints`.
    Abandon(Option<u8>),
    /// `abandonarmed`, before any record can have fired.
    Disarm,
    /// `getpackagestatus`.
    Status(Option<u8>),
    /// `listpackages`, for the parent.
    List,
}

/// What a reply comes to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// The change was acknowledged.
    Done,
    /// So was this submission, whose child was in the chain during the call, and so had nothing to beat.
    Confirmed,
    /// Error -20, which says that the change is committed and that some member is behind.
    Committed,
    /// Any other error -20.
    InDoubt,
    /// The connection broke.
    Silence,
    /// A refusal, with its reason.
    Refused(String),
    /// Error -28.
    NotReady,
    /// Error -5.
    NotFound,
    /// The records that a listing has, or the one that a status is of.
    Found(Vec<u8>),
    /// A status or a listing that may be stale, or a status of the parent alone.
    Unsure,
    /// Anything else.
    Nonsense(String),
}

impl Ask {
    /// The records that it saves, and those that it ends. Bit `n` is record `n`.
    pub fn effects(self) -> (u64, u64) {
        match self {
            Self::Submit(record) => (1 << record, (1 << record) - 1),
            Self::Keep(record) => (1 << record, 0),
            Self::Abandon(Some(record)) => (0, 1 << record),
            Self::Abandon(None) | Self::Disarm => (0, u64::MAX),
            Self::Status(_) | Self::List => (0, 0),
        }
    }
}

impl Answer {
    /// Whether the change has surely taken effect.
    pub fn is_effective(&self) -> bool {
        matches!(self, Self::Done | Self::Confirmed | Self::Committed)
    }

    /// Whether the change may take effect, now or later, or may not.
    pub fn is_doubtful(&self) -> bool {
        matches!(self, Self::InDoubt | Self::Silence | Self::Nonsense(_))
    }
}
