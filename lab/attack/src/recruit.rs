//! From a brief to the attacker that carries it out.

use ferro_wire::Clock;

use super::Attacker;
use super::brief::{Brief, Kind};
use super::bumps::{Bumps, Price};
use super::clog::PushClog;
use super::doors::{DoorQuotes, DoorSignatures};
use super::floods::{Clusters, Conflicts, Orphans};
use super::forgeries::{ForgedBlocks, Garbage, Signatures};
use super::intruder::{Intruder, Tactic};
use super::jam::FlightJam;
use super::junk::{CarrierJunk, LaneFlood};
use super::nuisances::{Chatter, Collisions, Identities, Slots, SlowReader};
use super::splits::{Goal, Split};
use super::spy::Spy;
use super::traitor::Traitor;
use super::twins::TwinSignatures;
use super::upstream::{RootSlots, Upstream};

/// Starts an attacker, of a kind that does not [need sockets](Kind::needs_sockets).
pub fn recruit(brief: Brief, clock: Clock) -> Box<dyn Attacker> {
    if let Some(betrayal) = brief.kind.betrayal() {
        return Box::new(Traitor::new(betrayal, brief, clock));
    }
    let tactic: Box<dyn Tactic> = match brief.kind {
        Kind::Spy => return Box::new(Spy::new(brief, clock)),
        kind if kind.is_upstream() => return Box::new(Upstream::new(brief, clock)),
        Kind::FeedSlots => Box::new(RootSlots),
        Kind::Bumps => Box::new(Bumps::new(Price::Least)),
        Kind::BumpsUnderpaying => Box::new(Bumps::new(Price::TooLittle)),
        Kind::BumpsSplit => Box::new(Bumps::new(Price::Tied)),
        Kind::Orphans => Box::new(Orphans),
        Kind::Conflicts => Box::new(Conflicts),
        Kind::Clusters => Box::new(Clusters::default()),
        Kind::Collisions => Box::new(Collisions::default()),
        Kind::Signatures => Box::new(Signatures),
        Kind::Garbage => Box::new(Garbage),
        Kind::Blocks => Box::new(ForgedBlocks::default()),
        Kind::Chatter => Box::new(Chatter::default()),
        Kind::SlowReader => Box::new(SlowReader::default()),
        Kind::Slots => Box::new(Slots),
        Kind::DoorSignatures => Box::new(DoorSignatures::default()),
        Kind::DoorQuotes => Box::new(DoorQuotes::default()),
        Kind::TwinSignatures => Box::new(TwinSignatures::default()),
        Kind::FlightJam => Box::new(FlightJam::default()),
        Kind::PushClog => Box::new(PushClog::default()),
        Kind::CarrierJunk => Box::new(CarrierJunk::default()),
        Kind::LaneFlood => Box::new(LaneFlood::default()),
        Kind::SplitRelay => Box::new(Split::new(Goal::FreeRelay)),
        Kind::SplitFlush => Box::new(Split::new(Goal::Flush)),
        Kind::SplitPin => Box::new(Split::new(Goal::PinnedFlush)),
        Kind::Identities => Box::new(Identities),
        kind => unreachable!("{kind:?} is a relay, or needs sockets"),
    };
    Box::new(Intruder::new(tactic, brief, clock.now))
}
