//! A block that has left the chain, kept without its transactions.

use std::fmt;
use std::ops::Range;

use bitcoin::{BlockHash, OutPoint, Txid};

use super::BlockReader;
use crate::hashing::KeyedHasher;
use crate::{PositionTable, StoreError, Tx, prefetch};

/// What is read at a time by those who go through a whole block: about 1.5 MB.
const PIECE_TXS: u32 = 4_096;

/// The transactions of an undone block, wherever they are.
pub trait UndoneTxs: Send + Sync {
    /// How many there are.
    fn tx_count(&self) -> u32;
    /// Those at `positions`, or as many of them as there are.
    fn read(&self, positions: Range<u32>) -> Vec<Tx>;
    /// The one with this txid.
    fn find(&self, txid: &Txid) -> Option<Tx>;

    /// The txids at `positions`, and some coins. Over ranges that cover the block, those are all that it spends or makes.
    fn names(&self, positions: Range<u32>) -> (Vec<Txid>, Vec<OutPoint>) {
        names_in(&self.read(positions))
    }

    /// Ranges that cover all of them, in order.
    fn pieces(&self) -> Vec<Range<u32>> {
        pieces(self.tx_count()).collect()
    }
}

/// Six full blocks take 430 MB when decoded, and a relay has room for less than half of what they
/// hold. So the chain keeps only what it needs to answer for the coins, and the txids, which is a fifth of that.
/// Whoever wants the transactions reads them a piece at a time.
pub struct UndoneBlock {
    reader: BlockReader,
    size_bytes: u64,
    /// Keyed by the block's hash, which nobody knows until its transactions are chosen.
    hasher: KeyedHasher,
    positions: PositionTable,
    coinbase: Txid,
    txids: Vec<Txid>,
    output_counts: Vec<u32>,
    spent: Vec<OutPoint>,
    spent_positions: PositionTable,
}

impl UndoneBlock {
    /// Reads through a valid block once.
    pub fn new(reader: BlockReader) -> Result<Self, StoreError> {
        let reader = reader.kept_open()?;
        let [a, b, c, d, e, f, g, h, ..] = *AsRef::<[u8; 32]>::as_ref(&reader.hash());
        let hasher = KeyedHasher::new(u64::from_le_bytes([a, b, c, d, e, f, g, h]));
        let mut positions = PositionTable::with_capacity(reader.tx_count() as usize);
        let (mut spent, mut size_bytes) = (Vec::new(), 0);
        let mut txids = Vec::with_capacity(reader.tx_count() as usize);
        let mut output_counts = Vec::with_capacity(reader.tx_count() as usize);
        for piece in pieces(reader.tx_count()) {
            for batch in prefetch::in_batches(&reader.transactions(piece)?) {
                for tx in batch {
                    positions.prefetch(hasher.hash_id(&tx.txid()));
                    tx.outpoints().for_each(|coin| positions.prefetch(hasher.hash_id(&coin.txid)));
                }
                for tx in batch {
                    let is_older = |coin: &OutPoint| {
                        let is_parent = |at| txids[at as usize] == coin.txid;
                        !tx.is_coinbase()
                            && positions.find(hasher.hash_id(&coin.txid), is_parent).is_none()
                    };
                    spent.extend(tx.outpoints().filter(is_older));
                    positions.insert(hasher.hash_id(&tx.txid()), txids.len() as u32, |_| false);
                    txids.push(tx.txid());
                    output_counts.push(tx.output_count() as u32);
                    size_bytes += u64::from(tx.size());
                }
            }
        }
        spent.shrink_to_fit();
        let mut spent_positions = PositionTable::with_capacity(spent.len());
        let hashes = Vec::from_iter(spent.iter().map(|coin| hasher.hash_outpoint(coin)));
        for (at, hash) in hashes.iter().enumerate() {
            hashes.get(at + prefetch::BATCH).inspect(|later| spent_positions.prefetch(**later));
            spent_positions.insert(*hash, at as u32, |_| false);
        }
        let coinbase = txids[0];
        Ok(Self {
            reader,
            size_bytes,
            hasher,
            positions,
            coinbase,
            txids,
            output_counts,
            spent,
            spent_positions,
        })
    }

    /// Lets go of what only the coins need, once they no longer do. Its transactions can still be found.
    pub(crate) fn without_coins(self) -> Self {
        let spent_positions = PositionTable::with_capacity(0);
        let (txids, output_counts, spent) = Default::default();
        Self { txids, output_counts, spent, spent_positions, ..self }
    }

    /// Its hash.
    pub fn hash(&self) -> BlockHash {
        self.reader.hash()
    }

    /// A handle on its body.
    pub fn reader(&self) -> &BlockReader {
        &self.reader
    }

    /// The length of its transactions.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The txid of its first transaction.
    pub fn coinbase(&self) -> Txid {
        self.coinbase
    }

    /// How many outputs each of its transactions has.
    pub fn output_counts(&self) -> &[u32] {
        &self.output_counts
    }

    /// The outputs of earlier blocks that it spent.
    pub fn spent(&self) -> &[OutPoint] {
        &self.spent
    }

    /// Whether `outpoint` is one of those.
    pub(crate) fn has_spent(&self, outpoint: &OutPoint) -> bool {
        let is_it = |at| self.spent[at as usize] == *outpoint;
        self.spent_positions.find(self.hasher.hash_outpoint(outpoint), is_it).is_some()
    }
}

/// # Panics
///
/// With a [`StoreError`], if the block can no longer be read. The move is half made by then, so the node must start again.
impl UndoneTxs for UndoneBlock {
    fn tx_count(&self) -> u32 {
        self.reader.tx_count()
    }

    fn read(&self, positions: Range<u32>) -> Vec<Tx> {
        self.reader.read(positions)
    }

    /// The main loop asks this of every undone block, so it needs no read.
    fn names(&self, positions: Range<u32>) -> (Vec<Txid>, Vec<OutPoint>) {
        let count = self.txids.len();
        if count == 0 {
            return names_in(&self.read(positions));
        }
        let [start, end] = [positions.start, positions.end].map(|at| count.min(at as usize));
        let txids = &self.txids[start..end];
        let spent = &self.spent[self.spent.len() * start / count..self.spent.len() * end / count];
        let made = txids.iter().zip(&self.output_counts[start..end]);
        let made = made.flat_map(|(txid, outputs)| outputs_of(*txid, *outputs));
        (txids.to_vec(), spent.iter().copied().chain(made).collect())
    }

    fn find(&self, txid: &Txid) -> Option<Tx> {
        let mut found = None;
        self.positions.find(self.hasher.hash_id(txid), |at| {
            found = self.read(at..at + 1).pop().filter(|tx| tx.txid() == *txid);
            found.is_some()
        });
        found
    }
}

/// For going through a block that is not in memory. It has no index, and panics as [`UndoneBlock`] does.
impl UndoneTxs for BlockReader {
    fn tx_count(&self) -> u32 {
        self.tx_count
    }

    fn read(&self, positions: Range<u32>) -> Vec<Tx> {
        self.transactions(positions).unwrap_or_else(|error| std::panic::panic_any(error))
    }

    fn find(&self, txid: &Txid) -> Option<Tx> {
        pieces(self.tx_count).find_map(|piece| self.read(piece).find(txid))
    }
}

impl UndoneTxs for Vec<Tx> {
    fn tx_count(&self) -> u32 {
        self.len() as u32
    }

    fn read(&self, positions: Range<u32>) -> Vec<Tx> {
        self.iter().skip(positions.start as usize).take(positions.len()).cloned().collect()
    }

    fn find(&self, txid: &Txid) -> Option<Tx> {
        self.iter().find(|tx| tx.txid() == *txid).cloned()
    }
}

impl fmt::Debug for UndoneBlock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "UndoneBlock({})", self.hash())
    }
}

fn names_in(txs: &[Tx]) -> (Vec<Txid>, Vec<OutPoint>) {
    let coins = prefetch::with_inputs(txs)
        .flat_map(|tx| tx.outpoints().chain(outputs_of(tx.txid(), tx.output_count() as u32)));
    (txs.iter().map(Tx::txid).collect(), coins.collect())
}

fn outputs_of(txid: Txid, count: u32) -> impl Iterator<Item = OutPoint> {
    (0..count).map(move |vout| OutPoint { txid, vout })
}

fn pieces(tx_count: u32) -> impl Iterator<Item = Range<u32>> {
    (0..tx_count).step_by(PIECE_TXS as usize).map(move |at| at..tx_count.min(at + PIECE_TXS))
}
