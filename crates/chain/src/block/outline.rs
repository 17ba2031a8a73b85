//! A block's table of contents, with which each part of the body can be checked on its own.

use std::ops::Range;

use bitcoin::BlockHash;
use bitcoin::hashes::Hash;

use super::merkle::{self, Node};
use super::{BlockError, SignedHeader};
use crate::{Tx, prefetch};

/// Transactions in a page: the leaves under one node, eight levels up the merkle tree.
pub const PAGE_TXS: u32 = 1 << PAGE_LEVELS;
const PAGE_LEVELS: u32 = 8;

/// No block has more transactions. With the limit on the coinbase, this keeps an outline within one
/// message.
pub const MAX_BLOCK_TXS: u32 = 1 << 21;
/// No transaction in a block is longer, so that each fits in one message. It is the most that a
/// transaction of the pool's 100,000 vbytes can have.
pub const MAX_TX_BYTES: u32 = 400_000;
/// No coinbase is longer.
const MAX_COINBASE_BYTES: usize = 100_000;

/// How the coinbase output that commits to the witnesses begins (BIP 141).
pub(super) const COMMITMENT_PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];

/// A header, its coinbase, and one hash for every page of [`PAGE_TXS`] transactions.
///
/// All of it is proved by the header, so there is one outline for each block, and a value of this
/// type has been checked. The page hashes are inner nodes of the tree of wtxids, so a page that
/// matches is right to the last witness byte. A wrong page is therefore its sender's fault and
/// says nothing about the block: no mutated body gets as far as validation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outline {
    header: SignedHeader,
    tx_count: u32,
    coinbase: Tx,
    /// From the coinbase's txid to the header's merkle root. Proves the depth of the tree.
    coinbase_branch: Vec<Node>,
    last_leaf: Node,
    /// From the last leaf to the root of the wtxids. Proves `tx_count`.
    last_branch: Vec<Node>,
    pages: Vec<Node>,
}

impl Outline {
    /// Outlines `txs`, if they are the body that `header` commits to.
    pub(super) fn new(header: SignedHeader, txs: &[Tx]) -> Result<Self, BlockError> {
        let coinbase = txs.first().ok_or(BlockError::Size)?;
        let wtxids = WtxidTree::new(first_leaf(coinbase), &txs[1..])?;
        Self::from_trees(header, coinbase.clone(), txid_tree(txs).1, wtxids)
    }

    pub(super) fn from_trees(
        header: SignedHeader,
        coinbase: Tx,
        coinbase_branch: Vec<Node>,
        wtxids: WtxidTree,
    ) -> Result<Self, BlockError> {
        let WtxidTree { tx_count, last_leaf, last_branch, pages, .. } = wtxids;
        Self { header, tx_count, coinbase, coinbase_branch, last_leaf, last_branch, pages }.proved()
    }

    /// Regtest's genesis block, whose coinbase cannot be spent.
    pub(super) fn genesis() -> Self {
        let block = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
        let coinbase = Tx::decode(&bitcoin::consensus::serialize(&block.txdata[0]));
        Self::new(SignedHeader::genesis(), &[coinbase.expect("Bitcoin's own encoding")])
            .expect("the genesis block matches its header")
    }

    /// The same block under another signature.
    pub fn signed_as(self, header: SignedHeader) -> Self {
        assert_eq!(header.hash(), self.hash(), "it is the header of this block");
        Self { header, ..self }
    }

    /// The header.
    pub fn header(&self) -> &SignedHeader {
        &self.header
    }

    /// The block's hash.
    pub fn hash(&self) -> BlockHash {
        self.header.hash()
    }

    /// The first transaction.
    pub fn coinbase(&self) -> &Tx {
        &self.coinbase
    }

    /// How many transactions the block has, with the coinbase.
    pub fn tx_count(&self) -> u32 {
        self.tx_count
    }

    /// How many pages they fill.
    pub fn page_count(&self) -> u32 {
        self.tx_count.div_ceil(PAGE_TXS)
    }

    /// The positions in the block that `page` covers.
    pub fn page_range(&self, page: u32) -> Range<u32> {
        page * PAGE_TXS..((page + 1) * PAGE_TXS).min(self.tx_count)
    }

    /// Whether `txs` are exactly the transactions of `page`.
    pub fn is_page<'a>(&self, page: u32, txs: impl IntoIterator<Item = &'a Tx>) -> bool {
        let mut leaves: Vec<Node> = txs.into_iter().map(|tx| tx.wtxid().to_byte_array()).collect();
        if page >= self.page_count() || leaves.len() != self.page_range(page).len() {
            return false;
        }
        if page == 0 {
            if leaves[0] != self.coinbase.wtxid().to_byte_array() {
                return false;
            }
            leaves[0] = first_leaf(&self.coinbase);
        }
        merkle::root(leaves, page_levels(self.tx_count)) == self.pages[page as usize]
    }

    /// The outline's bytes, on the wire and on disk.
    pub fn encode(&self) -> Vec<u8> {
        [
            &self.header.encode()[..],
            &self.tx_count.to_le_bytes(),
            self.coinbase_branch.as_flattened(),
            &self.last_leaf,
            self.last_branch.as_flattened(),
            self.pages.as_flattened(),
            self.coinbase.bytes(),
        ]
        .concat()
    }

    /// Reads what [`encode`](Self::encode) wrote, and checks it against its header. The header's
    /// signature is not checked.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, BlockError> {
        fn take<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], BlockError> {
            let (head, rest) = bytes.split_first_chunk().ok_or(BlockError::Encoding)?;
            *bytes = rest;
            Ok(*head)
        }
        fn nodes(bytes: &mut &[u8], count: u32) -> Result<Vec<Node>, BlockError> {
            (0..count).map(|_| take(bytes)).collect()
        }

        let header = SignedHeader::decode(&take(&mut bytes)?);
        let tx_count = u32::from_le_bytes(take(&mut bytes)?);
        if !(1..=MAX_BLOCK_TXS).contains(&tx_count) {
            return Err(BlockError::Size);
        }
        let outline = Self {
            header,
            tx_count,
            coinbase_branch: nodes(&mut bytes, merkle::depth(tx_count))?,
            last_leaf: take(&mut bytes)?,
            // The last leaf has a sibling wherever it is a right child.
            last_branch: nodes(&mut bytes, (tx_count - 1).count_ones())?,
            pages: nodes(&mut bytes, tx_count.div_ceil(PAGE_TXS))?,
            coinbase: Tx::decode(bytes).map_err(|_| BlockError::Encoding)?,
        };
        outline.proved()
    }

    fn proved(self) -> Result<Self, BlockError> {
        let (coinbase, count) = (&self.coinbase, self.tx_count);
        let merkle_root = self.header.header().merkle_root.to_byte_array();
        let txid = coinbase.txid().to_byte_array();
        if merkle::climb(txid, 0, count, &self.coinbase_branch) != Some(merkle_root) {
            return Err(BlockError::MerkleRoot);
        }
        if !coinbase.is_coinbase() || coinbase.bytes().len() > MAX_COINBASE_BYTES {
            return Err(BlockError::CoinbaseMissing);
        }
        let root = merkle::root(self.pages.clone(), merkle::depth(count) - page_levels(count));
        if merkle::climb(self.last_leaf, count - 1, count, &self.last_branch) != Some(root) {
            return Err(BlockError::DuplicateTransaction);
        }
        // A block with no commitment has no witnesses, so its two trees are the same.
        let is_committed = match commitment(coinbase) {
            Some(commitment) => witness_nonce(coinbase)
                .is_some_and(|nonce| merkle::join(&root, &nonce) == commitment),
            None => root == merkle_root && coinbase.wtxid().to_byte_array() == txid,
        };
        // The coinbase comes with the outline, so nothing else would check a page that has no more.
        let is_committed = is_committed && (count > 1 || self.is_page(0, [coinbase]));
        if is_committed { Ok(self) } else { Err(BlockError::WitnessCommitment) }
    }
}

/// What an outline needs of a block's tree of wtxids.
pub(super) struct WtxidTree {
    pub(super) root: Node,
    tx_count: u32,
    last_leaf: Node,
    last_branch: Vec<Node>,
    pages: Vec<Node>,
}

impl WtxidTree {
    /// The tree over `first_leaf`, which stands for the coinbase, and the wtxids of `rest`.
    pub(super) fn new(first_leaf: Node, rest: &[Tx]) -> Result<Self, BlockError> {
        if rest.len() >= MAX_BLOCK_TXS as usize {
            return Err(BlockError::Size);
        }
        let mut oversized = None;
        let wtxids = prefetch::with_ids(rest).map(|tx| {
            oversized = oversized.or((tx.size() > MAX_TX_BYTES).then_some(tx));
            tx.wtxid().to_byte_array()
        });
        let (tx_count, mut last_branch) = (rest.len() as u32 + 1, Vec::new());
        let leaves = std::iter::once(first_leaf).chain(wtxids);
        let pages = page_nodes(leaves, tx_count, rest.len(), &mut last_branch);
        if let Some(tx) = oversized {
            return Err(BlockError::OversizedTransaction(tx.txid()));
        }
        let last_leaf = rest.last().map_or(first_leaf, |tx| tx.wtxid().to_byte_array());
        let (mut nodes, upper) = (pages.clone(), merkle::depth(tx_count) - page_levels(tx_count));
        merkle::rise(&mut nodes, upper, pages.len() - 1, &mut last_branch);
        Ok(Self { root: nodes[0], tx_count, last_leaf, last_branch, pages })
    }
}

/// The root of the txids of `txs`, and the branch to it from the first.
pub(super) fn txid_tree(txs: &[Tx]) -> (Node, Vec<Node>) {
    let (count, mut branch) = (txs.len() as u32, Vec::new());
    let txids = prefetch::with_ids(txs).map(|tx| tx.txid().to_byte_array());
    let mut nodes = page_nodes(txids, count, 0, &mut branch);
    merkle::rise(&mut nodes, merkle::depth(count) - page_levels(count), 0, &mut branch);
    (nodes[0], branch)
}

/// The node above each page of `count` leaves. Adds to `branch` the way up to its own from leaf
/// `index`. A page at a time stays in the cache, and a whole level would not.
fn page_nodes(
    mut leaves: impl Iterator<Item = Node>,
    count: u32,
    index: usize,
    branch: &mut Vec<Node>,
) -> Vec<Node> {
    let (page_txs, mut nodes, mut unwanted) = (PAGE_TXS as usize, Vec::new(), Vec::new());
    let page_node = |page| {
        nodes.clear();
        unwanted.clear();
        nodes.extend(leaves.by_ref().take(page_txs));
        let branch = if page == index / page_txs { &mut *branch } else { &mut unwanted };
        merkle::rise(&mut nodes, page_levels(count), index % page_txs, branch);
        nodes[0]
    };
    (0..count.div_ceil(PAGE_TXS) as usize).map(page_node).collect()
}

fn page_levels(tx_count: u32) -> u32 {
    merkle::depth(tx_count).min(PAGE_LEVELS)
}

/// What stands for the coinbase among the wtxids.
fn first_leaf(coinbase: &Tx) -> Node {
    if commitment(coinbase).is_some() { [0; 32] } else { coinbase.wtxid().to_byte_array() }
}

pub(super) fn commitment(coinbase: &Tx) -> Option<Node> {
    let commitments = coinbase
        .outputs()
        .filter_map(|output| output.script.strip_prefix(&COMMITMENT_PREFIX)?.first_chunk());
    commitments.last().copied()
}

fn witness_nonce(coinbase: &Tx) -> Option<Node> {
    let witness = coinbase.inputs().next()?.witness;
    witness.iter().next().filter(|_| witness.len() == 1)?.try_into().ok()
}
