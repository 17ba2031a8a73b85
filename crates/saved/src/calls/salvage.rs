//! Working out again which records have ended, at the first start after a salvage.
//!
//! A record state or a deletion may be lost, and then the record looks live. What ended it is still there, and so
//! is known to every restore, which would therefore change nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{ChainView, OutPoint, Txid};
use ferro_pool::blockers::Subject;

use super::relations::{CROWD, value_at_start};
use crate::StorageError;
use crate::catalog::{Entry, RecordSlot};
use crate::event::Ending;
use crate::reconciler::Reconciler;
use crate::record::{Record, RecordKind};
use crate::records::Records;
use crate::startup_index::{SALVAGE_MARK, StartupIndex};
use crate::supersede::{supersedes, telling_coins};

/// The live records that spend each coin, by the transaction with which they do.
#[derive(Default)]
struct Spenders(BTreeMap<OutPoint, BTreeMap<Txid, Vec<RecordSlot>>>);

/// Does nothing unless the disk has the mark. That goes last, so a start that is cut short is done again.
pub(crate) fn end_again(
    reconciler: &mut Reconciler,
    chain: &dyn ChainView,
) -> Result<(), StorageError> {
    if !StartupIndex::is_salvage_mark(&reconciler.records.store)? {
        return Ok(());
    }
    let catalog = &reconciler.records.catalog;
    let all = catalog.range(0..catalog.slot_count());
    let mut all = Vec::from_iter(all.map(|(slot, entry)| (entry.id, Reverse(entry.serial), slot)));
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
    let all = all.iter().map(|(.., slot)| *slot);
    abandon_again(all.clone(), reconciler, chain)?;
    supersede_again(all, reconciler, chain)?;
    // Clients heard of these endings when they happened.
    reconciler.events.drain().for_each(drop);
    reconciler.records.store.delete_later(SALVAGE_MARK.0);
    Ok(())
}

fn abandon_again(
    all: impl Iterator<Item = RecordSlot>,
    reconciler: &mut Reconciler,
    chain: &dyn ChainView,
) -> Result<(), StorageError> {
    let (records, mut ended) = (&reconciler.records, BTreeSet::new());
    let all = all.filter_map(|slot| Some((slot, records.catalog.get(slot)?)));
    for (slot, own) in all.filter(|(_, entry)| entry.kind == RecordKind::Abandonment) {
        let is_earlier = |entry: &Entry| {
            entry.is_wanted() && own.abandons(entry.submitter) && entry.recency() < own.recency()
        };
        let abandonment = records.get(slot)?;
        for found in abandonment.names().flat_map(|txid| records.named(txid, is_earlier)) {
            let (slot, holder) = found?;
            if abandonment.may_follow(&holder) {
                ended.extend(records.remainders_of(slot, &holder)?.into_iter().chain([slot]));
            }
        }
    }
    ended.into_iter().for_each(|slot| reconciler.retire(slot, Ending::Abandoned, chain));
    Ok(())
}

/// Goes from each record, idle or not, to those that it ends, as its call did. The other way round, each would
/// have to read every later spender of its coins.
fn supersede_again(
    all: impl Iterator<Item = RecordSlot>,
    reconciler: &mut Reconciler,
    chain: &dyn ChainView,
) -> Result<(), StorageError> {
    let mut spenders = Spenders::default();
    for slot in all {
        let records = &reconciler.records;
        if records.catalog.get(slot).is_none_or(|entry| entry.kind == RecordKind::Abandonment) {
            continue;
        }
        let record = records.get(slot)?;
        for rival in spenders.rivals(slot, &record, records)? {
            let records = &reconciler.records;
            let other = records.get(rival)?;
            if supersedes(&record, &other, |coin| value_at_start(coin, records, chain)) {
                reconciler.retire(rival, Ending::Superseded, chain);
            }
        }
    }
    Ok(())
}

impl Spenders {
    /// The live records that the one in `slot` may have superseded. To share a parent makes none a rival.
    fn rivals(
        &mut self,
        slot: RecordSlot,
        record: &Record,
        records: &Records,
    ) -> Result<BTreeSet<RecordSlot>, StorageError> {
        let filed = |coin| records.catalog.candidates(Subject::Coin(coin));
        let mut rivals = BTreeSet::new();
        for coin in telling_coins(record, |coin| filed(coin).take(CROWD).count()) {
            if !self.0.contains_key(&coin) {
                let live = || filed(coin).filter(|found| found.1.is_wanted()).map(|found| found.0);
                if live().all(|other| other == slot) {
                    continue;
                }
                let by_txid = self.0.entry(coin).or_default();
                for other in live() {
                    if let Some(txid) = spender(coin, &*records.get(other)?) {
                        by_txid.entry(txid).or_default().push(other);
                    }
                }
            }
            let own = spender(coin, record);
            let others = self.0[&coin].iter().filter(|(txid, _)| Some(**txid) != own);
            rivals.extend(others.flat_map(|(_, slots)| slots).filter(|other| {
                let entry = &records.catalog[**other];
                entry.is_wanted() && entry.recency() < records.catalog[slot].recency()
            }));
        }
        Ok(rivals)
    }
}

/// The dearest of a record's transactions that spends `coin`.
fn spender(coin: OutPoint, record: &Record) -> Option<Txid> {
    let spending = record.submitted_txs().filter(|tx| tx.outpoints().any(|spent| spent == coin));
    spending.last().map(|tx| tx.txid())
}
