//! A pruned node can follow every reorganization that would revive a package or a ladder.

use ferro_node::PackageState;

use super::Violation;
use crate::model::history::History;
use crate::model::record::{ChainStatus, Presence};

impl History {
    /// Checks that it has not just deleted the block that confirmed one. A node that has lost its
    /// chain data downloads and prunes it again before it can know.
    pub(super) fn check_pruning(&self) -> Result<(), Violation> {
        let pruned = self.span.pruned_height + 1..=self.node().chain().pruned_height();
        for record in self.records.live().filter(|_| !self.span.has_crashed) {
            if let ChainStatus::Confirmed { height } = record.chain_status()
                && pruned.contains(&height)
                && record.last_state == Some(PackageState::Confirmed)
                && record.presence == Presence::Saved
                && !record.is_payment
            {
                return Err(self.violation(
                    "the block that confirmed a record is pruned",
                    record,
                    "",
                ));
            }
        }
        Ok(())
    }
}
