//! Waits until nodes answer and are linked.

use std::time::{Duration, Instant};

use ferro_rpc::client::{CallError, Client};
use serde::Deserialize;

use super::NodeEntry;

const POLL_EVERY: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(50);

/// Waits for each node to have at least its number of gossip links, and to have caught up. Says
/// which node failed, and how. It has a runtime of its own, on a thread of its own, so that it can
/// be called from anywhere.
pub(super) fn wait<'a>(
    nodes: &[(&'a NodeEntry, usize)],
    is_running: impl Fn(u32) -> bool + Sync,
) -> Result<(), (&'a NodeEntry, String)> {
    let deadline = Instant::now() + PATIENCE;
    let wait_for = async |node: &NodeEntry, links: usize| {
        let client = node.client().map_err(|error| error.to_string())?;
        let client = client.with_timeout(Duration::from_secs(5));
        loop {
            let problem = match count_links(&client).await {
                Ok(found) if found >= links => return Ok(()),
                Ok(found) => format!("has only {found} of {links} links"),
                Err(error) => format!("does not answer ({error})"),
            };
            if Instant::now() > deadline || !nodes.iter().all(|(node, _)| is_running(node.pid)) {
                return Err(problem);
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    };
    let wait_for_all = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("the system has room for a runtime");
        nodes.iter().try_for_each(|&(node, links)| {
            runtime.block_on(wait_for(node, links)).map_err(|problem| {
                let dead = nodes.iter().find(|(node, _)| !is_running(node.pid));
                dead.map_or((node, problem), |(node, _)| (*node, "has exited".to_owned()))
            })
        })
    };
    std::thread::scope(|scope| scope.spawn(wait_for_all).join()).expect("waiting does not panic")
}

async fn count_links(client: &Client) -> Result<usize, CallError> {
    #[derive(Deserialize)]
    struct Peer {
        purpose: String,
    }

    client.call::<u64>("getblockcount", ()).await?;
    let peers: Vec<Peer> = client.call("getpeerinfo", ()).await?;
    Ok(peers.iter().filter(|peer| peer.purpose == "gossip").count())
}
