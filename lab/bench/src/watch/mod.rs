//! A group watches 900,000 channels, keeps their justice armed, and is cheated under the main benchmark's traffic.
//!
//! It is filled through its gateway. Then `cheats` come one at a time into the pool, and a few or very many in
//! full blocks. Every spend must be listed, and every justice must reach every builder.

mod channels;
mod cheats;

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use ferro_launcher::{Gateway, LocalNetwork, NodeEntry, Process, Scratch};
use ferro_rpc::client::Client;
use ferro_rpc::info::Status;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::process::{Child, Command};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use self::channels::{Channels, funding, hex};
use self::cheats::Cheater;

const OUTPOINTS_PER_CALL: usize = 100_000;
const CALLS_PER_BATCH: usize = 250;
const BATCHES_IN_FLIGHT: usize = 4;
/// A run that waits this long for anything has failed.
const GIVE_UP: Duration = Duration::from_secs(120);

/// The size of the run.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How many funding outpoints are watched
    #[arg(long, default_value_t = 900_000, value_parser = clap::value_parser!(u32).range(1_000..=1_000_000))]
    pub channels: u32,
    /// How many justice transactions are armed. A few channels have very many
    #[arg(long, default_value_t = 5_000_000, value_parser = clap::value_parser!(u32).range(1_000..))]
    pub armed: u32,
    /// The cheats of the last block
    #[arg(long, default_value_t = 15_000, value_parser = clap::value_parser!(u32).range(1..=50_000))]
    pub cheats: u32,
    /// How many blocks come before that, with a few cheats each
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    pub blocks: u32,
    /// Seconds between blocks
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..=600))]
    pub block_interval: u32,
    /// Ordinary transactions a second, outside bursts
    #[arg(long, default_value_t = 3_000)]
    pub rate: u32,
    /// How many builders there are
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=40))]
    pub builders: u8,
    /// Time a backup, and at the end its restore to a new group. That needs about 5 GB more of disk
    #[arg(long)]
    pub restore: bool,
    /// Decides the traffic, the channels and the cheats
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(PartialEq)]
enum Disk {
    Kept,
    Emptied,
}

/// Runs the benchmark with `program` as the nodes, the gateway and the load, and gives each finding to `say`.
pub async fn run(program: &Path, options: &Options, say: impl Fn(String)) -> anyhow::Result<()> {
    let (scratch, builders) = (Scratch::new()?, usize::from(options.builders));
    let (mut network, gateway) = start_network(program, scratch.path(), builders)?;
    let (nodes, wallet) = (network.nodes().to_vec(), gateway.entry().client()?);
    let channels = Channels::new(options, cheats::most_cheats(options));
    until_sure(&wallet).await?;
    let (_, empty_bytes) = restart_member(&mut network, Disk::Kept).await?;

    let per_s = watch_all(&wallet, options.channels).await?;
    let (_, watching_bytes) = restart_member(&mut network, Disk::Kept).await?;
    let each = watching_bytes.saturating_sub(empty_bytes) / u64::from(options.channels);
    say(format!(
        "{} outpoints watched, at {per_s:.0} a second and {each} bytes of memory each",
        options.channels
    ));

    let per_s = arm_all(&wallet, &channels, options.armed).await?;
    let (seconds, armed_bytes) = restart_member(&mut network, Disk::Kept).await?;
    let each = armed_bytes.saturating_sub(watching_bytes) / u64::from(options.armed);
    say(format!(
        "{} records armed, at {per_s:.0} a second and {each} bytes of memory each",
        options.armed
    ));
    say(format!("a member that is killed lists spends after {seconds:.1} s"));
    let (seconds, _) = restart_member(&mut network, Disk::Emptied).await?;
    say(format!("one that is emptied does after {seconds:.1} s"));

    // The traffic's records would be sent to the builders again, since the new group has a new chain.
    let (elsewhere, held) = (Scratch::new()?, (options.channels as usize, options.armed.into()));
    if options.restore {
        say(transfer(program, "backup", gateway.entry(), elsewhere.path()).await?);
    }

    let mut load = start_load(
        program,
        scratch.path(),
        [&nodes[..builders], &[gateway.entry().clone()]].concat(),
        options,
    )?;
    let mut cheater = Cheater::new(&nodes, builders, channels)?;
    cheater.run(options, &say).await?;
    ensure!(load.try_wait()?.is_none(), "the traffic has ended early");
    cheater.check_listing(&wallet).await?;
    let (seconds, _) = restart_member(&mut network, Disk::Kept).await?;
    cheater.check_listing(&nodes[nodes.len() - 1].client()?).await?;
    say(format!("killed under traffic, it lists spends after {seconds:.1} s, and has every cheat"));
    if options.restore {
        load.kill().await?;
        drop((gateway, network, scratch));
        let (_network, gateway) = start_network(program, elsewhere.path(), 1)?;
        say(transfer(program, "restore", gateway.entry(), elsewhere.path()).await?);
        let restored = holdings(&gateway.entry().client()?).await?;
        ensure!(restored == held, "of {held:?} outpoints and armed records, {restored:?} are back");
    }
    Ok(())
}

fn start_network(
    program: &Path,
    home: &Path,
    builders: usize,
) -> anyhow::Result<(LocalNetwork, Gateway)> {
    let shape = ferro_launcher::Options {
        nodes: builders + 3,
        builders,
        group: Some(3),
        block_interval_s: 0,
        ..Default::default()
    };
    block_in_place(|| {
        let network = LocalNetwork::start(program, home, &shape)?;
        let gateway = Gateway::start(program, home, &network.nodes()[builders..], 2)?;
        Ok((network, gateway))
    })
}

/// How many outpoints are watched, and how many records armed.
async fn holdings(wallet: &Client) -> anyhow::Result<(usize, u64)> {
    let node = wallet.call::<Status>("getstatus", ()).await?.node.context("no member answers")?;
    Ok((node.watched, node.records["armed"]))
}

/// Runs `ferro packages` with a file in `home`, and says what it did.
async fn transfer(
    program: &Path,
    verb: &str,
    gateway: &NodeEntry,
    home: &Path,
) -> anyhow::Result<String> {
    let (start, file) = (Instant::now(), home.join("backup"));
    let words = ["packages", verb, "--url", &gateway.rpc, "--auth", &gateway.auth];
    let output = Command::new(program).args(words).arg(&file).kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let (summary, megabytes) =
        (String::from_utf8(output.stdout)?, file.metadata()?.len() / 1_000_000);
    Ok(format!("a {verb} of {megabytes} MB takes {:.1?}: {}", start.elapsed(), summary.trim()))
}

/// Returns how many it has added a second.
async fn watch_all(wallet: &Client, count: u32) -> anyhow::Result<f64> {
    let start = Instant::now();
    for first in (0..count).step_by(OUTPOINTS_PER_CALL) {
        let outpoints = Vec::from_iter((first..count).take(OUTPOINTS_PER_CALL).map(funding));
        insist(wallet, "watchoutpoints", &[json!([outpoints])]).await?;
    }
    Ok(f64::from(count) / start.elapsed().as_secs_f64())
}

async fn arm_all(wallet: &Client, channels: &Channels, count: u32) -> anyhow::Result<f64> {
    let start = Instant::now();
    let batches = (0..count).step_by(CALLS_PER_BATCH).map(|first| async move {
        let states = (first..count).take(CALLS_PER_BATCH).map(|number| channels.state(number));
        let calls = Vec::from_iter(
            states.map(|state| json!([[hex(&state.justice)], funding(state.channel)])),
        );
        let verdicts = insist(wallet, "armpackage", &calls).await?;
        ensure!(
            verdicts.iter().all(|verdict| verdict["package_msg"] == "success"),
            "a justice is refused"
        );
        Ok(())
    });
    stream::iter(batches).buffered(BATCHES_IN_FLIGHT).try_collect::<()>().await?;
    Ok(f64::from(count) / start.elapsed().as_secs_f64())
}

/// Sends a batch until all its calls succeed, as a wallet would across an election.
async fn insist(client: &Client, method: &str, calls: &[Value]) -> anyhow::Result<Vec<Value>> {
    let deadline = Instant::now() + GIVE_UP;
    loop {
        let replies = client.batch(calls.iter().map(|params| (method, params))).await;
        match replies.and_then(|replies| replies.into_iter().map(|reply| reply.parse()).collect()) {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(20)).await,
            results => return results.context(method.to_owned()),
        }
    }
}

async fn until_sure(client: &Client) -> anyhow::Result<()> {
    insist(client, "listspends", &[json!([null, {"limit": 1}])]).await.map(drop)
}

/// Returns the seconds until it answers, and the most memory that it has needed by then.
async fn restart_member(network: &mut LocalNetwork, disk: Disk) -> anyhow::Result<(f64, u64)> {
    let index = network.nodes().len() - 1;
    until_sure(&network.nodes()[index].client()?).await?;
    network.kill(index);
    if disk == Disk::Emptied {
        std::fs::remove_dir_all(&network.nodes()[index].datadir)?;
    }
    let start = Instant::now();
    network.restart(index)?;
    until_sure(&network.nodes()[index].client()?).await?;
    let peak = Process::find(&network.nodes()[index]).and_then(Process::peak_memory_bytes);
    Ok((start.elapsed().as_secs_f64(), peak.context("the member has ended")?))
}

/// The traffic goes to the `entries` alone, since a member that does not lead would refuse its share.
fn start_load(
    program: &Path,
    home: &Path,
    entries: Vec<NodeEntry>,
    options: &Options,
) -> anyhow::Result<Child> {
    std::fs::write(home.join("nodes.json"), serde_json::to_vec(&entries)?)?;
    let seconds = (options.blocks + 1) * options.block_interval + 600;
    let flags = format!(
        "load --no-history --rate {} --seed {} --seconds {seconds}",
        options.rate, options.seed
    );
    let mut load = Command::new(program);
    load.args(flags.split(' ')).arg("--dir").arg(home).stdout(Stdio::null());
    Ok(load.kill_on_drop(true).spawn()?)
}
