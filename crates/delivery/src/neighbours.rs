//! The gossip peers that may carry for this node, and which of them are asked first.
//!
//! Strangers get only [searches](crate::searches), or anyone could draw a node's parcels to itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_relay::Budget;
use ferro_wire::carry::Request;
use ferro_wire::courier::BuilderSet;
use ferro_wire::{LinkId, Moment};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use smallvec::SmallVec;

/// How long one peer carries all payments. Each new one is another chance for a spy.
const TERM: Duration = Duration::from_secs(600);
/// The peers that get a package at first, and that get any parcel in a retry.
const FIRST_CARRIERS: usize = 3;
const MOST_CARRIERS: usize = 8;
/// The replies that are passed back from one link, in bytes a second and at once. A hostile builder or peer can
/// name any way back.
const REPLY_BYTES: (u64, u64) = (2 << 20, 4 << 20);
/// The same from a stranger, once it has been given a search.
const STRANGERS_REPLY_BYTES: (u64, u64) = (2 << 10, 64 << 10);
/// The payments that enter by one builder, each second and at once. More than that could not all be sent again in time
/// if it stalled, so they go on to the next.
const PAYMENTS_IN_TURN: (u64, u64) = (512, 128);
/// A link that has missed two heartbeats may have been cut.
const DIRECT_FOR: Duration = Duration::from_secs(8);

pub(crate) type Links = SmallVec<[LinkId; MOST_CARRIERS]>;

/// The peers that we dialled, and the builders that dialled us.
#[derive(Default)]
pub(crate) struct Neighbours {
    /// Each with its bit, or 0 for a relay.
    peers: Vec<(BuilderSet, LinkId)>,
    strangers: BTreeSet<LinkId>,
    /// At a builder, its courier's links that have lately brought a heartbeat, with when.
    direct: BTreeMap<BuilderSet, (LinkId, Moment)>,
    /// The links that have been given requests, which alone may bring replies.
    replies: BTreeMap<LinkId, Budget>,
    /// The links of any kind whose other ends know [summaries](ferro_wire::carry::Finding::Summary).
    pub summing: BTreeSet<LinkId>,
    for_payments: Option<Term>,
    /// The last one of those to fail, which is not chosen next.
    failed: Option<LinkId>,
    /// The last that were first with a package's receipts, latest first.
    quickest: Links,
    /// See [`Request::turn`].
    pub turn: u8,
    payments_in_turn: Option<Budget>,
}

#[derive(Clone, Copy)]
struct Term {
    link: LinkId,
    until: Moment,
    has_delivered: bool,
}

impl Neighbours {
    pub fn insert(&mut self, bit: BuilderSet, link: LinkId) {
        self.peers.push((bit, link));
    }

    pub fn insert_stranger(&mut self, link: LinkId) {
        self.strangers.insert(link);
    }

    pub fn expect_replies(&mut self, link: LinkId, now: Moment) {
        self.replies.insert(link, Budget::new(REPLY_BYTES.0, REPLY_BYTES.1, now));
    }

    pub fn remove(&mut self, link: LinkId) {
        self.strangers.remove(&link);
        self.summing.remove(&link);
        if self.replies.remove(&link).is_some() {
            self.peers.retain(|(_, other)| *other != link);
            self.direct.retain(|_, (other, _)| *other != link);
            self.note_failure(link, true);
        }
    }

    /// Whether this link may bring a reply of this size.
    pub fn admits_reply(&mut self, link: LinkId, bytes: u64, now: Moment) -> bool {
        self.replies.get_mut(&link).is_some_and(|budget| budget.try_spend(bytes, now))
    }

    /// A request as the other end of this link can read it.
    pub fn fit(&self, request: Request, link: LinkId) -> Request {
        Request { wants_summary: request.wants_summary && self.summing.contains(&link), ..request }
    }

    /// A builder's heartbeat has come, perhaps on the courier's `link` to it.
    pub fn note_heartbeat(&mut self, builder: BuilderSet, link: Option<LinkId>, now: Moment) {
        self.direct.extend(link.map(|link| (builder, (link, now))));
        self.direct.retain(|_, (_, heard_at)| now - *heard_at < DIRECT_FOR);
    }

    /// The links to these builders. The courier's come first, since no backlog of gossip fills them.
    pub fn builders(&self, wanted: BuilderSet) -> impl Iterator<Item = (BuilderSet, LinkId)> {
        let direct = self.direct.iter().map(|(bit, (link, _))| (*bit, *link));
        let others = self.peers.iter().copied().filter(move |(bit, _)| bit & wanted != 0);
        direct
            .filter(move |(bit, _)| bit & wanted != 0)
            .chain(others.filter(|(bit, _)| !self.direct.contains_key(bit)))
    }

    /// Where a node without a courier sends another's request: by the best of gossip's `routes`, and some
    /// `spares`, since any relay can claim the best. A builder has proved who it is, and needs none. One that is
    /// `wanted` comes first, since another may not pass on what it refuses.
    pub fn next_hops(
        &self,
        routes: &[LinkId],
        from: LinkId,
        wanted: BuilderSet,
        spares: usize,
    ) -> Links {
        let onward = || self.best_first(routes).filter(|link| *link != from);
        let to_one_of = |builders| onward().find(|link| self.leads_to(*link, builders));
        match to_one_of(wanted).or_else(|| to_one_of(BuilderSet::MAX)) {
            Some(builder) => Links::from_slice(&[builder]),
            None => onward().take(1 + spares).collect(),
        }
    }

    /// The first carriers of a package: those that were quickest before, and then the best routes.
    pub fn for_package(&self, routes: &[LinkId]) -> Links {
        let others = self.best_first(routes).filter(|link| !self.quickest.contains(link));
        self.quickest.iter().copied().chain(others).take(FIRST_CARRIERS).collect()
    }

    /// The carrier of payments and of questions. It is a builder only if there is no relay.
    pub fn for_payment(&mut self, rng: &mut impl Rng, now: Moment) -> Option<LinkId> {
        if self.for_payments.is_none_or(|term| term.until <= now) {
            let relays = self.peers.iter().filter(|(bit, _)| *bit == 0);
            let untried = relays.clone().filter(|(_, link)| Some(*link) != self.failed).choose(rng);
            let relay = untried.or_else(|| relays.choose(rng));
            let &(_, link) = relay.or_else(|| self.peers.iter().choose(rng))?;
            self.turn = rng.random();
            self.for_payments = Some(Term { link, until: now + TERM, has_delivered: false });
        }
        self.for_payments.map(|term| term.link)
    }

    /// A payment has left with the present turn.
    pub fn note_payment(&mut self, now: Moment) {
        let (rate, burst) = PAYMENTS_IN_TURN;
        if !self.payments_in_turn.get_or_insert(Budget::new(rate, burst, now)).try_spend(1, now) {
            (self.turn, self.payments_in_turn) = (self.turn.wrapping_add(1), None);
        }
    }

    /// The links that a search goes by. From now on they may bring replies.
    pub fn for_search(&mut self, has_strangers: bool, now: Moment) -> Vec<LinkId> {
        let strangers = self.strangers.iter().copied().filter(|_| has_strangers);
        let (rate, burst) = STRANGERS_REPLY_BYTES;
        for link in strangers.clone() {
            self.replies.entry(link).or_insert(Budget::new(rate, burst, now));
        }
        self.peers.iter().map(|(_, link)| *link).chain(strangers).collect()
    }

    /// The carriers of a retry: the `best`, and then others at random. A builder has too many peers to ask them all,
    /// so relays come first.
    pub fn for_retry(&self, best: Option<LinkId>, rng: &mut impl Rng) -> Links {
        let mut peers = self.peers.clone();
        peers.shuffle(rng);
        peers.sort_by_key(|(bit, link)| (Some(*link) != best, *bit != 0));
        peers.into_iter().map(|(_, link)| link).take(MOST_CARRIERS).collect()
    }

    /// Most builders have signed for a parcel, and this link brought the last of those receipts.
    pub fn note_success(&mut self, link: LinkId, is_package: bool, is_retry: bool, now: Moment) {
        if self.strangers.contains(&link) {
            return;
        }
        if is_package {
            self.quickest.retain(|other| *other != link);
            self.quickest.insert(0, link);
            self.quickest.truncate(FIRST_CARRIERS - 1);
        }
        match &mut self.for_payments {
            Some(term) if term.link == link => term.has_delivered = true,
            Some(Term { has_delivered: true, .. }) => {}
            // Only after a failure, or a spy could win the place by being quick.
            _ if is_package || !is_retry => {}
            term => *term = Some(Term { link, until: now + TERM, has_delivered: true }),
        }
    }

    /// Most builders have not answered what went by this link. If some have, it keeps its place until another does better.
    pub fn note_failure(&mut self, link: LinkId, is_whole: bool) {
        if let Some(term) = self.for_payments.take_if(|term| term.link == link) {
            self.for_payments = (!is_whole).then_some(Term { has_delivered: false, ..term });
            (self.turn, self.failed) = (self.turn.wrapping_add(1), Some(link));
        }
        self.quickest.retain(|other| *other != link);
    }

    fn best_first(&self, routes: &[LinkId]) -> impl Iterator<Item = LinkId> {
        let others = self.peers.iter().map(|(_, link)| *link).filter(|link| !routes.contains(link));
        routes.iter().copied().chain(others)
    }

    fn leads_to(&self, link: LinkId, builders: BuilderSet) -> bool {
        self.peers.iter().any(|&(bit, other)| other == link && bit & builders != 0)
    }
}
