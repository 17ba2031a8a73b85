//! How large a record may be. Every record must fit in one call of `importpackage`, and a reconciliation of it
//! must not hold up the node.

use ferro_chain::Tx;
use ferro_linearize::MAX_TXS as MAX_MEMBERS;
use ferro_pool::{Reason, Refusal};

use super::record::Record;

/// Without a limit, a reorganization could hang whole blocks on one payment.
pub(super) const MAX_TXS: usize = 512;
/// The ancestors that were confirmed when it was saved.
pub(super) const MAX_CONFIRMED_BYTES: usize = 32 << 10;
/// Its other transactions. With those and the rest of its encoding, a record stays under 8 MiB.
const MAX_TX_BYTES: usize = (8 << 20) - (256 << 10);
/// A reconciliation asks the chain about each input of each rung. A ladder can have 64 rungs over a cluster
/// that is all inputs, which makes 160,000 questions.
const MAX_QUESTIONS: usize = 160_000;

/// The limit that a record is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Excess(pub(super) &'static str);

/// Counts what is in a record, or is about to be.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Size {
    txs: usize,
    bytes: usize,
    held_queries: usize,
}

impl Size {
    pub(super) fn of(record: &Record) -> Self {
        let shared = record.members.iter().chain(&record.ancestors);
        let size = shared.fold(Self::default(), |size, tx| size.with(tx, record.rung_count()));
        record.rungs().iter().fold(size, |size, rung| size.with(&rung.child, 1))
    }

    /// With one more transaction, which is part of this many rungs.
    pub(super) fn with(self, tx: &Tx, rungs: usize) -> Self {
        Self {
            txs: self.txs + 1,
            bytes: self.bytes + tx.bytes().len(),
            held_queries: self.held_queries + rungs * tx.outpoints().count(),
        }
    }

    /// Checks what a reconciliation costs, wherever the transactions are kept.
    pub(super) fn check_work(self) -> Result<(), Excess> {
        within(self.txs, MAX_TXS, "number of transactions for one record")?;
        within(self.held_queries, MAX_QUESTIONS, "number of inputs for one record")
    }

    pub(super) fn check(self) -> Result<(), Excess> {
        self.check_work()?;
        within(self.bytes, MAX_TX_BYTES, "size for one record")
    }
}

impl From<Excess> for Refusal {
    fn from(Excess(what): Excess) -> Self {
        Self::new(Reason::PackageTooLarge, format!("it is over the greatest {what}"))
    }
}

pub(super) fn check(record: &Record) -> Result<(), Excess> {
    within(record.members.len(), MAX_MEMBERS, "number of members")?;
    Size::of(record).check()
}

/// Checks that these transactions could be in one record.
pub(super) fn check_txs<'a>(txs: impl Iterator<Item = &'a Tx>) -> Result<(), Excess> {
    txs.fold(Size::default(), |size, tx| size.with(tx, 1)).check()
}

/// Checks a record that some node is said to have made. An older program let ancestors grow to any
/// length, and its backups must still be restored.
pub(super) fn fit_import(record: &mut Record, confirmed_bytes: usize) -> Result<(), Excess> {
    within(confirmed_bytes, MAX_CONFIRMED_BYTES, "size of confirmed ancestors")?;
    within(record.all_txs().count(), MAX_TXS, "number of transactions for one record")?;
    shed_excess(record);
    check(record)
}

/// Takes the furthest ancestors out of a record until it fits, and returns them.
pub(super) fn shed_excess(record: &mut Record) -> Vec<Tx> {
    if Size::of(record).check().is_ok() {
        return Vec::new();
    }
    let mut ancestors = std::mem::take(&mut record.ancestors).into_vec();
    let mut size = Size::of(record);
    let fits = |tx: &&Tx| {
        size = size.with(tx, record.rung_count());
        size.check().is_ok()
    };
    let excess = ancestors.split_off(ancestors.iter().take_while(fits).count());
    record.ancestors = ancestors.into();
    excess
}

fn within(count: usize, max: usize, what: &'static str) -> Result<(), Excess> {
    if count <= max { Ok(()) } else { Err(Excess(what)) }
}
