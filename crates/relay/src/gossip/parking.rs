//! Refused packages that may yet be accepted: orphans, losers of a conflict, and what is under the
//! floor or not yet final.
//!
//! Each one lives in the quota of the peer that sent it, so a flood pushes out only the flooder's
//! own. One that is dropped is simply fetched again when it is next offered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ferro_chain::{Tx, Txid};
use ferro_pool::{Pool, Refusal};

use super::id::{Fingerprint, prefix_of};
use super::message::{MAX_HAVE, bytes_of};
use super::neighbour::{Slot, SlotSet};
use super::{Package, Salt, Scope, ShortId};
use crate::Moment;

/// One peer's quota. It holds the heaviest package, and bounds an orphan flood to 64 MiB of
/// transactions even if every link is hostile.
const QUOTA_BYTES: u64 = 512 << 10;
/// The same, in packages, for floods of tiny ones.
const QUOTA_PACKAGES: usize = 256;
/// Long enough for any race. A parked package is not fetched again, so it must not be longer: a
/// full pool can gain room without anything that would wake it.
const LIFETIME: Duration = Duration::from_secs(12);
/// How often a package is judged again. This keeps a bump loop from retrying its losers for ever.
const MAX_RETRIES: u8 = 6;

/// A package from a peer, and what has been tried for it.
pub(super) struct Case {
    pub(super) txs: Package,
    /// The transaction that was offered. The others are there for its sake.
    pub(super) target: Fingerprint,
    pub(super) owner: Slot,
    /// It was offered as restored.
    pub(super) again: bool,
    /// What to ask peers for, if anything they have could help.
    pub(super) scope: Option<Scope>,
    /// The peers that have been asked for that.
    pub(super) exhausted: SlotSet,
    pub(super) obstacles: Obstacles,
    pub(super) retries: u8,
    /// A job has just found its signatures valid. This holds for one verdict.
    pub(super) is_checked: bool,
    /// The members that came from an earlier owner, or from a rival block.
    inherited: Vec<Txid>,
}

impl Case {
    pub(super) fn new(txs: Package, target: Fingerprint, owner: Slot, again: bool) -> Self {
        let exhausted = SlotSet::default();
        Self {
            txs,
            target,
            owner,
            again,
            scope: None,
            exhausted,
            obstacles: Obstacles::default(),
            retries: 0,
            is_checked: false,
            inherited: Vec::new(),
        }
    }

    /// Adds what `sender` had to complete it with. Its witnesses win, and the case is now its.
    pub(super) fn merged(mut self, sent: Package, sender: Slot) -> Self {
        self.txs.retain(|old| sent.iter().all(|new| new.txid() != old.txid()));
        if sender != self.owner {
            self.inherited = self.txs.iter().map(Tx::txid).collect();
        }
        self.txs.insert_many(0, sent);
        Self { owner: sender, ..self }
    }

    /// Lets `add` append members that the owner did not send, and passes on whether it did.
    pub(super) fn inherit(&mut self, add: impl FnOnce(&mut Package) -> bool) -> bool {
        let sent = self.txs.len();
        let has_grown = add(&mut self.txs);
        self.inherited.extend(self.txs[sent..].iter().map(Tx::txid));
        has_grown
    }

    pub(super) fn was_sent_by_owner(&self, txid: Txid) -> bool {
        !self.inherited.contains(&txid)
    }

    /// Drops the members that the target does not descend from, and says whether there were any.
    pub(super) fn keep_only_ancestors(&mut self) -> bool {
        let mut kept: Package = Package::new();
        kept.extend(self.txs.iter().find(|tx| Fingerprint::of(tx) == self.target).cloned());
        let mut next = 0;
        while let Some(child) = kept.get(next).cloned() {
            for parent in &self.txs {
                let is_parent = child.outpoints().any(|spent| spent.txid == parent.txid());
                if is_parent && kept.iter().all(|tx| tx.txid() != parent.txid()) {
                    kept.push(parent.clone());
                }
            }
            next += 1;
        }
        let drops = (1..self.txs.len()).contains(&kept.len());
        if drops {
            self.txs = kept;
        }
        drops
    }

    pub(super) fn may_ask(&self, slot: Slot) -> bool {
        self.scope.is_some() && !self.exhausted.contains(slot)
    }

    /// What a peer need not send to complete this package: itself, and the clusters that it
    /// spends from. These are named by witness, so a peer with a lighter or sounder twin sends it,
    /// and nobody can spoil a package by delivering it badly first.
    pub(super) fn digests_held(&self, pool: &Pool) -> Vec<u64> {
        let mut digests: Vec<u64> = self.txs.iter().map(|tx| Fingerprint::of(tx).digest).collect();
        let parents = self.txs.iter().flat_map(|tx| tx.outpoints());
        for parent in parents.filter_map(|outpoint| pool.key_of(&outpoint.txid)) {
            let digest_of = |key| pool.tx(key).map(|tx| Fingerprint::of(tx).digest);
            if digests.len() < MAX_HAVE && digest_of(parent).is_some_and(|d| !digests.contains(&d))
            {
                digests.extend(pool.cluster_of(parent).filter_map(digest_of));
            }
        }
        digests.truncate(MAX_HAVE);
        digests
    }
}

/// The prefixes of a few transactions whose coming or going may help a refused package.
#[derive(Clone, Copy, Default)]
pub(super) struct Obstacles {
    prefixes: [u32; 4],
    len: u8,
    /// Whether there were more than fit.
    is_partial: bool,
}

impl Obstacles {
    /// The first parent that is missing, or else conflicts from both ends of their list.
    pub(super) fn of(refusal: &Refusal) -> Self {
        let mut obstacles = Self::default();
        obstacles.is_partial = refusal.conflicts.len() > obstacles.prefixes.len();
        let missing = refusal.missing.first().map(|outpoint| &outpoint.txid);
        let (first, rest) = refusal.conflicts.split_at(refusal.conflicts.len().min(2));
        let txids = missing.into_iter().chain(first).chain(rest.iter().rev());
        for (prefix, txid) in obstacles.prefixes.iter_mut().zip(txids) {
            *prefix = prefix_of(*txid);
            obstacles.len += 1;
        }
        obstacles
    }

    pub(super) fn is_empty(self) -> bool {
        self.len == 0
    }

    pub(super) fn iter(self) -> impl Iterator<Item = u32> {
        self.prefixes.into_iter().take(self.len.into())
    }
}

/// A case's place: its target's prefix, and its owner. A peer parks one witness for each txid.
type Place = (u32, Slot);

#[derive(Default)]
pub(super) struct Parking {
    cases: BTreeMap<Place, (Case, Moment)>,
    quotas: BTreeMap<Slot, Quota>,
    by_obstacle: BTreeSet<(u32, Place)>,
    woken: BTreeSet<Place>,
}

#[derive(Default)]
struct Quota {
    bytes: u64,
    /// The prefix of each case with the time that it was parked, oldest first.
    order: VecDeque<(u32, Moment)>,
}

impl Parking {
    /// Parks a case, pushing out its owner's oldest if need be.
    pub(super) fn insert(&mut self, case: Case, now: Moment) {
        let (owner, place) = (case.owner, (case.target.prefix, case.owner));
        self.remove(place);
        let quota = self.quotas.entry(owner).or_default();
        quota.bytes += bytes_of(&case.txs);
        quota.order.push_back((place.0, now));
        for obstacle in case.obstacles.iter() {
            self.by_obstacle.insert((obstacle, place));
        }
        self.cases.insert(place, (case, now));
        self.trim(owner, |quota| quota.bytes > QUOTA_BYTES || quota.order.len() > QUOTA_PACKAGES);
    }

    pub(super) fn find(&self, offered: (ShortId, Salt)) -> Option<&Case> {
        self.place_of(offered).map(|place| &self.cases[&place].0)
    }

    pub(super) fn find_mut(&mut self, offered: (ShortId, Salt)) -> Option<&mut Case> {
        self.cases.get_mut(&self.place_of(offered)?).map(|(case, _)| case)
    }

    pub(super) fn take(&mut self, offered: (ShortId, Salt)) -> Option<Case> {
        self.remove(self.place_of(offered)?)
    }

    /// Wakes the cases that wait for a transaction with this prefix to come or go.
    pub(super) fn wake(&mut self, obstacle: u32) {
        let waiting = self.by_obstacle.range((obstacle, (0, Slot::FIRST))..);
        self.woken.extend(waiting.take_while(|entry| entry.0 == obstacle).map(|entry| entry.1));
    }

    /// Wakes the cases that have more conflicts than they watch.
    pub(super) fn wake_unwatched(&mut self) {
        let cases = self.cases.iter().filter(|(_, (case, _))| case.obstacles.is_partial);
        self.woken.extend(cases.map(|(place, _)| *place));
    }

    pub(super) fn wake_all(&mut self) {
        self.woken.extend(self.cases.keys());
    }

    pub(super) fn has_woken(&self) -> bool {
        !self.woken.is_empty()
    }

    /// Takes a woken case that has a try left. Those that have none are dropped.
    pub(super) fn take_woken(&mut self) -> Option<Case> {
        loop {
            let place = self.woken.pop_first()?;
            if let Some(case) = self.remove(place).filter(|case| case.retries < MAX_RETRIES) {
                return Some(Case { retries: case.retries + 1, ..case });
            }
        }
    }

    pub(super) fn expire(&mut self, now: Moment) {
        let owners: Vec<Slot> = self.quotas.keys().copied().collect();
        for owner in owners {
            self.trim(owner, |quota| quota.order.front().is_some_and(|e| now - e.1 > LIFETIME));
        }
    }

    pub(super) fn remove_owner(&mut self, owner: Slot) {
        self.trim(owner, |_| true);
    }

    pub(super) fn bytes(&self) -> u64 {
        self.quotas.values().map(|quota| quota.bytes).sum()
    }

    fn place_of(&self, (id, salt): (ShortId, Salt)) -> Option<Place> {
        let from_prefix = self.cases.range((id.prefix, Slot::FIRST)..);
        let mut twins = from_prefix.take_while(|(place, _)| place.0 == id.prefix);
        twins.find(|(_, (case, _))| salt.shorten(case.target) == id).map(|(place, _)| *place)
    }

    /// Drops the owner's oldest cases while `is_over`.
    fn trim(&mut self, owner: Slot, is_over: impl Fn(&Quota) -> bool) {
        while let Some(quota) = self.quotas.get(&owner).filter(|quota| is_over(quota)) {
            self.remove((quota.order[0].0, owner));
        }
    }

    fn remove(&mut self, place: Place) -> Option<Case> {
        let (case, since) = self.cases.remove(&place)?;
        self.woken.remove(&place);
        for obstacle in case.obstacles.iter() {
            self.by_obstacle.remove(&(obstacle, place));
        }
        let quota = self.quotas.get_mut(&case.owner).expect("a parked case is in a quota");
        quota.bytes -= bytes_of(&case.txs);
        let position = quota.order.iter().position(|entry| *entry == (place.0, since));
        quota.order.remove(position.expect("a parked case is in its quota's order"));
        if quota.order.is_empty() {
            self.quotas.remove(&case.owner);
        }
        Some(case)
    }
}
