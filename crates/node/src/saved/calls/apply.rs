//! The last step of a call: its record is on disk, and takes effect.

use std::sync::Arc;

use super::draft::{Draft, Then, first_rung, imported_progress};
use super::request::{ImportOutcome, LadderVerdict};
use crate::Reply;
use crate::saved::catalog::{Entry, RecordSlot};
use crate::saved::context::Context;
use crate::saved::disk::format::Note;
use crate::saved::disk::progress::Progress;
use crate::saved::event::Ending;
use crate::saved::reconciler::Reconciler;
use crate::saved::record::RecordKind;

/// Brings a ladder's note up to date, and returns whether that changed it. The pool and the tip may
/// have moved during its write, and a restart must not count from a rung or a height that it never had.
pub(super) fn revise_note(
    draft: &mut Draft,
    reconciler: &Reconciler,
    cx: &mut Context<'_>,
) -> bool {
    let Then::Climb(ladder, ancestors) = &draft.then else { return false };
    let mut note =
        Note { progress: progress_before(draft.repeated(reconciler), reconciler), ..draft.note };
    first_rung(&draft.body.record, &mut note, ladder, ancestors, cx);
    // The rest changes with the clock, and can follow in the background.
    let place = |Note { progress: it, .. }: Note| (it.shown, it.least, it.counted_height);
    let has_moved = place(note) != place(draft.note);
    if has_moved {
        draft.note = note;
    }
    has_moved
}

/// Where the ladder that a call repeats stands. A new one was not shown, so no block has passed it over.
fn progress_before(repeated: Option<RecordSlot>, reconciler: &Reconciler) -> Progress {
    repeated
        .and_then(|old| reconciler.ladders.get(old))
        .map(|climb| climb.progress)
        .unwrap_or_default()
}

/// Admits a record that is now on disk, and returns the reply. It fails, also with the reply, if
/// the pool now refuses what it accepted in the dry run.
pub(super) fn commit(
    entry: Entry,
    draft: Draft,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Result<Reply, Box<Reply>> {
    let wanted_before = draft.repeated(reconciler);
    let Draft { body, note: written, relations, then, .. } = draft;
    let (record, mut note) = (Arc::new(body.record), written);
    let is_submission = matches!(then, Then::Admit(_) | Then::Climb(..));
    let ending = Ending::by(record.kind());
    if matches!(then, Then::Import { .. }) {
        // The ladder that it repeats may have climbed during the write.
        note.progress = imported_progress(note, wanted_before, reconciler);
    }
    let reply = match then {
        Then::Admit(client_package) => {
            let verdict = cx.submit_package(&client_package).map(|it| it.accepted);
            if verdict.as_ref().ok().is_none_or(|it| client_package.fails_as_confirmed(it)) {
                return Err(Reply::Judged(verdict).into());
            }
            Reply::Judged(verdict)
        }
        Then::Climb(ladder, ancestors) => {
            note.progress = progress_before(wanted_before, reconciler);
            let (rung, client_package) = first_rung(&record, &mut note, &ladder, &ancestors, cx);
            let reply = |verdict| Reply::Ladder(Ok(LadderVerdict { rung, verdict }));
            reply(Ok(cx
                .submit_package(&client_package)
                .map_err(|refusal| reply(Err(refusal)))?
                .accepted))
        }
        Then::Abandon => Reply::Abandoned(Ok(())),
        Then::Import { .. } if note.is_superseded => Reply::Imported(ImportOutcome::Superseded),
        Then::Import { .. } => Reply::Imported(ImportOutcome::Saved),
    };
    if let Some(old) = wanted_before.filter(|_| note.is_idle()) {
        let ending = if note.is_abandoned { Ending::Abandoned } else { Ending::Superseded };
        reconciler.retire(old, ending, cx.chain);
    }
    let repeats = relations.repeats.and_then(|old| old.slot(&reconciler.records.catalog));
    let slot = reconciler.add(entry, &record, note, repeats);
    if !is_submission && !note.is_idle() && record.kind() == RecordKind::Ladder {
        reconciler.ladders.hold.note_import(entry.serial);
    }
    if note != written {
        reconciler.records.write_note(slot, note);
    }
    if note.progress.is_above(&written.progress) {
        reconciler.records.store.note_climb(entry.serial.note_key());
    }
    reconciler.tell_of_saving(slot, &record, cx);
    for old in relations.ends {
        old.slot(&reconciler.records.catalog)
            .inspect(|old| reconciler.retire_by(*old, (ending, &record.order), cx.chain));
    }
    // An import waits for its turn, so that the best of many go first.
    if is_submission {
        reconciler.look(slot, record, true, cx);
    } else {
        reconciler.records.share_ancestors(slot, &record);
    }
    Ok(reply)
}
