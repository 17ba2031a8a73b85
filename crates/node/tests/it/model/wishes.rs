//! Calls for the same childless transactions, or the same rungs, are one wish. Its record has the members of them all.

use std::collections::BTreeSet;

use ferro_chain::{Tx, Txid};

use super::history::History;
use super::record::{Cause, ChainStatus, FirstCall, Presence, Record};

impl History {
    /// Adds a submission or an import, whose outcome is its `presence`.
    pub fn add_wish(&mut self, new: Record) {
        let is_kin = |old: &&Record| {
            old.wish() == new.wish()
                && !matches!(old.presence, Presence::Gone { is_final: true, .. })
        };
        let kin = Vec::from_iter(self.records.all.iter().filter(is_kin).cloned());
        match &kin[..] {
            _ if new.is_gone() || kin.iter().all(|old| old.name == new.name) => {
                self.records.add(new, &self.catalog)
            }
            [old]
                if !new.is_import && self.is_surely_wanted(&new) && self.is_surely_wanted(old) =>
            {
                self.join(new, old)
            }
            _ => self.leave_open(new, &kin),
        }
    }

    /// The model does not follow which records have fired, and those keep their members.
    fn is_surely_wanted(&self, record: &Record) -> bool {
        record.presence == Presence::Saved
            && !(record.is_vague || record.was_buried || record.is_remainder)
            && record.chain_status() == ChainStatus::Open
            && self.armings.rows.iter().all(|row| row.record.name != record.name)
    }

    fn join(&mut self, new: Record, old: &Record) {
        let whole = self.with_members(old, &new);
        if whole.name != old.name {
            for record in self.records.all.iter_mut().filter(|it| it.name == old.name) {
                (record.presence, record.last_state) = (Presence::gone(Cause::Unknown), None);
            }
            match self.records.all.iter_mut().find(|it| it.name == whole.name) {
                Some(gone) => *gone = whole,
                None => self.records.all.push(whole),
            }
        }
        self.records.add(self.with_members(&new, old), &self.catalog);
    }

    /// Some of them are in doubt, so the next listing says which the node has joined. If any was acknowledged, it
    /// must have one of the forms.
    fn leave_open(&mut self, new: Record, kin: &[Record]) {
        self.records.duties.note_saved(&new);
        let is_sure = |it: &Record| it.presence == Presence::Saved && !it.was_buried;
        let is_owed = !new.is_import && (is_sure(&new) || kin.iter().any(is_sure));
        let mut forms = vec![new.clone()];
        for old in kin.iter().filter(|_| !new.is_import) {
            forms.extend(Vec::from_iter(forms.iter().map(|it| self.with_members(it, old))));
            forms.sort_by(|one, other| one.name.cmp(&other.name));
            forms.dedup_by(|one, other| one.name == other.name);
        }
        let outcome =
            if new.presence == Presence::InDoubt { new.presence } else { Presence::Unknown };
        let blur = |record: &mut Record| {
            (record.is_vague, record.first_call, record.owed_event) =
                (true, FirstCall::Unknown, None);
            if let Some(climb) = &mut record.climb {
                (climb.is_start_unknown, climb.highest_foreign) =
                    (true, Some(record.rungs.len() - 1));
            }
        };
        for old in
            self.records.all.iter_mut().filter(|it| kin.iter().any(|old| old.name == it.name))
        {
            old.end(outcome);
            old.is_owed_form = is_owed;
            blur(old);
        }
        for mut form in forms {
            (form.presence, form.is_owed_form) = (outcome, is_owed);
            blur(&mut form);
            self.records.add(form, &self.catalog);
        }
    }

    /// The first record of a wish that is owed, although the node wants none of its forms. Later listings bind it by those.
    pub fn take_lost_wish(&mut self, is_wanted: impl Fn(usize) -> bool) -> Option<usize> {
        let all = &self.records.all;
        let is_lost = |owed: &Record| {
            let mut forms = all.iter().enumerate().filter(|(_, it)| it.wish() == owed.wish());
            !forms.any(|(at, form)| is_wanted(at) || !form.is_gone() && !form.is_owed_form)
        };
        let lost = all.iter().position(|it| it.is_owed_form && is_lost(it));
        self.records.all.iter_mut().for_each(|it| it.is_owed_form = false);
        lost
    }

    /// `record`, with the members of `other` too. Its events have not been heard under that name.
    fn with_members(&self, record: &Record, other: &Record) -> Record {
        let lacking = other.rungs[0].members.iter().filter(|tx| !record.holds(&tx.txid()));
        let (lacking, mut whole) = (Vec::from_iter(lacking.cloned()), record.clone());
        if !lacking.is_empty() {
            whole
                .rungs
                .iter_mut()
                .for_each(|rung| rung.members = [&*lacking, &rung.members].concat());
            whole.name.txids.extend(lacking.iter().map(Tx::txid));
            whole.name.txids.sort();
            (whole.owed_event, whole.last_state) = (None, None);
            whole.judge(&self.catalog, &self.ledger);
        }
        whole
    }
}

impl Record {
    /// Whether it is a ladder, and its rungs or else its childless members.
    fn wish(&self) -> (bool, BTreeSet<Txid>) {
        if self.climb.is_some() {
            return (true, self.rungs.iter().map(|rung| rung.child().txid()).collect());
        }
        let spent = BTreeSet::from_iter(self.members().flat_map(Tx::outpoints).map(|it| it.txid));
        (false, self.members().map(Tx::txid).filter(|txid| !spent.contains(txid)).collect())
    }
}
