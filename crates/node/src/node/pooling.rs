//! The pool's place in the node: gossip feeds it, and its changes reach all who watch it.

use std::time::Duration;

use ferro_chain::{Tx, prefetch};
use ferro_pool::{Bid, BidAccepted, Change, Options, Pool, Refusal};
use ferro_relay::gossip::{Context, Gossip, Roots};
use ferro_wire::Moment;

use crate::{Node, PoolLog};

/// The linearization done in one idle turn: about half a millisecond.
const IMPROVE_OPS: u64 = 30_000;
/// The longest that gossip waits for a block. A builder that withholds one gains no more.
const BLOCK_FIRST: Duration = Duration::from_secs(5);

impl Node {
    /// The pool.
    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    /// Its latest changes.
    pub fn pool_log(&self) -> &PoolLog {
        &self.pool_log
    }

    /// What the pool and the going price alone say to a package, signatures apart. Unlike
    /// [`Call::Test`](crate::Call::Test), it adds no ancestors and lets nothing else in the node run.
    pub fn dry_run(&mut self, txs: &[Tx]) -> Result<BidAccepted, Refusal> {
        let going_price = (!self.is_builder()).then(|| self.saving_price());
        let bid = Bid { txs, ancestors: &[], going_price };
        self.pool.test_bid(
            bid,
            &self.chain,
            Options { skip_signatures: true, ..Options::default() },
        )
    }

    /// Gossip, for its totals.
    pub fn gossip(&self) -> &Gossip {
        &self.gossip
    }

    /// Gives gossip an input.
    pub(super) fn drive_gossip(&mut self, input: impl FnOnce(&mut Gossip, &mut Context<'_>)) {
        let trails_for = self.readiness.trails_for(&self.situation());
        let has_courier = self.courier().hears_a_builder();
        let is_answered = self.delivery.is_answered(self.clock.now);
        let (builders, now) = (self.chain.params().builders.len(), self.clock.now);
        let dials_builders = self.courier().builder_count() > 0;
        let is_cut_off = match self.is_builder() {
            true => builders > 1 && dials_builders && !has_courier,
            false if dials_builders => !has_courier,
            false => !is_answered,
        };
        let mut context = Context {
            is_delivered: &|id| self.delivery.is_with_most(id, now),
            clock: self.clock,
            is_ready: self.is_relaying(),
            is_connecting: !trails_for.is_zero() && trails_for < BLOCK_FIRST,
            is_unanswered: !is_answered || !has_courier && !self.gossip.feed_status().is_fed,
            roots: Roots {
                params: self.chain.params(),
                key: self.orders.key(),
                is_cut_off,
                needs_fellows: builders > 1 && !dials_builders,
                lacks_receipts: !is_answered,
            },
            strain: self.strain(),
            pool: &mut self.pool,
            view: &self.chain,
            intake: &mut self.intake,
            forks: &self.forks,
            outbox: &mut self.outbox,
        };
        input(&mut self.gossip, &mut context);
    }

    pub(super) fn poll_pool_timeout(&self) -> Moment {
        let wants_restore = self.pool.wants_restore() && !self.chain.is_between_tips();
        let has_work = wants_restore
            || self.has_feed_to_take()
            || self.pool.wants_to_drop()
            || !self.pool.is_optimal();
        if has_work { Moment::START } else { self.gossip.poll_timeout() }
    }

    pub(super) fn handle_pool_timeout(&mut self) {
        self.pool.improve(IMPROVE_OPS);
        self.drop_passed_over();
        if self.has_feed_to_take() {
            self.drive_gossip(Gossip::take_feed);
            self.publish_pool_changes();
        }
        self.drive_gossip(Gossip::handle_timeout);
    }

    fn has_feed_to_take(&self) -> bool {
        self.gossip.poll_feed() <= self.clock.now && !self.chain.is_between_tips()
    }

    /// Lets back in what the last input freed, and tells the other parts of every change.
    pub(super) fn publish_pool_changes(&mut self) {
        if !self.chain.is_between_tips() {
            self.pool.restore(&self.chain, self.clock.unix_s().into());
        }
        let changes = self.pool.drain_changes();
        for batch in changes.chunks(prefetch::BATCH) {
            let txs =
                batch.iter().map(|(Change::Added { tx, .. } | Change::Removed { tx, .. })| tx);
            prefetch::touch_ids(txs);
            for change in batch {
                self.log_pool_change(change);
                self.gossip.handle_pool_change(change, self.clock.now);
                self.intake.handle_pool_change(change);
                self.delivery.handle_pool_change(change);
                self.saved.handle_pool_change(change, &self.pool, self.clock.now);
            }
        }
    }
}
