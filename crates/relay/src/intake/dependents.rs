//! Packages that spend from one whose signatures are being verified.
//!
//! They would be refused as orphans a millisecond before their parent is pooled, and their senders
//! asked for it again. So they wait for that check, and then queue once more.

use std::collections::BTreeMap;

use ferro_chain::Txid;
use ferro_chain::hashing::KeyedHasher;
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;

use super::candidate::Candidate;

/// A forger can have a parent's txid verified again and again. This bounds how long that holds a child.
const MAX_WAITS: u8 = 24;
/// What does not fit is an orphan after all.
const MAX_BYTES: usize = 1 << 20;

pub(super) struct Dependents {
    /// The check that each transaction is in, or follows.
    checks: HashMap<Txid, u64, KeyedHasher>,
    by_check: BTreeMap<u64, Vec<Candidate>>,
    bytes: usize,
}

impl Dependents {
    pub fn new(seed: u64) -> Self {
        let checks = HashMap::with_hasher(KeyedHasher::new(seed));
        Self { checks, by_check: BTreeMap::new(), bytes: 0 }
    }

    /// Notes that `check` has to end before anything can spend from `leader`.
    pub fn lead(&mut self, check: u64, leader: &Candidate) {
        self.checks.extend(leader.txs.iter().map(|tx| (tx.txid(), check)));
    }

    /// The check that a package which lacks `parent` may wait for.
    pub fn check_for(&self, candidate: &Candidate, parent: &Txid) -> Option<u64> {
        let fits = self.bytes + candidate.allocated_bytes() <= MAX_BYTES;
        self.checks.get(parent).copied().filter(|_| fits && candidate.waits < MAX_WAITS)
    }

    pub fn follow(&mut self, check: u64, mut candidate: Candidate) {
        candidate.waits += 1;
        self.lead(check, &candidate);
        self.bytes += candidate.allocated_bytes();
        self.by_check.entry(check).or_default().push(candidate);
    }

    /// Takes those that waited for a check, in the order in which they came.
    pub fn release(&mut self, check: u64, leader: &Candidate) -> Vec<Candidate> {
        let dependents = self.by_check.remove(&check).unwrap_or_default();
        self.bytes -= dependents.iter().map(Candidate::allocated_bytes).sum::<usize>();
        for tx in dependents.iter().chain([leader]).flat_map(|candidate| &candidate.txs) {
            if let Entry::Occupied(entry) = self.checks.entry(tx.txid())
                && *entry.get() == check
            {
                entry.remove();
            }
        }
        dependents
    }

    /// Panics unless every check that it names `is_running`.
    pub fn assert_invariants(&self, is_running: impl Fn(u64) -> bool) {
        assert!(self.checks.values().chain(self.by_check.keys()).all(|check| is_running(*check)));
        let bytes: usize = self.by_check.values().flatten().map(Candidate::allocated_bytes).sum();
        assert!(bytes == self.bytes && bytes <= MAX_BYTES);
    }
}
