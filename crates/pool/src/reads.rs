//! Everything that can be asked of the pool without changing it. A key whose transaction has left
//! gives `None`, or nothing to iterate.

use ferro_chain::{OutPoint, Tx, Txid, prefetch};
use ferro_linearize::{Band, FeeRate, TxSet};

use crate::graph::{ChunkKey, Cluster, TxSlot};
use crate::{Pool, TxKey};

/// One pooled transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// Its key.
    pub key: TxKey,
    /// The transaction.
    pub tx: &'a Tx,
    /// Its own fee.
    pub fee_sat: u64,
    /// When it arrived.
    pub unix_s: u64,
    /// The height of the tip when it arrived.
    pub height: u32,
}

/// One chunk of the pool.
#[derive(Clone, Copy)]
pub struct Chunk<'a> {
    pool: &'a Pool,
    key: ChunkKey,
}

/// A place in the order of chunks. It stays valid whatever happens to the pool: going on from it
/// gives the chunks that are then behind it. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChunkCursor(Option<ChunkKey>);

impl ChunkCursor {
    /// The place behind all chunks that pay more than `feerate`.
    pub fn at(feerate: FeeRate) -> Self {
        Self(Some(ChunkKey::first_of(feerate)))
    }
}

impl Pool {
    /// The number of pooled transactions.
    pub fn len(&self) -> usize {
        self.graph.len()
    }

    /// Whether nothing is pooled.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The key of the pooled transaction with this txid.
    pub fn key_of(&self, txid: &Txid) -> Option<TxKey> {
        Some(self.graph.key(self.slot_of(txid)?))
    }

    /// The pooled transactions whose txids start with `prefix`: four bytes in wire order, read as little-endian.
    pub fn with_prefix(&self, prefix: u32) -> impl Iterator<Item = (TxKey, &Tx)> {
        let slots = self.lookup.with_prefix(&self.graph, prefix);
        slots.map(|slot| (self.graph.key(slot), self.tx_at(slot)))
    }

    /// Warms the cache for many such questions. Each takes three steps through memory, and here they take
    /// every step together.
    pub fn prefetch_prefixes(&self, prefixes: impl Iterator<Item = u32> + Clone) {
        prefixes.clone().for_each(|prefix| self.lookup.prefetch_prefix(prefix));
        let slots: Vec<TxSlot> =
            prefixes.flat_map(|prefix| self.lookup.near_prefix(prefix)).collect();
        slots.iter().for_each(|slot| self.graph.prefetch(*slot));
        prefetch::touch_ids(slots.iter().map(|slot| self.tx_at(*slot)));
    }

    /// The positions of those prefixes that nothing pooled matches. `matches` is given a position, and the
    /// [index](TxKey::index) of a transaction that may have that prefix. No transaction is read.
    pub fn unknown_prefixes(
        &self,
        prefixes: &[u32],
        matches: impl Fn(usize, usize) -> bool,
    ) -> Vec<usize> {
        let fetched = prefetch::ahead(prefixes, |prefix| self.lookup.prefetch_prefix(*prefix));
        let is_unknown = |(at, prefix): &(usize, &u32)| {
            !self.lookup.near_prefix(**prefix).any(|slot| matches(*at, slot.number() as usize))
        };
        fetched.enumerate().filter(is_unknown).map(|(at, _)| at).collect()
    }

    /// Warms the cache for judging `tx`, without waiting.
    pub fn prefetch_for(&self, tx: &Tx) {
        self.lookup.prefetch(tx);
        self.lookup.prefetch_parents(tx);
    }

    /// Whether a transaction with this txid is pooled.
    pub fn contains(&self, txid: &Txid) -> bool {
        self.slot_of(txid).is_some()
    }

    /// The pooled transaction that spends `outpoint`.
    pub fn spender(&self, outpoint: &OutPoint) -> Option<TxKey> {
        Some(self.graph.key(self.spender_of(outpoint)?))
    }

    /// The transaction that `key` names.
    pub fn tx(&self, key: TxKey) -> Option<&Tx> {
        Some(self.tx_at(self.graph.slot(key)?))
    }

    /// The same, with what the pool knows of it.
    pub fn entry(&self, key: TxKey) -> Option<Entry<'_>> {
        Some(self.entry_at(self.graph.slot(key)?))
    }

    /// Every pooled transaction, in no particular order.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.graph.iter().map(|(slot, _)| self.entry_at(slot))
    }

    /// Warms the cache for transactions that are about to be read, so that their misses overlap.
    pub fn prefetch_entries(&self, keys: impl Iterator<Item = TxKey>) {
        let txs: Vec<&Tx> = keys.filter_map(|key| self.tx(key)).collect();
        prefetch::touch_ids(txs);
    }

    /// A reference to every pooled transaction, in no particular order.
    pub fn all_txs(&self) -> Vec<Tx> {
        self.graph.iter().map(|(_, stored)| stored.tx.clone()).collect()
    }

    /// Its pooled ancestors, without itself, parents first.
    pub fn ancestors(&self, key: TxKey) -> impl Iterator<Item = TxKey> {
        self.relatives(key, |cluster, at| cluster.members[at].ancestors - TxSet::single(at))
    }

    /// Its pooled descendants, without itself, parents first.
    pub fn descendants(&self, key: TxKey) -> impl Iterator<Item = TxKey> {
        self.relatives(key, |cluster, at| cluster.descendants(at) - TxSet::single(at))
    }

    /// Its whole cluster, in the order of the linearization.
    pub fn cluster_of(&self, key: TxKey) -> impl Iterator<Item = TxKey> {
        self.relatives(key, |cluster, _| cluster.all())
    }

    /// Whether it entered in one package with others, whose fees it may need elsewhere too.
    pub fn is_joint(&self, key: TxKey) -> bool {
        self.graph.slot(key).is_some_and(|slot| self.graph.payload(slot).is_joint)
    }

    /// The chunks of its cluster, best first.
    pub fn cluster_chunks(&self, key: TxKey) -> impl Iterator<Item = Chunk<'_>> {
        self.graph.slot(key).into_iter().flat_map(|slot| {
            let starts = self.graph.relatives(slot, |cluster, _| cluster.chunk_starts);
            starts.map(|start| Chunk { pool: self, key: self.graph.chunk_key(start) })
        })
    }

    /// The chunk that holds it.
    pub fn chunk_of(&self, key: TxKey) -> Option<Chunk<'_>> {
        Some(Chunk { pool: self, key: self.graph.chunk_key(self.graph.slot(key)?) })
    }

    /// The feerate of the chunk that holds it.
    pub fn chunk_feerate(&self, key: TxKey) -> Option<FeeRate> {
        self.chunk_of(key).map(|chunk| chunk.feerate())
    }

    /// Every chunk, best first, which puts parents first. Their feerates are the pool's diagram.
    /// Those at the end may be under the minimum relay feerate, and must not be relayed.
    pub fn chunks(&self) -> impl Iterator<Item = Chunk<'_>> {
        self.chunks_after(ChunkCursor::default())
    }

    /// The same, from behind `cursor`.
    pub fn chunks_after(&self, cursor: ChunkCursor) -> impl Iterator<Item = Chunk<'_>> {
        self.graph.index().iter_after(cursor.0).map(|key| Chunk { pool: self, key })
    }

    /// The feerate of the best chunk that the next block has no room for, and at least the minimum
    /// relay feerate. This is cheap.
    pub fn next_block_feerate(&self) -> FeeRate {
        let minimum = self.limits.min_relay_feerate();
        self.graph.index().first_left_out().map_or(minimum, |key| minimum.higher(key.feerate()))
    }

    /// Roughly the feerate that lies this many blocks deep in the pool. This is cheap.
    pub fn band_at_depth(&self, blocks: usize) -> Band {
        let depth_vbytes = self.limits.block_vbytes.saturating_mul(blocks as u64);
        self.graph.index().histogram().at_depth(depth_vbytes).0
    }

    pub(crate) fn entry_at(&self, slot: TxSlot) -> Entry<'_> {
        let stored = self.graph.payload(slot);
        Entry {
            key: self.graph.key(slot),
            tx: &stored.tx,
            fee_sat: self.fee_at(slot),
            unix_s: stored.unix_s.into(),
            height: stored.height,
        }
    }

    fn relatives(
        &self,
        key: TxKey,
        select: fn(&Cluster, usize) -> TxSet,
    ) -> impl Iterator<Item = TxKey> {
        let slots = self.graph.slot(key).map(|slot| self.graph.relatives(slot, select));
        slots.into_iter().flatten().map(|slot| self.graph.key(slot))
    }
}

impl<'a> Chunk<'a> {
    /// Its total fee and size.
    pub fn feerate(&self) -> FeeRate {
        self.key.feerate()
    }

    /// The number of its transactions. This is cheap.
    pub fn tx_count(&self) -> usize {
        self.key.positions().len()
    }

    /// Its transactions, parents first.
    pub fn keys(&self) -> impl Iterator<Item = TxKey> + use<'a> {
        let graph = &self.pool.graph;
        self.slots().map(|slot| graph.key(slot))
    }

    /// The same, with what the pool knows of them.
    pub fn entries(&self) -> impl Iterator<Item = Entry<'a>> + use<'a> {
        let pool = self.pool;
        self.slots().map(|slot| pool.entry_at(slot))
    }

    /// The [index](TxKey::index) of each. For a lone transaction this reads no memory.
    pub fn indices(&self) -> impl Iterator<Item = usize> + use<'a> {
        self.slots().map(|slot| slot.number() as usize)
    }

    /// The place just behind it.
    pub fn cursor(&self) -> ChunkCursor {
        ChunkCursor(Some(self.key))
    }

    fn slots(self) -> impl Iterator<Item = TxSlot> {
        self.pool.graph.chunk_members(self.key)
    }
}
