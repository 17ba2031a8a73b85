//! What a removal ends in the other store. Only the removal is logged, and each member works out the rest.
//!
//! An abandonment is a record, and [ends](crate::calls::firing) the armed rows before it wherever the two meet. Its reply
//! only waits for those to be cleared away. A disarming is a channel's tombstone, and ends what has fired too late.

use std::collections::BTreeSet;

use ferro_chain::{ChainView, OutPoint, Txid};
use ferro_pool::blockers::Subject;
use ferro_wire::Clock;

use super::Watcher;
use super::adoption::is_needless;
use super::request::WatchChange;
use super::row::{Item, Removal, Shown, Stamped};
use crate::catalog::{Entry, RecordSlot};
use crate::disk::Store;
use crate::reconciler::Reconciler;
use crate::record::{ArmedRows, Fuse, Record, Submitter};
use crate::records::Records;
use crate::{CallId, Ending, Reply, StorageError, Timestamp};

impl Watcher {
    /// The rows that an abandonment finds as it arrives, if it may find any.
    pub fn begin_abandonment(
        &mut self,
        id: CallId,
        (txid, owner): (Txid, Submitter),
        records: &Records,
        clock: Clock,
    ) -> Result<Option<Box<ArmedRows>>, StorageError> {
        let mut found = ArmedRows::default();
        for (slot, row) in self.table.holding((txid, Some(owner)), &records.store)? {
            if let Some(armed) = row.item.armed()
                && let Ok(arming) = armed.open()
                && !is_needless((slot, &row), &self.table, records)?
            {
                found.fired.push(row.fired(armed, arming, self.table.index_of(slot, &row)));
                found.premise = armed.premise();
            }
        }
        if self.changes.arms((txid, owner)) {
            self.changes.stamp_waiting(|| records.store.stamps.take(clock));
            found.pending_index = Some(records.highest_index() + 1);
        }
        let is_armed = found.pending_index.is_some() || !found.fired.is_empty();
        self.abandoning.extend(is_armed.then_some((id, (txid, owner))));
        Ok(is_armed.then(|| Box::new(found)))
    }

    /// Takes the reply to any call on records, and returns it unless rows must go first.
    pub fn pass_on(
        &mut self,
        (id, reply): (CallId, Reply),
        records: &Records,
    ) -> Option<(CallId, Reply)> {
        let is_saved = matches!(reply, Reply::Abandoned(Ok(())) | Reply::Behind(_));
        let tombstone =
            self.abandoning.remove(&id).filter(|_| is_saved).and_then(|(txid, owner)| {
                let is_abandonment = |entry: &Entry| entry.abandons(owner);
                let (_, saved) = records.named(txid, is_abandonment).next()?.ok()?;
                Some(Stamped(Item::Tombstone(Removal::Armed(txid), owner), Some(saved.timestamp)))
            });
        let Some(tombstone) = tombstone else { return Some((id, reply)) };
        self.changes.clear_away(id, WatchChange::copy(vec![(tombstone, None)]), reply);
        None
    }

    /// A member that is behind may have fired what it does not yet know to be disarmed.
    pub fn may_adopt(&self, record: &Record, store: &Store) -> bool {
        let funding = record.fuse.as_ref().and_then(|fuse| fuse.funding);
        funding.filter(|_| record.after.is_some()).is_none_or(|funding| {
            let disarmed_at = self.disarmed_at((funding, record.submitter), store);
            disarmed_at.is_ok_and(|at| !at.is_some_and(|at| record.was_asleep_at(at, true)))
        })
    }

    /// Looks at the channels and slots that have had a new record or tombstone. One that cannot be read is left for the next time.
    pub fn end_disarmed(
        &mut self,
        reconciler: &mut Reconciler,
        chain: &dyn ChainView,
    ) -> Result<(), StorageError> {
        reconciler.records.channels_to_check.extend(self.table.just_disarmed.drain(..));
        let mut result = self.end_outranked(reconciler, chain);
        for funding in std::mem::take(&mut reconciler.records.channels_to_check) {
            if let Err(error) = self.end_firings(funding, reconciler, chain) {
                reconciler.records.channels_to_check.insert(funding);
                result = Err(error);
            }
        }
        result
    }

    fn end_firings(
        &self,
        funding: OutPoint,
        reconciler: &mut Reconciler,
        chain: &dyn ChainView,
    ) -> Result<(), StorageError> {
        let fired =
            reconciler.records.catalog.candidates(Fuse::channel(funding)).map(|(slot, _)| slot);
        for slot in BTreeSet::from_iter(fired) {
            let records = &reconciler.records;
            let Some(entry) = records.catalog.get(slot).filter(|it| it.is_wanted()) else {
                continue;
            };
            let Some(at) = self.disarmed_at((funding, entry.submitter), &records.store)? else {
                continue;
            };
            let (record, is_unlogged) =
                (records.get(slot)?, entry.is_parked() && entry.is_of_group);
            if record.fuse.as_ref().is_none_or(|fuse| fuse.funding != Some(funding))
                || !record.was_asleep_at(at, is_unlogged)
            {
                continue;
            }
            end_with_parts((slot, &record), Ending::Abandoned, reconciler, chain)?;
        }
        Ok(())
    }

    /// Has the slots of new records marked, and ends the records whose slots have had higher sequences. Only a restore
    /// or a late call brings those together.
    fn end_outranked(
        &mut self,
        reconciler: &mut Reconciler,
        chain: &dyn ChainView,
    ) -> Result<(), StorageError> {
        let table = &mut self.table;
        for (claim, owner) in reconciler.records.claims_to_check.drain(..) {
            let shown = Shown { key: claim.key(owner), sequence: claim.sequence, owner };
            let lowest = table.unwritten_marks.entry(shown.key).or_insert(shown);
            lowest.sequence = lowest.sequence.min(shown.sequence);
            table.just_claimed.push(shown.key);
        }
        while let Some(&key) = table.just_claimed.last() {
            let holders = reconciler.records.catalog.candidates(Subject::Tx(key));
            for slot in BTreeSet::from_iter(holders.map(|(slot, _)| slot)) {
                let records = &reconciler.records;
                if !records.catalog.get(slot).is_some_and(Entry::is_wanted) {
                    continue;
                }
                let record = records.get(slot)?;
                let claim = record.memo.as_ref().and_then(|memo| memo.claim.as_ref());
                let Some(claim) = claim.filter(|it| it.key(record.submitter) == key) else {
                    continue;
                };
                let mut rows = table.claims(key, &records.store)?.into_iter();
                let own = Some((key, claim.sequence));
                if rows.any(|(at, row)| !table.is_own(at) && row.item.claim() > own) {
                    end_with_parts((slot, &record), Ending::Superseded, reconciler, chain)?;
                }
            }
            table.just_claimed.pop();
        }
        Ok(())
    }

    /// A member's own tombstone counts once the log has it, so that all members agree.
    fn disarmed_at(
        &self,
        (funding, owner): (OutPoint, Submitter),
        store: &Store,
    ) -> Result<Option<Timestamp>, StorageError> {
        let found =
            self.table.tombstones_for((Removal::Channel(funding), owner), store)?.into_iter();
        Ok(found.filter(|(slot, _)| !self.table.is_own(*slot)).map(|(_, row)| row.stamp).max())
    }
}

fn end_with_parts(
    (slot, record): (RecordSlot, &Record),
    ending: Ending,
    reconciler: &mut Reconciler,
    chain: &dyn ChainView,
) -> Result<(), StorageError> {
    for slot in reconciler.records.remainders_of(slot, record)?.into_iter().chain([slot]) {
        match reconciler.records.catalog.get(slot).map(|it| it.is_parked() && it.is_of_group) {
            Some(true) => reconciler.end(slot, Some(&*reconciler.records.get(slot)?), ending),
            Some(false) => reconciler.retire(slot, ending, chain),
            None => {}
        }
    }
    Ok(())
}
