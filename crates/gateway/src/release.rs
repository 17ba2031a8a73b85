//! Tells a node when it has been refilled. Until then it climbs no ladder that it has cause to doubt.

use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::nodes::{Node, Standing};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub async fn run(node: Node) {
    let mut released = None;
    loop {
        let is_new = |all: &[Standing]| all[node.index].identity != released;
        let identity = node.nodes.until(is_new).await[node.index].identity;
        // Only a comparison that begins now is sure to answer its doubts.
        node.until_compared(Instant::now()).await;
        node.nodes.until(|all| all[node.index].is_current).await;
        let params = json!([identity.map(|it| it.to_string())]);
        match node.ask::<()>("setrefilled", params).await {
            Ok(()) => released = identity,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
