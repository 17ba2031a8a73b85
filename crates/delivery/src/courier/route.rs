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
use super::window::{CHECKS_PER_TEST, FIRST_WINDOW, Window};
use crate::parcel::Parcels;

/// The first offers that a link may have unanswered, and how many more for lone rescues. With the largest offer on top, they fit its line at the builder.
const LANE_BYTES: u64 = 3_400 << 10;
const LONE_BYTES: u64 = 128 << 10;
/// A full lane takes more of a herd only when it has this much room, or its batches would get ever smaller.
const REFILL_BYTES: u64 = 128 << 10;
/// What the main link's repeats may have unanswered.
const WINDOW_BYTES: u64 = 128 << 10;
/// Without a lane, a new parcel waits this long behind repeats before another link is dialled. It can be short,
/// because that dial is given up if the answer comes first.
const LONGEST_QUEUE: Duration = Duration::from_millis(300);
/// The length of each queue. A large operator's closes for one block fit, and the next round finds any more.
const MAX_QUEUED: usize = 32_768;
/// Second offers stop while those that were in vain exceed this, in bytes a second and at once. It bounds what a rival's
/// bump loop can make us send to a builder that is idle enough to read it all.
const WASTE_BYTES: (u64, u64) = (96 << 10, 1 << 20);
/// First offers are made even when that is spent. They run up no more debt than this.
const LONGEST_DEBT: Duration = Duration::from_millis(400);
/// A check takes no more parcels once it names this many transactions.
const NAMES_PER_CHECK: usize = 16;
/// A builder that has taken this many first offers within this time counts as *brisk* for as long again.
const BRISK: (usize, Duration) = (64, Duration::from_secs(1));

/// The courier's dealings with one builder.
#[derive(Debug)]
pub(super) struct Route {
    pub bit: BuilderSet,
    pub main: Link,
    pub lane: Link,
    /// The builder's count of lapses, once it has greeted the main link with that.
    pub lapses: Option<u64>,
    /// The builders that it has a gossip link to, as it last said.
    pub builder_peers: Option<BuilderSet>,
    /// The parcels to offer for the first time, to ask after, and to offer again.
    fresh: BTreeSet<ParcelId>,
    to_ask: FairQueue<ParcelId>,
    to_offer: FairQueue<ParcelId>,
    /// Those of the first that their wallets sent alone. They overtake the batches of a herd.
    lone: BTreeSet<ParcelId>,
    is_checks_turn: bool,
    pub window: Window,
    /// Until when the builder has said that it will not read the main link.
    pub paused_until: Moment,
    waste: Budget,
    /// How many first offers it has taken since when.
    taken: (usize, Moment),
    brisk_until: Moment,
}

impl Route {
    pub fn new(dialer: Dialer, bit: BuilderSet, now: Moment) -> Self {
        Self {
            bit,
            lane: Link::new(dialer.for_rescues()),
            main: Link::new(dialer),
            lapses: None,
            builder_peers: None,
            fresh: BTreeSet::new(),
            to_ask: FairQueue::default(),
            to_offer: FairQueue::default(),
            lone: BTreeSet::new(),
            is_checks_turn: false,
            window: Window::default(),
            paused_until: now,
            waste: Budget::new(WASTE_BYTES.0, WASTE_BYTES.1, now),
            taken: (0, now),
            brisk_until: now,
        }
    }

    pub fn offer_first(&mut self, id: ParcelId, is_lone: bool) {
        self.lone.extend((is_lone && self.lone.len() < MAX_QUEUED).then_some(id));
        self.main.dialer.hurry();
        self.fresh.insert(id);
        if self.window.reads_every.is_some() && self.main.is_up() {
            self.ask(id);
        }
        if self.fresh.len() > MAX_QUEUED {
            self.fresh.pop_last();
        }
    }

    pub fn ask(&mut self, id: ParcelId) {
        let is_owed = self.main.has_offered(id);
        self.window.wants_test |=
            is_owed && self.main.new_parcels > 1 || self.window.reads_every.is_some();
        if !is_owed && self.to_ask.len() < MAX_QUEUED && self.to_offer.get(id).is_none() {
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
        self.lone.remove(&id);
        self.to_ask.remove(id);
        self.to_offer.remove(id);
    }

    /// A dial takes longer than an answer, so the best first offers that the main link still owes go by the lane too.
    pub fn handle_lane_up(&mut self) {
        self.fresh.extend(self.main.first_offers().take(FIRST_WINDOW));
    }

    /// A parcel whose first offer was lost is new again, so that evicting a link does not hold a rescue back.
    pub fn handle_link_down(&mut self, is_main: bool, now: Moment) {
        self.fresh.extend(self.lane.give_up(now));
        if is_main {
            (self.lapses, self.to_ask, self.to_offer) = Default::default();
            self.window.handle_link_down();
            self.fresh.extend(self.main.give_up(now));
        }
        if !self.fresh.is_empty() {
            self.main.dialer.hurry();
        }
    }

    /// Returns whether it answers an offer.
    pub fn handle_receipt(&mut self, id: ParcelId, answer: &Answer, now: Moment) -> bool {
        let on_main =
            self.main.end_offer(id, now).inspect(|offer| self.window.note_answer(*offer, now));
        let Some(request) = on_main.or_else(|| self.lane.end_offer(id, now)) else { return false };
        let is_in_vain = *answer != Answer::Holding || self.lane.has_offered(id);
        if is_in_vain && self.waste.solvent_at() <= now + LONGEST_DEBT {
            self.waste.spend(request.bytes, now);
        }
        if request.is_first && !is_in_vain {
            self.note_taken(now);
        }
        self.withdraw(id);
        true
    }

    /// Whether the builder is brisk, and this parcel's first offer is in line for it.
    pub fn is_coming_to(&self, id: ParcelId, now: Moment) -> bool {
        now < self.brisk_until
            && (self.lane.has_offered(id) || self.fresh.contains(&id) || self.main.has_offered(id))
    }

    /// Returns the parcels of the check that has been answered.
    pub fn handle_checked(&mut self, now: Moment) -> Vec<ParcelId> {
        let Some((ids, request)) = self.main.end_check(now) else { return Vec::new() };
        self.window.note_answer(request, now);
        ids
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
        let may_refill = self.lane.bytes + REFILL_BYTES <= LANE_BYTES || !self.lone.is_empty();
        while may_refill
            && self.has_room_for_new_parcel(now)
            && let Some(id) = self.lone.pop_first().or(self.fresh.first().copied())
        {
            self.fresh.remove(&id);
            // A lost offer may outlive its parcel, or have been answered by another way.
            let Some(parcel) =
                parcels.get(&id).filter(|parcel| parcel.answers.holding & self.bit == 0)
            else {
                continue;
            };
            let link =
                if self.has_lane() { &mut self.lane } else { self.main_for_new_parcel(id, now) };
            if !link.has_offered(id) {
                link.offer((id, &parcel.contents), true, outbox, now);
                stats.offers += 1;
            }
        }
        self.lane.send_batch(outbox);
        self.main.send_batch(outbox);
        while self.next_repeat_at() <= now {
            let may_offer = !self.to_offer.is_empty() && self.waste.solvent_at() <= now;
            self.is_checks_turn = !(self.to_ask.is_empty() || self.is_checks_turn && may_offer);
            if self.is_checks_turn {
                stats.asks += self.check(parcels, outbox, now);
            } else if let Some((id, ())) = self
                .to_offer
                .pop(|id, ()| parcels.get(&id).map_or(0, |parcel| parcel.contents.cost_bytes()))
                && let Some(parcel) = parcels.get(&id)
                && !self.main.has_offered(id)
            {
                self.main.offer((id, &parcel.contents), false, outbox, now);
                stats.offers += 1;
            }
        }
        if self.window.begins_test(now) {
            (0..CHECKS_PER_TEST).for_each(|_| self.main.check(Vec::new(), outbox, now));
        }
        if self.main.unanswered() == 0 {
            self.window.end_run();
        }
        if self.window.is_too_deep(self.main.new_parcels) {
            self.main.blocked_at = Some(now);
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

    fn note_taken(&mut self, now: Moment) {
        let (count, since) = self.taken;
        self.taken = if now - since > BRISK.1 { (1, now) } else { (count + 1, since) };
        if self.taken.0 == BRISK.0 {
            (self.taken, self.brisk_until) = ((0, now), now + BRISK.1);
        }
    }

    pub fn is_slow(&self, now: Moment) -> bool {
        if self.has_lane() { &self.lane } else { &self.main }.is_slow(now)
    }

    /// The builder answers the lane on the main link that it has greeted.
    fn has_lane(&self) -> bool {
        self.lane.is_up() && self.lapses.is_some()
    }

    fn has_room_for_new_parcel(&self, now: Moment) -> bool {
        // A builder that refuses much of what we send reads us slowly. So less is kept in
        // flight, or the best parcels would queue behind the rest.
        let most_bytes = if now < self.waste.solvent_at() { WINDOW_BYTES } else { LANE_BYTES };
        let most_bytes = most_bytes + if self.lone.is_empty() { 0 } else { LONE_BYTES };
        if !self.has_lane() {
            // Where each message waits for its turn, a check finds sixteen times as fast what gossip has not brought.
            let must_wait = self.window.reads_every.is_some() && self.main.new_parcels > 0;
            return !must_wait && self.main.bytes < most_bytes;
        }
        self.lane.bytes < most_bytes
    }

    fn main_for_new_parcel(&mut self, id: ParcelId, now: Moment) -> &mut Link {
        self.to_ask.remove(id);
        if now + LONGEST_QUEUE < self.paused_until {
            self.main.blocked_at.get_or_insert(now);
        } else if self.main.unanswered() - self.main.new_parcels > FIRST_WINDOW + CHECKS_PER_TEST {
            self.main.blocked_at.get_or_insert(now + LONGEST_QUEUE);
        }
        &mut self.main
    }

    fn next_repeat_at(&self) -> Moment {
        if self.main.unanswered() - self.main.new_parcels >= self.window.size()
            || self.main.repeated_bytes >= WINDOW_BYTES
        {
            Moment::NEVER
        } else if !self.to_ask.is_empty() {
            self.window.resume_at
        } else if !self.to_offer.is_empty() {
            self.window.resume_at.max(self.waste.solvent_at())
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
            let Some(parcel) = parcels.get(&id) else { continue };
            let Some(question) = Question::new(id, &parcel.contents.txs) else {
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
}
