//! Reading a block away from the main loop.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bitcoin::BlockHash;

use crate::{Block, ChainStore, Outline, StoreError, Tx};

/// A handle on one block's body, wherever it is. It is cheap to take, and any thread may use it.
#[derive(Clone)]
pub struct BlockReader {
    pub(crate) hash: BlockHash,
    pub(crate) tx_count: u32,
    pub(crate) size: u64,
    pub(crate) source: Source,
}

#[derive(Clone)]
pub(crate) enum Source {
    Memory(Arc<Block>),
    Store(Arc<dyn ChainStore>),
}

impl BlockReader {
    /// A handle on a block that is in memory.
    pub fn of(block: Arc<Block>) -> Self {
        let (hash, tx_count) = (block.hash(), block.outline().tx_count());
        Self { hash, tx_count, size: block.size(), source: Source::Memory(block) }
    }

    /// The block's hash.
    pub fn hash(&self) -> BlockHash {
        self.hash
    }

    /// How many transactions it has.
    pub fn tx_count(&self) -> u32 {
        self.tx_count
    }

    /// About how many of them make `bytes`, and at least one.
    pub fn txs_in(&self, bytes: usize) -> usize {
        (bytes as u64 * u64::from(self.tx_count) / self.size) as usize + 1
    }

    /// The block, if reading it needs no disk.
    pub fn in_memory(&self) -> Option<&Arc<Block>> {
        match &self.source {
            Source::Memory(block) => Some(block),
            Source::Store(_) => None,
        }
    }

    /// Its outline.
    pub fn outline(&self) -> Result<Arc<Outline>, StoreError> {
        match &self.source {
            Source::Memory(block) => Ok(block.outline().clone()),
            Source::Store(store) => store.outline(&self.hash),
        }
    }

    /// Its transactions at `indexes`, or as many of them as it has.
    pub fn transactions(&self, indexes: Range<u32>) -> Result<Vec<Tx>, StoreError> {
        let (start, end) = (indexes.start, indexes.end.min(self.tx_count));
        match &self.source {
            _ if start >= end => Ok(Vec::new()),
            Source::Memory(block) => Ok(block.txs()[start as usize..end as usize].to_vec()),
            Source::Store(store) => store.transactions(&self.hash, start..end),
        }
    }

    /// All of it.
    pub fn block(&self) -> Result<Arc<Block>, StoreError> {
        if let Some(block) = self.in_memory() {
            return Ok(block.clone());
        }
        Ok(Arc::new(Block::from_pages(self.outline()?, self.transactions(0..self.tx_count)?)))
    }
}

impl fmt::Debug for BlockReader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "BlockReader({})", self.hash)
    }
}
