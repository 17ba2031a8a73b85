//! A [`ChainStore`] in memory, for the simulator and for tests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bitcoin::{BlockHash, OutPoint, Txid};

use crate::{
    Adoption, Block, ChainStore, Coin, Commit, Diagnosis, GENESIS_TXID, HeaderRecord, PieceId,
    PieceStore, SHELF_ID, Step, StoreError, StoredBody, StoredChain, StoredOutput, TxLocation,
};

/// Keeps no coins of its own: it asks each block of the active chain in turn. That suits short
/// chains on many nodes, which then cost a few pointers a block each.
#[derive(Debug)]
pub struct MemoryStore {
    library: BlockLibrary,
    state: Mutex<State>,
    pieces: Option<Arc<MemoryPieces>>,
}

impl Default for MemoryStore {
    fn default() -> Self {
        Self { pieces: Some(Arc::default()), ..Self::sharing(&BlockLibrary::default()) }
    }
}

#[derive(Debug, Default)]
struct MemoryPieces(Mutex<BTreeMap<PieceId, Vec<u8>>>);

/// What a snapshot had, and what the blocks that it skipped have added since.
#[derive(Debug, Default)]
struct Base {
    height: u32,
    places: BTreeMap<Txid, TxLocation>,
    outputs: BTreeMap<OutPoint, StoredOutput>,
    spent_genesis_coins: BTreeSet<u32>,
}

#[derive(Debug, Default)]
struct State {
    headers: BTreeMap<BlockHash, HeaderRecord>,
    bodies: BTreeMap<BlockHash, Arc<Block>>,
    base: Base,
    /// What the next start will find.
    adopted: Option<Box<State>>,
    /// From the base up.
    active: Vec<Arc<Block>>,
    tip: Option<BlockHash>,
    ruled_out: Vec<BlockHash>,
    former_height: u32,
    is_full: bool,
    is_unreadable: bool,
    damaged_tx: Option<Txid>,
    damage: Option<StoreError>,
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
    /// An empty store whose blocks are kept in `library`. It keeps no snapshot.
    pub fn sharing(library: &BlockLibrary) -> Self {
        Self { library: library.clone(), state: Mutex::default(), pieces: None }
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

    /// Makes each lookup of this transaction or its outputs fail, until the coins have been made again.
    pub fn damage_tx(&self, txid: Txid) {
        lock(&self.state).damaged_tx = Some(txid);
    }

    /// Goes back to genesis with the bodies that are left, as a disk does whose coins are damaged.
    pub fn lose_coins(&self) {
        let state = &mut *lock(&self.state);
        state.former_height = state.former_height.max(state.height());
        (state.base, state.active, state.tip, state.damaged_tx, state.damage) = Default::default();
        for (hash, record) in &mut state.headers {
            (record.prices, record.is_pruned, record.is_skipped) = (None, false, false);
            if !state.bodies.contains_key(hash) {
                (record.tx_count, record.size_bytes) = (0, 0);
            }
        }
    }

    /// Loses the headers and the blocks too.
    pub fn lose_commits(&self) {
        self.lose_coins();
        let state = &mut *lock(&self.state);
        (state.headers, state.bodies) = Default::default();
    }

    fn look_up(&self, txid: &Txid) -> Result<MutexGuard<'_, State>, StoreError> {
        let mut state = lock(&self.state);
        state.time_waited = state.time_waited + state.read_time;
        match state.damaged_tx == Some(*txid) {
            true => Err(state.damage.insert(StoreError::Damaged(txid.to_string())).clone()),
            false => Ok(state),
        }
    }

    fn writable(&self) -> Result<MutexGuard<'_, State>, StoreError> {
        let state = lock(&self.state);
        let is_full = state.is_full || state.adopted.is_some();
        if is_full { Err(StoreError::Io("no space left".into())) } else { Ok(state) }
    }
}

impl State {
    fn height(&self) -> u32 {
        self.base.height + self.active.len() as u32
    }

    fn find(&self, txid: &Txid) -> Option<(&Block, TxLocation)> {
        self.active.iter().enumerate().rev().find_map(|(below, block)| {
            let height = self.base.height + below as u32 + 1;
            Some((&**block, TxLocation { height, index: block.position(txid)? }))
        })
    }

    /// An output as it was made, or as the base has it.
    fn output(&self, outpoint: &OutPoint) -> Option<StoredOutput> {
        if outpoint.txid == *GENESIS_TXID {
            let is_spent = self.base.spent_genesis_coins.contains(&outpoint.vout);
            return Some(StoredOutput { coin: Coin::genesis(), is_spent });
        }
        let Some((block, TxLocation { height, index })) = self.find(&outpoint.txid) else {
            return self.base.outputs.get(outpoint).cloned();
        };
        Some(StoredOutput { coin: block.coin(index, outpoint.vout, height)?, is_spent: false })
    }
}

impl Base {
    fn backfill(&mut self, height: u32, block: &Block) {
        for (index, tx) in (0..).zip(block.txs()) {
            self.places.insert(tx.txid(), TxLocation { height, index });
            for vout in 0..tx.output_count() as u32 {
                let Some(coin) = tx.coin(vout, height) else { continue };
                let spent = StoredOutput { coin, is_spent: true };
                self.outputs.entry(OutPoint::new(tx.txid(), vout)).or_insert(spent);
            }
        }
    }
}

impl PieceStore for MemoryPieces {
    fn get(&self, id: &PieceId) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(lock(&self.0).get(id).cloned())
    }

    fn put(&self, id: &PieceId, bytes: &[u8]) -> Result<(), StoreError> {
        lock(&self.0).insert(*id, bytes.to_vec());
        Ok(())
    }

    fn remove(&self, id: &PieceId) {
        lock(&self.0).remove(id);
    }

    fn list(&self) -> Result<Vec<PieceId>, StoreError> {
        Ok(lock(&self.0).keys().copied().collect())
    }
}

impl ChainStore for MemoryStore {
    fn load(&self) -> Result<StoredChain, StoreError> {
        let adopted = lock(&self.state).adopted.take();
        match adopted {
            Some(adopted) => *lock(&self.state) = *adopted,
            None if self.damage().is_some() => self.lose_coins(),
            None => {}
        }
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
        let state = self.look_up(&outpoint.txid)?;
        Ok(state.output(outpoint).map(|StoredOutput { coin, is_spent }| {
            let since = &state.active[coin.height.saturating_sub(state.base.height + 1) as usize..];
            let is_spent = is_spent || since.iter().any(|block| block.spends(outpoint));
            StoredOutput { coin, is_spent }
        }))
    }

    fn locate(&self, txid: &Txid) -> Result<Option<TxLocation>, StoreError> {
        let state = self.look_up(txid)?;
        Ok(state.find(txid).map(|(_, place)| place).or(state.base.places.get(txid).copied()))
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
        state.damage.clone().map_or(Ok(()), Err)?;
        commit.backfilled.iter().for_each(|(height, block)| state.base.backfill(*height, block));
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
        if state.height() >= state.former_height {
            state.former_height = 0;
        }
        Ok(())
    }

    fn rule_out(&self, hash: &BlockHash) -> Result<(), StoreError> {
        self.writable()?.ruled_out.push(*hash);
        Ok(())
    }

    fn damage(&self) -> Option<StoreError> {
        lock(&self.state).damage.clone()
    }

    fn give_up(&self, why: &'static str, lost: &[BlockHash]) -> StoreError {
        lost.iter().for_each(|hash| self.lose_body(hash));
        self.pieces.iter().for_each(|pieces| pieces.remove(&SHELF_ID));
        lock(&self.state).damage.insert(StoreError::Damaged(why.into())).clone()
    }

    fn diagnose(&self) -> Diagnosis {
        if self.writable().is_ok() { Diagnosis::Damaged } else { Diagnosis::Unusable }
    }

    fn pieces(&self) -> Option<Arc<dyn PieceStore>> {
        self.pieces.clone().map(|pieces| pieces as _)
    }

    fn adopt(&self, adoption: &Adoption) -> Result<(), StoreError> {
        let headers = adoption.headers.iter().map(|record| (record.header.hash(), record.clone()));
        let headers: BTreeMap<_, _> = headers.collect();
        let mut base = Base { height: headers[&adoption.tip].height, ..Base::default() };
        adoption.coins.visit(0..=u8::MAX, &mut |group| {
            let Some(place) = group.place else {
                base.spent_genesis_coins.extend(group.vouts());
                return Ok(());
            };
            base.places.insert(group.txid, place);
            for (vout, output) in group.vouts().zip(group.outputs) {
                let coin = Coin::new(*output, place.height, place.index == 0);
                let outpoint = OutPoint::new(group.txid, vout);
                base.outputs.insert(outpoint, StoredOutput { coin, is_spent: false });
            }
            Ok(())
        })?;
        let mut state = self.writable()?;
        let mut bodies = state.bodies.clone();
        bodies.retain(|hash, _| headers.get(hash).is_some_and(|record| record.tx_count > 0));
        state.adopted = Some(Box::new(State {
            headers,
            bodies,
            base,
            tip: Some(adoption.tip),
            ruled_out: state.ruled_out.clone(),
            former_height: adoption.former_height,
            ..State::default()
        }));
        Ok(())
    }

    fn was_spent_in_snapshot(&self, genesis_coin: u32) -> Result<bool, StoreError> {
        Ok(lock(&self.state).base.spent_genesis_coins.contains(&genesis_coin))
    }

    fn size_bytes(&self) -> u64 {
        lock(&self.state).bodies.values().map(|block| block.size()).sum()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
