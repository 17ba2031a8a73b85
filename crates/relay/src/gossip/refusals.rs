//! What the pool has refused, so that it is not downloaded from every neighbour in turn.
//!
//! An attacker who knows a package can have it refused first, and then take the reason away. So a
//! refusal is held against exact bytes, and only while every pooled transaction that can have had a part
//! in it is still there: all members of the clusters that the package conflicts with or spends from.

use std::time::Duration;

use ferro_chain::{Generations, Tx, Txid};
use ferro_pool::{Pool, Reason, Refusal, TxKey};
use ferro_wire::gossip::{MAX_HAVE, Salt, Scope, ShortId};
use ferro_wire::{Fingerprint, Moment};

/// The refusals in one generation. This bounds memory under a flood.
const GENERATION_ENTRIES: usize = 28_000;
/// The digests and keys in one generation's lists, likewise.
const GENERATION_NAMES: usize = 500_000;
/// A refusal that depends on more pooled transactions is not remembered. This bounds the work of
/// looking up one offer.
const MAX_WATCHED: usize = 128;
/// How long a refusal can last if its reason cannot be watched. A full pool can gain room unseen.
const LONGEST_EPOCH: Duration = Duration::from_secs(8);

/// Why one transaction is not worth fetching.
pub(super) struct Refused {
    fingerprint: Fingerprint,
    /// The epoch at whose end the refusal is forgotten. A refusal for being outbid has none, and
    /// lasts until something in `watched` changes.
    epoch: Option<u32>,
    /// The clusters that it conflicts with or spends from.
    watched: Box<[TxKey]>,
    /// Which relatives could change the verdict.
    pub(super) lacks: Option<Scope>,
    /// If any could, the digests of what it was judged with. Those name witnesses, so a peer with a lighter or
    /// sounder twin says so, and nobody can spoil a package by delivering it badly first.
    pub(super) judged_with: Box<[u64]>,
}

#[derive(Default)]
pub(super) struct Refusals {
    /// The latest for each prefix. Otherwise thousands of witnesses for a victim's txid would cover the real one's tag.
    by_prefix: Generations<u32, Refused, GENERATION_ENTRIES>,
    names: usize,
    /// Counts the events that may have made any refusal out of date.
    epoch: u32,
    epoch_ends: Moment,
}

impl Refusals {
    /// Remembers a transaction that lost to something which is not known.
    pub(super) fn insert_loser(&mut self, tx: &Tx) {
        let (fingerprint, epoch) = (Fingerprint::of(tx), Some(self.epoch));
        let (watched, lacks, judged_with) = Default::default();
        self.insert(Refused { fingerprint, epoch, watched, lacks, judged_with });
    }

    /// Remembers the refusal of `target`, which came in `txs`. If it `lacks` relatives, another peer
    /// may have better ones, and is asked whether it has any but these.
    pub(super) fn insert_judged(
        &mut self,
        (target, txs): (&Tx, &[Tx]),
        refusal: &Refusal,
        lacks: Option<Scope>,
        pool: &Pool,
    ) {
        // Otherwise a member that the target does not need may have been the trouble.
        let is_needed = |tx: &Tx| {
            tx == target || txs.iter().flat_map(Tx::outpoints).any(|coin| coin.txid == tx.txid())
        };
        let is_too_large =
            matches!(refusal.reason, Reason::PackageTooLarge | Reason::PackageTooManyTransactions);
        if is_too_large || !txs.iter().all(is_needed) {
            return;
        }
        let parents = txs.iter().flat_map(Tx::outpoints).map(|spent| spent.txid);
        let Some(watched) = clusters_of(refusal.conflicts.iter().copied().chain(parents), pool)
        else {
            return;
        };
        let is_outbid = !refusal.conflicts.is_empty()
            && matches!(refusal.reason, Reason::InsufficientFee | Reason::ReplacementFailed);
        self.insert(Refused {
            fingerprint: Fingerprint::of(target),
            epoch: (!is_outbid).then_some(self.epoch),
            watched: watched.into(),
            lacks,
            judged_with: lacks.map(|_| digests_at_hand(txs, pool)).unwrap_or_default(),
        });
    }

    /// The refusal of what is offered under this id, if its reason lasts.
    pub(super) fn find(&self, (id, salt): (ShortId, Salt), pool: &Pool) -> Option<&Refused> {
        self.by_prefix.get(&id.prefix).filter(|refused| {
            salt.shorten(refused.fingerprint) == id
                && refused.epoch.is_none_or(|epoch| epoch == self.epoch)
                && refused.watched.iter().all(|key| pool.tx(*key).is_some())
        })
    }

    /// Whether this was refused lately, even if the reason has gone.
    pub(super) fn contains(&self, fingerprint: Fingerprint) -> bool {
        self.by_prefix
            .get(&fingerprint.prefix)
            .is_some_and(|refused| refused.fingerprint == fingerprint)
    }

    /// Ends every refusal but those for being outbid.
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
        self.by_prefix.age();
        self.names = 0;
    }

    fn insert(&mut self, refused: Refused) {
        if self.names >= GENERATION_NAMES {
            self.age();
        }
        self.names += refused.watched.len() + refused.judged_with.len();
        self.by_prefix.insert(refused.fingerprint.prefix, refused);
    }
}

/// The members of the clusters of whichever of `txids` are pooled, unless they are too many to watch.
fn clusters_of(txids: impl Iterator<Item = Txid>, pool: &Pool) -> Option<Vec<TxKey>> {
    let mut members = Vec::new();
    for key in txids.filter_map(|txid| pool.key_of(&txid)) {
        if !members.contains(&key) {
            members.extend(pool.cluster_of(key));
        }
        if members.len() > MAX_WATCHED {
            return None;
        }
    }
    Some(members)
}

/// The digests of a package, and of the clusters that it spends from.
fn digests_at_hand(txs: &[Tx], pool: &Pool) -> Box<[u64]> {
    let parents = txs.iter().flat_map(Tx::outpoints).take(MAX_HAVE).map(|spent| spent.txid);
    let pooled = clusters_of(parents, pool).into_iter().flatten().filter_map(|key| pool.tx(key));
    txs.iter().chain(pooled).take(MAX_HAVE).map(|tx| Fingerprint::of(tx).digest).collect()
}
