//! The phase of the two split attacks, one after the other, with no other traffic.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_attack::Kind;
use ferro_chain::{COIN_SAT, Tx};
use ferro_rpc::client::Client;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Bench;
use super::attackers::Attackers;
use super::class::Class;
use super::rescues::{DEADLINE_BLOCKS, Rescue};
use crate::LoadError;
use crate::channel::Path;
use crate::channel::RESCUE_RATE;
use crate::monitor::PoolInfo;

/// When the first and the last free junk is on its way, from the attacker's start.
const FREE_RELAY: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(7)];
/// The least and the most that a flush gets to raise the floors, from its start or from a block.
const FLUSHING: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(25)];
/// For how long rescues are sent once it has, and how long each try gets before the next block.
const RESCUES_FOR: Duration = Duration::from_secs(2);
const CALL_PATIENCE: Duration = Duration::from_secs(3);

/// What the split attacks achieved, beside the times of their classes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Splits {
    /// What the median relay received from its peers while the free junk was sent.
    pub relayed_bytes: Option<u64>,
    /// The floor of the node without a courier in sat/vB, as each block's rescues were sent.
    pub floors: Vec<f64>,
    /// For the paths that start under the relays' floor: within how many blocks all of their
    /// rescues confirmed, if within three.
    pub blocks: BTreeMap<Path, Option<u32>>,
}

pub(super) fn is_split(kind: Kind) -> bool {
    matches!(kind, Kind::SplitRelay | Kind::SplitFlush)
}

pub(super) async fn run(
    bench: &mut Bench<'_>,
    attackers: &mut Attackers<'_>,
) -> Result<Splits, LoadError> {
    let mut splits = Splits::default();
    if attackers.start(|kind| kind == Kind::SplitRelay)? {
        splits.relayed_bytes = free_relay(bench).await;
        attackers.stop().await;
        bench.phases.end("split-relay");
    }
    if attackers.start(|kind| kind == Kind::SplitFlush)? {
        flush(bench, &mut splits).await;
        attackers.stop().await;
        bench.phases.end("split-flush");
    }
    Ok(splits)
}

async fn free_relay(bench: &mut Bench<'_>) -> Option<u64> {
    let (start, relays) = (Instant::now(), clients(bench, bench.cast.relays.clone()));
    bench.wallets.schedule(Class::SplitRelay, start + FREE_RELAY[0]..start + FREE_RELAY[1], &[]);
    let before = received_bytes(&relays).await;
    sleep_until(start + FREE_RELAY[1] + Duration::from_secs(1)).await;
    let totals = before.into_iter().zip(received_bytes(&relays).await);
    let mut rises: Vec<u64> = totals.filter_map(|(then, now)| now?.checked_sub(then?)).collect();
    rises.sort_unstable();
    rises.get(rises.len() / 2).copied()
}

/// Rescues by courier are timed. The others are sent again before each block, as a wallet would.
async fn flush(bench: &mut Bench<'_>, splits: &mut Splits) {
    let watched = clients(bench, [bench.cast.gossiper, bench.cast.relay(0)].into_iter());
    let (base, mut waiting) = (bench.miner.height().await, Vec::<([Tx; 2], Rescue)>::new());
    splits.blocks = [Path::Gossip, Path::Raw].map(|path| (path, None)).into();
    for round in 0..DEADLINE_BLOCKS {
        splits.floors.push(await_floor(&watched).await);
        let span = Instant::now()..Instant::now() + RESCUES_FOR;
        if round == 0 {
            let by_courier = bench.wallets.draw(Class::SplitFlush, Path::Courier, span.clone());
            by_courier.into_iter().for_each(|rescue| bench.wallets.play(rescue));
            for path in [Path::Gossip, Path::Raw] {
                let rescues = bench.wallets.draw(Class::SplitFlush, path, span.clone());
                waiting.extend(rescues.into_iter().map(|rescue| (rescue.uncontested(), rescue)));
            }
        }
        let tries = waiting.iter().map(|(txs, rescue)| timeout(CALL_PATIENCE, rescue.submit(txs)));
        tokio::join!(join_all(tries), sleep_until(span.end), bench.wallets.await_all());
        bench.miner.mine().await;

        let children = waiting.iter().map(|(txs, _)| txs[1].txid()).collect();
        let (confirmed, height) =
            (bench.miner.confirmations(children).await, bench.miner.height().await);
        waiting.retain(|(txs, _)| !confirmed.contains_key(&txs[1].txid()));
        for (path, blocks) in &mut splits.blocks {
            if waiting.iter().all(|(_, rescue)| rescue.path != *path) {
                blocks.get_or_insert(height - base);
            }
        }
        if waiting.is_empty() {
            return;
        }
    }
}

/// Waits until the floors of `nodes` are above a rescue, and returns that of the first.
async fn await_floor(nodes: &[Client]) -> f64 {
    let floor = async |node: &Client| {
        let pool = node.call::<PoolInfo>("getmempoolinfo", ()).await;
        pool.map_or(0.0, |pool| pool.mempoolminfee * COIN_SAT as f64 / 1000.0)
    };
    let start = Instant::now();
    sleep(FLUSHING[0]).await;
    loop {
        let floors = join_all(nodes.iter().map(&floor)).await;
        let is_flushed = floors.iter().all(|floor| *floor > 2.0 * RESCUE_RATE as f64);
        if is_flushed || start.elapsed() > FLUSHING[1] {
            return floors[0];
        }
        sleep(Duration::from_millis(100)).await;
    }
}

async fn received_bytes(nodes: &[Client]) -> Vec<Option<u64>> {
    let read = async |node: &Client| {
        node.call::<Value>("getnettotals", ()).await.ok()?["totalbytesrecv"].as_u64()
    };
    join_all(nodes.iter().map(&read)).await
}

fn clients(bench: &Bench<'_>, nodes: impl Iterator<Item = usize>) -> Vec<Client> {
    nodes.map(|node| bench.run.nodes[node].client.clone().with_timeout(CALL_PATIENCE)).collect()
}
