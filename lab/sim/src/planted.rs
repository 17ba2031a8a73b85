//! Faults that are put into every node on purpose, and the scenarios that must catch each.

use ferro_node::Settings;
use serde::Serialize;

use crate::Scenario;

/// A fault that the checks must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Planted {
    /// Replacements need not pay for their bytes
    FreeReplacement,
    /// Requests wait for ever on a silent peer, and nothing is pushed or sent by courier
    Patience,
    /// Disks acknowledge writes and keep nothing
    LyingDisk,
    /// Nothing that is displaced comes back, by the pool, the wallet's node or the courier
    NoRestoration,
    /// No node uses its courier, even when gossip leads nowhere
    NoCourier,
}

impl Planted {
    /// The scenarios that claim to cover this fault. Each must fail with it, whatever the seed.
    pub fn covered_by(self) -> &'static [Scenario] {
        use Scenario::*;
        match self {
            Self::FreeReplacement => &[Bumps, Everything, Hostile],
            Self::Patience => &[Withhold, OneHonestPeer, OneHonestRelay, Everything],
            Self::LyingDisk => &[Faults],
            Self::NoRestoration => &[Pins, Everything, Hostile],
            Self::NoCourier => &[Islands, SharedIsland],
        }
    }

    pub(crate) fn spoil(self, settings: &mut Settings) {
        match self {
            Self::FreeReplacement => {
                settings.pool.incremental_sat_per_byte = ferro_pool::SatRate::whole(0)
            }
            Self::Patience => {
                (settings.gossip.move_on, settings.gossip.express) = (false, false);
                settings.courier.enabled = false;
            }
            Self::NoRestoration => {
                (settings.pool.defences.restoration, settings.saved.restore) = (false, false);
                (settings.courier.enabled, settings.gossip.express) = (false, false);
            }
            Self::NoCourier => settings.courier.enabled = false,
            // The fault is in the host, and the node knows nothing of it.
            Self::LyingDisk => {}
        }
    }
}
