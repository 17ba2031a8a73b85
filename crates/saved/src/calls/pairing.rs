//! Serves wallets that send a parent and its child one at a time (`docs/spec.md` §4).
//!
//! Such a wallet's parent is refused for its fee, and its child would then be refused for a missing
//! input. So what was refused for fee alone is remembered, and its owner's later call that spends it becomes a
//! package with it. The rest of the node sees only that package, and the caller only its own part.

use std::collections::BTreeMap;
use std::sync::Arc;

use ferro_chain::Tx;
use ferro_linearize::MAX_TXS;
use ferro_pool::blockers::Subject;
use ferro_pool::{Accepted, Member, Refusal};

use super::remembered::Remembered;
use super::request::{LadderVerdict, Request};
use crate::ancestors::pooled_tx;
use crate::context::Context;
use crate::reconciler::Reconciler;
use crate::record::Submitter;
use crate::status::spendable;
use crate::{CallId, Memo, Reply};

/// Remembers refused parents, and adds them to the calls that spend them.
#[derive(Debug)]
pub(crate) struct Pairing {
    /// Whether every lone transaction goes by courier, paired or not.
    couriers_all: bool,
    pub(super) remembered: Remembered,
    /// The calls whose replies matter here. The RPC server bounds how many are open.
    open: BTreeMap<CallId, OpenCall>,
}

#[derive(Debug)]
struct OpenCall {
    submitter: Submitter,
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
    /// How many of the others come before the caller's own.
    pub added: usize,
    /// Whether it came by `sendrawtransaction`.
    pub is_lone: bool,
    pub submitter: Submitter,
    pub memo: Option<Arc<Memo>>,
}

impl Pairing {
    pub fn new(couriers_all: bool) -> Self {
        Self { couriers_all, remembered: Remembered::default(), open: BTreeMap::new() }
    }

    /// Adds to a call what is remembered now. It may be paired again, until its reply.
    pub fn pair(
        &mut self,
        (id, submitter): (CallId, Submitter),
        mut request: Request,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Paired {
        self.remembered.forget_expired(cx.clock.now);
        let ancestors_of = |txs: &[Tx]| self.ancestors_of(txs, submitter, reconciler, cx);
        let (mut is_payment, mut ancestors, mut rungs) = (false, Vec::new(), Vec::new());
        let (added, txs) = match &mut request {
            Request::Submit(submission) => {
                let added = put_in_front(ancestors_of(&submission.txs), &mut submission.txs);
                // Only `sendrawtransaction` does without the courier.
                is_payment = !submission.by_courier;
                // Nobody can tell which of a stranger's transactions are rescues.
                submission.by_courier |= added > 0 || self.couriers_all || !submitter.is_named();
                (added, submission.txs.clone())
            }
            Request::Ladder(ladder) => {
                ancestors = ancestors_of(&[&*ladder.parents, &ladder.children].concat());
                let mut shared = ancestors.clone();
                for rung in (0..ladder.children.len()).filter(|_| !ancestors.is_empty()) {
                    let own = ancestors_of(&ladder.package(rung));
                    shared.retain(|tx| own.contains(tx));
                }
                ancestors.retain(|tx| !shared.contains(tx));
                let added = put_in_front(shared, &mut ladder.parents);
                rungs.clone_from(&ladder.children);
                (added, ladder.parents.clone())
            }
            Request::Abandon(_) | Request::Import(_) => {
                return Paired {
                    request,
                    ancestors,
                    added: 0,
                    is_lone: false,
                    submitter,
                    memo: None,
                };
            }
        };
        let is_lone = is_payment && txs.len() == added + 1;
        self.open.insert(id, OpenCall { submitter, txs, rungs, is_payment, added });
        Paired { request, ancestors, added, is_lone, submitter, memo: None }
    }

    /// The same, for a package that is only to be judged.
    pub fn pair_test(
        &mut self,
        (id, submitter): (CallId, Submitter),
        txs: &mut Vec<Tx>,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) {
        self.remembered.forget_expired(cx.clock.now);
        let added = put_in_front(self.ancestors_of(txs, submitter, reconciler, cx), txs);
        let (txs, rungs) = (txs.clone(), Vec::new());
        self.open.insert(id, OpenCall { submitter, txs, rungs, is_payment: false, added });
    }

    /// Makes a verdict speak of the caller's own transactions, and notes a refusal for fee.
    pub fn handle_reply(&mut self, id: CallId, reply: &mut Reply, cx: &Context<'_>) {
        let Some(OpenCall { submitter, mut txs, rungs, is_payment, added }) = self.open.remove(&id)
        else {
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
                let (own, known) = (&txs[added..], |tx: &Tx| cx.pool.known_member(tx, cx.chain));
                spare_known(refusal, own, known);
                if is_payment && refusal.reason.is_fee() {
                    // The pool checks a client's witnesses before its fees, but none of a member that it knows.
                    for tx in own.iter().filter(|tx| known(tx).is_none()) {
                        self.remembered.remember(submitter, tx.clone(), true, cx.clock.now);
                    }
                }
            }
        }
    }

    /// The unconfirmed ancestors of `txs` that `owner` was refused, furthest first. It stops once the package is
    /// too large to be accepted.
    pub fn ancestors_of(
        &self,
        txs: &[Tx],
        owner: Submitter,
        reconciler: &Reconciler,
        cx: &Context<'_>,
    ) -> Vec<Tx> {
        let refused = self.remembered.of(owner).filter(|_| txs.len() <= 2 * MAX_TXS);
        let Some(refused) = refused else { return Vec::new() };
        let mut family = Vec::from_iter(txs.iter().map(|tx| (tx, true)));
        let (own, mut next) = (family.len(), 0);
        while let Some(&(tx, _)) = family.get(next) {
            for (parent, is_proven) in tx.outpoints().filter_map(|spent| refused.get(&spent.txid)) {
                if family.len() - own < MAX_TXS
                    && family.iter().all(|(known, _)| known.txid() != parent.txid())
                    && cx.chain.confirmed_height(&parent.txid()).is_none()
                {
                    family.push((parent, is_proven));
                }
            }
            next += 1;
        }
        let best = |&(tx, is_proven): &(&Tx, bool)| {
            let twin = spendable_twin(tx, reconciler, cx);
            twin.filter(|twin| !is_proven || twin.weight() < tx.weight())
                .unwrap_or_else(|| tx.clone())
        };
        family[own..].iter().rev().map(best).collect()
    }
}

/// The valid twin of a remembered transaction that a call could spend without it. Strangers are one owner, so the
/// remembered witness may be a counterparty's, and must leave no child worse off.
fn spendable_twin(tx: &Tx, reconciler: &Reconciler, cx: &Context<'_>) -> Option<Tx> {
    let (txid, records) = (tx.txid(), &reconciler.records);
    pooled_tx(cx.pool, &txid).or_else(|| {
        let twin = spendable(reconciler, txid, cx.pool, cx.chain).ok()?.into_iter().next()?;
        let holders = records.catalog.candidates(Subject::Tx(txid)).filter(|(_, it)| it.is_open());
        let mut holders = holders.filter_map(|(slot, _)| records.get(slot).ok());
        holders.any(|it| it.is_verified && it.find(&txid) == Some(&twin)).then_some(twin)
    })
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
