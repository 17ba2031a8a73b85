//! A package must pay to replace the saved ones that this pool lacks, as if it had them.
//!
//! A full relay saves and sends on what beats the going price, so the builders hold records that its own pool
//! does not. After a start or a reorganization, and on a group's new leader, any pool lacks some for a moment.
//! So a package that meets one is judged again, by [a pool with room](crate::outside::roomy).

use ferro_pool::{BidAccepted, Refusal};

use super::fee_cap;
use crate::StorageError;
use crate::context::{ClientPackage, Context};
use crate::outside::roomy::Trial;
use crate::reconciler::Reconciler;
use crate::record::Record;

/// A package that both pools take.
pub(super) struct Passed {
    pub verdict: BidAccepted,
    /// What it pays beyond all that it replaces.
    pub gain_sat: u64,
}

/// Judges a client's package, with a quote that satisfies both pools, and changes nothing.
pub(super) fn test(
    package: &ClientPackage,
    reconciler: &Reconciler,
    cx: &mut Context<'_>,
) -> Result<Result<Passed, Refusal>, StorageError> {
    let passed = match test_uncapped(package, reconciler, cx)? {
        Ok(passed) => passed,
        Err(refusal) => return Ok(Err(fee_cap::explain(refusal, package, cx))),
    };
    let objection = fee_cap::objection(
        package,
        (&passed.verdict.accepted, passed.gain_sat),
        cx,
        |package, cx| Ok(test_uncapped(package, reconciler, cx)?.is_ok()),
    );
    Ok(objection?.map_or(Ok(passed), Err))
}

fn test_uncapped(
    package: &ClientPackage,
    reconciler: &Reconciler,
    cx: &mut Context<'_>,
) -> Result<Result<Passed, Refusal>, StorageError> {
    let own = cx.test_package(package);
    let own = own.map(|verdict| Passed { gain_sat: verdict.accepted.fee_gain_sat(), verdict });
    let may_replace = match &own {
        _ if package.is_behind_all => false,
        Ok(passed) => passed.verdict.accepted.has_added(),
        Err(refusal) => refusal.reason.is_fee(),
    };
    if !may_replace {
        return Ok(own);
    }
    if let Err(refusal @ Refusal { shortfall_sat: Some(own_sat), .. }) = &own
        && !with_trial(package, reconciler, |trial| trial.may_replace(cx))
    {
        let shortfall_sat = with_trial(package, reconciler, |trial| trial.quote(*own_sat, cx))?;
        return Ok(Err(Refusal { shortfall_sat, ..refusal.clone() }));
    }
    Ok(
        match with_trial(package, reconciler, |trial| {
            trial.verdict_withholding(package.withheld_sat, cx)
        })? {
            None => own,
            Some(Ok(verdict)) => {
                // What the builders hold has no quote.
                let quote =
                    |own: &Refusal| own.shortfall_sat.filter(|_| verdict.accepted.has_added());
                own.map(|own| Passed { gain_sat: verdict.accepted.fee_gain_sat(), ..own })
                    .map_err(|own| Refusal { shortfall_sat: quote(&own), ..own })
            }
            Some(Err(refusal)) if own.as_ref().is_err_and(|own| asks_the_same(own, &refusal)) => {
                own
            }
            Some(Err(refusal)) => {
                let own_sat = own.err().map_or(Some(0), |own| own.shortfall_sat);
                let shortfall_sat =
                    refusal.shortfall_sat.zip(own_sat).map(|(other, own)| other.max(own));
                Err(Refusal { shortfall_sat, ..refusal })
            }
        },
    )
}

/// The same, and admits it if this pool has room. Rivals may have come since its test, during its write. If they
/// cannot be read, that test stands.
pub(super) fn submit(
    package: &ClientPackage,
    reconciler: &Reconciler,
    cx: &mut Context<'_>,
) -> Result<BidAccepted, Refusal> {
    refusal(package, reconciler, cx).map_or_else(|| cx.submit_package(package), Err)
}

/// What [`test()`] objects to a package that may have such rivals.
pub(super) fn refusal(
    package: &ClientPackage,
    reconciler: &Reconciler,
    cx: &mut Context<'_>,
) -> Option<Refusal> {
    with_trial(package, reconciler, |trial| trial.may_replace(cx)).then_some(())?;
    test_uncapped(package, reconciler, cx).ok()?.err()
}

/// Whether any rung of a ladder may have such rivals.
pub(super) fn may_meet_rivals(ladder: &Record, reconciler: &Reconciler, cx: &Context<'_>) -> bool {
    let rungs = ClientPackage::new(ladder.submitted_txs().cloned().collect(), Vec::new(), None);
    with_trial(&rungs.sent_by(ladder.submitter), reconciler, |trial| trial.may_replace(cx))
}

fn asks_the_same(own: &Refusal, other: &Refusal) -> bool {
    own.shortfall_sat == other.shortfall_sat
        && other.conflicts.iter().all(|txid| own.conflicts.contains(txid))
}

fn with_trial<T>(
    ClientPackage { txs, ancestors, caller, .. }: &ClientPackage,
    Reconciler { records, ladders, .. }: &Reconciler,
    ask: impl FnOnce(Trial<'_>) -> T,
) -> T {
    ask(Trial { txs, ancestors, caller: *caller, records, rung_of: &|slot| ladders.shown(slot) })
}
