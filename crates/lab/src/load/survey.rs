//! What a run must find out before it starts: the network's settings, and coins of its own.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;
use std::time::Duration;

use super::LoadError;
use super::monitor::PoolInfo;
use crate::network::{Directory, NodeEntry};
use crate::workload::Terrain;

/// Coins below this are left for people and their scripts.
const FIRST_COIN: u32 = 1 << 20;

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

/// Sets aside `count` genesis coins that no other run on the network in `dir` has had, even one
/// that is starting at the same time, and returns the first.
pub(super) fn reserve_coins(dir: &Path, count: u32) -> Result<u32, LoadError> {
    let path = dir.join("next-load-coin");
    let reserve = || -> io::Result<u32> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.lock()?;
        let mut text = String::new();
        file.read_to_string(&mut text)?;
        let first = match text.trim() {
            "" => FIRST_COIN,
            number => number.parse().map_err(io::Error::other)?,
        };
        file.rewind()?;
        writeln!(file, "{}", first.saturating_add(count))?;
        Ok(first)
    };
    reserve().map_err(|error| LoadError::File { path: path.clone(), error })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_run_starts_where_the_last_ended() {
        let dir = tempfile::tempdir().unwrap();
        let firsts = [10, 5, 1].map(|count| reserve_coins(dir.path(), count).unwrap());
        assert_eq!(firsts, [FIRST_COIN, FIRST_COIN + 10, FIRST_COIN + 15]);
    }
}
