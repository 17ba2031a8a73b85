//! Every acknowledged transaction that is still valid, and was neither abandoned nor double-spent by a later
//! saved one, is offered until it confirms.
//!
//! This finds it in an open record. The other checks show that every open record is offered.

use super::Violation;
use crate::model::history::History;
use crate::model::record::{ChainStatus, Presence, Record};

impl History {
    pub(super) fn check_duties(&mut self) -> Result<(), Violation> {
        for tx in self.records.duties.valid(&self.catalog, &self.ledger) {
            // A node cannot see a conflict of an ancestor that it has lost.
            let may_be_open = |record: &Record| {
                record.chain_status() == ChainStatus::Open || record.has_lost_ancestor()
            };
            let keeps = |record: &Record| match record.presence {
                Presence::Saved => record.always_has(&tx) && may_be_open(record),
                Presence::InDoubt => record.holds(&tx.txid()),
                _ => false,
            };
            if !self.records.live().any(keeps) {
                let kind = "an acknowledged transaction is no longer offered".into();
                return Err(Violation { kind, detail: self.catalog.names(&[tx]) });
            }
        }
        Ok(())
    }
}
