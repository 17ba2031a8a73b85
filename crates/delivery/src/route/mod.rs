//! What one builder has been sent, and what it is to be sent next.

mod lane;
mod requests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ferro_wire::Moment;
use ferro_wire::courier::{Answer, BuilderSet, BuildersTip, Checked, ParcelId, Priority};

use self::lane::Lane;
use super::answers::Answers;
use super::backlog::{Backlog, Mark};
use super::dialer::Dialer;
use super::parcel::Parcel;
use super::repeats::{Repeat, Repeats};
use super::rounds::Rounds;
use super::turns::Turns;
use ferro_relay::Budget;
use ferro_relay::{CloseReason, Outbox};

/// Unanswered requests allowed for new parcels: 8,000 a second on the longest path fit. The bounds
/// keep a builder that does not read from filling our send buffer.
const WINDOW: Window = Window { requests: 4096, bytes: 3 << 20 };
/// Repeats stop far earlier, so that a new parcel never queues behind many of them.
const WINDOW_FOR_REPEATS: Window = Window { requests: 128, bytes: 64 << 10 };
/// The length of each queue. What does not fit is found by the rounds, so a dead builder costs no
/// memory for each parcel.
const MAX_QUEUED: usize = 4096;
/// The same for new parcels. A large operator's closes for one block fit, and so wait for no round.
const MAX_FRESH: usize = 32_768;
/// Behind this many unanswered new parcels, a payment is asked after before it is offered. Gossip has brought
/// most of such a burst by then, and a rescue would wait while they were all read.
const BURST: usize = 32;
/// A notice has a parcel offered again at most once in this time. Otherwise a rival's bump loop would
/// make us send it once every round trip.
const REST: Duration = Duration::from_millis(400);
/// Second offers stop while refused offers exceed this. It bounds what a rival's bump loop can make us
/// send to a builder that is idle enough to read it all. Checks have as much of their own, so that a few
/// large parcels that stay pinned do not hold them up.
const WASTE_BYTES_PER_S: u64 = 96 << 10;
const WASTE_BYTES_BURST: u64 = 1 << 20;
/// The parcels under the builder's floor that are offered all the same in each round, since what a
/// parcel pays changes with its relatives.
const LONG_SHOTS_PER_ROUND: usize = 16;
/// The refused parcels that join a round out of turn. A builder vouches for its receipts, but not for those.
const REFUSALS_PER_ROUND: usize = 128;
/// A link that has been silent about a new parcel for this long, which is well over any round trip, may
/// have been cut. When its path is back, a new dial gets through sooner than TCP sends lost bytes again.
const SILENCE: Duration = Duration::from_secs(1);
/// The same for a repeat, beyond any wait that the builder asked for. With the time between rounds, it leaves
/// a second or so of the ten to mend a loss whose notice was lost too.
const SILENCE_ON_REPEATS: Duration = Duration::from_secs(5);
/// A builder that owes answers and is silent for this long is dialled afresh.
const PATIENCE: Duration = Duration::from_secs(15);

/// The courier's dealings with one builder.
#[derive(Debug)]
pub(super) struct Route {
    pub(super) dialer: Dialer,
    pub(super) lane: Lane,
    pub(super) answers: Answers,
    pub(super) rounds: Rounds,
    pub(super) repeats: Repeats,
    /// The builders that it has a gossip link to, once it has said on this link that it is ready.
    pub(super) fellows: Option<BuilderSet>,
    /// The tip that it last named.
    tip: Option<BuildersTip>,
    /// Parcels that have not been offered yet.
    fresh: BTreeSet<ParcelId>,
    /// Payments that wait for a probe.
    burst: BTreeSet<ParcelId>,
    /// Those that a probe has found lacking.
    wanted: BTreeSet<ParcelId>,
    backlog: Backlog,
    /// Parcels to offer again, now and after a rest.
    again: Turns,
    resting: BTreeSet<ParcelId>,
    rest_ends_at: Moment,
    long_shots_left: usize,
    /// Checks and second offers take turns.
    is_checks_turn: bool,
    waste: Budget,
    asking: Budget,
    offers: BTreeMap<ParcelId, Request>,
    /// The checks that have no answer yet, oldest first.
    checks: VecDeque<(Vec<ParcelId>, Request)>,
    in_flight_bytes: u64,
    owes_since: Moment,
    /// Whether what it has sent would be read sooner on a new link.
    is_stuck: bool,
    /// Whether this link took the place of a stuck one, and has had new parcels waiting ever since.
    /// Then the builder is slow, and yet another link would only lose our place.
    is_second_try: bool,
}

/// What a route works with for the length of one call.
pub(super) struct RouteContext<'a> {
    pub(super) parcels: &'a BTreeMap<ParcelId, Parcel>,
    pub(super) stats: &'a mut CourierStats,
    pub(super) outbox: &'a mut Outbox,
    pub(super) now: Moment,
}

/// An offer or a check that has no answer yet.
#[derive(Clone, Copy, Debug)]
struct Request {
    bytes: u64,
    /// Present for any but a parcel's first offer, or a probe.
    repeat: Option<Repeat>,
    mark: Mark,
}

#[derive(Clone, Copy)]
struct Window {
    requests: usize,
    bytes: u64,
}

impl Route {
    pub(super) fn new(dialer: Dialer, bit: BuilderSet, period: Duration, now: Moment) -> Self {
        Self {
            lane: Lane::new(dialer.for_rescues()),
            dialer,
            answers: Answers::of(bit),
            rounds: Rounds::new(period),
            repeats: Repeats::default(),
            fellows: None,
            tip: None,
            fresh: BTreeSet::new(),
            burst: BTreeSet::new(),
            wanted: BTreeSet::new(),
            backlog: Backlog::new(),
            again: Turns::default(),
            resting: BTreeSet::new(),
            rest_ends_at: now,
            long_shots_left: 0,
            is_checks_turn: false,
            waste: Budget::new(WASTE_BYTES_PER_S, WASTE_BYTES_BURST, now),
            asking: Budget::new(WASTE_BYTES_PER_S, WASTE_BYTES_BURST, now),
            offers: BTreeMap::new(),
            checks: VecDeque::new(),
            in_flight_bytes: 0,
            owes_since: now,
            is_stuck: false,
            is_second_try: false,
        }
    }

    pub(super) fn offer_at_once(&mut self, id: ParcelId, parcel_count: usize) {
        self.dialer.hurry();
        self.fresh.insert(id);
        if self.fresh.len() > MAX_FRESH {
            self.fresh.pop_last();
            self.rounds.hurry(parcel_count);
        }
    }

    pub(super) fn offer_payment(&mut self, id: ParcelId, parcel_count: usize) {
        let is_burst = self.in_flight() - self.repeats.unanswered() >= BURST;
        if is_burst && self.burst.len() < MAX_QUEUED {
            self.burst.insert(id);
        } else {
            self.offer_at_once(id, parcel_count);
        }
    }

    /// Leaves room in the queue for what the rounds find, however many notices come.
    pub(super) fn offer_after_rest(&mut self, id: ParcelId) {
        if self.dialer.link().is_some() && self.resting.len() + self.again.len() < MAX_QUEUED / 2 {
            self.resting.insert(id);
        }
    }

    pub(super) fn forget(&mut self, id: ParcelId, parcel: &Parcel) {
        self.answers.forget(id, parcel);
        self.fresh.remove(&id);
        self.burst.remove(&id);
        self.wanted.remove(&id);
        self.again.remove(id);
    }

    /// What a builder has refused on another tip is as good as new, so it waits behind no repeat.
    pub(super) fn handle_tip(&mut self, tip: BuildersTip, parcels: &BTreeMap<ParcelId, Parcel>) {
        if self.tip.replace(tip).is_some_and(|old| old != tip) {
            let is_open_package = |id: &ParcelId| {
                parcels.get(id).is_some_and(|parcel| parcel.is_package() && !parcel.is_confirmed)
            };
            let refused = self.answers.refused_above_floor().filter(is_open_package);
            self.fresh.extend(refused.take(REFUSALS_PER_ROUND));
        }
    }

    pub(super) fn handle_floor(&mut self, floor: Priority) {
        self.answers.note_floor(floor).into_iter().for_each(|id| self.offer_after_rest(id));
    }

    /// Voids every receipt: the builder may have restarted, and it no longer watches for us. A parcel
    /// whose first offer was lost is new again, so that evicting a link does not hold a rescue back.
    pub(super) fn handle_link_down(&mut self, parcel_count: usize) {
        self.is_second_try = self.is_stuck;
        self.answers.handle_link_down();
        (self.fellows, self.again, self.resting) = Default::default();
        let offers = std::mem::take(&mut self.offers).into_iter().map(|(id, it)| (vec![id], it));
        let requests = offers.chain(std::mem::take(&mut self.checks));
        let lost = requests.filter(|(_, it)| it.repeat.is_none()).flat_map(|(ids, _)| ids);
        for id in
            lost.chain(std::mem::take(&mut self.wanted)).chain(std::mem::take(&mut self.burst))
        {
            self.offer_at_once(id, parcel_count);
        }
        self.backlog.handle_link_down();
        self.in_flight_bytes = 0;
        self.repeats.handle_link_down();
    }

    /// Notes the answer to an offer, and returns whether it says something new. One to no offer is
    /// ignored.
    pub(super) fn handle_receipt(
        &mut self,
        id: ParcelId,
        answer: Answer,
        at: &RouteContext<'_>,
    ) -> bool {
        let request = self.offers.remove(&id).inspect(|request| self.end_request(*request, at.now));
        let bytes =
            request.map(|request| request.bytes).or_else(|| self.lane.note_answer(id, at.now));
        let Some(bytes) = bytes else { return false };
        let Some(parcel) = at.parcels.get(&id) else { return false };
        // New parcels are sent even when the budget is spent. They must not run up so much debt
        // that repeats stop for long.
        if answer != Answer::Holding && self.waste.solvent_at() <= at.now + REST {
            self.waste.spend(bytes, at.now);
        }
        match answer {
            Answer::Holding => self.note_held(id, parcel, at.now),
            Answer::Later => {
                self.handle_notice(id, parcel);
                false
            }
            Answer::Refused(refusal) => {
                let is_news = self.answers.last_refusal(id) != Some(&refusal);
                self.answers.note_lacking(parcel);
                self.answers.note_refusal(id, refusal, at.now);
                is_news
            }
        }
    }

    /// Notes the answer to the oldest check, and returns the parcels that are newly held. A builder
    /// greets us with an answer to none.
    pub(super) fn handle_checked(
        &mut self,
        answer: Checked,
        at: &RouteContext<'_>,
    ) -> Vec<ParcelId> {
        let is_greeting = !self.answers.is_greeted();
        if self.answers.note_lapses(answer.lapses, at.now) {
            self.rounds.handle_lapse(at.parcels.len());
        }
        let Some((ids, request)) = self.checks.pop_front_if(|_| !is_greeting) else {
            return Vec::new();
        };
        if request.repeat.is_none() {
            self.backlog.note_probe_answered();
        }
        let mut news = Vec::new();
        for (bit, id) in ids.into_iter().enumerate() {
            let Some(parcel) = at.parcels.get(&id) else { continue };
            if answer.held >> bit & 1 == 1 {
                news.extend(self.note_held(id, parcel, at.now).then_some(id));
                continue;
            }
            self.answers.note_lacking(parcel);
            let is_long_shot = self.answers.is_long_shot(id, at.now);
            if request.repeat.is_none() {
                self.wanted.insert(id);
            } else if !is_long_shot || self.long_shots_left > 0 {
                self.long_shots_left -= usize::from(is_long_shot);
                self.again.insert(id);
            }
        }
        self.end_request(request, at.now);
        news
    }

    pub(super) fn handle_notice(&mut self, id: ParcelId, parcel: &Parcel) {
        self.answers.note_lacking(parcel);
        // The link keeps order, so an answer that is still owed will be newer than this notice.
        if !self.is_offered(id) {
            self.offer_after_rest(id);
        }
    }

    /// Sends all that the windows and the budget allow.
    pub(super) fn send(&mut self, at: &mut RouteContext<'_>) {
        if self.lane.stuck_at() <= at.now || !self.answers.is_greeted() {
            for id in self.lane.give_up(at.outbox, at.now) {
                self.offer_at_once(id, at.parcels.len());
            }
        }
        let Some(link) = self.dialer.link() else { return };
        if self.in_flight() > 0 && at.now - self.owes_since >= PATIENCE {
            return at.outbox.close(link, CloseReason::Unwanted("the builder does not answer"));
        }
        self.send_new(link, at);
        if !self.resting.is_empty() && at.now >= self.rest_ends_at {
            self.rest_ends_at = at.now + REST;
            std::mem::take(&mut self.resting).into_iter().for_each(|id| self.again.insert(id));
        }
        let (may_walk, answers) = (self.may_walk(), &self.answers);
        if self.rounds.advance(at.parcels, |id, it| answers.is_done(id, it), may_walk, at.now) {
            self.long_shots_left = LONG_SHOTS_PER_ROUND;
            let is_open = |id: &ParcelId| at.parcels.get(id).is_some_and(|it| !it.is_confirmed);
            let aging = self.answers.aging_refusals(at.now).filter(is_open);
            aging.take(REFUSALS_PER_ROUND).for_each(|id| self.rounds.add(id, at.parcels.len()));
        }
        let is_paused = self.has_new_parcel() && self.repeats.is_link_stuck(at.now);
        self.is_stuck = is_paused || self.stuck_at() <= at.now;
        self.dialer.seek_replacement(self.is_stuck, at.now, at.outbox);
        while self.has_room_for_repeat() {
            let may_check = self.rounds.has_due(false) && at.now >= self.checks_resume_at();
            self.is_checks_turn = !self.is_checks_turn && may_check;
            let cost = |id| at.parcels.get(&id).map_or(0, |it| it.contents.cost_bytes());
            if !self.is_checks_turn
                && at.now >= self.offers_resume_at()
                && let Some(id) = self.again.pop(cost)
            {
                self.offer(link, id, true, at);
            } else if may_check {
                self.check(link, at);
            } else {
                break;
            }
        }
        if !self.has_repeats() && self.checks.is_empty() {
            self.repeats.end_run();
        }
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        if self.dialer.link().is_none() {
            return Moment::NEVER;
        }
        let has_room = self.has_room_for_repeat();
        let timers = [
            (self.in_flight() > 0, self.owes_since + PATIENCE),
            (!self.is_stuck, self.stuck_at()),
            (true, self.backlog.tests_at().min(self.lane.stuck_at())),
            (self.is_stuck, self.dialer.may_replace_at()),
            (!self.resting.is_empty(), self.rest_ends_at),
            (has_room && !self.again.is_empty(), self.offers_resume_at()),
            (has_room && self.rounds.has_due(self.may_walk()), self.checks_resume_at()),
        ];
        let set = timers.iter().filter(|(is_set, _)| *is_set);
        set.fold(self.rounds.next_at(), |min, it| min.min(it.1))
    }

    /// Returns whether that is news.
    fn note_held(&mut self, id: ParcelId, parcel: &Parcel, now: Moment) -> bool {
        let is_news = !self.answers.was_held(parcel);
        self.answers.note_held(id, parcel, now);
        self.again.remove(id);
        is_news
    }

    fn is_offered(&self, id: ParcelId) -> bool {
        self.offers.contains_key(&id) || self.lane.has(id)
    }

    fn in_flight(&self) -> usize {
        self.offers.len() + self.checks.len()
    }

    /// When a new link will be quicker, unless more answers come.
    fn stuck_at(&self) -> Moment {
        let is_patient = self.is_second_try || self.in_flight() == 0;
        let silent_at = |time| if is_patient { Moment::NEVER } else { time };
        if !self.has_new_parcel() {
            return silent_at(self.owes_since.max(self.repeats.resume_at()) + SILENCE_ON_REPEATS);
        }
        if self.backlog.is_stuck() && !self.is_second_try {
            return Moment::START;
        }
        silent_at(self.owes_since + SILENCE).min(self.repeats.stuck_at())
    }

    fn has_new_parcel(&self) -> bool {
        !self.fresh.is_empty()
            || !self.burst.is_empty()
            || !self.wanted.is_empty()
            || self.in_flight() > self.repeats.unanswered()
    }

    fn may_walk(&self) -> bool {
        self.again.len() < MAX_QUEUED
    }

    fn has_repeats(&self) -> bool {
        !self.again.is_empty() || self.rounds.has_due(self.may_walk())
    }

    fn has_room_for_repeat(&self) -> bool {
        let waits =
            self.has_new_parcel() && self.repeats.unanswered() >= self.backlog.room_for_repeats();
        !waits && self.has_room(WINDOW_FOR_REPEATS) && self.repeats.has_room()
    }

    fn offers_resume_at(&self) -> Moment {
        self.waste.solvent_at().max(self.repeats.resume_at())
    }

    fn checks_resume_at(&self) -> Moment {
        self.asking.solvent_at().max(self.repeats.resume_at())
    }

    fn has_room(&self, window: Window) -> bool {
        self.in_flight() < window.requests && self.in_flight_bytes < window.bytes
    }
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CourierStats {
    /// Packages sent, once for each builder.
    pub offers: u64,
    /// Packages asked after, once for each builder.
    pub asks: u64,
    /// Times that a builder said its answer was out of date.
    pub notices: u64,
}
