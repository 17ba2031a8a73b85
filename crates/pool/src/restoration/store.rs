//! The bounded store of displaced packages, and the queues in which they wait.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ferro_chain::{Tx, Txid};
use smallvec::SmallVec;

/// What the store's trees spend on a package, and on each of its gates.
const PACKAGE_OVERHEAD_BYTES: usize = 400;
const GATE_OVERHEAD_BYTES: usize = 650;

/// A displaced transaction, or chunk, with all its unconfirmed ancestors.
pub struct Exile {
    /// Parents first.
    pub txs: Vec<Tx>,
    /// The fees of them all.
    pub fee_sat: u64,
    /// The new fees that it brought the pool. Packages with the least for each byte are dropped
    /// first.
    pub credit_sat: u64,
    /// How many retries have failed, not counting those after a new tip.
    pub vain_wakings: u64,
}

impl Exile {
    /// How many inputs its transactions have. Each may be an obstacle to look up.
    pub fn inputs(&self) -> usize {
        self.txs.iter().map(Tx::input_count).sum()
    }
}

/// Something that keeps packages out of the pool. They are retried when its level falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gate {
    /// An obstacle at this transaction.
    At(Txid, Obstacle),
    /// Anything that a block may change, such as the floor. Its level falls with every new tip.
    Tip,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// The transaction is an ancestor of the package, and is not pooled. If it enters by another
    /// way, the package must be filed again: the ancestor would otherwise be mistaken for a
    /// conflict.
    Absent,
    /// It is version 3, and has a child.
    Child,
    /// Its cluster has too many transactions to take more.
    ClusterTxs,
    /// Its cluster has too many vbytes to take more.
    ClusterVbytes,
    /// This output of it is spent.
    Spender(u32),
}

/// A gate, and the level under which a package is worth trying again.
pub type Wait = (Gate, u64);

pub struct Displaced {
    entries: BTreeMap<Name, Entry>,
    /// Least valuable first.
    by_worth: BTreeSet<(Worth, Name)>,
    /// The packages that wait at each obstacle, by the level under which each can pass. The one
    /// that can pass soonest is last.
    queues: BTreeMap<Gate, BTreeSet<(u64, Name)>>,
    /// The gates whose level may have fallen.
    stirred: BTreeSet<Gate>,
    /// Packages whose gates have yet to be found, oldest first.
    pub unparked: VecDeque<Exile>,
    tip_level: u64,
    bytes: usize,
    max_bytes: usize,
}

/// The last txid and the length, so that a package that is displaced again is kept once.
type Name = (Txid, u8);

struct Entry {
    exile: Exile,
    waits: SmallVec<[Wait; 1]>,
    worth: Worth,
}

/// Credit for each byte of the store.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Worth {
    credit_sat: u64,
    bytes: usize,
}

impl Displaced {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            entries: BTreeMap::new(),
            by_worth: BTreeSet::new(),
            queues: BTreeMap::new(),
            stirred: BTreeSet::new(),
            unparked: VecDeque::new(),
            tip_level: u64::MAX,
            bytes: 0,
            max_bytes,
        }
    }

    /// Keeps `exile`, and drops the least valuable packages if that overfills the store.
    pub fn insert(&mut self, exile: Exile, waits: SmallVec<[Wait; 1]>) {
        let last = exile.txs.last().expect("a package is not empty");
        let name = (last.txid(), exile.txs.len() as u8);
        self.remove(name);

        let body_bytes: usize = exile.txs.iter().map(Tx::allocated_bytes).sum();
        let bytes = body_bytes + PACKAGE_OVERHEAD_BYTES + waits.len() * GATE_OVERHEAD_BYTES;
        let worth = Worth { credit_sat: exile.credit_sat, bytes };
        self.bytes += bytes;
        self.by_worth.insert((worth, name));
        for &(gate, level) in &waits {
            self.queues.entry(gate).or_default().insert((level, name));
        }
        self.entries.insert(name, Entry { exile, waits, worth });

        while self.bytes > self.max_bytes
            && let Some(&(_, least)) = self.by_worth.first()
        {
            self.remove(least);
        }
    }

    /// Takes out the package that is first in line at `gate`, if it can pass at `level`. If none
    /// can, the gate is no longer stirred.
    pub fn take_passing(&mut self, gate: Gate, level: u64) -> Option<Exile> {
        let queue = self.queues.get(&gate);
        match queue.and_then(BTreeSet::last).filter(|&&(threshold, _)| level < threshold) {
            Some(&(_, name)) => self.remove(name),
            None => {
                self.stirred.remove(&gate);
                None
            }
        }
    }

    /// Notes that the level of `gate` may have fallen.
    pub fn stir(&mut self, gate: Gate) {
        if self.queues.contains_key(&gate) {
            self.stirred.insert(gate);
        }
    }

    /// Notes that `tx`, or another member of its cluster, is leaving the pool.
    pub fn stir_around(&mut self, tx: &Tx) {
        if self.entries.is_empty() {
            return;
        }
        for outpoint in tx.outpoints() {
            self.stir(Gate::At(outpoint.txid, Obstacle::Spender(outpoint.vout)));
        }
        let at_tx = |obstacle| Gate::At(tx.txid(), obstacle);
        let queues = self.queues.range(at_tx(Obstacle::Child)..=at_tx(Obstacle::ClusterVbytes));
        self.stirred.extend(queues.map(|(&gate, _)| gate));
    }

    /// Notes a new tip. Looking at every gate is cheaper than looking up a whole block.
    pub fn stir_all(&mut self) {
        self.tip_level -= 1;
        self.stirred = self.queues.keys().copied().collect();
    }

    pub fn next_stirred(&self) -> Option<Gate> {
        self.stirred.first().copied()
    }

    pub fn tip_level(&self) -> u64 {
        self.tip_level
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn remove(&mut self, name: Name) -> Option<Exile> {
        let Entry { exile, waits, worth } = self.entries.remove(&name)?;
        self.bytes -= worth.bytes;
        self.by_worth.remove(&(worth, name));
        for (gate, level) in waits {
            if let Some(queue) = self.queues.get_mut(&gate)
                && queue.remove(&(level, name))
                && queue.is_empty()
            {
                self.queues.remove(&gate);
            }
        }
        Some(exile)
    }
}

impl Ord for Worth {
    fn cmp(&self, other: &Self) -> Ordering {
        let scaled = |a: &Self, b: &Self| u128::from(a.credit_sat) * b.bytes as u128;
        scaled(self, other).cmp(&scaled(other, self)).then(other.bytes.cmp(&self.bytes))
    }
}

impl PartialOrd for Worth {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
