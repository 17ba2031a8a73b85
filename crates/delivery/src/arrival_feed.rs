//! A builder tells its subscribers, once a second, which transactions have entered and left its pool.
//!
//! That lets a node check that its payments arrive by gossip without naming them: every subscriber
//! gets the same summary, of everyone's transactions. See [`DeliveryMonitor`](super::DeliveryMonitor).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use ferro_pool::{Change, RemoveCause};
use ferro_wire::courier::{CourierMessage, MAX_TXS, Summary, start_of};
use ferro_wire::{Fingerprint, LinkId, Message, Moment, prefix_of};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use ferro_relay::Outbox;

/// The time that one summary covers.
pub(super) const PERIOD: Duration = Duration::from_secs(1);
/// The earlier summaries that a new subscriber gets.
pub(super) const HISTORY: usize = 5;
/// The most subscribers: twice a builder's share of 12,000 nodes. Later ones are told so and ask
/// another builder, so a flood of identities cannot push out those who were there.
const SUBSCRIBERS: usize = 2_048;
/// Those that do not insist are taken only while there are fewer than this. Each costs about 9 kB a second.
const SPARE_SUBSCRIBERS: usize = 128;
/// The summaries sent in one turn, and the pause before the next.
const SENT_AT_ONCE: (usize, Duration) = (32, Duration::from_millis(10));

/// Makes a builder's summaries, and sends them.
#[derive(Debug)]
pub struct ArrivalFeed {
    /// What has arrived since the last summary: the starts of each txid and wtxid.
    arrived: Vec<(u64, u64)>,
    /// The prefixes of what has left, each with how many had arrived by then.
    left: BTreeMap<u32, usize>,
    /// The latest summaries, oldest first.
    history: VecDeque<Message>,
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
            arrived: Vec::new(),
            left: BTreeMap::new(),
            history: VecDeque::new(),
            next_summary: now + PERIOD,
            subscribers: BTreeSet::new(),
            rest: None,
            rng: ChaCha8Rng::from_seed(seed),
        }
    }

    /// Notes a change for the next summary. One more than fits a list marks it as too long.
    pub fn handle_pool_change(&mut self, change: &Change) {
        match change {
            Change::Added { tx, .. } if self.arrived.len() <= MAX_TXS => {
                self.arrived.push((start_of(&tx.txid()), Fingerprint::of(tx).digest));
            }
            // Its new witness is lighter, which does nobody harm.
            Change::Removed {
                cause: RemoveCause::Confirmed | RemoveCause::WitnessSwapped, ..
            } => {}
            Change::Removed { tx, .. } if self.left.len() <= MAX_TXS => {
                self.left.insert(prefix_of(tx.txid()), self.arrived.len());
            }
            _ => {}
        }
    }

    /// A courier asks for summaries. If it `insists`, it also gets as many of the last as fit in `max_bytes`.
    /// Returns their bytes.
    pub fn subscribe(
        &mut self,
        link: LinkId,
        insists: bool,
        max_bytes: usize,
        outbox: &mut Outbox,
    ) -> usize {
        if self.subscribers.contains(&link) {
            return 0;
        }
        if self.subscribers.len() >= if insists { SUBSCRIBERS } else { SPARE_SUBSCRIBERS } {
            outbox.send(link, CourierMessage::NoRoom);
            return 0;
        }
        self.subscribers.insert(link);
        let mut history = Vec::from_iter(self.history.iter().filter(|_| insists));
        let bytes = |history: &[&Message]| history.iter().map(|it| it.encoded_len()).sum();
        while bytes(&history) > max_bytes {
            history.remove(0);
        }
        history.iter().for_each(|it| outbox.send(link, (*it).clone()));
        bytes(&history)
    }

    /// Whether a link gets summaries.
    pub fn serves(&self, link: LinkId) -> bool {
        self.subscribers.contains(&link)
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
            let summary = self.summarize();
            self.history.push_back(summary);
            self.history.drain(..self.history.len().saturating_sub(HISTORY));
        }
        let latest = self.history.back().expect("a round starts by making a summary");
        let mut links = self.subscribers.range((start, Bound::Unbounded));
        for link in links.by_ref().take(SENT_AT_ONCE.0) {
            outbox.send(*link, latest.clone());
        }
        self.rest = links.next().map(|link| (Bound::Included(*link), now + SENT_AT_ONCE.1));
    }

    fn summarize(&mut self) -> Message {
        let (arrived, left) = (std::mem::take(&mut self.arrived), std::mem::take(&mut self.left));
        let has_stayed = |(at, (start, _)): &(usize, &(u64, u64))| {
            left.len() <= MAX_TXS && left.get(&(*start as u32)).is_none_or(|before| before <= at)
        };
        let digests: Vec<u64> =
            arrived.iter().enumerate().filter(has_stayed).map(|it| it.1.1).collect();
        let salt = self.rng.random();
        let summary = Summary::new(&digests, left.into_keys().collect(), salt);
        CourierMessage::Summary(Arc::new(summary)).into()
    }
}
