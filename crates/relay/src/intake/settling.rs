//! What follows from the pool's answer: the charge, the verdict, and any second chance.

use ferro_chain::Tx;
use ferro_pool::blockers::Blockers;
use ferro_pool::{Accepted, Pool, Refusal};
use ferro_wire::gossip::Package;

use super::candidate::Candidate;
use super::judge::{invalid_member, lacking};
use super::{Arrival, Context, Intake, Origin, Outcome, RescueTimes};
use crate::CloseReason;
use crate::parts::{connected_parts, relatives, spends};

/// A refused package gets no more second chances once they have taken this much work. It is what
/// keeps a bump loop from having its losers judged for ever.
const RETRY_OPS: u64 = 24_000;
/// The least that one of them counts as, so that there are at most eight.
const LEAST_RETRY_OPS: u64 = RETRY_OPS / 8;
/// What the parts of one package may come to, so that a long chain of heavy members cannot fill its link's line.
/// It holds any one part, and every part of 64 payments in a row.
const LINEAGES_BYTES: u32 = 512 << 10;
/// Looking up one conflict, or one input's neighbours.
const LOOKUP_OPS: u64 = 20;
/// A driver need not take these.
const MAX_RESCUE_TIMES: usize = 256;

impl Intake {
    /// Charges for a judged package, issues its verdict, and queues any retry. Returns the work
    /// that this took, not counting the pool's.
    pub(super) fn settle(
        &mut self,
        mut candidate: Candidate,
        answer: Result<Accepted, Refusal>,
        cx: &mut Context<'_>,
    ) -> u64 {
        let origin = candidate.origin;
        if origin.is_rescue() && answer.is_ok() && self.rescue_times.len() < MAX_RESCUE_TIMES {
            let Candidate { arrived, judged, .. } = candidate;
            self.rescue_times
                .push(RescueTimes { queued: judged - arrived, verifying: cx.clock.now - judged });
        }
        let mut ops = 0;
        let outcome = match answer {
            Ok(accepted) => {
                self.unpaid.remove(&candidate.txs);
                self.orphanage.forget(&candidate);
                Outcome::Accepted(accepted)
            }
            Err(refusal) if invalid_member(&refusal).is_some() => Outcome::Invalid(refusal),
            Err(refusal) => {
                let inputs: usize = candidate.txs.iter().map(Tx::input_count).sum();
                ops = LOOKUP_OPS * (refusal.conflicts.len() + 2 * inputs) as u64;
                self.give_second_chances(&candidate, &refusal, cx);
                Outcome::Refused { lacks: lacking(&candidate.txs, &refusal, cx.pool), refusal }
            }
        };
        candidate.spent_ops += ops;
        let (is_useful, paid_sat) = match &outcome {
            Outcome::Accepted(accepted) => (accepted.has_added(), accepted.fee_gain_sat()),
            _ if candidate.pays => (true, self.payers.collect(&candidate.txs, cx)),
            _ => (false, 0),
        };
        if is_useful {
            self.stats.useful_ops += candidate.spent_ops;
            self.meter.reward(origin);
        } else {
            self.charge(origin, candidate.spent_ops, cx.clock.now, cx.outbox);
        }
        let offender = match &outcome {
            Outcome::Invalid(refusal) if candidate.is_to_blame(refusal) => {
                origin.link().map(|link| (link, refusal.reason.as_str()))
            }
            _ => None,
        };
        // A fee that is lacking must not be held against a parent that nobody sent alone.
        if !candidate.is_remainder || matches!(outcome, Outcome::Accepted(_)) {
            self.verdicts.push(candidate.into_verdict(outcome, paid_sat));
        }
        if let Some((link, offence)) = offender {
            cx.outbox.close(link, CloseReason::Misbehaved(offence));
            self.close(origin);
        }
        ops
    }

    fn give_second_chances(
        &mut self,
        refused: &Candidate,
        refusal: &Refusal,
        cx: &mut Context<'_>,
    ) {
        if refused.origin == Origin::Fork && refusal.reason.is_fee() {
            self.unpaid.insert(&refused.target);
            // An orphan that lacks only this parent can now bring it along.
            self.orphanage.handle_change(&refused.target.txid());
        }
        if !matches!(refused.origin, Origin::Gossip(_)) {
            return;
        }
        cx.pool.note_loser(refusal);
        let counted_ops =
            if refused.token.is_some() { 0 } else { refused.spent_ops.max(LEAST_RETRY_OPS) };
        let retry_ops = refused.retry_ops + counted_ops;
        if retry_ops >= RETRY_OPS || refused.is_remainder {
            return;
        }
        let retry = |candidate| Candidate { token: None, spent_ops: 0, retry_ops, ..candidate };
        let mut blockers = Blockers::default();
        blockers.add_refusal(&refused.txs, refusal, cx.pool);
        // Another child may pay for one of its ancestors.
        let ancestors = refused.txs.iter().filter(|tx| **tx != refused.target);
        blockers.txids.extend(ancestors.filter(|_| refusal.reason.is_fee()).map(Tx::txid));
        self.orphanage.insert(&retry(refused.clone()), &blockers, cx.clock.now);
        // Only the first refusal leaves remainders, or they would multiply.
        if refused.token.is_none() {
            return;
        }
        for txs in remainders(refused, refusal, cx.pool) {
            let (target, priority) = (txs[txs.len() - 1].txid(), refused.priority);
            let arrival =
                Arrival { origin: refused.origin, token: 0, txs: txs.into(), target, priority };
            let candidate = Candidate::new(arrival, cx.pool);
            self.enqueue(Candidate { is_remainder: true, ..retry(candidate) });
        }
    }
}

/// The parts of a refused package that get a try of their own, because only a chunk's last child is offered.
/// Otherwise an attacker could stop a payment from spreading, by attaching a child that the next node refuses.
fn remainders(refused: &Candidate, refusal: &Refusal, pool: &Pool) -> Vec<Vec<Tx>> {
    let txs = &refused.txs[..refused.sent];
    let beats_floor = refusal.feerate.is_some_and(|feerate| feerate.cmp_rate(pool.floor()).is_ge());
    match refusal.reason.is_fee() && refusal.conflicts.is_empty() {
        _ if txs.len() < 2 => Vec::new(),
        false => connected_parts(&untroubled(refused, refusal, pool)),
        // It lacked room, and a part of it has less to evict.
        true if beats_floor => lineages(txs),
        // Every part of a chunk pays less than the whole. Other chunks that came with it are offered apart.
        true => Vec::new(),
    }
}

/// Each member with its ancestors, smallest first, unless that is all of `txs`.
fn lineages(txs: &[Tx]) -> Vec<Vec<Tx>> {
    let spends = spends(txs);
    let lineage = |at| {
        let members = relatives(vec![at], &spends, |(parent, child)| (child, parent));
        Vec::from_iter(members.into_iter().rev().map(|at| txs[at].clone()))
    };
    let size = |part: &Vec<Tx>| part.iter().map(Tx::size).sum::<u32>();
    let mut parts =
        Vec::from_iter((0..txs.len()).map(lineage).filter(|family| family.len() < txs.len()));
    parts.sort_by_key(size);
    let mut bytes = 0;
    parts.retain(|part| {
        bytes += size(part);
        bytes <= LINEAGES_BYTES
    });
    parts
}

/// The members of a package that its refusal does not concern.
fn untroubled(refused: &Candidate, refusal: &Refusal, pool: &Pool) -> Package {
    let txs = &refused.txs[..refused.sent];
    let is_new = |tx: &Tx| !pool.contains(&tx.txid());
    let is_at_fault = |tx: &Tx| match refusal.culprit {
        Some(culprit) => tx.txid() == culprit,
        None => is_new(tx) && tx.outpoints().any(|spent| pool.spender(&spent).is_some()),
    };
    let mut troubled: Vec<usize> = (0..txs.len()).filter(|&at| is_at_fault(&txs[at])).collect();
    if troubled.is_empty() {
        troubled.extend(txs.iter().position(|tx| *tx == refused.target));
    }
    let troubled = relatives(troubled, &spends(txs), |spend| spend);
    let kept = (0..txs.len()).filter(|at| !troubled.contains(at)).map(|at| &txs[at]);
    kept.filter(|tx| is_new(tx)).cloned().collect()
}
