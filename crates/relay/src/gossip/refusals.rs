//! What the pool has refused, so that it is not downloaded from every neighbour in turn.
//!
//! An attacker who knows a package can have it refused first, and then take the reason away. So a
//! refusal is held against exact bytes, and only for as long as its reason can be seen to last.

use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Tx, Txid};
use ferro_pool::{Pool, Reason, Refusal};
use hashbrown::HashTable;

use super::id::{Fingerprint, Salt, ShortId, prefix_of};
use super::message::{MAX_HAVE, Scope};
use crate::Moment;

/// The refusals in one generation. This bounds memory under a flood.
const GENERATION_ENTRIES: usize = 50_000;
/// The digests in one generation's lists of relatives, likewise.
const GENERATION_DIGESTS: usize = 500_000;
/// Refusals remembered for one prefix. Without it, thousands of witnesses for a victim's txid
/// would cover the tag of the real one.
const REFUSALS_PER_PREFIX: usize = 2;
/// The conflicts of one refusal that are watched.
const WATCHED_CONFLICTS: usize = 4;
/// How long a refusal can last if its reason cannot be watched. A full pool can gain room unseen.
const LONGEST_EPOCH: Duration = Duration::from_secs(8);

/// Why one transaction is not worth fetching.
pub(super) struct Refused {
    fingerprint: Fingerprint,
    epoch: u32,
    /// The prefixes of the pooled transactions in its way, or of the first few.
    conflicts: [u32; WATCHED_CONFLICTS],
    conflict_count: u8,
    /// If relatives could change the verdict: which, and the digests of those that did not.
    pub(super) relatives: Option<(Scope, Box<[u64]>)>,
}

pub(super) struct Refusals {
    hasher: KeyedHasher,
    /// The newer, then the older.
    generations: [HashTable<Refused>; 2],
    digests: usize,
    /// Counts the events that may have made any refusal out of date.
    epoch: u32,
    epoch_ends: Moment,
}

impl Refusals {
    pub(super) fn new(hasher: KeyedHasher) -> Self {
        Self {
            hasher,
            generations: Default::default(),
            digests: 0,
            epoch: 0,
            epoch_ends: Moment::START,
        }
    }

    /// Remembers a transaction that lost to something which is not known.
    pub(super) fn insert_loser(&mut self, tx: &Tx) {
        self.insert(Fingerprint::of(tx), &[], None);
    }

    /// Remembers the refusal of `target`, which came in `txs`. If it `lacks` relatives, another peer
    /// may have better ones, and is asked whether it has any but these.
    pub(super) fn insert_judged(
        &mut self,
        (target, txs): (&Tx, &[Tx]),
        refusal: &Refusal,
        lacks: Option<Scope>,
        pool: &Pool,
    ) -> bool {
        // Otherwise a member that the target does not need may have been the trouble.
        let is_needed = |tx: &Tx| {
            tx == target || txs.iter().flat_map(Tx::outpoints).any(|it| it.txid == tx.txid())
        };
        let is_too_large =
            matches!(refusal.reason, Reason::PackageTooLarge | Reason::PackageTooManyTransactions);
        if is_too_large || !txs.iter().all(is_needed) {
            return false;
        }
        let relatives = lacks.map(|scope| (scope, digests_at_hand(txs, pool)));
        let is_outbid =
            matches!(refusal.reason, Reason::InsufficientFee | Reason::ReplacementFailed);
        let conflicts = if is_outbid { &refusal.conflicts[..] } else { &[] };
        self.insert(Fingerprint::of(target), conflicts, relatives)
    }

    /// The refusal of what is offered under this id, if its reason lasts.
    pub(super) fn find(
        &self,
        (id, salt): (ShortId, Salt),
        is_pooled: impl Fn(u32) -> bool,
    ) -> Option<&Refused> {
        let refused = self.locate(id.prefix, |other| salt.shorten(other) == id)?;
        let count = usize::from(refused.conflict_count);
        let watches_all = (1..=WATCHED_CONFLICTS).contains(&count);
        let lasts = (watches_all || refused.epoch == self.epoch)
            && refused.conflicts.into_iter().take(count).all(is_pooled);
        lasts.then_some(refused)
    }

    /// Whether this was refused lately, even if the reason has gone.
    pub(super) fn contains(&self, fingerprint: Fingerprint) -> bool {
        self.locate(fingerprint.prefix, |other| other == fingerprint).is_some()
    }

    /// Ends every refusal but those whose conflicts are all watched.
    pub(super) fn doubt_all(&mut self) {
        self.epoch = self.epoch.wrapping_add(1);
    }

    pub(super) fn doubt_if_due(&mut self, now: Moment) {
        if now >= self.epoch_ends {
            self.epoch_ends = now + LONGEST_EPOCH;
            self.doubt_all();
        }
    }

    /// Forgets the older generation.
    pub(super) fn age(&mut self) {
        self.generations[1] = std::mem::take(&mut self.generations[0]);
        self.digests = 0;
    }

    fn locate(&self, prefix: u32, is_it: impl Fn(Fingerprint) -> bool) -> Option<&Refused> {
        let hash = self.hasher.hash(&prefix);
        self.generations.iter().find_map(|table| table.find(hash, |it| is_it(it.fingerprint)))
    }

    fn insert(
        &mut self,
        fingerprint: Fingerprint,
        conflicts: &[Txid],
        relatives: Option<(Scope, Box<[u64]>)>,
    ) -> bool {
        if self.generations[0].len() >= GENERATION_ENTRIES || self.digests >= GENERATION_DIGESTS {
            self.age();
        }
        self.digests += relatives.as_ref().map_or(0, |(_, digests)| digests.len());
        let refused = Refused {
            fingerprint,
            epoch: self.epoch,
            conflicts: std::array::from_fn(|at| conflicts.get(at).copied().map_or(0, prefix_of)),
            conflict_count: conflicts.len().try_into().unwrap_or(u8::MAX),
            relatives,
        };
        let (hasher, table) = (&self.hasher, &mut self.generations[0]);
        let (prefix, hash) = (fingerprint.prefix, hasher.hash(&fingerprint.prefix));
        if let Some(known) = table.find_mut(hash, |it| it.fingerprint == fingerprint) {
            *known = refused;
            return true;
        }
        let twins = table.iter_hash(hash).filter(|it| it.fingerprint.prefix == prefix).count();
        if twins < REFUSALS_PER_PREFIX {
            table.insert_unique(hash, refused, |it| hasher.hash(&it.fingerprint.prefix));
        }
        twins < REFUSALS_PER_PREFIX
    }
}

/// A package and the clusters that it spends from. They are named by witness, so a peer with a
/// lighter or sounder twin says so, and nobody can spoil a package by delivering it badly first.
fn digests_at_hand(txs: &[Tx], pool: &Pool) -> Box<[u64]> {
    let mut digests: Vec<u64> = txs.iter().map(|tx| Fingerprint::of(tx).digest).collect();
    let digest_of = |key| pool.tx(key).map(|tx| Fingerprint::of(tx).digest);
    let spent = txs.iter().flat_map(Tx::outpoints).take(MAX_HAVE);
    for parent in spent.filter_map(|outpoint| pool.key_of(&outpoint.txid)) {
        if digests.len() < MAX_HAVE && digest_of(parent).is_some_and(|it| !digests.contains(&it)) {
            digests.extend(pool.cluster_of(parent).filter_map(digest_of));
        }
    }
    digests.truncate(MAX_HAVE);
    digests.into()
}
