//! Follows each node's `/events`, as the guide tells a wallet to.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ferro_chain::{BlockHash, Txid};
use ferro_check::event::{Event, Notice};
use ferro_rpc::client::Events;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use crate::witness::{Witness, lock};

/// A machine that loses power closes nothing, so a stream is opened again after this much silence.
const SILENCE: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Deserialize)]
struct Data {
    event: Notice,
    #[serde(default)]
    txids: Vec<Txid>,
    ahead_of: Option<BlockHash>,
}

/// Records what a node tells of the witness's own packages. Returns when, after the last lookup of
/// the run, the node has nothing more to tell.
pub(crate) async fn listen(witness: Arc<Witness>, node: usize) {
    let mut last_id = None;
    loop {
        let was_over = witness.is_over.load(Ordering::Relaxed);
        if let Ok(stream) = witness.nodes[node].client.events(last_id).await {
            if last_id.is_none() {
                let (at_us, event) = (witness.now_us(), Notice::Missed);
                witness.record(Event::Heard {
                    at_us,
                    node,
                    event,
                    txids: Vec::new(),
                    ahead_of: None,
                });
            }
            if read(&witness, node, stream, &mut last_id).await && was_over {
                return;
            }
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Says whether the stream fell silent, rather than broke.
async fn read(
    witness: &Witness,
    node: usize,
    mut stream: Events,
    last_id: &mut Option<u64>,
) -> bool {
    loop {
        let Ok(next) = timeout(SILENCE, stream.next::<Data>()).await else { return true };
        let Ok((id, Data { event, txids, ahead_of })) = next else { return false };
        *last_id = id.or(*last_id);
        if event == Notice::Missed || txids.iter().any(|txid| lock(&witness.sent).contains(txid)) {
            witness.record(Event::Heard { at_us: witness.now_us(), node, event, txids, ahead_of });
        }
    }
}
