//! How a new record stands to those that are saved: which it repeats, ends or abandons, and which
//! have later stamps.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use ferro_chain::{Coin, GENESIS_TXID, OutPoint, Tx};
use ferro_pool::blockers::Subject;

use crate::StorageError;
use crate::saved::ancestors::pooled_tx;
use crate::saved::catalog::{Catalog, Entry, RecordSlot};
use crate::saved::context::Context;
use crate::saved::disk::format::Serial;
use crate::saved::order::Stamp;
use crate::saved::reconciler::Reconciler;
use crate::saved::record::{Record, RecordKind};
use crate::saved::records::Records;
use crate::saved::scanner::BlockScanner;
use crate::saved::supersede::{supersedes, telling_coins};

/// A coin that this many records spend is not worth counting further.
const CROWD: usize = 8;

/// A record that may end while a write is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Handle {
    slot: RecordSlot,
    pub serial: Serial,
}

/// What saving a record would mean for the others.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Relations {
    /// The record with the same members, whatever its stamp.
    pub repeats: Option<Handle>,
    /// The packages that it supersedes, which are deleted.
    pub supersedes: Vec<Handle>,
    /// The records that it ends and that stay on disk, idle: those that it abandons, and the ladders
    /// that it supersedes. What supersedes a ladder need not supersede what that ladder did, nor an
    /// earlier ladder that shares a rung with it, so a node that was away could bring those back.
    pub abandons: Vec<Handle>,
    /// Whether a later record supersedes it.
    pub is_superseded: bool,
    /// Whether a later abandonment names one of its members.
    pub is_abandoned: bool,
    /// The highest stamp among the related records that are later than this one, if there are any.
    /// It would need a higher stamp to take full effect.
    pub later_stamp: Option<Stamp>,
}

impl Handle {
    /// Where the record is, if it has not ended.
    pub fn slot(self, catalog: &Catalog) -> Option<RecordSlot> {
        catalog.get(self.slot).filter(|entry| entry.serial == self.serial).map(|_| self.slot)
    }
}

impl Relations {
    pub fn of(
        record: &Record,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Self, StorageError> {
        let (mut relations, records) = (Self::default(), &reconciler.records);
        relations.find_repeat(record, records)?;
        if record.kind() == RecordKind::Abandonment {
            relations.find_holders(record, records)?;
        } else {
            relations.find_abandonments(record, records)?;
            relations.find_rivals(record, reconciler, cx)?;
        }
        Ok(relations)
    }

    fn find_repeat(&mut self, record: &Record, records: &Records) -> Result<(), StorageError> {
        let id = LazyCell::new(|| record.id());
        let txid = record.names().last().expect("every record has a name");
        for found in records.named(txid, |entry| entry.id == *id) {
            let (slot, other) = found?;
            if other.is_same(record) {
                self.repeats = Some(handle(slot, records));
                // The same stamp again is the same call again.
                self.meet(Some(other.stamp).filter(|stamp| *stamp > record.stamp));
                break;
            }
        }
        Ok(())
    }

    fn find_holders(&mut self, record: &Record, records: &Records) -> Result<(), StorageError> {
        for found in record.names().flat_map(|txid| records.named(txid, Entry::is_wanted)) {
            let (slot, holder) = found?;
            if holder.stamp > record.stamp {
                self.meet(Some(holder.stamp));
            } else {
                self.abandons.push(handle(slot, records));
            }
        }
        Ok(())
    }

    fn find_abandonments(
        &mut self,
        record: &Record,
        records: &Records,
    ) -> Result<(), StorageError> {
        let is_later = |it: &Entry| it.kind == RecordKind::Abandonment && it.stamp >= record.stamp;
        for found in record.names().flat_map(|txid| records.named(txid, is_later)) {
            self.is_abandoned = true;
            self.meet(Some(found?.1.stamp));
        }
        Ok(())
    }

    fn find_rivals(
        &mut self,
        record: &Record,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        let records = &reconciler.records;
        let spenders = |coin: OutPoint| {
            let filed = records.catalog.find(Subject::Coin(coin));
            filed.filter(|(_, entry)| entry.kind != RecordKind::Abandonment)
        };
        let all_spenders = || record.submitted_txs().flat_map(Tx::outpoints).flat_map(spenders);
        // Nearly always nobody else spends its coins.
        if all_spenders().next().is_none() {
            return Ok(());
        }
        let coins = telling_coins(record, |coin| spenders(coin).take(CROWD).count());
        let earlier = coins.into_iter().flat_map(spenders);
        let earlier = earlier.filter(|(_, it)| it.is_wanted() || it.kind != RecordKind::Ladder);
        let later = all_spenders().filter(|(_, entry)| entry.stamp > record.stamp);
        let value_sat = |coin: &OutPoint| value_sat(coin, &reconciler.scanner, cx);
        for slot in earlier.chain(later).map(|(slot, _)| slot).collect::<BTreeSet<RecordSlot>>() {
            let other = records.get(slot)?;
            if other.stamp > record.stamp && supersedes(&other, record, value_sat) {
                self.is_superseded = true;
                self.meet(Some(other.stamp));
            } else if supersedes(record, &other, value_sat) {
                match other.kind() {
                    _ if other.stamp >= record.stamp => self.meet(Some(other.stamp)),
                    RecordKind::Ladder => self.abandons.push(handle(slot, records)),
                    _ => self.supersedes.push(handle(slot, records)),
                }
            }
        }
        Ok(())
    }

    fn meet(&mut self, stamp: Option<Stamp>) {
        self.later_stamp = self.later_stamp.max(stamp);
    }
}

fn handle(slot: RecordSlot, records: &Records) -> Handle {
    Handle { slot, serial: records.catalog[slot].serial }
}

/// What a coin is worth, spent or not, if its transaction can still be found.
fn value_sat(coin: &OutPoint, scanner: &BlockScanner, cx: &Context<'_>) -> Option<u64> {
    let genesis = (coin.txid == *GENESIS_TXID).then(Coin::genesis);
    genesis.or_else(|| cx.chain.coin(coin)).map(|coin| coin.value_sat).or_else(|| {
        let parent = pooled_tx(cx.pool, &coin.txid)
            .or_else(|| scanner.undone_tx(&coin.txid))
            .or_else(|| cx.chain.confirmed_tx(&coin.txid, 0))?;
        Some(parent.output(coin.vout)?.value_sat)
    })
}
