//! Which of the transactions that spend one coin is shown.
//!
//! A pooled one always is. Among those that are kept out, it is the latest that the builders do not refuse, since
//! each had to pay for replacing the earlier ones. One that is not shown itself hides no other. The rival may also be one
//! that only the builders have.
//!
//! The children of an unconfirmed version 3 transaction are rivals too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, btree_map};

use ferro_chain::{ChainView, OutPoint, Tx, Txid};
use ferro_delivery::Majority;
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;

use super::may_be_outside;
use crate::StorageError;
use crate::ancestors::parents;
use crate::calls::readable;
use crate::catalog::RecordSlot;
use crate::reconciler::Reconciler;
use crate::record::RecordKind;
use crate::status::kept_out;

/// One question judges at most this many rivals. A transaction that has more above it is not shown.
const MAX_RIVALS: usize = 16;
/// The rivals of rivals are followed until this many records have been read.
const MAX_FOLLOWED: usize = 256;

/// One question about what is shown.
pub(super) struct Contest<'a> {
    reconciler: &'a Reconciler,
    pool: &'a Pool,
    chain: &'a dyn ChainView,
    judged_count: usize,
    hidden: BTreeSet<Txid>,
    /// What spends each coin, in the records that have been read. Rivals may share thousands.
    spends: BTreeMap<RecordSlot, BTreeMap<OutPoint, Txid>>,
}

impl<'a> Contest<'a> {
    pub(super) fn new(
        reconciler: &'a Reconciler,
        pool: &'a Pool,
        chain: &'a dyn ChainView,
    ) -> Self {
        Self {
            reconciler,
            pool,
            chain,
            judged_count: 0,
            hidden: BTreeSet::new(),
            spends: BTreeMap::new(),
        }
    }

    pub(super) fn shown(&mut self, txid: Txid) -> Result<Option<Tx>, StorageError> {
        let mut family = kept_out(self.reconciler, txid, self.pool, self.chain)?;
        let own = family.first().cloned();
        let saved = BTreeMap::from_iter(family.iter().map(|tx| (tx.txid(), tx.clone())));
        // The family has siblings too, whose rivals do not matter.
        let mut needed = BTreeSet::from([txid]);
        while let Some(at) = family.iter().position(|tx| needed.contains(&tx.txid())) {
            let tx = family.swap_remove(at);
            if !self.pool.contains(&tx.txid())
                && (self.loses_at_the_builders(&tx)
                    || self.lacks_a_coin(&tx, &saved)
                    || self.loses_a_coin(&tx)?
                    || self.loses_to_a_sibling(&tx)?)
            {
                return Ok(None);
            }
            needed.extend(tx.outpoints().map(|coin| coin.txid));
        }
        Ok(own)
    }

    /// What spends `coin` in the rung that a record is on, or among its ancestors.
    pub(super) fn spender_in(
        &mut self,
        slot: RecordSlot,
        coin: OutPoint,
    ) -> Result<Option<Txid>, StorageError> {
        if let btree_map::Entry::Vacant(place) = self.spends.entry(slot) {
            let record = self.reconciler.records.get(slot)?;
            let txs = self.reconciler.shown_txs(slot, &record);
            place.insert(txs.flat_map(|tx| tx.outpoints().map(|coin| (coin, tx.txid()))).collect());
        }
        Ok(self.spends[&slot].get(&coin).copied())
    }

    /// The builders answer for whole records, so any that they may hold speaks for its transactions.
    fn loses_at_the_builders(&self, tx: &Tx) -> bool {
        let records = &self.reconciler.records;
        let holders = records.catalog.candidates(Subject::Tx(tx.txid()));
        let mut open = holders.filter(|(_, entry)| entry.is_open());
        open.all(|(slot, _)| records.cache.majority(slot) == Majority::HoldsRival)
    }

    /// A reader that cannot look up a coin of a transaction would wait for it for ever.
    fn lacks_a_coin(&self, tx: &Tx, saved: &BTreeMap<Txid, Tx>) -> bool {
        tx.outpoints().any(|coin| {
            let pooled = || self.pool.tx(self.pool.key_of(&coin.txid)?);
            match saved.get(&coin.txid).or_else(pooled) {
                Some(parent) => parent.coin(coin.vout, 0).is_none(),
                None => self.chain.coin(&coin).is_none(),
            }
        })
    }

    fn loses_a_coin(&mut self, tx: &Tx) -> Result<bool, StorageError> {
        if tx.outpoints().any(|coin| self.pool.spender(&coin).is_some()) {
            return Ok(true);
        }
        let catalog = &self.reconciler.records.catalog;
        let holders =
            BTreeSet::from_iter(catalog.candidates(Subject::Tx(tx.txid())).map(|(slot, _)| slot));
        for coin in tx.outpoints() {
            let spenders = best_spenders(self.reconciler, coin);
            for slot in &spenders {
                // A ladder can have this transaction, and show another rung.
                let is_plain = spenders.len() == 1 || catalog[*slot].kind != RecordKind::Ladder;
                if is_plain && holders.contains(slot) {
                    break;
                }
                match self.spender_in(*slot, coin)? {
                    Some(txid) if txid == tx.txid() => break,
                    _ if spenders.get(MAX_RIVALS) == Some(slot) => return Ok(true),
                    Some(rival) if self.may_be_shown(rival)? => return Ok(true),
                    _ => {}
                }
            }
        }
        Ok(false)
    }

    fn loses_to_a_sibling(&mut self, tx: &Tx) -> Result<bool, StorageError> {
        let is_unconfirmed = |coin: &OutPoint| tx.version() == 3 && self.chain.coin(coin).is_none();
        let Some(parent) = tx.outpoints().find(is_unconfirmed).map(|coin| coin.txid) else {
            return Ok(false);
        };
        let Self { reconciler, pool, .. } = *self;
        let Some(&own) = best_of(reconciler, Subject::Tx(tx.txid())).first() else {
            return Ok(false);
        };
        // It may have evicted a pooled sibling everywhere else.
        if pool.key_of(&parent).is_some_and(|key| pool.cluster_of(key).count() > 1)
            && doubt_of(reconciler, own) > 0
        {
            return Ok(true);
        }
        for slot in best_of(reconciler, Subject::Tx(parent)) {
            if rank_of(reconciler, slot) >= rank_of(reconciler, own) {
                break;
            }
            let record = reconciler.records.get(slot)?;
            let mut txs = reconciler.shown_txs(slot, &record);
            if let Some(child) = txs.find(|other| parents(other).any(|txid| txid == parent))
                && child.txid() != tx.txid()
                && self.may_be_shown(child.txid())?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn may_be_shown(&mut self, rival: Txid) -> Result<bool, StorageError> {
        if self.hidden.contains(&rival) {
            return Ok(false);
        }
        self.judged_count += 1;
        if self.judged_count > MAX_RIVALS {
            return Ok(true);
        }
        // The count can also run out while the rival is judged, and then its being hidden proves nothing.
        let is_hidden = self.shown(rival)?.is_none() && self.judged_count <= MAX_RIVALS;
        self.hidden.extend(is_hidden.then_some(rival));
        Ok(!is_hidden)
    }
}

/// The first few open records that may spend `coin`, best first.
pub(super) fn best_spenders(reconciler: &Reconciler, coin: OutPoint) -> Vec<RecordSlot> {
    best_of(reconciler, Subject::Coin(coin))
}

fn best_of(reconciler: &Reconciler, subject: Subject) -> Vec<RecordSlot> {
    let open = reconciler.records.catalog.candidates(subject).filter(|(_, entry)| entry.is_open());
    let ranked = BTreeSet::from_iter(open.map(|(slot, _)| (rank_of(reconciler, slot), slot)));
    ranked.into_iter().take(MAX_RIVALS + 1).map(|(_, slot)| slot).collect()
}

/// The best record has the lowest.
fn rank_of(reconciler: &Reconciler, slot: RecordSlot) -> impl Ord + use<> {
    (doubt_of(reconciler, slot), Reverse(reconciler.records.catalog[slot].recency()))
}

fn doubt_of(reconciler: &Reconciler, slot: RecordSlot) -> u8 {
    match reconciler.records.cache.majority(slot) {
        Majority::Unknown | Majority::Holds => 0,
        Majority::Disputes => 1,
        Majority::Refuses | Majority::HoldsRival => 2,
    }
}

/// The transactions of the records outside the pool that are rivals of `txs`, or of those in turn.
pub(super) fn contestants(
    reconciler: &Reconciler,
    mut txs: impl Iterator<Item = Tx>,
) -> BTreeSet<Txid> {
    let (catalog, mut found) = (&reconciler.records.catalog, BTreeSet::new());
    if catalog.stats().waiting + catalog.stats().unjudged == 0 {
        return found;
    }
    let (mut contested, mut read, mut further) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    let mut seen_parents = BTreeSet::new();
    while let Some(tx) = txs.next().or_else(|| further.pop()) {
        let coins = tx.outpoints().filter(|coin| {
            !contested.contains(coin)
                && !catalog.likely_double_spenders(tx.txid(), [*coin].into_iter()).is_empty()
                && contested.insert(*coin)
        });
        let shared = parents(&tx).filter(|txid| tx.version() == 3 && seen_parents.insert(*txid));
        for subject in coins.map(Subject::Coin).chain(shared.map(Subject::Tx)) {
            let outside = catalog
                .candidates(subject)
                .filter(|(_, entry)| entry.is_open() && may_be_outside(entry.state));
            for slot in readable(outside.map(|(slot, _)| slot).collect(), catalog) {
                if read.insert(slot)
                    && let Ok(record) = reconciler.records.get(slot)
                {
                    let new =
                        reconciler.shown_txs(slot, &record).filter(|tx| found.insert(tx.txid()));
                    further.extend(new.filter(|_| read.len() <= MAX_FOLLOWED).cloned());
                }
            }
        }
    }
    found
}
