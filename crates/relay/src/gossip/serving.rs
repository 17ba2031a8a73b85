//! Serving: answering requests for packages, and for lists of what the pool holds.
//!
//! Requests queue for each peer and are answered in slices, so none makes a long turn. What we have offered is free to
//! fetch. The rest comes from the peer's allowance, and a peer that has used that up waits for the next tick.
//!
//! Answers go in order, and the peer keeps its wait short by going by the sizes in our offers. Relatives are not
//! in those, so they are sent at once or not at all.

use std::collections::{BTreeMap, VecDeque};

use ferro_chain::{OutPoint, prefetch};
use ferro_pool::{ChunkCursor, MAX_VACANCIES, Pool};
use ferro_wire::gossip::{
    GossipMessage, MAX_ITEMS, MAX_PAGE_OFFERS, Magnitude, Package, PageEnd, PageStart, Scope,
    ShortId, Sketch, bytes_of, sat_per_kvb,
};
use ferro_wire::{LinkId, Moment};

use super::allowance::{Allowances, Rates};
use super::context::{Common, Context};
use super::effort::URGENT_AFTER;
use super::inventory::{Inventory, find_pooled};
use super::lists::List;
use super::neighbour::Neighbour;
use super::packing::{self, LIGHT_BYTES, is_relayable};
use super::sketching::start_of;
use crate::Budget;

/// What a peer may have us send beyond what we offered it. This stops a few bytes of requests from filling our uplink,
/// and still refills a restarted peer's pool in seconds. A hundred strangers get 24 MiB a second between them.
const SERVED: Rates = Rates {
    chosen: (4 << 20, 8 << 20),
    stranger: (128 << 10, 1 << 20),
    shared: (12 << 20, 16 << 20),
    welcome_bytes: 0,
};
/// Their heavy requests get this much a second together, so they cannot spend all that they have saved at once.
const STRANGERS_HEAVY_BYTES: u64 = 28 << 20;
/// A peer keeps this much of the credit for our offers. The rest fades by this fraction at each tick.
const KEPT_CREDIT: (u64, u64) = (2 << 20, 64);
/// One slice, which is also one message. It leaves room in that for the heaviest package.
const SLICE_BYTES: u64 = 64 << 10;
/// The slices of one turn. A turn of the intake accepts about one, and several peers may fetch that.
const SLICES_PER_TURN: usize = 8;
/// The requests of one peer, counted in ids, above which its link is not read. That is about 1 MiB, and more than an
/// honest node's window lets it have open.
const QUEUED_IDS: usize = 40_960;
/// The coins that one peer can have asked about. The oldest make way.
const QUEUED_COINS: usize = 4 * MAX_VACANCIES;
/// The least that an answer is charged.
const LOOKUP_COST_BYTES: u64 = 32;

/// A request that gets one package.
pub(super) enum PackageRequest {
    /// With the ancestors that the peer is not known to have, or with its whole chunk.
    Fetch { id: ShortId, whole_chunk: bool },
    /// With its relatives, if any of them is not among the digests.
    Complete(Box<(ShortId, Scope, Vec<u64>)>),
}

/// A request for a page of offers.
pub(super) struct PageRequest {
    pub(super) start: PageStart,
    pub(super) limit: u16,
    pub(super) height: u32,
    pub(super) sketch: Sketch,
    pub(super) at: Moment,
}

pub(super) struct Serving {
    clients: BTreeMap<LinkId, Client>,
    allowances: Allowances,
    strangers_heavy: Budget,
    /// Who waits for packages and who for a list, in turn. One that cannot pay is left out until the next tick.
    fetchers: VecDeque<LinkId>,
    listers: VecDeque<LinkId>,
}

#[derive(Default)]
struct Client {
    packages: VecDeque<PackageRequest>,
    /// The memory of those, counted in plain requests.
    queued_ids: usize,
    page: Option<PageRequest>,
    /// Where in our pool its next page starts.
    cursor: ChunkCursor,
    /// The coins whose spenders it wants offered.
    coins: Vec<OutPoint>,
}

impl Serving {
    pub(super) fn new(now: Moment) -> Self {
        let (clients, fetchers, listers) = Default::default();
        let strangers_heavy = Budget::new(STRANGERS_HEAVY_BYTES, STRANGERS_HEAVY_BYTES / 10, now);
        Self {
            clients,
            allowances: Allowances::new(SERVED, now),
            strangers_heavy,
            fetchers,
            listers,
        }
    }

    pub(super) fn add_peer(&mut self, neighbour: &Neighbour, now: Moment) {
        self.clients.insert(neighbour.peer.link, Client::default());
        self.allowances.add_peer(neighbour, now);
    }

    pub(super) fn remove_peer(&mut self, link: LinkId) {
        self.clients.remove(&link);
        self.allowances.remove_peer(link);
    }

    /// Queues requests, and serves the first slice of them.
    pub(super) fn request_packages(
        &mut self,
        link: LinkId,
        requests: impl IntoIterator<Item = PackageRequest>,
        common: &mut Common,
        cx: &mut Context<'_>,
    ) {
        let Some(Client { packages, queued_ids, .. }) = self.clients.get_mut(&link) else { return };
        packages.extend(requests.into_iter().inspect(|request| *queued_ids += request.ids()));
        self.deliver(link, common, cx);
    }

    /// A link has one page under way, so this takes the place of any that is not yet answered.
    pub(super) fn request_page(&mut self, link: LinkId, request: PageRequest) {
        self.clients.entry(link).or_default().page = Some(request);
        join(&mut self.listers, link);
    }

    pub(super) fn request_spenders(&mut self, link: LinkId, more: &[OutPoint]) {
        let coins = &mut self.clients.entry(link).or_default().coins;
        coins.extend(more);
        coins.drain(..coins.len().saturating_sub(QUEUED_COINS));
        join(&mut self.listers, link);
    }

    /// Whether a peer has asked for more than we will queue.
    pub(super) fn is_overfull(&self, link: LinkId) -> bool {
        self.clients[&link].queued_ids > QUEUED_IDS
    }

    pub(super) fn has_packages_due(&self) -> bool {
        !self.fetchers.is_empty()
    }

    pub(super) fn has_lists_due(&self) -> bool {
        !self.listers.is_empty()
    }

    /// Lets those who could not pay try again, from a place that `lot` picks. Says whether there are any.
    pub(super) fn tick(&mut self, lot: usize, common: &mut Common) -> bool {
        for Neighbour { credit_bytes, .. } in common.neighbours.values_mut() {
            *credit_bytes -= credit_bytes.saturating_sub(KEPT_CREDIT.0) / KEPT_CREDIT.1;
        }
        let count = self.clients.len();
        for (link, client) in self.clients.iter().cycle().skip(lot % count.max(1)).take(count) {
            if !client.packages.is_empty() {
                join(&mut self.fetchers, *link);
            }
            if client.page.is_some() || !client.coins.is_empty() {
                join(&mut self.listers, *link);
            }
        }
        self.has_packages_due() || self.has_lists_due()
    }

    /// Serves a few slices of packages.
    pub(super) fn serve_packages(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        for _ in 0..SLICES_PER_TURN {
            let Some(link) = self.fetchers.pop_front() else { return };
            self.deliver(link, common, cx);
        }
    }

    /// Makes the lists that one peer waits for.
    pub(super) fn serve_lists(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        let (Some(link), now) = (self.listers.pop_front(), cx.clock.now) else { return };
        let Some(client) = self.clients.get_mut(&link) else { return };
        let budget = self.allowances.budget(&common.neighbours[&link], SLICE_BYTES, now);
        if budget.left(now) == 0 {
            return;
        }
        let neighbour = &common.neighbours[&link];
        let mut list = List::new(neighbour, common, cx.pool, now);
        let paid_bytes = list.add_spenders(&mut client.coins);
        if !list.offers.is_empty() {
            let offers = std::mem::take(&mut list.offers);
            cx.outbox.send(link, GossipMessage::Announce { again: true, is_fed: false, offers });
        }
        let is_level = |height| height == cx.view.tip().height || cx.forks.is_ruled_out(link);
        // A builder is never kept waiting, nor a probe. A routine page is short.
        let is_due = |page: &mut PageRequest| {
            let is_urgent = page.limit < MAX_PAGE_OFFERS || now >= page.at + URGENT_AFTER;
            neighbour.peer.is_builder
                || page.sketch.bottom == Magnitude::MAX && page.sketch.ranges.is_empty()
                || !is_level(page.height)
                || common.effort.answering.allows(neighbour, is_urgent, now)
        };
        if let Some(PageRequest { start, limit, height, sketch, .. }) = client.page.take_if(is_due)
        {
            let mut end = PageEnd::OtherTip;
            if is_level(height) {
                let top = start_of(sketch.top);
                let from = if start == PageStart::Next { client.cursor.max(top) } else { top };
                let next = list.add_page(from, limit.min(MAX_PAGE_OFFERS).into(), &sketch);
                if start != PageStart::Peek {
                    client.cursor = next.map(|(cursor, _)| cursor).unwrap_or_default();
                }
                end = next.map_or(PageEnd::Last, |(_, magnitude)| PageEnd::More(magnitude));
            }
            cx.outbox
                .send(link, GossipMessage::Page { end, offers: std::mem::take(&mut list.offers) });
        }
        budget.spend(list.charge_bytes(), now);
        let (named, effort) = (list.named, list.effort());
        common.stats.chunks_named += named;
        if !neighbour.peer.is_builder {
            common.effort.answering.spend(neighbour, effort, now);
        }
        common.neighbours.entry(link).and_modify(|neighbour| neighbour.credit_bytes += paid_bytes);
    }

    /// Sends a peer one message of packages, or as much of one as it can pay for.
    fn deliver(&mut self, link: LinkId, common: &mut Common, cx: &mut Context<'_>) {
        let peer = self.clients.get_mut(&link).zip(common.neighbours.get_mut(&link));
        let (Some((client, neighbour)), now) = (peer, cx.clock.now) else { return };
        cx.pool.prefetch_prefixes(client.packages.iter().take(256).map(|next| next.id().prefix));
        let most = client.packages.len().min(MAX_ITEMS);
        let (mut packages, mut slice_bytes) = (Vec::with_capacity(most), 0);
        while let Some(request) = client.packages.front() {
            if slice_bytes >= SLICE_BYTES || packages.len() == most {
                join(&mut self.fetchers, link);
                break;
            }
            let (mut package, may_wait) = request.answer(neighbour, &mut common.inventory, cx.pool);
            let bytes = bytes_of(&package).max(LOOKUP_COST_BYTES * request.ids() as u64);
            let is_smoothed = may_wait && bytes > LIGHT_BYTES && neighbour.is_stranger();
            let smoothed = if is_smoothed { bytes } else { 0 };
            if may_wait && bytes <= neighbour.credit_bytes {
                neighbour.credit_bytes -= bytes;
            } else if smoothed <= self.strangers_heavy.left(now)
                && self.allowances.budget(neighbour, bytes, now).try_spend(bytes, now)
            {
                self.strangers_heavy.spend(smoothed, now);
            } else {
                if may_wait {
                    common.stats.pauses += 1;
                    break;
                }
                package.clear();
            }
            if matches!(request, PackageRequest::Fetch { whole_chunk: true, .. }) {
                common.effort.answering.earn(neighbour, u64::from(!package.is_empty()));
            }
            slice_bytes += bytes;
            client.queued_ids -= request.ids();
            client.packages.pop_front();
            package.iter().for_each(prefetch::bytes);
            packages.push(package);
        }
        if !packages.is_empty() {
            cx.outbox.send(link, GossipMessage::Deliver(packages));
        }
    }
}

impl PackageRequest {
    /// The package, and whether it is about as large as our offer said.
    fn answer(&self, peer: &Neighbour, inventory: &mut Inventory, pool: &Pool) -> (Package, bool) {
        // The peer cannot always tell that its floor has passed an offer, whose feerate is rounded.
        let pays = |rate| is_relayable(rate, pool) && sat_per_kvb(rate) >= peer.floor_sat_per_kvb;
        let key = find_pooled((self.id(), peer.our_salt), pool);
        let Some(key) = key.filter(|key| pool.chunk_feerate(*key).is_some_and(pays)) else {
            return (Package::new(), true);
        };
        let is_recent = inventory.recent.find_offered(self.id(), peer.our_salt).is_some();
        // A peer that syncs, or asks for what is no longer recent, has missed the chunk. That may have grown since.
        let chunk = match self {
            Self::Fetch { whole_chunk: true, .. } => packing::whole_chunk(key, pool),
            Self::Fetch { .. } if is_recent => {
                return (inventory.package_for(peer, key, pool), true);
            }
            Self::Fetch { .. } => packing::as_offered(key, pool),
            Self::Complete(request) => {
                let (_, scope, have) = &**request;
                return (packing::with_relatives(key, (*scope, have), pays, pool), false);
            }
        };
        let is_as_offered = chunk.len() == 1 || bytes_of(&chunk) <= LIGHT_BYTES;
        (chunk, is_as_offered)
    }

    fn id(&self) -> ShortId {
        match self {
            Self::Fetch { id, .. } => *id,
            Self::Complete(request) => request.0,
        }
    }

    /// The memory that it takes, counted in plain requests.
    fn ids(&self) -> usize {
        match self {
            Self::Fetch { .. } => 1,
            Self::Complete(request) => 2 + request.2.len() / 2,
        }
    }
}

fn join(line: &mut VecDeque<LinkId>, link: LinkId) {
    line.extend((!line.contains(&link)).then_some(link));
}
