//! The peers around the nodes. Feeders hold the traffic, and announce and serve it as relays do.
//! Sinks fetch all that they are offered, and check every byte. Neither has a pool, so neither is
//! the bottleneck.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ferro_chain::{Tx, Txid};
use ferro_transport::{Config, Event, Identity, Transport};
use ferro_wire::gossip::{
    GossipMessage, MAX_ITEMS, Offer, Package, PageEnd, PageStart, Scope, ShortId,
};
use ferro_wire::peers::{Hello, PeerMessage};
use ferro_wire::{Contact, LinkId, Message};
use tokio::time::{Instant, interval_at};

use super::ThroughputError;
use super::traffic::{Item, SALT, Traffic};

/// A relay with sixteen links announces to each this often.
pub(super) const TURN: Duration = Duration::from_millis(400);
/// As a relay cuts its deliveries.
const DELIVERY_BYTES: u32 = 64 << 10;

/// One gossip link to a node.
pub(super) struct Link(Transport);

impl Link {
    const ID: LinkId = LinkId(0);

    pub(super) async fn open(
        node: Contact,
        hello: Hello,
        number: u8,
    ) -> Result<Self, ThroughputError> {
        let mut link =
            Self(Transport::new(&Identity::from_secret([number; 32]), Config::default()));
        link.0.dial(Self::ID, node);
        let Event::Up { .. } = link.0.next_event().await else {
            return Err(ThroughputError::LinkLost);
        };
        link.send(PeerMessage::Hello(hello));
        link.receive().await?;
        link.send(GossipMessage::Open(SALT));
        Ok(link)
    }

    fn send(&mut self, message: impl Into<Message>) {
        self.0.send(Self::ID, &message.into());
    }

    async fn receive(&mut self) -> Result<GossipMessage, ThroughputError> {
        loop {
            match self.0.next_event().await {
                Event::Message { message: Message::Gossip(message), .. } => return Ok(message),
                Event::Message { message: Message::Peer(PeerMessage::Ping(number)), .. } => {
                    self.send(PeerMessage::Pong(number));
                }
                Event::Message { .. } => {}
                _ => return Err(ThroughputError::LinkLost),
            }
        }
    }
}

/// A peer that has each chunk from the moment when it is due.
pub(super) struct Feeder {
    link: Link,
    traffic: Arc<Traffic>,
    announced: usize,
    floor_sat_per_kvb: u64,
    /// Where in the feerate order the node's pool sync has got to.
    cursor: usize,
}

impl Feeder {
    pub(super) fn new(link: Link, traffic: Arc<Traffic>) -> Self {
        Self { link, traffic, announced: 0, floor_sat_per_kvb: 0, cursor: 0 }
    }

    /// Takes its first turn `phase` after the start, and goes on until the link is lost.
    pub(super) async fn run(
        mut self,
        start: Instant,
        phase: Duration,
    ) -> Result<(), ThroughputError> {
        let mut turns = interval_at(start + phase, TURN);
        loop {
            tokio::select! {
                _ = turns.tick() => self.announce(start.elapsed()),
                message = self.link.receive() => self.answer(message?),
            }
        }
    }

    fn announce(&mut self, now: Duration) {
        let due = self.traffic.items.partition_point(|item| item.due <= now);
        let fresh = self.traffic.items[self.announced..due].iter();
        let mut fresh: Vec<&Item> =
            fresh.filter(|item| item.sat_per_kvb >= self.floor_sat_per_kvb).collect();
        fresh.sort_by_key(|item| Reverse(item.sat_per_kvb));
        for items in fresh.chunks(MAX_ITEMS) {
            let offers = items.iter().map(|item| item.offer).collect();
            self.link.send(GossipMessage::Announce { again: false, is_fed: false, offers });
        }
        self.announced = due;
    }

    fn answer(&mut self, message: GossipMessage) {
        match message {
            GossipMessage::Floor { sat_per_kvb } => self.floor_sat_per_kvb = sat_per_kvb,
            GossipMessage::Fetch { ids, .. } => self.deliver(&ids),
            GossipMessage::Complete { id, have, .. } => {
                let cluster = self
                    .find(id)
                    .into_iter()
                    .flat_map(|offer| offer.earlier.iter().chain(&offer.txs));
                let is_held =
                    |tx: &&Tx| have.iter().any(|prefix| tx.wtxid()[..8] == prefix.to_le_bytes());
                let package = cluster.filter(|tx| !is_held(tx)).cloned().collect();
                self.link.send(GossipMessage::Deliver(vec![package]));
            }
            GossipMessage::SyncPool { start, limit, .. } => self.page(start, limit.into()),
            _ => {}
        }
    }

    fn find(&self, id: ShortId) -> Option<&Item> {
        self.traffic.by_id.get(&id).map(|&index| &self.traffic.items[index])
    }

    fn deliver(&mut self, ids: &[ShortId]) {
        let (mut packages, mut bytes) = (Vec::new(), 0);
        for (position, &id) in ids.iter().enumerate() {
            let package: Package = self.find(id).map(|item| item.txs.clone()).unwrap_or_default();
            bytes += package.iter().map(Tx::size).sum::<u32>();
            packages.push(package);
            if bytes >= DELIVERY_BYTES || position + 1 == ids.len() {
                self.link.send(GossipMessage::Deliver(std::mem::take(&mut packages)));
                bytes = 0;
            }
        }
    }

    fn page(&mut self, start: PageStart, limit: usize) {
        let Traffic { items, best_first, .. } = &*self.traffic;
        let mut held = (if start == PageStart::Next { self.cursor } else { 0 }..best_first.len())
            .filter(|&rank| best_first[rank] < self.announced)
            .map(|rank| (rank, &items[best_first[rank]]))
            .take_while(|(_, item)| item.sat_per_kvb >= self.floor_sat_per_kvb);
        let offers: Vec<Offer> = held.by_ref().take(limit).map(|(_, item)| item.offer).collect();
        let next = held.next();
        if start != PageStart::Peek {
            self.cursor = next.map_or(0, |(rank, _)| rank);
        }
        let end = next.map_or(PageEnd::Last, |(_, item)| PageEnd::More(item.offer.feerate));
        self.link.send(GossipMessage::Page { end, offers });
    }
}

/// What one sink has received.
pub(super) struct Receipts {
    /// For each chunk, when its last missing transaction came, in microseconds. Zero until then.
    complete_at_us: Vec<AtomicU64>,
}

impl Receipts {
    pub(super) fn new(traffic: &Traffic) -> Self {
        let complete_at_us = traffic.items.iter().map(|_| AtomicU64::new(0)).collect();
        Self { complete_at_us }
    }

    pub(super) fn complete_at(&self, index: usize) -> Option<Duration> {
        let micros = self.complete_at_us[index].load(Relaxed);
        (micros > 0).then(|| Duration::from_micros(micros))
    }
}

/// Fetches all that the node offers, until the link is lost or a transaction comes back changed.
pub(super) async fn sink(
    mut link: Link,
    traffic: Arc<Traffic>,
    receipts: Arc<Receipts>,
    start: Instant,
) -> Result<(), ThroughputError> {
    let mut seen: HashSet<Txid> = HashSet::with_capacity(traffic.by_txid.len());
    let mut salt = SALT;
    loop {
        let packages = match link.receive().await? {
            GossipMessage::Announce { offers, .. } => {
                let ids = offers.iter().map(|offer| offer.id).collect();
                link.send(GossipMessage::Fetch { whole_chunks: false, ids });
                continue;
            }
            GossipMessage::SyncPool { .. } => {
                link.send(GossipMessage::Page { end: PageEnd::Last, offers: Vec::new() });
                continue;
            }
            GossipMessage::Open(theirs) => {
                salt = theirs;
                continue;
            }
            GossipMessage::Deliver(packages) => packages,
            _ => continue,
        };
        let now_us = start.elapsed().as_micros() as u64;
        for tx in packages.iter().flatten() {
            // Wallets add transactions of their own.
            let Some(&index) = traffic.by_txid.get(&tx.txid()) else { continue };
            let chunk = &traffic.items[index].txs;
            if chunk.iter().all(|sent| sent.bytes() != tx.bytes()) {
                return Err(ThroughputError::Changed(tx.txid()));
            }
            if seen.insert(tx.txid()) && chunk.iter().all(|mate| seen.contains(&mate.txid())) {
                receipts.complete_at_us[index].store(now_us, Relaxed);
            }
        }
        // A node that is far behind forgets which parents it has yet to send.
        let is_missing = |txid: Txid| traffic.by_txid.contains_key(&txid) && !seen.contains(&txid);
        for tx in packages.iter().filter_map(|package| package.last()) {
            if tx.outpoints().any(|spent| is_missing(spent.txid)) {
                let (id, scope) = (salt.short_id(tx), Scope::Ancestors);
                link.send(GossipMessage::Complete { id, scope, have: Vec::new() });
            }
        }
    }
}
