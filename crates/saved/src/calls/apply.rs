//! The last step of a call: its package enters the pool, and its effects change the records.

use std::sync::Arc;

use ferro_chain::Tx;
use smallvec::SmallVec;

use super::draft::{Admission, PendingRecord, Then, first_rung, imported_progress};
use super::effects::Save;
use super::relations::Handle;
use super::request::{ImportOutcome, LadderVerdict};
use super::unpooled;
use crate::Reply;
use crate::catalog::{Entry, RecordSlot};
use crate::context::Context;
use crate::disk::format::RecordState;
use crate::disk::progress::Progress;
use crate::event::Ending;
use crate::reconciler::Reconciler;
use crate::record::Record;

/// The records that one call has added.
pub(super) type Added = SmallVec<[(RecordSlot, Arc<Record>); 1]>;

/// Brings a ladder's record state up to date, and returns whether that changed it. The pool and the tip may
/// have moved during its write, and a restart must not count from a rung or a height that it never had.
pub(super) fn revise_record_state(
    draft: &mut PendingRecord,
    reconciler: &Reconciler,
    cx: &mut Context<'_>,
) -> bool {
    let Then::Climb(ladder, ancestors, least) = &draft.then else { return false };
    let mut record_state = RecordState {
        progress: progress_before(draft.repeated(reconciler), reconciler),
        ..draft.record_state
    };
    first_rung(&draft.body.record, &mut record_state, (ladder, *least), ancestors, reconciler, cx);
    // The rest comes with the builders' answers, and can follow in the background.
    let place =
        |RecordState { progress: it, .. }: RecordState| (it.shown, it.least, it.counted_height);
    let has_moved = place(record_state) != place(draft.record_state);
    if has_moved {
        draft.record_state = record_state;
    }
    has_moved
}

/// Where the ladder that a call repeats stands. A new one was not shown, so no block has passed it over.
pub(super) fn progress_before(repeated: Option<RecordSlot>, reconciler: &Reconciler) -> Progress {
    repeated
        .and_then(|old| reconciler.ladders.get(old))
        .map(|climb| climb.progress)
        .unwrap_or_default()
}

/// Gives the pool a draft's package, brings its record state up to date, and returns the reply. It fails, also
/// with the reply, if the pool now refuses what it accepted in the dry run.
pub(super) fn admit(
    draft: &mut PendingRecord,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Result<Reply, Box<Reply>> {
    let repeated = draft.repeated(reconciler);
    let PendingRecord { body, record_state, then, .. } = draft;
    match then {
        Then::Admit(Admission { package: client_package, .. }) => {
            let verdict = unpooled::submit(client_package, reconciler, cx).map(|bid| bid.accepted);
            if verdict
                .as_ref()
                .ok()
                .is_none_or(|accepted| client_package.fails_as_confirmed(accepted))
            {
                return Err(Reply::Judged(verdict).into());
            }
            Ok(Reply::Judged(verdict))
        }
        Then::Climb(ladder, ancestors, least) => {
            record_state.progress = progress_before(repeated, reconciler);
            let (rung, client_package) =
                first_rung(&body.record, record_state, (ladder, *least), ancestors, reconciler, cx);
            let reply = |verdict| Reply::Ladder(Ok(LadderVerdict { rung, verdict }));
            let verdict = cx.submit_package(&client_package).map_err(|refusal| reply(Err(refusal)));
            let accepted = verdict?.accepted;
            // The builders still have those, and another ladder may reach them first.
            let replaced = accepted.replaced.iter().map(Tx::txid);
            let rivals = replaced.filter(|txid| body.record.find(txid).is_none());
            reconciler.ladders.doubts.payments.hand_over(|| body.record.id(), rivals, cx.clock.now);
            Ok(reply(Ok(accepted)))
        }
        Then::Abandon => Ok(Reply::Abandoned(Ok(()))),
        Then::Import { is_known, .. } => {
            // The ladder that it repeats may have climbed during the write.
            record_state.progress = imported_progress(*record_state, repeated, reconciler);
            let outcome = if record_state.is_superseded {
                ImportOutcome::Superseded
            } else if *is_known {
                ImportOutcome::Known
            } else {
                ImportOutcome::Saved
            };
            Ok(Reply::Imported(outcome))
        }
    }
}

/// Adds a call's record, which is the first of `saves`, ends those that it ends, and adds what is left of
/// them. It judges nothing, and offers nothing. Returns what it has added.
pub(super) fn apply(
    saves: impl IntoIterator<Item = (Entry, Save)>,
    ends: &[Handle],
    reconciler: &mut Reconciler,
    cx: &Context<'_>,
) -> Added {
    let mut saves = saves.into_iter();
    let (entry, own) = saves.next().expect("a call saves a record");
    let (slot, record) = add(entry, own, reconciler, cx);
    for old in ends {
        if let Some(old) = old.slot(&reconciler.records.catalog) {
            reconciler.retire(old, Ending::by(record.kind()), cx.chain);
        }
    }
    let remainders = saves.map(|(entry, remainder)| add(entry, remainder, reconciler, cx));
    let added: Added = [(slot, record)].into_iter().chain(remainders).collect();
    reconciler.records.made_without_calls += added.len() as u64 - 1;
    added
}

/// Offers what a submission has added, since its client may ask after it at once.
pub(super) fn offer_added(added: Added, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
    for (slot, record) in added {
        let is_new = !record.is_remainder;
        reconciler.reconcile(slot, record, is_new, cx);
    }
}

/// Adds one record, which is on disk or on its way there, and tells clients.
pub(super) fn add(
    entry: Entry,
    Save { body, record_state, repeats }: Save,
    reconciler: &mut Reconciler,
    cx: &Context<'_>,
) -> (RecordSlot, Arc<Record>) {
    let catalog = &reconciler.records.catalog;
    let repeats = repeats.and_then(|old| old.slot(catalog));
    if let Some(old) = repeats.filter(|old| record_state.is_idle() && catalog[*old].is_wanted()) {
        let ending = if record_state.is_abandoned { Ending::Abandoned } else { Ending::Superseded };
        reconciler.retire(old, ending, cx.chain);
    }
    let record = Arc::new(body.record);
    let slot = reconciler.add(entry, &record, record_state, repeats);
    reconciler.tell_of_saving(slot, &record, cx);
    (slot, record)
}
