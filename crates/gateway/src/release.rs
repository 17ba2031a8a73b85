//! Tells a node when it has been refilled. Until then it climbs no ladder that it has cause to doubt.
//! It also keeps word of a complete refill there, since the gateway itself keeps nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use ferro_chain::hashing::sha256;
use ferro_rpc::Identity;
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
        let identity = until_answered(&node).await;
        node.nodes.until(|all| all[node.index].is_current).await;
        let params = json!([identity.map(|it| it.to_string())]);
        match node.ask::<()>("setrefilled", params).await {
            Ok(()) => released = identity,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

/// Returns whose doubts a comparison has answered. That may itself show the node to be unsound.
async fn until_answered(node: &Node) -> Option<Identity> {
    let is_sound = || node.nodes.view(|view| view.is_sound(node.index));
    loop {
        let identity = until_sound_or_overdue(node).await;
        let is_overdue = !is_sound();
        // Only a comparison that begins now is sure to answer its doubts.
        node.until_compared(Instant::now()).await;
        if is_overdue || is_sound() {
            return identity;
        }
    }
}

/// Returns who has waited. Each run of a node waits anew, since it may have another disk.
/// So do the doubts that it brings back from an outage, since a ladder may have ended during that.
async fn until_sound_or_overdue(node: &Node) -> Option<Identity> {
    let run_of = |it: &Standing| it.identity.map(|it| it.run);
    loop {
        let before = &node.nodes.until(|all| all[node.index].is_up).await[node.index];
        let run = run_of(before);
        let is_over = node
            .nodes
            .until_view(|view| view.is_sound(node.index) || run_of(&view.all[node.index]) != run);
        let wait = timeout(node.nodes.silence() * SILENCES_FOR_SOUNDNESS, is_over).await;
        let standing = node.standing();
        if run_of(&standing) == run {
            let covers_all = wait.is_ok() || standing.outages == before.outages;
            return if covers_all { standing.identity } else { before.identity };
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
        if node.ask::<Vec<u64>>("notecomplete", params).await.is_ok_and(|it| it.contains(&group)) {
            // Only then have the others had all that its store may have lost.
            if node.nodes.copies() > 1 {
                _ = node.ask::<()>("markcomplete", json!([])).await;
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_secs(120);

    /// One of three nodes. The others never answer, so it stays unsound.
    fn lone_node() -> Node {
        let node = json!({"rpc": "http://127.0.0.1:1", "auth": ""});
        let config =
            json!({"listen": "127.0.0.1:0", "auth": "", "copies": 2, "nodes": [node, node, node]});
        let node = Nodes::new(&serde_json::from_value(config).unwrap(), &Default::default())
            .unwrap()
            .get(0);
        start(&node, 1);
        node
    }

    fn start(node: &Node, run: u64) {
        node.nodes
            .change(|view| view.identify(0, Identity { network: 0, key: [0; 32], run, doubts: 0 }));
        node.update(|it| it.is_up = true);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_restarts_near_the_end_of_its_wait_waits_anew() {
        let node = lone_node();
        let restart = async {
            sleep(WAIT - Duration::from_secs(1)).await;
            start(&node, 2);
            Instant::now()
        };
        let (released, restarted_at) = tokio::join!(until_sound_or_overdue(&node), restart);
        assert_eq!((released.map(|it| it.run), restarted_at.elapsed()), (Some(2), WAIT));
    }

    #[tokio::test(start_paused = true)]
    async fn a_doubt_that_a_node_brings_back_from_an_outage_is_not_answered_by_an_older_wait() {
        let node = lone_node();
        let (old, start) = (node.standing().identity, Instant::now());
        let outage = async {
            sleep(Duration::from_secs(1)).await;
            node.update(Standing::go_down);
            sleep(WAIT - Duration::from_secs(2)).await;
            node.nodes.change(|view| view.identify(0, Identity { doubts: 1, ..old.unwrap() }));
            node.update(|it| it.is_up = true);
        };
        let (released, ()) = tokio::join!(until_sound_or_overdue(&node), outage);
        // The older doubts wait no longer for that, or a bad link would hold them for good.
        assert_eq!((released, start.elapsed()), (old, WAIT));
        assert_eq!(until_sound_or_overdue(&node).await.map(|it| it.doubts), Some(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_restarts_during_its_wait_begins_the_next_once_it_has_caught_up() {
        let node = lone_node();
        let restart = async {
            sleep(Duration::from_secs(1)).await;
            start(&node, 2);
            node.update(|it| it.is_up = false);
            sleep(WAIT).await;
            node.update(|it| it.is_up = true);
            Instant::now()
        };
        let (_, up_at) = tokio::join!(until_sound_or_overdue(&node), restart);
        assert_eq!(up_at.elapsed(), WAIT);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_its_comparison_finds_unsound_is_not_released_by_it() {
        let (node, start) = (lone_node(), Instant::now());
        node.update(|it| it.is_unsound = false);
        let comparisons = async {
            loop {
                sleep(Duration::from_secs(1)).await;
                node.update(|it| it.is_unsound = true);
                node.update_debts(|it| it.note_repair(Instant::now(), None));
            }
        };
        tokio::select! {
            _ = until_answered(&node) => assert!(start.elapsed() >= WAIT),
            () = comparisons => {}
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known bug cut-off-node-climbs-ended-ladders")]
    async fn a_node_that_may_lack_an_ending_is_not_released_for_having_waited() {
        let node = lone_node();
        let release = timeout(10 * WAIT, until_sound_or_overdue(&node)).await;
        assert!(release.is_err(), "known bug cut-off-node-climbs-ended-ladders");
    }
}
