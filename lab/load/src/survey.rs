//! What a run must find out about the network before it starts.

use std::time::Duration;

use ferro_launcher::{Directory, NodeEntry};
use ferro_workload::Terrain;

use super::LoadError;
use super::monitor::PoolInfo;

/// Coins below this are left for people and their scripts.
pub const FIRST_COIN: u32 = 1 << 20;

/// Reads the settings that a workload needs. Wallets use the relays, if there are any.
pub(super) async fn terrain(
    directory: &Directory,
    nodes: &[NodeEntry],
) -> Result<Terrain, LoadError> {
    let network = directory.network_file()?;
    let mut pool_vbytes = u64::MAX;
    for node in nodes {
        let client = node.client()?.with_timeout(Duration::from_secs(2));
        if let Ok(pool) = client.call::<PoolInfo>("getmempoolinfo", ()).await {
            pool_vbytes = pool_vbytes.min(pool.maxmempool);
        }
    }
    let first_relay = nodes.iter().position(|node| !node.builder).unwrap_or(0);
    let interval = Duration::from_secs(network.block_interval_s.into());
    Ok(Terrain {
        entry_nodes: (first_relay..nodes.len()).collect(),
        block_vbytes: network.block_vbytes,
        block_interval: Some(interval).filter(|interval| !interval.is_zero()),
        pool_vbytes,
    })
}
