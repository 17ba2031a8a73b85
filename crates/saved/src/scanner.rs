//! Finds the records that blocks concern, and keeps those blocks until the records have been reconciled.
//!
//! Each transaction of a block is looked up in the catalog, so the work follows the size of the block
//! and not the number of records. If few records are open, each is looked up in the block instead.
//! Either is done in slices, and nothing waits for it: a reconciliation asks the chain, so it is right at any time.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use ferro_chain::{
    Block, BlockReader, OutPoint, StoreError, Tx, Txid, UndoneBlock, UndoneTxs, prefetch,
};
use ferro_pool::blockers::Subject;

use super::catalog::{Catalog, Entry, RecordSlot, SavedStats, State};
use super::records::Records;

/// About a millisecond. In tests, so few that everything happens between two slices.
const TXS_PER_SLICE: usize = if cfg!(test) { 1 } else { 1_024 };
/// Looking up one record in a block costs about as much as the reverse for this many transactions.
const TXS_PER_RECORD: u64 = 16;
/// Passing over this many settled records costs as much as one transaction.
const SLOTS_PER_TX: u64 = 16;
/// A node that is catching up must not keep the whole chain. Beyond this the oldest blocks go, and leave only their conflicts.
const MAX_CONNECTED_TXS: usize = if cfg!(test) { 500 } else { 500_000 };
/// The same bound for the conflicts that are kept from those, and from blocks on the disk.
const MAX_RIVAL_BYTES: usize = 64 << 20;

/// What is asked of a block.
pub trait BlockContents: Send + Sync {
    fn txs(&self) -> &[Tx];
    fn find(&self, txid: &Txid) -> Option<&Tx>;
    fn spender(&self, coin: &OutPoint) -> Option<&Tx>;
}

/// A block that has joined the chain.
pub enum Joined {
    /// It has just been validated.
    InMemory(Arc<dyn BlockContents>),
    /// The stages of a deep reorganization went past it.
    Stored(Arc<dyn UndoneTxs>),
}

/// The blocks that have lately joined or left the chain.
#[derive(Default)]
pub(super) struct BlockScanner {
    unread: VecDeque<Reading>,
    /// With their heights, lowest first.
    connected: VecDeque<(u32, Arc<dyn BlockContents>)>,
    connected_txs: usize,
    /// What stored blocks spend of the records' coins, with the heights, and the size of all that.
    rivals: BTreeMap<OutPoint, (u32, Tx)>,
    rival_bytes: usize,
    undone: Vec<Arc<dyn UndoneTxs>>,
    /// The last height below all the blocks that it reads from the disk.
    fork_height: Option<u32>,
    recalled: Vec<Recalled>,
    /// The records whose last reconciliation ended in a failed read. They may still need the undone blocks.
    pub(super) unreadable: BTreeSet<RecordSlot>,
    /// The lowest of the undone blocks that are kept only for those.
    kept_height: Option<u32>,
    /// The conflicts in these blocks that each record's clients have been told of.
    pub(super) told: BTreeSet<(RecordSlot, Txid)>,
}

/// A block that an earlier run undid. It is read only if a record lacks a parent, which is rare.
struct Recalled {
    height: u32,
    reader: BlockReader,
    block: OnceCell<Option<UndoneBlock>>,
}

struct Reading {
    block: Unread,
    position: usize,
}

enum Unread {
    Connected(Arc<dyn BlockContents>),
    /// It may have to be read from the disk.
    Undone(Arc<dyn UndoneTxs>),
    /// A connected block that is on the disk, with its height.
    Stored(u32, Arc<dyn UndoneTxs>),
    /// One that is no longer kept in memory once it has been read, with its height.
    Dropped(u32, Arc<dyn BlockContents>),
    /// A connected block, for which the catalog is read.
    ByRecords(Arc<dyn BlockContents>),
}

impl BlockScanner {
    /// Follows the chain to a tip of this height. Both lists are lowest block first.
    pub(super) fn handle_tip_change(
        &mut self,
        undone: Vec<Arc<dyn UndoneTxs>>,
        connected: Vec<Joined>,
        tip_height: u32,
        records: &Records,
    ) {
        let fork_height = tip_height - connected.len() as u32;
        if !undone.is_empty() || matches!(connected.first(), Some(Joined::Stored(_))) {
            self.rivals.retain(|_, (height, _)| *height <= fork_height);
            self.fork_height =
                Some(self.fork_height.map_or(fork_height, |lowest| lowest.min(fork_height)));
            self.connected.retain(|(height, _)| *height <= fork_height);
            self.connected_txs = self.connected.iter().map(|(_, block)| block.txs().len()).sum();
        }
        for block in undone {
            self.unread.push_back(Reading { block: Unread::Undone(block.clone()), position: 0 });
            self.undone.push(block);
        }
        for (height, block) in (fork_height + 1..).zip(connected) {
            let block = match block {
                Joined::InMemory(block) => block,
                Joined::Stored(block) => {
                    let block = Unread::Stored(height, block);
                    self.unread.push_back(Reading { block, position: 0 });
                    continue;
                }
            };
            let has_few = has_few_open(records, &*block);
            let way = if has_few { Unread::ByRecords } else { Unread::Connected };
            self.unread.push_back(Reading { block: way(block.clone()), position: 0 });
            self.connected_txs += block.txs().len();
            self.connected.push_back((height, block));
        }
        while self.connected_txs > MAX_CONNECTED_TXS
            && self.connected.len() > 1
            && let Some((height, oldest)) = self.connected.pop_front()
        {
            self.connected_txs -= oldest.txs().len();
            let is_oldest = |it: &&mut Reading| matches!(&it.block, Unread::Connected(block) | Unread::ByRecords(block) if Arc::ptr_eq(block, &oldest));
            if let Some(reading) =
                self.unread.iter_mut().find(is_oldest).filter(|_| !records.catalog.is_empty())
            {
                *reading = Reading { block: Unread::Dropped(height, oldest), position: 0 };
            }
        }
    }

    /// Shows `wake` the records that the next slice concerns: with `true` once for each of their transactions
    /// that it confirms.
    pub(super) fn read_slice(&mut self, records: &Records, mut wake: impl FnMut(RecordSlot, bool)) {
        let (catalog, mut room) = (&records.catalog, TXS_PER_SLICE);
        while let Some(Reading { block, position }) = self.unread.front_mut().filter(|_| room > 0) {
            let len = match block {
                Unread::Connected(block) | Unread::Dropped(_, block) => block.txs().len(),
                Unread::Undone(block) | Unread::Stored(_, block) => block.tx_count() as usize,
                Unread::ByRecords(_) => catalog.slot_count(),
            };
            let slice = *position..len.min(*position + room);
            (room, *position) = (room - slice.len(), slice.end);
            let mut find_with_rivals = |txs: &[Tx], height: u32| {
                for (coin, tx) in rivals_among(txs, catalog) {
                    if self.rival_bytes < MAX_RIVAL_BYTES {
                        self.rival_bytes += tx.allocated_bytes();
                        self.rivals.insert(coin, (height, tx.clone()));
                    }
                }
                find(txs, catalog, &mut wake);
            };
            match block {
                Unread::Connected(block) => find(&block.txs()[slice], catalog, &mut wake),
                Unread::Undone(block) => {
                    // An undone transaction also concerns the records that spend from it.
                    let (txids, coins) = block.names(slice.start as u32..slice.end as u32);
                    let coins = coins.into_iter().map(Subject::Coin);
                    let subjects = coins.chain(txids.into_iter().map(Subject::Tx));
                    catalog.find_all(subjects, |slot, _| wake(slot, false));
                }
                Unread::Stored(height, block) => {
                    let txs = block.read(slice.start as u32..slice.end as u32);
                    find_with_rivals(&txs, *height);
                }
                Unread::Dropped(height, block) => find_with_rivals(&block.txs()[slice], *height),
                Unread::ByRecords(block) => {
                    let open = catalog.range(slice).filter(|found| may_lose_coins(found.1));
                    open.for_each(|(slot, _)| find_record(&**block, slot, records, &mut wake));
                }
            }
            if *position == len {
                self.unread.pop_front();
            }
        }
    }

    pub(super) fn is_reading(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Whether a reconciliation now could not say what has conflicted a record, because that has yet to be read.
    pub(super) fn lacks_rivals(&self) -> bool {
        self.unread
            .iter()
            .any(|unread| matches!(unread.block, Unread::Stored(..) | Unread::Dropped(..)))
    }

    pub(super) fn is_idle(&self) -> bool {
        self.unread.is_empty() && self.connected.is_empty() && self.fork_height.is_none()
    }

    /// Lets go of the blocks, now that no record is due. Returns whether any were new.
    pub(super) fn finish(&mut self) -> bool {
        let (had_news, kept_height) = (!self.is_idle(), self.lowest_undone_height());
        let Self { undone, recalled, unreadable, .. } = std::mem::take(self);
        if !unreadable.is_empty() {
            *self = Self { undone, recalled, unreadable, kept_height, ..Self::default() };
        }
        had_news
    }

    /// The height of the lowest undone block that it may yet read.
    pub(super) fn lowest_undone_height(&self) -> Option<u32> {
        let recalled = self.recalled.iter().map(|block| block.height);
        recalled.chain(self.kept_height).chain(self.fork_height.map(|height| height + 1)).min()
    }

    /// Takes the blocks that earlier runs undid. They wake nobody: a start reconciles every record.
    pub(super) fn recall(&mut self, blocks: Vec<(u32, BlockReader)>) {
        let recalled = |(height, reader)| Recalled { height, reader, block: OnceCell::new() };
        self.recalled = blocks.into_iter().map(recalled).collect();
    }

    /// A transaction of one of those. The first call can take as long as reading them all.
    pub(super) fn recalled_tx(&self, txid: &Txid) -> Option<Tx> {
        self.recalled.iter().find_map(|Recalled { reader, block, .. }| {
            let warn = |error: &StoreError| tracing::warn!(%error, "cannot read an undone block");
            let read = || UndoneBlock::new(reader.clone()).inspect_err(warn).ok();
            block.get_or_init(read).as_ref()?.find(txid)
        })
    }

    /// Whether the block that was at this height may have been undone.
    pub(super) fn is_in_doubt(&self, height: u32) -> bool {
        self.fork_height.is_some_and(|fork_height| height > fork_height)
    }

    /// A transaction of a block that was undone. It may have confirmed again.
    pub(super) fn undone_tx(&self, txid: &Txid) -> Option<Tx> {
        self.undone.iter().find_map(|block| block.find(txid))
    }

    /// The height of the last block that it holds, if that has this transaction. Most reconciliations are of
    /// records which that block has just confirmed, and the chain would read the disk to say so.
    pub(super) fn height_in_tip(&self, txid: &Txid) -> Option<u32> {
        let (height, block) = self.connected.back()?;
        block.find(txid).map(|_| *height)
    }

    /// The recent transaction that spent `coin`, with its height.
    pub(super) fn spender(&self, coin: &OutPoint) -> Option<(u32, &Tx)> {
        let stored = || self.rivals.get(coin).map(|(height, tx)| (*height, tx));
        let mut blocks = self.connected.iter();
        blocks.find_map(|(height, block)| Some((*height, block.spender(coin)?))).or_else(stored)
    }
}

/// Going through the catalog reads each conflicted record from the disk.
const MAX_CONFLICTED_READS: u64 = 64;

/// A conflicted record's other coins can still be spent, by a rival whose witness its wallet needs.
fn may_lose_coins(entry: &Entry) -> bool {
    match entry.state {
        State::Conflicted { .. } => entry.is_wanted(),
        state => state.settled_height().is_none(),
    }
}

/// Whether going through the catalog is less work than through `block`. Waiting records must all be in
/// memory: needless reconciliations would offer them out of order, and the worst could take the pool's room.
fn has_few_open(records: &Records, block: &dyn BlockContents) -> bool {
    let SavedStats { unjudged, pooled, waiting, abandoned, conflicted, .. } =
        records.catalog.stats();
    let work = (unjudged + pooled + waiting + abandoned + conflicted) * TXS_PER_RECORD;
    work + records.catalog.slot_count() as u64 / SLOTS_PER_TX < block.txs().len() as u64
        && conflicted <= MAX_CONFLICTED_READS
        && waiting <= records.cache.waiting_count() as u64
}

/// Shows `wake` the records that `txs` concern, which have confirmed.
fn find(txs: &[Tx], catalog: &Catalog, wake: &mut impl FnMut(RecordSlot, bool)) {
    let coins = prefetch::with_inputs(txs).flat_map(Tx::outpoints);
    let mut wake_if_open = |slot, entry: &Entry, confirms| {
        if may_lose_coins(entry) {
            wake(slot, confirms);
        }
    };
    catalog.find_all(coins.map(Subject::Coin), |slot, entry| wake_if_open(slot, entry, false));
    let txids = txs.iter().map(|tx| Subject::Tx(tx.txid()));
    catalog.find_all(txids, |slot, entry| wake_if_open(slot, entry, true));
}

/// Those of `txs` that spend a coin of a record which does not have them, each with that coin.
fn rivals_among<'a>(txs: &'a [Tx], catalog: &Catalog) -> impl Iterator<Item = (OutPoint, &'a Tx)> {
    let spends = txs.iter().flat_map(|tx| tx.outpoints().map(move |coin| (coin, tx)));
    spends.filter(|(coin, tx)| {
        !catalog.likely_double_spenders(tx.txid(), [*coin].into_iter()).is_empty()
    })
}

/// Wakes a record if `block` concerns it. One that is not in memory is left to its reconciliation.
fn find_record(
    block: &dyn BlockContents,
    slot: RecordSlot,
    records: &Records,
    wake: &mut impl FnMut(RecordSlot, bool),
) {
    let Some(shown) = records.cache.get(slot) else { return wake(slot, false) };
    for subject in shown.record.subjects() {
        match subject {
            Subject::Tx(txid) if block.find(&txid).is_some() => wake(slot, true),
            Subject::Coin(coin) if block.spender(&coin).is_some() => wake(slot, false),
            Subject::Tx(_) | Subject::Coin(_) => {}
        }
    }
}

impl BlockContents for Block {
    fn txs(&self) -> &[Tx] {
        self.txs()
    }

    fn find(&self, txid: &Txid) -> Option<&Tx> {
        self.txs().get(self.position(txid)? as usize)
    }

    fn spender(&self, coin: &OutPoint) -> Option<&Tx> {
        self.spender(coin)
    }
}
