//! Holds each import back until the related calls after its [fork](crate::fork) have higher stamps.
//!
//! Those are the stamps that they would have had if nothing had been lost. So from then on stamps alone decide: in
//! this import, in every firing and start, and in the restore of any later backup.
//!
//! A family is lifted one stamp at a time, from the top. Its order is thus the same after every write, and a kill or
//! a change of leader may come at any point.

mod plan;

use std::collections::{BTreeSet, VecDeque};

use ferro_wire::Moment;

use super::disk::format::{Body, RecordState};
use super::fork::{Fork, Ties};
use super::record::Record;
use super::watch::WatchChange;
use super::{Context, Import, Request, Routing, Saved, Sequence, Timestamp};
use crate::{CallId, Reply};
use plan::{Holder, Newcomer, Plan, Planner};

/// The RPC server bounds these calls.
#[derive(Default)]
pub(super) struct Lifting {
    held: VecDeque<Held>,
    plans: Vec<Plan>,
    /// The lifts that are under way. They have the id of the first held call, which any failure of theirs answers.
    unanswered: usize,
    failure: Option<Reply>,
    /// The imports that have been let in, and have had no reply.
    entered: BTreeSet<CallId>,
    replies: Vec<(CallId, Reply)>,
}

struct Held {
    id: CallId,
    call: Call,
    /// What it brings that may yet have stamps in its way. `None` before the first look.
    newcomers: Option<Vec<Newcomer>>,
}

enum Call {
    /// An import, or a call that follows one in its batch.
    Request(Request, Sequence),
    Rows(WatchChange, Option<Routing>),
}

impl Lifting {
    pub fn hold_rows(&mut self, id: CallId, change: WatchChange, routing: Option<Routing>) {
        self.held.push_back(Held { id, call: Call::Rows(change, routing), newcomers: None });
    }

    /// Takes any reply, and returns what its client is to get now.
    pub fn pass_on(&mut self, (id, reply): (CallId, Reply)) -> Option<(CallId, Reply)> {
        if self.unanswered == 0 || self.held[0].id != id {
            self.entered.remove(&id);
            return Some((id, reply));
        }
        self.unanswered -= 1;
        if !matches!(reply, Reply::Imported(_)) {
            self.failure.get_or_insert(reply);
        }
        let failure = self.failure.take_if(|_| self.unanswered == 0)?;
        self.plans.clear();
        self.held.pop_front();
        Some((id, failure))
    }

    pub fn drain_replies(&mut self) -> impl Iterator<Item = (CallId, Reply)> {
        self.replies.drain(..)
    }

    pub fn is_idle(&self) -> bool {
        self.held.is_empty() && self.entered.is_empty()
    }

    fn holds_batch_of(&self, Sequence { batch, .. }: &Sequence) -> bool {
        let is_of_it =
            |held: &Held| matches!(&held.call, Call::Request(_, it) if it.batch == *batch);
        batch.is_some() && self.held.iter().rev().any(is_of_it)
    }
}

impl Saved {
    /// Lets a call in, unless it is an import that must wait, or comes after one.
    pub(super) fn enter_or_hold(
        &mut self,
        id: CallId,
        (mut request, sequence): (Request, Sequence),
        cx: &mut Context<'_>,
    ) {
        if let Request::Import(import) = &mut request
            && self.only_repeats(import)
        {
            import.fork = Fork::NONE;
        }
        let is_behind = self.lifting.holds_batch_of(&sequence);
        let call = Call::Request(request, sequence);
        let newcomers = self.announce(&call, cx);
        let mut planner = Planner::new(&self.reconciler.records, &self.watcher);
        let is_clear = |it| !self.watcher.is_changing() && planner.must_wait(it) == Ok(false);
        if !is_behind && newcomers.iter().all(is_clear) {
            self.let_in(id, call, cx);
        } else {
            self.lifting.held.push_back(Held { id, call, newcomers: Some(newcomers) });
        }
    }

    /// No plan can take account of a row that is on its way into the table.
    pub(super) fn poll_lifting(&self) -> Moment {
        let Lifting { held, unanswered, .. } = &self.lifting;
        let waits = held.is_empty() || *unanswered > 0 || self.watcher.is_changing();
        if waits { Moment::NEVER } else { Moment::START }
    }

    /// Lets in the calls whose way is clear, and begins the next lifts for the others.
    pub(super) fn advance_lifting(&mut self, cx: &mut Context<'_>) {
        if self.poll_lifting() == Moment::NEVER {
            return;
        }
        if self.lifting.plans.is_empty() {
            self.plan_lifts(cx);
            let is_clear = |held: &mut Held| held.newcomers.as_ref().is_some_and(Vec::is_empty);
            while let Some(Held { id, call, .. }) = self.lifting.held.pop_front_if(is_clear) {
                self.let_in(id, call, cx);
            }
        }
        match self.lifting.held.front() {
            Some(first) => self.begin_lifts(first.id, cx),
            None => self.lifting.plans.clear(),
        }
    }

    fn plan_lifts(&mut self, cx: &Context<'_>) {
        let mut held = std::mem::take(&mut self.lifting.held);
        let (mut planner, mut floor) =
            (Planner::new(&self.reconciler.records, &self.watcher), self.calls.floor);
        let mut replies = Vec::new();
        held.retain_mut(|Held { id, call, newcomers }| {
            if planner.is_spent() {
                return true;
            }
            let mut failure = None;
            newcomers.get_or_insert_with(|| self.newcomers(call, cx)).retain(|newcomer| {
                floor = floor.max(newcomer.stamp.next());
                planner.is_spent()
                    || planner.must_wait(newcomer).map_err(|it| failure = Some(it)) == Ok(true)
            });
            failure.map(|error| replies.push((*id, Reply::StorageFailed(error)))).is_none()
        });
        let highest = planner.plans.iter().filter_map(|plan| Some(plan.last()?.0.to.next()));
        self.calls.floor = highest.fold(floor, Timestamp::max);
        (self.lifting.held, self.lifting.plans) = (held, planner.plans);
        self.lifting.replies.append(&mut replies);
    }

    /// Takes the highest record of each plan, or else its highest rows.
    fn begin_lifts(&mut self, id: CallId, cx: &mut Context<'_>) {
        let (Self { lifting, calls, reconciler, watcher, .. }, mut rows) = (self, Vec::new());
        for plan in &mut lifting.plans {
            if let Some((lift, Holder::Record(record))) = plan.last() {
                let record = Record { after: None, ..Record::clone(record) };
                let request = Request::Import(Box::new(Import {
                    body: Body::new(record, Default::default()),
                    record_state: RecordState::default(),
                    fork: Fork::Lift(*lift),
                }));
                let sequence = Sequence { is_free: true, ..Sequence::default() };
                calls.handle_request(id, request, sequence, reconciler, cx);
                lifting.unanswered += 1;
                plan.pop();
                continue;
            }
            while let Some(&(lift, Holder::Row(row))) = plan.last() {
                rows.push((row, lift));
                plan.pop();
            }
        }
        lifting.plans.retain(|plan| !plan.is_empty());
        if !rows.is_empty() {
            lifting.unanswered += 1;
            watcher.handle_call(id, WatchChange::lift(rows), None);
        }
    }

    /// A mere doubt about its clock is no reason to refuse a copy that asks for the same, and bears on nothing else.
    fn only_repeats(
        &self,
        Import { body: Body { record, .. }, record_state, fork }: &Import,
    ) -> bool {
        let (records, catalog) = (&self.reconciler.records, &self.reconciler.records.catalog);
        if !matches!(fork, Fork::Unknown) || catalog.is_of_member() || record_state.is_idle() {
            return false;
        }
        let Ok(Some((slot, held))) = records.repeat_of(record) else { return false };
        let ties = Ties::of(record);
        catalog[slot].is_wanted()
            && held.deadline_height() == record.deadline_height()
            && ties.records.iter().flat_map(|it| catalog.find(*it)).all(|(kin, _)| kin == slot)
            && self.watcher.rows_tied_by(&ties).is_empty()
    }

    /// What a call brings. The calls that are made from now on follow that.
    fn announce(&mut self, call: &Call, cx: &Context<'_>) -> Vec<Newcomer> {
        let newcomers = self.newcomers(call, cx);
        let stamps = newcomers.iter().map(|newcomer| newcomer.stamp.next());
        self.calls.floor = stamps.fold(self.calls.floor, Timestamp::max);
        newcomers
    }

    /// What is here with the same stamp belongs to this store's own history, and so has its place already.
    fn newcomers(&self, call: &Call, cx: &Context<'_>) -> Vec<Newcomer> {
        let (records, catalog) = (&self.reconciler.records, &self.reconciler.records.catalog);
        let (fork, armed_at, dated) = match call {
            Call::Request(Request::Import(import), _) => {
                let Import { body: Body { record, .. }, record_state, fork } = &**import;
                let (ties, id) = (Ties::of(record), record.id());
                let is_here = catalog.find(ties.records[0]).any(|(_, entry)| {
                    (entry.id, entry.timestamp) == (id, record.timestamp)
                        && entry.is_idle() >= record_state.is_idle()
                });
                let armed_at = record.fuse.as_ref().filter(|_| !record_state.is_idle());
                let armed_at = armed_at.map(|fuse| fuse.armed_at);
                (*fork, armed_at, Vec::from_iter((!is_here).then_some((record.timestamp, ties))))
            }
            Call::Request(..) => return Vec::new(),
            Call::Rows(change, _) => {
                (change.fork, None, self.watcher.new_rows(change, records, cx.clock))
            }
        };
        let newcomer = |(stamp, ties)| {
            let fork = fork.index_for(stamp, catalog, cx.clock);
            (fork < u64::MAX).then_some(Newcomer { stamp, fork, ties, armed_at })
        };
        dated.into_iter().filter_map(newcomer).collect()
    }

    fn let_in(&mut self, id: CallId, call: Call, cx: &mut Context<'_>) {
        if matches!(call, Call::Request(Request::Import(_), _) | Call::Rows(..)) {
            self.lifting.entered.insert(id);
        }
        match call {
            Call::Request(request, sequence) => self.enter(id, request, sequence, cx),
            Call::Rows(change, routing) => {
                self.misfirings.begin(id, &change);
                self.watcher.handle_call(id, change, routing);
            }
        }
    }
}
