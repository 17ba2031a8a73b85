//! The main benchmark: rescues of every class, with full pools and every known attack at once.
//!
//! 1. `cast` starts the network and says who is attacked, `funding` confirms coins, and `fill` fills the pools.
//! 2. The ordinary traffic and the `attackers` start. `rescues` then plays each class by each path,
//!    `lookout` times them at the builders, and `probe` watches the victims. One full block comes.
//! 3. With the attacks still on, six blocks are made and undone (`reorganization`).
//! 4. All of that stops, the costs are read, and the two split attacks have their turn (`splits`).
//!
//! [`hosts`] plays the same against a network on many machines, with the `parts` that its plan gives.
//!
//! Every wait has a limit, so a run ends with a `report` whatever becomes of the nodes.

mod attackers;
mod blocks;
mod cast;
mod class;
mod fill;
pub mod hosts;
mod leaders;
mod parts;
mod porters;
mod probe;
mod quickest;
mod reorganization;
mod report;
mod rescues;
mod splits;
mod table;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ferro_attack::Kind;
use ferro_attack::reorg::Undone;
use ferro_launcher::{Directory, NodeEntry, ScratchNetwork, cores};
use ferro_measure::PROMISED_S;
use ferro_workload::{Profile, Terrain};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::attackers::{Arsenal, Attackers};
use self::blocks::Miner;
use self::cast::Cast;
use self::class::Class;
use self::probe::Probes;
pub use self::report::Report;
use self::report::{Gates, Phases, Row};
use self::rescues::{BEFORE_BLOCK, DEADLINE_BLOCKS, Wallets};
use super::channel::funding;
use super::lookout::Lookout;
use super::stages::NodeStages;
use super::watcher::POLL_PERIOD;
use super::{Begun, LoadError, Run, closing, sender, trace};

/// The attacks of the benchmark, besides pins, cycles and the reorganization.
pub const ATTACKS: [Kind; 29] = [
    Kind::Bumps,
    Kind::BumpsUnderpaying,
    Kind::BumpsSplit,
    Kind::Orphans,
    Kind::Withhold,
    Kind::WithholdStall,
    Kind::WithholdGone,
    Kind::WithholdRoute,
    Kind::CarrierDrops,
    Kind::CarrierLies,
    Kind::FeedWithholds,
    Kind::FeedStalls,
    Kind::FeedLies,
    Kind::FeedJunk,
    Kind::FeedSlots,
    Kind::DoorSignatures,
    Kind::DoorQuotes,
    Kind::TwinSignatures,
    Kind::FlightJam,
    Kind::PushClog,
    Kind::CarrierJunk,
    Kind::LaneFlood,
    Kind::Identities,
    Kind::Bytes,
    Kind::EmptyRecords,
    Kind::CourierMemory,
    Kind::RpcSlots,
    Kind::SplitRelay,
    Kind::SplitFlush,
];

/// The attackers' head start on the first rescue, at full size and at the smallest.
const HEAD_START: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(5)];
/// In sat/vB: the filler and the attackers' baits can raise no floor this far.
pub(super) const HIGHEST_FLOOR: f64 = 10.0;
/// Attackers with few links get in first. The floods would keep them out as they keep out anyone.
const FLOODS_FOLLOW: Duration = Duration::from_millis(1_500);
/// How far into the main phase its block comes, in percent.
const BLOCK_AT_PERCENT: u32 = 60;
/// For the filler. The run goes on with pools that are not full, and fails.
const FILL_PATIENCE: Duration = Duration::from_secs(40);
/// Longer than the traffic and the attacks are ever needed after the main phase.
const OVERTIME: Duration = Duration::from_secs(120);

/// What to run.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `ferro` that runs the nodes.
    pub node_program: PathBuf,
    /// The `ferro` that runs the attackers, one process for each attack.
    pub attacker_program: PathBuf,
    /// The cores that the attackers have to themselves. If there are none, they share everyone's.
    pub attacker_cores: Vec<usize>,
    /// Whether the builders and this process get cores to themselves too. The benchmark gives them none.
    pub has_own_cores: bool,
    /// The network at full scale. Its blocks are made on request, whatever this says.
    pub network: ferro_launcher::Options,
    /// The ordinary traffic. Its duration and its rescues are not used.
    pub traffic: super::Options,
    /// For how long rescues are sent in the main phase.
    pub span: Duration,
    /// The size of the attacks, the pools and the blocks.
    pub scale_percent: u32,
    /// The attacks to run: [`ATTACKS`], for the benchmark.
    pub attacks: Vec<Kind>,
    /// Whether six blocks are undone.
    pub reorganizes: bool,
}

impl Options {
    fn scaled(&self, full: u64) -> u64 {
        scaled(full, self.scale_percent)
    }

    /// The reorganization and the split attacks have rescues too.
    fn rescues_span(&self) -> Duration {
        self.span + OVERTIME / 4
    }

    fn arsenal(&self, cast: &Cast) -> Arsenal {
        Arsenal {
            program: self.attacker_program.clone(),
            cores: self.attacker_cores.clone(),
            attacks: self.attacks.iter().map(|kind| (*kind, cast.targets(*kind))).collect(),
            scale_percent: self.scale_percent,
            lasts: HEAD_START[0] + self.span + OVERTIME,
        }
    }
}

fn scaled(full: u64, percent: u32) -> u64 {
    (full * u64::from(percent)).div_ceil(100)
}

/// The nodes that play a part, wherever they run, and the directory in which attackers find them.
struct Listing {
    directory: Directory,
    nodes: Vec<NodeEntry>,
}

/// What the phases share.
struct Bench<'a> {
    listing: &'a Listing,
    cast: &'a Cast,
    run: Arc<Run>,
    wallets: Wallets,
    miner: Miner,
    phases: Phases,
}

/// Starts a network, runs the benchmark on it, and cleans up. Dropping the future does that too.
pub async fn run(options: &Options) -> Result<Report, LoadError> {
    let mut phases = Phases::begin();
    let (network, cast) = start_network(options).await?;
    phases.end("network");
    let (directory, nodes) = (network.directory().clone(), network.nodes().to_vec());
    let listing = Listing { directory, nodes };
    let pools_filled_percent = fill::fill(&listing, &cast, FILL_PATIENCE).await?;
    funding::chill(&listing.nodes);
    phases.end("filling");

    let Begun { run, workload, feedback, mut observers, meters } =
        begin_traffic(options, &network, &cast).await?;
    run.trace.begin();
    observers.spawn(trace::note_stalls(run.clone()));
    let probes = Probes::start(&run, &network, &cast)?;
    let mut attackers = Attackers::new(options.arsenal(&cast), &listing);
    attackers.start(|kind| !is_flood(kind) && !splits::is_split(kind))?;
    let mut traffic = JoinSet::new();
    let (sending, workload) = (run.clone(), workload.with_floor(HIGHEST_FLOOR));
    traffic.spawn(async move { sender::send_all(&sending, workload, feedback).await });
    sleep(FLOODS_FOLLOW).await;
    attackers.start(is_flood)?;
    let lookout = Lookout::start(&run, POLL_PERIOD, &mut observers);
    let wallets = Wallets::new(&run, network.nodes(), &cast, lookout, attackers.informer())
        .funded(run.start, options.rescues_span());
    let miner = Miner::new(&run, &cast);
    let mut bench = Bench { listing: &listing, cast: &cast, run, wallets, miner, phases };

    let block_at = bench.main_phase(options).await;
    let victims = probes.finish(block_at);
    let lone_links = cast.lone_links(&network).await;
    let reorganization = bench.reorganize(options).await;
    bench.wallets.await_all().await;
    bench.run.is_cut_short.store(true, Ordering::Relaxed);
    let settled = timeout(Duration::from_secs_f64(PROMISED_S), traffic.join_all());
    _ = tokio::join!(attackers.stop(), settled);
    let node_stages = NodeStages::scrape(&bench.run).await;
    let ordinary = closing::take_stock(&bench.run, meters).await;
    bench.phases.end("costs");

    let splits = splits::run(&mut bench, &mut attackers).await?;
    let outcomes = bench.wallets.await_all().await.to_vec();
    let deadlines_missed = bench.miner.see_out_deadlines(&outcomes, DEADLINE_BLOCKS).await;
    bench.phases.end("deadlines");
    bench.run.recorder.flush().await?;
    outcomes.iter().for_each(|outcome| bench.run.trace.note(outcome.note(bench.run.start)));
    bench.run.trace.write(network.directory().path())?;
    let dead_nodes = (0..network.nodes().len()).filter(|node| !network.is_running(*node)).count();
    Ok(Report {
        hosts: 1,
        is_full_size: cast::is_full_size(options),
        attacker_cores: options.attacker_cores.len(),
        has_own_cores: options.has_own_cores,
        signature_extra_hashes: cast.signature_extra_hashes,
        pools_filled_percent,
        lone_links,
        rows: Row::all(outcomes.iter()),
        rows_before_block: Row::all(
            outcomes.iter().filter(|outcome| outcome.due + BEFORE_BLOCK < block_at),
        ),
        herd: Vec::new(),
        leaders: Vec::new(),
        gates: Gates::new(&outcomes, deadlines_missed, dead_nodes),
        attacks: attackers.take_reports(),
        contests_staked_sat: bench.wallets.staked_sat(),
        reorganization,
        splits,
        victims,
        node_stages,
        ordinary,
        phases: bench.phases,
    })
}

impl Bench<'_> {
    /// Sends the rescues and makes the block, and then gives the last rescues their ten seconds.
    /// Returns when the block was asked for.
    async fn main_phase(&mut self, options: &Options) -> Instant {
        let head_start = HEAD_START[usize::from(options.scale_percent < 50)];
        let (start, span) = (Instant::now() + head_start, options.span);
        let block_at = start + span * BLOCK_AT_PERCENT / 100;
        for class in Class::MAIN_PHASE {
            self.wallets.schedule(class, start..start + span, &[block_at]);
        }
        sleep_until(block_at).await;
        self.miner.mine().await;
        let promised_by = start + span + Duration::from_secs_f64(PROMISED_S);
        _ = tokio::time::timeout_at(promised_by, self.wallets.await_all()).await;
        sleep_until(start + span).await;
        self.phases.end("main");
        block_at
    }

    async fn reorganize(&mut self, options: &Options) -> Option<reorganization::Reorganization> {
        let makers = [vec![self.cast.spared_builders.start], vec![self.cast.reorganizer()]];
        match options.reorganizes {
            true => Some(reorganization::run(self, Undone::Emptied, makers, drop).await),
            false => None,
        }
    }
}

async fn start_network(options: &Options) -> Result<(ScratchNetwork, Cast), LoadError> {
    let (network, cast) = Cast::assemble(options).await?;
    if options.has_own_cores {
        cores::set_apart(network.nodes())?;
    }
    let txs = funding::of(rescues::funded_channels(options.rescues_span()));
    funding::confirm(network.nodes(), cast.block_vbytes, &txs).await?;
    Ok((network, cast))
}

fn is_flood(kind: Kind) -> bool {
    matches!(kind, Kind::Identities | Kind::Bytes | Kind::CourierMemory | Kind::RpcSlots)
}

async fn begin_traffic(
    options: &Options,
    network: &ScratchNetwork,
    cast: &Cast,
) -> Result<Begun, LoadError> {
    let duration = HEAD_START[0] + options.span + OVERTIME;
    let usual = options.traffic.profile.clone();
    let profile = Profile { duration, rescues_per_s: 0.0, exits_per_s: 0.0, ..usual };
    // The blocks are made on request, but wallets price their payments as if one came each minute.
    let terrain = Terrain {
        entry_nodes: (options.network.builders..cast.lone).collect(),
        block_vbytes: cast.block_vbytes,
        block_interval: Some(Duration::from_secs(60)),
        pool_vbytes: cast.relay_pool_vbytes,
    };
    let traffic = super::Options { profile, alone: false, ..options.traffic.clone() };
    super::begin(network.directory(), &traffic.recorded_in(network.directory()), terrain).await
}
