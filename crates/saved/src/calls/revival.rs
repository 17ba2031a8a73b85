//! Takes back the endings of a call that an import shows to be a repeat.
//!
//! A node that has lost a record takes its repeat for a first call, which supersedes what was saved in between. But a
//! repeat is no new wish. So the write that marks it also slots those records again, unless something else ends them.
//! An armed row needs no such write, since its standing is worked out from the records. It only has to be there still.

use std::collections::BTreeSet;

use ferro_chain::{OutPoint, Tx};

use super::order::is_later_than;
use super::relations::{spenders, value_now};
use super::survey::Survey;
use crate::StorageError;
use crate::catalog::{Entry, RecordSlot};
use crate::context::Context;
use crate::event::Ending;
use crate::reconciler::Reconciler;
use crate::record::{Fired, Record};
use crate::supersede::supersedes;

impl Fired {
    /// Whether a submission has ended some of it, and a restore may yet show that to be a repeat.
    pub fn may_be_revived(&self, reconciler: &Reconciler, cx: &Context<'_>) -> bool {
        let ending = || self.what_is_left(self.bare_body(), reconciler, cx).map(|left| left.0);
        reconciler.incomplete.is_some() && matches!(ending(), Ok(Some(Ending::Superseded)) | Err(_))
    }
}

/// The records that only the one in `copy` has superseded, and that `repeat` does not, which is to take its place.
pub(super) fn revived(
    repeat: &Record,
    copy: RecordSlot,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Vec<RecordSlot>, StorageError> {
    let (records, catalog) = (&reconciler.records, &reconciler.records.catalog);
    let (mistaken, mut slots) = (records.get(copy)?, Vec::new());
    if mistaken.first_called_at() <= repeat.first_called_at() {
        return Ok(slots);
    }
    let value_sat = |coin: &OutPoint| value_now(coin, reconciler, cx);
    let coins = repeat.submitted_txs().flat_map(Tx::outpoints);
    let rivals = coins.flat_map(|coin| spenders(coin, catalog)).filter(|(slot, entry)| {
        *slot != copy && entry.is_superseded && !entry.is_abandoned && catalog.is_committed(entry)
    });
    for slot in BTreeSet::from_iter(rivals.map(|(slot, _)| slot)) {
        let rival = records.get(slot)?;
        if !supersedes(&mistaken, &rival, value_sat) || supersedes(repeat, &rival, value_sat) {
            continue;
        }
        let own = &catalog[slot];
        let is_later = |entry: &Entry| {
            ![own.serial, catalog[copy].serial].contains(&entry.serial)
                && is_later_than(entry, (&rival, own), records)
        };
        if Survey::of(&rival, &is_later, reconciler, cx)?.ended_by.is_none() {
            slots.push(slot);
        }
    }
    Ok(slots)
}
