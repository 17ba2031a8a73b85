//! A slot's mark and a channel's tombstone end only the rows that name them, and a backup may have a row from before it did.
//!
//! So a repeat that gives a row another slot or funding leaves a tombstone for that row's earlier copies. A justice's
//! covers nothing until its channel is disarmed, since an earlier copy may be all that damage leaves of it.

use ferro_pool::blockers::Subject;

use super::PendingEntry;
use crate::watch::armed::Armed;
use crate::watch::request::{Source, WatchChange};
use crate::watch::row::{Amendment, DORMANT, Item, Removal, Row};
use crate::watch::slots::RowSlot;
use crate::{Ending, ImportOutcome, StorageError, Timestamp};

impl PendingEntry<'_> {
    /// A `new` copy with this stamp is about to take the place of the `old` one.
    pub(super) fn note_new_terms(
        &mut self,
        (old, new): (&Item, &Item),
        stamp: Timestamp,
    ) -> Result<(), StorageError> {
        let terms = |it: &Item| (it.armed().map(|it| it.funding), it.claim().map(|(key, _)| key));
        match old.armed().zip(new.armed()).filter(|_| terms(old) != terms(new)) {
            Some((old, new)) if old.is_justice() && new.is_justice() => {
                self.end_copies(new, DORMANT)
            }
            Some((_, new)) => self.end_copies(new, Timestamp(stamp.0.saturating_sub(1))),
            None => Ok(()),
        }
    }

    /// A repeat keeps the funding and the loans of an `earlier` copy, even if its store had lost that. Returns whether
    /// the row has got any.
    pub(super) fn takes_terms(
        &mut self,
        copy: Option<&(RowSlot, Row)>,
        (earlier, stamp): (&Item, Option<Timestamp>),
        change: &mut WatchChange,
    ) -> Result<bool, StorageError> {
        let is_later = |(slot, row): &&(RowSlot, Row)| {
            Some(row.stamp) > stamp && !self.table.fired.contains(*slot)
        };
        let Some(((slot, row), earlier)) = copy.filter(is_later).zip(earlier.armed()) else {
            return Ok(false);
        };
        let mut item = row.item.clone();
        let Item::Armed(armed) = &mut item else { return Ok(false) };
        armed.funding = armed.funding.or(earlier.funding);
        if !self.may_revert && earlier.loans.iter().any(|txid| !armed.loans.contains(txid)) {
            armed.take_loans(earlier);
        }
        if item == row.item {
            return Ok(false);
        }
        let is_held =
            self.table.holds_back(*slot, row) || row.is_copy && !self.table.closes.contains(*slot);
        if is_held {
            self.amend(Amendment::default(), false)?;
        }
        change.outcome = ImportOutcome::Saved;
        self.added.insert(item.id());
        self.write(item, (row.stamp, is_held), Some((*slot, row.clone())));
        Ok(true)
    }

    /// Its channel's tombstone is ending this row.
    pub(super) fn note_disarmed(&mut self, row: &Row) -> Result<(), StorageError> {
        let Some(armed) = row.item.armed() else { return Ok(()) };
        let found =
            self.table.tombstones_for((armed.copies(), armed.owner), &self.records.store)?;
        if found.is_empty() { Ok(()) } else { self.end_copies(armed, row.stamp) }
    }

    /// Ends a row that no call names. An abandoned one is here because the change with its tombstone has failed. One that an
    /// arming overrules gets a tombstone too, since a restore could revive it beside that.
    pub(super) fn end_by_itself(
        &mut self,
        (slot, row): (RowSlot, &Row),
        ending: Option<Ending>,
        change: &mut WatchChange,
    ) -> Result<(), StorageError> {
        self.end((slot, row), ending, change)?;
        let is_final = ending == Some(Ending::Abandoned) || change.source == Source::Call;
        row.item
            .armed()
            .filter(|_| is_final)
            .map_or(Ok(()), |armed| self.end_copies(armed, row.stamp))
    }

    /// Sees to it that no copy of a row returns with this stamp or a lower one.
    fn end_copies(&mut self, armed: &Armed, stamp: Timestamp) -> Result<(), StorageError> {
        let tombstone = Item::Tombstone(armed.copies(), armed.owner);
        let held = self.copy_of(&tombstone)?;
        if !self.may_revert
            && held.as_ref().is_none_or(|(_, held)| held.stamp < stamp)
            && self.added.insert(tombstone.id())
        {
            self.write(tombstone, (stamp, false), held);
        }
        Ok(())
    }

    /// Whether a copy is a timed close without a slot, and a later call has armed another of its channel in one. That call
    /// would have been refused beside it, so it had ended by then, though no tombstone may say so.
    pub(super) fn precedes_slot(
        &self,
        item: &Item,
        stamp: Option<Timestamp>,
    ) -> Result<bool, StorageError> {
        let is_timed = |armed: &&Armed| armed.awaited.is_empty() && armed.memo.claim.is_none();
        let armed = item.armed().filter(|_| !self.table.claimants.is_empty()).filter(is_timed);
        let Some((armed, Ok(arming))) = armed.map(|it| (it, it.open())) else { return Ok(false) };
        for coin in arming.coins() {
            let spenders = self.table.listeners_of(Subject::Coin(coin)).into_iter();
            let is_state = |slot: &_| {
                self.table.claimants.contains(*slot)
                    && self.table.channel(coin, *slot).next() == Some(*slot)
            };
            for slot in spenders.filter(is_state) {
                let row = self.row_in(slot)?.filter(|row| Some(row.stamp) > stamp);
                if row.as_ref().and_then(|row| row.item.armed()).is_some_and(|state| {
                    (state.owner, state.funding) == (armed.owner, Some(coin))
                        && state.awaited.is_empty()
                        && arming.all_txs().any(|tx| {
                            !state.txids.contains(&tx.txid()) && tx.outpoints().any(|it| it == coin)
                        })
                }) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// Whether this tombstone keeps out a copy. That of a row's earlier copies says nothing beside the `held` later one.
pub(super) fn is_in_force(tombstone: &Row, is_held: bool) -> bool {
    let is_of_copies = matches!(tombstone.item, Item::Tombstone(Removal::Copies(..), _));
    !is_of_copies || !is_held && tombstone.stamp > DORMANT
}
