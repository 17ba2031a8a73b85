//! Every change of a record's state is told to those who listen.

use ferro_chain::Tx;
use ferro_node::PackageState::{Armed, Confirmed, Conflicted, Pooled, Unknown, Waiting};

use super::Violation;
use crate::model::catalog::conflict;
use crate::model::history::History;
use crate::model::record::{Presence, Record};

impl History {
    pub(super) fn check_events(&self) -> Result<(), Violation> {
        for record in &self.records.all {
            let owed = record.owed_event.as_slice();
            for choices in self.events_due(record).into_iter().chain([owed]) {
                if !choices.is_empty() && !choices.iter().any(|event| record.events.contains(event))
                {
                    let kind = format!("the event `{}` is not sent", choices[0]);
                    let detail = format!("was {:?}, sent {:?}", record.last_state, record.events);
                    return Err(self.violation(kind, record, &detail));
                }
            }
        }
        Ok(())
    }

    /// Whether the pool has changed just once, to take a transaction that double-spends the rung that
    /// the record showed. A rival of another rung has displaced nothing of it.
    fn has_met_rival(&self, record: &Record) -> bool {
        let [before, after] = &self.span.pools[..] else { return false };
        let was_pooled = |tx: &&Tx| before.txs.iter().any(|pooled| pooled.txid() == tx.txid());
        let shown =
            record.rungs.iter().filter(|rung| was_pooled(&rung.child()) || record.climb.is_none());
        let mut pooled = shown.flat_map(|rung| &rung.unconfirmed).filter(was_pooled);
        pooled.any(|tx| after.txs.iter().any(|rival| conflict(tx, rival)))
    }

    /// One event from each list must have been sent since the last check.
    fn events_due(&self, record: &Record) -> [&'static [&'static str]; 2] {
        let pool = self.node().pool();
        let is_sure = record.presence == Presence::Saved && !record.has_lost_ancestor();
        let Some(before) = record.last_state.filter(|_| is_sure) else { return [&[], &[]] };
        let has_climbed = || {
            let last_shown = record.climb.and_then(|climb| climb.last_shown);
            let foreign = record.climb.and_then(|climb| climb.highest_foreign);
            last_shown.is_some() && record.shown(pool) > last_shown.max(foreign)
        };
        match (before, record.state(pool)) {
            (Pooled, Pooled) if has_climbed() => [&["climbed"], &[]],
            (before, now) if before == now => [&[], &[]],
            (_, Confirmed) => [&["confirmed"], &[]],
            (_, Conflicted) => [&["conflicted"], &[]],
            (Confirmed | Conflicted, Pooled) => [&["revived"], &[]],
            (Confirmed | Conflicted, Waiting) => [&["revived"], &["waiting", "displaced"]],
            (_, Waiting) if self.has_met_rival(record) => [&["displaced by"], &[]],
            (_, Waiting) => [&["displaced", "waiting"], &[]],
            (_, Unknown) => [&["unknown"], &[]],
            (_, Pooled) => [&["restored", "climbed", "revived"], &[]],
            (_, Armed) => unreachable!("what is armed is no record yet"),
        }
    }
}
