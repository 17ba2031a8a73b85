//! The third storm: six blocks are undone, with the other attacks still on.

use std::time::Duration;

use ferro_attack::AttackError;
use ferro_attack::reorg::{OldBranch, Undone, await_tip};
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_rpc::client::{CallError, Client};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout, timeout_at};

use super::class::Class;
use super::rescues::Buried;
use super::{Bench, quickest};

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

/// The builders that may make the old branch, and the new. The quickest of each is asked.
pub(super) type Makers = [Vec<usize>; 2];

/// `note` is given the builder that is about to be set back.
pub(super) async fn run(
    bench: &mut Bench<'_>,
    undone: Undone,
    [olds, news]: Makers,
    note: impl FnOnce(usize),
) -> Reorganization {
    let mut report = Reorganization { has_run: false, undone_txs: 0, switch_s: f64::INFINITY };
    let run = bench.run.clone();
    let client = |node: usize| run.nodes[node].client.clone();
    let [spared, relays] = [&bench.cast.spared_builders, &bench.cast.relays]
        .map(|nodes| Vec::from_iter(nodes.clone().filter(|node| run.nodes[*node].is_running())));
    let buried = bench.wallets.bury(RESCUES_FOR).await;
    let prepare = async {
        let old = quickest::at_height(&run, olds, bench.miner.height().await).await;
        let name = |node: usize| &bench.listing.nodes[node].name;
        eprintln!("{} makes the old branch", name(old));
        let more = buried.iter().map(Buried::double_spend).collect();
        let branch = OldBranch::grow(&bench.listing.directory, &client(old), undone, more).await?;
        let others = news.into_iter().filter(|builder| *builder != old);
        let (new, tip) = (quickest::at_height(&run, others, branch.height()).await, branch.tip);
        eprintln!("{} makes the new branch", name(new));
        note(new);
        bench.wallets.set_reorganizer(new);
        bench.miner.set_reorganizer(new);
        // From here on the reorganizer is no honest builder, for the timed ordinary traffic either.
        run.watchlist().set_running(new, false, run.now_us());
        Ok::<_, AttackError>((branch.rival(&client(new)).await?, tip, new))
    };
    let fork =
        timeout(PREPARATION_PATIENCE, prepare).await.unwrap_or(Err(CallError::TimedOut.into()));
    let fork = fork.inspect_err(|error| eprintln!("the two branches were not made: {error}")).ok();
    if let Some((_, tip, new)) = &fork {
        // A node that is not on the old branch by then has less to undo, and is not waited for.
        let followers = spared.iter().chain(&relays).copied().filter(|node| node != new);
        _ = timeout(SPREAD_PATIENCE, await_tip(&Vec::from_iter(followers.map(client)), *tip)).await;
    }
    bench.phases.end("fork");
    let Some((fork, _, new)) = fork else {
        call_off(bench).await;
        return report;
    };

    let start = Instant::now();
    bench.wallets.schedule(Class::Reorg, start..start + RESCUES_FOR, &[]);
    bench.wallets.revive(buried, start, start + SWITCH_PATIENCE);
    report.undone_txs = fork.undone_txs;
    if let Ok(Ok(tip)) = timeout(SWITCH_PATIENCE, fork.decide(&client(new))).await {
        let decided = Instant::now();
        report.has_run = true;
        let spared = Vec::from_iter(spared.into_iter().map(client));
        let switch = async {
            await_tip(&spared, tip)
                .await
                .map_or(f64::INFINITY, |()| decided.elapsed().as_secs_f64())
        };
        let (switch_s, ()) = tokio::join!(timeout(SWITCH_PATIENCE, switch), outgrow(bench));
        report.switch_s = switch_s.unwrap_or(f64::INFINITY);
    }
    // Rescues that are late must not hold up those that follow.
    _ = timeout_at(start + SWITCH_PATIENCE, bench.wallets.await_all()).await;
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
    outgrow(bench).await;
}

/// If the old branch has grown meanwhile, the reorganizer must add one too,
/// or it would stay on its own for ever.
pub(super) async fn outgrow(bench: &Bench<'_>) {
    let Some(new) = bench.wallets.reorganizer() else { return };
    let outgrow = async {
        let others = bench.cast.spared_builders.clone().filter(|builder| *builder != new);
        let old = quickest::at_height(&bench.run, others, bench.miner.height().await).await;
        add_blocks([old, new].map(|builder| &bench.run.nodes[builder].client)).await
    };
    _ = timeout(SWITCH_PATIENCE, outgrow).await;
}

async fn add_blocks([old, new]: [&Client; 2]) -> Result<(), CallError> {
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
