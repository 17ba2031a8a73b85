//! Every record that has ended, and no other, has ended by the ledger's rules.

use ferro_saved::{Audit, Disagreement};

use super::Violation;
use crate::model::history::History;

impl History {
    /// A repeat or a block may take a record away before the next check.
    pub fn note_for_audit(&mut self) {
        let node = self.rig.node(self.setup.subject());
        if let Ok(exports) = Audit::exports(node.snapshot_saved()) {
            self.audit.note(&exports, node.chain());
        }
    }

    pub(super) fn check_audit(&mut self) -> Result<(), Violation> {
        // A row that has ended stays until the disk takes its deletion.
        if !self.has_disk_recovered() {
            self.note_for_audit();
            return Ok(());
        }
        let node = self.rig.node(self.setup.subject());
        let exports = Audit::exports(node.snapshot_saved()).expect("the disk can be read");
        self.audit.check(&exports, node.chain()).map_err(|Disagreement { kind, txs, story }| {
            Violation {
                kind: kind.into(),
                detail: format!("{}\n{story}", self.catalog.names(&txs)),
            }
        })
    }
}
