//! What a run must find out about the network before it starts.

use std::ops::Range;
use std::time::Duration;

use ferro_chain::SHOWN_GENESIS_COINS;
use ferro_launcher::{Directory, NodeEntry};
use ferro_workload::{FIRST_ATTACKER_COIN, Terrain};

use super::LoadError;
use super::monitor::PoolInfo;

/// Coins below this are left for people and their scripts.
pub const FIRST_COIN: u32 = 1 << 20;

/// The genesis coins that loads count up through. A network with few of them leaves its last quarter to the faucet.
pub(super) fn coins(directory: &Directory) -> Result<Range<u32>, LoadError> {
    Ok(match directory.network_file()?.genesis_coins {
        Some(coins) if coins > FIRST_COIN => FIRST_COIN..coins.min(FIRST_ATTACKER_COIN),
        Some(_) => SHOWN_GENESIS_COINS / 8..SHOWN_GENESIS_COINS / 4 * 3,
        None => FIRST_COIN..FIRST_ATTACKER_COIN,
    })
}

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
