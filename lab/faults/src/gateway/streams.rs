//! Clients that follow each gateway's tip and events.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::Txid;
use ferro_check::gateway::history::Entry;
use ferro_rpc::client::Events;
use ferro_rpc::unix_us;
use serde::Deserialize;
use tokio::time::sleep;

use super::stage::Stage;
use crate::witness::lock;

const POLL_PERIOD: Duration = Duration::from_millis(10);

pub(super) async fn follow_tip(stage: Arc<Stage>, gateway: usize) {
    loop {
        if let Ok(height) = stage.gateways[gateway].call("getblockcount", ()).await {
            stage.record(Entry::Tip { gateway, height });
        }
        sleep(POLL_PERIOD).await;
    }
}

/// Reads `stream`, and whenever that ends asks for what came after the last event.
pub(super) async fn follow_events(stage: Arc<Stage>, gateway: usize, mut stream: Events) {
    #[derive(Deserialize)]
    struct Told {
        event: String,
        #[serde(default)]
        txids: Vec<Txid>,
    }
    let mut last_id = Some(0);
    loop {
        while let Ok((id, Told { event, txids })) = stream.next().await {
            last_id = id.or(last_id);
            let at_us = unix_us();
            let about = txids.last().and_then(|child| lock(&stage.records).get(child).copied());
            if let Some((channel, record)) = about {
                stage.record(Entry::Event { gateway, at_us, channel, record, name: event });
            } else if event == "missed" {
                stage.record(Entry::Missed { gateway, at_us });
            }
        }
        sleep(POLL_PERIOD).await;
        stream = stage.gateways[gateway].events(last_id).await.unwrap_or(stream);
    }
}
