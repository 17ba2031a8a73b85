//! The shape of a package, judged without the pool or the chain.

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_linearize::TxSet;
use smallvec::SmallVec;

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
        Self::with_ancestors(txs, None, limits)
    }

    /// The same if only the first `own_txs` are the sender's. The sizes of the rest count only in their clusters.
    pub fn with_ancestors(
        txs: &'a [Tx],
        own_txs: Option<usize>,
        limits: &Limits,
    ) -> Result<Self, Refusal> {
        let mut package =
            Self { txs, order: SmallVec::from_buf_and_len([0; 2], 1), with_children: TxSet::EMPTY };
        // A lone transaction that is too large is refused as a transaction.
        if txs.len() == 1 {
            return Ok(package);
        }
        check_size(txs, own_txs.unwrap_or(txs.len()), limits)?;
        check_distinct(txs)?;
        let parents = package.parents();
        if !is_connected(&parents, TxSet::below(txs.len())) {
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

    /// The last member that no other spends.
    pub fn last_childless(&self) -> Option<usize> {
        (TxSet::below(self.txs.len()) - self.with_children).iter().last()
    }

    pub fn vbytes(&self) -> u64 {
        total_vbytes(self.txs)
    }

    /// What is left once each spare member is gone that does not hold the others together.
    pub fn joined_without(&self, is_spare: impl Fn(&Tx) -> bool) -> TxSet {
        let parents = self.parents();
        let spare = self.order.iter().filter(|at| is_spare(&self.txs[**at]));
        spare.fold(TxSet::below(self.txs.len()), |kept, &at| {
            let rest = kept - TxSet::single(at);
            if is_connected(&parents, rest) { rest } else { kept }
        })
    }

    fn parents(&self) -> SmallVec<[TxSet; 4]> {
        let parents_of = |tx: &Tx| -> TxSet {
            tx.outpoints().filter_map(|outpoint| self.position_of(&outpoint.txid)).collect()
        };
        self.txs.iter().map(parents_of).collect()
    }
}

fn check_size(txs: &[Tx], own_txs: usize, limits: &Limits) -> Result<(), Refusal> {
    if txs.is_empty() {
        return Err(Refusal::new(Reason::PackageNotConnected, "the package is empty"));
    }
    if txs.len() > limits.package_txs {
        let detail = format!("it has {} transactions, over {}", txs.len(), limits.package_txs);
        return Err(Refusal::new(Reason::PackageTooManyTransactions, detail));
    }
    let vbytes = total_vbytes(&txs[..own_txs]);
    if own_txs > 1 && vbytes > limits.package_vbytes.into() {
        let detail = format!("it has {vbytes} vbytes, over {}", limits.package_vbytes);
        return Err(Refusal::new(Reason::PackageTooLarge, detail));
    }
    Ok(())
}

pub(super) fn check_distinct(txs: &[Tx]) -> Result<(), Refusal> {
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

fn is_connected(parents: &[TxSet], members: TxSet) -> bool {
    let Some(mut reached) = members.first().map(TxSet::single) else { return false };
    loop {
        let before = reached;
        for position in members.iter() {
            let family = parents[position] & members | TxSet::single(position);
            if family.overlaps(reached) {
                reached |= family;
            }
        }
        if reached == before {
            return reached == members;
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
