//! A leader's own firings enter the log before any call that bears on them.
//!
//! A fired record is shown at once, and is only parked until its turn comes to be adopted. Its wallet may have
//! seen it by then, and mean a bump or `abandonarmed` to treat it as the ordinary record that it is.
//!
//! Once the end of its row has been proposed, it is too late for that.

use std::collections::BTreeSet;

use ferro_chain::Txid;
use ferro_pool::blockers::Subject;

use super::log;
use crate::Import;
use crate::calls::Calls;
use crate::context::Context;
use crate::reconciler::Reconciler;
use crate::record::Record;

/// The armed rows whose ends this leader has proposed, for as long as an earlier firing may be in its line.
#[derive(Default)]
pub(super) struct Disarmed {
    /// One of each.
    txids: BTreeSet<Txid>,
    last_index: u64,
}

impl Disarmed {
    pub fn covers(&self, record: &Record) -> bool {
        record.fuse.is_some() && record.names().any(|txid| self.txids.contains(&txid))
    }
}

impl Calls {
    /// The entry at `index` ends the armed rows that have these transactions.
    pub(crate) fn note_disarming(&mut self, index: u64, txids: impl Iterator<Item = Txid>) {
        for txid in txids {
            self.member.disarmed.txids.insert(txid);
            self.member.disarmed.last_index = index;
        }
    }

    pub(super) fn forget_disarmed(&mut self, applied: u64) {
        if self.member.disarmed.last_index <= applied && self.member.adoption.in_line == 0 {
            self.member.disarmed.txids.clear();
        }
    }

    /// Proposes the fired records that have any of these subjects. Returns whether one is on its way to the log.
    pub(crate) fn log_firings(
        &mut self,
        subjects: impl Iterator<Item = Subject>,
        reconciler: &mut Reconciler,
        cx: &mut Context<'_>,
    ) -> bool {
        let catalog = &reconciler.records.catalog;
        if cx.log.is_none() || catalog.stats().parked == 0 || !log(cx).may_judge() {
            return false;
        }
        let found = subjects.flat_map(|subject| catalog.find(subject));
        let fired = found.filter(|(_, it)| it.was_armed && it.is_of_group && it.is_parked());
        let mut is_on_its_way = false;
        for (serial, slot) in BTreeSet::from_iter(fired.map(|(slot, entry)| (entry.serial, slot))) {
            if !reconciler.log_requests.changing.contains(&serial)
                && let Ok(mut body) = reconciler.records.read(slot)
            {
                body.replaces.clear();
                let import = Import { body, record_state: reconciler.record_state(slot, cx.chain) };
                let draft = self.adopt(import, true, reconciler, cx);
                let propose = |it| self.propose_draft(it, Some(serial), None, reconciler, cx);
                is_on_its_way |= draft.and_then(propose).is_ok();
            }
            is_on_its_way |= reconciler.log_requests.changing.contains(&serial);
        }
        is_on_its_way
    }
}
