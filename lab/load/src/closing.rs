//! The end of a run: the last deadlines, the costs, and where everything ended up.

use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_launcher::Process;
use ferro_measure::{Event, Ledger, PROMISED_S, Report, Usage, Violation};
use ferro_rpc::client::CallError;
use futures_util::future::join_all;
use serde::Deserialize;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::monitor::MONITOR_PERIOD;
use super::{Node, Run};

/// How long the nodes get to agree on a tip before they are held to disagree.
const AGREEMENT_PATIENCE: Duration = Duration::from_secs(30);
/// A node that takes longer to give its totals is left out of the costs.
const METER_PATIENCE: Duration = Duration::from_secs(10);

/// A node's running totals.
#[derive(Clone, Copy)]
pub(super) struct Meter {
    pub(super) cpu_us: Option<u64>,
    pub(super) received_bytes: u64,
}

/// Reads the totals of each node that answers.
pub(super) async fn read_meters(nodes: &[Node]) -> Vec<Option<Meter>> {
    #[derive(Deserialize)]
    struct NetTotals {
        totalbytesrecv: u64,
    }
    let read = async |node: &Node| {
        let client = node.client.clone().with_timeout(METER_PATIENCE);
        let totals: NetTotals = node.unless_stopped(client.call("getnettotals", ())).await.ok()?;
        let cpu_us = node.process.and_then(Process::cpu_us);
        Some(Meter { cpu_us, received_bytes: totals.totalbytesrecv })
    };
    join_all(nodes.iter().map(&read)).await
}

/// Gives the last submissions their ten seconds and their blocks, then takes stock.
pub(super) async fn close(run: &Run, mine: bool, start_meters: Vec<Option<Meter>>) -> Report {
    let promised_by = Instant::now() + Duration::from_secs_f64(PROMISED_S);
    see_out_deadlines(run, mine).await;
    sleep_until(promised_by).await;

    // Costs include connecting the last block, and leave out the large reads that follow.
    await_agreement(run).await;
    record_usage(run, start_meters).await;
    for builder in run.running_builders() {
        _ = record_pool(run, builder).await;
    }
    judge(run).await
}

/// Reads what the nodes have spent, and where the ordinary traffic ended up.
pub(super) async fn take_stock(run: &Run, meters: Vec<Option<Meter>>) -> Report {
    let patience = Duration::from_secs(5);
    _ = timeout(patience, await_agreement(run)).await;
    record_usage(run, meters).await;
    let pools = run.running_builders().map(|builder| record_pool(run, builder));
    _ = timeout(2 * patience, join_all(pools)).await;
    let polling_gap = run.watchlist().polling_gap();
    let report = run.recorder.read(move |ledger| ledger.report_under_attack(polling_gap)).await;
    with_stragglers(run, report).await
}

/// A block may come at any time, so the tips are compared and judged in one step.
pub(super) async fn judge(run: &Run) -> Report {
    let polling_gap = run.watchlist().polling_gap();
    let give_up = Instant::now() + AGREEMENT_PATIENCE;
    loop {
        let is_last_try = Instant::now() > give_up;
        let judge = move |ledger: &Ledger| {
            (ledger.tips_agree() || is_last_try).then(|| ledger.report(polling_gap))
        };
        match run.recorder.read(judge).await {
            Some(report) => return with_stragglers(run, report).await,
            None => sleep(MONITOR_PERIOD).await,
        }
    }
}

/// Adds what each node that is off the best tip says of itself.
async fn with_stragglers(run: &Run, mut report: Report) -> Report {
    let describe = async |node: usize| {
        let client = run.nodes[node].client.clone().with_timeout(METER_PATIENCE);
        match client.call::<serde_json::Value>("getblockchaininfo", ()).await {
            Ok(info) => {
                let (blocks, headers) = (&info["blocks"], &info["headers"]);
                format!("; node {node} is ready, with {blocks} blocks and {headers} headers")
            }
            Err(error) => format!("; node {node}: {error}"),
        }
    };
    if let Some((_, examples)) = report.violations.0.get_mut(&Violation::TipsDisagree)
        && let Some((_, nodes)) = run.recorder.read(Ledger::stragglers).await
    {
        examples.extend(join_all(nodes.into_iter().map(&describe)).await);
    }
    report
}

/// Waits until each rescue has confirmed or passed its deadline, or until blocks stop coming.
async fn see_out_deadlines(run: &Run, mine: bool) {
    let interval = run.setup.terrain.block_interval.unwrap_or_default();
    let progress = || run.recorder.read(|ledger| (ledger.awaits_blocks(), ledger.tally().blocks));
    while let (true, blocks) = progress().await {
        if mine && let Some(builder) = run.running_builders().next() {
            let client = &run.nodes[builder].client;
            _ = client.call::<Vec<BlockHash>>("generatetoaddress", (1, FAUCET_ADDRESS)).await;
        }
        let give_up = Instant::now() + 3 * interval + AGREEMENT_PATIENCE;
        while progress().await.1 == blocks {
            if Instant::now() > give_up {
                return;
            }
            sleep(MONITOR_PERIOD).await;
        }
    }
}

pub(super) async fn await_agreement(run: &Run) {
    let give_up = Instant::now() + AGREEMENT_PATIENCE;
    while !run.recorder.read(Ledger::tips_agree).await && Instant::now() < give_up {
        sleep(MONITOR_PERIOD).await;
    }
}

/// For one host's nodes, which may agree only because all of them are behind. They have as long to
/// get the blocks that the first has heard of as they would have to agree.
pub(super) async fn await_announced_blocks(run: &Run) {
    #[derive(Deserialize)]
    struct Heights {
        headers: u32,
    }
    let wait = async {
        let info = run.nodes[0].client.call::<Heights>("getblockchaininfo", ()).await;
        let announced = info.map_or(0, |info| info.headers);
        let is_abreast = move |ledger: &Ledger| ledger.tips_agree() && ledger.height() >= announced;
        while !run.recorder.read(is_abreast).await {
            sleep(MONITOR_PERIOD).await;
        }
    };
    let began = Instant::now();
    _ = timeout(AGREEMENT_PATIENCE, wait).await;
    eprintln!("the host waited {:.1} s for announced blocks", began.elapsed().as_secs_f64());
}

pub(super) async fn record_usage(run: &Run, start_meters: Vec<Option<Meter>>) {
    let meters = start_meters.into_iter().zip(read_meters(&run.nodes).await);
    for (node, meters) in meters.enumerate() {
        let (Some(start), Some(end)) = meters else { continue };
        run.recorder.record(Event::Usage(Usage {
            node,
            cpu_us: start.cpu_us.zip(end.cpu_us).map(|(start, end)| end.saturating_sub(start)),
            peak_memory_bytes: run.nodes[node].process.and_then(Process::peak_memory_bytes),
            received_bytes: end.received_bytes.saturating_sub(start.received_bytes),
        }));
    }
}

/// Reads a builder's pool, and then its tip, so that what has just left the pool is accounted for.
pub(super) async fn record_pool(run: &Run, builder: usize) -> Result<(), CallError> {
    let node = &run.nodes[builder];
    let txids = node.unless_stopped(node.client.call("getrawmempool", ())).await?;
    let asked_us = run.now_us();
    let tip = node.unless_stopped(node.client.call("getbestblockhash", ())).await?;
    run.set_tip(builder, asked_us, tip);
    run.recorder.record(Event::Pool { node: builder, txids });
    Ok(())
}
