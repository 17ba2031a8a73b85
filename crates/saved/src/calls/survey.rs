//! How a record stands to the committed ones, given which of those came after its call.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use ferro_chain::{OutPoint, Tx};

use super::relations::{Handle, Relations, live_rivals, readable, spenders, value_now};
use crate::StorageError;
use crate::catalog::{Catalog, Entry, RecordSlot};
use crate::context::Context;
use crate::disk::format::Body;
use crate::event::Ending;
use crate::reconciler::Reconciler;
use crate::record::{Record, RecordKind};
use crate::records::Records;
use crate::remainder::Survivors;
use crate::supersede::{
    beats_a_member, double_spends, margin_sat, may_be_meant_for, new_bytes, supersedes,
};

/// The committed records that bear on one.
#[derive(Debug, Default)]
pub(super) struct Survey {
    /// The one with the same members.
    pub copy: Option<RecordSlot>,
    /// Whether that is of a later call.
    pub is_copy_later: bool,
    /// The earlier ones that it ends.
    pub ends: Vec<RecordSlot>,
    /// The later ones that it would end if it came after them.
    pub spares: Vec<RecordSlot>,
    /// Whether it double-spends one of a later call that it would not end.
    pub contests_later: bool,
    /// Whether it double-spends one that this leader has adopted, and that was parked after it.
    pub precedes_adopted: bool,
    /// Whether it falls short of the logged rung of an earlier one that is open.
    pub pays_too_little: bool,
    /// A later one that ends it, its later copy if that has ended, or the abandoned one whose remainder it is.
    pub ended_by: Option<RecordSlot>,
}

impl Survey {
    pub fn of(
        record: &Record,
        is_later: &dyn Fn(&Entry) -> bool,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Self, StorageError> {
        let (records, catalog) = (&reconciler.records, &reconciler.records.catalog);
        let copies = records.copies_of(record)?.into_iter().map(|(slot, _)| slot);
        let copy = copies.filter(|slot| catalog.is_committed(&catalog[*slot])).max();
        let is_copy_later = copy.is_some_and(|slot| is_later(&catalog[slot]));
        let mut survey = Self { copy, is_copy_later, ..Self::default() };
        if record.kind() == RecordKind::Abandonment {
            survey.find_holders(record, is_later, reconciler)?;
            return Ok(survey);
        }
        let is_abandonment = |entry: &Entry| {
            entry.abandons(record.submitter) && catalog.is_committed(entry) && is_later(entry)
        };
        survey.ended_by = copy.filter(|slot| is_copy_later && catalog[*slot].is_idle());
        for found in record.names().flat_map(|txid| records.named(txid, is_abandonment)) {
            let (slot, abandonment) = found?;
            survey.ended_by = survey.ended_by.or(abandonment.may_follow(record).then_some(slot));
        }
        let is_abandoned = |entry: &Entry| {
            entry.is_abandoned && catalog.is_committed(entry) && entry.timestamp >= record.timestamp
        };
        let whole = catalog.wholes_of(record).find(|(_, entry)| is_abandoned(entry));
        survey.ended_by = survey.ended_by.or(whole.map(|(slot, _)| slot));
        survey.find_rivals(record, is_later, reconciler, cx)?;
        Ok(survey)
    }

    pub fn relations(&self, catalog: &Catalog) -> Relations {
        let handle = |slot: &RecordSlot| Handle::of(*slot, catalog);
        Relations {
            repeats: self.copy.as_ref().map(handle),
            ends: self.ends.iter().map(handle).collect(),
        }
    }

    /// How a later record has ended the one in `body`, if any has, and the parts of it that go on.
    pub fn ending(
        &self,
        body: &Body,
        Reconciler { records, .. }: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Option<(Ending, Vec<Body>)>, StorageError> {
        let Some(slot) = self.ended_by else { return Ok(None) };
        let later = &records.catalog[slot];
        Ok(Some(match self.copy == Some(slot) {
            // Whatever was left of the copy is saved already.
            true if later.is_abandoned => (Ending::Abandoned, Vec::new()),
            true => (Ending::Superseded, Vec::new()),
            false if is_abandoned_by(&body.record, later) => (Ending::Abandoned, Vec::new()),
            false => {
                let survivors = Survivors::of_bump(&body.record, &*records.get(slot)?);
                (Ending::Superseded, body.split(survivors, cx.chain))
            }
        }))
    }

    fn find_rivals(
        &mut self,
        record: &Record,
        is_later: &dyn Fn(&Entry) -> bool,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        let (records, catalog) = (&reconciler.records, &reconciler.records.catalog);
        let value_sat = |coin: &OutPoint| value_now(coin, reconciler, cx);
        let coins = record.submitted_txs().flat_map(Tx::outpoints);
        let mut rivals = coins.flat_map(|coin| spenders(coin, catalog)).peekable();
        // Nearly always nobody else spends its coins.
        if rivals.peek().is_none() {
            return Ok(());
        }
        let later = rivals.filter(|(_, entry)| catalog.is_committed(entry) && is_later(entry));
        // The earliest that ends it says what goes on of it.
        let later = BTreeSet::from_iter(later.map(|(slot, entry)| (entry.recency(), slot)));
        let suspects = LazyCell::new(|| {
            let is_own = |entry: &Entry| entry.submitter == record.submitter && is_later(entry);
            let of =
                |tx: &Tx| catalog.suspects((tx.txid(), tx.outpoints()), is_own, || cx.knows(tx));
            BTreeSet::from_iter(record.submitted_txs().flat_map(of))
        });
        // A ladder can both have a transaction and double-spend it.
        let may_end = |slot: &RecordSlot| {
            catalog[*slot].kind == RecordKind::Ladder || suspects.contains(slot)
        };
        for (_, slot) in later.iter().filter(|(_, slot)| may_end(slot)) {
            if self.ended_by.is_none() && supersedes(&*records.get(*slot)?, record, value_sat) {
                self.ended_by = Some(*slot);
            }
        }
        if self.ended_by.is_none() && self.copy.is_none() && !later.is_empty() {
            let later = later.iter().map(|(_, slot)| *slot);
            if let Some(heir) = catalog.heir_of_forgotten(record, later)
                && beats_a_member(&*records.get(heir)?, record)
            {
                self.ended_by = Some(heir);
            }
        }
        self.find_ended(record, is_later, reconciler, cx)?;
        let rivals = later.iter().map(|(_, slot)| *slot).filter(|it| suspects.contains(it));
        self.note_contested(record, rivals, reconciler, cx)?;
        self.ends.sort_unstable();
        self.ends.dedup();
        Ok(())
    }

    /// Looks at the wanted records that `record` may supersede.
    fn find_ended(
        &mut self,
        record: &Record,
        is_later: &dyn Fn(&Entry) -> bool,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        let (records, catalog) = (&reconciler.records, &reconciler.records.catalog);
        let value_sat = |coin: &OutPoint| value_now(coin, reconciler, cx);
        let mut rivals = live_rivals(record, catalog, cx);
        rivals.retain(|slot| catalog.is_committed(&catalog[*slot]));
        // Those that are left out only stay saved.
        if !record.submitter.is_named() {
            rivals = BTreeSet::from_iter(readable(rivals, catalog));
        }
        for slot in rivals {
            let (entry, rival) = (&catalog[slot], records.get(slot)?);
            if !record.package(record.rung_count() - 1).any(|tx| double_spends(&rival, tx)) {
                continue;
            }
            let outbids =
                |rung: u8| Some(margin_sat(record, (&rival, rung.into()), value_sat)? > 0);
            // A call must pay for what it would replace, even a repeat that ends nothing new.
            let is_judged = record.fuse.is_none() && !record.is_remainder;
            if is_judged && entry.is_open() && !is_later(entry) {
                let relay_sat =
                    cx.pool.limits().incremental_sat_per_byte.times(new_bytes(record, &rival));
                self.pays_too_little |=
                    margin_sat(record, (&rival, entry.logged_rung.into()), value_sat)
                        .is_some_and(|margin_sat| margin_sat < i128::from(relay_sat).max(1));
            }
            if !may_be_meant_for(record, &rival) {
                continue;
            }
            match (outbids(0), is_later(entry)) {
                (None, _) | (Some(false), true) => {}
                (Some(true), true) => self.spares.push(slot),
                (Some(ends), false) => {
                    self.ends.extend(ends.then_some(slot));
                    if ends {
                        self.end_remainders((slot, &rival), record, is_later, records)?;
                    }
                    let rung = entry.logged_rung;
                    let falls_short = !ends || rung > 0 && outbids(rung) == Some(false);
                    self.pays_too_little |= entry.is_open() && falls_short;
                }
            }
        }
        Ok(())
    }

    /// Looks at those of these records of later calls that `record` double-spends.
    fn note_contested(
        &mut self,
        record: &Record,
        rivals: impl Iterator<Item = RecordSlot>,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        for slot in rivals.filter(|slot| !self.spares.contains(slot)) {
            let entry = &reconciler.records.catalog[slot];
            let is_of_a_call = entry.is_wanted() && !entry.was_armed && !entry.is_remainder;
            if is_of_a_call
                && let rival = reconciler.records.get(slot)?
                && record.submitted_txs().any(|tx| double_spends(&rival, tx))
            {
                match is_in_doubt(entry, reconciler, cx) {
                    true => self.precedes_adopted |= record.timestamp < entry.timestamp,
                    false => self.contests_later = true,
                }
            }
        }
        Ok(())
    }

    /// A record has remainders if it is conflicted, or a conflict of it was undone. What `bump` ends of it must not go on in those.
    fn end_remainders(
        &mut self,
        (slot, whole): (RecordSlot, &Record),
        bump: &Record,
        is_later: &dyn Fn(&Entry) -> bool,
        records: &Records,
    ) -> Result<(), StorageError> {
        for slot in records.remainders_of(slot, whole)? {
            let entry = &records.catalog[slot];
            if records.catalog.is_committed(entry)
                && !is_later(entry)
                && beats_a_member(bump, &*records.get(slot)?)
            {
                self.ends.push(slot);
            }
        }
        Ok(())
    }

    fn find_holders(
        &mut self,
        abandonment: &Record,
        is_later: &dyn Fn(&Entry) -> bool,
        Reconciler { records, .. }: &Reconciler,
    ) -> Result<(), StorageError> {
        let is_live = |entry: &Entry| {
            records.catalog.is_committed(entry)
                && entry.is_wanted()
                && abandonment.submitter.reaches(entry.submitter)
        };
        let mut ends = BTreeSet::new();
        for found in abandonment.names().flat_map(|txid| records.named(txid, is_live)) {
            let (slot, holder) = found?;
            if is_later(&records.catalog[slot]) {
                self.spares.push(slot);
            } else if abandonment.may_follow(&holder) {
                ends.extend(records.remainders_of(slot, &holder)?.into_iter().chain([slot]));
            }
        }
        self.ends.extend(ends.into_iter().filter(|slot| is_live(&records.catalog[*slot])));
        Ok(())
    }
}

/// Whether no client has been told of this logged record, so that another call may take effect before or after it.
/// Only its proposer knows that, and a former leader must rule as its successor does.
pub(super) fn is_in_doubt(entry: &Entry, reconciler: &Reconciler, cx: &Context<'_>) -> bool {
    cx.log.as_ref().is_some_and(|log| log.may_judge())
        && !reconciler.log_requests.may_be_acknowledged(entry)
}

/// Whether the one that a record was [`ended_by`](Survey::ended_by) is no bump or copy.
pub(super) fn is_abandoned_by(record: &Record, later: &Entry) -> bool {
    later.kind == RecordKind::Abandonment || record.whole == Some(later.id)
}
