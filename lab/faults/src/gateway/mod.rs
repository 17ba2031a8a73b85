//! Two real gateways in front of a real group or a lone node, for `ferro_check::gateway` to judge.
//!
//! - Wallets submit, repeat, bump, abandon and read. They are `sharing` each `shared_channel`.
//! - `streams` follows each gateway's tip and events.
//! - A `proxy` before each node makes the gateways' calls late, and loses them or their replies.
//! - `saboteur` breaks the nodes and a gateway, unless something else is breaking them.
//! - A wide run has more [`Part`]s: `troubles`, wrong `clocks`, `blocks` that are undone, and `readers`.
//! - `stage` holds the clients and the history, and `ending` settles every record.
//!
//! The benchmark's traffic goes through the first gateway, and its rescues are timed.

mod blocks;
mod clocks;
mod ending;
mod members;
mod proxy;
mod readers;
mod saboteur;
mod shared_channel;
mod sharing;
mod stage;
mod streams;
mod summary;
mod troubles;

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use clap::ValueEnum;
use ferro_check::gateway::history::Entry;
use ferro_launcher::{Directory, Gateway, LocalNetwork, NodeEntry};
use ferro_rpc::unix_us;
use futures_util::future::try_join_all;
use tokio::task::{JoinSet, block_in_place};

use self::clocks::Clocks;
use self::proxy::Proxy;
use self::saboteur::{GROUP_KINDS, LONE_KINDS, Saboteur};
use self::sharing::Book;
use self::stage::Stage;
pub use self::summary::summary;
use crate::links::Links;
use crate::processes::placement;
use crate::witness::lock;
use crate::{Error, Kind, Plan};

/// The channels of each seed have coins of their own, far above those of the traffic.
const FIRST_COIN: u32 = 1 << 30;
const COINS_PER_SEED: u32 = 1 << 22;
/// Each way. A gateway leaves a read to one node for 25 ms.
const FAR: Duration = Duration::from_millis(30);

/// What is particular to a run with gateways.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "gateways")]
pub struct Options {
    /// With --gateway: how many in 100 of the calls to a node are late, or lost, or lose their reply
    #[arg(long, value_name = "N", default_value_t = 10, requires = "gateway")]
    #[arg(value_parser = clap::value_parser!(u32).range(0..=100))]
    pub mishaps: u32,
    /// With --gateway: how many wallets submit, bump, abandon and read at random
    #[arg(long, value_name = "N", default_value_t = 32, requires = "gateway")]
    pub wallets: u64,
    /// With --gateway: how many uneven channels the wallets share
    #[arg(long, value_name = "N", default_value_t = 200, requires = "gateway")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub channels: u32,
    /// With --gateway and no --group: how many nodes the gateways have. Several are made a group
    #[arg(long, value_name = "N", default_value_t = 3, requires = "gateway")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..))]
    pub fronted: u8,
    /// With --gateway: how many disks an acknowledgement takes, if more than a majority
    #[arg(long, value_name = "N", requires = "gateway")]
    pub copies: Option<usize>,
    /// With --gateway and --rate 0: add these parts to the run, or all if none is named
    #[arg(long, value_name = "PART", num_args = 0.., value_delimiter = ',', requires = "gateway")]
    pub wide: Option<Vec<Part>>,
}

/// What a wide run adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Part {
    /// The clocks of the gateways and their nodes are up to an hour off, and jump. Needs libfaketime
    Clocks,
    /// The first channels' records take 380 KB each
    LargeRecords,
    /// One node is 60 ms nearer than the others, and is mostly cut off from its peers
    StaleNode,
    /// Blocks confirm all that is pooled, and are undone
    Reorgs,
    /// Backups are taken through a gateway, and old ones are restored
    Backups,
    /// Clients read the chain, and their own payments
    Reads,
}

impl Options {
    fn parts(&self) -> Vec<Part> {
        match self.wide.as_deref() {
            Some([]) => Part::value_variants().to_vec(),
            named => named.unwrap_or_default().to_vec(),
        }
    }
}

/// What a run leaves.
#[derive(Debug)]
pub struct Recording {
    /// What the wallets saw. It is also in `gateway.jsonl`.
    pub history: Vec<Entry>,
    /// Rescue times, if there was any ordinary traffic.
    pub measurements: Option<ferro_measure::Report>,
}

/// Puts gateways in front of the last nodes of the network in `dir`. If a `plan` is given, that
/// network is started here and broken. Otherwise it is running, and others break it.
pub async fn run(
    program: &Path,
    dir: &Path,
    shape: &ferro_launcher::Options,
    plan: Option<&Plan>,
    traffic: ferro_load::Options,
    options: &Options,
) -> Result<Recording, Error> {
    let (parts, seed) = (options.parts(), traffic.seed);
    let fronted = shape.group.unwrap_or(options.fronted.into());
    let kinds = if fronted > 1 { GROUP_KINDS } else { LONE_KINDS };
    check(plan, kinds, options, &traffic)?;
    let shape =
        ferro_launcher::Options { group: (fronted > 1).then_some(fronted), ..shape.clone() };
    let links = if plan.is_some() { Links::take_over()? } else { None };
    let has_wrong_clocks = parts.contains(&Part::Clocks);
    let server = if has_wrong_clocks { clocks::wrap(program, dir)? } else { program.to_owned() };
    let network = plan.map(|_| start_network(&server, dir, &shape, links.is_some())).transpose()?;
    let entries = NodeEntry::load_all(dir)?;
    let first_node = entries.len().saturating_sub(fronted);
    let nodes = &entries[first_node..];
    if nodes[0].builder {
        return Err(Error::Plan("the gateways need more relays"));
    }
    let (routes, proxies) = match plan.is_some() || options.mishaps > 0 {
        true => interpose(nodes, options, seed).await?,
        false => (nodes.to_vec(), Vec::new()),
    };
    let copies = options.copies.unwrap_or(fronted / 2 + 1);
    let start = |name| block_in_place(|| Gateway::start(&server, &dir.join(name), &routes, copies));
    let [first, mut second] = [start("gateway-0")?, start("gateway-1")?];
    let stage = set_stage(&entries[0], [first.entry(), second.entry()], nodes, options, seed)?;
    let saboteur = network.zip(plan).map(|(network, plan)| Saboteur {
        stage: &stage,
        plan,
        kinds: if plan.kinds.is_empty() { kinds.to_vec() } else { plan.kinds.clone() },
        links,
        network: network.into(),
        first_node,
        proxies: &proxies,
        gateway: first.entry(),
        busy: Default::default(),
    });

    let mut observers = observe(&stage).await?;
    let settling_since_us = (traffic.profile.tx_per_s > 0.0).then(unix_us);
    let book = sharing::open(&stage, options.channels).await;
    stage.begin(traffic.profile.duration);
    let wallets = start_wallets(&stage, &book, options.wallets, seed);
    let sabotage = async {
        let Some(it) = &saboteur else { return Ok(()) };
        tokio::try_join!(
            it.run(seed),
            it.harass(&mut second, 1, seed),
            it.trouble(program, dir, seed)
        )
        .map(drop)
    };
    let (measurements, ()) =
        tokio::try_join!(send_traffic(&stage, dir, &entries, first.entry(), &traffic), sabotage)?;
    wallets.join_all().await;
    proxies.iter().for_each(|proxy| proxy.percent.store(0, Relaxed));
    conclude(&stage, &book, saboteur.as_ref(), settling_since_us).await?;
    observers.shutdown().await;
    let history = std::mem::take(&mut *lock(&stage.history));
    write(&dir.join("gateway.jsonl"), &history)?;
    Ok(Recording { history, measurements })
}

/// To drop packets, each node needs an address of its own.
fn start_network(
    program: &Path,
    dir: &Path,
    shape: &ferro_launcher::Options,
    drops_packets: bool,
) -> Result<LocalNetwork, Error> {
    let placements: Vec<_> = (0..shape.nodes).map(placement).collect();
    Ok(block_in_place(|| match drops_packets {
        true => LocalNetwork::start_at(program, dir, shape, &placements),
        false => LocalNetwork::start(program, dir, shape),
    })?)
}

fn set_stage(
    builder: &NodeEntry,
    gateways: [&NodeEntry; 2],
    nodes: &[NodeEntry],
    options: &Options,
    seed: u64,
) -> Result<Arc<Stage>, Error> {
    let (parts, processes) = (options.parts(), gateways.into_iter().chain(nodes));
    Ok(Arc::new(Stage {
        builder: builder.client()?,
        nodes: nodes.iter().map(NodeEntry::client).collect::<Result<_, _>>()?,
        patient_nodes: nodes.iter().map(patient_client).collect::<Result<_, _>>()?,
        gateways: gateways.into_iter().map(patient_client).collect::<Result<_, _>>()?,
        clocks: parts.contains(&Part::Clocks).then(|| Clocks::new(processes)),
        parts,
        base_coin: FIRST_COIN + seed as u32 % (FIRST_COIN / COINS_PER_SEED) * COINS_PER_SEED,
        is_nearest_isolated: false.into(),
        records: Default::default(),
        lost_payment: Default::default(),
        confirmed_until_us: Default::default(),
        history: Default::default(),
        end: Default::default(),
    }))
}

/// Audits what is left, once the wallets and the faults have stopped. With `settling_since_us`, the
/// traffic's blocks have been settling records all along.
async fn conclude(
    stage: &Stage,
    book: &Mutex<Book>,
    saboteur: Option<&Saboteur<'_>>,
    settling_since_us: Option<u64>,
) -> Result<(), Error> {
    if let Some(saboteur) = saboteur {
        try_join_all((0..stage.nodes.len()).map(|node| saboteur.check_pulse(node))).await?;
    }
    sharing::audit(stage, book).await;
    let Some(saboteur) = saboteur else { return Ok(()) };
    stage.record(Entry::Mined { at_us: settling_since_us.unwrap_or_else(unix_us) });
    ending::bury(saboteur).await
}

fn check(
    plan: Option<&Plan>,
    possible: &[Kind],
    options: &Options,
    traffic: &ferro_load::Options,
) -> Result<(), Error> {
    if plan.is_some_and(|plan| plan.kinds.iter().any(|kind| !possible.contains(kind))) {
        return Err(Error::Plan(
            "with --gateway: kill, pause, full-disk or isolation. For a group also partition, \
             one-way-partition, empty-disk, old-disk or amnesia",
        ));
    }
    if !options.parts().is_empty() && (plan.is_none() || traffic.profile.tx_per_s > 0.0) {
        return Err(Error::Plan("--wide needs --rate 0, and a network of its own"));
    }
    Ok(())
}

/// Puts a proxy before each node, and returns how to call the nodes through those.
async fn interpose(
    nodes: &[NodeEntry],
    options: &Options,
    seed: u64,
) -> io::Result<(Vec<NodeEntry>, Vec<Arc<Proxy>>)> {
    let (mut routes, mut proxies) = (nodes.to_vec(), Vec::new());
    for (index, route) in routes.iter_mut().enumerate() {
        let is_far = options.parts().contains(&Part::StaleNode) && index != stage::NEAREST;
        let distance = FAR * is_far.into();
        let proxy =
            Proxy::start(&route.rpc, distance, options.mishaps, seed << 8 | index as u64).await?;
        route.rpc = proxy.url.clone();
        proxies.push(proxy);
    }
    Ok((routes, proxies))
}

/// Starts to follow each gateway's events and tip.
async fn observe(stage: &Arc<Stage>) -> Result<JoinSet<()>, Error> {
    let mut observers = JoinSet::new();
    for (gateway, client) in stage.gateways.iter().enumerate() {
        observers.spawn(streams::follow_events(stage.clone(), gateway, client.events(None).await?));
        observers.spawn(streams::follow_tip(stage.clone(), gateway));
    }
    Ok(observers)
}

/// Starts the clients that end by themselves, when the time is up.
fn start_wallets(
    stage: &Arc<Stage>,
    book: &Arc<Mutex<Book>>,
    count: u64,
    seed: u64,
) -> JoinSet<()> {
    let mut wallets = JoinSet::new();
    for seed in (0..count).map(|wallet| seed << 16 | wallet) {
        wallets.spawn(sharing::act(stage.clone(), book.clone(), seed));
    }
    if stage.has(Part::Reads) {
        wallets
            .extend((0..stage.nodes.len()).map(|node| readers::follow_node(stage.clone(), node)));
        for gateway in 0..stage.gateways.len() {
            wallets.spawn(readers::follow_height(stage.clone(), gateway));
            wallets.spawn(readers::follow_lost_payment(stage.clone(), gateway));
            wallets.spawn(readers::pay(stage.clone(), gateway));
        }
    }
    wallets
}

/// A gateway answers every call in the end, so a wallet that gave up would hide how long that took.
fn patient_client(server: &NodeEntry) -> Result<ferro_rpc::client::Client, Error> {
    Ok(server.client()?.with_timeout(Duration::from_secs(120)))
}

/// Loads a network that seems to be the builders and the gateway. With no traffic it only makes blocks.
async fn send_traffic(
    stage: &Stage,
    dir: &Path,
    entries: &[NodeEntry],
    gateway: &NodeEntry,
    traffic: &ferro_load::Options,
) -> Result<Option<ferro_measure::Report>, Error> {
    if traffic.profile.tx_per_s == 0.0 {
        blocks::make(stage, traffic.seed).await?;
        return Ok(None);
    }
    let listing: Vec<_> = entries.iter().filter(|entry| entry.builder).chain([gateway]).collect();
    let listing = serde_json::to_vec(&listing).map_err(io::Error::from)?;
    fs::write(gateway.datadir.join("nodes.json"), listing)?;
    fs::copy(dir.join("network.toml"), gateway.datadir.join("network.toml"))?;
    let traffic = ferro_load::Options { mine_at_end: true, ..traffic.clone() };
    Ok(Some(ferro_load::run(&Directory::new(&gateway.datadir)?, &traffic).await?))
}

fn write(path: &Path, history: &[Entry]) -> io::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for entry in history {
        serde_json::to_writer(&mut file, entry)?;
        writeln!(file)?;
    }
    file.flush()
}
