//! One owner's transactions that were refused for their fees, and that wait in memory for their children.
//!
//! Any stranger can add to the strangers' for nothing. So one caller's transaction never takes the place of a better twin, and
//! a flood pushes out its own kind first: what is large, and what has no coin of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_wire::Moment;

const REMEMBER_FOR: Duration = Duration::from_secs(600);
/// Bounds the memory that a client can take by sending what it knows will be refused.
pub(super) const MAX_BYTES: usize = 8 << 20;
/// About what a transaction, and each of its inputs, takes in the tables.
const ENTRY_BYTES: usize = 192;
const INPUT_BYTES: usize = 48;
/// A channel has two commitments, and a few versions of its cooperative close.
const USUAL_SPENDERS: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Refused {
    kept: BTreeMap<Txid, Kept>,
    /// By number, which is oldest first.
    arrivals: BTreeMap<u64, (Moment, Txid)>,
    spenders: BTreeMap<OutPoint, u32>,
    /// By [`Kept::has_own_coins`]. The fuller one makes room.
    shelves: [Shelf; 2],
    count: u64,
}

#[derive(Debug)]
struct Kept {
    tx: Tx,
    /// Whether this node has found its witnesses valid.
    is_proven: bool,
    /// Whether its coins are real, and not spent by many others here.
    has_own_coins: bool,
    number: u64,
}

#[derive(Debug, Default)]
struct Shelf {
    /// The logarithm of each one's size, and its number.
    by_size: BTreeSet<(u32, u64)>,
    bytes: usize,
}

impl Refused {
    pub fn has_expired(since: Moment, now: Moment) -> bool {
        now - since > REMEMBER_FOR
    }

    /// When the first of them came, unless there are none.
    pub fn oldest(&self) -> Option<Moment> {
        self.arrivals.first_key_value().map(|(_, (at, _))| *at)
    }

    pub fn bytes(&self) -> usize {
        self.shelves.iter().map(|shelf| shelf.bytes).sum()
    }

    /// A transaction, and whether its witnesses are known to be valid.
    pub fn get(&self, txid: &Txid) -> Option<(&Tx, bool)> {
        self.kept.get(txid).map(|kept| (&kept.tx, kept.is_proven))
    }

    /// Remembers a txid afresh, with the lightest of its witnesses. One that `is_proven` beats any that is not.
    pub fn remember(&mut self, tx: Tx, is_proven: bool, now: Moment) {
        let (tx, is_proven) = match self.forget(tx.txid()) {
            Some(old) if (!old.is_proven, old.tx.weight()) <= (!is_proven, tx.weight()) => {
                (old.tx, old.is_proven)
            }
            _ => (tx, is_proven),
        };
        let mut has_own_coins = is_proven;
        for coin in tx.outpoints() {
            let spenders = self.spenders.entry(coin).or_default();
            *spenders += 1;
            has_own_coins &= *spenders <= USUAL_SPENDERS && !self.kept.contains_key(&coin.txid);
        }
        self.count += 1;
        let shelf = &mut self.shelves[usize::from(has_own_coins)];
        shelf.by_size.insert((bytes_of(&tx).ilog2(), self.count));
        shelf.bytes += bytes_of(&tx);
        self.arrivals.insert(self.count, (now, tx.txid()));
        self.kept.insert(tx.txid(), Kept { tx, is_proven, has_own_coins, number: self.count });
        while self.bytes() > MAX_BYTES {
            self.forget_costliest();
        }
    }

    pub fn forget_costliest(&mut self) {
        let fuller = self.shelves.iter().max_by_key(|shelf| shelf.bytes);
        let number = fuller.and_then(|shelf| shelf.costliest(self.count)).expect("it is not empty");
        self.forget(self.arrivals[&number].1);
    }

    pub fn forget_expired(&mut self, now: Moment) {
        while let Some((_, &(at, txid))) = self.arrivals.first_key_value()
            && Self::has_expired(at, now)
        {
            self.forget(txid);
        }
    }

    fn forget(&mut self, txid: Txid) -> Option<Kept> {
        let kept = self.kept.remove(&txid)?;
        self.arrivals.remove(&kept.number);
        let shelf = &mut self.shelves[usize::from(kept.has_own_coins)];
        shelf.by_size.remove(&(bytes_of(&kept.tx).ilog2(), kept.number));
        shelf.bytes -= bytes_of(&kept.tx);
        for coin in kept.tx.outpoints() {
            let spenders = self.spenders.get_mut(&coin).expect("each input is counted");
            *spenders -= 1;
            if *spenders == 0 {
                self.spenders.remove(&coin);
            }
        }
        Some(kept)
    }
}

impl Shelf {
    /// The one whose size, times the arrivals since its own, is about the greatest.
    fn costliest(&self, last_number: u64) -> Option<u64> {
        let next_size = |(size, _): &&(u32, u64)| self.by_size.range((size + 1, 0)..).next();
        let oldest = std::iter::successors(self.by_size.first(), next_size);
        oldest
            .max_by_key(|(size, number)| (last_number - number) << size)
            .map(|(_, number)| *number)
    }
}

fn bytes_of(tx: &Tx) -> usize {
    tx.allocated_bytes() + ENTRY_BYTES + INPUT_BYTES * tx.outpoints().count()
}
