//! A package must pay to replace the saved ones that this pool lacks, as if it had them.
//!
//! A full relay saves and sends on what beats the going price, so the builders hold records that its own pool
//! does not. After a start or a reorganization, and on a group's new leader, any pool lacks some for a moment.
//! So a package that meets one is judged again, by a small pool that has room for it and its relatives.

use std::collections::BTreeSet;
use std::sync::Arc;

use ferro_chain::{StandInVerifier, Tx};
use ferro_pool::blockers::Subject;
use ferro_pool::{Bid, BidAccepted, Limits, Options, Pool, Reason, Refusal, SatRate};
use ferro_relay::connected_parts;

use super::relations::readable;
use crate::StorageError;
use crate::catalog::{Catalog, RecordSlot};
use crate::chain_status::RungOutlook;
use crate::context::{ClientPackage, Context};
use crate::reconciler::Reconciler;
use crate::record::RecordKind;
use crate::siblings::{may_be_kept_out, paying_siblings};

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
    let own = cx.test_package(package);
    let own = own.map(|verdict| Passed { gain_sat: verdict.accepted.fee_gain_sat(), verdict });
    let may_replace = match &own {
        _ if package.is_behind_all => false,
        Ok(passed) => passed.verdict.accepted.has_added(),
        Err(refusal) => refusal.reason.is_fee(),
    };
    let rivals = if may_replace { unpooled_rivals(package, reconciler, cx)? } else { Vec::new() };
    if rivals.is_empty() {
        return Ok(own);
    }
    let mut pool = pool_with(&rivals, package, cx);
    // Its own pool has ruled on its witnesses.
    let txs = Vec::from_iter(package.txs.iter().map(|tx| pool.twin_of(tx).unwrap_or(tx).clone()));
    let bid = Bid { txs: &txs, ancestors: &package.ancestors, going_price: None };
    Ok(match pool.test_bid(bid, cx.chain, Options { quote: true, ..unchecked() }) {
        Ok(verdict) => own.map(|own| Passed { gain_sat: verdict.accepted.fee_gain_sat(), ..own }),
        Err(refusal)
            if matches!(refusal.reason, Reason::InsufficientFee | Reason::ReplacementFailed) =>
        {
            let own_sat = own.err().map_or(Some(0), |own| own.shortfall_sat);
            let shortfall_sat =
                refusal.shortfall_sat.zip(own_sat).map(|(other, own)| other.max(own));
            Err(Refusal { shortfall_sat, ..refusal })
        }
        // No fee would help, and the builders may well have less than that pool.
        Err(_) => own,
    })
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
    candidates(package, &reconciler.records.catalog, cx).first()?;
    test(package, reconciler, cx).ok()?.err()
}

/// The families of saved transactions that `package` may replace, and that this pool or the builders would take.
/// The earliest comes first.
fn unpooled_rivals(
    package: &ClientPackage,
    Reconciler { records, ladders, .. }: &Reconciler,
    cx: &mut Context<'_>,
) -> Result<Vec<Vec<Tx>>, StorageError> {
    let mut families = Vec::new();
    for slot in
        readable(candidates(package, &records.catalog, cx), &records.catalog).into_iter().rev()
    {
        let record = records.get(slot)?;
        let outlook =
            RungOutlook::of(record.txids(ladders.shown(slot)), &record, cx.pool, cx.chain);
        let price =
            if record.kind() == RecordKind::Ladder { cx.rung_price() } else { cx.saving_price };
        for family in
            connected_parts(&outlook.unconfirmed).into_iter().filter(|_| outlook.is_open())
        {
            let mut verdict = cx.dry_run((&family, &[]), record.is_verified, price, false);
            if family.len() > 1 && verdict.as_ref().is_err_and(|refusal| refusal.reason.is_fee()) {
                let siblings = paying_siblings(records, &family, cx.pool, cx.chain)?;
                verdict = cx.dry_run((&family, &siblings), record.is_verified, price, false);
            }
            families.extend(verdict.is_ok().then_some(family));
        }
    }
    Ok(families)
}

/// The records that may be out of the pool for no fault of their own, and that have a conflict of `package`.
fn candidates(
    package: &ClientPackage,
    catalog: &Catalog,
    cx: &Context<'_>,
) -> BTreeSet<RecordSlot> {
    let (stats, mut found) = (catalog.stats(), BTreeSet::new());
    if stats.unjudged + stats.waiting + stats.conflicted == 0 {
        return found;
    }
    for tx in
        package.txs.iter().chain(&package.ancestors).filter(|tx| !cx.pool.contains(&tx.txid()))
    {
        found.extend(catalog.double_spenders(tx.txid(), tx.outpoints()));
        // The other children of an unconfirmed version 3 parent are conflicts too.
        for coin in tx.outpoints().filter(|coin| tx.version() == 3 && cx.chain.coin(coin).is_none())
        {
            found.extend(catalog.find(Subject::Tx(coin.txid)).map(|(slot, _)| slot));
        }
    }
    // The block that conflicted a record may just have been undone.
    found.retain(|slot| may_be_kept_out(&catalog[*slot]) || catalog[*slot].is_conflicted());
    found
}

/// A pool with no floor, which has the `rivals`, and what is pooled or saved around them and `package`.
fn pool_with(rivals: &[Vec<Tx>], package: &ClientPackage, cx: &Context<'_>) -> Pool {
    let limits = Limits {
        max_vbytes: u32::MAX.into(),
        min_relay_sat_per_vbyte: SatRate::whole(0),
        ..cx.pool.limits().clone()
    };
    let mut pool = Pool::new(limits, Arc::new(StandInVerifier::new(0)), cx.clock.now.as_micros());
    let all = rivals.iter().flatten().chain(&package.txs).chain(&package.ancestors);
    let touched = all
        .flat_map(Tx::outpoints)
        .flat_map(|coin| [cx.pool.key_of(&coin.txid), cx.pool.spender(&coin)]);
    let mut copied = BTreeSet::new();
    for key in touched.flatten() {
        let cluster = || cx.pool.cluster_of(key).filter_map(|key| cx.pool.tx(key));
        if copied.insert(cluster().next().map(Tx::txid)) {
            _ = pool.submit(&Vec::from_iter(cluster().cloned()), cx.chain, unchecked());
        }
    }
    for family in rivals.iter().chain(&connected_parts(&package.ancestors)) {
        _ = pool.submit(family, cx.chain, unchecked());
    }
    pool
}

fn unchecked() -> Options {
    Options { skip_signatures: true, ..Options::default() }
}
