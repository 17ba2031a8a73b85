//! Which records must exist: all that were acknowledged and have not ended in one of three ways.

use ferro_chain::{Tx, Txid};
use ferro_node::{Event, EventKind};

use super::catalog::Catalog;
use super::ledger::{Ledger, Move};
use super::record::{Cause, Fate, Presence, Record, Rung};
use super::supersession;

/// Every record that was ever submitted, those that are gone included.
#[derive(Default)]
pub struct Records {
    pub all: Vec<Record>,
}

impl Records {
    /// Those that are not known to be gone.
    pub fn live(&self) -> impl Iterator<Item = &Record> {
        self.all.iter().filter(|record| !record.is_gone())
    }

    pub fn live_mut(&mut self) -> impl Iterator<Item = &mut Record> {
        self.all.iter_mut().filter(|record| !record.is_gone())
    }

    /// Adds a submission whose outcome is its `presence`. Returns its place.
    pub fn add(&mut self, mut new: Record, catalog: &Catalog) -> usize {
        let same = self.all.iter().position(|old| !old.is_gone() && old.is_same(&new));
        let at = same.unwrap_or(self.all.len());
        let presence = new.presence;
        match (self.all.get_mut(at), presence) {
            (Some(_), Presence::Gone(_)) => {}
            (Some(old), Presence::Saved) => {
                old.is_payment &= new.is_payment;
                old.on_disk.append(&mut new.on_disk.clone());
                (old.stamp, old.presence) = (old.stamp.max(new.stamp), presence);
            }
            (Some(old), _) if old.presence == Presence::Unknown => old.presence = presence,
            (Some(_), _) => {}
            (None, _) => {
                new.owed_event = (presence == Presence::Saved).then_some("saved");
                self.all.push(new.clone());
            }
        }
        if !new.is_gone() {
            self.supersede(&new, at, catalog);
        }
        at
    }

    /// Applies the rule between a new submission and every other record, in the order of stamps.
    fn supersede(&mut self, new: &Record, at: usize, catalog: &Catalog) {
        for other in 0..self.all.len() {
            let old = &self.all[other];
            if other == at || old.is_gone() {
                continue;
            }
            let (later, earlier, loser) =
                if new.stamp > old.stamp { (new, old, other) } else { (old, new, at) };
            let outcome = match (supersession::ends(later, earlier, catalog), later.presence) {
                (Some(false), _) => continue,
                (Some(true), Presence::Saved) => Presence::Gone(Cause::Superseded),
                (None, Presence::Saved) => Presence::Unknown,
                (_, unsure) => unsure,
            };
            self.all[loser].end(outcome);
        }
    }

    /// Ends the records that hold `txid` and are earlier than `stamp`, as surely as `outcome` says.
    pub fn abandon(&mut self, txid: &Txid, stamp: u64, outcome: Presence) {
        let earlier = self.live_mut().filter(|record| record.stamp < stamp && record.holds(txid));
        earlier.for_each(|record| record.end(outcome));
    }

    /// Judges every record against a new tip.
    pub fn follow(&mut self, moved: &Move, catalog: &Catalog, ledger: &Ledger, keep_blocks: u32) {
        for record in self.live_mut() {
            record.follow(moved, catalog, ledger);
            record.was_buried |= record.is_buried(ledger.height(), keep_blocks);
        }
    }

    /// Ends those that the tip has buried, now that the node has had time to.
    pub fn bury(&mut self, tip_height: u32, keep_blocks: u32) {
        for record in self.live_mut() {
            let was_buried = std::mem::take(&mut record.was_buried);
            if record.is_buried(tip_height, keep_blocks) && !record.has_lost_ancestor() {
                record.end(Presence::Gone(Cause::Buried { is_final: false }));
            } else if was_buried {
                record.end(Presence::Unknown);
            }
        }
    }

    /// The node has had time to write all that it wanted to.
    pub fn note_disk_caught_up(&mut self) {
        for record in &mut self.all {
            record.on_disk.append(&mut record.in_memory);
            record.climb.iter_mut().for_each(|climb| climb.owed_on_disk = climb.owed);
            if let Presence::Gone(Cause::Buried { is_final }) = &mut record.presence {
                *is_final = true;
            }
        }
    }

    /// The node has lost all that was not on its disk.
    pub fn note_crash(&mut self) {
        for record in &mut self.all {
            record.in_memory.clear();
            (record.last_state, record.owed_event) = (None, None);
            if let Some(climb) = &mut record.climb {
                (climb.owed, climb.last_shown) = (climb.owed_on_disk, None);
            }
            if let Presence::InDoubt | Presence::Gone(Cause::Buried { is_final: false }) =
                record.presence
            {
                record.presence = Presence::Unknown;
            }
        }
    }

    /// These transactions are on their way to the pool, and not as the rungs of a ladder.
    pub fn note_foreign<'a>(&mut self, txs: impl Iterator<Item = &'a Tx> + Clone) {
        for record in self.live_mut() {
            let is_sent = |child: &Tx| txs.clone().any(|tx| tx.txid() == child.txid());
            let rung = record.rungs.iter().rposition(|rung| is_sent(rung.child()));
            if let Some(climb) = &mut record.climb {
                climb.highest_foreign = climb.highest_foreign.max(rung);
            }
        }
    }
}

impl Record {
    /// Judges it against a new tip. The node has seen what was in the blocks that it undid.
    pub fn follow(&mut self, moved: &Move, catalog: &Catalog, ledger: &Ledger) {
        self.judge(catalog, ledger);
        let unconfirmed = self.rungs.iter().flat_map(|rung| &rung.unconfirmed).map(Tx::txid);
        self.in_memory.extend(unconfirmed.filter(|txid| moved.undone.contains(txid)));
        // A rung that has made a block is high enough, should that block be undone.
        let is_confirmed = |rung: &Rung| matches!(rung.fate, Fate::Confirmed { .. });
        if let (Some(climb), Some(index)) =
            (&mut self.climb, self.rungs.iter().position(is_confirmed))
        {
            (climb.owed, climb.owed_on_disk) =
                (climb.owed.min(index), climb.owed_on_disk.min(index));
        }
    }

    pub fn hear(&mut self, event: &Event) {
        let Some(index) = self.rungs.iter().position(|rung| rung.is_named(&event.txids)) else {
            return;
        };
        self.events.push(event.kind.as_str());
        if let (Some(climb), EventKind::Climbed { .. }) = (&mut self.climb, &event.kind) {
            climb.highest = climb.highest.max(index);
        }
    }

    fn end(&mut self, outcome: Presence) {
        if self.presence == Presence::Saved && matches!(outcome, Presence::Gone(_)) {
            self.owed_event = self.last_state.map(|_| "ended");
        }
        if self.presence != Presence::InDoubt || outcome != Presence::Unknown {
            self.presence = outcome;
        }
    }
}
