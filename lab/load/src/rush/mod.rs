//! Harder loads than steady traffic, because timelocks end at block heights and machines fail together.
//!
//! Each starts a network whose blocks are made on request, and plays its part beside the ordinary traffic.
//! All its rescues have real signatures.

pub(crate) mod herd;
mod outages;
mod report;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ferro_launcher::{ScratchNetwork, cores};
use ferro_measure::PROMISED_S;
use ferro_workload::{Profile, Terrain};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use self::report::Report;
pub(crate) use self::report::{Row, Table};
use crate::channel::funding;
use crate::lookout::Lookout;
use crate::stages::NodeStages;
use crate::{Begun, LoadError, Run, closing, sender};

/// What is done to the network.
#[derive(Clone, Copy, Debug)]
pub enum Kind {
    /// Channels close all at once with each block, at four operators of uneven size.
    Herd {
        /// How many with each block.
        closes: u32,
        /// How many blocks.
        blocks: u32,
        /// So many of the last relays take no ordinary traffic. The largest operator is then the last of all.
        bystanders: usize,
    },
    /// Nodes start and wake, and then a quarter of the network vanishes during a full block.
    Outages,
}

/// What to run.
#[derive(Clone, Debug)]
pub struct Options {
    /// The load.
    pub kind: Kind,
    /// The `ferro` that runs the nodes.
    pub program: PathBuf,
    /// The network. It needs four relays. The load itself keeps to its block interval.
    pub network: ferro_launcher::Options,
    /// The ordinary traffic. Its duration and its rescues are not used.
    pub traffic: crate::Options,
    /// Whether the builders and this process get cores to themselves.
    pub has_own_cores: bool,
}

/// What a load is played on.
#[derive(Clone)]
pub(crate) struct Stage {
    pub run: Arc<Run>,
    pub lookout: Lookout,
    pub block_interval: Duration,
}

/// Starts a network, puts the load on it, and cleans up. Dropping the future does that too.
pub async fn run(options: &Options) -> Result<Report, LoadError> {
    let shape = ferro_launcher::Options { block_interval_s: 0, ..options.network.clone() };
    let mut network = ScratchNetwork::start(&options.program, shape.clone()).await?;
    if options.has_own_cores {
        cores::set_apart(network.nodes())?;
    }
    if let Kind::Herd { closes, blocks, .. } = options.kind {
        let txs = funding::of(herd::channels(closes.saturating_mul(blocks)));
        funding::confirm(network.nodes(), shape.block_vbytes, &txs).await?;
    }
    let block_interval = Duration::from_secs(options.network.block_interval_s.into());
    let relays = shape.builders..shape.nodes;
    let (intervals, entry_nodes, poll_period) = match options.kind {
        Kind::Herd { blocks, bystanders, .. } => {
            (blocks + 1, relays.start..relays.end - bystanders, herd::POLL_PERIOD)
        }
        Kind::Outages => (3, outages::steady(relays), crate::watcher::POLL_PERIOD),
    };
    let terrain = Terrain {
        entry_nodes: entry_nodes.collect(),
        block_vbytes: shape.block_vbytes,
        block_interval: Some(block_interval),
        pool_vbytes: shape.pool_vbytes.unwrap_or(u64::MAX),
    };
    let (duration, usual) = (block_interval * intervals, options.traffic.profile.clone());
    let profile = Profile { duration, rescues_per_s: 0.0, exits_per_s: 0.0, ..usual };
    let traffic = crate::Options { profile, alone: false, ..options.traffic.clone() };
    let Begun { run, workload, feedback, mut observers, meters } =
        crate::begin(network.directory(), &traffic.recorded_in(network.directory()), terrain)
            .await?;
    let (mut traffic, sending) = (JoinSet::new(), run.clone());
    traffic.spawn(async move { sender::send_all(&sending, workload, feedback).await });

    let lookout = Lookout::start(&run, poll_period, &mut observers);
    let stage = Stage { run: run.clone(), lookout, block_interval };
    let rows = match options.kind {
        Kind::Herd { closes, blocks, bystanders } => {
            let mut operators = [0, 1, 2, 3].map(|nth| shape.builders + nth);
            if bystanders > 0 {
                operators[0] = shape.nodes - 1;
            }
            herd::play(&stage, network.nodes(), operators, closes, blocks).await?
        }
        Kind::Outages => outages::play(&stage, &mut network).await?,
    };
    run.is_cut_short.store(true, Ordering::Relaxed);
    let promised = Duration::from_secs_f64(PROMISED_S);
    _ = tokio::join!(timeout(promised, traffic.join_all()), sleep(promised.min(block_interval)));
    let node_stages = NodeStages::scrape(&run).await;
    let ordinary = closing::take_stock(&run, meters).await;
    run.recorder.flush().await?;
    Ok(Report { rows, node_stages, ordinary })
}
