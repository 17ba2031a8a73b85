//! Small numbers for neighbours, so that a set of them is two words and a table is an array.

use std::ops::{BitAnd, BitOr, BitOrAssign, Index, IndexMut};

/// The most gossip links that a node can have.
pub const MAX_NEIGHBOURS: usize = 128;

/// A neighbour's place in a [`PerPeer`] table, and its bit in a [`PeerSlotSet`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PeerSlot(u8);

impl PeerSlot {
    /// The slot with this number, counting round.
    pub(super) fn nth(number: usize) -> Self {
        Self((number % MAX_NEIGHBOURS) as u8)
    }

    pub(super) fn number(self) -> usize {
        self.0.into()
    }
}

/// A set of neighbours.
///
/// A set can outlive a member, and then names whoever has its slot next. That costs the newcomer
/// at most a round trip, and the pool sync of a new link makes up for any offer that it missed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct PeerSlotSet([u64; 2]);

impl PeerSlotSet {
    pub(super) fn contains(self, slot: PeerSlot) -> bool {
        self.0[usize::from(slot.0 / 64)] >> (slot.0 % 64) & 1 == 1
    }

    pub(super) fn insert(&mut self, slot: PeerSlot) {
        self.0[usize::from(slot.0 / 64)] |= 1 << (slot.0 % 64);
    }

    /// Says whether it was there.
    pub(super) fn remove(&mut self, slot: PeerSlot) -> bool {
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

    pub(super) fn iter(self) -> impl Iterator<Item = PeerSlot> {
        let mut bits = u128::from(self.0[1]) << 64 | u128::from(self.0[0]);
        std::iter::from_fn(move || {
            let slot = (bits != 0).then(|| PeerSlot(bits.trailing_zeros() as u8))?;
            bits &= bits - 1;
            Some(slot)
        })
    }
}

impl BitAnd for PeerSlotSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self([self.0[0] & other.0[0], self.0[1] & other.0[1]])
    }
}

impl BitOr for PeerSlotSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self([self.0[0] | other.0[0], self.0[1] | other.0[1]])
    }
}

impl BitOrAssign for PeerSlotSet {
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

/// What one part of gossip keeps about each neighbour.
pub(super) struct PerPeer<T> {
    items: Vec<Option<T>>,
    slots: PeerSlotSet,
}

impl<T> PerPeer<T> {
    pub(super) fn insert(&mut self, slot: PeerSlot, item: T) {
        self.items.resize_with(self.items.len().max(slot.number() + 1), || None);
        self.items[slot.number()] = Some(item);
        self.slots.insert(slot);
    }

    pub(super) fn remove(&mut self, slot: PeerSlot) -> T {
        self.slots.remove(slot);
        self.items[slot.number()].take().expect("the slot is in use")
    }

    pub(super) fn get(&self, slot: PeerSlot) -> Option<&T> {
        self.items.get(slot.number())?.as_ref()
    }

    /// The slots that are in use.
    pub(super) fn slots(&self) -> PeerSlotSet {
        self.slots
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().map(|slot| &self[slot])
    }
}

impl<T> Default for PerPeer<T> {
    fn default() -> Self {
        Self { items: Vec::new(), slots: PeerSlotSet::default() }
    }
}

impl<T> Index<PeerSlot> for PerPeer<T> {
    type Output = T;

    fn index(&self, slot: PeerSlot) -> &T {
        self.get(slot).expect("the slot is in use")
    }
}

impl<T> IndexMut<PeerSlot> for PerPeer<T> {
    fn index_mut(&mut self, slot: PeerSlot) -> &mut T {
        self.items[slot.number()].as_mut().expect("the slot is in use")
    }
}
