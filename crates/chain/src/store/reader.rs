//! Reading a block away from the main loop.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bitcoin::BlockHash;

use crate::{Block, ChainStore, Outline, StoreError, StoredBody, Tx};

/// A block up to this long is kept in memory and not open, or a deep reorganization would use up our files.
const MAX_LOADED_BYTES: u64 = 32 << 10;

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
    Store(Arc<dyn ChainStore>, LostBodies, Lease),
    Open(Arc<dyn StoredBody>, LostBodies),
}

/// How a body was found to be lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// It is missing, or is not what was written.
    Certain,
    /// The disk would not read it.
    MayPass,
}

/// The blocks that a reader, on any thread, has found missing or damaged.
#[derive(Clone, Default)]
pub(crate) struct LostBodies(Arc<Mutex<BTreeMap<BlockHash, Loss>>>);

impl LostBodies {
    pub(crate) fn lock(&self) -> MutexGuard<'_, BTreeMap<BlockHash, Loss>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// How long a body stays in the store: until the chain is pruned beyond the height on which its branch stands.
#[derive(Clone)]
pub(crate) struct Lease {
    pub(crate) base_height: u32,
    pub(crate) pruned_height: Arc<AtomicU32>,
}

impl Lease {
    fn explain(&self, error: StoreError) -> StoreError {
        let is_over = self.pruned_height.load(Ordering::Acquire) > self.base_height;
        match error {
            StoreError::MissingBlock(hash) if is_over => StoreError::Pruned(hash),
            _ => error,
        }
    }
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
            Source::Store(..) | Source::Open(..) => None,
        }
    }

    /// A handle that needs no more files opened, and that pruning cannot take the block from.
    pub(crate) fn kept_open(self) -> Result<Self, StoreError> {
        let Source::Store(_, lost, _) = &self.source else { return Ok(self) };
        if self.size <= MAX_LOADED_BYTES {
            return self.block().map(Self::of);
        }
        Ok(Self { source: Source::Open(self.read(Ok)?, lost.clone()), ..self })
    }

    /// Its outline.
    pub fn outline(&self) -> Result<Arc<Outline>, StoreError> {
        self.read(|body| body.outline())
    }

    /// Its transactions at `indexes`, or as many of them as it has.
    pub fn transactions(&self, indexes: Range<u32>) -> Result<Vec<Tx>, StoreError> {
        let indexes = indexes.start..indexes.end.min(self.tx_count);
        if indexes.is_empty() {
            Ok(Vec::new())
        } else {
            self.read(|body| body.transactions(indexes))
        }
    }

    /// All of it.
    pub fn block(&self) -> Result<Arc<Block>, StoreError> {
        if let Some(block) = self.in_memory() {
            return Ok(block.clone());
        }
        Ok(Arc::new(Block::from_pages(self.outline()?, self.transactions(0..self.tx_count)?)))
    }

    fn read<T>(
        &self,
        read: impl FnOnce(Arc<dyn StoredBody>) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let (body, lost) = match &self.source {
            Source::Memory(block) => return read(block.clone()),
            Source::Store(store, lost, lease) => {
                (store.open_body(&self.hash).map_err(|error| lease.explain(error)), lost)
            }
            Source::Open(body, lost) => (Ok(body.clone()), lost),
        };
        body.and_then(read).inspect_err(|error| {
            if let Some(loss) = error.loss() {
                lost.lock().insert(self.hash, loss);
            }
        })
    }
}

impl fmt::Debug for BlockReader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "BlockReader({})", self.hash)
    }
}
