//! Asks nodes for the packages that they acknowledged.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ferro_chain::{BlockHash, Txid};
use ferro_check::event::{Event, Status};
use futures_util::future::join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::witness::{Witness, is_not_found, lock};

const BATCH_CALLS: usize = 500;
/// The last acknowledgements before a crash are those most at risk: this is over a second's worth.
const LATEST: usize = 3_000;
/// About 15 s of the witness's own packages at one node of five.
const FOLLOWED: usize = 80;
const FOLLOW_PERIOD: Duration = Duration::from_millis(250);
/// How long the healed network may go without confirming anything, or without agreeing.
const PATIENCE: Duration = Duration::from_secs(60);
const DRAIN_PAUSE: Duration = Duration::from_millis(200);

pub(crate) async fn audit_after_restarts(witness: Arc<Witness>, node: usize) {
    loop {
        witness.nodes[node].returned.notified().await;
        let latest: Vec<_> =
            witness.nodes[node].owed().iter().rev().take(LATEST).copied().collect();
        audit(&witness, node, &latest).await;
        audit_some(&witness, node).await;
    }
}

/// Keeps asking about the latest fights and uncontested wallets, to see the states that they pass through.
pub(crate) async fn follow(witness: Arc<Witness>, node: usize) {
    loop {
        sleep(FOLLOW_PERIOD).await;
        let followed = &witness.nodes[node].followed;
        let latest: Vec<_> = lock(followed).iter().rev().take(FOLLOWED).copied().collect();
        audit(&witness, node, &latest).await;
    }
}

/// Audits one batch, spread evenly over all that the node has acknowledged.
pub(crate) async fn audit_some(witness: &Witness, node: usize) {
    let sample: Vec<_> = {
        let owed = witness.nodes[node].owed();
        owed.iter().rev().step_by(owed.len() / BATCH_CALLS + 1).copied().collect()
    };
    audit(witness, node, &sample).await;
}

/// Audits every acknowledgement of the run, then makes blocks until each is decided.
pub(crate) async fn drain(witness: &Witness) {
    agreement(witness).await;
    let mut open: Vec<Vec<Txid>> = witness.nodes.iter().map(|node| node.owed().clone()).collect();
    audit_all(witness, &mut open).await;
    let mut progress = Instant::now();
    for builder in (0..witness.builders).cycle() {
        if mine_something(witness, builder).await {
            progress = Instant::now();
        } else {
            audit_all(witness, &mut open).await;
            if open.iter().all(Vec::is_empty) || progress.elapsed() > PATIENCE {
                break;
            }
            sleep(DRAIN_PAUSE * 10).await;
        }
        sleep(DRAIN_PAUSE).await;
        agreement(witness).await;
    }
    let tips = agreement(witness).await;
    witness.record(Event::Drained { at_us: witness.now_us(), tips });
}

/// Says whether the block held more than its coinbase.
async fn mine_something(witness: &Witness, builder: usize) -> bool {
    let Some(hash) = witness.mine(builder).await else { return false };
    let header = witness.nodes[builder].client.call::<Value>("getblockheader", [hash]).await;
    header.is_ok_and(|header| header["nTx"] != 1)
}

/// Every node's tip, once they agree or have had their time.
async fn agreement(witness: &Witness) -> Vec<(usize, Option<BlockHash>)> {
    let start = Instant::now();
    loop {
        let ask = async |node| (node, witness.tip(node).await.ok());
        let tips = join_all((0..witness.nodes.len()).map(ask)).await;
        let agree = tips.iter().all(|(_, tip)| tip.is_some() && *tip == tips[0].1);
        if agree || start.elapsed() > PATIENCE {
            tips.iter()
                .for_each(|(node, tip)| tip.iter().for_each(|hash| witness.want(*hash, *node)));
            return tips;
        }
        sleep(DRAIN_PAUSE).await;
    }
}

/// Leaves in each node's list only what is still open there.
async fn audit_all(witness: &Witness, open: &mut [Vec<Txid>]) {
    let audits = open.iter_mut().enumerate();
    join_all(audits.map(async |(node, open)| *open = audit(witness, node, open).await)).await;
}

/// Records the statuses of these packages. Returns those that are not known to be decided.
async fn audit(witness: &Witness, node: usize, txids: &[Txid]) -> Vec<Txid> {
    let mut open = Vec::new();
    for batch in txids.chunks(BATCH_CALLS) {
        // A block may have come in the middle of the first try.
        match ask(witness, node, batch).await {
            Some(undecided) => open.extend(undecided),
            None => open.extend(ask(witness, node, batch).await.unwrap_or_else(|| batch.to_vec())),
        }
    }
    open
}

async fn ask(witness: &Witness, node: usize, txids: &[Txid]) -> Option<Vec<Txid>> {
    let asked_us = witness.now_us();
    let calls = txids.iter().map(|txid| ("getpackagestatus", json!([txid])));
    let (tip, replies) = witness.at_one_tip(node, calls).await?;
    let statuses = txids.iter().zip(replies).map(|(txid, reply)| match reply.parse::<Status>() {
        Ok(status) => Some((*txid, Some(status))),
        Err(error) => is_not_found(&error).then_some((*txid, None)),
    });
    let statuses: Vec<_> = statuses.collect::<Option<_>>()?;
    let is_open = |status: &Status| status.state.is_open();
    let open = statuses.iter().filter(|(_, status)| status.as_ref().is_some_and(is_open));
    let open = open.map(|(txid, _)| *txid).collect();
    let took_us = witness.now_us() - asked_us;
    witness.record(Event::Statuses { asked_us, took_us, node, tip, statuses });
    Some(open)
}
