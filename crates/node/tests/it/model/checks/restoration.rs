//! Promise 6: every open record that the pool would accept is in it.

use ferro_chain::Tx;
use ferro_pool::Reason;

use super::Violation;
use crate::model::history::History;
use crate::model::record::{Fate, Presence, Record, Rung};

impl History {
    pub(super) fn check_restoration(&mut self) -> Result<(), Violation> {
        let is_waiting = |record: &&Record| {
            record.presence == Presence::Saved
                && record.fate() == Fate::Open
                && record.shown(self.node().pool()).is_none()
        };
        let waiting: Vec<Record> = self.records.live().filter(is_waiting).cloned().collect();
        for record in &waiting {
            for rung in record.rungs.iter().filter(|rung| record.can_offer(rung)) {
                self.check_rung_is_refused(record, rung)?;
            }
        }
        Ok(())
    }

    fn check_rung_is_refused(&mut self, record: &Record, rung: &Rung) -> Result<(), Violation> {
        match self.test(rung.package()) {
            Ok(accepted) if accepted.has_added() => {
                let kind = match record.climb {
                    Some(_) => "a ladder shows no rung, though one is acceptable",
                    None => "an acceptable record is not pooled",
                };
                Err(self.violation(kind, record, &self.catalog.names(&rung.unconfirmed)))
            }
            Err(refusal) if is_about_shape(refusal.reason) => self.check_pieces(record, rung),
            _ => Ok(()),
        }
    }

    /// No pool takes some records whole: one member evicts another, say, or a reorganization has put
    /// a version 2 ancestor above a version 3 child. They can only confirm piece by piece.
    fn check_pieces(&mut self, record: &Record, rung: &Rung) -> Result<(), Violation> {
        for tx in rung.unconfirmed.iter().filter(|tx| record.climb.is_none() || *tx != rung.child())
        {
            let piece = self.catalog.unconfirmed_family(std::slice::from_ref(tx), &self.ledger);
            if self.is_acceptable(piece.clone()) && self.is_misshapen(&rung.package()) {
                let kind = "a record that cannot be pooled whole is stuck";
                let detail = format!("{} is acceptable", self.catalog.names(&piece));
                return Err(self.violation(kind, record, &detail));
            }
        }
        Ok(())
    }

    /// Whether the pool lacks some of a package, and would take it.
    pub(super) fn is_acceptable(&mut self, txs: Vec<Tx>) -> bool {
        self.test(txs).is_ok_and(|accepted| accepted.has_added())
    }

    /// Whether even an empty pool would refuse it for its shape.
    fn is_misshapen(&self, txs: &[Tx]) -> bool {
        let verdict = self.pool_of(&[]).test(txs, self.node().chain(), Default::default());
        verdict.is_err_and(|refusal| is_about_shape(refusal.reason))
    }
}

impl Record {
    /// Whether the rung is open, and the node has all that it takes to offer it.
    pub(super) fn can_offer(&self, rung: &Rung) -> bool {
        rung.fate == Fate::Open && rung.unconfirmed.iter().all(|tx| self.knows(tx))
    }
}

fn is_about_shape(reason: Reason) -> bool {
    matches!(
        reason,
        Reason::TrucViolation
            | Reason::TooLargeCluster
            | Reason::PackageTooLarge
            | Reason::PackageTooManyTransactions
    )
}
