//! The node lists exactly the records that the model has, with their timestamps and states.

use std::collections::BTreeMap;

use ferro_chain::Txid;
use ferro_node::{Listed, PackageState, RecordKind};
use rand::Rng;

use super::Violation;
use crate::model::calls::Backup;
use crate::model::history::History;
use crate::model::reads::{export, listing, name};
use crate::model::record::{Cause, ChainStatus, FirstCall, Presence, Record};

impl History {
    /// Also settles whatever the model could not know, such as the outcome of an unanswered call.
    pub(super) fn check_listing(&mut self) -> Result<(), Violation> {
        let (abandonments, records): (Vec<_>, _) = listing(self.node())
            .into_iter()
            .partition(|listed| listed.kind == RecordKind::Abandonment);
        self.check_abandonments(&abandonments)?;
        records.iter().try_for_each(|entry| self.check_remainder(entry))?;
        let mut listed: Vec<Option<Listed>> = vec![None; self.records.all.len()];
        for entry in records {
            let at = self.place_of(&entry)?;
            if listed[at].replace(entry).is_some() {
                return Err(self.violation("a record is there twice", &self.records.all[at], ""));
            }
        }
        let is_wanted = |at: usize| listed[at].as_ref().is_some_and(|it| it.state.is_some());
        if let Some(at) = self.take_lost_wish(is_wanted) {
            return Err(self.violation("no form of a wish is left", &self.records.all[at], ""));
        }
        for (at, entry) in listed.iter().enumerate() {
            let presence = self.check_presence(&self.records.all[at], entry.as_ref())?;
            self.records.all[at].presence = presence;
            if let Some(entry) = entry.as_ref().filter(|_| presence != Presence::InDoubt) {
                self.check_terms(&self.records.all[at], entry)?;
                self.records.all[at].adopt_terms(entry);
                self.check_state(&self.records.all[at], entry.state)?;
            }
        }
        Ok(())
    }

    /// The specification says which transactions go on when a record loses some, and not how they are grouped.
    /// A remainder may have only what the model has found to be left, and the duties see that none of that is missing.
    fn check_remainder(&mut self, entry: &Listed) -> Result<(), Violation> {
        let export = export(entry);
        let name = name(&export);
        let at = self.records.all.iter().position(|record| record.name == name);
        let mut beaten = export.beaten.iter().flat_map(|txid| self.catalog.get(txid));
        if let Some(tx) = beaten.find(|tx| !self.records.leftovers.is_double_spent(tx)) {
            let detail = self.catalog.names(std::slice::from_ref(tx));
            return Err(Violation {
                kind: "an ancestor is withheld that no call has beaten".into(),
                detail,
            });
        }
        let is_known = |old: &Record| {
            old.is_remainder
                && old.timestamp == entry.timestamp.0
                && old.is_certain()
                && !old.is_vague
        };
        let old = at.map(|at| &self.records.all[at]).filter(|old| !old.is_gone());
        let is_expected = old.is_some_and(|old| old.is_remainder || old.is_vague);
        if let Some(old) = at.map(|at| &mut self.records.all[at]) {
            old.beaten.clone_from(&export.beaten);
            if !export.is_remainder || is_known(old) {
                old.is_remainder = export.is_remainder;
                return Ok(());
            }
        }
        if !export.is_remainder {
            return Ok(());
        }
        let txs = |txids: &[Txid]| {
            Vec::from_iter(txids.iter().flat_map(|txid| self.catalog.get(txid)).cloned())
        };
        let mut record = match entry.ladder {
            Some(ladder) => {
                let parents = &export.txids[..export.txids.len() - 1];
                Record::ladder(&txs(parents), &txs(&export.rungs), ladder.deadline_height)
            }
            None => Record::package(txs(&export.txids), entry.kind == RecordKind::Payment),
        };
        let is_source =
            |whole: &&Record| whole.name != name && name.txids.iter().all(|txid| whole.holds(txid));
        let sources = Vec::from_iter(self.records.all.iter().filter(is_source));
        let is_left = is_expected || self.records.leftovers.explain(&name);
        let Some(first) = sources.first().filter(|_| is_left) else {
            return Err(self.violation("no bump or conflict has left a remainder", &record, ""));
        };
        record.on_disk.extend(
            first
                .on_disk
                .iter()
                .filter(|txid| sources.iter().all(|source| source.on_disk.contains(*txid))),
        );
        record.judge(&self.catalog, &self.ledger);
        if let Some(climb) = &mut record.climb {
            (climb.is_start_unknown, climb.highest_foreign) = (true, Some(export.rungs.len() - 1));
        }
        (record.is_remainder, record.is_unwritten, record.beaten) = (true, true, export.beaten);
        (record.presence, record.is_vague) = (Presence::Unknown, true);
        record.first_call = FirstCall::Unknown;
        match at {
            Some(at) => self.records.all[at] = record,
            None => self.records.all.push(record),
        }
        Ok(())
    }

    /// The node keeps the latest abandonment of each txid, until blocks would have ended a record of it.
    fn check_abandonments(&mut self, listed: &[Listed]) -> Result<(), Violation> {
        let timestamps: BTreeMap<Txid, u64> =
            listed.iter().map(|entry| (export(entry).txids[0], entry.timestamp.0)).collect();
        let mut kept: Vec<Record> = Vec::new();
        for mut abandonment in std::mem::take(&mut self.records.abandonments) {
            let timestamp = timestamps.get(&abandonment.name.txids[0]).copied();
            match (abandonment.presence, timestamp) {
                (Presence::InDoubt, _) => kept.push(abandonment),
                (Presence::Saved, None) => {
                    return Err(self.violation("an abandonment is lost", &abandonment, ""));
                }
                (_, Some(timestamp)) => {
                    (abandonment.presence, abandonment.timestamp) = (Presence::Saved, timestamp);
                    kept.retain(|record| {
                        record.name != abandonment.name || record.presence == Presence::InDoubt
                    });
                    kept.push(abandonment);
                }
                (_, None) if self.has_disk_recovered() => {}
                (_, None) => kept.push(Record { presence: Presence::InDoubt, ..abandonment }),
            }
        }
        self.records.abandonments = kept;
        Ok(())
    }

    /// Keeps some of what the node lists, to import it later.
    pub(super) fn back_up(&mut self) {
        for entry in listing(self.node()) {
            let export = export(&entry);
            let record = match entry.kind {
                RecordKind::Abandonment => {
                    self.catalog.get(&export.txids[0]).map(Record::abandonment)
                }
                _ => self.records.live().find(|record| record.name == name(&export)).cloned(),
            };
            let record = record.filter(|record| record.is_certain() && !record.is_vague);
            if let Some(mut record) = record.filter(|_| self.rng.random_bool(0.7)) {
                record.timestamp = entry.timestamp.0;
                let blocks = self.blocks_connected;
                self.backups.push(Backup { bytes: export.bytes, record, blocks });
            }
        }
    }

    fn place_of(&mut self, entry: &Listed) -> Result<usize, Violation> {
        if let Some(at) = self.places.get(&entry.id) {
            return Ok(*at);
        }
        let name = name(&export(entry));
        let at =
            self.records.all.iter().position(|record| record.name == name).ok_or_else(|| {
                let txs: Vec<_> =
                    name.txids.iter().flat_map(|txid| self.catalog.get(txid).cloned()).collect();
                Violation {
                    kind: "a record was never submitted".into(),
                    detail: self.catalog.names(&txs),
                }
            })?;
        self.places.insert(entry.id, at);
        Ok(at)
    }

    /// Returns what is known of the record's presence from now on.
    fn check_presence(
        &self,
        record: &Record,
        entry: Option<&Listed>,
    ) -> Result<Presence, Violation> {
        let found = entry
            .map(|entry| if entry.state.is_some() { Presence::Saved } else { Presence::Abandoned });
        let kind = match (record.presence, found) {
            (Presence::InDoubt, _) | (Presence::Gone { .. }, None) => return Ok(record.presence),
            (Presence::Unknown, None) => {
                return Ok(Presence::Gone { cause: Cause::Unknown, is_final: false });
            }
            (expected, Some(found)) if expected == found || expected == Presence::Unknown => {
                return Ok(found);
            }
            (Presence::Gone { cause, .. }, _) => {
                format!("a record is there that is gone ({cause:?})")
            }
            (Presence::Abandoned, None) => "an abandoned record ends too soon".into(),
            (Presence::Abandoned, _) => "an abandoned record is back".into(),
            (_, Some(_)) => "a record is abandoned without a call".into(),
            _ if record.chain_status() == ChainStatus::Open => "an open record is lost".into(),
            _ => "a confirmed or conflicted record ends too soon".into(),
        };
        Err(self.violation(kind, record, &format!("the node has it as {found:?}")))
    }

    fn check_terms(&self, record: &Record, entry: &Listed) -> Result<(), Violation> {
        let deadline_height = entry.ladder.map(|ladder| ladder.deadline_height);
        let is_right = (entry.kind == RecordKind::Payment) == record.is_payment
            && (entry.state.is_none()
                || deadline_height == record.climb.map(|climb| climb.deadline_height));
        if is_right || record.is_vague {
            return Ok(());
        }
        let detail =
            format!("listed as {:?}, {:?}, {deadline_height:?}", entry.kind, entry.timestamp);
        Err(self.violation("a record has the wrong kind or deadline", record, &detail))
    }

    pub(super) fn check_state(
        &self,
        record: &Record,
        said: Option<PackageState>,
    ) -> Result<(), Violation> {
        let state = record.state(self.node().pool());
        match said {
            Some(PackageState::Unknown) if record.has_lost_ancestor() => Ok(()),
            Some(said) if said != state => {
                let kind = format!("a {} record is said to be {}", state.as_str(), said.as_str());
                Err(self.violation(kind, record, ""))
            }
            _ => Ok(()),
        }
    }
}

impl Record {
    fn adopt_terms(&mut self, entry: &Listed) {
        (self.timestamp, self.is_payment) = (entry.timestamp.0, entry.kind == RecordKind::Payment);
        (self.is_vague, self.is_stamp_listed) = (self.has_repeat_in_doubt, true);
        if let (Some(climb), Some(position)) = (&mut self.climb, entry.ladder) {
            (climb.deadline_height, climb.listed) = (position.deadline_height, position.rung);
            climb.highest = climb.highest.max(position.rung);
        }
    }
}
