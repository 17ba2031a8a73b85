//! What the rest of the node asks of the [`Watcher`](super::watch::Watcher), which shares the packages' store.

use ferro_chain::Chain;
use ferro_pool::Pool;

use super::Saved;
use super::watch::{SearchOutcome, Sight, SpendCursor, SpendPage, WatchChange};
use crate::{CallId, Job, Routing};

impl Saved {
    /// `index` is that of the last change that the disk shows.
    pub(crate) fn start_watching(&mut self, index: u64, chain: &Chain) {
        self.watcher.start(index, &mut self.reconciler.records.store, chain);
    }

    pub(crate) fn handle_watch(
        &mut self,
        id: CallId,
        change: WatchChange,
        routing: Option<Routing>,
    ) {
        self.watcher.handle_call(id, change, routing);
    }

    pub(crate) fn handle_searched(&mut self, outcome: SearchOutcome) {
        self.watcher.handle_searched(outcome);
    }

    pub(crate) fn advance_scan(&mut self, sight: &Sight<'_>) -> Option<Job> {
        self.watcher.advance_scan(&mut self.reconciler.records.store, sight)
    }

    pub(crate) fn watched_count(&self) -> usize {
        self.watcher.count()
    }

    pub(crate) fn spends(
        &self,
        query: (Option<SpendCursor>, usize),
        chain: &Chain,
        pool: &Pool,
    ) -> Option<SpendPage> {
        self.watcher.spends(query, &self.reconciler.records.store, chain, pool)
    }
}
