//! What a client may ask about blocks, and the job that makes one.

use std::sync::Arc;

use ferro_chain::{Block, BlockDraft, BlockError, BlockHash, BuilderKey, Script, Trial, Tx};
use ferro_linearize::FeeRate;
use ferro_wire::blocks::{Preview, ShortId};

/// A change to the chain. The reply comes when the tip, the pool and the disk have all followed.
#[derive(Debug)]
pub enum BlockCall {
    /// Make one block on the tip. Answered by [`Reply::Block`](crate::Reply::Block).
    Generate {
        /// Whom the coinbase pays.
        payout: Script,
        /// Exactly these transactions, whose fees go unclaimed, or `None` for the template.
        txs: Option<Vec<Tx>>,
        /// Whether to add the block to the chain, or only to return it.
        submit: bool,
    },
    /// Sign and add a block in Bitcoin's encoding. Answered by [`Reply::Block`](crate::Reply::Block).
    Submit(Vec<u8>),
    /// Rule out a block on this node. Answered by [`Reply::Invalidated`](crate::Reply::Invalidated).
    Invalidate(BlockHash),
}

/// Why a block that a client asked for is not in the active chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockRefusal {
    /// This node's key is not a builder's.
    #[error("only builders make blocks")]
    NotABuilder,
    /// It breaks a rule.
    #[error(transparent)]
    Invalid(#[from] BlockError),
    /// The node already has it.
    #[error("the block is already known")]
    Duplicate,
    /// The node has already ruled it out.
    #[error("the block is already known to be invalid")]
    DuplicateInvalid,
    /// It is kept, but another branch has as much work.
    #[error("the block is not on the best branch")]
    Inconclusive,
    /// The disk is failing, and a builder shows no block that it has not written.
    #[error("the chain cannot be saved")]
    StorageFailed,
}

/// Hashes and signs a block.
#[derive(Debug)]
pub struct Assembly {
    pub(super) source: Source,
    pub(super) key: BuilderKey,
    /// See [`Preview::price`].
    pub(super) price: FeeRate,
    /// Present if the chain will never see the block, and so not validate it.
    pub(super) trial: Option<Trial>,
}

/// A new block, and what travels ahead of it.
#[derive(Debug)]
pub struct Assembled {
    pub(super) block: Arc<Block>,
    pub(super) preview: Preview,
    pub(super) ids: Arc<[ShortId]>,
}

#[derive(Debug)]
pub(super) enum Source {
    Draft(BlockDraft),
    Bytes(Vec<u8>),
}

impl Assembly {
    /// How many transactions it hashes, if that is known, for a caller that models its time.
    pub fn tx_count(&self) -> u64 {
        if let Source::Draft(draft) = &self.source { draft.txs.len() as u64 } else { 0 }
    }

    pub(crate) fn run(self) -> Result<Box<Assembled>, BlockRefusal> {
        let block = match self.source {
            Source::Draft(draft) => draft.assemble(&self.key),
            Source::Bytes(bytes) => Block::decode_and_sign(&bytes, &self.key),
        }?;
        match self.trial.map_or(Ok(None), |trial| trial.fault_of(&block)) {
            Ok(None) => {
                let ids = Preview::ids_of(&block);
                let preview = Preview::sign(&block, &ids, self.price, &self.key);
                Ok(Box::new(Assembled { block: Arc::new(block), preview, ids }))
            }
            Ok(Some(fault)) => Err(fault.into()),
            Err(_) => Err(BlockRefusal::StorageFailed),
        }
    }
}
