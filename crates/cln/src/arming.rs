//! A penalty's way from the hook to the node, and its end when the channel has closed.
//!
//! Each step first changes the node, which a repeat does not harm, and only then the store. So a kill at any moment
//! loses nothing.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use anyhow::{Context, anyhow};
use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{OutPoint, Transaction};
use ferro_rpc::client::{CallError, Reply};
use ferro_rpc::error::Code;
use serde_json::{Value, json};
use tokio::sync::Notify;

use crate::Backend;
use crate::node::{Trouble, lacks_room, outpoint, words};
use crate::store::{CHANNELS, CLOSES, Channel, LOOSE, Penalty, QUEUE, Tables, UNWATCHED};

/// So many calls share a request, and a sync of each disk.
const BATCH: usize = 1_000;

/// What the background work has been asked for, and how it is doing.
pub struct Work {
    wake: Notify,
    should_sweep: AtomicBool,
    trouble: Mutex<Option<String>>,
}

impl Work {
    pub fn new() -> Self {
        Self { wake: Notify::new(), should_sweep: true.into(), trouble: None.into() }
    }

    pub fn look_for_closed_channels(&self) {
        self.should_sweep.store(true, SeqCst);
        self.wake.notify_one();
    }

    /// Why the last round failed, if it did.
    pub fn trouble(&self) -> Option<String> {
        self.trouble.lock().expect("nothing panics under this lock").clone()
    }
}

/// The `commitment_revocation` hook. `lightningd` forgets the penalty once this returns, and stops if it fails.
pub async fn enqueue(backend: Arc<Backend>, penalty: Penalty) -> anyhow::Result<Value> {
    let txid = deserialize_hex::<Transaction>(&penalty.penalty_tx)?.compute_txid();
    backend.store.write(|tables| tables.put(QUEUE, txid, &penalty))?;
    backend.work.wake.notify_one();
    Ok(json!({"result": "continue"}))
}

/// Works off the store for ever.
pub async fn run(backend: &Backend) {
    let mut trouble = Trouble::default();
    loop {
        // No step waits for another: closed channels make the room that the others may lack.
        let steps = [arm(backend).await, watch(backend).await, sweep(backend).await];
        let is_busy = steps.iter().any(|step| matches!(step, Ok(true)));
        let error = steps.into_iter().find_map(Result::err).map(|error| format!("{error:#}"));
        backend.work.trouble.lock().expect("nothing panics under this lock").clone_from(&error);
        match error {
            _ if is_busy => {}
            Some(error) => trouble.pause(error).await,
            None => backend.work.wake.notified().await,
        }
    }
}

/// Arms some of the queue. Returns whether there was any.
async fn arm(backend: &Backend) -> anyhow::Result<bool> {
    let queued = backend.store.list(QUEUE, BATCH)?;
    if queued.is_empty() {
        return Ok(false);
    }
    let mut fundings = HashMap::new();
    for (_, Penalty { channel_id, .. }) in &queued {
        if !fundings.contains_key(channel_id) {
            fundings.insert(channel_id, backend.lightningd.funding(channel_id).await?);
        }
    }
    let calls = queued.iter().map(|(_, Penalty { channel_id, penalty_tx })| {
        let funding = fundings[channel_id].map(outpoint);
        ("armpackage", json!([[penalty_tx], funding, null, channel_id]))
    });
    let replies = backend.node.client.batch(Vec::from_iter(calls)).await;
    let replies = replies.context("penalties wait to be armed")?;
    let mut obstacle = None;
    backend.store.write(|tables| {
        for ((txid, Penalty { channel_id, .. }), reply) in queued.iter().zip(replies) {
            match refusal_in(reply) {
                Ok(refusal) => dequeue(tables, txid, channel_id, fundings[channel_id], refusal)?,
                Err(error) => obstacle = Some(error),
            }
        }
        Ok(())
    })?;
    obstacle.map_or(Ok(true), |error| Err(error.context("penalties wait to be armed")))
}

/// Why the node will never arm a penalty, if that is so. It is an error if the node may yet.
fn refusal_in(reply: Reply) -> anyhow::Result<Option<String>> {
    match reply.parse::<Value>()?.get("refusal") {
        Some(refusal) if lacks_room(refusal) => Err(anyhow!(words(refusal))),
        refusal => Ok(refusal.map(words)),
    }
}

fn dequeue(
    tables: &Tables,
    txid: &str,
    channel_id: &str,
    funding: Option<OutPoint>,
    refusal: Option<String>,
) -> anyhow::Result<()> {
    let mut channel = tables.get(CHANNELS, channel_id)?.unwrap_or_default();
    if let Some(words) = refusal {
        tracing::error!("penalty {txid} of channel {channel_id} cannot be armed: {words}");
        channel.refused += 1;
    } else {
        channel.armed += 1;
        match funding {
            None => tables.add_loose(channel_id, txid.parse()?)?,
            Some(funding) if channel.fundings.contains(&funding) => {}
            Some(funding) => {
                channel.fundings.push(funding);
                tables.put(UNWATCHED, funding, &funding)?;
            }
        }
    }
    tables.put(CHANNELS, channel_id, &channel)?;
    tables.remove(QUEUE, txid)
}

/// Watches some of the new funding outputs. Returns whether there were any.
async fn watch(backend: &Backend) -> anyhow::Result<bool> {
    let fundings = backend.store.list(UNWATCHED, BATCH)?;
    if fundings.is_empty() {
        return Ok(false);
    }
    let outpoints = Vec::from_iter(fundings.iter().map(|(_, funding)| outpoint(*funding)));
    let watching = backend.node.client.call::<Value>("watchoutpoints", [outpoints]);
    watching.await.context("channels wait to be watched")?;
    let mut keys = fundings.iter().map(|(key, _)| key);
    backend.store.write(|tables| keys.try_for_each(|key| tables.remove(UNWATCHED, key)))?;
    Ok(true)
}

/// Ends all that is kept for closed channels, if a block has come. Returns whether one had.
async fn sweep(backend: &Backend) -> anyhow::Result<bool> {
    if !backend.work.should_sweep.swap(false, SeqCst) {
        return Ok(false);
    }
    let outcome = end_closed_channels(backend).await.context("closed channels wait to be disarmed");
    backend.work.should_sweep.fetch_or(outcome.is_err(), SeqCst);
    outcome.map(|()| true)
}

async fn end_closed_channels(backend: &Backend) -> anyhow::Result<()> {
    let closed = backend.lightningd.closed_channels().await?;
    let mut fundings: HashSet<_> = closed.iter().filter_map(|channel| channel.funding()).collect();
    for channel_id in closed.iter().filter_map(|channel| channel.channel_id.as_ref()) {
        let Some(channel) = backend.store.get(CHANNELS, channel_id)? else { continue };
        // A partner chooses the id of a channel that it opens, and may have used it before.
        if backend.lightningd.channel(channel_id).await?.is_some() {
            fundings.retain(|funding| !channel.fundings.contains(funding));
            continue;
        }
        disarm(backend, channel_id, &channel).await?;
        backend.store.write(|tables| {
            channel.fundings.iter().try_for_each(|funding| tables.remove(UNWATCHED, funding))?;
            tables.remove(CHANNELS, channel_id)
        })?;
        fundings.extend(channel.fundings);
        tracing::info!("channel {channel_id} has closed, and is disarmed");
    }
    for (txid, close) in backend.store.list(CLOSES, usize::MAX)? {
        if fundings.contains(&close.funding) {
            backend.store.write(|tables| tables.remove(CLOSES, txid))?;
        }
    }
    Ok(())
}

async fn disarm(backend: &Backend, channel_id: &str, channel: &Channel) -> anyhow::Result<()> {
    while let loose = backend.store.loose(channel_id, BATCH)?
        && !loose.is_empty()
    {
        end_each(
            backend,
            loose.iter().map(|(_, txid)| ("abandonpackage", json!([txid]))).collect(),
        )
        .await?;
        backend
            .store
            .write(|tables| loose.iter().try_for_each(|(key, _)| tables.remove(LOOSE, key)))?;
    }
    let fundings = Vec::from_iter(channel.fundings.iter().copied().map(outpoint));
    let calls = fundings.iter().map(|funding| ("abandonarmed", json!([funding])));
    end_each(backend, calls.chain([("unwatchoutpoints", json!([fundings]))]).collect()).await
}

/// What the node does not have has ended already.
async fn end_each(backend: &Backend, calls: Vec<(&str, Value)>) -> anyhow::Result<()> {
    for calls in calls.chunks(BATCH) {
        for reply in backend.node.client.batch(calls.to_vec()).await? {
            match reply.parse::<Value>() {
                Err(CallError::Rpc(error)) if error.code == Code::NotFound as i32 => {}
                other => drop(other?),
            }
        }
    }
    Ok(())
}
