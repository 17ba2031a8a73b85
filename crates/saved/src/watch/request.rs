//! The calls that change the table, and why one is refused.

use std::collections::VecDeque;

use ferro_chain::{OutPoint, Txid};

use super::armed::Armed;
use super::row::{Finding, Item};
use super::slots::Slot;

/// More than a transaction has outputs. The index is slow for a tag that very many rows share.
pub(super) const MAX_ARMED_PER_TXID: usize = 4_096;

/// A change of what is watched or armed.
#[derive(Clone, Debug)]
pub struct WatchChange {
    pub(super) steps: VecDeque<Step>,
    /// The last transaction of each of a channel's rows that it has ended before they fired.
    pub(super) disarmed: Vec<Txid>,
}

#[derive(Clone, Debug)]
pub(super) enum Step {
    /// With what a backup knows of its spend.
    Add(Item, Option<Box<Finding>>),
    Remove(Name),
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Name {
    Watch(OutPoint),
    Armed(Txid),
    /// The armed rows of a funding outpoint, from this slot on.
    Channel(OutPoint, Slot),
    /// The row in this slot, if it still has this serial. Unless it is buried, its successor is durable.
    Row {
        slot: Slot,
        serial: u64,
        is_buried: bool,
    },
}

/// A limit that a call would exceed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WatchLimit {
    /// So many outpoints.
    #[error("this node watches at most {0} outpoints: unwatch some, or raise saved.max_watched")]
    Watched(u32),
    /// So many bytes.
    #[error("armed records may take {0} bytes: abandon some, or raise saved.armed_quota_bytes")]
    Armed(u64),
    /// The records of one transaction.
    #[error("at most {MAX_ARMED_PER_TXID} armed records may hold or wait for one transaction")]
    Crowded,
}

impl WatchChange {
    /// Watches those of `outpoints` that are not watched yet.
    pub fn watch(outpoints: Vec<OutPoint>) -> Self {
        Self::of(outpoints.into_iter().map(|outpoint| Step::Add(Item::Watch(outpoint), None)))
    }

    /// Forgets those that are, and their spends.
    pub fn unwatch(outpoints: Vec<OutPoint>) -> Self {
        Self::of(outpoints.into_iter().map(|outpoint| Step::Remove(Name::Watch(outpoint))))
    }

    /// Ends the armed records that name this funding outpoint.
    pub fn disarm_channel(funding: OutPoint) -> Self {
        Self::of([Step::Remove(Name::Channel(funding, Slot(0)))])
    }

    pub(crate) fn disarm(txid: Txid) -> Self {
        Self::of([Step::Remove(Name::Armed(txid))])
    }

    /// The change that saves this record.
    pub fn arm(armed: Armed) -> Self {
        Self::of([Step::Add(Item::Armed(Box::new(armed)), None)])
    }

    pub(super) fn add(items: Vec<(Item, Option<Finding>)>) -> Self {
        Self::of(items.into_iter().map(|(item, finding)| Step::Add(item, finding.map(Box::new))))
    }

    /// Whether it arms a record that holds this transaction.
    pub(super) fn arms(&self, txid: Txid) -> bool {
        matches!(self.steps.front(), Some(Step::Add(item, _)) if item.holds(txid))
    }

    pub(super) fn of(steps: impl IntoIterator<Item = Step>) -> Self {
        Self { steps: steps.into_iter().collect(), disarmed: Vec::new() }
    }

    pub(crate) fn is_of_channel(&self) -> bool {
        matches!(self.steps.front(), Some(Step::Remove(Name::Channel(..))))
    }

    /// Whether it takes rows out. The order of calls matters only if they differ in this.
    pub fn is_removal(&self) -> bool {
        matches!(self.steps.front(), Some(Step::Remove(_)))
    }
}
