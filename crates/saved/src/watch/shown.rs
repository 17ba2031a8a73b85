//! A slot that has shown a state is closed for good: it takes no higher sequence.
//!
//! Rows and records come and go, so that fact has a row of its own, the slot's [`Shown`] mark. It is written before a
//! state fires, when a record or the pool is found to have the state, and at the latest by the entry that ends its row.

use ferro_chain::hashing::sha256;
use ferro_chain::{ChainView, Tx, Txid};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;
use ferro_wire::Reader;

use super::armed::{Armed, Arming};
use super::row::{Item, Removal, Shown};
use super::slots::RowSlot;
use super::table::Table;
use crate::calls::bequest::closes_of;
use crate::context::Context;
use crate::disk::Store;
use crate::reached::Reached;
use crate::record::RecordKind;
use crate::records::Records;
use crate::{StorageError, Submitter};

impl Shown {
    pub fn of(armed: &Armed) -> Option<Self> {
        let (claim, owner) = (armed.memo.claim.as_ref()?, armed.owner);
        Some(Self { key: claim.key(owner), sequence: claim.sequence, owner })
    }

    /// The lowest sequence that the table has as shown for the slot with this key.
    pub fn lowest(key: Txid, table: &Table, store: &Store) -> Result<Option<u64>, StorageError> {
        let marks = table.claims(derived_key(b"shown", key), store)?;
        Ok(marks.iter().filter_map(|(_, row)| Some(!row.item.claim()?.1)).min())
    }

    pub fn is_written(self, table: &Table, store: &Store) -> Result<bool, StorageError> {
        Ok(Self::lowest(self.key, table, store)?.is_some_and(|lowest| lowest <= self.sequence))
    }

    pub fn into_item(self) -> Item {
        Item::Tombstone(
            Removal::Claims(derived_key(b"shown", self.key), !self.sequence),
            self.owner,
        )
    }
}

/// The mark as d8508d99 writes and seeks it, by the armed record. Each leader of a group must find the other's.
pub(super) fn former_mark(armed: &Armed) -> Item {
    Item::Tombstone(Removal::Claims(derived_key(b"release", armed.id()), 0), armed.owner)
}

pub(super) fn has_former_mark(
    armed: &Armed,
    table: &Table,
    store: &Store,
) -> Result<bool, StorageError> {
    Ok(!table.copies_of(&former_mark(armed), store)?.is_empty())
}

fn derived_key(purpose: &[u8], from: Txid) -> Txid {
    Reader::new(&sha256(&[purpose, from.as_ref()])).txid().expect("a hash has 32 bytes")
}

impl Arming {
    /// Its channel's state: what spends its `funding`.
    pub(super) fn closes(&self) -> impl Iterator<Item = &Tx> {
        closes_of(self.all_txs(), self.funding)
    }
}

/// All that can tell of a state whose mark has yet to be written.
#[derive(Clone, Copy)]
pub(super) struct Signs<'a> {
    pub table: &'a Table,
    pub records: &'a Records,
    pub pool: &'a Pool,
    pub chain: &'a dyn ChainView,
}

impl<'a> Signs<'a> {
    pub fn new(table: &'a Table, records: &'a Records, cx: &'a Context<'_>) -> Self {
        Self { table, records, pool: cx.pool, chain: cx.chain }
    }

    /// Whether the state in this row has left the node, or has come to it from outside. Only `funding` tells the state
    /// from a transaction that pays its fees.
    pub fn is_public(
        self,
        (slot, armed): (RowSlot, &Armed),
        arming: &Arming,
    ) -> Result<bool, StorageError> {
        Ok(self.table.fired.contains(slot)
            || has_former_mark(armed, self.table, &self.records.store)?
            || self.knows_any(arming.closes(), armed.owner)?)
    }

    pub fn is_due(self, arming: &Arming) -> bool {
        arming.missing_parents(self.pool, self.chain).is_empty() && !self.is_locked(arming)
    }

    pub fn is_locked(self, arming: &Arming) -> bool {
        arming.lock(&*Reached::of(self.chain)).is_some()
    }

    /// Whether the pool, the chain or any record of `owner`, even one that has ended, has one of these.
    pub fn knows_any<'t>(
        self,
        txs: impl Iterator<Item = &'t Tx>,
        owner: Submitter,
    ) -> Result<bool, StorageError> {
        for txid in txs.map(Tx::txid) {
            if self.pool.contains(&txid)
                || self.chain.confirmed_height(&txid).is_some()
                || self.has_saved((Subject::Tx(txid), owner), |tx| tx.txid() == txid)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a record that `owner` has under this subject holds a transaction that `is_sought`.
    pub fn has_saved(
        self,
        (subject, owner): (Subject, Submitter),
        is_sought: impl Fn(&Tx) -> bool,
    ) -> Result<bool, StorageError> {
        for (slot, entry) in self.records.catalog.candidates(subject) {
            if entry.submitter == owner
                && entry.kind != RecordKind::Abandonment
                && self.records.get(slot)?.all_txs().any(&is_sought)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
