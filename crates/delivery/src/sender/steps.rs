//! The loop's steps, and the timers that lead from one to the next.
//!
//! A parcel that builders owe an answer has an *attempt*, whose timer leads to the next way. A *round* goes
//! through all parcels, and asks wherever a builder is not known to have the last word. It also asks each builder
//! about the best parcel that it has answered for, and about a few in turn, so that it vouches for the rest.

use std::ops::Bound;
use std::time::Duration;

use ferro_pool::Pool;
use ferro_relay::heartbeats::bit_of;
use ferro_wire::courier::{BuilderSet, ParcelId};
use ferro_wire::{LinkId, Moment};
use rand::Rng;

use super::Sender;
use super::silences::FollowUp;
use crate::builders::missing;
use crate::parcel::{Answers, Attempt};
use crate::refusals::{Prospect, Refused};
use crate::{Context, Courier};

/// The least that answers are waited for, for a patient parcel and for an urgent one, and the most. In between
/// it is twice what they have lately taken.
pub(super) const LEAST_WAITS: [Duration; 2] =
    [Duration::from_millis(1_500), Duration::from_millis(800)];
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const SLOW: Duration = Duration::from_millis(1_100);
/// The longest that a rescue's first retry waits for a builder that is slow by every way.
const SPARED_FOR: Duration = Duration::from_secs(5);
/// The payments that go by courier before their time is up, or to builders that do sign for others. Those are
/// overloaded, and would otherwise be sent all the traffic a second time. Half is kept for new payments.
pub(super) const DOUBTFUL_PAYMENTS: (u64, u64) = (4, 128);
/// The least and the most time between rounds. Nodes that a block has set going together drift apart.
const ROUND: [Duration; 2] = [Duration::from_secs(3), Duration::from_millis(3_600)];
/// The least time between the loop's turns, unless one leaves work undone.
const TURN: Duration = Duration::from_millis(50);
/// A notice has a parcel sent again at most once in this time, however fast a rival's bump loop displaces it.
const REST: Duration = Duration::from_millis(400);
/// A payment goes by courier once builders have been silent for this long. That takes under two seconds more.
const LAST_RESORT: Duration = Duration::from_millis(7_500);
/// The same for one that had been delivered, since its loss may have taken a round to notice.
const LAST_RESORT_AGAIN: Duration = Duration::from_millis(4_500);
/// No carrier leads to a builder that has signed nothing for us in this time.
const UNREACHED: Duration = Duration::from_secs(7);
/// What a package pays changes with its relatives. So each round offers this many that floors seem to keep out,
/// and any other after this long.
const LONG_SHOTS: (usize, Duration) = (16, Duration::from_secs(60));
/// A parcel that is sure of a hint is repeated to one builder no faster than this, in bytes a second, or than a long shot.
const POOR_BYTES: u32 = 4 << 10;
/// The wait between tries for a quote stops growing at about an hour.
const MAX_DOUBLINGS: u8 = 10;
/// The parcels that a round asks after in turn, on average.
const IN_TURN: u64 = 2;
/// The attempts that one turn looks at, and the parcels that it takes a round through.
const LOOKS_PER_TURN: usize = 512;
const REVIEWS_PER_TURN: usize = 4_096;

#[derive(Default)]
pub(super) struct Timers {
    /// The builders for which a round is wanted before its time.
    pub hurried: BuilderSet,
    round: Option<Round>,
    rounds: u64,
    next_round_at: Moment,
    next_turn_at: Moment,
    rest_ends_at: Moment,
    has_stalled: bool,
    /// Until when the last attempt that most builders left unanswered is held against them.
    unanswered_until: Moment,
    /// The same for one during which they signed for nothing else either.
    unreached_until: Moment,
}

struct Round {
    builders: BuilderSet,
    is_regular: bool,
    last: Option<ParcelId>,
    /// The builders that are yet to be asked: directly, and through carriers about a payment and about a package.
    unasked: [BuilderSet; 3],
    long_shots: usize,
    /// The parcels that it has sent in spite of floors, so that wallets are not shown an old reason.
    second_opinions: usize,
}

impl Sender {
    pub fn poll_timeout(&self) -> Moment {
        self.turn_at().min(self.courier.poll_timeout())
    }

    pub fn handle_timeout(&mut self, cx: &mut Context<'_>) {
        if self.turn_at() <= cx.now {
            self.take_turn(cx);
        }
        self.courier.handle_timeout(&self.parcels, cx.outbox, cx.now);
    }

    /// Whether most builders have lately answered in time.
    pub fn is_answered(&self, now: Moment) -> bool {
        self.timers.unanswered_until <= now
    }

    /// Whether most builders may be out of reach, so that no single one can be left to pass a request on.
    pub(super) fn may_be_split(&self, now: Moment) -> bool {
        now < self.timers.unreached_until
    }

    /// Brings the next round forward.
    pub fn hurry_round(&mut self) {
        self.timers.next_round_at = Moment::START;
    }

    pub(super) fn plan_round(&mut self, now: Moment) {
        self.timers.next_round_at = now + self.rng.random_range(ROUND[0]..ROUND[1]);
        self.timers.hurried = 0;
    }

    pub(super) fn wait(&self, is_urgent: bool) -> Duration {
        (2 * self.lags[usize::from(is_urgent)])
            .clamp(LEAST_WAITS[usize::from(is_urgent)], LONGEST_WAIT)
    }

    /// Whether patient answers take so long that the builders must be busy.
    pub(super) fn is_slow(&self) -> bool {
        self.lags[0] > SLOW
    }

    /// Asks these builders about a parcel, each by the best way.
    pub(super) fn ask(&mut self, id: ParcelId, builders: BuilderSet, now: Moment) {
        if builders == 0 {
            return;
        }
        let [direct, carried] = self.ways(id, builders & !self.in_line_at(id, builders, now), now);
        self.courier.ask(id, direct);
        let unreached = self.builders.unreached(carried, now.earlier_by(UNREACHED));
        let running = self.builders.running(now);
        self.ask_by_carrier(id, carried & running & !unreached | missing(running, unreached));
    }

    /// Sends a parcel to those of these builders that may take it. Returns those that are not expected to.
    pub(super) fn mend(&mut self, id: ParcelId, builders: BuilderSet, now: Moment) -> BuilderSet {
        let parcel = &self.parcels[&id];
        // A package's wallet wants the quote at once. A payment's waits for a round.
        let quoted = parcel.answers.refusals.by(|it| now - it.at < LONG_SHOTS.1);
        let wanting = self.builders.taking(parcel.priority, now)
            | if parcel.is_package { !quoted } else { 0 };
        // A builder that goes on lacking it is left to the timer, or it could have the parcel sent without end.
        let resent = parcel.attempt.as_ref().map_or(0, |attempt| attempt.resent);
        let rest =
            (Duration::from_secs(parcel.contents.cost_bytes()) / POOR_BYTES).min(LONG_SHOTS.1);
        let poor = parcel.answers.refusals.by(|it| it.prospect == Prospect::Poor);
        let resting = poor & parcel.answers.refusals.by(|it| it.is_hint_sure && now - it.at < rest);
        let [direct, carried] = self.ways(id, builders & wanting & !resting, now);
        self.offer_again(id, [direct, carried & !resent]);
        builders & (!wanting | poor)
    }

    fn offer_again(&mut self, id: ParcelId, [direct, carried]: [BuilderSet; 2]) {
        for (prospect, builders) in self.parcels[&id].answers.refusals.prospects(direct) {
            self.courier.offer_again(id, builders, prospect);
        }
        self.resend_by_carrier(id, carried);
    }

    /// Sends a parcel to one builder as if for the first time.
    pub(super) fn send_anew(&mut self, id: ParcelId, builder: BuilderSet, now: Moment) {
        let [direct, carried] = self.ways(id, builder, now);
        self.parcels.entry(id).and_modify(|parcel| parcel.is_new |= carried != 0);
        self.courier.offer_first(id, direct);
        self.resend_by_carrier(id, carried);
    }

    /// Waits for the answers to a parcel that its wallet has just handed over.
    pub(super) fn begin_delivery(
        &mut self,
        id: ParcelId,
        builders: BuilderSet,
        carrier: Option<LinkId>,
        now: Moment,
    ) {
        self.parcels.entry(id).and_modify(|parcel| parcel.is_new = true);
        self.expect(id, builders, carrier, now).silent |= builders;
    }

    /// Begins to wait for these builders, unless the parcel is waiting already.
    pub(super) fn expect(
        &mut self,
        id: ParcelId,
        silent: BuilderSet,
        carrier: Option<LinkId>,
        now: Moment,
    ) -> &mut Attempt {
        let waits = [false, true].map(|is_urgent| self.wait(is_urgent));
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        let due_at = now + waits[usize::from(parcel.is_urgent && parcel.is_new)];
        parcel.attempt.get_or_insert_with(|| {
            self.due.insert((due_at, id));
            let answers_left = silent.count_ones().div_ceil(2);
            Box::new(Attempt {
                silent,
                answers_left,
                began_at: now,
                due_at,
                carrier,
                ..Attempt::default()
            })
        })
    }

    /// A builder holds or refuses a parcel.
    pub(super) fn note_answered(
        &mut self,
        id: ParcelId,
        builder: BuilderSet,
        carrier: Option<LinkId>,
        now: Moment,
    ) {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        parcel.answered_at = now;
        // A retry that works costs little, or a fallen floor would let payments in slowly.
        let is_last = parcel.attempt.as_ref().is_some_and(|attempt| attempt.resent == builder);
        if is_last && parcel.answers.holding & builder != 0 {
            self.retries[Prospect::Good as usize][usize::from(parcel.is_urgent)]
                .refund(parcel.contents.cost_bytes() * 7 / 8);
        }
        if parcel.is_confirmed {
            parcel.done |= builder & !parcel.answers.refusals.by(Refused::depends_on_tip);
            if parcel.done == BuilderSet::MAX {
                return self.forget(id);
            }
        }
        let Some(attempt) = parcel.attempt.as_mut().filter(|attempt| attempt.silent & builder != 0)
        else {
            return;
        };
        let took = now - attempt.began_at;
        if !attempt.is_pursued && took <= SLOW {
            self.silences.end(builder);
        } else if attempt.retried & parcel.direct & builder != 0
            && self.courier.lagging(now) & builder != 0
        {
            self.silences.note_race(builder, carrier.is_some(), now);
        }
        (attempt.silent, attempt.resent) = (attempt.silent & !builder, attempt.resent & !builder);
        if attempt.answers_left == 1 {
            let lag = &mut self.lags[usize::from(parcel.is_urgent && parcel.is_new)];
            *lag = (7 * *lag + if attempt.is_pursued { *lag } else { took.min(LONGEST_WAIT) }) / 8;
            if let Some(link) = carrier {
                self.neighbours.note_success(
                    link,
                    parcel.is_package && parcel.is_new,
                    attempt.retries > 0,
                    now,
                );
            }
        }
        let search = attempt.search.filter(|_| attempt.answers_left == 1);
        attempt.answers_left = attempt.answers_left.saturating_sub(1);
        if attempt.silent == 0 {
            self.end_attempt(id);
        }
        search.into_iter().for_each(|occasion| self.note_found(id, occasion, now));
    }

    pub(super) fn end_attempt(&mut self, id: ParcelId) {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        if let Some(attempt) = parcel.attempt.take() {
            self.due.remove(&(attempt.due_at, id));
            parcel.is_new = false;
        }
    }

    /// Those of `builders` to which the courier can take a parcel, and those for which it needs a carrier.
    fn ways(&self, id: ParcelId, builders: BuilderSet, now: Moment) -> [BuilderSet; 2] {
        let parcel = &self.parcels[&id];
        let (builders, may_be_carried) =
            (builders & !parcel.done, self.may_be_carried(parcel.is_package));
        let carried =
            if may_be_carried { !(parcel.direct & self.courier.answering(now)) } else { 0 };
        [builders & parcel.direct & self.courier.linked(), builders & carried]
    }

    /// Those of `builders` that are working through this parcel's herd. Questions and copies would only slow them.
    fn in_line_at(&self, id: ParcelId, builders: BuilderSet, now: Moment) -> BuilderSet {
        if self.parcels[&id].is_in_herd { self.courier.coming_to(id, builders, now) } else { 0 }
    }

    fn turn_at(&self) -> Moment {
        let Timers { hurried, round, next_round_at, next_turn_at, rest_ends_at, .. } = &self.timers;
        if self.parcels.is_empty() {
            return Moment::NEVER;
        }
        let timers = [
            self.due.first().map(|(at, _)| *at),
            (!self.noticed.is_empty()).then_some(*rest_ends_at),
            (*hurried != 0 || round.is_some()).then_some(Moment::START),
        ];
        timers
            .into_iter()
            .flatten()
            .fold(self.carrying_at().min(*next_round_at), Moment::min)
            .max(*next_turn_at)
    }

    fn take_turn(&mut self, cx: &mut Context<'_>) {
        let now = cx.now;
        let look_at = self.due.first().map_or(now, |(at, _)| self.timers.next_turn_at.max(*at));
        self.timers.next_turn_at = now + TURN;
        // After a stall of ours, nobody counts as silent until the answers that waited have been read.
        if now - look_at > 10 * TURN && !std::mem::replace(&mut self.timers.has_stalled, true) {
            self.timers.next_turn_at = now + 6 * TURN;
            return;
        }
        self.timers.has_stalled = false;
        for looks in 1.. {
            let Some(&(_, id)) = self.due.first().filter(|(at, _)| *at <= now) else { break };
            self.look(id, cx);
            if looks == LOOKS_PER_TURN {
                self.timers.next_turn_at = now;
                break;
            }
        }
        if !self.noticed.is_empty() && self.timers.rest_ends_at <= now {
            self.heed_notices(now);
        }
        self.advance_round(cx.pool, now);
        self.carry_queued(cx);
    }

    fn heed_notices(&mut self, now: Moment) {
        for _ in 0..LOOKS_PER_TURN {
            let Some((id, builders)) = self.noticed.pop_first() else {
                self.timers.rest_ends_at = now + REST;
                return;
            };
            self.change_answers(id, |answers| answers.refusals.doubt(builders, Prospect::Good));
            let kept_out = self.mend(id, builders & !self.parcels[&id].answers.holding, now);
            self.ask(id, kept_out, now);
        }
    }

    fn advance_round(&mut self, pool: &Pool, now: Moment) {
        let Some(mut round) = self.timers.round.take().or_else(|| self.begin_round(now)) else {
            return;
        };
        let rest = self
            .parcels
            .range((round.last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let reachable = round.builders & (self.builders.running(now) | self.courier.linked());
        let (turns, mut found) = ((self.parcels.len() as u64).div_ceil(IN_TURN), Vec::new());
        let (mut outdated, mut unquoted, mut recounted) = (Vec::new(), Vec::new(), Vec::new());
        for (&id, parcel) in rest.take(REVIEWS_PER_TURN) {
            round.last = Some(id);
            let first_attempt = parcel.attempt.as_ref().filter(|attempt| attempt.retries == 0);
            let awaited = first_attempt.map_or(0, |attempt| attempt.silent);
            let (builders, answers) = (reachable & !awaited, &parcel.answers);
            let [counting, sure] = parcel.answered(self.builders.others, &self.vouchings, now);
            recounted.extend(self.newly_expired(parcel, counting).map(|expired| (id, expired)));
            let sure = sure & builders;
            let (mut asked, mut offered) = (builders & !sure, 0);
            let absent = sure & !answers.holding;
            let taking = if absent == 0 { 0 } else { self.builders.taking(parcel.priority, now) };
            asked |= absent & taking;
            if absent & !taking != 0 {
                // Gossip may have brought it under a lower floor or with a stranger's child, and the hint be lost.
                let priority = parcel.priority.max(parcel.contents.priority_in(pool));
                asked |= absent & self.builders.lately_taking(priority, now);
            }
            if round.is_regular && !parcel.is_confirmed {
                let [direct, carried @ ..] = &mut round.unasked;
                let carried = &mut carried[usize::from(parcel.is_package)];
                let is_in_turn = id.serial.wrapping_add(self.timers.rounds).is_multiple_of(turns);
                asked |= if is_in_turn {
                    sure
                } else {
                    sure & (*direct & !answers.signed | *carried & answers.signed)
                };
                (*direct, *carried) =
                    (*direct & !(sure & !answers.signed), *carried & !(sure & answers.signed));
                let moved = absent & !taking & self.refused_on_old_tips(answers, now);
                if moved != 0 && round.second_opinions < LONG_SHOTS.0 {
                    round.second_opinions += 1;
                    outdated.push((id, moved));
                }
                let mute = absent & !taking & !answers.refusals.by(|_| true);
                if mute != 0 && parcel.quote_tries.1 <= self.timers.rounds && !self.is_slow() {
                    unquoted.push((id, mute));
                }
                if parcel.is_package && absent & !taking != 0 {
                    round.long_shots += 1;
                    let is_due = |at| round.long_shots <= LONG_SHOTS.0 || now - at >= LONG_SHOTS.1;
                    offered = absent & !taking & answers.refusals.by(|it| is_due(it.at));
                }
            }
            found.extend((asked | offered != 0).then_some((id, asked, offered)));
            if found.len() == LOOKS_PER_TURN {
                break;
            }
        }
        recounted.into_iter().for_each(|(id, set)| self.change_answers(id, |it| it.expired = set));
        for (id, asked, offered) in found {
            self.ask(id, asked & !offered, now);
            self.courier.offer_again(id, self.ways(id, offered, now)[0], Prospect::Poor);
            self.review_delivery(id, now);
        }
        for (id, builders) in outdated {
            self.offer_again(id, self.ways(id, builders, now));
        }
        unquoted.into_iter().for_each(|(id, builders)| self.seek_quotes(id, builders, now));
        let is_over = round.last.is_none_or(|last| self.parcels.keys().next_back() <= Some(&last));
        self.timers.round = (!is_over).then_some(round);
    }

    /// Sends a parcel to builders whose floors keep it out, and that have not said so. It goes with the offers that
    /// cannot succeed, and at doubling waits.
    fn seek_quotes(&mut self, id: ParcelId, builders: BuilderSet, now: Moment) {
        let [direct, carried] = self.ways(id, builders, now);
        self.courier.offer_again(id, direct, Prospect::Poor);
        self.queue_for_carrier(id, carried, Prospect::Poor);
        let (tries, round) = &mut self.parcels.get_mut(&id).expect("it is a parcel").quote_tries;
        (*tries, *round) = ((*tries + 1).min(MAX_DOUBLINGS), self.timers.rounds + (1 << *tries));
    }

    /// The builders that have refused a parcel for something that their latest block may have changed.
    fn refused_on_old_tips(&self, answers: &Answers, now: Moment) -> BuilderSet {
        let old = answers.refusals.all().filter(|it| {
            it.depends_on_tip() && self.builders.has_just_moved(it.builder, it.at, now)
        });
        old.map(|it| bit_of(it.builder)).sum()
    }

    fn begin_round(&mut self, now: Moment) -> Option<Round> {
        let is_regular = self.timers.next_round_at <= now;
        if is_regular {
            self.timers.rounds += 1;
            self.plan_round(now);
            self.drop_confirmed(now);
        }
        let builders = if is_regular {
            self.builders.others
        } else {
            std::mem::take(&mut self.timers.hurried)
        };
        (builders != 0).then_some(Round {
            builders,
            is_regular,
            last: None,
            unasked: [builders; 3],
            long_shots: 0,
            second_opinions: 0,
        })
    }

    /// Takes the next step for a parcel whose attempt is due.
    fn look(&mut self, id: ParcelId, cx: &mut Context<'_>) {
        let (now, parcel) = (cx.now, &self.parcels[&id]);
        let (is_hurried, mut attempt) =
            (parcel.is_urgent && parcel.is_new, **parcel.attempt.as_ref().expect("it is due"));
        let silent = attempt.silent & !self.in_line_at(id, attempt.silent, now);
        let (wait, [direct, carried]) = (self.wait(is_hurried), self.ways(id, silent, now));
        let may_be_carried = self.may_be_carried(parcel.is_package);
        let expected = self.builders.running(now) & self.builders.taking(parcel.priority, now);
        // A new package goes through carriers even to a builder that answers us about others.
        let missing =
            missing(expected, if is_hurried && may_be_carried { silent } else { carried });
        self.courier.ask(id, direct);
        if missing == 0 && silent == attempt.silent {
            return self.end_attempt(id);
        }
        self.due.remove(&(attempt.due_at, id));
        if missing == 0 {
            return self.go_on_waiting(id, Attempt { due_at: now + wait, ..attempt }, now);
        }
        let is_unheard = attempt.answers_left > 0;
        let lagging = self.courier.lagging(now);
        if is_unheard && 2 * missing.count_ones() > expected.count_ones() {
            let are_unreached = self.note_unanswered([missing, expected], attempt.began_at, now);
            // One that reaches some builders is kept while nothing reaches the others.
            let is_blameless =
                are_unreached && expected & self.parcels[&id].answers.given & !attempt.silent != 0;
            attempt
                .carrier
                .take_if(|_| !is_blameless)
                .into_iter()
                .for_each(|carrier| self.neighbours.note_failure(carrier));
        }
        let search_at = match attempt.retries {
            0 => None,
            _ => self.search((id, &mut attempt), [missing, expected], cx),
        };
        let unreached = self.builders.unreached(missing, now.earlier_by(UNREACHED));
        if is_unheard && unreached == 0 && attempt.retries == 0 {
            let lag = &mut self.lags[usize::from(is_hurried)];
            *lag = (31 * *lag + wait) / 32;
        }
        (attempt.retries, attempt.resent) = (attempt.retries.saturating_add(1), 0);
        attempt.due_at = now + if attempt.retries > 3 { ROUND[1] } else { wait };
        attempt.due_at = attempt.due_at.min(search_at.unwrap_or(Moment::NEVER));
        let pursued = if is_hurried {
            self.pursue_rescue(&mut attempt, [missing, lagging & direct], now)
        } else {
            self.silences.take_turns(missing, FollowUp::Patient, now)
        };
        attempt.is_pursued |= pursued != 0;
        let parcel = &self.parcels[&id];
        let decided =
            parcel.answers.holding | parcel.answers.refusals.by(|it| it.prospect != Prospect::Good);
        // While builders that carriers do reach are slow, more copies of a payment would only slow them further.
        let is_lost = parcel.is_new && is_unheard && !self.is_slow();
        let is_worth_copies = parcel.is_urgent || unreached != 0 || is_lost;
        // So would copies for a few that lag, since the others have passed it on to them.
        let in_line = if parcel.is_urgent || is_unheard { 0 } else { lagging };
        if self.permissions.payments_by_courier
            && missing & self.courier.reach & !parcel.direct != 0
        {
            self.weigh_last_resort(id, &mut attempt, [missing, unreached], now);
        }
        let worth = if is_worth_copies { pursued & !in_line } else { 0 };
        let copied =
            worth & !decided | self.silences.take_turns(worth & decided, FollowUp::Probe, now);
        // Most builders have it, and pass it on. More copies have lately not made the rest any quicker.
        let needs_one = !is_unheard && copied & !lagging & !self.silences.lasting(copied, now) == 0;
        let is_sent = copied != 0 && self.send_copies(id, copied, needs_one, cx);
        self.ask_by_carrier(id, carried & if is_sent { pursued & !copied } else { pursued });
        self.go_on_waiting(id, attempt, now);
    }

    /// Most of the `expected` builders owe an answer. Returns whether those have signed for nothing else since then either.
    fn note_unanswered(
        &mut self,
        [missing, expected]: [BuilderSet; 2],
        since: Moment,
        now: Moment,
    ) -> bool {
        // Hurried gossip and wide requests help against a cut, but feed an overload.
        if 2 * (missing & !self.courier.lagging(now)).count_ones() > expected.count_ones() {
            self.timers.unanswered_until = now + 2 * ROUND[1];
        }
        let are_unreached = self.builders.unreached(missing, since) == missing;
        // Builders that are known to be slow must be silent for longer, since wide requests cost them more.
        let are_gone = self.builders.unreached(missing, now.earlier_by(UNREACHED)) == missing;
        if are_unreached && (are_gone || !self.is_slow()) {
            self.timers.unreached_until = self.timers.unanswered_until;
        }
        are_unreached
    }

    /// Those of the `missing` builders that a new rescue is sent to again now. Each gets one retry for sure, but that
    /// waits while the builder is `lagging` and carriers have been no quicker.
    fn pursue_rescue(
        &mut self,
        attempt: &mut Attempt,
        [missing, lagging]: [BuilderSet; 2],
        now: Moment,
    ) -> BuilderSet {
        let (untried, latest) = (missing & !attempt.retried, attempt.began_at + SPARED_FOR);
        let spared =
            self.silences.among_for_rescues(if now < latest { untried & lagging } else { 0 });
        if spared != 0 {
            attempt.due_at = attempt.due_at.min(latest);
        }
        attempt.retried |= untried & !spared;
        untried & !spared | self.silences.take_turns(missing & !untried, FollowUp::Rescue, now)
    }

    fn go_on_waiting(&mut self, id: ParcelId, attempt: Attempt, now: Moment) {
        self.due.insert((attempt.due_at, id));
        *self.expect(id, attempt.silent, None, now) = attempt;
    }

    /// Gives a payment to the courier if it is time to, or else has its attempt come due by then.
    fn weigh_last_resort(
        &mut self,
        id: ParcelId,
        attempt: &mut Attempt,
        [missing, unreached]: [BuilderSet; 2],
        now: Moment,
    ) {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        let overdue_at =
            attempt.began_at + if parcel.is_new { LAST_RESORT } else { LAST_RESORT_AGAIN };
        let kept = if parcel.is_new { 0 } else { DOUBTFUL_PAYMENTS.1 / 2 };
        // What has confirmed is in no pool, so it cannot wait for gossip. Few of those are kept.
        let has_turn = overdue_at <= now && parcel.is_confirmed
            || (overdue_at <= now || attempt.retries > 1 && attempt.answers_left > 0)
                && self.doubtful_payments.left(now) > kept
                && self.doubtful_payments.try_spend(1, now);
        if has_turn || overdue_at <= now && unreached != 0 {
            let builders = self.courier.reach & if has_turn { missing } else { unreached };
            self.stats.payments_by_courier += u64::from(parcel.direct == 0 && builders != 0);
            parcel.direct |= builders;
            self.courier.engage(builders, now);
            let send = if parcel.is_new { Courier::offer_payment } else { Courier::ask };
            let linked = self.courier.linked();
            send(&mut self.courier, id, builders & linked);
        } else if now < overdue_at {
            attempt.due_at = attempt.due_at.min(overdue_at);
        }
    }
}
