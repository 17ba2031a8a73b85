//! The exact fee that a refused package lacks.
//!
//! More fee never breaks a rule: it lowers no transaction's optimal chunk feerate, lowers no point of the diagram, and
//! changes no conflict. So the answer is found by a search that asks [`FeeJudge::check`] itself, and cannot disagree with
//! it. Each probe compares whole diagrams, so the search begins with what the broken rule asks for. That is nearly always
//! right, and a pin of thousands of transactions then takes two to four probes.

use ferro_linearize::FeeRate;

use super::fees::{FeeJudge, worst_new_chunk};
use super::proposal::Proposal;
use super::work::DIAGRAM_TX_OPS;
use crate::Reason;

/// No fee that is needed comes near this, and a cluster's total still fits with it added.
const MAX_SHORTFALL_SAT: u64 = 1 << 62;
/// How many fees a quote must be able to try.
const LEAST_PROBES: u64 = 2;
/// How many it guesses before it bisects. A guess is wrong if the fee changes what shares the payer's chunk.
const GUESSES: usize = 4;

/// A quote was abandoned.
struct OutOfBudget;

impl FeeJudge<'_> {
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
    fn shortfall_sat(
        &mut self,
        proposal: &mut Proposal,
        payer: usize,
        most_sat: Option<u64>,
        end_ops: u64,
    ) -> Result<Option<u64>, OutOfBudget> {
        let most_sat = most_sat.unwrap_or(MAX_SHORTFALL_SAT);
        let offered = proposal.stage.nodes()[payer].feerate;
        let broken_rule = |judge: &mut Self, proposal: &mut Proposal, extra_sat: u64| {
            if judge.solver.spent_ops >= end_ops {
                return Err(OutOfBudget);
            }
            proposal.stage.set_feerate(payer, offered + FeeRate::new(extra_sat.cast_signed(), 0));
            Ok(judge.check(proposal).err().map(|underpaid| underpaid.reason))
        };
        let mut too_little = self.unpaid_sat(proposal).saturating_sub(1);
        let (mut guess, mut guesses) = (self.under_floor_sat(proposal).unwrap_or(0), 0);
        let mut enough = loop {
            let probe = guess.max(too_little + 1).min(most_sat);
            guesses += 1;
            let lacking_sat = match broken_rule(self, proposal, probe)? {
                None => break probe,
                Some(_) if probe == most_sat => return Ok(None),
                Some(_) if guesses == GUESSES => None,
                Some(Reason::ReplacementFailed) => self.under_diagram_sat(proposal, payer),
                Some(_) => self.under_floor_sat(proposal),
            };
            (too_little, guess) = (probe, probe.saturating_add(lacking_sat.unwrap_or(most_sat)));
        };
        let mut stride = 1_u64;
        let mut probe = if enough < MAX_SHORTFALL_SAT { enough - 1 } else { too_little + 1 };
        while enough - too_little > 1 {
            if broken_rule(self, proposal, probe)?.is_none() {
                enough = probe;
            } else {
                too_little = probe;
                stride = stride.saturating_mul(16);
            }
            probe = too_little + stride.min((enough - too_little) / 2);
        }
        Ok(Some(enough))
    }

    /// What the worst new chunk lacks to reach the floor, if the proposal has been checked.
    fn under_floor_sat(&self, proposal: &Proposal) -> Option<u64> {
        let (chunk, floor) = (worst_new_chunk(proposal)?, self.outlook.floor);
        let due = u128::try_from(floor.fee).ok()? * u128::from(chunk.size);
        u64::try_from(due.div_ceil(floor.size.into())).ok()?.checked_sub(chunk.fee.cast_unsigned())
    }

    /// What the chunk of `payer` lacks for the diagram of a solved proposal to be nowhere below the old one.
    fn under_diagram_sat(&mut self, proposal: &Proposal, payer: usize) -> Option<u64> {
        let stage = &proposal.stage;
        self.solver.spent_ops += DIAGRAM_TX_OPS * stage.nodes().len() as u64;
        let own = stage.chunks().find(|chunk| chunk.nodes.contains(&payer))?.feerate;
        let mut others = stage.new_diagram();
        others.remove(others.iter().position(|chunk| *chunk == own)?);
        // A diagram goes on level beyond its end.
        others.push(FeeRate::new(0, u32::MAX));
        let others = segments(&others);
        let needs = segments(&stage.old_diagram())
            .into_iter()
            .map(|old| fee_to_reach(old.end(), own.size.into(), &others));
        u64::try_from(needs.max()? - i128::from(own.fee)).ok()
    }
}

/// A point of a diagram, or the step between two.
#[derive(Clone, Copy, Default)]
struct Point {
    size: i128,
    fee: i128,
}

/// One chunk of a diagram.
#[derive(Clone, Copy)]
struct Segment {
    start: Point,
    step: Point,
}

impl Segment {
    fn end(self) -> Point {
        Point { size: self.start.size + self.step.size, fee: self.start.fee + self.step.fee }
    }

    /// The height of its line at `size`, rounded down.
    fn fee_at(self, size: i128) -> i128 {
        self.start.fee + (self.step.fee * (size - self.start.size)).div_euclid(self.step.size)
    }
}

fn segments(chunks: &[FeeRate]) -> Vec<Segment> {
    let next = |start: &mut Point, chunk: &FeeRate| {
        let step = Point { size: chunk.size.into(), fee: chunk.fee.into() };
        let segment = Segment { start: *start, step };
        *start = segment.end();
        Some(segment)
    };
    chunks.iter().scan(Point::default(), next).collect()
}

/// The least that a chunk of `size` must pay to lift the diagram of `others` up to `goal`.
fn fee_to_reach(goal: Point, size: i128, others: &[Segment]) -> i128 {
    let at = |size: i128| others.partition_point(|other| other.end().size < size);
    let before = &others[..=at(goal.size)];
    // It goes after the chunks that are steep enough by themselves.
    let steep = before.partition_point(|other| other.fee_at(goal.size) >= goal.fee);
    let Some(Segment { start, .. }) = before.get(steep) else { return 0 };
    match goal.size - start.size {
        run if run <= size => ((goal.fee - start.fee) * size + run - 1) / run,
        _ => goal.fee - others[at(goal.size - size)].fee_at(goal.size - size),
    }
}
