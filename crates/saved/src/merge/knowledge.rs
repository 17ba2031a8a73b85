//! Which of another store's calls a store has seen, by the notes of its restores.

use std::collections::BTreeMap;

use crate::Timestamp;

/// Notes are kept among a store's runs, whose names have 53 bits. Theirs begin with these 21, and end with the other
/// store's name and a bit for the number that they hold.
const TAG: u64 = 0x1f_e770;
const NAME_BITS: u32 = 31;

/// What a store has had of another, when it took a whole backup of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Overlap {
    /// It has seen all of the other's calls up to this stamp.
    pub had: Timestamp,
    /// The other had seen all of its calls up to this one.
    pub common: Timestamp,
}

/// What one store, or its backup, has had of the others.
#[derive(Clone, Debug)]
pub struct Knowledge {
    name: u64,
    pub(super) highest: Timestamp,
    others: BTreeMap<u64, Overlap>,
}

impl Knowledge {
    /// That of the store with this `id` and `highest` stamp. Its `runs` have the notes, each of which only rises.
    pub fn new(id: &[u8], highest: Timestamp, runs: impl Iterator<Item = (u64, u64)>) -> Self {
        let name = id.iter().take(4).fold(0, |name, byte| name << u8::BITS | u64::from(*byte)) >> 1;
        let mut others = BTreeMap::<u64, Overlap>::new();
        for (run, stamp) in runs.filter(|(run, _)| run >> (NAME_BITS + 1) == TAG) {
            let overlap = others.entry(run >> 1 & ((1 << NAME_BITS) - 1)).or_default();
            *[&mut overlap.had, &mut overlap.common][run as usize & 1] = Timestamp(stamp);
        }
        others.remove(&name);
        Self { name, highest, others }
    }

    /// The notes of a store that has taken all of this one's backup, and so all that this one had seen.
    pub fn notes(&self, Overlap { had, common }: Overlap) -> Vec<(u64, u64)> {
        let run = |name: u64| (TAG << NAME_BITS | name) << 1;
        let inherited = self.others.iter().map(|(name, overlap)| (run(*name), overlap.had.0));
        inherited.chain([(run(self.name), had.0), (run(self.name) | 1, common.0)]).collect()
    }

    /// It has seen every call that `other` has up to this stamp.
    pub(super) fn has_seen_of(&self, other: &Self) -> Timestamp {
        let by_way_of = other.others.iter().map(|(name, it)| it.common.min(self.had(*name)));
        let seen = by_way_of.fold(self.had(other.name), Timestamp::max);
        self.gaps_in(other).fold(seen, Timestamp::min)
    }

    /// Whether `other` has only its own calls, and such as this store has seen.
    pub(super) fn has_seen_sources_of(&self, other: &Self) -> bool {
        self.gaps_in(other).next().is_none()
    }

    pub(super) fn had_of(&self, other: &Self) -> Timestamp {
        self.had(other.name)
    }

    pub(super) fn has_met(&self, other: &Self) -> bool {
        self.others.contains_key(&other.name)
    }

    /// `other` has had more of some stores than this one. Their calls keep their stamps, which may be any above these.
    fn gaps_in(&self, other: &Self) -> impl Iterator<Item = Timestamp> {
        let sources = other.others.iter().filter(|(name, _)| **name != self.name);
        sources.filter_map(|(name, it)| Some(self.had(*name)).filter(|had| *had < it.had))
    }

    fn had(&self, name: u64) -> Timestamp {
        match self.others.get(&name) {
            _ if name == self.name => self.highest,
            overlap => overlap.copied().unwrap_or_default().had,
        }
    }
}
