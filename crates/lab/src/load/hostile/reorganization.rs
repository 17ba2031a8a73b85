//! The third storm: six full blocks are undone, with the other attacks still on.

use std::time::Duration;

use serde::Serialize;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::Bench;
use super::class::Class;
use crate::attack::reorg::{Fork, Undone, await_tip};
use crate::client::Client;

/// For making both branches, and then for the network to switch.
const PREPARATION_PATIENCE: Duration = Duration::from_secs(45);
const SWITCH_PATIENCE: Duration = Duration::from_secs(20);
/// Rescues are sent for this long from when the deciding block is asked for.
const RESCUES_FOR: Duration = Duration::from_secs(8);

/// What the reorganization did.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Reorganization {
    /// Whether the deciding block was made.
    pub has_run: bool,
    pub undone_txs: u64,
    /// From then until the builders that nobody attacks had switched.
    pub switch_s: f64,
}

pub(super) async fn run(bench: &mut Bench<'_>) -> Reorganization {
    let mut report = Reorganization { has_run: false, undone_txs: 0, switch_s: f64::INFINITY };
    let client = |node: usize| bench.run.nodes[node].client.clone();
    let spared: Vec<Client> = bench.cast.spared_builders.clone().map(client).collect();
    let followers: Vec<Client> =
        bench.cast.relays.clone().map(client).chain(spared.clone()).collect();
    let (old, new) = (spared[0].clone(), client(bench.cast.reorganizer()));
    let (directory, rival) = (bench.network.directory().clone(), new.clone());
    let prepare = apart(PREPARATION_PATIENCE, async move {
        Fork::prepare(&directory, [&old, &rival], &followers, Undone::Rushed).await.ok()
    });
    let fork = prepare.await;
    bench.phases.end("fork");
    let Some(fork) = fork else { return report };

    let start = Instant::now();
    bench.wallets.schedule(Class::Reorg, start..start + RESCUES_FOR, None);
    report.undone_txs = fork.undone_txs;
    if let Some(tip) = apart(SWITCH_PATIENCE, async move { fork.decide(&new).await.ok() }).await {
        let decided = Instant::now();
        report.has_run = true;
        if let Ok(Ok(())) = timeout(SWITCH_PATIENCE, await_tip(&spared, tip)).await {
            report.switch_s = decided.elapsed().as_secs_f64();
        }
    }
    bench.wallets.await_all().await;
    bench.phases.end("reorg");
    report
}

/// Runs `job` on a thread of its own, since parsing a full template would hold up the polls.
async fn apart<T: Send + 'static>(
    patience: Duration,
    job: impl Future<Output = Option<T>> + Send + 'static,
) -> Option<T> {
    let run = move || Handle::current().block_on(async { timeout(patience, job).await });
    spawn_blocking(run).await.ok()?.ok()?
}
