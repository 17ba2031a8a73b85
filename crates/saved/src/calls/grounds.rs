//! What a lone node's draft owes to the records outside the pool. Other calls may change those during its write.

use ferro_chain::Tx;

use super::draft::{PendingRecord, Then};
use super::unpooled;
use crate::context::Context;
use crate::reconciler::Reconciler;

/// Its admission takes these as given.
pub(super) struct Grounds<'a> {
    ancestors: &'a [Tx],
    least_rung: usize,
}

impl<'a> Grounds<'a> {
    pub fn of(draft: &'a PendingRecord) -> Self {
        match &draft.then {
            Then::Admit(it) => Self { ancestors: &it.package.ancestors, least_rung: 0 },
            Then::Climb(_, ancestors, least) => Self { ancestors, least_rung: *least },
            Then::Abandon | Then::Import { .. } => Self { ancestors: &[], least_rung: 0 },
        }
    }

    /// Whether a call that shares no claim with it can have changed them.
    pub fn may_have_moved(
        draft: &PendingRecord,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> bool {
        let Grounds { ancestors, least_rung } = Grounds::of(draft);
        let is_ladder = matches!(draft.then, Then::Climb(..));
        !ancestors.is_empty()
            || least_rung > 0
            || is_ladder && unpooled::may_meet_rivals(&draft.body.record, reconciler, cx)
    }

    /// A further sibling only helps to pay.
    pub fn hold_in(&self, now: &Grounds<'_>) -> bool {
        self.least_rung == now.least_rung
            && self.ancestors.iter().all(|tx| now.ancestors.contains(tx))
    }
}
