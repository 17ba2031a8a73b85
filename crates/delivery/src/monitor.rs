//! Keeps evidence that the builders hold this node's payments, without naming them.
//!
//! Hostile neighbours can relay everything to a node, claim any route, and drop only what it sends.
//! Nothing that comes by gossip shows that, so the builders must say what they have. Asking them about
//! a payment would show where it came from. Instead the node reads their [`Summary`] of what
//! enters and leaves their pools, all the time.
//!
//! A payment is left to gossip only while a quorum of the [`Sources`] have shown it. Whatever else is the
//! matter, be it a loss, a silence, a restart or a cut, there is no such evidence, and the payment goes by
//! courier. It also goes if a builder that would take it has dropped it, never got it, or has neither
//! shown it nor a gossip link to those who have.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_wire::courier::{BuilderSet, ParcelId, Priority, Summary};
use ferro_wire::{Fingerprint, LinkId, Moment};

use super::arrival_feed::PERIOD;
use super::prefixes::Prefixes;
use super::sources::{SOURCES, Sources};
use super::{BuilderLink, Contents};
use ferro_relay::Budget;
use ferro_relay::Outbox;
use ferro_relay::childless;

/// How long gossip gets for a new payment, summaries included. The courier takes under two seconds more.
const PATIENCE: Duration = Duration::from_secs(8);
/// And for any other, whose loss has taken a summary to notice, and which is asked after before it is sent.
const PATIENCE_AGAIN: Duration = Duration::from_secs(6);
/// A new payment is slow if the builders have not shown it in this time. The next review finds that.
const SLOW: Duration = Duration::from_millis(2_500);
/// Evidence ends once this many blocks have left out a payment that outbid them. It was a false match,
/// or a lie.
const PASSES: u8 = 3;
/// The payments that go, each second and at once, for builders that gossip has a direct way to. Otherwise
/// one that is overloaded would have all the traffic sent to every builder a second time.
const BESIDE_GOSSIP: (u64, u64) = (4, 256);
/// The last so many of those are kept for the best payments in doubt, and for the oldest.
const KEPT_FOR_BEST: u64 = 224;
/// The payments that are given up in one turn. Each goes to every builder.
const LOST_PER_TURN: usize = 16;
/// The payments that are looked at in one turn.
const LOOKS_PER_TURN: usize = 512;

/// One node's watch over the open payments that its courier does not carry.
#[derive(Debug)]
pub struct DeliveryMonitor {
    sources: Sources,
    payments: BTreeMap<ParcelId, Payment>,
    prefixes: Prefixes,
    /// The payments that some builder has yet to show, by when they are decided, with their digests.
    doubts: BTreeMap<(Moment, ParcelId), u64>,
    /// The look at every payment that is under way, and the one to follow it.
    sweep: Option<Sweep>,
    next_sweep: Option<Sweep>,
    /// The lowest of the builders' floors. A payment waits while it is under that.
    floor: Priority,
    beside_gossip: Budget,
    /// The worst payment that this budget reaches to, if it has run short since the last review.
    worst_served: Option<ParcelId>,
    next_review: Moment,
    /// After a stall of ours, nothing is decided until the summaries that waited have been read.
    decides_from: Moment,
    /// The doubts that are decided before this have been looked at for slowness.
    slow_until: Moment,
}

/// A payment that is to go by courier.
#[derive(Debug)]
pub struct Lost {
    /// Its name.
    pub id: ParcelId,
    /// Its transactions.
    pub contents: Contents,
    /// Whether it has just been submitted, so that there is no time to ask first.
    pub is_new: bool,
    /// The builders that have shown it, and need only be asked.
    pub holders: BuilderSet,
}

#[derive(Debug)]
struct Payment {
    contents: Contents,
    name: Fingerprint,
    /// What it pays, which is more than its id says once a cheap ancestor has confirmed.
    priority: Priority,
    /// The builders that have shown it, and not its loss.
    shown: BuilderSet,
    /// And those that have shown its loss, or that it never arrived.
    dropped: BuilderSet,
    /// Its place among the doubts.
    decided_at: Option<Moment>,
    is_new: bool,
    /// Whether its doubt is only a wait for its turn.
    is_put_off: bool,
    passes: u8,
}

/// A look at every payment, because something has changed for them all.
#[derive(Clone, Copy, Debug, Default)]
struct Sweep {
    last: Option<ParcelId>,
    /// The builders whose evidence has ended.
    void: BuilderSet,
    /// The price of a block that has come.
    price: Option<Priority>,
}

/// How a payment stands.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    /// The builders that would take it have it.
    Safe,
    /// Some lack it, though they have gossip links to those who hold it.
    Missed,
    Lost,
}

impl DeliveryMonitor {
    /// For a node whose courier may dial this many builders. With none, it watches nothing.
    pub fn new(builders: usize, seed: u64, now: Moment) -> Self {
        Self {
            sources: Sources::new(builders, seed),
            payments: BTreeMap::new(),
            prefixes: Prefixes::default(),
            doubts: BTreeMap::new(),
            sweep: None,
            next_sweep: None,
            floor: Priority::default(),
            beside_gossip: Budget::new(BESIDE_GOSSIP.0, BESIDE_GOSSIP.1, now),
            worst_served: None,
            next_review: now + PERIOD,
            decides_from: now,
            slow_until: now,
        }
    }

    /// Whether it watches anything.
    pub fn can_watch(&self) -> bool {
        self.sources.are_wanted()
    }

    /// The new payments that have become slow since the last call. Their source will soon be shown anyway.
    pub fn take_slow(&mut self, now: Moment) -> impl Iterator<Item = &[Tx]> {
        let until = now + (PATIENCE - SLOW);
        let first = |at| (at, ParcelId { priority: Priority(u32::MAX), serial: 0 });
        let from = std::mem::replace(&mut self.slow_until, until).min(until);
        self.doubts.range(first(from)..first(until)).filter_map(|((_, id), _)| {
            let payment = &self.payments[id];
            let is_slow = payment.is_new && !self.sources.is_quorum(payment.shown);
            (is_slow && payment.priority >= self.floor).then_some(&payment.contents.txs[..])
        })
    }

    /// Watches a payment until it is forgotten or lost, or takes the new contents of one that is watched.
    pub fn watch(&mut self, id: ParcelId, contents: Contents, is_new: bool, now: Moment) {
        let last = childless(&contents.txs).first().filter(|_| self.can_watch()).copied();
        let Some(tx) = contents.txs.iter().find(|tx| Some(tx.txid()) == last) else { return };
        let name = Fingerprint::of(tx);
        if let Some(payment) = self.payments.get_mut(&id).filter(|it| it.name == name) {
            self.prefixes.remove(id, &payment.contents);
            self.prefixes.insert(id, &contents);
            payment.contents = contents;
            return;
        }
        self.forget(id);
        self.prefixes.insert(id, &contents);
        let (shown, dropped, decided_at, is_put_off, passes) = Default::default();
        let payment = Payment {
            contents,
            name,
            priority: id.priority,
            shown,
            dropped,
            decided_at,
            is_new,
            is_put_off,
            passes,
        };
        self.payments.insert(id, payment);
        self.doubt(id, now);
    }

    /// A payment now pays this much, so builders that had no room for it may want it.
    pub fn raise(&mut self, id: ParcelId, priority: Priority, now: Moment) {
        if let Some(payment) = self.payments.get_mut(&id).filter(|it| it.priority < priority) {
            payment.priority = priority;
            if priority >= self.floor && payment.finding(&self.sources) != Finding::Safe {
                self.doubt(id, now);
            }
        }
    }

    /// Stops watching a payment, if this is one.
    pub fn forget(&mut self, id: ParcelId) {
        self.remove(id);
    }

    /// A block with this price has come, and the payments that it confirmed have been forgotten.
    pub fn handle_block(&mut self, price: Priority) {
        self.next_sweep.get_or_insert_default().price = Some(price);
    }

    /// Takes a builder's summary.
    pub fn handle_summary(
        &mut self,
        link: LinkId,
        summary: &Arc<Summary>,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        let Some(bit) = self.sources.handle_summary(link, summary, outbox, now) else { return };
        let departures = summary.departures().unwrap_or_default();
        let named = departures.iter().flat_map(|prefix| self.prefixes.with(*prefix));
        for (_, id) in named.collect::<Vec<_>>() {
            let payment = self.payments.get_mut(&id).expect("it is filed by its prefix");
            (payment.shown, payment.dropped) = (payment.shown & !bit, payment.dropped | bit);
            self.doubt(id, now);
        }
        if summary.departures().is_none() {
            self.void(bit);
        }
        let heard = self.sources.heard_since(now);
        self.doubts.retain(|(_, id), digest| {
            let payment = summary.has_arrived(*digest).then(|| self.payments.get_mut(id)).flatten();
            let Some(payment) = payment else { return true };
            payment.shown |= bit;
            if heard & !payment.shown == 0 && payment.finding(&self.sources) == Finding::Safe {
                (payment.decided_at, payment.is_new) = (None, false);
                payment.is_put_off = false;
            }
            payment.decided_at.is_some()
        });
    }

    /// A link will bring no more summaries: it is gone, or its builder has no room for us.
    pub fn handle_end(&mut self, link: LinkId) {
        let ended = self.sources.handle_end(link);
        self.void(ended);
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        let is_sweeping = self.sweep.or(self.next_sweep).is_some();
        if is_sweeping { Moment::START } else { self.next_review.min(self.decides_at()) }
    }

    /// Returns some of the payments that have been without evidence for too long, and stops watching
    /// them. `links` are those that could bring summaries, and `floor` is the lowest of the builders'.
    pub fn handle_timeout(
        &mut self,
        links: impl FnOnce() -> Vec<BuilderLink>,
        floor: Priority,
        outbox: &mut Outbox,
        now: Moment,
    ) -> Vec<Lost> {
        let mut was_short = false;
        if self.next_review <= now {
            was_short = self.worst_served.take().is_some();
            if now - self.next_review > PERIOD {
                self.decides_from = now + PERIOD;
            }
            self.next_review = now + PERIOD;
            let links = links();
            if links != self.sources.links() {
                self.next_sweep.get_or_insert_default();
            }
            let ended = self.sources.review(links, outbox, now);
            self.void(ended);
        }
        if std::mem::replace(&mut self.floor, floor) > floor {
            self.next_sweep.get_or_insert_default();
        }
        self.sweep_some(now);
        let oldest = (was_short && self.decides_from <= now).then(|| self.take_oldest(now));
        oldest.flatten().into_iter().chain(self.take_lost(now)).collect()
    }

    /// Takes back all that these builders have shown.
    fn void(&mut self, builders: BuilderSet) {
        if builders != 0 {
            self.next_sweep.get_or_insert_default().void |= builders;
        }
    }

    fn sweep_some(&mut self, now: Moment) {
        let Some(sweep) = self.sweep.take().or_else(|| self.next_sweep.take()) else { return };
        let start = sweep.last.map_or(Bound::Unbounded, Bound::Excluded);
        let (mut last, mut doubted) = (None, Vec::new());
        for (&id, payment) in
            self.payments.range_mut((start, Bound::Unbounded)).take(LOOKS_PER_TURN)
        {
            last = Some(id);
            let voided = payment.shown & sweep.void;
            payment.shown ^= voided & !self.sources.showing(payment.name, voided);
            if sweep.price.is_some_and(|price| payment.priority > price)
                && payment.decided_at.is_none()
            {
                payment.passes = payment.passes.saturating_add(1);
                payment.shown *= BuilderSet::from(payment.passes < PASSES);
            }
            // A builder that has restarted shows it again, but only a doubt is looked for in summaries.
            let is_thin = voided != 0 && (payment.shown.count_ones() as usize) < SOURCES;
            let is_safe = || payment.finding(&self.sources) == Finding::Safe;
            doubted.extend((is_thin || payment.priority >= self.floor && !is_safe()).then_some(id));
        }
        doubted.into_iter().for_each(|id| self.doubt(id, now));
        self.sweep = last.map(|_| Sweep { last, ..sweep });
    }

    fn decides_at(&self) -> Moment {
        self.doubts.keys().next().map_or(Moment::NEVER, |(at, _)| self.decides_from.max(*at))
    }

    fn take_lost(&mut self, now: Moment) -> Vec<Lost> {
        let mut lost = Vec::new();
        for _ in 0..LOOKS_PER_TURN {
            if lost.len() == LOST_PER_TURN || now < self.decides_at() {
                break;
            }
            let ((at, id), _) = self.doubts.pop_first().expect("one is due");
            let payment = self.payments.get_mut(&id).expect("a doubt is of a payment");
            let is_new = std::mem::take(&mut payment.is_new);
            (payment.decided_at, payment.is_put_off) = (None, false);
            if is_new {
                // These would have listed it by now.
                let watched_at = Moment::START + (at - Moment::START - PATIENCE);
                let owing =
                    self.sources.heard_since(watched_at) & self.sources.taking(payment.priority);
                payment.dropped |= owing & !payment.shown;
            }
            let finding = payment.finding(&self.sources);
            let holders = if matches!(finding, Finding::Missed) { payment.shown } else { 0 };
            match finding {
                Finding::Safe => {}
                _ if payment.priority < self.floor => {}
                Finding::Missed if !self.take_turn(id, now) => {
                    self.doubt(id, now);
                    self.payments.entry(id).and_modify(|it| it.is_put_off = true);
                }
                _ => lost.extend(self.remove(id).map(|it| Lost {
                    id,
                    contents: it.contents,
                    is_new,
                    holders,
                })),
            }
        }
        lost
    }

    /// Whether a payment may go beside gossip. It leaves enough for the better ones that are soon decided.
    fn take_turn(&mut self, id: ParcelId, now: Moment) -> bool {
        let left = self.beside_gossip.left(now);
        let find_worst = || {
            let soon = self.doubts.keys().take_while(|(at, _)| *at <= now + PATIENCE_AGAIN);
            let mut ids = Vec::from_iter(soon.map(|(_, id)| *id));
            let is_short = ids.len() > left as usize;
            if is_short { *ids.select_nth_unstable(left as usize).1 } else { ParcelId::WORST }
        };
        (left > KEPT_FOR_BEST || id <= *self.worst_served.get_or_insert_with(find_worst))
            && self.beside_gossip.try_spend(1, now)
    }

    /// The oldest payment that has been put off. One goes with each review, at the others' expense.
    fn take_oldest(&mut self, now: Moment) -> Option<Lost> {
        let mut oldest: Option<ParcelId> = None;
        for (id, payment) in &self.payments {
            if payment.is_put_off
                && oldest.is_none_or(|it| id.serial < it.serial)
                && payment.finding(&self.sources) == Finding::Missed
            {
                oldest = Some(*id);
            }
        }
        let id = oldest?;
        self.beside_gossip.spend(1, now);
        self.remove(id).map(|it| Lost {
            id,
            contents: it.contents,
            is_new: false,
            holders: it.shown,
        })
    }

    /// Has a payment decided after a while, unless it is to be already. Gossip may have been quicker
    /// than whatever led to the doubt, so the latest summaries are searched.
    fn doubt(&mut self, id: ParcelId, now: Moment) {
        if let Some(payment) = self.payments.get_mut(&id).filter(|it| it.decided_at.is_none()) {
            let at = now + if payment.is_new { PATIENCE } else { PATIENCE_AGAIN };
            payment.shown |= self.sources.showing(payment.name, !payment.shown);
            payment.decided_at = Some(at);
            self.doubts.insert((at, id), payment.name.digest);
        }
    }

    fn remove(&mut self, id: ParcelId) -> Option<Payment> {
        let payment = self.payments.remove(&id)?;
        self.prefixes.remove(id, &payment.contents);
        payment.decided_at.and_then(|at| self.doubts.remove(&(at, id)));
        Some(payment)
    }
}

impl Payment {
    fn finding(&self, sources: &Sources) -> Finding {
        if !sources.is_quorum(self.shown) {
            return Finding::Lost;
        }
        let apart = sources.apart_from(self.shown);
        let lacking = (self.dropped | apart) & !self.shown & sources.taking(self.priority);
        if lacking.count_ones() <= u32::from(sources.are_many()) {
            Finding::Safe
        } else if lacking & apart == 0 {
            Finding::Missed
        } else {
            Finding::Lost
        }
    }
}
