//! Finds the records that blocks concern, and keeps those blocks until the records have had a look.
//!
//! Each transaction of a block is looked up in the catalog, so the work follows the size of the block
//! and not the number of records. It is done in slices, and nothing waits for it: a look at a record
//! asks the chain, so it is right at any time.

use std::collections::VecDeque;
use std::sync::Arc;

use ferro_chain::{Block, OutPoint, Tx, Txid, UndoneTxs, prefetch};
use ferro_pool::blockers::Subject;

use super::catalog::{Catalog, RecordSlot};

/// About a millisecond. In tests, so few that everything happens between two slices.
const TXS_PER_SLICE: usize = if cfg!(test) { 1 } else { 1_024 };
/// A node that is catching up must not keep the whole chain. Beyond this the oldest blocks go, and a
/// conflict in one that has not been read by then counts from a later block.
const MAX_CONNECTED_TXS: usize = 500_000;

/// What is asked of a block.
pub(crate) trait BlockContents: Send + Sync {
    fn txs(&self) -> &[Tx];
    fn find(&self, txid: &Txid) -> Option<&Tx>;
    fn spender(&self, coin: &OutPoint) -> Option<&Tx>;
}

/// The blocks that have lately joined or left the chain.
#[derive(Default)]
pub(super) struct BlockScanner {
    unread: VecDeque<Reading>,
    /// With their heights, lowest first.
    connected: VecDeque<(u32, Arc<dyn BlockContents>)>,
    connected_txs: usize,
    undone: Vec<Arc<dyn UndoneTxs>>,
    /// The last height that none of `undone` had.
    fork_height: Option<u32>,
}

struct Reading {
    block: Unread,
    position: usize,
}

enum Unread {
    Connected(Arc<dyn BlockContents>),
    /// It may have to be read from the disk.
    Undone(Arc<dyn UndoneTxs>),
}

impl BlockScanner {
    /// Follows the chain to a tip of this height. Both lists are lowest block first.
    pub(super) fn handle_tip_change(
        &mut self,
        undone: Vec<Arc<dyn UndoneTxs>>,
        connected: Vec<Arc<dyn BlockContents>>,
        tip_height: u32,
    ) {
        let fork_height = tip_height - connected.len() as u32;
        if !undone.is_empty() {
            self.fork_height = Some(self.fork_height.map_or(fork_height, |it| it.min(fork_height)));
            self.connected.retain(|(height, _)| *height <= fork_height);
            self.connected_txs = self.connected.iter().map(|(_, block)| block.txs().len()).sum();
        }
        for block in undone {
            self.unread.push_back(Reading { block: Unread::Undone(block.clone()), position: 0 });
            self.undone.push(block);
        }
        for (height, block) in (fork_height + 1..).zip(connected) {
            self.unread.push_back(Reading { block: Unread::Connected(block.clone()), position: 0 });
            self.connected_txs += block.txs().len();
            self.connected.push_back((height, block));
        }
        while self.connected_txs > MAX_CONNECTED_TXS
            && self.connected.len() > 1
            && let Some((_, oldest)) = self.connected.pop_front()
        {
            self.connected_txs -= oldest.txs().len();
        }
    }

    /// Shows `wake` the records that the next slice of transactions concerns.
    pub(super) fn read_slice(&mut self, catalog: &Catalog, mut wake: impl FnMut(RecordSlot)) {
        let mut txs_left = TXS_PER_SLICE;
        while let Some(reading) = self.unread.front_mut().filter(|_| txs_left > 0) {
            let start = reading.position;
            let read;
            let (txs, tx_count, is_undone) = match &reading.block {
                Unread::Connected(block) => {
                    let txs = block.txs();
                    (&txs[start..txs.len().min(start + txs_left)], txs.len(), false)
                }
                Unread::Undone(block) => {
                    read = block.read(start as u32..(start + txs_left) as u32);
                    (&read[..], block.tx_count() as usize, true)
                }
            };
            let subjects = prefetch::without_witnesses(txs).flat_map(|tx| {
                // An undone transaction also concerns the records that spend from it.
                let outputs = if is_undone { tx.output_count() as u32 } else { 0 };
                let coins =
                    tx.outpoints().chain((0..outputs).map(|it| OutPoint::new(tx.txid(), it)));
                coins.map(Subject::Coin).chain([Subject::Tx(tx.txid())])
            });
            catalog.find_all(subjects, |slot, entry| {
                if is_undone || entry.state.settled_height().is_none() {
                    wake(slot);
                }
            });
            (txs_left, reading.position) = (txs_left - txs.len(), start + txs.len());
            if reading.position == tx_count {
                self.unread.pop_front();
            }
        }
    }

    pub(super) fn is_reading(&self) -> bool {
        !self.unread.is_empty()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.unread.is_empty() && self.connected.is_empty() && self.undone.is_empty()
    }

    /// The height of the lowest undone block that it may yet read.
    pub(super) fn lowest_undone_height(&self) -> Option<u32> {
        self.fork_height.map(|height| height + 1)
    }

    /// Whether the block that was at this height may have been undone.
    pub(super) fn is_in_doubt(&self, height: u32) -> bool {
        self.fork_height.is_some_and(|fork_height| height > fork_height)
    }

    /// A transaction of a block that was undone. It may have confirmed again.
    pub(super) fn undone_tx(&self, txid: &Txid) -> Option<Tx> {
        self.undone.iter().find_map(|block| block.find(txid))
    }

    /// The height of the last block that it holds, if that has this transaction. Most looks are at
    /// records which that block has just confirmed, and the chain would read the disk to say so.
    pub(super) fn height_in_tip(&self, txid: &Txid) -> Option<u32> {
        let (height, block) = self.connected.back()?;
        block.find(txid).map(|_| *height)
    }

    /// The recent transaction that spent `coin`, with its height.
    pub(super) fn spender(&self, coin: &OutPoint) -> Option<(u32, &Tx)> {
        self.connected.iter().find_map(|(height, block)| Some((*height, block.spender(coin)?)))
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
