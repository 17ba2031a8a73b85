//! Eager relay, on the links that a node depends on.
//!
//! An offer saves bytes only if it is sometimes declined. Where an attacker holds most links, the honest
//! ones form long paths on which none ever is, and each hop pays a tick and a round trip for nothing. So
//! a node that needs nearly all that a neighbour offers *invites* it to send packages unasked. They then
//! leave as soon as the neighbour's pool has them, and a hop costs only its link's delay.
//!
//! An invitation is for so many bytes, and is renewed only while the neighbour's request window has room.
//! Without one the neighbour offers as usual. So junk cannot pile up in a link ahead of a rescue, and a
//! node that is behind, or short of CPU, goes back to taking the best first.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ferro_pool::{AddCause, Change, Chunk, ChunkCursor, Pool, TxKey};
use ferro_wire::Moment;
use ferro_wire::gossip::{GossipMessage, MAX_ITEMS, Magnitude, Package, bytes_of};

use super::context::{Common, Context};
use super::listing::Listing;
use super::packing::{self, LIGHT_BYTES};
use super::requests::Tracker;
use super::slots::{PeerSlot, PeerSlotSet, PerPeer};
use super::stats::PeerStats;
use crate::Direction;

/// Each link has a score, its *doubt*. An offer that we did not need adds this much, and a
/// transaction that the link brings first takes one off. So under a sixteenth of what comes eagerly
/// can be waste.
const NEEDLESS: u64 = 16;
/// Three levels of doubt: the one under which a link is invited, the one at which a new link
/// starts, and the highest.
const DOUBT: (u64, u64, u64) = (32, 64, 256);
/// A link with little traffic would take long to earn an invitation. So while most of our outbound
/// peers are failing to deliver, every link's doubt falls by this much at each tick, and new links
/// are invited at once.
const BESIEGED: (u64, u64) = (1, DOUBT.1);
/// The most that can be invited and not yet sent, whatever a peer says.
const MOST_INVITED_BYTES: u64 = 2 << 20;
/// The heaviest package that goes eagerly, and the size at which a message is full.
const MESSAGE_BYTES: u64 = 64 << 10;
/// The least time between eager messages on a link, so that heavy traffic still moves in batches.
const GAP: Duration = Duration::from_millis(10);

pub(super) struct Eager {
    links: PerPeer<Link>,
    /// The neighbours that have invited us.
    hosts: PeerSlotSet,
    /// What the pool has accepted while there were any, and is yet to be sent.
    fresh: VecDeque<TxKey>,
    next_send: Moment,
    /// Whether most of our outbound peers fail to deliver.
    pub(super) is_besieged: bool,
}

#[derive(Default)]
struct Link {
    /// What we may still send it.
    credit_bytes: u64,
    /// What we have invited it to send, and what it may: a withdrawal takes time to arrive.
    invited_bytes: u64,
    allowed_bytes: u64,
    doubt: u64,
    reviewed: PeerStats,
}

/// What goes to each neighbour that lacks a transaction, beside its ancestors and companions.
struct Outgoing {
    listing: Listing,
    mates: Package,
    most_bytes: u64,
}

impl Outgoing {
    /// Children may pay for a parent only together, so the first of each chunk takes the others along. They
    /// follow by themselves too, or a child that is refused would hide them.
    fn new(listing: Listing, chunks: &mut BTreeSet<ChunkCursor>, pool: &Pool) -> Self {
        let line: Vec<TxKey> = packing::lineage(listing.key, pool).collect();
        let chunk =
            pool.chunk_of(listing.key).filter(|it| it.tx_count() > 1 && chunks.insert(it.cursor()));
        let mates = chunk.iter().flat_map(Chunk::keys).filter(|key| !line.contains(key));
        let mates = packing::package_of(mates, pool);
        let others = line.into_iter().chain(packing::companions(listing.key, pool));
        let most_bytes = bytes_of(&mates) + packing::bytes_at(others, pool);
        Self { listing, mates, most_bytes }
    }
}

impl Eager {
    pub(super) fn new(now: Moment) -> Self {
        let (links, hosts, fresh) = Default::default();
        Self { links, hosts, fresh, next_send: now, is_besieged: false }
    }

    pub(super) fn add_peer(&mut self, slot: PeerSlot) {
        self.links.insert(slot, Link { doubt: DOUBT.1, ..Link::default() });
    }

    pub(super) fn remove_peer(&mut self, slot: PeerSlot) {
        self.links.remove(slot);
        self.hosts.remove(slot);
    }

    /// Renews or withdraws our invitations.
    pub(super) fn tick(&mut self, tracker: &Tracker, common: &Common, cx: &mut Context<'_>) {
        let chosen = common.neighbours.select(|it| it.direction == Direction::Outbound);
        let vote = |slot| match tracker.has_bad_record(slot, cx.clock.now) {
            true => -1,
            false => i32::from(common.neighbours[slot].stats.accepted > 0),
        };
        self.is_besieged = chosen.iter().map(vote).sum::<i32>() < 0;
        let (fading, bar) = if self.is_besieged { BESIEGED } else { (0, DOUBT.0) };
        for slot in self.links.slots().iter() {
            let (link, stats) = (&mut self.links[slot], common.neighbours[slot].stats);
            let last = std::mem::replace(&mut link.reviewed, stats);
            let doubt = link.doubt + NEEDLESS * (stats.needless - last.needless);
            link.doubt = doubt.saturating_sub(stats.accepted - last.accepted + fading).min(DOUBT.2);
            let room_bytes = tracker.room_bytes(slot) / 2;
            let is_welcome = link.doubt < bar && !tracker.is_shedding(slot);
            let bytes = if !is_welcome && link.invited_bytes > 0 {
                link.invited_bytes = 0;
                Magnitude(0)
            } else if is_welcome && link.invited_bytes < room_bytes * 3 / 4 {
                Magnitude::of(room_bytes - link.invited_bytes)
            } else {
                continue;
            };
            link.invited_bytes += bytes.value();
            link.allowed_bytes = (link.allowed_bytes + bytes.value()).min(2 * MOST_INVITED_BYTES);
            common.send(slot, GossipMessage::Invite(bytes), cx.outbox);
        }
    }

    /// Counts what a neighbour has sent eagerly against our invitations.
    pub(super) fn admit(&mut self, slot: PeerSlot, bytes: u64) -> Result<(), &'static str> {
        let link = &mut self.links[slot];
        link.invited_bytes = link.invited_bytes.saturating_sub(bytes);
        link.allowed_bytes =
            link.allowed_bytes.checked_sub(bytes).ok_or("more than was invited")?;
        Ok(())
    }

    pub(super) fn handle_invitation(&mut self, slot: PeerSlot, bytes: u64) {
        let credit = &mut self.links[slot].credit_bytes;
        if bytes == 0 {
            *credit = 0;
            self.hosts.remove(slot);
        } else {
            *credit = (*credit + bytes).min(MOST_INVITED_BYTES);
            self.hosts.insert(slot);
        }
    }

    pub(super) fn handle_pool_change(&mut self, change: &Change) {
        if let Change::Added { key, cause, .. } = *change
            && cause != AddCause::Returned
            && !self.hosts.is_empty()
            && self.fresh.len() < MAX_ITEMS
        {
            self.fresh.push_back(key);
        }
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        if self.fresh.is_empty() { Moment::NEVER } else { self.next_send }
    }

    /// Sends a slice of what is fresh. Whatever does not go is left to the announcer, and so is all that is
    /// heavy during a flood.
    pub(super) fn send(&mut self, common: &mut Common, cx: &mut Context<'_>) {
        let heaviest = if common.is_flood { LIGHT_BYTES } else { MESSAGE_BYTES };
        let count = self.fresh.len().min(MAX_ITEMS / self.hosts.len().max(1) as usize);
        let mut chunks = BTreeSet::new();
        let listings = self.fresh.drain(..count).filter_map(|key| Listing::of(key, cx.pool));
        let listings =
            listings.filter(|listing| !common.inventory.hidden.contains_key(&listing.fingerprint));
        let outgoing: Vec<Outgoing> =
            listings.map(|it| Outgoing::new(it, &mut chunks, cx.pool)).collect();
        if self.fresh.is_empty() {
            self.next_send = cx.clock.now + GAP;
        }
        for slot in self.hosts.iter() {
            let (credit, neighbour) =
                (&mut self.links[slot].credit_bytes, &common.neighbours[slot]);
            let recents = &mut common.inventory.recent;
            let (mut packages, mut sent_bytes) = (Vec::new(), 0);
            for &Outgoing { listing, ref mates, most_bytes } in &outgoing {
                let recent = recents.touch(listing.fingerprint);
                let again = recent.again;
                if recent.known.contains(slot)
                    || listing.sat_per_kvb < neighbour.floor_sat_per_kvb
                    || most_bytes > heaviest.min(*credit)
                {
                    continue;
                }
                recent.known.insert(slot);
                let to = (slot, neighbour.is_builder);
                let mut package =
                    packing::with_unknown_ancestors(listing.key, to, recents, cx.pool);
                package.retain(|tx| !mates.contains(tx));
                package.extend(mates.iter().cloned());
                *credit -= bytes_of(&package);
                sent_bytes += bytes_of(&package);
                packages.push((listing.offer(neighbour.our_salt), package, again));
                if sent_bytes >= MESSAGE_BYTES {
                    sent_bytes = 0;
                    let full = std::mem::take(&mut packages);
                    cx.outbox.send(neighbour.link, GossipMessage::Eager(full));
                }
            }
            if !packages.is_empty() {
                cx.outbox.send(neighbour.link, GossipMessage::Eager(packages));
            }
        }
    }
}
