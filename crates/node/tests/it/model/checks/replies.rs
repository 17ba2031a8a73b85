//! A call is turned away as void or for the quota only when the specification says so.

use ferro_node::{Reply, SavedReply};
use ferro_pool::Reason;

use super::Violation;
use crate::model::calls::verdict;
use crate::model::history::History;
use crate::model::record::{ChainStatus, FirstCall, Presence, Record};
use crate::model::supersession;

/// Generous room for what a record has on disk beside its own transactions: its header.
const RECORD_SLACK_BYTES: u64 = 1_000;

impl History {
    /// `record` is what the call would save. The model has yet to take account of it.
    pub fn check_reply(&self, record: &Record, reply: &Reply) -> Result<(), Violation> {
        // The model knows the node's records exactly only while one call runs by itself.
        let is_alone = self.span.calls == 1 && self.span.actions == 1 && !self.span.has_crashed;
        if !is_alone || self.records.live().any(|other| !other.is_certain() || other.is_vague) {
            return Ok(());
        }
        match (reply, verdict(reply)) {
            (Reply::Saved(SavedReply::Void { .. }), _) if !record.may_be_void => {
                Err(self.violation("a call that knows every record is void", record, ""))
            }
            (_, Some(Ok(_))) => self.check_within_quota(record),
            (_, Some(Err(refusal))) if refusal.reason == Reason::StorageFailed => {
                self.check_beyond_quota(record)
            }
            _ => Ok(()),
        }
    }

    fn check_within_quota(&self, record: &Record) -> Result<(), Violation> {
        let others = self.open_records().filter(|other| other.name != record.name);
        let least_bytes: u64 = others.chain([record]).map(|open| self.least_bytes(open)).sum();
        let is_repeat = self.open_records().any(|other| other.name == record.name);
        let may_end = |old| self.ends(record, old) != Some(false);
        let is_exempt = is_repeat
            || record.chain_status() != ChainStatus::Open
            || self.saved_records().any(may_end);
        if least_bytes > self.quota_bytes(record) && !is_exempt {
            return Err(self.violation("a record is saved beyond the quota", record, ""));
        }
        Ok(())
    }

    fn check_beyond_quota(&self, record: &Record) -> Result<(), Violation> {
        if !self.has_disk_recovered() {
            return Ok(());
        }
        let copy = self.records.all.iter().find(|old| old.name == record.name);
        let first = match copy.map(Record::first_call_of_repeat).unwrap_or_default() {
            FirstCall::Latest => record.timestamp,
            FirstCall::At(first) => first,
            FirstCall::Unknown => 0,
        };
        let ends = |old: &Record| old.timestamp < first && self.ends(record, old) == Some(true);
        if self.saved_records().any(ends) {
            return Err(self.violation("a bump is refused for the quota", record, ""));
        }
        let most_bytes: u64 =
            self.open_records().chain([record]).map(|open| self.most_bytes(open)).sum();
        if most_bytes <= self.quota_bytes(record) {
            return Err(self.violation("storage fails within the quota", record, ""));
        }
        Ok(())
    }

    fn ends(&self, later: &Record, earlier: &Record) -> Option<bool> {
        supersession::ends(later, earlier, &self.catalog, self.setup.is_pruned)
    }

    fn saved_records(&self) -> impl Iterator<Item = &Record> {
        self.records.live().filter(|record| record.presence == Presence::Saved)
    }

    fn open_records(&self) -> impl Iterator<Item = &Record> {
        let is_open = |record: &&Record| {
            record.chain_status() == ChainStatus::Open || record.has_lost_ancestor()
        };
        self.saved_records().filter(is_open)
    }

    /// The last quarter is kept for packages and ladders.
    fn quota_bytes(&self, record: &Record) -> u64 {
        self.setup.quota_bytes / 4 * if record.is_payment { 3 } else { 4 }
    }

    /// Its members without their witnesses.
    fn least_bytes(&self, record: &Record) -> u64 {
        let members = record.name.txids.iter().flat_map(|txid| self.catalog.get(txid));
        let bytes: u32 = members.map(|tx| (tx.weight() - tx.size()) / 3).sum();
        if record.has_lost_ancestor() { 0 } else { bytes.into() }
    }

    /// Its members and every ancestor, which it may hold both as confirmed and as unconfirmed.
    fn most_bytes(&self, record: &Record) -> u64 {
        let members: Vec<_> = record.members().cloned().collect();
        let family = self.catalog.unconfirmed_family(&members, &Default::default());
        family.iter().map(|tx| 2 * u64::from(tx.size())).sum::<u64>() + RECORD_SLACK_BYTES
    }
}
