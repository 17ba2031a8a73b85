//! Tells clients that an armed row has ended, unless its package goes on as an ordinary record.

use super::armed::Armed;
use crate::catalog::Entry;
use crate::record::Record;
use crate::records::Records;
use crate::{Ending, Event, EventKind, Timestamp};

/// A row that an entry has removed with no successor.
pub(super) struct EndedRow {
    pub armed: Box<Armed>,
    pub stamp: Timestamp,
    pub ending: Ending,
}

impl EndedRow {
    /// It goes by the records, since a member that was away has not seen the row fire.
    pub fn into_event(self, records: &Records) -> Option<Event> {
        let Self { armed, stamp, ending } = self;
        let is_shown = |entry: &Entry| {
            entry.is_wanted() && entry.submitter == armed.owner && !entry.is_in_doubt
        };
        let goes_on = |record: &Record| record.is_successor_of(&armed.txids, stamp);
        let mut holders = armed.txids.iter().flat_map(|txid| records.named(*txid, is_shown));
        if holders.any(|found| found.is_ok_and(|(_, record)| goes_on(&record))) {
            return None;
        }
        let children = armed.ladder.map(|_| armed.child_txids().into());
        Some(Event {
            txids: armed.shown_txids().into(),
            children,
            owner: armed.owner,
            kind: EventKind::Ended(ending),
        })
    }
}
