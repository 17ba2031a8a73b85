//! At a full relay, a stranger's call waits here for the builders to answer about the records that it conflicts with.
//!
//! Until they have, a payment that they will take looks like a pin that they will refuse. A cheaper rival must be
//! refused in the first case, and is a rescue in the second. This room comes before the [line](super::line), so no
//! wallet waits behind a call that is in it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_wire::Moment;

use super::line::{CallQueue, Ticket};
use super::request::{Request, Sequence, Submission};
use crate::catalog::RecordSlot;
use crate::outside::roomy::unanswered_rival;
use crate::{CallId, Context, Saved};

/// The longest that a call waits for answers, and that a record is waited for. It bounds what a stream of pins can
/// cost a stranger's rescue.
const PATIENCE: Duration = Duration::from_secs(2);

/// The RPC server bounds these calls.
pub(crate) struct Anteroom {
    /// A call keeps its claims until its reply, so the next on its coins finds its record.
    queue: CallQueue<Visitor>,
    entered: BTreeMap<CallId, Ticket>,
    /// The calls that no other holds back, when to look at each, and the records that they wait for.
    foremost: BTreeMap<Ticket, Visitor>,
    due: BTreeSet<(Moment, Ticket)>,
    awaited: BTreeSet<(RecordSlot, Option<Ticket>)>,
}

struct Visitor {
    id: CallId,
    submission: Submission,
    sequence: Sequence,
    until: Moment,
    awaits: Option<RecordSlot>,
}

impl Anteroom {
    pub fn new(seed: u64) -> Self {
        let (entered, foremost, due, awaited) = Default::default();
        Self { queue: CallQueue::new(seed), entered, foremost, due, awaited }
    }

    pub fn poll_timeout(&self) -> Moment {
        self.due.first().map_or(Moment::NEVER, |(at, _)| *at)
    }

    /// The builders have said something new of a record.
    pub fn handle_answer(&mut self, slot: RecordSlot) {
        let waiting = self.awaited.range((slot, None)..).take_while(|(other, _)| *other == slot);
        self.due.extend(waiting.filter_map(|(_, ticket)| Some((Moment::START, (*ticket)?))));
    }

    /// Any call has been answered.
    pub fn handle_reply(&mut self, id: CallId) {
        if let Some(ticket) = self.entered.remove(&id) {
            let ready = self.queue.leave(ticket);
            self.bring_forward(ready);
        }
    }

    fn bring_forward(&mut self, ready: impl IntoIterator<Item = (Ticket, Visitor)>) {
        for (ticket, visitor) in ready {
            if self.queue.is_first(ticket) {
                self.foremost.insert(ticket, visitor);
                self.due.insert((Moment::START, ticket));
            } else {
                self.queue.hold(ticket, visitor);
            }
        }
    }
}

impl Saved {
    /// Takes a stranger's call into the line, unless it must wait first.
    pub(crate) fn enter_as_stranger(
        &mut self,
        id: CallId,
        request: Request,
        sequence: Sequence,
        cx: &mut Context<'_>,
    ) {
        let queue = &mut self.anteroom.queue;
        let is_full = || {
            cx.pool.price_when_full().is_some() || cx.pool.floor().cmp_rate(cx.saving_price).is_gt()
        };
        // A call that is to be parked must not wait for its own first try.
        let may_wait = sequence.routing.is_none_or(|routing| !routing.is_parked)
            && (!queue.is_empty() || !cx.is_builder && is_full());
        match request {
            Request::Submit(submission) if may_wait => {
                let (footprint, batch) = (queue.footprint(&submission.txs, None), sequence.batch);
                let until = cx.clock.now + PATIENCE;
                let visitor = Visitor { id, submission, sequence, until, awaits: None };
                let ready = queue.enter(footprint, batch, visitor);
                self.anteroom.bring_forward(ready);
                self.advance_anteroom(cx);
            }
            _ => self.calls.handle_request(id, request, sequence, &mut self.reconciler, cx),
        }
    }

    /// Lets in the calls that need wait no longer.
    pub(crate) fn advance_anteroom(&mut self, cx: &mut Context<'_>) {
        let (Self { anteroom: room, calls, reconciler, .. }, now) = (self, cx.clock.now);
        while room.poll_timeout() <= now
            && let Some((_, ticket)) = room.due.pop_first()
        {
            let Some(mut visitor) = room.foremost.remove(&ticket) else { continue };
            visitor.awaits.take().inspect(|slot| _ = room.awaited.remove(&(*slot, Some(ticket))));
            let rival = unanswered_rival(&visitor.submission.txs, &reconciler.records, cx);
            let wait = rival.map(|(slot, sent_at)| (slot, visitor.until.min(sent_at + PATIENCE)));
            if let Some((slot, until)) = wait.filter(|(_, until)| now < *until) {
                room.awaited.insert((slot, Some(ticket)));
                room.due.insert((until, ticket));
                room.foremost.insert(ticket, Visitor { awaits: Some(slot), ..visitor });
                continue;
            }
            let Visitor { id, submission, sequence, .. } = visitor;
            room.entered.insert(id, ticket);
            calls.handle_request(id, Request::Submit(submission), sequence, reconciler, cx);
            let next = room.queue.pass(ticket);
            room.bring_forward(next);
        }
    }
}
