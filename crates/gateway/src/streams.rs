//! Reads the events of nodes that are no group.

use std::sync::Arc;
use std::time::Duration;

use ferro_rpc::client::CallError;
use serde_json::Value;
use tokio::time::{self, sleep, timeout, timeout_at};

use crate::events::Events;
use crate::nodes::{Node, Nodes, View};

const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
/// A gap that lasts is told again after so many times the allowed silence.
const SILENCES_BETWEEN_GAPS: u32 = 2;

/// Reads one node's events whenever it is up and on the gateway's tip.
pub async fn follow(node: Node, events: Arc<Events>) {
    let mut has_been_away = false;
    loop {
        node.nodes
            .until_view(|view| view.all[node.index].is_up && view.is_on_tip(node.index))
            .await;
        // What happened meanwhile is not asked for: others have told it, or `report_gaps` has.
        let ending = node.while_up(read_stream(&node, &events, has_been_away)).await;
        node.update(|it| it.is_streaming = false);
        if let Err(error) = ending {
            // A stream ends when its node does, however quickly the node is back.
            node.mark_down(&error);
        }
        has_been_away = true;
        sleep(RECONNECT_PAUSE).await;
    }
}

/// Returns `Ok` if the node tells of a chain that is not the gateway's.
async fn read_stream(node: &Node, events: &Events, has_been_away: bool) -> Result<(), CallError> {
    let mut stream = node.client().events(None).await?;
    node.update(|it| it.is_streaming = true);
    let mut was_trusted = false;
    loop {
        let (_, event): (_, Value) = stream.next().await?;
        let height = event["height"].as_u64();
        let is_ours = |view: &View| {
            view.is_on_tip(node.index) && u64::from(view.tip.height) >= height.unwrap_or(0)
        };
        if !node.nodes.view(is_ours) {
            // It may only be late for a block. One that stays behind is not waited for again.
            let since = node.standing().behind_since.filter(|_| height.is_none());
            let until = since.unwrap_or_else(time::Instant::now) + node.nodes.silence();
            match timeout_at(until, node.nodes.until_view(is_ours)).await {
                Ok(_) => {}
                Err(_) if height.is_some() => return Ok(()),
                Err(_) => continue,
            }
        }
        // A node that is being refilled tells old news.
        let is_trusted = node.nodes.view(|view| view.is_heard(node.index));
        if is_trusted && !was_trusted && has_been_away {
            events.join(node.index);
        }
        was_trusted = is_trusted;
        if is_trusted {
            if height.is_some() {
                node.nodes.show(node.nodes.view(|view| view.all[node.index].tip));
            }
            events.tell(node.index, node.url(), event);
        }
    }
}

/// Tells clients when too few nodes are heard to be sure of every event, and again when that ends.
/// In between it keeps telling them while enough nodes are up, since changes go on then.
pub async fn report_gaps(nodes: Nodes, events: Arc<Events>) {
    // Whether any on the tip is heard, since only those tell of blocks, and whether enough are.
    // A jump of the tip is a gap too, and so is a node that gets stuck: it takes back nothing.
    let coverage = |view: &View| {
        let heard = || (0..nodes.count()).filter(|at| view.is_heard(*at));
        let stuck = (0..nodes.count()).filter(|at| view.is_stuck(*at)).count();
        (heard().any(|at| view.is_on_tip(at)), heard().count() >= nodes.quorum(), view.jumps, stuck)
    };
    let mut known = nodes.view(coverage);
    loop {
        let change = nodes.until_view(|view| coverage(view) != known);
        let change = timeout(nodes.silence() * SILENCES_BETWEEN_GAPS, change).await;
        let up = nodes.view(|view| view.all.iter().filter(|it| it.is_up).count());
        let is_covered = known.1 && (known.0 || !nodes.view(View::is_served));
        match change {
            Ok(view) => known = coverage(&view),
            Err(_) if is_covered || up < nodes.quorum() => continue,
            Err(_) => {}
        }
        events.tell_of_gap();
    }
}
