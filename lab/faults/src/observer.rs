//! Tips, restarts, health, pools, templates and blocks.

use std::io::ErrorKind;
use std::iter::once;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use ferro_chain::{BlockHash, Txid};
use ferro_check::event::{Block, Event, Sighting};
use ferro_rpc::client::{CallError, RpcError};
use serde::Deserialize;
use serde_json::json;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::auditor;
use crate::witness::{Witness, lock};

const TIP_PERIOD: Duration = Duration::from_millis(50);
const SNAPSHOT_PERIOD: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
struct Template {
    previousblockhash: BlockHash,
    transactions: Vec<TemplateEntry>,
}

#[derive(Deserialize)]
struct TemplateEntry {
    txid: Txid,
    fee: i64,
}

#[derive(Deserialize)]
struct Health {
    status: String,
}

/// Follows one node for ever. A pool is most likely to be wrong just after a restart or a
/// reorganization, so each of those is followed by a snapshot.
pub(crate) async fn follow(witness: Arc<Witness>, node: usize) {
    let (mut shown, mut was_running) = (None, true);
    loop {
        sleep(TIP_PERIOD).await;
        let asked_us = witness.now_us();
        let answer = witness.tip(node).await;
        let at_us = witness.now_us();
        let running =
            answer.as_ref().map_or_else(|error| was_running && !error.node_is_down(), |_| true);
        if std::mem::replace(&mut was_running, running) != running {
            witness.record(Event::Liveness { at_us, node, running });
        }
        let absence = &witness.nodes[node].absent_us;
        let hash = match answer {
            Ok(hash) => hash,
            Err(
                CallError::NotConnected(_) | CallError::PortClosed(_) | CallError::Unreachable(_),
            ) if port_is_closed(&witness.nodes[node].address).await => {
                *lock(absence) = Some(at_us);
                continue;
            }
            Err(_) => continue,
        };
        witness.want(hash, node);
        let sighting = Sighting { at_us, took_us: at_us - asked_us, node, hash };
        let absent_us = *lock(absence);
        let deserves_a_look = match absent_us {
            // There is no telling which of two processes answered.
            Some(absent_us) if absent_us >= asked_us => continue,
            Some(absent_us) => {
                lock(absence).take_if(|latest| *latest == absent_us);
                witness.record(Event::Returned { sighting, absent_us });
                witness.nodes[node].returned.notify_one();
                true
            }
            None if shown == Some(hash) => false,
            None => {
                witness.record(Event::Tip(sighting));
                is_stale(&witness, node, shown).await
            }
        };
        shown = Some(hash);
        if deserves_a_look {
            take_snapshot(&witness, node).await;
        }
    }
}

async fn port_is_closed(address: &str) -> bool {
    let attempt = timeout(Duration::from_secs(1), TcpStream::connect(address)).await;
    matches!(attempt, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
}

async fn is_stale(witness: &Witness, node: usize, hash: Option<BlockHash>) -> bool {
    let header = witness.nodes[node].client.call::<serde_json::Value>("getblockheader", [hash]);
    header.await.is_ok_and(|header| header["confirmations"] == -1)
}

/// Records each change of a node's health, for ever.
pub(crate) async fn follow_health(witness: Arc<Witness>, node: usize) {
    let mut shown = None;
    loop {
        sleep(TIP_PERIOD).await;
        let Some(health) = read_health(&witness, node).await else { continue };
        if shown.replace(health.clone()).as_ref() != Some(&health) {
            witness.record(Event::Health { node, status: health.0, answering: health.1 });
        }
    }
}

/// A node's health, and whether it answers about the chain, if that was the same before and after.
/// All three answers must come from one process.
async fn read_health(witness: &Witness, node: usize) -> Option<(String, bool)> {
    let is_answering = async || match witness.tip(node).await {
        Ok(_) => Some(true),
        Err(CallError::Rpc(RpcError { code: RpcError::WARMING_UP, .. })) => Some(false),
        Err(_) => None,
    };
    let restarts = || *lock(&witness.nodes[node].restarts);
    let (life, before) = (restarts(), is_answering().await?);
    let page = witness.nodes[node].client.page("/health").await.ok()?;
    let Health { status } = serde_json::from_slice(&page).ok()?;
    (is_answering().await? == before && restarts() == life).then_some((status, before))
}

/// Looks at each node in turn, for ever.
pub(crate) async fn take_snapshots(witness: Arc<Witness>) {
    for node in (0..witness.nodes.len()).cycle() {
        sleep(SNAPSHOT_PERIOD).await;
        take_snapshot(&witness, node).await;
        auditor::audit_some(&witness, node).await;
    }
}

async fn take_snapshot(witness: &Witness, node: usize) -> Option<()> {
    let client = &witness.nodes[node].client;
    let (tip, mut replies) = witness.at_one_tip(node, once(("getrawmempool", json!([])))).await?;
    witness.record(Event::Pool { node, tip: Some(tip), txids: replies.pop()?.parse().ok()? });

    let request = [json!({"rules": ["segwit"]})];
    let Template { previousblockhash: previous, transactions } =
        client.call("getblocktemplate", request).await.ok()?;
    witness.want(previous, node);
    let txs = transactions.into_iter().map(|entry| (entry.txid, entry.fee)).collect();
    witness.record(Event::Template { node, previous, txs });

    let metrics = client.metrics().await.ok()?.0;
    let read = |name| metrics.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    let fee_gain_sat = read("ferro_replacement_fee_gain_sat_total")?;
    let bytes = read("ferro_replacement_bytes_total")?;
    witness.record(Event::Replacements { node, fee_gain_sat, bytes });
    Some(())
}

pub(crate) async fn keep_reading_blocks(witness: Arc<Witness>) {
    loop {
        sleep(TIP_PERIOD).await;
        read_blocks(&witness).await;
    }
}

/// Records the wanted blocks and their ancestors. One that no node can give now stays wanted.
pub(crate) async fn read_blocks(witness: &Witness) {
    let mut unread: Vec<_> = lock(&witness.blocks).wanted.clone().into_iter().collect();
    while let Some((hash, node)) = unread.pop() {
        if lock(&witness.blocks).recorded.contains(&hash) {
            continue;
        }
        let Some(block) = read_block(witness, hash, node).await else { continue };
        if block.height > witness.start_height + 1 {
            witness.want(block.previous, node);
            unread.push((block.previous, node));
        }
        witness.record(Event::Block(block));
        let mut blocks = lock(&witness.blocks);
        blocks.wanted.remove(&hash);
        blocks.recorded.insert(hash);
    }
}

/// A block with its timestamp.
#[derive(serde::Deserialize)]
struct Dated {
    #[serde(flatten)]
    block: Block,
    time: u32,
}

async fn read_block(witness: &Witness, hash: BlockHash, first: usize) -> Option<Block> {
    for node in witness.nodes.iter().cycle().skip(first).take(witness.nodes.len()) {
        if let Ok(Dated { block, time }) = node.client.call("getblock", (hash, 1)).await {
            let (made_ms, now_us) = (1_000 * u64::from(time), witness.now_us());
            let unix_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
            let dated_us = (made_ms * 1_000 + now_us).checked_sub(unix_us);
            return Some(Block { dated_us, ..block });
        }
    }
    None
}
