//! What a node tells an indexer: the results of `getblockscripts` and `getpoolchanges`, for both ends.

use bitcoin::block::Header;
use bitcoin::consensus::{Encodable, deserialize_partial};
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, ScriptBuf, Txid, VarInt};
use serde::{Deserialize, Serialize};

/// The most txids that one `getpoolchanges` describes. Finding them takes the main loop about 1 ms.
pub const MAX_POOL_ENTRIES: usize = 2_048;

/// Some of a block's transactions, each with the scripts that it pays and spends from.
#[derive(Debug, Serialize, Deserialize)]
pub struct BlockScripts {
    /// The block's header.
    #[serde(with = "bitcoin::consensus::serde::With::<bitcoin::consensus::serde::Hex>")]
    pub header: Header,
    /// How many transactions the whole block has.
    pub tx_count: u32,
    /// How many pages it has.
    pub page_count: u32,
    /// This page.
    pub transactions: PackedScripts,
}

/// For each transaction its txid, a count, and that many scripts, in Bitcoin's encoding.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PackedScripts(#[serde(with = "faster_hex::nopfx_ignorecase")] Vec<u8>);

impl PackedScripts {
    /// Adds a transaction.
    pub fn push(&mut self, txid: Txid, scripts: &[&[u8]]) {
        let push_count = |bytes: &mut Vec<u8>, count: usize| {
            VarInt::from(count).consensus_encode(bytes).expect("a vector takes anything")
        };
        self.0.extend_from_slice(txid.as_byte_array());
        push_count(&mut self.0, scripts.len());
        for script in scripts {
            push_count(&mut self.0, script.len());
            self.0.extend_from_slice(script);
        }
    }

    /// Shows `visit` each transaction. `None` if the bytes are cut short.
    pub fn unpack(&self, mut visit: impl FnMut(Txid, &[&[u8]])) -> Option<()> {
        let take_count = |bytes: &mut &[u8]| {
            let (VarInt(count), used) = deserialize_partial(bytes).ok()?;
            *bytes = &bytes[used..];
            usize::try_from(count).ok()
        };
        let (mut rest, mut scripts) = (&self.0[..], Vec::new());
        while !rest.is_empty() {
            let txid = Txid::from_slice(rest.split_off(..Txid::LEN)?).ok()?;
            scripts.clear();
            for _ in 0..take_count(&mut rest)? {
                let length = take_count(&mut rest)?;
                scripts.push(rest.split_off(..length)?);
            }
            visit(txid, &scripts);
        }
        Some(())
    }
}

/// How the pool has changed, and the tip that it stands on, at one moment.
#[derive(Debug, Serialize, Deserialize)]
pub struct PoolChanges {
    /// Names that moment, for the next call.
    pub cursor: u64,
    /// The tip.
    pub bestblockhash: BlockHash,
    /// Its height.
    pub height: u32,
    /// Whether the node may be cut off from the builders.
    pub may_be_stale: bool,
    /// Whether the changes so far are all that this tip has caused. A pool logs those in slices.
    pub is_settled: bool,
    /// Whether `added` is the whole pool, because the cursor was not known.
    pub is_whole: bool,
    /// What has come, and is there now.
    pub added: PackedTxids,
    /// What has gone, and is not back.
    pub removed: PackedTxids,
    /// Some of those that were wanted or added.
    pub entries: Vec<PoolEntry>,
}

/// A pooled transaction.
#[derive(Debug, Serialize, Deserialize)]
pub struct PoolEntry {
    /// Its id.
    pub txid: Txid,
    /// Its own fee.
    pub fee_sat: u64,
    /// Its size.
    pub vsize: u32,
    /// The transactions that it spends, pooled or not.
    pub parents: Vec<Txid>,
    /// The scripts that it pays and spends from.
    pub scripts: Vec<ScriptBuf>,
}

/// Txids in wire order, one after another.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PackedTxids(#[serde(with = "faster_hex::nopfx_ignorecase")] Vec<u8>);

impl PackedTxids {
    /// The txids.
    pub fn iter(&self) -> impl Iterator<Item = Txid> {
        self.0.as_chunks().0.iter().copied().map(Txid::from_byte_array)
    }
}

impl FromIterator<Txid> for PackedTxids {
    fn from_iter<I: IntoIterator<Item = Txid>>(txids: I) -> Self {
        Self(Vec::from_iter(txids.into_iter().map(Txid::to_byte_array)).into_flattened())
    }
}
