//! Notices when this node's payments do not reach the builders by gossip.
//!
//! Hostile neighbours can relay everything to a node, claim any route, and drop only what it sends.
//! Nothing that comes by gossip shows that, so the builders must say what they have. Asking them about
//! a payment would show where it came from. Instead the node reads three builders' [`Arrivals`] all the
//! time, and gives up on gossip only for a payment that most of them still lack after eight seconds.
//! One builder's lie changes nothing, in either direction. A builder that has no room for the node counts as
//! lacking everything, or strangers could blind it by taking every place.

use std::collections::VecDeque;
use std::time::Duration;

use ferro_chain::Txid;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::arrival_feed::{HISTORY, PERIOD};
use super::{Arrivals, CourierMessage};
use crate::{LinkId, Moment, Outbox};

/// The builders that are listened to.
const SOURCES: usize = 3;
/// How long gossip gets. The next summary and the courier take under two seconds more.
const PATIENCE: Duration = Duration::from_millis(7_500);
/// The summaries of one builder that must lack a payment. A stall of ours or of the builder's makes
/// time pass without them, and must not count.
const MISSES: u8 = 7;
/// After this a payment is forgotten, because too few builders could be heard.
const GIVE_UP: Duration = Duration::from_secs(15);
/// A builder that has been silent for this long is stalled, or of an earlier version.
const SILENCE: Duration = Duration::from_secs(3);
/// The payments that are watched at once: ten seconds of the highest peak.
const WATCHED_PAYMENTS: usize = 100_000;

/// One node's watch over its payments.
#[derive(Debug)]
pub struct DeliveryMonitor {
    /// How many builders must lack a payment.
    majority: usize,
    sources: Vec<Option<Source>>,
    /// Oldest first.
    payments: VecDeque<Payment>,
    next_review: Moment,
    rng: SmallRng,
}

#[derive(Clone, Copy, Debug)]
struct Source {
    link: LinkId,
    /// Its summaries cover all that has arrived from this time on.
    since: Moment,
    last_heard: Moment,
}

#[derive(Debug)]
struct Payment {
    txid: Txid,
    sent: Moment,
    /// For each source, how many summaries have lacked it, until one has it.
    misses: [Option<u8>; SOURCES],
}

impl DeliveryMonitor {
    /// For a node whose courier may dial this many builders.
    pub fn new(builders: usize, seed: u64, now: Moment) -> Self {
        let count = builders.min(SOURCES);
        Self {
            majority: count / 2 + 1,
            sources: vec![None; count],
            payments: VecDeque::new(),
            next_review: if count > 0 { now + PERIOD } else { Moment::NEVER },
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// A new payment is leaving by gossip alone.
    pub fn watch(&mut self, txid: Txid, now: Moment) {
        if !self.sources.is_empty() && self.payments.len() < WATCHED_PAYMENTS {
            self.payments.push_back(Payment { txid, sent: now, misses: [Some(0); SOURCES] });
        }
    }

    /// Whether any payment is being watched.
    pub fn is_watching(&self) -> bool {
        !self.payments.is_empty()
    }

    /// When [`review`](Self::review) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        self.next_review
    }

    /// Replaces the sources that are gone or silent by others of `links`, the open links to builders.
    pub fn review(&mut self, links: &[LinkId], outbox: &mut Outbox, now: Moment) {
        self.next_review = now + PERIOD;
        while self.payments.pop_front_if(|it| now - it.sent > GIVE_UP).is_some() {}
        for index in 0..self.sources.len() {
            let is_done = |source: &mut Source| {
                !links.contains(&source.link) || now - source.last_heard > SILENCE
            };
            if let Some(source) = self.sources[index].take_if(is_done) {
                outbox.send(source.link, CourierMessage::WantArrivals(false));
            }
            let is_free =
                |link: &&LinkId| self.sources.iter().flatten().all(|it| it.link != **link);
            if self.sources[index].is_none()
                && let Some(&link) = links.iter().filter(is_free).choose(&mut self.rng)
            {
                outbox.send(link, CourierMessage::WantArrivals(true));
                self.sources[index] = Some(Source { link, since: Moment::NEVER, last_heard: now });
                // What its predecessor lacked still counts, or strangers could start each count afresh.
                self.payments.iter_mut().for_each(|it| _ = it.misses[index].get_or_insert(0));
            }
        }
    }

    /// Takes a builder's summary. Returns the payments that gossip has failed to deliver.
    pub fn handle_arrivals(&mut self, link: LinkId, arrivals: &Arrivals, now: Moment) -> Vec<Txid> {
        let is_its = |source: &Option<Source>| source.is_some_and(|source| source.link == link);
        let Some(index) = self.sources.iter().position(is_its) else { return Vec::new() };
        let source = self.sources[index].as_mut().expect("it was just found");
        // The builder's history, less a period for the time on the way.
        let history = PERIOD * (HISTORY as u32 - 1);
        source.since = source.since.min(Moment::START + (now - (Moment::START + history)));
        let is_full = *arrivals == Arrivals::NO_ROOM;
        // Another is then tried at the next review.
        source.last_heard = if is_full { Moment::START } else { now };
        let (since, count, mut lost) = (source.since, self.sources.len(), Vec::new());
        self.payments.retain_mut(|payment| {
            let misses = &mut payment.misses[index];
            if is_full {
                *misses = Some(MISSES);
            } else if payment.sent >= since || *misses > Some(0) {
                *misses = misses.filter(|_| !arrivals.may_hold(&payment.txid));
                *misses = misses.map(|count| count.saturating_add(1));
            }
            let lacking = || payment.misses[..count].iter().flatten();
            let is_lost = now - payment.sent >= PATIENCE
                && lacking().filter(|misses| **misses >= MISSES).count() >= self.majority;
            lost.extend(is_lost.then_some(payment.txid));
            !is_lost && lacking().count() >= self.majority
        });
        lost
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;
    use crate::LinkAction;
    use crate::courier::ArrivalFeed;
    use crate::wire::Message;

    /// A payment is sent at 3 s, and builder `n` gets it after `delays_ms[n]`. Returns how long it was
    /// until the node gave up on gossip. The builders in `silent` send nothing.
    fn time_to_notice(delays_ms: &[Option<u64>], silent: &[usize]) -> Option<u64> {
        let links: Vec<LinkId> = (0..delays_ms.len() as u64).map(LinkId).collect();
        let mut criers: Vec<ArrivalFeed> =
            links.iter().map(|link| ArrivalFeed::new([link.0 as u8; 32], Moment::START)).collect();
        let (mut monitor, mut outbox) =
            (DeliveryMonitor::new(links.len(), 1, Moment::START), Outbox::default());
        let txid = |number: u64| Txid::hash(&number.to_le_bytes());
        for millis in (0..20_000).step_by(10) {
            let now = Moment::from_micros(millis * 1_000);
            if millis == 3_000 {
                monitor.watch(txid(u64::MAX), now);
            }
            if monitor.poll_timeout() <= now {
                monitor.review(&links, &mut outbox, now);
            }
            for (arrival_feed, delay) in criers.iter_mut().zip(delays_ms) {
                arrival_feed.note(&txid(millis));
                if delay.is_some_and(|delay| millis == 3_000 + delay) {
                    arrival_feed.note(&txid(u64::MAX));
                }
                arrival_feed.handle_timeout(&mut outbox, now);
            }
            while let Some(LinkAction::Send { link, message }) = outbox.poll() {
                let (mut bytes, builder) = (Vec::new(), link.0 as usize);
                message.encode(&mut bytes);
                assert_eq!(Message::decode(&bytes).as_ref(), Ok(&message));
                match message {
                    _ if silent.contains(&builder) => {}
                    Message::Courier(CourierMessage::WantArrivals(true)) => {
                        criers[builder].subscribe(link, &mut outbox);
                    }
                    Message::Courier(CourierMessage::Arrivals(summary)) => {
                        if !monitor.handle_arrivals(link, &summary, now).is_empty() {
                            return Some(millis - 3_000);
                        }
                    }
                    _ => criers[builder].unsubscribe(link),
                }
            }
        }
        assert!(!monitor.is_watching());
        None
    }

    #[test]
    fn a_lost_payment_is_noticed_in_time_though_one_builder_lies_or_is_down() {
        assert_eq!(time_to_notice(&[None], &[]), Some(8_000));
        assert_eq!(time_to_notice(&[None; 40], &[]), Some(8_000));
        assert_eq!(time_to_notice(&[Some(0), None, None], &[]), Some(8_000));
        assert_eq!(time_to_notice(&[None; 3], &[1]), Some(8_000));
    }

    #[test]
    fn a_payment_that_arrives_is_never_shown_though_one_builder_lies_or_none_can_be_heard() {
        assert_eq!(time_to_notice(&[Some(300), Some(6_900), None], &[]), None);
        assert_eq!(time_to_notice(&[Some(300); 3], &[0, 1, 2]), None);
    }
}
