//! Checks that each child of a new ladder can replace those before it.

use std::collections::BTreeSet;

use ferro_chain::{ChainView, OutPoint, Tx, rules};
use ferro_linearize::{FeeRate, compare_diagrams};
use ferro_pool::{Limits, Refusal};
use ferro_wire::courier::Priority;

use crate::chain_status::Outlook;
use crate::record::{MAX_RUNGS, Record};

const TOO_LITTLE_FEE: &str = "it does not add enough fee to pay for its own bytes";

/// Why some children are not a ladder.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadLadder {
    /// There are none, or too many.
    #[error("a ladder has 1 to {MAX_RUNGS} children")]
    Length,
    /// No pool would take this child, whatever it paid.
    #[error("child {0} is invalid: {1}")]
    Invalid(usize, Box<Refusal>),
    /// A pool that holds the earlier child would not take the later one in its place.
    #[error("child {later} cannot replace child {earlier}: {why}")]
    NoReplacement {
        /// The one that is listed first.
        earlier: usize,
        /// The one that is listed after it.
        later: usize,
        /// The rule that it breaks.
        why: &'static str,
    },
}

/// One rung, as a pool would see it that held nothing else.
struct Step<'a> {
    tx: &'a Tx,
    child: FeeRate,
    /// All of the rung's other unconfirmed transactions together.
    ancestors: FeeRate,
}

/// Returns the priority of each rung. The pool must have found each of them valid.
pub(crate) fn vet(
    record: &Record,
    outlook: &Outlook,
    limits: &Limits,
    chain: &dyn ChainView,
) -> Result<Vec<Priority>, BadLadder> {
    let feerate = |tx: &Tx| record.feerate(tx, chain);
    let mut steps: Vec<Step<'_>> = Vec::new();
    for (later, (rung, outlook)) in record.rungs().iter().zip(&outlook.rungs).enumerate() {
        let others = outlook.unconfirmed.iter().filter(|tx| **tx != rung.child);
        let ancestors = others.map(feerate).sum();
        let step = Step { tx: &rung.child, child: feerate(&rung.child), ancestors };
        for (earlier, lower) in steps.iter().enumerate() {
            (step.check_replaces(lower, limits)).map_err(|why| BadLadder::NoReplacement {
                earlier,
                later,
                why,
            })?;
        }
        steps.push(step);
    }
    Ok(steps.iter().map(|step| Priority::from(step.child + step.ancestors)).collect())
}

/// What can be checked of a ladder once a rung has confirmed, and the values of its coins are gone.
pub(crate) fn vet_confirmed(record: &Record) -> Result<(), BadLadder> {
    for (later, rung) in record.rungs().iter().enumerate() {
        for (earlier, lower) in record.rungs()[..later].iter().enumerate() {
            check_double_spends(&rung.child, &lower.child)
                .map_err(|why| BadLadder::NoReplacement { earlier, later, why })?;
        }
    }
    Ok(())
}

/// What can be checked before the coins exist. Children with the same inputs differ in fee as in outputs.
pub(crate) fn vet_unfunded(children: &[Tx], limits: &Limits) -> Result<(), BadLadder> {
    let paid_out_sat = |tx| rules::output_total_sat(tx).unwrap_or_default();
    for (later, child) in children.iter().enumerate() {
        let relay_sat = limits.incremental_sat_per_byte.times(child.size().into());
        for (earlier, lower) in children[..later].iter().enumerate() {
            let is_short = child.outpoints().eq(lower.outpoints())
                && paid_out_sat(child) + relay_sat > paid_out_sat(lower);
            check_double_spends(child, lower)
                .and(if is_short { Err(TOO_LITTLE_FEE) } else { Ok(()) })
                .map_err(|why| BadLadder::NoReplacement { earlier, later, why })?;
        }
    }
    Ok(())
}

/// Version 3 siblings evict each other only until their parent confirms. Then both could.
fn check_double_spends(tx: &Tx, lower: &Tx) -> Result<(), &'static str> {
    if tx.txid() == lower.txid() {
        return Err("they are the same transaction");
    }
    let coins: BTreeSet<OutPoint> = lower.outpoints().collect();
    let shares_a_coin = tx.outpoints().any(|coin| coins.contains(&coin));
    if shares_a_coin { Ok(()) } else { Err("they spend no coin in common") }
}

impl Step<'_> {
    /// Applies rule 5 as a pool would that holds `lower` and nothing else.
    fn check_replaces(&self, lower: &Self, limits: &Limits) -> Result<(), &'static str> {
        check_double_spends(self.tx, lower.tx)?;
        let relay_sat = limits.incremental_sat_per_byte.times(self.tx.size().into()).cast_signed();
        if self.child.fee - lower.child.fee < relay_sat {
            return Err(TOO_LITTLE_FEE);
        }
        match compare_diagrams(self.chunks(), lower.chunks()) {
            Some(std::cmp::Ordering::Greater) => Ok(()),
            _ => Err("it does not improve the feerate diagram"),
        }
    }

    fn chunks(&self) -> impl Iterator<Item = FeeRate> {
        let is_one_chunk = self.child.cmp_rate(self.ancestors).is_ge();
        let chunks = if is_one_chunk {
            vec![self.ancestors + self.child]
        } else {
            vec![self.ancestors, self.child]
        };
        chunks.into_iter()
    }
}
