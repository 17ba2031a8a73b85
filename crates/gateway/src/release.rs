//! Tells a node when it has been refilled. Until then it climbs no ladder that it has cause to doubt.
//! It also keeps word of a complete refill there, since the gateway itself keeps nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::hashing::sha256;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::nodes::{Node, Nodes, Standing};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Nodes that may all lack an ending wait so many silences for one that has it. It may be gone for good.
const SILENCES_FOR_SOUNDNESS: u32 = 120;

/// Has a node that is not current doubt the ladders that it is about to be given. With a new disk it knows of no gateway.
pub async fn announce(node: &Node) {
    let Standing { identity, is_current: false, .. } = node.standing() else { return };
    let params = json!([identity.map(|it| it.to_string()), false]);
    // An older node refuses the second, and must be refilled all the same.
    _ = timeout(node.nodes.silence(), node.ask::<()>("setrefilled", params)).await;
}

pub async fn run(node: Node) {
    let mut released = None;
    loop {
        let is_new = |all: &[Standing]| all[node.index].identity != released;
        node.nodes.until(|all| is_new(all) && all[node.index].is_up).await;
        let is_sound = node.nodes.until_view(|view| view.is_sound(node.index));
        _ = timeout(node.nodes.silence() * SILENCES_FOR_SOUNDNESS, is_sound).await;
        let identity = node.standing().identity;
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

/// Tells each run of a node when it is complete, unless a gateway with the same nodes already has.
pub async fn share_completeness(node: Node) {
    let group = group_of(&node.nodes);
    loop {
        let is_open = |all: &[Standing]| all[node.index].is_up && !all[node.index].was_complete;
        let Standing { identity, is_complete, .. } = node.nodes.until(is_open).await[node.index];
        let params = json!([identity.map(|it| it.to_string()), is_complete.then_some(group)]);
        // An older node does not have the method, and is sound only once all have been compared.
        if node.ask::<Vec<u64>>("notecomplete", params).await.is_ok_and(|it| it.contains(&group)) {
            let is_same_run =
                |it: &Standing| it.identity.zip(identity).is_some_and(|(a, b)| a.is_same_run(b));
            node.update(|it| it.was_complete |= is_same_run(it));
        } else {
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// A node is complete only among certain others. A gateway with fewer nodes is content with less.
fn group_of(nodes: &Nodes) -> u64 {
    let urls = BTreeSet::from_iter(nodes.all().map(|it| it.url().to_owned()));
    let hash = sha256(&[json!([nodes.copies(), urls]).to_string().as_bytes()]);
    // Short enough for any client's numbers.
    u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")) >> 11
}
