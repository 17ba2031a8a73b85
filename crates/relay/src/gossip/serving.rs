//! Answering requests for transactions. The sender decides what makes a package.

use ferro_pool::{Chunk, Pool, TxKey};

use super::id::{Fingerprint, sat_per_kvb};
use super::message::bytes_of;
use super::neighbour::Slot;
use super::{Context, Gossip, GossipMessage, Package, Scope, ShortId};

/// A delivery is sent once it is this long, which leaves room in the message for the heaviest
/// package, and lets the receiver start on the first packages while the rest are on their way.
const DELIVERY_BYTES: u64 = 64 << 10;
/// What finding one package is charged, even if there is none.
const LOOKUP_COST_BYTES: u64 = 32;
/// What working out a package's missing relatives is charged.
const COMPLETION_COST_BYTES: u64 = 2048;

impl Gossip {
    pub(super) fn serve_fetch(
        &mut self,
        slot: Slot,
        ids: &[ShortId],
        whole_chunks: bool,
        cx: &mut Context<'_>,
    ) {
        let mut packages = Vec::with_capacity(ids.len());
        let mut bytes = 0;
        self.inventory.prefetch_pooled(ids.iter().map(|id| id.prefix));
        for (index, &id) in ids.iter().enumerate() {
            let package = match self.find_servable(slot, id, cx.pool) {
                Some(key) if whole_chunks => {
                    package_of(cx.pool.chunk_of(key).iter().flat_map(Chunk::keys), cx.pool)
                }
                Some(key) => self.with_unknown_ancestors(slot, key, cx.pool),
                None => Package::new(),
            };
            let cost = bytes_of(&package).max(LOOKUP_COST_BYTES);
            self.neighbours[slot].charge_for_serving(cost, cx.clock.now);
            bytes += cost;
            packages.push(package);
            if bytes >= DELIVERY_BYTES || index + 1 == ids.len() {
                let delivery = GossipMessage::Deliver(std::mem::take(&mut packages));
                cx.outbox.send(self.neighbours[slot].link, delivery);
                bytes = 0;
            }
        }
    }

    pub(super) fn serve_complete(
        &mut self,
        slot: Slot,
        id: ShortId,
        scope: Scope,
        have: &[u64],
        cx: &mut Context<'_>,
    ) {
        let pool = &*cx.pool;
        let mut package = Package::new();
        if let Some(key) = self.find_servable(slot, id, pool) {
            let ancestors: Vec<TxKey> = pool.ancestors(key).collect();
            let floor = self.neighbours[slot].floor_sat_per_kvb;
            let may_help = |other| {
                let pays = pool.chunk_feerate(other).is_some_and(|rate| sat_per_kvb(rate) >= floor);
                scope == Scope::Cluster && pays && is_relayable(other, pool)
            };
            let cluster = pool.cluster_of(key);
            let wanted = cluster.filter(|&k| k == key || ancestors.contains(&k) || may_help(k));
            package = package_of(wanted, pool);
            package.retain(|tx| !have.contains(&Fingerprint::of(tx).digest));
        }
        let neighbour = &mut self.neighbours[slot];
        neighbour.serving.spend(COMPLETION_COST_BYTES + bytes_of(&package), cx.clock.now);
        cx.outbox.send(neighbour.link, GossipMessage::Deliver(vec![package]));
    }

    /// Finds what a peer asks for. A peer far past its budget gets nothing, because one message
    /// can name the heaviest transaction two thousand times.
    fn find_servable(&self, slot: Slot, id: ShortId, pool: &Pool) -> Option<TxKey> {
        let neighbour = &self.neighbours[slot];
        let key = self.inventory.find_pooled(id, neighbour.our_salt, pool)?;
        (is_relayable(key, pool) && neighbour.serving.debt().as_secs() == 0).then_some(key)
    }

    /// A transaction with the ancestors that rode along with its offer, or that the peer has not
    /// been told of. An ancestor that is no longer recent has had time to reach everyone.
    pub(super) fn with_unknown_ancestors(
        &mut self,
        slot: Slot,
        key: TxKey,
        pool: &Pool,
    ) -> Package {
        let Some(tx) = pool.tx(key) else { return Package::new() };
        let mut package = package_of(pool.ancestors(key), pool);
        package.retain(|ancestor| {
            self.inventory.recent.find(Fingerprint::of(ancestor)).is_some_and(|recent| {
                let rides =
                    recent.rides_with == Fingerprint::of(tx).prefix && recent.rides_to.remove(slot);
                let is_unknown = !recent.known.contains(slot);
                recent.known.insert(slot);
                rides || is_unknown
            })
        });
        package.push(tx.clone());
        package
    }
}

/// A chunk under the minimum feerate is a parent whose child has gone. It is never relayed.
pub(super) fn is_relayable(key: TxKey, pool: &Pool) -> bool {
    let minimum = pool.limits().min_relay_feerate();
    pool.chunk_feerate(key).is_some_and(|feerate| feerate.cmp_rate(minimum).is_ge())
}

fn package_of(keys: impl IntoIterator<Item = TxKey>, pool: &Pool) -> Package {
    keys.into_iter().filter_map(|key| pool.tx(key).cloned()).collect()
}
