//! A lone node's way from a draft to its effects: one write to its own disk, in the place of a log.
//!
//! Neither the pool nor any record is touched until the disk has synced. So a failed write changes
//! nothing, and no peer hears of a package that a crash could lose. If the pool or the records have moved
//! on by then, the write is taken back.

use std::collections::VecDeque;

use ferro_chain::Tx;
use ferro_pool::SignatureCheck;
use ferro_wire::Moment;
use smallvec::SmallVec;

use super::apply::{admit, apply, offer_added, revise_record_state};
use super::draft::{PendingRecord, Then};
use super::effects::{Save, remainders};
use super::grounds::Grounds;
use super::horizon::Sequencer;
use super::line::Ticket;
use super::pairing::Paired;
use super::quota::Quota;
use super::request::{ImportOutcome, Request};
use super::stop::Stop;
use super::{Calls, Checking, Halt, Step, Waiting, failure_of, import};
use crate::catalog::Entry;
use crate::context::Context;
use crate::disk::format::RecordState;
use crate::reconciler::Reconciler;
use crate::records::Records;
use crate::{CallId, Import, Reply, StorageError, WriteId};

/// The most times that a ladder's record state is rewritten before the reply, in case the price keeps
/// moving. After that the reply goes first, and the record state follows.
const MAX_REVISIONS: u8 = 8;

/// The calls that wait for this node's disks.
#[derive(Default)]
pub(super) struct Direct {
    /// What to do when each unfinished write is done, oldest first.
    pending: VecDeque<(WriteId, Pending)>,
    /// Replies that wait until the chain's store has this many steps. Their records are in effect.
    held: VecDeque<(u64, CallId, Reply)>,
}

enum Pending {
    Save(Ticket, Box<Saving>),
    /// Deletes the records of a package that the pool refused after its write. The refusal promises that
    /// nothing is saved, so it waits. If they cannot be deleted, the call is in doubt.
    Undo(Box<Reply>, Box<Saving>),
    /// Deletes records that were drafted too early, so that their call can start again.
    Retract(Ticket, Box<Saving>),
    Ancestor(CallId),
}

/// That of a call's own record, and then those of its remainders.
type Entries = SmallVec<[Entry; 1]>;

/// A call whose records are being written.
pub(super) struct Saving {
    call: Waiting,
    draft: PendingRecord,
    remainders: Vec<Save>,
    entries: Entries,
    /// How often its record state has been written again. From the first time on, its record is on disk.
    revisions: u8,
    /// Whether it was drafted while others that bear on it may have been under way.
    is_early: bool,
    /// See [`Records::made_without_calls`]. The line knows nothing of those.
    made_before: u64,
}

impl Saving {
    /// Whether the other records are still as its draft found them.
    fn still_holds(
        &mut self,
        sequencer: &Sequencer,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> bool {
        let seen = std::mem::replace(&mut self.made_before, reconciler.records.made_without_calls);
        if !std::mem::take(&mut self.is_early) && seen == self.made_before {
            return true;
        }
        let PendingRecord { body, record_state, relations, .. } = &self.draft;
        let horizon = sequencer.horizon(&self.call.position, reconciler);
        let is_related_alike = match &self.call.request {
            Request::Import(import) => draft_import(Import::clone(import), reconciler, cx)
                .is_ok_and(|now| {
                    (&now.relations, now.record_state.is_idle())
                        == (relations, record_state.is_idle())
                }),
            _ => {
                matches!(reconciler.records.with_all_members(&body.record), Ok(None))
                    && horizon
                        .relations(&body.record, reconciler, cx)
                        .is_ok_and(|now| now == *relations)
            }
        };
        let names = |saves: &[Save]| {
            Vec::from_iter(saves.iter().map(|save| (save.body.record.id(), save.repeats)))
        };
        is_related_alike
            && remainders(&mut self.draft, usize::MAX, reconciler, cx)
                .is_ok_and(|now| names(&now) == names(&self.remainders))
    }
}

impl Calls {
    /// Saves an ancestor for the records that will follow. It bears on no other call, so it skips the line.
    pub(super) fn write_ancestor(
        &mut self,
        id: CallId,
        tx: &Tx,
        records: &mut Records,
        now: Moment,
    ) {
        let Records { shared, store, .. } = records;
        let key = shared.import(tx, store, now);
        let reply = match key.map(|key| (key, store.unwritten(key).cloned())) {
            Some((key, Some(bytes))) => {
                let write = store.write(vec![(key, Some(bytes.to_vec()))]);
                return self.direct.pending.push_back((write, Pending::Ancestor(id)));
            }
            Some((_, None)) => Reply::Imported(ImportOutcome::Known),
            None => Reply::StorageFailed(StorageError::Failed("no room for more ancestors".into())),
        };
        self.replies.push_back((id, reply));
    }

    pub(crate) fn handle_written(
        &mut self,
        id: WriteId,
        result: Result<(), StorageError>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let (oldest, pending) = self.direct.pending.pop_front().expect("a write was asked for");
        assert_eq!(id, oldest, "writes finish in order");
        match (pending, result) {
            (Pending::Save(ticket, saving), Ok(())) => {
                self.advance([(ticket, Step::Finish(saving))], reconciler, cx)
            }
            (Pending::Save(ticket, saving), Err(error)) => {
                self.fail(saving, error, reconciler, cx);
                self.leave(ticket, reconciler, cx);
            }
            (Pending::Ancestor(id), result) => {
                let saved = |()| Reply::Imported(ImportOutcome::Saved);
                self.replies.push_back((id, result.map_or_else(Reply::StorageFailed, saved)));
            }
            (Pending::Undo(reply, saving), Ok(())) => {
                self.replies.push_back((saving.call.id, *reply))
            }
            (Pending::Undo(_, saving), Err(error)) => self.doubt(&saving, &error, reconciler, cx),
            (Pending::Retract(ticket, saving), Ok(())) => {
                self.advance([(ticket, Step::Judge(saving.call))], reconciler, cx)
            }
            (Pending::Retract(ticket, saving), Err(error)) => {
                self.doubt(&saving, &error, reconciler, cx);
                self.leave(ticket, reconciler, cx);
            }
        }
    }

    pub(crate) fn release_replies(&mut self, saved_steps: u64) {
        while let Some((_, id, reply)) = self.direct.held.pop_front_if(|held| held.0 <= saved_steps)
        {
            self.replies.push_back((id, reply));
        }
    }

    /// Takes a call as far as its write. Returns whether it is over without one.
    pub(super) fn start(
        &mut self,
        ticket: Ticket,
        call: Waiting,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> bool {
        let paired = match self.pair_and_verify(&call, reconciler, cx) {
            Ok(paired) => paired,
            Err(check) => {
                self.checks.push(check, Checking::Call(ticket, Step::Judge(call)));
                return false;
            }
        };
        let draft = match (self.line.halt_of(ticket), paired) {
            (Some(halt), _) => Err(halt.reply().into()),
            (None, Paired { request: Request::Import(import), .. }) => {
                draft_import(*import, reconciler, cx)
            }
            (None, paired) => {
                let horizon = self.sequencer.horizon(&call.position, reconciler);
                PendingRecord::of(paired, &horizon, reconciler, cx)
            }
        };
        let reply = match draft.and_then(|draft| self.write(draft, &call, reconciler, cx)) {
            Ok((write, draft, remainders, entries)) => {
                let is_early = !self.line.is_first(ticket) || !remainders.is_empty();
                for entry in &entries {
                    self.sequencer.note_index(&call.position, entry.index());
                }
                let (revisions, made_before) = (0, reconciler.records.made_without_calls);
                let saving =
                    Saving { call, draft, remainders, entries, revisions, is_early, made_before };
                self.direct.pending.push_back((write, Pending::Save(ticket, Box::new(saving))));
                return false;
            }
            // An earlier call of its batch may yet take the obstacle away.
            Err(_) if !self.line.is_first(ticket) => {
                self.line.hold(ticket, Step::Judge(call));
                return false;
            }
            Err(stop) => stop.conclude(&call.request, reconciler, cx),
        };
        // Its router will send this call again, and those behind it must not have gone first.
        if let Reply::Void { committed, .. } = reply {
            self.line.halt_batch(ticket, Halt::Void { committed });
        }
        self.reply(call.id, reply, cx);
        true
    }

    /// Lets a call whose record is on disk take effect. Returns whether it is over.
    pub(super) fn finish(
        &mut self,
        ticket: Ticket,
        mut saving: Box<Saving>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> bool {
        if !self.line.is_first(ticket) {
            self.line.hold(ticket, Step::Finish(saving));
            return false;
        }
        if let Some(halt) = self.line.halt_of(ticket) {
            self.writing.remove(&saving.entries);
            self.undo(halt.reply(), saving, reconciler, cx);
            return true;
        }
        // Pairing gives a call members that it has not claimed, so the line may have let a rival by.
        let holds = match saving.still_holds(&self.sequencer, reconciler, cx) {
            true => self.has_same_grounds(&saving, reconciler, cx),
            false => Ok(false),
        };
        if let Ok(false) = holds {
            self.retract(ticket, saving, reconciler);
            return false;
        }
        // The answers of its first check may have been lost meanwhile, or it may have come to need more.
        let check = || cx.pool.signature_check(&saving.draft.unverified(), cx.chain);
        if let Some(check) = holds.err().or_else(check) {
            self.checks.push(check, Checking::Call(ticket, Step::Finish(saving)));
            return false;
        }
        if saving.revisions < MAX_REVISIONS
            && revise_record_state(&mut saving.draft, reconciler, cx)
        {
            (saving.entries[0].has_record_state, saving.revisions) = (true, saving.revisions + 1);
            let record_state =
                (saving.entries[0].serial.state_key(), Some(saving.draft.record_state.encode()));
            let write =
                reconciler.records.store.write_call(vec![record_state], is_ending(&saving.draft));
            self.direct.pending.push_back((write, Pending::Save(ticket, saving)));
            return false;
        }
        let written = saving.draft.record_state;
        let verdict = admit(&mut saving.draft, reconciler, cx);
        // An ancestor has left the pool during the write. It may still count, as one that is saved here.
        let refusal = verdict.as_ref().err().and_then(|reply| reply.refusal());
        let mut missing = refusal.into_iter().flat_map(|refusal| &refusal.missing);
        if missing.any(|coin| saving.draft.body.record.find(&coin.txid).is_some()) {
            self.retract(ticket, saving, reconciler);
            return false;
        }
        self.writing.remove(&saving.entries);
        match verdict {
            Ok(reply) => self.take_effect((*saving, written), reply, reconciler, cx),
            Err(refusal) => self.undo(*refusal, saving, reconciler, cx),
        }
        true
    }

    /// Judges a call again if its [`Grounds`] may have moved. That may need signatures verified first.
    fn has_same_grounds(
        &mut self,
        Saving { call, draft, .. }: &Saving,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Result<bool, SignatureCheck> {
        if !Grounds::may_have_moved(draft, reconciler, cx) {
            return Ok(true);
        }
        let paired = self.pair_and_verify(call, reconciler, cx)?;
        let horizon = self.sequencer.horizon(&call.position, reconciler);
        let now = PendingRecord::of(paired, &horizon, reconciler, cx);
        Ok(now.is_ok_and(|now| Grounds::of(draft).hold_in(&Grounds::of(&now))))
    }

    fn retract(&mut self, ticket: Ticket, saving: Box<Saving>, reconciler: &mut Reconciler) {
        self.writing.remove(&saving.entries);
        let write = delete(&saving.entries, reconciler);
        self.direct.pending.push_back((write, Pending::Retract(ticket, saving)));
    }

    /// `written` is the record state that the disk has.
    fn take_effect(
        &mut self,
        (saving, written): (Saving, RecordState),
        mut reply: Reply,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let Saving { call: Waiting { id, .. }, draft, remainders, entries, .. } = saving;
        let PendingRecord { body, record_state, relations, then, needs_blocks, .. } = draft;
        let own = Save { body, record_state, repeats: relations.repeats };
        let saves = entries.iter().copied().zip([own].into_iter().chain(remainders));
        let added = apply(saves, &relations.ends, reconciler, cx);
        let slot = added[0].0;
        reconciler.records.just_saved.push(added[0].1.clone());
        if record_state != written {
            reconciler.records.write_record_state(slot, record_state);
        }
        if record_state.progress.is_above(&written.progress) {
            reconciler.records.store.note_climb(entries[0].serial.state_key());
        }
        // An import waits for its turn, so that the best of many go first.
        match then {
            Then::Admit(_) | Then::Climb(..) => offer_added(added, reconciler, cx),
            Then::Abandon | Then::Import { .. } => {
                reconciler.records.share_ancestors(slot, &added[0].1)
            }
        }
        // A kill would lose those blocks, and nobody sends a block again once it has been undone.
        if needs_blocks && !cx.steps_being_saved.is_empty() {
            self.note_reply(id, &mut reply, cx);
            self.direct.held.push_back((cx.steps_being_saved.end, id, reply));
        } else {
            self.reply(id, reply, cx);
        }
    }

    /// Ends a call whose write has failed.
    fn fail(
        &mut self,
        saving: Box<Saving>,
        error: StorageError,
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) {
        self.writing.remove(&saving.entries);
        let (id, failure) = (saving.call.id, failure_of(&saving.call.request));
        match error {
            _ if saving.revisions > 0 => self.undo(failure(error), saving, reconciler, cx),
            StorageError::InDoubt(_) => self.doubt(&saving, &error, reconciler, cx),
            StorageError::Failed(_) | StorageError::Full(_) => self.reply(id, failure(error), cx),
        }
    }

    /// Writes a call's record and its remainders together, so that a kill leaves all or none.
    fn write(
        &mut self,
        mut draft: PendingRecord,
        call: &Waiting,
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) -> Result<(WriteId, PendingRecord, Vec<Save>, Entries), Stop> {
        Quota::shed_unasked(&mut draft, &self.writing, &reconciler.records);
        let mut remainders = remainders(&mut draft, usize::MAX, reconciler, cx)?;
        let (records, relations) = (&mut reconciler.records, &draft.relations);
        draft.body.replaces = relations.repeats.iter().map(|old| old.serial).collect();
        draft.body.ends = relations.ends.iter().map(|old| old.serial).collect();
        let (entry, mut puts) = draft.body.puts(draft.record_state, records.next_serial);
        if !call.is_free {
            draft =
                self.quota.admit((&entry, draft, call.allowance), &self.writing, records, cx)?;
        }
        records.take_serial();
        let mut entries = Entries::from_buf([entry]);
        for Save { body, record_state, repeats } in &mut remainders {
            body.replaces = repeats.iter().map(|old| old.serial).collect();
            let (entry, more) = body.puts(*record_state, records.take_serial());
            entries.push(entry);
            puts.extend(more);
        }
        self.writing.add(&entries);
        let changes = puts.into_iter().map(|(key, bytes)| (key, Some(bytes))).collect();
        Ok((records.store.write_call(changes, is_ending(&draft)), draft, remainders, entries))
    }

    fn undo(
        &mut self,
        mut reply: Reply,
        saving: Box<Saving>,
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) {
        // The calls that waited for this one go on now, and may be its children.
        self.note_reply(saving.call.id, &mut reply, cx);
        let write = delete(&saving.entries, reconciler);
        self.direct.pending.push_back((write, Pending::Undo(Box::new(reply), saving)));
    }

    /// Answers a call whose records cannot be deleted for now, and that a start would find.
    fn doubt(
        &mut self,
        Saving { call, draft, entries, .. }: &Saving,
        error: &StorageError,
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) {
        let (store, record) = (&mut reconciler.records.store, &draft.body.record);
        entries.iter().flat_map(Entry::keys).for_each(|key| store.delete_later(key));
        store.doubt(record.submitted_txs().map(|tx| (tx.txid(), record.submitter)));
        self.reply(call.id, Reply::InDoubt(StorageError::InDoubt(error.to_string())), cx);
    }
}

fn draft_import(
    import: Import,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<PendingRecord, Stop> {
    let survey = import::survey(&import, reconciler, cx)?;
    import::draft(import, &survey, false, reconciler, cx)
}

/// A stranger could use up the room that a full disk has for those.
fn is_ending(PendingRecord { body, relations, .. }: &PendingRecord) -> bool {
    let ends_any = !relations.ends.is_empty() || body.record.premise.is_some();
    body.record.submitter.is_named() && ends_any
}

/// Each key is deleted twice, which tells a salvage that no later copy can have been lost.
fn delete(entries: &[Entry], reconciler: &mut Reconciler) -> WriteId {
    let keys = entries.iter().flat_map(Entry::keys);
    reconciler.records.store.write(keys.flat_map(|key| [(key, None), (key, None)]).collect())
}
