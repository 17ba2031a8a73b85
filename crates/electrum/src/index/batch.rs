//! Blocks on their way into the store.

use bitcoin::Txid;
use bitcoin::block::Header;
use bitcoin::hashes::Hash;

use super::chain::Serial;
use super::key::{Salt, ScriptKey};
use super::merkle::{self, Node};

/// A block's txids are stored in pages of two to this power, each of which is a subtree of its merkle tree.
const PAGE_LEVELS: u32 = 7;
pub const PAGE_TXS: usize = 1 << PAGE_LEVELS;

const _: () = assert!(ferro_chain::MAX_BLOCK_TXS <= 1 << 24, "a position takes three bytes");

/// The levels from a txid to the root of its page.
pub fn page_levels(tx_count: usize) -> u32 {
    merkle::depth(tx_count).min(PAGE_LEVELS)
}

/// Says that a transaction pays or spends from a script. It is one number, because sorting those is quick:
/// the script's key, the block's place in its batch, and the transaction's position.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row(u128);

impl Row {
    fn new(key: ScriptKey, block: usize, position: usize) -> Self {
        Self(key.number() | (block as u128) << 24 | position as u128)
    }

    pub fn key(self) -> ScriptKey {
        ScriptKey(*self.0.to_be_bytes().first_chunk().expect("a key is shorter"))
    }

    pub fn block(self) -> u32 {
        (self.0 >> 24) as u32 & 0xff_ffff
    }

    pub fn position(self) -> [u8; 3] {
        *self.0.to_be_bytes().last_chunk().expect("a position is shorter")
    }

    pub fn has_script_and_block_of(self, other: Self) -> bool {
        self.0 >> 24 == other.0 >> 24
    }
}

/// A block whose txids match its header.
pub struct Block {
    pub header: Header,
    pub txids: Vec<Node>,
    pub page_roots: Vec<Node>,
}

/// Blocks that follow each other, and are written at once.
pub struct Batch {
    salt: Salt,
    /// The block that they stand on.
    pub base: Option<Serial>,
    pub blocks: Vec<Block>,
    pub rows: Vec<Row>,
    /// Those of the block that is being added.
    txids: Vec<Node>,
}

impl Batch {
    pub fn new(salt: Salt, base: Option<Serial>) -> Self {
        Self { salt, base, blocks: Vec::new(), rows: Vec::new(), txids: Vec::new() }
    }

    /// Whether it should be written before it takes more memory, or a kill loses more work.
    pub fn is_full(&self) -> bool {
        self.rows.len() > 2_000_000 || self.blocks.len() >= 2_000
    }

    pub fn add_transaction(&mut self, txid: Txid, scripts: &[&[u8]]) {
        let (block, position) = (self.blocks.len(), self.txids.len());
        let rows = scripts.iter().map(|script| Row::new(self.salt.key_of(script), block, position));
        self.rows.extend(rows);
        self.txids.push(txid.to_byte_array());
    }

    /// Makes a block of the transactions since the last. `None` if they are not those of `header`.
    pub fn end_block(&mut self, header: Header) -> Option<()> {
        let txids = Some(std::mem::take(&mut self.txids)).filter(|txids| !txids.is_empty())?;
        let page_roots = merkle::rise(&txids, page_levels(txids.len()), 0, &mut Vec::new());
        let root = merkle::root(&page_roots, 0, &mut Vec::new());
        (root == header.merkle_root.to_byte_array())
            .then(|| self.blocks.push(Block { header, txids, page_roots }))
    }

    pub fn sort(&mut self) {
        self.rows.sort_unstable();
        self.rows.dedup();
    }

    /// The transactions of a script, each with its block's place in the batch, once that is sorted.
    pub fn of_script(&self, key: ScriptKey) -> impl Iterator<Item = (u32, Txid)> {
        let first = self.rows.partition_point(|row| *row < Row::new(key, 0, 0));
        self.rows[first..].iter().take_while(move |row| row.key() == key).map(|row| {
            let txid = self.blocks[row.block() as usize].txids[row.0 as usize & 0xff_ffff];
            (row.block(), Txid::from_byte_array(txid))
        })
    }
}
