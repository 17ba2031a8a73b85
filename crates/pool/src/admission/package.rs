//! The shape of a package, judged without the pool or the chain.

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_linearize::TxSet;
use smallvec::{SmallVec, smallvec};

use crate::{Limits, Reason, Refusal};

/// Distinct, connected transactions that do not conflict. They are known by their position in
/// `txs`, which is as the submitter gave it.
pub struct Package<'a> {
    pub txs: &'a [Tx],
    /// Every position, parents first.
    pub order: SmallVec<[usize; 2]>,
    /// The members that another member spends.
    with_children: TxSet,
}

impl<'a> Package<'a> {
    pub fn new(txs: &'a [Tx], limits: &Limits) -> Result<Self, Refusal> {
        let mut package = Self { txs, order: smallvec![0], with_children: TxSet::EMPTY };
        // A lone transaction that is too large is refused as a transaction.
        if txs.len() == 1 {
            return Ok(package);
        }
        check_size(txs, limits)?;
        check_distinct(txs)?;
        let parents_of = |tx: &Tx| -> TxSet {
            tx.outpoints().filter_map(|outpoint| package.position_of(&outpoint.txid)).collect()
        };
        let parents: SmallVec<[TxSet; 4]> = txs.iter().map(parents_of).collect();
        if !is_connected(&parents) {
            let detail = "the transactions are not all joined by spends";
            return Err(Refusal::new(Reason::PackageNotConnected, detail));
        }
        package.with_children = parents.iter().fold(TxSet::EMPTY, |all, &set| all | set);
        package.order = parents_first(&parents);
        Ok(package)
    }

    pub fn position_of(&self, txid: &Txid) -> Option<usize> {
        self.txs.iter().position(|tx| tx.txid() == *txid)
    }

    /// The member that no other spends, if there is just one among the first `count`.
    pub fn only_childless(&self, count: Option<usize>) -> Option<usize> {
        let childless = TxSet::below(count.unwrap_or(self.txs.len())) - self.with_children;
        childless.first().filter(|_| childless.len() == 1)
    }

    pub fn vbytes(&self) -> u64 {
        total_vbytes(self.txs)
    }
}

fn check_size(txs: &[Tx], limits: &Limits) -> Result<(), Refusal> {
    if txs.is_empty() {
        return Err(Refusal::new(Reason::PackageNotConnected, "the package is empty"));
    }
    if txs.len() > limits.package_txs {
        let detail = format!("it has {} transactions, over {}", txs.len(), limits.package_txs);
        return Err(Refusal::new(Reason::PackageTooManyTransactions, detail));
    }
    let vbytes = total_vbytes(txs);
    if vbytes > limits.package_vbytes.into() {
        let detail = format!("it has {vbytes} vbytes, over {}", limits.package_vbytes);
        return Err(Refusal::new(Reason::PackageTooLarge, detail));
    }
    Ok(())
}

fn check_distinct(txs: &[Tx]) -> Result<(), Refusal> {
    for (position, tx) in txs.iter().enumerate() {
        if txs[..position].iter().any(|earlier| earlier.txid() == tx.txid()) {
            let detail = format!("{} is in it twice", tx.txid());
            return Err(Refusal::new(Reason::PackageContainsDuplicates, detail));
        }
    }
    let mut spends = SmallVec::<[(OutPoint, usize); 8]>::new();
    for (position, tx) in txs.iter().enumerate() {
        spends.extend(tx.outpoints().map(|outpoint| (outpoint, position)));
    }
    spends.sort_unstable();
    // One member spending an output twice is that transaction's own fault, and is found later.
    match spends.windows(2).find(|pair| pair[0].0 == pair[1].0 && pair[0].1 != pair[1].1) {
        Some(pair) => {
            let detail = format!("two of its transactions spend {}", pair[0].0);
            Err(Refusal::new(Reason::ConflictInPackage, detail))
        }
        None => Ok(()),
    }
}

fn is_connected(parents: &[TxSet]) -> bool {
    let mut reached = TxSet::single(0);
    loop {
        let before = reached;
        for (position, &parents) in parents.iter().enumerate() {
            let family = parents | TxSet::single(position);
            if family.overlaps(reached) {
                reached |= family;
            }
        }
        if reached == before {
            return reached.len() == parents.len();
        }
    }
}

fn parents_first(parents: &[TxSet]) -> SmallVec<[usize; 2]> {
    let mut waiting = TxSet::below(parents.len());
    let next = |_| {
        let ready = waiting.iter().find(|&position| !parents[position].overlaps(waiting));
        let ready = ready.expect("a txid covers its parents', so spends form no cycle");
        waiting.remove(ready);
        ready
    };
    (0..parents.len()).map(next).collect()
}

fn total_vbytes(txs: &[Tx]) -> u64 {
    txs.iter().map(|tx| u64::from(tx.vsize())).sum()
}
