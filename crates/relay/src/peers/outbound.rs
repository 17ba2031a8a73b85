//! Whom to dial.
//!
//! A link that breaks is replaced at once, but its peer is also redialled, and takes the slot back
//! when it answers. That is what mends a partition: by the time it heals, each side has filled its
//! slots with its own kind, and nothing else would make the two halves meet.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::backoff::Retry;
use super::group::Group;
use super::link::{Link, Role, Stage};
use super::manual::Added;
use super::{GoodbyeReason, Membership, PeerMessage, Peers, Settings};
use crate::{Contact, Direction, LinkId, Moment, NodeId, Outbox, Purpose};

/// How soon a node with something left to dial looks again.
const LOOK_AGAIN: Duration = Duration::from_millis(100);
/// A dial that takes longer stops holding a slot, so that dead addresses cannot stall us.
const SLOW_DIAL: Duration = Duration::from_millis(1500);
/// The longest wait between redials: at first, and after `EAGER_REDIALS` failures.
const EAGER_WAIT: Duration = Duration::from_secs(1);
const PATIENT_WAIT: Duration = Duration::from_secs(10);
const EAGER_REDIALS: u16 = 200;
/// Failures after which a lost peer is given up, which takes about an hour.
const LAST_REDIAL: u16 = 700;
/// A link that lasts less long counts as a failure, so that a flapping peer is backed off from.
const SETTLED: Duration = Duration::from_secs(1);
/// How many busy peers may turn us away before we insist on a slot. An attacker who makes honest
/// nodes look busy gets at most this many extra chances of being picked.
const DETOURS: u8 = 3;
/// The longest between two requests for contacts.
const ASK_EVERY: Duration = Duration::from_secs(60);

/// The peers that a node keeps redialling, apart from those in its address book.
#[derive(Debug)]
pub(super) struct Dialer {
    pub(super) next_look: Moment,
    pub(super) fellow_builder_count: usize,
    pub(super) added: Vec<Added>,
    bootstrap: Vec<Retry>,
    fellow_builders: Vec<Retry>,
    /// Outbound peers whose links broke, first loss first. At most twice the slots.
    lost: Vec<Retry>,
    detours: u8,
    last_ask: Moment,
    ask_wait: Duration,
}

impl Dialer {
    /// The first of the `remembered` were our outbound peers, and get their slots back.
    pub(super) fn new(settings: &Settings, me: &Membership, remembered: &[Contact]) -> Self {
        let retries = |contacts: &[Contact], keep: &dyn Fn(NodeId) -> bool| -> Vec<Retry> {
            let others = contacts.iter().filter(|it| it.id != me.id && keep(it.id));
            others.copied().map(Retry::new).collect()
        };
        let anchors = &remembered[..remembered.len().min(settings.outbound)];
        Self {
            next_look: Moment::START,
            fellow_builder_count: me
                .network
                .builders
                .iter()
                .filter(|id| me.is_fellow_builder(**id))
                .count(),
            added: Vec::new(),
            bootstrap: retries(&settings.bootstrap, &|_| true),
            fellow_builders: retries(&me.network.published, &|id| me.is_fellow_builder(id)),
            lost: retries(anchors, &|id| !me.is_fellow_builder(id)),
            detours: 0,
            last_ask: Moment::START,
            ask_wait: LOOK_AGAIN,
        }
    }

    pub(super) fn has_configured_peers(&self) -> bool {
        !self.bootstrap.is_empty() || !self.fellow_builders.is_empty()
    }

    /// Whether the next greeting should insist on a slot.
    pub(super) fn insists(&self, peer: NodeId) -> bool {
        let is_added = self.added.iter().any(|it| it.retry.contact.id == peer);
        self.detours >= DETOURS || self.has_lost(peer) || is_added
    }

    pub(super) fn forgive(&mut self) {
        self.retries().for_each(|retry| *retry = Retry::new(retry.contact));
        self.next_look = Moment::START;
    }

    pub(super) fn give_up(&mut self, peer: NodeId) {
        self.lost.retain(|retry| retry.contact.id != peer);
    }

    fn has_lost(&self, peer: NodeId) -> bool {
        self.lost.iter().any(|retry| retry.contact.id == peer)
    }

    fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        let added = self.added.iter_mut().map(|it| &mut it.retry);
        self.bootstrap
            .iter_mut()
            .chain(&mut self.fellow_builders)
            .chain(&mut self.lost)
            .chain(added)
    }
}

impl Peers {
    /// Gives an outbound slot to a builder, unless one is linked already. Builders keep every
    /// block, which a node needs when all its peers have pruned what it lacks.
    pub fn reach_a_builder(&mut self) {
        if self.links.gossip().any(|link| link.info.peer.is_builder) {
            return;
        }
        let others = self.me.network.published.iter().filter(|it| it.id != self.me.id);
        let Some(builder) = others.choose(&mut self.rng) else { return };
        self.dialer.lost.retain(|retry| !self.me.network.is_builder(retry.contact.id));
        self.dialer.lost.push(Retry::new(*builder));
        self.dialer.next_look = Moment::START;
    }

    /// Whether a dial for gossip is unanswered, or a peer that the node keeps trying has no link.
    pub fn is_missing_peers(&self) -> bool {
        let mut standing = self.dialer.fellow_builders.iter().chain(&self.dialer.lost);
        standing.any(|retry| self.links.gossip_with(retry.contact.id).is_none())
            || self.links.gossip().any(|link| link.stage != Stage::Up)
    }

    /// Dials whoever is missing and due, and decides when to look again.
    pub(super) fn dial_missing(&mut self, out: &mut Outbox, now: Moment) {
        let added = self.dialer.added.iter().map(|it| &it.retry);
        let standing = self.dialer.fellow_builders.iter().chain(&self.dialer.lost).chain(added);
        let missing: Vec<Retry> = standing
            .filter(|it| self.links.gossip_with(it.contact.id).is_none())
            .copied()
            .collect();
        for retry in missing.iter().filter(|retry| retry.due <= now) {
            // A node that the operator added may be on another of the lists too.
            if self.links.gossip_with(retry.contact.id).is_none() {
                self.dial(out, now, retry.contact);
            }
        }
        // Slow dials hold no slot, but they are bounded all the same.
        while self.open_slots(now) > 0
            && self.links.count(Role::Outbound) < 5 * self.settings.outbound
            && let Some(contact) = self.pick(now)
        {
            self.dial(out, now, contact);
        }
        self.ask_for_contacts(out, now);

        let redial = missing.iter().map(|retry| retry.due).filter(|due| *due > now).min();
        let retry = (self.open_slots(now) > 0).then_some(now + self.dialer.ask_wait);
        self.dialer.next_look = redial.into_iter().chain(retry).min().unwrap_or(Moment::NEVER);
    }

    /// A link of ours was accepted. Says whether it has a slot, after making room if it deserves one.
    pub(super) fn take_outbound_slot(&mut self, out: &mut Outbox, contact: Contact) -> bool {
        let was_lost = self.dialer.has_lost(contact.id);
        self.dialer.detours = 0;
        self.dialer.ask_wait = LOOK_AGAIN;
        self.contacts_changed = true;
        let outbound =
            || self.links.with_role(Role::Outbound).filter(|link| link.stage == Stage::Up);
        if outbound().count() < self.settings.outbound {
            return true;
        }
        let is_stand_in = |link: &&Link| was_lost && !self.dialer.has_lost(link.info.peer.id);
        let newest = || outbound().filter(is_stand_in).max_by_key(|link| link.info.since);
        let Some(victim) = outbound().find(|link| link.is_useless).or_else(newest) else {
            return false;
        };
        self.dismiss(out, victim.info.peer.link, GoodbyeReason::Busy);
        true
    }

    /// The peer of a link that we dialled closed it on purpose.
    pub(super) fn handle_goodbye(&mut self, now: Moment, contact: Contact, goodbye: GoodbyeReason) {
        match goodbye {
            GoodbyeReason::Busy => {
                self.dialer.detours = self.dialer.detours.saturating_add(1);
                self.book.rest(contact, now);
            }
            GoodbyeReason::Duplicate => {}
            GoodbyeReason::Refused => self.book.forget(contact.id),
        }
    }

    /// A gossip link is gone, or never came up.
    pub(super) fn handle_gossip_down(&mut self, now: Moment, link: &Link) {
        let peer = link.info.peer;
        let contact = peer.contact();
        let had_settled = link.stage == Stage::Up && now - link.info.since >= SETTLED;
        self.dialer.next_look = now;
        if self.links.gossip_with(peer.id).is_none() {
            self.dialer.added.retain(|it| !it.is_once || it.retry.contact.id != peer.id);
        }
        if link.is_dismissed {
            self.dialer.give_up(peer.id);
        } else if link.role == Role::Outbound && link.stage == Stage::Up {
            let has_room = self.dialer.lost.len() < 2 * self.settings.outbound;
            if has_room && !self.dialer.has_lost(peer.id) {
                self.dialer.lost.push(Retry::new(contact));
            }
        }
        if peer.direction == Direction::Outbound && !link.is_dismissed && !had_settled {
            self.book.note_failure(contact, now, &mut self.rng);
        }
        for retry in self.dialer.retries().filter(|retry| retry.contact.id == peer.id) {
            if had_settled {
                *retry = Retry::new(retry.contact);
            } else if peer.direction == Direction::Outbound {
                let is_eager = retry.failures < EAGER_REDIALS || link.role == Role::Persistent;
                // The time spent on a dial that nobody answered counts as waiting.
                let since = if link.stage == Stage::Up { now } else { link.info.since };
                retry.fail(since, if is_eager { EAGER_WAIT } else { PATIENT_WAIT }, &mut self.rng);
            }
        }
    }

    /// Stops redialling those who are back for good, and those who are gone for good.
    pub(super) fn settle_lost(&mut self, now: Moment) {
        let links = &self.links;
        self.dialer.lost.retain(|retry| {
            let link = links.gossip_with(retry.contact.id).filter(|link| link.stage == Stage::Up);
            retry.failures < LAST_REDIAL && link.is_none_or(|link| now - link.info.since < SETTLED)
        });
    }

    /// Offers the slot of one outbound peer that brought nothing while the other outbound peers
    /// brought plenty. Slowness is not enough: the slow one may be the only honest one. Nor does
    /// news from inbound peers count: the quiet link may be their only way out.
    pub(super) fn review_outbound(&mut self, since: Moment) {
        const PLENTY: u64 = 100;
        let gain = |link: &Link| link.usefulness.saturating_sub(link.reviewed_usefulness);
        let is_busy = self.links.with_role(Role::Outbound).map(gain).sum::<u64>() >= PLENTY;
        let is_idle = |it: &&Link| it.stage == Stage::Up && it.info.since <= since && gain(it) == 0;
        let idle = self.links.with_role(Role::Outbound).filter(is_idle).choose(&mut self.rng);
        let idle = idle.filter(|_| is_busy).map(|link| link.info.peer.link);
        for link in self.links.iter_mut_from(LinkId(0)) {
            link.is_useless = Some(link.info.peer.link) == idle;
            link.reviewed_usefulness = link.usefulness;
        }
    }

    fn open_slots(&self, now: Moment) -> usize {
        let is_redial =
            |id| self.dialer.lost.iter().any(|it| it.contact.id == id && it.failures > 0);
        let holders = self.links.with_role(Role::Outbound).filter(|link| match link.stage {
            Stage::Up => !link.is_useless,
            _ => now - link.info.since < SLOW_DIAL && !is_redial(link.info.peer.id),
        });
        self.settings.outbound.saturating_sub(holders.count())
    }

    fn pick(&mut self, now: Moment) -> Option<Contact> {
        let linked: Vec<NodeId> = self.links.gossip().map(|link| link.info.peer.id).collect();
        let (dialer, bans, me) = (&self.dialer, &self.bans, &self.me);
        let is_taken = |contact: Contact| {
            linked.contains(&contact.id)
                || dialer.added.iter().any(|it| it.retry.contact.id == contact.id)
                || dialer.lost.iter().any(|lost| lost.contact == contact)
        };
        let groups = self.links.with_role(Role::Outbound).map(|it| Group::of(it.info.peer.address));
        let groups: Vec<Group> = groups.collect();
        let from_book = self.book.pick(
            now,
            |it| is_taken(it) || me.is_fellow_builder(it.id),
            &groups,
            &mut self.rng,
        );

        // A node with no links may have only stale addresses in its book, so it keeps one dial
        // going to a bootstrap node.
        let is_alone = self.links.gossip().all(|link| link.stage != Stage::Up);
        let is_seed = |id| dialer.bootstrap.iter().any(|retry| retry.contact.id == id);
        let is_asking = self.links.gossip().any(|link| {
            let is_fresh = link.stage != Stage::Up && now - link.info.since < SLOW_DIAL;
            is_fresh && is_seed(link.info.peer.id)
        });
        if is_asking || (from_book.is_some() && (!is_alone || dialer.detours > 0)) {
            return from_book;
        }
        let due = dialer.bootstrap.iter().filter(|retry| retry.due <= now).map(|it| it.contact);
        let free = due.filter(|seed| !is_taken(*seed) && !bans.contains(seed.id, now));
        free.choose(&mut self.rng).or(from_book)
    }

    /// Asks one peer for contacts: soon while slots are open, ever less often while that does not
    /// help, and now and then to keep the book fresh.
    fn ask_for_contacts(&mut self, out: &mut Outbox, now: Moment) {
        let wait = if self.open_slots(now) > 0 { self.dialer.ask_wait } else { ASK_EVERY };
        if now - self.dialer.last_ask < wait {
            return;
        }
        let mut any_up = |role| {
            let up = self.links.with_role(role).filter(|link| link.stage == Stage::Up);
            up.choose(&mut self.rng).map(|link| link.info.peer.link)
        };
        let asked =
            [Role::Outbound, Role::Persistent, Role::Inbound].into_iter().find_map(&mut any_up);
        let Some(link) = asked.and_then(|id| self.links.link_mut(id)) else { return };
        link.owes_contacts = true;
        out.send(link.info.peer.link, PeerMessage::WantContacts);
        self.dialer.last_ask = now;
        self.dialer.ask_wait = (2 * self.dialer.ask_wait).min(ASK_EVERY);
    }

    fn dial(&mut self, out: &mut Outbox, now: Moment, contact: Contact) {
        let role = if self.is_persistent(contact.id) { Role::Persistent } else { Role::Outbound };
        let peer = self.peer(out.dial(contact), contact, Direction::Outbound, Purpose::Gossip);
        self.links.insert(Box::new(Link::new(peer, Stage::Dialling, role, now)));
    }
}
