//! Each owner's tombstones, and how many of them are kept.
//!
//! The marks of slots are none of these. They stay for good, and are [charged](super::census) to their owner.

use std::collections::{BTreeMap, BTreeSet};

use super::row::{Item, Removal, Row};
use super::slots::RowSlot;
use crate::{Allowance, Submitter};

/// The cap of account 0, and the highest of any other.
const MOST_KEPT: u64 = if cfg!(test) { 16 } else { 1 << 20 };
/// That of a tiny account.
const LEAST_KEPT: u64 = 1_024;
/// An account keeps one tombstone of an arming for so many bytes of its armed quota.
const QUOTA_BYTES_EACH: u64 = 1 << 10;

/// Each has its own cap. A watch that comes back sends nothing, and must not push out what keeps an old state from firing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Watch,
    Arming,
}

/// The serials and slots of each owner's.
#[derive(Default)]
pub(super) struct TombstonesByAge(BTreeMap<(Submitter, Kind), BTreeSet<(u64, RowSlot)>>);

impl Kind {
    /// `None` for all that is never trimmed.
    pub fn of(item: &Item) -> Option<Self> {
        match item {
            Item::Tombstone(Removal::Watch(_), _) => Some(Self::Watch),
            Item::Tombstone(Removal::Armed(_) | Removal::Channel(_) | Removal::Copies(..), _) => {
                Some(Self::Arming)
            }
            _ => None,
        }
    }

    pub fn cap(self, allowance: Option<Allowance>) -> usize {
        let own = allowance.map_or(MOST_KEPT, |it| match self {
            Self::Watch => 2 * u64::from(it.max_watched),
            Self::Arming => it.armed_quota_bytes / QUOTA_BYTES_EACH,
        });
        MOST_KEPT.min(own.max(LEAST_KEPT)) as usize
    }
}

impl TombstonesByAge {
    /// Oldest first.
    pub fn of(&self, owner: Submitter, kind: Kind) -> impl ExactSizeIterator<Item = RowSlot> {
        self.0.get(&(owner, kind)).map(BTreeSet::iter).unwrap_or_default().map(|(_, slot)| *slot)
    }

    /// A slot has got this row, or has lost it.
    pub fn count(&mut self, slot: RowSlot, row: &Row, is_added: bool) {
        if let Some(kind) = Kind::of(&row.item) {
            let (own, key) =
                (self.0.entry((row.item.owner(), kind)).or_default(), (row.serial, slot));
            _ = if is_added { own.insert(key) } else { own.remove(&key) };
        }
    }
}
