//! What one builder is to be sent next, and on which link.
//!
//! The *lane* carries nothing but the first offers of the node's own packages. So no check, second offer or carried
//! parcel is ever in front of a rescue, or spends the credit that gets it read. All answers come on the main link.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_relay::{FairQueue, Outbox};
use ferro_wire::Moment;
use ferro_wire::courier::{Answer, BuilderSet, MAX_QUESTIONS, ParcelId};

use super::CourierStats;
use super::dialer::Dialer;
use super::link::Link;
use super::pace::Pace;
use super::repeats::{MAX_QUEUED, Repeats};
use super::uplink::Uplink;
use super::window::{CHECKS_PER_TEST, FIRST_WINDOW, Window};
use crate::Contents;
use crate::contents::{LARGE_BYTES, question_about};
use crate::parcel::Parcels;
use crate::refusals::Prospect;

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
    pub builder_peers: Option<BuilderSet>,
    /// The parcels to offer for the first time, to ask after, and to offer again.
    fresh: BTreeSet<ParcelId>,
    to_ask: FairQueue<ParcelId>,
    to_offer: Repeats,
    /// Those of the first that their wallets sent alone. They overtake the batches of a herd.
    lone: BTreeSet<ParcelId>,
    /// The large parcels that wait for the [`Uplink`], each with its prospect unless it is a first offer.
    large: BTreeSet<(Option<Prospect>, ParcelId)>,
    is_checks_turn: bool,
    pub window: Window,
    /// Until when the builder has said that it will not read the main link.
    pub paused_until: Moment,
    /// Whether the main link has ever been read slowly, or had many first offers on it.
    pub is_hampered: bool,
    /// Whether the last repeat with a good prospect was in vain. If not, those go on when the builder has us slow down.
    has_wasted_hint: bool,
    /// Whether the builder passes herds on.
    pub is_passing: bool,
    pace: Pace,
    /// When the latest first offer that it has taken was sent.
    pub last_taken_left_at: Moment,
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
            to_offer: Repeats::new(now),
            large: BTreeSet::new(),
            lone: BTreeSet::new(),
            is_checks_turn: false,
            window: Window::default(),
            paused_until: now,
            is_hampered: false,
            has_wasted_hint: false,
            is_passing: false,
            pace: Pace::default(),
            last_taken_left_at: Moment::START,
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
        if !is_owed && self.to_ask.len() < MAX_QUEUED && !self.to_offer.contains(id) {
            self.to_ask.insert(id, ());
        }
    }

    pub fn offer_again(&mut self, id: ParcelId, prospect: Prospect) {
        if !self.main.has_offered(id) {
            self.to_offer.insert(id, prospect);
        }
    }

    /// Gossip has brought most of a burst of payments by now, so those are asked after first.
    pub fn offer_payment(&mut self, id: ParcelId) {
        if self.to_offer.has_any(Prospect::Good) {
            self.ask(id)
        } else {
            self.offer_again(id, Prospect::Good)
        }
    }

    pub fn slow_down(&mut self, span: Duration, now: Moment) {
        self.is_hampered = true;
        self.window.slow_down(span, now);
    }

    /// Has the main link owe an answer, so that it is replaced if it has died in silence.
    pub fn test_link(&mut self, outbox: &mut Outbox, now: Moment) {
        if self.main.is_up() && self.main.unanswered() == 0 {
            self.main.check(Vec::new(), outbox, now);
        }
    }

    /// Takes a parcel out of the queues.
    pub fn withdraw(&mut self, id: ParcelId) {
        self.fresh.remove(&id);
        self.lone.remove(&id);
        self.to_ask.remove(id);
        self.to_offer.remove(id);
        self.large.remove(&(None, id));
        _ = Prospect::ALL.map(|prospect| self.large.remove(&(Some(prospect), id)));
    }

    /// A dial takes longer than an answer, so the best first offers that the main link still owes go by the lane too.
    pub fn handle_lane_up(&mut self) {
        self.fresh.extend(self.main.first_offers().take(FIRST_WINDOW));
    }

    /// A parcel whose first offer was lost is new again, so that evicting a link does not hold a rescue back.
    pub fn handle_link_down(&mut self, is_main: bool, now: Moment) {
        self.fresh.extend(self.lane.give_up(now));
        if is_main {
            (self.lapses, self.to_ask) = Default::default();
            self.to_offer.clear();
            self.window.handle_link_down();
            self.fresh.extend(self.main.give_up(now));
        }
        if !self.fresh.is_empty() {
            self.main.dialer.hurry();
        }
    }

    /// Returns whether it answers an offer.
    pub fn handle_receipt(
        &mut self,
        id: ParcelId,
        answer: &Answer,
        uplink: &mut Uplink,
        now: Moment,
    ) -> bool {
        let on_main =
            self.main.end_offer(id, now).inspect(|offer| self.window.note_answer(*offer, now));
        let Some(request) = on_main.or_else(|| self.lane.end_offer(id, now)) else { return false };
        let is_in_vain = *answer != Answer::Holding || self.lane.has_offered(id);
        if is_in_vain {
            self.to_offer.note_waste(request.prospect, request.bytes, now);
        }
        if !request.is_first && request.prospect == Prospect::Good {
            self.has_wasted_hint = is_in_vain;
        }
        if request.is_large {
            uplink.note_answer(self.bit, id, request.sent_at, now);
        }
        if request.is_first && !is_in_vain {
            self.pace.note_taken(1, now);
            self.last_taken_left_at = self.last_taken_left_at.max(request.sent_at);
        }
        self.withdraw(id);
        true
    }

    /// Whether the builder is brisk, and this parcel's first offer is in line for it.
    pub fn is_coming_to(&self, id: ParcelId, now: Moment) -> bool {
        self.pace.is_brisk(now)
            && (self.has_offered(id)
                || self.fresh.contains(&id)
                || self.large.contains(&(None, id)))
    }

    /// Returns the parcels of the check that has been answered.
    pub fn handle_checked(&mut self, uplink: &mut Uplink, now: Moment) -> Vec<ParcelId> {
        let Some((ids, request)) = self.main.end_check(now) else { return Vec::new() };
        self.window.note_answer(request, now);
        uplink.note_checked(now - request.sent_at);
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
            self.offer_unless_large((id, None), parcels, stats, outbox, now);
        }
        self.lane.send_batch(outbox);
        self.main.send_batch(outbox);
        while self.next_repeat_at() <= now {
            let may_offer = self.to_offer.due_at() <= now;
            let may_ask = !self.to_ask.is_empty() && self.window.resume_at <= now;
            self.is_checks_turn = may_ask && !(self.is_checks_turn && may_offer);
            if self.is_checks_turn {
                stats.asks += self.check(parcels, outbox, now);
            } else if let Some((id, prospect)) = self.to_offer.pop(parcels, now) {
                self.offer_unless_large((id, Some(prospect)), parcels, stats, outbox, now);
            }
        }
        if self.window.begins_test(now) {
            (0..CHECKS_PER_TEST).for_each(|_| self.main.check(Vec::new(), outbox, now));
        }
        if self.main.unanswered() == 0 {
            self.window.end_run();
        }
        self.is_hampered |=
            self.window.reads_every.is_some() || self.main.unanswered() > 4 * FIRST_WINDOW;
        if self.window.is_too_deep(self.main.new_parcels) {
            self.main.blocked_at = Some(now);
        }
        self.main.review(outbox, now);
        self.lane.review(outbox, now);
    }

    /// Sends one large parcel, and returns whether it has. A builder that has fallen silent gets no turn.
    pub fn send_large(
        &mut self,
        (parcels, uplink): (&Parcels, &mut Uplink),
        outbox: &mut Outbox,
        now: Moment,
    ) -> bool {
        if self.large.is_empty()
            || !self.main.is_up()
            || [&self.main, &self.lane].iter().any(|link| link.has_stalled_for(uplink.hold, now))
        {
            return false;
        }
        while let Some((prospect, id)) = self.next_large(uplink.turn_after(), now) {
            self.withdraw(id);
            if let Some(contents) = self.lacked(id, parcels).filter(|_| !self.has_offered(id)) {
                self.offer((id, contents), (prospect, false), outbox, now);
                self.lane.send_batch(outbox);
                self.main.send_batch(outbox);
                uplink.note_offer(self.bit, id, contents.cost_bytes(), now);
                return true;
            }
        }
        false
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
        // A builder that refuses much of what we send reads us slowly. So less is kept in
        // flight, or the best parcels would queue behind the rest.
        let most_bytes =
            if now < self.to_offer.solvent_at(Prospect::Good) { WINDOW_BYTES } else { LANE_BYTES };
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
        let due_at = if self.to_ask.is_empty() { self.to_offer.due_at() } else { Moment::START };
        let good_at = match self.to_offer.has_any(Prospect::Good) {
            true => self.to_offer.solvent_at(Prospect::Good).max(self.room_at(Prospect::Good)),
            false => Moment::NEVER,
        };
        due_at.max(self.room_at(Prospect::Poor)).min(good_at)
    }

    /// When the main link has room for a repeat.
    fn room_at(&self, prospect: Prospect) -> Moment {
        let is_full = self.main.unanswered() - self.main.new_parcels >= self.window.size()
            || self.main.repeated_bytes >= WINDOW_BYTES;
        match prospect {
            _ if is_full => Moment::NEVER,
            Prospect::Good if !self.has_wasted_hint => Moment::START,
            _ => self.window.resume_at,
        }
    }

    fn offer_unless_large(
        &mut self,
        (id, prospect): (ParcelId, Option<Prospect>),
        parcels: &Parcels,
        stats: &mut CourierStats,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        let Some(contents) = self.lacked(id, parcels) else { return };
        if contents.cost_bytes() <= LARGE_BYTES {
            let is_to_pass_on =
                self.is_passing && prospect.is_none() && parcels[&id].is_shared_out();
            stats.offers +=
                u64::from(self.offer((id, contents), (prospect, is_to_pass_on), outbox, now));
        } else if !self.has_offered(id) {
            self.large.insert((prospect, id));
        }
    }

    /// A lost offer may outlive its parcel, or have been answered by another way.
    fn lacked<'a>(&self, id: ParcelId, parcels: &'a Parcels) -> Option<&'a Contents> {
        let parcel = parcels.get(&id).filter(|parcel| parcel.answers.holding & self.bit == 0)?;
        Some(&parcel.contents)
    }

    fn has_offered(&self, id: ParcelId) -> bool {
        self.lane.has_offered(id) || self.main.has_offered(id)
    }

    /// Returns false if that offer is unanswered already.
    fn offer(
        &mut self,
        parcel @ (id, _): (ParcelId, &Contents),
        kind @ (prospect, _): (Option<Prospect>, bool),
        outbox: &mut Outbox,
        now: Moment,
    ) -> bool {
        let link = match prospect {
            Some(_) => &mut self.main,
            None if self.has_lane() => &mut self.lane,
            None => self.main_for_new_parcel(id, now),
        };
        let is_new = !link.has_offered(id);
        if is_new {
            link.offer(parcel, kind, outbox, now);
        }
        is_new
    }

    /// Of the large parcels with the best prospect that there is room for, the first after `after`, or else the best.
    fn next_large(
        &self,
        after: Option<ParcelId>,
        now: Moment,
    ) -> Option<(Option<Prospect>, ParcelId)> {
        let has_room = |prospect: &Option<Prospect>| match prospect {
            None => self.has_room_for_new_parcel(now),
            Some(it) => self.room_at(*it).max(self.to_offer.solvent_at(*it)) <= now,
        };
        [None].into_iter().chain(Prospect::ALL.map(Some)).filter(has_room).find_map(|prospect| {
            let from =
                |id| self.large.range((prospect, id)..).take_while(move |it| it.0 == prospect);
            let later = after.and_then(|after| from(after).find(|it| it.1 != after));
            later.or_else(|| from(ParcelId::BEST).next()).copied()
        })
    }

    /// Asks after the next few parcels, and returns how many.
    fn check(&mut self, parcels: &Parcels, outbox: &mut Outbox, now: Moment) -> u64 {
        let (mut questions, mut names) = (Vec::new(), 0);
        while questions.len() < MAX_QUESTIONS
            && names < NAMES_PER_CHECK
            && let Some((id, ())) = self.to_ask.pop(|_, ()| 1)
        {
            let Some(parcel) = parcels.get(&id) else { continue };
            let question = question_about(id, &parcel.contents.txs);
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
