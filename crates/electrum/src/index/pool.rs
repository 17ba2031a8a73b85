//! The index of the node's pool, in memory. The node's own cap bounds it.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bitcoin::Txid;
use ferro_chain::hashing::KeyedHasher;
use ferro_linearize::FeeRate;
use ferro_rpc::feed::PoolEntry;
use smallvec::SmallVec;

use super::key::{Salt, ScriptKey};

/// How many `mempool.recent` gives.
const RECENT_TXS: usize = 10;

/// A pooled transaction.
pub struct Pooled {
    pub txid: Txid,
    pub fee_sat: u64,
    pub vsize: u32,
    pub parents: SmallVec<[Txid; 1]>,
    /// Each of its scripts, once.
    pub scripts: SmallVec<[ScriptKey; 4]>,
    /// Whether it has left, although its scripts may still list it. Changed only under the view's lock.
    is_gone: AtomicBool,
}

impl Pooled {
    pub fn new(entry: PoolEntry, salt: Salt) -> Self {
        let PoolEntry { txid, fee_sat, vsize, parents, scripts } = entry;
        let keys = scripts.iter().map(|script| salt.key_of(script.as_bytes()));
        let mut scripts = SmallVec::from_iter(keys);
        scripts.sort_unstable();
        scripts.dedup();
        Self { txid, fee_sat, vsize, parents: parents.into(), scripts, is_gone: false.into() }
    }

    pub fn feerate(&self) -> FeeRate {
        FeeRate::new(self.fee_sat.cast_signed(), self.vsize)
    }
}

pub struct Pool {
    by_txid: HashMap<Txid, Arc<Pooled>, KeyedHasher>,
    by_script: HashMap<ScriptKey, SmallVec<[Arc<Pooled>; 2]>, KeyedHasher>,
    /// The last that were added, although they may have gone.
    latest: VecDeque<Txid>,
}

impl Pool {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self {
            by_txid: HashMap::with_hasher(hasher.clone()),
            by_script: HashMap::with_hasher(hasher),
            latest: VecDeque::new(),
        }
    }

    pub fn contains(&self, txid: &Txid) -> bool {
        self.by_txid.contains_key(txid)
    }

    pub fn txids(&self) -> impl Iterator<Item = Txid> {
        self.by_txid.keys().copied()
    }

    /// The transactions that pay or spend from `script`, in no order.
    pub fn of_script(&self, script: ScriptKey) -> impl Iterator<Item = &Pooled> {
        let listed = self.by_script.get(&script).into_iter().flatten();
        listed.map(|tx| &**tx).filter(|tx| !tx.is_gone.load(Relaxed))
    }

    /// How many transactions `script` has, with those that are not yet swept.
    pub fn listed(&self, script: ScriptKey) -> usize {
        self.by_script.get(&script).map_or(0, SmallVec::len)
    }

    pub fn has_parent_of(&self, tx: &Pooled) -> bool {
        tx.parents.iter().any(|parent| self.contains(parent))
    }

    pub fn all(&self) -> Vec<Arc<Pooled>> {
        self.by_txid.values().cloned().collect()
    }

    /// The last to arrive, and others in place of those that have gone.
    pub fn recent(&self) -> impl Iterator<Item = &Pooled> {
        let others = self.by_txid.values().filter(|tx| !self.latest.contains(&tx.txid));
        let latest = self.latest.iter().filter_map(|txid| self.by_txid.get(txid));
        latest.chain(others).take(RECENT_TXS).map(|tx| &**tx)
    }

    /// Adds a transaction that it lacks.
    pub fn add(&mut self, tx: Arc<Pooled>) {
        self.latest.retain(|txid| *txid != tx.txid);
        self.latest.truncate(RECENT_TXS - 1);
        self.latest.push_front(tx.txid);
        for script in &tx.scripts {
            self.by_script.entry(*script).or_default().push(tx.clone());
        }
        self.by_txid.insert(tx.txid, tx);
    }

    /// Hides a transaction. A block takes so many that readers should not wait for the rest of the
    /// work, so each of its scripts must be given to [`sweep`](Self::sweep) afterwards.
    pub fn remove(&mut self, txid: &Txid) -> Option<Arc<Pooled>> {
        let tx = self.by_txid.remove(txid)?;
        tx.is_gone.store(true, Relaxed);
        Some(tx)
    }

    pub fn sweep(&mut self, script: ScriptKey) {
        let Some(listed) = self.by_script.get_mut(&script) else { return };
        listed.retain(|tx| !tx.is_gone.load(Relaxed));
        if listed.is_empty() {
            self.by_script.remove(&script);
        }
    }
}
