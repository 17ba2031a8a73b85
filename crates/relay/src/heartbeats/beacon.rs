//! A builder signs its heartbeats: for those who ask, and then unasked on the same links.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::BuilderKey;
use ferro_pool::Pool;
use ferro_wire::courier::{BuilderSet, BuildersTip, Report};
use ferro_wire::heartbeat::{BuilderStatus, Heartbeat, HeartbeatMessage, Nonce, Proof, Refilled};
use ferro_wire::{LinkId, Moment};

use super::PERIOD;
use super::tree::Tree;
use crate::Outbox;
use crate::budget::Budget;

/// Signatures for questions, each second and at once, and the questions that one answers. However many
/// strangers ask, that is a millisecond of signing and 5,000 small messages a second.
const SIGNATURES: (u64, u64) = (50, 20);
const ANSWERS_PER_SIGNATURE: usize = 100;
/// How often the pool is looked at while it changes.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Unasked heartbeats in each interval. So however many couriers listen, and however an attacker moves the
/// price, they cost a builder at most 2,000 small messages a second.
const BEATS_PER_LOOK: usize = 200;
/// Listeners ask for a heartbeat if a round of them takes much longer than this.
const LOOKS_PER_ROUND: usize = 75;

/// Tells each listener of a builder's status: at once, when it changes, and every few seconds.
#[derive(Debug)]
pub struct Beacon {
    key: BuilderKey,
    /// The stamp of [`Moment::START`].
    epoch: u64,
    /// Every link that has asked, with its nonce while that has no answer. The caps on links bound it.
    listeners: BTreeMap<LinkId, Option<Nonce>>,
    /// Those that have none, oldest first.
    unanswered: VecDeque<LinkId>,
    signatures: Budget,
    /// Present while the listeners are being gone through: those that have yet to be reached.
    rest: Option<Bound<LinkId>>,
    /// The status with which that last began, and when.
    told: Option<(BuilderStatus, Moment)>,
    /// The pool's count of changes at the last look.
    seen_changes: u64,
    next_look_at: Moment,
    is_ready: bool,
    /// Whether the next heartbeats say that payments wait for its processor.
    pub is_behind: bool,
    /// Whether its network is full. Then regular heartbeats go out half as often, to make room for rescues.
    pub is_congested: bool,
    refilled: Refilled,
    tip: BuildersTip,
    snapshot: Option<[u8; 32]>,
    /// The gossip links to other builders.
    builder_peers: BTreeMap<LinkId, BuilderSet>,
}

impl Beacon {
    /// For a builder that is starting.
    pub fn new(key: BuilderKey, epoch: u64, tip: BuildersTip, now: Moment) -> Self {
        Self {
            key,
            epoch,
            listeners: BTreeMap::new(),
            unanswered: VecDeque::new(),
            signatures: Budget::new(SIGNATURES.0, SIGNATURES.1, now),
            rest: None,
            told: None,
            seen_changes: 0,
            next_look_at: now,
            is_ready: false,
            is_behind: false,
            is_congested: false,
            refilled: Refilled::Partly,
            tip,
            snapshot: None,
            builder_peers: BTreeMap::new(),
        }
    }

    /// Takes what the builder is to say from now on.
    pub fn set_tip(&mut self, tip: BuildersTip, is_ready: bool) {
        if (tip, is_ready) != (self.tip, self.is_ready) {
            (self.tip, self.is_ready, self.told) = (tip, is_ready, None);
        }
    }

    /// The same for its pool.
    pub fn set_refilled(&mut self, refilled: Refilled) {
        if refilled != self.refilled {
            (self.refilled, self.told) = (refilled, None);
        }
    }

    /// The same for its snapshot. For a new one it returns a heartbeat, since a builder hears none of its own.
    pub fn set_snapshot(
        &mut self,
        digest: Option<[u8; 32]>,
        pool: &Pool,
        now: Moment,
    ) -> Option<Arc<Heartbeat>> {
        (digest != self.snapshot).then(|| {
            (self.snapshot, self.told) = (digest, None);
            self.sign(pool, Nonce::default(), now)
        })
    }

    /// A peer has asked for this builder's heartbeat.
    pub fn handle_ask(&mut self, link: LinkId, nonce: Nonce) {
        match self.listeners.insert(link, Some(nonce)) {
            Some(Some(_)) => {}
            _ => self.unanswered.push_back(link),
        }
    }

    /// A gossip link to another builder is up.
    pub fn handle_builder_up(&mut self, link: LinkId, bit: BuilderSet) {
        self.builder_peers.insert(link, bit);
        self.told = None;
    }

    /// A link is gone, whether or not it was a listener's or another builder's.
    pub fn handle_peer_down(&mut self, link: LinkId) {
        self.listeners.remove(&link);
        if self.builder_peers.remove(&link).is_some() {
            self.told = None;
        }
    }

    /// When [`advance`](Self::advance) is next due.
    pub fn poll_timeout(&self, pool: &Pool) -> Moment {
        let answers_at =
            if self.unanswered.is_empty() { Moment::NEVER } else { self.signatures.solvent_at() };
        answers_at.min(self.beats_at(pool))
    }

    /// Sends the heartbeats that are due. Returns the links that have had one unasked.
    pub fn advance(&mut self, pool: &Pool, outbox: &mut Outbox, now: Moment) -> Vec<LinkId> {
        let beaten =
            if self.beats_at(pool) <= now { self.beat(pool, outbox, now) } else { Vec::new() };
        if !self.unanswered.is_empty() && self.signatures.solvent_at() <= now {
            self.signatures.spend(1, now);
            self.answer(pool, outbox, now);
        }
        beaten
    }

    fn period(&self) -> Duration {
        PERIOD * (1 + u32::from(self.is_congested))
    }

    fn beats_at(&self, pool: &Pool) -> Moment {
        let is_still = self.rest.is_none() && self.seen_changes == pool.totals().stats.changes;
        match self.told {
            _ if self.listeners.is_empty() => Moment::NEVER,
            Some((_, at)) if is_still => self.next_look_at.max(at + self.period()),
            _ => self.next_look_at,
        }
    }

    fn beat(&mut self, pool: &Pool, outbox: &mut Outbox, now: Moment) -> Vec<LinkId> {
        self.next_look_at = now + LOOK_INTERVAL;
        if self.rest.is_none() {
            self.seen_changes = pool.totals().stats.changes;
            let status = self.status(Report::of(pool));
            // A small change of price waits for the next period.
            let can_wait = |(told, at): (BuilderStatus, Moment)| {
                let is_near = told.report == status.report || status.report.is_near(told.report);
                is_near && now - at < self.period()
            };
            if self.told.is_some_and(can_wait) {
                return Vec::new();
            }
            self.told = Some((status, now));
        }
        let heartbeat = self.sign(pool, Nonce::default(), now);
        let least =
            (self.listeners.len() / LOOKS_PER_ROUND).clamp(BEATS_PER_LOOK / 2, BEATS_PER_LOOK);
        let count = if self.is_congested { least } else { BEATS_PER_LOOK };
        let start = self.rest.take().unwrap_or(Bound::Unbounded);
        let mut links = self.listeners.range((start, Bound::Unbounded));
        let unasked = links.by_ref().take(count).filter(|(_, nonce)| nonce.is_none());
        let beaten = Vec::from_iter(unasked.map(|(link, _)| *link));
        beaten
            .iter()
            .for_each(|link| outbox.send(*link, HeartbeatMessage::Beat(heartbeat.clone())));
        self.rest = links.next().map(|(link, _)| Bound::Included(*link));
        beaten
    }

    fn answer(&mut self, pool: &Pool, outbox: &mut Outbox, now: Moment) {
        let links = std::iter::from_fn(|| self.unanswered.pop_front());
        let asks = links.filter_map(|link| Some((link, self.listeners.get_mut(&link)?.take()?)));
        let (links, nonces): (Vec<_>, Vec<_>) = asks.take(ANSWERS_PER_SIGNATURE).unzip();
        if links.is_empty() {
            return;
        }
        let tree = Tree::new(nonces.clone());
        let heartbeat = self.sign(pool, tree.root(), now);
        for (leaf, (link, nonce)) in links.into_iter().zip(nonces).enumerate() {
            let proof = Proof { nonce, path: tree.path(leaf).collect() };
            outbox.send(link, HeartbeatMessage::Answer(heartbeat.clone(), proof));
        }
    }

    /// Everybody is told the same prices, so that one comparison shows whether they are out of date.
    fn sign(&self, pool: &Pool, root: Nonce, now: Moment) -> Arc<Heartbeat> {
        let report = self.told.map_or_else(|| Report::of(pool), |(told, _)| told.report);
        Arc::new(Heartbeat::new(
            &self.key,
            self.epoch + now.as_micros() / 1_000,
            self.status(report),
            root,
        ))
    }

    fn status(&self, report: Report) -> BuilderStatus {
        let builder_peers = self.builder_peers.values().fold(0, |set, bit| set | bit);
        let Self { is_ready, tip, refilled, snapshot, is_behind, .. } = *self;
        let listeners = self.listeners.len() as u32;
        BuilderStatus {
            is_ready,
            tip,
            report,
            refilled,
            builder_peers,
            snapshot,
            listeners,
            is_behind,
        }
    }
}
