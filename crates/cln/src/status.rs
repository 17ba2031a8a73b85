//! `lightning-cli ferro-status`. It answers while the node is down, too.

use std::sync::Arc;

use serde::de::IgnoredAny;
use serde_json::{Value, json};

use crate::Backend;
use crate::store::{CHANNELS, CLOSES, QUEUE};

pub async fn report(backend: Arc<Backend>, _: IgnoredAny) -> anyhow::Result<Value> {
    let Backend { node, store, work, .. } = &*backend;
    // In this order, a penalty that leaves the queue meanwhile is counted at least once.
    let queued = store.count(QUEUE)?;
    let (channels, closes) = (store.list(CHANNELS, usize::MAX)?, store.list(CLOSES, usize::MAX)?);
    let calls = closes.iter().map(|(txid, _)| ("getpackagestatus", json!([txid])));
    let calls = Vec::from_iter(calls.chain([("getblockcount", json!([]))]));
    let replies = node.briefly().batch(calls).await;
    let node_error = match &replies {
        Ok(replies) => replies.last().and_then(|reply| reply.error()).map(ToString::to_string),
        Err(error) => Some(error.to_string()),
    };
    let mut statuses = replies.into_iter().flatten().map(|reply| reply.parse::<Value>().ok());
    let closes = closes.into_iter().map(|(txid, close)| {
        json!({
            "commitment": txid,
            "funding": close.funding,
            "child": close.child,
            "refusal": close.refusal,
            "package": statuses.next().flatten(),
        })
    });
    let rows = channels.iter().map(|(id, channel)| {
        json!({
            "channel_id": id,
            "funding": channel.fundings.last(),
            "armed": channel.armed,
            "refused": channel.refused,
        })
    });
    Ok(json!({
        "version": ferro_rpc::version::get(),
        "error": work.trouble().or(node_error),
        "queued": queued,
        "armed": channels.iter().map(|(_, channel)| channel.armed).sum::<u64>(),
        "refused": channels.iter().map(|(_, channel)| channel.refused).sum::<u64>(),
        "closes": Vec::from_iter(closes),
        "channels": Vec::from_iter(rows),
    }))
}
