//! The [remainders](crate::saved::remainder) that a call or an import leaves.
//!
//! Records reach a node in any order. So a remainder may have been superseded or abandoned already, and an
//! import may itself be the record that has lost to a bump.

use super::search::relations_of;
use crate::StorageError;
use crate::saved::calls::draft::Draft;
use crate::saved::calls::effects::{Save, left_by};
use crate::saved::calls::relations::Relations;
use crate::saved::context::Context;
use crate::saved::disk::format::Body;
use crate::saved::reconciler::Reconciler;
use crate::saved::record::RecordKind;
use crate::saved::remainder::Survivors;

pub(in crate::saved::calls) fn of(
    Draft { body, note, relations, .. }: &Draft,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Vec<Save>, StorageError> {
    let (records, mut left) = (&reconciler.records, Vec::new());
    if body.record.kind() != RecordKind::Abandonment {
        for slot in relations.ends.iter().filter_map(|old| old.wanted_slot(&records.catalog)) {
            left.extend(left_by(&body.record, slot, records, cx.chain)?);
        }
    }
    if !note.is_abandoned {
        left.extend(left_of(body, relations, reconciler, cx)?);
    }
    let mut saves: Vec<Save> = Vec::new();
    while let Some(mut body) = left.pop() {
        let (found, _) = relations_of(&body.record, None, reconciler, cx)?;
        if found.is_abandoned || found.is_superseded {
            left.extend(left_of(&body, &found, reconciler, cx)?);
            continue;
        }
        // The same members may be saved already, or have been saved and ended since.
        let held = found.repeats.and_then(|held| held.slot(&records.catalog));
        let is_known = match held {
            Some(held) if records.catalog[held].is_wanted() => true,
            Some(held) => records.get(held)?.order.has_seen(&body.record.order),
            None => false,
        };
        if !is_known && !saves.iter().any(|other| other.body.record.is_same(&body.record)) {
            body.replaces = found.repeats.iter().map(|held| held.serial).collect();
            saves.push(Save::new(body, found.repeats));
        }
    }
    Ok(saves)
}

/// What goes on of a record that has yet to be saved, if a saved one supersedes it.
fn left_of(
    body: &Body,
    relations: &Relations,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Vec<Body>, StorageError> {
    let later = relations.superseded_by.filter(|_| relations.is_superseded);
    let Some(slot) = later.and_then(|later| later.slot(&reconciler.records.catalog)) else {
        return Ok(Vec::new());
    };
    let later = reconciler.records.get(slot)?;
    Ok(body.split(Survivors::of_bump(&body.record, &later), cx.chain))
}
