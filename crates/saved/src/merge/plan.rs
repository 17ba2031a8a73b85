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

/// Some records, by their [keys](Call::key).
type Keys = BTreeSet<(Timestamp, Txid)>;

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
    /// The same for the tombstones of rows' copies.
    lowered_copies: BTreeMap<u64, Timestamp>,
    /// And for armed rows, which must not follow another call that an earlier merge has given their stamp.
    lowered_rows: BTreeMap<(Timestamp, Txid), Timestamp>,
    /// The records that could only undo something of the node's. A remainder has the stamp of its whole.
    left_out: Keys,
    /// The closes and the firings that are [amended](super::amendments): the node's, and the backup's.
    pub(super) held: [Keys; 2],
    pub(super) awake: [Keys; 2],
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
        let below = Timestamp(winner.0.saturating_sub(1));
        if let Some(id) = call.copies {
            self.lowered_copies.entry(id).and_modify(|it| *it = below.min(*it)).or_insert(below);
        } else if let Some(key) = call.key().filter(|_| call.is_armed() && !call.has_fired) {
            self.lowered_rows.entry(key).and_modify(|it| *it = below.min(*it)).or_insert(below);
        } else if call.fate != Fate::Stands {
            if self.lift_of(call.stamp) >= winner {
                self.leave_out(call);
            }
        } else if self.stamp_for(call.stamp) >= winner {
            self.lowered.insert(call.stamp, below);
        }
    }

    pub(super) fn leave_out(&mut self, call: &Call) {
        self.left_out.extend(call.key());
    }

    /// The bytes to import in place of an export's, unless it is left out.
    pub fn apply<'a>(&self, bytes: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        match self.is_plain() {
            true => Some(Cow::Borrowed(bytes)),
            false => self.rewrite(bytes, (&self.held[1], &self.awake[1])),
        }
    }

    /// What the node must import of one of its own exports, before any of the backup's.
    pub fn amend(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        match Self::default().rewrite(bytes, (&self.held[0], &self.awake[0]))? {
            Cow::Owned(amended) => Some(amended),
            Cow::Borrowed(_) => None,
        }
    }

    /// Whether it must import any.
    pub fn amends_node(&self) -> bool {
        !self.held[0].is_empty() || !self.awake[0].is_empty()
    }

    /// Whether every export of the backup is imported as it is.
    pub fn is_plain(&self) -> bool {
        self.lifted.is_empty()
            && self.lowered.is_empty()
            && self.lowered_copies.is_empty()
            && self.lowered_rows.is_empty()
            && self.left_out.is_empty()
            && self.held[1].is_empty()
            && self.awake[1].is_empty()
    }

    fn rewrite<'a>(&self, bytes: &'a [u8], (held, awake): (&Keys, &Keys)) -> Option<Cow<'a, [u8]>> {
        let same = Some(Cow::Borrowed(bytes));
        if Ancestor::decode(bytes).is_some() {
            return same;
        } else if let Some(rows) = WatchChange::import(bytes) {
            let Ok(rows) = rows else { return same };
            let [is_left_out, is_held] = [&self.left_out, held]
                .map(|keys| rows.armed_name().is_some_and(|it| keys.contains(&it)));
            if is_left_out {
                return None;
            }
            let name = rows.armed_name();
            let restamp = |stamp, copies: Option<u64>| {
                let most = copies.and_then(|id| self.lowered_copies.get(&id));
                let most = most.or(name.and_then(|it| self.lowered_rows.get(&it)));
                let moved =
                    if name.is_some() { self.lift_of(stamp) } else { self.stamp_for(stamp) };
                most.into_iter().copied().fold(moved, Timestamp::min)
            };
            return rows.export_with(restamp, is_held).map(Cow::Owned).or(same);
        }
        let Ok(Import { mut body, record_state }) = Import::decode(bytes) else { return same };
        let record = &mut body.record;
        let name = record.txids(0).last().map(|txid| (record.called_at(), txid));
        if name.is_some_and(|name| self.left_out.contains(&name)) {
            return None;
        }
        let has_moved = self.restamp(record);
        let stays = name.is_some_and(|it| awake.contains(&it));
        if let Some(fuse) = record.fuse.as_mut().filter(|_| stays) {
            fuse.fired_at = fuse.armed_at;
        }
        match has_moved || stays {
            true => Some(Export::new(body, record_state, Vec::new()).bytes.into()),
            false => same,
        }
    }

    fn lift_of(&self, stamp: Timestamp) -> Timestamp {
        *self.lifted.get(&stamp).unwrap_or(&stamp)
    }

    fn stamp_for(&self, stamp: Timestamp) -> Timestamp {
        self.lowered.get(&stamp).copied().unwrap_or(self.lift_of(stamp))
    }

    /// Returns whether its call has moved.
    fn restamp(&self, record: &mut Record) -> bool {
        let (old, new) = (record.called_at(), self.stamp_for(record.called_at()));
        if new == old {
            return false;
        }
        record.timestamp = new;
        // A lifted repeat stays one, and ends nothing that its first call did not.
        record.repeats_since = self.lift_of(record.repeats_since);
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
