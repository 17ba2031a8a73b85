//! Keeps two states of one channel from being armed at once, since the older could confirm and forfeit the channel.
//!
//! An arming may [claim](crate::Claim) a wallet's *slot*. The entry that adds it ends the lower sequences there, and
//! leaves a tombstone that no lower one gets past. A wallet revokes its old state on that acknowledgement. So the arming
//! is refused once an old state [may be public](super::shown), and an old state fires only with
//! [clearance](super::clearance).

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{OutPoint, Tx, Txid};
use ferro_pool::blockers::Subject;

use super::armed::{Armed, Arming};
use super::row::{Key, Row, Shown};
use super::shown::Signs;
use super::slots::RowSlot;
use super::table::read;
use crate::calls::firing::Standing;
use crate::context::Context;
use crate::reconciler::Reconciler;
use crate::record::Fired;
use crate::{BadClaim, Claim, Reply, StorageError, Submitter};

/// Judges the armings of one entry.
pub(super) struct Vetting<'a> {
    signs: Signs<'a>,
    has_ended: Box<HasEnded<'a>>,
    /// The rows that would stand in the present arming's way, if later calls had not ended them.
    overruled: BTreeMap<RowSlot, u64>,
    /// The timed ones that it has let in, by the coins that they spend.
    timed: BTreeMap<Submitter, Spendings>,
    /// The same for the closes in slots, by their fundings: each one's slot, and a txid that names it.
    closes: BTreeMap<(Submitter, OutPoint), (Txid, Txid)>,
}

type HasEnded<'a> = dyn Fn(&Fired) -> Result<bool, StorageError> + 'a;
type Spendings = BTreeMap<OutPoint, Vec<Spending>>;

/// One record's spend of a coin.
struct Spending {
    spender: Txid,
    /// The record's id, and a txid by which a wallet can name it.
    record: (Txid, Txid),
    claim: Option<Claim>,
}

impl<'a> Vetting<'a> {
    pub fn new(signs: Signs<'a>, reconciler: &'a Reconciler, cx: &'a Context<'_>) -> Self {
        let has_ended =
            |row: &Fired| Ok(matches!(row.standing(reconciler, cx)?, Standing::Ended(_)));
        let (overruled, timed, closes) = Default::default();
        Self { signs, has_ended: Box::new(has_ended), overruled, timed, closes }
    }

    /// Returns the slots and serials of the rows that must go with it. They have ended, but a restore could revive them.
    pub fn vet(&mut self, armed: &Armed) -> Result<BTreeMap<RowSlot, u64>, Box<Reply>> {
        let fault = self.fault_in(armed);
        let overruled = std::mem::take(&mut self.overruled);
        fault
            .map_err(Reply::StorageFailed)?
            .map_or(Ok(overruled), |it| Err(Reply::Misarmed(it).into()))
    }

    /// Whether a row in the arming's way is still wanted.
    fn stands(&mut self, slot: RowSlot, row: Option<&Row>) -> Result<bool, StorageError> {
        let table = self.signs.table;
        let Some((row, armed)) = row.and_then(|row| Some((row, row.item.armed()?))) else {
            return Ok(false);
        };
        let Ok(arming) = armed.open() else { return Ok(true) };
        let has_ended = !table.is_own(slot)
            && (self.has_ended)(&row.fired(armed, arming, table.index_of(slot, row)))?;
        self.overruled.extend(has_ended.then_some((slot, row.serial)));
        Ok(!has_ended)
    }

    fn fault_in(&mut self, armed: &Armed) -> Result<Option<BadClaim>, StorageError> {
        if let Some(own) = Shown::of(armed)
            && let Ok(arming) = armed.open()
        {
            let fault = match self.fault_in_slot(own, (armed, &arming))? {
                None => self.fault_in_channel(own.key, (armed, &arming))?,
                fault => fault,
            };
            if fault.is_some() {
                return Ok(fault);
            }
        }
        self.fault_in_coins(armed)
    }

    fn fault_in_slot(
        &self,
        Shown { key, sequence, .. }: Shown,
        (armed, arming): (&Armed, &Arming),
    ) -> Result<Option<BadClaim>, StorageError> {
        let (table, store) = (self.signs.table, &self.signs.records.store);
        let rows = table.claims(key, store)?;
        let highest = rows.iter().filter_map(|(_, row)| Some(row.item.claim()?.1)).max();
        if let Some(highest) = highest.filter(|highest| *highest > sequence) {
            return Ok(Some(BadClaim::Lower(highest)));
        }
        let unwritten = table.unwritten_marks.get(&key).map(|it| it.sequence);
        let shown = Shown::lowest(key, table, store)?.into_iter().chain(unwritten).min();
        if let Some(shown) = shown.filter(|shown| *shown < sequence) {
            return Ok(Some(BadClaim::Shown(shown)));
        }
        if highest == Some(sequence) {
            return Ok(None);
        }
        let mut fault = table.is_fenced().then_some(BadClaim::Fenced);
        let Some(highest) = highest else { return Ok(fault) };
        let olds = rows.iter().filter_map(|(slot, row)| Some((*slot, row, row.item.armed()?)));
        if olds.clone().all(|(slot, row, _)| table.holds_back(slot, row))
            && self.has_rival((armed, arming))?
        {
            return Ok(Some(BadClaim::Shown(highest)));
        }
        for (slot, row, old) in olds {
            let Ok(opened) = old.open() else { continue };
            let is_due = self.signs.is_due(&opened);
            if is_due && !table.holds_back(slot, row)
                || self.is_public((slot, old), &opened, arming)?
            {
                return Ok(Some(BadClaim::Shown(highest)));
            }
            // It may have fired where its mark was lost.
            fault = fault.or(is_due.then(|| BadClaim::Held(name_of(old))));
        }
        Ok(fault)
    }

    /// Beside a `new` arming an old state shows even without `funding`: it is what double-spends that.
    fn is_public(
        &self,
        (slot, old): (RowSlot, &Armed),
        arming: &Arming,
        new: &Arming,
    ) -> Result<bool, StorageError> {
        let coins = BTreeSet::from_iter(new.coins());
        let is_replaced = |tx: &&Tx| {
            tx.outpoints().any(|coin| coins.contains(&coin))
                && new.all_txs().all(|own| own.txid() != tx.txid())
        };
        let is_unnamed = arming.closes().next().is_none();
        let replaced = arming.all_txs().filter(|_| is_unnamed).filter(is_replaced);
        Ok(self.signs.is_public((slot, old), arming)?
            || self.signs.knows_any(replaced, old.owner)?)
    }

    /// A state that was disarmed or lost has left no txid, and its wallet may have sent it since. So any other spend of the funding
    /// counts as that state. Without `funding`, any double-spend by its own account does.
    fn has_rival(&self, (armed, arming): (&Armed, &Arming)) -> Result<bool, StorageError> {
        let Signs { pool, .. } = self.signs;
        let is_other = |tx: &Tx| !armed.txids.contains(&tx.txid());
        let funding = armed.funding.filter(|_| arming.closes().next().is_some());
        if funding.and_then(|coin| pool.tx(pool.spender(&coin)?)).is_some_and(is_other) {
            return Ok(true);
        }
        for coin in arming.coins().filter(|coin| funding.is_none_or(|own| own == *coin)) {
            let is_rival = |tx: &Tx| is_other(tx) && tx.outpoints().any(|spent| spent == coin);
            if self.signs.has_saved((Subject::Coin(coin), armed.owner), is_rival)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A close in another slot would stay armed, and fire after its wallet has revoked it.
    fn fault_in_channel(
        &mut self,
        key: Txid,
        (armed, arming): (&Armed, &Arming),
    ) -> Result<Option<BadClaim>, StorageError> {
        let is_close = |it: &Arming| it.coins().any(|coin| Some(coin) == armed.funding);
        let Some(funding) = armed.funding.filter(|_| is_close(arming)) else { return Ok(None) };
        let table = self.signs.table;
        let bears = |slot: &RowSlot| {
            table.claimants.contains(*slot)
                && !table.fired.contains(*slot)
                && table.census.owner(*slot) == armed.owner
        };
        for slot in table.listeners_of(Subject::Coin(funding)).into_iter().filter(bears) {
            let row = read::<Row>(Key::Row(slot), &self.signs.records.store)?;
            if let Some(other) = row.as_ref().and_then(|row| row.item.armed())
                && Shown::of(other).is_some_and(|it| it.key != key)
                && other.id() != armed.id()
                && other.open().is_ok_and(|it| is_close(&it))
                && self.stands(slot, row.as_ref())?
            {
                return Ok(Some(BadClaim::OtherSlot(name_of(other))));
            }
        }
        let first = self.closes.entry((armed.owner, funding)).or_insert((key, name_of(armed)));
        Ok((first.0 != key).then_some(BadClaim::OtherSlot(first.1)))
    }

    /// Only a record that waits for nothing but its locks is *timed*.
    fn fault_in_coins(&mut self, armed: &Armed) -> Result<Option<BadClaim>, StorageError> {
        let arming = armed.awaited.is_empty().then(|| armed.open().ok()).flatten();
        let Some(arming) = arming.filter(|arming| self.signs.is_locked(arming)) else {
            return Ok(None);
        };
        let (store, id, own) = (&self.signs.records.store, armed.id(), spendings(armed, &arming));
        let (table, mut claimed) = (self.signs.table, Vec::new());
        if let Some(claim) = &armed.memo.claim {
            claimed.extend(
                table.claims(claim.key(armed.owner), store)?.into_iter().map(|(slot, _)| slot),
            );
        }
        // Very many slots may share a fee coin.
        let bears = |slot: &_| {
            !table.fired.contains(*slot)
                && table.census.owner(*slot) == armed.owner
                && (armed.memo.claim.is_none()
                    || !table.claimants.contains(*slot)
                    || claimed.contains(slot))
        };
        let listeners = own.keys().flat_map(|coin| table.listeners_of(Subject::Coin(*coin)));
        let mut slots = BTreeSet::from_iter(listeners.filter(bears));
        // A repeat that names no slot stays in its own.
        let copies = table.holding((name_of(armed), Some(armed.owner)), store)?;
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
            let is_timed =
                |it: &&Armed| !it.lacks_awaited_parent(self.signs.pool, self.signs.chain);
            let other = row.as_ref().and_then(|row| row.item.armed()).filter(is_timed);
            let Some((other, arming)) = other.and_then(|it| Some((it, it.open().ok()?))) else {
                continue;
            };
            if let Some(fault) = contest(&own, &spendings(other, &arming))
                && self.stands(slot, row.as_ref())?
            {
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
