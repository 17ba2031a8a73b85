//! What follows when builders are silent: the one schedule of retries, whose times are in `docs/operating.md`.
//!
//! Silence can mean a carrier that drops parcels, which more copies cure, or an overloaded builder, which they make
//! worse. Thousands of nodes meet the same overload together, so no budget of one node can bound that. Instead each
//! copy reaches one builder, and none is meant for a builder whose heartbeats show a strain.

use std::time::Duration;

use ferro_relay::heartbeats::bit_of;
use ferro_wire::courier::{BuilderSet, ParcelId};
use ferro_wire::{LinkId, Moment};
use rand::seq::SliceRandom;

use super::Sender;
use crate::builders::{missing, positions};
use crate::parcel::Attempt;
use crate::refusals::{Prospect, Refused};
use crate::{Context, Courier};

/// The time between tries.
pub(super) const STEP: Duration = Duration::from_millis(1_500);
/// The time before a rescue's first.
const RESCUES_WAIT: Duration = Duration::from_millis(800);
/// The step at which a few silent builders get a copy each.
const TO_EACH: u32 = 3;
/// The step at which a payment goes by courier.
const BY_COURIER: u32 = 4;
/// The step at which the rounds take over.
const LAST: u32 = 6;
/// The builders that a payment goes to by courier once every carrier has failed to bring any answer.
const FIRST_BY_COURIER: usize = 3;
/// A parcel that most builders have never answered for goes on. Each wait is as long as its age, up to this.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// For so long only a few builders are asked about a close of a herd.
const FEW_ASKED_FOR: Duration = Duration::from_secs(2);
/// The rest wait for the herd's end, but no longer than this: if one of the few has lacked it, and if none has.
const ALL_ASKED_BY: [Duration; 2] = [Duration::from_secs(3), Duration::from_millis(7_500)];
/// Carriers cannot take more packages than this in time. Their signed answers would only keep the node from the rest.
const MOST_GOING_ROUND: usize = 256;

/// What an attempt finds when it is due.
#[derive(Clone, Copy)]
struct Silence {
    /// The builders that should have answered, and whether they are most.
    missing: BuilderSet,
    is_of_most: bool,
    /// The builders that are strained or overdue.
    strained: BuilderSet,
    is_strain_wide: bool,
    steps: u32,
}

pub(super) fn first_wait(is_rescue: bool) -> Duration {
    if is_rescue { RESCUES_WAIT } else { STEP }
}

impl Sender {
    /// Begins to wait for these builders, unless the parcel is waiting already.
    pub(super) fn expect(
        &mut self,
        id: ParcelId,
        silent: BuilderSet,
        carrier: Option<LinkId>,
        now: Moment,
    ) -> &mut Attempt {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        let due_at = now + first_wait(parcel.is_rescue());
        parcel.attempt.get_or_insert_with(|| {
            self.due.insert((due_at, id));
            let (answers_left, began_at) = (silent.count_ones().div_ceil(2), now);
            Box::new(Attempt { silent, answers_left, began_at, due_at, carrier, ..<_>::default() })
        })
    }

    /// Waits for the answers to a parcel that its wallet has just handed over.
    pub(super) fn begin_delivery(
        &mut self,
        id: ParcelId,
        builders: BuilderSet,
        carrier: Option<LinkId>,
        now: Moment,
    ) -> &mut Attempt {
        self.parcels.entry(id).and_modify(|parcel| parcel.is_new = true);
        if self.parcels[&id].is_in_herd && self.due.len() >= MOST_GOING_ROUND {
            self.timers.crowded_at = Some(now);
        }
        let attempt = self.expect(id, builders, carrier, now);
        attempt.silent |= builders;
        attempt
    }

    /// Whether a large herd has grown within this time.
    pub(super) fn was_crowded(&self, span: Duration, now: Moment) -> bool {
        self.timers.crowded_at.is_some_and(|at| now - at < span)
    }

    /// A builder says that it holds a parcel. A retry that works costs little, or a fallen floor would let payments in slowly.
    pub(super) fn refund_copy(&mut self, id: ParcelId, builder: BuilderSet) {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        let Some(attempt) = &mut parcel.attempt else { return };
        if attempt.resent == builder {
            self.retries[Prospect::Good as usize][usize::from(parcel.is_urgent)]
                .refund(parcel.contents.cost_bytes() * 7 / 8);
        }
        attempt.resent &= !builder;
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
        (attempt.silent, attempt.resent) = (attempt.silent & !builder, attempt.resent & !builder);
        attempt.answered_by = carrier.or(attempt.answered_by);
        if let Some(link) = carrier.filter(|_| attempt.answers_left == 1) {
            let is_package = parcel.is_package && parcel.is_new;
            self.neighbours.note_success(link, is_package, attempt.retries > 0, now);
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
            parcel.summary.take_if(|summary| !summary.is_borne_out);
        }
    }

    /// Takes the next step for a parcel whose attempt is due.
    pub(super) fn look(&mut self, id: ParcelId, cx: &mut Context<'_>) {
        let (now, parcel) = (cx.now, &self.parcels[&id]);
        let (is_new, mut attempt) = (parcel.is_new, **parcel.attempt.as_ref().expect("it is due"));
        if attempt.postponed != 0 {
            return self.follow_herd(id, attempt, now);
        } else if let Some(until) = self.await_witnesses(id, attempt.began_at + STEP * TO_EACH, now)
        {
            return self.wait_until(until, id, attempt, now);
        }
        let parcel = &self.parcels[&id];
        let silent = attempt.silent & !self.in_line_at(id, attempt.silent, now);
        let [direct, carried] = self.ways(id, silent, now);
        let (running, strained) =
            (self.builders.running(now), self.builders.strained(now) | self.builders.overdue(now));
        let spared = if parcel.is_rescue() { 0 } else { self.builders.spared() };
        let expected = running & self.builders.taking(parcel.priority, now) & !spared;
        // A new package goes through carriers even to a builder that answers us about others.
        let is_one_of_many = parcel.is_in_herd && self.was_crowded(STEP * (LAST + 1), now);
        let goes_round =
            parcel.is_rescue() && self.may_be_carried(parcel.is_package) && !is_one_of_many;
        let (missing, age) =
            (missing(expected, if goes_round { silent } else { carried }), now - attempt.began_at);
        let silence = Silence {
            missing,
            is_of_most: self.builders.is_most_of_the_rest(missing, expected),
            strained,
            is_strain_wide: self.builders.is_strain_wide(now),
            steps: (age.as_micros() / STEP.as_micros()) as u32,
        };
        self.courier.ask(id, if attempt.retries == 0 { direct & !strained } else { 0 });
        if missing == 0 && silent == attempt.silent {
            return self.end_attempt(id);
        }
        let search_at = (missing != 0 && attempt.retries > 0)
            .then(|| self.search((id, &mut attempt), [missing, expected], cx))
            .flatten();
        if missing != 0 && attempt.retry_at <= now {
            self.retry_once(id, &mut attempt, silence, cx);
            (attempt.retries, attempt.resent) = (attempt.retries.saturating_add(1), 0);
        }
        if attempt.retry_at <= now {
            attempt.retry_at = match silence.steps {
                steps if steps < LAST || missing == 0 => attempt.began_at + STEP * (steps + 1),
                _ if is_new && silence.is_of_most => now + age.min(LONGEST_WAIT),
                _ => Moment::NEVER,
            };
        }
        let due_at = attempt.retry_at.min(search_at.unwrap_or(Moment::NEVER));
        if due_at == Moment::NEVER {
            return self.end_attempt(id);
        }
        self.wait_until(due_at, id, attempt, now);
    }

    /// Asks a few more builders about a close of a herd. One that lacks it is sent it, and passes it on. The rest are asked
    /// together once the herd is over, since that many answers would slow its saving.
    fn follow_herd(&mut self, id: ParcelId, mut attempt: Attempt, now: Moment) {
        let (parcel, age) = (&self.parcels[&id], now - attempt.began_at);
        let is_held = parcel.answers.holding != 0;
        let is_in_line =
            !is_held && self.courier.is_taking_what_left_by(attempt.began_at + STEP, now);
        let is_on_its_way = is_in_line || is_held && now - parcel.answered_at < RESCUES_WAIT;
        let is_growing =
            age < ALL_ASKED_BY[usize::from(!attempt.is_lacked)] && self.was_crowded(STEP, now);
        let (rest, mut wait) = (attempt.postponed & attempt.silent, RESCUES_WAIT);
        if self.refused.contains(&id) || !(age < FEW_ASKED_FOR || is_growing || is_on_its_way) {
            let send = if is_held { Courier::ask } else { Courier::offer_first };
            send(&mut self.courier, id, rest);
            (attempt.postponed, attempt.began_at, wait) = (0, now, STEP);
        } else if age < FEW_ASKED_FOR && !is_in_line {
            attempt.postponed = rest & !self.courier.ask_a_few(id, rest, now);
        }
        self.wait_until(now + wait, id, attempt, now);
    }

    fn wait_until(&mut self, due_at: Moment, id: ParcelId, attempt: Attempt, now: Moment) {
        self.due.remove(&(attempt.due_at, id));
        self.due.insert((due_at, id));
        *self.expect(id, attempt.silent, None, now) = Attempt { due_at, ..attempt };
    }

    fn retry_once(
        &mut self,
        id: ParcelId,
        attempt: &mut Attempt,
        silence: Silence,
        cx: &mut Context<'_>,
    ) {
        let Silence { missing, is_of_most, strained, is_strain_wide, steps } = silence;
        let (now, parcel) = (cx.now, &self.parcels[&id]);
        let (is_owed, is_rescue) = (parcel.is_new || attempt.is_lacked, parcel.is_rescue());
        let is_unheard = parcel.answered_at < attempt.began_at;
        if is_of_most && let Some(carrier) = attempt.carrier.take() {
            self.neighbours.note_failure(carrier, is_unheard);
        }
        // Hurried gossip helps against a cut, but feeds an overload.
        if is_of_most && !is_strain_wide {
            self.timers.unanswered_until = now + STEP * LAST;
        }
        let wanted = if is_of_most || is_strain_wide { missing } else { missing & !strained };
        let is_small = self.builders.may_fan_out(now);
        let can_wait = !(is_of_most || is_small || is_rescue || attempt.is_lacked);
        let by_all = match is_strain_wide {
            true => is_of_most && is_unheard,
            false => is_of_most || is_small && attempt.retries == 0 || steps == BY_COURIER,
        };
        let carriers = if by_all { usize::MAX } else { usize::from(!can_wait || steps >= TO_EACH) };
        // A full queue drops packets, and TCP then waits for seconds. Another link gives a rescue a second chance.
        // If most have yet to answer and some have, it is only the answers that are late.
        if is_rescue
            && steps == BY_COURIER
            && missing & strained != 0
            && (!is_of_most || is_unheard)
        {
            let links = self.neighbours.for_retry(attempt.answered_by, &mut self.rng);
            self.send_again(id, missing & strained, &links[..links.len().min(1)], 1, cx);
        }
        if is_owed && carriers > 0 && wanted != 0 {
            let mut links = self.neighbours.for_retry(attempt.answered_by, &mut self.rng);
            links.truncate(carriers);
            let wide =
                if is_small { carriers } else { usize::from(steps == TO_EACH && !is_strain_wide) };
            if !self.send_again(id, wanted, &links, wide, cx) {
                self.ask_by_carrier(id, wanted);
            }
        } else if !is_owed && steps < TO_EACH && !is_strain_wide {
            // Old parcels are asked about together, and one of them finds a carrier for all.
            self.ask_by_carrier(id, wanted);
            if is_of_most && is_unheard && self.timers.probe_at <= now {
                self.timers.probe_at = now + STEP;
                self.probe(id, wanted, cx);
            }
        }
        // The loss of one that had been delivered may have taken a round to notice.
        let parcel = &self.parcels[&id];
        let is_overdue = steps + u32::from(!parcel.is_new) >= BY_COURIER;
        let count = match (is_overdue, is_strain_wide) {
            (true, true) => usize::from(is_owed),
            (true, false) if is_owed || is_unheard || !is_of_most => usize::MAX,
            (false, false) if is_owed && is_unheard && attempt.retries == 1 => FIRST_BY_COURIER,
            _ => 0,
        };
        let mut unseen = Vec::from_iter(positions(wanted & self.courier.reach & !parcel.direct));
        let (chosen, _) = unseen.partial_shuffle(&mut self.rng, count);
        self.give_to_courier(id, chosen.iter().copied().map(bit_of).sum(), now);
    }

    /// Shows these builders where a payment came from, if the operator allows that.
    fn give_to_courier(&mut self, id: ParcelId, builders: BuilderSet, now: Moment) {
        let parcel = self.parcels.get_mut(&id).expect("it is a parcel");
        if builders != 0 && self.permissions.payments_by_courier {
            self.stats.payments_by_courier += u64::from(parcel.direct == 0);
            parcel.direct |= builders;
            self.courier.engage(builders, now);
            let send = if parcel.is_new { Courier::offer_payment } else { Courier::ask };
            let linked = self.courier.linked();
            send(&mut self.courier, id, builders & linked);
        }
    }
}
