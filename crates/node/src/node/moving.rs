//! Moving the tip and the pool together.
//!
//! Once the chain has found a move good, the pool prepares for it in slices, and the node serves
//! from the old tip meanwhile. Then both switch within one input, and the other parts are told.
//!
//! A deep reorganization takes the chain through stages, and reaches the other parts as one move all the
//! same. Until then they stay on the old tip, which the chain can no longer answer for. So while it is
//! [between tips](ferro_chain::Chain::is_between_tips) nothing is judged, restored or looked at.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{Block, ChainView, NextTip, TipChange, UndoneTxs};
use ferro_pool::{BlockTxs, Returning};
use ferro_saved::Joined;
use ferro_sync::blocks::Blocks;
use ferro_sync::readiness::Readiness;
use ferro_wire::Moment;

use crate::builders::agreed_height;
use crate::return_job::ReturnJob;
use crate::{Job, Node, Output};

/// The preparing that is done in one slice, in the pool's steps: about half a millisecond.
const PREPARE_STEPS: usize = 2_048;
/// The transactions that are tidied up in one turn, and told to the other parts: about 1 ms.
const TIDY_TXS: usize = 1_024;

impl Node {
    /// The tip's age by its header, or how long we have had it if that is longer. Either clock may be wrong.
    pub fn tip_age(&self) -> Duration {
        let by_header_s = self.clock.unix_s().saturating_sub(self.tip_unix_s());
        Duration::from_secs(by_header_s.into()).max(self.clock.now - self.tip_moved)
    }

    fn tip_unix_s(&self) -> u32 {
        self.chain.tree()[self.chain.shown_tip()].header().header().time
    }

    pub(super) fn handle_next_tip(&mut self, next: Arc<NextTip>) {
        self.next_tip = Some(next.clone());
        let change = next.change();
        let reorganization = match change.passed {
            Some(_) => self.pool.deep_reorganization(undone(change)),
            None if change.disconnected.is_empty() => return self.begin_move(None),
            None => self.pool.reorganization(undone(change), contents(&change.connected)),
        };
        let job = Job::Return(Box::new(ReturnJob { reorganization, next }));
        self.outputs.push_back(Output::Job(job));
    }

    pub(super) fn begin_move(&mut self, returning: Option<Returning>) {
        let next = self.next_tip.as_ref().expect("the chain is ready to move");
        let unix_s = self.clock.unix_s().into();
        self.pool.begin_tip_change(contents(&next.change().connected), returning, unix_s);
        self.pool.expect_slots(next.checked().clone());
        self.advance_move();
    }

    pub(super) fn poll_move_timeout(&self) -> Moment {
        let has_work = self.pool.wants_tidying() || self.pool.is_preparing();
        if has_work { Moment::START } else { Moment::NEVER }
    }

    /// Does one slice of finishing the last move, or else of preparing the next.
    pub(super) fn advance_move(&mut self) {
        if self.pool.wants_tidying() && !self.pool.may_prepare() {
            return self.pool.tidy(TIDY_TXS);
        }
        let is_ready = |next: &mut Arc<NextTip>| {
            self.pool.is_preparing() && self.pool.prepare_tip_change(&**next, PREPARE_STEPS)
        };
        if let Some(next) = self.next_tip.take_if(is_ready) {
            self.switch_to(&next);
            self.drive_blocks(Blocks::advance);
        }
    }

    fn switch_to(&mut self, next: &NextTip) {
        let change = next.change();
        let usual_price = self.usual_price();
        self.chain.move_tip(next);
        self.tip_moved = self.clock.now;
        self.group.iter_mut().for_each(|group| group.member.handle_block());
        self.agreed_height = agreed_height(&self.situation());
        self.drive_readiness(Readiness::review_freshness);
        self.follow_prices(change);
        let vbytes_before = self.pool.totals().vbytes;
        self.pool.commit_tip_change();
        let is_reorganization = !change.disconnected.is_empty();
        if is_reorganization
            && self.pool.totals().vbytes > self.pool.limits().max_vbytes.max(vbytes_before)
        {
            self.going.hold(usual_price, change.disconnected.len());
        }
        self.pool.tidy(TIDY_TXS);
        self.drop_passed_over();
        let passed =
            change.passed.iter().flatten().map(|block| Joined::Stored(Arc::new(block.clone())));
        let connected = change.connected.iter().map(|block| Joined::InMemory(block.clone()));
        let joined = passed.chain(connected).collect();
        self.drive_saved(|saved, cx| {
            saved.handle_tip_change(undone(change), joined, cx);
        });
        if is_reorganization {
            self.delivery.handle_reorganization();
        }
        self.intake.handle_tip_change();
        self.forks.handle_tip_change(is_reorganization);
        let txs = Vec::from_iter(change.connected.iter().map(|block| block.txs()));
        self.drive_gossip(|gossip, cx| gossip.handle_tip_change(is_reorganization, &txs, cx));
        let tip = self.chain.tip();
        let (height, hash) = (tip.height, tip.hash);
        match (change.disconnected.len(), change.joined()) {
            (0, connected) => tracing::debug!(height, %hash, connected, "new tip"),
            (disconnected, connected) => {
                tracing::info!(height, %hash, disconnected, connected, "reorganized");
            }
        }
    }
}

fn contents(blocks: &[Arc<Block>]) -> Vec<BlockTxs> {
    blocks.iter().map(|block| block.clone() as BlockTxs).collect()
}

fn undone(change: &TipChange) -> Vec<Arc<dyn UndoneTxs>> {
    change.disconnected.iter().map(|block| block.clone() as _).collect()
}
