//! What a call comes to once it is judged: records to save, and records to end.

use super::draft::{PendingRecord, Then, imported_progress};
use super::order::is_later_than;
use super::relations::Handle;
use super::revival::revived;
use super::survey::Survey;
use super::witnesses::keep_lighter;
use crate::StorageError;
use crate::catalog::Entry;
use crate::context::Context;
use crate::disk::format::{Body, RecordState, Serial};
use crate::reconciler::Reconciler;
use crate::record::{Record, RecordKind, Terms};
use crate::remainder::Survivors;

/// One record to save.
#[derive(Clone, Debug)]
pub(super) struct Save {
    pub body: Body,
    pub record_state: RecordState,
    /// The record whose place it takes.
    pub repeats: Option<Handle>,
}

/// The [remainders](crate::remainder) that a draft leaves, and what it [revives](super::revival). Nearly always there are none. A record
/// stays whole, and is not ended, if they would otherwise be more than `most`. What the draft itself takes
/// over keeps its lighter witness.
pub(super) fn remainders(
    PendingRecord { body, record_state, relations, then, .. }: &mut PendingRecord,
    most: usize,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Vec<Save>, StorageError> {
    let (records, mut saves) = (&reconciler.records, Vec::new());
    if let Then::Import { parts, .. } = then {
        if let Some(copy) = relations.repeats.and_then(|copy| copy.slot(&records.catalog)) {
            for slot in revived(&body.record, copy, reconciler, cx)?.into_iter().take(most) {
                let Body { record, confirmed_ancestors, .. } = records.read(slot)?;
                let record_state = reconciler.record_state(slot, cx.chain);
                saves.push(Save {
                    body: Body::new(record, confirmed_ancestors),
                    record_state: RecordState { is_superseded: false, ..record_state },
                    repeats: Some(Handle::of(slot, &records.catalog)),
                });
            }
        }
        save_parts(parts.clone(), (&body.record, *record_state), &mut saves, reconciler, cx)?;
    }
    if body.record.kind() == RecordKind::Abandonment {
        return Ok(saves);
    }
    for old in std::mem::take(&mut relations.ends) {
        let Some(slot) = old.wanted_slot(&records.catalog) else { continue };
        let ended = records.get(slot)?;
        keep_lighter(&mut body.record, &ended, cx);
        let survivors = Survivors::of_bump(&ended, &body.record);
        let count = saves.len();
        if !survivors.is_empty() {
            let parts = records.read(slot)?.split(survivors, cx.chain);
            save_parts(
                parts,
                (&ended, reconciler.record_state(slot, cx.chain)),
                &mut saves,
                reconciler,
                cx,
            )?;
        }
        if saves.len() <= most { relations.ends.push(old) } else { saves.truncate(count) }
    }
    Ok(saves)
}

/// Imports come in any order, so a later record may have ended a part already.
fn save_parts(
    mut parts: Vec<Body>,
    (whole, whole_state): (&Record, RecordState),
    saves: &mut Vec<Save>,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<(), StorageError> {
    let catalog = &reconciler.records.catalog;
    while let Some(mut part) = parts.pop() {
        let own = Entry::new(Serial(0), &part.record, 0);
        let is_later = |it: &Entry| is_later_than(it, (&part.record, &own), &reconciler.records);
        let survey = Survey::of(&part.record, &is_later, reconciler, cx)?;
        let copy = survey.copy.filter(|copy| catalog[*copy].is_wanted());
        // What a conflict has left of another record would end with that one, so this part takes its place.
        let is_tied = |copy: &Record| {
            copy.whole.is_some() && part.record.whole.is_none() && copy.timestamp != whole.timestamp
        };
        let held = copy.map(|copy| reconciler.records.get(copy)).transpose()?;
        if held.as_deref().is_some_and(|held| !is_tied(held))
            || saves.iter().any(|other| other.body.record.is_same(&part.record))
        {
            continue;
        }
        match survey.ending(&part, reconciler, cx)? {
            Some((_, smaller)) => parts.extend(smaller),
            None => {
                let mut record_state = whole_state.of_part(whole, &part.record);
                record_state.progress = imported_progress(record_state, copy, reconciler);
                if held.is_some_and(|held| held.kind() == RecordKind::Package) {
                    part.record.terms = Terms::Package;
                }
                let repeats = survey.relations(catalog).repeats;
                saves.push(Save { record_state, body: part, repeats });
            }
        }
    }
    Ok(())
}
