//! Keeps a descendant's record from offering a transaction that a bump has beaten.
//!
//! The bump ends only the record that has that transaction as a member. A child that was saved apart has it as an
//! ancestor, and learns of the bump here. It then waits, as a [remainder](crate::remainder) does.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::{ChainView, OutPoint, Tx};
use ferro_pool::blockers::Subject;

use crate::StorageError;
use crate::catalog::{Catalog, Entry, RecordSlot};
use crate::chain_status::Outlook;
use crate::context::Context;
use crate::reconciler::{Judged, Reconciler};
use crate::record::{Record, RecordKind};
use crate::records::Records;
use crate::stamps::Timestamp;
use crate::supersede::{double_spends, supersedes};

impl Reconciler {
    /// Notes in a record which of its ancestors have been [beaten](Record::beaten) since it was saved, and
    /// not saved again. That is written, since the ended records that tell of it may be forgotten.
    pub(super) fn with_beaten(
        &mut self,
        judged: Judged,
        cx: &Context<'_>,
    ) -> Result<Judged, StorageError> {
        let (Judged { slot, record, outlook }, records) = (&judged, &mut self.records);
        if records.catalog.stats().abandoned == 0 && record.beaten.is_empty()
            || !records.catalog[*slot].is_wanted()
        {
            return Ok(judged);
        }
        // Even if this pool has it, the builders must not be sent it.
        let is_to_be_offered =
            |tx: &&Tx| outlook.rungs.iter().any(|rung| rung.unconfirmed.contains(tx));
        let suspects = record.ancestors.iter().filter(is_to_be_offered);
        let Some(record) = note_beaten((*slot, record), suspects, records, cx.chain)? else {
            return Ok(judged);
        };
        Ok(Judged { slot: *slot, outlook: Outlook::of(&record, cx.pool, cx.chain), record })
    }

    /// Has the same noted now wherever an `ended` record tells of it, since that is about to be forgotten. Those records
    /// may not have had their turn since the bump.
    pub(crate) fn hand_down_beaten(
        &mut self,
        ended: &Record,
        chain: &dyn ChainView,
    ) -> Result<(), StorageError> {
        let coins = BTreeSet::from_iter(ended.submitted_txs().flat_map(Tx::outpoints));
        let found =
            coins.iter().flat_map(|coin| self.records.catalog.candidates(Subject::Coin(*coin)));
        let heirs = found.filter(|(_, it)| {
            it.is_wanted() && it.has_ancestors && it.submitter == ended.submitter
        });
        for slot in BTreeSet::from_iter(heirs.map(|(slot, _)| slot)) {
            let record = self.records.get(slot)?;
            let suspects = record.ancestors.iter().filter(|tx| {
                tx.outpoints().any(|coin| coins.contains(&coin))
                    && !record.beaten.contains(&tx.txid())
                    && chain.confirmed_height(&tx.txid()).is_none()
            });
            if note_beaten((slot, &record), suspects, &mut self.records, chain)?.is_some() {
                self.make_due(slot);
            }
        }
        Ok(())
    }

    /// Whether a bump has beaten one of these ancestors, and the record has yet to be reconciled and note that.
    pub(crate) fn has_just_lost(
        &self,
        record: &Record,
        txs: &[Tx],
        chain: &dyn ChainView,
    ) -> Result<bool, StorageError> {
        if self.records.catalog.stats().abandoned == 0 {
            return Ok(false);
        }
        for ancestor in record.ancestors.iter().filter(|tx| txs.contains(tx)) {
            if is_beaten(ancestor, record, &self.records, chain)?
                && !is_saved_again(ancestor, record, &self.records)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Adds those of `suspects` that are beaten, and takes away what is saved again. Returns the record if it has changed.
fn note_beaten<'a>(
    (slot, record): (RecordSlot, &Record),
    suspects: impl Iterator<Item = &'a Tx>,
    records: &mut Records,
    chain: &dyn ChainView,
) -> Result<Option<Arc<Record>>, StorageError> {
    let mut beaten = record.beaten.to_vec();
    for ancestor in suspects {
        beaten.extend(is_beaten(ancestor, record, records, chain)?.then(|| ancestor.txid()));
    }
    for tx in Vec::from_iter(beaten.iter().filter_map(|txid| record.find(txid))) {
        if is_saved_again(tx, record, records)? {
            beaten.retain(|txid| *txid != tx.txid());
        }
    }
    if *beaten == *record.beaten {
        return Ok(None);
    }
    let record = Arc::new(Record { beaten: beaten.into(), ..record.clone() });
    let mut body = records.read(slot)?;
    body.record.beaten.clone_from(&record.beaten);
    records.rewrite(slot, &body);
    records.cache.replace(slot, &record);
    Ok(Some(record))
}

/// Whether a later call than that of `descendant` has superseded a record by double-spending `tx`, no wanted record has
/// it, and every record that last had it is superseded, or was abandoned by then.
fn is_beaten(
    tx: &Tx,
    descendant: &Record,
    records: &Records,
    chain: &dyn ChainView,
) -> Result<bool, StorageError> {
    let catalog = &records.catalog;
    let counts = |entry: &Entry| counts_for(descendant, entry, catalog);
    let superseded = records.named(tx.txid(), |entry| counts(entry) && entry.is_superseded).next();
    let Some((_, ended)) = superseded.transpose()? else { return Ok(false) };
    let mut rivals = rivals((tx, descendant.first_called_at()), descendant, records)?;
    // A coin that the chain has spent leaves nothing of `tx` to withhold.
    let value_sat = |coin: &OutPoint| Some(chain.coin(coin)?.value_sat);
    let rival = loop {
        let Some((timestamp, slot)) = rivals.pop() else { return Ok(false) };
        if supersedes(&*records.get(slot)?, &ended, value_sat) {
            break timestamp;
        }
    };
    let may_carry_on = |entry: &Entry| {
        counts(entry)
            && (entry.is_wanted() || !entry.is_superseded && entry.timestamp >= ended.timestamp)
    };
    for found in records.named(tx.txid(), may_carry_on) {
        let (_, holder) = found?;
        let ends_it_before = |entry: &Entry| {
            entry.abandons(holder.submitter) && (holder.timestamp..rival).contains(&entry.timestamp)
        };
        // What has taken `tx` over from `ended` shows that it was not lost there.
        let has_taken_over = holder.is_remainder || supersedes(&holder, &ended, value_sat);
        if has_taken_over
            || holder.names().all(|txid| records.named(txid, ends_it_before).next().is_none())
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether a wanted record has `tx` as a member, from a call that came after every call that double-spent it.
fn is_saved_again(tx: &Tx, descendant: &Record, records: &Records) -> Result<bool, StorageError> {
    let catalog = &records.catalog;
    let is_new = |entry: &Entry| {
        entry.is_wanted() && !entry.is_remainder && counts_for(descendant, entry, catalog)
    };
    let holder = records.named(tx.txid(), is_new).next().transpose()?;
    // A ladder may never show a rung.
    match holder.filter(|(_, it)| it.members.iter().any(|own| own.txid() == tx.txid())) {
        Some((_, holder)) => Ok(rivals((tx, holder.timestamp), descendant, records)?.is_empty()),
        None => Ok(false),
    }
}

/// The records after this stamp that double-spend `tx`, each with its own, earliest first.
fn rivals(
    (tx, since): (&Tx, Timestamp),
    descendant: &Record,
    records: &Records,
) -> Result<Vec<(Timestamp, RecordSlot)>, StorageError> {
    let (catalog, mut found) = (&records.catalog, Vec::new());
    let counts = |entry: &Entry| entry.timestamp > since && counts_for(descendant, entry, catalog);
    for slot in catalog.suspects((tx.txid(), tx.outpoints()), counts, || false) {
        found.extend(
            double_spends(&*records.get(slot)?, tx).then_some((catalog[slot].timestamp, slot)),
        );
    }
    found.sort_unstable();
    Ok(found)
}

/// Whether another record has a say in which ancestors of `descendant` are beaten.
fn counts_for(descendant: &Record, other: &Entry, catalog: &Catalog) -> bool {
    other.submitter == descendant.submitter
        && other.kind != RecordKind::Abandonment
        && catalog.is_committed(other)
}
