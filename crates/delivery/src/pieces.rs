//! Tries each transaction of a refused package with only its own ancestors, parents first.
//!
//! Some records fit no pool as a whole. One member may have evicted another, or a reorganization may
//! have undone ancestors that are too many, of another version, or held apart by a relative lock time.
//! These have to confirm in turns, and if nobody else has the first of them, the rest would wait for
//! ever. Nor must a parent or a sibling wait for a child that is outbid, or that pays too little.
//!
//! A wallet's node does this with its records, and a builder with the parcels that it is offered.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{Tx, Txid};
use ferro_pool::{Pool, Reason, Refusal};

/// The pieces of one package that have yet to be tried.
pub struct Pieces {
    untried: std::vec::IntoIter<Tx>,
    whole_len: usize,
    /// Those that lack only fee, which a child may pay.
    underpaid: Vec<Tx>,
    /// The others that were refused, and their descendants.
    barred: BTreeSet<Txid>,
}

impl Pieces {
    /// `None` unless some of `txs` could get in without the rest. Nearly every package that waits is a single
    /// chunk under the floor, or has only its child out.
    pub fn of(txs: &[Tx], refusal: &Refusal, pool: &Pool) -> Option<Self> {
        let out = txs.iter().filter(|tx| !pool.contains(&tx.txid()));
        let may_pass = match refusal.reason {
            _ if txs.len() < 2 => false,
            Reason::MinRelayFee | Reason::MempoolMinFee => {
                refusal.feerate.is_none_or(|chunk| chunk.size != out.map(Tx::vsize).sum::<u32>())
            }
            reason => !reason.is_fee() || out.count() > 1,
        };
        may_pass.then(|| Self {
            untried: Vec::from_iter(parents_first(txs).cloned()).into_iter(),
            whole_len: txs.len(),
            underpaid: Vec::new(),
            barred: BTreeSet::new(),
        })
    }

    /// The next transaction that `pool` lacks, followed by the ancestors that it must pay for.
    pub fn next_for(&mut self, pool: &Pool) -> Option<Vec<Tx>> {
        loop {
            let tx = self.untried.find(|tx| !pool.contains(&tx.txid()))?;
            let mut wanted = BTreeSet::from_iter(parents(&tx));
            if !wanted.is_disjoint(&self.barred) {
                self.barred.insert(tx.txid());
                continue;
            }
            let mut piece = vec![tx];
            for ancestor in self.underpaid.iter().rev() {
                if wanted.contains(&ancestor.txid()) && !pool.contains(&ancestor.txid()) {
                    wanted.extend(parents(ancestor));
                    piece.push(ancestor.clone());
                }
            }
            return (piece.len() < self.whole_len).then_some(piece);
        }
    }

    /// The pool has refused the piece that began with `tx`.
    pub fn note_refusal(&mut self, tx: &Tx, refusal: &Refusal) {
        if refusal.reason.is_fee() {
            self.underpaid.push(tx.clone());
        } else {
            self.barred.insert(tx.txid());
        }
    }
}

fn parents(tx: &Tx) -> impl Iterator<Item = Txid> {
    tx.outpoints().map(|coin| coin.txid)
}

/// Each time the first of `txs` whose parents have all come.
fn parents_first(txs: &[Tx]) -> impl Iterator<Item = &Tx> {
    let positions: BTreeMap<Txid, usize> = txs.iter().map(Tx::txid).zip(0..).collect();
    let (mut children, mut awaited) = (vec![Vec::new(); txs.len()], vec![0; txs.len()]);
    for (child, tx) in txs.iter().enumerate() {
        for parent in parents(tx).filter_map(|txid| positions.get(&txid)) {
            children[*parent].push(child);
            awaited[child] += 1;
        }
    }
    let mut ready: BTreeSet<usize> = (0..txs.len()).filter(|at| awaited[*at] == 0).collect();
    std::iter::from_fn(move || {
        let next = ready.pop_first()?;
        for &child in &children[next] {
            awaited[child] -= 1;
            ready.extend((awaited[child] == 0).then_some(child));
        }
        Some(&txs[next])
    })
}
