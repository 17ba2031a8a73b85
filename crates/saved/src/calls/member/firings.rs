//! A leader's own firings enter the log before any call that bears on them.
//!
//! A fired record is shown at once, and is only parked until its turn comes to be adopted. Its wallet may have
//! seen it by then, and mean a bump or `abandonarmed` to treat it as the ordinary record that it is.

use std::collections::BTreeSet;

use ferro_pool::blockers::Subject;

use super::log;
use crate::Import;
use crate::calls::Calls;
use crate::context::Context;
use crate::fork::Fork;
use crate::reconciler::Reconciler;

impl Calls {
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
                let import = Import {
                    body,
                    record_state: reconciler.record_state(slot, cx.chain),
                    fork: Fork::NONE,
                };
                let draft = self.adopt(import, true, reconciler, cx);
                let propose = |it| self.propose_draft(it, Some(serial), None, reconciler, cx);
                is_on_its_way |= draft.and_then(propose).is_ok();
            }
            is_on_its_way |= reconciler.log_requests.changing.contains(&serial);
        }
        is_on_its_way
    }
}
