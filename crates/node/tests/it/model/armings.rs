//! What wallets have armed and watched, and the actions that change that.
//!
//! An armed record that may have fired joins the other [`records`](super::records), and is held to all their checks.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{GENESIS_TXID, OutPoint, Tx, Txid};
use ferro_node::{Arming, Call, CallId, Node, Reply, SavedReply, WatchChange};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::catalog::Catalog;
use super::history::History;
use super::ledger::Ledger;
use super::reads::{self, import_call};
use super::record::{Cause, Presence, Record};

#[derive(Default)]
pub struct Armings {
    /// Each that was ever armed, once.
    pub rows: Vec<Row>,
    /// Whether each coin is watched, or `None` if its last call had no clear reply.
    pub watches: BTreeMap<OutPoint, Option<bool>>,
    pub unanswered: BTreeMap<CallId, RowCall>,
    /// The submissions and abandonments since the last check. Any may be later than an arming of that time.
    pub calls: Vec<Record>,
    /// The same for `abandonarmed`.
    pub disarmed: Vec<(OutPoint, Presence)>,
    /// The exports of each backup, and which rows were armed then.
    backups: Vec<(Vec<Vec<u8>>, Vec<usize>)>,
}

pub struct Row {
    pub record: Record,
    pub arming: Arming,
    pub presence: Presence,
    /// For each of its armings, the parents that were missing.
    pub awaited: Vec<Vec<Txid>>,
    /// Whether its time has come at some moment since it was last seen asleep.
    pub was_due: bool,
    /// The hosts at which it has come since its last arming.
    pub due_at: BTreeSet<usize>,
    /// Whether a later package may have superseded it.
    pub is_bumped: bool,
    pub has_tombstone: bool,
    /// Whether a backup with it has been restored since the last check.
    pub is_restored: bool,
    /// The parent from which a ladder's deadline is counted, if the model knows that.
    pub counts_from: Option<Txid>,
    /// The `blocks` of the last arming that has fired.
    pub fired_blocks: Option<u32>,
}

pub enum RowCall {
    Arm(usize, Arming),
    Disarm(OutPoint),
    Watch(OutPoint, bool),
    Import,
}

impl History {
    pub fn act_on_rows(&mut self) {
        let is_any = self.rng.random_bool(0.3);
        let rows = self.armings.rows.iter().filter(|row| is_any || !row.is_gone());
        let Some(row) = rows.choose(&mut self.rng) else { return self.arm_new() };
        let (mut arming, rung) = (row.arming.clone(), row.record.rungs[0].members.clone());
        let parents = outside_parents(&rung).flat_map(|txid| self.catalog.get(&txid)).cloned();
        let parents = self.catalog.unconfirmed_family(&Vec::from_iter(parents), &self.ledger);
        let (member, funding) = (rung.choose(&mut self.rng).expect("it has one"), row.funding());
        match self.rng.random_range(0..20) {
            0..=3 => self.arm_new(),
            4..=6 => {
                arming.ladder.iter_mut().for_each(|ladder| ladder.1 = self.maker().blocks());
                self.arm(arming);
            }
            7 => self.push((!parents.is_empty()).then_some(parents)),
            8 | 9 => self.mine_these(&parents),
            10 => {
                let close = self.maker().spender_of(funding);
                self.mine_these(&[close]);
            }
            11 => self.abandon(member),
            12 => {
                let call = Call::Watch(WatchChange::disarm_channel(funding));
                self.send_for_rows(call, RowCall::Disarm(funding));
            }
            13 | 14 => {
                let rival = self.maker().rival(member);
                self.submit(self.catalog.unconfirmed_family(&[rival], &self.ledger), false);
            }
            15 | 16 => {
                let is_watched = self.rng.random_bool(0.6);
                let change = if is_watched { WatchChange::watch } else { WatchChange::unwatch };
                let call = Call::Watch(change(vec![funding]));
                self.send_for_rows(call, RowCall::Watch(funding, is_watched));
            }
            _ if self.setup.has_twin => self.arm_new(),
            17 => self.span.wants_backup = true,
            _ => self.restore_rows(),
        }
    }

    pub fn back_up_rows(&mut self) {
        let rows = &self.armings.rows;
        let armed = (0..rows.len()).filter(|at| !rows[*at].is_gone()).collect();
        self.armings.backups.push((reads::backup(self.node()).rows, armed));
    }

    /// `reply` is `None` if a crash came first.
    pub fn take_row_reply(&mut self, call: RowCall, reply: Option<&Reply>) {
        self.tell(|_| format!("    reply: {reply:?}"));
        let outcome = match reply {
            Some(Reply::Saved(SavedReply::Watching(Ok(_)) | SavedReply::Abandoned(Ok(())))) => {
                Presence::Saved
            }
            Some(Reply::Saved(SavedReply::InDoubt(_))) => Presence::InDoubt,
            Some(_) => return,
            None => Presence::Unknown,
        };
        let is_sure = outcome == Presence::Saved;
        match call {
            RowCall::Arm(at, arming) if is_sure => {
                let row = &mut self.armings.rows[at];
                (row.arming, row.presence) = (arming, outcome);
                (row.is_bumped, row.has_tombstone) = (false, false);
            }
            RowCall::Arm(at, _) => {
                let row = &mut self.armings.rows[at];
                (row.counts_from, row.has_tombstone) = (None, false);
                if row.presence != Presence::Saved || outcome == Presence::InDoubt {
                    row.doubt(outcome);
                }
            }
            RowCall::Disarm(funding) => {
                self.armings.disarmed.push((funding, outcome));
                let is_alone = is_sure && self.span.actions == 1;
                let rows = self.armings.rows.iter_mut().filter(|row| row.funding() == funding);
                rows.for_each(|row| row.take_back_blocks(is_alone));
                self.end_rows(|row| is_sure && row.funding() == funding);
            }
            RowCall::Watch(coin, is_watched) => {
                self.armings.watches.insert(coin, is_sure.then_some(is_watched));
            }
            RowCall::Import => {}
        }
    }

    /// Takes a submission, an abandonment or an import that has, or may have, taken effect.
    pub fn note_call_for_rows(&mut self, call: &mut Record) {
        if call.is_import {
            // An import is compared with a fired record's arming, whose stamp the model does not follow.
            for record in self.records.live_mut().chain([&mut *call]) {
                let was_armed = self.armings.rows.iter().any(|row| row.record.includes(record));
                record.is_vague |= was_armed && !record.is_abandonment;
            }
        } else if call.is_abandonment && call.presence == Presence::Saved {
            self.end_rows(|row| row.record.includes(call));
        }
        self.armings.calls.push(call.clone());
    }

    pub fn observe_rows(&mut self) {
        let subject = self.setup.subject();
        let hosts =
            Vec::from_iter((subject..self.rig.hosts.len()).filter(|it| self.rig.is_running(*it)));
        for host in hosts {
            // A row that fires can make another due.
            let mut sleeping = Vec::from_iter(0..self.armings.rows.len());
            let mut count = usize::MAX;
            while std::mem::replace(&mut count, sleeping.len()) > sleeping.len() {
                sleeping.retain(|at| {
                    let is_due = self.is_due(&self.armings.rows[*at], &[], self.rig.node(host));
                    let row = &mut self.armings.rows[*at];
                    row.was_due |= is_due && host == subject && !row.is_gone();
                    row.due_at.extend(is_due.then_some(host));
                    !is_due
                });
            }
        }
    }

    /// Whether its parents are pooled, kept out, confirmed or among `more`, and its locks have ended.
    pub fn is_due(&self, row: &Row, more: &[Tx], node: &Node) -> bool {
        let is_ready = |(coin, sequence): (OutPoint, u32)| match sequence {
            _ if coin.txid == *GENESIS_TXID || row.record.holds(&coin.txid) => true,
            1 => self.ledger.confirmed_height(&coin.txid).is_some(),
            _ => self.exists(&coin.txid, node) || more.iter().any(|tx| tx.txid() == coin.txid),
        };
        row.record.rungs[0].members.iter().all(|tx| {
            tx.lock_time() <= self.ledger.height()
                && tx.outpoints().zip(tx.sequences()).all(is_ready)
        })
    }

    /// The node's word that a transaction is only kept out counts if the model has a record that can hold it.
    fn exists(&self, txid: &Txid, node: &Node) -> bool {
        let has_fired = |row: &&Row| !row.is_gone() && (row.was_due || !row.due_at.is_empty());
        let is_saved = |tx: Tx| {
            self.records.live().any(|record| record.holds(txid) || record.knows(&tx))
                || self.armings.rows.iter().filter(has_fired).any(|row| row.record.holds(txid))
                || self.records.leftovers.may_hold(txid)
        };
        node.pool().contains(txid)
            || self.ledger.confirmed_height(txid).is_some()
            || node.unconfirmed_txs()(*txid).is_ok_and(|tx| tx.is_some_and(is_saved))
    }

    fn arm_new(&mut self) {
        let arming = self.maker().arming();
        self.arm(arming);
    }

    fn arm(&mut self, arming: Arming) {
        let record = match &arming.ladder {
            Some((children, _)) => Record::ladder(&arming.txs, children, 0),
            None => Record::package(arming.txs.clone(), false),
        };
        let record = Record { presence: Presence::gone(Cause::NeverSaved), ..record };
        let mut awaited = Vec::from_iter(outside_parents(&record.rungs[0].members));
        awaited.retain(|txid| !self.exists(txid, self.node()));
        self.tell(|history| {
            let blocks = arming.ladder.as_ref().map(|ladder| ladder.1);
            format!("  arm {}, blocks {blocks:?}", record.describe(&history.catalog))
        });
        let rows = &mut self.armings.rows;
        let at = rows.iter().position(|row| row.record.name == record.name).unwrap_or(rows.len());
        if at == rows.len() {
            self.records.add(record.clone(), &self.catalog);
            rows.push(Row {
                presence: record.presence,
                record,
                arming: arming.clone(),
                awaited: Vec::new(),
                was_due: false,
                due_at: BTreeSet::new(),
                is_bumped: false,
                has_tombstone: false,
                is_restored: false,
                counts_from: awaited.first().copied(),
                fired_blocks: None,
            });
        }
        let row = &mut rows[at];
        let has_fired = self.records.live().any(|it| it.name == row.record.name && it.is_certain());
        let goes_on = awaited.is_empty() && has_fired && self.span.actions == 1;
        row.counts_from.take_if(|parent| awaited != [*parent] && !goes_on);
        row.awaited.push(awaited);
        row.due_at.clear();
        self.armings.follow(&self.catalog, &self.ledger, self.setup.keep_blocks);
        self.send_for_rows(Call::Arm(arming.clone()), RowCall::Arm(at, arming));
    }

    /// Imports the rows of an earlier backup, which must change nothing that a call has changed since.
    fn restore_rows(&mut self) {
        let Some((exports, armed)) = self.armings.backups.choose(&mut self.rng).cloned() else {
            return;
        };
        self.tell(|_| format!("  {} exports of rows are restored", exports.len()));
        armed.into_iter().for_each(|at| self.armings.rows[at].is_restored = true);
        exports.iter().for_each(|bytes| self.send_for_rows(import_call(bytes), RowCall::Import));
    }

    fn send_for_rows(&mut self, call: Call, meaning: RowCall) {
        match meaning {
            RowCall::Disarm(coin) => self.tell(|_| format!("  abandon the channel of {coin}")),
            RowCall::Watch(coin, is_on) => self.tell(|_| format!("  watch {coin}: {is_on}")),
            RowCall::Arm(..) | RowCall::Import => {}
        }
        self.span.calls += 1;
        let id = self.call(call);
        self.armings.unanswered.insert(id, meaning);
        self.observe();
    }

    /// Only a call that runs by itself is sure to be later than every arming.
    fn end_rows(&mut self, picks: impl Fn(&Row) -> bool) {
        for row in self.armings.rows.iter_mut().filter(|row| self.span.actions == 1 && picks(row)) {
            row.has_tombstone |= row.presence == Presence::Saved && !row.was_due;
            (row.presence, row.was_due) = (Presence::gone(Cause::Unknown), false);
        }
    }
}

impl Armings {
    pub fn follow(&mut self, catalog: &Catalog, ledger: &Ledger, keep_blocks: u32) {
        for row in &mut self.rows {
            row.record.judge(catalog, ledger);
            let is_deep = |height: u32| height + keep_blocks <= ledger.height();
            let is_closed = ledger.spend_height(&row.funding()).is_some_and(is_deep)
                && outside_parents(&row.record.rungs[0].members)
                    .any(|it| ledger.confirmed_height(&it).is_none());
            row.record.was_buried |=
                is_closed || row.record.is_buried(ledger.height(), keep_blocks);
        }
    }

    pub fn note_crash(&mut self) {
        let in_doubt = self.rows.iter_mut().filter(|row| row.presence == Presence::InDoubt);
        in_doubt.for_each(|row| row.presence = Presence::Unknown);
    }

    pub fn note_wipe(&mut self) {
        for row in &mut self.rows {
            (row.presence, row.counts_from) = (Presence::gone(Cause::Wiped), None);
            (row.was_due, row.is_restored) = (false, false);
        }
        self.watches.clear();
        self.backups.clear();
    }
}

impl Row {
    pub fn is_gone(&self) -> bool {
        matches!(self.presence, Presence::Gone { .. })
    }

    pub fn funding(&self) -> OutPoint {
        self.arming.funding.expect("the model always names it")
    }

    /// An arming that is disarmed in its sleep leaves a fired record the `blocks` that it had.
    fn take_back_blocks(&mut self, is_sure: bool) {
        let is_asleep = is_sure && self.presence == Presence::Saved && !self.was_due;
        let has_row = !self.is_gone();
        match self.arming.ladder.as_mut().zip(self.fired_blocks) {
            Some(((_, blocks), old)) if is_asleep => *blocks = old,
            Some(((_, blocks), old)) if has_row && *blocks != old => self.counts_from = None,
            _ => {}
        }
    }

    /// The node may or may not have it.
    pub fn doubt(&mut self, cause: Presence) {
        let lasts = [self.presence, cause].contains(&Presence::InDoubt);
        self.presence = if lasts { Presence::InDoubt } else { Presence::Unknown };
    }
}

pub fn outside_parents(txs: &[Tx]) -> impl Iterator<Item = Txid> {
    let parents = txs.iter().flat_map(Tx::outpoints).map(|coin| coin.txid);
    parents.filter(|txid| *txid != *GENESIS_TXID && txs.iter().all(|tx| tx.txid() != *txid))
}
