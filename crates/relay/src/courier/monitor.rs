//! Keeps evidence that the builders hold this node's payments, without naming them.
//!
//! Hostile neighbours can relay everything to a node, claim any route, and drop only what it sends.
//! Nothing that comes by gossip shows that, so the builders must say what they have. Asking them about
//! a payment would show where it came from. Instead the node reads three builders' [`Summary`] of what
//! enters and leaves their pools, all the time.
//!
//! A payment is left to gossip only while most of them have shown it. Whatever else is the matter, be it
//! a loss, a silence, a restart or a cut, there is no such evidence, and the payment goes by courier. So
//! one liar among three cannot hide an island. A payment also goes if any of them has dropped it, or
//! never got it, since gossip does not always mend that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::arrival_feed::{HISTORY, PERIOD};
use super::{Contents, CourierMessage, ParcelId, Priority, Summary};
use crate::budget::Budget;
use crate::fingerprint::Fingerprint;
use crate::parts::childless;
use crate::{CloseReason, LinkId, Moment, Outbox};

/// The builders that are listened to.
pub(super) const SOURCES: usize = 3;
/// How long gossip gets for a new payment, summaries included. The courier takes under two seconds more.
const PATIENCE: Duration = Duration::from_secs(8);
/// And for any other, whose loss has taken a summary to notice, and which is asked after before it is sent.
const PATIENCE_AGAIN: Duration = Duration::from_secs(6);
/// A builder that has been silent for this many reviews is stalled. Our own stalls do not count.
const SILENT_REVIEWS: u8 = 3;
/// Evidence ends once this many blocks have left out a payment that outbid them. It was a false match,
/// or a lie, or true only of the builders that we happened to listen to.
const PASSES: u8 = 3;
/// The payments that go on the word of one builder, each second and at once. Otherwise one with a small
/// pool would have all that it evicts sent to every other.
const ON_ONE_WORD: (u64, u64) = (4, 256);
/// The summaries that a builder may send each second, and at once after a stall. Each can cost us a look
/// at every payment.
const SUMMARIES: (u64, u64) = (2, 64);
/// The payments that are given up in one turn. Each goes to every builder.
const LOST_PER_TURN: usize = 16;

/// One node's watch over the open payments that its courier does not carry.
#[derive(Debug)]
pub struct DeliveryMonitor {
    sources: Vec<Option<Source>>,
    payments: BTreeMap<ParcelId, Payment>,
    by_prefix: BTreeSet<(u32, ParcelId)>,
    /// The payments that some source has yet to show, by when they are decided, with their digests.
    doubts: BTreeMap<(Moment, ParcelId), u64>,
    /// Those that the builders lack, and that no builder's floor would let in.
    under_floor: BTreeSet<ParcelId>,
    on_one_word: Budget,
    next_review: Moment,
    /// After a stall of ours, nothing is decided until the summaries that waited have been read.
    decides_from: Moment,
    rng: SmallRng,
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
}

#[derive(Debug)]
struct Source {
    link: LinkId,
    since: Moment,
    allowance: Budget,
    silent_reviews: u8,
    /// Its latest summaries, oldest first. A payment can reach a builder before we watch it.
    history: VecDeque<Arc<Summary>>,
}

#[derive(Debug)]
struct Payment {
    contents: Contents,
    name: Fingerprint,
    /// A bit for each source that has shown it, and not its loss.
    shown: u8,
    /// And for each that has shown its loss since, or that it never arrived.
    dropped: u8,
    /// Its place among the doubts.
    decided_at: Option<Moment>,
    is_new: bool,
    passes: u8,
}

impl DeliveryMonitor {
    /// For a node whose courier may dial this many builders. With none, it watches nothing.
    pub fn new(builders: usize, seed: u64, now: Moment) -> Self {
        Self {
            sources: (0..builders.min(SOURCES)).map(|_| None).collect(),
            payments: BTreeMap::new(),
            by_prefix: BTreeSet::new(),
            doubts: BTreeMap::new(),
            under_floor: BTreeSet::new(),
            on_one_word: Budget::new(ON_ONE_WORD.0, ON_ONE_WORD.1, now),
            next_review: if builders > 0 { now + PERIOD } else { Moment::NEVER },
            decides_from: now,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Watches a payment until it is forgotten or lost, or takes the new contents of one that is watched.
    pub fn watch(&mut self, id: ParcelId, contents: Contents, is_new: bool, now: Moment) {
        let last = childless(&contents.txs).first().filter(|_| !self.sources.is_empty()).copied();
        let Some(tx) = contents.txs.iter().find(|tx| Some(tx.txid()) == last) else { return };
        let name = Fingerprint::of(tx);
        if let Some(payment) = self.payments.get_mut(&id).filter(|it| it.name == name) {
            payment.contents = contents;
            return;
        }
        self.forget(id);
        let shown = bits_of(&self.sources, |it| it.has_shown(name));
        self.payments.insert(
            id,
            Payment { contents, name, shown, dropped: 0, decided_at: None, is_new, passes: 0 },
        );
        self.by_prefix.insert((name.prefix, id));
        self.doubt(id, now);
    }

    /// Stops watching a payment, if this is one.
    pub fn forget(&mut self, id: ParcelId) {
        self.remove(id);
    }

    /// A block with this price has come, and the payments that it confirmed have been forgotten.
    pub fn handle_block(&mut self, price: Priority, now: Moment) {
        let mut passed = Vec::new();
        for (id, payment) in self.payments.iter_mut().take_while(|(id, _)| id.priority > price) {
            payment.passes = payment.passes.saturating_add(payment.decided_at.is_none().into());
            if payment.passes >= PASSES && std::mem::take(&mut payment.shown) != 0 {
                passed.push(*id);
            }
        }
        passed.into_iter().for_each(|id| self.doubt(id, now));
    }

    /// Takes a builder's summary.
    pub fn handle_summary(
        &mut self,
        link: LinkId,
        summary: Arc<Summary>,
        outbox: &mut Outbox,
        now: Moment,
    ) {
        let Some(index) = self.source_of(link) else { return };
        if self.sources[index].as_mut().is_some_and(|it| !it.allowance.try_spend(1, now)) {
            outbox.close(link, CloseReason::Unwanted("the builder sends too many summaries"));
            return self.handle_end(link, now);
        }
        let with_prefix = |prefix: &u32| {
            let ids = self.by_prefix.range((*prefix, ParcelId::BEST)..);
            let prefix = *prefix;
            ids.take_while(move |it| it.0 == prefix).map(|it| it.1)
        };
        let named = summary.departures().unwrap_or_default().iter().flat_map(with_prefix);
        for id in named.collect::<Vec<_>>() {
            let payment = self.payments.get_mut(&id).expect("it is filed by its prefix");
            payment.dropped |= payment.shown & 1 << index;
            self.retract(index, id, now);
        }
        if summary.departures().is_none() {
            self.retract_all(index, now);
        }
        let all = (1 << self.sources.len()) - 1;
        self.doubts.retain(|(_, id), digest| {
            let payment = summary.has_arrived(*digest).then(|| self.payments.get_mut(id)).flatten();
            let Some(payment) = payment else { return true };
            payment.shown |= 1 << index;
            if payment.shown == all {
                (payment.decided_at, payment.is_new) = (None, false);
            }
            payment.decided_at.is_some()
        });
        let source = self.sources[index].as_mut().expect("it was just found");
        source.silent_reviews = 0;
        source.history.push_back(summary);
        source.history.drain(..source.history.len().saturating_sub(HISTORY));
    }

    /// A link will bring no more summaries: it is gone, or its builder has no room for us.
    pub fn handle_end(&mut self, link: LinkId, now: Moment) {
        let Some(index) = self.source_of(link) else { return };
        if self.sources[index].take().is_some_and(|source| !source.history.is_empty()) {
            self.retract_all(index, now);
        }
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        self.next_review.min(self.decides_at())
    }

    /// Returns some of the payments that have been without evidence for too long, and stops watching
    /// them. `links` are those that could bring summaries, and `floor` is the lowest of the builders'.
    /// `would_take` says whether the builder on a link has room for what pays this.
    pub fn handle_timeout(
        &mut self,
        links: &[LinkId],
        floor: Priority,
        would_take: impl Fn(LinkId, Priority) -> bool,
        outbox: &mut Outbox,
        now: Moment,
    ) -> Vec<Lost> {
        if self.next_review <= now {
            self.review(links, floor, outbox, now);
        }
        self.take_lost(floor, would_take, now)
    }

    /// Replaces the sources that are gone or silent, and gives the payments that now beat the floor
    /// another chance to arrive.
    fn review(&mut self, links: &[LinkId], floor: Priority, outbox: &mut Outbox, now: Moment) {
        if now - self.next_review > PERIOD {
            self.decides_from = now + PERIOD;
        }
        self.next_review = now + PERIOD;
        for index in 0..self.sources.len() {
            if let Some(source) = &mut self.sources[index] {
                source.silent_reviews += 1;
                if source.silent_reviews <= SILENT_REVIEWS {
                    continue;
                }
                let link = source.link;
                outbox.send(link, CourierMessage::WantArrivals(false));
                self.handle_end(link, now);
            }
            let taken: Vec<LinkId> = self.sources.iter().flatten().map(|it| it.link).collect();
            if let Some(&link) = links.iter().filter(|it| !taken.contains(it)).choose(&mut self.rng)
            {
                outbox.send(link, CourierMessage::WantArrivals(true));
                self.sources[index] = Some(Source::new(link, now));
            }
        }
        while let Some(&id) = self.under_floor.first().filter(|id| id.priority >= floor) {
            self.under_floor.remove(&id);
            // Gossip may have been quicker than the news of the floor.
            let payment = self.payments.get_mut(&id).expect("only a payment is under the floor");
            payment.shown |= bits_of(&self.sources, |it| it.has_shown(payment.name));
            self.doubt(id, now);
        }
    }

    fn decides_at(&self) -> Moment {
        self.doubts.keys().next().map_or(Moment::NEVER, |(at, _)| self.decides_from.max(*at))
    }

    fn take_lost(
        &mut self,
        floor: Priority,
        would_take: impl Fn(LinkId, Priority) -> bool,
        now: Moment,
    ) -> Vec<Lost> {
        let mut lost = Vec::new();
        while lost.len() < LOST_PER_TURN
            && self.decides_at() <= now
            && let Some(((at, id), _)) = self.doubts.pop_first()
        {
            let payment = self.payments.get_mut(&id).expect("a doubt is of a payment");
            let is_new = std::mem::take(&mut payment.is_new);
            payment.decided_at = None;
            // Such a source would have listed a new payment by now.
            let is_owed = |it: &Source| {
                is_new && it.since + PATIENCE <= at && would_take(it.link, id.priority)
            };
            payment.dropped |= bits_of(&self.sources, is_owed) & !payment.shown;
            let has_majority = 2 * payment.shown.count_ones() as usize > self.sources.len();
            if has_majority && payment.dropped & !payment.shown == 0 {
                continue;
            } else if id.priority < floor {
                self.under_floor.insert(id);
            } else if has_majority && !self.on_one_word.try_spend(1, now) {
                self.doubt(id, now);
            } else {
                lost.extend(self.remove(id).map(|it| Lost { id, contents: it.contents, is_new }));
            }
        }
        lost
    }

    /// Has a payment decided after a while, unless it is to be already.
    fn doubt(&mut self, id: ParcelId, now: Moment) {
        if let Some(payment) = self.payments.get_mut(&id).filter(|it| it.decided_at.is_none()) {
            let at = now + if payment.is_new { PATIENCE } else { PATIENCE_AGAIN };
            payment.decided_at = Some(at);
            self.doubts.insert((at, id), payment.name.digest);
        }
    }

    /// Takes back what one source has shown of a payment.
    fn retract(&mut self, index: usize, id: ParcelId, now: Moment) {
        if let Some(payment) = self.payments.get_mut(&id).filter(|it| it.shown >> index & 1 == 1) {
            payment.shown ^= 1 << index;
            self.doubt(id, now);
        }
    }

    fn retract_all(&mut self, index: usize, now: Moment) {
        for id in self.payments.keys().copied().collect::<Vec<_>>() {
            self.retract(index, id, now);
        }
    }

    fn remove(&mut self, id: ParcelId) -> Option<Payment> {
        let payment = self.payments.remove(&id)?;
        self.by_prefix.remove(&(payment.name.prefix, id));
        self.under_floor.remove(&id);
        payment.decided_at.and_then(|at| self.doubts.remove(&(at, id)));
        Some(payment)
    }

    fn source_of(&self, link: LinkId) -> Option<usize> {
        self.sources.iter().position(|source| source.as_ref().is_some_and(|it| it.link == link))
    }
}

/// A bit for each source of which this is true.
fn bits_of(sources: &[Option<Source>], is_so: impl Fn(&Source) -> bool) -> u8 {
    let bit =
        |(index, it): (usize, &Option<Source>)| u8::from(it.as_ref().is_some_and(&is_so)) << index;
    sources.iter().enumerate().map(bit).sum()
}

impl Source {
    fn new(link: LinkId, now: Moment) -> Self {
        let allowance = Budget::new(SUMMARIES.0, SUMMARIES.1, now);
        Self { link, since: now, allowance, silent_reviews: 0, history: VecDeque::new() }
    }

    fn has_shown(&self, name: Fingerprint) -> bool {
        self.history.iter().fold(false, |was_held, summary| {
            summary.has_arrived(name.digest) || was_held && !summary.may_have_left(name.prefix)
        })
    }
}

#[cfg(test)]
mod tests {
    use ferro_chain::wallet::{TxBuilder, Utxo};

    use super::*;
    use crate::LinkAction;
    use crate::wire::Message;

    const ID: ParcelId = ParcelId { priority: Priority(5_000), serial: 0 };

    /// A payment is sent at 3 s, and builder `n` gets it after `delays_ms[n]`. Returns how long it was
    /// until the node gave up on gossip. The builders in `silent` send nothing, and those that are `full`
    /// at a millisecond have no room for it.
    fn time_to_notice(
        delays_ms: &[Option<u64>],
        silent: &[usize],
        is_full: impl Fn(LinkId, u64) -> bool,
    ) -> Option<u64> {
        let links: Vec<LinkId> = (0..delays_ms.len() as u64).map(LinkId).collect();
        let mut monitor = DeliveryMonitor::new(links.len(), 1, Moment::START);
        let tx = TxBuilder::new([Utxo::genesis(0)]).build();
        let mut outbox = Outbox::default();
        (0..30_000).step_by(100).find_map(|millis| {
            let now = Moment::from_micros(millis * 1_000);
            if millis == 3_000 {
                monitor.watch(ID, [tx.clone()].into(), true, now);
            }
            for link in
                links.iter().filter(|it| millis % 1_000 == 0 && !silent.contains(&(it.0 as _)))
            {
                let is_due = |delay: &u64| (millis..millis + 1_000).contains(&(4_000 + delay));
                let own =
                    delays_ms[link.0 as usize].filter(is_due).map(|_| Fingerprint::of(&tx).digest);
                let digests: Vec<u64> = own.into_iter().chain([millis << 32]).collect();
                let message =
                    CourierMessage::Summary(Summary::new(&digests, vec![7], !millis).into());
                let mut bytes = Vec::new();
                Message::from(message).encode(&mut bytes);
                let Ok(Message::Courier(CourierMessage::Summary(summary))) =
                    Message::decode(&bytes)
                else {
                    panic!("{bytes:?}")
                };
                monitor.handle_summary(*link, summary, &mut outbox, now);
            }
            let would_take = |link, _| !is_full(link, millis);
            let floor = Priority(5_000 + u32::from(links.iter().all(|it| is_full(*it, millis))));
            let lost = monitor.handle_timeout(&links, floor, would_take, &mut outbox, now);
            while let Some(LinkAction::Send { .. }) = outbox.poll() {}
            (!lost.is_empty()).then(|| millis - 3_000)
        })
    }

    #[test]
    fn a_lost_payment_is_noticed_in_time_though_builders_lie_or_are_down() {
        let notice = |delays_ms, silent| time_to_notice(delays_ms, silent, |_, _| false);
        assert_eq!(notice(&[None], &[]), Some(8_000));
        assert_eq!(notice(&[None; 40], &[]), Some(8_000));
        assert_eq!(notice(&[Some(0), None, None], &[]), Some(8_000));
        assert_eq!(notice(&[Some(0), None], &[]), Some(8_000));
        assert_eq!(notice(&[Some(0), Some(0), None], &[]), Some(8_000));
        assert_eq!(notice(&[None; 3], &[1]), Some(8_000));
        assert_eq!(notice(&[Some(300); 3], &[0, 1, 2]), Some(8_000));
    }

    #[test]
    fn a_payment_is_not_shown_if_the_builders_that_would_take_it_have_it() {
        assert_eq!(time_to_notice(&[Some(300), Some(6_900), None], &[], |it, _| it.0 == 2), None);
        assert_eq!(time_to_notice(&[Some(300); 3], &[0], |_, _| false), None);
        assert_eq!(time_to_notice(&[None; 3], &[], |_, _| true), None);
    }

    #[test]
    fn a_payment_that_arrives_before_the_news_of_a_fallen_floor_is_not_shown() {
        assert_eq!(time_to_notice(&[Some(10_000); 3], &[], |_, millis| millis < 16_000), None);
    }

    #[test]
    fn a_builder_that_floods_us_with_summaries_is_left() {
        let (mut monitor, mut outbox) =
            (DeliveryMonitor::new(1, 1, Moment::START), Outbox::default());
        let (link, now) = (LinkId(0), Moment::START + PERIOD);
        monitor.handle_timeout(&[link], Priority(0), |_, _| true, &mut outbox, now);
        let summary = Arc::new(Summary::new(&[], Vec::new(), 0));
        let closed_at = (0..100).position(|_| {
            monitor.handle_summary(link, summary.clone(), &mut outbox, now);
            matches!(outbox.poll(), Some(LinkAction::Close { .. }))
        });
        assert_eq!(closed_at, Some(64));
    }
}
