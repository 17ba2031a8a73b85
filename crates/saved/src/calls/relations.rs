//! How a new record stands to those that are saved: which it repeats, and which it ends.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ferro_chain::{ChainView, Coin, GENESIS_TXID, OutPoint, Tx, Txid};
use ferro_pool::blockers::Subject;

use crate::ancestors::pooled_tx;
use crate::catalog::{Catalog, Entry, RecordSlot};
use crate::context::Context;
use crate::disk::format::Serial;
use crate::reconciler::Reconciler;
use crate::record::{Record, RecordKind};
use crate::records::Records;
use crate::supersede::telling_coins;

/// A coin that this many records spend is not worth counting further.
pub(super) const CROWD: usize = 8;

/// What a call that anybody can make, again and again, may read of other records: a few milliseconds' worth.
const MAX_READ_RECORDS: usize = 256;
const MAX_READ_BYTES: u64 = 4 << 20;

/// A record that may end while a write is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Handle {
    slot: RecordSlot,
    pub serial: Serial,
}

/// What saving a record would mean for the others.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Relations {
    /// The earlier record with the same members.
    pub repeats: Option<Handle>,
    /// The records that it abandons or supersedes. They stay on disk, idle, and go on ending others:
    /// what supersedes a record need not supersede what that record did.
    pub ends: Vec<Handle>,
}

impl Handle {
    pub fn of(slot: RecordSlot, catalog: &Catalog) -> Self {
        Self { slot, serial: catalog[slot].serial }
    }

    /// Where the record is, if it has not ended.
    pub fn slot(self, catalog: &Catalog) -> Option<RecordSlot> {
        catalog.get(self.slot).filter(|entry| entry.serial == self.serial).map(|_| self.slot)
    }

    /// The same, if a client still wants it.
    pub fn wanted_slot(self, catalog: &Catalog) -> Option<RecordSlot> {
        self.slot(catalog).filter(|slot| catalog[*slot].is_wanted())
    }
}

/// The records that spend a coin, and now and then another.
pub(super) fn spenders(
    coin: OutPoint,
    catalog: &Catalog,
) -> impl Iterator<Item = (RecordSlot, &Entry)> {
    catalog
        .candidates(Subject::Coin(coin))
        .filter(|(_, entry)| entry.kind != RecordKind::Abandonment)
}

/// Among these are all that `record` would supersede.
pub(super) fn live_rivals(
    record: &Record,
    catalog: &Catalog,
    cx: &Context<'_>,
) -> BTreeSet<RecordSlot> {
    let coins = telling_coins(record, |coin| spenders(coin, catalog).take(CROWD).count());
    let coins = BTreeSet::from_iter(coins);
    let is_live = |entry: &Entry| entry.is_wanted() && entry.submitter == record.submitter;
    let of = |tx: &Tx| {
        let telling = tx.outpoints().filter(|coin| coins.contains(coin));
        catalog.suspects((tx.txid(), telling), is_live, || cx.knows(tx))
    };
    record.package(record.rung_count() - 1).flat_map(of).collect()
}

/// As many of these records as one call may read: the open ones, and then the others, latest first.
pub(crate) fn readable(slots: BTreeSet<RecordSlot>, catalog: &Catalog) -> Vec<RecordSlot> {
    let (mut slots, mut bytes) = (Vec::from_iter(slots), 0);
    slots.sort_by_key(|slot| Reverse((catalog[*slot].is_open(), catalog[*slot].timestamp)));
    slots.truncate(MAX_READ_RECORDS);
    slots.retain(|slot| {
        let has_room = bytes < MAX_READ_BYTES;
        bytes += u64::from(catalog[*slot].disk_bytes);
        has_room
    });
    slots
}

/// What a coin is worth, spent or not, if its transaction can still be found.
pub(super) fn value_now(coin: &OutPoint, reconciler: &Reconciler, cx: &Context<'_>) -> Option<u64> {
    let find =
        |txid: &Txid| pooled_tx(cx.pool, txid).or_else(|| reconciler.scanner.undone_tx(txid));
    value_sat(coin, cx.chain, find)
}

/// The same, as far as a node can tell when nothing is pooled.
pub(super) fn value_at_start(
    coin: &OutPoint,
    records: &Records,
    chain: &dyn ChainView,
) -> Option<u64> {
    value_sat(coin, chain, |txid| records.shared.get(txid).cloned())
}

fn value_sat(
    coin: &OutPoint,
    chain: &dyn ChainView,
    find_unconfirmed: impl Fn(&Txid) -> Option<Tx>,
) -> Option<u64> {
    let genesis = (coin.txid == *GENESIS_TXID).then(Coin::genesis);
    genesis.or_else(|| chain.coin(coin)).map(|coin| coin.value_sat).or_else(|| {
        let parent = find_unconfirmed(&coin.txid).or_else(|| chain.confirmed_tx(&coin.txid, 0))?;
        Some(parent.output(coin.vout)?.value_sat)
    })
}
