//! Keeps an eye on every node, and reads each new block from a builder.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::BlockHash;
use ferro_launcher::{NodeEntry, Process};
use ferro_measure::{Block, Event};
use ferro_rpc::client::{CallError, Client};
use serde::Deserialize;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, timeout};

use super::sender::Feedback;
use super::{Node, Run};

/// Rare enough to add well under a microsecond to a node's CPU per transaction at peak.
pub(super) const MONITOR_PERIOD: Duration = Duration::from_millis(200);
/// Linux asks for a connection three times in this long.
const SILENT_MACHINE: Duration = Duration::from_millis(3_500);
/// That of the discard service.
const CLOSED_PORT: u16 = 9;
/// The generator takes a block in slices of this many transactions, between submissions.
const FEEDBACK_SLICE: usize = 1_000;

#[derive(Deserialize)]
pub(super) struct PoolInfo {
    pub(super) bytes: u64,
    pub(super) maxmempool: u64,
    pub(super) mempoolminfee: f64,
    minrelaytxfee: f64,
}

/// Follows one node's tip and liveness for ever.
///
/// A node has stopped if it refuses connections, is paused, or is catching up after a restart.
/// One that is merely slow still counts, or an overloaded builder would improve the figures. A node
/// on another machine has also stopped if that machine [is gone](machine_is_gone).
pub(super) async fn monitor(run: Arc<Run>, index: usize) {
    let node = &run.nodes[index];
    let client = node.client.clone().with_timeout(Duration::from_secs(1));
    let mut ticks = tokio::time::interval(MONITOR_PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut was_full, mut process) = (false, node.process);
    for round in 0_u64.. {
        ticks.tick().await;
        if process.is_none() && node.process.is_some() {
            process = restarted_process(&run, index);
        } else if process.is_some_and(Process::is_gone) {
            // It has stopped, even if it was back too soon for any call to fail.
            run.set_running(index, false);
            process = restarted_process(&run, index);
        }
        if process.is_some_and(Process::is_paused) {
            run.set_running(index, false);
            continue;
        }
        let asked_us = run.now_us();
        match client.call("getbestblockhash", ()).await {
            Ok(hash) => {
                run.set_running(index, true);
                run.set_tip(index, asked_us, hash);
            }
            Err(error) if error.node_is_down() => run.set_running(index, false),
            Err(CallError::TimedOut) if node.process.is_none() && machine_is_gone(node).await => {
                run.set_running(index, false);
            }
            Err(_) => {}
        }
        if !was_full && round.is_multiple_of(5) && is_full(&client).await.unwrap_or(false) {
            was_full = true;
            run.recorder.record(Event::PoolFull { at_us: run.now_us(), node: index });
        }
    }
}

/// A running machine's kernel refuses a connection to a closed port at once, whatever state its node
/// is in. One that has been destroyed says nothing, even when the request is repeated.
async fn machine_is_gone(node: &Node) -> bool {
    timeout(SILENT_MACHINE, TcpStream::connect((node.host.as_str(), CLOSED_PORT))).await.is_err()
}

/// The process that the network's list now gives for a node, which is new after a restart.
fn restarted_process(run: &Run, index: usize) -> Option<Process> {
    Process::find(NodeEntry::load_all(run.directory.as_ref()?).ok()?.get(index)?)
}

async fn is_full(client: &Client) -> Result<bool, CallError> {
    let pool: PoolInfo = client.call("getmempoolinfo", ()).await?;
    Ok(pool.mempoolminfee > pool.minrelaytxfee || pool.bytes >= pool.maxmempool / 100 * 95)
}

/// Reads the blocks that lead to each tip that a builder shows. If that builder dies meanwhile,
/// the next one to show the tip is asked.
pub(super) async fn read_blocks(
    run: Arc<Run>,
    mut tips: mpsc::UnboundedReceiver<(usize, BlockHash)>,
) {
    let mut known = HashSet::from([run.setup.tip]);
    while let Some((builder, tip)) = tips.recv().await {
        let Ok(branch) = read_branch(&run, builder, tip, &known).await else { continue };
        for block in branch.into_iter().rev() {
            known.insert(block.hash);
            for slice in block.txids.chunks(FEEDBACK_SLICE) {
                _ = run.feedback.send(Feedback::Confirmed(slice.to_vec()));
            }
            run.recorder.record(Event::Block(block));
        }
    }
}

/// The unknown blocks from `hash` back, no further than to the height at which the run began.
async fn read_branch(
    run: &Run,
    builder: usize,
    mut hash: BlockHash,
    known: &HashSet<BlockHash>,
) -> Result<Vec<Block>, CallError> {
    let node = &run.nodes[builder];
    let mut branch = Vec::new();
    while !known.contains(&hash) {
        // Parsing 150,000 txids would hold up the calls and polls that share this thread.
        let client = node.client.clone();
        let read = move || Handle::current().block_on(client.call("getblock", (hash, 1)));
        let read =
            async { tokio::task::spawn_blocking(read).await.unwrap_or(Err(CallError::TimedOut)) };
        let block: Block = node.unless_stopped(read).await?;
        if block.height <= run.setup.height {
            break;
        }
        hash = block.previous;
        branch.push(block);
    }
    Ok(branch)
}
