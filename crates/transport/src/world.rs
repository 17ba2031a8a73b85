//! Distances, for networks whose nodes really sit on one machine.

use std::time::Duration;

use ferro_wire::NodeId;
use serde::{Deserialize, Serialize};

/// How much delay is added to links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Latency {
    /// None: the links are as slow as the real network.
    #[default]
    None,
    /// Every link is as slow as if each node sat in its [`Region`].
    World,
}

impl Latency {
    /// The delay added in each direction between two nodes.
    pub fn one_way(self, a: NodeId, b: NodeId) -> Duration {
        match self {
            Self::None => Duration::ZERO,
            Self::World => Region::of(a).round_trip(Region::of(b)) / 2,
        }
    }
}

/// Where a node pretends to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the names of places")]
pub enum Region {
    UsEast,
    UsWest,
    Germany,
    Japan,
    Singapore,
    India,
    Australia,
    Brazil,
}

/// Median round trips on Azure's backbone in the 30 days to 2026-07-02. That source has none within
/// a region, so the diagonal is SimBlock's figure for Europe, and for North America elsewhere.
const ROUND_TRIP_MS: [[u16; 8]; 8] = [
    [32, 73, 95, 172, 235, 205, 199, 121],
    [73, 32, 149, 110, 174, 227, 145, 174],
    [95, 149, 11, 235, 167, 141, 265, 197],
    [172, 110, 235, 32, 72, 124, 103, 264],
    [235, 174, 167, 72, 32, 60, 96, 338],
    [205, 227, 141, 124, 60, 32, 151, 306],
    [199, 145, 265, 103, 96, 151, 32, 298],
    [121, 174, 197, 264, 338, 306, 298, 32],
];

impl Region {
    /// Every region.
    pub const ALL: [Self; 8] = [
        Self::UsEast,
        Self::UsWest,
        Self::Germany,
        Self::Japan,
        Self::Singapore,
        Self::India,
        Self::Australia,
        Self::Brazil,
    ];

    /// The region follows from the identity, so that whoever dials a node knows how far it is.
    pub fn of(id: NodeId) -> Self {
        Self::ALL[usize::from(id.0[0]) % Self::ALL.len()]
    }

    /// The time there and back.
    pub fn round_trip(self, other: Self) -> Duration {
        Duration::from_millis(ROUND_TRIP_MS[self as usize][other as usize].into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distance_is_the_same_both_ways() {
        for a in Region::ALL {
            for b in Region::ALL {
                assert_eq!(a.round_trip(b), b.round_trip(a), "{a:?} and {b:?}");
            }
        }
    }
}
