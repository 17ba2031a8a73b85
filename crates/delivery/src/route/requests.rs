//! Making offers, probes and checks, and counting those that have no answer yet.

use ferro_wire::courier::{CourierMessage, MAX_QUESTIONS, ParcelId, Question};
use ferro_wire::{LinkId, Moment};

use super::{Request, Route, RouteContext, WINDOW, WINDOW_FOR_REPEATS};
use crate::parcel::{Parcel, check_cost_bytes};

/// A check takes no more parcels once it names this many transactions. Four such checks fit the least
/// waste that any builder tolerates.
const NAMES_PER_CHECK: usize = 16;
/// A probe goes alone, so it can name more: sixteen rescues.
const NAMES_PER_PROBE: usize = 32;

impl Route {
    pub(super) fn send_new(&mut self, link: LinkId, at: &mut RouteContext<'_>) {
        while !self.fresh.is_empty()
            && self.answers.is_greeted()
            && self.lane.is_open(at.now)
            && at.now >= self.waste.solvent_at()
            && let Some(id) = self
                .fresh
                .iter()
                .take(MAX_QUESTIONS)
                .copied()
                .find(|id| at.parcels.get(id).is_some_and(Parcel::is_package))
        {
            self.fresh.remove(&id);
            if !self.is_offered(id) {
                at.stats.offers += 1;
                self.lane.offer(id, &at.parcels[&id].contents, at.outbox, at.now);
            }
        }
        // A builder that refuses much of what we send reads our link slowly. So less is kept in
        // flight, or the best parcels would queue behind the rest.
        let window = if at.now < self.waste.solvent_at() { WINDOW_FOR_REPEATS } else { WINDOW };
        self.backlog.review(at.now);
        if self.backlog.is_narrow() {
            // There all parcels are asked after, the best first.
            while let Some(id) = self.burst.pop_first() {
                self.offer_at_once(id, at.parcels.len());
            }
        }
        while self.has_room(window) {
            let may_offer = self.backlog.has_room(self.fresh.len());
            let next =
                self.wanted.pop_first().or_else(|| may_offer.then(|| self.fresh.pop_first())?);
            let Some(id) = next else { break };
            self.offer(link, id, false, at);
        }
        while self.wanted.is_empty() && self.backlog.may_probe(self.fresh.len()) {
            self.probe(link, at);
        }
        while self.has_room(window)
            && self.burst.len() >= if self.backlog.is_probing() { MAX_QUESTIONS } else { 1 }
        {
            self.probe(link, at);
        }
        if self.backlog.tests_at() <= at.now {
            (0..2).for_each(|_| self.probe(link, at));
            self.backlog.note_test();
        }
    }

    /// Asks after the best of the new parcels, if there are any.
    fn probe(&mut self, link: LinkId, at: &mut RouteContext<'_>) {
        let (mut questions, mut names) = (Vec::new(), 0);
        while questions.len() < MAX_QUESTIONS
            && names < NAMES_PER_PROBE
            && let Some(id) = self.fresh.pop_first().or_else(|| self.burst.pop_first())
        {
            let question = at.parcels.get(&id).and_then(|it| Question::new(id, &it.contents.txs));
            names += question.as_ref().map_or(NAMES_PER_PROBE, |it| it.names.len());
            self.wanted.extend(question.is_none().then_some(id));
            questions.extend(question);
        }
        self.ask(link, questions, false, at);
        self.backlog.note_probe();
    }

    pub(super) fn offer(
        &mut self,
        link: LinkId,
        id: ParcelId,
        is_repeat: bool,
        at: &mut RouteContext<'_>,
    ) {
        let Some(parcel) = at
            .parcels
            .get(&id)
            .filter(|parcel| parcel.is_for(self.answers.bit) && !self.is_offered(id))
        else {
            return;
        };
        let request = self.begin_request(parcel.contents.cost_bytes(), is_repeat, true, at.now);
        self.offers.insert(id, request);
        at.stats.offers += 1;
        at.outbox.send(link, CourierMessage::Offer(id, parcel.contents.whole()));
    }

    /// Asks after the next few parcels that are due. One that cannot be asked after is offered instead.
    pub(super) fn check(&mut self, link: LinkId, at: &mut RouteContext<'_>) {
        let (mut questions, mut names) = (Vec::new(), 0);
        while questions.len() < MAX_QUESTIONS
            && names < NAMES_PER_CHECK
            && let Some(id) = self.rounds.pop()
        {
            let is_wanted = |it: &&Parcel| !self.is_offered(id) && !self.answers.is_done(id, it);
            let Some(parcel) = at.parcels.get(&id).filter(is_wanted) else { continue };
            let Some(question) = Question::new(id, &parcel.contents.txs) else {
                self.again.insert(id);
                continue;
            };
            names += question.names.len();
            questions.push(question);
        }
        if !questions.is_empty() {
            self.ask(link, questions, true, at);
        }
    }

    fn ask(
        &mut self,
        link: LinkId,
        questions: Vec<Question>,
        is_repeat: bool,
        at: &mut RouteContext<'_>,
    ) {
        let bytes = check_cost_bytes(questions.iter().map(|it| it.names.len()).sum());
        let request = self.begin_request(bytes, is_repeat, false, at.now);
        self.checks.push_back((questions.iter().map(|it| it.id).collect(), request));
        self.asking.spend(bytes, at.now);
        at.stats.asks += questions.len() as u64;
        at.outbox.send(link, CourierMessage::Check(questions));
    }

    fn begin_request(
        &mut self,
        bytes: u64,
        is_repeat: bool,
        is_offer: bool,
        now: Moment,
    ) -> Request {
        if self.in_flight() == 0 {
            self.owes_since = now;
        }
        let repeat = is_repeat.then(|| self.repeats.note_request(is_offer, now));
        if !is_repeat {
            self.repeats.note_new_parcel(now);
            self.backlog.note_request(now);
        }
        self.in_flight_bytes += bytes;
        Request { bytes, repeat, mark: self.backlog.mark() }
    }

    pub(super) fn end_request(&mut self, Request { bytes, repeat, mark }: Request, now: Moment) {
        self.backlog.note_answer(mark, now);
        match repeat {
            Some(repeat) => self.repeats.note_answer(repeat, now),
            None => self.repeats.note_new_parcel_answered(),
        }
        self.in_flight_bytes -= bytes;
        self.owes_since = now;
        self.is_second_try &= self.has_new_parcel();
    }
}
