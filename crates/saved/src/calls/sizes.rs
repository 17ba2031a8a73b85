//! Turns away a call that is too large, before it claims a coin or has a signature verified.

use ferro_chain::Tx;
use ferro_pool::{Reason, Refusal};

use super::request::{LadderSubmission, LadderVerdict, Request};
use crate::Reply;
use crate::context::{ClientPackage, Context};
use crate::ladder::vetting::BadLadder;
use crate::limits;
use crate::record::MAX_RUNGS;

/// The reply to a call that is too large. An import was measured when it was decoded.
pub(super) fn refuse(request: &Request, cx: &mut Context<'_>) -> Option<Reply> {
    match request {
        Request::Submit(submission) => refuse_package(&submission.txs, cx),
        Request::Ladder(ladder) => refuse_ladder(ladder, cx),
        Request::Abandon(_) | Request::Import(_) => None,
    }
}

pub(super) fn refuse_package(txs: &[Tx], cx: &mut Context<'_>) -> Option<Reply> {
    let vbytes: u64 = txs.iter().map(|tx| u64::from(tx.vsize())).sum();
    let limits = cx.pool.limits();
    if txs.len() <= limits.package_txs && vbytes <= limits.package_vbytes.into() {
        return None;
    }
    // The pool measures a package first, and has the reasons. It passes a lone one that is confirmed.
    let refusal = cx.test_package(&ClientPackage::new(txs.to_vec(), Vec::new(), None)).err()?;
    Some(Reply::Judged(Err(refusal)))
}

fn refuse_ladder(ladder: &LadderSubmission, cx: &Context<'_>) -> Option<Reply> {
    if !(1..=MAX_RUNGS).contains(&ladder.children.len()) {
        return Some(Reply::Ladder(Err(BadLadder::Length)));
    }
    let refusal = if ladder.parents.len() >= cx.pool.limits().package_txs {
        let detail = format!("it has {} parents", ladder.parents.len());
        Refusal::new(Reason::PackageTooManyTransactions, detail)
    } else {
        limits::check_txs(ladder.parents.iter().chain(&ladder.children)).err()?.into()
    };
    Some(Reply::Ladder(Ok(LadderVerdict { rung: 0, verdict: Err(refusal) })))
}
