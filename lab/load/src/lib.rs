//! Runs a workload against real nodes, through their RPC ports, and measures them from outside.
//!
//! Each part is a task, and all of them describe what they do as [`Event`]s:
//!
//! - `sender` makes each submission when it is due, and never waits for an earlier one.
//! - `watcher` polls every builder for the packages that are being timed.
//! - `monitor` notices nodes that stop, tips that move and pools that fill, and reads new blocks.
//! - `recorder` feeds the events to the ledger and the history file, on a thread of its own.
//! - `closing` sees the deadlines out after the traffic ends, and reads the costs and final pools.
//!
//! [`spread`] makes of the same parts a run on many hosts, [`hostile`] one under every attack, and [`rush`] one
//! with herds or outages. Those two make their rescues from a `channel`, time them with the `lookout`, and report their `stages`.

mod channel;
mod closing;
pub mod hostile;
mod lookout;
mod monitor;
mod recorder;
pub mod rush;
mod sender;
pub mod spread;
mod stages;
mod survey;
mod trace;
mod watcher;

use std::io;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ferro_chain::{BlockHash, Txid};
use ferro_launcher::{Directory, NetworkError, NodeEntry, Process};
use ferro_measure::{Event, Report, Seconds, Setup};
use ferro_rpc::client::{CallError, Client};
use ferro_workload::{Profile, Terrain, Workload};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Deserialize;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::recorder::Recorder;
pub use self::survey::FIRST_COIN;
use self::watcher::Watchlist;

/// Ordinary calls in flight to one node. A stalled node would otherwise use up our sockets; the
/// calls beyond wait their turn, and that wait is charged to the node.
const MAX_CALLS_PER_NODE: usize = 256;

/// What to run.
#[derive(Clone, Debug)]
pub struct Options {
    /// The traffic.
    pub profile: Profile,
    /// The workload's seed.
    pub seed: u64,
    /// The first of [`Profile::genesis_coins`] unspent coins. Without it, the run takes the next
    /// coins that no run in the same directory has had.
    pub first_coin: Option<u32>,
    /// Whether nothing else uses or disturbs the network, which makes the checks stricter.
    pub alone: bool,
    /// Whether to ask a builder for the blocks that the last rescues need, instead of waiting.
    pub mine_at_end: bool,
    /// Whether faults are being injected. If so, a wallet that meets a full disk turns to the next
    /// node, and no package is given up until well after the last fault.
    pub outlast_faults: bool,
    /// Whether the traffic is signed with real ECDSA.
    pub signs_with_ecdsa: bool,
    /// Whether its rescues are, in any case.
    pub signs_rescues_with_ecdsa: bool,
    /// Where to write the history: the [`Setup`], then each [`Event`], as lines of JSON.
    pub history: Option<PathBuf>,
    /// Where to announce each acknowledgement: the node, and the submission's last txid.
    pub acknowledgements: Option<mpsc::UnboundedSender<(usize, Txid)>>,
    /// Whether to show progress on a terminal.
    pub show_progress: bool,
}

impl Options {
    /// The same, with a history in the network's directory unless it has another place.
    pub fn recorded_in(self, directory: &Directory) -> Self {
        let history = self.history.or_else(|| Some(directory.path().join("history.jsonl")));
        Self { history, ..self }
    }

    /// A silent run of `profile`, on a network that others may be using.
    pub fn new(profile: Profile) -> Self {
        Self {
            profile,
            seed: 1,
            first_coin: None,
            alone: false,
            mine_at_end: false,
            outlast_faults: false,
            signs_with_ecdsa: false,
            signs_rescues_with_ecdsa: false,
            history: None,
            acknowledgements: None,
            show_progress: false,
        }
    }
}

/// Why a run could not be made. A run that goes badly is a [`Report`], not an error.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The network's files could not be read.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// The list of nodes has no builder in it.
    #[error("the network has no builder")]
    NoBuilder,
    /// A node's address is not valid.
    #[error(transparent)]
    Address(#[from] CallError),
    /// Not one builder answered at the start.
    #[error("no builder answers: {0}")]
    Unreachable(CallError),
    /// The run would reach into coins that are others', or that the network lacks.
    #[error("there are not enough genesis coins left below {0} for this run")]
    OutOfCoins(u32),
    /// An attacker's process could not be started.
    #[error("cannot start an attacker: {0}")]
    Attacker(io::Error),
    /// A builder's host could not open its post.
    #[error("cannot listen at {address}: {error}")]
    Listen {
        /// The post's.
        address: std::net::SocketAddr,
        /// What went wrong.
        error: io::Error,
    },
    /// A hostile run was asked of a plan without attackers.
    #[error("no host of the plan attacks: see lab/load/README.md")]
    NoAttackers,
    /// The run that a host was to join is over.
    #[error("the run is over already: is the start time right?")]
    TooLate,
    /// A host's record cannot be merged.
    #[error("{path}: {problem}")]
    Record {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
    /// Some hosts' records were not given to the merge.
    #[error("there is no record of {}: copy it before that host goes, or give --despite-missing", .0.join(", "))]
    MissingRecords(Vec<String>),
    /// The history could not be written.
    #[error("cannot write {path}: {error}")]
    File {
        /// The file.
        path: PathBuf,
        /// What went wrong.
        error: io::Error,
    },
}

/// Offers a workload to the network that is running in `directory`, and judges what happens.
/// Dropping the future stops the traffic.
pub async fn run(directory: &Directory, options: &Options) -> Result<Report, LoadError> {
    let terrain = survey::terrain(directory, &NodeEntry::load_all(directory.path())?).await?;
    let Begun { run, workload, feedback, mut observers, meters } =
        begin(directory, options, terrain).await?;
    if options.show_progress {
        observers.spawn(show_progress(run.clone()));
    }
    sender::send_all(&run, workload, feedback).await;
    let report = closing::close(&run, options.mine_at_end, meters).await;
    observers.shutdown().await;
    run.recorder.flush().await?;
    Ok(report)
}

/// A run whose clock has started and whose nodes are being watched, with nothing sent yet.
struct Begun {
    run: Arc<Run>,
    workload: Workload,
    feedback: Inbox<sender::Feedback>,
    observers: JoinSet<()>,
    meters: Vec<Option<closing::Meter>>,
}

async fn begin(
    directory: &Directory,
    options: &Options,
    terrain: Terrain,
) -> Result<Begun, LoadError> {
    let Options { profile, seed, .. } = options;
    let entries = NodeEntry::load_all(directory.path())?;
    let builders = entries.iter().take_while(|node| node.builder).count();
    let nodes = entries.iter().map(Node::new).collect::<Result<Vec<_>, _>>()?;
    let tip = starting_tip(&nodes[..builders]).await?;

    let coins = survey::coins(directory)?;
    let reserve =
        || directory.reserve_coins("next-load-coin", coins.start, profile.genesis_coins());
    let first_coin = options.first_coin.map_or_else(reserve, Ok)?;
    let end_coin = first_coin.checked_add(profile.genesis_coins());
    let end_coin =
        end_coin.filter(|end| *end <= coins.end).ok_or(LoadError::OutOfCoins(coins.end))?;
    let workload = Workload::new(profile, &terrain, first_coin..end_coin, *seed)
        .with_ecdsa(options.signs_with_ecdsa)
        .with_ecdsa_rescues(options.signs_rescues_with_ecdsa);

    let meters = closing::read_meters(&nodes).await;
    let start = Instant::now();
    let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let setup = Setup {
        unix_us: unix_time.as_micros() as u64,
        nodes: nodes.len(),
        builders,
        tip: tip.bestblockhash,
        height: tip.blocks,
        alone: options.alone,
        seed: *seed,
        first_coin,
        profile: profile.clone(),
        terrain,
    };
    let recorder = Recorder::start(setup.clone(), options.history.as_deref())?;
    let (run, tips, feedback_inbox) = Run::new(start, setup, nodes, recorder);
    let Options { acknowledgements, outlast_faults, .. } = options.clone();
    let directory = Some(directory.path().to_owned());
    let run = Arc::new(Run { acknowledgements, outlast_faults, directory, ..run });

    let mut observers = JoinSet::new();
    (0..builders).for_each(|builder| _ = observers.spawn(watcher::watch(run.clone(), builder)));
    (0..run.nodes.len()).for_each(|node| _ = observers.spawn(monitor::monitor(run.clone(), node)));
    observers.spawn(monitor::read_blocks(run.clone(), tips));
    Ok(Begun { run, workload, feedback: feedback_inbox, observers, meters })
}

/// What the tasks of one run share. Its queues need no bounds: they carry only what our own
/// schedule gave rise to, and to block on them would make the load closed-loop.
struct Run {
    start: Instant,
    setup: Setup,
    nodes: Vec<Node>,
    recorder: Recorder,
    trace: trace::Trace,
    watchlist: Mutex<Watchlist>,
    new_tips: mpsc::UnboundedSender<(usize, BlockHash)>,
    feedback: mpsc::UnboundedSender<sender::Feedback>,
    acknowledgements: Option<mpsc::UnboundedSender<(usize, Txid)>>,
    /// Ends the traffic before its schedule does.
    is_cut_short: AtomicBool,
    outlast_faults: bool,
    /// Where the nodes are listed, if they are listed in one place.
    directory: Option<PathBuf>,
}

type Inbox<T> = mpsc::UnboundedReceiver<T>;

impl Run {
    /// Also returns where the builders' new tips come out, and what the wallets learn.
    fn new(
        start: Instant,
        setup: Setup,
        nodes: Vec<Node>,
        recorder: Recorder,
    ) -> (Self, Inbox<(usize, BlockHash)>, Inbox<sender::Feedback>) {
        let (new_tips, tips) = mpsc::unbounded_channel();
        let (feedback, feedback_inbox) = mpsc::unbounded_channel();
        let watchlist = Mutex::new(Watchlist::new(setup.builders));
        let run = Self {
            start,
            setup,
            nodes,
            recorder,
            trace: trace::Trace::default(),
            watchlist,
            new_tips,
            feedback,
            acknowledgements: None,
            is_cut_short: AtomicBool::new(false),
            outlast_faults: false,
            directory: None,
        };
        (run, tips, feedback_inbox)
    }

    fn now_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    fn watchlist(&self) -> std::sync::MutexGuard<'_, Watchlist> {
        self.watchlist.lock().expect("no task panics while it holds the watchlist")
    }

    fn running_builders(&self) -> impl Iterator<Item = usize> {
        (0..self.setup.builders).filter(|builder| self.nodes[*builder].is_running())
    }

    fn set_running(&self, node: usize, running: bool) {
        if self.nodes[node].set_running(running) {
            let at_us = self.now_us();
            self.recorder.record(Event::Liveness { at_us, node, running });
            if node < self.setup.builders {
                self.watchlist().set_running(node, running, at_us);
            }
        }
    }

    fn set_tip(&self, node: usize, asked_us: u64, hash: BlockHash) {
        if self.nodes[node].tip.send_replace(Some(hash)) != Some(hash) {
            let at_us = self.now_us();
            self.recorder.record(Event::Tip { at_us, took_us: at_us - asked_us, node, hash });
            if node < self.setup.builders {
                _ = self.new_tips.send((node, hash));
            }
        }
    }
}

/// One node, as the run knows it.
struct Node {
    client: Client,
    /// The name or address of its machine.
    host: String,
    /// Its process, if that is on this machine.
    process: Option<Process>,
    /// Whether it is known to be in a group, of which only the leader takes calls.
    is_in_group: bool,
    running: watch::Sender<bool>,
    tip: watch::Sender<Option<BlockHash>>,
    calls: Semaphore,
}

impl Node {
    fn new(entry: &NodeEntry) -> Result<Self, CallError> {
        let address = entry.rpc.trim_start_matches("http://");
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        Ok(Self {
            client: entry.client()?,
            host: host.trim_matches(['[', ']']).to_owned(),
            process: Process::find(entry),
            is_in_group: false,
            running: watch::Sender::new(true),
            tip: watch::Sender::new(None),
            calls: Semaphore::new(MAX_CALLS_PER_NODE),
        })
    }

    fn is_running(&self) -> bool {
        *self.running.borrow()
    }

    /// Returns whether that is news. Only news wakes the calls that wait for this node: to wake a
    /// large backlog at every look would leave no time to work it off.
    fn set_running(&self, running: bool) -> bool {
        self.running.send_if_modified(|known| std::mem::replace(known, running) != running)
    }

    /// Waits for `call`, unless the node is first found to have stopped: a paused node would
    /// keep us waiting for the whole timeout.
    async fn unless_stopped<T>(
        &self,
        call: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        let mut running = self.running.subscribe();
        tokio::select! {
            biased;
            result = call => result,
            _ = running.wait_for(|running| !running) => {
                Err(CallError::Unreachable("it has stopped".to_owned()))
            }
        }
    }
}

#[derive(Deserialize)]
struct ChainInfo {
    bestblockhash: BlockHash,
    blocks: u32,
}

async fn starting_tip(builders: &[Node]) -> Result<ChainInfo, LoadError> {
    let mut failure = LoadError::NoBuilder;
    for builder in builders {
        match builder.client.call("getblockchaininfo", ()).await {
            Ok(info) => return Ok(info),
            Err(error) => failure = LoadError::Unreachable(error),
        }
    }
    Err(failure)
}

async fn show_progress(run: Arc<Run>) {
    let style = ProgressStyle::with_template("{bar:20} {pos}/{len} s {wide_msg}");
    let bar = ProgressBar::new(run.setup.profile.duration.as_secs())
        .with_style(style.expect("the template is valid"))
        .with_finish(ProgressFinish::AndClear);
    let mut ticks = tokio::time::interval(Duration::from_millis(500));
    for tick in 0_u64.. {
        ticks.tick().await;
        let tally = run.recorder.read(|ledger| ledger.tally()).await;
        let elapsed = run.start.elapsed();
        let message = format!(
            "{} sent, {} accepted, {} rescued (slowest {} s), {} blocks{}",
            tally.sent_txs,
            tally.accepted_txs,
            tally.rescued,
            Seconds(tally.slowest_rescue_s),
            tally.blocks,
            if elapsed > run.setup.profile.duration { "; settling" } else { "" },
        );
        // Without a terminal there is no bar, so a log gets a line now and then.
        if bar.is_hidden() && tick % 30 == 29 {
            eprintln!("{:>4} s: {message}", elapsed.as_secs());
        }
        bar.set_position(elapsed.min(run.setup.profile.duration).as_secs());
        bar.set_message(message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node() -> Node {
        node_at(([127, 0, 0, 1], 1).into())
    }

    pub(crate) fn node_at(address: std::net::SocketAddr) -> Node {
        let entry = NodeEntry {
            name: "relay".into(),
            builder: false,
            rpc: format!("http://{address}"),
            auth: "user:password".into(),
            pid: 0,
            datadir: PathBuf::new(),
            command: Vec::new(),
        };
        Node::new(&entry).unwrap()
    }

    #[test]
    fn a_wallet_whose_node_stops_passes_over_a_groups_member() {
        let nodes = [node(), Node { is_in_group: true, ..node() }, node()];
        nodes[0].set_running(false);
        assert_eq!(sender::running_node(&nodes, 0), 2);
        nodes[2].set_running(false);
        assert_eq!(sender::running_node(&nodes, 0), 0);
    }

    #[test]
    fn calls_that_wait_for_a_node_are_woken_only_by_news_of_it() {
        let node = node();
        let call = node.running.subscribe();
        assert!(!node.set_running(true) && !call.has_changed().unwrap());
        assert!(node.set_running(false) && call.has_changed().unwrap());
    }
}
