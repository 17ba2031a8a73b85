//! Which prices the node goes by: a builder by its own pool, and a relay by the builders' reports and blocks.

use ferro_chain::{ChainView, TipChange};
use ferro_linearize::FeeRate;
use ferro_pool::BlockEvidence;
use ferro_relay::heartbeats::FRESH_FOR;
use ferro_sync::readiness::Unready;
use ferro_wire::Moment;
use ferro_wire::courier::Report;
use ferro_wire::heartbeat::Refilled;

use crate::Node;
use crate::prices::{Confidence, estimate_feerate, with_rounding_margin};

impl Node {
    /// The least feerate that gets a package into the builders' pools and the next block.
    pub fn going_price(&self) -> FeeRate {
        if self.is_builder() { self.pool.next_block_price() } else { self.going.price() }
    }

    /// The least feerate at which a wallet's package is saved and sent on, if only this pool's floor or
    /// cap keeps it out. It is the going price, except after a reorganization that overfilled the pool.
    pub fn saving_price(&self) -> FeeRate {
        if self.is_builder() { self.going_price() } else { self.going.saving_price() }
    }

    /// The going price, if there is evidence enough for a ladder to climb to it.
    pub fn ladder_price(&self) -> FeeRate {
        if self.is_builder() { self.going_price() } else { self.going.ladder_price() }
    }

    /// A feerate that this node takes from a wallet, and that has lately got into blocks.
    pub(super) fn usual_price(&self) -> FeeRate {
        self.pool.entry_price().lower(self.saving_price()).higher(self.recent_block_price())
    }

    /// The feerate that should get a small package confirmed within `target_blocks`, from 1 up.
    pub fn estimate_feerate(
        &self,
        target_blocks: usize,
        confidence: Confidence,
    ) -> Result<FeeRate, Unready> {
        let report = self.report_for(target_blocks)?;
        let estimate =
            estimate_feerate(self.chain.recent_prices(), report, target_blocks, confidence);
        // This node must accept what it recommends, by one way in or the other.
        let price = estimate.higher(self.pool.entry_price().lower(self.going_price()));
        Ok(with_rounding_margin(price, self.pool.limits().min_relay_feerate()))
    }

    /// What an estimate goes by, beside the blocks. It is an error if that would be a pool which is still refilling.
    fn report_for(&self, target_blocks: usize) -> Result<Option<Report>, Unready> {
        if !self.is_builder() {
            let is_heard = self.going.is_quorum(self.situation().fresh_beats().count());
            let report = self.going.reported();
            return if is_heard && report.is_none() { Err(Unready::Refilling) } else { Ok(report) };
        }
        let own = Report::of(&self.pool);
        match self.orders.refilled() {
            Refilled::Wholly => Ok(Some(own)),
            Refilled::NextBlock if target_blocks == 1 => Ok(Some(own)),
            Refilled::NextBlock | Refilled::Partly => {
                let others = self.chain.params().builders.len() - 1;
                let theirs = self.going.agreed_by(others / 2 + 1, &self.heard_prices());
                theirs.map(|theirs| Some(own.at_least(theirs))).ok_or(Unready::Refilling)
            }
        }
    }

    /// The prices of the builders that are heard.
    fn heard_prices(&self) -> Vec<Report> {
        let now = self.clock.now;
        let histories = self.listener.histories();
        let heard = histories.filter(|it| it.last_ready().is_some_and(|beat| beat.is_fresh(now)));
        heard.filter_map(|history| history.prices()).collect()
    }

    /// The median price of the last three blocks, and at least the minimum relay feerate.
    pub fn recent_block_price(&self) -> FeeRate {
        self.going.recent_block_price()
    }

    /// The lower medians of the builders' current reports, if a quorum has reported.
    pub fn builders_report(&self) -> Option<Report> {
        self.going.reported()
    }

    /// How many builders' reports are current.
    pub fn report_count(&self) -> usize {
        self.going.report_count()
    }

    /// Does one slice of dropping what blocks have passed over.
    pub(super) fn drop_passed_over(&mut self) {
        self.pool.drop_passed_over(|tx| self.saved.holds(&tx.txid()));
    }

    /// Takes in the prices of new blocks. It comes before the pool's own change of tip, which evicts.
    pub(super) fn follow_prices(&mut self, change: &TipChange) {
        let heights = (0..=self.chain.tip().height).rev();
        let joined: Vec<_> =
            heights.zip(self.chain.recent_prices()).take(change.joined()).collect();
        for (height, prices) in joined.into_iter().rev() {
            let block = self.chain.active_at(height).expect("it has joined");
            // A builder will mine what it holds, whatever other builders do.
            if !self.is_builder() {
                let builder = self.chain.tree()[block].header().builder();
                let age_s = self
                    .situation()
                    .last_lacked_at(block)
                    .map(|at| (self.clock.now - at).as_secs());
                let unix_s =
                    age_s.map_or(0, |age_s| u64::from(self.clock.unix_s()).saturating_sub(age_s));
                self.pool.note_evidence(BlockEvidence { builder, height, unix_s, prices });
            }
            self.pool.note_block_price(prices.price);
        }
        self.going.handle_tip_change(change.joined(), self.chain.recent_prices());
        self.follow_reports();
    }

    /// Takes the prices in the builders' fresh heartbeats.
    pub(super) fn follow_reports(&mut self) {
        if !self.is_builder() {
            self.going.handle_reports(&self.heard_prices());
            let expiries = self.situation().fresh_beats().map(|beat| beat.at + FRESH_FOR);
            self.going.expires_at = expiries.min().unwrap_or(Moment::NEVER);
        }
    }

    /// A builder that is no longer heard sets no price.
    pub(super) fn expire_reports(&mut self) {
        if self.going.expires_at <= self.clock.now {
            self.follow_reports();
        }
    }
}
