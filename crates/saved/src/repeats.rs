//! Which calls are repeats. Such a call [ends](super::supersede) only what its first call could have ended.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;
use std::sync::Arc;

use ferro_chain::Tx;
use ferro_pool::blockers::Subject;

use super::ancestors::family_among;
use super::catalog::{Entry, RecordSlot};
use super::disk::format::Serial;
use super::limits;
use super::reconciler::Reconciler;
use super::record::Record;
use super::records::Records;
use super::supersede::{UNBEATEN_FACTOR, beats_a_member};
use super::wish::Wish;
use crate::{StorageError, Timestamp};

/// A ladder that has no record, but would have lost it to [its successors](super::catalog::Catalog::surplus_beside).
struct Forgotten {
    /// The stamp of the earliest of those.
    before: Timestamp,
    /// Whether an open record that double-spends it can pay more.
    has_dearer_bump: bool,
}

impl Reconciler {
    /// The rung that a ladder last showed, if it may be one that an open record of its owner has superseded. It must
    /// be acceptable on that rung, or it would outbid its own bump.
    pub(super) fn beaten_rung(
        &self,
        ladder: &Record,
        copy: Option<&(RecordSlot, Arc<Record>)>,
    ) -> Result<Option<usize>, StorageError> {
        let records = &self.records;
        Ok(match copy {
            Some((slot, _)) if records.catalog[*slot].is_wanted() => None,
            Some((slot, old)) => (!records.bumps_of(ladder, old.timestamp)?.is_empty())
                .then(|| self.ladders.shown(*slot)),
            None => records.may_have_forgotten(ladder)?.map(|_| 0),
        })
    }
}

/// No rung fixes a side member, so a call without one may mean to drop it or to bump it, and gets a record of its own.
fn leaves_out_a_side_member(call: &Record, earlier: &Record) -> bool {
    if call.rungs().is_empty() || call.lacks_of(earlier).next().is_none() {
        return false;
    }
    let known = Vec::from_iter(earlier.all_txs().chain(call.all_txs()).cloned());
    let fixed = call.rungs().iter().flat_map(|rung| family_among(rung.child.txid(), &known));
    let fixed = BTreeSet::from_iter(fixed.map(|tx| tx.txid()));
    call.lacks_of(earlier).any(|tx| !fixed.contains(&tx.txid()))
}

impl Records {
    /// A call's record with the members that only earlier calls of its wish have listed. `None` if it lacks none, or
    /// if they do not fit.
    pub(super) fn with_all_members(&self, call: &Record) -> Result<Option<Record>, StorageError> {
        let Some(wish) = Wish::of(call) else { return Ok(None) };
        // What is left of a conflicted one has records of its own.
        let found = self.named(wish.name(), |it| it.may_be_of(&wish) && !it.is_conflicted());
        let mut saved = found.collect::<Result<Vec<_>, _>>()?;
        saved.retain(|(slot, it)| {
            Wish::of(it).as_ref() == Some(&wish)
                && self.is_repeatable(*slot, it)
                && !leaves_out_a_side_member(call, it)
        });
        let is_wanted = |(slot, _): &(RecordSlot, _)| self.catalog[*slot].is_wanted();
        if saved.iter().any(is_wanted) {
            saved.retain(is_wanted);
        }
        if saved.iter().all(|(_, it)| call.lacks_of(it).next().is_none())
            || saved.iter().any(|(_, it)| it.identity() == call.identity())
        {
            return Ok(None);
        }
        let mut whole = call.clone();
        for (_, earlier) in &saved {
            let mut members = Vec::new();
            for tx in whole.lacks_of(earlier) {
                // The pool has just judged those that are the call's ancestors.
                members.push(call.find(&tx.txid()).unwrap_or(tx).clone());
            }
            whole.is_verified &=
                earlier.is_verified || members.iter().all(|tx| call.find(&tx.txid()).is_some());
            whole.members = [&members, &*whole.members].concat().into();
        }
        let is_other = |tx: &&Tx| whole.members.iter().all(|member| member.txid() != tx.txid());
        whole.ancestors = call.ancestors.iter().filter(is_other).cloned().collect();
        Ok(limits::check(&whole).is_ok().then_some(whole))
    }

    /// Makes the record of a call a repeat, if it is one. A call in doubt may never take effect, so only one that
    /// `is_parked` too can repeat it.
    pub(super) fn mark_repeat(
        &self,
        record: &mut Record,
        is_parked: bool,
    ) -> Result<(), StorageError> {
        let mut copies = self.copies_of(record)?;
        copies.retain(|(slot, copy)| {
            self.is_repeatable(*slot, copy) && (is_parked || !self.catalog[*slot].is_in_doubt)
        });
        let earlier = copies.iter().map(|(_, it)| &**it).min_by_key(|it| it.first_called_at());
        record.repeat(earlier);
        if let Some(Forgotten { before, has_dearer_bump: true }) =
            earlier.is_none().then(|| self.may_have_forgotten(record)).transpose()?.flatten()
        {
            (record.repeats_since, record.repeated_at) = (before, record.timestamp);
        }
        // A firing keeps the first call of an abandoned copy, which still tells of what that has ended.
        if let Some(fuse) = earlier.and_then(|it| it.fuse.as_ref())
            && self.is_abandoned_in(record, record.repeats_since..fuse.armed_at)
        {
            (record.repeats_since, record.repeated_at) = (fuse.armed_at, record.timestamp);
        }
        Ok(())
    }

    /// Whether a call for the same as this record is a repeat. A bump does not make it a new wish, and an
    /// abandonment does.
    pub(super) fn is_repeatable(&self, slot: RecordSlot, record: &Record) -> bool {
        let entry = &self.catalog[slot];
        entry.is_wanted()
            || entry.is_superseded
                && !entry.is_abandoned
                && !self.is_abandoned_in(record, entry.timestamp.next()..)
    }

    /// `None` unless an open record of its owner double-spends it, and so much was superseded that it may be an old one.
    fn may_have_forgotten(&self, ladder: &Record) -> Result<Option<Forgotten>, StorageError> {
        // Its successors may have listed other parents, so they are sought under the coins of a rung.
        let coins = ladder.rungs().last().into_iter().flat_map(|top| top.child.outpoints());
        let filed = coins.flat_map(|coin| self.catalog.candidates(Subject::Coin(coin)));
        let ended = filed.filter(|(_, it)| it.is_superseded && it.submitter == ladder.submitter);
        let ended = Vec::from_iter(BTreeMap::from_iter(ended).into_values());
        let kept = ended.iter().map(|it| usize::from(it.successors_kept)).min();
        let Some(kept) = kept.filter(|kept| ended.len() >= *kept) else { return Ok(None) };
        let own = Entry::new(Serial(0), ladder, 0);
        let outdoes = |it: &&&Entry| match it.coins == own.coins {
            true => it.bid.outdoes(own.bid),
            false => it.priority >= own.priority,
        };
        if ended.iter().filter(outdoes).count() < kept && ended.len() < UNBEATEN_FACTOR * kept {
            return Ok(None);
        }
        let before = ended.iter().map(|it| it.timestamp).min().unwrap_or_default();
        let top_sat = |record: &Record| record.paid_sat(record.rung_count() - 1);
        let bumps = self.bumps_of(ladder, before)?;
        let has_dearer_bump = bumps.iter().any(|bump| top_sat(bump) > top_sat(ladder));
        Ok((!bumps.is_empty()).then_some(Forgotten { before, has_dearer_bump }))
    }

    /// Its owner's open records that double-spend a ladder, and are later than this stamp.
    fn bumps_of(
        &self,
        ladder: &Record,
        since: Timestamp,
    ) -> Result<Vec<Arc<Record>>, StorageError> {
        let coins = BTreeSet::from_iter(ladder.submitted_txs().flat_map(Tx::outpoints));
        let found = coins.into_iter().flat_map(|coin| self.catalog.candidates(Subject::Coin(coin)));
        let later = found.filter(|(_, it)| {
            it.is_open() && it.submitter == ladder.submitter && it.timestamp > since
        });
        let slots = BTreeSet::from_iter(later.map(|(slot, _)| slot));
        let mut bumps =
            slots.into_iter().map(|slot| self.get(slot)).collect::<Result<Vec<_>, _>>()?;
        bumps.retain(|bump| beats_a_member(bump, ladder));
        Ok(bumps)
    }

    /// Whether an abandonment with a stamp in `span` names one of a record's transactions.
    pub(super) fn is_abandoned_in(
        &self,
        record: &Record,
        span: impl RangeBounds<Timestamp>,
    ) -> bool {
        let abandons =
            |entry: &Entry| entry.abandons(record.submitter) && span.contains(&entry.timestamp);
        record.names().any(|txid| self.named(txid, abandons).next().is_some())
    }
}
