use std::fmt;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub, SubAssign};

use crate::MAX_TXS;

/// A set of a graph's transactions: bit `i` stands for the one with index `i`.
///
/// `|`, `&` and `-` are union, intersection and difference. Indices must be below [`MAX_TXS`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct TxSet(pub u64);

impl TxSet {
    /// The set with no members.
    pub const EMPTY: Self = Self(0);

    /// The set of `tx` alone.
    #[inline]
    pub const fn single(tx: usize) -> Self {
        Self(1 << tx)
    }

    /// The set of all indices below `count`.
    #[inline]
    pub const fn below(count: usize) -> Self {
        Self(if count >= MAX_TXS { u64::MAX } else { (1 << count) - 1 })
    }

    /// Adds `tx`.
    #[inline]
    pub fn insert(&mut self, tx: usize) {
        *self |= Self::single(tx);
    }

    /// Takes `tx` out, if it is there.
    #[inline]
    pub fn remove(&mut self, tx: usize) {
        *self -= Self::single(tx);
    }

    /// Whether `tx` is a member.
    #[inline]
    pub const fn contains(self, tx: usize) -> bool {
        self.overlaps(Self::single(tx))
    }

    /// Whether the two sets share a member.
    #[inline]
    pub const fn overlaps(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// Whether every member is also in `other`.
    #[inline]
    pub const fn is_subset(self, other: Self) -> bool {
        self.0 & !other.0 == 0
    }

    /// Whether there are no members.
    #[inline]
    pub const fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The number of members.
    #[inline]
    pub const fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// The lowest member.
    #[inline]
    pub const fn first(self) -> Option<usize> {
        if self.is_empty() { None } else { Some(self.0.trailing_zeros() as usize) }
    }

    /// The members, lowest first.
    #[inline]
    pub fn iter(mut self) -> impl Iterator<Item = usize> + Clone {
        std::iter::from_fn(move || {
            let tx = self.first()?;
            self.0 &= self.0 - 1;
            Some(tx)
        })
    }

    /// The first member at or after `start`, going round from the highest index to the lowest.
    #[inline]
    pub(crate) fn next_from(self, start: usize) -> Option<usize> {
        let offset = Self(self.0.rotate_right(start as u32)).first()?;
        Some((start + offset) % MAX_TXS)
    }

    /// Everything within this set that repeated `step`s reach from `start`.
    pub(crate) fn reach(self, start: usize, step: impl Fn(usize) -> Self) -> Self {
        let mut reached = Self::single(start);
        let mut visited = Self::EMPTY;
        while let Some(tx) = (reached - visited).first() {
            visited.insert(tx);
            reached |= step(tx) & self;
        }
        reached
    }
}

impl BitOr for TxSet {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for TxSet {
    type Output = Self;

    #[inline]
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for TxSet {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BitOrAssign for TxSet {
    #[inline]
    fn bitor_assign(&mut self, other: Self) {
        *self = *self | other;
    }
}

impl SubAssign for TxSet {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl FromIterator<usize> for TxSet {
    fn from_iter<I: IntoIterator<Item = usize>>(txs: I) -> Self {
        txs.into_iter().fold(Self::EMPTY, |set, tx| set | Self::single(tx))
    }
}

impl fmt::Debug for TxSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
