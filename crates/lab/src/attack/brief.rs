//! The kinds of attack, and what an attacker is told before it starts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{ChainStore, MemoryStore};
use ferro_node::Settings;
use ferro_relay::{Clock, Contact};
use serde::Serialize;

use super::Attacker;
use super::bumps::{Bumps, Price};
use super::floods::{Clusters, Conflicts, Orphans};
use super::forgeries::{ForgedBlocks, Garbage, Signatures};
use super::intruder::{Intruder, Tactic};
use super::nuisances::{Chatter, Collisions, Slots, SlowReader};
use super::traitor::{Betrayal, Traitor};
use crate::workload::FIRST_ATTACKER_COIN;

/// Where an attacker says that somebody listens, when nobody does.
pub(super) const DISCARD_PORT: u16 = 9;

/// What an attacker does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// Replaces one payment 500 times a second, paying the least that the rules allow
    Bumps,
    /// The same, paying one satoshi more each time
    BumpsUnderpaying,
    /// The same, with a rival version of equal fee for each peer
    BumpsSplit,
    /// Floods with transactions whose parents do not exist
    Orphans,
    /// Gives half the nodes one spend of each coin, and half another
    Conflicts,
    /// Sends tangled clusters of 64, and replacements that have them ordered again in vain
    Clusters,
    /// Offers other transactions under the short ids of honest ones
    Collisions,
    /// Sends payments with wrong signatures
    Signatures,
    /// Sends random, damaged and oversized frames
    Garbage,
    /// Announces blocks that no builder signed, and longer chains that do not exist
    Blocks,
    /// Floods with pings and old tips
    Chatter,
    /// Asks for heavy transactions, and reads nothing
    SlowReader,
    /// Fills inbound and courier slots with idle links
    Slots,
    /// A relay that announces everything, and more, and never delivers
    Withhold,
    /// A relay that serves ordinary traffic, and stalls when asked for a package
    WithholdStall,
    /// A relay that serves ordinary traffic, and says that packages are gone
    WithholdGone,
    /// The same, while claiming the best route to the builders
    WithholdRoute,
    /// A relay that hands over children without their parents
    Parentless,
    /// A relay that hands out dead addresses, and live ones under false names
    Addresses,
}

impl Kind {
    /// Whether it runs a whole node, which follows the chain and takes connections.
    pub fn is_relay(self) -> bool {
        self.betrayal().is_some()
    }

    fn betrayal(self) -> Option<Betrayal> {
        match self {
            Self::Withhold => Some(Betrayal::Silence),
            Self::WithholdStall => Some(Betrayal::Stall),
            Self::WithholdGone => Some(Betrayal::Deny),
            Self::WithholdRoute => Some(Betrayal::Lure),
            Self::Parentless => Some(Betrayal::Strip),
            Self::Addresses => Some(Betrayal::Poison),
            _ => None,
        }
    }

    /// Its strength, unless told otherwise.
    pub(super) fn strength(self) -> Strength {
        let (identities, per_second, sat_per_vbyte) = match self {
            Self::Bumps | Self::BumpsUnderpaying | Self::BumpsSplit => (1, 500, 200),
            Self::Orphans => (4, 250, 2),
            Self::Conflicts => (1, 1_000, 2),
            Self::Clusters | Self::Collisions => (1, 200, 2),
            Self::Chatter => (1, 500, 2),
            Self::Signatures | Self::Garbage | Self::Blocks | Self::SlowReader => (8, 20, 2),
            Self::Slots => (128, 1, 2),
            _ => (3, 1, 2),
        };
        Strength { identities, per_second, sat_per_vbyte }
    }
}

pub(super) struct Strength {
    pub(super) identities: u32,
    pub(super) per_second: u32,
    sat_per_vbyte: u64,
}

/// All that one attacker is told.
#[derive(Clone)]
pub struct Brief {
    /// What it does.
    pub kind: Kind,
    /// What an honest node in its place would be given: its identity, and the network's facts.
    pub settings: Settings,
    /// The nodes that it dials. A relay only starts from these, and finds others as any node does.
    pub targets: Vec<Contact>,
    /// Further nodes that a bump loop only listens to, to count the versions that get that far.
    pub witnesses: Vec<Contact>,
    /// The genesis coins that are its alone. It goes round them if it runs out.
    pub coins: Range<u32>,
    /// The feerate at which its valid transactions start, unless a node names a higher floor.
    pub sat_per_vbyte: u64,
    /// Strikes a second. Each is aimed at every target.
    pub per_second: u32,
    /// How long it strikes. After that it only answers.
    pub span: Duration,
    /// Where a relay keeps its chain.
    pub store: Arc<dyn ChainStore>,
    /// The same seed gives the same attack.
    pub seed: u64,
}

impl Brief {
    /// An endless attack at the kind's usual pace. Attackers with different seeds below 2,048 get
    /// different coins.
    pub fn new(kind: Kind, settings: Settings, targets: Vec<Contact>, seed: u64) -> Self {
        let first = FIRST_ATTACKER_COIN + ((seed % 2048) << 20) as u32;
        Self {
            kind,
            settings,
            targets,
            witnesses: Vec::new(),
            coins: first..first.saturating_add(1 << 20),
            sat_per_vbyte: kind.strength().sat_per_vbyte,
            per_second: kind.strength().per_second,
            span: Duration::MAX,
            store: Arc::new(MemoryStore::default()),
            seed,
        }
    }
}

/// Starts an attacker.
pub fn recruit(brief: Brief, clock: Clock) -> Box<dyn Attacker> {
    if let Some(betrayal) = brief.kind.betrayal() {
        return Box::new(Traitor::new(betrayal, brief, clock));
    }
    let tactic: Box<dyn Tactic> = match brief.kind {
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
        kind => unreachable!("{kind:?} is a relay"),
    };
    Box::new(Intruder::new(tactic, brief, clock.now))
}
