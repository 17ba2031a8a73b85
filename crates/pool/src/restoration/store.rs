//! The bounded store of displaced packages, and the queues in which they wait.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ferro_chain::{Tx, Txid};
use smallvec::SmallVec;

/// What the store's trees spend on a package, and on each of its obstacles.
const PACKAGE_OVERHEAD_BYTES: usize = 400;
const OBSTACLE_OVERHEAD_BYTES: usize = 650;
/// The retries in each second for all the packages that have used up their own.
const SPARE_WAKINGS: u32 = 16;

/// A displaced transaction, or chunk, with all its unconfirmed ancestors.
pub struct DisplacedPackage {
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

impl DisplacedPackage {
    /// How many inputs its transactions have. Each may be an obstacle to look up.
    pub fn inputs(&self) -> usize {
        self.txs.iter().map(Tx::input_count).sum()
    }
}

/// Something that keeps packages out of the pool. They are retried when its level falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// An obstacle at this transaction.
    At(Txid, ObstacleKind),
    /// Anything that a block may change, such as the floor. Its level falls with every new tip.
    Tip,
    /// The package has been retried in vain too often, and waits for a spare retry. The level falls with
    /// every second.
    Second,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ObstacleKind {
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

/// An obstacle, and the level under which a package is worth trying again.
pub type Wait = (Obstacle, u64);

pub struct Displaced {
    entries: BTreeMap<Name, Entry>,
    /// Least valuable first.
    by_worth: BTreeSet<(Worth, Name)>,
    /// The packages that wait at each obstacle, by the level under which each can pass. The one
    /// that can pass soonest is last.
    queues: BTreeMap<Obstacle, BTreeSet<(u64, Name)>>,
    /// The obstacles whose level may have fallen.
    marked: BTreeSet<Obstacle>,
    /// Packages whose obstacles have yet to be found, oldest first.
    pub unfiled: VecDeque<DisplacedPackage>,
    tip_level: u64,
    unix_s: u64,
    /// What is left of this second's [`SPARE_WAKINGS`].
    pub spare_wakings: u32,
    bytes: usize,
    max_bytes: usize,
}

/// The last txid and the length, so that a package that is displaced again is kept once.
type Name = (Txid, u8);

struct Entry {
    package: DisplacedPackage,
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
            marked: BTreeSet::new(),
            unfiled: VecDeque::new(),
            tip_level: u64::MAX,
            unix_s: 0,
            spare_wakings: SPARE_WAKINGS,
            bytes: 0,
            max_bytes,
        }
    }

    /// Keeps `package`, and drops the least valuable packages if that overfills the store.
    pub fn insert(&mut self, package: DisplacedPackage, waits: SmallVec<[Wait; 1]>) {
        let last = package.txs.last().expect("a package is not empty");
        let name = (last.txid(), package.txs.len() as u8);
        self.remove(name);

        let body_bytes: usize = package.txs.iter().map(Tx::allocated_bytes).sum();
        let bytes = body_bytes + PACKAGE_OVERHEAD_BYTES + waits.len() * OBSTACLE_OVERHEAD_BYTES;
        let worth = Worth { credit_sat: package.credit_sat, bytes };
        self.bytes += bytes;
        self.by_worth.insert((worth, name));
        for &(obstacle, level) in &waits {
            self.queues.entry(obstacle).or_default().insert((level, name));
        }
        self.entries.insert(name, Entry { package, waits, worth });

        while self.bytes > self.max_bytes
            && let Some(&(_, least)) = self.by_worth.first()
        {
            self.remove(least);
        }
    }

    /// Takes out the package that is first in line at `obstacle`, if it can pass at `level`. If none
    /// can, the obstacle is no longer marked.
    pub fn take_passing(&mut self, obstacle: Obstacle, level: u64) -> Option<DisplacedPackage> {
        let queue = self.queues.get(&obstacle);
        let queue = queue.filter(|_| obstacle != Obstacle::Second || self.spare_wakings > 0);
        match queue.and_then(BTreeSet::last).filter(|&&(threshold, _)| level < threshold) {
            Some(&(_, name)) => self.remove(name),
            None => {
                self.marked.remove(&obstacle);
                None
            }
        }
    }

    /// Notes that the level of `obstacle` may have fallen.
    pub fn mark(&mut self, obstacle: Obstacle) {
        if self.queues.contains_key(&obstacle) {
            self.marked.insert(obstacle);
        }
    }

    /// Notes that `tx`, or another member of its cluster, is leaving the pool.
    pub fn mark_around(&mut self, tx: &Tx) {
        if self.entries.is_empty() {
            return;
        }
        for outpoint in tx.outpoints() {
            self.mark(Obstacle::At(outpoint.txid, ObstacleKind::Spender(outpoint.vout)));
        }
        let at_tx = |kind| Obstacle::At(tx.txid(), kind);
        let queues =
            self.queues.range(at_tx(ObstacleKind::Child)..=at_tx(ObstacleKind::ClusterVbytes));
        self.marked.extend(queues.map(|(&obstacle, _)| obstacle));
    }

    /// Notes a new tip. Looking at every obstacle is cheaper than looking up a whole block.
    pub fn mark_all(&mut self) {
        self.tip_level -= 1;
        self.marked = self.queues.keys().copied().collect();
    }

    pub fn note_time(&mut self, unix_s: u64) {
        if std::mem::replace(&mut self.unix_s, unix_s) != unix_s {
            self.spare_wakings = SPARE_WAKINGS;
            self.mark(Obstacle::Second);
        }
    }

    pub fn second_level(&self) -> u64 {
        u64::MAX - self.unix_s
    }

    pub fn next_marked(&self) -> Option<Obstacle> {
        self.marked.first().copied()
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

    fn remove(&mut self, name: Name) -> Option<DisplacedPackage> {
        let Entry { package, waits, worth } = self.entries.remove(&name)?;
        self.bytes -= worth.bytes;
        self.by_worth.remove(&(worth, name));
        for (obstacle, level) in waits {
            if let Some(queue) = self.queues.get_mut(&obstacle)
                && queue.remove(&(level, name))
                && queue.is_empty()
            {
                self.queues.remove(&obstacle);
            }
        }
        Some(package)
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
