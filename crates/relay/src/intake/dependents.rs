//! Packages that spend from, or are copies of, one whose signatures are being verified.
//!
//! The first would be refused as orphans a millisecond before their parent is pooled, and their senders
//! asked for it again. The copies would be verified too, and the slower the node, the more of them
//! come. So all wait for that check, and then queue once more.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Tx, Txid};
use hashbrown::HashMap;
use hashbrown::hash_map::Entry;

use super::candidate::Candidate;
use crate::scheduler::Work;

/// A forger can have a parent's txid verified again and again. This bounds how long that holds a child.
const MAX_WAITS: u8 = 24;
/// What does not fit is an orphan after all.
const MAX_BYTES: usize = 1 << 20;

pub(super) struct Dependents {
    /// The check that each transaction is in, or follows.
    checks: HashMap<Txid, u64, KeyedHasher>,
    /// The check of each package by its [name](Self::name_of), and the class that it is for.
    originals: HashMap<u64, (u64, Work), KeyedHasher>,
    by_check: BTreeMap<u64, Vec<Candidate>>,
    bytes: usize,
}

impl Dependents {
    pub fn new(seed: u64) -> Self {
        let checks = HashMap::with_hasher(KeyedHasher::new(seed));
        let originals = HashMap::with_hasher(KeyedHasher::new(seed));
        Self { checks, originals, by_check: BTreeMap::new(), bytes: 0 }
    }

    /// Notes that `check` has to end before anything can spend from `leader`.
    pub fn lead(&mut self, check: u64, leader: &Candidate) {
        self.originals.insert(self.name_of(leader), (check, leader.work));
        self.note_txs(check, leader);
    }

    /// The check of the very same package, unless that waits in a slower line than this one's would.
    pub fn check_of_copy(&self, candidate: &Candidate) -> Option<u64> {
        let &(check, work) = self.originals.get(&self.name_of(candidate))?;
        let is_slower =
            work != candidate.work && (work == Work::Fresh || candidate.work == Work::Rescues);
        (self.may_wait(candidate) && !is_slower).then_some(check)
    }

    /// The check that a package which lacks `parent` may wait for.
    pub fn check_for(&self, candidate: &Candidate, parent: &Txid) -> Option<u64> {
        self.checks.get(parent).copied().filter(|_| self.may_wait(candidate))
    }

    pub fn follow(&mut self, check: u64, mut candidate: Candidate) {
        candidate.waits += 1;
        self.note_txs(check, &candidate);
        self.bytes += candidate.allocated_bytes();
        self.by_check.entry(check).or_default().push(candidate);
    }

    /// Takes those that waited for a check, in the order in which they came.
    pub fn release(&mut self, check: u64, leader: &Candidate) -> Vec<Candidate> {
        self.originals.remove(&self.name_of(leader));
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
        assert!(self.originals.values().all(|(check, _)| is_running(*check)));
    }

    fn may_wait(&self, candidate: &Candidate) -> bool {
        self.bytes + candidate.allocated_bytes() <= MAX_BYTES && candidate.waits < MAX_WAITS
    }

    fn note_txs(&mut self, check: u64, candidate: &Candidate) {
        self.checks.extend(candidate.txs.iter().map(|tx| (tx.txid(), check)));
    }

    /// A secret hash of its members and their witnesses, in any order. So no forgery can stand in for it.
    fn name_of(&self, candidate: &Candidate) -> u64 {
        let hash = |tx: &Tx| self.originals.hasher().hash_one(tx.wtxid());
        candidate.txs.iter().map(hash).fold(0, u64::wrapping_add)
    }
}
