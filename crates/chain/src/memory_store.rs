//! A [`ChainStore`] in memory, for the simulator and for tests.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bitcoin::{BlockHash, OutPoint, Txid};

use crate::{
    Block, ChainStore, Coin, Commit, GENESIS_TXID, HeaderRecord, Step, StoreError, StoredBody,
    StoredChain, StoredOutput, TxLocation,
};

/// Keeps no coins of its own: it asks each block of the active chain in turn. That suits short
/// chains on many nodes, which then cost a few pointers a block each.
#[derive(Debug, Default)]
pub struct MemoryStore {
    library: BlockLibrary,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    headers: BTreeMap<BlockHash, HeaderRecord>,
    bodies: BTreeMap<BlockHash, Arc<Block>>,
    /// From height 1 up.
    active: Vec<Arc<Block>>,
    tip: Option<BlockHash>,
    ruled_out: Vec<BlockHash>,
    former_height: u32,
    is_full: bool,
    is_unreadable: bool,
    read_time: Duration,
    time_waited: Duration,
}

/// One copy of each block, for all the stores that share the library.
#[derive(Clone, Debug, Default)]
pub struct BlockLibrary(Arc<Mutex<BTreeMap<BlockHash, Arc<Block>>>>);

impl BlockLibrary {
    fn share(&self, block: &Arc<Block>) -> Arc<Block> {
        lock(&self.0).entry(block.hash()).or_insert_with(|| block.clone()).clone()
    }
}

impl MemoryStore {
    /// An empty store whose blocks are kept in `library`.
    pub fn sharing(library: &BlockLibrary) -> Self {
        Self { library: library.clone(), state: Mutex::default() }
    }

    /// Makes commits fail as on a full disk, or work again.
    pub fn set_full(&self, is_full: bool) {
        lock(&self.state).is_full = is_full;
    }

    /// Makes every read of a body fail as on a disk that is away, or work again.
    pub fn set_unreadable(&self, is_unreadable: bool) {
        lock(&self.state).is_unreadable = is_unreadable;
    }

    /// Has each lookup count as a wait of this long, as on a slow disk with a cold cache.
    pub fn set_read_time(&self, read_time: Duration) {
        lock(&self.state).read_time = read_time;
    }

    /// Loses a block's body, as a bad disk might.
    pub fn lose_body(&self, hash: &BlockHash) {
        lock(&self.state).bodies.remove(hash);
    }

    /// Goes back to genesis with the bodies that are left, as a disk does whose coins are damaged.
    pub fn lose_coins(&self) {
        let state = &mut *lock(&self.state);
        state.former_height = state.former_height.max(state.active.len() as u32);
        (state.active, state.tip) = (Vec::new(), None);
        for (hash, record) in &mut state.headers {
            (record.prices, record.is_pruned) = (None, false);
            if !state.bodies.contains_key(hash) {
                (record.tx_count, record.size_bytes) = (0, 0);
            }
        }
    }

    fn look_up(&self) -> MutexGuard<'_, State> {
        let mut state = lock(&self.state);
        state.time_waited = state.time_waited + state.read_time;
        state
    }

    fn writable(&self) -> Result<MutexGuard<'_, State>, StoreError> {
        let state = lock(&self.state);
        if state.is_full { Err(StoreError::Io("no space left".into())) } else { Ok(state) }
    }
}

impl State {
    fn locate(&self, txid: &Txid) -> Option<TxLocation> {
        self.active.iter().enumerate().rev().find_map(|(below, block)| {
            Some(TxLocation { height: below as u32 + 1, index: block.position(txid)? })
        })
    }

    fn coin(&self, outpoint: &OutPoint) -> Option<Coin> {
        if outpoint.txid == *GENESIS_TXID {
            return Some(Coin::genesis());
        }
        let TxLocation { height, index } = self.locate(&outpoint.txid)?;
        self.active[height as usize - 1].coin(index, outpoint.vout, height)
    }
}

impl ChainStore for MemoryStore {
    fn load(&self) -> Result<StoredChain, StoreError> {
        let state = lock(&self.state);
        let headers = state.headers.values().cloned().collect();
        Ok(StoredChain {
            headers,
            tip: state.tip,
            ruled_out: state.ruled_out.clone(),
            lost: Vec::new(),
            former_height: state.former_height,
        })
    }

    fn output(&self, outpoint: &OutPoint) -> Result<Option<StoredOutput>, StoreError> {
        let state = self.look_up();
        Ok(state.coin(outpoint).map(|coin| {
            let since = &state.active[coin.height.saturating_sub(1) as usize..];
            StoredOutput { coin, is_spent: since.iter().any(|block| block.spends(outpoint)) }
        }))
    }

    fn locate(&self, txid: &Txid) -> Result<Option<TxLocation>, StoreError> {
        Ok(self.look_up().locate(txid))
    }

    fn time_waited(&self) -> Duration {
        lock(&self.state).time_waited
    }

    fn open_body(&self, hash: &BlockHash) -> Result<Arc<dyn StoredBody>, StoreError> {
        let state = lock(&self.state);
        if state.is_unreadable {
            return Err(StoreError::UnreadableBlock(*hash, "the disk is away".into()));
        }
        Ok(state.bodies.get(hash).cloned().ok_or(StoreError::MissingBlock(*hash))?)
    }

    fn commit(&self, commit: &Commit) -> Result<(), StoreError> {
        let mut state = self.writable()?;
        let records = commit.headers.iter().map(|record| (record.header.hash(), record.clone()));
        state.headers.extend(records);
        let bodies = commit.blocks.iter().map(|block| (block.hash(), self.library.share(block)));
        state.bodies.extend(bodies);
        for step in &commit.steps {
            match step {
                Step::Connect(_, block) => state.active.push(self.library.share(block)),
                Step::Disconnect(..) => _ = state.active.pop(),
            }
        }
        for hash in &commit.pruned {
            state.bodies.remove(hash);
        }
        state.tip = Some(commit.tip);
        if state.active.len() as u32 >= state.former_height {
            state.former_height = 0;
        }
        Ok(())
    }

    fn rule_out(&self, hash: &BlockHash) -> Result<(), StoreError> {
        self.writable()?.ruled_out.push(*hash);
        Ok(())
    }

    fn clear(&self) -> Result<(), StoreError> {
        let mut state = lock(&self.state);
        let ruled_out = std::mem::take(&mut state.ruled_out);
        let former_height = state.former_height.max(state.active.len() as u32);
        *state = State { ruled_out, former_height, is_full: state.is_full, ..State::default() };
        Ok(())
    }

    fn size_bytes(&self) -> u64 {
        lock(&self.state).bodies.values().map(|block| block.size()).sum()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
