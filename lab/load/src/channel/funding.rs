//! Confirms channels' coins before a run, and makes them cold.
//!
//! A genesis coin is found without a read. A real channel was funded long ago, so each node must ask its disk.

use std::fs::{self, File};

use ferro_attack::reorg::await_tip;
use ferro_chain::wallet::FAUCET_ADDRESS;
use ferro_chain::{BlockHash, Tx};
use ferro_launcher::NodeEntry;
use rustix::fs::{Advice, fadvise};
use serde::de::IgnoredAny;

use super::{Channel, hex_all};
use crate::LoadError;

/// A node keeps pointers to its last six commits in memory.
const BLOCKS_ON_TOP: u32 = 7;
const MAX_TXS_PER_BLOCK: u64 = 50_000;
/// Leaves room for the coinbase too.
const ROOM_PER_TX_VBYTES: u64 = 128;

/// The transactions that fund these channels, in an order that says nothing of when they close.
pub(crate) fn of(channels: impl Iterator<Item = u32>) -> Vec<Tx> {
    let mut txs = Vec::from_iter(channels.flat_map(Channel::funding_txs));
    txs.sort_by_cached_key(Tx::txid);
    txs
}

/// Has the first builder confirm and bury `txs`, and waits until every node has those blocks.
pub(crate) async fn confirm(
    nodes: &[NodeEntry],
    block_vbytes: u64,
    txs: &[Tx],
) -> Result<(), LoadError> {
    let clients = nodes.iter().map(NodeEntry::client).collect::<Result<Vec<_>, _>>()?;
    let (builder, room) = (&clients[0], block_vbytes / ROOM_PER_TX_VBYTES);
    for block in txs.chunks(room.clamp(1, MAX_TXS_PER_BLOCK) as usize) {
        builder.call::<IgnoredAny>("generateblock", (FAUCET_ADDRESS, hex_all(block))).await?;
    }
    for _ in 0..BLOCKS_ON_TOP {
        let tip: [BlockHash; 1] = builder.call("generatetoaddress", (1, FAUCET_ADDRESS)).await?;
        await_tip(&clients, tip[0]).await?;
    }
    Ok(())
}

/// Has the kernel forget the chains of these nodes, which must be on this machine.
pub(crate) fn chill(nodes: &[NodeEntry]) {
    let directories = nodes.iter().flat_map(|node| fs::read_dir(node.datadir.join("chain")));
    // A node may delete a file meanwhile.
    for file in directories.flatten().flatten().flat_map(|entry| File::open(entry.path())) {
        _ = fadvise(&file, 0, None, Advice::DontNeed);
    }
}
