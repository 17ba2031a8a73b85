//! Records that a member keeps beside the log, until a leader adopts them.
//!
//! They are calls that found no leader, entries that may never be committed, and whatever the node had saved
//! before it joined. Each is offered and meets its deadline like any record. It ends none, and it goes once
//! the log has it, or has something later that ends it or that it would undo.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_pool::blockers::Subject;
use ferro_wire::Moment;

use super::entry::LogEntry;
use super::{BYTES_PER_NOTE, log};
use crate::calls::apply::{Added, add, admit, offer_added, progress_before};
use crate::calls::draft::{PendingRecord, Then, keep_ancestors};
use crate::calls::effects::Save;
use crate::calls::horizon::{Lateness, Position, is_unknown_to, restamp_if_overtaken};
use crate::calls::relations::Handle;
use crate::calls::request::{ImportOutcome, Request};
use crate::calls::stop::Stop;
use crate::calls::survey::{Survey, is_in_doubt};
use crate::calls::{Calls, Step, Waiting, import};
use crate::catalog::{Entry, RecordSlot};
use crate::context::Context;
use crate::disk::format::{Body, RecordState, Serial};
use crate::event::Ending;
use crate::reconciler::Reconciler;
use crate::record::{Record, RecordKind};
use crate::{CallId, Import, Reply, StorageError};

/// One request has at most this many records, and so many take the pace: 12,800 a second.
const RECORDS_PER_NOTE: u32 = 128;
const PACE: Duration = Duration::from_millis(10);
/// A request may be lost, so a member goes through its parked records again after this long.
const REST: Duration = Duration::from_millis(250);
/// The adoptions that may wait in the leader's line. The others are asked for again.
const MAX_IN_LINE: usize = 4_096;

/// A member's round through its parked records, newest first.
#[derive(Debug, Default)]
pub(super) struct Adoption {
    /// The round goes on below this one.
    last: Option<Serial>,
    pub next_at: Moment,
    /// The first call that it has parked, and that no round has reached yet.
    unsent: Option<Serial>,
    /// The leader's count of the adoptions that it has yet to judge.
    in_line: usize,
}

/// What is to become of a record that is not in the log.
enum Ruling {
    Adopt(Survey),
    /// The log has it.
    Known,
    /// It is [late](Lateness), or the log has something dearer that it would replace. These parts go on.
    Ended(Ending, Vec<Body>),
}

impl Adoption {
    pub fn start_over(&mut self) {
        (self.last, self.next_at) = (None, Moment::START);
    }

    pub fn has_unsent_call(&self) -> bool {
        self.unsent.is_some()
    }

    pub fn note_left_line(&mut self) {
        self.in_line -= 1;
    }
}

impl Calls {
    /// Keeps and offers a call that this member has judged alone.
    pub(super) fn park_call(
        &mut self,
        mut draft: PendingRecord,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Result<(), Stop> {
        if !matches!(rule(&draft.body, reconciler, cx)?, Ruling::Known) {
            if matches!(draft.then, Then::Climb(..)) {
                // This pool alone does not decide its rung.
                draft.record_state.progress =
                    progress_before(draft.repeated(reconciler), reconciler);
            } else {
                admit(&mut draft, reconciler, cx).map_err(Stop::Reply)?;
            }
            let added = self.park(draft.body, draft.record_state, reconciler, cx)?;
            let serial = added.first().map(|(slot, _)| reconciler.records.catalog[*slot].serial);
            self.member.adoption.unsent = self.member.adoption.unsent.or(serial);
            offer_added(added, reconciler, cx);
        }
        Ok(())
    }

    /// Without a leader, nobody can say which of these entries are committed. So a sole survivor offers all.
    pub(super) fn park_unapplied(
        &mut self,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Result<(), StorageError> {
        let (applied, mut ended) = (reconciler.records.store.applied(), BTreeSet::new());
        for (index, bytes) in log(cx).unapplied().into_iter().rev() {
            let Ok(LogEntry::Save { records, ends }) = LogEntry::decode(&bytes) else { continue };
            // A remainder is needed only if its record is left out.
            let count = if ends.iter().any(|serial| serial.index() > Some(applied)) {
                usize::MAX
            } else {
                1
            };
            for (nth, (mut body, record_state)) in records.into_iter().enumerate().take(count) {
                body.record.is_verified &= !cx.is_builder;
                if body.record.kind() != RecordKind::Abandonment
                    && !record_state.is_idle()
                    && !ended.contains(&Serial::logged(index, nth))
                    && let Ruling::Adopt(_) = rule(&body, reconciler, cx)?
                {
                    self.park(body, record_state, reconciler, cx)?;
                }
            }
            ended.extend(ends);
        }
        Ok(())
    }

    /// Makes the records of an entry that the group has [lost](crate::divergence) this member's own.
    /// Returns whether it is an entry about records.
    pub(crate) fn park_lost(
        &mut self,
        entry: &[u8],
        last: u64,
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) -> Result<bool, StorageError> {
        let entry = LogEntry::decode(entry);
        let Ok(LogEntry::Save { records, .. }) = entry else { return Ok(entry.is_ok()) };
        for (mut body, record_state) in records {
            (body.record.after, body.record.lost_after) = (None, last);
            body.record.is_verified &= !cx.is_builder;
            self.park(body, record_state, reconciler, cx)?;
        }
        Ok(true)
    }

    /// Drops the parked records that a newly logged one makes needless.
    pub(super) fn review_parked_around(
        &mut self,
        logged: &Record,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        let catalog = &reconciler.records.catalog;
        if catalog.stats().parked == 0 {
            return;
        }
        let coins = logged.submitted_txs().flat_map(Tx::outpoints).map(Subject::Coin);
        let kin = logged
            .names()
            .map(Subject::Tx)
            .chain(coins)
            .flat_map(|subject| catalog.candidates(subject));
        let parked = kin.filter(|(_, entry)| entry.is_parked());
        for serial in BTreeSet::from_iter(parked.map(|(_, entry)| entry.serial)) {
            self.review(serial, reconciler, cx);
        }
    }

    /// Ends the rest between two rounds, since clients wait to hear of a firing.
    pub(crate) fn hand_in_soon(&mut self) {
        if self.member.adoption.last.is_none() {
            self.member.adoption.start_over();
        }
    }

    /// Sends the leader the next few parked records.
    pub(super) fn ask_for_adoption(&mut self, reconciler: &mut Reconciler, cx: &mut Context<'_>) {
        let Adoption { last, next_at, .. } = self.member.adoption;
        let is_due = next_at <= cx.clock.now && reconciler.records.catalog.stats().parked > 0;
        let Some(leader) = log(cx).leader().filter(|_| is_due) else { return };
        // Until then the log may have them, or what has ended them.
        if !log(cx).is_caught_up() {
            return self.member.adoption.next_at = cx.clock.now + PACE;
        }
        let serials = Vec::from_iter(
            reconciler.records.catalog.parked_below(last).take(RECORDS_PER_NOTE as usize),
        );
        let (mut records, mut bytes, mut last) = (Vec::new(), 0, None);
        let mut next_at = cx.clock.now + if serials.is_empty() { REST } else { Duration::ZERO };
        for &serial in &serials {
            (last, next_at) = (Some(serial), next_at + PACE / RECORDS_PER_NOTE);
            let Some((slot, mut body)) = self.review(serial, reconciler, cx) else { continue };
            reconciler.log_requests.share(reconciler.records.shared.loans(slot));
            body.replaces.clear();
            records.push((body, reconciler.record_state(slot, cx.chain)));
            bytes += reconciler.records.catalog[slot].disk_bytes as usize;
            if bytes >= BYTES_PER_NOTE {
                break;
            }
        }
        if !records.is_empty() {
            log(cx).send(leader, LogEntry::Save { records, ends: Vec::new() }.encode());
        }
        (self.member.adoption.last, self.member.adoption.next_at) = (last, next_at);
        self.member.adoption.unsent.take_if(|unsent| last <= Some(*unsent));
    }

    /// Puts another member's parked records in the leader's line.
    pub(super) fn queue_adoptions(
        &mut self,
        records: Vec<(Body, RecordState)>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) {
        for (mut body, record_state) in records {
            if self.member.adoption.in_line >= MAX_IN_LINE {
                return;
            }
            self.member.adoption.in_line += 1;
            body.record.is_verified &= !cx.is_builder;
            let (submitter, is_fired) = (body.record.submitter, body.record.fuse.is_some());
            let request = Request::Import(Box::new(Import { body, record_state }));
            let mut footprint = self.footprint(&request);
            footprint.caller = (!is_fired).then_some(submitter);
            let (id, position) = (CallId(0), Position::default());
            // The member that has parked it has let it in already.
            let call = Waiting {
                id,
                request,
                submitter,
                allowance: None,
                memo: None,
                position,
                is_adoption: true,
                is_free: true,
            };
            let ready = self.line.enter(footprint, None, Step::Judge(call));
            self.advance(ready, reconciler, cx);
        }
    }

    /// Proposes the fired records that have any of these subjects. Their wallets may have seen them, and mean a
    /// bump or a disarming to follow them. Returns whether one is on its way to the log.
    pub(crate) fn log_firings(
        &mut self,
        subjects: impl Iterator<Item = Subject>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> bool {
        let catalog = &reconciler.records.catalog;
        if cx.log.is_none() || catalog.stats().parked == 0 || !log(cx).may_judge() {
            return false;
        }
        let found = subjects.flat_map(|subject| catalog.candidates(subject));
        let fired = found.filter(|(_, it)| it.was_armed && it.is_of_group && it.is_parked());
        let mut is_on_its_way = false;
        for (serial, slot) in BTreeSet::from_iter(fired.map(|(slot, entry)| (entry.serial, slot))) {
            if !reconciler.log_requests.changing.contains(&serial)
                && let Ok(mut body) = reconciler.records.read(slot)
            {
                body.replaces.clear();
                let import = Import { body, record_state: reconciler.record_state(slot, cx.chain) };
                let draft = self.adopt(import, true, reconciler, cx);
                let propose = |it| self.propose_draft(it, Some(serial), None, reconciler, cx);
                is_on_its_way |= draft.and_then(propose).is_ok();
            }
            is_on_its_way |= reconciler.log_requests.changing.contains(&serial);
        }
        is_on_its_way
    }

    /// The leader's draft of a parked or imported record.
    pub(super) fn adopt(
        &mut self,
        import: Import,
        is_parked: bool,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Result<PendingRecord, Stop> {
        let stop = |outcome| Err(Reply::Imported(outcome).into());
        if import.body.record.after.is_none() {
            let survey = match is_parked {
                true => {
                    import::survey_own((&import.body.record, import.record_state), reconciler, cx)?
                }
                false => import::survey(&import, reconciler, cx)?,
            };
            return import::draft(import, &survey, is_parked, reconciler, cx);
        }
        let Import { mut body, record_state } = import;
        let own_firing = body.record.justice_fired_at();
        if let Some(fuse) = body.record.fuse.as_mut().filter(|_| body.record.whole.is_none()) {
            let now = reconciler.records.store.stamps.take(cx.clock);
            fuse.fired_at = own_firing.map_or(now, |own| own.min(now));
        }
        // Its member may have lacked the first call.
        if body.record.fuse.is_none() && !body.record.is_remainder {
            reconciler.records.mark_repeat(&mut body.record, false)?;
        }
        let survey = match rule(&body, reconciler, cx)? {
            Ruling::Adopt(survey) => survey,
            Ruling::Known => return stop(ImportOutcome::Known),
            Ruling::Ended(_, parts) => {
                self.park_all(parts, (&body.record, record_state), reconciler, cx)?;
                return stop(ImportOutcome::Superseded);
            }
        };
        let catalog = &reconciler.records.catalog;
        // A remainder follows its record into the log.
        let is_in_log = |(_, whole): (_, &Entry)| whole.is_wanted() && whole.serial.is_logged();
        if body.record.whole.is_some() && !catalog.wholes_of(&body.record).any(is_in_log) {
            return stop(ImportOutcome::Known);
        }
        if !body.record.is_remainder {
            restamp_if_overtaken(&mut body.record, &reconciler.records, cx.clock);
        }
        if survey.precedes_adopted {
            reconciler.log_requests.note_overtaken(&body.record);
        }
        import::draft(Import { body, record_state }, &survey, is_parked, reconciler, cx)
    }

    /// Returns a parked record if it is still to be adopted, and otherwise drops it.
    fn review(
        &mut self,
        serial: Serial,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> Option<(RecordSlot, Body)> {
        let slot = reconciler.records.catalog.slot_of(serial)?;
        let (body, record) =
            (reconciler.records.read(slot).ok()?, reconciler.records.get(slot).ok()?);
        let record_state = reconciler.record_state(slot, cx.chain);
        let ruling = match body.record.after {
            Some(_) => rule(&body, reconciler, cx),
            None => rule_own(&body, record_state, reconciler, cx),
        };
        match ruling.ok()? {
            Ruling::Adopt(survey) => {
                if reconciler.records.catalog[slot].is_wanted()
                    && let Some((ending, parts)) = survey.ending(&body, reconciler, cx).ok()?
                {
                    reconciler.retire(slot, ending, cx.chain);
                    self.park_all(parts, (&record, record_state), reconciler, cx).ok()?;
                }
                return Some((slot, body));
            }
            Ruling::Known => reconciler.forget(slot, Some(&record)),
            Ruling::Ended(ending, parts) => {
                reconciler.end(slot, Some(&record), ending);
                self.park_all(parts, (&record, record_state), reconciler, cx).ok()?;
            }
        }
        None
    }

    fn park_all(
        &mut self,
        parts: Vec<Body>,
        (whole, whole_state): (&Record, RecordState),
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) -> Result<(), StorageError> {
        for part in parts {
            // Its next review would drop it in silence, and `saved` would be its last event.
            if part.record.after.is_none()
                || !matches!(rule(&part, reconciler, cx), Ok(Ruling::Known))
            {
                let record_state = whole_state.of_part(whole, &part.record);
                self.park(part, record_state, reconciler, cx)?;
            }
        }
        Ok(())
    }

    /// It takes the place of any parked copy, and never that of a logged one.
    fn park(
        &mut self,
        mut body: Body,
        mut record_state: RecordState,
        reconciler: &mut Reconciler,
        cx: &Context<'_>,
    ) -> Result<Added, StorageError> {
        let records = &mut reconciler.records;
        let mut copies = records.copies_of(&body.record)?.into_iter();
        let parked = copies.find(|(slot, _)| !records.catalog[*slot].serial.is_logged());
        if let Some((slot, old)) = &parked {
            // What a client was told is saved must not become a call in doubt.
            let stays = match (old.after, body.record.after) {
                (None, Some(_)) => records.catalog[*slot].is_wanted(),
                (None, None) => old.timestamp >= body.record.timestamp,
                (Some(old), new) => new.is_some_and(|new| old > new),
            };
            if stays {
                return Ok(Added::new());
            }
            keep_ancestors(&mut body, &records.read(*slot)?);
        }
        record_state.logged_rung = record_state.logged_rung.max(record_state.progress.shown);
        let repeats = parked.map(|(slot, _)| Handle::of(slot, &records.catalog));
        let serial = records.take_serial();
        let entry = records.put_later(serial, &body, record_state);
        self.member.adoption.start_over();
        Ok(Added::from_buf([add(entry, Save { body, record_state, repeats }, reconciler, cx)]))
    }
}

/// Every member that has applied the same entries rules alike, so the leader need not answer.
fn rule(body: &Body, reconciler: &Reconciler, cx: &Context<'_>) -> Result<Ruling, StorageError> {
    let (record, records) = (&body.record, &reconciler.records);
    let Some(after) = record.after else {
        return rule_own(body, RecordState::default(), reconciler, cx);
    };
    let is_later = |entry: &Entry| is_unknown_to((record, after), entry, records);
    let mut survey = Survey::of(record, &is_later, reconciler, cx)?;
    // Two calls in doubt may take effect in either order, and the dearer is most likely the other's bump.
    let may_end = |slot: &mut RecordSlot| is_in_doubt(&records.catalog[*slot], reconciler, cx);
    survey.ends.extend(survey.spares.extract_if(.., may_end));
    let is_late = Lateness::of(record, &survey, records)?.is_some();
    if let Some(copy) = survey.copy.filter(|slot| !records.catalog[*slot].is_idle()) {
        let logged = records.get(copy)?;
        let is_news = match record.fuse {
            _ if record.is_remainder => false,
            Some(_) => record.called_at() > logged.called_at(),
            None if is_late || survey.is_copy_later => false,
            None => logged.is_remainder || record.changes(&logged),
        };
        // The log's copy may have been adopted later, and yet be of an earlier arming.
        survey.is_copy_later &= !is_news;
        return Ok(if is_news { Ruling::Adopt(survey) } else { Ruling::Known });
    }
    // A dearer record may have been abandoned by an entry that the call knew, and this member does not.
    let has_all = after <= records.store.applied();
    // No record is buried while a remainder of it is parked. So a call has ended it, and said what goes on.
    let is_orphan = record.whole.is_some()
        && !records.catalog.wholes_of(record).any(|(_, whole)| whole.is_wanted());
    Ok(match survey.ending(body, reconciler, cx)? {
        Some((ending, parts)) => Ruling::Ended(ending, parts),
        None if is_late || is_orphan || survey.pays_too_little && has_all => {
            Ruling::Ended(Ending::Superseded, Vec::new())
        }
        None => Ruling::Adopt(survey),
    })
}

/// A record from outside the log is adopted even if it has ended, since it may end others.
fn rule_own(
    body: &Body,
    record_state: RecordState,
    reconciler: &Reconciler,
    cx: &Context<'_>,
) -> Result<Ruling, StorageError> {
    let survey = import::survey_own((&body.record, record_state), reconciler, cx)?;
    let is_needless =
        import::needless(&body.record, &survey, &reconciler.records.catalog).is_some();
    Ok(if is_needless { Ruling::Known } else { Ruling::Adopt(survey) })
}
