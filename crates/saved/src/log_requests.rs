//! What the reconciliations of a group's member want from the log.
//!
//! A lone node climbs a ladder, or ends a buried record, in the reconciliation that finds it due. A member only asks,
//! and the change comes back to every member as an entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ferro_chain::{Tx, Txid};
use ferro_group::Restraint;

use super::catalog::{Entry, RecordSlot};
use super::disk::format::Serial;
use super::ladder::payments::Plea;
use super::record::PackageId;
use super::record::Record;
use super::stamps::Timestamp;

/// A reorganization can give every record ancestors at once. Each member finds those by itself too.
const MAX_ANCESTOR_BYTES: usize = 16 << 20;
/// One that is forgotten counts as acknowledged.
const MAX_UNACKNOWLEDGED: usize = 1 << 14;

/// A lone node has none.
#[derive(Debug, Default)]
pub(super) struct LogRequests {
    /// The rung that each of these ladders should show.
    pub(super) climbs: BTreeMap<Serial, Plea>,
    /// The buried records. Every member keeps the list, since it may be the next leader.
    pub(super) buried: BTreeSet<Serial>,
    /// The records that this leader's uncommitted entries end or repeat. They are not reconciled meanwhile.
    pub(super) changing: BTreeSet<Serial>,
    /// The records that this member has proposed, and knows that no client was told are saved. Each has whether a
    /// call that double-spends it was parked after it, and adopted before it.
    unacknowledged: BTreeMap<(Timestamp, PackageId), bool>,
    pub(super) withheld: Withheld,
    /// Whether anybody would adopt a firing.
    pub(super) has_leader: bool,
    /// The ladders that those entries save. Their rungs are in the pool already.
    pub(super) ladders: Vec<Arc<Record>>,
    /// Those that a reorganization has undone. A member that was away never sees their blocks.
    ancestors: BTreeMap<Txid, Tx>,
    ancestor_bytes: usize,
}

/// The records that have missed their turn under a [`Restraint`]. A lone node has none.
#[derive(Debug, Default)]
pub(super) struct Withheld {
    pub(super) slots: BTreeSet<RecordSlot>,
    /// The strictest that any of them has met.
    pub(super) restraint: Restraint,
}

impl LogRequests {
    /// A call is about to save this record for the first time.
    pub(super) fn note_proposed(&mut self, entry: &Entry) {
        self.unacknowledged.entry((entry.timestamp, entry.id)).or_default();
        if self.unacknowledged.len() > MAX_UNACKNOWLEDGED {
            self.unacknowledged.pop_first();
        }
    }

    /// This record is about to be adopted, behind a later call that double-spends it.
    pub(super) fn note_overtaken(&mut self, record: &Record) {
        self.unacknowledged.insert((record.timestamp, record.id()), true);
    }

    /// Whether the call of this adopted record may yet come, and should then replace what it double-spends.
    pub(super) fn awaits_first_call(&self, entry: &Entry) -> bool {
        self.unacknowledged.get(&(entry.timestamp, entry.id)) == Some(&false)
    }

    pub(super) fn note_acknowledged(&mut self, entry: &Entry) {
        self.unacknowledged.remove(&(entry.timestamp, entry.id));
    }

    /// A repeat has a timestamp of its own, so this holds whoever has led since.
    pub(super) fn may_be_acknowledged(&self, entry: &Entry) -> bool {
        !self.unacknowledged.contains_key(&(entry.timestamp, entry.id))
    }

    pub(super) fn share(&mut self, ancestors: &[Tx]) {
        for tx in ancestors {
            if self.ancestor_bytes < MAX_ANCESTOR_BYTES
                && self.ancestors.insert(tx.txid(), tx.clone()).is_none()
            {
                self.ancestor_bytes += tx.bytes().len();
            }
        }
    }

    /// Takes ancestors until they make `bytes`.
    pub(super) fn take_ancestors(&mut self, bytes: usize) -> Vec<Tx> {
        let (left, mut taken) = (self.ancestor_bytes.saturating_sub(bytes), Vec::new());
        while self.ancestor_bytes > left
            && let Some((_, tx)) = self.ancestors.pop_first()
        {
            self.ancestor_bytes -= tx.bytes().len();
            taken.push(tx);
        }
        taken
    }

    /// Whether there is something to tell the leader.
    pub(super) fn has_requests(&self) -> bool {
        !self.climbs.is_empty() || !self.ancestors.is_empty()
    }
}
