//! Checks that a new ladder is one, and picks the rung that it starts on.

use ferro_chain::{ChainView, OutPoint, Tx};
use ferro_linearize::{FeeRate, compare_diagrams};
use ferro_pool::{Accepted, Pool, Refusal};
use ferro_relay::courier::Priority;

use super::{BLOCKS_ON_TOP, Rung, choose};
use crate::saved::Context;
use crate::saved::draft::{Draft, with_ancestors, worst_chunk};
use crate::saved::record::RecordId;

/// Every review tries every rung. Sixty-four that each pay half as much again span all the coins.
const MAX_RUNGS: usize = 64;

/// A ladder to save and climb.
#[derive(Clone, Debug)]
pub struct LadderSubmission {
    /// What every rung spends from. They may be left out if they are pooled or confirmed.
    pub parents: Vec<Tx>,
    /// The alternative children, cheapest first.
    pub children: Vec<Tx>,
    /// The height by which one of them must be in the chain.
    pub deadline_height: u32,
}

/// The answer for the rung that a ladder starts on.
#[derive(Clone, Debug)]
pub struct LadderVerdict {
    /// Which child it is. If all are refused, this is the dearest.
    pub rung: usize,
    /// The verdict on the parents followed by that child.
    pub verdict: Result<Accepted, Refusal>,
}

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

/// One child with the parents, after a dry run.
struct Trial {
    txs: Vec<Tx>,
    child: FeeRate,
    /// All of the child's unconfirmed ancestors together.
    ancestors: FeeRate,
    verdict: Result<Accepted, Refusal>,
}

impl LadderSubmission {
    /// The rungs as records from `first` on, or the reply if there is nothing to save.
    pub(in crate::saved) fn vet(
        &self,
        first: RecordId,
        cx: &mut Context<'_>,
    ) -> Result<Draft, Result<LadderVerdict, BadLadder>> {
        if !(1..=MAX_RUNGS).contains(&self.children.len()) {
            return Err(Err(BadLadder::Length));
        }
        let mut trials: Vec<Trial> = Vec::new();
        for (later, child) in self.children.iter().enumerate() {
            let trial = Trial::new(&self.parents, child, cx).map_err(|refusal| match later {
                0 => Ok(LadderVerdict { rung: 0, verdict: Err(refusal) }),
                _ => Err(BadLadder::Invalid(later, Box::new(refusal))),
            })?;
            for (earlier, lower) in trials.iter().enumerate() {
                (trial.check_replaces(lower, cx.pool, cx.chain))
                    .map_err(|why| Err(BadLadder::NoReplacement { earlier, later, why }))?;
            }
            trials.push(trial);
        }

        let rates: Vec<_> =
            trials.iter().map(|it| worst_chunk(it.verdict.as_ref().ok()?)).collect();
        let is_late = cx.chain.tip().height + BLOCKS_ON_TOP >= self.deadline_height;
        let dearest = trials.iter().rposition(|trial| trial.verdict.is_ok());
        let start = choose(&rates, cx.pool).filter(|_| !is_late).or(dearest);
        let Some(start) = start else {
            let verdict = trials.pop().expect("there is a rung").verdict;
            return Err(Ok(LadderVerdict { rung: trials.len(), verdict }));
        };

        let mut draft = Draft::new(trials[start].txs.clone(), cx.client_options(None), start);
        for (index, trial) in trials.iter().enumerate() {
            let priority = Priority::from(rates[index].unwrap_or(trial.child + trial.ancestors));
            let id = RecordId(first.0 + index as u64);
            draft.push(id, &trial.txs, priority, true, cx).rung = Some(Box::new(Rung {
                ladder: first,
                deadline_height: self.deadline_height,
                fee_sat: trial.child.fee.cast_unsigned(),
                is_shown: index == start,
                chosen_at: cx.chain.tip().height,
            }));
        }
        Ok(draft)
    }
}

impl Trial {
    /// Fails if more than fee is lacking.
    fn new(parents: &[Tx], child: &Tx, cx: &mut Context<'_>) -> Result<Self, Refusal> {
        let txs: Vec<Tx> = parents.iter().chain([child]).cloned().collect();
        let verdict = match cx.pool.test(&txs, cx.chain, cx.client_options(None)) {
            Err(refusal) if !refusal.reason.is_fee() => return Err(refusal),
            verdict => verdict,
        };
        let all = with_ancestors(txs.clone(), cx.pool);
        let mut rates: Vec<FeeRate> = (all.iter().zip(cx.pool.fees_sat(&all, cx.chain)?))
            .map(|(tx, fee_sat)| match cx.chain.confirmed_height(&tx.txid()) {
                Some(_) => FeeRate::ZERO,
                None => FeeRate::new(fee_sat.cast_signed(), tx.vsize()),
            })
            .collect();
        let child = rates.remove(parents.len());
        Ok(Self { txs, child, ancestors: rates.into_iter().sum(), verdict })
    }

    /// Applies rules 4 and 5 as a pool would that holds `lower` and nothing else.
    fn check_replaces(
        &self,
        lower: &Self,
        pool: &Pool,
        chain: &dyn ChainView,
    ) -> Result<(), &'static str> {
        let (new, old) = (&self.txs[self.txs.len() - 1], &lower.txs[lower.txs.len() - 1]);
        let is_conflict = |ours: OutPoint| {
            let is_only_child = new.version() == 3 && self.ancestors != FeeRate::ZERO;
            old.outpoints().any(|theirs| {
                ours == theirs
                    || is_only_child && ours.txid == theirs.txid && chain.coin(&ours).is_none()
            })
        };
        if !new.outpoints().any(is_conflict) {
            return Err("they do not conflict");
        }
        let relay_sat = i64::from(new.size()) * i64::from(pool.limits().incremental_sat_per_byte);
        if self.child.fee - lower.child.fee < relay_sat {
            return Err("it does not add enough fee to pay for its own bytes");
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
