//! What gossip knows about each peer.

use std::collections::{BTreeMap, BinaryHeap};
use std::ops::{BitAnd, BitOr, BitOrAssign, Index, IndexMut};
use std::time::Duration;

use super::asks::Asks;
use super::express::{PushAllowance, Route};
use super::fetching::Want;
use super::sweep::Sweeps;
use super::ties::EarlyOrphans;
use super::{Magnitude, PeerStats, Salt};
use crate::budget::Budget;
use crate::{Direction, LinkId, Moment, Peer};

/// The most gossip links that a node can have.
pub const MAX_NEIGHBOURS: usize = 128;

/// What a peer may waste, in bytes a second and at once, before we stop reading from it for a
/// while. This stops floods of refused packages, duplicates and empty offers. An honest peer that
/// loses every race of a bump loop wastes a twentieth of it.
const WASTE_BYTES: (u64, u64) = (512 << 10, 4 << 20);
/// What a peer may have us send, beyond what we offered it. This stops a few bytes of requests
/// from filling our uplink, and still refills a restarted peer's pool in seconds.
const SERVED_BYTES: (u64, u64) = (4 << 20, 8 << 20);
/// Inbound peers get this many of those allowances between them, or a hundred links that each keep
/// within their own would take the whole node.
const GUEST_SHARES: u64 = 12;
/// What is left of its allowances to a guest who comes in a rush of newcomers, so that hanging up
/// and dialling again is no way to get fresh ones.
const THIN_START_BYTES: u64 = 96 << 10;
/// What requests leave of the waste allowance, for the peer's offers and pushes.
const SPARE_BYTES: u64 = 32 << 10;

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
    /// Our floor, as we last told it.
    pub(super) our_floor_sat_per_kvb: u64,
    /// How far it says that it is from a builder.
    pub(super) route: Route,
    /// What we may still push on for it: packages of any kind, and replacements.
    pub(super) express: PushAllowance,
    /// Its offers that we have not yet had room to ask for.
    pub(super) queue: BinaryHeap<Want>,
    /// The best that the queue has dropped, while it is still long.
    pub(super) shed_feerate: Magnitude,
    pub(super) asks: Asks,
    pub(super) sweeps: Sweeps,
    pub(super) waste: Budget,
    pub(super) serving: Budget,
    /// Present while it is on a rival branch that we have only part of.
    pub(super) early_orphans: Option<EarlyOrphans>,
    /// What is left of our last announcement to it. Fetching that is free, however much it was.
    pub(super) offered_bytes: u64,
    pub(super) stats: PeerStats,
}

impl Neighbour {
    pub(super) fn new(peer: &Peer, our_salt: Salt, now: Moment) -> Self {
        Self {
            link: peer.link,
            direction: peer.direction,
            is_builder: peer.is_builder,
            our_salt,
            their_salt: None,
            floor_sat_per_kvb: 0,
            our_floor_sat_per_kvb: 0,
            route: Route::NONE,
            express: PushAllowance::new(now),
            queue: BinaryHeap::new(),
            shed_feerate: Magnitude(0),
            asks: Asks::default(),
            sweeps: Sweeps::new(now),
            waste: Budget::new(WASTE_BYTES.0, WASTE_BYTES.1, now),
            serving: Budget::new(SERVED_BYTES.0, SERVED_BYTES.1, now),
            early_orphans: None,
            offered_bytes: 0,
            stats: PeerStats::default(),
        }
    }

    /// Charges the peer for work or bytes that brought us nothing.
    pub(super) fn charge(&mut self, bytes: u64, now: Moment) {
        self.waste.spend(bytes, now);
        self.stats.wasted_bytes += bytes;
    }

    /// Charges the peer for a package that it fetched.
    pub(super) fn charge_for_serving(&mut self, bytes: u64, now: Moment) {
        let free = bytes.min(self.offered_bytes);
        self.offered_bytes -= free;
        self.serving.spend(bytes - free, now);
    }

    /// Whether it may be asked for this: there is room, and it would stay out of debt even if all
    /// that it owes were refused. An honest peer cannot know what we will refuse, so the waste that
    /// we ask for is ours to ration.
    pub(super) fn can_take(&self, want: Want, now: Moment) -> bool {
        let at_risk = self.asks.cost_if_refused(want) + SPARE_BYTES;
        self.asks.has_room()
            && at_risk <= self.waste.left(now)
            && self.early_orphans.as_ref().is_none_or(|it| it.allows_more(self.asks.len(), now))
    }

    /// Whether anyone could have opened this link.
    pub(super) fn is_guest(&self) -> bool {
        self.direction == Direction::Inbound && !self.is_builder
    }

    pub(super) fn start_thin(&mut self, now: Moment) {
        self.waste.spend(WASTE_BYTES.1 - THIN_START_BYTES, now);
        self.serving.spend(SERVED_BYTES.1 - THIN_START_BYTES, now);
    }

    /// Whether it has wasted so much that what it has already sent gets no more of our time.
    pub(super) fn is_far_in_debt(&self) -> bool {
        self.waste.debt().as_secs() > 0
    }

    /// How long until the peer is within both of its budgets.
    pub(super) fn debt(&self) -> Duration {
        self.waste.debt().max(self.serving.debt())
    }
}

/// A neighbour's place in the table, and its bit in a [`SlotSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Slot(u8);

impl Slot {
    pub(super) const FIRST: Self = Self(0);
}

/// A set of neighbours.
///
/// A set can outlive a member, and then names whoever has its slot next. That costs the newcomer
/// at most a round trip, and the sweep of a new link makes up for any offer that it missed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SlotSet([u64; 2]);

impl SlotSet {
    pub(super) fn contains(self, slot: Slot) -> bool {
        self.0[usize::from(slot.0 / 64)] >> (slot.0 % 64) & 1 == 1
    }

    pub(super) fn insert(&mut self, slot: Slot) {
        self.0[usize::from(slot.0 / 64)] |= 1 << (slot.0 % 64);
    }

    /// Says whether it was there.
    pub(super) fn remove(&mut self, slot: Slot) -> bool {
        let was_there = self.contains(slot);
        self.0[usize::from(slot.0 / 64)] &= !(1 << (slot.0 % 64));
        was_there
    }

    pub(super) fn without(self, other: Self) -> Self {
        Self([self.0[0] & !other.0[0], self.0[1] & !other.0[1]])
    }

    pub(super) fn len(self) -> u32 {
        self.0[0].count_ones() + self.0[1].count_ones()
    }

    pub(super) fn is_empty(self) -> bool {
        self == Self::default()
    }

    pub(super) fn iter(self) -> impl Iterator<Item = Slot> {
        let mut bits = u128::from(self.0[1]) << 64 | u128::from(self.0[0]);
        std::iter::from_fn(move || {
            let slot = (bits != 0).then(|| Slot(bits.trailing_zeros() as u8))?;
            bits &= bits - 1;
            Some(slot)
        })
    }
}

impl BitAnd for SlotSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self([self.0[0] & other.0[0], self.0[1] & other.0[1]])
    }
}

impl BitOr for SlotSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self([self.0[0] | other.0[0], self.0[1] | other.0[1]])
    }
}

impl BitOrAssign for SlotSet {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

/// All neighbours, by slot and by link.
#[derive(Default)]
pub(super) struct Neighbours {
    slots: Vec<Option<Box<Neighbour>>>,
    by_link: BTreeMap<LinkId, Slot>,
    present: SlotSet,
    /// The slot after the last one given out. Slots go round, so that one is seldom reused soon.
    next: usize,
}

impl Neighbours {
    /// Gives the neighbour a slot, unless all are taken.
    pub(super) fn insert(&mut self, neighbour: Neighbour) -> Option<Slot> {
        let mut round = (0..MAX_NEIGHBOURS).map(|step| (self.next + step) % MAX_NEIGHBOURS);
        let index = round.find(|&index| !self.present.contains(Slot(index as u8)))?;
        let slot = Slot(index as u8);
        self.next = index + 1;
        self.slots.resize_with(self.slots.len().max(index + 1), || None);
        self.by_link.insert(neighbour.link, slot);
        self.present.insert(slot);
        self.slots[index] = Some(Box::new(neighbour));
        Some(slot)
    }

    pub(super) fn remove(&mut self, link: LinkId) -> Option<(Slot, Box<Neighbour>)> {
        let slot = self.by_link.remove(&link)?;
        self.present.remove(slot);
        Some((slot, self.slots[usize::from(slot.0)].take()?))
    }

    /// Divides the guests' allowances anew, after one has come or gone.
    pub(super) fn share_allowances(&mut self, now: Moment) {
        let all = self.slots.iter_mut().flatten();
        let guests: Vec<_> = all.filter(|neighbour| neighbour.is_guest()).collect();
        let shares = GUEST_SHARES.max(guests.len() as u64);
        for guest in guests {
            guest.waste.set_rate(WASTE_BYTES.0 * GUEST_SHARES / shares, now);
            guest.serving.set_rate(SERVED_BYTES.0 * GUEST_SHARES / shares, now);
        }
    }

    pub(super) fn slot_of(&self, link: LinkId) -> Option<Slot> {
        self.by_link.get(&link).copied()
    }

    pub(super) fn present(&self) -> SlotSet {
        self.present
    }
}

impl Index<Slot> for Neighbours {
    type Output = Neighbour;

    fn index(&self, slot: Slot) -> &Neighbour {
        self.slots[usize::from(slot.0)].as_ref().expect("the slot is in use")
    }
}

impl IndexMut<Slot> for Neighbours {
    fn index_mut(&mut self, slot: Slot) -> &mut Neighbour {
        self.slots[usize::from(slot.0)].as_mut().expect("the slot is in use")
    }
}
