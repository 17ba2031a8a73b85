//! The calls that change the table, and why one is refused.

use std::collections::VecDeque;

use ferro_chain::{OutPoint, Txid};

use super::armed::Armed;
use super::row::{Amendment, Finding, Item, Removal, Stamped};
use super::slots::RowSlot;
use crate::{Allowance, BatchId, Ending, ImportOutcome, Submitter, Timestamp};

/// More than a transaction has outputs. The index is slow for a tag that very many rows share.
pub(super) const MAX_ARMED_PER_TXID: usize = 4_096;

/// A change of what is watched or armed.
#[derive(Clone, Debug)]
pub struct WatchChange {
    pub(super) steps: VecDeque<Step>,
    pub(super) source: Source,
    /// The calls of one batch take no effect behind one that is void.
    pub(crate) batch: Option<BatchId>,
    /// Whose call it is, and that one's own quota if it is a named account.
    pub(crate) caller: (Submitter, Option<Allowance>),
    /// For the tombstone that is next: where its channel's rows go on.
    pub(super) progress: RowSlot,
    pub(super) credit: Credit,
    /// What has become of copies so far.
    pub(super) outcome: ImportOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// A wallet asks for it now, so it comes after all that is here.
    Call,
    /// It is from a backup or a member's own disk. Stamps say what came after it.
    Copy,
    /// The node ends rows that have done their job, or marks the states that it shows.
    Node,
}

/// Whether the closes among its copies are [held](super::holds).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Credit {
    /// No: they are from a member that did not hold them.
    Sound,
    /// Unless they could fire here already.
    Plain,
    /// Even then, and each armed record counts as a close.
    Disputed,
}

#[derive(Clone, Debug)]
pub(super) enum Step {
    /// With what a backup knows of its spend. A tombstone also removes the rows that it ends.
    Add(Stamped, Option<Box<Finding>>),
    /// [Marks](super::shown) the state in this row as shown, if that still has this serial.
    Show { slot: RowSlot, serial: u64 },
    /// Changes the table's [hold](super::holds), or makes one.
    Amend(Amendment),
    /// Has the table take no new sequence, since it is about to get another store's rows.
    Fence,
    /// Removes the row in this slot, if it still has this serial. Without an ending, nobody is told.
    End { slot: RowSlot, serial: u64, ending: Option<Ending> },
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
    /// So many outpoints of a named account.
    #[error(
        "this account is at its `max_watched` of {0}: end what it no longer needs, or ask its operator for more"
    )]
    OwnWatched(u32),
    /// A named account's own quota of armed records.
    #[error(transparent)]
    OwnArmed(#[from] crate::QuotaFull),
    /// The records of one transaction.
    #[error("at most {MAX_ARMED_PER_TXID} armed records may hold or wait for one transaction")]
    Crowded,
}

impl WatchChange {
    /// Watches those of `outpoints` that are not watched yet.
    pub fn watch(outpoints: Vec<OutPoint>) -> Self {
        Self::call(outpoints.into_iter().map(|coin| Item::Watch(coin, Submitter::WALLET)))
    }

    /// Forgets those that are, and their spends.
    pub fn unwatch(outpoints: Vec<OutPoint>) -> Self {
        Self::call(
            outpoints
                .into_iter()
                .map(|coin| Item::Tombstone(Removal::Watch(coin), Submitter::WALLET)),
        )
    }

    /// Ends the armed records that name this funding outpoint.
    pub fn disarm_channel(funding: OutPoint) -> Self {
        Self::call([Item::Tombstone(Removal::Channel(funding), Submitter::WALLET)])
    }

    /// The change that saves this record.
    pub fn arm(armed: Armed) -> Self {
        Self::call([Item::Armed(Box::new(armed))])
    }

    /// Begins the restore of another store's backup. That store could still fire a state which this one has replaced.
    pub fn fence() -> Self {
        Self::of(Source::Copy, [Step::Fence])
    }

    /// Makes a call that of an account. Copies keep their owners.
    pub fn made_by(mut self, owner: Submitter, allowance: Option<Allowance>) -> Self {
        if self.source == Source::Call {
            self.caller = (owner, allowance);
            for step in &mut self.steps {
                if let Step::Add(Stamped(item, _), _) = step {
                    item.set_owner(owner);
                }
            }
        }
        self
    }

    pub(super) fn copy(items: Vec<(Stamped, Option<Finding>)>) -> Self {
        let add = |(item, finding): (_, Option<_>)| Step::Add(item, finding.map(Box::new));
        Self::of(Source::Copy, items.into_iter().map(add))
    }

    /// The highest stamp that it brings. Only copies have any.
    pub(crate) fn highest_stamp(&self) -> Timestamp {
        let stamp = |step: &Step| if let Step::Add(it, _) = step { it.1 } else { None };
        self.steps.iter().filter_map(stamp).max().unwrap_or_default()
    }

    /// The same rows, as a backup of an earlier release has them.
    #[cfg(test)]
    pub(crate) fn into_unstamped_copy(self) -> Self {
        Self { source: Source::Copy, ..self }
    }

    /// Whether it arms a record that holds this transaction.
    pub(super) fn arms(&self, (txid, owner): (Txid, Submitter)) -> bool {
        self.next_item().is_some_and(|item| item.holds(txid) && item.owner() == owner)
    }

    pub(super) fn of(source: Source, steps: impl IntoIterator<Item = Step>) -> Self {
        let (steps, progress) = (steps.into_iter().collect(), RowSlot(0));
        Self {
            steps,
            source,
            batch: None,
            caller: Default::default(),
            progress,
            credit: Credit::Plain,
            outcome: ImportOutcome::Known,
        }
    }

    pub(super) fn is_of_channel(&self) -> bool {
        self.source == Source::Call
            && matches!(self.next_item(), Some(Item::Tombstone(Removal::Channel(_), _)))
    }

    /// Whether it takes rows out. The order of calls matters only if they differ in this.
    pub fn is_removal(&self) -> bool {
        self.steps.front().is_some_and(|step| step.item().is_none_or(Item::is_tombstone))
    }

    pub(super) fn next_item(&self) -> Option<&Item> {
        self.steps.front()?.item()
    }

    fn call(items: impl IntoIterator<Item = Item>) -> Self {
        Self::of(Source::Call, items.into_iter().map(|item| Step::Add(Stamped(item, None), None)))
    }
}

impl Step {
    pub fn item(&self) -> Option<&Item> {
        if let Self::Add(Stamped(item, _), _) = self { Some(item) } else { None }
    }
}
