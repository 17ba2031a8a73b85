//! How one record changes: with the chain, with repeats and abandonments, and with what is heard.

use ferro_chain::Tx;
use ferro_node::{Event, EventKind};

use super::catalog::Catalog;
use super::ledger::{Ledger, Move};
use super::record::{ChainStatus, FirstCall, Presence, Record, Rung};

impl Record {
    /// Judges it against a new tip. The node has seen what was in the blocks that it undid.
    pub fn follow(&mut self, moved: &Move, catalog: &Catalog, ledger: &Ledger) {
        self.judge(catalog, ledger);
        let unconfirmed = self.rungs.iter().flat_map(|rung| &rung.unconfirmed).map(Tx::txid);
        self.in_memory.extend(unconfirmed.filter(|txid| moved.undone.contains(txid)));
        if moved.disconnected > 0 {
            (self.conflict.is_known, self.conflict.is_on_disk) = (false, false);
        }
        self.note_foreign(moved.undone.iter().flat_map(|txid| catalog.get(txid)));
        let is_confirmed = |rung: &Rung| matches!(rung.chain_status, ChainStatus::Confirmed { .. });
        let Some(climb) = &mut self.climb else { return };
        climb.note_tip(ledger.height());
        // A rung that has made a block is high enough, should that block be undone.
        if let Some(index) = self.rungs.iter().position(is_confirmed) {
            (climb.owed, climb.owed_on_disk) =
                (climb.owed.min(index), climb.owed_on_disk.min(index));
            climb.highest_foreign = climb.highest_foreign.max(Some(index));
        }
    }

    /// The first call of a submission of the same package. Only an abandonment makes that a new wish.
    pub fn first_call_of_repeat(&self) -> FirstCall {
        let is_repeated = match (self.presence, self.met_bump, self.met_abandonment) {
            (Presence::Gone { is_final: true, .. }, ..) => false,
            _ if self.is_vague || self.was_buried => return FirstCall::Unknown,
            (Presence::Saved, ..) | (Presence::Abandoned, true, false) => true,
            (Presence::Abandoned, false, true) => false,
            _ => return FirstCall::Unknown,
        };
        match self.first_call {
            _ if !is_repeated => FirstCall::Latest,
            FirstCall::Latest if self.is_stamp_listed => FirstCall::At(self.timestamp),
            FirstCall::Latest => FirstCall::Unknown,
            first => first,
        }
    }

    /// Takes another submission or import of the same package. Returns whether that may have had
    /// any effect.
    pub fn take_repeat(&mut self, mut new: Self) -> bool {
        let version = |record: &Self| (record.timestamp, record.presence == Presence::Abandoned);
        // An import without a reply may be of an abandoned record with the same timestamp.
        let is_later =
            version(&new) > version(self) || !new.is_certain() && new.timestamp == self.timestamp;
        let is_known = self.is_certain() && !self.is_vague && !self.was_buried;
        if new.is_import {
            // A package stays one when a later payment of it comes.
            let has_ended = [self.presence, new.presence].contains(&Presence::Abandoned);
            if new.is_payment != self.is_payment && (is_later || !is_known) {
                self.is_vague |= has_ended || !new.is_certain() || !is_known;
                (self.is_payment, new.is_payment) = (self.is_vague, self.is_vague);
            }
        }
        let is_known = is_known && !self.is_vague;
        if is_known && !is_later && new.is_import {
            return false;
        }
        new.events.append(&mut self.events);
        if let (Some(old), Some(climb)) = (self.climb, &mut new.climb) {
            climb.allowed = climb.allowed.max(old.allowed);
            climb.highest = climb.highest.max(old.highest);
            climb.is_start_unknown |= old.is_start_unknown;
            climb.highest_foreign = climb.highest_foreign.max(old.highest_foreign);
            if self.presence == Presence::Saved {
                (climb.owed, climb.owed_on_disk) = (old.owed, old.owed_on_disk);
                new.on_disk.retain(|txid| self.on_disk.contains(txid));
            }
        }
        let is_decisive = new.is_certain() && (!new.is_import || is_known);
        if is_decisive {
            let was_saved = self.presence == Presence::Saved;
            // A package stays in the courier's hands.
            new.is_payment &= self.is_payment || !was_saved || new.is_import;
            new.is_vague = !is_known;
        } else {
            let is_kept = self.presence == Presence::Saved && !new.is_import;
            new.has_repeat_in_doubt = new.presence == Presence::InDoubt;
            new.presence = match (self.presence, new.presence) {
                _ if is_kept => Presence::Saved,
                (Presence::InDoubt, _) | (_, Presence::InDoubt) => Presence::InDoubt,
                _ => Presence::Unknown,
            };
            new.on_disk.retain(|txid| self.on_disk.contains(txid));
            (new.is_vague, new.owed_event, new.first_call) = (true, None, FirstCall::Unknown);
            new.is_payment |= self.is_payment;
        }
        new.was_buried |= self.was_buried;
        // The node's next listing says which of the two it has kept.
        new.is_vague |=
            self.is_remainder != new.is_remainder && (new.is_import || !new.is_certain());
        new.has_repeat_in_doubt |= self.has_repeat_in_doubt && !is_decisive;
        *self = new;
        true
    }

    /// An abandonment stops every earlier record that has its transaction as a member.
    pub fn meet_abandonment(&mut self, abandonment: &Self, is_sure: bool) {
        let is_earlier = self.timestamp <= abandonment.timestamp || self.is_vague;
        if !self.holds(&abandonment.rungs[0].child().txid()) || !is_earlier {
            return;
        }
        self.met_abandonment = true;
        match (self.presence, abandonment.presence) {
            (Presence::Abandoned, _) => {}
            (_, Presence::InDoubt) => self.end(Presence::InDoubt),
            (Presence::Saved, Presence::Saved) if is_sure && !self.is_vague => {
                self.end(Presence::Abandoned)
            }
            _ => self.end(Presence::Unknown),
        }
    }

    pub fn end(&mut self, outcome: Presence) {
        self.is_owed_form = false;
        if self.presence == Presence::Saved {
            let has_ended = matches!(outcome, Presence::Gone { .. } | Presence::Abandoned);
            self.owed_event = self.last_state.filter(|_| has_ended).map(|_| "ended");
        }
        let is_unsure = |presence| matches!(presence, Presence::InDoubt | Presence::Unknown);
        if !self.is_gone() && (self.presence != Presence::InDoubt || !is_unsure(outcome)) {
            self.presence = outcome;
        }
    }

    /// These transactions are on their way to the pool, and not as the rungs of this ladder.
    pub fn note_foreign<'a>(&mut self, txs: impl Iterator<Item = &'a Tx> + Clone) {
        let Some(climb) = &mut self.climb else { return };
        let is_sent = |rung: &Rung| txs.clone().any(|tx| tx.txid() == rung.child().txid());
        climb.highest_foreign = climb.highest_foreign.max(self.rungs.iter().rposition(is_sent));
    }

    pub fn hear(&mut self, event: &Event) {
        let Some(index) = self.rungs.iter().position(|rung| rung.is_named(&event.txids)) else {
            return;
        };
        self.events.push(event.kind.as_str());
        match (&event.kind, &mut self.climb) {
            (EventKind::Climbed { .. }, Some(climb)) => climb.highest = climb.highest.max(index),
            (EventKind::Displaced { by, .. }, _) if !by.is_empty() => {
                self.events.push("displaced by")
            }
            _ => {}
        }
    }
}
