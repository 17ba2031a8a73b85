//! Breaks real nodes under load, and records what their clients see, for `ferro-check` to judge.
//!
//! Like the judge, this was written from the documents alone. [`watch`] records a network that
//! something else is breaking, such as one on many machines. [`inject`] starts a network here and
//! breaks it too. Either way the ordinary traffic is the benchmark's, and beside it:
//!
//! - `witness` holds the clients and writes the history.
//! - `observer` follows every node's tip and restarts, and takes pools, templates and blocks.
//! - `rivals` fights over coins: fee bumps, ladders, double spends and replacement cycles.
//! - `uncontested` tries deadlines, abandonment, quotes, comebacks and receipts.
//! - `copies` tries imports and pairing.
//! - `families` bumps a part of a package: one sibling, or one of two channels.
//! - `listener` follows every node's events.
//! - `auditor` asks nodes for what they acknowledged, and drains the network at the end.
//! - `saboteur` draws the [`Kind`]s of fault, and acts on `processes`, `disks` and `links`.
//!
//! [`gateway`] is a run of its own, for the promises of `ferro gateway`.

mod auditor;
mod copies;
mod disks;
mod families;
pub mod gateway;
mod kind;
mod links;
mod listener;
mod observer;
mod processes;
mod rivals;
mod saboteur;
mod segments;
mod uncontested;
mod witness;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ferro_check::event::{Event, Measured};
use ferro_launcher::{Directory, NetworkError};
use ferro_load::LoadError;
use ferro_measure::{Report, Violation};
use ferro_rpc::client::CallError;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub use self::kind::Kind;
use self::links::Links;
use self::processes::Processes;
use self::saboteur::Saboteur;
use self::witness::Witness;

/// How long, at the end, the nodes have to tell their last events.
const LAST_EVENTS: Duration = Duration::from_secs(60);

/// Which faults to inject.
#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// The faults to draw from [default: all that are possible here, but for mass-kill and no-handshakes]
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    pub kinds: Vec<Kind>,
    /// How many faults may be in force at once
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub at_once: u64,
    /// The mean calm before each fault
    #[arg(long, value_name = "MS", default_value_t = 1_000)]
    pub gap_ms: u64,
    /// The mean length of a pause, a full disk or a split. Silent links are closed after 7 s
    #[arg(long, value_name = "MS", default_value_t = 5_000)]
    pub silence_ms: u64,
}

/// What a run leaves.
#[derive(Debug)]
pub struct Recording {
    /// The history files.
    pub histories: Vec<PathBuf>,
    /// Rescue times and costs, as the benchmark measures them.
    pub measurements: Report,
}

/// Why a run could not be made. A broken promise is not an error, but a line in the history.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The network could not be started or found.
    #[error(transparent)]
    Network(#[from] NetworkError),
    /// The traffic could not be sent.
    #[error(transparent)]
    Load(#[from] LoadError),
    /// A node did not answer at the start.
    #[error(transparent)]
    Call(#[from] CallError),
    /// The history could not be written, or a fault could not be made.
    #[error(transparent)]
    System(#[from] io::Error),
    /// The plan asks for what cannot be done here.
    #[error("{0}")]
    Plan(&'static str),
}

/// Starts a network in `dir` with `program`, the `ferro` binary, then loads, breaks and records it.
pub async fn inject(
    program: &Path,
    dir: &Path,
    network: &ferro_launcher::Options,
    traffic: ferro_load::Options,
    plan: &Plan,
) -> Result<Recording, Error> {
    if network.builders < 2 || network.nodes <= network.builders {
        return Err(Error::Plan("forks need two builders, and wallets need a relay"));
    }
    let links = Links::take_over()?;
    let kinds = plan.kinds(links.is_some())?;
    let processes = Processes::start(program, dir, network)?;
    let witness = Witness::open(dir).await?;
    let saboteur = Saboteur::new(witness.clone(), processes, links, plan.clone(), traffic.seed);
    let sabotage = saboteur.run(&kinds, traffic.profile.duration);
    tokio::select! {
        recording = record(witness, dir, traffic, sabotage) => recording,
        error = saboteur.supervise() => Err(error),
    }
}

/// Loads and records the network that `dir` lists. All must be healed when the traffic ends.
pub async fn watch(dir: &Path, traffic: ferro_load::Options) -> Result<Recording, Error> {
    record(Witness::open(dir).await?, dir, traffic, async { Ok(()) }).await
}

async fn record(
    witness: Arc<Witness>,
    dir: &Path,
    mut traffic: ferro_load::Options,
    sabotage: impl Future<Output = Result<(), Error>>,
) -> Result<Recording, Error> {
    let (acknowledgements, mut inbox) = mpsc::unbounded_channel();
    let traffic_history = dir.join("history.jsonl");
    traffic.history = Some(traffic_history.clone());
    traffic.acknowledgements = Some(acknowledgements);
    traffic.mine_at_end = true;
    traffic.outlast_faults = true;

    let (mut observers, mut listeners) = (JoinSet::new(), JoinSet::new());
    for node in 0..witness.nodes.len() {
        observers.spawn(observer::follow(witness.clone(), node));
        observers.spawn(observer::follow_health(witness.clone(), node));
        observers.spawn(auditor::follow(witness.clone(), node));
        listeners.spawn(listener::listen(witness.clone(), node));
        observers.spawn(auditor::audit_after_restarts(witness.clone(), node));
    }
    observers.spawn(observer::take_snapshots(witness.clone()));
    observers.spawn(observer::keep_reading_blocks(witness.clone()));
    let bookkeeper = witness.clone();
    observers.spawn(async move {
        while let Some((node, txid)) = inbox.recv().await {
            bookkeeper.nodes[node].owed().push(txid);
        }
    });

    let directory = Directory::new(dir)?;
    let (measurements, (), ()) = tokio::try_join!(
        async { Ok(ferro_load::run(&directory, &traffic).await?) },
        async {
            let (duration, seed) = (traffic.profile.duration, traffic.seed);
            tokio::join!(
                rivals::fight(&witness, duration, seed),
                uncontested::run(&witness, duration, seed),
                copies::run(&witness, duration, seed),
                families::run(&witness, duration, seed)
            );
            Ok(())
        },
        sabotage,
    )?;
    witness.record(Event::Measured(verdict(&measurements)));
    auditor::drain(&witness).await;
    observers.shutdown().await;
    witness.is_over.store(true, Ordering::Relaxed);
    _ = timeout(LAST_EVENTS, listeners.join_all()).await;
    observer::read_blocks(&witness).await;
    Ok(Recording { histories: vec![traffic_history, witness.close()?], measurements })
}

/// All that fails the measurement, for the judge to answer for. The measurement takes every
/// `storage-failed` for a wrong answer. Those are left out, since the judge holds each to a fault.
fn verdict(measurements: &Report) -> Measured {
    let Report { gates, traffic, violations, .. } = measurements;
    let unwritten = traffic.refusals.get("storage-failed").copied().unwrap_or(0);
    let violations = violations.0.iter().filter_map(|(kind, (count, example))| {
        let count =
            count.saturating_sub(if *kind == Violation::WrongAnswer { unwritten } else { 0 });
        (count > 0).then(|| format!("{count} × {kind:?}, perhaps {example}"))
    });
    let violations = violations.collect();
    Measured { late: gates.late, deadlines_missed: gates.deadlines_missed, violations }
}
