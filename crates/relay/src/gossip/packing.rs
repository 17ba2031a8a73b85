//! What is offered, and what goes into a package. The sender decides, so a parent that cannot pay for itself never
//! travels alone.

use ferro_linearize::FeeRate;
use ferro_pool::{Chunk, Pool, TxKey};
use ferro_wire::Fingerprint;
use ferro_wire::gossip::{Magnitude, Offer, Package, Scope, ShortId, sat_per_kvb};
use smallvec::SmallVec;

/// Payments and nearly all rescues are at most this large, and never wait behind anything larger.
pub(super) const LIGHT_BYTES: u64 = 2 << 10;

/// What an [`Offer`] says of a transaction, before it is rounded.
#[derive(Clone, Copy)]
pub(super) struct Listing {
    pub(super) sat_per_kvb: u64,
    pub(super) bytes: u64,
}

impl Listing {
    /// Lists a pooled transaction, unless its chunk may not be relayed or it has a child in that
    /// chunk. Whoever holds the child holds the parent too, so one offer does for both. Its size is that of what
    /// it descends from in the chunk, and of its companions, since anyone may give it a heavy sibling.
    pub(super) fn of(key: TxKey, pool: &Pool) -> Option<Self> {
        let (tx, feerate) = (pool.tx(key)?, pool.chunk_feerate(key)?);
        let mut bytes = u64::from(tx.size());
        if feerate.size != tx.vsize() {
            if has_child_in_chunk(key, pool) {
                return None;
            }
            bytes += bytes_at(ancestors_in_chunk(key, pool), pool);
        }
        bytes += bytes_at(companions(key, pool).into_iter(), pool);
        Self::new(feerate, bytes, pool)
    }

    /// Lists a transaction for what it pays with its ancestors, whatever its descendants add.
    pub(super) fn without_descendants(key: TxKey, pool: &Pool) -> Option<Self> {
        let (mut fee_sat, mut vbytes, mut bytes) = (0, 0, 0);
        for key in lineage(key, pool) {
            let entry = pool.entry(key)?;
            fee_sat += entry.fee_sat;
            vbytes += entry.tx.vsize();
            bytes += u64::from(entry.tx.size());
        }
        Self::new(FeeRate::new(fee_sat.try_into().ok()?, vbytes), bytes, pool)
    }

    #[inline]
    pub(super) fn offer(self, id: ShortId) -> Offer {
        Offer { id, feerate: Magnitude::of(self.sat_per_kvb), size: Magnitude::of(self.bytes) }
    }

    fn new(feerate: FeeRate, bytes: u64, pool: &Pool) -> Option<Self> {
        is_relayable(feerate, pool).then(|| Self { sat_per_kvb: sat_per_kvb(feerate), bytes })
    }
}

/// The relatives that entered together with a transaction, if it is the first of them to be offered. One of
/// them may need its fee to outbid a conflict, and that counts only in the same package. They are also offered
/// by themselves, so they must be light: anyone can give a rescue a heavy sibling.
pub(super) fn companions(key: TxKey, pool: &Pool) -> SmallVec<[TxKey; 4]> {
    let mut joint = SmallVec::new();
    if pool.is_joint(key) {
        joint.extend(pool.cluster_of(key).filter(|member| pool.is_joint(*member)));
    }
    let is_first = joint.iter().find(|member| !has_child_in_chunk(**member, pool)) == Some(&key);
    joint.retain(|member| is_first && lineage(key, pool).all(|other| other != *member));
    if bytes_at(joint.iter().copied(), pool) > LIGHT_BYTES { SmallVec::new() } else { joint }
}

fn has_child_in_chunk(key: TxKey, pool: &Pool) -> bool {
    let chunk: SmallVec<[TxKey; 4]> = pool.chunk_of(key).iter().flat_map(Chunk::keys).collect();
    pool.descendants(key).any(|descendant| chunk.contains(&descendant))
}

/// The ancestors that a transaction helps to pay for.
pub(super) fn ancestors_in_chunk(key: TxKey, pool: &Pool) -> impl Iterator<Item = TxKey> {
    let chunk = |key| pool.chunk_of(key).map(|chunk| chunk.cursor());
    pool.ancestors(key).filter(move |ancestor| chunk(*ancestor) == chunk(key))
}

/// A transaction with those.
pub(super) fn as_offered(key: TxKey, pool: &Pool) -> Package {
    package_of(ancestors_in_chunk(key, pool).chain([key]), pool)
}

pub(super) fn whole_chunk(key: TxKey, pool: &Pool) -> Package {
    package_of(pool.chunk_of(key).iter().flat_map(Chunk::keys), pool)
}

/// A transaction with all its ancestors.
fn lineage(key: TxKey, pool: &Pool) -> impl Iterator<Item = TxKey> {
    pool.ancestors(key).chain([key])
}

pub(super) fn bytes_at(keys: impl Iterator<Item = TxKey>, pool: &Pool) -> u64 {
    keys.filter_map(|key| pool.tx(key)).map(|tx| u64::from(tx.size())).sum()
}

/// A transaction with all its ancestors and, if the scope is its cluster, with the other relatives that `pay` and
/// whose digests the peer does not `have`. It is empty if the peer has tried all of those.
pub(super) fn with_relatives(
    key: TxKey,
    (scope, have): (Scope, &[u64]),
    pay: impl Fn(FeeRate) -> bool,
    pool: &Pool,
) -> Package {
    let is_new =
        |key: &TxKey| pool.tx(*key).is_some_and(|tx| !have.contains(&Fingerprint::of(tx).digest));
    let may_help = |other: &TxKey| {
        scope == Scope::Cluster && is_new(other) && pool.chunk_feerate(*other).is_some_and(&pay)
    };
    let lineage = Vec::from_iter(lineage(key, pool));
    let members = pool.cluster_of(key).filter(|other| lineage.contains(other) || may_help(other));
    let members = Vec::from_iter(members);
    if members.iter().any(is_new) { package_of(members, pool) } else { Package::new() }
}

pub(super) fn package_of(keys: impl IntoIterator<Item = TxKey>, pool: &Pool) -> Package {
    keys.into_iter().filter_map(|key| pool.tx(key).cloned()).collect()
}

/// A chunk under the minimum feerate is a parent whose child has gone. It is never relayed.
pub(super) fn is_relayable(chunk_feerate: FeeRate, pool: &Pool) -> bool {
    chunk_feerate.cmp_rate(pool.limits().min_relay_feerate()).is_ge()
}
