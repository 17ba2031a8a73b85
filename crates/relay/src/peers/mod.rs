//! Finds other nodes, and opens, greets and closes links.
//!
//! [`Peers`] sees every link first. The dialler says [`Hello`](ferro_wire::peers::Hello); the other end either says it back,
//! or hands over some contacts and says goodbye. Only then do the other parts of the protocol hear
//! of the [`Peer`]. A courier link that we dialled is the exception: it is up as soon as the
//! handshake is, because a rescue is waiting.
//!
//! - `outbound` keeps the node's own slots filled, spread over address groups, from the `book`.
//! - `inbound` caps the links that others open, and evicts from the most crowded group.
//! - `manual` carries out the operator's orders: `addnode`, and closing links.
//! - `trust` says which nodes are believed about the chain, and reaches them.
//! - `link` pings, and notices a peer that is paused or cut off.

mod bans;
mod book;
mod greeting;
mod inbound;
mod link;
mod manual;
mod outbound;
mod retry;
mod settings;
mod table;
#[cfg(test)]
mod tests;
mod trust;

use std::net::SocketAddr;
use std::time::Duration;

use ferro_wire::peers::{GoodbyeReason, PeerMessage};
use ferro_wire::{Contact, LinkId, Moment, Purpose};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::bans::Bans;
use self::book::{AddressBook, Evidence};
pub use self::link::PeerInfo;
use self::link::{Link, Role, Stage};
pub use self::manual::{MAX_ADDED, PeerCommand, PeerCommandError};
use self::outbound::Dialer;
pub use self::settings::{MAX_GOSSIP_LINKS, MAX_OUTBOUND, Membership, Network, Settings};
use self::table::Table;
pub use self::trust::Trust;
use crate::{CloseReason, Direction, Outbox, Peer};

const TICK: Duration = Duration::from_secs(1);

/// Links that a tick visits before other inputs get a turn. Stops thousands of links that all need
/// a ping, or all fall silent, from holding up the main loop.
const LINKS_PER_SLICE: usize = 256;

/// How often outbound peers are judged.
const REVIEW_EVERY: Duration = Duration::from_secs(60);

/// The least time between two requests to remember contacts, which cost a write each.
const REMEMBER_EVERY: Duration = Duration::from_secs(5);

/// Ticks without a gossip link after which the operator is told.
const LONELY_TICKS: u8 = 10;

/// A node's links, and its knowledge of other nodes.
///
/// Its owner must show it every dial, pause and close in the [`Outbox`], whichever part asked:
/// see [`handle_dial`](Self::handle_dial), [`handle_pause`](Self::handle_pause) and
/// [`handle_link_down`](Self::handle_link_down).
#[derive(Debug)]
pub struct Peers {
    settings: Settings,
    me: Membership,
    is_active: bool,
    links: Table,
    book: AddressBook,
    dialer: Dialer,
    bans: Bans,
    stats: Stats,
    rng: ChaCha8Rng,
    next_tick: Moment,
    /// The first link that the current tick has yet to visit.
    unvisited: Option<LinkId>,
    ticks_alone: u8,
    /// Whether a node that we dialled has turned our greeting down.
    was_refused: bool,
    /// When the operator may next be told of a peer with another version.
    next_version_warning: Moment,
    last_review: Moment,
    contacts_changed: bool,
    next_remember: Moment,
}

/// Totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Links that were greeted.
    pub greeted: u64,
    /// Links closed because the peer misbehaved.
    pub banned: u64,
}

impl Peers {
    /// Starts with no links. `remembered` is what [`poll_contacts`](Self::poll_contacts) last gave.
    pub fn new(
        mut settings: Settings,
        me: Membership,
        remembered: &[Contact],
        seed: [u8; 32],
        now: Moment,
    ) -> Self {
        settings.outbound = settings.outbound.min(MAX_OUTBOUND);
        let mut peers = Self {
            dialer: Dialer::new(&settings, &me, remembered),
            settings,
            me,
            is_active: true,
            links: Table::default(),
            book: AddressBook::default(),
            bans: Bans::default(),
            stats: Stats::default(),
            rng: ChaCha8Rng::from_seed(seed),
            next_tick: now + TICK,
            unvisited: None,
            ticks_alone: 0,
            was_refused: false,
            next_version_warning: now,
            last_review: now,
            contacts_changed: false,
            next_remember: now + TICK,
        };
        for contact in peers.settings.addnode.clone() {
            // One list may serve several nodes, so it is no mistake to be on it.
            _ = peers.add(contact, false);
        }
        for contact in remembered {
            peers.learn(now, *contact, Evidence::Reached, contact.address);
        }
        peers
    }

    /// Notes a dial. One that another part asked for is the courier's.
    pub fn handle_dial(&mut self, out: &mut Outbox, now: Moment, link: LinkId, contact: Contact) {
        if self.links.link(link).is_none() {
            let purpose =
                if out.take_rescue_dial(link) { Purpose::Rescue } else { Purpose::Courier };
            let peer = self.peer(link, contact, Direction::Outbound, purpose);
            self.links.insert(Box::new(Link::new(peer, Stage::Dialling, Role::Courier, now)));
        }
        if !self.is_active {
            out.close(link, CloseReason::Unwanted("the network is turned off"));
        }
    }

    /// Notes that a link will not be read for a while, so its silence is not the peer's fault.
    pub fn handle_pause(&mut self, link: LinkId, until: Moment) {
        if let Some(link) = self.links.link_mut(link) {
            link.paused_until = until;
        }
    }

    /// A link has [nothing left to read](crate::LinkAction::Drain), so its silence is the peer's own.
    pub fn handle_drained(&self, out: &mut Outbox, now: Moment, id: LinkId) {
        if self.links.link(id).is_some_and(|link| link.is_overdue(now)) {
            out.close(id, CloseReason::Unwanted("the peer is silent"));
        }
    }

    /// Notes that a link brought the pool something new. If it is a courier's, it becomes the last
    /// to be evicted.
    pub fn handle_credit(&mut self, link: LinkId) {
        self.links.renew_courier(link);
    }

    /// Notes a message for another part, and says who sent it if the link is up.
    pub fn handle_traffic(&mut self, link: LinkId) -> Option<&Peer> {
        let link = self.links.link_mut(link).filter(|link| link.stage == Stage::Up)?;
        link.hear();
        Some(&link.info.peer)
    }

    /// Takes a message of this family. Returns the peer if that brought the link up.
    pub fn handle_message(
        &mut self,
        out: &mut Outbox,
        now: Moment,
        id: LinkId,
        message: PeerMessage,
    ) -> Option<Peer> {
        let link = self.links.link_mut(id)?;
        let (peer, is_up) = (link.info.peer, link.stage == Stage::Up);
        if is_up {
            link.hear();
        }
        if !link.upkeep.try_spend(1, now) {
            if !is_up {
                out.close(id, CloseReason::Misbehaved("chatter before the greeting"));
                return None;
            }
            out.pause(id, now + TICK);
        }
        match message {
            PeerMessage::Hello(hello) => return self.handle_hello(out, now, id, hello),
            PeerMessage::Goodbye(goodbye) => {
                link.is_dismissed = true;
                self.was_refused |=
                    goodbye == GoodbyeReason::Refused && peer.direction == Direction::Outbound;
                out.close(id, CloseReason::Unwanted("the peer said goodbye"));
                if link.role == Role::Outbound {
                    self.handle_goodbye(now, peer.contact(), goodbye);
                }
            }
            PeerMessage::Ping(nonce) if is_up && link.may_answer() => {
                out.send(id, PeerMessage::Pong(nonce));
            }
            PeerMessage::Pong(nonce) => link.handle_pong(now, nonce),
            PeerMessage::WantContacts if is_up && link.may_answer() => {
                out.send(id, PeerMessage::Contacts(self.book.sample(&mut self.rng)));
            }
            PeerMessage::Contacts(contacts) if std::mem::take(&mut link.owes_contacts) => {
                for contact in contacts {
                    self.learn(now, contact, Evidence::Gossiped, peer.address);
                }
            }
            PeerMessage::Ping(_) | PeerMessage::WantContacts | PeerMessage::Contacts(_) => {}
        }
        None
    }

    /// Forgets a link that ended or never came up; `reason` is present if we ended it. Returns its
    /// other end if another part may know of it: it was up, or the courier dialled it.
    pub fn handle_link_down(
        &mut self,
        now: Moment,
        id: LinkId,
        reason: Option<CloseReason>,
    ) -> Option<Peer> {
        let mut link = self.links.remove(id)?;
        let peer = link.info.peer;
        if let Some(CloseReason::Misbehaved(what)) = reason {
            tracing::debug!(peer = ?peer.id, address = %peer.address, what, "peer misbehaved");
            self.stats.banned += 1;
            link.is_dismissed = true;
            // A builder, or a node that the operator added, is needed again as soon as it behaves.
            if !peer.is_builder && !self.is_added(peer.id) {
                self.bans.add(peer.id, now);
                self.book.forget(peer.id);
            }
        }
        if !matches!(link.role, Role::Courier | Role::Ungreeted) {
            self.handle_gossip_down(now, &link);
        }
        (link.stage == Stage::Up || link.role == Role::Courier).then_some(peer)
    }

    /// Does what is due. `usefulness` counts all that a gossip link has brought that was new.
    pub fn handle_timeout(
        &mut self,
        out: &mut Outbox,
        now: Moment,
        usefulness: impl Fn(LinkId) -> u64,
    ) {
        if self.unvisited.is_none() && now >= self.next_tick {
            self.next_tick = now + TICK;
            self.dialer.next_look = now;
            self.unvisited = Some(LinkId(0));
        }
        if let Some(first) = self.unvisited {
            self.tick(out, now, first, usefulness);
        }
        if self.is_active && now >= self.dialer.next_look {
            self.dial_missing(out, now);
        }
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn poll_timeout(&self) -> Moment {
        let tick = if self.unvisited.is_some() { Moment::START } else { self.next_tick };
        if self.is_active { tick.min(self.dialer.next_look) } else { tick }
    }

    /// Contacts to keep for the next start, when they have changed: our outbound peers first.
    pub fn poll_contacts(&mut self, now: Moment) -> Option<Vec<Contact>> {
        if !self.contacts_changed || !self.is_active || now < self.next_remember {
            return None;
        }
        (self.contacts_changed, self.next_remember) = (false, now + REMEMBER_EVERY);
        let chosen = self.links.with_role(Role::Outbound).filter(|link| link.stage == Stage::Up);
        let mut contacts: Vec<Contact> = chosen.map(|link| link.info.peer.contact()).collect();
        let others: Vec<Contact> =
            self.book.reached().filter(|contact| !contacts.contains(contact)).collect();
        contacts.extend(others);
        Some(contacts)
    }

    /// Turns all links off, or on again. Both ends treat the links as broken, and so restore them.
    pub fn set_active(&mut self, out: &mut Outbox, is_active: bool) {
        self.is_active = is_active;
        if is_active {
            self.dialer.forgive();
            return;
        }
        for link in self.links.iter() {
            out.close(link.info.peer.link, CloseReason::Unwanted("the network is turned off"));
        }
    }

    /// Whether links are allowed.
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Whether the node was told of anyone to dial. If not, it has nobody to wait for.
    pub fn has_configured_peers(&self) -> bool {
        let mut added = self.settings.addnode.iter();
        self.dialer.has_configured_peers() || added.any(|contact| contact.id != self.me.id)
    }

    /// This node, and its network.
    pub fn membership(&self) -> &Membership {
        &self.me
    }

    /// The links that are up, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &PeerInfo> {
        self.links.iter().filter(|link| link.stage == Stage::Up).map(|link| &link.info)
    }

    /// One link, if it is up.
    pub fn info(&self, link: LinkId) -> Option<&PeerInfo> {
        self.links.link(link).filter(|link| link.stage == Stage::Up).map(|link| &link.info)
    }

    /// Totals since the start.
    pub fn stats(&self) -> Stats {
        self.stats
    }

    /// Visits one slice of the links, and after the last does what concerns them all.
    fn tick(
        &mut self,
        out: &mut Outbox,
        now: Moment,
        first: LinkId,
        usefulness: impl Fn(LinkId) -> u64,
    ) {
        self.unvisited = self.links.visit(first, LINKS_PER_SLICE, |link| {
            let Peer { link: id, purpose, .. } = link.info.peer;
            if link.stage == Stage::Up && purpose == Purpose::Gossip {
                link.usefulness = usefulness(id);
            }
            if let Some(ping) = link.tick(now, &mut self.rng) {
                out.send(id, ping);
            }
            if link.is_overdue(now) {
                out.drain(id);
            }
        });
        if self.unvisited.is_some() {
            return;
        }
        self.settle_lost(now);
        self.warn_if_alone();
        if self.settings.rotate_outbound && now - self.last_review >= REVIEW_EVERY {
            let since = std::mem::replace(&mut self.last_review, now);
            self.review_outbound(since);
        }
    }

    fn warn_if_alone(&mut self) {
        let is_alone = self.is_active
            && self.has_configured_peers()
            && self.links.gossip().all(|link| link.stage != Stage::Up);
        self.ticks_alone = if is_alone { self.ticks_alone.saturating_add(1) } else { 0 };
        self.was_refused &= is_alone;
        if self.ticks_alone == LONELY_TICKS && self.was_refused {
            tracing::warn!(
                "peers answer, but refuse this node: check that it has the same network file \
                 and version as they do"
            );
        } else if self.ticks_alone == LONELY_TICKS {
            tracing::warn!(
                "no peer answers: check that the bootstrap nodes are running this release, and that \
                 their ids and addresses are right"
            );
        }
    }

    fn learn(&mut self, now: Moment, contact: Contact, evidence: Evidence, teller: SocketAddr) {
        if contact.id != self.me.id
            && ferro_crowds::is_plausible(contact.address, teller)
            && !self.bans.contains(contact.id, now)
        {
            self.book.add(contact, evidence, teller, &mut self.rng);
            self.dialer.next_look = now;
        }
    }

    /// Closes a link on purpose, and tells the peer so that it does not try to restore it.
    fn dismiss(&mut self, out: &mut Outbox, id: LinkId, goodbye: GoodbyeReason) {
        let Some(link) = self.links.link_mut(id) else { return };
        link.is_dismissed = true;
        if link.stage != Stage::Dialling {
            out.send(id, PeerMessage::Goodbye(goodbye));
        }
        let reason = match goodbye {
            GoodbyeReason::Busy => "no room",
            GoodbyeReason::Duplicate => "a second link to the same node",
            GoodbyeReason::Refused => "not welcome",
        };
        out.close(id, CloseReason::Unwanted(reason));
    }

    fn peer(&self, link: LinkId, remote: Contact, direction: Direction, purpose: Purpose) -> Peer {
        let is_builder = self.me.network.is_builder(remote.id);
        Peer { link, id: remote.id, address: remote.address, direction, purpose, is_builder }
    }
}
