//! Blocks: what they are, how they are made, and why one is refused.

mod draft;
mod error;
mod header;
mod index;
mod merkle;
mod outline;
mod pairs;
mod prices;

use std::fmt;
use std::sync::{Arc, LazyLock, OnceLock};

use bitcoin::block::Header;
use bitcoin::consensus::{deserialize_partial, serialize};
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid, VarInt};

pub(crate) use draft::height_script;
pub use draft::{BlockDraft, witness_commitment_script};
pub use error::BlockError;
pub(crate) use header::LAST_CLOCK_TIME;
pub use header::{BITS, BuilderKey, SignedHeader};
use index::BlockIndex;
pub(crate) use outline::MAX_TX_BYTES;
pub use outline::{MAX_BLOCK_TXS, Outline, PAGE_TXS};
pub use prices::{BlockPrices, FeeTally};

use crate::rules::MAX_MONEY_SAT;
use crate::{COIN_SAT, Coin, Tx, prefetch};

/// A signed header and the transactions that it commits to. It may still break the rules.
pub struct Block {
    outline: Arc<Outline>,
    txs: Vec<Tx>,
    size: u64,
    weight: u64,
    input_count: usize,
    /// Noted in passing, since each look at all the transactions is as many cache misses.
    vsizes: Vec<u32>,
    index: OnceLock<BlockIndex>,
}

impl AsRef<[Tx]> for Block {
    fn as_ref(&self) -> &[Tx] {
        self.txs()
    }
}

impl Block {
    /// The block of `header`, if `txs` is the body that it commits to.
    pub fn new(header: SignedHeader, txs: Vec<Tx>) -> Result<Self, BlockError> {
        Ok(Self::from_pages(Arc::new(Outline::new(header, &txs)?), txs))
    }

    /// Joins pages that have each passed [`Outline::is_page`].
    pub fn from_pages(outline: Arc<Outline>, txs: Vec<Tx>) -> Self {
        let framing = (Header::SIZE + VarInt::from(txs.len()).size()) as u64;
        let (mut size, mut weight, mut input_count) = (framing, 4 * framing, 0);
        let mut vsizes = Vec::with_capacity(txs.len());
        for tx in prefetch::with_ids(&txs) {
            vsizes.push(tx.vsize());
            size += u64::from(tx.size());
            weight += u64::from(tx.weight());
            input_count += tx.input_count();
        }
        Self { outline, txs, size, weight, input_count, vsizes, index: OnceLock::new() }
    }

    /// Reads a block in Bitcoin's encoding, and signs it. As in Bitcoin Core's `submitblock`, a
    /// coinbase that commits to witnesses but has none itself is given the usual one.
    pub fn decode_and_sign(bytes: &[u8], key: &BuilderKey) -> Result<Self, BlockError> {
        let ((header, VarInt(count)), used) =
            deserialize_partial::<(Header, VarInt)>(bytes).map_err(|_| BlockError::Encoding)?;
        let (mut rest, mut txs) = (&bytes[used..], Vec::new());
        for _ in 0..count {
            let (tx, used) = Tx::decode_prefix(rest).map_err(|_| BlockError::Encoding)?;
            txs.push(tx);
            rest = &rest[used..];
        }
        let coinbase = txs.first_mut().filter(|_| rest.is_empty()).ok_or(BlockError::Encoding)?;
        if coinbase.is_coinbase() && !coinbase.has_witness() {
            let committed = outline::commitment(coinbase).map(|_| coinbase.to_bitcoin());
            *coinbase = committed.map_or_else(|| coinbase.clone(), draft::with_witness_nonce);
        }
        if !header::meets_target(header.block_hash()) {
            return Err(BlockError::ProofOfWork);
        }
        Self::new(key.sign(header), txs)
    }

    /// Regtest's genesis block.
    pub fn genesis() -> Arc<Self> {
        static GENESIS: LazyLock<Arc<Block>> = LazyLock::new(|| {
            let outline = Outline::genesis();
            let txs = vec![outline.coinbase().clone()];
            Arc::new(Block::from_pages(Arc::new(outline), txs))
        });
        GENESIS.clone()
    }

    /// Its hash.
    pub fn hash(&self) -> BlockHash {
        self.outline.hash()
    }

    /// Its header.
    pub fn header(&self) -> &SignedHeader {
        self.outline.header()
    }

    /// Its table of contents.
    pub fn outline(&self) -> &Arc<Outline> {
        &self.outline
    }

    /// Its transactions, the coinbase first.
    pub fn txs(&self) -> &[Tx] {
        &self.txs
    }

    /// Its length in Bitcoin's encoding.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Its weight, header included.
    pub fn weight(&self) -> u64 {
        self.weight
    }

    /// Bitcoin's encoding, which has no place for the builder's signature.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = serialize(&(self.header().header(), VarInt::from(self.txs.len())));
        bytes.reserve_exact(self.size as usize - bytes.len());
        prefetch::with_bytes(&self.txs).for_each(|tx| bytes.extend_from_slice(tx.bytes()));
        bytes
    }

    /// Where `txid` is in the block. The first lookup of any kind indexes the whole block.
    pub fn position(&self, txid: &Txid) -> Option<u32> {
        self.index().position(&self.txs, txid)
    }

    /// Whether the block spends `outpoint`.
    pub fn spends(&self, outpoint: &OutPoint) -> bool {
        self.spender(outpoint).is_some()
    }

    /// The transaction of the block that spends `outpoint`.
    pub fn spender(&self, outpoint: &OutPoint) -> Option<&Tx> {
        self.txs.get(self.index().spender(&self.txs, outpoint)? as usize)
    }

    /// For each input after the coinbase's, in order: the position of the transaction that it
    /// spends, if that is earlier in the block.
    pub fn parents(&self) -> impl Iterator<Item = Option<u32>> {
        self.index().parents()
    }

    /// The same for the inputs of the transaction at `position`.
    pub(crate) fn parents_of(&self, position: usize) -> impl Iterator<Item = Option<u32>> {
        self.index().parents_of(position)
    }

    /// The coin that output `vout` of the transaction at `position` becomes at `height`.
    pub(crate) fn coin(&self, position: u32, vout: u32, height: u32) -> Option<Coin> {
        self.txs[position as usize].coin(vout, height)
    }

    /// The size of each transaction, in vbytes.
    pub(crate) fn vsizes(&self) -> &[u32] {
        &self.vsizes
    }

    /// Whether two inputs spend the same output. A repeated transaction is a case of that.
    pub(crate) fn has_double_spend(&self) -> bool {
        self.index().has_double_spend
    }

    /// Whether the header's merkle root is that of the txids. The outline vouches only for the
    /// wtxids, and a builder could commit to two trees that disagree.
    pub(crate) fn matches_merkle_root(&self) -> bool {
        outline::txid_tree(&self.txs).0 == self.header().header().merkle_root.to_byte_array()
    }

    /// Whether the promise made to [`from_pages`](Self::from_pages) holds.
    pub(crate) fn matches_outline(&self) -> bool {
        let mut pages = (0..).zip(self.txs.chunks(PAGE_TXS as usize));
        self.txs.len() == self.outline.tx_count() as usize
            && pages.all(|(page, txs)| self.outline.is_page(page, txs))
    }

    fn index(&self) -> &BlockIndex {
        self.index.get_or_init(|| BlockIndex::new(self.hash(), &self.txs, self.input_count))
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        prefetch::drop_all(std::mem::take(&mut self.txs));
    }
}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Block({}, {} transactions)", self.hash(), self.txs.len())
    }
}

/// What all nodes of a network agree on about its chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainParams {
    /// The builders' ed25519 public keys, in the order of their turns.
    pub builders: Arc<[[u8; 32]]>,
    /// The size of the largest block, header and coinbase included.
    pub block_vbytes: u64,
    /// The time between blocks. With 0, they are made only on request.
    pub block_interval_s: u32,
    /// How many genesis coins there are.
    pub genesis_coins: u64,
}

impl ChainParams {
    /// What a template leaves free for the header and the coinbase.
    const RESERVED_VBYTES: u64 = 300;

    /// The most that a template may hold.
    pub fn template_vbytes(&self) -> u64 {
        self.block_vbytes.saturating_sub(Self::RESERVED_VBYTES)
    }
}

impl Default for ChainParams {
    /// Ample blocks, one a minute, and nobody to build them yet.
    fn default() -> Self {
        Self {
            builders: Arc::default(),
            block_vbytes: 30_000_000,
            block_interval_s: 60,
            genesis_coins: crate::ALL_GENESIS_COINS,
        }
    }
}

/// What the coinbase at `height` may pay beyond the fees. It halves as regtest's does.
pub fn subsidy_sat(height: u32) -> u64 {
    (50 * COIN_SAT).checked_shr(height / 150).unwrap_or(0)
}

/// What a coinbase claims of a block with these fees. No transaction may pay out more than
/// [`MAX_MONEY_SAT`], and the genesis coins are far more than that.
pub fn coinbase_value_sat(height: u32, fee_sat: u64) -> u64 {
    subsidy_sat(height).saturating_add(fee_sat).min(MAX_MONEY_SAT)
}
