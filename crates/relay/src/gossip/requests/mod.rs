//! The request tracker: which peer is asked for which offer, and when.
//!
//! Half of a node's neighbours offer it each transaction, and it should download one copy. So an
//! offer waits while another peer is being asked for the same prefix. That wait is the only way in
//! which one peer can affect another's offers, and it is bounded:
//!
//! > **An offer waits for other peers for at most [`MAX_WAIT`] in all.** It is asked for at the next
//! > tick after that, or as soon as its own peer's window has room for it.
//!
//! This holds for any number of identities, inbound or outbound, whatever they offer, deliver or
//! withhold, because the deadline belongs to the offer and nothing moves it. Windows and queues are
//! each peer's own, so lies about feerates or sizes and floods of bogus offers stay with the liar.
//! Only a node that is itself short of CPU adds to the wait, by at most two seconds (see [`GRACE`]).
//!
//! The usual wait is much shorter. A late or useless answer passes the turn to the best of those who
//! wait, and nobody waits for a peer with a worse record unless it has other offers to get on with.

mod quota;
#[cfg(test)]
mod tests;
mod want;
mod window;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use ferro_chain::hashing::KeyedHasher;
use ferro_wire::gossip::{MAX_ITEMS, Magnitude, Offer, ShortId};
use ferro_wire::{LinkId, Moment};
use smallvec::SmallVec;

use self::quota::Pressure;
use self::want::Queue;
pub(super) use self::want::{Question, Source, WantedOffer};
pub(super) use self::window::{Answered, DIGEST_BYTES, Outcome};
use self::window::{Record, Window};
use super::prefix_map::PrefixMap;
use super::settings::Settings;
use super::slots::{PeerSlot, PeerSlotSet, PerPeer};

/// The least that a request counts for, so that lying about sizes wins at most 4,096 of them.
pub(super) const REQUEST_BYTES: u64 = 512;
/// The longest that other peers can delay an offer. An honest peer across the world answers sooner, so
/// in calm traffic nothing is downloaded twice.
pub const MAX_WAIT: Duration = Duration::from_millis(500);
/// Every wait is longer by this many times the lateness of our own tick, up to this much. A node
/// that is behind cannot tell a late peer from its own backlog, and downloading everything twice
/// would keep it behind.
const GRACE: (u32, Duration) = (8, Duration::from_secs(2));
/// The offers of one peer that can be queued, and of all strangers together. Past this the cheaper half is
/// dropped, so a flood costs bounded memory and never pushes out what pays better.
const QUEUED_WANTS: (usize, usize) = (1 << 16, 1 << 21);
/// The wants that one call takes from a queue or from ended waits, so that a flood of offers cannot
/// make a long turn.
const WANTS_PER_TURN: usize = MAX_ITEMS;
/// Queued wants are looked up this many at a time, so that their cache misses overlap.
const LOOKED_UP_AT_ONCE: usize = 64;
/// The most offers from one peer that wait under one prefix. Only a peer that grinds txids has
/// more, and those do not wait.
const WAITING_PER_PEER: usize = 2;
/// Past this many active requests, a request to a stranger is not tracked as one, so other offers
/// do not wait for it. That bounds the memory that bogus offers take, and the time to grow the
/// table.
const MAX_ACTIVE_FOR_STRANGERS: usize = 49_152;
/// A peer that owes an answer for this long will never be asked again, so its link is useless.
const ABANDON: Duration = Duration::from_secs(30);
/// The requests that all peers together may owe, if [`Settings::limit_each_peer`] is off.
const UNDEFENDED_WINDOW: usize = 1024;

/// What the node still lacks.
pub(super) trait Needs {
    /// The least feerate that is of any use.
    fn floor(&self) -> Magnitude;
    /// Warms the cache for [`question`](Self::question).
    fn prefetch(&self, prefixes: impl Iterator<Item = u32> + Clone);
    /// What to ask this peer about its offer, if that could bring anything.
    fn question(&mut self, slot: PeerSlot, want: &WantedOffer) -> Option<Question>;
}

pub(super) struct Tracker {
    settings: Settings,
    peers: PerPeer<Peer>,
    /// At most one for each prefix.
    active_requests: PrefixMap<ActiveRequest>,
    /// When to look at each active request that has someone waiting. Stale entries are skipped.
    timers: BinaryHeap<Reverse<(Moment, u32)>>,
    /// Timers up to here are due. It is the time of the last tick, less the grace.
    horizon: Moment,
    grace: Duration,
    offers_seen: u32,
    /// The peers that have requests to be sent, and those whose queue can go on.
    unsent: PeerSlotSet,
    draining: PeerSlotSet,
    /// The peers whose offers have been dropped, and how many offers.
    shed: (PeerSlotSet, u64),
}

struct Peer {
    link: LinkId,
    is_stranger: bool,
    window: Window,
    queue: Queue,
    /// How many of its offers wait in flights. Past the capacity of its queue, none does.
    waiting: usize,
}

/// The request that offers with one prefix wait for.
struct ActiveRequest {
    /// Who was asked last, and for what. It is nobody while an orphan waits for its parent.
    asked: Option<(PeerSlot, ShortId)>,
    /// When that has taken too long.
    until: Moment,
    /// The earliest of its entries in `timers`.
    timer: Moment,
    waiting: SmallVec<[Waiting; 3]>,
}

#[derive(Clone, Copy)]
struct Waiting {
    slot: PeerSlot,
    /// Tells the peer from a later one in the same slot.
    link: LinkId,
    want: WantedOffer,
}

impl Peer {
    /// Whether something in its queue can be asked for now.
    fn can_drain(&self) -> bool {
        self.window.has_room() && !self.queue.is_empty()
    }
}

impl ActiveRequest {
    fn new() -> Self {
        Self { asked: None, until: Moment::START, timer: Moment::NEVER, waiting: SmallVec::new() }
    }

    fn is_asking(&self, slot: PeerSlot) -> bool {
        self.asked.is_some_and(|(asked, _)| asked == slot)
    }

    fn end(&self) -> Moment {
        self.waiting.iter().map(|it| it.want.deadline).fold(self.until, Moment::min)
    }

    /// Makes sure that the active request is looked at by `when`.
    fn wake(&mut self, prefix: u32, when: Moment, timers: &mut BinaryHeap<Reverse<(Moment, u32)>>) {
        if when < self.timer {
            self.timer = when;
            timers.push(Reverse((when, prefix)));
        }
    }
}

impl Tracker {
    pub(super) fn new(settings: &Settings, seed: u64) -> Self {
        Self {
            settings: settings.clone(),
            peers: PerPeer::default(),
            active_requests: PrefixMap::new(KeyedHasher::new(seed)),
            timers: BinaryHeap::new(),
            horizon: Moment::START,
            grace: Duration::ZERO,
            offers_seen: 0,
            unsent: PeerSlotSet::default(),
            draining: PeerSlotSet::default(),
            shed: Default::default(),
        }
    }

    pub(super) fn add_peer(&mut self, slot: PeerSlot, link: LinkId, is_stranger: bool) {
        let (window, queue) = (Window::new(is_stranger), Queue::default());
        self.peers.insert(slot, Peer { link, is_stranger, window, queue, waiting: 0 });
    }

    /// Forgets a peer. Whoever waited for what it owed goes on.
    pub(super) fn remove_peer(&mut self, slot: PeerSlot) {
        self.unsent.remove(slot);
        self.draining.remove(slot);
        self.shed.0.remove(slot);
        for want in self.peers.remove(slot).window.owed() {
            self.hold(slot, want.offer.id.prefix, Moment::START);
        }
    }

    /// Takes a message's worth of offers.
    pub(super) fn offer(
        &mut self,
        slot: PeerSlot,
        offers: &[Offer],
        source: Source,
        needs: &mut impl Needs,
        now: Moment,
    ) {
        // When the queue is far over its capacity, cheap offers are dropped without a lookup, to
        // leave the time for the best ones.
        let (floor, capacity) = (needs.floor(), self.queue_capacity(slot));
        let shed = self.peers[slot].queue.shedding(capacity);
        if shed.is_some() {
            self.shed.0.insert(slot);
        }
        let offers = offers.iter().filter(|it| it.feerate >= floor && Some(it.feerate) > shed);
        let mut wants = Vec::with_capacity(offers.size_hint().1.unwrap_or(0));
        for &offer in offers {
            self.offers_seen = self.offers_seen.wrapping_add(1);
            let want = WantedOffer { serial: self.offers_seen, ..WantedOffer::new(offer, source) };
            // With a backlog, an offer is queued without being looked up, which costs nothing until
            // its turn comes.
            if self.peers[slot].queue.buries(&want) {
                self.enqueue(slot, want);
            } else {
                wants.push(want);
            }
        }
        // A whole message's worth would push its own start out of the cache.
        for batch in wants.chunks(2 * ferro_chain::prefetch::BATCH) {
            self.prefetch(batch.iter().map(|want| want.offer.id.prefix), needs);
            batch.iter().for_each(|want| self.pursue(slot, *want, needs, now));
        }
    }

    /// Drops a want, lets it wait, asks for it or queues it, whichever comes first.
    pub(super) fn pursue(
        &mut self,
        slot: PeerSlot,
        want: WantedOffer,
        needs: &mut impl Needs,
        now: Moment,
    ) {
        let Some(want) = needs.question(slot, &want).map(|it| want.asking(it)) else { return };
        let owed = || self.peers.values().map(|peer| peer.window.owed().len()).sum::<usize>();
        if !self.settings.limit_each_peer && owed() >= UNDEFENDED_WINDOW {
            return;
        }
        let (id, peer, capacity) = (want.offer.id, &self.peers[slot], self.queue_capacity(slot));
        let may_ask = peer.window.has_room() && !peer.queue.outranks(&want);
        if let Some(active) = self.active_requests.get_mut(id.prefix) {
            let record = |slot| self.peers.get(slot).map(|peer| peer.window.record(now));
            let is_worth_waiting = self.horizon < active.until.min(want.deadline)
                && (!may_ask
                    || !peer.queue.is_empty()
                    || active.asked.is_none_or(|(asked, _)| record(asked) <= record(slot)))
                && active.waiting.iter().filter(|it| it.slot == slot).count() < WAITING_PER_PEER
                && peer.waiting < capacity;
            let is_repeat = matches!(want.source, Source::Sync | Source::Shortlist);
            if active.asked == Some((slot, id)) && is_repeat {
                return;
            }
            if is_worth_waiting || !self.settings.move_on {
                let deadline = want.deadline.min(now + MAX_WAIT);
                let want = WantedOffer { deadline, ..want };
                active.waiting.push(Waiting { slot, link: peer.link, want });
                self.peers[slot].waiting += 1;
                return active.wake(id.prefix, active.until.min(deadline), &mut self.timers);
            }
        }
        if may_ask {
            if !peer.is_stranger || self.active_requests.len() < MAX_ACTIVE_FOR_STRANGERS {
                let active = self.active_requests.get_or_insert_with(id.prefix, ActiveRequest::new);
                (active.asked, active.until) = (Some((slot, id)), now + peer.window.patience());
            }
            self.peers[slot].queue.note_asked(&want);
            self.peers[slot].window.ask(want, now);
            self.unsent.insert(slot);
        } else {
            self.enqueue(slot, want);
        }
    }

    /// Queues a want without looking it up.
    pub(super) fn enqueue(&mut self, slot: PeerSlot, want: WantedOffer) {
        let capacity = self.queue_capacity(slot);
        let shed = self.peers[slot].queue.push(want, capacity);
        if shed > 0 {
            self.shed.0.insert(slot);
            self.shed.1 += shed as u64;
        }
        self.note_room(slot);
    }

    /// Stops waiting for one peer's answer. Offers of the prefix wait until `until` instead, unless
    /// another peer is being asked.
    pub(super) fn hold(&mut self, answered_by: PeerSlot, prefix: u32, until: Moment) {
        if let Some(active) =
            self.active_requests.get_mut(prefix).filter(|it| it.is_asking(answered_by))
        {
            (active.asked, active.until) = (None, until);
            active.wake(prefix, until, &mut self.timers);
        }
    }

    /// Ends a [`hold`](Self::hold) early.
    pub(super) fn end_hold(&mut self, prefix: u32) {
        if let Some(active) = self.active_requests.get_mut(prefix).filter(|it| it.asked.is_none()) {
            active.until = Moment::START;
            active.wake(prefix, Moment::START, &mut self.timers);
        }
    }

    /// A message of answers has come from a peer.
    pub(super) fn time_answers(&mut self, slot: PeerSlot, now: Moment) {
        self.peers[slot].window.time_answers(now);
    }

    /// Warms the cache for finding the requests with these prefixes.
    pub(super) fn prefetch_requests(&self, prefixes: impl Iterator<Item = u32>) {
        prefixes.for_each(|prefix| self.active_requests.prefetch_cell(prefix));
    }

    /// Warms the cache for a peer's next `count` answers.
    pub(super) fn prefetch_owed(&self, slot: PeerSlot, count: usize, needs: &impl Needs) {
        let owed = self.peers[slot].window.owed().take(count);
        self.prefetch(owed.map(|want| want.offer.id.prefix), needs);
    }

    /// Takes the request that a peer's next answer is for. It must come back to
    /// [`finish`](Self::finish). Until then others wait for its verdict, each until its own deadline.
    pub(super) fn answer(&mut self, slot: PeerSlot, bytes: u64, now: Moment) -> Option<Answered> {
        let answered = self.peers[slot].window.answer(bytes, now)?;
        let active = self.active_requests.get_mut(answered.want.offer.id.prefix);
        if let Some(active) = active.filter(|it| it.is_asking(slot)) {
            active.until = Moment::NEVER;
        }
        self.note_room(slot);
        Some(answered)
    }

    /// As [`answer`](Self::answer), for a package that came with its offer.
    pub(super) fn take_eager(
        &mut self,
        slot: PeerSlot,
        want: WantedOffer,
        bytes: u64,
        now: Moment,
    ) -> Answered {
        let asked = Some((slot, want.offer.id));
        let active = || ActiveRequest { asked, until: Moment::NEVER, ..ActiveRequest::new() };
        self.active_requests.get_or_insert_with(want.offer.id.prefix, active);
        self.peers[slot].window.take_unasked(want, bytes, now)
    }

    /// Frees an answer's room in the window. If the peer is to be asked a further question, that is
    /// pursued first. Then those who waited go on.
    pub(super) fn finish(
        &mut self,
        slot: PeerSlot,
        answered: Answered,
        (outcome, further): (Outcome, Option<Question>),
        needs: &mut impl Needs,
        now: Moment,
    ) {
        let Peer { window, queue, .. } = &mut self.peers[slot];
        window.finish(&answered, outcome, !queue.is_empty(), now);
        let prefix = answered.want.offer.id.prefix;
        let is_over = |active: &ActiveRequest| active.is_asking(slot) || outcome.is_pooled();
        let waiting =
            self.active_requests.remove(prefix, is_over).map(|it| it.waiting).unwrap_or_default();
        if let Some(question) = further {
            self.pursue(slot, answered.want.asking(question), needs, now);
        }
        self.release(waiting, outcome.is_pooled(), needs, now);
        self.note_room(slot);
    }

    pub(super) fn grace(&self) -> Duration {
        self.grace
    }

    /// Moves time on, at a tick that ran `late_by`. Reports each peer that has newly late requests,
    /// and returns those that have stopped answering altogether.
    pub(super) fn tick(
        &mut self,
        now: Moment,
        (late_by, is_tip_late): (Duration, bool),
        mut report_late: impl FnMut(PeerSlot, u64),
    ) -> PeerSlotSet {
        self.grace = late_by.saturating_mul(GRACE.0).min(GRACE.1).max(self.grace * 15 / 16);
        let mut silent = PeerSlotSet::default();
        // After a long stall of our own, the answers may be waiting unread.
        if late_by > GRACE.1 || !self.settings.move_on {
            return silent;
        }
        self.horizon = self.horizon.max(now.earlier_by(self.grace));
        let pressure = Pressure::new(late_by, self.grace / GRACE.0, is_tip_late);
        for slot in self.peers.slots().iter() {
            let window = &mut self.peers[slot].window;
            window.tick_quota(pressure);
            report_late(slot, window.expire(now, self.grace) as u64);
            if window.longest_wait(now) > ABANDON {
                silent.insert(slot);
            }
        }
        silent
    }

    /// Whether [`work`](Self::work) has anything to do.
    pub(super) fn has_work(&self) -> bool {
        !self.draining.is_empty() || self.timers.peek().is_some_and(|it| it.0.0 <= self.horizon)
    }

    /// Does a slice of what is due: ends waits, and refills windows from the queues.
    pub(super) fn work(&mut self, needs: &mut impl Needs, now: Moment) {
        let mut done = 0;
        while done < WANTS_PER_TURN
            && let Some(&Reverse((when, prefix))) = self.timers.peek()
            && when <= self.horizon
        {
            self.timers.pop();
            done += 1;
            let Some(active) = self.active_requests.get_mut(prefix).filter(|it| it.timer == when)
            else {
                continue;
            };
            active.timer = Moment::NEVER;
            if active.end() > self.horizon {
                active.wake(prefix, active.end(), &mut self.timers);
            } else if let Some(active) = self.active_requests.remove(prefix, |_| true) {
                done += active.waiting.len();
                self.release(active.waiting, false, needs, now);
            }
        }
        let share = WANTS_PER_TURN / self.draining.len().max(1) as usize;
        for slot in self.draining.iter() {
            self.drain(slot, share, needs, now);
        }
    }

    /// Hands over the requests that are yet to be sent, each peer's in order.
    pub(super) fn take_unsent(
        &mut self,
        mut send: impl FnMut(PeerSlot, &mut dyn Iterator<Item = &WantedOffer>),
    ) {
        for slot in std::mem::take(&mut self.unsent).iter() {
            send(slot, &mut self.peers[slot].window.take_unsent());
        }
    }

    /// The peers whose offers have been dropped since the last call, and how many offers.
    pub(super) fn take_shed(&mut self) -> (PeerSlotSet, u64) {
        std::mem::take(&mut self.shed)
    }

    /// Whether something with this prefix is on its way, and if so, whether it has been delivered.
    pub(super) fn has_come(&self, prefix: u32) -> Option<bool> {
        self.active_requests.get(prefix).map(|it| it.asked.is_none() || it.until == Moment::NEVER)
    }

    pub(super) fn has_active_requests(&self) -> bool {
        !self.active_requests.is_empty()
    }

    /// Whether any request is open, so that ticks are needed.
    pub(super) fn is_busy(&self) -> bool {
        !self.active_requests.is_empty()
            || self.peers.values().any(|peer| peer.window.owed().len() > 0)
    }

    /// Whether we have a backlog with over a quarter of the peers that we chose.
    pub(super) fn is_behind(&self) -> bool {
        let chosen = || self.peers.values().filter(|peer| !peer.is_stranger);
        4 * chosen().filter(|peer| peer.queue.is_long()).count() > chosen().count()
    }

    /// Whether the node has been pressed, and has yet to give this peer its usual quota again.
    pub(super) fn is_shedding(&self, slot: PeerSlot) -> bool {
        self.peers[slot].window.is_trickle()
    }

    pub(super) fn has_queue(&self, slot: PeerSlot) -> bool {
        !self.peers[slot].queue.is_empty()
    }

    pub(super) fn is_prompt(&self, slot: PeerSlot, now: Moment) -> bool {
        self.peers[slot].window.is_prompt(now)
    }

    pub(super) fn has_bad_record(&self, slot: PeerSlot, now: Moment) -> bool {
        self.peers[slot].window.record(now) == Record::Bad
    }

    /// How much more could be asked of a peer at once, beside all that it has offered.
    pub(super) fn room_bytes(&self, slot: PeerSlot) -> u64 {
        if self.has_queue(slot) { 0 } else { self.peers[slot].window.room_bytes() }
    }

    /// What a peer owes, and what is queued for it at `least` or more.
    pub(super) fn wants(
        &self,
        slot: PeerSlot,
        least: Magnitude,
    ) -> impl Iterator<Item = &WantedOffer> {
        self.peers[slot].window.owed().chain(self.peers[slot].queue.at_least(least))
    }

    pub(super) fn is_overfull(&self, slot: PeerSlot) -> bool {
        self.peers[slot].window.is_overfull()
    }

    /// Lets the wants of an ended active request go on. The best peer is asked, and the others wait
    /// again if their deadlines allow.
    fn release(
        &mut self,
        mut waiting: SmallVec<[Waiting; 3]>,
        is_pooled: bool,
        needs: &mut impl Needs,
        now: Moment,
    ) {
        waiting.retain(|it| self.peers.get(it.slot).is_some_and(|peer| peer.link == it.link));
        waiting.iter().for_each(|it| self.peers[it.slot].waiting -= 1);
        if !is_pooled {
            waiting.sort_by_key(|it| {
                let Peer { window, is_stranger, link, .. } = &self.peers[it.slot];
                // Of peers with no record, the older link is less likely to be part of a swarm.
                (window.record(now), *is_stranger, window.patience(), *link)
            });
        }
        waiting.into_iter().for_each(|it| self.pursue(it.slot, it.want, needs, now));
    }

    fn drain(&mut self, slot: PeerSlot, most: usize, needs: &mut impl Needs, now: Moment) {
        let floor = needs.floor();
        let mut looked_up = 0;
        while looked_up < most && self.peers[slot].can_drain() {
            let Peer { window, queue, .. } = &mut self.peers[slot];
            // Looking up an offer that the window has no room for is wasted work, unless we already
            // hold most of what is offered.
            let count = window.room().max(looked_up).min(LOOKED_UP_AT_ONCE);
            looked_up += count;
            let best = std::iter::from_fn(|| queue.pop()).take(count);
            let best: Vec<WantedOffer> = best.filter(|want| want.offer.feerate >= floor).collect();
            self.prefetch(best.iter().map(|want| want.offer.id.prefix), needs);
            best.into_iter().for_each(|want| self.pursue(slot, want, needs, now));
        }
        self.draining.remove(slot);
        self.note_room(slot);
    }

    fn prefetch(&self, prefixes: impl Iterator<Item = u32> + Clone, needs: &impl Needs) {
        self.prefetch_requests(prefixes.clone());
        needs.prefetch(prefixes.clone());
        prefixes.for_each(|prefix| _ = self.active_requests.prefetch_value(prefix));
    }

    fn note_room(&mut self, slot: PeerSlot) {
        if self.peers[slot].can_drain() {
            self.draining.insert(slot);
        }
    }

    /// A flood of links shrinks only the strangers' queues. The other peers are few.
    fn queue_capacity(&self, slot: PeerSlot) -> usize {
        if !self.peers[slot].is_stranger {
            return QUEUED_WANTS.0;
        }
        QUEUED_WANTS.0.min(QUEUED_WANTS.1 / self.peers.slots().len().next_power_of_two() as usize)
    }

    /// `answered` is what has been answered and not yet finished.
    #[cfg(test)]
    pub(super) fn assert_invariants(
        &self,
        answered: impl Iterator<Item = (PeerSlot, WantedOffer)>,
    ) {
        use std::collections::BTreeSet;
        let mut open: BTreeSet<_> = answered.map(|(slot, want)| (slot, want.offer.id)).collect();
        for slot in self.peers.slots().iter() {
            let window = &self.peers[slot].window;
            window.assert_invariants();
            open.extend(window.owed().map(|want| (slot, want.offer.id)));
            let is_stuck = self.peers[slot].can_drain() && !self.draining.contains(slot);
            assert!(!is_stuck, "a queue is not drained though its window has room");
        }
        for slot in self.peers.slots().iter() {
            let all = self.active_requests.iter().flat_map(|(_, active)| &active.waiting);
            assert_eq!(
                all.filter(|it| it.link == self.peers[slot].link).count(),
                self.peers[slot].waiting
            );
        }
        let timers: BTreeSet<_> = self.timers.iter().map(|it| it.0).collect();
        for (prefix, active) in self.active_requests.iter() {
            assert!(
                active.asked.is_none_or(|asked| open.contains(&asked)),
                "an active request has leaked"
            );
            if active.asked.is_none() || !active.waiting.is_empty() {
                assert!(timers.contains(&(active.timer, *prefix)), "a wait has no timer");
                assert!(active.waiting.iter().all(|it| active.timer <= it.want.deadline));
            }
        }
    }
}
