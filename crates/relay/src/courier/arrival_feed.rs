//! A builder tells its subscribers, once a second, which transactions have reached its pool.
//!
//! That lets a node check that its payments arrive by gossip without naming them: every subscriber
//! gets the same summary, of everyone's transactions. See [`DeliveryMonitor`](super::DeliveryMonitor).

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Txid;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::CourierMessage;
use super::arrivals::{Arrivals, MAX_TXS, name_of};
use crate::{LinkId, Moment, Outbox};

/// The time that one summary covers.
pub(super) const PERIOD: Duration = Duration::from_secs(1);
/// The earlier summaries that a new subscriber gets.
pub(super) const HISTORY: usize = 5;
/// The most subscribers: twice a builder's share of 12,000 nodes. Later ones are told so and ask
/// another builder, so a flood of identities cannot push out those who were there.
const SUBSCRIBERS: usize = 2_048;
/// The summaries sent in one turn, and the pause before the next.
const SENT_AT_ONCE: (usize, Duration) = (32, Duration::from_millis(10));

/// Makes a builder's summaries, and sends them.
#[derive(Debug)]
pub struct ArrivalFeed {
    /// What has arrived since the last summary.
    names: Vec<u64>,
    /// The latest summaries, oldest first.
    history: VecDeque<Arc<Arrivals>>,
    next_summary: Moment,
    subscribers: BTreeSet<LinkId>,
    /// Those that have yet to get the latest summary, and when to go on with them.
    rest: Option<(Bound<LinkId>, Moment)>,
    rng: ChaCha8Rng,
}

impl ArrivalFeed {
    /// `seed` must be secret.
    pub fn new(seed: [u8; 32], now: Moment) -> Self {
        Self {
            names: Vec::new(),
            history: VecDeque::new(),
            next_summary: now + PERIOD,
            subscribers: BTreeSet::new(),
            rest: None,
            rng: ChaCha8Rng::from_seed(seed),
        }
    }

    /// A transaction has entered the pool.
    pub fn note(&mut self, txid: &Txid) {
        if self.names.len() <= MAX_TXS {
            self.names.push(name_of(txid));
        }
    }

    /// A courier asks for summaries. Returns the bytes that it was sent at once.
    pub fn subscribe(&mut self, link: LinkId, outbox: &mut Outbox) -> usize {
        if self.subscribers.contains(&link) {
            return 0;
        }
        if self.subscribers.len() == SUBSCRIBERS {
            outbox.send(link, CourierMessage::Arrivals(Arc::new(Arrivals::NO_ROOM)));
            return 0;
        }
        self.subscribers.insert(link);
        let send = |summary: &Arc<Arrivals>| {
            outbox.send(link, CourierMessage::Arrivals(summary.clone()));
            2 * summary.hashes.as_ref().map_or(0, Vec::len)
        };
        self.history.iter().map(send).sum()
    }

    /// A link wants no more summaries, or is gone.
    pub fn unsubscribe(&mut self, link: LinkId) {
        self.subscribers.remove(&link);
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Moment {
        self.rest.map_or(self.next_summary, |(_, due)| due)
    }

    /// Makes the summary that is due, or sends it to some more subscribers.
    pub fn handle_timeout(&mut self, outbox: &mut Outbox, now: Moment) {
        if now < self.poll_timeout() {
            return;
        }
        let start = self.rest.take().map_or(Bound::Unbounded, |(start, _)| start);
        if start == Bound::Unbounded {
            self.next_summary = now + PERIOD;
            self.history.push_back(Arc::new(Arrivals::new(&self.names, self.rng.random())));
            self.history.drain(..self.history.len().saturating_sub(HISTORY));
            self.names.clear();
        }
        let latest = self.history.back().expect("a round starts by making a summary");
        let mut links = self.subscribers.range((start, Bound::Unbounded)).copied();
        for link in links.by_ref().take(SENT_AT_ONCE.0) {
            outbox.send(link, CourierMessage::Arrivals(latest.clone()));
        }
        self.rest = links.next().map(|link| (Bound::Included(link), now + SENT_AT_ONCE.1));
    }
}
