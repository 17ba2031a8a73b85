//! Working out again which records have ended, at the first start after a salvage.
//!
//! A note or a deletion may be lost, and then the record looks live. What ended it is still there, and so
//! is known to every refill and restore, which would therefore change nothing.

use std::cmp::Reverse;

use ferro_chain::ChainView;

use super::relations::Relations;
use crate::StorageError;
use crate::saved::census::{Census, SALVAGE_MARK};
use crate::saved::event::Ending;
use crate::saved::reconciler::Reconciler;
use crate::saved::record::RecordKind;

/// Does nothing unless the disk has the mark. That goes last, so a start that is cut short is done again.
pub(in crate::saved) fn end_again(
    reconciler: &mut Reconciler,
    chain: &dyn ChainView,
) -> Result<(), StorageError> {
    if !Census::is_salvage_mark(&reconciler.records.store)? {
        return Ok(());
    }
    let catalog = &reconciler.records.catalog;
    let all = catalog.range(0..catalog.slot_count());
    let mut all = Vec::from_iter(all.map(|(slot, it)| (it.id, Reverse(it.serial), slot)));
    all.sort_unstable();
    // Of two copies, the later was saved in the place of the earlier.
    for (at, (id, _, slot)) in all.iter().enumerate().skip(1).rev() {
        let (later_id, _, later) = all[at - 1];
        if *id == later_id {
            let (record, later) = (reconciler.records.get(*slot)?, reconciler.records.get(later)?);
            if record.is_same(&later) {
                reconciler.end(*slot, Some(&record), Ending::Superseded);
            }
        }
    }
    // Abandonments go first, since only they find the twins of what they name.
    for is_abandonment in [true, false] {
        for (.., slot) in all.iter().copied() {
            let Some(entry) = reconciler.records.catalog.get(slot) else { continue };
            if (entry.kind == RecordKind::Abandonment) != is_abandonment || entry.is_idle() {
                continue;
            }
            let record = reconciler.records.get(slot)?;
            let relations = Relations::at_start(&record, &reconciler.records, chain)?;
            if is_abandonment {
                let catalog = &reconciler.records.catalog;
                for old in Vec::from_iter(relations.ends.iter().filter_map(|it| it.slot(catalog))) {
                    reconciler.retire_by(old, (Ending::Abandoned, &record.order), chain);
                }
            } else if relations.is_abandoned {
                reconciler.retire(slot, Ending::Abandoned, chain);
            } else if relations.is_superseded {
                reconciler.retire(slot, Ending::Superseded, chain);
            }
        }
    }
    // Clients heard of these endings when they happened.
    reconciler.events.drain().for_each(drop);
    reconciler.records.store.delete_later(SALVAGE_MARK.0);
    Ok(())
}
