//! A builder tells its subscribers, once a second, which transactions have reached its pool.
//!
//! That lets a node check that its payments arrive by gossip without naming them: every subscriber
//! gets the same summary, of everyone's transactions. See [`Lookout`](super::Lookout).

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::hashes::Hash;
use ferro_chain::Txid;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::CourierMessage;
use crate::wire::{Reader, WireError, Writer};
use crate::{LinkId, Moment, Outbox};

/// The time that one summary covers.
pub(super) const PERIOD: Duration = Duration::from_secs(1);
/// The earlier summaries that a new subscriber gets.
pub(super) const HISTORY: usize = 5;
/// The most transactions in one summary. With [`SUBSCRIBERS`], it bounds what a flood makes us send.
const MAX_TXS: usize = 16_384;
/// A summary of `n` transactions hashes them to `n` times 2 to this power values. So it seems to hold
/// one in 4,096 of those that it does not, and each takes about two bytes.
const SPARSENESS_BITS: u32 = 12;
/// The most subscribers: twice a builder's share of 12,000 nodes. Later ones get nothing and ask
/// another builder, so a flood of identities cannot push out those who were there.
const SUBSCRIBERS: usize = 2_048;
/// The summaries sent in one turn, and the pause before the next.
const SENT_AT_ONCE: (usize, Duration) = (32, Duration::from_millis(10));

/// The transactions that entered a builder's pool in one second.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Arrivals {
    /// It is drawn once the second is over, so nobody can make one transaction stand in for another.
    salt: u64,
    /// In rising order, unless there were too many to list.
    hashes: Option<Vec<u32>>,
    /// The gaps between them, as they travel. Hundreds of subscribers get the same bytes.
    gaps: Vec<u8>,
}

impl Arrivals {
    fn new(names: &[u64], salt: u64) -> Self {
        let hash = |name: &u64| hash(*name, salt, names.len());
        let mut hashes: Vec<u32> = names.iter().map(hash).collect();
        hashes.sort_unstable();
        Self::of_hashes(salt, (names.len() <= MAX_TXS).then_some(hashes))
    }

    fn of_hashes(salt: u64, hashes: Option<Vec<u32>>) -> Self {
        let (mut gaps, mut last) = (Vec::new(), 0);
        for hash in hashes.iter().flatten() {
            gaps.varint((hash - std::mem::replace(&mut last, *hash)).into());
        }
        Self { salt, hashes, gaps }
    }

    /// Whether this may be among them.
    pub(super) fn may_hold(&self, txid: &Txid) -> bool {
        self.hashes.as_ref().is_none_or(|hashes| {
            hashes.binary_search(&hash(name_of(txid), self.salt, hashes.len())).is_ok()
        })
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let (salt, is_listed, mut last) = (reader.u64()?, reader.flag()?, 0u32);
        let hashes = reader.list(MAX_TXS, |reader| {
            let next = u32::try_from(reader.varint()?).ok().and_then(|gap| last.checked_add(gap));
            last = next.ok_or(WireError::Invalid("hash"))?;
            Ok(last)
        })?;
        match (is_listed, hashes.is_empty()) {
            (false, false) => Err(WireError::Invalid("summary")),
            _ => Ok(Self::of_hashes(salt, is_listed.then_some(hashes))),
        }
    }

    pub(super) fn write<'w, W: Writer>(&self, writer: &'w mut W) -> &'w mut W {
        let count = self.hashes.as_ref().map_or(0, Vec::len);
        writer.u64(self.salt).flag(self.hashes.is_some()).varint(count as u64).bytes(&self.gaps)
    }
}

fn name_of(txid: &Txid) -> u64 {
    let [a, b, c, d, e, f, g, h, ..] = txid.to_byte_array();
    u64::from_le_bytes([a, b, c, d, e, f, g, h])
}

fn hash(name: u64, salt: u64, count: usize) -> u32 {
    let range = (count as u64) << SPARSENESS_BITS;
    (((name.wrapping_mul(salt | 1) >> 32) * range) >> 32) as u32
}

/// Makes a builder's summaries, and sends them.
#[derive(Debug)]
pub struct Crier {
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

impl Crier {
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
        if self.subscribers.len() == SUBSCRIBERS || !self.subscribers.insert(link) {
            return 0;
        }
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
