//! Finding pooled transactions by txid, and by what they spend.
//!
//! The tables hold no keys. An entry is 32 bits of keyed hash and a slot, and a hit is confirmed
//! against the transaction's own bytes, which the caller is about to read anyway. They hold
//! the graph's hidden transactions too, which only the lookups called `any` find.

use ferro_chain::hashing::KeyedHasher;
use ferro_chain::table::ShardedTable;
use ferro_chain::{OutPoint, Tx, Txid};

use crate::graph::{Slot, SlotSet, TxGraph};
use crate::pool::Stored;

/// Few enough transactions that what one pass over them loads is still cached for the next.
pub const BATCH_TXS: usize = 256;

pub struct Lookup {
    hasher: KeyedHasher,
    txids: ShardedTable<ByTxid>,
    spends: ShardedTable<BySpend>,
}

/// The next shard of each table that a sweep has yet to visit.
#[derive(Default)]
pub struct SweepCursor {
    txids: usize,
    spends: usize,
}

struct ByTxid {
    print: Fingerprint,
    slot: Slot,
}

struct BySpend {
    print: Fingerprint,
    slot: Slot,
    input: u32,
}

/// Enough of a hash to place an entry again when its table grows, without visiting the transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Fingerprint(u32);

impl Lookup {
    pub fn new(seed: u64) -> Self {
        Self {
            hasher: KeyedHasher::new(seed),
            txids: ShardedTable::new(),
            spends: ShardedTable::new(),
        }
    }

    pub fn slot_of(&self, graph: &TxGraph<Stored>, txid: &Txid) -> Option<Slot> {
        self.find_txid(graph, txid, |slot| !graph.is_hidden(slot))
    }

    pub fn any_slot_of(&self, graph: &TxGraph<Stored>, txid: &Txid) -> Option<Slot> {
        self.find_txid(graph, txid, |_| true)
    }

    fn find_txid(
        &self,
        graph: &TxGraph<Stored>,
        txid: &Txid,
        counts: impl Fn(Slot) -> bool,
    ) -> Option<Slot> {
        let print = self.fingerprint(txid);
        let is_match = |entry: &ByTxid| {
            entry.print == print
                && counts(entry.slot)
                && graph.payload(entry.slot).tx.txid() == *txid
        };
        self.txids.find(print.spread(), is_match).map(|entry| entry.slot)
    }

    /// [`slot_of`](Self::slot_of) for a batch. One lookup is a chain of five cache misses; taken a
    /// link at a time, the processor waits for many at once.
    pub fn slots_of(&self, graph: &TxGraph<Stored>, txs: &[Tx]) -> Vec<Option<Slot>> {
        let txids: Vec<_> = txs.iter().map(Tx::txid).collect();
        let prints: Vec<_> = txids.iter().map(|txid| self.fingerprint(txid)).collect();
        let guess = |print: Fingerprint| {
            let is_likely = |entry: &ByTxid| entry.print == print && !graph.is_hidden(entry.slot);
            self.txids.find(print.spread(), is_likely)
        };
        let guesses: Vec<_> = prints.into_iter().map(|print| Some(guess(print)?.slot)).collect();
        let found: Vec<_> =
            guesses.iter().map(|&slot| Some(graph.payload(slot?).tx.txid())).collect();
        let confirm = |(at, slot): (usize, Option<Slot>)| match found[at] {
            Some(txid) if txid != txids[at] => self.slot_of(graph, &txids[at]),
            _ => slot,
        };
        guesses.into_iter().enumerate().map(confirm).collect()
    }

    pub fn spender(&self, graph: &TxGraph<Stored>, outpoint: &OutPoint) -> Option<Slot> {
        self.find_spend(graph, outpoint, |slot| !graph.is_hidden(slot))
    }

    pub fn any_spender(&self, graph: &TxGraph<Stored>, outpoint: &OutPoint) -> Option<Slot> {
        self.find_spend(graph, outpoint, |_| true)
    }

    fn find_spend(
        &self,
        graph: &TxGraph<Stored>,
        outpoint: &OutPoint,
        counts: impl Fn(Slot) -> bool,
    ) -> Option<Slot> {
        let print = self.fingerprint(outpoint);
        let is_match = |entry: &BySpend| {
            entry.print == print
                && counts(entry.slot)
                && graph.payload(entry.slot).tx.outpoint(entry.input) == Some(*outpoint)
        };
        self.spends.find(print.spread(), is_match).map(|entry| entry.slot)
    }

    pub fn insert(&mut self, tx: &Tx, slot: Slot) {
        let print = self.fingerprint(&tx.txid());
        self.txids.insert_unique(print.spread(), ByTxid { print, slot }, |e| e.print.spread());
        for (input, outpoint) in (0..).zip(tx.outpoints()) {
            let print = self.fingerprint(&outpoint);
            let entry = BySpend { print, slot, input };
            self.spends.insert_unique(print.spread(), entry, |e| e.print.spread());
        }
    }

    pub fn remove(&mut self, tx: &Tx, slot: Slot) {
        let print = self.fingerprint(&tx.txid());
        self.txids.remove(print.spread(), |entry| entry.slot == slot);
        for (input, outpoint) in (0..).zip(tx.outpoints()) {
            let hash = self.fingerprint(&outpoint).spread();
            self.spends.remove(hash, |entry| entry.slot == slot && entry.input == input);
        }
    }

    /// Removes `slots` from one more shard. Returns the entries visited, and whether the sweep is over.
    ///
    /// Looking up each entry of a large table misses the cache every time. For a large share of it,
    /// it is cheaper to walk the table in the order of memory.
    pub fn sweep(&mut self, cursor: &mut SweepCursor, slots: &SlotSet) -> (usize, bool) {
        let visited = (self.txids.retain_next(&mut cursor.txids, |it| !slots.contains(it.slot)))
            .or_else(|| self.spends.retain_next(&mut cursor.spends, |it| !slots.contains(it.slot)));
        (visited.unwrap_or(0), visited.is_none())
    }

    /// [`remove`](Self::remove), a link at a time.
    pub fn remove_batch(&mut self, graph: &TxGraph<Stored>, slots: &[Slot]) {
        let txs = || slots.iter().map(|&slot| (slot, &graph.payload(slot).tx));
        let txids: Vec<_> = txs().map(|(slot, tx)| (slot, self.fingerprint(&tx.txid()))).collect();
        let mut spends = Vec::new();
        for (slot, tx) in txs() {
            spends.extend(tx.outpoints().map(|outpoint| (slot, self.fingerprint(&outpoint))));
        }
        for (slot, print) in txids {
            self.txids.remove(print.spread(), |entry| entry.slot == slot);
        }
        for (slot, print) in spends {
            self.spends.remove(print.spread(), |entry| (entry.slot, entry.print) == (slot, print));
        }
    }

    /// A hasher for other tables, whose key is as secret as this one's.
    pub fn scratch_hasher(&self) -> KeyedHasher {
        KeyedHasher::new(self.hasher.hash("scratch"))
    }

    /// How many transactions and how many inputs it holds.
    pub fn counts(&self) -> (usize, usize) {
        (self.txids.len(), self.spends.len())
    }

    pub fn allocated_bytes(&self) -> usize {
        self.txids.allocated_bytes() + self.spends.allocated_bytes()
    }

    fn fingerprint(&self, key: &impl std::hash::Hash) -> Fingerprint {
        Fingerprint(self.hasher.hash(key) as u32)
    }
}

impl Fingerprint {
    /// Fills the 64 bits that a table draws on.
    fn spread(self) -> u64 {
        u64::from(self.0).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}
