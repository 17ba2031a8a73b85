//! Passes on how far each writer has got, so that a call has seen those that were made before it even
//! if none of the nodes that save it has them.
//!
//! A writer that has given a tick has begun all its calls up to that one. So whoever has heard of the
//! tick is later than those, whatever any clock says.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::nodes::Node;
use crate::stamps::Stamps;

/// News takes two steps to another gateway and three from node to node, which must fit in
/// [`SPREAD`](ferro_rpc::stamp::SPREAD).
const PERIOD: Duration = Duration::from_millis(40);
/// One late answer must not hold up the news.
const CALLS_AT_ONCE: usize = 8;

pub async fn run(node: Node, stamps: Arc<Stamps>) {
    let turns = stream::repeat(()).then(|()| sleep(PERIOD));
    turns.for_each_concurrent(CALLS_AT_ONCE, |()| share(&node, &stamps)).await;
}

/// Tells one node all that has been heard, and hears what it has.
pub async fn share(node: &Node, stamps: &Stamps) {
    let standing = node.standing();
    stamps.note_look(standing.is_complete && standing.missing == 0);
    if standing.is_up {
        let call = node.ask::<String>("sharemarks", json!([stamps.news().to_string()]));
        // An older node does not have the method, and the others can do without it.
        if let Ok(Ok(Ok(marks))) =
            timeout(node.nodes.silence(), call).await.map(|it| it.map(|text| text.parse()))
        {
            stamps.hear(marks);
        }
    }
}
