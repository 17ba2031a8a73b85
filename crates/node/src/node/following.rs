//! Following the chain: blocks from peers, and the jobs that judge them.

use std::time::Duration;

use ferro_chain::{Chain, ChainEvent, ChainOutcome, ChainView, Checked, HeaderId, StoreError};
use ferro_pool::Listing;
use ferro_relay::scheduler::Work;
use ferro_saved::Saved;
use ferro_sync::blocks::{Blocks, Context};
use ferro_sync::readiness::Readiness;
use ferro_sync::snapshots::Snapshots;
use ferro_wire::Moment;

use crate::{Job, Node, Output};

/// The pace of [`Chain::tick`]: how soon a failed disk is tried again.
const TICK: Duration = Duration::from_secs(2);

/// How soon to look whether a block that is only being read has been judged.
const READING: Duration = Duration::from_millis(100);

/// Half a block interval. Even on a crowded machine a rush of full blocks is over sooner, and gossip must go on then.
const LATE_TIP: Duration = Duration::from_secs(30);

/// A node with time to spare has a block sooner than this.
const USUAL_TIP: Duration = Duration::from_millis(500);

/// A tip is near if so many blocks lead to it, and [`NEAR_BYTES`] are undone at most: a tie has ended.
const NEAR_BLOCKS: usize = 2;
/// It also is if both branches are no longer than this, and have that many bytes in all. A rush of full blocks is
/// neither, so that rescues go first then.
const SMALL_BLOCKS: u32 = 16;
const NEAR_BYTES: u64 = 64 << 20;

/// What the node remembers between looks at the chain.
pub(super) struct Following {
    tick_at: Moment,
    /// When a wait for blocks, or for a builder's turn, runs out.
    review_at: Moment,
    /// The pool's transactions so far, while a block waits to be matched against them.
    listing: Option<Listing>,
    /// Where the best header's branch leaves the tip's, if it does.
    fork: Option<HeaderId>,
}

impl Following {
    pub(super) const NEW: Self =
        Self { tick_at: Moment::NEVER, review_at: Moment::NEVER, listing: None, fork: None };
}

impl Node {
    /// The chain.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The block protocol: the peers' tips, and totals.
    pub fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    /// The height of an old block that the node cannot give a client, now or soon: it has pruned it, or a snapshot
    /// has skipped it and no peer sends it.
    pub fn unavailable_height(&self) -> Option<u32> {
        let wanted = self.chain.backfill_heights().start;
        self.is_backfill_stuck().then_some(wanted).or(self.chain.given_up_height())
    }

    /// Whether it wants the blocks that a snapshot has skipped, and cannot get the next.
    pub fn is_backfill_stuck(&self) -> bool {
        let Self { chain, blocks, .. } = self;
        let has_sources = || chain.skipped_bodies().all(|id| blocks.has_source(id, chain));
        !(chain.backfill_heights().is_empty() || chain.is_backfilling() && has_sources())
    }

    /// The class of work by which the node is catching up, if it is: first with the chain, and then with its fellows' pools.
    pub fn catches_up_by(&self) -> Option<Work> {
        let trails = self.readiness.trails_for(&self.situation()) >= USUAL_TIP;
        // The longer the pool prepares, the more changes meanwhile, and has to be planned again.
        if trails && (self.pool.is_preparing() || self.is_tip_late() || self.is_next_tip_near()) {
            return Some(Work::Tip);
        }
        self.gossip.is_refilling(self.clock.now).then_some(Work::Fresh)
    }

    /// Whether better blocks than the tip have been awaited for so long that they must come before gossip.
    pub(super) fn is_tip_late(&self) -> bool {
        self.readiness.trails_for(&self.situation()) >= LATE_TIP
    }

    /// Whether there is a better block than the tip, and it is the next or takes little more work to reach.
    pub(super) fn is_next_tip_near(&self) -> bool {
        let (tree, tip, best) = (self.chain.tree(), self.chain.tip_id(), self.chain.best_header());
        let fork = tree.fork(tip, best);
        if best == tip || tree[best].height() - tree[fork].height() > SMALL_BLOCKS {
            return false;
        }
        let bytes = |branch: &[HeaderId]| -> u64 {
            let sizes = branch.iter().map(|id| u64::from(tree[*id].size()));
            sizes.map(|size| if size == 0 { NEAR_BYTES } else { size }).sum()
        };
        let (leaving, joining) = (tree.path(fork, tip), tree.path(fork, best));
        let joining_bytes = if joining.len() > NEAR_BLOCKS { bytes(&joining) } else { 0 };
        bytes(&leaving) + joining_bytes <= NEAR_BYTES
    }

    /// Gives the block protocol an input, and acts on what that changed.
    pub(super) fn drive_blocks(&mut self, input: impl FnOnce(&mut Blocks, &mut Context<'_>)) {
        self.with_blocks(input);
        self.follow();
    }

    /// As [`drive_blocks`](Self::drive_blocks), but if the timer is now due, that acts on it.
    pub(super) fn feed_blocks(&mut self, input: impl FnOnce(&mut Blocks, &mut Context<'_>)) {
        self.with_blocks(input);
        if self.blocks.poll_timeout() > self.clock.now {
            self.follow();
        }
    }

    pub(super) fn handle_chain_outcome(&mut self, outcome: ChainOutcome) {
        match self.chain.finish(outcome) {
            Some(ChainEvent::MoveReady(next)) => self.handle_next_tip(next),
            Some(ChainEvent::Invalid(hash, error)) => {
                tracing::warn!(%hash, %error, "a builder signed an invalid block");
                self.orders.note_invalid(hash, error);
            }
            Some(ChainEvent::StoreFailed(StoreError::Replaced)) => {}
            Some(ChainEvent::StoreFailed(error)) => log_store_failure(error),
            Some(ChainEvent::Decided(written)) => {
                self.drive_orders(|orders, cx| orders.handle_decided(written.is_ok(), cx));
                written.unwrap_or_else(log_store_failure);
            }
            None => {}
        }
        self.drive_blocks(Blocks::advance);
    }

    pub(super) fn handle_chain_timeout(&mut self) {
        if self.snapshots.poll_timeout() <= self.clock.now {
            self.drive_snapshots(Snapshots::advance);
        }
        // A read can find that a block must be fetched, and sets no timer.
        let is_block_wanted = self.chain.is_damaged() || !self.chain.asked_bodies().is_empty();
        if self.following.tick_at <= self.clock.now {
            self.following.tick_at = Moment::NEVER;
            self.chain.tick();
        } else if self.poll_chain_timeout() > self.clock.now && !is_block_wanted {
            return;
        }
        self.drive_blocks(Blocks::advance);
    }

    pub(super) fn poll_chain_timeout(&self) -> Moment {
        (self.blocks.poll_timeout().min(self.snapshots.poll_timeout()))
            .min(self.following.tick_at)
            .min(self.following.review_at)
    }

    /// Starts whatever the state of the chain now calls for.
    pub(super) fn follow(&mut self) {
        let now = self.clock.now;
        self.drive_snapshots(Snapshots::advance);
        let blocks_until = self.blocks.awaits_blocks_until(&self.chain, now);
        let mut review_at =
            blocks_until.unwrap_or(Moment::NEVER).min(self.drive_readiness(Readiness::review));
        if self.has_started() {
            let is_behind = blocks_until.is_some();
            review_at =
                review_at.min(self.drive_orders(|orders, cx| orders.advance(is_behind, cx)));
        }
        self.following.review_at = review_at;
        self.update_beacon();

        // Peers hear of a block before it is validated, unless a local client chose its contents.
        let is_in_doubt = self.orders.has_untrusted_block();
        let best = if is_in_doubt { self.chain.tip_id() } else { self.chain.best_block() };
        self.with_blocks(|blocks, context| blocks.announce(best, context));
        let vouches = self.readiness.vouches(&self.situation());
        self.with_blocks(|blocks, context| blocks.announce_readiness(vouches, context));
        if self.is_relaying() {
            self.follow_other_sides();
            self.foresee_reorganization();
        }
        while self.chain.skim(|txs| self.saved.handle_skimmed(txs)) {
            self.with_blocks(Blocks::advance);
        }
        if self.chain.held_back_from().is_some() {
            self.drive_saved(Saved::handle_held_back);
        }
        self.start_chain_jobs();
        if self.chain.needs_tick() || self.chain.is_committing() {
            self.following.tick_at = self.following.tick_at.min(now + TICK);
        }
    }

    /// The builders may switch seconds before this node does, and should have at once what that revives.
    fn foresee_reorganization(&mut self) {
        let (tree, tip, best) = (self.chain.tree(), self.chain.tip_id(), self.chain.best_header());
        let fork = (best != tip).then(|| tree.fork(tip, best)).filter(|fork| *fork != tip);
        let has_others = self.chain.params().builders.len() > usize::from(self.is_builder());
        if std::mem::replace(&mut self.following.fork, fork) != fork && has_others {
            fork.inspect(|fork| self.saved.resend_conflicted_above(tree[*fork].height()));
        }
    }

    fn follow_other_sides(&mut self) {
        let (chain, now) = (&self.chain, self.clock.now);
        let rivals = self.blocks.rivals(chain, now);
        self.forks.follow(&rivals, chain, |block| self.blocks.arrived(block));
        self.forks.set_ruled_out(self.blocks.ruled_out(chain, now));
        let (far, body) = (self.blocks.far_peers(chain, now), self.blocks.far_body());
        if self.forks.follow_far(&far, body, chain) {
            self.blocks.finish_far_body(chain, now);
        } else if body.is_some() {
            self.following.review_at = self.following.review_at.min(now + READING);
        }
    }

    fn start_chain_jobs(&mut self) {
        // A pruned node should not need a snapshot for a reorganization that revives a record.
        self.chain.want_bodies_from(self.saved.lowest_revivable_height(self.chain.tip().height));
        self.chain.set_scanned_height(self.saved.scanned_height());
        self.chain.need_bodies_from(self.saved.lowest_undone_height());
        self.chain.set_starting(!self.has_started());
        let (mut listing, mut is_unfinished) = (self.following.listing.take(), false);
        let mut pooled = |price| {
            let txs = self.pool.advance_listing(listing.get_or_insert_default(), price);
            is_unfinished = txs.is_none();
            // A relay that is short of time may have much of the block waiting for its pool.
            let mut txs = txs?;
            txs.extend(self.gossip.unjudged().map(|tx| (tx.clone(), Checked::Nothing)));
            Some(txs)
        };
        while let Some(job) = self.blocks.poll_job(&self.chain, &mut pooled) {
            self.outputs.push_back(Output::Job(Job::Blocks(job)));
        }
        if is_unfinished {
            (self.following.listing, self.following.review_at) = (listing, Moment::START);
        }
        while let Some(job) = self.chain.poll_job() {
            self.outputs.push_back(Output::Job(Job::Chain(job)));
        }
    }

    fn with_blocks(&mut self, input: impl FnOnce(&mut Blocks, &mut Context<'_>)) {
        self.blocks.set_short_of_time(self.gossip.is_behind(self.clock.now));
        let mut context = Context {
            chain: &mut self.chain,
            pooled_txs: self.pool.len(),
            outbox: &mut self.outbox,
            now: self.clock.now,
        };
        input(&mut self.blocks, &mut context);
    }
}

fn log_store_failure(error: StoreError) {
    tracing::error!(%error, "will try again");
}
