//! The last step of a call: its record is on disk, and takes effect.

use std::sync::Arc;

use super::draft::{Draft, Then, first_rung};
use super::request::{ImportOutcome, LadderVerdict};
use crate::Reply;
use crate::saved::catalog::Entry;
use crate::saved::context::Context;
use crate::saved::event::{Ending, EventKind};
use crate::saved::keeper::Keeper;

/// Returns the reply. Fails, with the reply, if the pool has changed its mind.
pub(super) fn commit(
    entry: Entry,
    draft: Draft,
    keeper: &mut Keeper,
    cx: &mut Context<'_>,
) -> Result<Reply, Box<Reply>> {
    let wanted_before = draft.repeated(keeper);
    let Draft { body, note: written, relations, then } = draft;
    let (record, mut note) = (Arc::new(body.record), written);
    let is_submission = matches!(then, Then::Admit(_) | Then::Climb(..));
    let ending = if matches!(then, Then::Abandon) { Ending::Abandoned } else { Ending::Superseded };
    let reply = match then {
        Then::Admit(tender) => {
            let verdict = cx.submit_tender(&tender).map(|it| it.accepted);
            Reply::Judged(Ok(verdict.map_err(|refusal| Reply::Judged(Err(refusal)))?))
        }
        Then::Climb(ladder, ancestors) => {
            // The pool and the tip may have moved during the write. A new ladder was not shown yet,
            // so no block has passed it over.
            let climb = wanted_before.and_then(|old| keeper.ladders.get(old));
            note.progress = climb.map(|climb| climb.progress).unwrap_or_default();
            let (rung, tender) = first_rung(&record, &mut note, &ladder, &ancestors, cx);
            let reply = |verdict| Reply::Ladder(Ok(LadderVerdict { rung, verdict }));
            reply(Ok(cx.submit_tender(&tender).map_err(|refusal| reply(Err(refusal)))?.accepted))
        }
        Then::Abandon => Reply::Abandoned(Ok(())),
        Then::Import if relations.is_superseded => Reply::Imported(ImportOutcome::Superseded),
        Then::Import => Reply::Imported(ImportOutcome::Saved),
    };
    if let Some(old) = wanted_before.filter(|_| note.is_abandoned) {
        keeper.abandon(old, Ending::Abandoned, cx.chain);
    }
    let repeats = relations.repeats.and_then(|old| old.slot(&keeper.records.catalog));
    let slot = keeper.add(entry, &record, note, repeats);
    if note != written {
        keeper.records.write_note(slot, note);
    }
    keeper.emit(slot, &record, EventKind::Saved);
    for old in relations.supersedes {
        if let Some(old) = old.slot(&keeper.records.catalog) {
            keeper.end(old, keeper.records.get(old).ok().as_deref(), Ending::Superseded);
        }
    }
    for old in relations.abandons {
        old.slot(&keeper.records.catalog).inspect(|old| keeper.abandon(*old, ending, cx.chain));
    }
    // An import waits for its turn, so that the best of many go first.
    if is_submission {
        keeper.look(slot, record, true, cx);
    }
    Ok(reply)
}
