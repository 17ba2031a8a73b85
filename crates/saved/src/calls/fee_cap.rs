//! Refuses a fee that must be a mistake (`docs/spec.md` §5). Every interface gets its fee cap here.
//!
//! It is asked once, when a call is judged. What is saved by then stays so if its conflicts go.

use ferro_chain::Tx;
use ferro_linearize::FeeRate;
use ferro_pool::{Accepted, MemberOutcome, Reason, Refusal};
use ferro_relay::childless;

use super::request::FeeCap;
use crate::StorageError;
use crate::context::{ClientPackage, Context};

/// Bitcoin Core's.
const LEAST_DEFAULT_CAP: FeeRate = FeeRate::new(10_000, 1);
const TIMES_THE_GOING_PRICE: i64 = 100;

/// The objection to a package that is otherwise accepted, and that pays `gain_sat` more than its conflicts.
/// `would_pass` judges it again.
pub(super) fn objection(
    package: &ClientPackage,
    (accepted, gain_sat): (&Accepted, u64),
    cx: &mut Context<'_>,
    would_pass: impl FnOnce(&ClientPackage, &mut Context<'_>) -> Result<bool, StorageError>,
) -> Result<Option<Refusal>, StorageError> {
    match package.max_feerate {
        None => Ok(None),
        Some(FeeCap::EachTx(cap)) => {
            let members = package.txs.iter().zip(&accepted.members);
            let new = members.filter(|(_, member)| member.standing == MemberOutcome::Added);
            Ok(over_own(new.map(|(tx, member)| (tx, member.fee_sat)), cap))
        }
        Some(FeeCap::Default) => {
            let Some(refusal) = over_default(accepted, gain_sat, cx) else { return Ok(None) };
            // A rival's feerate can call for far more than its fee. A quote is exact, so half of it never does.
            let halved = ClientPackage { withheld_sat: gain_sat / 2, ..package.clone() };
            Ok(would_pass(&halved, cx)?.then_some(refusal))
        }
    }
}

/// The objection to the fee that no conflict explains. Pooled ancestors that it pays for count as part of it.
fn over_default(accepted: &Accepted, gain_sat: u64, cx: &Context<'_>) -> Option<Refusal> {
    let members = || accepted.members.iter();
    let unconfirmed = members().filter(|member| member.standing != MemberOutcome::Confirmed);
    let chunks = members().filter_map(|member| Some(member.chunk_feerate?.size));
    let vbytes = chunks.fold(unconfirmed.map(|member| member.vsize).sum(), u32::max);
    let FeeRate { fee, size } = cx.going_price.higher(cx.saving_price);
    let cap =
        FeeRate::new(fee.saturating_mul(TIMES_THE_GOING_PRICE), size).higher(LEAST_DEFAULT_CAP);
    (gain_sat > 0 && FeeRate::new(gain_sat.cast_signed(), vbytes).cmp_rate(cap).is_gt()).then(|| {
        let detail = format!(
            "it pays {gain_sat} sat more than its conflicts for {vbytes} vbytes, over the {} sat/vB that \
             are allowed without a maxfeerate",
            cap.fee / i64::from(cap.size)
        );
        Refusal::new(Reason::MaxFeeExceeded, detail)
    })
}

fn over_own<'a>(mut new: impl Iterator<Item = (&'a Tx, u64)>, cap: FeeRate) -> Option<Refusal> {
    let (tx, fee_sat) = new.find(|(tx, fee_sat)| is_over(tx, *fee_sat, cap))?;
    let detail = format!("it pays {fee_sat} sat for {} vbytes, over its maxfeerate", tx.vsize());
    Some(Refusal { culprit: Some(tx.txid()), ..Refusal::new(Reason::MaxFeeExceeded, detail) })
}

/// What to tell a caller who is refused. If it lacks only fee, its own cap may be in the way.
pub(super) fn explain(
    mut refusal: Refusal,
    ClientPackage { txs, ancestors, max_feerate, .. }: &ClientPackage,
    cx: &Context<'_>,
) -> Refusal {
    let Some(FeeCap::EachTx(cap)) = max_feerate.filter(|_| refusal.reason.is_fee()) else {
        return refusal;
    };
    let mut family = txs.clone();
    family
        .extend(ancestors.iter().filter(|it| txs.iter().all(|tx| tx.txid() != it.txid())).cloned());
    let fees_sat = cx.pool.fees_sat(&family, cx.chain).unwrap_or_default();
    let new = || txs.iter().zip(fees_sat.clone()).filter(|(tx, _)| !cx.pool.contains(&tx.txid()));
    if let Some(refusal) = over_own(new(), cap) {
        return refusal;
    }
    let (payers, quote_sat) = (childless(txs), refusal.shortfall_sat.unwrap_or(0));
    if new().any(|(tx, sat)| payers.contains(&tx.txid()) && is_over(tx, sat + quote_sat, cap)) {
        refusal.detail.push_str(". Paying the quote needs a higher maxfeerate, or none");
    }
    refusal
}

fn is_over(tx: &Tx, fee_sat: u64, cap: FeeRate) -> bool {
    FeeRate::new(fee_sat.cast_signed(), tx.vsize()).cmp_rate(cap).is_gt()
}
