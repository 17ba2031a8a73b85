//! What one builder is to be sent next, and on which link.
//!
//! The *lane* carries nothing but the first offers of the node's own packages. So no check, second offer or carried
//! parcel is ever in front of a rescue, or spends the credit that gets it read. All answers come on the main link.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_relay::{Budget, FairQueue, Outbox};
use ferro_wire::Moment;
use ferro_wire::courier::{Answer, BuilderSet, MAX_QUESTIONS, ParcelId, Question};

use super::CourierStats;
use super::dialer::Dialer;
use super::link::Link;
use crate::parcel::Parcels;

/// What the lane may have unanswered. With the largest offer on top, it fits its line at the builder.
const LANE_BYTES: u64 = 3_400 << 10;
/// The main link's requests mostly add nothing to the builder's pool, so it counts them as waste, and stops reading
/// a link that wastes more than its share. A run of them starts with a window that any builder tolerates, which
/// grows with each round trip up to the second number.
const WINDOW: (usize, usize) = (4, 128);
const WINDOW_BYTES: u64 = 128 << 10;
/// A link on which a check takes longer is read slowly.
const PROMPT: Duration = Duration::from_millis(500);
/// Without a lane, a new parcel waits this long behind repeats before another link is dialled. It can be short,
/// because that dial is given up if the answer comes first.
const LONGEST_QUEUE: Duration = Duration::from_millis(300);
/// The longest that we slow down when a builder asks us to, since the flood that caused it may end at any time.
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// The length of each queue. A large operator's closes for one block fit, and the next round finds any more.
const MAX_QUEUED: usize = 32_768;
/// Second offers stop while those that were in vain exceed this, in bytes a second and at once. It bounds what a rival's
/// bump loop can make us send to a builder that is idle enough to read it all.
const WASTE_BYTES: (u64, u64) = (96 << 10, 1 << 20);
/// First offers are made even when that is spent. They run up no more debt than this.
const LONGEST_DEBT: Duration = Duration::from_millis(400);
/// A check takes no more parcels once it names this many transactions.
const NAMES_PER_CHECK: usize = 16;

/// The courier's dealings with one builder.
#[derive(Debug)]
pub(super) struct Route {
    pub bit: BuilderSet,
    pub main: Link,
    pub lane: Link,
    /// The builder's count of lapses, once it has greeted the main link with that.
    pub lapses: Option<u64>,
    /// The builders that it has a gossip link to, as it last said.
    pub fellows: Option<BuilderSet>,
    /// The parcels to offer for the first time, to ask after, and to offer again.
    fresh: BTreeSet<ParcelId>,
    to_ask: FairQueue<ParcelId>,
    to_offer: FairQueue<ParcelId>,
    is_checks_turn: bool,
    window: usize,
    is_read_slowly: bool,
    resume_at: Moment,
    /// Until when the builder has said that it will not read the main link.
    pub paused_until: Moment,
    waste: Budget,
}

impl Route {
    pub fn new(dialer: Dialer, bit: BuilderSet, now: Moment) -> Self {
        Self {
            bit,
            lane: Link::new(dialer.for_rescues()),
            main: Link::new(dialer),
            lapses: None,
            fellows: None,
            fresh: BTreeSet::new(),
            to_ask: FairQueue::default(),
            to_offer: FairQueue::default(),
            is_checks_turn: false,
            window: WINDOW.0,
            is_read_slowly: false,
            resume_at: now,
            paused_until: now,
            waste: Budget::new(WASTE_BYTES.0, WASTE_BYTES.1, now),
        }
    }

    pub fn offer_first(&mut self, id: ParcelId) {
        self.main.dialer.hurry();
        self.fresh.insert(id);
        if self.fresh.len() > MAX_QUEUED {
            self.fresh.pop_last();
        }
    }

    pub fn ask(&mut self, id: ParcelId) {
        if self.to_ask.len() < MAX_QUEUED
            && !self.main.has_offered(id)
            && self.to_offer.get(id).is_none()
        {
            self.to_ask.insert(id, ());
        }
    }

    pub fn offer_again(&mut self, id: ParcelId) {
        if self.to_offer.len() < MAX_QUEUED && !self.main.has_offered(id) {
            self.to_offer.insert(id, ());
        }
    }

    /// Gossip has brought most of a burst of payments by now, so those are asked after first.
    pub fn offer_payment(&mut self, id: ParcelId) {
        if self.to_offer.is_empty() { self.offer_again(id) } else { self.ask(id) }
    }

    /// Takes a parcel out of the queues.
    pub fn withdraw(&mut self, id: ParcelId) {
        self.fresh.remove(&id);
        self.to_ask.remove(id);
        self.to_offer.remove(id);
    }

    /// A parcel whose first offer was lost is new again, so that evicting a link does not hold a rescue back.
    pub fn handle_link_down(&mut self, is_main: bool, now: Moment) {
        self.lane.give_up(now).for_each(|id| self.offer_first(id));
        if is_main {
            (self.lapses, self.to_ask, self.to_offer, self.is_read_slowly) = Default::default();
            self.window = WINDOW.0;
            self.main.give_up(now).for_each(|id| self.offer_first(id));
        }
    }

    /// Returns whether it answers an offer.
    pub fn handle_receipt(&mut self, id: ParcelId, answer: &Answer, now: Moment) -> bool {
        let on_main =
            self.main.end_offer(id, now).inspect(|offer| self.widen(1, offer.sent_at, now));
        let Some(request) = on_main.or_else(|| self.lane.end_offer(id, now)) else { return false };
        let is_in_vain = *answer != Answer::Holding || self.lane.has_offered(id);
        if is_in_vain && self.waste.solvent_at() <= now + LONGEST_DEBT {
            self.waste.spend(request.bytes, now);
        }
        self.withdraw(id);
        true
    }

    /// Returns the parcels of the check that has been answered.
    pub fn handle_checked(&mut self, now: Moment) -> Vec<ParcelId> {
        let Some((ids, request)) = self.main.end_check(now) else { return Vec::new() };
        self.is_read_slowly = now - request.sent_at >= PROMPT;
        self.widen(3, request.sent_at, now);
        ids
    }

    /// The wait outlasts the link. Otherwise a parcel that is expensive to refuse would make us redial in a loop.
    pub fn slow_down(&mut self, span: Duration, now: Moment) {
        (self.resume_at, self.window) =
            (self.resume_at.max(now + span.min(LONGEST_WAIT)), WINDOW.0);
    }

    /// Sends all that the windows and the budget allow.
    pub fn send(
        &mut self,
        parcels: &Parcels,
        stats: &mut CourierStats,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        if !self.main.is_up() {
            return;
        }
        while self.has_room_for_new_parcel(now)
            && let Some(id) = self.fresh.pop_first()
        {
            // A lost offer may outlive its parcel.
            let Some(parcel) = parcels.get(&id) else { continue };
            let link =
                if self.has_lane() { &mut self.lane } else { self.main_for_new_parcel(id, now) };
            if !link.has_offered(id) {
                link.offer((id, &parcel.contents), true, outbox, now);
                stats.offers += 1;
            }
        }
        while self.next_repeat_at() <= now {
            let may_offer = !self.to_offer.is_empty() && self.waste.solvent_at() <= now;
            self.is_checks_turn = !(self.to_ask.is_empty() || self.is_checks_turn && may_offer);
            if self.is_checks_turn {
                stats.asks += self.check(parcels, outbox, now);
            } else if let Some((id, ())) =
                self.to_offer.pop(|id, ()| parcels[&id].contents.cost_bytes())
                && !self.main.has_offered(id)
            {
                self.main.offer((id, &parcels[&id].contents), false, outbox, now);
                stats.offers += 1;
            }
        }
        if self.main.unanswered() == 0 {
            self.window = WINDOW.0;
        }
        self.main.review(outbox, now);
        self.lane.review(outbox, now);
    }

    pub fn poll_timeout(&self) -> Moment {
        if !self.main.is_up() {
            return Moment::NEVER;
        }
        self.next_repeat_at().min(self.main.poll_timeout()).min(self.lane.poll_timeout())
    }

    /// The builder answers the lane on the main link that it has greeted.
    fn has_lane(&self) -> bool {
        self.lane.is_up() && self.lapses.is_some()
    }

    fn has_room_for_new_parcel(&self, now: Moment) -> bool {
        if !self.has_lane() {
            // Where each message waits for its turn, a check finds sixteen times as fast what gossip has not brought.
            let most = if self.is_read_slowly { 1 } else { self.window };
            return self.main.new_parcels < most && self.main.bytes < LANE_BYTES;
        }
        // A builder that refuses much of what we send reads the lane slowly. So less is kept in
        // flight, or the best parcels would queue behind the rest.
        self.lane.bytes < if now < self.waste.solvent_at() { WINDOW_BYTES } else { LANE_BYTES }
    }

    fn main_for_new_parcel(&mut self, id: ParcelId, now: Moment) -> &mut Link {
        self.to_ask.remove(id);
        if now + LONGEST_QUEUE < self.paused_until {
            self.main.blocked_at.get_or_insert(now);
        } else if self.main.unanswered() - self.main.new_parcels > WINDOW.0 {
            self.main.blocked_at.get_or_insert(now + LONGEST_QUEUE);
        }
        &mut self.main
    }

    fn next_repeat_at(&self) -> Moment {
        if self.main.unanswered() - self.main.new_parcels >= self.window
            || self.main.bytes >= WINDOW_BYTES
        {
            Moment::NEVER
        } else if !self.to_ask.is_empty() {
            self.resume_at
        } else if !self.to_offer.is_empty() {
            self.resume_at.max(self.waste.solvent_at())
        } else {
            Moment::NEVER
        }
    }

    /// Asks after the next few parcels, and returns how many. One that cannot be asked after is offered instead.
    fn check(&mut self, parcels: &Parcels, outbox: &mut Outbox, now: Moment) -> u64 {
        let (mut questions, mut names) = (Vec::new(), 0);
        while questions.len() < MAX_QUESTIONS
            && names < NAMES_PER_CHECK
            && let Some((id, ())) = self.to_ask.pop(|_, ()| 1)
        {
            let Some(question) = Question::new(id, &parcels[&id].contents.txs) else {
                self.to_offer.insert(id, ());
                continue;
            };
            names += question.names.len();
            questions.push(question);
        }
        let count = questions.len() as u64;
        if count > 0 {
            self.main.check(questions, outbox, now);
        }
        count
    }

    fn widen(&mut self, by: usize, sent_at: Moment, now: Moment) {
        let is_prompt = now - sent_at < PROMPT && self.resume_at <= now;
        self.window =
            if is_prompt { self.window + by } else { self.window - 1 }.clamp(WINDOW.0, WINDOW.1);
    }
}
