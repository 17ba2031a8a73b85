//! Refused gossip that may yet be accepted: what lacks a parent, lost to a conflict, is under the
//! floor, or is not final.
//!
//! Each orphan lives in the quota of the peer that sent it, so a flood pushes out only the flooder's
//! own. Nothing depends on an orphan being kept: one that is dropped is fetched again when it is next
//! offered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Txid, Wtxid};
use ferro_pool::blockers::Blockers;
use ferro_wire::Moment;

use super::Origin;
use super::candidate::Candidate;
use crate::waiters::Waiters;

/// One peer's quota. It holds the heaviest package, and bounds an orphan flood to 64 MiB even if
/// every link is hostile.
const QUOTA_BYTES: usize = 512 << 10;
/// The same, in packages, for floods of tiny ones.
const QUOTA_PACKAGES: usize = 512;
/// Long enough for any race between a parent and its child, or a conflict and its replacement.
const LIFETIME: Duration = Duration::from_secs(12);
/// The transactions that one orphan waits for. One with more is also woken by [`Event::Vacancy`].
const MAX_BLOCKERS: usize = 8;
/// The memory of each of them.
const BLOCKER_BYTES: usize = 48;

/// Something that is not about one transaction.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) enum Event {
    /// The tip has moved.
    Block,
    /// Some coins have become cheaper to spend.
    Vacancy,
}

pub(super) struct Orphanage {
    hasher: KeyedHasher,
    /// By serial number, and so oldest first.
    orphans: BTreeMap<u64, Orphan>,
    quotas: BTreeMap<Origin, Quota>,
    waiters: Waiters<u64, ()>,
    serials: u64,
}

struct Orphan {
    candidate: Candidate,
    keys: Vec<u64>,
    since: Moment,
}

#[derive(Default)]
struct Quota {
    serials: BTreeSet<u64>,
    by_target: BTreeMap<Wtxid, u64>,
    bytes: usize,
}

impl Orphanage {
    pub fn new(seed: u64) -> Self {
        let (orphans, quotas, waiters) = Default::default();
        Self { hasher: KeyedHasher::new(seed), orphans, quotas, waiters, serials: 0 }
    }

    /// Keeps a package if anything could help it, in place of its sender's last with that target.
    pub fn insert(&mut self, candidate: &Candidate, blockers: &Blockers, now: Moment) {
        let txids = blockers.txids.iter().take(MAX_BLOCKERS);
        let mut keys: Vec<u64> = txids.map(|txid| self.hasher.hash(txid)).collect();
        let waits_for_block = blockers.next_block || blockers.room.is_some();
        let is_partial = blockers.txids.len() > MAX_BLOCKERS;
        keys.extend(waits_for_block.then(|| self.hasher.hash(&Event::Block)));
        keys.extend(is_partial.then(|| self.hasher.hash(&Event::Vacancy)));
        self.forget(candidate);
        if keys.is_empty() {
            return;
        }
        self.serials += 1;
        self.waiters.insert(self.serials, &keys);
        let orphan = Orphan { candidate: candidate.clone(), keys, since: now };
        let quota = self.quotas.entry(candidate.origin).or_default();
        quota.serials.insert(self.serials);
        quota.by_target.insert(candidate.target.wtxid(), self.serials);
        quota.bytes += orphan.bytes();
        self.orphans.insert(self.serials, orphan);
        self.trim(candidate.origin, |quota| {
            quota.bytes > QUOTA_BYTES || quota.serials.len() > QUOTA_PACKAGES
        });
    }

    /// Drops the orphan that a later package from the same peer has made needless.
    pub fn forget(&mut self, later: &Candidate) {
        let quota = self.quotas.get(&later.origin);
        if let Some(&serial) = quota.and_then(|quota| quota.by_target.get(&later.target.wtxid())) {
            self.remove(serial);
        }
    }

    /// A transaction has entered or left the pool.
    pub fn handle_change(&mut self, txid: &Txid) {
        if !self.waiters.is_empty() {
            self.waiters.mark(self.hasher.hash(txid), ());
        }
    }

    pub fn handle_event(&mut self, event: Event) {
        self.waiters.mark(self.hasher.hash(&event), ());
    }

    pub fn has_woken(&self) -> bool {
        self.waiters.is_marked()
    }

    pub fn take_woken(&mut self) -> Option<Candidate> {
        let (serial, ()) = self.waiters.next_woken()?;
        self.remove(serial)
    }

    /// Drops up to `most` orphans that are too old.
    pub fn expire(&mut self, most: usize, now: Moment) {
        for _ in 0..most {
            match self.orphans.first_key_value() {
                Some((&serial, oldest)) if now - oldest.since > LIFETIME => self.remove(serial),
                _ => return,
            };
        }
    }

    pub fn remove_origin(&mut self, origin: Origin) {
        self.trim(origin, |_| true);
    }

    pub fn bytes(&self) -> usize {
        self.quotas.values().map(|quota| quota.bytes).sum()
    }

    /// Panics unless every orphan is in the quota of an origin that `is_open`, and waits for something.
    pub fn assert_invariants(&self, is_open: impl Fn(Origin) -> bool) {
        for (origin, Quota { serials, by_target, bytes }) in &self.quotas {
            assert!(is_open(*origin) && *bytes <= QUOTA_BYTES && serials.len() <= QUOTA_PACKAGES);
            assert_eq!(*serials, by_target.values().copied().collect());
            assert!(serials.iter().all(|serial| self.orphans[serial].candidate.origin == *origin));
            assert_eq!(
                *bytes,
                serials.iter().map(|serial| self.orphans[serial].bytes()).sum::<usize>()
            );
        }
        assert_eq!(
            self.orphans.len(),
            self.quotas.values().map(|quota| quota.serials.len()).sum::<usize>()
        );
        let distinct_keys = |orphan: &Orphan| orphan.keys.iter().collect::<BTreeSet<_>>().len();
        assert_eq!(self.waiters.len(), self.orphans.values().map(distinct_keys).sum::<usize>());
    }

    /// Drops an origin's oldest orphans while `is_over`.
    fn trim(&mut self, origin: Origin, is_over: impl Fn(&Quota) -> bool) {
        while let Some(quota) = self.quotas.get(&origin).filter(|quota| is_over(quota))
            && let Some(&oldest) = quota.serials.first()
        {
            self.remove(oldest);
        }
    }

    fn remove(&mut self, serial: u64) -> Option<Candidate> {
        let orphan = self.orphans.remove(&serial)?;
        self.waiters.remove(serial, &orphan.keys);
        let quota = self.quotas.get_mut(&orphan.candidate.origin).expect("an orphan is in a quota");
        quota.serials.remove(&serial);
        quota.by_target.remove(&orphan.candidate.target.wtxid());
        quota.bytes -= orphan.bytes();
        if quota.serials.is_empty() {
            self.quotas.remove(&orphan.candidate.origin);
        }
        Some(orphan.candidate)
    }
}

impl Orphan {
    fn bytes(&self) -> usize {
        self.candidate.allocated_bytes() + BLOCKER_BYTES * self.keys.len()
    }
}
