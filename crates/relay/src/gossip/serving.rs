//! Serving: answering requests for packages, and for lists of what the pool holds.
//!
//! Requests queue for each peer and are answered in slices, packages before lists, so no request
//! makes a long turn. All work is counted in bytes. What we have offered is free to fetch. The rest
//! comes from the peer's allowance, and a peer that has used that up waits.
//!
//! Answers go in order, so a rescue waits for all that the same peer asked for before it. The peer keeps
//! that short by going by the sizes in our offers. Two kinds of request could wait for longer than those
//! suggest, so they get nothing instead, and are offered again once they have been paid for: a question
//! about [`Relatives`], and a stranger's request for anything but a recent offer while other strangers take
//! all that there is.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferro_chain::{OutPoint, prefetch};
use ferro_pool::{ChunkCursor, Pool, TxKey};
use ferro_wire::gossip::{
    GossipMessage, MAX_ITEMS, MAX_PAGE_OFFERS, Magnitude, Offer, Package, PageEnd, PageStart,
    Scope, ShortId, Sketch, bytes_of, sat_per_kvb,
};
use ferro_wire::{Fingerprint, Moment};
use smallvec::SmallVec;

use super::context::{Common, Context};
use super::inventory::{Inventory, find_pooled};
use super::listing::Listing;
use super::neighbour::Neighbour;
use super::packing::{self, LIGHT_BYTES, is_relayable};
use super::recent::Recents;
use super::relatives::{RELATIVES_BYTES, Relatives};
use super::sketching::{Difference, Sketcher, magnitude_of, start_of};
use super::slots::{PeerSlot, PerPeer};
use crate::budget::Budget;

/// What a peer may have us send beyond what we offered it, each second and at once. This stops a few
/// bytes of requests from filling our uplink, and still refills a restarted peer's pool in seconds.
const ALLOWANCE_BYTES: (u64, u64) = (4 << 20, 8 << 20);
/// The same for all strangers together, who take turns when it runs short. Idle links take nothing
/// from the others, and a new identity gets no more of it.
const STRANGERS_BYTES: (u64, u64) = (24 << 20, 16 << 20);
/// What we offer a peer is free for it to fetch. This much of that credit is carried over when we
/// make new offers.
const KEPT_CREDIT_BYTES: i64 = 2 << 20;
/// Strangers' rate for relatives stays up for a minute at most after the offers that raised it.
const UNGRANTED_BYTES: u64 = 60 * RELATIVES_BYTES.0;
/// One slice, which is also one message. It leaves room in that for the heaviest package.
const SLICE_BYTES: u64 = 64 << 10;
/// The further slices of one turn, for what we have offered. A turn of the intake accepts about a slice, and
/// several peers may fetch that. With one slice a turn, a busy node would offer more than it served.
const OFFERED_SLICES: usize = 7;
/// How soon to look again when all who wait have used up their allowances.
const RECHECK: Duration = Duration::from_millis(5);
/// The requests of one peer, counted in ids, above which its link is not read. That is under 1 MiB, and
/// more than an honest node's window lets it have open.
const QUEUED_IDS: usize = 40_960;
/// Beyond this many, what cannot be paid for is left to a pool sync, so that it never stops a link being read.
const DEFERRED_IDS: usize = QUEUED_IDS / 2;
/// The questions about coins that one peer can have waiting. The oldest makes way.
const QUEUED_QUESTIONS: usize = 4;
/// The most that the answer to one of them offers, and the same while little is left for strangers.
const SPENDERS_BYTES: (u64, u64) = (2 << 20, 512 << 10);
/// What looking at one transaction is charged.
const LOOKUP_COST_BYTES: u64 = 32;
/// What listing one is charged, so that a peer cannot have us walk the pool for ever.
const LISTING_COST_BYTES: u64 = 64;
/// What comparing one with a sketch is charged.
const NAMING_COST_BYTES: u64 = 2;
/// One list ends at this cost, which is about two milliseconds.
const LIST_BYTES: u64 = 6 * MAX_ITEMS as u64 * LISTING_COST_BYTES;
/// A pool sync goes no further while less than this is left of the peer's allowance, so that its
/// requests for packages do not have to wait.
const SYNC_RESERVE_BYTES: u64 = 1 << 20;
/// While the node is behind, all peers together get one full page in this time.
const PAGE_GAP: Duration = Duration::from_millis(50);

/// A request that gets one package.
pub(super) enum PackageRequest {
    /// With the ancestors that the peer is not known to have, or with its whole chunk.
    Fetch { id: ShortId, whole_chunk: bool },
    /// With its relatives, but for those whose digests are given.
    Complete(Box<(ShortId, Scope, Vec<u64>)>),
}

/// A request that gets offers.
pub(super) enum ListRequest {
    Page {
        start: PageStart,
        limit: u16,
        height: u32,
        sketch: Sketch,
    },
    Spenders(Vec<OutPoint>),
    /// What it asked for beyond our offers, when there was nothing left for strangers.
    Deferred(VecDeque<ShortId>),
}

pub(super) struct Serving {
    clients: PerPeer<Client>,
    /// The peers with requests, the one that has waited longest first.
    line: VecDeque<PeerSlot>,
    strangers: Budget,
    /// What our offers have given each stranger cause to ask for, and the rate at which that is granted.
    ungranted_bytes: u64,
    grants: Budget,
    due: Moment,
    /// Whether this node has a backlog of its own, and when it then lists its next page.
    pub(super) is_behind: bool,
    next_page: Moment,
}

struct Client {
    is_stranger: bool,
    packages: VecDeque<PackageRequest>,
    lists: VecDeque<ListRequest>,
    /// The size of both queues, in ids.
    queued_ids: usize,
    /// What we have offered it, less what it has fetched. It is negative while the peer has taken
    /// more than that, and its allowance has not yet covered the rest.
    credit_bytes: i64,
    /// There has been a tick since it was last offered anything.
    is_credit_old: bool,
    /// Some was not carried over. Until then, a peer without credit has had all that we offered.
    has_lost_credit: bool,
    allowance: Budget,
    relatives: Relatives,
    /// Where in our pool its next page starts.
    cursor: ChunkCursor,
}

impl Serving {
    pub(super) fn new(now: Moment) -> Self {
        Self {
            clients: PerPeer::default(),
            line: VecDeque::new(),
            strangers: Budget::new(STRANGERS_BYTES.0, STRANGERS_BYTES.1, now),
            ungranted_bytes: 0,
            grants: Budget::new(RELATIVES_BYTES.0, RELATIVES_BYTES.0 / 4, now),
            due: Moment::NEVER,
            is_behind: false,
            next_page: now,
        }
    }

    pub(super) fn add_peer(&mut self, slot: PeerSlot, is_stranger: bool, now: Moment) {
        let client = Client {
            is_stranger,
            packages: VecDeque::new(),
            lists: VecDeque::new(),
            queued_ids: 0,
            credit_bytes: 0,
            is_credit_old: false,
            has_lost_credit: false,
            allowance: Budget::new(ALLOWANCE_BYTES.0, ALLOWANCE_BYTES.1, now),
            relatives: Relatives::new(is_stranger, now),
            cursor: ChunkCursor::default(),
        };
        self.clients.insert(slot, client);
    }

    pub(super) fn remove_peer(&mut self, slot: PeerSlot) {
        self.clients.remove(slot);
        self.line.retain(|other| *other != slot);
    }

    /// We have offered the peer this many bytes.
    pub(super) fn credit(&mut self, slot: PeerSlot, bytes: u64) {
        let client = &mut self.clients[slot];
        if bytes > 0 && std::mem::take(&mut client.is_credit_old) {
            client.has_lost_credit |= client.credit_bytes > KEPT_CREDIT_BYTES;
            client.credit_bytes = client.credit_bytes.min(KEPT_CREDIT_BYTES);
        }
        client.credit_bytes += bytes.cast_signed();
    }

    pub(super) fn request_packages(
        &mut self,
        slot: PeerSlot,
        requests: impl Iterator<Item = PackageRequest>,
        common: &mut Common,
        cx: &mut Context<'_>,
    ) {
        let client = &mut self.clients[slot];
        client.packages.extend(requests.inspect(|request| client.queued_ids += request.ids()));
        self.join_line(slot);
        // They are served at once, unless that takes from strangers who have waited.
        let (client, now) = (&self.clients[slot], cx.clock.now);
        let is_next = !client.packages.is_empty() && (!client.is_stranger || self.line.len() == 1);
        if self.goes_free(slot, now) || is_next && self.may_pay(slot, now) {
            self.serve_slice(slot, common, cx);
        }
    }

    /// A list takes milliseconds, so it is not made while the links are being read.
    pub(super) fn request_list(&mut self, slot: PeerSlot, request: ListRequest) {
        let client = &mut self.clients[slot];
        client.queued_ids += request.ids();
        client.lists.push_back(request);
        let is_question = |request: &ListRequest| matches!(request, ListRequest::Spenders(_));
        if client.lists.iter().rev().take(16).filter(|it| is_question(it)).count()
            > QUEUED_QUESTIONS
        {
            let oldest =
                client.lists.iter().position(is_question).and_then(|at| client.lists.remove(at));
            client.queued_ids -= oldest.map_or(0, |request| request.ids());
        }
        self.join_line(slot);
    }

    /// Whether the peer has asked for more than we will queue.
    pub(super) fn is_overfull(&self, slot: PeerSlot) -> bool {
        self.clients[slot].queued_ids > QUEUED_IDS
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        self.due
    }

    /// Whether any question about relatives has been put off.
    pub(super) fn is_busy(&self) -> bool {
        self.clients.values().any(|client| client.relatives.is_busy())
    }

    /// Questions about this tick's offers can come to `questions_bytes`.
    pub(super) fn tick(&mut self, questions_bytes: u64, now: Moment) {
        self.ungranted_bytes = (self.ungranted_bytes + questions_bytes).min(UNGRANTED_BYTES);
        let bytes = self.ungranted_bytes.min(self.grants.left(now));
        self.ungranted_bytes -= bytes;
        self.grants.spend(bytes, now);
        for slot in self.clients.slots().iter() {
            let client = &mut self.clients[slot];
            client.relatives.grant(if client.is_stranger { bytes } else { 0 });
            client.is_credit_old = true;
        }
    }

    /// Offers again what was put off, as far as that can be paid for. The tick's offers have been ranked.
    pub(super) fn offer_again(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        for slot in self.clients.slots().iter() {
            let (client, salt) = (&mut self.clients[slot], common.neighbours[slot].our_salt);
            let due = client.relatives.release(&mut common.inventory.recent, cx.clock.now);
            self.credit(slot, due.iter().map(Listing::bytes).sum());
            for listings in due.chunks(MAX_ITEMS) {
                let offers = listings.iter().map(|it| common.shown(*it).offer(salt)).collect();
                common.send(slot, GossipMessage::Announce { again: true, offers }, cx.outbox);
            }
        }
    }

    /// Serves one slice to the first in line who can pay, and a few more of what we have offered.
    pub(super) fn handle_timeout(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        if now < self.due {
            return;
        }
        let can_go = |slot: &&PeerSlot| self.goes_free(**slot, now) || self.may_pay(**slot, now);
        if let Some(&slot) = self.line.iter().find(can_go) {
            self.serve_slice(slot, common, cx);
        } else {
            self.due = if self.line.is_empty() { Moment::NEVER } else { now + RECHECK };
        }
        for _ in 0..OFFERED_SLICES {
            let is_owed = |slot: &&PeerSlot| self.clients[**slot].is_owed_packages();
            let Some(&slot) = self.line.iter().find(is_owed) else { break };
            self.serve_slice(slot, common, cx);
        }
    }

    fn join_line(&mut self, slot: PeerSlot) {
        if self.clients[slot].queued_ids > 0 {
            self.line.extend((!self.line.contains(&slot)).then_some(slot));
            self.due = Moment::START;
        }
    }

    /// Whether the peer's next request takes nothing from any allowance.
    fn goes_free(&self, slot: PeerSlot, now: Moment) -> bool {
        let client = &self.clients[slot];
        client.packages.front().is_some_and(|request| {
            client.credit_bytes > 0
                || request.never_waits(self.is_short(slot, now), client.has_lost_credit)
        })
    }

    /// Whether the peer's next request can be taken from its allowance now.
    fn may_pay(&self, slot: PeerSlot, now: Moment) -> bool {
        let Client { packages, lists, .. } = &self.clients[slot];
        let is_page =
            packages.is_empty() && matches!(lists.front(), Some(ListRequest::Page { .. }));
        self.is_allowed(slot, now) && !(is_page && self.is_behind && now < self.next_page)
    }

    fn is_short(&self, slot: PeerSlot, now: Moment) -> bool {
        self.clients[slot].is_stranger && self.strangers.left(now) == 0
    }

    fn is_allowed(&self, slot: PeerSlot, now: Moment) -> bool {
        self.clients[slot].allowance.left(now) > 0 && !self.is_short(slot, now)
    }

    /// Serves a peer that is in the line. It keeps its place only if it still waits for an allowance.
    fn serve_slice(&mut self, slot: PeerSlot, common: &mut Common, cx: &mut Context<'_>) {
        let now = cx.clock.now;
        let (is_allowed, is_short) = (self.is_allowed(slot, now), self.is_short(slot, now));
        let (client, mut cost) = (&mut self.clients[slot], 0);
        let is_scarce = client.is_stranger && self.strangers.left(now) < STRANGERS_BYTES.1 / 2;
        if !client.packages.is_empty() {
            client.deliver(slot, (is_allowed, is_short), common, cx);
            if is_allowed && client.credit_bytes < 0 {
                cost = std::mem::take(&mut client.credit_bytes).unsigned_abs();
            }
        } else if let Some(request) = client.lists.pop_front() {
            client.queued_ids -= request.ids();
            let mut list = List::new(slot, common, cx.pool);
            let is_any_height = cx.forks.is_ruled_out(common.neighbours[slot].link);
            let height = Some(cx.view.tip().height).filter(|_| !is_any_height);
            let answer = client.list((request, is_scarce), &mut list, height, now);
            cost = list.cost_bytes + list.named * NAMING_COST_BYTES;
            common.stats.chunks_named += list.named;
            self.next_page = now + PAGE_GAP * (cost / LISTING_COST_BYTES) as u32 / MAX_ITEMS as u32;
            answer.into_iter().for_each(|answer| common.send(slot, answer, cx.outbox));
        }
        client.allowance.spend(cost, now);
        self.strangers.spend(if client.is_stranger { cost } else { 0 }, now);
        let has_more = client.queued_ids > 0;
        if is_allowed || !has_more {
            self.line.retain(|other| *other != slot);
            self.line.extend(has_more.then_some(slot));
        }
        let is_stuck = has_more && !self.goes_free(slot, now) && !self.is_allowed(slot, now);
        common.stats.pauses += u64::from(is_stuck);
        self.due = if self.line.is_empty() { Moment::NEVER } else { Moment::START };
    }

    #[cfg(test)]
    pub(super) fn assert_invariants(&self) {
        for slot in self.clients.slots().iter() {
            let Client { packages, lists, queued_ids, .. } = &self.clients[slot];
            let ids =
                packages.iter().map(PackageRequest::ids).chain(lists.iter().map(ListRequest::ids));
            assert_eq!(ids.sum::<usize>(), *queued_ids);
            let places = self.line.iter().filter(|other| **other == slot).count();
            assert_eq!(
                places,
                usize::from(*queued_ids > 0),
                "one place in line for each who waits"
            );
        }
        assert!(self.line.is_empty() || self.due < Moment::NEVER);
    }
}

impl Client {
    /// Whether it waits for packages, and has yet to fetch all that we offered.
    fn is_owed_packages(&self) -> bool {
        !self.packages.is_empty() && self.credit_bytes > 0
    }

    /// Sends one message of packages, and takes its cost from the credit. If the strangers' share
    /// `is_short`, only what we have offered is sent.
    fn deliver(
        &mut self,
        slot: PeerSlot,
        (is_allowed, is_short): (bool, bool),
        common: &mut Common,
        cx: &mut Context<'_>,
    ) {
        let Common { neighbours, inventory, .. } = common;
        let (neighbour, pool, now) = (&neighbours[slot], &*cx.pool, cx.clock.now);
        let most = self.packages.len().min(MAX_ITEMS);
        pool.prefetch_prefixes(self.packages.iter().take(256).map(|it| it.id().prefix));
        let (mut packages, mut work_bytes) = (Vec::with_capacity(most), 0);
        let (mut deferred, can_pay) = (VecDeque::new(), is_allowed || self.credit_bytes > 0);
        while work_bytes < SLICE_BYTES
            && packages.len() < most
            && let Some(request) = self
                .packages
                .pop_front_if(|it| can_pay || it.never_waits(is_short, self.has_lost_credit))
        {
            let lacks_credit =
                is_short && self.has_lost_credit && self.credit_bytes <= 0 && request.is_plain();
            let is_free = lacks_credit
                && inventory.recent.take_free_copy(request.id(), neighbour.our_salt, slot);
            self.queued_ids -= request.ids();
            if is_short && request.is_sync() || lacks_credit && !is_free {
                if self.queued_ids < DEFERRED_IDS {
                    deferred.push_back(request.id());
                    self.queued_ids += 1;
                }
                packages.push(Package::new());
                continue;
            }
            let may_relay =
                |key: &TxKey| pool.chunk_feerate(*key).is_some_and(|it| is_relayable(it, pool));
            let key = find_pooled((request.id(), neighbour.our_salt), pool).filter(may_relay);
            let package = match (request, key) {
                (PackageRequest::Fetch { whole_chunk, .. }, key) => {
                    let key = key.filter(|key| !is_outdated(*key, neighbour, pool));
                    let fetch = |key| {
                        self.fetch(
                            (slot, neighbour.is_builder),
                            (key, whole_chunk),
                            &mut inventory.recent,
                            pool,
                            now,
                        )
                    };
                    let package = key.map_or_else(Package::new, fetch);
                    let bytes = if is_free { 0 } else { bytes_of(&package) };
                    self.credit_bytes -= bytes.max(LOOKUP_COST_BYTES).cast_signed();
                    package
                }
                (PackageRequest::Complete(request), Some(key)) => {
                    let (_, scope, have) = *request;
                    work_bytes += pool.cluster_of(key).count() as u64 * LISTING_COST_BYTES;
                    let mut package =
                        packing::with_relatives(key, scope, neighbour.floor_sat_per_kvb, pool);
                    package.retain(|tx| !have.contains(&Fingerprint::of(tx).digest));
                    self.pay_for_relatives((key, scope), package, &mut inventory.recent, pool, now)
                }
                (PackageRequest::Complete(_), None) => Package::new(),
            };
            work_bytes += bytes_of(&package) + LOOKUP_COST_BYTES;
            package.iter().for_each(prefetch::bytes);
            packages.push(package);
        }
        self.defer(deferred);
        common.send(slot, GossipMessage::Deliver(packages), cx.outbox);
    }

    fn fetch(
        &mut self,
        to: (PeerSlot, bool),
        (key, whole_chunk): (TxKey, bool),
        recents: &mut Recents,
        pool: &Pool,
        now: Moment,
    ) -> Package {
        let promised = self.relatives.redeem(key).and_then(|paid| {
            let scopes = [Scope::Cluster, Scope::Ancestors].into_iter();
            scopes.map(|scope| needed(key, scope, pool)).find(|it| bytes_of(it) <= paid)
        });
        if let Some(package) = promised {
            return package;
        }
        // A peer that syncs, or asks for what is no longer recent, has missed the chunk. That may have grown
        // since the offer, so a heavy one goes only if no later request will have to wait for it.
        let mut is_stale = || {
            pool.ancestors(key).next().is_some()
                && pool.tx(key).is_some_and(|tx| recents.find(Fingerprint::of(tx)).is_none())
        };
        let missed = match whole_chunk {
            true => Some(packing::whole_chunk(key, pool)),
            false => is_stale().then(|| packing::as_offered(key, pool)),
        };
        let most_bytes = || self.allowance.left(now).saturating_add_signed(self.credit_bytes);
        let missed = missed.filter(|it| bytes_of(it) <= most_bytes().max(LIGHT_BYTES));
        missed.unwrap_or_else(|| packing::with_unknown_ancestors(key, to, recents, pool))
    }

    /// Returns all of `package` if that can be paid for, or else what is [`needed`] of it. Failing
    /// that, puts the question off. The credit for a recent offer covers what it counted.
    fn pay_for_relatives(
        &mut self,
        (key, scope): (TxKey, Scope),
        mut package: Package,
        recents: &mut Recents,
        pool: &Pool,
        now: Moment,
    ) -> Package {
        let recent = pool.tx(key).and_then(|tx| recents.find(Fingerprint::of(tx)));
        let (is_recent, rank) = (recent.is_some(), recent.map(|it| it.rank).unwrap_or_default());
        let mut credited = packing::as_offered(key, pool);
        credited.retain(|tx| is_recent && self.credit_bytes > 0 && package.contains(tx));
        let mut try_pay = |package: &Package| {
            self.relatives.try_spend(key, (bytes_of(package) - bytes_of(&credited), rank), now)
        };
        if !try_pay(&package) {
            let needed = needed(key, scope, pool);
            package.retain(|tx| needed.contains(tx));
            if !try_pay(&package) {
                let listing = Listing::with_bytes(key, bytes_of(&needed), pool);
                listing.into_iter().for_each(|listing| self.relatives.put_off(listing));
                return Package::new();
            }
        }
        self.credit_bytes -= bytes_of(&credited).cast_signed();
        package
    }

    /// These go before its next page, so a pool sync gets no further meanwhile.
    fn defer(&mut self, mut ids: VecDeque<ShortId>) {
        match self.lists.front_mut() {
            Some(ListRequest::Deferred(earlier)) => earlier.append(&mut ids),
            _ if ids.is_empty() => {}
            _ => self.lists.push_front(ListRequest::Deferred(ids)),
        }
    }

    fn list(
        &mut self,
        (request, is_scarce): (ListRequest, bool),
        list: &mut List<'_>,
        only_height: Option<u32>,
        now: Moment,
    ) -> Option<GossipMessage> {
        if let ListRequest::Page { sketch, .. } = &request {
            list.cost_bytes += (sketch.cell_count() * size_of::<u64>()) as u64;
        }
        let end = match request {
            ListRequest::Spenders(coins) => {
                list.add_spenders(&coins);
                // These are paid for now, so that no request waits behind those for them.
                let most_bytes = if is_scarce { SPENDERS_BYTES.1 } else { SPENDERS_BYTES.0 };
                self.credit_bytes += list.pay_for_lightest(most_bytes).cast_signed();
                let offers = std::mem::take(&mut list.offers);
                return (!offers.is_empty())
                    .then_some(GossipMessage::Announce { again: true, offers });
            }
            ListRequest::Deferred(mut ids) => {
                self.credit_bytes += list.add_paid(&mut ids).cast_signed();
                self.queued_ids += ids.len();
                self.defer(ids);
                let offers = std::mem::take(&mut list.offers);
                return Some(GossipMessage::Announce { again: false, offers });
            }
            ListRequest::Page { height, .. } if only_height.is_some_and(|it| it != height) => {
                PageEnd::OtherTip
            }
            ListRequest::Page { start: PageStart::Next, sketch, .. }
                if self.allowance.left(now) < SYNC_RESERVE_BYTES =>
            {
                PageEnd::More(sketch.top)
            }
            ListRequest::Page { start, limit, sketch, .. } => {
                let top = start_of(sketch.top);
                let from = if start == PageStart::Next { self.cursor.max(top) } else { top };
                let next = list.add_page(from, limit.min(MAX_PAGE_OFFERS).into(), &sketch);
                if start != PageStart::Peek {
                    self.cursor = next.map(|(cursor, _)| cursor).unwrap_or_default();
                }
                next.map_or(PageEnd::Last, |(_, magnitude)| PageEnd::More(magnitude))
            }
        };
        Some(GossipMessage::Page { end, offers: std::mem::take(&mut list.offers) })
    }
}

/// Whether the peer's floor has passed what we offered it. It cannot always tell, since an offer's feerate is
/// rounded or is a rank.
fn is_outdated(key: TxKey, peer: &Neighbour, pool: &Pool) -> bool {
    pool.chunk_feerate(key).is_some_and(|it| sat_per_kvb(it) < peer.floor_sat_per_kvb)
}

/// What a question about relatives gets when not all can be sent.
fn needed(key: TxKey, scope: Scope, pool: &Pool) -> Package {
    match scope {
        Scope::Ancestors => packing::package_of(packing::lineage(key, pool), pool),
        Scope::Cluster => packing::package_of(packing::lineage_and_chunk(key, pool), pool),
    }
}

impl PackageRequest {
    fn id(&self) -> ShortId {
        match self {
            Self::Fetch { id, .. } => *id,
            Self::Complete(request) => request.0,
        }
    }

    fn is_sync(&self) -> bool {
        matches!(self, Self::Fetch { whole_chunk: true, .. })
    }

    fn is_plain(&self) -> bool {
        matches!(self, Self::Fetch { whole_chunk: false, .. })
    }

    /// Whether it is answered whatever is left of the allowances, if only with nothing.
    fn never_waits(&self, is_short: bool, has_lost_credit: bool) -> bool {
        matches!(self, Self::Complete(_)) || is_short && (self.is_sync() || has_lost_credit)
    }

    /// The memory that it takes, counted in plain requests.
    fn ids(&self) -> usize {
        match self {
            Self::Fetch { .. } => 1,
            Self::Complete(request) => 2 + request.2.len() / 2,
        }
    }
}

impl ListRequest {
    fn ids(&self) -> usize {
        match self {
            Self::Page { sketch, .. } => 2 + 2 * sketch.ranges.len() + sketch.cell_count() / 3,
            Self::Spenders(coins) => 2 + 2 * coins.len(),
            Self::Deferred(ids) => ids.len(),
        }
    }
}

/// Offers for one neighbour, and what it has cost to find them.
struct List<'a> {
    neighbour: &'a Neighbour,
    pool: &'a Pool,
    inventory: &'a Inventory,
    sketcher: &'a Sketcher,
    offers: Vec<Offer>,
    cost_bytes: u64,
    /// The chunks that were named to compare them with a sketch, which that cost leaves out.
    named: u64,
}

impl<'a> List<'a> {
    fn new(slot: PeerSlot, common: &'a Common, pool: &'a Pool) -> Self {
        Self {
            neighbour: &common.neighbours[slot],
            pool,
            inventory: &common.inventory,
            sketcher: &common.sketcher,
            offers: Vec::new(),
            cost_bytes: LISTING_COST_BYTES,
            named: 0,
        }
    }

    /// Adds the best chunks after `cursor` that `sketch` may lack. Returns where the next page starts, if there is one.
    fn add_page(
        &mut self,
        mut cursor: ChunkCursor,
        limit: usize,
        sketch: &Sketch,
    ) -> Option<(ChunkCursor, Magnitude)> {
        let mut difference: Option<Difference<'_>> = None;
        for chunk in self.pool.chunks_after(cursor) {
            let (magnitude, before) = (magnitude_of(&chunk), self.offers.len());
            if sat_per_kvb(chunk.feerate()) < self.neighbour.floor_sat_per_kvb
                || !is_relayable(chunk.feerate(), self.pool)
            {
                break;
            }
            if magnitude < sketch.bottom {
                return Some((cursor, magnitude));
            }
            difference.take_if(|range| range.magnitude != magnitude);
            let difference = difference.get_or_insert_with(|| {
                let salt = self.neighbour.our_salt;
                let range = self.sketcher.compare((sketch, magnitude), salt, self.pool);
                self.named += range.named as u64;
                range
            });
            self.named += 1;
            if difference.includes(chunk) {
                self.add_chunk(chunk);
                let is_quiet =
                    |it: ferro_pool::Entry| self.inventory.is_quiet(Fingerprint::of(it.tx));
                if self.inventory.has_quiet() && chunk.entries().all(is_quiet) {
                    self.offers.truncate(before);
                }
            }
            if self.offers.len() > limit || self.cost_bytes > LIST_BYTES {
                self.offers.truncate(before);
                return Some((cursor, magnitude));
            }
            cursor = chunk.cursor();
        }
        None
    }

    /// Adds a slice from the front of `ids`, and counts its bytes as a cost. Returns those bytes.
    fn add_paid(&mut self, ids: &mut VecDeque<ShortId>) -> u64 {
        let salt = self.neighbour.our_salt;
        while self.cost_bytes < SLICE_BYTES
            && let Some(id) = ids.pop_front()
        {
            let key = find_pooled((id, salt), self.pool);
            let offer = key.and_then(|key| self.offer(key));
            self.cost_bytes += LOOKUP_COST_BYTES + offer.as_ref().map_or(0, Offer::most_bytes);
            self.offers.extend(offer);
        }
        self.cost_bytes
    }

    /// Keeps the lightest offers, up to `most_bytes`, and counts their bytes as a cost. Returns those bytes.
    fn pay_for_lightest(&mut self, most_bytes: u64) -> u64 {
        let mut bytes = 0;
        self.offers.sort_by_key(|offer| offer.size);
        self.offers.retain(|offer| {
            let cost = offer.most_bytes() + LOOKUP_COST_BYTES;
            let fits = bytes + cost <= most_bytes;
            bytes += if fits { cost } else { 0 };
            fits
        });
        self.cost_bytes += bytes;
        bytes
    }

    /// Adds the clusters that spend these coins, or that they come from.
    fn add_spenders(&mut self, coins: &[OutPoint]) {
        let (pool, mut seen) = (self.pool, BTreeSet::new());
        for coin in coins {
            self.cost_bytes += LISTING_COST_BYTES;
            let member = pool.spender(coin).or_else(|| pool.key_of(&coin.txid));
            for chunk in member.into_iter().flat_map(|member| pool.cluster_chunks(member)) {
                if !seen.insert(chunk.cursor()) {
                    break;
                }
                self.add_chunk(chunk);
            }
            if self.offers.len() >= MAX_ITEMS || self.cost_bytes > LIST_BYTES {
                return self.offers.truncate(MAX_ITEMS);
            }
        }
    }

    /// What is listed is fetched with its whole chunk.
    fn offer(&self, key: TxKey) -> Option<Offer> {
        let mut listing = Listing::of(key, self.pool)?;
        if let Some(chunk) = self.pool.chunk_of(key).filter(|it| it.tx_count() > 1) {
            listing =
                Listing::with_bytes(key, packing::bytes_at(chunk.keys(), self.pool), self.pool)?;
        }
        let is_wanted = listing.sat_per_kvb >= self.neighbour.floor_sat_per_kvb;
        is_wanted.then(|| listing.offer(self.neighbour.our_salt))
    }

    fn add_chunk(&mut self, chunk: ferro_pool::Chunk<'_>) {
        let offers: SmallVec<[Offer; 2]> = chunk.keys().filter_map(|key| self.offer(key)).collect();
        self.offers.extend(offers);
        // Each member of a chunk is compared with the others.
        let count = chunk.tx_count() as u64;
        self.cost_bytes += count * count.div_ceil(4) * LISTING_COST_BYTES;
    }
}
