//! One of a route's two links, and the requests on it that have no answer yet.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ferro_relay::{CloseReason, Outbox};
use ferro_wire::Moment;
use ferro_wire::courier::{CourierMessage, MAX_BATCH_TXS, Offers, ParcelId, Question};

use super::dialer::Dialer;
use crate::Contents;
use crate::contents::{BATCH_BYTES, LARGE_BYTES, check_cost_bytes};
use crate::refusals::Prospect;

/// A link that has been silent about a new parcel for this long, which is well over any round trip, may
/// have been cut. When its path is back, a new dial gets through sooner than TCP sends lost bytes again.
const SILENCE: Duration = Duration::from_secs(1);
/// The same for any other request. With the time between rounds, it leaves a second or so of the ten to mend a
/// loss whose notice was lost too.
const SILENCE_ON_REPEATS: Duration = Duration::from_secs(5);
/// A builder that owes answers and is silent for this long is dialled afresh. So is one that answers others, and
/// leaves the best offer for twice as long.
const PATIENCE: Duration = Duration::from_secs(15);
/// An answer that takes this long has stood in a queue.
const QUEUED: Duration = Duration::from_millis(700);
/// First offers go in batches once this many are unanswered. A flooded builder reads a stranger's short messages
/// soonest, and those then earn the link its credit.
const UNBATCHED: usize = 4;

#[derive(Debug)]
pub(super) struct Link {
    pub dialer: Dialer,
    /// Whether another link is dialled when this one is silent.
    pub may_replace: bool,
    offers: BTreeMap<ParcelId, Request>,
    /// The last of those, until [`send_batch`](Self::send_batch).
    batch: Batch,
    /// Oldest first.
    checks: VecDeque<(Vec<ParcelId>, Request)>,
    /// What those take at the builder, and what all but the first offers do.
    pub bytes: u64,
    pub repeated_bytes: u64,
    /// How many of them are first offers.
    pub new_parcels: usize,
    /// How many are large, and how much longer the link may be silent while any is: its bytes may be moving.
    large_offers: usize,
    pub grace: Duration,
    /// How long a request may take to leave this node, behind other links' offers. A repeat is given twice that.
    pub own_delay: Duration,
    silent_since: Moment,
    /// Present while a first offer is behind what may hold it up: when it has waited too long for that.
    pub blocked_at: Option<Moment>,
    /// Whether this link took the place of a silent one, and has owed answers ever since. Then the builder
    /// is slow, and yet another link would only lose our place.
    is_second_try: bool,
    /// How long the last answer took. A path that is known to be slow is given twice that, since a dial would only slow it more.
    lag: Duration,
    /// Until when that shows an overload, if it was late.
    pub lags_until: Moment,
}

#[derive(Debug, Default)]
struct Batch {
    offers: Offers,
    is_to_pass_on: bool,
    txs: usize,
    bytes: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub sent_at: Moment,
    pub bytes: u64,
    pub is_offer: bool,
    pub is_first: bool,
    pub is_large: bool,
    pub prospect: Prospect,
}

impl Link {
    pub fn new(dialer: Dialer) -> Self {
        let (offers, checks, bytes, new_parcels, silent_since, is_second_try) = Default::default();
        Self {
            dialer,
            may_replace: true,
            offers,
            batch: Batch::default(),
            checks,
            bytes,
            repeated_bytes: 0,
            new_parcels,
            large_offers: 0,
            grace: Duration::ZERO,
            own_delay: Duration::ZERO,
            silent_since,
            blocked_at: None,
            is_second_try,
            lag: Duration::ZERO,
            lags_until: Moment::START,
        }
    }

    pub fn is_up(&self) -> bool {
        self.dialer.link().is_some()
    }

    pub fn unanswered(&self) -> usize {
        self.offers.len() + self.checks.len()
    }

    pub fn has_offered(&self, id: ParcelId) -> bool {
        self.offers.contains_key(&id)
    }

    /// Best first.
    pub fn first_offers(&self) -> impl Iterator<Item = ParcelId> {
        self.offers.iter().filter(|(_, request)| request.is_first).map(|(id, _)| *id)
    }

    /// Whether answers are overdue.
    pub fn is_silent(&self, now: Moment) -> bool {
        self.is_second_try || self.silent_at() <= now
    }

    /// Whether it has owed an answer for this long, and given none.
    pub fn has_stalled_for(&self, span: Duration, now: Moment) -> bool {
        self.unanswered() > 0 && self.silent_since + span <= now
    }

    /// Only a repeat has a `prospect`. After first offers, [`send_batch`](Self::send_batch) must be called.
    pub fn offer(
        &mut self,
        (id, contents): (ParcelId, &Contents),
        (prospect, is_to_pass_on): (Option<Prospect>, bool),
        outbox: &mut Outbox,
        now: Moment,
    ) {
        let (txs, bytes, is_first) = (contents.whole(), contents.cost_bytes(), prospect.is_none());
        let request = Request {
            sent_at: now,
            bytes: contents.queued_bytes(),
            is_offer: true,
            is_first,
            is_large: bytes > LARGE_BYTES,
            prospect: prospect.unwrap_or(Prospect::Good),
        };
        self.begin(request);
        self.offers.insert(id, request);
        if self.batch.txs + txs.len() > MAX_BATCH_TXS
            || self.batch.bytes + bytes > BATCH_BYTES
            || self.batch.is_to_pass_on != is_to_pass_on
        {
            self.send_batch(outbox);
        }
        self.batch.is_to_pass_on = is_to_pass_on;
        self.batch.txs += txs.len();
        self.batch.bytes += bytes;
        self.batch.offers.push((id, txs));
        if !is_first || self.new_parcels <= UNBATCHED {
            self.send_batch(outbox);
        }
    }

    pub fn send_batch(&mut self, outbox: &mut Outbox) {
        let Batch { offers, is_to_pass_on, .. } = std::mem::take(&mut self.batch);
        match &offers[..] {
            [] => {}
            _ if is_to_pass_on => self.send(CourierMessage::Herd(offers), outbox),
            [(id, txs)] => self.send(CourierMessage::Offer(*id, txs.clone()), outbox),
            _ => self.send(CourierMessage::Batch(offers), outbox),
        }
    }

    pub fn check(&mut self, questions: Vec<Question>, outbox: &mut Outbox, now: Moment) {
        let bytes = check_cost_bytes(questions.iter().map(|question| question.names.len()).sum());
        let request = Request {
            sent_at: now,
            bytes,
            is_offer: false,
            is_first: false,
            is_large: false,
            prospect: Prospect::Good,
        };
        let ids = questions.iter().map(|question| question.id).collect();
        self.begin(request);
        self.send(CourierMessage::Check(questions), outbox);
        self.checks.push_back((ids, request));
    }

    /// Returns the offer that a receipt answers, if it was made here.
    pub fn end_offer(&mut self, id: ParcelId, now: Moment) -> Option<Request> {
        self.offers.remove(&id).inspect(|request| self.end(*request, now))
    }

    /// Returns the oldest check.
    pub fn end_check(&mut self, now: Moment) -> Option<(Vec<ParcelId>, Request)> {
        self.checks.pop_front().inspect(|(_, request)| self.end(*request, now))
    }

    /// No more answers will come. Returns the parcels whose first offers are lost.
    pub fn give_up(&mut self, now: Moment) -> impl Iterator<Item = ParcelId> + use<> {
        self.is_second_try = !self.is_second_try && self.silent_at() <= now;
        (self.checks, self.bytes, self.repeated_bytes, self.new_parcels, self.blocked_at) =
            Default::default();
        self.large_offers = 0;
        let offers = std::mem::take(&mut self.offers).into_iter();
        offers.filter(|(_, request)| request.is_first).map(|(id, _)| id)
    }

    /// Dials a replacement for a silent link, and in the end hangs up.
    pub fn review(&mut self, outbox: &mut Outbox, now: Moment) {
        let Some(link) = self.dialer.link() else { return };
        let patience = PATIENCE + self.grace();
        let is_passed_over =
            self.offers.values().next().is_some_and(|best| now - best.sent_at >= 2 * patience);
        if is_passed_over || self.has_stalled_for(patience, now) {
            return outbox.close(link, CloseReason::Unwanted("the builder does not answer"));
        }
        self.dialer.seek_replacement(self.replace_at() <= now, now, outbox);
    }

    /// When that is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        if self.unanswered() == 0 {
            return Moment::NEVER;
        }
        let replace_at = self.replace_at().max(self.dialer.may_replace_at());
        replace_at.min(self.silent_since + PATIENCE + self.grace())
    }

    fn replace_at(&self) -> Moment {
        if self.may_replace && !self.is_second_try { self.silent_at() } else { Moment::NEVER }
    }

    fn grace(&self) -> Duration {
        if self.large_offers > 0 { self.grace } else { Duration::ZERO }
    }

    fn silent_at(&self) -> Moment {
        match (self.unanswered(), self.new_parcels) {
            (0, _) => Moment::NEVER,
            (_, 0) => self.silent_since + SILENCE_ON_REPEATS.max(2 * self.own_delay) + self.grace(),
            _ => self.blocked_at.unwrap_or(
                self.silent_since
                    + (2 * self.lag).clamp(SILENCE, SILENCE_ON_REPEATS)
                    + self.grace(),
            ),
        }
    }

    fn send(&self, message: CourierMessage, outbox: &mut Outbox) {
        outbox.send(self.dialer.link().expect("it is up"), message);
    }

    fn begin(&mut self, request: Request) {
        if self.unanswered() == 0 {
            self.silent_since = request.sent_at;
        }
        self.bytes += request.bytes;
        self.repeated_bytes += if request.is_first { 0 } else { request.bytes };
        self.new_parcels += usize::from(request.is_first);
        self.large_offers += usize::from(request.is_large);
    }

    fn end(&mut self, request: Request, now: Moment) {
        self.bytes -= request.bytes;
        self.repeated_bytes -= if request.is_first { 0 } else { request.bytes };
        self.new_parcels -= usize::from(request.is_first);
        self.large_offers -= usize::from(request.is_large);
        self.silent_since = now;
        if !request.is_large {
            self.lag = now - request.sent_at;
            self.lags_until = now + (SILENCE_ON_REPEATS + self.lag) * u32::from(self.lag >= QUEUED);
        }
        self.blocked_at.take_if(|_| request.is_first);
        self.is_second_try &= self.new_parcels > 0;
    }
}
