//! The leader's part: it judges calls in one order, proposes their effects, and answers once it is sure.
//!
//! A package enters this pool as it is proposed, so the next call is judged against it. A call keeps its
//! place in the line until its entry is applied, so one that bears on it is judged against its record too.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::blockers::Subject;
use ferro_wire::{Moment, NodeId};

use super::climbing::{may_climb, show_logged_rung};
use super::entry::LogEntry;
use super::proposed::Family;
use super::{Member, log};
use crate::calls::apply::admit;
use crate::calls::draft::{PendingRecord, Then};
use crate::calls::effects::remainders;
use crate::calls::line::{Halt, Ticket};
use crate::calls::pairing::Paired;
use crate::calls::quota::Quota;
use crate::calls::relations::Handle;
use crate::calls::request::{ImportOutcome, Request};
use crate::calls::stop::Stop;
use crate::calls::{Calls, Checking, Step, Waiting};
use crate::catalog::{Catalog, Entry};
use crate::context::Context;
use crate::disk::Store;
use crate::disk::format::Serial;
use crate::ladder::payments::Plea;
use crate::log::patience_for;
use crate::reconciler::Reconciler;
use crate::record::{Record, RecordKind};
use crate::{CallId, Reply, Routing};

/// How long a call that logs nothing waits for a majority.
const PATIENCE: Duration = Duration::from_secs(1);
/// How long an abandonment then waits for the members that are linked and have yet to apply it.
const PATIENCE_FOR_ALL: Duration = Duration::from_millis(300);
/// How long buried records wait if the builders are no longer known to have the blocks above them.
const PATIENCE_FOR_TIPS: Duration = Duration::from_millis(250);
/// A block can bury 100,000 records. Each that an entry ends costs a read of the disk.
const EXPIRIES_PER_ENTRY: usize = 128;

/// An entry that this leader has yet to apply.
pub(super) struct Proposal {
    bytes: Vec<u8>,
    pub entry: LogEntry,
    /// The place of its call in the line, and the reply that the commit releases.
    ticket: Option<Ticket>,
    reply: Option<(CallId, Reply)>,
    /// What it takes of the quota.
    size: Option<Entry>,
    /// See [`LogRequests::changing`](crate::log_requests::LogRequests::changing).
    changing: Vec<Serial>,
    /// See [`LogRequests::ladders`](crate::log_requests::LogRequests::ladders).
    ladder: Option<Arc<Record>>,
    pub until: Moment,
}

/// What has become of a call that the leader has judged.
pub(super) enum Outcome {
    Proposed(u64, Reply),
    /// It must be judged again after some proposal.
    Blocked,
    /// It must be judged again at once.
    Outdated,
}

impl Member {
    /// Whether a proposal has had no majority in time, and so later ones would only pile up.
    fn is_stalled(&self) -> bool {
        self.proposals.first_key_value().is_some_and(|(index, _)| *index < self.first_timely)
    }

    pub(super) fn can_expire(&self, reconciler: &Reconciler) -> bool {
        let is_expiry = |proposal: &Proposal| matches!(proposal.entry, LogEntry::Expire(_));
        self.may_judge
            && !reconciler.log_requests.buried.is_empty()
            && !self.proposals.values().rev().any(is_expiry)
    }

    /// Whether this record is a ladder whose climb is on its way to the log.
    fn is_climbing(&self, record: Handle, catalog: &Catalog) -> bool {
        let has_it = |proposal: &Proposal| match &proposal.entry {
            LogEntry::Climb(climbs) => {
                climbs.binary_search_by_key(&record.serial, |it| it.0).is_ok()
            }
            _ => false,
        };
        record.slot(catalog).is_some_and(|slot| catalog[slot].kind == RecordKind::Ladder)
            && self.proposals.values().any(has_it)
    }

    /// The entry at this index, decoded, if it is this leader's own.
    pub(super) fn own_entry(&mut self, index: u64, bytes: &[u8]) -> Option<&mut LogEntry> {
        let proposal = self.proposals.get_mut(&index).filter(|proposal| proposal.bytes == bytes)?;
        Some(&mut proposal.entry)
    }
}

impl Calls {
    /// Judges a call. Returns whether it has left the line. Otherwise it may have let others go on.
    pub(in crate::calls) fn start_as_member(
        &mut self,
        (ticket, call): (Ticket, Waiting),
        ready: &mut impl Extend<(Ticket, Step)>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> bool {
        let may_judge =
            call.position.is_parked() || log(cx).may_judge() && !self.member.is_stalled();
        let paired = match self.pair_and_verify(&call, reconciler, cx) {
            Err(check) if may_judge => {
                self.checks.push(check, Checking::Call(ticket, Step::Judge(call)));
                return false;
            }
            _ if !self.line.is_first(ticket) => {
                self.line.hold(ticket, Step::Judge(call));
                return false;
            }
            paired => paired.ok().filter(|_| may_judge),
        };
        let outcome = match (self.line.halt_of(ticket), paired) {
            (Some(halt), _) => Err(halt.reply().into()),
            (None, None) => Err(Reply::NotLeader.into()),
            (None, Some(paired)) => self.judge(paired, &call, reconciler, cx),
        };
        match outcome {
            Ok(Outcome::Blocked) => self.member.blocked.push((ticket, Step::Judge(call))),
            Ok(Outcome::Outdated) => ready.extend([(ticket, Step::Judge(call))]),
            Ok(Outcome::Proposed(index, mut reply)) => {
                let proposal = self.member.proposals.get_mut(&index).expect("it was just made");
                proposal.ticket = Some(ticket);
                if call.is_adoption {
                    self.member.adoption.note_left_line();
                } else {
                    self.sequencer.note_index(&call.position, index);
                    self.note_reply(call.id, &mut reply, cx);
                    self.member
                        .proposals
                        .entry(index)
                        .and_modify(|proposal| proposal.reply = Some((call.id, reply)));
                }
                ready.extend(self.line.pass(ticket));
            }
            Err(stop) => {
                let reply = stop.conclude(&call.request, reconciler, cx);
                self.answer(ticket, &call, reply, cx);
                return true;
            }
        }
        false
    }

    /// Answers a call that has logged nothing.
    fn answer(&mut self, ticket: Ticket, call: &Waiting, mut reply: Reply, cx: &mut Context<'_>) {
        if call.is_adoption {
            return self.member.adoption.note_left_line();
        }
        self.note_reply(call.id, &mut reply, cx);
        match reply {
            Reply::NotLeader => self.line.halt_batch(ticket, Halt::NotLeader),
            Reply::Void { committed, .. } => self.line.halt_batch(ticket, Halt::Void { committed }),
            Reply::Undecided => {}
            _ if call.position.is_parked() => {}
            // A leader that has been replaced without knowing it would answer from the past.
            _ => {
                let (token, until) = (log(cx).confirm(), cx.clock.now + PATIENCE);
                return self.member.unconfirmed.push_back((token, until, call.id, reply));
            }
        }
        self.replies.push_back((call.id, reply));
    }

    fn judge(
        &mut self,
        paired: Paired,
        call: &Waiting,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Result<Outcome, Stop> {
        let is_for_the_log = matches!(paired.request, Request::Abandon(_) | Request::Import(_));
        if call.position.is_parked() && is_for_the_log {
            return Err(Reply::NotLeader.into());
        }
        if !call.position.is_parked() && self.member.awaits_proposal(&paired, reconciler, cx)? {
            return Ok(Outcome::Blocked);
        }
        let draft = match paired {
            Paired { request: Request::Import(import), .. } => {
                self.adopt(*import, call.is_adoption, reconciler, cx)?
            }
            paired => {
                let horizon = self.sequencer.horizon(&call.position, reconciler);
                PendingRecord::of(paired, &horizon, reconciler, cx)?
            }
        };
        let record = &draft.body.record;
        let committed = reconciler.records.highest_index();
        if let Some(Routing { after, .. }) = call.position.routing
            && call.submitter.is_named()
            && !is_for_the_log
            && self.member.armings.has_missed((record, after), committed)
        {
            return Err(Reply::Void { committed, has_ended: false }.into());
        }
        let coins = || record.submitted_txs().flat_map(Tx::outpoints).map(Subject::Coin);
        let is_for_now = record.fuse.is_none() && !call.position.is_parked();
        if is_for_now && self.log_firings(coins(), reconciler, cx) {
            return Ok(Outcome::Blocked);
        }
        if !call.position.is_parked() && record.kind() != RecordKind::Abandonment {
            for &ended in &draft.relations.ends {
                if self.member.is_climbing(ended, &reconciler.records.catalog) {
                    return Ok(Outcome::Blocked);
                } else if show_logged_rung(ended, reconciler, cx)? {
                    return Ok(Outcome::Outdated);
                }
            }
        }
        self.propose_draft(draft, None, Some(call), reconciler, cx)
    }

    /// Proposes the draft of a `call`, or of a record that this leader has `parked` itself.
    pub(super) fn propose_draft(
        &mut self,
        mut draft: PendingRecord,
        parked: Option<Serial>,
        call: Option<&Waiting>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Result<Outcome, Stop> {
        let is_parked = call.is_some_and(|call| call.position.is_parked());
        let touched = draft.relations.ends.iter().chain(&draft.relations.repeats);
        // A remainder and an ending of its record must not pass each other on the way to the log.
        let wholes = reconciler.records.catalog.wholes_of(&draft.body.record);
        let wholes = wholes.map(|(_, whole)| whole.serial).filter(|serial| serial.is_logged());
        let changing = Vec::from_iter(touched.map(|old| old.serial).chain(wholes).chain(parked));
        if !is_parked
            && changing.iter().any(|serial| reconciler.log_requests.changing.contains(serial))
        {
            return Ok(Outcome::Blocked);
        }
        Quota::shed_unasked(&mut draft, &self.writing, &reconciler.records);
        let size = Entry::new(Serial(0), &draft.body.record, draft.body.encode().len());
        if let Some(call) = call.filter(|call| !call.is_free) {
            draft = self.quota.admit(
                (&size, draft, call.allowance),
                &self.writing,
                &reconciler.records,
                cx,
            )?;
        }
        if is_parked {
            self.park_call(draft, reconciler, cx)?;
            return Err(Reply::Parked.into());
        }
        let remainders = remainders(&mut draft, Serial::MAX_PER_ENTRY - 1, reconciler, cx)?;
        let remainders = remainders.into_iter().map(|part| (part.body, part.record_state));
        let mut ends = Vec::from_iter(draft.relations.ends.iter().map(|old| old.serial));
        // A member of the release before would keep a copy that has fewer members.
        let repeated = draft.repeated(reconciler).map(|slot| reconciler.records.catalog[slot]);
        ends.extend(
            repeated.filter(|it| it.id != size.id && it.serial.is_logged()).map(|it| it.serial),
        );
        let ended =
            draft.relations.ends.iter().filter_map(|old| old.slot(&reconciler.records.catalog));
        let ended: Vec<_> =
            ended.map(|slot| reconciler.records.get(slot)).collect::<Result<_, _>>()?;
        let reply = admit(&mut draft, reconciler, cx).map_err(Stop::Reply)?;
        let family = Family::of(&draft, &ended, cx);
        let is_first = draft.relations.repeats.is_none_or(|old| !old.serial.is_logged());
        if is_first && size.is_in_doubt {
            reconciler.log_requests.note_proposed(&size);
        }
        let PendingRecord { body, mut record_state, then, .. } = draft;
        record_state.logged_rung = record_state.logged_rung.max(record_state.progress.shown);
        let ladder = matches!(then, Then::Climb(..)).then(|| Arc::new(body.record.clone()));
        let records = [(body, record_state)].into_iter().chain(remainders).collect();
        let Some(index) = self.propose(LogEntry::Save { records, ends }, cx) else {
            let is_pooled = matches!(then, Then::Admit(..) | Then::Climb(..));
            return Err(if is_pooled { Reply::Undecided } else { Reply::NotLeader }.into());
        };
        self.writing.add(&[size]);
        self.member.families.insert(index, family);
        reconciler.log_requests.changing.extend(&changing);
        reconciler.log_requests.ladders.extend(ladder.clone());
        self.member.proposals.entry(index).and_modify(|proposal| {
            (proposal.size, proposal.changing, proposal.ladder) = (Some(size), changing, ladder)
        });
        Ok(Outcome::Proposed(index, reply))
    }

    /// Logs an ancestor for the records that a restore will bring.
    pub(in crate::calls) fn propose_ancestor(&mut self, id: CallId, tx: &Tx, cx: &mut Context<'_>) {
        match self.propose(LogEntry::Share(vec![tx.clone()]), cx) {
            Some(index) => {
                let reply = Some((id, Reply::Imported(ImportOutcome::Saved)));
                self.member.proposals.entry(index).and_modify(|proposal| proposal.reply = reply);
            }
            None => self.replies.push_back((id, Reply::NotLeader)),
        }
    }

    /// Takes what a member, which may be this one, would like to have logged.
    pub(crate) fn handle_note(
        &mut self,
        (from, note): (NodeId, &[u8]),
        may_adopt: impl Fn(&Record, &Store) -> bool,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let records = &reconciler.records;
        match LogEntry::decode(note) {
            Ok(LogEntry::RollCall(began_at)) if log(cx).leader() == Some(from) => {
                self.member.roll_call = Some(began_at);
            }
            _ if !log(cx).may_judge() || self.member.is_stalled() => {}
            Ok(LogEntry::Save { mut records, .. }) => {
                records.retain(|(body, _)| may_adopt(&body.record, &reconciler.records.store));
                self.queue_adoptions(records, reconciler, cx);
            }
            Ok(LogEntry::Climb(climbs)) => {
                let climbs = climbs.into_iter().filter(|climb| may_climb(*climb, reconciler));
                let pleas =
                    climbs.map(|(serial, rung)| (serial, Plea { rung, rivals: Vec::new() }));
                pleas.for_each(|plea| self.member.wishes.add(plea, cx.clock.now));
            }
            Ok(LogEntry::Pleas(pleas)) => self.hear_pleas(pleas, reconciler, cx.clock.now),
            Ok(LogEntry::Present(began_at)) => {
                self.member.wishes.handle_answer((from, began_at), &log(cx).members());
            }
            Ok(LogEntry::Share(mut ancestors)) => {
                ancestors.retain(|tx| records.shared.get(&tx.txid()).is_none());
                (!ancestors.is_empty()).then(|| self.propose(LogEntry::Share(ancestors), cx));
            }
            Ok(LogEntry::Expire(_) | LogEntry::RollCall(_)) => {}
            Err(error) => tracing::warn!(%from, %error, "a member's request cannot be read"),
        }
    }

    pub(super) fn propose_expiry(&mut self, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        if !self.member.can_expire(reconciler) || cx.clock.now < self.member.expires_from {
            return;
        }
        let Reconciler { records, log_requests, .. } = reconciler;
        let due = std::iter::from_fn(|| log_requests.buried.pop_first()).take(EXPIRIES_PER_ENTRY);
        // A reorganization may have revived one since.
        let is_buried = |serial: &Serial, height| {
            let slot = records.catalog.slot_of(*serial);
            slot.is_some_and(|slot| records.catalog.is_buried(slot, height))
        };
        let due = due.filter(|serial| is_buried(serial, cx.tip_height()));
        // The agreed height also falls while the builders name a block that has yet to come.
        let (due, unsure): (Vec<_>, Vec<_>) =
            due.partition(|serial| is_buried(serial, cx.agreed_height));
        if !unsure.is_empty() {
            self.member.expires_from = cx.clock.now + PATIENCE_FOR_TIPS;
            log_requests.buried.extend(unsure);
        }
        if !due.is_empty() && self.propose(LogEntry::Expire(due.clone()), cx).is_none() {
            log_requests.buried.extend(due);
            // Until the next change of leader, or the next entry that is applied.
            self.member.may_judge = false;
        }
    }

    pub(super) fn propose(&mut self, entry: LogEntry, cx: &mut Context<'_>) -> Option<u64> {
        let bytes = entry.encode();
        let index = log(cx).may_judge().then(|| log(cx).propose(bytes.clone()))??;
        let (ticket, reply, size, changing, ladder) = Default::default();
        let ahead = self.member.proposals.values().next_back().map(|proposal| proposal.until);
        let until = ahead.unwrap_or_default().max(cx.clock.now + patience_for(&bytes));
        let proposal = Proposal { bytes, entry, ticket, reply, size, changing, ladder, until };
        self.member.proposals.insert(index, proposal);
        self.member.first_timely = self.member.first_timely.min(index);
        Some(index)
    }

    /// An entry has been applied. If it `is_own`, its call gets its reply.
    pub(super) fn finish_proposal(
        &mut self,
        (index, is_own): (u64, bool),
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        self.member.may_judge = log(cx).may_judge();
        let Some(mut proposal) = self.member.proposals.remove(&index) else { return };
        if is_own && proposal.reply.is_some() {
            proposal.size.inspect(|entry| reconciler.log_requests.note_acknowledged(entry));
        }
        match proposal.reply.take_if(|_| is_own) {
            Some((id, Reply::Abandoned(Ok(())))) => {
                self.member.abandoning.push_back((index, cx.clock.now + PATIENCE_FOR_ALL, id));
            }
            reply => self.replies.extend(reply),
        }
        self.member.families.remove(index);
        self.forget_proposal(proposal, reconciler, cx);
    }

    /// Every open proposal may yet be committed, or be overwritten.
    pub(super) fn give_up_proposals(&mut self, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        self.member.families = Default::default();
        for proposal in std::mem::take(&mut self.member.proposals).into_values() {
            if let LogEntry::Expire(serials) = &proposal.entry {
                reconciler.log_requests.buried.extend(serials);
            }
            self.forget_proposal(proposal, reconciler, cx);
        }
        let unconfirmed = self.member.unconfirmed.drain(..);
        self.replies.extend(unconfirmed.map(|(_, _, id, _)| (id, Reply::NotLeader)));
    }

    fn forget_proposal(
        &mut self,
        mut proposal: Proposal,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        self.writing.remove(proposal.size.as_slice());
        if let Some(own) = &proposal.ladder {
            reconciler.log_requests.ladders.retain(|ladder| !Arc::ptr_eq(ladder, own));
        }
        for serial in &proposal.changing {
            reconciler.log_requests.changing.remove(serial);
            reconciler.records.catalog.slot_of(*serial).inspect(|slot| reconciler.make_due(*slot));
        }
        self.release_call(&mut proposal.reply, &mut proposal.ticket, reconciler, cx);
    }

    /// Lets the calls behind a proposal go on. If its own call has had no reply, that is in doubt.
    fn release_call(
        &mut self,
        reply: &mut Option<(CallId, Reply)>,
        ticket: &mut Option<Ticket>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        self.replies.extend(reply.take().map(|(id, _)| (id, Reply::Undecided)));
        let mut ready = std::mem::take(&mut self.member.blocked);
        ready.extend(ticket.take().into_iter().flat_map(|ticket| self.line.leave(ticket)));
        self.advance(ready, reconciler, cx);
    }

    /// Every call gets a reply, even from a leader whose followers' disks have hung.
    pub(super) fn answer_overdue(&mut self, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        while let Some((index, proposal)) =
            self.member.proposals.range_mut(self.member.first_timely..).next()
            && proposal.until <= now
        {
            self.member.first_timely = index + 1;
            let (mut reply, mut ticket) = (proposal.reply.take(), proposal.ticket.take());
            self.release_call(&mut reply, &mut ticket, reconciler, cx);
        }
        while let Some((_, _, id, _)) = self.member.unconfirmed.pop_front_if(|held| held.1 <= now) {
            self.replies.push_back((id, Reply::NotLeader));
        }
    }

    pub(crate) fn handle_confirmed(&mut self, token: u64) {
        self.member.awaits_room = false;
        while let Some((.., id, reply)) =
            self.member.unconfirmed.pop_front_if(|held| held.0 <= token)
        {
            self.replies.push_back((id, reply));
        }
    }

    /// Answers as to an abandonment that was applied at this index.
    pub(crate) fn await_members(&mut self, id: CallId, index: u64, cx: &mut Context<'_>) {
        if cx.log.is_none() {
            return self.replies.push_back((id, Reply::Abandoned(Ok(()))));
        }
        self.member.abandoning.push_back((index, cx.clock.now + PATIENCE_FOR_ALL, id));
        self.handle_progress(cx);
    }

    /// An abandonment succeeds once no member can go on offering what it has ended.
    pub(crate) fn handle_progress(&mut self, cx: &mut Context<'_>) {
        while let Some(&(index, until, id)) = self.member.abandoning.front() {
            let behind = log(cx).behind(index);
            if cx.clock.now < until && behind.iter().any(|member| log(cx).is_linked(*member)) {
                break;
            }
            self.member.abandoning.pop_front();
            let reply =
                if behind.is_empty() { Reply::Abandoned(Ok(())) } else { Reply::Behind(behind) };
            self.replies.push_back((id, reply));
        }
    }
}
