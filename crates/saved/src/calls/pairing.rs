//! Serves wallets that send a parent and its child one at a time (`docs/spec.md` §4).
//!
//! Such a wallet's parent is refused for its fee, and its child would then be refused for a missing
//! input. So what was refused for fee alone is remembered, and a later call that spends it becomes a
//! package with it. The rest of the node sees only that package, and the caller only its own part.

use std::collections::BTreeMap;
use std::sync::Arc;

use ferro_chain::{ChainView, Tx};
use ferro_linearize::MAX_TXS;
use ferro_pool::{Accepted, Member, Refusal};
use ferro_wire::Moment;

use super::refused::Refused;
use super::request::{LadderVerdict, Request};
use crate::ladder::goal::Goal;
use crate::record::Submitter;
use crate::{CallId, Memo, Reply};

/// Remembers refused parents, and adds them to the calls that spend them.
#[derive(Debug)]
pub(crate) struct Pairing {
    /// Whose calls it serves.
    submitter: Submitter,
    /// Whether every lone transaction goes by courier, paired or not.
    couriers_all: bool,
    pub(super) refused: Refused,
    /// The calls whose replies matter here. The RPC server bounds how many are open.
    open: BTreeMap<CallId, OpenCall>,
}

#[derive(Debug)]
struct OpenCall {
    /// Its package, or a ladder's parents.
    txs: Vec<Tx>,
    /// A ladder's verdict is on those and one of these.
    rungs: Vec<Tx>,
    /// Whether to remember those if the call is refused for its fee.
    is_payment: bool,
    /// How many parents were put in front of the caller's transactions.
    added: usize,
}

/// A call, with the remembered transactions that it spends.
pub(crate) struct Paired {
    pub request: Request,
    /// Those that only some rungs of a ladder descend from, and that so cannot be among its parents.
    pub ancestors: Vec<Tx>,
    /// Whether it came by `sendrawtransaction`.
    pub is_lone: bool,
    pub submitter: Submitter,
    pub memo: Option<Arc<Memo>>,
}

impl Pairing {
    pub fn new(submitter: Submitter, couriers_all: bool, seed: u64) -> Self {
        // Nobody can tell which of a stranger's transactions are rescues.
        let couriers_all = couriers_all || !submitter.is_named();
        Self { submitter, couriers_all, refused: Refused::new(seed), open: BTreeMap::new() }
    }

    /// Adds to a call what is remembered now. It may be paired again, until its reply.
    pub fn pair(
        &mut self,
        id: CallId,
        mut request: Request,
        chain: &dyn ChainView,
        now: Moment,
    ) -> Paired {
        self.refused.forget_expired(now);
        let submitter = self.submitter;
        let (mut is_payment, mut ancestors, mut rungs) = (false, Vec::new(), Vec::new());
        let (added, txs) = match &mut request {
            Request::Submit(submission) => {
                let added =
                    put_in_front(self.ancestors_of(&submission.txs, chain), &mut submission.txs);
                // Only `sendrawtransaction` does without the courier.
                is_payment = !submission.by_courier;
                submission.by_courier |= added > 0 || self.couriers_all;
                (added, submission.txs.clone())
            }
            Request::Ladder(ladder) => {
                ancestors =
                    self.ancestors_of(&[&*ladder.parents, &ladder.children].concat(), chain);
                let mut shared = ancestors.clone();
                for rung in (0..ladder.children.len()).filter(|_| !ancestors.is_empty()) {
                    let own = self.ancestors_of(&ladder.package(rung), chain);
                    shared.retain(|tx| own.contains(tx));
                }
                ancestors.retain(|tx| !shared.contains(tx));
                // A parent that came in another call is no goal.
                ladder.rung_is_goal |= !shared.is_empty()
                    && Goal::of(&ladder.parents, &ladder.children, false, chain) == Goal::Rung;
                let added = put_in_front(shared, &mut ladder.parents);
                rungs.clone_from(&ladder.children);
                (added, ladder.parents.clone())
            }
            Request::Abandon(_) | Request::Import(_) => {
                return Paired { request, ancestors, is_lone: false, submitter, memo: None };
            }
        };
        let is_lone = is_payment && txs.len() == added + 1;
        self.open.insert(id, OpenCall { txs, rungs, is_payment, added });
        Paired { request, ancestors, is_lone, submitter, memo: None }
    }

    /// The same, for a package that is only to be judged.
    pub fn pair_test(&mut self, id: CallId, txs: &mut Vec<Tx>, chain: &dyn ChainView, now: Moment) {
        self.refused.forget_expired(now);
        let added = put_in_front(self.ancestors_of(txs, chain), txs);
        self.open
            .insert(id, OpenCall { txs: txs.clone(), rungs: Vec::new(), is_payment: false, added });
    }

    /// Makes a verdict speak of the caller's own transactions, and notes a refusal for fee.
    pub fn handle_reply(
        &mut self,
        id: CallId,
        reply: &mut Reply,
        known: impl Fn(&Tx) -> Option<Member>,
        now: Moment,
    ) {
        let Some(OpenCall { mut txs, rungs, is_payment, added }) = self.open.remove(&id) else {
            return;
        };
        let verdict = match reply {
            Reply::Judged(verdict) => verdict,
            Reply::Ladder(Ok(LadderVerdict { verdict, rung })) => {
                txs.extend(rungs.get(*rung).cloned());
                verdict
            }
            _ => return,
        };
        match verdict {
            Ok(accepted) => hide_first(accepted, added),
            Err(refusal) => {
                spare_known(refusal, &txs[added..], known);
                if is_payment && refusal.reason.is_fee() {
                    // The pool checks a client's witnesses before its fees.
                    txs.into_iter().for_each(|tx| self.refused.remember(tx, true, now));
                }
            }
        }
    }

    /// The remembered, unconfirmed ancestors of `txs`, furthest first. It stops once the package is
    /// too large to be accepted.
    pub fn ancestors_of(&self, txs: &[Tx], chain: &dyn ChainView) -> Vec<Tx> {
        if self.refused.is_empty() || txs.len() > 2 * MAX_TXS {
            return Vec::new();
        }
        let mut family: Vec<&Tx> = txs.iter().collect();
        let (own, mut next) = (family.len(), 0);
        while let Some(&tx) = family.get(next) {
            for parent in tx.outpoints().filter_map(|spent| self.refused.get(&spent.txid)) {
                if family.len() - own < MAX_TXS
                    && family.iter().all(|known| known.txid() != parent.txid())
                    && chain.confirmed_height(&parent.txid()).is_none()
                {
                    family.push(parent);
                }
            }
            next += 1;
        }
        family[own..].iter().rev().copied().cloned().collect()
    }
}

/// Returns how many were added.
fn put_in_front(parents: Vec<Tx>, txs: &mut Vec<Tx>) -> usize {
    let added = parents.len();
    txs.splice(..0, parents);
    added
}

/// Lists the members that a refusal does not concern, if that leaves any to bear it.
fn spare_known(refusal: &mut Refusal, txs: &[Tx], known: impl Fn(&Tx) -> Option<Member>) {
    if (2..=MAX_TXS).contains(&txs.len()) {
        let blameless = txs.iter().filter(|tx| refusal.culprit != Some(tx.txid()));
        let known = BTreeMap::from_iter(blameless.filter_map(|tx| Some((tx.wtxid(), known(tx)?))));
        if txs.iter().any(|tx| !known.contains_key(&tx.wtxid())) {
            refusal.known = Some(known.into());
        }
    }
}

/// Makes a verdict describe the package without its first `count` members.
fn hide_first(accepted: &mut Accepted, count: usize) {
    accepted.members.drain(..count);
    for member in &mut accepted.members {
        let mates = member.chunk_mates.iter().filter_map(|mate| mate.checked_sub(count));
        member.chunk_mates = mates.collect();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use ferro_chain::MemoryView;
    use ferro_chain::wallet::{TxBuilder, Utxo};
    use ferro_pool::Reason;

    use super::*;
    use crate::Submission;
    use crate::calls::refused::MAX_BYTES;

    /// Sends `tx` alone at second `at_s`, has it refused, and returns what the node was asked.
    fn refuse(pairing: &mut Pairing, tx: &Tx, reason: Reason, at_s: u64) -> Submission {
        let now = Moment::START + Duration::from_secs(at_s);
        let submission = Submission { txs: vec![tx.clone()], max_feerate: None, by_courier: false };
        let paired = pairing.pair(CallId(0), Request::Submit(submission), &MemoryView::new(), now);
        pairing.handle_reply(
            CallId(0),
            &mut Reply::Judged(Err(Refusal::new(reason, ""))),
            |_| None,
            now,
        );
        let Request::Submit(submission) = paired.request else { unreachable!() };
        submission
    }

    fn child_of(parent: &Tx) -> Tx {
        TxBuilder::new([Utxo::of(parent, 0)]).build()
    }

    #[test]
    fn only_a_refusal_for_fee_is_remembered_and_only_for_ten_minutes() {
        let parent = TxBuilder::new([Utxo::genesis(0)]).build();
        let cases =
            [(Reason::MinRelayFee, 600, 2), (Reason::MinRelayFee, 601, 1), (Reason::Dust, 0, 1)];
        for (reason, later_s, size) in cases {
            let mut pairing = Pairing::new(Submitter::WALLET, false, 1);
            assert!(!refuse(&mut pairing, &parent, reason, 0).by_courier);
            let asked = refuse(&mut pairing, &child_of(&parent), Reason::Dust, later_s);
            assert_eq!((asked.txs.len(), asked.by_courier), (size, size > 1));
        }
    }

    #[test]
    fn a_chain_of_refusals_comes_together_parents_first() {
        let mut pairing = Pairing::new(Submitter::WALLET, false, 1);
        let mut chain = vec![TxBuilder::new([Utxo::genesis(0)]).build()];
        for at_s in [0, 500, 1_000] {
            let last = chain.last().unwrap();
            assert_eq!(refuse(&mut pairing, last, Reason::MempoolMinFee, at_s).txs, chain);
            chain.push(child_of(last));
        }
    }

    #[test]
    fn memory_is_bounded_and_the_newest_stays() {
        let mut pairing = Pairing::new(Submitter::WALLET, false, 1);
        let large = |coin| TxBuilder::new([Utxo::genesis(coin)]).pad(90_000).build();
        for coin in 0..200 {
            refuse(&mut pairing, &large(coin), Reason::MinRelayFee, coin.into());
            assert!(pairing.refused.bytes() <= MAX_BYTES);
        }
        assert_eq!(refuse(&mut pairing, &child_of(&large(0)), Reason::Dust, 200).txs.len(), 1);
        assert_eq!(refuse(&mut pairing, &child_of(&large(199)), Reason::Dust, 200).txs.len(), 2);
    }
}
