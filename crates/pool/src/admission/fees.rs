//! The floor and the replacement rules (rules 2 and 5), and the quote that follows from them.

use std::cmp::Ordering;

use ferro_linearize::{FeeRate, compare_diagrams};

use super::proposal::Proposal;
use super::work::DIAGRAM_TX_OPS;
use crate::eviction::Outlook;
use crate::graph::{ChunkIndex, Solver};
use crate::{Limits, Reason};

/// No fee that is needed comes near this, and a cluster's total still fits with it added.
const MAX_SHORTFALL_SAT: u64 = 1 << 62;

/// How many fees a quote must be able to try. Few are found with less.
const LEAST_PROBES: u64 = 8;

/// What a proposal's fees are measured against.
pub struct FeeJudge<'a> {
    pub limits: &'a Limits,
    pub outlook: Outlook,
    pub index: &'a ChunkIndex,
    pub solver: &'a mut Solver,
}

/// A quote was abandoned.
struct OutOfBudget;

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
        if feerate.cmp_rate(self.limits.min_relay_feerate()).is_lt() {
            return underpaid(Reason::MinRelayFee);
        }
        if feerate.cmp_rate(self.outlook.floor).is_lt() {
            return underpaid(Reason::MempoolMinFee);
        }
        if new_fee_sat(proposal) < proposal.price_of_return_sat {
            return underpaid(Reason::MempoolMinFee);
        }
        if !proposal.is_replacement() {
            // A drain can split a staged cluster. The part without the package can then be evicted
            // to make room, like any other chunk.
            proposal.stage.solve_all(self.solver);
            let stays = !self.outlook.is_capped || self.has_room(proposal, feerate);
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

    /// What a replacement lacks to pay for its conflicts and its own bytes.
    pub fn unpaid_sat(&self, proposal: &Proposal) -> u64 {
        if !proposal.is_replacement() {
            return 0;
        }
        let relay_sat = self.limits.incremental_sat_per_byte.times(proposal.bytes);
        (proposal.conflict_fee_sat + relay_sat).saturating_sub(new_fee_sat(proposal))
    }

    /// The least that newcomer `payer` must add for any of the refused `proposals` to pass, unless
    /// finding that would take more than `budget_ops`.
    pub fn quote(
        &mut self,
        proposals: &mut [Proposal],
        payer: usize,
        budget_ops: u64,
    ) -> Option<u64> {
        // A probe cannot be stopped halfway, so none starts unless the budget holds several.
        let staged_txs =
            proposals.iter().map(|proposal| proposal.stage.nodes().len() as u64).max()?;
        if LEAST_PROBES * DIAGRAM_TX_OPS * staged_txs > budget_ops {
            return None;
        }
        let end_ops = self.solver.spent_ops.saturating_add(budget_ops);
        let cheapest = proposals.iter_mut().rev().try_fold(None, |cheapest, proposal| {
            let found = self.shortfall_sat(proposal, proposal.first_new + payer, cheapest, end_ops);
            found.map(|found| found.or(cheapest))
        });
        cheapest.ok().flatten()
    }

    /// The least that `payer`, a node, must add for a refused proposal to pass, if that is at most
    /// `most_sat`.
    ///
    /// More fee never breaks a rule: it lowers no transaction's optimal chunk feerate, lowers no
    /// point of the diagram, and changes no conflict. So the answer is found by bisection, asking
    /// [`check`](Self::check) itself, and cannot disagree with it.
    fn shortfall_sat(
        &mut self,
        proposal: &mut Proposal,
        payer: usize,
        most_sat: Option<u64>,
        end_ops: u64,
    ) -> Result<Option<u64>, OutOfBudget> {
        let mut too_little = self.unpaid_sat(proposal).saturating_sub(1);
        let most_sat = most_sat.unwrap_or(MAX_SHORTFALL_SAT);
        let offered = proposal.stage.nodes()[payer].feerate;
        let guess_sat =
            self.under_floor_sat(proposal).filter(|&guess| too_little < guess && guess < most_sat);
        let mut is_enough = |extra_sat: u64| {
            if self.solver.spent_ops >= end_ops {
                return Err(OutOfBudget);
            }
            proposal.stage.set_feerate(payer, offered + FeeRate::new(extra_sat.cast_signed(), 0));
            Ok(self.check(proposal).is_ok())
        };
        // The floor or the rule on total fees usually decides, so look near those first.
        let mut enough = most_sat;
        match guess_sat {
            Some(guess_sat) if is_enough(guess_sat)? => {
                if guess_sat - 1 == too_little || !is_enough(guess_sat - 1)? {
                    return Ok(Some(guess_sat));
                }
                enough = guess_sat - 1;
            }
            _ if !is_enough(most_sat)? => return Ok(None),
            _ => too_little = guess_sat.unwrap_or(too_little),
        }
        let mut stride = 1_u64;
        while enough - too_little > 1 {
            let probe = too_little + stride.min((enough - too_little) / 2);
            if is_enough(probe)? {
                enough = probe;
            } else {
                too_little = probe;
                stride = stride.saturating_mul(16);
            }
        }
        Ok(Some(enough))
    }

    /// What the worst new chunk lacks to reach the floor, if the proposal has been checked.
    fn under_floor_sat(&self, proposal: &Proposal) -> Option<u64> {
        let (chunk, floor) = (worst_new_chunk(proposal)?, self.outlook.floor);
        let due = u128::try_from(floor.fee).ok()? * u128::from(chunk.size);
        u64::try_from(due.div_ceil(floor.size.into())).ok()?.checked_sub(chunk.fee.cast_unsigned())
    }

    /// Says what `underpaid` means, with the numbers.
    pub fn describe(&self, proposal: &Proposal, underpaid: Underpaid) -> String {
        let FeeRate { fee, size } = underpaid.feerate;
        let under = |what: &str, rate: FeeRate| {
            let sat_per_vbyte = rate.fee as f64 / f64::from(rate.size);
            format!(
                "a chunk pays {fee} sat for {size} vbytes, under {what} of {sat_per_vbyte:.3} sat/vB"
            )
        };
        match underpaid.reason {
            Reason::MinRelayFee => under("the minimum", self.limits.min_relay_feerate()),
            Reason::MempoolMinFee if underpaid.feerate.cmp_rate(self.outlook.floor).is_lt() => {
                let what = if self.outlook.is_capped { "the floor" } else { "the going price" };
                under(what, self.outlook.floor)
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

    /// Whether evicting only chunks under `feerate` would bring the pool within its cap. On a tie
    /// the pooled chunk stays.
    fn has_room(&mut self, proposal: &Proposal, feerate: FeeRate) -> bool {
        let mut excess_vbytes = proposal.pool_vbytes.saturating_sub(self.limits.max_vbytes);
        if excess_vbytes == 0 {
            return true;
        }
        let is_worse = |other: &FeeRate| other.cmp_rate(feerate).is_lt();
        let staged = proposal.stage.chunks().map(|chunk| chunk.feerate).filter(is_worse);
        let untouched = (self.index.worst_first())
            .inspect(|_| self.solver.spent_ops += 1)
            .skip_while(|key| self.outlook.horizon.is_some_and(|horizon| *key >= horizon))
            .filter(|key| !proposal.stage.has_copied(key))
            .map(|key| key.feerate())
            .take_while(is_worse);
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

fn worst_new_chunk(proposal: &Proposal) -> Option<FeeRate> {
    (proposal.stage.chunks())
        .filter(|chunk| chunk.nodes.iter().any(|&node| node >= proposal.first_new))
        .map(|chunk| chunk.feerate)
        .min_by(|a, b| a.cmp_rate(*b))
}
