//! Long polls. They wait for the gateway's own tip, so however many there are, no node hears of them.

use ferro_chain::BlockHash;
use ferro_daemon::rpc::{BlockWait, LONG_POLL_LIMIT};
use ferro_rpc::room::long_poll;
use serde_json::json;
use serde_json::value::to_raw_value;

use crate::nodes::{Call, Nodes, Outcome};
use crate::reads::{Reader, no_node};

pub async fn wait_for_block(nodes: &Nodes, call: &Call) -> Outcome {
    let BlockWait { patience, known } = BlockWait::parse(call.params.as_deref())?;
    let known = known.unwrap_or_else(|| nodes.view(|it| it.tip.hash));
    long_poll(patience, until_tip_leaves(nodes, known)).await;
    let tip = nodes.view(|it| it.is_served().then_some(it.tip)).ok_or_else(no_node)?;
    nodes.show(tip);
    let result = json!({"hash": tip.hash, "height": tip.height});
    Ok(to_raw_value(&result).expect("it is JSON already"))
}

/// `getblocktemplate`. A `longpollid` is the hash of the tip that its template was built on.
pub async fn template(reader: &Reader, call: &Call) -> Outcome {
    let (call, known) = call.without_long_poll();
    if let Some(known) = known {
        long_poll(LONG_POLL_LIMIT, until_tip_leaves(&reader.nodes, known)).await;
    }
    reader.read(&[call]).await.remove(0)
}

/// Also ends when no node is on the tip, since the client would otherwise take silence for calm.
async fn until_tip_leaves(nodes: &Nodes, known: BlockHash) {
    nodes.until_view(|view| view.tip.hash != known || !view.is_served()).await;
}
