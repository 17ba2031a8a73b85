//! `getpackagestatus`, from every node at once.

use ferro_rpc::error::Code;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde_json::Value;
use serde_json::value::to_raw_value;
use tokio::time::{Instant, timeout_at};

use crate::nodes::{Call, Outcome};
use crate::reads::{Reader, Reading, ask, no_node};

/// From the least settled to the most. Between nodes on one tip, the later is the better informed.
const STATES: [&str; 4] = ["waiting", "pooled", "conflicted", "confirmed"];

pub async fn read(reader: &Reader, call: &Call) -> Outcome {
    let shown = reader.shown();
    let (readings, is_sure) = ask_all(reader, call).await;
    let (mut not_found, mut found): (Vec<_>, Vec<_>) =
        readings.into_iter().partition(Reading::is_not_found);
    if found.is_empty() {
        let doubt = "Too few nodes are up and refilled to tell whether that package is saved";
        let last = not_found.pop().filter(|_| is_sure);
        return last.map_or_else(|| Err(Code::NotReady.because(doubt)), |it| it.outcome);
    }
    found.sort_by_cached_key(|reading| {
        let status = status_in(reading);
        let state = STATES.iter().position(|state| status["state"] == *state);
        (reading.work[0] >= shown, status["stamp"].as_u64(), reading.work[0], state)
    });
    let statuses: Vec<Value> = found.iter().map(status_in).collect();
    let best = found.pop().filter(|best| best.work[0] >= shown).ok_or_else(no_node)?;
    reader.show(best)?;
    let mut merged = merge(statuses);
    merged["may_be_stale"] = (!is_sure).into();
    Ok(to_raw_value(&merged).expect("it is JSON already"))
}

/// Waits for a quorum of complete nodes, and a moment longer for the rest. Also returns whether it
/// had that quorum: only then has some node that answered had every change that was acknowledged.
async fn ask_all(reader: &Reader, call: &Call) -> (Vec<Reading>, bool) {
    let (nodes, mut complete) = (&reader.nodes, 0);
    let standings = nodes.standings();
    let mut asked: FuturesUnordered<_> =
        reader.best_first().into_iter().map(|it| ask(it, call)).collect();
    let (mut readings, mut deadline) = (Vec::new(), Instant::now() + nodes.silence() * 30);
    while let Ok(Some(reading)) = timeout_at(deadline, asked.next()).await {
        let Ok(reading) = reading else { continue };
        complete += usize::from(standings[reading.node].is_complete);
        readings.push(reading);
        let wait = if complete >= nodes.quorum() { nodes.head_start() } else { nodes.silence() };
        deadline = deadline.min(Instant::now() + wait);
    }
    (readings, complete >= nodes.quorum())
}

fn status_in(reading: &Reading) -> Value {
    let result = reading.outcome.as_ref().ok();
    result.and_then(|result| serde_json::from_str(result.get()).ok()).unwrap_or_default()
}

/// The last status, with the best receipts that any node has for the same package, and how many
/// nodes have it.
fn merge(statuses: Vec<Value>) -> Value {
    let mut merged = statuses.last().cloned().unwrap_or_default();
    let copies: Vec<_> = statuses.iter().filter(|it| it["stamp"] == merged["stamp"]).collect();
    let same_rung = copies.iter().filter(|it| it["txids"] == merged["txids"]);
    let receipts = same_rung.map(|it| &it["builders"]).max_by_key(|builders| {
        let refusing = builders["refusing"].as_array().map(Vec::len);
        (builders["asked"].as_bool(), builders["holding"].as_u64(), refusing)
    });
    merged["builders"] = receipts.cloned().unwrap_or_default();
    merged["copies"] = copies.len().into();
    merged
}
