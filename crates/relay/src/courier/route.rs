//! What one builder has been sent, what it has said, and what it is to be sent next.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use ferro_pool::{Reason, Refusal};

use super::dialer::Dialer;
use super::parcel::{Parcel, ask_cost_bytes, offer_cost_bytes};
use super::repeats::Repeats;
use super::{Answer, CourierMessage, ParcelId, Priority};
use crate::budget::Budget;
use crate::parts::childless;
use crate::{CloseReason, Contact, LinkId, Moment, Outbox};

/// Unanswered requests allowed for new parcels: 2,000 a second on the longest path fit. The bounds
/// keep a builder that does not read from filling our send buffer.
const WINDOW: Window = Window { requests: 1024, bytes: 2 << 20 };
/// Repeats stop far earlier, so that a new parcel never queues behind many of them.
const WINDOW_FOR_REPEATS: Window = Window { requests: 128, bytes: 64 << 10 };
/// The length of each queue, and the number of refusals kept. The best stay. What falls off a
/// queue is found again by a scan, so a dead builder costs no memory for each parcel.
const MAX_QUEUED: usize = 4096;
/// A parcel is offered again at most once in this time. Otherwise a rival's bump loop would make us
/// send it once every round trip.
const ROUND: Duration = Duration::from_millis(400);
/// Repeats stop while questions and refused offers exceed this. It bounds what a rival's bump loop
/// can make us send to a builder that is idle enough to read it all.
const WASTE_BYTES_PER_S: u64 = 96 << 10;
const WASTE_BYTES_BURST: u64 = 1 << 20;
/// How many parcels are asked after when a block arrives. With more, each block takes the next lot.
const ASKS_PER_BLOCK: usize = 512;
/// How many parcels a scan looks at before other inputs get a turn.
const STEPS_PER_SLICE: usize = 512;
/// A link that has been silent about a new parcel for this long, which is well over any round trip, may
/// have been cut. When its path is back, a new dial gets through sooner than TCP sends lost bytes again.
const SILENCE: Duration = Duration::from_secs(1);
/// A builder that owes answers and is silent for this long is dialled afresh.
const PATIENCE: Duration = Duration::from_secs(15);

/// The courier's dealings with one builder.
#[derive(Debug)]
pub(super) struct Route {
    pub(super) dialer: Dialer,
    /// Parcels that have not been offered yet.
    fresh: BTreeSet<ParcelId>,
    /// Parcels to offer again, now and in the next round.
    again: BTreeSet<ParcelId>,
    resting: BTreeSet<ParcelId>,
    next_round_at: Moment,
    waste: Budget,
    pub(super) repeats: Repeats,
    in_flight: BTreeMap<ParcelId, Request>,
    in_flight_bytes: u64,
    owes_since: Moment,
    /// Whether a new parcel would be read sooner on a new link.
    is_stuck: bool,
    /// Whether this link took the place of a stuck one, and has had new parcels waiting ever since.
    /// Then the builder is slow, and yet another link would only lose our place.
    is_second_try: bool,
    /// One bit for each parcel, by its place.
    holding: Vec<u64>,
    refusals: BTreeMap<ParcelId, Box<Refusal>>,
    scan: Scan,
}

/// What a route works with for the length of one call.
pub(super) struct RouteContext<'a> {
    pub(super) parcels: &'a BTreeMap<ParcelId, Parcel>,
    pub(super) stats: &'a mut CourierStats,
    pub(super) outbox: &'a mut Outbox,
    pub(super) now: Moment,
}

/// A walk down the parcels, best first, that asks the builder about them by id.
#[derive(Debug, Default)]
struct Scan {
    last: Option<ParcelId>,
    /// How many more to ask about, whatever we have heard of them.
    asks_left: usize,
    /// Whether this walk goes to the end, asking about all that have no receipt.
    is_thorough: bool,
    /// Whether such a walk is to begin.
    is_wanted: bool,
}

/// An offer or a question that has no answer yet.
#[derive(Clone, Copy, Debug)]
struct Request {
    bytes: u64,
    /// Anything but a parcel's first offer.
    is_repeat: bool,
}

#[derive(Clone, Copy)]
struct Window {
    requests: usize,
    bytes: u64,
}

impl Route {
    pub(super) fn new(contact: Contact, now: Moment) -> Self {
        Self {
            dialer: Dialer::new(contact),
            fresh: BTreeSet::new(),
            again: BTreeSet::new(),
            resting: BTreeSet::new(),
            next_round_at: now,
            waste: Budget::new(WASTE_BYTES_PER_S, WASTE_BYTES_BURST, now),
            repeats: Repeats::default(),
            in_flight: BTreeMap::new(),
            in_flight_bytes: 0,
            owes_since: now,
            is_stuck: false,
            is_second_try: false,
            holding: Vec::new(),
            refusals: BTreeMap::new(),
            scan: Scan { is_wanted: true, ..Scan::default() },
        }
    }

    pub(super) fn holds(&self, parcel: &Parcel) -> bool {
        self.holding.get(parcel.place / 64).is_some_and(|word| word >> (parcel.place % 64) & 1 == 1)
    }

    pub(super) fn refusal(&self, id: ParcelId) -> Option<&Refusal> {
        self.refusals.get(&id).map(Box::as_ref)
    }

    pub(super) fn offer_at_once(&mut self, id: ParcelId) {
        self.dialer.hurry();
        self.scan.is_wanted |= enqueue(&mut self.fresh, id);
    }

    pub(super) fn offer_next_round(&mut self, id: ParcelId) {
        if self.dialer.link().is_some() {
            self.scan.is_wanted |= enqueue(&mut self.resting, id);
        }
    }

    pub(super) fn seek_missing_receipts(&mut self) {
        self.scan.is_wanted = true;
    }

    pub(super) fn forget(&mut self, id: ParcelId, parcel: &Parcel) {
        self.set_holding(parcel, false);
        self.refusals.remove(&id);
        self.fresh.remove(&id);
    }

    pub(super) fn handle_block(&mut self, parcel_count: usize) {
        self.scan.asks_left = parcel_count.min(ASKS_PER_BLOCK);
    }

    /// Offers again what was refused under a floor that it now beats. Among many parcels, its turn to be
    /// asked after could be several blocks away.
    pub(super) fn handle_floor(&mut self, floor: Priority) {
        let beating = self.refusals.iter().take_while(|(id, _)| id.priority > floor);
        for (id, _) in beating.filter(|(_, refusal)| refusal.reason == Reason::MempoolMinFee) {
            self.scan.is_wanted |= enqueue(&mut self.resting, *id);
        }
    }

    /// Voids every receipt: the builder may have restarted, and it no longer watches for us. A parcel
    /// whose first offer was lost is new again, so that evicting a link does not hold a rescue back.
    pub(super) fn handle_link_down(&mut self) {
        self.is_second_try = self.is_stuck;
        self.holding = Vec::new();
        self.refusals.clear();
        self.again.clear();
        self.resting.clear();
        for (id, request) in std::mem::take(&mut self.in_flight) {
            if !request.is_repeat {
                self.offer_at_once(id);
            }
        }
        self.in_flight_bytes = 0;
        self.repeats.handle_link_down();
        self.scan = Scan { is_wanted: true, ..Scan::default() };
    }

    /// Notes an answer, and returns whether it says something new. One to no request is ignored.
    pub(super) fn handle_receipt(
        &mut self,
        id: ParcelId,
        answer: Answer,
        at: &RouteContext<'_>,
    ) -> bool {
        let Some(Request { bytes, is_repeat }) = self.in_flight.remove(&id) else { return false };
        if is_repeat {
            self.repeats.note_answer(at.now);
        } else {
            self.repeats.note_new_parcel_answered();
        }
        self.in_flight_bytes -= bytes;
        self.owes_since = at.now;
        self.is_second_try &= self.has_new_parcel();
        let Some(parcel) = at.parcels.get(&id) else { return false };
        let was_holding = self.holds(parcel);
        if answer != Answer::Later {
            self.set_holding(parcel, answer == Answer::Holding);
        }
        // New parcels are sent even when the budget is spent. They must not run up so much debt
        // that repeats stop for long.
        if matches!(answer, Answer::Refused(_) | Answer::Later)
            && self.waste.solvent_at() <= at.now + ROUND
        {
            self.waste.spend(bytes, at.now);
        }
        match answer {
            Answer::Holding => {
                self.refusals.remove(&id);
                return !was_holding;
            }
            Answer::Lacking => self.scan.is_wanted |= enqueue(&mut self.again, id),
            Answer::Later => self.offer_next_round(id),
            Answer::Refused(refusal) => {
                let is_news = self.refusal(id) != Some(&refusal);
                self.refusals.insert(id, refusal);
                if self.refusals.len() > MAX_QUEUED {
                    self.refusals.pop_last();
                }
                return is_news;
            }
        }
        false
    }

    pub(super) fn handle_notice(&mut self, id: ParcelId, parcel: &Parcel) {
        self.set_holding(parcel, false);
        // The link keeps order, so an answer that is still owed will be newer than this notice.
        if !self.in_flight.contains_key(&id) {
            self.offer_next_round(id);
        }
    }

    /// Sends all that the windows and the budget allow.
    pub(super) fn send(&mut self, at: &mut RouteContext<'_>) {
        let Some(link) = self.dialer.link() else { return };
        if !self.in_flight.is_empty() && at.now - self.owes_since >= PATIENCE {
            return at.outbox.close(link, CloseReason::Unwanted("the builder does not answer"));
        }
        // A builder that refuses much of what we send reads our link slowly. So less is kept in
        // flight, or the best parcels would queue behind the rest.
        let is_in_debt = at.now < self.waste.solvent_at();
        while self.has_room(if is_in_debt { WINDOW_FOR_REPEATS } else { WINDOW })
            && let Some(id) = self.fresh.pop_first()
        {
            self.offer(link, id, false, at);
        }
        if !self.resting.is_empty() && at.now >= self.next_round_at {
            self.next_round_at = at.now + ROUND;
            for id in std::mem::take(&mut self.resting) {
                self.scan.is_wanted |= enqueue(&mut self.again, id);
            }
        }
        let is_stuck = self.repeats.is_link_stuck(at.now) || self.silent_at() <= at.now;
        self.is_stuck = is_stuck && self.has_new_parcel();
        self.dialer.seek_replacement(self.is_stuck, at.now, at.outbox);
        if at.now < self.repeats_resume_at() {
            return;
        }
        while self.has_room_for_repeat()
            && let Some(id) = self.again.pop_first()
        {
            self.offer(link, id, true, at);
        }
        for _ in 0..STEPS_PER_SLICE {
            if !self.scan.is_on() || !self.has_room_for_repeat() {
                break;
            }
            self.step_scan(link, at);
        }
        if !self.has_repeats() {
            self.repeats.end_run();
        }
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        if self.dialer.link().is_none() {
            return Moment::NEVER;
        }
        let timers = [
            (!self.in_flight.is_empty(), self.owes_since + PATIENCE),
            (
                self.has_new_parcel() && !self.is_stuck,
                self.repeats.stuck_at().min(self.silent_at()),
            ),
            (self.is_stuck, self.dialer.may_replace_at()),
            (!self.resting.is_empty(), self.next_round_at),
            (self.has_repeats() && self.has_room_for_repeat(), self.repeats_resume_at()),
        ];
        timers.iter().filter(|(is_set, _)| *is_set).fold(Moment::NEVER, |min, it| min.min(it.1))
    }

    fn offer(&mut self, link: LinkId, id: ParcelId, is_repeat: bool, at: &mut RouteContext<'_>) {
        let Some(parcel) = at.parcels.get(&id) else { return };
        let request = Request { bytes: offer_cost_bytes(&parcel.txs), is_repeat };
        if !self.holds(parcel) && self.begin_request(id, request, at.now) {
            at.stats.offers += 1;
            at.outbox.send(link, CourierMessage::Offer(id, parcel.txs.clone()));
        }
    }

    fn step_scan(&mut self, link: LinkId, at: &mut RouteContext<'_>) {
        let scan = &mut self.scan;
        if scan.is_wanted && !scan.is_thorough {
            (scan.last, scan.is_thorough, scan.is_wanted) = (None, true, false);
        }
        let start = scan.last.map_or(Bound::Unbounded, Bound::Excluded);
        let Some((&id, parcel)) = at.parcels.range((start, Bound::Unbounded)).next() else {
            (scan.last, scan.is_thorough) = (None, false);
            scan.asks_left = scan.asks_left.min(at.parcels.len());
            return;
        };
        scan.last = Some(id);
        let is_audited = scan.asks_left > 0 && !parcel.is_confirmed;
        scan.asks_left = scan.asks_left.saturating_sub(1);
        if !is_audited && (self.holds(parcel) || self.refusals.contains_key(&id)) {
            return;
        }
        let txids = childless(&parcel.txs);
        let request = Request { bytes: ask_cost_bytes(&txids), is_repeat: true };
        if self.begin_request(id, request, at.now) {
            self.waste.spend(request.bytes, at.now);
            at.stats.asks += 1;
            at.outbox.send(link, CourierMessage::Ask(id, txids));
        }
    }

    /// Returns false if the builder already owes an answer about this parcel.
    fn begin_request(&mut self, id: ParcelId, request: Request, now: Moment) -> bool {
        if self.in_flight.contains_key(&id) {
            return false;
        }
        if self.in_flight.is_empty() {
            self.owes_since = now;
        }
        if request.is_repeat {
            self.repeats.note_request();
        } else {
            self.repeats.note_new_parcel(now);
        }
        self.in_flight.insert(id, request);
        self.in_flight_bytes += request.bytes;
        true
    }

    fn silent_at(&self) -> Moment {
        if self.is_second_try || self.in_flight.is_empty() {
            Moment::NEVER
        } else {
            self.owes_since + SILENCE
        }
    }

    fn has_new_parcel(&self) -> bool {
        !self.fresh.is_empty() || self.in_flight.len() > self.repeats.unanswered()
    }

    fn has_repeats(&self) -> bool {
        !self.again.is_empty() || self.scan.is_on()
    }

    fn has_room_for_repeat(&self) -> bool {
        self.has_room(WINDOW_FOR_REPEATS) && self.repeats.has_room()
    }

    fn repeats_resume_at(&self) -> Moment {
        self.waste.solvent_at().max(self.repeats.resume_at())
    }

    fn has_room(&self, window: Window) -> bool {
        self.in_flight.len() < window.requests && self.in_flight_bytes < window.bytes
    }

    fn set_holding(&mut self, parcel: &Parcel, is_holding: bool) {
        if self.holds(parcel) != is_holding {
            self.holding.resize(self.holding.len().max(parcel.place / 64 + 1), 0);
            self.holding[parcel.place / 64] ^= 1 << (parcel.place % 64);
        }
    }
}

impl Scan {
    fn is_on(&self) -> bool {
        self.is_wanted || self.is_thorough || self.asks_left > 0
    }
}

/// Returns whether the queue was full, and so lost its worst parcel.
fn enqueue(queue: &mut BTreeSet<ParcelId>, id: ParcelId) -> bool {
    queue.insert(id);
    queue.len() > MAX_QUEUED && queue.pop_last().is_some()
}

/// Totals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CourierStats {
    /// Packages sent, once for each builder.
    pub offers: u64,
    /// Questions by id.
    pub asks: u64,
    /// Times that a builder said its answer was out of date.
    pub notices: u64,
}
