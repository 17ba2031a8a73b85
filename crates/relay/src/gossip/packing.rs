//! What goes into a package. The sender decides, so a parent that cannot pay for itself never
//! travels alone.

use ferro_linearize::FeeRate;
use ferro_pool::{Chunk, Pool, TxKey};
use ferro_wire::Fingerprint;
use ferro_wire::gossip::{Package, Scope, sat_per_kvb};
use smallvec::SmallVec;

use super::recent::Recents;
use super::slots::PeerSlot;

/// Payments and nearly all rescues are at most this large, and never wait behind anything larger.
pub(super) const LIGHT_BYTES: u64 = 2 << 10;

/// A transaction with the ancestors that rode along with its offer, or that the peer has not been
/// told of. An ancestor that is no longer recent has had time to reach everyone. A builder also gets its
/// [`companions`], or gossip that overtakes a courier could spoil its parcel.
pub(super) fn with_unknown_ancestors(
    key: TxKey,
    (slot, is_builder): (PeerSlot, bool),
    recents: &mut Recents,
    pool: &Pool,
) -> Package {
    let Some(tx) = pool.tx(key) else { return Package::new() };
    let mut package = package_of(pool.ancestors(key), pool);
    package.retain(|ancestor| {
        recents.find(Fingerprint::of(ancestor)).is_some_and(|recent| {
            let rides =
                recent.rides_with == Fingerprint::of(tx).prefix && recent.rides_to.remove(slot);
            let is_unknown = !recent.known.contains(slot);
            recent.known.insert(slot);
            rides || is_unknown
        })
    });
    if is_builder {
        package.extend(package_of(companions(key, pool), pool));
    }
    package.push(tx.clone());
    package
}

/// The relatives that entered together with a transaction, if it is the first of them to be offered. One of
/// them may need its fee to outbid a conflict, and that counts only in the same package. They are also offered
/// by themselves, so they must be light: anyone can give a rescue a heavy sibling.
pub(super) fn companions(key: TxKey, pool: &Pool) -> SmallVec<[TxKey; 4]> {
    let mut joint = SmallVec::new();
    if pool.is_joint(key) {
        joint.extend(pool.cluster_of(key).filter(|it| pool.is_joint(*it)));
    }
    let is_first = joint.iter().find(|it| !has_child_in_chunk(**it, pool)) == Some(&key);
    joint.retain(|it| is_first && lineage(key, pool).all(|other| other != *it));
    if bytes_at(joint.iter().copied(), pool) > LIGHT_BYTES { SmallVec::new() } else { joint }
}

pub(super) fn has_child_in_chunk(key: TxKey, pool: &Pool) -> bool {
    let chunk: SmallVec<[TxKey; 4]> = pool.chunk_of(key).iter().flat_map(Chunk::keys).collect();
    pool.descendants(key).any(|descendant| chunk.contains(&descendant))
}

/// A transaction with its ancestors in its chunk.
pub(super) fn as_offered(key: TxKey, pool: &Pool) -> Package {
    let chunk: SmallVec<[TxKey; 4]> = pool.chunk_of(key).iter().flat_map(Chunk::keys).collect();
    package_of(lineage(key, pool).filter(|it| chunk.contains(it)), pool)
}

pub(super) fn whole_chunk(key: TxKey, pool: &Pool) -> Package {
    package_of(pool.chunk_of(key).iter().flat_map(Chunk::keys), pool)
}

/// A transaction with all its ancestors. A peer may lack any of them, so its offer is ranked by these.
pub(super) fn lineage(key: TxKey, pool: &Pool) -> impl Iterator<Item = TxKey> {
    pool.ancestors(key).chain([key])
}

/// The same with the rest of its chunk, which may pay for those. That is all that the chunk needs.
pub(super) fn lineage_and_chunk(key: TxKey, pool: &Pool) -> impl Iterator<Item = TxKey> {
    let chunk: SmallVec<[TxKey; 4]> = pool.chunk_of(key).iter().flat_map(Chunk::keys).collect();
    let mates = chunk.clone();
    pool.ancestors(key).filter(move |ancestor| !mates.contains(ancestor)).chain(chunk)
}

pub(super) fn bytes_at(keys: impl Iterator<Item = TxKey>, pool: &Pool) -> u64 {
    keys.filter_map(|key| pool.tx(key)).map(|tx| u64::from(tx.size())).sum()
}

/// A transaction with all its ancestors and, if the scope is its cluster, with every other relative
/// that pays at least `floor_sat_per_kvb`.
pub(super) fn with_relatives(
    key: TxKey,
    scope: Scope,
    floor_sat_per_kvb: u64,
    pool: &Pool,
) -> Package {
    let ancestors: Vec<TxKey> = pool.ancestors(key).collect();
    let pays = |feerate| sat_per_kvb(feerate) >= floor_sat_per_kvb && is_relayable(feerate, pool);
    let may_help = |other| scope == Scope::Cluster && pool.chunk_feerate(other).is_some_and(pays);
    let is_wanted = |other: &TxKey| *other == key || ancestors.contains(other) || may_help(*other);
    package_of(pool.cluster_of(key).filter(is_wanted), pool)
}

pub(super) fn package_of(keys: impl IntoIterator<Item = TxKey>, pool: &Pool) -> Package {
    keys.into_iter().filter_map(|key| pool.tx(key).cloned()).collect()
}

/// A chunk under the minimum feerate is a parent whose child has gone. It is never relayed.
pub(super) fn is_relayable(chunk_feerate: FeeRate, pool: &Pool) -> bool {
    chunk_feerate.cmp_rate(pool.limits().min_relay_feerate()).is_ge()
}
