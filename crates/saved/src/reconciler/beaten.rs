//! Keeps a descendant's record from offering a transaction that a bump has beaten.
//!
//! The bump ends only the record that has that transaction as a member. A child that was saved apart has it as an
//! ancestor, and learns of the bump here. It then waits, as a [remainder](crate::remainder) does.

use std::sync::Arc;

use ferro_chain::Tx;

use crate::StorageError;
use crate::catalog::Entry;
use crate::chain_status::Outlook;
use crate::context::Context;
use crate::reconciler::{Judged, Reconciler};
use crate::record::{Record, RecordKind};
use crate::records::Records;

impl Reconciler {
    /// Notes in a record which of its ancestors have been [beaten](Record::beaten) since it was saved. That is
    /// written, since the ended records that tell of it may be forgotten.
    pub(super) fn with_beaten(
        &mut self,
        judged: Judged,
        cx: &Context<'_>,
    ) -> Result<Judged, StorageError> {
        let (Judged { slot, record, outlook }, records) = (&judged, &mut self.records);
        if records.catalog.stats().abandoned == 0 || !records.catalog[*slot].is_wanted() {
            return Ok(judged);
        }
        // A ladder that waits does not climb, so it must not wait for what only some rungs need.
        let is_to_be_offered = |tx: &&Tx| {
            !cx.pool.contains(&tx.txid())
                && outlook.rungs.iter().all(|rung| rung.unconfirmed.contains(tx))
        };
        let mut beaten = record.beaten.to_vec();
        for ancestor in record.ancestors.iter().filter(is_to_be_offered) {
            beaten.extend(is_beaten(ancestor, record, records)?.then(|| ancestor.txid()));
        }
        if beaten.len() == record.beaten.len() {
            return Ok(judged);
        }
        let record = Arc::new(Record { beaten: beaten.into(), ..Record::clone(record) });
        let mut body = records.read(*slot)?;
        body.record.beaten.clone_from(&record.beaten);
        records.rewrite(*slot, &body);
        records.cache.replace(*slot, &record);
        Ok(Judged { slot: *slot, outlook: Outlook::of(&record, cx.pool, cx.chain), record })
    }
}

/// Whether a later call than that of `descendant` has double-spent `tx`, and every record that last had `tx` as
/// a member is superseded.
fn is_beaten(tx: &Tx, descendant: &Record, records: &Records) -> Result<bool, StorageError> {
    let catalog = &records.catalog;
    let counts = |entry: &Entry| {
        entry.submitter == descendant.submitter
            && entry.kind != RecordKind::Abandonment
            && catalog.is_committed(entry)
    };
    let mut rivals =
        catalog.double_spenders(tx.txid(), tx.outpoints()).into_iter().map(|slot| &catalog[slot]);
    if !rivals.any(|rival| counts(rival) && rival.timestamp > descendant.timestamp) {
        return Ok(false);
    }
    let superseded = records.named(tx.txid(), |entry| counts(entry) && entry.is_superseded).next();
    let Some((_, ended)) = superseded.transpose()? else { return Ok(false) };
    let carries_on =
        |entry: &Entry| counts(entry) && !entry.is_superseded && entry.timestamp >= ended.timestamp;
    Ok(records.named(tx.txid(), carries_on).next().transpose()?.is_none())
}
