//! What the pool has refused, so that it is not downloaded from every neighbour in turn.
//!
//! An attacker who knows a package can have it refused first, and then take the reason away. So a
//! refusal is held against exact bytes, and only while every pooled transaction that can have had a part
//! in it is still there: all members of the clusters that the package conflicts with or spends from.

use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{Tx, Txid};
use ferro_pool::{Pool, Reason, Refusal, TxKey};
use ferro_wire::gossip::{MAX_HAVE, Salt, Scope, ShortId};
use ferro_wire::{Fingerprint, Moment};
use hashbrown::HashTable;

/// The refusals in one generation. This bounds memory under a flood.
const GENERATION_ENTRIES: usize = 50_000;
/// The digests and keys in one generation's lists, likewise.
const GENERATION_NAMES: usize = 500_000;
/// Refusals remembered for one prefix. Without it, thousands of witnesses for a victim's txid
/// would cover the tag of the real one.
const REFUSALS_PER_PREFIX: usize = 2;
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
    /// Present if relatives could change the verdict.
    pub(super) relatives: Option<Relatives>,
}

/// What a refused transaction was judged with. They are named by witness, so a peer with a lighter
/// or sounder twin says so, and nobody can spoil a package by delivering it badly first.
pub(super) struct Relatives {
    /// Which others could change the verdict.
    pub(super) scope: Scope,
    /// Its package and its pooled ancestors, and then the bystanders.
    pub(super) digests: Box<[u64]>,
    /// The pooled members of those clusters that the package does not descend from.
    bystanders: Box<[TxKey]>,
}

pub(super) struct Refusals {
    hasher: KeyedHasher,
    /// The newer, then the older.
    generations: [HashTable<Refused>; 2],
    names: usize,
    /// Counts the events that may have made any refusal out of date.
    epoch: u32,
    epoch_ends: Moment,
}

impl Refusals {
    pub(super) fn new(hasher: KeyedHasher) -> Self {
        Self {
            hasher,
            generations: Default::default(),
            names: 0,
            epoch: 0,
            epoch_ends: Moment::START,
        }
    }

    /// Remembers a transaction that lost to something which is not known.
    pub(super) fn insert_loser(&mut self, tx: &Tx) {
        let (fingerprint, epoch) = (Fingerprint::of(tx), Some(self.epoch));
        self.insert(Refused { fingerprint, epoch, watched: Box::default(), relatives: None });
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
        let parents = txs.iter().flat_map(Tx::outpoints).map(|spent| spent.txid);
        let Some(watched) = clusters_of(refusal.conflicts.iter().copied().chain(parents), pool)
        else {
            return false;
        };
        let is_outbid = !refusal.conflicts.is_empty()
            && matches!(refusal.reason, Reason::InsufficientFee | Reason::ReplacementFailed);
        self.insert(Refused {
            fingerprint: Fingerprint::of(target),
            epoch: (!is_outbid).then_some(self.epoch),
            watched: watched.into(),
            relatives: lacks.map(|scope| Relatives::at_hand(scope, txs, pool)),
        })
    }

    /// The refusal of what is offered under this id, if its reason lasts.
    pub(super) fn find(&self, offered: (ShortId, Salt), pool: &Pool) -> Option<&Refused> {
        self.find_any(offered).filter(|refused| {
            refused.epoch.is_none_or(|epoch| epoch == self.epoch)
                && refused.watched.iter().all(|key| pool.tx(*key).is_some())
        })
    }

    /// The same, even if its reason has gone.
    pub(super) fn find_any(&self, (id, salt): (ShortId, Salt)) -> Option<&Refused> {
        self.locate(id.prefix, |other| salt.shorten(other) == id)
    }

    /// Whether this was refused lately, even if the reason has gone.
    pub(super) fn contains(&self, fingerprint: Fingerprint) -> bool {
        self.locate(fingerprint.prefix, |other| other == fingerprint).is_some()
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
        self.generations[1] = std::mem::take(&mut self.generations[0]);
        self.names = 0;
    }

    fn locate(&self, prefix: u32, is_it: impl Fn(Fingerprint) -> bool) -> Option<&Refused> {
        let hash = self.hasher.hash(&prefix);
        self.generations.iter().find_map(|table| table.find(hash, |it| is_it(it.fingerprint)))
    }

    fn insert(&mut self, refused: Refused) -> bool {
        if self.generations[0].len() >= GENERATION_ENTRIES || self.names >= GENERATION_NAMES {
            self.age();
        }
        let relatives = refused.relatives.as_ref();
        self.names += refused.watched.len()
            + relatives.map_or(0, |it| it.digests.len() + it.bystanders.len());
        let fingerprint = refused.fingerprint;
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

impl Relatives {
    /// A package and the clusters that it spends from.
    fn at_hand(scope: Scope, txs: &[Tx], pool: &Pool) -> Self {
        let spent = || txs.iter().flat_map(Tx::outpoints).take(MAX_HAVE).map(|it| it.txid);
        let parents: Vec<TxKey> = spent().filter_map(|txid| pool.key_of(&txid)).collect();
        let is_ancestor =
            |key: &TxKey| pool.descendants(*key).chain([*key]).any(|it| parents.contains(&it));
        let members = clusters_of(spent(), pool).into_iter().flatten();
        let (ancestors, bystanders): (Vec<_>, Vec<_>) = members.partition(is_ancestor);
        let pooled = ancestors.iter().chain(&bystanders).filter_map(|key| pool.tx(*key));
        let digests = txs.iter().chain(pooled).map(|tx| Fingerprint::of(tx).digest);
        Self { scope, digests: digests.take(MAX_HAVE).collect(), bystanders: bystanders.into() }
    }

    /// The digests of the bystanders that are still pooled. Nobody need send them: without this, each
    /// small replacement in a large cluster has every neighbour send the whole cluster.
    pub(super) fn bystanders(&self, pool: &Pool) -> Vec<u64> {
        let pooled = self.bystanders.iter().filter_map(|key| pool.tx(*key));
        match self.scope {
            Scope::Cluster => pooled.take(MAX_HAVE).map(|tx| Fingerprint::of(tx).digest).collect(),
            // An ancestor is missing, and it may descend from any of them.
            Scope::Ancestors => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_chain::{AcceptAllVerifier, MemoryView};
    use ferro_pool::{Limits, Options};

    use super::*;

    #[test]
    fn only_what_a_package_cannot_descend_from_is_left_out_of_the_whole() {
        let spend = |coin| TxBuilder::new([coin]).outputs(2).fee_sat(1_000).build();
        let root = spend(Utxo::genesis(0));
        let (parent, uncle) = (spend(Utxo::of(&root, 0)), spend(Utxo::of(&root, 1)));
        let package = [spend(Utxo::of(&parent, 0))];
        let mut pool = Pool::new(Limits::default(), Arc::new(AcceptAllVerifier), 0);
        let pooled = [root, parent, uncle.clone()];
        pool.submit(&pooled, &MemoryView::new(), Options::default()).unwrap();

        let relatives = Relatives::at_hand(Scope::Cluster, &package, &pool);
        assert_eq!(relatives.digests.len(), 4);
        assert_eq!(relatives.bystanders(&pool), [Fingerprint::of(&uncle).digest]);
        assert!(Relatives::at_hand(Scope::Ancestors, &package, &pool).bystanders(&pool).is_empty());
    }
}
