//! Statuses that wait for the disk, or for receipts.

use ferro_chain::Txid;
use ferro_relay::heartbeats::HOLD;
use ferro_wire::Moment;
use ferro_wire::courier::ParcelId;

use super::held_firings::FIRING_WAIT;
use super::reconciler::Reconciler;
use super::status::{LocalStatus, PackageState};
use crate::{CallId, Submitter};

/// A client's question about a package.
#[derive(Clone, Copy)]
pub struct StatusQuery {
    /// The call that asks.
    pub id: CallId,
    /// The transaction that it asks about.
    pub txid: Txid,
    /// The account that asks, unless it may see all.
    pub viewer: Option<Submitter>,
    /// When it is answered at the latest, if it has had to wait before.
    pub until: Moment,
}

impl StatusQuery {
    /// One that has yet to wait.
    pub fn new(id: CallId, txid: Txid, viewer: Option<Submitter>) -> Self {
        Self { id, txid, viewer, until: Moment::NEVER }
    }
}

/// The questions about firings and climbs that are being written. The network is shown those at once, but a client is
/// not told of one that a kill could take back. Each has a client waiting.
#[derive(Default)]
pub(super) struct HeldQuestions {
    held: Vec<(Awaited, StatusQuery)>,
    /// Until when they wait for a node that has ceased to be ready, as a new call would.
    unready_until: Option<Moment>,
}

#[derive(Clone, Copy)]
enum Awaited {
    Firing(Txid, Submitter),
    /// With the key of its record state.
    Climb(u64),
    Receipts(ParcelId),
}

impl Awaited {
    /// Until when a new question would wait for it.
    fn until(self, reconciler: &Reconciler, now: Moment) -> Option<Moment> {
        match self {
            Self::Firing(txid, owner) => {
                reconciler.awaits_firing((txid, owner), now).then_some(now + FIRING_WAIT)
            }
            Self::Climb(key) => reconciler.records.store.climb_wait(key, now),
            Self::Receipts(_) => Some(Moment::NEVER),
        }
    }
}

impl HeldQuestions {
    /// Keeps a question if `answer` cannot be given yet, and returns whether it has.
    pub(super) fn hold(
        &mut self,
        query: StatusQuery,
        answer: &LocalStatus,
        reconciler: &Reconciler,
        now: Moment,
    ) -> bool {
        let firing = (answer.status.state != PackageState::Armed)
            .then_some(Awaited::Firing(query.txid, answer.status.submitter));
        let mut all = firing.into_iter().chain(answer.state_key.map(Awaited::Climb));
        let Some((awaited, until)) = all.find_map(|it| Some((it, it.until(reconciler, now)?)))
        else {
            return false;
        };
        let until = until.min(query.until);
        self.held.extend((now < until).then_some((awaited, StatusQuery { until, ..query })));
        now < until
    }

    pub(super) fn hold_for_receipts(
        &mut self,
        query: StatusQuery,
        parcel: ParcelId,
        until: Moment,
    ) {
        self.held.push((Awaited::Receipts(parcel), StatusQuery { until, ..query }));
    }

    pub(super) fn handle_gathered(&mut self, parcel: ParcelId) {
        for (awaited, query) in &mut self.held {
            if matches!(awaited, Awaited::Receipts(other) if *other == parcel) {
                query.until = Moment::START;
            }
        }
    }

    /// Takes those that are to be asked again.
    pub(super) fn release(
        &mut self,
        reconciler: &Reconciler,
        is_ready: bool,
        now: Moment,
    ) -> Vec<StatusQuery> {
        let waits = !is_ready && !self.held.is_empty();
        self.unready_until = waits.then(|| self.unready_until.unwrap_or(now + HOLD));
        let is_over = |(awaited, query): &mut (Awaited, StatusQuery)| match self.unready_until {
            Some(until) => until <= now,
            None => query.until <= now || awaited.until(reconciler, now).is_none(),
        };
        self.held.extract_if(.., is_over).map(|(_, query)| query).collect()
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        let ends = self.held.iter().map(|(_, query)| self.unready_until.unwrap_or(query.until));
        ends.min().unwrap_or(Moment::NEVER)
    }
}
