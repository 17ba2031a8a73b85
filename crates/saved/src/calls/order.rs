//! What "later" means for a record that is no new call: an import, a firing, a remainder or a revival.

use std::sync::Arc;

use crate::catalog::Entry;
use crate::record::Record;
use crate::records::Records;

/// Whether `entry` came after a record, which has the entry `own`, by their stamps alone.
pub(super) fn is_later_than(
    entry: &Entry,
    (record, own): (&Record, &Entry),
    records: &Records,
) -> bool {
    is_later_by_arming(entry, (record, own.is_idle()), records)
        .unwrap_or_else(|| entry.recency() >= own.recency())
}

/// Whether `entry` came after `import`, if one has fired and the other repeats it or may end it. The arming
/// counts then, since a node that lacked the other call may have fired it at any time.
fn is_later_by_arming(
    entry: &Entry,
    (import, is_idle): (&Record, bool),
    records: &Records,
) -> Option<bool> {
    (entry.was_armed || import.fuse.is_some()).then_some(())?;
    let held = kin(entry, import, records)?;
    // Of two firings of one arming, the one that has ended is the later.
    if entry.is_idle() != is_idle && held.called_at() == import.called_at() && held.is_same(import)
    {
        return Some(entry.is_idle());
    }
    let yields = |fired: &Record, later: &Record| match fired.is_same(later) {
        true => fired.called_at() < later.called_at(),
        false => fired.fuse.iter().any(|fuse| later.may_end_armed(fired, &fuse.awaited)),
    };
    if entry.was_armed && yields(&held, import) {
        return Some(false);
    }
    (import.fuse.is_some() && yields(import, &held)).then_some(true)
}

/// Reads a record that shares a txid or a coin with `record`.
pub(super) fn kin(entry: &Entry, record: &Record, records: &Records) -> Option<Arc<Record>> {
    let mut kin = record.subjects().flat_map(|subject| records.catalog.candidates(subject));
    records.get(kin.find(|(_, other)| other.serial == entry.serial)?.0).ok()
}
