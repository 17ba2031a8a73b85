//! A pool as a bare list. Families, chunks and diagrams are worked out afresh at every question.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{Tx, Txid};

pub type Txids = BTreeSet<Txid>;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ledger(pub BTreeMap<Txid, Entry>);

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub tx: Tx,
    pub fee_sat: u64,
}

#[derive(Clone, Debug)]
pub struct Chunk {
    pub txids: Txids,
    pub rate: Rate,
}

/// A fraction, ordered by its value.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    pub fee: i128,
    pub size: i128,
}

impl Ledger {
    pub fn insert(&mut self, entry: Entry) {
        self.0.insert(entry.tx.txid(), entry);
    }

    pub fn remove(&mut self, txids: &Txids) {
        self.0.retain(|txid, _| !txids.contains(txid));
    }

    pub fn tx(&self, txid: Txid) -> &Tx {
        &self.0[&txid].tx
    }

    pub fn txs(&self) -> impl Iterator<Item = &Tx> + Clone {
        self.0.values().map(|entry| &entry.tx)
    }

    pub fn txids(&self) -> Txids {
        self.0.keys().copied().collect()
    }

    pub fn select(&self, wanted: impl Fn(&Tx) -> bool) -> Txids {
        self.txs().filter(|tx| wanted(tx)).map(Tx::txid).collect()
    }

    pub fn rate<'a>(&self, txids: impl IntoIterator<Item = &'a Txid>) -> Rate {
        txids.into_iter().map(|txid| &self.0[txid]).fold(Rate::ZERO, |sum, entry| Rate {
            fee: sum.fee + i128::from(entry.fee_sat),
            size: sum.size + i128::from(entry.tx.vsize()),
        })
    }

    pub fn total(&self) -> Rate {
        self.rate(self.0.keys())
    }

    pub fn parents(&self, txid: Txid) -> Txids {
        let sources = self.tx(txid).outpoints().map(|outpoint| outpoint.txid);
        sources.filter(|source| self.0.contains_key(source)).collect()
    }

    pub fn children(&self, txid: Txid) -> Txids {
        self.select(|tx| tx.outpoints().any(|outpoint| outpoint.txid == txid))
    }

    pub fn with_ancestors(&self, txids: Txids) -> Txids {
        closure(txids, |txid| self.parents(txid))
    }

    pub fn with_descendants(&self, txids: Txids) -> Txids {
        closure(txids, |txid| self.children(txid))
    }

    /// The clusters that hold any of `txids`.
    pub fn clusters(&self, txids: &Txids) -> Vec<Txids> {
        let mut clusters: Vec<Txids> = Vec::new();
        for txid in txids.iter().filter(|txid| self.0.contains_key(*txid)) {
            if !clusters.iter().any(|cluster| cluster.contains(txid)) {
                let relatives = |txid| &self.parents(txid) | &self.children(txid);
                clusters.push(closure([*txid].into(), relatives));
            }
        }
        clusters
    }

    /// The chunks of the clusters that hold any of `txids`, best first.
    pub fn chunks(&self, txids: &Txids) -> Vec<Chunk> {
        let clusters = self.clusters(txids);
        let mut chunks: Vec<_> =
            clusters.iter().flat_map(|txids| self.brute_force(txids)).collect();
        chunks.sort_by_key(|chunk| std::cmp::Reverse(chunk.rate));
        chunks
    }

    pub fn all_chunks(&self) -> Vec<Chunk> {
        self.chunks(&self.txids())
    }

    /// The chunks that tie for worst and can leave without orphaning anything.
    pub fn worst_chunks(&self) -> Vec<Chunk> {
        let mut chunks = self.all_chunks();
        let worst = chunks.last().map(|chunk| chunk.rate);
        chunks.retain(|chunk| {
            Some(chunk.rate) == worst && self.with_descendants(chunk.txids.clone()) == chunk.txids
        });
        chunks
    }

    /// Again and again, the best subset that holds its own parents; of equals, the smallest.
    fn brute_force(&self, cluster: &Txids) -> Vec<Chunk> {
        let members: Vec<Txid> = cluster.iter().copied().collect();
        let mut subsets = vec![Txids::new()];
        let mut by_depth = members.clone();
        by_depth.sort_by_cached_key(|&txid| self.with_ancestors([txid].into()).len());
        for txid in by_depth {
            let parents = self.parents(txid);
            let hosts = subsets.iter().filter(|subset| parents.is_subset(subset));
            subsets.extend(hosts.map(|subset| subset | &[txid].into()).collect::<Vec<_>>());
        }

        let mut chunks = Vec::new();
        let mut taken = Txids::new();
        while taken.len() < members.len() {
            subsets.retain(|subset| subset.len() > taken.len() && subset.is_superset(&taken));
            let rate = |subset: &Txids| self.rate(subset.difference(&taken));
            let best = subsets.iter().max_by_key(|subset| (rate(subset), -(subset.len() as i32)));
            let best = best.expect("the whole cluster is such a subset");
            chunks.push(Chunk { txids: best - &taken, rate: rate(best) });
            taken = best.clone();
        }
        chunks
    }
}

fn closure(mut txids: Txids, step: impl Fn(Txid) -> Txids) -> Txids {
    let mut unvisited: Vec<_> = txids.iter().copied().collect();
    while let Some(txid) = unvisited.pop() {
        unvisited.extend(step(txid).into_iter().filter(|&next| txids.insert(next)));
    }
    txids
}

/// Whether the diagram of `new`, extended flat, is nowhere below that of `old` and somewhere above.
pub fn strictly_improves(new: &[Chunk], old: &[Chunk]) -> bool {
    let corners = [new, old].into_iter().flat_map(|chunks| {
        (1..=chunks.len()).map(|count| chunks[..count].iter().map(|chunk| chunk.rate.size).sum())
    });
    let sides: Vec<_> = corners.map(|size| fee_at(new, size).cmp(&fee_at(old, size))).collect();
    sides.contains(&Ordering::Greater) && !sides.contains(&Ordering::Less)
}

/// The height of a diagram, as a fraction.
fn fee_at(chunks: &[Chunk], mut size: i128) -> Rate {
    let mut fee = 0;
    for Chunk { rate, .. } in chunks {
        if size < rate.size {
            return Rate { fee: fee * rate.size + rate.fee * size, size: rate.size };
        }
        fee += rate.fee;
        size -= rate.size;
    }
    Rate { fee, size: 1 }
}

impl Rate {
    pub const ZERO: Self = Self { fee: 0, size: 0 };
}

impl Ord for Rate {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.fee * other.size).cmp(&(other.fee * self.size))
    }
}

impl PartialOrd for Rate {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Rate {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Rate {}
