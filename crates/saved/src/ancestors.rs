//! Finding the ancestors that are saved with a record.
//!
//! A record keeps its unconfirmed ancestors, so that it can be offered to an empty pool. It also keeps
//! those that had only just confirmed. A node that sees a reorganization undo these finds them in the
//! old blocks, but one whose chain data was lost meanwhile never sees those blocks. It could not
//! broadcast the ancestors again, nor tell whether the new chain conflicts with them. If it lacks one
//! all the same, the record's state is `unknown`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ferro_chain::{ChainView, GENESIS_TXID, OutPoint, Tx, Txid};
use ferro_pool::Pool;

use super::limits::{MAX_CONFIRMED_BYTES, Size};
use super::record::Record;

/// Ancestors with more confirmations than this are taken to be there for good.
pub(super) const MAX_CONFIRMATIONS: u32 = 6;
/// Limits the search beyond a record's own parents, so that the end of a long chain stays cheap to save.
const MAX_CONFIRMED_LOOKUPS: usize = 16;
/// Each ancestor that turns out to be too large has cost a read of the disk.
const MAX_MISFITS: usize = 16;

/// The ancestors of `record` that it lacks and that `source` has, nearest first.
pub(super) fn missing_from(
    record: &Record,
    mut source: impl FnMut(&Txid) -> Option<Tx>,
) -> Vec<Tx> {
    let mut size = Size::of(record);
    let mut wanted: VecDeque<Txid> = record.all_txs().flat_map(parents).collect();
    let mut asked: BTreeSet<Txid> = record.all_txs().map(Tx::txid).collect();
    let mut found = Vec::new();
    while let Some(txid) = wanted.pop_front() {
        // A coinbase goes with its block, and no pool would take it.
        if asked.insert(txid)
            && let Some(tx) = source(&txid).filter(|tx| !tx.is_coinbase())
        {
            size = size.with(&tx, record.rung_count());
            if size.check_work().is_err() {
                break;
            }
            wanted.extend(parents(&tx));
            found.push(tx);
        }
    }
    found
}

/// The ancestors of `record` that confirmed in the last few blocks, as far as they fit, and whether it may
/// have left out any.
pub(super) fn recently_confirmed(record: &Record, chain: &dyn ChainView) -> (Vec<Tx>, bool) {
    confirmed_from((chain.tip().height + 1).saturating_sub(MAX_CONFIRMATIONS), record, chain)
}

/// The same for a record that was saved at an unknown height. If not all fit, the latest come first.
pub(super) fn latest_confirmed(record: &Record, chain: &dyn ChainView) -> Vec<Tx> {
    let (mut older, is_partial) = confirmed_from(0, record, chain);
    let (mut latest, mut too_low, mut fitting) = (Vec::new(), 0u32, chain.tip().height + 1);
    while is_partial && too_low + 1 < fitting {
        let height = too_low.midpoint(fitting);
        match confirmed_from(height, record, chain) {
            (all, false) => (latest, fitting) = (all, height),
            (some, true) => (older, too_low) = (some, height),
        }
    }
    filled_up(latest, older)
}

/// Confirmed ancestors, and as many `others` as fit beside them.
pub(super) fn filled_up(mut kept: Vec<Tx>, others: Vec<Tx>) -> Vec<Tx> {
    let mut room = MAX_CONFIRMED_BYTES.saturating_sub(kept.iter().map(|tx| tx.bytes().len()).sum());
    for tx in others {
        if find_tx(&kept, &tx.txid()).is_none()
            && let Some(left) = room.checked_sub(tx.bytes().len())
        {
            room = left;
            kept.push(tx);
        }
    }
    kept
}

fn confirmed_from(min_height: u32, record: &Record, chain: &dyn ChainView) -> (Vec<Tx>, bool) {
    let (mut lookups_left, mut bytes_left) = (MAX_CONFIRMED_LOOKUPS, MAX_CONFIRMED_BYTES);
    let mut misfits = 0;
    let coins = record.all_txs().flat_map(Tx::outpoints);
    let coins: BTreeMap<Txid, OutPoint> = coins.map(|coin| (coin.txid, coin)).collect();
    let found = missing_from(record, |txid| {
        match coins.get(txid) {
            _ if misfits == MAX_MISFITS => return None,
            None => lookups_left = lookups_left.checked_sub(1)?,
            // The pool has just read these coins, and most are old enough to save a search of the disk.
            Some(coin) if chain.coin(coin).is_some_and(|found| found.height < min_height) => {
                return None;
            }
            Some(_) => {}
        }
        let tx = chain.confirmed_tx(txid, min_height)?;
        let Some(left) = bytes_left.checked_sub(tx.bytes().len()) else {
            misfits += 1;
            return None;
        };
        bytes_left = left;
        Some(tx)
    });
    (found, lookups_left == 0 || misfits > 0)
}

/// The one of `txs` that has this txid, followed by its ancestors among them.
pub(super) fn family_among(txid: Txid, txs: &[Tx]) -> Vec<Tx> {
    let (mut family, mut next) = (Vec::from_iter(find_tx(txs, &txid)), 0);
    while let Some(child) = family.get(next).cloned() {
        for parent in parents(&child) {
            if find_tx(&family, &parent).is_none() {
                family.extend(find_tx(txs, &parent));
            }
        }
        next += 1;
    }
    family
}

pub(super) fn pooled_tx(pool: &Pool, txid: &Txid) -> Option<Tx> {
    pool.tx(pool.key_of(txid)?).cloned()
}

pub(super) fn find_tx(txs: &[Tx], txid: &Txid) -> Option<Tx> {
    txs.iter().find(|tx| tx.txid() == *txid).cloned()
}

/// The txids that `tx` spends from, apart from the genesis coins'.
pub(super) fn parents(tx: &Tx) -> impl Iterator<Item = Txid> {
    tx.outpoints().map(|coin| coin.txid).filter(|txid| *txid != *GENESIS_TXID)
}
