//! Working out again which records have ended, at the first start after a salvage.
//!
//! A note or a deletion may be lost, and then the record looks live. What ended it is still there, and so
//! is known to every refill and restore, which would therefore change nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{ChainView, OutPoint, Txid};
use ferro_pool::blockers::Subject;

use super::search::{relations_at_start, relations_to_abandonments};
use crate::StorageError;
use crate::saved::calls::relations::{CROWD, value_at_start};
use crate::saved::catalog::RecordSlot;
use crate::saved::census::{Census, SALVAGE_MARK};
use crate::saved::event::Ending;
use crate::saved::reconciler::Reconciler;
use crate::saved::record::{Record, RecordKind};
use crate::saved::records::Records;
use crate::saved::supersede::{supersedes, telling_coins};

/// The live records that spend each coin, by the transaction with which they do.
#[derive(Default)]
struct Spenders(BTreeMap<OutPoint, BTreeMap<Txid, Vec<RecordSlot>>>);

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
            if is_abandonment {
                let relations = relations_at_start(&record, &reconciler.records, chain)?;
                let catalog = &reconciler.records.catalog;
                for old in Vec::from_iter(relations.ends.iter().filter_map(|it| it.slot(catalog))) {
                    reconciler.retire_by(old, (Ending::Abandoned, &record.order), chain);
                }
                continue;
            }
            let relations = relations_to_abandonments(&record, &reconciler.records)?;
            if relations.is_abandoned {
                reconciler.retire(slot, Ending::Abandoned, chain);
            } else if relations.is_superseded {
                reconciler.retire(slot, Ending::Superseded, chain);
            }
        }
    }
    supersede_again(all.iter().map(|it| it.2), reconciler, chain)?;
    // Clients heard of these endings when they happened.
    reconciler.events.drain().for_each(drop);
    reconciler.records.store.delete_later(SALVAGE_MARK.0);
    Ok(())
}

/// Goes from each record, idle or not, to those that it ends, as its call did. The other way round, each would
/// have to read every later spender of its coins.
fn supersede_again(
    all: impl Iterator<Item = RecordSlot>,
    reconciler: &mut Reconciler,
    chain: &dyn ChainView,
) -> Result<(), StorageError> {
    let (mut spenders, mut partly_ended) = (Spenders::default(), BTreeSet::new());
    for slot in all {
        let records = &reconciler.records;
        if records.catalog.get(slot).is_none_or(|it| it.kind == RecordKind::Abandonment) {
            continue;
        }
        let record = records.get(slot)?;
        for rival in spenders.rivals(slot, &record, records)? {
            let records = &reconciler.records;
            let other = records.get(rival)?;
            if other.order.has_seen(&record.order)
                || !other.order.own_marks().any(|mark| record.order.reaches(mark))
                || !supersedes(&record, &other, |coin| value_at_start(coin, records, chain))
            {
                continue;
            }
            if record.order.has_seen(&other.order) {
                reconciler.retire(rival, Ending::Superseded, chain);
            } else {
                partly_ended.insert(rival);
            }
        }
    }
    // Several calls saved these, and other endings may have seen the rest.
    for slot in partly_ended {
        let records = &reconciler.records;
        if !records.catalog[slot].is_idle()
            && relations_at_start(&*records.get(slot)?, records, chain)?.is_superseded
        {
            reconciler.retire(slot, Ending::Superseded, chain);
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
        let filed = |coin| records.catalog.find(Subject::Coin(coin));
        let mut rivals = BTreeSet::new();
        for coin in telling_coins(record, |coin| filed(coin).take(CROWD).count()) {
            if !self.0.contains_key(&coin) {
                let live = || filed(coin).filter(|it| it.1.is_wanted()).map(|it| it.0);
                if live().all(|it| it == slot) {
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
            rivals.extend(others.flat_map(|(_, slots)| slots).filter(|it| {
                let entry = &records.catalog[**it];
                entry.is_wanted() && entry.mark().is_none_or(|mark| record.order.reaches(mark))
            }));
        }
        Ok(rivals)
    }
}

/// The dearest of a record's transactions that spends `coin`.
fn spender(coin: OutPoint, record: &Record) -> Option<Txid> {
    let spending = record.submitted_txs().filter(|tx| tx.outpoints().any(|it| it == coin));
    spending.last().map(|tx| tx.txid())
}
