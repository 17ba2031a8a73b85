//! The third storm: six blocks are undone, with the other attacks still on.

use std::time::Duration;

use ferro_attack::reorg::{Fork, Undone, await_tip};
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_rpc::client::CallError;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use super::Bench;
use super::class::Class;
use super::rescues::Buried;

/// For making both branches, for the old one to get around, and for the network to switch.
const PREPARATION_PATIENCE: Duration = Duration::from_secs(35);
const SPREAD_PATIENCE: Duration = Duration::from_secs(10);
const SWITCH_PATIENCE: Duration = Duration::from_secs(22);
/// Rescues are sent for this long from when the deciding block is asked for.
const RESCUES_FOR: Duration = Duration::from_secs(8);

/// What the reorganization did.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reorganization {
    /// Whether the deciding block was made.
    pub has_run: bool,
    pub undone_txs: u64,
    /// From then until the builders that nobody attacks had switched.
    #[serde(deserialize_with = "ferro_measure::or_never")]
    pub switch_s: f64,
}

pub(super) async fn run(bench: &mut Bench<'_>, undone: Undone) -> Reorganization {
    let mut report = Reorganization { has_run: false, undone_txs: 0, switch_s: f64::INFINITY };
    let client = |node: usize| bench.run.nodes[node].client.clone();
    let takes_part =
        |node: &usize| bench.run.nodes[*node].is_running() || *node == bench.cast.reorganizer();
    let [spared, relays] = [&bench.cast.spared_builders, &bench.cast.relays]
        .map(|nodes| Vec::from_iter(nodes.clone().filter(takes_part).map(client)));
    let (old, new) = (spared[0].clone(), client(bench.cast.reorganizer()));
    // From here on the reorganizer is no honest builder, for the timed ordinary traffic either.
    bench.run.watchlist().set_running(bench.cast.reorganizer(), false, bench.run.now_us());
    let buried = bench.wallets.bury(RESCUES_FOR).await;
    let prepare = async {
        let more = buried.iter().map(Buried::double_spend).collect();
        let rival = std::slice::from_ref(&new);
        Fork::prepare(&bench.listing.directory, [&old, &new], rival, undone, more).await
    };
    let fork =
        timeout(PREPARATION_PATIENCE, prepare).await.unwrap_or(Err(CallError::TimedOut.into()));
    let fork = fork.inspect_err(|error| eprintln!("the two branches were not made: {error}")).ok();
    // A node that is not on the old branch by then has less to undo, and is not waited for.
    let spread = async {
        let tip = old.call("getbestblockhash", ()).await?;
        await_tip(&[&spared[..spared.len() - 1], &relays].concat(), tip).await
    };
    _ = timeout(SPREAD_PATIENCE, spread).await;
    bench.phases.end("fork");
    let Some(fork) = fork else {
        call_off(bench).await;
        return report;
    };

    let start = Instant::now();
    bench.wallets.schedule(Class::Reorg, start..start + RESCUES_FOR, &[]);
    bench.wallets.revive(buried, start, start + SWITCH_PATIENCE);
    report.undone_txs = fork.undone_txs;
    if let Ok(Ok(tip)) = timeout(SWITCH_PATIENCE, fork.decide(&new)).await {
        let decided = Instant::now();
        report.has_run = true;
        if let Ok(Ok(())) = timeout(SWITCH_PATIENCE, await_tip(&spared, tip)).await {
            report.switch_s = decided.elapsed().as_secs_f64();
        }
    }
    bench.wallets.await_all().await;
    if !report.has_run {
        call_off(bench).await;
    }
    bench.phases.end("reorg");
    report
}

/// Gives the network one best tip again, after a reorganization that broke off. Each node would rightly keep
/// whichever of two equal branches it had first.
async fn call_off(bench: &mut Bench<'_>) {
    bench.miner.mine().await;
    _ = timeout(SWITCH_PATIENCE, outgrow(bench)).await;
}

/// If the old branch has grown meanwhile, the reorganizer must add one too,
/// or it would stay on its own for ever.
pub(super) async fn outgrow(bench: &Bench<'_>) -> Result<(), CallError> {
    let [old, new] = [bench.cast.spared_builders.start, bench.cast.reorganizer()]
        .map(|builder| &bench.run.nodes[builder].client);
    loop {
        let height: u32 = old.call("getblockcount", ()).await?;
        let tip: String = old.call("getblockhash", [height]).await?;
        let own: u32 = new.call("getblockcount", ()).await?;
        let is_undone = new.call::<Value>("getblockheader", [tip]).await?["confirmations"] == -1;
        if own > height || !is_undone {
            return Ok(());
        }
        new.call::<IgnoredAny>("generateblock", json!([FAUCET_ADDRESS, []])).await?;
    }
}
