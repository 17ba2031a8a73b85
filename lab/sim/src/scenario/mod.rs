//! What happens to the network, beside its traffic.

mod bait;
mod census;
mod faults;
mod full_pools;
mod gossip_costs;
mod group;
mod healing;
mod lag;
mod payments;
mod pins;
mod reorg;
mod sieges;
mod spies;
mod splits;
mod squeeze;
mod storms;
mod web;

use ferro_node::{CallId, Reply};

use self::bait::Bait;
use self::census::Census;
use self::faults::Faults;
use self::full_pools::FullPools;
use self::gossip_costs::GossipCosts;
use self::group::Group;
use self::healing::Healing;
use self::lag::Lag;
use self::payments::Payments;
use self::pins::Pins;
use self::reorg::Reorg;
use self::sieges::{BadBuilders, OneHonestPeer, OneHonestRelay, SharedIsland};
use self::spies::Spies;
use self::splits::Splits;
use self::squeeze::Squeeze;
use self::storms::Storms;
use crate::Scenario;
use crate::stage::Stage;

/// A part of a scenario. It acts between the steps of the world.
pub(crate) trait Script {
    /// Acts once the nodes are linked, and before the traffic begins.
    fn prepare(&mut self, _stage: &mut Stage) {}

    fn step(&mut self, _stage: &mut Stage) {}

    /// Takes the answer to a call of some script.
    fn handle_reply(&mut self, _stage: &mut Stage, _host: usize, _id: CallId, _reply: &Reply) {}

    /// Whether the run may end, as far as this script is concerned.
    fn is_done(&self, _stage: &Stage) -> bool {
        true
    }

    /// Makes the last checks and measurements.
    fn finish(&mut self, _stage: &mut Stage) {}
}

impl Scenario {
    pub(crate) fn scripts(self) -> Vec<Box<dyn Script>> {
        let mut scripts: Vec<Box<dyn Script>> = vec![Box::new(Storms::default())];
        match self {
            Self::Reorg => scripts.push(Box::new(Reorg::default())),
            Self::SuddenReorg => scripts.push(Box::new(Reorg::sudden())),
            Self::Everything => scripts.push(Box::new(Reorg::of_earlier_blocks())),
            Self::Withhold => scripts.push(Box::new(Bait::default())),
            Self::OneHonestPeer => scripts.push(Box::new(OneHonestPeer)),
            Self::OneHonestRelay => scripts.push(Box::new(OneHonestRelay { selective_every: 2 })),
            Self::Droppers => scripts.push(Box::new(OneHonestRelay { selective_every: 1 })),
            Self::BadBuilders => scripts.push(Box::new(BadBuilders)),
            Self::SharedIsland => scripts.push(Box::new(SharedIsland::default())),
            Self::Feeds | Self::HostileFeeds => scripts.push(Box::new(Lag::default())),
            Self::Spies => scripts.push(Box::new(Spies::default())),
            Self::Squeeze => scripts.push(Box::new(Squeeze::default())),
            Self::Census => scripts.push(Box::new(Census::default())),
            _ => {}
        }
        if !self.has_faults() && self != Self::Census {
            scripts.push(Box::new(GossipCosts::default()));
        }
        if self.has_selective_droppers() {
            scripts.push(Box::new(Payments::new(10)));
        }
        if self.fills_pools() {
            scripts.push(Box::new(FullPools::default()));
        }
        if self.fills_pools() || matches!(self, Self::Pins | Self::Faults) {
            scripts.push(Box::new(Pins::default()));
        }
        if self.has_group() {
            scripts.push(Box::new(Group::default()));
        } else if self.heals() {
            scripts.push(Box::new(Healing::default()));
        }
        if matches!(self, Self::Splits | Self::UnevenSplits) {
            scripts.push(Box::new(Splits::new(self == Self::UnevenSplits)));
        }
        if self == Self::Faults {
            scripts.push(Box::new(Faults::default()));
        }
        scripts
    }

    /// The seconds of traffic that come before any is timed, or has a deadline.
    pub(crate) fn untimed_s(self) -> u64 {
        if self == Self::Squeeze { squeeze::RECOVERED_S.into() } else { 0 }
    }

    /// The blocks that a deadline grows by. In `reorg`, rescues confirm in the blocks that are
    /// undone, and cannot be in those of the hostile branch.
    pub(crate) fn lost_blocks(self) -> u32 {
        if matches!(self, Self::Reorg | Self::SuddenReorg) { reorg::NEW_BLOCKS } else { 0 }
    }
}
