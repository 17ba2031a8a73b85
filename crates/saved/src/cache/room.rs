//! Memory that the owners of waiting records share. Fees order only one owner's records, since a record that no
//! builder will take can claim any fee for nothing.

use std::collections::{BTreeMap, BTreeSet};

use crate::catalog::Rank;
use crate::record::Submitter;

/// Whoever takes the most of it loses a record first, so nobody loses one while within an equal share.
#[derive(Debug, Default)]
pub(super) struct Room {
    most_bytes: usize,
    bytes: usize,
    count: usize,
    shares: BTreeMap<Option<Submitter>, Share>,
    by_bytes: BTreeSet<(usize, Option<Submitter>)>,
}

#[derive(Debug, Default)]
struct Share {
    bytes: usize,
    /// Best first.
    records: BTreeSet<(bool, Rank)>,
}

/// Where a record stands in a room.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    /// Absent if nothing of the record can be sent. Those go before all others.
    pub owner: Option<Submitter>,
    /// Whether it goes before its owner's others, whatever it pays.
    pub is_doubted: bool,
    pub bytes: u32,
}

impl Room {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, ..Self::default() }
    }

    pub fn insert(&mut self, rank: Rank, place: Place) {
        self.shares.entry(place.owner).or_default().records.insert((place.is_doubted, rank));
        self.count(place, 1);
    }

    pub fn remove(&mut self, rank: Rank, place: Place) {
        self.shares.entry(place.owner).or_default().records.remove(&(place.is_doubted, rank));
        self.count(place, -1);
    }

    /// The record that must go, if the room is too full. The last one stays, however large it is.
    pub fn surplus(&self) -> Option<Rank> {
        (self.bytes > self.most_bytes && self.count > 1).then_some(())?;
        let largest = || self.shares.get(&self.by_bytes.last()?.1);
        self.shares.get(&None).or_else(largest)?.records.last().map(|(_, rank)| *rank)
    }

    fn count(&mut self, Place { owner, bytes, .. }: Place, sign: isize) {
        let (share, bytes) = (self.shares.entry(owner).or_default(), sign * bytes as isize);
        self.by_bytes.remove(&(share.bytes, owner));
        share.bytes = share.bytes.strict_add_signed(bytes);
        self.bytes = self.bytes.strict_add_signed(bytes);
        self.count = self.count.strict_add_signed(sign);
        match share.records.is_empty() {
            true => _ = self.shares.remove(&owner),
            false => _ = self.by_bytes.insert((share.bytes, owner)),
        }
    }
}
