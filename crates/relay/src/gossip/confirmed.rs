//! What the latest blocks have confirmed. Audits name that for some seconds more, and a late feed still brings it.
//!
//! It is the whole of each block, and not only what the pool had. A relay that trails its feed has had little of one, and
//! would ask each auditor in turn for the rest.

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Tx, prefetch};
use ferro_wire::Fingerprint;
use ferro_wire::gossip::{Salt, ShortId};
use hashbrown::HashTable;

/// More than the largest block confirms, and all that a table of 4 MiB holds.
const MAX_TXS: usize = 7 << 15;

pub(super) struct Confirmed {
    /// These wait for the first search, so that a change of tip takes no longer.
    unindexed: Vec<Fingerprint>,
    by_prefix: HashTable<Fingerprint>,
    hasher: KeyedHasher,
}

impl Confirmed {
    pub(super) fn new(hasher: KeyedHasher) -> Self {
        Self { unindexed: Vec::new(), by_prefix: HashTable::new(), hasher }
    }

    /// Forgets all but these blocks, which come lowest first.
    pub(super) fn replace(&mut self, blocks: &[&[Tx]]) {
        let newest_first = blocks.iter().rev().flat_map(|txs| prefetch::with_ids(txs));
        let count = blocks.iter().map(|txs| txs.len()).sum::<usize>().min(MAX_TXS);
        (self.unindexed, self.by_prefix) = (Vec::with_capacity(count), HashTable::new());
        self.unindexed.extend(newest_first.take(count).map(Fingerprint::of));
    }

    pub(super) fn has_offered(&mut self, (id, salt): (ShortId, Salt)) -> bool {
        self.has(id.prefix, |fingerprint| salt.shorten(fingerprint) == id)
    }

    /// Whether a block has overtaken a package.
    pub(super) fn has_package(&mut self, txs: &[Tx]) -> bool {
        let mut fingerprints = txs.iter().map(Fingerprint::of);
        fingerprints.all(|wanted| self.has(wanted.prefix, |fingerprint| fingerprint == wanted))
    }

    #[inline]
    fn has(&mut self, prefix: u32, is_it: impl Fn(Fingerprint) -> bool) -> bool {
        if !self.unindexed.is_empty() {
            self.index();
        }
        let matches = |it: &Fingerprint| it.prefix == prefix && is_it(*it);
        self.by_prefix.find(self.hasher.hash(&prefix), matches).is_some()
    }

    #[cold]
    fn index(&mut self) {
        let hash = |fingerprint: &Fingerprint| self.hasher.hash(&fingerprint.prefix);
        self.by_prefix.reserve(self.unindexed.len(), hash);
        for fingerprint in std::mem::take(&mut self.unindexed) {
            self.by_prefix.insert_unique(hash(&fingerprint), fingerprint, hash);
        }
    }
}
