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
use super::floods::Orphans;
use super::intruder::{Intruder, Tactic};
use super::traitor::{Betrayal, Traitor};
use crate::workload::FIRST_ATTACKER_COIN;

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
            _ => None,
        }
    }

    /// How often it strikes, unless told otherwise.
    fn per_second(self) -> u32 {
        match self {
            Self::Bumps | Self::BumpsUnderpaying | Self::BumpsSplit | Self::Orphans => 500,
            _ => 10,
        }
    }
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
    /// The feerate at which its valid transactions start, which must be over the pools' floors.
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
            sat_per_vbyte: 200,
            per_second: kind.per_second(),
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
        kind => unreachable!("{kind:?} is a relay"),
    };
    Box::new(Intruder::new(tactic, brief, clock.now))
}
