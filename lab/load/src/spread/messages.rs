//! Counts the messages that a builder receives by kind, and its bytes by errand, in each minute.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep_until;

use super::periods::MINUTE;
use super::record::{Entry, Record};
use crate::Run;

/// Each series, and what its names begin with in the record. Only those of bytes have a space.
const SERIES: [(&str, &str); 3] = [
    ("ferro_peer_received_messages_total{kind=\"", ""),
    ("ferro_builder_received_bytes_total{errand=\"", "in "),
    ("ferro_builder_sent_bytes_total{errand=\"", "out "),
];
const PATIENCE: Duration = Duration::from_secs(10);

/// Reads the host's `node`, which is the network's `builder`, for ever. A minute at one of whose ends
/// it did not answer is left out.
pub(super) async fn count(run: Arc<Run>, node: usize, builder: usize, record: Record) {
    let client = run.nodes[node].client.clone().with_timeout(PATIENCE);
    let mut last: Option<BTreeMap<String, u64>> = None;
    for minute in run.start.elapsed().as_secs().div_ceil(MINUTE.as_secs()) as usize.. {
        sleep_until(run.start + MINUTE * minute as u32).await;
        let page = client.metrics().await.ok();
        let totals = page.map(|page| page.0.lines().filter_map(read_series).collect());
        if let Some((earlier, mut kinds)) = std::mem::replace(&mut last, totals).zip(last.clone()) {
            for (kind, count) in &mut kinds {
                *count = count.saturating_sub(earlier.get(kind).copied().unwrap_or(0));
            }
            record.add(Entry::Messages { minute: minute - 1, builder, kinds });
        }
    }
}

fn read_series(line: &str) -> Option<(String, u64)> {
    let (rest, way) =
        SERIES.iter().find_map(|(name, way)| Some((line.strip_prefix(name)?, way)))?;
    let (kind, count) = rest.split_once("\"} ")?;
    Some((format!("{way}{kind}"), count.parse::<f64>().ok()? as u64))
}
