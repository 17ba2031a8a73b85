//! A fork's transactions that need the intake, each after its parents.

use std::collections::{BTreeMap, VecDeque};

use ferro_chain::{Tx, Txid};

/// How many are in the intake at once: a slice's worth, so that a block's best go first.
const WINDOW: usize = 256;

#[derive(Default)]
pub(super) struct Backlog {
    /// In the block's order.
    untried: VecDeque<Tx>,
    /// Each that has left `untried` and has no verdict yet, with the children that wait for it.
    open: BTreeMap<Txid, Vec<Tx>>,
    /// Those of them whose parent has had its verdict.
    released: VecDeque<Tx>,
    in_intake: usize,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.untried.len() + self.open.len()
    }

    pub fn extend(&mut self, txs: impl IntoIterator<Item = Tx>) {
        self.untried.extend(txs);
    }

    /// The next transaction to submit, if the window has room.
    pub fn next(&mut self) -> Option<Tx> {
        while self.in_intake < WINDOW {
            let tx = match self.released.pop_front() {
                Some(tx) => tx,
                None => match self.untried.pop_front()? {
                    // Two forks may both have it.
                    tx if self.open.contains_key(&tx.txid()) => continue,
                    tx => tx,
                },
            };
            self.open.entry(tx.txid()).or_default();
            let parent = tx.outpoints().find(|spent| self.open.contains_key(&spent.txid));
            match parent.and_then(|spent| self.open.get_mut(&spent.txid)) {
                Some(children) => children.push(tx),
                None => {
                    self.in_intake += 1;
                    return Some(tx);
                }
            }
        }
        None
    }

    /// A transaction from [`next`](Self::next) has had its verdict.
    pub fn finish(&mut self, txid: &Txid) {
        self.in_intake -= 1;
        self.released.extend(self.open.remove(txid).into_iter().flatten());
    }
}
