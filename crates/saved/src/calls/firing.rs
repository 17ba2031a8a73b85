//! Makes an ordinary record of an armed one whose time has come.
//!
//! Its wallet was told long ago that it is saved, so no pool, quota or leader has a say. It is offered at once,
//! and written in the background. In a group each member parks it, and the leader adopts one of those.

use ferro_chain::{Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_wire::courier::Priority;

use super::Calls;
use super::apply::add;
use super::draft::{body_of, settled_state};
use super::effects::Save;
use super::horizon::rise_above_kin;
use super::relations::Handle;
use super::survey::Survey;
use crate::StorageError;
use crate::ancestors::{missing_from, pooled_tx};
use crate::catalog::Entry;
use crate::chain_status::{Outlook, RungOutlook};
use crate::context::Context;
use crate::disk::format::{Body, RecordState};
use crate::limits::shed_excess;
use crate::reconciler::Reconciler;
use crate::record::{Fuse, Record, RecordKind, Terms, Timestamp};

/// An armed package or ladder whose parents exist, and whose locks have ended.
pub(crate) struct Fired {
    /// The package, or the ladder's parents.
    pub txs: Vec<Tx>,
    pub children: Vec<Tx>,
    /// For a ladder, the parents that were missing, and how many blocks after them it must confirm.
    pub deadline: Option<(Vec<Txid>, u32)>,
    /// The highest index when it was armed.
    pub after: u64,
}

impl Calls {
    /// Does nothing if it has been done before, or if a later call has ended the record.
    pub(crate) fn fire(&mut self, fired: Fired, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        let timestamp = self.sequencer.timestamp(cx.clock);
        let saved = fired.bodies(timestamp, reconciler, cx).and_then(|bodies| {
            bodies.into_iter().try_for_each(|body| save_and_offer(body, reconciler, cx))
        });
        if let Err(error) = saved {
            tracing::error!(%error, "an armed package cannot be offered");
        }
    }

    /// Whether the armed record is no longer needed: its successor is committed, or would have ended.
    pub(crate) fn is_settled(
        &self,
        fired: &Fired,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> bool {
        let (record, records) = (fired.record(Timestamp::default(), cx), &reconciler.records);
        let is_written = |slot| {
            let entry = &records.catalog[slot];
            entry.is_wanted() && records.store.unwritten(entry.serial.body_key()).is_none()
        };
        let is_over =
            |found: Survey| found.ended_by.is_some() || found.copy.is_some_and(is_written);
        Survey::of(&record, &|entry| entry.index() > fired.after, reconciler, cx).is_ok_and(is_over)
            || is_buried(&record, reconciler, cx)
    }
}

impl Fired {
    /// Its own, or else those of what a later bump has left of it.
    fn bodies(
        &self,
        timestamp: Timestamp,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Result<Vec<Body>, StorageError> {
        let mut record = self.record(timestamp, cx);
        if is_buried(&record, reconciler, cx) {
            return Ok(Vec::new());
        }
        record.ancestors = missing_from(&record, |txid| pooled_tx(cx.pool, txid)).into();
        shed_excess(&mut record);
        set_priorities(&mut record, cx);
        rise_above_kin(&mut record, &reconciler.records.catalog);
        // An abandonment ends the armed record first. So any that is here already came before the arming.
        let is_later = |entry: &Entry| {
            let is_abandoned_copy = entry.is_abandoned && entry.id == record.id();
            entry.index() > self.after
                && entry.kind != RecordKind::Abandonment
                && !is_abandoned_copy
        };
        let survey = Survey::of(&record, &is_later, reconciler, cx)?;
        record.after = cx.log.is_some().then(|| reconciler.records.highest_index());
        let (body, _) = body_of(record, cx);
        Ok(survey.ending(&body, reconciler, cx)?.map_or(vec![body], |(_, parts)| parts))
    }

    fn record(&self, timestamp: Timestamp, cx: &Context<'_>) -> Record {
        let (parents, blocks) = self.deadline.clone().unwrap_or_default();
        let fuse = Fuse { parents: parents.into(), blocks };
        let deadline_height =
            fuse.deadline_height(cx.chain).unwrap_or(cx.tip_height().saturating_add(blocks));
        let terms = Terms::of_children(&self.children, deadline_height);
        Record {
            fuse: Some(Box::new(fuse)),
            ..Record::new(timestamp, terms, self.txs.clone().into())
        }
    }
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
    let records = &mut reconciler.records;
    let copy = records.repeat_of(&body.record)?.map(|(slot, _)| slot);
    if copy.is_some_and(|slot| records.catalog[slot].is_wanted()) {
        return Ok(());
    }
    let repeats = copy.map(|slot| Handle::of(slot, &records.catalog));
    let repeats = repeats.filter(|old| !old.serial.is_logged());
    body.replaces.extend(repeats.map(|old| old.serial));
    let (serial, record_state) = (records.take_serial(), RecordState::default());
    let entry = records.put_later(serial, &body, record_state);
    records.made_without_calls += 1;
    let (slot, record) = add(entry, Save { body, record_state, repeats }, reconciler, cx);
    reconciler.reconcile(slot, record, true, cx);
    Ok(())
}
