//! A package on its way through the intake.

use ferro_chain::{Tx, Txid};
use ferro_pool::{Pool, Reason, Refusal};
use ferro_wire::Moment;
use ferro_wire::gossip::Package;

use super::meter::{BYTES_PER_OP, DECODE_TX_OPS, SIGNATURE_OPS};
use super::{Arrival, Origin, Outcome, Verdict};
use crate::parts::{relatives, spends};
use crate::scheduler::Work;

/// The memory of a package's place in a queue or the orphanage, beside its transactions.
const OVERHEAD_BYTES: usize = 384;
/// For ranking, work on the main loop counts this many times as much as the same work in a job.
/// Jobs have four threads, and on average stop halfway through a forged package. The main loop has
/// one, and gives at most half of it to waste.
pub(super) const MAIN_LOOP_WEIGHT: u64 = 16;

/// A package that is queued, being verified, or kept as an orphan.
#[derive(Clone, Debug)]
pub(super) struct Candidate {
    pub origin: Origin,
    pub token: Option<u64>,
    pub txs: Package,
    pub target: Tx,
    pub priority: u32,
    /// How many members, at the front, `origin` sent. It is not to blame for the others.
    pub sent: usize,
    /// The most that verifying it can cost. It is 0 if no signature is costly.
    pub verifying_ops: u64,
    /// What a parcel's verdict was expected to take when it came, signatures apart.
    pub judging_ops: u64,
    /// Its size as a job, for ranking. What it is charged is metered later.
    pub size_ops: u64,
    /// The work that it has taken since it was last queued.
    pub spent_ops: u64,
    /// The work that its retries as an orphan have counted as.
    pub retry_ops: u64,
    /// When it came, when it first had a turn, and the class of its last.
    pub arrived: Moment,
    pub judged: Moment,
    pub work: Work,
    /// How often it has waited for a parent's signatures.
    pub waits: u8,
    /// Whether it is what was left of a refused package, and not something that anyone sent.
    pub is_remainder: bool,
    /// Whether its signatures are to be verified even if it is refused, and whether that has found them good.
    pub is_to_carry: bool,
    pub is_proven: bool,
    /// Whether its fees count as paid although the pool has no room for it.
    pub pays: bool,
}

impl Candidate {
    pub fn new(arrival: Arrival, pool: &Pool) -> Self {
        let Arrival { origin, token, txs, target, priority } = arrival;
        let target = txs.iter().find(|tx| tx.txid() == target).or(txs.last());
        let (spent_ops, mut verifying_ops) = (receiving_ops(&txs), 0);
        for tx in txs.iter().map(std::slice::from_ref) {
            let signatures = pool.costly_signatures(tx);
            // Pooled ancestors that come with a rescue do not count toward its size.
            let is_pooled =
                || pool.key_of(&tx[0].txid()).and_then(|key| pool.tx(key)) == Some(&tx[0]);
            if signatures > 0 && (txs.len() == 1 || !is_pooled()) {
                verifying_ops += checking_ops(signatures, tx);
            }
        }
        // There are too few gossip links for them to crowd each other out with packages that look
        // small and are costly to judge.
        let judging_ops = if origin.is_parcel() { pool.judging_ops(&txs) } else { 0 };
        Self {
            origin,
            token: Some(token),
            target: target.expect("a package is not empty").clone(),
            priority,
            sent: txs.len(),
            verifying_ops,
            judging_ops,
            size_ops: spent_ops + verifying_ops + MAIN_LOOP_WEIGHT * judging_ops,
            spent_ops,
            retry_ops: 0,
            arrived: Moment::NEVER,
            judged: Moment::NEVER,
            work: Work::Fresh,
            waits: 0,
            is_remainder: false,
            is_to_carry: false,
            is_proven: false,
            pays: false,
            txs,
        }
    }

    pub fn allocated_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.txs.iter().map(Tx::allocated_bytes).sum::<usize>()
    }

    pub fn was_sent(&self, txid: Txid) -> bool {
        self.txs[..self.sent].iter().any(|tx| tx.txid() == txid)
    }

    /// Whether its origin must have known of a fault that makes a member invalid everywhere.
    pub fn is_to_blame(&self, refusal: &Refusal) -> bool {
        // A courier's other faults may be in an ancestor that it took from a disconnected block.
        refusal.culprit.is_some_and(|culprit| self.was_sent(culprit))
            && !refusal.is_policy
            && (!self.origin.is_parcel() || refusal.reason == Reason::ScriptFailed)
    }

    /// Drops the members that the target does not descend from, and says whether there were any.
    pub fn keep_only_ancestors(&mut self) -> bool {
        let target = self.txs.iter().position(|tx| *tx == self.target);
        let mut kept =
            relatives(target.into_iter().collect(), &spends(&self.txs), |spend| (spend.1, spend.0));
        if kept.len() == self.txs.len() {
            return false;
        }
        kept.sort_unstable();
        self.sent = kept.partition_point(|&position| position < self.sent);
        self.txs = kept.into_iter().map(|position| self.txs[position].clone()).collect();
        true
    }

    pub fn into_verdict(self, outcome: Outcome, paid_sat: u64) -> Verdict {
        let Self { origin, token, txs, target, spent_ops: cost_ops, is_proven, .. } = self;
        Verdict { origin, token, txs, target, outcome, cost_ops, is_proven, paid_sat }
    }
}

/// What it took to read, decrypt and hash these transactions.
pub fn receiving_ops(txs: &[Tx]) -> u64 {
    txs.iter().map(|tx| DECODE_TX_OPS + u64::from(tx.size()) / BYTES_PER_OP).sum()
}

/// What verifying that many costly signatures of `txs` takes. The first one hashes the transaction.
pub(super) fn checking_ops(signatures: usize, txs: &[Tx]) -> u64 {
    if signatures == 0 { 0 } else { SIGNATURE_OPS * signatures as u64 + receiving_ops(txs) }
}
