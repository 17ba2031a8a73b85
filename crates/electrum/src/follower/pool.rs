//! Changes to the node's pool, kept apart until they are complete and the chain has caught up with them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bitcoin::Txid;
use ferro_rpc::feed::{MAX_POOL_ENTRIES, PoolChanges};

use crate::index::{Pool, Pooled, Salt};

/// The node's pool at `cursor` is the index's, less `removed`, plus `added` and `wanted`.
#[derive(Default)]
pub struct Pending {
    pub cursor: Option<u64>,
    removed: HashSet<Txid>,
    added: HashMap<Txid, Pooled>,
    /// Known only by their txids so far.
    wanted: HashSet<Txid>,
}

impl Pending {
    /// What to have described next.
    pub fn wanted(&self) -> Vec<Txid> {
        self.wanted.iter().take(MAX_POOL_ENTRIES).copied().collect()
    }

    pub fn is_complete(&self) -> bool {
        self.wanted.is_empty()
    }

    pub fn absorb(&mut self, changes: PoolChanges, pool: &Pool, salt: Salt) {
        self.cursor = Some(changes.cursor);
        let mut described = HashMap::new();
        if changes.is_whole {
            described = std::mem::take(&mut self.added);
            (self.removed, self.wanted) = (pool.txids().collect(), HashSet::new());
        }
        // One that is added again may have another witness, and so another size.
        let renewed = changes.added.iter().filter(|_| !changes.is_whole);
        for txid in changes.removed.iter().chain(renewed) {
            self.removed.extend(pool.contains(&txid).then_some(txid));
            self.wanted.remove(&txid);
            self.added.remove(&txid);
        }
        for txid in changes.added.iter() {
            if changes.is_whole && pool.contains(&txid) {
                self.removed.remove(&txid);
            } else if let Some(tx) = described.remove(&txid) {
                self.added.insert(txid, tx);
            } else if !self.added.contains_key(&txid) {
                self.wanted.insert(txid);
            }
        }
        for entry in changes.entries {
            if self.wanted.remove(&entry.txid) {
                self.added.insert(entry.txid, Pooled::new(entry, salt));
            }
        }
    }

    /// Makes `pool` the node's. Returns what came, and what went.
    pub fn apply(&mut self, pool: &mut Pool) -> [Vec<Arc<Pooled>>; 2] {
        let Self { removed, added, .. } =
            std::mem::replace(self, Self { cursor: self.cursor, ..Self::default() });
        let went = removed.iter().filter_map(|txid| pool.remove(txid)).collect();
        let came = Vec::from_iter(added.into_values().map(Arc::new));
        came.iter().for_each(|tx| pool.add(tx.clone()));
        [came, went]
    }
}
