//! What the chain needs of a disk.

mod reader;
mod snapshot;
mod undone;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{BlockHash, OutPoint, Txid};

pub use self::reader::{BlockReader, Loss};
pub(crate) use self::reader::{Lease, LostBodies, Source};
pub use self::snapshot::{
    Adoption, BlockTrace, CoinGroup, CoinSource, CoinVisitor, Diagnosis, GROUP_OUTPUTS, PieceId,
    PieceStore, REMEMBERED_BLOCKS, SHELF_ID,
};
pub use self::undone::{UndoneBlock, UndoneTxs};
use crate::{Block, BlockPrices, Coin, Outline, SignedHeader, Tx};

/// Keeps headers, blocks and coins. The daemon provides a disk and the simulator provides memory.
///
/// The trait says what is asked, not how it is laid out. There is no separate undo data: a store
/// remembers outputs after they are spent, so disconnecting a block needs only the block.
///
/// Reads come from several threads, the main loop among them, and must not wait for a running
/// [`commit`](Self::commit). They need no isolation from it either. Until a commit has succeeded,
/// the chain answers from memory for every transaction that its steps hold and ignores `is_spent`
/// for every output that they spend. Everything else must read as it did before, also after a
/// commit has failed.
pub trait ChainStore: Send + Sync {
    /// The state as of the last commit.
    fn load(&self) -> Result<StoredChain, StoreError>;

    /// An output of a transaction in the active chain, or a genesis coin, spent or not.
    ///
    /// An output may be forgotten once the block that spent it is pruned.
    fn output(&self, outpoint: &OutPoint) -> Result<Option<StoredOutput>, StoreError>;

    /// Says that about [`BATCH`](crate::prefetch::BATCH) outputs are about to be asked for.
    fn prefetch(&self, _outpoints: &[OutPoint]) {}

    /// Where a transaction is in the active chain, even if its block is pruned.
    fn locate(&self, txid: &Txid) -> Result<Option<TxLocation>, StoreError>;

    /// How long the calling thread has spent in reads so far, those of saved packages included.
    fn time_waited(&self) -> Duration {
        Duration::ZERO
    }

    /// The body of a stored block.
    fn open_body(&self, hash: &BlockHash) -> Result<Arc<dyn StoredBody>, StoreError>;

    /// Writes and syncs `commit`. After a crash, all of it is there or none of it.
    ///
    /// Commits never overlap. After a failure, the next commit repeats the steps of the failed
    /// one, and may add more.
    fn commit(&self, commit: &Commit) -> Result<(), StoreError>;

    /// Deletes the pruned bodies of a commit that has failed, which may be what lets the next one succeed.
    /// If none does, the next start finds them [lost](StoredChain::lost).
    fn make_room(&self, _pruned: &[BlockHash]) {}

    /// The [damage](StoreError::Damaged) that any call has met. No commit succeeds after it.
    fn damage(&self) -> Option<StoreError> {
        None
    }

    /// Takes the coins for damaged, so that the next start is at genesis. It keeps the bodies, and takes those
    /// that are `lost` as never stored. Returns that error.
    fn give_up(&self, why: &'static str, _lost: &[BlockHash]) -> StoreError {
        StoreError::Damaged(why.into())
    }

    /// Notes durably that the operator has ruled out a block. That outlasts the loss of all commits.
    fn rule_out(&self, hash: &BlockHash) -> Result<(), StoreError>;

    /// Whether it reads as empty only because its disk gave back nothing at the start.
    fn was_unreadable(&self) -> bool {
        false
    }

    /// Looks into that, or into the damage, which may take as long as reading all the coins.
    fn diagnose(&self) -> Diagnosis;

    /// Where the pieces of snapshots go, if it has room for any.
    fn pieces(&self) -> Option<Arc<dyn PieceStore>>;

    /// Replaces all that the next start will find. Until then it reads as before, and no commit succeeds.
    fn adopt(&self, adoption: &Adoption) -> Result<(), StoreError>;

    /// Whether the snapshot that was adopted had this genesis coin as spent.
    fn was_spent_in_snapshot(&self, genesis_coin: u32) -> Result<bool, StoreError>;

    /// Roughly how much room the store takes.
    fn size_bytes(&self) -> u64;
}

/// A block's body that is open. It can be read even after it is pruned.
pub trait StoredBody: Send + Sync {
    /// Its outline.
    fn outline(&self) -> Result<Arc<Outline>, StoreError>;

    /// Its transactions at `indexes`, which the caller keeps within the block.
    fn transactions(&self, indexes: Range<u32>) -> Result<Vec<Tx>, StoreError>;
}

impl StoredBody for Block {
    fn outline(&self) -> Result<Arc<Outline>, StoreError> {
        Ok(Block::outline(self).clone())
    }

    fn transactions(&self, indexes: Range<u32>) -> Result<Vec<Tx>, StoreError> {
        let txs = &self.txs()[indexes.start as usize..indexes.end as usize];
        Ok(crate::prefetch::with_ids(txs).cloned().collect())
    }
}

/// What a node finds when it starts.
#[derive(Clone, Debug, Default)]
pub struct StoredChain {
    /// The latest record of every header, in any order.
    pub headers: Vec<HeaderRecord>,
    /// The block that the coins are as of. `None` is genesis.
    pub tip: Option<BlockHash>,
    /// The blocks that were [ruled out](ChainStore::rule_out).
    pub ruled_out: Vec<BlockHash>,
    /// The blocks whose bodies should be there, and are not.
    pub lost: Vec<BlockHash>,
    /// About how high the chain was when the store lost its coins, or 0 once the tip has been there again.
    pub former_height: u32,
}

/// One atomic write, applied in the order of its fields.
#[derive(Clone, Debug)]
pub struct Commit {
    /// New and changed headers. A record replaces any earlier one with the same hash.
    pub headers: Vec<HeaderRecord>,
    /// Bodies to keep, whether or not they are in the active chain. Each replaces any that was stored.
    pub blocks: Vec<Arc<Block>>,
    /// The way from the stored tip to `tip`. Each body is in `blocks` or was stored earlier.
    pub steps: Vec<Step>,
    /// The lowest [skipped](HeaderRecord::is_skipped) blocks, with their heights, in a commit that has no steps. The
    /// store learns the spent outputs and the forgotten transactions of each.
    pub backfilled: Vec<(u32, Arc<Block>)>,
    /// Bodies to delete. They will never be read or disconnected again.
    pub pruned: Vec<BlockHash>,
    /// The tip after `steps`.
    pub tip: BlockHash,
}

/// One block joining or leaving the active chain.
#[derive(Clone, Debug)]
pub enum Step {
    /// The block's transactions become confirmed at this height, and the outputs that they spend
    /// become spent.
    Connect(u32, Arc<Block>),
    /// The transactions of the block at this height are forgotten, and the older outputs that they spent
    /// are unspent again.
    Disconnect(u32, Arc<UndoneBlock>),
}

impl Step {
    /// The block, if it is in memory.
    pub(crate) fn body(&self) -> Option<&Arc<Block>> {
        match self {
            Self::Connect(_, block) => Some(block),
            Self::Disconnect(_, block) => block.reader().in_memory(),
        }
    }

    pub(crate) fn tx_count(&self) -> u32 {
        match self {
            Self::Connect(_, block) => block.outline().tx_count(),
            Self::Disconnect(_, block) => block.reader().tx_count(),
        }
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        match self {
            Self::Connect(_, block) => block.size(),
            Self::Disconnect(_, block) => block.size_bytes(),
        }
    }
}

/// A confirmed output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredOutput {
    /// Its value, script and origin.
    pub coin: Coin,
    /// Whether the active chain spends it.
    pub is_spent: bool,
}

/// Where a confirmed transaction is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TxLocation {
    /// The height of its block.
    pub height: u32,
    /// Its position in that block. The coinbase is at 0.
    pub index: u32,
}

/// A header, and what this node knows about its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeaderRecord {
    /// The header.
    pub header: SignedHeader,
    /// Its height.
    pub height: u32,
    /// How many transactions the block has, or 0 if its body was never stored.
    pub tx_count: u32,
    /// The length of the block in Bitcoin's encoding, or 0 likewise.
    pub size_bytes: u32,
    /// Whether the body was stored and then deleted.
    pub is_pruned: bool,
    /// Whether the block broke a rule or was ruled out by the operator.
    pub is_invalid: bool,
    /// Whether the block is in the active chain by way of a snapshot, and the store knows no more of it than that did.
    pub is_skipped: bool,
    /// What space in the block cost, once it has been validated. Of a snapshot's last blocks, it is an estimate.
    pub prices: Option<BlockPrices>,
}

impl HeaderRecord {
    /// The length of an encoded record.
    pub const LEN: usize = SignedHeader::LEN + 13;

    /// The record's bytes on a disk, without its prices, which have an encoding of their own.
    pub fn encode(&self) -> Vec<u8> {
        let flags = u8::from(self.is_pruned)
            | u8::from(self.is_invalid) << 1
            | u8::from(self.is_skipped) << 2;
        let numbers = [self.height, self.tx_count, self.size_bytes].map(u32::to_le_bytes);
        [&self.header.encode()[..], numbers.as_flattened(), &[flags]].concat()
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk()?;
        let ([height, tx_count, size_bytes], &[flags]) = rest.as_chunks() else { return None };
        Some(Self {
            header: SignedHeader::decode(header),
            height: u32::from_le_bytes(*height),
            tx_count: u32::from_le_bytes(*tx_count),
            size_bytes: u32::from_le_bytes(*size_bytes),
            is_pruned: flags & 1 != 0,
            is_invalid: flags & 2 != 0,
            is_skipped: flags & 4 != 0,
            prices: None,
        })
    }
}

/// Why a store could not do what was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// The store does not have the block.
    #[error("block {0} is not stored")]
    MissingBlock(BlockHash),
    /// The block was pruned after a [`BlockReader`] of it was taken.
    #[error("block {0} has been pruned")]
    Pruned(BlockHash),
    /// The block's body is damaged. The rest of the store may be sound.
    #[error("block {0} is damaged: {1}")]
    BadBlock(BlockHash, String),
    /// The block's body lies on a bad sector, or on a disk that is away for now.
    #[error("block {0} cannot be read: {1}")]
    UnreadableBlock(BlockHash, String),
    /// A piece of a snapshot is missing, or was damaged and has been deleted.
    #[error("a piece of the snapshot is missing or damaged")]
    LostPiece,
    /// It has [adopted](ChainStore::adopt) a snapshot.
    #[error("the chain has new coins for the next start")]
    Replaced,
    /// The disk is full or failing. Trying again later may work.
    #[error("the chain's disk failed: {0}")]
    Io(String),
    /// It has a block that none of this network's builders signed.
    #[error(
        "the chain on the disk is another network's: the network file does not list who signed {0}"
    )]
    Foreign(BlockHash),
    /// What was read is not what was written, and only making all the coins again can mend it.
    #[error("the chain's data is damaged: {0}")]
    Damaged(String),
}

impl StoreError {
    /// Present if another copy of one block would cure it.
    pub(crate) fn loss(&self) -> Option<Loss> {
        match self {
            Self::MissingBlock(_) | Self::BadBlock(..) => Some(Loss::Certain),
            Self::UnreadableBlock(..) => Some(Loss::MayPass),
            _ => None,
        }
    }
}
