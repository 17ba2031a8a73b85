//! What the chain has made of a record. It is worked out afresh, but for a conflict that the chain has forgotten.

use std::collections::BTreeSet;

use ferro_chain::{ChainView, GENESIS_TXID, OutPoint, Tx, Txid};
use ferro_pool::{Pool, Reason, Refusal};
use smallvec::SmallVec;

use super::ancestors::parents;
use super::disk::sightings::Sightings;
use super::record::{Premise, Record};

/// What the chain has made of a whole record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChainStatus {
    /// Some rung can still confirm.
    Open,
    /// The last member of this rung confirmed at this height.
    Confirmed { rung: usize, height: u32 },
    /// Every rung, or an ancestor of it, has a conflict in the chain, or has lost a coin to an
    /// [unknown spender](Outlook::forgotten_parent).
    Conflicted,
}

/// How each rung of a record stands to the chain.
#[derive(Debug)]
pub(super) struct Outlook {
    pub(super) rungs: SmallVec<[RungOutlook; 1]>,
}

/// How one rung stands to the chain.
#[derive(Debug, Default)]
pub(super) struct RungOutlook {
    /// Its unconfirmed members, and then the unconfirmed ancestors that the record has.
    pub(super) unconfirmed: Vec<Tx>,
    /// Those that are left out of that, since they are [beaten](Record::beaten) or wait for one that is.
    pub(super) withheld: Vec<Tx>,
    /// The beaten ancestor that a member waits for.
    awaited: Option<Txid>,
    /// The coins of those that the chain has spent otherwise.
    pub(super) lost_coins: Vec<OutPoint>,
    /// The parents of those that are neither confirmed nor in the record.
    pub(super) unknown_parents: Vec<Txid>,
    /// The coins that it needs, and that are not in the pool either. The chain may conflict with it unseen.
    missing_coins: Vec<OutPoint>,
    /// The parent of a lost coin, if a snapshot may have left out this rung itself as its spender.
    forgotten: Option<Txid>,
    /// The height of its last member, if all are confirmed.
    confirmed_height: Option<u32>,
}

/// Transactions in order of txid. A record can have 512, and a reconciliation asks about each input of each.
struct TxIndex<'a>(SmallVec<[&'a Tx; 4]>);

impl<'a> TxIndex<'a> {
    fn of(record: &'a Record) -> Self {
        Self::new(record.all_txs())
    }

    fn new(txs: impl Iterator<Item = &'a Tx>) -> Self {
        let mut txs = SmallVec::<[&Tx; 4]>::from_iter(txs);
        txs.sort_by_key(|tx| tx.txid());
        Self(txs)
    }

    fn find(&self, txid: &Txid) -> Option<&'a Tx> {
        self.position(txid).map(|at| self.0[at])
    }

    fn position(&self, txid: &Txid) -> Option<usize> {
        let at = self.0.partition_point(|tx| tx.txid() < *txid);
        self.0.get(at).filter(|tx| tx.txid() == *txid).map(|_| at)
    }
}

impl Outlook {
    pub(super) fn of(record: &Record, pool: &Pool, chain: &dyn ChainView) -> Self {
        Self::knowing(record, |_| None, pool, chain)
    }

    /// The same, but the chain is not asked about what `height_of` knows to be in it.
    pub(super) fn knowing(
        record: &Record,
        height_of: impl Fn(&Txid) -> Option<u32> + Copy,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> Self {
        let txs = TxIndex::of(record);
        let rung = |rung| {
            RungOutlook::knowing(record.txids(rung), &txs, height_of, pool, chain)
                .resting_on(record.premise.as_deref().filter(|_| txs.0.is_empty()), chain)
                .after_snapshot(record.sightings.as_deref(), chain)
                .withholding(&record.beaten, pool)
        };
        Self { rungs: (0..record.rung_count()).map(rung).collect() }
    }

    pub(super) fn chain_status(&self) -> ChainStatus {
        let confirmed = |(rung, outlook): (usize, &RungOutlook)| {
            Some(ChainStatus::Confirmed { rung, height: outlook.confirmed_height? })
        };
        let is_open = self.rungs.iter().any(RungOutlook::is_open);
        let otherwise = if is_open { ChainStatus::Open } else { ChainStatus::Conflicted };
        self.rungs.iter().enumerate().find_map(confirmed).unwrap_or(otherwise)
    }

    /// Why no rung can be offered, if every open one waits for a beaten ancestor.
    pub(super) fn dormancy(&self) -> Option<Refusal> {
        let mut open = self.rungs.iter().filter(|rung| rung.is_open());
        open.next()?.dormancy().filter(|_| open.all(|rung| rung.awaited.is_some()))
    }

    /// The rungs to choose from. One that waits for a beaten ancestor is among them only if all do.
    pub(super) fn choices(&self) -> impl Iterator<Item = usize> {
        let is_dormant = self.dormancy().is_some();
        (0..self.rungs.len()).filter(move |rung| {
            self.rungs[*rung].is_open() && (is_dormant || self.rungs[*rung].awaited.is_none())
        })
    }

    pub(super) fn unknown_parents(&self) -> impl Iterator<Item = Txid> {
        self.rungs.iter().flat_map(|rung| &rung.unknown_parents).copied()
    }

    /// An ancestor without which nothing tells whether the record can still confirm. There is none if some
    /// rung is known to be open.
    pub(super) fn missing_ancestor(&self) -> Option<Txid> {
        let mut open = self.rungs.iter().filter(|rung| rung.is_open());
        let coin = open.next()?.missing_coins.first()?;
        open.all(|rung| !rung.missing_coins.is_empty()).then_some(coin.txid)
    }

    /// For a conflicted record, the parent of a coin that the record itself may have spent, in a block that a snapshot
    /// has left out. It can confirm no more, but may have.
    pub(super) fn forgotten_parent(&self) -> Option<Txid> {
        self.rungs.iter().find_map(|rung| rung.forgotten)
    }

    /// A conflict stands for as long as the block in which it was seen, though a snapshot has left out the
    /// transaction whose coin it took. `has_seen_conflict` says whether the chain has such a block.
    pub(super) fn recalling(
        mut self,
        has_seen_conflict: impl FnOnce() -> bool,
        chain: &dyn ChainView,
    ) -> Self {
        if self.missing_ancestor().or(self.forgotten_parent()).is_some() && has_seen_conflict() {
            for RungOutlook { lost_coins, missing_coins, forgotten, .. } in &mut self.rungs {
                *forgotten = None;
                if lost_coins.is_empty() {
                    lost_coins
                        .extend(missing_coins.extract_if(.., |it| !chain.knows_spender_of(it)));
                }
            }
        }
        self
    }
}

impl RungOutlook {
    /// The outlook of the transactions of `record` that have these txids.
    pub(super) fn of(
        txids: impl IntoIterator<Item = Txid>,
        record: &Record,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> Self {
        Self::knowing(txids, &TxIndex::of(record), |_| None, pool, chain)
            .withholding(&record.beaten, pool)
    }

    fn knowing(
        txids: impl IntoIterator<Item = Txid>,
        record: &TxIndex<'_>,
        height_of: impl Fn(&Txid) -> Option<u32>,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> Self {
        let mut outlook = Self::default();
        let mut family = SmallVec::<[Txid; 4]>::from_iter(txids);
        let mut is_found = SmallVec::<[bool; 16]>::from_elem(false, record.0.len());
        family.iter().filter_map(|txid| record.position(txid)).for_each(|at| is_found[at] = true);
        let (mut next, mut last_height, mut is_confirmed) = (0, 0, true);
        while let Some(txid) = family.get(next).copied() {
            next += 1;
            let tx = record.find(&txid);
            let ask_chain = || match tx {
                Some(tx) if is_plainly_unconfirmed(tx, record, pool, chain) => None,
                _ => chain.confirmed_height(&txid),
            };
            if let Some(height) = height_of(&txid).or_else(ask_chain) {
                last_height = last_height.max(height);
                continue;
            }
            is_confirmed = false;
            let Some(tx) = tx else { continue };
            outlook.unconfirmed.push(tx.clone());
            for parent in tx.outpoints().map(|coin| coin.txid) {
                if let Some(at) = record.position(&parent)
                    && !std::mem::replace(&mut is_found[at], true)
                {
                    family.push(parent);
                }
            }
        }
        outlook.confirmed_height = is_confirmed.then_some(last_height);
        outlook.check_coins(pool, chain);
        if !outlook.missing_coins.is_empty() && last_height > 0 {
            let family = family.iter().filter_map(|txid| record.find(txid));
            let unconfirmed = without_forgotten(outlook.unconfirmed, family);
            let confirmed_height = unconfirmed.is_empty().then_some(last_height);
            outlook = Self { unconfirmed, confirmed_height, ..Self::default() };
            outlook.check_coins(pool, chain);
        }
        outlook
    }

    pub(super) fn is_open(&self) -> bool {
        self.confirmed_height.is_none() && self.lost_coins.is_empty()
    }

    /// Why some of it cannot be offered, if it waits for a beaten ancestor.
    pub(super) fn dormancy(&self) -> Option<Refusal> {
        let detail = format!("a later package has replaced its ancestor {}", self.awaited?);
        Some(Refusal::new(Reason::MissingInputs, detail))
    }

    fn resting_on(mut self, premise: Option<&Premise>, chain: &dyn ChainView) -> Self {
        let is_unmet =
            |it: &&Premise| chain.coin(&it.coin).is_none() && !is_in_chain(&it.spender, chain);
        match premise.filter(is_unmet) {
            Some(it) if is_spent(&it.coin, None, chain) => self.lost_coins.push(it.coin),
            Some(it) => self.missing_coins.push(it.coin),
            None => {}
        }
        self
    }

    /// A missing coin that the chain is known to have had was spent in a block that a snapshot has skipped.
    fn after_snapshot(mut self, sightings: Option<&Sightings>, chain: &dyn ChainView) -> Self {
        let is_in_doubt = self.is_open() && !self.missing_coins.is_empty();
        let Some(forgotten_height) = chain.forgotten_height().filter(|_| is_in_doubt) else {
            return self;
        };
        let sighted = sightings.map(|sightings| sightings.in_chain(chain));
        let is_sighted = |coin: &OutPoint| sighted.as_ref().is_some_and(|sighted| sighted(coin));
        let was_there = |coin: &mut OutPoint| is_sighted(coin) || is_in_chain(&coin.txid, chain);
        self.lost_coins.extend(self.missing_coins.extract_if(.., was_there));
        // The snapshot has every transaction that has confirmed since.
        let is_recent = sightings.is_some_and(|it| it.tip_height >= forgotten_height);
        if !(is_recent && self.lost_coins.iter().any(is_sighted)) {
            self.forgotten = self.lost_coins.first().map(|coin| coin.txid);
        }
        self
    }

    fn withholding(mut self, beaten: &[Txid], pool: &Pool) -> Self {
        if beaten.is_empty() {
            return self;
        }
        self.withheld.extend(self.unconfirmed.extract_if(.., |tx| beaten.contains(&tx.txid())));
        let absent = self.withheld.iter().map(Tx::txid).filter(|txid| !pool.contains(txid));
        let mut absent = Vec::from_iter(absent);
        self.awaited = absent.first().copied();
        while let Some(parent) = absent.pop() {
            let is_child = |tx: &mut Tx| tx.outpoints().any(|coin| coin.txid == parent);
            for child in self.unconfirmed.extract_if(.., is_child) {
                absent.push(child.txid());
                self.withheld.push(child);
            }
        }
        self
    }

    fn check_coins(&mut self, pool: &Pool, chain: &dyn ChainView) {
        let inside = TxIndex::new(self.unconfirmed.iter());
        let is_inside = |coin: &OutPoint| inside.find(&coin.txid).is_some();
        for tx in &self.unconfirmed {
            let is_pooled = pool.contains(&tx.txid());
            for coin in tx.outpoints().filter(|coin| !is_inside(coin)) {
                if pool.contains(&coin.txid) {
                    self.unknown_parents.push(coin.txid);
                } else if is_pooled || chain.coin(&coin).is_some() {
                    continue;
                } else if is_in_chain(&coin.txid, chain) && chain.knows_spender_of(&coin) {
                    self.lost_coins.push(coin);
                } else {
                    // A coin that the chain never had is no conflict: the chain may be behind. Nor is one
                    // that this very transaction may have spent.
                    self.unknown_parents.push(coin.txid);
                    self.missing_coins.push(coin);
                }
            }
        }
    }
}

/// Takes from `unknown` the ancestors of the rest of `family`. That has confirmed, so they have too, though a
/// snapshot has left them out.
fn without_forgotten<'a>(mut unknown: Vec<Tx>, family: impl Iterator<Item = &'a Tx>) -> Vec<Tx> {
    let mut confirmed = Vec::from_iter(family.filter(|tx| !unknown.contains(tx)).cloned());
    while !confirmed.is_empty() {
        let parents = BTreeSet::from_iter(confirmed.iter().flat_map(parents));
        confirmed = unknown.extract_if(.., |tx| parents.contains(&tx.txid())).collect();
    }
    unknown
}

/// Whether the chain has had this coin, and is known to have spent it.
pub(super) fn is_spent(
    coin: &OutPoint,
    sightings: Option<&Sightings>,
    chain: &dyn ChainView,
) -> bool {
    let is_sighted = || sightings.is_some_and(|sightings| sightings.in_chain(chain)(coin));
    chain.coin(coin).is_none()
        && match chain.forgotten_height() {
            Some(_) => is_in_chain(&coin.txid, chain) || is_sighted(),
            None => is_in_chain(&coin.txid, chain) && chain.knows_spender_of(coin),
        }
}

/// Notes the coins that a record has in the chain now.
pub(super) fn sightings_of(
    record: &Record,
    pool: &Pool,
    chain: &dyn ChainView,
) -> Option<Box<Sightings>> {
    let txs = TxIndex::of(record);
    let may_be_in_chain = |coin: &OutPoint| {
        txs.find(&coin.txid).is_none_or(|parent| !is_plainly_unconfirmed(parent, &txs, pool, chain))
    };
    Sightings::of(record.all_txs().flat_map(Tx::outpoints).filter(may_be_in_chain), chain)
}

fn is_in_chain(txid: &Txid, chain: &dyn ChainView) -> bool {
    *txid == *GENESIS_TXID || chain.confirmed_height(txid).is_some()
}

/// Whether `tx` is pooled, or a coin of it is unspent. Asking the chain for a txid that it does not have
/// takes a read of the disk, and these seldom do.
fn is_plainly_unconfirmed(
    tx: &Tx,
    record: &TxIndex<'_>,
    pool: &Pool,
    chain: &dyn ChainView,
) -> bool {
    let mut outside = tx.outpoints().filter(|coin| record.find(&coin.txid).is_none());
    pool.contains(&tx.txid()) || outside.next().is_some_and(|coin| chain.coin(&coin).is_some())
}
