//! Submitting one package to the pool, with the relatives that give it the best chance.

use ferro_chain::{Tx, Txid};
use ferro_pool::{Accepted, Options, Pool, Reason, Refusal, Sender, SignatureCheck};
use ferro_wire::gossip::Scope;

use super::candidate::Candidate;
use super::payers::Payers;
use super::relatives::{MAX_PACKAGE_TXS, grow};
use super::unpaid::Unpaid;
use super::{Context, Origin};

/// Once a package has taken this much work, about 2 ms, it is not tried in any other way.
/// Otherwise one more member would double the longest turn that a stranger can cause.
const SECOND_TRY_OPS: u64 = 130_000;

/// Judges a candidate. Its members may change, and then the answer is about those that it has. If only signatures
/// are unverified, their check comes with it.
pub(super) fn judge(
    candidate: &mut Candidate,
    unpaid: &Unpaid,
    payers: &Payers,
    quote_ops: u64,
    cx: &mut Context<'_>,
) -> (Result<Accepted, Refusal>, Option<SignatureCheck>) {
    let mut check = None;
    let mut answer = try_each_way(candidate, unpaid, quote_ops, &mut check, cx);
    let is_carried = matches!(candidate.origin, Origin::Carried(..));
    let may_pay = is_carried
        && answer.as_ref().is_err_and(|refusal| payers.may_pay(&candidate.txs, refusal, cx.pool));
    let wants_proof = candidate.is_to_carry || may_pay;
    if wants_proof {
        answer = answer.map_err(|refusal| prove(candidate, refusal, cx));
    }
    candidate.pays = may_pay && candidate.is_proven;
    let without_verdict = || match answer.as_ref().err()? {
        refusal if wants_proof && refusal.reason == Reason::Unverified => {
            cx.pool.signature_check(&candidate.txs, cx.view)
        }
        refusal => cx.pool.signature_check_for(refusal, &candidate.txs, cx.view),
    };
    let check = check.or_else(without_verdict);
    (answer, check)
}

/// `check` gets that of the last submission.
fn try_each_way(
    candidate: &mut Candidate,
    unpaid: &Unpaid,
    quote_ops: u64,
    check: &mut Option<SignatureCheck>,
    cx: &mut Context<'_>,
) -> Result<Accepted, Refusal> {
    let (unix_s, sender) = (cx.clock.unix_s().into(), Sender::Peer { quote_ops });
    // Otherwise whoever is first with a heavier twin would set a wallet's feerate at this builder.
    let swaps_unpaid = candidate.origin.is_parcel() && !candidate.is_to_carry;
    let options = Options { unix_s, sender, swaps_unpaid, ..Options::default() };
    let (start_ops, mut may_grow) = (cx.pool.metered_ops(), true);
    loop {
        let answer;
        (answer, *check) = cx.pool.submit_or_check(&candidate.txs, cx.view, options);
        let refusal = match answer {
            Err(refusal) => refusal,
            accepted => return accepted,
        };
        if candidate.is_to_carry || cx.pool.metered_ops() - start_ops >= SECOND_TRY_OPS {
            return Err(refusal);
        }
        if may_grow && add_relatives(candidate, &refusal, unpaid, cx.pool) {
            continue;
        }
        // Relatives that a peer sent to help may be the trouble.
        let may_shrink = matches!(candidate.origin, Origin::Gossip(_))
            && refusal.reason != Reason::Unverified
            && invalid_member(&refusal).is_none_or(|culprit| !candidate.was_sent(culprit))
            && (2..=MAX_PACKAGE_TXS).contains(&candidate.txs.len());
        if !(may_shrink && candidate.keep_only_ancestors()) {
            return Err(refusal);
        }
        may_grow = false;
    }
}

/// Finds whether a refused package is good enough to carry. Its signatures go before any other refusal.
fn prove(candidate: &mut Candidate, refusal: Refusal, cx: &mut Context<'_>) -> Refusal {
    let is_about_witnesses =
        |refusal: &Refusal| matches!(refusal.reason, Reason::Unverified | Reason::ScriptFailed);
    if is_about_witnesses(&refusal) || invalid_member(&refusal).is_some() {
        return refusal;
    }
    let proof = cx.pool.prove_each(&candidate.txs, cx.view);
    candidate.is_proven = proof.is_ok();
    proof.err().filter(is_about_witnesses).unwrap_or(refusal)
}

/// Adds what this node has that could cure `refusal`, and says whether there was any.
fn add_relatives(
    candidate: &mut Candidate,
    refusal: &Refusal,
    unpaid: &Unpaid,
    pool: &Pool,
) -> bool {
    let txs = &mut candidate.txs;
    match (refusal.reason, candidate.origin) {
        (_, origin) if origin.is_parcel() => false,
        // Its members may be connected only through pooled ones, which nobody sends twice.
        (Reason::PackageNotConnected, _) => {
            let parents = |tx: &Tx| tx.outpoints().map(|spent| spent.txid).collect();
            grow(txs, parents, |txid| pool.tx(pool.key_of(txid)?))
        }
        (Reason::MissingInputs, _) => unpaid.add_ancestors(txs),
        // Children may pay for a parent only together.
        (reason, Origin::Fork) => reason.is_fee() && unpaid.add_relatives(txs),
        _ => false,
    }
}

/// The member that is invalid on every node. A fault of the whole package is nobody's, since we may
/// have put the package together ourselves.
pub(super) fn invalid_member(refusal: &Refusal) -> Option<Txid> {
    refusal.culprit.filter(|_| refusal.reason.sender_is_to_blame())
}

/// Which relatives could change a refusal. A transaction with none is judged on its own bytes. For
/// any other, a peer may hold better.
pub(super) fn lacking(txs: &[Tx], refusal: &Refusal, pool: &Pool) -> Option<Scope> {
    let has_pooled_parent = |tx: &Tx| tx.outpoints().any(|spent| pool.contains(&spent.txid));
    if refusal.missing.is_empty() && txs.len() == 1 && !has_pooled_parent(&txs[0]) {
        None
    } else if refusal.reason.is_fee() {
        Some(Scope::Cluster)
    } else {
        Some(Scope::Ancestors)
    }
}
