//! An armed record stays until it fires or is ended, fires when its time comes, and does not come back.

use std::collections::BTreeSet;

use ferro_chain::{Tx, Txid};
use ferro_node::SpendState;

use super::Violation;
use crate::model::armings::Row;
use crate::model::history::History;
use crate::model::record::{Cause, ChainStatus, Climb, FirstCall, Presence, Record};
use crate::model::{reads, supersession};

impl History {
    /// Works out which rows the calls may have ended, and makes a place for each that may have fired.
    pub(super) fn expect_firings(&mut self) {
        let calls = std::mem::take(&mut self.armings.calls);
        let disarmed = std::mem::take(&mut self.armings.disarmed);
        let mut rows = std::mem::take(&mut self.armings.rows);
        // A parent can enter the pool and be evicted in one input. Only the floor shows that.
        let mut changes = self.span.pools.windows(2);
        let has_evicted = changes.any(|pair| pair[1].floor.cmp_rate(pair[0].floor).is_gt());
        let passers = has_evicted.then(|| self.span.arrivals.concat());
        for row in &mut rows {
            let was_due = |more: &Vec<Tx>| self.is_due(row, more, self.node());
            row.was_due |= !row.is_gone() && passers.as_ref().is_some_and(was_due);
            if std::mem::take(&mut row.is_restored) && self.may_be_forgotten(row) {
                row.doubt(if self.has_disk_recovered() {
                    Presence::Unknown
                } else {
                    Presence::InDoubt
                });
                (row.was_due, row.is_bumped, row.counts_from) = (true, true, None);
                self.recall_bumps(row);
            }
            calls.iter().for_each(|call| self.apply_call(call, row));
            for (funding, outcome) in &disarmed {
                if *funding == row.funding() && !row.is_gone() {
                    row.doubt(*outcome);
                }
            }
            if row.was_due {
                self.expect_firing(row);
            }
        }
        self.armings.rows = rows;
    }

    /// An armed ladder's deadline moves with its parent, so it has a check of its own.
    pub(super) fn free_deadlines(&mut self) {
        for record in self.records.live_mut() {
            let was_armed = self.armings.rows.iter().any(|row| row.record.includes(record));
            if let Some(climb) = record.climb.as_mut().filter(|_| was_armed) {
                climb.highest_foreign = Some(record.rungs.len() - 1);
                record.is_vague = true;
            }
        }
    }

    pub(super) fn check_armings(&mut self) -> Result<(), Violation> {
        let listed = reads::armed(self.node());
        for at in 0..self.armings.rows.len() {
            let row = &self.armings.rows[at];
            let mut copies = listed.iter().filter(|(name, _)| *name == row.record.name);
            let blocks = copies.next().map(|(_, armed)| armed.ladder.map(|ladder| ladder.1));
            let twice = copies.next().map(|_| "a record is armed twice");
            if let Some(kind) = twice.or(self.fault_of(row, blocks)) {
                return Err(self.violation(kind, &row.record, ""));
            }
            let record = self.record_of(row).clone();
            if row.was_due
                && self.has_disk_recovered()
                && blocks.is_none()
                && record.presence == Presence::Saved
            {
                self.records.duties.add(&record);
            }
            // A row that has fired is not listed, but a disk that takes no writes still has it.
            let may_linger = row.was_due && !self.has_disk_recovered();
            let row = &mut self.armings.rows[at];
            if row.was_due && blocks.is_none() {
                row.fired_blocks = row.arming.ladder.as_ref().map(|ladder| ladder.1);
            }
            row.was_due = may_linger;
            row.presence = match blocks {
                _ if row.presence == Presence::InDoubt => Presence::InDoubt,
                Some(_) => Presence::Saved,
                None if may_linger => Presence::Unknown,
                None => Presence::gone(Cause::Unknown),
            };
        }
        self.check_watches()
    }

    /// `blocks` is present if the node lists the row as armed.
    fn fault_of(&self, row: &Row, blocks: Option<Option<u32>>) -> Option<&'static str> {
        let (record, own_blocks) = (self.record_of(row), row.arming.ladder.as_ref().map(|it| it.1));
        let is_owed = row.presence == Presence::Saved && !row.is_bumped && !row.record.was_buried;
        let is_saved = matches!(record.presence, Presence::Saved | Presence::InDoubt);
        let is_open =
            record.presence == Presence::Saved && record.chain_status() == ChainStatus::Open;
        let start = row.counts_from.filter(|_| is_open && blocks.is_none() && !record.is_vague);
        let start =
            start.map(|it| self.ledger.confirmed_height(&it).unwrap_or(self.ledger.height() + 1));
        let deadline = start.zip(own_blocks).map(|(start, blocks)| start + blocks);
        let is_wrong = |(deadline, climb): (u32, Climb)| climb.deadline_height != deadline;
        Some(match blocks {
            Some(_) if row.is_gone() => "an armed record is back",
            Some(blocks) if row.counts_from.is_some() && is_owed && blocks != own_blocks => {
                "an armed ladder has the wrong blocks"
            }
            Some(_) if is_owed && !is_saved && self.is_due(row, &[], self.node()) => {
                "an armed record does not fire"
            }
            None if is_owed && !(row.was_due && is_saved) => "an armed record is lost",
            _ if deadline.zip(record.climb).is_some_and(is_wrong) => {
                "a fired ladder has the wrong deadline"
            }
            _ => return None,
        })
    }

    fn check_watches(&self) -> Result<(), Violation> {
        let (watches, pool) = (&self.armings.watches, self.node().pool());
        let count = |but| watches.values().filter(|state| state.unwrap_or(but)).count();
        let watched = self.node().watch_stats().watched;
        if !(count(false)..=count(true)).contains(&watched) {
            let detail = format!("it has {watched} of {watches:?}");
            return Err(Violation { kind: "the wrong coins are watched".into(), detail });
        }
        let Some(page) = self.node().spends(None, 1_000) else { return Ok(()) };
        let spends = page.read().expect("the disk can be read");
        for (coin, state) in watches {
            let is_spent = self.ledger.is_spent(coin) || pool.spender(coin).is_some();
            let is_right = match spends.iter().find(|spend| spend.outpoint == *coin) {
                Some(_) if *state == Some(false) => false,
                Some(spend) => is_spent || spend.state == SpendState::Forgotten,
                None => !is_spent || *state != Some(true),
            };
            if !is_right {
                let detail = format!("{coin}, watched: {state:?}, spent: {is_spent}, {spends:?}");
                return Err(Violation { kind: "the wrong spends are listed".into(), detail });
            }
        }
        Ok(())
    }

    fn record_of(&self, row: &Row) -> &Record {
        let mut all = self.records.all.iter();
        all.find(|record| record.name == row.record.name).expect("its arming has added it")
    }

    /// Whether the node may have nothing left that ends a restored copy, or no way to delete that.
    fn may_be_forgotten(&self, row: &Row) -> bool {
        let record = self.record_of(row);
        let is_remembered = record.is_certain() && !row.record.was_buried && !row.is_bumped;
        row.is_gone() && !row.has_tombstone && !(is_remembered && self.has_disk_recovered())
    }

    /// A restored row meets again the bumps that the node still has, and those leave of it what they left before.
    fn recall_bumps(&mut self, row: &Row) {
        for bump in self.records.all.iter().filter(|record| !record.is_gone()) {
            if supersession::ends(bump, &row.record, &self.catalog, true) != Some(false) {
                self.records.leftovers.note_bump(bump, &row.record);
            }
        }
    }

    fn apply_call(&mut self, call: &Record, row: &mut Row) {
        let is_same = !call.is_abandonment && call.name == row.record.name;
        row.counts_from.take_if(|_| is_same);
        if row.is_gone() || call.is_import && !is_same {
            return;
        }
        let members = Vec::from_iter(call.members().cloned());
        let family = self.catalog.unconfirmed_family(&members, &Default::default());
        let spent = BTreeSet::from_iter(family.iter().flat_map(Tx::outpoints));
        let spends_from = |parent: &Txid| {
            let mut coins = row.record.members().flat_map(Tx::outpoints);
            coins.any(|coin| coin.txid == *parent && spent.contains(&coin))
        };
        let is_bump = !call.is_abandonment
            && (row.was_due || row.awaited.iter().any(|parents| parents.iter().all(spends_from)))
            && supersession::ends(call, &row.record, &self.catalog, true) != Some(false);
        if is_bump {
            row.is_bumped = true;
            self.records.leftovers.note_bump(call, &row.record);
        }
        if is_bump || is_same || call.is_abandonment && row.record.includes(call) {
            row.doubt(call.presence);
        }
    }

    fn expect_firing(&mut self, row: &Row) {
        let mut fired = Record { presence: Presence::Unknown, ..row.record.clone() };
        let ancestors = fired.rungs[0].unconfirmed.iter().filter(|_| self.span.disconnected == 0);
        fired.on_disk = fired.members().chain(ancestors).map(Tx::txid).collect();
        (fired.is_vague, fired.is_unwritten, fired.first_call) = (true, true, FirstCall::Unknown);
        fired.climb.iter_mut().for_each(|climb| climb.is_start_unknown = true);
        self.records.note_foreign(row.record.rungs.iter().flat_map(|rung| &rung.members));
        self.records.leftovers.note_saved(&fired);
        self.records.leftovers.note_tip(&row.record, &self.catalog, &self.ledger);
        let is_unwritten = !self.has_disk_recovered();
        let old = self.records.all.iter_mut().find(|record| record.name == fired.name);
        let old = old.expect("its arming has added it");
        match old.presence {
            Presence::Saved | Presence::InDoubt => {
                old.is_vague = true;
                old.has_repeat_in_doubt |= is_unwritten;
            }
            _ => *old = fired,
        }
    }
}
