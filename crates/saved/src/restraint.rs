//! The records that a member shows to nobody, because its group may have ended them without it.
//!
//! A rung that has been shown cannot be taken back. So such a record still follows the chain, but is not
//! offered and does not climb until the member's [`Restraint`] is lifted.

use ferro_group::Restraint;

use super::catalog::RecordSlot;
use super::context::Context;
use super::reconciler::Reconciler;

impl Context<'_> {
    /// Tells a member's log how near the deadlines are. Call it before any input, so that none is acted on first.
    pub fn tell_log_of_height(&mut self) {
        let height = self.log.is_some().then(|| self.reached_height());
        if let Some((log, height)) = self.log.as_mut().zip(height) {
            log.handle_height(height);
        }
    }

    /// Whether this is a member that must leave some records alone for now.
    pub(super) fn is_restrained(&self) -> bool {
        self.restraint() > Restraint::None
    }

    fn restraint(&self) -> Restraint {
        self.log.as_ref().map_or(Restraint::None, |log| log.restraint())
    }
}

impl Reconciler {
    /// Puts off the placing of an open record if it must wait, and returns whether it has.
    pub(super) fn withhold(&mut self, slot: RecordSlot, is_new: bool, cx: &Context<'_>) -> bool {
        let (entry, restraint) = (&self.records.catalog[slot], cx.restraint());
        let may_show = match restraint {
            Restraint::None => true,
            // No other member is sure to have these.
            Restraint::Shared => entry.is_in_doubt || entry.is_from_before(),
            // A rescue waits for no leader, and its client wants it now.
            Restraint::All => entry.is_in_doubt && (is_new || self.unplaced.contains(&slot)),
        };
        if !may_show {
            let withheld = &mut self.log_requests.withheld;
            withheld.slots.insert(slot);
            withheld.restraint = withheld.restraint.max(restraint);
            self.unplaced.extend(is_new.then_some(slot));
        }
        !may_show
    }

    /// Gives those records another turn, once the restraint has eased.
    pub(super) fn release_withheld(&mut self, cx: &Context<'_>) {
        if cx.restraint() < self.log_requests.withheld.restraint {
            self.work_queue.make_all_due(std::mem::take(&mut self.log_requests.withheld).slots);
            self.make_pressing_due();
        }
    }
}
