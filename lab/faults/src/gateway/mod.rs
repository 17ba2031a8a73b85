//! Two real gateways in front of real nodes, for `ferro_check::gateway` to judge.
//!
//! - `wallets` submit, repeat, bump, abandon and read, each on one small `channel` at a time.
//! - A `proxy` before each node makes the gateways' calls late, and loses them or their replies.
//! - `saboteur` breaks the nodes and a gateway, unless something else is breaking them.
//! - `stage` holds the clients and the history, and `ending` audits the nodes.
//!
//! The benchmark's traffic goes through the first gateway, and its rescues are timed.

mod channel;
mod ending;
mod proxy;
mod saboteur;
mod stage;
mod summary;
mod wallets;

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_check::gateway::history::Entry;
use ferro_launcher::{Directory, Gateway, LocalNetwork, NodeEntry};
use serde_json::Value;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::sleep;

use self::proxy::Proxy;
use self::saboteur::{KINDS, Saboteur};
use self::stage::Stage;
pub use self::summary::summary;
use crate::witness::lock;
use crate::{Error, Plan};

/// The channels of each seed have coins of their own, far above those of the traffic.
const FIRST_COIN: u32 = 1 << 30;
const COINS_PER_SEED: u32 = 1 << 22;
const EMPTY_BLOCK_PERIOD: Duration = Duration::from_millis(700);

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
    /// With --gateway: how many nodes the gateways have
    #[arg(long, value_name = "N", default_value_t = 3, requires = "gateway")]
    #[arg(value_parser = clap::value_parser!(u8).range(2..))]
    pub fronted: u8,
    /// With --gateway: how many disks an acknowledgement takes
    #[arg(long, value_name = "N", default_value_t = 2, requires = "gateway")]
    pub copies: usize,
}

/// What a run leaves.
#[derive(Debug)]
pub struct Recording {
    /// What the wallets saw. It is also in `gateway.jsonl`.
    pub history: Vec<Entry>,
    /// Rescue times, if there was any ordinary traffic.
    pub measurements: Option<ferro_measure::Report>,
}

/// Puts gateways in front of the last nodes of the network in `dir`. If `faults` are given,
/// that network is started here and broken. Otherwise it is running, and others break it.
pub async fn run(
    program: &Path,
    dir: &Path,
    faults: Option<(&ferro_launcher::Options, &Plan)>,
    traffic: ferro_load::Options,
    options: &Options,
) -> Result<Recording, Error> {
    if faults.is_some_and(|(_, plan)| plan.kinds.iter().any(|kind| !KINDS.contains(kind))) {
        return Err(Error::Plan("with --gateway: kill, pause, partition, empty-disk or old-disk"));
    }
    let start = |(shape, _)| block_in_place(|| LocalNetwork::start(program, dir, shape));
    let network = faults.map(start).transpose()?;
    let (entries, seed) = (NodeEntry::load_all(dir)?, traffic.seed);
    let first_node = entries.len().saturating_sub(options.fronted.into());
    if entries[first_node].builder {
        return Err(Error::Plan("the gateways need more relays"));
    }
    let (mut routes, mut proxies) = (entries[first_node..].to_vec(), Vec::new());
    for (route, index) in
        routes.iter_mut().zip(0..).filter(|_| faults.is_some() || options.mishaps > 0)
    {
        let proxy = Proxy::start(&route.rpc, options.mishaps, seed << 8 | index).await?;
        route.rpc = proxy.url.clone();
        proxies.push(proxy);
    }
    let start =
        |name| block_in_place(|| Gateway::start(program, &dir.join(name), &routes, options.copies));
    let [first, mut second] = [start("gateway-0")?, start("gateway-1")?];
    let stage = Arc::new(Stage {
        builder: entries[0].client()?,
        nodes: entries[first_node..].iter().map(NodeEntry::client).collect::<Result<_, _>>()?,
        gateways: vec![patient_client(&first)?, patient_client(&second)?],
        channels: Default::default(),
        history: Default::default(),
        end: Instant::now() + traffic.profile.duration,
    });
    let saboteur = network.zip(faults).map(|(network, (_, plan))| Saboteur {
        stage: &stage,
        plan,
        network: network.into(),
        first_node,
        proxies: &proxies,
        busy: Default::default(),
    });

    let (mut observers, mut wallets) = (JoinSet::new(), JoinSet::new());
    for (gateway, client) in stage.gateways.iter().enumerate() {
        observers.spawn(wallets::follow_events(stage.clone(), gateway, client.events(None).await?));
        observers.spawn(wallets::follow_tip(stage.clone(), gateway));
    }
    let base_coin = FIRST_COIN + seed as u32 % (FIRST_COIN / COINS_PER_SEED) * COINS_PER_SEED;
    for wallet in 0..options.wallets {
        wallets.spawn(wallets::act(stage.clone(), base_coin, seed << 16 | wallet));
    }
    let sabotage = async {
        let Some(saboteur) = &saboteur else { return Ok(()) };
        tokio::try_join!(saboteur.run(seed), saboteur.harass(&mut second, 1, seed)).map(drop)
    };
    let (measurements, ()) =
        tokio::try_join!(send_traffic(&stage, dir, &entries, first.entry(), &traffic), sabotage)?;
    wallets.join_all().await;
    proxies.iter().for_each(|proxy| proxy.percent.store(0, Relaxed));
    ending::audit(&stage, base_coin).await;
    if let Some(saboteur) = &saboteur {
        ending::bury(saboteur).await?;
    }
    observers.shutdown().await;
    let history = std::mem::take(&mut *lock(&stage.history));
    write(&dir.join("gateway.jsonl"), &history)?;
    Ok(Recording { history, measurements })
}

/// A gateway answers every call in the end, so a wallet that gave up would hide how long that took.
fn patient_client(gateway: &Gateway) -> Result<ferro_rpc::client::Client, Error> {
    Ok(gateway.entry().client()?.with_timeout(Duration::from_secs(120)))
}

/// Loads a network that seems to be the builders and the gateway. With no traffic it makes empty
/// blocks instead, which move the tip and the ladders, and leave the records open to be judged.
async fn send_traffic(
    stage: &Stage,
    dir: &Path,
    entries: &[NodeEntry],
    gateway: &NodeEntry,
    traffic: &ferro_load::Options,
) -> Result<Option<ferro_measure::Report>, Error> {
    if traffic.profile.tx_per_s == 0.0 {
        while stage.is_on() {
            stage.builder.call::<Value>("generateblock", (FAUCET_ADDRESS, [(); 0])).await?;
            sleep(EMPTY_BLOCK_PERIOD).await;
        }
        return Ok(None);
    }
    let listing: Vec<_> = entries.iter().filter(|it| it.builder).chain([gateway]).collect();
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
