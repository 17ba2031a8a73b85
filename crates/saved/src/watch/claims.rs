//! Keeps two states of one channel from being armed at once, since the older could confirm and forfeit the channel.
//!
//! An arming may [claim](crate::Claim) a wallet's *slot*. The entry that adds it ends the lower sequences there, and
//! leaves a tombstone that no lower one gets past. A wallet revokes its old state on that acknowledgement. So the arming
//! is refused once the old state's time has come, and an old state fires only with [clearance](super::clearance).
//! Members' tips differ, so a group logs a state's [`Release`] before it shows that state.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::hashing::sha256;
use ferro_chain::{ChainView, OutPoint, Txid};
use ferro_pool::Pool;
use ferro_pool::blockers::Subject;
use ferro_wire::Reader;

use super::armed::{Armed, Arming};
use super::row::{Item, Key, Removal, Row};
use super::table::{Table, read};
use crate::calls::bequest::state_of;
use crate::context::Context;
use crate::disk::Store;
use crate::reached::Reached;
use crate::records::Records;
use crate::{BadClaim, Claim, Reply, StorageError, Submitter};

/// Says that a leader has found an armed record due, and so may have shown it.
///
/// It is stored as the mark of a slot that no wallet can name, so it ends no row, and travels as any tombstone does.
#[derive(Clone, Copy)]
pub(super) struct Release(Removal, Submitter);

impl Release {
    pub fn of(armed: &Armed) -> Self {
        let hash = sha256(&[b"release", armed.id().as_ref()]);
        let key = Reader::new(&hash).txid().expect("a hash has 32 bytes");
        Self(Removal::Claims(key, 0), armed.owner)
    }

    pub fn is_logged(self, table: &Table, store: &Store) -> Result<bool, StorageError> {
        Ok(!table.tombstones_for((self.0, self.1), store)?.is_empty())
    }

    pub fn into_item(self) -> Item {
        Item::Tombstone(self.0, self.1)
    }
}

/// Judges the armings of one entry.
pub(super) struct Vetting<'a> {
    table: &'a Table,
    records: &'a Records,
    pool: &'a Pool,
    chain: &'a dyn ChainView,
    /// The timed ones that it has let in, by the coins that they spend.
    timed: BTreeMap<Submitter, Spendings>,
}

type Spendings = BTreeMap<OutPoint, Vec<Spending>>;

/// One record's spend of a coin.
struct Spending {
    spender: Txid,
    /// The record's id, and a txid by which a wallet can name it.
    record: (Txid, Txid),
    claim: Option<Claim>,
}

impl<'a> Vetting<'a> {
    pub fn new(table: &'a Table, records: &'a Records, cx: &'a Context<'_>) -> Self {
        Self { table, records, pool: cx.pool, chain: cx.chain, timed: BTreeMap::new() }
    }

    pub fn vet(&mut self, armed: &Armed) -> Result<(), Box<Reply>> {
        let fault = match self.fault_in_slot(armed) {
            Ok(None) => self.fault_in_coins(armed),
            fault => fault,
        };
        fault.map_err(Reply::StorageFailed)?.map_or(Ok(()), |it| Err(Reply::Misarmed(it).into()))
    }

    fn fault_in_slot(&self, armed: &Armed) -> Result<Option<BadClaim>, StorageError> {
        let Some(claim) = &armed.memo.claim else { return Ok(None) };
        let (key, id) = (claim.key(armed.owner), armed.id());
        let rows = self.table.claims(key, &self.records.store)?;
        let highest = rows.iter().filter_map(|(_, row)| Some(row.item.claim()?.1)).max();
        if let Some(highest) = highest.filter(|highest| *highest > claim.sequence) {
            return Ok(Some(BadClaim::Lower(highest)));
        }
        let is_lower =
            |other: &Claim| other.key(armed.owner) == key && other.sequence < claim.sequence;
        let catalog = &self.records.catalog;
        let is_offered = |txid: &Txid| {
            let mut holders = catalog.candidates(Subject::Tx(*txid));
            holders.any(|(_, it)| it.is_wanted() && it.submitter == armed.owner)
        };
        for old in rows.iter().filter_map(|(_, row)| row.item.armed()) {
            let is_due = |arming: Arming| {
                arming.missing_parents(self.pool, self.chain).is_empty() && !self.is_locked(&arming)
                    || state_of(&arming.txs, old.funding).any(|txid| is_offered(&txid))
            };
            if old.memo.claim.as_ref().is_some_and(is_lower)
                && old.id() != id
                && (old.open().is_ok_and(is_due)
                    || Release::of(old).is_logged(self.table, &self.records.store)?)
            {
                return Ok(Some(BadClaim::Fired(name_of(old))));
            }
        }
        // A later bump has no slot, and goes on offering the state of the record that it has ended.
        for (slot, _) in catalog.candidates(Subject::Tx(key)) {
            let fired = self.records.get(slot)?;
            if fired.memo.as_ref().and_then(|memo| memo.claim.as_ref()).is_some_and(is_lower)
                && let Some(txid) = fired.txids(0).filter(is_offered).last()
            {
                return Ok(Some(BadClaim::Fired(txid)));
            }
        }
        Ok(None)
    }

    /// Only a record that waits for nothing but its locks is *timed*.
    fn fault_in_coins(&mut self, armed: &Armed) -> Result<Option<BadClaim>, StorageError> {
        let arming = armed.awaited.is_empty().then(|| armed.open().ok()).flatten();
        let Some(arming) = arming.filter(|arming| self.is_locked(arming)) else { return Ok(None) };
        let (store, id, own) = (&self.records.store, armed.id(), spendings(armed, &arming));
        let mut claimed = Vec::new();
        if let Some(claim) = &armed.memo.claim {
            claimed.extend(
                self.table.claims(claim.key(armed.owner), store)?.into_iter().map(|(slot, _)| slot),
            );
        }
        // Very many slots may share a fee coin.
        let bears = |slot: &_| {
            !self.table.fired.contains(*slot)
                && self.table.census.owner(*slot) == armed.owner
                && (armed.memo.claim.is_none()
                    || !self.table.claimants.contains(*slot)
                    || claimed.contains(slot))
        };
        let listeners = own.keys().flat_map(|coin| self.table.listeners_of(Subject::Coin(*coin)));
        let mut slots = BTreeSet::from_iter(listeners.filter(bears));
        // A repeat that names no slot stays in its own.
        let copies = self.table.holding((name_of(armed), Some(armed.owner)), store)?;
        let copy = copies
            .iter()
            .find_map(|(slot, row)| Some((slot, row.item.armed().filter(|it| it.id() == id)?)));
        if let Some((slot, copy)) = copy {
            if armed.memo.claim.is_none() || armed.memo.claim == copy.memo.claim {
                return Ok(None);
            }
            slots.remove(slot);
        }
        for slot in slots {
            let row = read::<Row>(Key::Row(slot), store)?;
            let other =
                row.as_ref().and_then(|row| row.item.armed()).filter(|it| it.awaited.is_empty());
            let Some((other, arming)) = other.and_then(|it| Some((it, it.open().ok()?))) else {
                continue;
            };
            if let Some(fault) = contest(&own, &spendings(other, &arming)) {
                return Ok(Some(fault));
            }
        }
        let timed = self.timed.entry(armed.owner).or_default();
        let fault = contest(&own, timed);
        for (coin, spendings) in own.into_iter().filter(|_| fault.is_none()) {
            timed.entry(coin).or_default().extend(spendings);
        }
        Ok(fault)
    }

    fn is_locked(&self, arming: &Arming) -> bool {
        arming.lock(&*Reached::of(self.chain)).is_some()
    }
}

fn spendings(armed: &Armed, arming: &Arming) -> Spendings {
    let record = (armed.id(), name_of(armed));
    let mut all = Spendings::new();
    for tx in arming.all_txs() {
        let spending = || Spending { spender: tx.txid(), record, claim: armed.memo.claim.clone() };
        tx.outpoints().for_each(|coin| all.entry(coin).or_default().push(spending()));
    }
    all
}

/// The first of a new record's spends that would race one of `others`.
fn contest(own: &Spendings, others: &Spendings) -> Option<BadClaim> {
    let mut spends = own.iter().flat_map(|(coin, all)| all.iter().map(move |own| (coin, own)));
    spends.find_map(|(coin, own)| {
        let races = |other: &&Spending| {
            // Its wallet has said that they are apart, or which of them is to fire.
            let is_settled =
                own.claim.as_ref().zip(other.claim.as_ref()).is_some_and(|(a, b)| a != b);
            other.spender != own.spender && other.record.0 != own.record.0 && !is_settled
        };
        others.get(coin)?.iter().find(races).map(|other| BadClaim::Contested(other.record.1, *coin))
    })
}

fn name_of(armed: &Armed) -> Txid {
    *armed.shown_txids().last().expect("an arming is checked")
}
