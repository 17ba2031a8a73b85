//! How much of the disk new records may take.

use super::draft::{Draft, Then};
use super::stamped::search::Handle;
use crate::StorageError;
use crate::saved::catalog::Entry;
use crate::saved::record::RecordKind;
use crate::saved::records::Records;

/// However small the quota, ended records may take this much. Nothing but blocks frees it.
const LEAST_ENDED_BYTES: u64 = if cfg!(test) { 8 << 10 } else { 64 << 20 };
/// A node that has no room for a record of this size counts as full. Most rescues are smaller.
const USUAL_RECORD_BYTES: u64 = 4 << 10;

/// Whether a new rescue would be refused.
pub(super) fn is_full(quota_bytes: u64, records: &Records) -> bool {
    let stats = records.stats();
    stats.open_bytes + USUAL_RECORD_BYTES > quota_bytes
        || stats.ended_bytes + USUAL_RECORD_BYTES > ended_quota_bytes(quota_bytes)
}

/// Refuses a draft that does not fit. `bytes` is its size with that of the others being written.
pub(super) fn check(
    (entry, draft): (&Entry, &Draft),
    bytes: u64,
    quota_bytes: u64,
    records: &Records,
) -> Result<(), StorageError> {
    let entry_of = |old: &Handle| old.slot(&records.catalog).map(|slot| records.catalog[slot]);
    let repeated = draft.relations.repeats.as_ref().and_then(entry_of);
    // A bump always fits, and so does the abandonment of what is here.
    if draft.relations.ends.iter().filter_map(entry_of).any(|it| it.is_wanted())
        || repeated.is_some_and(|it| it.is_open())
    {
        return Ok(());
    }
    // In quarters of each quota. Some node has accepted an import already, and bumps, abandonments
    // and reorganizations may have taken that one over the same quotas.
    let (open_share, ended_share, whose) = match (&draft.then, entry.kind) {
        (Then::Import { .. }, _) => (5, 8, "imports may use"),
        (_, RecordKind::Payment | RecordKind::Abandonment) => (3, 3, "payments may use"),
        _ => (4, 4, "saved.quota_bytes allows"),
    };
    let fits = |what: &str, used_bytes: u64, quota_bytes: u64, share: u64| {
        let most = u128::from(quota_bytes) * u128::from(share) / 4;
        let full =
            || StorageError::Failed(format!("{what} records fill the {most} bytes that {whose}"));
        (u128::from(used_bytes + bytes) <= most).then_some(()).ok_or_else(full)
    };
    let stats = records.stats();
    let is_settled = matches!(draft.then, Then::Import { is_settled: true });
    if entry.is_wanted() && !draft.note.is_idle() && !is_settled {
        fits("open", stats.open_bytes, quota_bytes, open_share)?;
    }
    // Whatever is saved can be abandoned. Ended records are not dropped to make room instead, since
    // what they ended could then come back.
    if repeated.is_none() {
        fits("ended", stats.ended_bytes, ended_quota_bytes(quota_bytes), ended_share)?;
    }
    Ok(())
}

fn ended_quota_bytes(quota_bytes: u64) -> u64 {
    quota_bytes.saturating_mul(2).max(LEAST_ENDED_BYTES)
}
