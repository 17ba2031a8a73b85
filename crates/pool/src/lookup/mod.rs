//! Finding pooled transactions by txid, by the start of a txid, and by what they spend.
//!
//! The tables hold no keys. An entry is one word: 24 bits of keyed hash, a *tag* of 12, and a slot. A hit
//! is confirmed against the transaction's own bytes, which the caller is about to read anyway.
//!
//! | Table | What is hashed | The tag |
//! |---|---|---|
//! | txids | the first four bytes, which are all that gossip offers | a keyed hash of the rest |
//! | spends | the outpoint | the number of the input |
//!
//! Anyone can grind txids that start alike. Their tags then keep a search by txid from reading them.
//! The tables hold the graph's hidden transactions too, which only the lookups called `any` find.

mod table;

use std::ops::RangeInclusive;

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::{OutPoint, Tx, Txid, prefetch};

use crate::graph::{TxGraph, TxSlot, TxSlotSet};
use crate::stored::Stored;
pub use table::OrderedTable;
use table::PLACE_BITS;

/// Few enough transactions that what one pass over them loads is still cached for the next.
pub const BATCH_TXS: usize = 256;

const TAG_BITS: u32 = u64::BITS - PLACE_BITS - TxSlot::BITS;
const TAGS: u32 = 1 << TAG_BITS;
/// A transaction with more inputs is rare, and the first of its lines would be gone before their turn.
const PREFETCHED_INPUTS: usize = 8;

pub struct Lookup {
    hasher: KeyedHasher,
    scratch_hasher: KeyedHasher,
    txids: OrderedTable,
    spends: OrderedTable,
}

/// The next shard of each table that a purge has yet to visit.
#[derive(Default)]
pub struct PurgeCursor {
    txids: usize,
    spends: usize,
}

/// An entry without its slot, and perhaps without its tag.
#[derive(Clone, Copy)]
struct Key(u64);

impl Lookup {
    pub fn new(seed: u64) -> Self {
        let hasher = KeyedHasher::new(seed);
        let scratch_hasher = KeyedHasher::new(hasher.hash("scratch"));
        Self {
            hasher,
            scratch_hasher,
            txids: OrderedTable::default(),
            spends: OrderedTable::default(),
        }
    }

    pub fn slot_of(&self, graph: &TxGraph<Stored>, txid: &Txid) -> Option<TxSlot> {
        self.candidates(self.txid_key(txid))
            .find(|&slot| !graph.is_hidden(slot) && graph.payload(slot).tx.txid() == *txid)
    }

    pub fn any_slot_of(&self, graph: &TxGraph<Stored>, txid: &Txid) -> Option<TxSlot> {
        self.candidates(self.txid_key(txid)).find(|&slot| graph.payload(slot).tx.txid() == *txid)
    }

    /// [`slot_of`](Self::slot_of) for a batch. One lookup is a chain of three cache misses; taken a
    /// link at a time, the processor waits for many at once. A right guess saves two of them.
    pub fn slots_of(
        &self,
        graph: &TxGraph<Stored>,
        txs: &[Tx],
        mut guesses: Vec<Option<TxSlot>>,
    ) -> Vec<Option<TxSlot>> {
        let others = Vec::from_iter((0..txs.len()).filter(|at| guesses[*at].is_none()));
        let fetched = prefetch::ahead(&others, |at| prefetch::ids(&txs[*at]));
        let keys = Vec::from_iter(fetched.map(|at| self.txid_key(&txs[*at].txid())));
        keys.iter().for_each(|key| self.txids.prefetch(key.0));
        for (at, key) in others.into_iter().zip(keys) {
            guesses[at] = self.candidates(key).find(|&slot| !graph.is_hidden(slot));
        }
        guesses.iter().flatten().for_each(|&slot| graph.prefetch(slot));
        let confirm = |(guess, tx): (Option<TxSlot>, &Tx)| {
            let is_same = |pooled: &Tx| pooled.is_clone_of(tx) || pooled.txid() == tx.txid();
            let slot = guess?;
            let is_right =
                graph.is_stored(slot) && !graph.is_hidden(slot) && is_same(&graph.payload(slot).tx);
            if is_right { guess } else { self.slot_of(graph, &tx.txid()) }
        };
        guesses.into_iter().zip(txs).map(confirm).collect()
    }

    /// The transactions whose txids start with `prefix`.
    pub fn with_prefix(
        &self,
        graph: &TxGraph<Stored>,
        prefix: u32,
    ) -> impl Iterator<Item = TxSlot> {
        self.near_prefix(prefix).filter(move |&slot| {
            !graph.is_hidden(slot) && prefix_of(&graph.payload(slot).tx.txid()) == prefix
        })
    }

    /// The same, before the hits are confirmed.
    pub fn near_prefix(&self, prefix: u32) -> impl Iterator<Item = TxSlot> {
        self.txids.range(self.place(&prefix).with_any_tag()).map(slot_in)
    }

    pub fn spender(&self, graph: &TxGraph<Stored>, outpoint: &OutPoint) -> Option<TxSlot> {
        self.spenders(graph, outpoint).find(|&slot| !graph.is_hidden(slot))
    }

    pub fn any_spender(&self, graph: &TxGraph<Stored>, outpoint: &OutPoint) -> Option<TxSlot> {
        self.spenders(graph, outpoint).next()
    }

    /// Asks for the place of a txid that starts with `prefix`, and does not wait for it.
    pub fn prefetch_prefix(&self, prefix: u32) {
        self.txids.prefetch(self.place(&prefix).0);
    }

    /// The same, for the places of `tx` in both tables.
    pub fn prefetch(&self, tx: &Tx) {
        self.txids.prefetch_run(self.place(&prefix_of(&tx.txid())).0);
        let outpoints = tx.outpoints().take(PREFETCHED_INPUTS);
        outpoints.for_each(|outpoint| self.spends.prefetch_run(self.spend_place(&outpoint).0));
    }

    /// The same, for the places of its parents.
    pub fn prefetch_parents(&self, tx: &Tx) {
        let outpoints = tx.outpoints().take(PREFETCHED_INPUTS);
        outpoints.for_each(|outpoint| self.prefetch_prefix(prefix_of(&outpoint.txid)));
    }

    /// The same, for the places of the spenders of its outputs.
    pub fn prefetch_children(&self, tx: &Tx) {
        for vout in 0..tx.output_count().min(PREFETCHED_INPUTS) as u32 {
            self.spends.prefetch(self.spend_place(&OutPoint { txid: tx.txid(), vout }).0);
        }
    }

    pub fn insert(&mut self, tx: &Tx, slot: TxSlot) {
        self.txids.insert(self.txid_key(&tx.txid()).entry(slot));
        for (input, outpoint) in (0..).zip(tx.outpoints()) {
            self.spends.insert(self.spend_place(&outpoint).with_tag(input).entry(slot));
        }
    }

    pub fn remove(&mut self, tx: &Tx, slot: TxSlot) {
        self.prefetch(tx);
        self.txids.remove(self.txid_key(&tx.txid()).entry(slot));
        for (input, outpoint) in (0..).zip(tx.outpoints()) {
            self.spends.remove(self.spend_place(&outpoint).with_tag(input).entry(slot));
        }
    }

    /// Removes `slots` from one more shard. Returns the entries visited, and whether the purge is over.
    ///
    /// Looking up each entry of a large table misses the cache every time. For a large share of it,
    /// it is cheaper to walk the table in the order of memory.
    pub fn purge(&mut self, cursor: &mut PurgeCursor, slots: &TxSlotSet) -> (usize, bool) {
        let keep = |entry| !slots.contains(slot_in(entry));
        let visited = (self.txids.retain_next(&mut cursor.txids, keep))
            .or_else(|| self.spends.retain_next(&mut cursor.spends, keep));
        (visited.unwrap_or(0), visited.is_none())
    }

    /// [`remove`](Self::remove), a link at a time.
    pub fn remove_batch(&mut self, graph: &TxGraph<Stored>, slots: &[TxSlot]) {
        slots.iter().for_each(|&slot| self.prefetch(&graph.payload(slot).tx));
        slots.iter().for_each(|&slot| self.remove(&graph.payload(slot).tx, slot));
    }

    /// A hasher for other tables, whose key is as secret as this one's.
    pub fn scratch_hasher(&self) -> KeyedHasher {
        self.scratch_hasher.clone()
    }

    /// How many transactions and how many inputs it holds.
    pub fn counts(&self) -> (usize, usize) {
        (self.txids.len(), self.spends.len())
    }

    pub fn allocated_bytes(&self) -> usize {
        self.txids.allocated_bytes() + self.spends.allocated_bytes()
    }

    fn candidates(&self, key: Key) -> impl Iterator<Item = TxSlot> {
        self.txids.range(key.with_any_slot()).map(slot_in)
    }

    fn spenders(
        &self,
        graph: &TxGraph<Stored>,
        outpoint: &OutPoint,
    ) -> impl Iterator<Item = TxSlot> {
        let spends_it = move |&entry: &u64| {
            let tx = &graph.payload(slot_in(entry)).tx;
            let tag = (entry >> TxSlot::BITS) as u32 % TAGS;
            let mut inputs = (tag..tx.input_count() as u32).step_by(TAGS as usize);
            inputs.any(|input| tx.outpoint(input) == Some(*outpoint))
        };
        self.spends.range(self.spend_place(outpoint).with_any_tag()).filter(spends_it).map(slot_in)
    }

    fn txid_key(&self, txid: &Txid) -> Key {
        self.place(&prefix_of(txid)).with_tag(self.hasher.hash_id(txid) as u32)
    }

    fn spend_place(&self, outpoint: &OutPoint) -> Key {
        self.place(&(self.hasher.hash_id(&outpoint.txid), outpoint.vout))
    }

    fn place(&self, key: &impl std::hash::Hash) -> Key {
        Key(self.hasher.hash(key) & !(u64::MAX >> PLACE_BITS))
    }
}

impl Key {
    fn with_tag(self, tag: u32) -> Self {
        Self(self.0 | u64::from(tag % TAGS) << TxSlot::BITS)
    }

    fn entry(self, slot: TxSlot) -> u64 {
        self.0 | u64::from(slot.number())
    }

    fn with_any_tag(self) -> RangeInclusive<u64> {
        self.0..=self.0 | u64::MAX >> PLACE_BITS
    }

    fn with_any_slot(self) -> RangeInclusive<u64> {
        self.0..=self.0 | ((1 << TxSlot::BITS) - 1)
    }
}

fn slot_in(entry: u64) -> TxSlot {
    TxSlot::from_number(entry as u32 % (1 << TxSlot::BITS))
}

fn prefix_of(txid: &Txid) -> u32 {
    u32::from_le_bytes([txid[0], txid[1], txid[2], txid[3]])
}
