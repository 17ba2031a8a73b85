//! The pool's place in the node: gossip feeds it, and its changes reach all who watch it.

use ferro_chain::prefetch;
use ferro_pool::{Change, Pool};
use ferro_relay::Moment;
use ferro_relay::gossip::{Context, Gossip};

use crate::Node;

/// The linearization done in one idle turn: about half a millisecond.
const IMPROVE_OPS: u64 = 30_000;

impl Node {
    /// The pool.
    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    /// Gossip, for its totals.
    pub fn gossip(&self) -> &Gossip {
        &self.gossip
    }

    /// Gives gossip an input.
    pub(crate) fn drive_gossip(&mut self, input: impl FnOnce(&mut Gossip, &mut Context<'_>)) {
        let mut context = Context {
            clock: self.clock,
            is_ready: self.is_ready(),
            pool: &mut self.pool,
            view: &self.chain,
            outbox: &mut self.outbox,
        };
        input(&mut self.gossip, &mut context);
    }

    pub(crate) fn poll_pool_timeout(&self) -> Moment {
        let has_work = self.pool.wants_restore() || !self.pool.is_optimal();
        if has_work { Moment::START } else { self.gossip.poll_timeout() }
    }

    pub(crate) fn handle_pool_timeout(&mut self) {
        self.pool.improve(IMPROVE_OPS);
        self.drive_gossip(Gossip::handle_timeout);
    }

    /// Lets back in what the last input freed, and tells the other parts of every change.
    pub(crate) fn publish_pool_changes(&mut self) {
        self.pool.restore(&self.chain, self.clock.unix_s().into());
        let mut changes = self.pool.drain_changes().into_iter();
        while let Some(change) = changes.next() {
            if changes.len().is_multiple_of(prefetch::BATCH) {
                let next = changes.as_slice().iter().take(prefetch::BATCH);
                prefetch::touch_ids(
                    next.map(|(Change::Added { tx, .. } | Change::Removed { tx, .. })| tx),
                );
            }
            self.gossip.handle_pool_change(&change, self.clock.now);
            self.door.handle_pool_change(&change, &mut self.outbox);
            self.saved.handle_pool_change(&change, &self.pool, self.clock.now);
        }
    }
}
