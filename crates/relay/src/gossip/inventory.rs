//! What this node has lately accepted, refused and seen confirmed. Like the pool, all is found by prefix.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use ferro_chain::Tx;
use ferro_chain::hashing::KeyedHasher;
use ferro_pool::{Change, Pool, RemoveCause, TxKey};
use ferro_wire::courier::ParcelId;
use ferro_wire::gossip::{Package, Salt, ShortId};
use ferro_wire::{Fingerprint, Moment};

use super::confirmed::Confirmed;
use super::marks::Marks;
use super::neighbour::Neighbour;
use super::packing::{companions, package_of};
use super::recent::{Recent, Recents};
use super::refusals::Refusals;

/// By this long after a block even a slow neighbour has it, and has said what its floor has become.
pub(super) const TIP_SETTLES: Duration = Duration::from_secs(6);

pub(super) struct Inventory {
    pub(super) recent: Recents,
    pub(super) refusals: Refusals,
    pub(super) marks: Marks,
    /// What the pool has taken from a rival branch, and is neither announced nor listed until the
    /// neighbours have been told of that branch.
    pub(super) quiet: HashSet<Fingerprint, KeyedHasher>,
    /// This node's own payments that nobody is to hear of yet. The wallets' calls bound them.
    pub(super) hidden: BTreeMap<Fingerprint, Hidden>,
    /// What waits for the announcer's rates. A pool sync must not take it past them.
    pub(super) paced: BTreeSet<TxKey>,
    /// It is kept for at least [`TIP_SETTLES`].
    pub(super) confirmed: Confirmed,
    tip_changed: Moment,
    /// What has been fetched on this tip, only to find no room in the pool.
    pub(super) roomless_bytes: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Hidden {
    pub(super) key: TxKey,
    pub(super) parcel: ParcelId,
    /// When its carrier has failed, unless the builders have answered.
    pub(super) until: Moment,
}

impl Inventory {
    pub(super) fn new(seed: u64, now: Moment) -> Self {
        Self {
            recent: Recents::new(KeyedHasher::new(seed)),
            refusals: Refusals::default(),
            marks: Marks::default(),
            quiet: HashSet::with_hasher(KeyedHasher::new(seed)),
            hidden: BTreeMap::new(),
            paced: BTreeSet::new(),
            confirmed: Confirmed::new(KeyedHasher::new(seed)),
            tip_changed: now,
            roomless_bytes: 0,
        }
    }

    pub(super) fn handle_pool_change(&mut self, change: &Change) {
        let Change::Removed { tx, cause, .. } = change else { return };
        if *cause != RemoveCause::Confirmed {
            self.recent.find(Fingerprint::of(tx)).into_iter().for_each(Recent::displace);
        }
        if *cause == RemoveCause::Replaced {
            self.refusals.insert_loser(tx);
        }
    }

    pub(super) fn handle_tip_change(&mut self, is_reorganization: bool, pool: &Pool, now: Moment) {
        // What confirmed is still taken to be everywhere, and an undone block need not return it.
        for recent in self.recent.range(0..self.recent.end()) {
            if recent.key.is_some_and(|key| pool.tx(key).is_none()) {
                if is_reorganization { recent.displace() } else { recent.listing = None }
            }
        }
        (self.tip_changed, self.roomless_bytes) = (now, 0);
        self.refusals.doubt_all();
        self.refusals.age();
    }

    /// Whether a pooled transaction is left out of what neighbours are told.
    pub(super) fn is_quiet(&self, key: TxKey, tx: &Tx) -> bool {
        let fingerprint = Fingerprint::of(tx);
        self.paced.contains(&key)
            || self.quiet.contains(&fingerprint)
            || self.hidden.contains_key(&fingerprint)
    }

    /// A recent transaction with the ancestors that its offer stood for, unless the peer has had them. A builder also
    /// gets its [`companions`], or gossip that overtakes a courier could spoil its parcel.
    pub(super) fn package_for(&mut self, to: &Neighbour, key: TxKey, pool: &Pool) -> Package {
        let Some(tx) = pool.tx(key) else { return Package::new() };
        let (mut package, prefix) =
            (package_of(pool.ancestors(key), pool), Fingerprint::of(tx).prefix);
        package.retain(|ancestor| {
            self.recent.find(Fingerprint::of(ancestor)).is_some_and(|recent| {
                let rides = recent.rides_with == Some(prefix) && recent.known & to.bit == 0;
                recent.known |= if rides { to.bit } else { 0 };
                rides
            })
        });
        if to.peer.is_builder {
            package.extend(package_of(companions(key, pool), pool));
        }
        package.push(tx.clone());
        package
    }

    /// Forgets what is no longer recent. A node that `is_starved` reads its audits late, and its neighbours are late with the block.
    pub(super) fn age(&mut self, is_starved: bool, now: Moment) {
        self.recent.tick(now);
        self.refusals.doubt_if_due(now);
        if self.tip_age(now) >= TIP_SETTLES && !is_starved {
            self.confirmed.replace(&[]);
        }
    }

    pub(super) fn tip_age(&self, now: Moment) -> Duration {
        now - self.tip_changed
    }
}

/// The pooled transaction that has this id under this salt.
pub(super) fn find_pooled((id, salt): (ShortId, Salt), pool: &Pool) -> Option<TxKey> {
    pool.with_prefix(id.prefix).find(|(_, tx)| salt.short_id(tx) == id).map(|(key, _)| key)
}
