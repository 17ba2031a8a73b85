//! What local wallets ask of the node: to judge, save and look after their packages.

use ferro_chain::{BlockHash, Tx, Txid};
use ferro_saved::{
    Context, HeardHeights, LocalStatus, Request, Saved, Sequence, StatusQuery, Test,
};

use crate::builders::holders;
use crate::{
    CallId, Listing, Node, PackageState, PackageStatus, Reply, SavedReply, SavedStats, StorageError,
};

impl Node {
    /// How many packages are saved, by state.
    pub fn saved_stats(&self) -> SavedStats {
        self.saved.stats()
    }

    /// What each account has saved, or only `viewer`.
    pub fn usages(
        &self,
        viewer: Option<crate::Submitter>,
    ) -> Vec<(crate::Submitter, crate::Usage)> {
        Vec::from_iter(self.saved.usages(viewer))
    }

    /// Which of a wallet's calls a quota would refuse, in words for the operator.
    pub fn full_quotas(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.saved.full_quotas(self.clock.now)
    }

    /// Whether the quota would take a stranger's broadcast at the going price.
    pub fn has_room_for_strangers(&self) -> bool {
        self.saved.has_room_for_strangers(self.saving_price())
    }

    /// When the last write of saved packages failed, if it did. One that hangs is failing now.
    pub fn save_failed_unix_s(&self) -> Option<u32> {
        self.saved.failed_unix_s(self.clock)
    }

    /// Whether a saved package has been found damaged. No more can be saved until they are salvaged.
    pub fn is_saved_damaged(&self) -> bool {
        self.saved.is_damaged()
    }

    /// The lowest deadline height among the ladders that are still open.
    pub fn nearest_deadline(&self) -> Option<u32> {
        self.saved.nearest_deadline()
    }

    /// Does one slice of `listing`. Returns whether it is complete.
    pub fn list_saved(&self, listing: &mut Listing) -> Result<bool, StorageError> {
        self.saved.list(listing, &self.chain)
    }

    /// The saved records of this moment.
    pub fn snapshot_saved(&self) -> crate::Snapshot {
        self.saved.snapshot()
    }

    /// Has the next calls follow a backup's stamps, before that is imported.
    pub fn follow_stamp(&self, stamp: crate::Timestamp) {
        self.saved.follow_stamp(stamp);
    }

    /// A number that every change of the saved records raises.
    pub fn saved_position(&self) -> u64 {
        self.saved.position()
    }

    /// No saved record or call has had a higher stamp.
    pub fn highest_stamp(&self) -> crate::Timestamp {
        self.saved.highest_stamp()
    }

    /// An ancestor that an [`Export`](crate::Export) names and does not have.
    pub fn saved_ancestor(&self, txid: &Txid) -> Option<crate::Ancestor> {
        self.saved.export_ancestor(txid)
    }

    /// A saved transaction that only this pool's floor or cap keeps out of it.
    pub fn saved_tx_kept_out(&self, txid: Txid) -> Result<Option<Tx>, StorageError> {
        self.saved.shown_outside(txid, &self.pool, &self.chain)
    }

    /// Asks for the writes that should not be lost at a stop. No input may follow.
    pub fn prepare_to_stop(&mut self) {
        self.saved.handle_stop(self.clock.now);
        self.saved.drain_outputs(&mut self.outputs, self.clock.now);
    }

    /// Whether records are offered and ladders climb. A node whose disk holds its tip back may never be
    /// ready, so it does that as one that is cut off would.
    pub(super) fn tends_records(&self) -> bool {
        self.why_no_rescues().is_none() || self.chain.held_back_from().is_some()
    }

    /// Gives the saved packages an input.
    pub(super) fn drive_saved<T>(
        &mut self,
        input: impl FnOnce(&mut Saved, &mut Context<'_>) -> T,
    ) -> T {
        let mut cx = Context {
            is_ready: self.tends_records(),
            expects_better_tip: self.readiness.expects_better_tip(&self.situation()),
            held_back_from: self.chain.held_back_from(),
            steps_being_saved: self.chain.steps_being_saved(),
            agreed_height: self.agreed_height,
            coming: self.coming_block(),
            heights: &HeardHeights {
                listener: &self.listener,
                own: self.orders.own_height(&self.chain),
            },
            is_builder: self.is_builder(),
            going_price: self.ladder_price(),
            saving_price: self.saving_price(),
            pool: &mut self.pool,
            chain: &self.chain,
            log: self.group.as_mut().map(|group| group as _),
            clock: self.clock,
        };
        cx.tell_log_of_height();
        input(&mut self.saved, &mut cx)
    }

    pub(super) fn handle_request(&mut self, id: CallId, request: Request, sequence: Sequence) {
        self.delivery.courier_mut().keep_warm(self.clock.now);
        let member = match &request {
            Request::Submit(submission) if submission.by_courier => submission.txs.last(),
            Request::Ladder(ladder) => ladder.parents.last(),
            _ => None,
        };
        if let Some(tx) = member.filter(|_| sequence.batch.is_none()) {
            self.delivery.note_lone(tx.txid());
        }
        self.drive_saved(|saved, cx| saved.handle_request(id, request, sequence, cx));
    }

    pub(super) fn handle_test(&mut self, id: CallId, test: Test) {
        self.delivery.courier_mut().keep_warm(self.clock.now);
        self.drive_saved(|saved, cx| saved.handle_test(id, test, cx));
    }

    pub(super) fn handle_status(&mut self, query: StatusQuery) {
        let StatusQuery { id, txid, viewer, .. } = query;
        self.delivery.courier_mut().keep_warm(self.clock.now);
        let status = self.drive_saved(|saved, cx| saved.status_for(viewer, txid, cx));
        if let Ok(Some(answer)) = &status
            && self.saved.hold_query(query, answer, self.clock.now)
        {
            return;
        }
        if let Ok(Some(LocalStatus { parcel: Some(parcel), .. })) = status
            && let Some(until) = self.delivery.want_receipts(parcel, self.clock.now)
        {
            return self.saved.hold_for_receipts(query, parcel, until);
        }
        if let Ok(Some(LocalStatus { status, .. })) = &status
            && status.state == PackageState::Confirmed
        {
            self.delivery.courier_mut().seek_tips();
        }
        let reply = match status {
            Ok(status) => Reply::PackageStatus(status.map(|local| {
                let builders = holders(&local, &self.delivery, self.freshness(), &self.situation());
                Box::new(PackageStatus { builders, ..local.status })
            })),
            Err(error) => Reply::Saved(SavedReply::StorageFailed(error)),
        };
        // Listeners hear of a change no later than a client is shown it.
        self.saved.drain_outputs(&mut self.outputs, self.clock.now);
        self.reply(id, reply);
    }

    /// Does what the saved packages asked for. Gossip must have seen the pool's changes.
    pub(super) fn apply_saved_effects(&mut self) {
        self.saved.handle_chain_saved(self.chain.steps_being_saved().start);
        self.saved.drain_outputs(&mut self.outputs, self.clock.now);
        self.outputs.extend(self.saved.take_untold().then_some(crate::Output::EventsMissed));
        while let Some(effect) = self.saved.poll_effect() {
            self.apply_effect(effect);
        }
    }

    /// A node that is slow to start hands its packages to the courier as they were saved.
    pub(super) fn carry_while_starting(&mut self) {
        if self.readiness.is_slow_to_start(&self.situation()) {
            self.drive_saved(Saved::carry_unjudged);
        }
    }

    fn coming_block(&self) -> Option<BlockHash> {
        let (tree, tip, best) = (self.chain.tree(), self.chain.tip_id(), self.chain.best_header());
        (tree[best].height() > tree[tip].height()).then(|| tree[best].hash())
    }
}
