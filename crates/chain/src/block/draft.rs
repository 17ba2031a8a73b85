//! Turns a template into a signed block.

use std::sync::Arc;

use bitcoin::block::{Header, Version};
use bitcoin::hashes::Hash;
use bitcoin::script::Builder;
use bitcoin::{Amount, CompactTarget, ScriptBuf, Transaction, TxIn, TxMerkleNode, TxOut, Witness};

use super::header::{BITS, LAST_CLOCK_TIME, meets_target};
use super::merkle::{self, Node};
use super::outline::{COMMITMENT_PREFIX, WtxidTree, txid_tree};
use super::{Block, BlockError, BuilderKey, Outline, coinbase_value_sat};
use crate::{Script, Tip, Tx};

/// The coinbase's witness, which BIP 141 reserves.
const WITNESS_NONCE: Node = [0; 32];

/// All that a builder chooses about a block.
#[derive(Clone, Debug)]
pub struct BlockDraft {
    /// The block to build on.
    pub parent: Tip,
    /// The builder's clock. The timestamp is later if the median time demands it, as it does when
    /// blocks come in a rush or the clock is behind.
    pub unix_ms: u64,
    /// The transactions after the coinbase, parents first.
    pub txs: Vec<Tx>,
    /// The fees that the coinbase claims.
    pub fee_sat: u64,
    /// Whom it pays.
    pub payout: Script,
    /// Sets the block apart from any that had the same contents in the same second, which may be
    /// one that was just invalidated.
    pub extra_nonce: u64,
}

impl BlockDraft {
    /// Adds the coinbase, finds the proof of work and signs. The transactions are not judged.
    pub fn assemble(self, key: &BuilderKey) -> Result<Block, BlockError> {
        let wtxids = WtxidTree::new([0; 32], &self.txs)?;
        let coinbase = self.coinbase(&wtxids.root);
        let mut txs = self.txs;
        txs.insert(0, coinbase.clone());
        let (merkle_root, coinbase_branch) = txid_tree(&txs);
        let unix_s =
            u32::try_from(self.unix_ms / 1_000).ok().filter(|time| *time <= LAST_CLOCK_TIME);
        let time = unix_s.unwrap_or(0).max(self.parent.median_time.saturating_add(1));
        let mut header = Header {
            version: Version::NO_SOFT_FORK_SIGNALLING,
            prev_blockhash: self.parent.hash,
            merkle_root: TxMerkleNode::from_byte_array(merkle_root),
            time,
            bits: CompactTarget::from_consensus(BITS),
            nonce: 0,
        };
        while !meets_target(header.block_hash()) {
            header.nonce += 1;
        }
        let outline = Outline::from_trees(key.sign(header), coinbase, coinbase_branch, wtxids)?;
        Ok(Block::from_pages(Arc::new(outline), txs))
    }

    fn coinbase(&self, witness_root: &Node) -> Tx {
        let height = self.parent.height + 1;
        let script_sig = Builder::from(height_script(height).into_bytes())
            .push_slice(self.extra_nonce.to_le_bytes())
            .into_script();
        let output = |value_sat, script| TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: ScriptBuf::from_bytes(script),
        };
        with_witness_nonce(Transaction {
            version: bitcoin::transaction::Version::TWO,
            lock_time: bitcoin::absolute::LockTime::ZERO,
            input: vec![TxIn { script_sig, ..TxIn::default() }],
            output: vec![
                output(coinbase_value_sat(height, self.fee_sat), self.payout.to_vec()),
                output(0, commitment_script(witness_root)),
            ],
        })
    }
}

/// The coinbase output that commits to the witnesses of `txs`, for those who build from a template.
pub fn witness_commitment_script(txs: &[Tx]) -> Result<Vec<u8>, BlockError> {
    Ok(commitment_script(&WtxidTree::new([0; 32], txs)?.root))
}

/// How a coinbase's script begins (BIP 34). It makes every coinbase, and so every txid, unique.
pub(crate) fn height_script(height: u32) -> ScriptBuf {
    Builder::new().push_int(height.into()).into_script()
}

pub(super) fn with_witness_nonce(mut coinbase: Transaction) -> Tx {
    coinbase.input[0].witness = Witness::from_slice(&[WITNESS_NONCE]);
    Tx::decode(&bitcoin::consensus::serialize(&coinbase)).expect("Bitcoin's own encoding")
}

fn commitment_script(witness_root: &Node) -> Vec<u8> {
    [&COMMITMENT_PREFIX[..], &merkle::join(witness_root, &WITNESS_NONCE)].concat()
}
