//! A script's history. Anyone can make one as long as they like, so it is read in pages.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use parking_lot::RwLockReadGuard;
use serde::Serialize;

use super::chain::{Chain, Serial};
use super::key::ScriptKey;
use super::store::Positions;
use super::{Index, ReadError, View};

/// The limit of a read that has none.
pub const UNLIMITED: usize = usize::MAX;
/// A page is about 3 MB of a reply.
const PAGE_ITEMS: usize = 32_768;

/// One transaction of a history, as the protocol shows it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Item {
    pub tx_hash: Txid,
    /// In the pool it is 0, or -1 if a parent is there too.
    pub height: i64,
    /// Only in the pool.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fee: Option<u64>,
}

/// What is yet to be read of a history. All its pages are of one moment, since the rows of a block never change.
pub struct History {
    chain: Arc<Chain>,
    script: ScriptKey,
    /// What has confirmed, if the view had it.
    at_hand: VecDeque<Item>,
    /// Otherwise the next blocks that have the script, with their heights, and how much of the first has been read.
    blocks: VecDeque<(Serial, u32, Positions)>,
    read_of_first: usize,
    /// The first block that has not been looked in.
    unlisted: Option<Serial>,
    pooled: VecDeque<Item>,
}

impl Index {
    /// The history of `script`, unless it has over `limit` transactions.
    pub fn history(&self, script: ScriptKey, limit: usize) -> Result<History, ReadError> {
        self.history_after(self.view(), None, script, limit)
    }

    /// Only what is in the pool.
    pub fn pooled(&self, script: ScriptKey, limit: usize) -> Result<History, ReadError> {
        let view = self.view();
        let tip = view.chain.tip();
        self.history_after(view, tip, script, limit)
    }

    /// What has confirmed since `base`, which is in the view's chain, and what is pooled.
    /// It lets go of the view before it turns to the disk.
    pub(super) fn history_after(
        &self,
        view: RwLockReadGuard<View>,
        base: Option<Serial>,
        script: ScriptKey,
        limit: usize,
    ) -> Result<History, ReadError> {
        let mut pooled = at_most(limit, view.pool.of_script(script), |tx| Item {
            tx_hash: tx.txid,
            height: -i64::from(view.pool.has_parent_of(tx)),
            fee: Some(tx.fee_sat),
        })?;
        let (chain, room) = (view.chain.clone(), limit - pooled.len());
        let at_hand = view.newest.as_ref().filter(|batch| batch.base == base).map(|batch| {
            let first_height = chain.len() - batch.blocks.len() as u32;
            let item = |(block, txid)| Item::confirmed(txid, first_height + block);
            at_most(room, batch.of_script(script), item)
        });
        drop(view);
        // The order that version 1.6 fixes: that of the txids as they are written.
        pooled.sort_unstable_by(|a, b| {
            let [left, right] = [a, b].map(|item| item.tx_hash.as_byte_array().iter().rev());
            b.height.cmp(&a.height).then_with(|| left.cmp(right))
        });
        let mut history = History {
            unlisted: (at_hand.is_none() && chain.tip() != base)
                .then(|| base.map_or(0, |base| base + 1)),
            at_hand: at_hand.transpose()?.unwrap_or_default().into(),
            chain,
            script,
            blocks: VecDeque::new(),
            read_of_first: 0,
            pooled: pooled.into(),
        };
        // All are counted before any txid is read, so that a refusal is cheap.
        if limit != UNLIMITED && history.list_blocks(self, room)? > room {
            return Err(ReadError::TooLong);
        }
        Ok(history)
    }
}

impl History {
    /// The tip of its moment.
    pub fn tip(&self) -> Option<Serial> {
        self.chain.tip()
    }

    pub fn is_over(&self) -> bool {
        self.unlisted.is_none()
            && self.blocks.is_empty()
            && self.at_hand.is_empty()
            && self.pooled.is_empty()
    }

    /// About the memory that it takes.
    pub fn held_bytes(&self) -> usize {
        size_of::<Item>()
            * (self.at_hand.capacity() + self.blocks.capacity() + self.pooled.capacity())
    }

    pub fn next_page(&mut self, index: &Index) -> Result<Vec<Item>, ReadError> {
        let mut page = Vec::from_iter(self.at_hand.drain(..self.at_hand.len().min(PAGE_ITEMS)));
        while let room @ 1.. = PAGE_ITEMS - page.len() {
            if self.blocks.is_empty() {
                self.list_blocks(index, PAGE_ITEMS)?;
            }
            let Some((serial, height, positions)) = self.blocks.front() else { break };
            let txids =
                index.store.txids(*serial, positions.iter().skip(self.read_of_first).take(room))?;
            self.read_of_first += txids.len();
            page.extend(txids.into_iter().map(|txid| Item::confirmed(txid, *height)));
            if self.read_of_first == positions.iter().len() {
                self.blocks.pop_front();
                self.read_of_first = 0;
            }
        }
        // A saved transaction from outside the pool can be listed until the node has read its block.
        if !self.pooled.is_empty() && !page.is_empty() {
            let txids: HashSet<_> = page.iter().map(|item| item.tx_hash).collect();
            self.pooled.retain(|item| !txids.contains(&item.tx_hash));
        }
        page.extend(self.pooled.drain(..self.pooled.len().min(PAGE_ITEMS - page.len())));
        Ok(page)
    }

    /// All its pages.
    pub fn whole(mut self, index: &Index) -> Result<Vec<Item>, ReadError> {
        let mut items = Vec::new();
        while !self.is_over() {
            items.extend(self.next_page(index)?);
        }
        Ok(items)
    }

    /// Lists more blocks until they have over `enough` transactions, and returns how many they have.
    fn list_blocks(&mut self, index: &Index, enough: usize) -> Result<usize, ReadError> {
        let Some((first, tip)) = self.unlisted.take().zip(self.chain.tip()) else { return Ok(0) };
        let mut count = 0;
        for row in index.store.positions(self.script, first..=tip) {
            let (serial, positions) = row?;
            let Some(height) = self.chain.height_of(serial) else { continue };
            count += positions.iter().len();
            self.blocks.push_back((serial, height, positions));
            if count > enough {
                self.unlisted = (serial < tip).then_some(serial + 1);
                break;
            }
        }
        Ok(count)
    }
}

impl Item {
    fn confirmed(tx_hash: Txid, height: u32) -> Self {
        Self { tx_hash, height: height.into(), fee: None }
    }
}

fn at_most<T>(
    limit: usize,
    txs: impl Iterator<Item = T>,
    show: impl Fn(T) -> Item,
) -> Result<Vec<Item>, ReadError> {
    let txs = Vec::from_iter(txs.take(limit.saturating_add(1)));
    (txs.len() <= limit).then(|| txs.into_iter().map(show).collect()).ok_or(ReadError::TooLong)
}
