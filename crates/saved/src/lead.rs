//! Puts a store's calls behind a backup whose stamps were ahead of the time.
//!
//! A store that has met neither those stamps nor their ceiling goes by its clock, so its later calls have the lower
//! stamps. So before such a restore they are repeated, by imports of copies that take their places: in their order,
//! and just above the backup. The latest goes first, which keeps that order wherever the restore is cut short.

use std::collections::{BTreeMap, BTreeSet};

use super::record::Record;
use super::stamps::Timestamp;

/// The stamps that a backup has taken before their time.
#[derive(Clone, Copy, Debug)]
pub struct Lead {
    /// A call with a higher stamp than this was made after the backup.
    since: Timestamp,
    highest: Timestamp,
}

/// The stamp of each call's repeat.
#[derive(Debug, Default)]
pub(super) struct RepeatStamps(BTreeMap<Timestamp, Timestamp>);

impl Lead {
    /// That of a backup with this `highest` stamp, if it has one. A backup from the future says nothing of when it was
    /// `taken`, so all calls follow it.
    pub fn of(highest: Timestamp, taken: Timestamp, now: Timestamp) -> Option<Self> {
        let since = if taken.is_ahead_of(now) { Timestamp(0) } else { taken };
        (highest.is_ahead_of(taken.min(now)) && highest <= Timestamp::MAX_IMPORTED)
            .then_some(Self { since, highest })
    }

    pub(super) fn above(highest: Timestamp, since: Timestamp) -> Self {
        Self { since, highest }
    }

    /// No repeat of so many records and rows gets a higher stamp. A fired record has two.
    pub(super) fn top(self, count: usize) -> Timestamp {
        Timestamp(self.highest.0 + 2 * count as u64)
    }

    /// Takes each stamp of a store, and whether it was imported.
    pub(super) fn repeats(self, stamps: &BTreeSet<(Timestamp, bool)>) -> RepeatStamps {
        let mut later = stamps.range((self.since.next(), false)..);
        let (mut repeats, mut last) = (BTreeMap::new(), self.highest);
        while let Some(&(stamp, is_imported)) = later.next().filter(|it| it.0 <= last) {
            // A restore of it has begun before, and the calls since then have followed that.
            if is_imported && stamp <= self.highest {
                return RepeatStamps::default();
            }
            last = last.next();
            repeats.insert(stamp, last);
        }
        RepeatStamps(repeats)
    }
}

impl RepeatStamps {
    pub fn has(&self, stamp: Timestamp) -> bool {
        self.0.contains_key(&stamp)
    }

    pub fn top(&self) -> Timestamp {
        self.0.values().next_back().copied().unwrap_or_default()
    }

    pub fn of(&self, stamp: Timestamp) -> Timestamp {
        self.0.get(&stamp).copied().unwrap_or(stamp)
    }

    /// A repeat's first call stays where it was. Above the calls that have yet to be repeated, it would end them.
    pub fn put_on(&self, record: &mut Record) {
        record.timestamp = self.of(record.timestamp);
        record.fuse.iter_mut().for_each(|fuse| fuse.armed_at = self.of(fuse.armed_at));
    }
}
