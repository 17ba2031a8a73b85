//! The scenarios by name, and what each implies for a run. `scenario` has their scripts.

use ferro_attack::Kind;
use ferro_measure::Violation;
use serde::Serialize;

const BUMPERS: [Kind; 3] = [Kind::Bumps, Kind::BumpsUnderpaying, Kind::BumpsSplit];

const WITHHOLDERS: [Kind; 4] =
    [Kind::Withhold, Kind::WithholdStall, Kind::WithholdGone, Kind::WithholdRoute];

const UPSTREAMS: [Kind; 4] =
    [Kind::FeedWithholds, Kind::FeedStalls, Kind::FeedLies, Kind::FeedJunk];

const CARRIERS: [Kind; 2] = [Kind::CarrierDrops, Kind::CarrierLies];

const JUNK: [Kind; 2] = [Kind::CarrierJunk, Kind::LaneFlood];

const CROWDS: [Kind; 7] = [
    Kind::DoorSignatures,
    Kind::DoorQuotes,
    Kind::TwinSignatures,
    Kind::FlightJam,
    Kind::PushClog,
    Kind::Identities,
    Kind::CarrierJunk,
];

/// Each orphan flooder has eight links, and there is one for every this many nodes.
const NODES_PER_FLOODER: usize = 400;

/// What happens to the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// Peak traffic with rescues, and nobody hostile
    Peak,
    /// Three loops of 500 bumps a second: paying, underpaying, and a rival version for each peer
    Bumps,
    /// Orphan floods, and relays that hand over children without their parents
    Orphans,
    /// Six blocks are undone while bumps arrive, some of them for spenders of those blocks
    Reorg,
    /// Six blocks are undone while bumps arrive, and before the last has spread
    SuddenReorg,
    /// Closes that are pinned, outbid and then cycled
    Pins,
    /// A fifth of the relays withhold, in four ways
    Withhold,
    /// As `peak`, and it times how far the relays' pools trail the builders'
    Feeds,
    /// The same, while a ninth of the relays fail their followers in four ways, and strangers ask for every root's slots
    HostileFeeds,
    /// Every link that a node opens is hostile but one, couriers and builders' links included
    OneHonestPeer,
    /// The same, but couriers and the links between builders work, and half of the nodes have the links of `droppers`
    OneHonestRelay,
    /// The same, but the hostile links swallow only the packages and payments that are timed
    Droppers,
    /// Builders swallow packages, are cut from each other or sign falsely, and carriers drop and lie
    BadBuilders,
    /// Every third relay hears everything, and no neighbour passes on what it sends
    Islands,
    /// Four relays have no honest gossip link but to each other
    SharedIsland,
    /// Full pools, the three storms, pins, a mass exit and withholding relays, all at once
    Everything,
    /// The other attackers: garbage, forgeries, collisions, slow readers and the rest
    Mischief,
    /// Bumps, orphans, withholders, pins, and each attack of `bench --hostile` that needs no socket, but `lane-flood`
    Hostile,
    /// Bump loops and crowds spend carriers' credit and fill a builder's lane, and carriers drop and lie
    Junk,
    /// `hostile` with `lane-flood`, which together send a builder twice what its network takes
    HostileJunk,
    /// Junk that only the relays hold crosses every link, and then fills their pools
    SplitPools,
    /// A fifth of the nodes spy, and guess where each payment came from
    Spies,
    /// Builders' networks pass few packets, and some too few for 15 s. A minute of traffic is added before any is timed
    Squeeze,
    /// Every relay has wallets at the full traffic, in a mass exit, and `--trouble` befalls the builders. It sets its own length
    Census,
    /// A partition heals with branches of equal work
    Splits,
    /// The same, but one side is a block short when they meet
    UnevenSplits,
    /// Random settings and random faults, and then a healed network
    Faults,
    /// Three or five members of a group fail at random, while wallets call them through routers
    Group,
    /// The same with armings, watches and conflicts, and with late requests, failed reads and slow links
    Tower,
}

impl Scenario {
    /// The attackers that join a network of this many honest nodes.
    pub(crate) fn attackers(self, nodes: usize) -> Vec<Kind> {
        let flooders = vec![Kind::Orphans; nodes.div_ceil(NODES_PER_FLOODER)];
        let withholders = || WITHHOLDERS.into_iter().cycle().take(nodes / 4);
        let storms = BUMPERS.into_iter().chain(flooders.clone()).chain(withholders());
        let carriers = |count| CARRIERS.into_iter().cycle().take(count);
        match self {
            Self::BadBuilders => carriers(nodes / 4).collect(),
            Self::Peak | Self::Pins | Self::OneHonestPeer | Self::OneHonestRelay => Vec::new(),
            Self::Droppers
            | Self::Feeds
            | Self::Islands
            | Self::SharedIsland
            | Self::Squeeze
            | Self::Census
            | Self::Splits
            | Self::UnevenSplits
            | Self::Faults
            | Self::Group
            | Self::Tower => Vec::new(),
            Self::Bumps => BUMPERS.to_vec(),
            Self::Orphans => [flooders, vec![Kind::Parentless; nodes.div_ceil(50)]].concat(),
            Self::Reorg | Self::SuddenReorg => vec![Kind::Bumps],
            Self::Withhold => withholders().collect(),
            Self::HostileFeeds => {
                let upstreams = UPSTREAMS.into_iter().cycle().take((nodes / 8).max(4));
                upstreams.chain([Kind::FeedSlots; 4]).collect()
            }
            Self::Everything => storms.chain([Kind::Withhold]).collect(),
            Self::Hostile => storms.chain(CROWDS).chain(carriers(nodes / 8)).collect(),
            Self::Junk => BUMPERS.into_iter().chain(JUNK).chain(carriers(nodes / 8)).collect(),
            Self::HostileJunk => [Self::Hostile.attackers(nodes), vec![Kind::LaneFlood]].concat(),
            Self::Spies => vec![Kind::Spy; nodes / 4],
            Self::SplitPools => vec![Kind::SplitRelay, Kind::SplitFlush],
            Self::Mischief => {
                let kinds = <Kind as clap::ValueEnum>::value_variants().iter().copied();
                let intruders = kinds.filter(|kind| !kind.is_relay() && !kind.is_crowd());
                intruders.filter(|kind| !BUMPERS.contains(kind)).collect()
            }
        }
    }

    /// Whether the network is broken for a while, and packages are timed only after that.
    pub(crate) fn heals(self) -> bool {
        matches!(self, Self::Splits | Self::UnevenSplits) || self.has_faults()
    }

    /// Whether its seed draws its settings, and makes nodes fail.
    pub fn has_faults(self) -> bool {
        self == Self::Faults || self.has_group()
    }

    pub(crate) fn has_group(self) -> bool {
        matches!(self, Self::Group | Self::Tower)
    }

    /// A group ends its settled records after this many blocks, so that a short run sees it. No request may be
    /// later than that.
    pub(crate) fn keep_blocks(self) -> u32 {
        if self == Self::Tower { 32 } else { 4 }
    }

    /// Whether some links or carriers pass on everything but what is timed.
    pub(crate) fn has_selective_droppers(self) -> bool {
        use Scenario::{BadBuilders, Droppers, Hostile, HostileJunk, Junk, OneHonestRelay};
        matches!(self, OneHonestRelay | Droppers | BadBuilders | Hostile | Junk | HostileJunk)
    }

    pub(crate) fn fills_pools(self) -> bool {
        matches!(self, Self::Everything | Self::Hostile | Self::HostileJunk)
    }

    /// Whether the ledger's finding is no fault here.
    pub(crate) fn excuses(self, violation: Violation) -> bool {
        use Violation::{TipsDisagree, Undelivered, WrongAnswer};
        // The ledger knows nothing of partitions and full disks. The script checks these.
        self.has_faults() && matches!(violation, Undelivered | WrongAnswer | TipsDisagree)
    }
}
