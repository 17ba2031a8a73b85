//! How a record stands to the logged ones, given how much of the log its call knew.

use std::collections::BTreeSet;

use ferro_chain::{OutPoint, Tx};
use ferro_pool::blockers::Subject;

use crate::saved::calls::draft::{Position, Stop};
use crate::saved::calls::relations::{
    Handle, Relations, live_rivals, remainders_of, spenders, value_now,
};
use crate::saved::catalog::{Entry, RecordSlot};
use crate::saved::context::Context;
use crate::saved::order::Order;
use crate::saved::reconciler::Reconciler;
use crate::saved::record::{Record, RecordKind, Terms};
use crate::saved::supersede::{margin_sat, supersedes};
use crate::{BatchId, Reply, Routing, Stamp, StorageError};

/// Where a call stands in the log.
pub(super) struct Horizon<'a> {
    /// Without this it has seen every entry.
    pub routing: Option<Routing>,
    /// It has also seen the entries of the earlier calls of its batch.
    pub batch: Option<BatchId>,
    pub batched: &'a BTreeSet<(BatchId, u64)>,
    /// The last entry that this member has applied.
    pub applied: u64,
    pub stamp: Stamp,
}

/// What the log has that bears on a record.
#[derive(Debug, Default)]
pub(super) struct Survey {
    /// The logged record with the same members.
    pub copy: Option<RecordSlot>,
    /// Whether that is of an entry which the call did not know.
    pub is_copy_later: bool,
    /// The records that it knew of, and ends.
    pub ends: Vec<RecordSlot>,
    /// Whether it would end one that it did not know of.
    pub meets_later: bool,
    /// Whether it falls short of the logged rung of an open one that it knew of.
    pub pays_too_little: bool,
    /// A record that it did not know of, and that ends it or has ended its copy.
    pub ended_by: Option<RecordSlot>,
}

impl Survey {
    /// That of a record which waits to be adopted. One from before the group, or from a backup, has no place in
    /// the log. Its stamp says which records came after it, and it ends only others of its kind.
    pub fn of_parked(
        record: &Record,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Self, StorageError> {
        let is_later = |entry: &Entry| match record.after {
            Some(after) => entry.serial.index() > Some(after),
            None => entry.stamp > record.stamp || entry.stamp == record.stamp && entry.is_idle(),
        };
        let mut survey = Self::of(record, &is_later, reconciler, cx)?;
        if record.after.is_none() {
            let is_alike = |slot: &RecordSlot| {
                reconciler.records.get(*slot).is_ok_and(|it| it.after.is_none())
            };
            survey.ends.retain(is_alike);
            survey.pays_too_little = false;
        }
        Ok(survey)
    }

    fn of(
        record: &Record,
        is_later: &dyn Fn(&Entry) -> bool,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Self, StorageError> {
        let (records, catalog) = (&reconciler.records, &reconciler.records.catalog);
        let copies = records.copies_of(record)?.into_iter().map(|(slot, _)| slot);
        let copy = copies.filter(|slot| catalog[*slot].serial.is_logged()).max();
        let is_copy_later = copy.is_some_and(|slot| is_later(&catalog[slot]));
        let mut survey = Self { copy, is_copy_later, ..Self::default() };
        if record.kind() == RecordKind::Abandonment {
            survey.find_holders(record, is_later, reconciler)?;
            return Ok(survey);
        }
        survey.ended_by = copy.filter(|slot| is_copy_later && catalog[*slot].is_idle());
        let is_unknown = |entry: &Entry| entry.serial.is_logged() && is_later(entry);
        let is_abandonment = |it: &Entry| it.kind == RecordKind::Abandonment && is_unknown(it);
        let mut abandonments = record.names().flat_map(|txid| records.named(txid, is_abandonment));
        survey.ended_by =
            survey.ended_by.or(abandonments.next().transpose()?.map(|(slot, _)| slot));

        let value_sat = |coin: &OutPoint| value_now(coin, reconciler, cx);
        let coins = record.submitted_txs().flat_map(Tx::outpoints);
        let mut rivals = coins.flat_map(|coin| spenders(coin, catalog)).peekable();
        // Nearly always nobody else spends its coins.
        if rivals.peek().is_none() {
            return Ok(survey);
        }
        for slot in BTreeSet::from_iter(rivals.filter(|it| is_unknown(it.1)).map(|it| it.0)) {
            if survey.ended_by.is_none() && supersedes(&*records.get(slot)?, record, value_sat) {
                survey.ended_by = Some(slot);
            }
        }
        for slot in live_rivals(record, catalog) {
            let entry = &catalog[slot];
            if !entry.serial.is_logged() || !entry.is_wanted() {
                continue;
            }
            let rival = records.get(slot)?;
            let outbids =
                |rung: u8| Some(margin_sat(record, (&rival, rung.into()), value_sat)? > 0);
            match (outbids(0), is_later(entry)) {
                (None, _) | (Some(false), true) => {}
                (Some(true), true) => survey.meets_later = true,
                (Some(ends), false) => {
                    survey.ends.extend(ends.then_some(slot));
                    survey.pays_too_little |=
                        entry.is_open() && outbids(entry.logged_rung) == Some(false);
                }
            }
        }
        Ok(survey)
    }

    fn find_holders(
        &mut self,
        abandonment: &Record,
        is_later: &dyn Fn(&Entry) -> bool,
        Reconciler { records, .. }: &Reconciler,
    ) -> Result<(), StorageError> {
        let is_logged = |entry: &Entry| entry.serial.is_logged() && entry.is_wanted();
        let mut ends = BTreeSet::new();
        for found in abandonment.names().flat_map(|txid| records.named(txid, is_logged)) {
            let (slot, holder) = found?;
            self.meets_later |= is_later(&records.catalog[slot]);
            ends.extend(remainders_of((slot, &holder), records)?.into_iter().chain([slot]));
        }
        self.ends.extend(ends.into_iter().filter(|slot| is_logged(&records.catalog[*slot])));
        Ok(())
    }
}

impl Horizon<'_> {
    fn is_later(&self, entry: &Entry) -> bool {
        let (Some(routing), Some(index)) = (self.routing, entry.serial.index()) else {
            return false;
        };
        index > routing.after && self.batch.is_none_or(|it| !self.batched.contains(&(it, index)))
    }
}

impl Position for Horizon<'_> {
    fn record(&self, terms: Terms, members: Box<[Tx]>) -> Record {
        let after = Some(self.routing.map_or(self.applied, |routing| routing.after));
        Record { after, ..Record::new(self.stamp, terms, members) }
    }

    fn relate(
        &self,
        record: &mut Record,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Relations, Stop> {
        let catalog = &reconciler.records.catalog;
        let survey = Survey::of(record, &|entry| self.is_later(entry), reconciler, cx)?;
        // A router that has lost a reply sends the call again, and so meets its own record.
        let is_live = survey.copy.is_some_and(|slot| catalog[slot].is_wanted());
        let is_parked = self.routing.is_some_and(|routing| routing.is_parked);
        // If that record was adopted beside one that it outbids, others may have seen both. So the call is
        // no longer one change, and can only be in doubt.
        let outbids_any = survey.meets_later || !survey.ends.is_empty();
        let is_split = is_live && survey.is_copy_later && outbids_any && !is_parked;
        let has_ended = is_split || !is_live && survey.ended_by.is_some();
        if has_ended || survey.meets_later && !is_parked {
            return Err(Reply::Void { committed: self.applied, has_ended }.into());
        }
        // A status is that of the highest stamp, and an earlier leader's clock may have been ahead.
        let coins = record.submitted_txs().flat_map(Tx::outpoints).map(Subject::Coin);
        let kin = record.names().map(Subject::Tx).chain(coins).flat_map(|it| catalog.find(it));
        let highest = kin.map(|(_, entry)| entry.stamp.0.saturating_add(1)).max();
        record.stamp = record.stamp.max(Stamp(highest.unwrap_or(0)));
        record.order = Order::bare(record.stamp);
        let repeats =
            reconciler.records.repeat_of(record)?.map(|(slot, _)| Handle::of(slot, catalog));
        let ends = survey.ends.iter().map(|slot| Handle::of(*slot, catalog)).collect();
        Ok(Relations { repeats, ends, ..Relations::default() })
    }

    fn may_overtake(&self) -> bool {
        self.routing.is_some()
    }
}
