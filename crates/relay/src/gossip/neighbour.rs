//! Who is on each gossip link, and how much it may send that we did not ask for.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use ferro_wire::gossip::{Offer, Salt};
use ferro_wire::{LinkId, Moment};

use super::slots::{MAX_NEIGHBOURS, PeerSlot, PeerSlotSet, PerPeer};
use super::stats::PeerStats;
use crate::budget::Budget;
use crate::{Direction, Peer};

/// What a peer may send unasked, in bytes a second and at once, before we stop reading from it for a
/// while. This stops floods of pushes and of empty messages.
const UNASKED_BYTES: (u64, u64) = (512 << 10, 4 << 20);
/// The same for a stranger. It is all that an honest node needs, and no number of other strangers can shrink it.
const STRANGER_UNASKED_BYTES: (u64, u64) = (56 << 10, 256 << 10);
/// What all strangers together may send on top of that, first come, first served.
const SHARED_UNASKED_BYTES: (u64, u64) = (1 << 20, 8 << 20);
/// What any message is charged, so that a flood of empty ones is paid for too. Its offers are not
/// charged, because an attacker can give an honest peer any number of transactions to offer.
pub(super) const MESSAGE_COST_BYTES: u64 = 64;
/// The offers of one peer that the pacer hears of in a tick. They come best first.
const VOUCHED_OFFERS: usize = 512;

/// One peer on a gossip link.
pub(super) struct Neighbour {
    pub(super) link: LinkId,
    pub(super) direction: Direction,
    pub(super) is_builder: bool,
    /// The salt of the ids that we offer.
    pub(super) our_salt: Salt,
    /// The salt of the ids that it offers, once it has said.
    pub(super) their_salt: Option<Salt>,
    pub(super) floor_sat_per_kvb: u64,
    pub(super) stats: PeerStats,
    /// The transactions that it has offered and that we have pooled since the last tick. The pacer
    /// may rank them higher for it.
    pub(super) vouched: Vec<Offer>,
    unasked: Budget,
}

impl Neighbour {
    /// Whether anyone could have opened this link: we did not choose it, and it is no builder.
    pub(super) fn is_stranger(&self) -> bool {
        self.direction == Direction::Inbound && !self.is_builder
    }

    pub(super) fn vouch(&mut self, offer: Offer) {
        self.vouched.extend((self.vouched.len() < VOUCHED_OFFERS).then_some(offer));
    }

    /// The salt of its offers.
    pub(super) fn salt(&self) -> Salt {
        self.their_salt.expect("a link is opened before anything else is said on it")
    }
}

/// All neighbours, by slot and by link.
pub(super) struct Neighbours {
    table: PerPeer<Neighbour>,
    by_link: BTreeMap<LinkId, PeerSlot>,
    /// The slot after the last one given out. Slots go round, so that one is seldom reused soon.
    next: usize,
    shared_unasked: Budget,
}

impl Neighbours {
    pub(super) fn new(now: Moment) -> Self {
        let shared_unasked = Budget::new(SHARED_UNASKED_BYTES.0, SHARED_UNASKED_BYTES.1, now);
        Self { table: PerPeer::default(), by_link: BTreeMap::new(), next: 0, shared_unasked }
    }

    /// Gives the peer a slot, unless all are taken.
    pub(super) fn insert(&mut self, peer: &Peer, our_salt: Salt, now: Moment) -> Option<PeerSlot> {
        let mut round = (self.next..self.next + MAX_NEIGHBOURS).map(PeerSlot::nth);
        let slot = round.find(|slot| !self.slots().contains(*slot))?;
        let mut neighbour = Neighbour {
            link: peer.link,
            direction: peer.direction,
            is_builder: peer.is_builder,
            our_salt,
            their_salt: None,
            floor_sat_per_kvb: 0,
            stats: PeerStats::default(),
            vouched: Vec::new(),
            unasked: Budget::new(UNASKED_BYTES.0, UNASKED_BYTES.1, now),
        };
        if neighbour.is_stranger() {
            let (per_second, burst) = STRANGER_UNASKED_BYTES;
            neighbour.unasked = Budget::new(per_second, burst, now);
        }
        self.next = slot.number() + 1;
        self.by_link.insert(peer.link, slot);
        self.table.insert(slot, neighbour);
        Some(slot)
    }

    pub(super) fn remove(&mut self, slot: PeerSlot) {
        self.by_link.remove(&self.table.remove(slot).link);
    }

    pub(super) fn slot_of(&self, link: LinkId) -> Option<PeerSlot> {
        self.by_link.get(&link).copied()
    }

    pub(super) fn slots(&self) -> PeerSlotSet {
        self.table.slots()
    }

    pub(super) fn select(&self, is_wanted: impl Fn(&Neighbour) -> bool) -> PeerSlotSet {
        let mut slots = PeerSlotSet::default();
        self.slots().iter().filter(|slot| is_wanted(&self[*slot])).for_each(|it| slots.insert(it));
        slots
    }

    /// Charges a peer for something that we did not ask for. What we did ask for is never charged,
    /// because an honest peer cannot know what we will refuse.
    pub(super) fn charge(&mut self, slot: PeerSlot, bytes: u64, now: Moment) {
        let neighbour = &mut self.table[slot];
        let is_shared = neighbour.is_stranger()
            && neighbour.unasked.left(now) < bytes
            && self.shared_unasked.try_spend(bytes, now);
        neighbour.unasked.spend(if is_shared { 0 } else { bytes }, now);
    }

    /// Gives back a charge, because something came of it.
    pub(super) fn refund(&mut self, slot: PeerSlot, bytes: u64) {
        self.table[slot].unasked.refund(bytes);
    }

    /// How long until the peer is within its allowance again.
    pub(super) fn debt(&self, slot: PeerSlot, now: Moment) -> Duration {
        let budget = &self.table[slot].unasked;
        if budget.debt().is_zero() { Duration::ZERO } else { budget.solvent_at() - now }
    }
}

impl Index<PeerSlot> for Neighbours {
    type Output = Neighbour;

    fn index(&self, slot: PeerSlot) -> &Neighbour {
        &self.table[slot]
    }
}

impl IndexMut<PeerSlot> for Neighbours {
    fn index_mut(&mut self, slot: PeerSlot) -> &mut Neighbour {
        &mut self.table[slot]
    }
}
