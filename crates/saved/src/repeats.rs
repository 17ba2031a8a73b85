//! Which calls are repeats. Such a call [ends](super::supersede) only what its first call could have ended.

use std::ops::RangeBounds;

use super::catalog::{Entry, RecordSlot};
use super::record::Record;
use super::records::Records;
use crate::{StorageError, Timestamp};

impl Records {
    /// Makes the record of a call a repeat, if it is one. A call in doubt may never take effect, so only one that
    /// `is_parked` too can repeat it.
    pub(super) fn mark_repeat(
        &self,
        record: &mut Record,
        is_parked: bool,
    ) -> Result<(), StorageError> {
        let mut copies = self.copies_of(record)?;
        copies.retain(|(slot, copy)| {
            self.is_repeatable(*slot, copy) && (is_parked || !self.catalog[*slot].is_in_doubt)
        });
        let earlier = copies.iter().map(|(_, it)| &**it).min_by_key(|it| it.first_called_at());
        record.repeat(earlier);
        // A firing keeps the first call of an abandoned copy, which still tells of what that has ended.
        if let Some(fuse) = earlier.and_then(|it| it.fuse.as_ref())
            && self.is_abandoned_in(record, record.repeats_since..fuse.armed_at)
        {
            (record.repeats_since, record.repeated_at) = (fuse.armed_at, record.timestamp);
        }
        Ok(())
    }

    /// Whether a call for the same as this record is a repeat. A bump does not make it a new wish, and an
    /// abandonment does.
    pub(super) fn is_repeatable(&self, slot: RecordSlot, record: &Record) -> bool {
        let entry = &self.catalog[slot];
        entry.is_wanted()
            || entry.is_superseded
                && !entry.is_abandoned
                && !self.is_abandoned_in(record, entry.timestamp.next()..)
    }

    /// Whether an abandonment with a stamp in `span` names one of a record's transactions.
    pub(super) fn is_abandoned_in(
        &self,
        record: &Record,
        span: impl RangeBounds<Timestamp>,
    ) -> bool {
        let abandons =
            |entry: &Entry| entry.abandons(record.submitter) && span.contains(&entry.timestamp);
        record.names().any(|txid| self.named(txid, abandons).next().is_some())
    }
}
