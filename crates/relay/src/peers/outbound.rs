//! Whom to dial.
//!
//! A link that breaks is replaced at once, but its peer is also redialled, and takes the slot back
//! when it answers. That is what mends a partition: by the time it heals, each side has filled its
//! slots with its own kind, and nothing else would make the two halves meet.
//!
//! Slots are numbered, and each dial and each claim is for one of them. So however a peer hangs up
//! and comes back, the only slot that it can have drawn again is its own.

use std::time::Duration;

use ferro_crowds::Group;
use ferro_wire::peers::{GoodbyeReason, PeerMessage};
use ferro_wire::{Contact, LinkId, Moment, NodeId, Purpose};
use rand::seq::IteratorRandom;

use super::link::{Link, Role, Stage};
use super::manual::Added;
use super::retry::Retry;
use super::{Membership, Peers, Settings};
use crate::{Direction, Outbox};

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
/// Lost peers that are redialled for one slot: its holder, and the first who stood in for that.
const CLAIMS_PER_SLOT: usize = 2;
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
    /// Outbound peers whose links broke, first loss first.
    lost: Vec<Claim>,
    /// A source of blocks that has been put among those, to be given a slot as they are.
    pub(super) sought: Option<NodeId>,
    /// The outbound peers of the last run.
    pub(super) anchors: Vec<Contact>,
    /// Those whose tips a starting builder needs, and that nothing else would dial.
    pub(super) required: Vec<Retry>,
    detours: u8,
    last_ask: Moment,
    ask_wait: Duration,
}

/// A lost peer, and the slot that it may take back.
#[derive(Clone, Copy, Debug)]
struct Claim {
    retry: Retry,
    slot: usize,
}

impl Dialer {
    /// The first of the `remembered` were our outbound peers, and get their slots back.
    pub(super) fn new(settings: &Settings, me: &Membership, remembered: &[Contact]) -> Self {
        let retries = |contacts: &[Contact], keep: &dyn Fn(NodeId) -> bool| -> Vec<Retry> {
            let others = contacts.iter().filter(|contact| contact.id != me.id && keep(contact.id));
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
            lost: (retries(anchors, &|id| !me.is_fellow_builder(id)).into_iter().enumerate())
                .map(|(slot, retry)| Claim { retry, slot })
                .collect(),
            sought: None,
            anchors: anchors.to_vec(),
            required: Vec::new(),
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
        let is_added = self.added.iter().any(|added| added.retry.contact.id == peer);
        self.detours >= DETOURS || self.has_lost(peer) || is_added || self.is_calling(peer)
    }

    pub(super) fn is_calling(&self, peer: NodeId) -> bool {
        self.required.iter().any(|retry| retry.contact.id == peer)
    }

    pub(super) fn forgive(&mut self) {
        self.retries().for_each(|retry| *retry = Retry::new(retry.contact));
        self.next_look = Moment::START;
    }

    pub(super) fn give_up(&mut self, peer: NodeId) {
        self.lost.retain(|claim| claim.retry.contact.id != peer);
    }

    /// Treats a source of blocks as if it had been lost from the first slot.
    pub(super) fn seek(&mut self, source: Contact) {
        self.sought = Some(source.id);
        self.lost.push(Claim { retry: Retry::new(source), slot: 0 });
        self.next_look = Moment::START;
    }

    pub(super) fn has_lost(&self, peer: NodeId) -> bool {
        self.claim_of(peer).is_some()
    }

    fn claim_of(&self, peer: NodeId) -> Option<&Claim> {
        self.lost.iter().find(|claim| claim.retry.contact.id == peer)
    }

    fn lost(&self) -> impl Iterator<Item = &Retry> {
        self.lost.iter().map(|claim| &claim.retry)
    }

    /// Ends the claims of those who stood in for `peer`, now that it is back in `slot`.
    fn end_later_claims(&mut self, peer: NodeId, slot: usize) {
        let mut is_later = false;
        self.lost.retain(|claim| {
            let ends = is_later && claim.slot == slot;
            is_later |= claim.retry.contact.id == peer;
            !ends
        });
    }

    fn retries(&mut self) -> impl Iterator<Item = &mut Retry> {
        let added = self.added.iter_mut().map(|added| &mut added.retry);
        self.bootstrap
            .iter_mut()
            .chain(&mut self.fellow_builders)
            .chain(self.lost.iter_mut().map(|claim| &mut claim.retry))
            .chain(&mut self.required)
            .chain(added)
    }
}

impl Peers {
    /// Whether a dial for gossip is unanswered, or a peer that the node keeps trying has no link.
    pub fn is_missing_peers(&self) -> bool {
        let mut standing = self.dialer.fellow_builders.iter().chain(self.dialer.lost());
        standing.any(|retry| self.links.gossip_with(retry.contact.id).is_none())
            || self.is_dialling(Purpose::Gossip)
    }

    /// Dials whoever is missing and due, and decides when to look again.
    pub(super) fn dial_missing(&mut self, out: &mut Outbox, now: Moment) {
        let added = self.dialer.added.iter().map(|added| &added.retry).chain(&self.dialer.required);
        let standing = self.dialer.fellow_builders.iter().chain(self.dialer.lost()).chain(added);
        let missing: Vec<Retry> = standing
            .filter(|retry| self.links.gossip_with(retry.contact.id).is_none())
            .copied()
            .collect();
        for retry in missing.iter().filter(|retry| retry.due <= now) {
            // A node that the operator added may be on another of the lists too.
            if self.links.gossip_with(retry.contact.id).is_none() {
                let slot = self.dialer.claim_of(retry.contact.id).map(|claim| claim.slot);
                self.dial(out, now, retry.contact, slot);
            }
        }
        // Slow dials hold no slot, but they are bounded all the same.
        while let Some(slot) = self.open_slot(now)
            && self.links.count(Role::Outbound) < 5 * self.settings.outbound
            && let Some(contact) = self.pick(now)
        {
            self.dial(out, now, contact, Some(slot));
        }
        self.ask_for_contacts(out, now);

        let redial = missing.iter().map(|retry| retry.due).filter(|due| *due > now).min();
        let retry = self.open_slot(now).map(|_| now + self.dialer.ask_wait);
        self.dialer.next_look = redial.into_iter().chain(retry).min().unwrap_or(Moment::NEVER);
    }

    /// A dial for `slot` was accepted. Says whether the peer has it, after making room if it deserves it.
    pub(super) fn take_outbound_slot(
        &mut self,
        out: &mut Outbox,
        peer: NodeId,
        slot: usize,
    ) -> bool {
        self.dialer.detours = 0;
        self.dialer.ask_wait = LOOK_AGAIN;
        self.contacts_changed = true;
        self.dialer.end_later_claims(peer, slot);
        let holds = |link: &&Link| link.stage == Stage::Up && link.slot == Some(slot);
        let Some(holder) = self.links.with_role(Role::Outbound).find(holds) else {
            return slot < self.settings.outbound;
        };
        let is_stand_in = self.dialer.has_lost(peer) && !self.dialer.has_lost(holder.info.peer.id);
        let gives_way = holder.is_useless || is_stand_in;
        if gives_way {
            self.dismiss(out, holder.info.peer.link, GoodbyeReason::Busy);
        }
        gives_way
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
            self.dialer.added.retain(|added| !added.is_once || added.retry.contact.id != peer.id);
        }
        if link.is_dismissed {
            self.dialer.give_up(peer.id);
        } else if let Some(slot) = link.slot.filter(|_| link.stage == Stage::Up) {
            let claims = self.dialer.lost.iter().filter(|claim| claim.slot == slot).count();
            if claims < CLAIMS_PER_SLOT && !self.dialer.has_lost(peer.id) {
                self.dialer.lost.push(Claim { retry: Retry::new(contact), slot });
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
        self.dialer.lost.retain(|Claim { retry, .. }| {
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
        let is_idle =
            |link: &&Link| link.stage == Stage::Up && link.info.since <= since && gain(link) == 0;
        let idle = self.links.with_role(Role::Outbound).filter(is_idle).choose(&mut self.rng);
        let idle = idle.filter(|_| is_busy).map(|link| link.info.peer.link);
        self.links.visit(LinkId(0), usize::MAX, |link| {
            link.is_useless = Some(link.info.peer.link) == idle;
            link.reviewed_usefulness = link.usefulness;
        });
    }

    /// A slot that nobody holds or is about to, with as few claims on it as may be.
    fn open_slot(&self, now: Moment) -> Option<usize> {
        let is_redial = |id| self.dialer.claim_of(id).is_some_and(|claim| claim.retry.failures > 0);
        let holders = self.links.with_role(Role::Outbound).filter(|link| match link.stage {
            Stage::Up => !link.is_useless,
            _ => now - link.info.since < SLOW_DIAL && !is_redial(link.info.peer.id),
        });
        let held: Vec<usize> = holders.filter_map(|link| link.slot).collect();
        let open = (0..self.settings.outbound).filter(|slot| !held.contains(slot));
        open.min_by_key(|slot| self.dialer.lost.iter().filter(|claim| claim.slot == *slot).count())
    }

    fn pick(&mut self, now: Moment) -> Option<Contact> {
        let linked: Vec<NodeId> = self.links.gossip().map(|link| link.info.peer.id).collect();
        let (dialer, bans, me) = (&self.dialer, &self.bans, &self.me);
        let is_taken = |contact: Contact| {
            linked.contains(&contact.id)
                || dialer.added.iter().any(|added| added.retry.contact.id == contact.id)
                || dialer.is_calling(contact.id)
                || dialer.lost().any(|lost| lost.contact == contact)
        };
        // The lost count too, or a host would gain a slot by being away when another is drawn.
        let holders = self.links.with_role(Role::Outbound).map(|link| link.info.peer.address);
        let claimants = dialer.lost().map(|retry| retry.contact.address);
        let groups: Vec<Group> = holders.chain(claimants).map(Group::of).collect();
        let from_book = self.book.pick(
            now,
            |contact| is_taken(contact) || me.is_fellow_builder(contact.id),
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
        let due =
            dialer.bootstrap.iter().filter(|retry| retry.due <= now).map(|retry| retry.contact);
        let free = due.filter(|seed| !is_taken(*seed) && !bans.contains(seed.id, now));
        free.choose(&mut self.rng).or(from_book)
    }

    /// Asks one peer for contacts: soon while slots are open, ever less often while that does not
    /// help, and now and then to keep the book fresh.
    fn ask_for_contacts(&mut self, out: &mut Outbox, now: Moment) {
        let wait = if self.open_slot(now).is_some() { self.dialer.ask_wait } else { ASK_EVERY };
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

    fn dial(&mut self, out: &mut Outbox, now: Moment, contact: Contact, slot: Option<usize>) {
        let role = if self.is_persistent(contact.id) { Role::Persistent } else { Role::Outbound };
        let peer = self.peer(out.dial(contact), contact, Direction::Outbound, Purpose::Gossip);
        let mut link = Link::new(peer, Stage::Dialling, role, now);
        link.slot = slot.filter(|_| role == Role::Outbound);
        self.links.insert(Box::new(link));
    }
}
