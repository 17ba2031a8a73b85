//! From offers to requests: one flight for each prefix, with everyone else who offered it in
//! reserve.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::time::Duration;

use smallvec::SmallVec;

use super::neighbour::{Slot, SlotSet};
use super::offering::OFFERS_PER_TICK;
use super::{Context, Gossip, GossipMessage, Magnitude, Offer, Salt};
use crate::{CloseReason, Direction, Moment};

/// The offers of one peer that can wait for room. Past this the cheapest half is dropped, so a
/// flood costs a bounded amount of memory and never pushes out what pays better.
const QUEUED_WANTS: usize = OFFERS_PER_TICK;
/// The same for all peers together, which is what binds once there are more than 32.
const ALL_QUEUED_WANTS: usize = 1 << 21;
/// Queued offers are taken this many at a time. Most have come from another peer meanwhile, and
/// finding that out is a few cache misses each, which can then overlap.
const DRAINED_AT_ONCE: usize = 64;
/// What looking up one offer is charged.
const OFFER_COST_BYTES: u64 = 2;
/// The offers of one peer that a flight keeps. More than one needs a collision or a second witness.
const RESERVES_PER_PEER: usize = 2;
/// The most peers asked for one transaction at once.
const MAX_PARALLEL_ASKS: u32 = 32;
/// How long an orphan waits for a parent that is in flight, before we ask for it ourselves.
const HOLD: Duration = Duration::from_millis(200);
/// A peer that has lost its turn has its queue served once in this many milliseconds.
const BENCH_MS: u64 = 300;
/// A peer that owes an answer for this long will never be asked again, so its link is useless.
const ABANDON: Duration = Duration::from_secs(30);

/// An offer of something that we lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Want {
    pub(super) offer: Offer,
    pub(super) source: Source,
    /// The order of arrival, which puts parents before children at equal feerates.
    pub(super) serial: u64,
}

impl Ord for Want {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |want: &Self| (want.offer.feerate, Reverse(want.serial));
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Want {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// How an offer reached us.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    /// It was announced as new.
    Fresh,
    /// It was announced as restored.
    Again,
    /// It was on a page of a sweep.
    Sweep,
}

/// The pursuit of one prefix.
#[derive(Default)]
pub(super) struct Flight {
    /// Who has been asked and may still answer in time.
    asked: SlotSet,
    /// Who has been asked in vain.
    failed: SlotSet,
    reserves: SmallVec<[(Slot, Want); 4]>,
}

impl Flight {
    fn add_reserve(&mut self, slot: Slot, want: Want) {
        if self.reserves.iter().filter(|(other, _)| *other == slot).count() < RESERVES_PER_PEER {
            self.reserves.push((slot, want));
        }
    }
}

impl Gossip {
    pub(super) fn handle_offers(
        &mut self,
        slot: Slot,
        offers: &[Offer],
        source: Source,
        cx: &mut Context<'_>,
    ) {
        self.stats.offers += offers.len() as u64;
        self.neighbours[slot].waste.spend(OFFER_COST_BYTES * offers.len() as u64, cx.clock.now);
        if !cx.is_ready {
            return self.neighbours[slot].sweeps.note_missed(cx.clock.now);
        }
        let floor =
            Magnitude::of_feerate(cx.pool.floor()).max(self.shedding_floor(slot, cx.clock.now));
        let is_its_turn = !self.neighbours[slot].asks.is_benched(cx.clock.now);
        let offers = offers.iter().filter(|offer| offer.feerate >= floor);
        self.inventory.prefetch(offers.clone().map(|offer| offer.id.prefix));
        for &offer in offers {
            self.wants_seen += 1;
            self.pursue(slot, Want { offer, source, serial: self.wants_seen }, is_its_turn, cx);
        }
    }

    /// While a queue that overflowed is still long, what it would drop next is not even looked up.
    /// Far past capacity, those lookups would take the time that the best offers need.
    fn shedding_floor(&mut self, slot: Slot, now: Moment) -> Magnitude {
        let neighbour = &mut self.neighbours[slot];
        if neighbour.queue.len() < QUEUED_WANTS / 4 {
            neighbour.shed_feerate = Magnitude(0);
        } else if neighbour.shed_feerate > Magnitude(0) {
            neighbour.sweeps.note_missed(now);
        }
        neighbour.shed_feerate
    }

    /// A peer's window has room again.
    pub(super) fn ask_for_more(&mut self, slot: Slot, cx: &mut Context<'_>) {
        if !self.neighbours[slot].asks.is_benched(cx.clock.now) {
            self.drain_queue(slot, cx);
        }
    }

    /// Asks for what waits in a peer's queue, best first, while there is room.
    pub(super) fn drain_queue(&mut self, slot: Slot, cx: &mut Context<'_>) {
        let floor = Magnitude::of_feerate(cx.pool.floor());
        while let Some(&want) = self.neighbours[slot].queue.peek()
            && self.neighbours[slot].can_take(want, cx.clock.now)
        {
            if want.offer.feerate < floor {
                // The floor has risen past the best that is left.
                return self.neighbours[slot].queue = BinaryHeap::new();
            }
            let queue = &mut self.neighbours[slot].queue;
            let best = std::iter::from_fn(|| queue.pop()).take(DRAINED_AT_ONCE);
            let best: Vec<Want> = best.filter(|want| want.offer.feerate >= floor).collect();
            self.inventory.prefetch(best.iter().map(|want| want.offer.id.prefix));
            best.into_iter().for_each(|want| self.pursue(slot, want, true, cx));
        }
    }

    /// As [`drain_queue`](Self::drain_queue), but a benched peer gets only what is left after the
    /// others have had their chance.
    pub(super) fn drain_queue_in_turn(&mut self, slot: Slot, cx: &mut Context<'_>) {
        let round = |moment: Moment| moment.as_micros() / 1000 / BENCH_MS;
        let is_new_round = round(cx.clock.now) != round(self.last_tick);
        if is_new_round || !self.neighbours[slot].asks.is_benched(cx.clock.now) {
            self.drain_queue(slot, cx);
        }
    }

    /// Gives up on the requests that are late, and asks others.
    pub(super) fn expire_asks(&mut self, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        for slot in self.neighbours.present().iter() {
            let neighbour = &mut self.neighbours[slot];
            if neighbour.asks.longest_wait(now) > ABANDON {
                cx.outbox.close(neighbour.link, CloseReason::Unwanted("does not answer requests"));
            }
            let late = neighbour.asks.expire(now, self.grace.0);
            neighbour.stats.timeouts += late.len() as u64;
            self.stats.timeouts += late.len() as u64;
            for prefix in late {
                self.note_failure(prefix, slot, cx);
            }
        }
    }

    /// A peer did not bring what it was asked for. If it was the last one asked, others are.
    pub(super) fn note_failure(&mut self, prefix: u32, slot: Slot, cx: &mut Context<'_>) {
        let Some(flight) = self.flights.get_mut(&prefix) else { return };
        if flight.asked.remove(slot) {
            flight.failed.insert(slot);
            if flight.asked.is_empty() {
                self.reassign(prefix, cx);
            }
        }
    }

    /// A peer brought a package that lacks something, and is the first to be asked for it. If
    /// that is `in_flight` from someone else, it gets a moment to arrive.
    pub(super) fn note_incomplete(
        &mut self,
        slot: Slot,
        want: Want,
        in_flight: bool,
        cx: &mut Context<'_>,
    ) {
        let prefix = want.offer.id.prefix;
        let flight = self.flights.entry(prefix).or_default();
        flight.asked.remove(slot);
        if in_flight {
            flight.add_reserve(slot, want);
            self.holds.push_back((cx.clock.now + HOLD, prefix));
        } else if self.neighbours[slot].can_take(want, cx.clock.now) {
            flight.asked.insert(slot);
            self.ask(slot, want, cx);
        } else {
            flight.add_reserve(slot, want);
            self.reassign_if_idle(prefix, cx);
        }
    }

    pub(super) fn release_holds(&mut self, cx: &mut Context<'_>) {
        while let Some((_, prefix)) = self.holds.pop_front_if(|(until, _)| *until <= cx.clock.now) {
            self.reassign_if_idle(prefix, cx);
        }
    }

    /// Ends a flight's present round. Reserves that are now settled are dropped, and the best of
    /// the rest are asked: more of them after each failure, so a crowd of liars costs a few round
    /// trips and not one each.
    pub(super) fn reassign(&mut self, prefix: u32, cx: &mut Context<'_>) {
        let Some(mut flight) = self.flights.swap_remove(&prefix) else { return };
        let mut reserves = std::mem::take(&mut flight.reserves);
        let present = self.neighbours.present();
        reserves.retain(|&mut (slot, want)| present.contains(slot) && self.lacks(slot, want, cx));
        reserves.sort_by_key(|&(slot, _)| {
            let neighbour = &self.neighbours[slot];
            let is_suspect =
                flight.failed.contains(slot) || neighbour.asks.is_benched(cx.clock.now);
            let is_inbound = neighbour.direction == Direction::Inbound;
            // Of peers with no record, the older link is less likely to be part of a fresh swarm.
            (is_suspect, is_inbound, neighbour.asks.patience(), neighbour.link)
        });
        let parallel = (2 * flight.failed.len()).saturating_sub(1).clamp(1, MAX_PARALLEL_ASKS);
        flight.asked = SlotSet::default();
        for (slot, want) in reserves {
            let is_needed = flight.asked.len() < parallel && !flight.asked.contains(slot);
            if is_needed && self.neighbours[slot].can_take(want, cx.clock.now) {
                flight.asked.insert(slot);
                self.ask(slot, want, cx);
            } else {
                flight.reserves.push((slot, want));
            }
        }
        if flight.asked.is_empty() {
            flight
                .reserves
                .into_iter()
                .for_each(|(slot, want)| self.enqueue(slot, want, cx.clock.now));
        } else {
            self.flights.insert(prefix, flight);
        }
    }

    fn reassign_if_idle(&mut self, prefix: u32, cx: &mut Context<'_>) {
        if self.flights.get(&prefix).is_some_and(|flight| flight.asked.is_empty()) {
            self.reassign(prefix, cx);
        }
    }

    /// Drops a want, puts it in reserve, asks for it or queues it, whichever comes first.
    pub(super) fn pursue(
        &mut self,
        slot: Slot,
        want: Want,
        is_its_turn: bool,
        cx: &mut Context<'_>,
    ) {
        if !self.lacks(slot, want, cx) || self.is_undefended_against(want) {
            return;
        }
        let (prefix, now) = (want.offer.id.prefix, cx.clock.now);
        let (neighbours, neighbour) = (&self.neighbours, &self.neighbours[slot]);
        let may_ask = || {
            let is_best = neighbour.queue.peek().is_none_or(|queued| want >= *queued);
            is_its_turn && is_best && neighbour.can_take(want, now)
        };
        let is_doubted = |slot| neighbours[slot].asks.is_doubted(now);
        let is_worth_waiting = |flight: &Flight| {
            let asked = flight.asked & neighbours.present();
            asked.is_empty() || !asked.iter().all(is_doubted) || is_doubted(slot) || !may_ask()
        };
        match self.flights.get_mut(&prefix) {
            Some(flight) if !self.settings.move_on || is_worth_waiting(flight) => {
                flight.add_reserve(slot, want)
            }
            _ if may_ask() => {
                self.flights.entry(prefix).or_default().asked.insert(slot);
                self.ask(slot, want, cx);
            }
            _ => self.enqueue(slot, want, now),
        }
    }

    /// Whether asking this peer for this offer could bring anything.
    fn lacks(&mut self, slot: Slot, want: Want, cx: &Context<'_>) -> bool {
        let offered = (want.offer.id, self.salt_of(slot));
        !self.inventory.settles(offered, slot, want.source, cx.pool)
            && self.parking.find(offered).is_none_or(|case| case.may_ask(slot))
    }

    fn ask(&mut self, slot: Slot, want: Want, cx: &mut Context<'_>) {
        let id = want.offer.id;
        let parked = self.parking.find((id, self.salt_of(slot)));
        let neighbour = &mut self.neighbours[slot];
        self.unflushed.insert(slot);
        match parked.filter(|case| case.may_ask(slot)).and_then(|case| Some((case, case.scope?))) {
            Some((case, scope)) => {
                let have = case.digests_held(cx.pool);
                neighbour.asks.flush(neighbour.link, cx.outbox);
                neighbour.asks.complete(want, cx.clock.now);
                cx.outbox.send(neighbour.link, GossipMessage::Complete { id, scope, have });
                self.stats.completions += 1;
            }
            None => neighbour.asks.fetch(want, neighbour.link, cx.outbox, cx.clock.now),
        }
    }

    pub(super) fn enqueue(&mut self, slot: Slot, want: Want, now: Moment) {
        let share = ALL_QUEUED_WANTS / self.neighbours.present().len().next_power_of_two() as usize;
        let neighbour = &mut self.neighbours[slot];
        neighbour.queue.push(want);
        let queued = neighbour.queue.len();
        if queued >= QUEUED_WANTS.min(share) {
            let mut wants = std::mem::take(&mut neighbour.queue).into_vec();
            wants.select_nth_unstable_by(queued / 2, |a, b| b.cmp(a));
            neighbour.shed_feerate = wants[queued / 2].offer.feerate;
            wants.truncate(queued / 2);
            neighbour.queue = wants.into();
            neighbour.sweeps.note_missed(now);
            self.stats.offers_shed += queued.div_ceil(2) as u64;
        }
    }

    /// A reserve can outlive its peer and name one that has not opened yet. Any salt does then.
    pub(super) fn salt_of(&self, slot: Slot) -> Salt {
        self.neighbours[slot].their_salt.unwrap_or(Salt(0))
    }
}
