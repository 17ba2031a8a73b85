//! `getpackagestatus` describes the latest record that holds a txid, and describes it truly.

use ferro_chain::Txid;
use ferro_node::{Call, PackageState, PackageStatus, Reply, SavedReply, StorageError};
use rand::seq::IndexedRandom;

use super::Violation;
use crate::model::history::History;
use crate::model::record::{ChainStatus, Presence, Record};
use crate::model::setup::MINER;

/// How many statuses are asked for at a time.
const QUESTIONS: usize = 4;

impl History {
    pub(super) fn check_statuses(&mut self) -> Result<(), Violation> {
        for _ in 0..QUESTIONS {
            let Some(record) = self.records.all.choose(&mut self.rng) else { break };
            let txid = *record.name.txids.choose(&mut self.rng).expect("a record has a member");
            match self.rig.ask(self.setup.subject(), Call::PackageStatus(txid)) {
                Reply::PackageStatus(status) => {
                    self.check_status(&txid, status.as_deref().cloned())?;
                    status.map_or(Ok(()), |status| self.check_quote(&status))?;
                }
                Reply::Saved(SavedReply::StorageFailed(StorageError::InDoubt(_)))
                    if self.is_in_doubt(&txid) => {}
                other => panic!("a status was answered with {other:?}"),
            }
        }
        Ok(())
    }

    /// Whether a failed write of a call with this txid may still be on the disk.
    fn is_in_doubt(&self, txid: &Txid) -> bool {
        let rows = self.armings.rows.iter().map(|row| (row.presence, &row.record));
        let mut all = self.records.all.iter().map(|it| (it.presence, it)).chain(rows);
        all.any(|(presence, it)| {
            (presence == Presence::InDoubt || it.has_repeat_in_doubt) && it.holds(txid)
        })
    }

    fn check_status(&self, txid: &Txid, status: Option<PackageStatus>) -> Result<(), Violation> {
        let holders = || self.records.live().filter(|record| record.holds(txid));
        if holders().any(|record| !record.is_certain() || record.is_vague) {
            return Ok(());
        }
        // Remainders of one call share its timestamp, and the specification gives them no order.
        let is_shown_remainder = |holder: &Record| {
            let is_named = |status: &PackageStatus| {
                holder.rungs.iter().any(|rung| rung.is_named(&status.txids))
            };
            holder.is_remainder && status.as_ref().is_some_and(is_named)
        };
        let latest =
            holders().filter(|holder| holder.presence == Presence::Saved).max_by_key(|holder| {
                let is_conflicted = matches!(holder.chain_status(), ChainStatus::Conflicted { .. });
                let goes_on = holder.is_remainder && holder.climb.is_some() && !is_conflicted;
                (holder.timestamp, goes_on, !holder.is_remainder, is_shown_remainder(holder))
            });
        let rows = self.armings.rows.iter().filter(|row| !row.is_gone() && row.record.holds(txid));
        match (latest, status) {
            (None, None)
                if !rows.clone().any(|it| it.presence == Presence::Saved && !it.is_bumped) =>
            {
                Ok(())
            }
            (latest, Some(status))
                if status.state == PackageState::Armed
                    && rows.clone().count() > 0
                    && latest.is_none_or(|record| record.timestamp < status.timestamp.0) =>
            {
                Ok(())
            }
            (Some(record), Some(status))
                if record.rungs.iter().any(|rung| rung.is_named(&status.txids)) =>
            {
                self.check_state(record, Some(status.state))?;
                self.check_details(record, &status)
            }
            (_, status) => {
                let kind = "a status is not about the latest record".into();
                let asked = self.catalog.get(txid).map(std::slice::from_ref).unwrap_or_default();
                let latest = latest.map(|record| record.describe(&self.catalog));
                let detail = format!("{}: {latest:?}, {status:?}", self.catalog.names(asked));
                Err(Violation { kind, detail })
            }
        }
    }

    /// What beats the going price needs no more fee, although this pool has no room for it.
    fn check_quote(&mut self, status: &PackageStatus) -> Result<(), Violation> {
        if status.refusal.as_ref().is_none_or(|refusal| refusal.shortfall_sat.is_none()) {
            return Ok(());
        }
        let certain = self.records.live().filter(|record| record.is_certain() && !record.is_vague);
        let shown =
            certain.flat_map(|record| &record.rungs).filter(|rung| rung.is_named(&status.txids));
        let packages: Vec<_> = shown.map(|rung| rung.package()).collect();
        let is_paid = |txs: &Vec<_>| {
            self.verdicts(txs).all(|verdict| verdict.is_ok_and(|bid| bid.kept_out.is_some()))
        };
        if packages.is_empty() || !packages.iter().all(is_paid) {
            return Ok(());
        }
        let kind = "a status asks for more than the going price".into();
        Err(Violation { kind, detail: format!("{status:?}") })
    }

    fn check_details(&self, record: &Record, status: &PackageStatus) -> Result<(), Violation> {
        let confirmations = match record.chain_status() {
            ChainStatus::Confirmed { height } => self.ledger.height() - height + 1,
            _ => 0,
        };
        // The only builder answers for itself, even about what it does not offer.
        let is_asked = self.setup.subject() == MINER
            || record.chain_status() != ChainStatus::Open
            || !record.is_dormant(self.node().pool());
        if status.confirmations == confirmations
            && status.builders.asked == is_asked
            && status.refusal.is_some()
                == matches!(status.state, PackageState::Waiting | PackageState::Unknown)
            && status.missing.is_some() == (status.state == PackageState::Unknown)
        {
            return Ok(());
        }
        Err(self.violation("a status has a wrong detail", record, &format!("{status:?}")))
    }
}
