//! The shortlist: what has lately come by a quiet way, for a neighbour that is behind with our offers.
//!
//! A node that cannot fetch all that a link offers goes by feerate. Strangers who keep its checks busy can
//! leave the link very little, and then a trickle of junk outbids a payment for ever. That is far from a
//! flood, so nothing is [ranked](super::ranking), and only the sender knows that the junk all came one way.
//!
//! So the receiver says that it is behind, and is offered the shortlist once more, with ranks. The junk may
//! have joined the payment some links earlier. So the word goes back along the routes to the builders, and a
//! rank that comes in answer is kept.
//!
//! Anyone may ask, and a wallet's payment would stand out by its rank, or by its absence. So it is listed as if
//! the link that last brought one had brought it too. Its true rank is told only when the node says so.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use ferro_chain::Tx;
use ferro_wire::Moment;
use ferro_wire::gossip::{GossipMessage, Magnitude, Offer, Salt, ShortId};

use super::context::{Common, Context};
use super::inventory::find_pooled;
use super::listing::Listing;
use super::ranking::{Ranker, Way, claimed_wait, rank};
use super::routes::Routes;
use super::slots::{PeerSlot, PeerSlotSet, PerPeer};
use crate::Direction;

/// A way is quiet while it has lately brought at most this much. That is about 50 payments a second.
const QUIET_BYTES: u64 = 64 << 10;
/// The most entries. A crowd of strangers pushes out only what ranks worse.
const ENTRIES: usize = 512;
/// How long one is kept. The word of a backlog crosses the longest route sooner.
const KEPT: Duration = Duration::from_secs(6);
/// The most offers in one answer, so that an overloaded node still goes mostly by feerate.
const OFFERS_AT_ONCE: usize = 16;
/// How long a link's offers must have stood in our queue before we say so.
const BACKLOG: Duration = Duration::from_millis(400);
/// The least time from one such word to the next, on one link.
const GAP: Duration = Duration::from_millis(200);
/// This node's own transactions came with no salt, and any will do.
const OWN_SALT: Salt = Salt(0);

pub(super) struct Shortlist {
    ranker: Ranker,
    /// Best first, and then oldest.
    entries: BTreeMap<(Reverse<Magnitude>, u64), Entry>,
    arrivals: u64,
    links: PerPeer<Link>,
    /// The neighbours that have said that they are behind, and have had no answer.
    behind: PeerSlotSet,
    /// Of the neighbours that we chose, the last to have brought something.
    cover: Option<PeerSlot>,
}

struct Entry {
    name: (ShortId, Salt),
    came: Moment,
    audience: Audience,
    told: PeerSlotSet,
}

#[derive(Clone, Copy)]
enum Audience {
    Nobody,
    AllButStrangers,
    All,
}

#[derive(Default)]
struct Link {
    queued_since: Option<Moment>,
    silent_until: Moment,
}

impl Shortlist {
    pub(super) fn new(now: Moment) -> Self {
        let (entries, arrivals, links, behind, cover) = Default::default();
        Self { ranker: Ranker::new(now), entries, arrivals, links, behind, cover }
    }

    pub(super) fn add_peer(&mut self, slot: PeerSlot) {
        self.links.insert(slot, Link::default());
    }

    pub(super) fn remove_peer(&mut self, slot: PeerSlot) {
        self.links.remove(slot);
        self.behind.remove(slot);
    }

    pub(super) fn note_own(&mut self, tx: &Tx, now: Moment) {
        let (feerate, size) = (Magnitude(0), Magnitude::of(tx.size().into()));
        let offer = (Offer { id: OWN_SALT.short_id(tx), feerate, size }, OWN_SALT);
        // Busy wallets must not make the link seem loud.
        if self.note(Way::Wallet, offer, now)
            && let Some(slot) = self.cover
        {
            self.note(Way::Link(slot), offer, now);
        }
    }

    pub(super) fn show_own(&mut self, tx: &Tx, now: Moment) {
        let name = (OWN_SALT.short_id(tx), OWN_SALT);
        for entry in self.entries.values_mut().filter(|it| it.name == name) {
            if let Audience::Nobody = entry.audience {
                (entry.audience, entry.came) = (Audience::AllButStrangers, now);
            }
        }
    }

    pub(super) fn handle_behind(&mut self, slot: PeerSlot) {
        self.behind.insert(slot);
    }

    /// Takes what the neighbours have brought since the last tick, and tells each whether we are behind.
    pub(super) fn tick(
        &mut self,
        has_queue: impl Fn(PeerSlot) -> bool,
        routes: &Routes,
        common: &Common,
        cx: &mut Context<'_>,
    ) {
        let now = cx.clock.now;
        self.entries.retain(|_, entry| now - entry.came < KEPT);
        let is_route_behind = self.behind.iter().any(|slot| routes.is_ahead(slot, common));
        for slot in self.links.slots().iter() {
            let neighbour = &common.neighbours[slot];
            for offer in &neighbour.vouched {
                self.note(Way::Link(slot), (*offer, neighbour.salt()), now);
            }
            if !neighbour.vouched.is_empty() && !neighbour.is_stranger() {
                self.cover = Some(slot);
            }
            let link = &mut self.links[slot];
            link.queued_since = link.queued_since.or(Some(now)).filter(|_| has_queue(slot));
            let is_behind = link.queued_since.is_some_and(|since| now - since >= BACKLOG)
                || is_route_behind && neighbour.direction == Direction::Inbound;
            if is_behind && now >= link.silent_until {
                link.silent_until = now + GAP;
                common.send(slot, GossipMessage::Behind, cx.outbox);
            }
        }
    }

    /// Answers those who are behind, and tells `offered` how many bytes each may fetch for that.
    pub(super) fn answer(
        &mut self,
        common: &mut Common,
        cx: &mut Context<'_>,
        mut offered: impl FnMut(PeerSlot, u64),
    ) {
        for slot in std::mem::take(&mut self.behind).iter() {
            let neighbour = &common.neighbours[slot];
            let untold = self.entries.iter_mut().filter(|(_, entry)| match entry.audience {
                _ if entry.told.contains(slot) => false,
                Audience::Nobody => false,
                Audience::AllButStrangers => !neighbour.is_stranger(),
                Audience::All => true,
            });
            let offers = untold.filter_map(|((rank, _), entry)| {
                // What has yet to be offered may be held by the pacer, or be under the peer's floor.
                let recent = common.inventory.recent.find_offered(entry.name.0, entry.name.1);
                recent.filter(|it| it.known.contains(slot))?;
                entry.told.insert(slot);
                let listing = Listing::of_any(find_pooled(entry.name, cx.pool)?, cx.pool)?;
                Some(listing.ranked(rank.0).offer(neighbour.our_salt))
            });
            let offers: Vec<Offer> = offers.take(OFFERS_AT_ONCE).collect();
            if !offers.is_empty() {
                offered(slot, offers.iter().map(Offer::most_bytes).sum());
                common.send(slot, GossipMessage::Shortlist(offers), cx.outbox);
            }
        }
    }

    /// Lists a package if its way is quiet, and says whether it was.
    fn note(&mut self, way: Way, (offer, salt): (Offer, Salt), now: Moment) -> bool {
        // No link is believed that something must go before all else.
        let (claim, bytes) = (claimed_wait(offer.feerate).map(|it| it.max(1)), offer.size.value());
        let wait_bytes = self.ranker.join_way((way, claim), bytes, now);
        if wait_bytes > QUIET_BYTES + bytes {
            return false;
        }
        let audience = if way == Way::Wallet { Audience::Nobody } else { Audience::All };
        let (name, told) = ((offer.id, salt), PeerSlotSet::default());
        self.arrivals += 1;
        let place = (Reverse(rank(wait_bytes)), self.arrivals);
        self.entries.insert(place, Entry { name, came: now, audience, told });
        if self.entries.len() > ENTRIES {
            self.entries.pop_last();
        }
        true
    }
}
