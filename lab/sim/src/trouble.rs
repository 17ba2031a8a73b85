//! What can befall the builders in a census. `scenario::census` has its script.

use serde::Serialize;

/// Packets are counted for each span of this length.
pub(crate) const PERIOD_S: u64 = 5;
/// A trouble that is measured against the calm before it begins at this second.
pub(crate) const CALM_S: u64 = 2 * PERIOD_S;

/// What befalls the builders in a `census`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Trouble {
    /// Six builders of 40 have 60% of the packets that they need for 15 s, and the others twice
    #[default]
    SomeSlow,
    /// All have half for 10 s, and then one and a half times
    AllSlow,
    /// Fourteen builders of 40 have 55% of the processor time that they need for 20 s
    SomeShort,
    /// The same, while ten of the others pass nothing on
    ShortAndCensors,
    /// All are that short for 10 s
    AllShort,
    /// Six blocks are undone
    Reorg,
    /// The builders are cut 21 from 19, and relays reach both sides
    Cut,
    /// A quarter of the builders pass nothing on, each relay has one honest carrier, and heartbeats are a second late
    Censors,
    /// One node of 100 Mbit/s closes 15,000 channels, and a quarter of the builders pass nothing on
    Herd,
    /// That herd comes with a full block, and six builders of 40 have far slower processors
    StarvedHerd,
    /// The network is split in two for a minute
    Partition,
    /// A quarter of it is cut off for a minute with three starved builders, and each side makes a block
    LevelSides,
}

impl Trouble {
    /// The seconds of traffic at which it begins and ends, and at which the traffic does.
    pub(crate) fn seconds(self) -> [u64; 3] {
        match self {
            Self::SomeSlow => [CALM_S, CALM_S + 15, CALM_S + 25],
            Self::AllSlow => [CALM_S, CALM_S + 10, CALM_S + 20],
            Self::SomeShort | Self::ShortAndCensors => [CALM_S, CALM_S + 20, CALM_S + 35],
            Self::AllShort => [CALM_S, CALM_S + 10, CALM_S + 30],
            Self::Reorg => [CALM_S, CALM_S + 10, CALM_S + 10],
            Self::Cut | Self::Censors => [0, 15, 15],
            Self::Herd | Self::StarvedHerd => [PERIOD_S, 2 * PERIOD_S, 2 * PERIOD_S],
            Self::Partition | Self::LevelSides => [PERIOD_S, PERIOD_S + 60, PERIOD_S + 70],
        }
    }

    /// The builders that it slows. They are the last.
    pub(crate) fn slowed(self, builders: usize) -> usize {
        match self {
            Self::SomeSlow => (builders * 6).div_ceil(40),
            Self::SomeShort | Self::ShortAndCensors => (builders * 14).div_ceil(40),
            Self::AllSlow | Self::AllShort => builders,
            _ => 0,
        }
    }

    /// Whether those lack processor time, and not packets.
    pub(crate) fn is_of_time(self) -> bool {
        matches!(self, Self::SomeShort | Self::ShortAndCensors | Self::AllShort)
    }

    /// Whether nothing crosses between two parts of the network while it lasts.
    pub(crate) fn is_a_partition(self) -> bool {
        matches!(self, Self::Partition | Self::LevelSides)
    }

    /// What a builder has for each packet that it needs: while it is slowed, and otherwise.
    pub(crate) fn room(self) -> [f64; 2] {
        if self == Self::AllSlow { [0.5, 1.5] } else { [0.6, 2.0] }
    }
}

/// Whether the node at this position has a courier.
pub(crate) fn has_courier(index: usize, builders: usize) -> bool {
    index < builders || index % 5 != 4
}
