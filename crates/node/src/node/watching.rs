//! What local wallets ask the node to watch, and to keep armed.

use ferro_saved::{ScanContext, Sequence};

use crate::{
    ArmedPage, ArmedQuery, Arming, CallId, Job, Node, Output, Reply, SavedReply, SpendCursor,
    SpendPage, StorageError, Submitter, WatchChange, WatchStats,
};

impl Node {
    /// How much is watched and armed.
    pub fn watch_stats(&self) -> WatchStats {
        self.saved.watch_stats()
    }

    /// A page of the armed records.
    pub fn armed_page(&self, query: ArmedQuery) -> Result<ArmedPage, StorageError> {
        self.saved.armed_page(query)
    }

    /// At most `limit` of the spends that `cursor` does not cover. `None` while the node has yet to look.
    pub fn spends(&self, cursor: Option<SpendCursor>, limit: usize) -> Option<SpendPage> {
        self.spends_for(None, cursor, limit)
    }

    /// The same among the watches that `viewer` is shown.
    pub fn spends_for(
        &self,
        viewer: Option<Submitter>,
        cursor: Option<SpendCursor>,
        limit: usize,
    ) -> Option<SpendPage> {
        let is_in_step = !self.chain.is_between_tips();
        is_in_step.then(|| self.saved.spends((cursor, limit, viewer), &self.chain, &self.pool))?
    }

    pub(super) fn handle_watch(&mut self, id: CallId, change: WatchChange, sequence: &Sequence) {
        let change = change.made_by(sequence.submitter, sequence.allowance);
        self.saved.handle_watch(id, change, sequence.routing);
    }

    pub(super) fn handle_arming(&mut self, id: CallId, arming: Arming, sequence: Sequence) {
        match arming.vet(&self.pool, &self.chain) {
            Ok(Ok(armed)) => {
                self.drive_saved(|saved, cx| saved.handle_arming(id, armed, sequence, cx))
            }
            Ok(Err(refusal)) => self.reply(id, Reply::Saved(SavedReply::Judged(Err(refusal)))),
            Err(why) => self.reply(id, Reply::Saved(SavedReply::Ladder(Err(why)))),
        }
    }

    pub(super) fn advance_watching(&mut self) {
        // A justice must not wait for its links to be dialled.
        if self.watch_stats().armed > 0 {
            self.delivery.courier_mut().warm_up(self.clock.now);
        }
        let (is_ready, now) = (self.tends_records(), self.clock.now);
        let cx = ScanContext { chain: &self.chain, pool: &self.pool, is_ready, now };
        self.outputs.extend(self.saved.advance_scan(&cx).map(Job::Search).map(Output::Job));
    }
}
