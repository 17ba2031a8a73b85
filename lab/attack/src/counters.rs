//! What the nodes themselves counted while they were under attack.

use std::collections::BTreeMap;
use std::time::Duration;

use ferro_rpc::client::Client;
use futures_util::future::join_all;

/// Each name in a report, and the metric behind it.
const COUNTERS: [(&str, &str); 13] = [
    ("bytes_read", "ferro_peer_received_bytes_total"),
    ("accepted", "ferro_accepted_transactions_total"),
    ("downloaded", "ferro_gossip_transactions_total"),
    ("downloaded_twice", "ferro_gossip_duplicates_total"),
    ("downloaded_in_blocks", "ferro_block_transactions_total{source=\"fetched\"}"),
    ("refusals", "ferro_gossip_refusals_total"),
    ("pauses", "ferro_gossip_pauses_total"),
    ("timeouts", "ferro_gossip_timeouts_total"),
    ("block_timeouts", "ferro_block_timeouts_total"),
    ("bans", "ferro_peer_bans_total"),
    ("replacements", "ferro_replacements_total"),
    ("replacement_bytes", "ferro_replacement_bytes_total"),
    ("replacement_fee_gain_sat", "ferro_replacement_fee_gain_sat_total"),
];
/// A node that takes longer is paused, and is left out.
const PATIENCE: Duration = Duration::from_secs(5);

/// The counters of each node that answered.
pub(super) struct Counters(Vec<Option<[u64; COUNTERS.len()]>>);

impl Counters {
    pub(super) async fn read(clients: &[Client]) -> Self {
        let read = |client: Client| async move {
            let metrics = client.with_timeout(PATIENCE).metrics().await.ok()?;
            Some(COUNTERS.map(|(_, metric)| metrics.sum(metric) as u64))
        };
        Self(join_all(clients.iter().cloned().map(read)).await)
    }

    /// How much each has risen, summed over the nodes that answered both times.
    pub(super) fn since(&self, earlier: &Self) -> BTreeMap<&'static str, u64> {
        let mut rises = BTreeMap::new();
        for (now, then) in self.0.iter().zip(&earlier.0).filter_map(|(now, then)| now.zip(*then)) {
            for (index, (name, _)) in COUNTERS.into_iter().enumerate() {
                *rises.entry(name).or_default() += now[index].saturating_sub(then[index]);
            }
        }
        rises
    }
}
