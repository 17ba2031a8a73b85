//! One cluster, in the order of its linearization.

use ferro_linearize::{FeeRate, TxSet};
use smallvec::SmallVec;

use super::{ChunkKey, TxSlot};

/// Connected transactions. Every set in it is a set of positions in `members`.
#[derive(Clone, Debug, Default)]
pub struct Cluster {
    pub members: SmallVec<[ClusterTx; 2]>,
    /// The first member of each chunk.
    pub chunk_starts: TxSet,
    /// The arrival number of its oldest member. It names the cluster, and breaks ties in feerate.
    pub arrival: u64,
    pub is_optimal: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct ClusterTx {
    fee: i64,
    size: u32,
    pub slot: TxSlot,
    /// Itself included.
    pub ancestors: TxSet,
}

impl Cluster {
    /// What a lone transaction would be as a cluster. It is made on demand and never stored.
    pub fn lone(slot: TxSlot, feerate: FeeRate, arrival: u64) -> Self {
        let mut members = SmallVec::new();
        members.push(ClusterTx::new(slot, feerate, TxSet::single(0)));
        Self { members, chunk_starts: TxSet::single(0), arrival, is_optimal: true }
    }

    pub fn all(&self) -> TxSet {
        TxSet::below(self.members.len())
    }

    pub fn position_of(&self, slot: TxSlot) -> usize {
        self.members.iter().position(|tx| tx.slot == slot).expect("it is in its own cluster")
    }

    /// The members of each chunk, best first.
    pub fn chunks(&self) -> impl Iterator<Item = TxSet> {
        self.chunk_starts.iter().map(|start| self.chunk_at(start))
    }

    /// The members of the chunk that holds `position`.
    pub fn chunk_at(&self, position: usize) -> TxSet {
        let reached = TxSet::below(position + 1);
        let start = (self.chunk_starts & reached).0.ilog2() as usize;
        let end = (self.chunk_starts - reached).first().unwrap_or(self.members.len());
        TxSet::below(end) - TxSet::below(start)
    }

    pub fn key_of(&self, chunk: TxSet) -> ChunkKey {
        let start = chunk.first().expect("a chunk is not empty");
        ChunkKey::new(
            self.total(chunk),
            self.members[start].slot,
            self.arrival,
            start..start + chunk.len(),
        )
    }

    pub fn keys(&self) -> impl Iterator<Item = ChunkKey> {
        self.chunks().map(|chunk| self.key_of(chunk))
    }

    /// Itself included.
    pub fn descendants(&self, position: usize) -> TxSet {
        let later = position..self.members.len();
        later.filter(|&other| self.members[other].ancestors.contains(position)).collect()
    }

    /// The parents that are not also ancestors of another parent. They imply all the rest.
    pub fn nearest_ancestors(&self, position: usize) -> impl Iterator<Item = usize> {
        let mut rest = self.members[position].ancestors - TxSet::single(position);
        std::iter::from_fn(move || {
            let latest = rest.0.checked_ilog2()? as usize;
            rest -= self.members[latest].ancestors;
            Some(latest)
        })
    }

    pub fn total(&self, txs: TxSet) -> FeeRate {
        txs.iter().map(|position| self.members[position].feerate()).sum()
    }

    pub fn slots(&self, txs: TxSet) -> impl Iterator<Item = TxSlot> {
        txs.iter().map(|position| self.members[position].slot)
    }
}

impl ClusterTx {
    pub fn new(slot: TxSlot, feerate: FeeRate, ancestors: TxSet) -> Self {
        Self { fee: feerate.fee, size: feerate.size, slot, ancestors }
    }

    pub fn feerate(&self) -> FeeRate {
        FeeRate::new(self.fee, self.size)
    }
}
