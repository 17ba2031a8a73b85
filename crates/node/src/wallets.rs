//! What local wallets ask of the node: to judge, save and look after their packages.

use ferro_chain::{Tx, Txid};
use ferro_linearize::FeeRate;
use ferro_relay::courier::{ParcelId, Receipts};

use crate::saved::{Context, Effect, Request, Saved};
use crate::{
    Builders, CallId, Listed, Listing, Node, PackageState, PackageStatus, Reply, SavedStats,
};

impl Node {
    /// How many packages are saved, by state.
    pub fn saved_stats(&self) -> SavedStats {
        self.saved.stats()
    }

    /// When the last write of saved packages failed, if it did.
    pub fn save_failed_unix_s(&self) -> Option<u32> {
        self.saved.failed_unix_s()
    }

    /// The lowest deadline height among the ladders that are still open.
    pub fn nearest_deadline(&self) -> Option<u32> {
        self.saved.nearest_deadline()
    }

    /// Does one slice of `listing`. Returns whether it is complete.
    pub fn list_saved(&self, listing: &mut Listing) -> bool {
        self.saved.list(listing)
    }

    /// The saved package that [`Call::PackageStatus`](crate::Call::PackageStatus) would describe.
    pub fn find_saved(&self, txid: &Txid) -> Option<Listed> {
        self.saved.look_up(txid, &self.chain)
    }

    /// Gives the saved packages an input.
    pub(crate) fn drive_saved<T>(
        &mut self,
        input: impl FnOnce(&mut Saved, &mut Context<'_>) -> T,
    ) -> T {
        let is_ready = self.is_ready();
        let mut cx =
            Context { pool: &mut self.pool, chain: &self.chain, clock: self.clock, is_ready };
        input(&mut self.saved, &mut cx)
    }

    pub(crate) fn handle_request(&mut self, id: CallId, request: Request) {
        self.courier.keep_warm(self.clock.now);
        if let Request::Submit(submission) = &request {
            self.watch_payment(submission);
        }
        self.drive_saved(|saved, cx| saved.handle_request(id, request, cx));
    }

    pub(crate) fn handle_test(&mut self, id: CallId, txs: &[Tx], max_feerate: Option<FeeRate>) {
        self.courier.keep_warm(self.clock.now);
        let verdict =
            self.drive_saved(|_, cx| cx.pool.test(txs, cx.chain, cx.client_options(max_feerate)));
        self.reply(id, Reply::Judged(verdict));
    }

    pub(crate) fn handle_status(&mut self, id: CallId, txid: &Txid) {
        self.courier.keep_warm(self.clock.now);
        let status = self.drive_saved(|saved, cx| saved.status(txid, cx));
        let status = status.map(|(status, parcel)| PackageStatus {
            builders: self.builders(&status, parcel),
            ..status
        });
        self.reply(id, Reply::PackageStatus(status));
    }

    /// Does what the saved packages asked for. Gossip must have seen the pool's changes.
    pub(crate) fn apply_saved_effects(&mut self) {
        self.outputs.extend(std::iter::from_fn(|| self.saved.poll_output()));
        while let Some(effect) = self.saved.poll_effect() {
            match effect {
                Effect::Send(id, txs) => {
                    // The courier is off or cold, or the builders cannot be dialled.
                    if self.courier.links() * 2 < self.peers.membership().network.builders.len() {
                        self.drive_gossip(|gossip, context| gossip.express(&txs, context));
                    }
                    self.courier.send(id, txs, &mut self.outbox, self.clock.now);
                }
                Effect::Resume(id, txs) => self.courier.resume(id, txs),
                Effect::Retry(id) => self.courier.retry(id),
                Effect::Forget(id) => self.courier.forget(id),
                Effect::Remind(txs) => {
                    self.gossip.remind(txs.iter().filter_map(|tx| self.pool.key_of(&tx.txid())));
                }
                Effect::Audit => self.courier.handle_block(),
                Effect::Reoffer(txs) => {
                    for key in txs.iter().filter_map(|tx| self.pool.key_of(&tx.txid())) {
                        self.gossip.reoffer(key, &self.pool, self.clock.now);
                    }
                }
            }
        }
    }

    /// A builder's own node counts itself.
    fn builders(&self, status: &PackageStatus, parcel: Option<ParcelId>) -> Builders {
        let me = self.peers.membership();
        let mut builders = Builders { total: me.network.builders.len(), ..Builders::default() };
        if let Some(id) = parcel {
            let Receipts { holding, refusing } = self.courier.receipts(id);
            // A confirmed package is not asked after. Whoever is up has the block, or soon will.
            let is_confirmed = status.state == PackageState::Confirmed;
            builders.holding = if is_confirmed { self.courier.links() } else { holding };
            builders.refusing = refusing;
        }
        if me.network.is_builder(me.id) {
            let is_held = matches!(status.state, PackageState::Pooled | PackageState::Confirmed);
            builders.holding += usize::from(is_held);
            builders.refusing.extend(status.refusal.clone().map(|refusal| (me.id, refusal)));
        }
        builders
    }
}
