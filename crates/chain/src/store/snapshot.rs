//! What a store has to do with snapshots of the coins: it keeps their pieces, and can take its coins from one.

use std::ops::RangeInclusive;

use bitcoin::{BlockHash, Txid};

use crate::{HeaderRecord, Output, StoreError, TxLocation};

/// The outputs in a [`CoinGroup`].
pub const GROUP_OUTPUTS: u32 = u16::BITS;
/// A snapshot has every transaction of its last blocks, so many of them, though all its outputs are spent. That is
/// twice as long as a record outlasts its confirmation, so a node that was away can still tell what became of it.
pub const REMEMBERED_BLOCKS: u32 = 288;

/// The SHA-256 of a piece.
pub type PieceId = [u8; 32];
/// In place of one of those, names the list of the snapshots that a node keeps.
pub const SHELF_ID: PieceId = [0; 32];

/// Keeps bytes by their names. It checks nothing, and a crash may cost any of them.
pub trait PieceStore: Send + Sync {
    /// The bytes, if it has any.
    fn get(&self, id: &PieceId) -> Result<Option<Vec<u8>>, StoreError>;

    /// Adds or replaces them. A reader sees all of them or none.
    fn put(&self, id: &PieceId, bytes: &[u8]) -> Result<(), StoreError>;

    /// Deletes them, if it can.
    fn remove(&self, id: &PieceId);

    /// All names, in any order.
    fn list(&self) -> Result<Vec<PieceId>, StoreError>;
}

/// Neighbouring outputs of one transaction, or neighbouring genesis coins.
#[derive(Clone, Copy)]
pub struct CoinGroup<'a> {
    /// The transaction.
    pub txid: Txid,
    /// Its first output is this many times [`GROUP_OUTPUTS`].
    pub number: u32,
    /// Absent for genesis coins.
    pub place: Option<TxLocation>,
    /// A bit for each output that is unspent, or for each genesis coin that is spent.
    pub mask: u16,
    /// The unspent outputs.
    pub outputs: &'a [Output<'a>],
}

impl CoinGroup<'_> {
    /// The outputs that the mask names, lowest first.
    pub fn vouts(&self) -> impl Iterator<Item = u32> + use<> {
        let Self { number, mask, .. } = *self;
        let bits = (0..GROUP_OUTPUTS).filter(move |bit| mask >> bit & 1 != 0);
        bits.map(move |bit| number * GROUP_OUTPUTS + bit)
    }
}

/// Takes one group after another.
pub type CoinVisitor<'a> = dyn FnMut(CoinGroup<'_>) -> Result<(), StoreError> + 'a;

/// The coins as of one block.
pub trait CoinSource: Send + Sync {
    /// Shows `visit` each group whose txid begins with one of these bytes, in the order of their txids and numbers.
    fn visit(
        &self,
        first_bytes: RangeInclusive<u8>,
        visit: &mut CoinVisitor<'_>,
    ) -> Result<(), StoreError>;

    /// What it tells of the blocks from this height on, whose coinbases are too young to be spent.
    fn trace_blocks(&self, _from_height: u32) -> Result<Vec<BlockTrace>, StoreError> {
        Ok(Vec::new())
    }
}

/// What a snapshot shows of one of its last blocks.
#[derive(Clone, Copy, Debug)]
pub struct BlockTrace {
    /// The block's height.
    pub height: u32,
    /// Its fees. If its coinbase claims none, they are a share of those of the blocks around it.
    pub fee_sat: u64,
    /// The block was no longer than this.
    pub most_bytes: u64,
}

/// A whole new state for a store.
pub struct Adoption {
    /// Every header. The bodies that these do not claim are deleted.
    pub headers: Vec<HeaderRecord>,
    /// The block that the coins are as of.
    pub tip: BlockHash,
    /// See [`StoredChain::former_height`](crate::StoredChain::former_height).
    pub former_height: u32,
    /// The coins.
    pub coins: Box<dyn CoinSource>,
}

/// What a store finds when it looks into a read of the coins that has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Diagnosis {
    /// The disk cannot be read, or cannot be written. A new start would be no better off.
    Unusable,
    /// The disk was only away, and is back.
    Sound,
    /// The coins must be made again, which the next start will do.
    Damaged,
}
