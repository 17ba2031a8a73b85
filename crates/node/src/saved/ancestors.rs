//! Finding the ancestors that are saved with a record.
//!
//! A record keeps its unconfirmed ancestors, so that it can be offered to an empty pool. It also keeps
//! those that had only just confirmed. A node that sees a reorganization undo these finds them in the
//! old blocks, but one whose chain data was lost meanwhile never sees those blocks. It could not
//! broadcast the ancestors again, nor tell whether the new chain conflicts with them. Of those that
//! are too large, or whose blocks are pruned, it keeps a [`Sketch`], which is enough for the second.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ferro_chain::{ChainView, GENESIS_TXID, OutPoint, Tx, Txid, YOUNG_BLOCKS};
use ferro_pool::Pool;

use super::limits::{MAX_CONFIRMED_BYTES, MAX_DISTANT_TXS, MAX_QUESTIONS, MAX_SKETCHES, Size};
use super::record::Record;

/// Ancestors with more confirmations than this are taken to be there for good.
const MAX_CONFIRMATIONS: u32 = YOUNG_BLOCKS;
/// Limits the search beyond a record's own parents, so that the end of a long chain stays cheap to save.
const MAX_CONFIRMED_LOOKUPS: usize = 16;

/// As much of an ancestor as shows whether the chain conflicts with it.
pub(super) struct Sketch {
    pub(super) txid: Txid,
    pub(super) coins: Vec<OutPoint>,
}

impl Sketch {
    pub(super) fn of(tx: &Tx) -> Self {
        Self { txid: tx.txid(), coins: tx.outpoints().collect() }
    }
}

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

/// The `unknown` parents that `record` had no room for, and their ancestors, as far as `source` has them.
pub(super) fn distant(
    record: &Record,
    unknown: impl Iterator<Item = Txid>,
    mut source: impl FnMut(&Txid) -> Option<Tx>,
) -> Vec<Tx> {
    let mut wanted: VecDeque<Txid> = unknown.collect();
    let mut asked: BTreeSet<Txid> = record.all_txs().map(Tx::txid).collect();
    let (mut found, mut questions) = (Vec::new(), 0);
    while let Some(txid) = wanted.pop_front().filter(|_| found.len() < MAX_DISTANT_TXS) {
        if asked.insert(txid)
            && let Some(tx) = source(&txid).filter(|tx| !tx.is_coinbase())
        {
            questions += tx.outpoints().count();
            if questions > MAX_QUESTIONS {
                break;
            }
            wanted.extend(parents(&tx));
            found.push(tx);
        }
    }
    found
}

/// The ancestors of `record` that confirmed in the last few blocks: whole, or sketched in what room is left.
/// The last is whether it may have left out any, or any part of one.
pub(super) fn recently_confirmed(
    record: &Record,
    chain: &dyn ChainView,
) -> (Vec<Tx>, Vec<Sketch>, bool) {
    let min_height = (chain.tip().height + 1).saturating_sub(MAX_CONFIRMATIONS);
    let (mut lookups_left, mut bytes_left) = (MAX_CONFIRMED_LOOKUPS, MAX_CONFIRMED_BYTES);
    let mut misfits = Vec::new();
    let coins = record.all_txs().flat_map(Tx::outpoints);
    let coins: BTreeMap<Txid, OutPoint> = coins.map(|coin| (coin.txid, coin)).collect();
    let pruned =
        |txid: &Txid| Some(Sketch { txid: *txid, coins: chain.pruned_spends(txid, min_height)? });
    let whole = missing_from(record, |txid| {
        match coins.get(txid) {
            _ if misfits.len() == MAX_SKETCHES => return None,
            None => lookups_left = lookups_left.checked_sub(1)?,
            // The pool has just read these coins, and most are old enough to save a search of the disk.
            Some(coin) if chain.coin(coin).is_some_and(|it| it.height < min_height) => return None,
            Some(_) => {}
        }
        let Some(tx) = chain.confirmed_tx(txid, min_height) else {
            misfits.extend(pruned(txid));
            return None;
        };
        // One that is too large has cost a read too.
        let Some(left) = bytes_left.checked_sub(tx.bytes().len()) else {
            misfits.push(Sketch::of(&tx));
            return None;
        };
        bytes_left = left;
        Some(tx)
    });
    let is_partial = lookups_left == 0 || !misfits.is_empty();
    let further = |txid: &Txid| {
        lookups_left = lookups_left.checked_sub(1)?;
        chain.confirmed_tx(txid, min_height).map(|tx| Sketch::of(&tx)).or_else(|| pruned(txid))
    };
    (whole, sketch(misfits, further, bytes_left), is_partial)
}

/// As many of `txs` as fit, and then of the ancestors of those that `source` has.
fn sketch(
    txs: Vec<Sketch>,
    mut source: impl FnMut(&Txid) -> Option<Sketch>,
    mut bytes_left: usize,
) -> Vec<Sketch> {
    let mut asked: BTreeSet<Txid> = txs.iter().map(|it| it.txid).collect();
    let (mut txs, mut sketches) = (VecDeque::from(txs), Vec::new());
    while let Some(tx) = txs.pop_front().filter(|_| sketches.len() < MAX_SKETCHES) {
        // A txid with its count and any heading takes no more than two coins.
        let Some(left) = bytes_left.checked_sub((tx.coins.len() + 2) * size_of::<OutPoint>())
        else {
            continue;
        };
        bytes_left = left;
        let parents = tx.coins.iter().map(|coin| coin.txid).filter(|it| *it != *GENESIS_TXID);
        txs.extend(parents.filter(|it| asked.insert(*it)).filter_map(|it| source(&it)));
        sketches.push(tx);
    }
    sketches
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
