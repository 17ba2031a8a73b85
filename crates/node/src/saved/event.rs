//! What a client can hear about its saved packages.

use std::sync::Arc;

use ferro_chain::Txid;
use ferro_pool::Refusal;
use ferro_relay::NodeId;

/// Something happened to a saved package.
///
/// Events are for noticing things early. One may come twice, for example after a restart, and
/// [`PackageStatus`](super::PackageStatus) always has the last word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The package, as it was submitted.
    pub txids: Arc<[Txid]>,
    /// What happened.
    pub kind: EventKind,
}

/// The things that happen to a saved package.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// It is on disk and was admitted.
    Saved,
    /// The pool dropped this transaction of it.
    Displaced(Txid),
    /// It was offered to the pool again, and refused.
    Waiting(Box<Refusal>),
    /// It is in the pool again.
    Restored,
    /// All of it is in the chain.
    Confirmed {
        /// The block that completed it.
        height: u32,
    },
    /// A conflict of it, or of an ancestor, is in the chain.
    Conflicted {
        /// The block that holds the conflict, or a later one if this node did not see it arrive.
        height: u32,
    },
    /// A reorganization took back the block that confirmed it or its conflict.
    Revived,
    /// Its ladder has moved to this package.
    Climbed {
        /// Which of the ladder's children it has, counted from 0.
        rung: usize,
    },
    /// At least 95% of the builders that the courier can dial say that they hold it.
    Delivered,
    /// A builder refuses it, or has changed its reason or its quote.
    BuilderRefused(NodeId, Box<Refusal>),
    /// It is no longer saved.
    Ended(Ending),
}

impl EventKind {
    /// A stable name.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Saved => "saved",
            Self::Displaced(_) => "displaced",
            Self::Waiting(_) => "waiting",
            Self::Restored => "restored",
            Self::Confirmed { .. } => "confirmed",
            Self::Conflicted { .. } => "conflicted",
            Self::Revived => "revived",
            Self::Climbed { .. } => "climbed",
            Self::Delivered => "delivered",
            Self::BuilderRefused(..) => "builder-refused",
            Self::Ended(_) => "ended",
        }
    }
}

/// Why a record ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It was confirmed or conflicted 24 blocks ago.
    Buried,
    /// The client abandoned it.
    Abandoned,
    /// A later saved package took its place.
    Superseded,
}

impl Ending {
    /// A stable name.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Buried => "buried",
            Self::Abandoned => "abandoned",
            Self::Superseded => "superseded",
        }
    }
}
