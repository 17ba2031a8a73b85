//! Which records and rows a row must keep its order with.

use std::collections::BTreeSet;

use ferro_pool::blockers::Subject;
use ferro_wire::Clock;

use super::row::{Item, Key, Removal, Row};
use super::slots::Slot;
use super::table::{Table, read};
use crate::Timestamp;
use crate::catalog::Catalog;
use crate::disk::Store;
use crate::fork::{Fork, Ties};
use crate::record::Fuse;

/// An arming that shares its transactions with more rows follows every row, unread.
const MAX_READS: usize = 16;

impl Table {
    /// The highest stamp of the rows that have a transaction of an armed `item`, if that may be as late as `now`.
    pub fn highest_sharing(&self, item: &Item, now: Timestamp, store: &Store) -> Timestamp {
        let txids =
            item.armed().filter(|_| self.highest_stamp >= now).into_iter().flat_map(|it| &it.txids);
        let slots = txids.flat_map(|txid| self.index.find(Subject::Tx(*txid))).map(Slot);
        let slots = BTreeSet::from_iter(slots.filter(|slot| self.armed.contains(*slot)));
        let stamp = |slot: &Slot| {
            let row =
                (slots.len() <= MAX_READS).then(|| read::<Row>(Key::Row(*slot), store).ok()?);
            row.flatten().map_or(self.highest_stamp, |row| row.stamp)
        };
        slots.iter().map(stamp).max().unwrap_or_default()
    }
}

impl Item {
    pub fn ties(&self, catalog: &Catalog) -> Ties {
        let rows = self.subjects().collect();
        match self {
            Self::Armed(armed) => {
                let txids = || armed.txids.iter().copied().map(Subject::Tx);
                // That hashes its transactions, and a tower has few records or none.
                let arming = (!catalog.is_empty()).then(|| armed.open().ok()).flatten();
                let coins = arming.iter().flat_map(|arming| arming.coins()).map(Subject::Coin);
                let rows = txids().chain(armed.funding.map(Subject::Coin)).collect();
                Ties { records: txids().chain(coins).collect(), rows, channel: None }
            }
            Self::Tombstone(Removal::Armed(txid)) => {
                Ties { records: vec![Subject::Tx(*txid)], rows, channel: None }
            }
            Self::Tombstone(Removal::Channel(funding)) => {
                Ties { records: vec![Fuse::channel(*funding)], rows, channel: Some(*funding) }
            }
            Self::Watch(_) | Self::Tombstone(Removal::Watch(_)) | Self::HandOver(_) => {
                Ties { rows, ..Ties::default() }
            }
        }
    }

    /// The stamp of a row from a release that gave it none. It follows the records of its own backup, but must yield
    /// to the rows of any later one, and to the calls after `fork`.
    pub fn stamp_before(&self, fork: Fork, catalog: &Catalog, clock: Clock) -> Timestamp {
        let fork = fork.index_for(Timestamp(0), catalog, clock);
        let kin = self.ties(catalog).records.into_iter().flat_map(|it| catalog.find(it));
        let earlier = kin.filter(|(_, entry)| !catalog.is_made_after(fork, entry));
        earlier.map(|(_, entry)| entry.timestamp.next()).fold(Timestamp(1), Timestamp::max)
    }
}
