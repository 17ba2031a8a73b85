//! Which records must exist: all that were acknowledged and have not ended in one of three ways.

use ferro_chain::Tx;

use super::catalog::Catalog;
use super::duties::Duties;
use super::ledger::{Ledger, Move};
use super::leftovers::Leftovers;
use super::record::{Cause, ChainStatus, FirstCall, Noticed, Presence, Record};
use super::supersession;

#[derive(Default)]
pub struct Records {
    /// Every package and ladder that was ever submitted, each once. None is ever taken out.
    pub all: Vec<Record>,
    /// Each abandonment, as a record of the one transaction that it names.
    pub abandonments: Vec<Record>,
    /// Whether the node deletes old blocks.
    pub is_pruned: bool,
    pub duties: Duties,
    pub leftovers: Leftovers,
}

impl Records {
    /// Those that are not known to be gone.
    pub fn live(&self) -> impl Iterator<Item = &Record> {
        self.all.iter().filter(|record| !record.is_gone())
    }

    pub fn live_mut(&mut self) -> impl Iterator<Item = &mut Record> {
        self.all.iter_mut().filter(|record| !record.is_gone())
    }

    pub fn latest_timestamp(&self) -> u64 {
        self.all.iter().chain(&self.abandonments).map(|record| record.timestamp).max().unwrap_or(0)
    }

    /// Adds a submission or an import, whose outcome is its `presence`.
    pub fn add(&mut self, mut new: Record, catalog: &Catalog) {
        let at = self.all.iter().position(|old| old.name == new.name);
        if new.is_gone() {
            return self.all.extend(at.is_none().then_some(new));
        }
        if let Some(old) = at.filter(|_| !new.is_import) {
            new.first_call = self.all[old].first_call_of_repeat();
        }
        self.duties.note_saved(&new);
        self.leftovers.note_saved(&new);
        for abandonment in &self.abandonments {
            // Blocks since the last check may have ended it before this call came.
            let may_be_gone = abandonment.was_buried && abandonment.is_certain();
            new.meet_abandonment(abandonment, !may_be_gone);
        }
        let (at, mut arrived) = (at.unwrap_or(self.all.len()), new.clone());
        match self.all.get_mut(at) {
            Some(old) if old.is_gone() => {
                if let (Some(old), Some(climb)) = (old.climb, &mut new.climb) {
                    // The pool may still have, or restore, a rung from its earlier life.
                    let highest = old.highest_foreign.max(Some(old.highest));
                    climb.highest_foreign = climb.highest_foreign.max(highest);
                }
                *old = new;
            }
            Some(old) => {
                if !old.take_repeat(new) {
                    return;
                }
            }
            None => self.all.push(arrived.clone()),
        }
        if arrived.is_import && self.all[at].is_vague {
            // The node may have had it already, and then the import did nothing.
            arrived.end(Presence::Unknown);
            arrived.is_vague = true;
        }
        self.supersede(arrived, at, catalog);
    }

    /// Applies the rule between a new record and every other, in the order of their timestamps. One
    /// that is superseded goes on ending others.
    fn supersede(&mut self, mut new: Record, at: usize, catalog: &Catalog) {
        let others = (0..self.all.len()).filter(|other| *other != at);
        for other in others.clone() {
            if let Some(outcome) = outcome(&self.all[other], &new, catalog, self.is_pruned) {
                // Blocks since the last check may have ended the later one before this call came.
                let may_be_gone = self.all[other].was_buried && outcome != Presence::InDoubt;
                let outcome = if may_be_gone { Presence::Unknown } else { outcome };
                self.leftovers.note_bump(&self.all[other], &new);
                self.all[at].met_bump = true;
                self.all[at].end(outcome);
                new.end(outcome);
            }
        }
        for other in others {
            if let Some(outcome) = outcome(&new, &self.all[other], catalog, self.is_pruned) {
                self.leftovers.note_bump(&new, &self.all[other]);
                self.all[other].met_bump = true;
                self.all[other].end(outcome);
            }
        }
    }

    /// Adds an abandonment, whose outcome is its `presence`.
    pub fn abandon(&mut self, abandonment: Record) {
        if !abandonment.is_gone() {
            let txid = abandonment.name.txids[0];
            let holders = Vec::from_iter(self.live().filter(|record| record.holds(&txid)).cloned());
            for holder in holders.iter().chain([&abandonment]) {
                let stays = |other: &&Record| {
                    other.presence == Presence::Saved && !other.is_remainder && !other.holds(&txid)
                };
                self.duties.release(holder, |tx| {
                    self.all.iter().filter(stays).any(|other| other.always_has(tx))
                });
                // What is left of a conflicted package goes with it.
                let is_its_own = |record: &&mut Record| {
                    record.is_remainder
                        && !record.holds(&txid)
                        && record.name.txids.iter().any(|txid| holder.holds(txid))
                };
                let left = self
                    .live_mut()
                    .filter(is_its_own)
                    .filter(|record| record.presence == Presence::Saved);
                left.for_each(|record| record.end(Presence::Unknown));
            }
            self.live_mut().for_each(|record| record.meet_abandonment(&abandonment, true));
            self.abandonments.push(abandonment);
        }
    }

    /// Judges every record against a new tip.
    pub fn follow(&mut self, moved: &Move, catalog: &Catalog, ledger: &Ledger, keep_blocks: u32) {
        self.duties.follow(catalog, ledger, keep_blocks);
        let all = self.all.iter_mut().chain(&mut self.abandonments);
        for record in
            all.filter(|record| !matches!(record.presence, Presence::Gone { is_final: true, .. }))
        {
            record.follow(moved, catalog, ledger);
            if record.presence != Presence::Abandoned {
                self.leftovers.note_tip(record, catalog, ledger);
            }
            record.was_buried |= record.is_buried(ledger.height(), keep_blocks);
        }
    }

    /// Ends those that the tip has buried, now that the node has had time to.
    pub fn bury(&mut self, tip_height: u32, keep_blocks: u32) {
        let all = self.all.iter_mut().chain(&mut self.abandonments);
        for record in all.filter(|record| !record.is_gone()) {
            let is_buried = record.is_buried(tip_height, keep_blocks);
            let was_buried = std::mem::take(&mut record.was_buried);
            let is_overdue = match record.chain_status() {
                _ if record.has_lost_ancestor() => false,
                ChainStatus::Conflicted { .. } => {
                    if !std::mem::replace(&mut record.conflict.is_known, true) {
                        record.conflict.height = record.conflict.height.max(tip_height);
                    }
                    record.conflict.height + keep_blocks <= tip_height
                }
                ChainStatus::Open | ChainStatus::Confirmed { .. } => {
                    record.conflict = Noticed::default();
                    true
                }
            };
            if is_buried && is_overdue && !record.is_vague && !record.is_abandonment {
                record.end(Presence::Gone { cause: Cause::Buried, is_final: false });
            } else if is_buried || was_buried {
                record.end(Presence::Unknown);
            }
        }
    }

    /// The node has had time to write all that it wanted to.
    pub fn note_disk_caught_up(&mut self) {
        for record in &mut self.all {
            record.on_disk.append(&mut record.in_memory);
            record.is_unwritten = false;
            record.conflict.is_on_disk =
                record.conflict.is_known && record.is_certain() && !record.is_vague;
            record.climb.iter_mut().for_each(|climb| climb.owed_on_disk = climb.owed);
            if let Presence::Gone { is_final, .. } = &mut record.presence {
                *is_final = true;
            }
        }
    }

    /// The node has lost all that was not on its disk.
    pub fn note_crash(&mut self) {
        for record in self.all.iter_mut().chain(&mut self.abandonments) {
            record.in_memory.clear();
            record.conflict.is_known &= record.conflict.is_on_disk;
            (record.last_state, record.owed_event) = (None, None);
            if let Some(climb) = &mut record.climb {
                (climb.owed, climb.last_shown) = (climb.owed_on_disk, None);
            }
            record.is_vague |= std::mem::take(&mut record.has_repeat_in_doubt);
            let is_unsure = matches!(
                record.presence,
                Presence::InDoubt | Presence::Gone { is_final: false, .. }
            );
            if is_unsure || record.is_unwritten {
                (record.presence, record.is_vague) = (Presence::Unknown, true);
            }
        }
    }

    /// The disk of saved packages was emptied.
    pub fn note_wipe(&mut self) {
        self.all.iter_mut().for_each(|record| {
            (record.presence, record.is_owed_form) = (Presence::gone(Cause::Wiped), false);
        });
        self.abandonments.clear();
        self.duties.clear();
    }

    /// These transactions are on their way to the pool, and not as the rungs of a ladder.
    pub fn note_foreign<'a>(&mut self, txs: impl Iterator<Item = &'a Tx> + Clone) {
        self.all.iter_mut().for_each(|record| record.note_foreign(txs.clone()));
    }
}

/// What becomes of `earlier` because of `later`, if anything.
fn outcome(
    later: &Record,
    earlier: &Record,
    catalog: &Catalog,
    is_pruned: bool,
) -> Option<Presence> {
    let is_order_known = !later.is_vague && !earlier.is_vague;
    if later.is_gone()
        || earlier.is_gone()
        || later.timestamp <= earlier.timestamp && is_order_known
    {
        return None;
    }
    let is_older = match later.first_call {
        FirstCall::Latest => Some(true),
        // A stamp that is not listed yet is above all that are.
        FirstCall::At(first) if is_order_known => Some(earlier.timestamp < first),
        _ => None,
    };
    if is_older == Some(false) {
        return None;
    }
    match supersession::ends(later, earlier, catalog, is_pruned) {
        Some(false) => None,
        _ if !later.is_certain() => Some(later.presence),
        Some(true) if is_order_known && is_older.is_some() => {
            // It stays, idle, if it was there.
            Some(if earlier.is_certain() { Presence::Abandoned } else { earlier.presence })
        }
        _ => Some(Presence::Unknown),
    }
}
