//! Finds a block's transactions and spends, at about 30 bytes a transaction.

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::hashing::KeyedHasher;
use crate::{Tx, prefetch};

/// Holds positions only: the keys stay in the transactions.
pub(super) struct BlockIndex {
    /// Keyed by the block's hash, which nobody knows until its transactions are chosen.
    hasher: KeyedHasher,
    positions: HashTable<u32>,
    spends: HashTable<Spend>,
    pub(super) has_double_spend: bool,
}

struct Spend {
    /// Bits of the outpoint's hash, so that a wrong guess rarely walks a transaction's inputs.
    check: u32,
    position: u32,
}

impl Spend {
    fn is_of(&self, txs: &[Tx], hash: u64, outpoint: &OutPoint) -> bool {
        self.check == check(hash)
            && txs[self.position as usize].outpoints().any(|spent| spent == *outpoint)
    }
}

impl BlockIndex {
    pub(super) fn new(hash: BlockHash, txs: &[Tx]) -> Self {
        let seed = hash.as_byte_array().first_chunk().copied().map_or(0, u64::from_le_bytes);
        let hasher = KeyedHasher::new(seed);
        let mut positions = HashTable::with_capacity(txs.len());
        let mut spends = HashTable::with_capacity(txs.iter().map(Tx::input_count).sum());
        let mut has_double_spend = false;
        for (position, tx) in (0..).zip(prefetch::with_bytes(txs)) {
            positions.insert_unique(hasher.hash(&tx.txid()), position, never_grows);
            for outpoint in tx.outpoints().filter(|_| position > 0) {
                let hash = hasher.hash(&outpoint);
                // A transaction that spends one output twice is caught by `rules::check_tx`.
                let is_rival =
                    |spend: &Spend| spend.position != position && spend.is_of(txs, hash, &outpoint);
                match spends.entry(hash, is_rival, never_grows) {
                    Entry::Occupied(_) => has_double_spend = true,
                    Entry::Vacant(slot) => _ = slot.insert(Spend { check: check(hash), position }),
                }
            }
        }
        Self { hasher, positions, spends, has_double_spend }
    }

    pub(super) fn position(&self, txs: &[Tx], txid: &Txid) -> Option<u32> {
        let is_match = |position: &u32| txs[*position as usize].txid() == *txid;
        self.positions.find(self.hasher.hash(txid), is_match).copied()
    }

    /// The position of the transaction that spends `outpoint`.
    pub(super) fn spender(&self, txs: &[Tx], outpoint: &OutPoint) -> Option<u32> {
        let hash = self.hasher.hash(outpoint);
        self.spends.find(hash, |spend| spend.is_of(txs, hash, outpoint)).map(|spend| spend.position)
    }
}

/// The bits between those that choose a bucket and those that the table itself compares.
fn check(hash: u64) -> u32 {
    (hash >> 24) as u32
}

fn never_grows<T>(_: &T) -> u64 {
    unreachable!("the table was made large enough")
}
