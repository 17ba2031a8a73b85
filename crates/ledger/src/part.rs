//! Transactions that are saved together, and what a bump leaves of them.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use ferro_chain::{OutPoint, Tx, Txid};

/// A package, or a ladder: each rung is the members and one child. Two are equal if their txids are.
#[derive(Clone, Debug)]
pub struct Part {
    /// In order of txid.
    members: Vec<Tx>,
    /// Cheapest first.
    rungs: Vec<Tx>,
}

impl Part {
    /// A package has no rungs.
    pub fn new(mut members: Vec<Tx>, rungs: Vec<Tx>) -> Self {
        members.sort_by_key(Tx::txid);
        Self { members, rungs }
    }

    /// Its members, and then its rungs.
    pub fn txs(&self) -> impl Iterator<Item = &Tx> {
        self.members.iter().chain(&self.rungs)
    }

    /// Whether it has this transaction as a member or a rung.
    pub fn has(&self, txid: Txid) -> bool {
        self.txs().any(|tx| tx.txid() == txid)
    }

    /// Whether it has every transaction of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        other.txs().all(|tx| self.has(tx.txid()))
    }

    pub(crate) fn members(&self) -> &[Tx] {
        &self.members
    }

    pub(crate) fn has_member(&self, txid: Txid) -> bool {
        self.members.iter().any(|tx| tx.txid() == txid)
    }

    pub(crate) fn cheapest(&self) -> Vec<&Tx> {
        self.members.iter().chain(self.rungs.first()).collect()
    }

    /// The three conditions of the specification. It is false if that turns on a coin whose value is unknown.
    pub(crate) fn supersedes(
        &self,
        earlier: &Self,
        value_sat: impl Fn(&OutPoint) -> Option<u64>,
    ) -> bool {
        let new = self.new_beside(earlier);
        let spent = coins(new.iter().copied());
        let is_double_spent = |tx: &&Tx| tx.outpoints().any(|coin| spent.contains(&coin));
        let loses_one =
            |rung: Vec<&Tx>| rung.iter().any(|tx| is_double_spent(tx) && self.covers(tx));
        if !earlier.packages().all(loses_one) {
            return false;
        }
        let old = Vec::from_iter(earlier.cheapest().into_iter().filter(is_double_spent));
        let old_spent = coins(old.iter().copied());
        let is_own = |coin: &OutPoint| new.iter().any(|tx| tx.txid() == coin.txid);
        // A coin that both spend adds the same to both fees.
        let fee_sat = |txs: &[&Tx], own: &BTreeSet<OutPoint>, shared| {
            let inputs = own.difference(shared).map(|coin| value_sat(coin).map(i128::from));
            let outputs = txs.iter().flat_map(|tx| tx.outputs()).map(|it| i128::from(it.value_sat));
            Some(inputs.sum::<Option<i128>>()? - outputs.sum::<i128>())
        };
        let fees_sat = fee_sat(&new, &spent, &old_spent).zip(fee_sat(&old, &old_spent, &spent));
        spent.difference(&old_spent).all(is_own) && fees_sat.is_some_and(|(new, old)| new > old)
    }

    /// Whether every rung either has `tx` or double-spends it.
    pub(crate) fn covers(&self, tx: &Tx) -> bool {
        let meets = |own: &Tx| own.outpoints().any(|coin| tx.outpoints().any(|it| it == coin));
        self.members.iter().any(meets) || !self.rungs.is_empty() && self.rungs.iter().all(meets)
    }

    /// What goes on of it once `bump` has superseded it: a smaller ladder, or else each family of its members.
    pub(crate) fn left_by(&self, bump: &Self) -> Vec<Self> {
        let left = |txs: &[Tx]| Vec::from_iter(txs.iter().filter(|tx| !bump.covers(tx)).cloned());
        match (left(&self.members), left(&self.rungs)) {
            (members, rungs) if !rungs.is_empty() => vec![Self { members, rungs }],
            (members, _) => {
                families(members).into_iter().map(|it| Self::new(it, Vec::new())).collect()
            }
        }
    }

    fn packages(&self) -> impl Iterator<Item = Vec<&Tx>> {
        (0..self.rungs.len().max(1))
            .map(|rung| self.members.iter().chain(self.rungs.get(rung)).collect())
    }

    /// The transactions of its dearest rung that `earlier` neither has nor descends from.
    fn new_beside(&self, earlier: &Self) -> Vec<&Tx> {
        let mut new = Vec::from_iter(self.members.iter().chain(self.rungs.last()));
        let mut shared =
            Vec::from_iter(earlier.txs().flat_map(|tx| parents(tx).chain([tx.txid()])));
        while let Some(txid) = shared.pop() {
            shared.extend(new.extract_if(.., |tx| tx.txid() == txid).flat_map(parents));
        }
        new
    }
}

impl Ord for Part {
    fn cmp(&self, other: &Self) -> Ordering {
        let by_txids = || self.txs().map(Tx::txid).cmp(other.txs().map(Tx::txid));
        self.rungs.len().cmp(&other.rungs.len()).then_with(by_txids)
    }
}

impl PartialOrd for Part {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Part {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Part {}

pub(crate) fn coins<'a>(txs: impl Iterator<Item = &'a Tx>) -> BTreeSet<OutPoint> {
    txs.flat_map(Tx::outpoints).collect()
}

fn parents(tx: &Tx) -> impl Iterator<Item = Txid> {
    tx.outpoints().map(|coin| coin.txid)
}

/// Groups the transactions that are connected by spends.
fn families(txs: Vec<Tx>) -> Vec<Vec<Tx>> {
    let spends = |child: &Tx, parent: &Tx| parents(child).any(|txid| txid == parent.txid());
    let mut found: Vec<Vec<Tx>> = Vec::new();
    for tx in txs {
        let is_kin =
            |family: &mut Vec<Tx>| family.iter().any(|it| spends(it, &tx) || spends(&tx, it));
        let mut family = Vec::from_iter(found.extract_if(.., is_kin).flatten());
        family.push(tx);
        found.push(family);
    }
    found
}
