//! The index of the node's pool, in memory. The node's own cap bounds it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bitcoin::Txid;
use ferro_chain::hashing::KeyedHasher;
use ferro_daemon::rpc::feed::PoolEntry;
use smallvec::SmallVec;

use super::key::{Salt, ScriptKey};

/// A pooled transaction.
pub struct Pooled {
    pub txid: Txid,
    pub fee_sat: u64,
    vsize: u32,
    parents: SmallVec<[Txid; 1]>,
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

    /// Its feerate, rounded down to two digits.
    fn band_sat_per_kvb(&self) -> u64 {
        let feerate = self.fee_sat.saturating_mul(1_000) / u64::from(self.vsize.max(1));
        feerate - feerate % 10u64.pow(feerate.max(10).ilog10() - 1)
    }
}

pub struct Pool {
    by_txid: HashMap<Txid, Arc<Pooled>, KeyedHasher>,
    by_script: HashMap<ScriptKey, SmallVec<[Arc<Pooled>; 2]>, KeyedHasher>,
    vbytes_by_band: BTreeMap<u64, u64>,
}

impl Pool {
    pub fn new(hasher: KeyedHasher) -> Self {
        Self {
            by_txid: HashMap::with_hasher(hasher.clone()),
            by_script: HashMap::with_hasher(hasher),
            vbytes_by_band: BTreeMap::new(),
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

    /// Feerates in sat/vB, the highest first, each with the vbytes that pay from it to the one before.
    pub fn histogram(&self) -> Vec<(f64, u64)> {
        let bands = self.vbytes_by_band.iter().rev().filter(|(_, vbytes)| **vbytes > 0);
        bands.map(|(sat_per_kvb, vbytes)| (*sat_per_kvb as f64 / 1e3, *vbytes)).collect()
    }

    /// Adds a transaction that it lacks.
    pub fn add(&mut self, tx: Arc<Pooled>) {
        *self.vbytes_by_band.entry(tx.band_sat_per_kvb()).or_default() += u64::from(tx.vsize);
        for script in &tx.scripts {
            self.by_script.entry(*script).or_default().push(tx.clone());
        }
        self.by_txid.insert(tx.txid, tx);
    }

    /// Hides a transaction. A block takes so many that readers should not wait for the rest of the
    /// work, so each of its scripts must be given to [`sweep`](Self::sweep) afterwards.
    pub fn remove(&mut self, txid: &Txid) -> Option<Arc<Pooled>> {
        let tx = self.by_txid.remove(txid)?;
        *self.vbytes_by_band.entry(tx.band_sat_per_kvb()).or_default() -= u64::from(tx.vsize);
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
