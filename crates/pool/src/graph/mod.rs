//! Clusters and their chunks. This module knows fees, sizes and edges, and no txids or policy.
//!
//! The graph changes through a [`Stage`]: copy clusters onto it, add and remove there, linearize,
//! and then either drop it or swap it in with [`TxGraph::detach`] and [`TxGraph::attach`]. A
//! change of tip is too large for that, and goes through a [`Successor`].

mod cluster;
mod index;
mod page;
mod slab;
mod slot_set;
mod sorted;
mod stage;
mod successor;

use std::borrow::Cow;
use std::collections::BTreeSet;

use ferro_linearize::{FeeRate, TxSet};

pub use cluster::Cluster;
pub use index::{ChunkIndex, ChunkKey, ChunkKeys};
use slab::Slab;
pub use slot_set::TxSlotSet;
pub use stage::{ClusterLimit, Solver, Stage};
pub use successor::Successor;

/// Names one pooled transaction. Once that has left, the key names nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TxKey {
    slot: TxSlot,
    generation: u32,
}

impl TxKey {
    /// A number that no other pooled transaction has, below the most that the pool has ever held.
    pub fn index(self) -> usize {
        self.slot.0 as usize
    }
}

/// Where a transaction is stored. The pool's own indexes hold these, at half the size of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TxSlot(u32);

impl TxSlot {
    /// How many bits its number takes. A pool that used them all would need over 100 GB.
    pub const BITS: u32 = 28;
    /// Stands in for a transaction that is staged but not stored.
    const NONE: Self = Self(u32::MAX);

    pub fn from_number(number: u32) -> Self {
        Self(number)
    }

    pub fn number(self) -> u32 {
        self.0
    }
}

/// Transactions, each carrying a `T` that the graph never looks at.
pub struct TxGraph<T> {
    nodes: Slab<Node<T>>,
    /// Only those of two or more. Most transactions are alone, and need no cluster.
    clusters: Slab<Cluster>,
    /// The clusters that are not yet known to be optimal.
    unfinished: BTreeSet<u32>,
    index: ChunkIndex,
    arrivals: u64,
    /// Stored, but in no cluster and unseen by readers: what is about to return, or has just left.
    hidden: TxSlotSet,
    /// While a successor is being worked out, the members of the clusters that have changed.
    touched: Option<Vec<TxSlot>>,
}

struct Node<T> {
    payload: T,
    fee: i64,
    size: u32,
    cluster: u32,
    arrival: u64,
}

/// The cluster number of a transaction that has no relatives.
const ALONE: u32 = u32::MAX;

impl<T> TxGraph<T> {
    pub fn new(block_vbytes: u64) -> Self {
        Self {
            nodes: Slab::new(),
            clusters: Slab::new(),
            unfinished: BTreeSet::new(),
            index: ChunkIndex::new(block_vbytes),
            arrivals: 0,
            hidden: TxSlotSet::default(),
            touched: None,
        }
    }

    /// Stores a transaction, which must then be attached as part of a stage.
    pub fn allocate(&mut self, payload: T, feerate: FeeRate) -> TxSlot {
        self.arrivals += 1;
        let FeeRate { fee, size } = feerate;
        let node = Node { payload, fee, size, cluster: ALONE, arrival: self.arrivals };
        let number = self.nodes.insert(node);
        assert!((number + 1) >> TxSlot::BITS == 0, "memory runs out before the slots do");
        TxSlot(number)
    }

    /// Stores a transaction that is to appear with the graph's successor.
    pub fn allocate_hidden(&mut self, payload: T, feerate: FeeRate) -> TxSlot {
        let slot = self.allocate(payload, feerate);
        self.hidden.insert(slot);
        slot
    }

    /// Frees a transaction that is detached or hidden.
    pub fn release(&mut self, slot: TxSlot) -> T {
        if self.hidden.remove(slot) {
            self.free_former_cluster(slot);
        }
        self.nodes.remove(slot.0).payload
    }

    /// Gives a detached transaction another size and a new key.
    pub fn resize(&mut self, slot: TxSlot, size: u32) -> &mut T {
        self.nodes.renew(slot.0);
        let node = &mut self.nodes[slot.0];
        node.size = size;
        &mut node.payload
    }

    /// Takes out the clusters that `stage` has copied, and returns their chunks. Many will come back as they
    /// were, so they stay in the index until [`attach`](Self::attach), and nobody may read it meanwhile.
    #[must_use]
    pub fn detach(&mut self, stage: &Stage) -> ChunkKeys {
        let mut keys = ChunkKeys::new();
        for slot in stage.loaded_clusters() {
            let cluster = match self.nodes[slot.0].cluster {
                ALONE => self.lone_cluster(slot),
                number => {
                    self.unfinished.remove(&number);
                    self.clusters.remove(number)
                }
            };
            keys.extend(cluster.keys());
            self.note_touched(&cluster);
        }
        keys
    }

    /// Takes out a transaction that has no relatives.
    pub fn detach_alone(&mut self, chunk: ChunkKey) {
        self.index.remove(chunk);
        self.touched.iter_mut().for_each(|touched| touched.push(chunk.slot));
    }

    /// Puts in the clusters of `stage`, whose transactions must all have slots by now, for those that were `detached`.
    pub fn attach(&mut self, stage: Stage, detached: ChunkKeys) {
        let mut keys = ChunkKeys::new();
        for cluster in stage.into_clusters() {
            let cluster = self.named(cluster);
            keys.extend(cluster.keys());
            self.note_touched(&cluster);
            self.link(cluster);
        }
        self.index.exchange(detached, keys);
    }

    /// Puts in a transaction that has just been stored, and has no relatives.
    pub fn attach_alone(&mut self, slot: TxSlot) {
        self.index.insert(ChunkKey::new(self.feerate(slot), slot, self.arrival(slot), 0..1));
        self.touched.iter_mut().for_each(|touched| touched.push(slot));
        self.index.follow_block_end();
    }

    fn named(&self, mut cluster: Cluster) -> Cluster {
        let arrivals = cluster.members.iter().map(|tx| self.arrival(tx.slot));
        cluster.arrival = arrivals.min().expect("a cluster is not empty");
        cluster
    }

    /// Makes `cluster` the cluster of its members.
    fn link(&mut self, cluster: Cluster) {
        if let [tx] = cluster.members[..] {
            self.nodes[tx.slot.0].cluster = ALONE;
            return;
        }
        let number = self.clusters.insert(cluster);
        let cluster = &self.clusters[number];
        cluster.members.iter().for_each(|tx| self.nodes[tx.slot.0].cluster = number);
        if !cluster.is_optimal {
            self.unfinished.insert(number);
        }
    }

    fn note_touched(&mut self, cluster: &Cluster) {
        if let Some(touched) = &mut self.touched {
            touched.extend(cluster.members.iter().map(|tx| tx.slot));
        }
    }

    /// Makes the cluster of `slot` optimal.
    pub fn optimize(&mut self, slot: TxSlot, solver: &mut Solver) {
        if self.unfinished.contains(&self.nodes[slot.0].cluster) {
            let mut stage = Stage::default();
            stage.load(self, slot);
            stage.split();
            stage.solve_all(solver);
            let detached = self.detach(&stage);
            self.attach(stage, detached);
        }
    }

    /// A member of each cluster that is not known to be optimal.
    pub fn unfinished(&self) -> impl Iterator<Item = TxSlot> {
        self.unfinished.iter().map(|&number| self.clusters[number].members[0].slot)
    }

    /// Asks for what is stored in `slot`, and does not wait for it.
    pub fn prefetch(&self, slot: TxSlot) {
        self.nodes.prefetch(slot.0);
    }

    /// Asks for the cluster that `slot` has, or had before it was hidden.
    pub fn prefetch_cluster(&self, slot: TxSlot) {
        self.nodes.get(slot.0).into_iter().for_each(|node| self.clusters.prefetch(node.cluster));
    }

    pub fn payload(&self, slot: TxSlot) -> &T {
        &self.nodes[slot.0].payload
    }

    pub fn payload_mut(&mut self, slot: TxSlot) -> &mut T {
        &mut self.nodes[slot.0].payload
    }

    pub fn feerate(&self, slot: TxSlot) -> FeeRate {
        let node = &self.nodes[slot.0];
        FeeRate::new(node.fee, node.size)
    }

    /// Its place in the order in which transactions were stored.
    pub fn arrival(&self, slot: TxSlot) -> u64 {
        self.nodes[slot.0].arrival
    }

    /// Whether the slot holds a transaction, hidden or not.
    pub fn is_stored(&self, slot: TxSlot) -> bool {
        self.nodes.generation(slot.0).is_some()
    }

    #[inline]
    pub fn is_hidden(&self, slot: TxSlot) -> bool {
        self.hidden.contains(slot)
    }

    pub fn hidden_len(&self) -> usize {
        self.hidden.len()
    }

    /// How many clusters of two or more are stored.
    pub fn cluster_count(&self) -> usize {
        self.clusters.len()
    }

    pub fn is_alone(&self, slot: TxSlot) -> bool {
        self.nodes[slot.0].cluster == ALONE
    }

    pub fn cluster(&self, slot: TxSlot) -> Cow<'_, Cluster> {
        match self.nodes[slot.0].cluster {
            ALONE => Cow::Owned(self.lone_cluster(slot)),
            number => Cow::Borrowed(&self.clusters[number]),
        }
    }

    fn lone_cluster(&self, slot: TxSlot) -> Cluster {
        Cluster::lone(slot, self.feerate(slot), self.nodes[slot.0].arrival)
    }

    /// Those of the cluster of `slot` that `select` picks, given the position of `slot`.
    pub fn relatives<F: FnOnce(&Cluster, usize) -> TxSet>(
        &self,
        slot: TxSlot,
        select: F,
    ) -> impl Iterator<Item = TxSlot> + use<'_, T, F> {
        let cluster = self.cluster(slot);
        let selected = select(&cluster, cluster.position_of(slot));
        selected.iter().map(move |position| cluster.members[position].slot)
    }

    /// The members of a chunk, parents first. Most are their first member alone.
    pub fn chunk_members(&self, key: ChunkKey) -> impl Iterator<Item = TxSlot> {
        let others = match key.positions() {
            positions if positions.len() == 1 => &[][..],
            positions => &self.clusters[self.nodes[key.slot.0].cluster].members[positions][1..],
        };
        std::iter::once(key.slot).chain(others.iter().map(|tx| tx.slot))
    }

    pub fn chunk_key(&self, slot: TxSlot) -> ChunkKey {
        let cluster = self.cluster(slot);
        cluster.key_of(cluster.chunk_at(cluster.position_of(slot)))
    }

    pub fn key(&self, slot: TxSlot) -> TxKey {
        TxKey { slot, generation: self.nodes.generation(slot.0).expect("the slot is in use") }
    }

    pub fn slot(&self, key: TxKey) -> Option<TxSlot> {
        let is_current = self.nodes.generation(key.slot.0) == Some(key.generation);
        (is_current && !self.is_hidden(key.slot)).then_some(key.slot)
    }

    pub fn iter(&self) -> impl Iterator<Item = (TxSlot, &T)> {
        let all = self.nodes.iter().map(|(index, node)| (TxSlot(index), &node.payload));
        all.filter(|(slot, _)| !self.is_hidden(*slot))
    }

    /// A stripe's number moves when one of its transactions comes, goes or is attached again, and
    /// any change to a cluster attaches all of its members again.
    pub fn stripe_versions(&self) -> &[u32] {
        self.nodes.stripe_versions()
    }

    /// That number, for the stripe that holds `slot`.
    pub fn version_of(&self, slot: TxSlot) -> u32 {
        self.nodes.stripe_versions()[slot.0 as usize / slot_set::WORD_SLOTS]
    }

    pub fn stripe(&self, number: usize) -> impl Iterator<Item = TxSlot> {
        self.nodes.stripe(number).map(TxSlot).filter(|&slot| !self.is_hidden(slot))
    }

    pub fn index(&self) -> &ChunkIndex {
        &self.index
    }

    pub fn len(&self) -> usize {
        self.nodes.len() - self.hidden.len()
    }

    pub fn allocated_bytes(&self) -> usize {
        self.nodes.allocated_bytes()
            + self.clusters.allocated_bytes()
            + self.index.allocated_bytes()
    }
}
