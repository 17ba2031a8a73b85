//! Makes an ordinary record of an armed one whose time has come.
//!
//! Its wallet was told long ago that it is saved, so no pool, quota or leader has a say. It is offered at once,
//! and written in the background. In a group each member parks it, and the leader adopts one of those.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_wire::courier::Priority;

use super::Calls;
use super::apply::add;
use super::draft::{ancestors_kept_out, body_of, imported_progress, settled_state};
use super::effects::Save;
use super::import::take_over;
use super::order::{is_later_than, kin};
use super::quota::shed_unasked;
use super::relations::{Handle, spenders, value_now};
use super::survey::Survey;
use super::witnesses::keep_best;
use crate::StorageError;
use crate::ancestors::{find_tx, missing_from};
use crate::catalog::Entry;
use crate::chain_status::{Outlook, RungOutlook};
use crate::context::Context;
use crate::disk::format::{Body, RecordState, Serial};
use crate::event::Ending;
use crate::limits::shed_excess;
use crate::reached::Reached;
use crate::reconciler::Reconciler;
use crate::record::{Fired, Record, RecordKind, Terms};
use crate::records::Records;
use crate::stamps::Timestamp;
use crate::supersede::supersedes;

/// How an armed record stands to the ordinary ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Some of it is in none.
    Needed,
    /// Its successor is not in the log, and may never be.
    Parked,
    /// Its successor has yet to be written.
    Saving,
    /// Its successor is durable, or would have been buried.
    Settled,
    /// Later calls have ended all of it.
    Ended(Ending),
}

impl Calls {
    /// Does nothing if it has been done before, or if a later call has ended the record. If it fails, it must be done again.
    pub(crate) fn fire(
        &mut self,
        fired: Fired,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Result<(), StorageError> {
        let timestamp = reconciler.records.store.stamps.take(cx.clock);
        let saved = fired.bodies(timestamp, reconciler, cx).and_then(|bodies| {
            bodies.into_iter().try_for_each(|body| save_and_offer(body, reconciler, cx))
        });
        self.hand_in_soon();
        saved.inspect_err(|error| tracing::error!(%error, "an armed package cannot be offered"))
    }

    /// Whether a call that this member has proposed or parked is about to end an armed record that could outbid it.
    /// That call may have brought the record's parent, and what has outbid it cannot be taken back.
    pub(crate) fn is_ending(
        &self,
        fired: &Fired,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> bool {
        if cx.log.is_none() {
            return false;
        }
        let (armed, records) = (fired.record(fired.fuse.armed_at, 0), &reconciler.records);
        let value_sat = |coin: &OutPoint| value_now(coin, reconciler, cx);
        let ends = |call: &Record| {
            // A package that ends another pays more than that, but a ladder's first rung need not.
            (armed.kind() == RecordKind::Ladder || call.kind() == RecordKind::Ladder)
                && !fired.was_missed_by(call, u64::MAX, records)
                && call.may_end_armed(&armed, &fired.fuse.awaited)
                && supersedes(call, &armed, value_sat)
        };
        let coins = armed.submitted_txs().flat_map(Tx::outpoints);
        let rivals = coins.flat_map(|coin| spenders(coin, &records.catalog));
        let parked = rivals.filter(|(_, entry)| entry.is_in_doubt && entry.is_wanted());
        let mut parked = BTreeSet::from_iter(parked.map(|(slot, _)| slot)).into_iter();
        self.proposed_around(&armed).any(ends)
            || parked.any(|slot| records.get(slot).is_ok_and(|call| ends(&call)))
    }
}

impl Fired {
    pub fn standing(
        &self,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Standing, StorageError> {
        let (ending, parts) = self.what_is_left(self.bare_body(), reconciler, cx)?;
        let (records, mut standing) = (&reconciler.records, Standing::Settled);
        let is_committed = |entry: &Entry| records.catalog.is_committed(entry);
        let is_durable = |entry: &Entry| {
            is_committed(entry) && records.store.unwritten(entry.serial.body_key()).is_none()
        };
        for Body { record, .. } in &parts {
            match successors(record, records)? {
                found if found.iter().any(is_durable) || is_buried(record, reconciler, cx) => {}
                found if found.is_empty() => return Ok(Standing::Needed),
                found if found.iter().any(is_committed) && standing != Standing::Parked => {
                    standing = Standing::Saving
                }
                _ => standing = Standing::Parked,
            }
        }
        Ok(ending.filter(|_| parts.is_empty()).map_or(standing, Standing::Ended))
    }

    /// Whether later calls have left it this transaction.
    pub fn keeps(
        &self,
        txid: Txid,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<bool, StorageError> {
        let (_, parts) = self.what_is_left(self.bare_body(), reconciler, cx)?;
        Ok(parts.iter().any(|part| part.record.names().any(|name| name == txid)))
    }

    /// Its own, or else those of what later bumps have left of it.
    fn bodies(
        mut self,
        timestamp: Timestamp,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Vec<Body>, StorageError> {
        self.fuse.fired_at = timestamp;
        // Whoever arms it again after it has fired means the same count.
        if self.fuse.awaited.is_empty()
            && let Some((_, held)) = reconciler.records.repeat_of(&self.record(timestamp, 0))?
            && let Some(fuse) = &held.fuse
        {
            self.fuse.start = fuse.start.clone();
        }
        let chain = Reached::of(cx.chain);
        let deadline = self.record(timestamp, 0).armed_deadline_height(chain.tip().height, &chain);
        let deadline = deadline.unwrap_or(self.fuse.counted_from(&[], 0));
        let mut record = self.record(timestamp, deadline);
        if is_buried(&record, reconciler, cx) {
            return Ok(Vec::new());
        }
        let txs = Vec::from_iter(record.submitted_txs().cloned());
        let kept_out = ancestors_kept_out(&txs, reconciler, cx)?;
        let spare = |txid: &Txid| {
            find_tx(&self.twins, txid).filter(|_| cx.chain.confirmed_height(txid).is_none())
        };
        let source = |txid: &Txid| {
            cx.tx_above_tip(txid).or_else(|| find_tx(&kept_out, txid)).or_else(|| spare(txid))
        };
        record.ancestors = missing_from(&record, source).into();
        keep_best(&mut record, &self.twins, cx);
        shed_excess(&mut record);
        set_priorities(&mut record, cx);
        record.note_fees(cx.chain);
        let (mut body, _) = body_of(record, cx);
        shed_unasked(&mut body, 0, &reconciler.records);
        Ok(self.what_is_left(body, reconciler, cx)?.1)
    }

    /// How the calls after its arming have ended its `body`, if they have, and what goes on of that.
    pub(super) fn what_is_left(
        &self,
        body: Body,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<(Option<Ending>, Vec<Body>), StorageError> {
        let records = &reconciler.records;
        let (mut first_ending, mut open, mut left) = (None, vec![body], Vec::new());
        while let Some(body) = open.pop() {
            // However early it fires, it has outlasted all that did not end it as it slept.
            let own = LazyCell::new(|| Entry {
                timestamp: Timestamp(u64::MAX),
                ..Entry::new(Serial(0), &body.record, 0)
            });
            let is_held_up = |entry: &Entry| {
                let call =
                    || kin(entry, &body.record, records).filter(|it| !it.is_same(&body.record));
                entry.kind != RecordKind::Abandonment
                    && call().is_some_and(|call| self.was_missed_by(&call, entry.index(), records))
            };
            let is_later = |entry: &Entry| {
                entry.timestamp >= self.fuse.armed_at
                    && is_later_than(entry, (&body.record, &own), records)
                    && !is_held_up(entry)
            };
            let survey = Survey::of(&body.record, &is_later, reconciler, cx)?;
            match survey.ending(&body, reconciler, cx)? {
                Some((ending, parts)) => {
                    first_ending.get_or_insert(ending);
                    open.extend(parts);
                }
                None => left.push(body),
            }
        }
        Ok((first_ending, left))
    }

    /// Whether the call that has this index was sent before its arming. One that was held up on its way is stamped when
    /// it arrives. None is late for an imported row.
    fn was_missed_by(&self, call: &Record, index: u64, records: &Records) -> bool {
        records.catalog.is_of_member()
            && self.fuse.call_index > 0
            && index > self.index
            && call.after.is_some_and(|after| after < self.index)
    }

    pub(super) fn bare_body(&self) -> Body {
        Body::new(self.record(self.fuse.armed_at, 0), Default::default())
    }

    pub(super) fn record(&self, timestamp: Timestamp, deadline_height: u32) -> Record {
        let terms = Terms::of_children(&self.children, deadline_height);
        Record {
            goal: self.goal,
            memo: self.memo.clone(),
            submitter: self.submitter,
            fuse: Some(Box::new(self.fuse.clone())),
            ..Record::new(timestamp, terms, self.txs.clone().into())
        }
    }
}

/// The wanted copies that answer for a fired record: those of its own arming, or of a later call.
fn successors(record: &Record, records: &Records) -> Result<Vec<Entry>, StorageError> {
    let mut copies = records.copies_of(record)?;
    copies.retain(|(_, copy)| record.is_remainder || copy.called_at() >= record.called_at());
    Ok(copies.iter().map(|(slot, _)| records.catalog[*slot]).filter(Entry::is_wanted).collect())
}

fn is_buried(record: &Record, reconciler: &Reconciler, cx: &Context<'_>) -> bool {
    let state = settled_state(record, &RecordState::default(), cx);
    reconciler.records.catalog.would_be_buried(record.kind(), state, cx.agreed_height)
}

/// No pool has judged it, so each rung counts as one chunk with its unconfirmed ancestors.
fn set_priorities(record: &mut Record, cx: &Context<'_>) {
    let feerate = |tx: &Tx| record.feerate(tx, cx.chain);
    let priority =
        |rung: &RungOutlook| Priority::from(rung.unconfirmed.iter().map(feerate).sum::<FeeRate>());
    let priorities =
        Vec::from_iter(Outlook::of(record, cx.pool, cx.chain).rungs.iter().map(priority));
    record.set_priorities(&priorities);
}

fn save_and_offer(
    mut body: Body,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Result<(), StorageError> {
    if !successors(&body.record, &reconciler.records)?.is_empty() {
        return Ok(());
    }
    let (copy, held) = reconciler.records.repeat_of(&body.record)?.unzip();
    let mut record_state = RecordState::default();
    if let Some(slot) = copy.filter(|slot| reconciler.records.catalog[*slot].is_wanted()) {
        take_over(&mut body, slot, &reconciler.records, cx)?;
        record_state.progress = imported_progress(record_state, copy, reconciler);
        record_state.logged_rung = reconciler.records.catalog[slot].logged_rung;
    }
    // What the copy has ended stays so, even if the copy has ended too. It may be all that tells of that.
    if let Some((fuse, (slot, held))) = body.record.fuse.as_mut().zip(copy.zip(held)) {
        let catalog = &reconciler.records.catalog;
        if catalog[slot].is_wanted() || held.is_of_a_call() {
            fuse.is_judged = held.is_of_a_call();
            body.record.repeat(Some(&held));
        }
    }
    let records = &mut reconciler.records;
    body.record.after = cx.log.is_some().then(|| records.highest_index());
    let repeats = copy.map(|slot| Handle::of(slot, &records.catalog));
    let repeats = repeats.filter(|old| !old.serial.is_logged());
    body.replaces.extend(repeats.map(|old| old.serial));
    let serial = records.take_serial();
    let entry = records.put_later(serial, &body, record_state);
    records.made_without_calls += 1;
    let (slot, record) = add(entry, Save { body, record_state, repeats }, reconciler, cx);
    reconciler.reconcile(slot, record, true, cx);
    Ok(())
}
