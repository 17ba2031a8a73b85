//! The kinds of attack, and what an attacker is told before it starts.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{ChainStore, MemoryStore};
use ferro_measure::quorum;
use ferro_node::{Disk, MemorySaved, Node, Settings};
use ferro_wire::{Clock, Contact};
use ferro_workload::FIRST_ATTACKER_COIN;
use rand::Rng;
use serde::{Deserialize, Serialize};

/// Where an attacker says that somebody listens, when nobody does.
pub(super) const DISCARD_PORT: u16 = 9;

/// What an attacker does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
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
    /// A relay that its targets dial, and that carries everything but rescues and word of their loss
    CarrierDrops,
    /// The same, but it spoils rescues, forges and replays receipts, and has one builder sign falsely
    CarrierLies,
    /// A relay that its targets dial, and whose feed lacks every rescue and a quarter of the rest
    FeedWithholds,
    /// The same, but its stamps are prompt and all its packages seven seconds late
    FeedStalls,
    /// The same, but it takes any number of followers, and sends them only stamps with a false route
    FeedLies,
    /// The same, but its feed has as many bytes of orphans as the peak has of traffic
    FeedJunk,
    /// Asks for a slot in the feed of every builder
    FeedSlots,
    /// A relay that only notes who first tells it of each transaction
    Spy,
    /// Couriers that all offer 2,800 signatures at once, and no fee
    DoorSignatures,
    /// Couriers that ask for over a hundred quotes at a time, each against 100 full clusters
    DoorQuotes,
    /// Pushes the lighter twin of a transaction with 1,400 signatures, and has it judged repeatedly
    TwinSignatures,
    /// Pushes spoiled copies of a rescue's child, so that honest offers of it are never taken up
    FlightJam,
    /// Has the last target forward heavy junk that the other targets refuse
    PushClog,
    /// Spends the credit of the last target's carriers on junk, replays and questions
    CarrierJunk,
    /// Fills a builder's lane for rescues with bumps, few of which pay, and with forgeries
    LaneFlood,
    /// Sends junk across every relay, for the price of one small rival at the builders
    SplitRelay,
    /// Fills the relays' pools with dear junk, which a rival at the builders cancels in each block
    SplitFlush,
    /// The same for full blocks, with a rival that is too cheap to be mined
    SplitPin,
    /// Dials for gossip under thousands of identities, which put each other out
    Identities,
    /// Writes heavy transactions that pay nothing, at --rate megabytes a second for each target
    Bytes,
    /// Streams encrypted records with nothing in them, --rate million on each link
    EmptyRecords,
    /// Holds thousands of courier links, each in the middle of a record of the largest size
    CourierMemory,
    /// Opens thousands of connections to the RPC port, and finishes no request
    RpcSlots,
}

/// Whom an attack is aimed at, unless the nodes are named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aim {
    /// Some relays.
    Relays,
    /// Just enough builders to keep a package from 95% of them.
    Builders,
    /// A node that wallets use.
    Wallet,
    /// Those builders and that node.
    BuildersAndWallet,
    /// A node that wallets use, which comes last, and the nodes that it pushes to.
    Route,
    /// Every node.
    Everyone,
}

impl Aim {
    /// The targets in a network whose `builders` come first, by their places. Wallets are taken to
    /// use the last node, and `relays` says how many nodes are "some".
    pub fn choose(self, nodes: usize, builders: usize, relays: usize) -> Vec<usize> {
        let enough = builders + 1 - quorum(builders);
        let is_target = |index: &usize| match self {
            Self::Relays => index + relays >= nodes,
            Self::Builders => *index < enough,
            Self::Wallet => index + 1 == nodes,
            Self::BuildersAndWallet => *index < enough || index + 1 == nodes,
            Self::Route => *index < relays || index + 1 == nodes,
            Self::Everyone => true,
        };
        (0..nodes).filter(is_target).collect()
    }
}

impl Kind {
    /// Whether it runs a whole node, which follows the chain and takes connections.
    pub fn is_relay(self) -> bool {
        self == Self::Spy || self.is_upstream() || self.betrayal().is_some()
    }

    /// Whether it is a relay that does harm only to the nodes that dial it.
    pub fn needs_dialling(self) -> bool {
        self.is_upstream() || self.betrayal().is_some_and(Betrayal::is_carrier)
    }

    /// Whether it is a relay that fails those who follow it.
    pub fn is_upstream(self) -> bool {
        matches!(self, Self::FeedWithholds | Self::FeedStalls | Self::FeedLies | Self::FeedJunk)
    }

    /// Whether it is one attacker with a new identity for each link, and not one for all its links.
    pub fn is_crowd(self) -> bool {
        self.aim() != Aim::Relays
    }

    /// Whether it works below the level of messages, where the simulator has nothing.
    pub fn needs_sockets(self) -> bool {
        matches!(self, Self::Bytes | Self::EmptyRecords | Self::CourierMemory | Self::RpcSlots)
    }

    /// Whom it attacks.
    pub fn aim(self) -> Aim {
        match self {
            Self::DoorSignatures
            | Self::DoorQuotes
            | Self::FlightJam
            | Self::LaneFlood
            | Self::CourierMemory => Aim::Builders,
            Self::Identities | Self::RpcSlots => Aim::Wallet,
            Self::TwinSignatures | Self::Bytes | Self::EmptyRecords => Aim::BuildersAndWallet,
            Self::PushClog | Self::CarrierJunk => Aim::Route,
            Self::SplitRelay | Self::SplitFlush | Self::SplitPin => Aim::Everyone,
            _ => Aim::Relays,
        }
    }

    /// The count in its tally that is zero unless it really struck.
    pub fn evidence(self) -> &'static str {
        match self {
            Self::DoorSignatures => "signatures_offered",
            Self::DoorQuotes => "quotes_asked_for",
            Self::TwinSignatures => "twins_pushed",
            Self::FlightJam => "copies_spoiled",
            Self::PushClog | Self::SplitRelay | Self::SplitFlush | Self::SplitPin => "junk_bytes",
            Self::CarrierJunk => "junk_requests",
            Self::LaneFlood => "offers_in_the_lane",
            Self::Bytes => "flood_bytes",
            Self::EmptyRecords => "empty_records",
            Self::CourierMemory | Self::RpcSlots => "links_held",
            _ => "links_opened",
        }
    }

    /// Its name on the command line.
    pub fn name(self) -> String {
        let value = clap::ValueEnum::to_possible_value(&self).expect("no kind is hidden");
        value.get_name().to_owned()
    }

    pub(super) fn betrayal(self) -> Option<Betrayal> {
        match self {
            Self::Withhold => Some(Betrayal::Silence),
            Self::WithholdStall => Some(Betrayal::Stall),
            Self::WithholdGone => Some(Betrayal::Deny),
            Self::WithholdRoute => Some(Betrayal::Lure),
            Self::Parentless => Some(Betrayal::Strip),
            Self::Addresses => Some(Betrayal::Poison),
            Self::CarrierDrops => Some(Betrayal::Drop),
            Self::CarrierLies => Some(Betrayal::Lie),
            _ => None,
        }
    }

    /// Its strength, unless told otherwise.
    pub fn strength(self) -> Strength {
        let (identities, per_second, sat_per_vbyte) = match self {
            Self::Bumps | Self::BumpsUnderpaying | Self::BumpsSplit => (1, 500, 200),
            Self::Orphans => (4, 250, 2),
            Self::Conflicts => (1, 1_000, 2),
            Self::Clusters | Self::Collisions => (1, 200, 2),
            Self::Chatter => (1, 500, 2),
            Self::Signatures | Self::Garbage | Self::Blocks | Self::SlowReader => (8, 20, 2),
            Self::Slots => (128, 1, 2),
            Self::FeedSlots => (4, 1, 2),
            Self::DoorSignatures => (220, 10, 2),
            Self::DoorQuotes => (24, 10, 4),
            Self::TwinSignatures => (70, 10, 4),
            Self::FlightJam => (2, 7, 2),
            Self::CarrierJunk => (100, 20, 20),
            Self::LaneFlood => (100, 20, 20),
            Self::PushClog => (90, 100, 4),
            Self::SplitRelay | Self::SplitFlush | Self::SplitPin => (1, 10, 1),
            Self::Identities | Self::CourierMemory => (15_000, 1, 2),
            Self::Bytes => (32, 100, 2),
            Self::EmptyRecords => (1, 12, 2),
            Self::RpcSlots => (4_096, 1, 2),
            _ => (3, 1, 2),
        };
        Strength { identities, per_second, sat_per_vbyte }
    }
}

/// How hard an attack is.
pub struct Strength {
    /// How many attackers there are. For a crowd, that is its links to each target.
    pub identities: u32,
    /// Each one's strikes a second.
    pub per_second: u32,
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
    /// Nodes that it does not attack, builders first. A bump loop listens there, to count the
    /// versions that get that far, and baits are planted there too.
    pub witnesses: Vec<Contact>,
    /// The genesis coins that are its alone. It goes round them if it runs out.
    pub coins: Range<u32>,
    /// The feerate at which its valid transactions start, unless a node names a higher floor.
    pub sat_per_vbyte: u64,
    /// Strikes a second. Each is aimed at every target.
    pub per_second: u32,
    /// How many links a crowd holds to each target.
    pub links_each: usize,
    /// Whether it signs with real ECDSA, wherever a witness needs no filler.
    pub signs_with_ecdsa: bool,
    /// The size of a relay's pool.
    pub pool_vbytes: u64,
    /// Whether its [`funding`](super::funding) is confirmed already. If not, it waits for a block.
    pub is_funded: bool,
    /// Whether a relay offers nothing but the first version of each rescue. One that offers everything and answers
    /// nothing is soon asked no more, so this is on only where junk would come first. See `journal/wire-2.md`.
    pub offers_only_rescues: bool,
    /// The key of a builder that signs whatever a lying carrier wants.
    pub accomplice_secret: Option<[u8; 32]>,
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
        let pool_vbytes = settings.pool.max_vbytes;
        Self {
            kind,
            settings,
            targets,
            witnesses: Vec::new(),
            coins: first..first.saturating_add(1 << 20),
            sat_per_vbyte: kind.strength().sat_per_vbyte,
            per_second: kind.strength().per_second,
            links_each: kind.strength().identities as usize,
            signs_with_ecdsa: false,
            pool_vbytes,
            is_funded: false,
            accomplice_secret: None,
            offers_only_rescues: false,
            span: Duration::MAX,
            store: Arc::new(MemoryStore::default()),
            seed,
        }
    }

    /// Starts the node inside a hostile relay.
    pub(super) fn start_relay(mut self, rng: &mut impl Rng, clock: Clock) -> Node {
        self.settings.peers.bootstrap = self.targets;
        let disk = Disk {
            log: Default::default(),
            chain: self.store,
            saved: Arc::new(MemorySaved::default()),
            contacts: Vec::new(),
            has_had_peers: false,
            is_new_network: false,
        };
        Node::new(self.settings, disk, rng.random(), clock).expect("its store is undamaged")
    }

    /// Whether a node is a builder that takes couriers.
    pub(super) fn is_builder(&self, node: Contact) -> bool {
        self.settings.membership.network.published.iter().any(|builder| builder.id == node.id)
    }
}

/// How a relay fails those who rely on it. Only the last two carry anything to the builders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Betrayal {
    /// It answers no request, for transactions or for blocks.
    Silence,
    /// It sits on a request for a package, and so on all later ones, and then says "gone".
    Stall,
    /// It says "gone" at once.
    Deny,
    /// As `Deny`, and it claims to be no distance from a builder.
    Lure,
    /// It sends the child alone, and has no parent when asked again.
    Strip,
    /// It lies about where other nodes are.
    Poison,
    /// As `Lure`, but it has a courier, and carries all that is no rescue.
    Drop,
    /// As `Drop`, and it says that the builders hold the rescue.
    Lie,
}

impl Betrayal {
    pub(super) fn is_carrier(self) -> bool {
        matches!(self, Self::Drop | Self::Lie)
    }
}
