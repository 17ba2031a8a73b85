//! What a client can hear about its saved packages.

use std::collections::BTreeMap;
use std::sync::Arc;

use ferro_chain::{BlockHash, Tx, Txid};
use ferro_pool::Refusal;
use ferro_wire::NodeId;

use super::catalog::RecordSlot;
pub(super) use super::ending::Ending;
use super::risk::Warning;
use super::watch::Spend;

/// Something happened to a saved package.
///
/// Events are for noticing things early. One may come twice, for example after a restart, and
/// [`PackageStatus`](crate::PackageStatus) always has the last word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The package, as it was submitted.
    pub txids: Arc<[Txid]>,
    /// Every child of a ladder. A client may know the ladder by any of them.
    pub children: Option<Arc<[Txid]>>,
    /// Whose package or watch it is.
    pub owner: crate::Submitter,
    /// What happened.
    pub kind: EventKind,
}

/// The things that happen to a saved package.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// It is on disk. Unless `Waiting` follows, it is in the pool.
    Saved {
        /// For a ladder, a block that was already on its way, and so costs it no rung.
        ahead_of: Option<BlockHash>,
    },
    /// The pool dropped some of it.
    Displaced {
        /// The first of its transactions to go.
        txid: Txid,
        /// What took its place, if that spends one of its inputs or outputs. A rival's witness can
        /// reveal a secret that the wallet needs.
        by: Vec<Tx>,
    },
    /// It was offered to the pool again, and refused. With no refusal, it only waits for its turn.
    Waiting(Option<Box<Refusal>>),
    /// It is out of the pool, and the node cannot tell whether it can still confirm.
    Unknown {
        /// An ancestor that is in neither the chain, the pool nor the record.
        missing: Txid,
    },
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
        /// The conflicts, if this node saw them arrive.
        by: Vec<Tx>,
    },
    /// A reorganization took back the block that confirmed it or its conflict.
    Revived,
    /// Its ladder has moved to this package.
    Climbed {
        /// Which of the ladder's children it has, counted from 0.
        rung: usize,
        /// A block that was already on its way. Neither that block nor its ancestors can have passed
        /// this rung over, so they count from the rung before.
        ahead_of: Option<BlockHash>,
    },
    /// At least 95% of the builders that the courier can dial say that they hold it.
    Delivered,
    /// A builder refuses it, or has changed its reason or its quote.
    BuilderRefused(NodeId, Box<Refusal>),
    /// It has a [`Memo`](crate::Memo), and for a while now would not have made the next block.
    AtRisk(Box<Warning>),
    /// It has one, and the tip has come to its deadline.
    MissedDeadline(Box<Warning>),
    /// It is no longer saved.
    Ended(Ending),
    /// A watched outpoint is spent, or no longer is. The txids are its own and its spender's.
    Spend(Box<Spend>),
}

impl EventKind {
    /// The strangers' transactions that it carries.
    pub fn rivals(&self) -> &[Tx] {
        match self {
            Self::Displaced { by, .. } | Self::Conflicted { by, .. } => by,
            Self::Spend(spend) => {
                spend.spender.as_ref().map_or(&[], |spender| spender.tx.as_slice())
            }
            _ => &[],
        }
    }

    /// A stable name.
    pub fn as_str(&self) -> &'static str {
        match self {
            Self::Saved { .. } => "saved",
            Self::Displaced { .. } => "displaced",
            Self::Waiting(_) => "waiting",
            Self::Unknown { .. } => "unknown",
            Self::Restored => "restored",
            Self::Confirmed { .. } => "confirmed",
            Self::Conflicted { .. } => "conflicted",
            Self::Revived => "revived",
            Self::Climbed { .. } => "climbed",
            Self::Delivered => "delivered",
            Self::BuilderRefused(..) => "builder-refused",
            Self::AtRisk(_) => "at-risk",
            Self::MissedDeadline(_) => "missed-deadline",
            Self::Ended(_) => "ended",
            Self::Spend(_) => "spend",
        }
    }
}

/// The events that the node has yet to pass on.
#[derive(Debug, Default)]
pub(super) struct Events {
    events: Vec<Event>,
    /// Where among them each displaced record is. The pool logs a rival after its victims.
    displacements: BTreeMap<RecordSlot, usize>,
}

impl Events {
    pub(super) fn push(&mut self, slot: RecordSlot, event: Event) {
        if matches!(event.kind, EventKind::Displaced { .. }) {
            self.displacements.insert(slot, self.events.len());
        }
        self.events.push(event);
    }

    /// The rivals of a record that has just been displaced, to add to.
    pub(super) fn rivals_mut(&mut self, slot: RecordSlot) -> Option<&mut Vec<Tx>> {
        match &mut self.events[*self.displacements.get(&slot)?].kind {
            EventKind::Displaced { by, .. } => Some(by),
            _ => None,
        }
    }

    pub(super) fn drain(&mut self) -> impl Iterator<Item = Event> {
        self.displacements.clear();
        self.events.drain(..)
    }
}
