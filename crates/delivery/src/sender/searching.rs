//! When one of the node's own parcels becomes a [search](crate::searches).

use std::time::Duration;

use ferro_wire::Moment;
use ferro_wire::courier::{BuilderSet, ParcelId};

use super::Sender;
use super::carried::send;
use crate::Context;

/// The searches that may stay unanswered, in eighths: each second, and at once. Half is kept for urgent parcels.
/// Builders that are only overloaded must not be brought a copy of everything by each of their neighbours.
pub(super) const VAIN_SEARCHES: (u64, u64) = (1, 64 * SEARCH);
const SEARCH: u64 = 8;
/// A later answer may be to an earlier copy.
const PROMPT: Duration = Duration::from_secs(2);

impl Sender {
    /// Sends a search for a new parcel that no carrier has got most builders to answer for, if the node has no
    /// better way. Returns whether it did.
    pub(super) fn search(
        &mut self,
        id: ParcelId,
        wanted: BuilderSet,
        cx: &mut Context<'_>,
    ) -> bool {
        let is_urgent = self.parcels[&id].is_urgent;
        let kept = if is_urgent { 0 } else { VAIN_SEARCHES.1 / 2 };
        // Heartbeats cross links in both directions, so they show that there is a way to find.
        if self.courier.links() > 0
            || wanted & self.builders.ready(cx.now) == 0
            || self.searches.left(cx.now) < kept + SEARCH
        {
            return false;
        }
        // A stranger that gets it from us learns its source, as a builder does from the courier.
        let links = self.neighbours.for_search(self.permissions.payments_by_courier, cx.now);
        let request = self.offer(id, wanted).into_search();
        let is_sent = send(&request, &links, &mut self.first[usize::from(is_urgent)], cx);
        self.searches.spend(SEARCH * u64::from(is_sent), cx.now);
        self.stats.retries += u64::from(is_sent);
        is_sent
    }

    /// Most builders have answered for a parcel whose search began `then`.
    pub(super) fn note_found(&mut self, then: Moment, now: Moment) {
        if now - then <= PROMPT {
            self.searches.refund(SEARCH);
        }
    }
}
