//! Statuses that wait for the disk.

use ferro_chain::Txid;
use ferro_relay::heartbeats::HOLD;
use ferro_wire::Moment;

use super::disk::Store;
use super::status::LocalStatus;
use crate::CallId;

/// A client's question about a package.
#[derive(Clone, Copy)]
pub struct StatusQuery {
    /// The call that asks.
    pub id: CallId,
    /// The transaction that it asks about.
    pub txid: Txid,
    /// The account that asks, unless it may see all.
    pub viewer: Option<crate::Submitter>,
    /// When it is answered at the latest, if it has had to wait before.
    pub until: Moment,
}

impl StatusQuery {
    /// One that has yet to wait.
    pub fn new(id: CallId, txid: Txid, viewer: Option<crate::Submitter>) -> Self {
        Self { id, txid, viewer, until: Moment::NEVER }
    }
}

/// The questions about ladders whose climbs are being written, with the keys of their record states. The network is
/// shown a rung at once, but a client is not told of one that a kill could take back. Each has a client waiting.
#[derive(Default)]
pub(super) struct HeldQuestions {
    held: Vec<(u64, StatusQuery)>,
    /// Until when they wait for a node that has ceased to be ready, as a new call would.
    unready_until: Option<Moment>,
}

impl HeldQuestions {
    /// Keeps a question if `answer` cannot be given yet, and returns whether it has.
    pub(super) fn hold(
        &mut self,
        query: StatusQuery,
        answer: &LocalStatus,
        store: &Store,
        now: Moment,
    ) -> bool {
        let Some(key) = answer.state_key else { return false };
        let until = store.climb_wait(key, now).map_or(now, |until| until.min(query.until));
        self.held.extend((now < until).then_some((key, StatusQuery { until, ..query })));
        now < until
    }

    /// Takes those that are to be asked again.
    pub(super) fn release(
        &mut self,
        store: &Store,
        is_ready: bool,
        now: Moment,
    ) -> Vec<StatusQuery> {
        let waits = !is_ready && !self.held.is_empty();
        self.unready_until = waits.then(|| self.unready_until.unwrap_or(now + HOLD));
        let is_over = |(key, query): &mut (u64, StatusQuery)| match self.unready_until {
            Some(until) => until <= now,
            None => query.until <= now || store.climb_wait(*key, now).is_none(),
        };
        self.held.extract_if(.., is_over).map(|(_, query)| query).collect()
    }

    pub(super) fn poll_timeout(&self) -> Moment {
        let ends = self.held.iter().map(|(_, query)| self.unready_until.unwrap_or(query.until));
        ends.min().unwrap_or(Moment::NEVER)
    }
}
