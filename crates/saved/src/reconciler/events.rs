//! Tells clients what has become of a record, once for each change.

use std::sync::Arc;

use ferro_chain::{Tx, Txid};
use ferro_pool::{Pool, Refusal};

use super::{Judged, Reconciler};
use crate::catalog::{Entry, RecordSlot, State, Told};
use crate::chain_status::ChainStatus;
use crate::context::Context;
use crate::event::{Event, EventKind};
use crate::record::Record;

impl Judged {
    /// What clients are told of a record that can confirm no more.
    pub(super) fn conflict_event(&self, height: u32, by: Vec<Tx>) -> EventKind {
        match self.outlook.forgotten_parent() {
            Some(missing) => EventKind::Unknown { missing },
            None => EventKind::Conflicted { height, by },
        }
    }
}

impl Reconciler {
    /// A transaction that this record may be showing has left the pool.
    pub(crate) fn note_departure(&mut self, slot: RecordSlot, txid: Txid) {
        let shown = self.records.cache.get(slot);
        let Some(shown) = shown.filter(|shown| shown.txs.iter().any(|tx| tx.txid() == txid)) else {
            return;
        };
        let record = shown.record.clone();
        if self.records.catalog[slot].state == State::Pooled && !self.is_changing(slot) {
            self.records.catalog.update(slot, |entry| {
                (entry.state, entry.told, entry.vain_wakings) =
                    (State::Waiting, Told::Displaced, 0);
            });
            self.records.cache.note_departure(slot);
            self.emit(slot, &record, EventKind::Displaced { txid, by: Vec::new() });
        }
    }

    /// Tells clients of a pooled rival of `txid`, although the record was out of the pool before that came.
    pub(crate) fn tell_of_rival(
        &mut self,
        slot: RecordSlot,
        record: &Record,
        txid: Txid,
        rival: &Tx,
    ) {
        if let Some(rivals) = self.events.rivals_mut(slot) {
            rivals.extend((!rivals.contains(rival)).then(|| rival.clone()));
        } else if !self.is_changing(slot) {
            if self.records.catalog[slot].told != Told::Waiting {
                self.records.catalog.update(slot, |entry| entry.told = Told::Displaced);
            }
            self.emit(slot, record, EventKind::Displaced { txid, by: vec![rival.clone()] });
        }
    }

    /// The same for those that a record finds in the pool when it comes. It may be about to outbid them.
    pub(super) fn tell_of_pooled_rivals(
        &mut self,
        slot: RecordSlot,
        record: &Record,
        txs: &[Tx],
        pool: &Pool,
    ) {
        for tx in txs.iter().filter(|tx| !pool.contains(&tx.txid())) {
            let spenders = tx.outpoints().filter_map(|coin| pool.tx(pool.spender(&coin)?));
            for rival in spenders.filter(|spender| record.find(&spender.txid()).is_none()) {
                // One that a reorganization has returned was told as a conflict.
                if self.scanner.undone_tx(&rival.txid()).is_none() {
                    self.tell_of_rival(slot, record, tx.txid(), rival);
                }
            }
        }
    }

    /// Tells clients of those of `conflicts` that are news, if the record is in this state already.
    pub(super) fn tell_of_further_conflicts(
        &mut self,
        judged: &Judged,
        state: State,
        conflicts: &[Tx],
    ) {
        let slot = judged.slot;
        let news = conflicts.iter().filter(|tx| self.scanner.told.insert((slot, tx.txid())));
        let by = Vec::from_iter(news.cloned());
        if let State::Conflicted { height } = state
            && self.records.catalog[slot].state == state
            && !by.is_empty()
        {
            self.emit(slot, &judged.record, EventKind::Conflicted { height, by });
        }
    }

    /// Tells clients that a record is saved. That means pooled unless another event follows, so a
    /// repeat tells again of its refusal, or of what the chain has made of it.
    pub(crate) fn tell_of_saving(
        &mut self,
        slot: RecordSlot,
        record: &Arc<Record>,
        cx: &Context<'_>,
    ) {
        let ahead_of = self.ladders.get(slot).and_then(|climb| climb.ahead_of(cx));
        self.emit(slot, record, EventKind::Saved { ahead_of });
        let Entry { state, told, .. } = self.records.catalog[slot];
        if state.settled_height().is_none() && matches!(told, Told::Waiting | Told::Unknown) {
            self.records.catalog.update(slot, |entry| entry.told = Told::Displaced);
        }
        if state.settled_height().is_some()
            && let Ok(judged) = self.with_ancestors(slot, record.clone(), cx)
        {
            match judged.outlook.chain_status() {
                ChainStatus::Open => {}
                ChainStatus::Confirmed { rung, height } => {
                    // A ladder that had ended, and is saved anew, has forgotten its rung.
                    if let Some(mut climb) = self.ladders.get(slot) {
                        climb.settle(Some(rung));
                        self.set_climb(slot, climb, None, cx.chain);
                    }
                    self.emit(slot, record, EventKind::Confirmed { height })
                }
                ChainStatus::Conflicted => {
                    let (height, by) = self.conflict(&judged, cx.chain);
                    let event = match told {
                        Told::Unknown => judged.conflict_event(height, by),
                        _ => EventKind::Conflicted { height, by },
                    };
                    self.emit(slot, record, event);
                }
            }
        }
    }

    /// Tells clients that a record is refused, unless they know.
    pub(crate) fn tell_of_refusal(&mut self, slot: RecordSlot, record: &Record, refusal: Refusal) {
        if self.records.catalog[slot].told != Told::Waiting {
            self.records.catalog.update(slot, |entry| entry.told = Told::Waiting);
            self.emit(slot, record, EventKind::Waiting(Some(Box::new(refusal))));
        }
    }

    /// Tells clients that a record lacks an ancestor, unless they know.
    pub(crate) fn tell_of_missing(&mut self, slot: RecordSlot, record: &Record, missing: Txid) {
        if self.records.catalog[slot].told != Told::Unknown {
            self.records.catalog.update(slot, |entry| entry.told = Told::Unknown);
            self.emit(slot, record, EventKind::Unknown { missing });
        }
    }

    /// Tells clients that a record which the pool would take is out of it, unless they know.
    pub(crate) fn tell_of_delay(&mut self, slot: RecordSlot, record: &Record) {
        if matches!(self.records.catalog[slot].told, Told::Nothing | Told::Unknown) {
            self.records.catalog.update(slot, |entry| entry.told = Told::Displaced);
            self.emit(slot, record, EventKind::Waiting(None));
        }
    }

    /// Tells that a record is pooled again, if that has come before its placing.
    pub(crate) fn tell_of_return(&mut self, slot: RecordSlot, record: &Record) {
        if self.records.catalog[slot].told != Told::Nothing {
            self.records.catalog.update(slot, |entry| entry.told = Told::Nothing);
            self.emit(slot, record, EventKind::Restored);
        }
    }

    pub(crate) fn emit(&mut self, slot: RecordSlot, record: &Record, kind: EventKind) {
        // A wallet would take the end of a stranger's copy of its package for the end of its own.
        let entry = &self.records.catalog[slot];
        let is_unsure = entry.is_in_doubt && matches!(kind, EventKind::Saved { .. });
        // A member's own copy may end while the log's goes on.
        let goes_on = || {
            let copies = self.records.copies_of(record).unwrap_or_default().into_iter();
            let mut copies = copies.map(|(copy, _)| &self.records.catalog[copy]);
            copies.any(|copy| copy.serial.is_logged() && copy.is_wanted())
        };
        let is_untrue = matches!(kind, EventKind::Ended(_))
            && !entry.serial.is_logged()
            && self.records.catalog.is_of_member()
            && goes_on();
        if entry.is_wanted() && entry.submitter.is_named() && !is_unsure && !is_untrue {
            let txids = record.txids(self.ladders.shown(slot)).collect();
            let children = record.rungs().iter().map(|rung| rung.child.txid());
            let children = (children.len() > 0).then(|| children.collect());
            self.events.push(slot, Event { txids, children, owner: entry.submitter, kind });
        }
    }
}
