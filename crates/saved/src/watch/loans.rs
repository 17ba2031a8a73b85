//! The ancestors that were only pooled when a record was armed, since an eviction would leave nobody to pay for them.
//!
//! Each has one row for all of its owner's records, which *borrow* it. So a fee coin's payout is stored once, and never
//! makes an arming larger. The row goes once nothing borrows it, or its transaction is buried.

use ferro_chain::{ChainView, Tx, Txid};
use ferro_pool::blockers::Subject;
use ferro_wire::Clock;

use super::armed::Armed;
use super::lent::Lent;
use super::row::{Item, Row, SERIALS_PER_MS};
use super::slots::RowSlot;
use super::table::Table;
use crate::ancestors::MAX_CONFIRMATIONS;
use crate::disk::Store;
use crate::shared::WAIT_FOR_RECORDS;
use crate::{StorageError, Submitter};

impl Table {
    /// The transaction that `owner` has a row for.
    pub fn lent(
        &self,
        (txid, owner): (Txid, Submitter),
        store: &Store,
    ) -> Result<Option<Tx>, StorageError> {
        let is_its = |it: &&Lent| (it.tx.txid(), it.owner) == (txid, owner);
        let rows = self.find_among(&self.lent, Subject::Tx(txid), |_| true, store)?;
        Ok(rows.iter().find_map(|(_, row)| Some(row.item.lent().filter(is_its)?.tx.clone())))
    }

    /// Has a new arming borrow the parents that it would await and that its owner's rows have. A channel's next state
    /// spends the same fee coin, which may have been evicted since the last.
    pub fn lend_awaited(&self, armed: &mut Armed, owner: Submitter, store: &Store) {
        let is_lent = |txid: &mut Txid| {
            let lent = self.lent((*txid, owner), store).ok().flatten();
            lent.is_some_and(|tx| tx.outpoints().all(|coin| Some(coin) != armed.funding))
        };
        armed.loans.extend(armed.awaited.extract_if(.., is_lent));
    }

    /// Whether this row holds an ancestor that must stay. An import's borrowers may still be on their way.
    pub fn must_lend(&self, row: &Row, clock: Clock, chain: &dyn ChainView) -> bool {
        let Some(Lent { tx, owner, .. }) = row.item.lent() else { return false };
        let age_ms = clock.unix_ms.saturating_sub(row.serial / SERIALS_PER_MS);
        let is_awaited = row.is_copy && u128::from(age_ms) < WAIT_FOR_RECORDS.as_millis();
        let is_buried = |height: u32| height + MAX_CONFIRMATIONS <= chain.tip().height;
        (is_awaited || self.borrowers.0.contains_key(&(tx.txid(), *owner)))
            && !chain.confirmed_height(&tx.txid()).is_some_and(is_buried)
    }

    /// The table has got this item, or has lost it.
    pub fn count_loans(&mut self, item: &Item, is_added: bool) {
        for txid in item.loans() {
            let key = (*txid, item.owner());
            let count = self.borrowers.0.entry(key).or_default();
            *count = if is_added { *count + 1 } else { *count - 1 };
            if *count == 0 {
                self.borrowers.0.remove(&key);
                let slots = self.index.candidates(Subject::Tx(*txid)).map(RowSlot);
                slots.filter(|it| self.lent.contains(*it)).for_each(|it| self.ending.insert(it));
            }
        }
    }

    /// Has each ancestor looked at, since it may be buried.
    pub fn review_lent(&mut self) {
        self.lent.members_from(RowSlot(0)).for_each(|slot| self.ending.insert(slot));
    }
}
