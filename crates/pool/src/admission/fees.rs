//! The floor and the replacement rules (rules 2 and 5).

use std::cmp::Ordering;

use ferro_linearize::{FeeRate, compare_diagrams};

use super::proposal::Proposal;
use super::work::DIAGRAM_TX_OPS;
use crate::eviction::{Outlook, outbidding};
use crate::graph::{ChunkIndex, Solver, Stage};
use crate::{Limits, Reason};

/// What a proposal's fees are measured against.
pub struct FeeJudge<'a> {
    pub limits: &'a Limits,
    pub outlook: Outlook,
    pub index: &'a ChunkIndex,
    pub solver: &'a mut Solver,
}

/// The first fee rule that a proposal breaks.
#[derive(Clone, Copy)]
pub struct Underpaid {
    pub reason: Reason,
    /// The worst chunk with a newcomer in it.
    pub feerate: FeeRate,
}

impl FeeJudge<'_> {
    /// Applies the rules in the order of the specification. On success the stage is solved.
    pub fn check(&mut self, proposal: &mut Proposal) -> Result<(), Underpaid> {
        proposal.stage.solve_new(self.solver);
        let feerate = worst_new_chunk(proposal).expect("a proposal has a newcomer");
        let underpaid = |reason| Err(Underpaid { reason, feerate });
        self.check_prices(feerate, new_fee_sat(proposal), proposal.price_of_return_sat)
            .or_else(underpaid)?;
        if !proposal.is_replacement() {
            // A drain can split a staged cluster. The part without the package can then be evicted
            // to make room, like any other chunk.
            proposal.stage.solve_all(self.solver);
            let stays = !self.outlook.is_capped
                || self.has_room(&proposal.stage, proposal.pool_vbytes, feerate);
            return if stays { Ok(()) } else { underpaid(Reason::MempoolMinFee) };
        }
        if self.unpaid_sat(proposal) > 0 {
            return underpaid(Reason::InsufficientFee);
        }
        // What the conflicts leave behind may be 100 clusters. They are linearized only now that
        // the package is known to pay for its conflicts.
        proposal.stage.solve_all(self.solver);
        self.solver.spent_ops += DIAGRAM_TX_OPS * proposal.stage.nodes().len() as u64;
        match compare_diagrams(proposal.stage.new_diagram(), proposal.stage.old_diagram()) {
            Some(Ordering::Greater) => Ok(()),
            _ if !self.limits.defences.feerate_diagram => Ok(()),
            _ => underpaid(Reason::ReplacementFailed),
        }
    }

    /// The rules that only ask what the worst new chunk pays, and what all the newcomers do.
    pub fn check_prices(
        &self,
        feerate: FeeRate,
        fee_sat: u64,
        price_of_return_sat: u64,
    ) -> Result<(), Reason> {
        if feerate.cmp_rate(self.limits.min_relay_feerate()).is_lt() {
            return Err(Reason::MinRelayFee);
        }
        if feerate.cmp_rate(self.outlook.floor).is_lt() || fee_sat < price_of_return_sat {
            return Err(Reason::MempoolMinFee);
        }
        Ok(())
    }

    /// What a replacement lacks to pay for its conflicts and its own bytes.
    pub fn unpaid_sat(&self, proposal: &Proposal) -> u64 {
        if !proposal.is_replacement() {
            return 0;
        }
        let relay_sat = self.limits.incremental_sat_per_byte.times(proposal.bytes);
        (proposal.conflict_fee_sat + relay_sat).saturating_sub(new_fee_sat(proposal))
    }

    /// Says what `underpaid` means, with the numbers.
    pub fn describe(&mut self, proposal: &Proposal, underpaid: Underpaid) -> String {
        let FeeRate { fee, size } = underpaid.feerate;
        match underpaid.reason {
            Reason::MinRelayFee | Reason::MempoolMinFee
                if let (what, price) = self.least_feerate(proposal)
                    && underpaid.feerate.cmp_rate(price).is_lt() =>
            {
                let sat_per_vbyte = price.fee as f64 / f64::from(price.size);
                format!(
                    "a chunk pays {fee} sat for {size} vbytes, under {what} of {sat_per_vbyte:.3} sat/vB"
                )
            }
            Reason::MempoolMinFee if new_fee_sat(proposal) < proposal.price_of_return_sat => {
                format!(
                    "blocks passed over a spender of its coins, so it must pay {} sat while the pool is crowded",
                    proposal.price_of_return_sat
                )
            }
            Reason::MempoolMinFee => {
                format!("a chunk pays {fee} sat for {size} vbytes, and would be evicted at once")
            }
            Reason::InsufficientFee => format!(
                "it pays {} sat, which must cover its conflicts' {} sat and its own {} bytes",
                new_fee_sat(proposal),
                proposal.conflict_fee_sat,
                proposal.bytes
            ),
            _ => "it does not improve the feerate diagram".to_owned(),
        }
    }

    /// The highest of the feerates that a proposal's chunks must reach, and its name.
    fn least_feerate(&mut self, proposal: &Proposal) -> (&'static str, FeeRate) {
        let Outlook { floor, is_capped, .. } = self.outlook;
        let mut excess_vbytes = proposal.pool_vbytes.saturating_sub(self.limits.max_vbytes);
        let needs_room = is_capped && !proposal.is_replacement() && excess_vbytes > 0;
        let victims = needs_room.then(|| self.evictable(&proposal.stage));
        let last_victim = victims.into_iter().flatten().find(|chunk| {
            excess_vbytes = excess_vbytes.saturating_sub(chunk.size.into());
            excess_vbytes == 0
        });
        let room = last_victim.map(|chunk| ("the full pool's price", outbidding(chunk)));
        let floor = (if is_capped { "the floor" } else { "the going price" }, floor);
        let prices =
            room.into_iter().chain([floor, ("the minimum", self.limits.min_relay_feerate())]);
        prices.max_by(|a, b| a.1.cmp_rate(b.1)).expect("there is a minimum")
    }

    /// The pooled chunks that a stage leaves alone, worst first.
    fn evictable(&mut self, stage: &Stage) -> impl Iterator<Item = FeeRate> {
        let horizon = self.outlook.horizon;
        (self.index.worst_first())
            .inspect(|_| self.solver.spent_ops += 1)
            .skip_while(move |key| horizon.is_some_and(|horizon| *key >= horizon))
            .filter(|key| !stage.has_copied(key))
            .map(|key| key.feerate())
    }

    /// Whether evicting only chunks under `feerate` would bring a pool of `pool_vbytes` within its cap. On a tie
    /// the pooled chunk stays.
    pub fn has_room(&mut self, stage: &Stage, pool_vbytes: u64, feerate: FeeRate) -> bool {
        let mut excess_vbytes = pool_vbytes.saturating_sub(self.limits.max_vbytes);
        if excess_vbytes == 0 {
            return true;
        }
        let is_worse = |other: &FeeRate| other.cmp_rate(feerate).is_lt();
        let staged = stage.chunks().map(|chunk| chunk.feerate).filter(is_worse);
        let untouched = self.evictable(stage).take_while(is_worse);
        staged.chain(untouched).any(|chunk| {
            excess_vbytes = excess_vbytes.saturating_sub(chunk.size.into());
            excess_vbytes == 0
        })
    }
}

pub fn new_fee_sat(proposal: &Proposal) -> u64 {
    let newcomers = &proposal.stage.nodes()[proposal.first_new..];
    newcomers.iter().map(|node| node.feerate.fee.cast_unsigned()).sum()
}

pub fn worst_new_chunk(proposal: &Proposal) -> Option<FeeRate> {
    (proposal.stage.chunks())
        .filter(|chunk| chunk.nodes.iter().any(|&node| node >= proposal.first_new))
        .map(|chunk| chunk.feerate)
        .min_by(|a, b| a.cmp_rate(*b))
}
