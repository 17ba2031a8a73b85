//! The stamps at which a backup's calls are imported, and what the operator must be told.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use ferro_chain::Txid;

use super::Overlap;
use super::history::{Call, Fate};
use crate::record::Record;
use crate::transfer::{Ancestor, Export, Import};
use crate::watch::WatchChange;
use crate::{Submitter, Timestamp};

/// What a [`Merge`](super::Merge) comes to. The default changes nothing.
#[derive(Debug, Default)]
pub struct MergePlan {
    /// The node's word stands on these, and their wallets must say whether that is right.
    pub disputes: BTreeSet<Contested>,
    /// These stay armed, although one of the stores had ended them.
    pub kept: BTreeSet<Contested>,
    /// What the node is to note once it has had the whole backup.
    pub overlap: Overlap,
    lifted: BTreeMap<Timestamp, Timestamp>,
    /// The highest stamp that each of these calls may have.
    lowered: BTreeMap<Timestamp, Timestamp>,
    /// The records that could only undo something of the node's. A remainder has the stamp of its whole.
    left_out: BTreeSet<(Timestamp, Txid)>,
}

/// A record on which the two stores disagree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contested {
    /// The id of its account.
    pub account: u32,
    /// Its last transaction, or its first rung.
    pub txid: Txid,
}

impl MergePlan {
    /// Gives these calls the stamps just above `highest`, in their order.
    pub(super) fn lift(&mut self, stamps: BTreeSet<Timestamp>, highest: Timestamp) {
        self.lifted = stamps.into_iter().zip((highest.0 + 1..).map(Timestamp)).collect();
    }

    /// Makes a call earlier than the node's `winner`. It comes after the lifting.
    pub(super) fn put_below(&mut self, call: &Call, winner: Timestamp) {
        if call.fate != Fate::Stands {
            if *self.lifted.get(&call.stamp).unwrap_or(&call.stamp) >= winner {
                self.leave_out(call);
            }
        } else if self.stamp_for(call.stamp) >= winner {
            self.lowered.insert(call.stamp, Timestamp(winner.0.saturating_sub(1)));
        }
    }

    pub(super) fn leave_out(&mut self, call: &Call) {
        self.left_out.extend(call.name.map(|(txid, _)| (call.stamp, txid)));
    }

    /// The bytes to import in place of an export's, unless it is left out.
    pub fn apply<'a>(&self, bytes: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let same = Some(Cow::Borrowed(bytes));
        if self.is_plain() || Ancestor::decode(bytes).is_some() {
            return same;
        } else if let Some(rows) = WatchChange::import(bytes) {
            let moved = rows.ok().and_then(|rows| rows.export_with(|it| self.stamp_for(it)));
            return moved.map(Cow::Owned).or(same);
        }
        let Ok(Import { mut body, record_state }) = Import::decode(bytes) else { return same };
        let name = body.record.txids(0).last().map(|txid| (body.record.called_at(), txid));
        if name.is_some_and(|name| self.left_out.contains(&name)) {
            return None;
        }
        match self.restamp(&mut body.record) {
            true => Some(Export::new(body, record_state, Vec::new()).bytes.into()),
            false => same,
        }
    }

    /// Whether every export is imported as it is.
    pub fn is_plain(&self) -> bool {
        self.lifted.is_empty() && self.lowered.is_empty() && self.left_out.is_empty()
    }

    fn stamp_for(&self, stamp: Timestamp) -> Timestamp {
        *self.lowered.get(&stamp).or(self.lifted.get(&stamp)).unwrap_or(&stamp)
    }

    /// Returns whether its call has moved.
    fn restamp(&self, record: &mut Record) -> bool {
        let (old, new) = (record.called_at(), self.stamp_for(record.called_at()));
        if new == old {
            return false;
        }
        record.timestamp = new;
        // A lifted repeat stays one, and ends nothing that its first call did not.
        if record.repeats_since >= new {
            record.repeats_since = Timestamp(0);
        }
        if let Some(fuse) = &mut record.fuse {
            // No disarming that it has outlasted may fall between its arming and its firing.
            (fuse.armed_at, fuse.fired_at) = (new, if new > old { new } else { fuse.fired_at });
        }
        true
    }
}

impl Contested {
    pub(super) fn new(owner: Submitter, txid: Txid) -> Self {
        Self { account: owner.account().unwrap_or(0), txid }
    }
}

impl fmt::Display for Contested {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "transaction {} of account {}", self.txid, self.account)
    }
}
