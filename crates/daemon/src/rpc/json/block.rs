//! Headers and blocks, as `getblockheader` and `getblock` show them.

use bitcoin::{CompactTarget, Target};
use ferro_chain::{BITS, Chain, HeaderId};
use serde::Serialize;
use serde_with::skip_serializing_none;

use super::{Hex, Id};

/// The proof of work that every block needs. It never changes.
#[derive(Serialize)]
pub struct Work {
    bits: Hex<[u8; 4]>,
    target: Hex<[u8; 32]>,
    difficulty: f64,
}

impl Work {
    pub fn regtest() -> Self {
        let target = Target::from_compact(CompactTarget::from_consensus(BITS));
        let (bits, difficulty) = (Hex(BITS.to_be_bytes()), target.difficulty_float());
        Self { bits, target: Hex(target.to_be_bytes()), difficulty }
    }
}

/// The work behind a block, which is shown as a 256-bit number.
pub fn chainwork(hashes: u64) -> Hex<[u8; 32]> {
    let mut bytes = [0; 32];
    bytes[24..].copy_from_slice(&hashes.to_be_bytes());
    Hex(bytes)
}

#[skip_serializing_none]
#[derive(Serialize)]
pub struct Header {
    hash: Id,
    /// -1 for a block outside the active chain, which is how wallets notice a reorganization.
    confirmations: i64,
    height: u32,
    version: i32,
    #[serde(rename = "versionHex")]
    version_hex: Hex<[u8; 4]>,
    merkleroot: Id,
    time: u32,
    mediantime: u32,
    nonce: u32,
    #[serde(flatten)]
    work: Work,
    chainwork: Hex<[u8; 32]>,
    #[serde(rename = "nTx")]
    tx_count: u32,
    previousblockhash: Option<Id>,
    nextblockhash: Option<Id>,
}

impl Header {
    pub fn new(chain: &Chain, id: HeaderId) -> Self {
        let entry = &chain.tree()[id];
        let (header, height) = (entry.header().header(), entry.height());
        let next = chain.active_at(height + 1).filter(|_| chain.is_active(id));
        Self {
            hash: entry.hash().into(),
            confirmations: chain.confirmations(id).map_or(-1, i64::from),
            height,
            version: header.version.to_consensus(),
            version_hex: Hex(header.version.to_consensus().to_be_bytes()),
            merkleroot: header.merkle_root.into(),
            time: header.time,
            mediantime: entry.median_time(),
            nonce: header.nonce,
            work: Work::regtest(),
            chainwork: chainwork(entry.chainwork()),
            tx_count: entry.tx_count(),
            previousblockhash: (height > 0).then(|| header.prev_blockhash.into()),
            nextblockhash: next.map(|next| chain.tree()[next].hash().into()),
        }
    }
}

/// A block whose transactions are shown as `Txs`.
#[derive(Serialize)]
pub struct Block<Txs> {
    #[serde(flatten)]
    header: Header,
    strippedsize: u64,
    size: u64,
    weight: u64,
    coinbase_tx: Coinbase,
    tx: Txs,
}

#[skip_serializing_none]
#[derive(Serialize)]
struct Coinbase {
    version: u32,
    locktime: u32,
    sequence: u32,
    coinbase: Hex<Vec<u8>>,
    witness: Option<Hex<Vec<u8>>>,
}

impl<Txs> Block<Txs> {
    pub fn new(header: Header, block: &ferro_chain::Block, tx: Txs) -> Self {
        let coinbase = block.outline().coinbase();
        let input = coinbase.inputs().next().expect("a coinbase has an input");
        let coinbase_tx = Coinbase {
            version: coinbase.version(),
            locktime: coinbase.lock_time(),
            sequence: input.sequence,
            coinbase: Hex(input.script_sig.to_vec()),
            witness: input.witness.iter().next().map(|item| Hex(item.to_vec())),
        };
        let (size, weight) = (block.size(), block.weight());
        Self { header, strippedsize: (weight - size) / 3, size, weight, coinbase_tx, tx }
    }
}
