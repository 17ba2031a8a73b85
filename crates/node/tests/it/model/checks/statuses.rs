//! The node has exactly the records that the model has, each in the state that the model gives it.

use ferro_chain::Tx;
use ferro_node::{Call, PackageState, PackageStatus, Reply};

use super::Violation;
use crate::model::history::History;
use crate::model::record::{Cause, Fate, Presence, Record};

impl History {
    pub(super) fn check_statuses(&mut self) -> Result<(), Violation> {
        for at in 0..self.records.all.len() {
            let record = &self.records.all[at];
            // A status is about the newest record that holds a txid, so only a txid that no other
            // record holds can tell whether this one exists.
            let others = usize::from(!record.is_gone());
            let is_own =
                |tx: &&Tx| self.records.live().filter(|it| it.holds(&tx.txid())).count() == others;
            let Some(txid) = record.members().find(is_own).map(Tx::txid) else { continue };
            let Reply::PackageStatus(status) =
                self.rig.ask(self.setup.subject(), Call::PackageStatus(txid))
            else {
                panic!("no status")
            };
            let record = &self.records.all[at];
            let status = status.filter(|it| record.rungs.iter().any(|r| r.is_named(&it.txids)));
            self.records.all[at].presence = self.check_status(record, status.map(|it| *it))?;
        }
        Ok(())
    }

    /// Returns what is known of the record's presence from now on.
    fn check_status(
        &self,
        record: &Record,
        status: Option<PackageStatus>,
    ) -> Result<Presence, Violation> {
        let is_shared =
            || self.records.live().any(|it| record.members().any(|tx| it.holds(&tx.txid())));
        match (record.presence, status) {
            (Presence::Saved, None) => {
                let kind = match record.fate() {
                    Fate::Open if record.climb.is_some() => "an open ladder is lost",
                    Fate::Open => "an open record is lost",
                    _ => "a confirmed or conflicted record ends too soon",
                };
                Err(self.violation(kind, record, "the node does not know it"))
            }
            (Presence::Gone(cause), Some(_)) if !is_shared() => {
                let kind = format!("a record is there that should be gone ({cause:?})");
                Err(self.violation(kind, record, "the node knows it"))
            }
            (Presence::Unknown, None) if self.disk_sound_since.is_some() => {
                Ok(Presence::Gone(Cause::Buried { is_final: false }))
            }
            (Presence::Saved | Presence::Unknown, Some(status)) => {
                self.check_state(record, &status).map(|()| Presence::Saved)
            }
            (presence, _) => Ok(presence),
        }
    }

    fn check_state(&self, record: &Record, status: &PackageStatus) -> Result<(), Violation> {
        let state = record.state(self.node().pool());
        let confirmations = match record.fate() {
            Fate::Confirmed { height } => self.ledger.height() - height + 1,
            _ => 0,
        };
        let is_excused = record.has_lost_ancestor() && status.state == PackageState::Waiting;
        if (status.state, status.confirmations) == (state, confirmations) || is_excused {
            return Ok(());
        }
        let kind = format!("a {} record is said to be {}", state.as_str(), status.state.as_str());
        Err(self.violation(kind, record, &format!("{} confirmations", status.confirmations)))
    }
}
