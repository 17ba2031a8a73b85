//! Pages of what is at risk: the open records by their deadlines, and then the armed ones.

use ferro_chain::{DiskAllowance, OutPoint, Txid};
use ferro_linearize::FeeRate;
use ferro_pool::Refusal;
use ferro_wire::courier::{ParcelId, Priority};

use super::index::Place;
use super::review::{PASSED_PER_SLICE, pooled_feerate};
use super::{Hazard, RiskStats, Warning};
use crate::catalog::RecordSlot;
use crate::chain_status::RungOutlook;
use crate::context::Context;
use crate::reconciler::Reconciler;
use crate::record::PackageId;
use crate::status::why_out;
use crate::{Armed, PackageState, Saved, StorageError, Submitter};

/// A page ends once its records have taken this much [effort](Saved::effort), which is some 5 ms of the main loop.
const MAX_EFFORT: u64 = 10_000;
/// Marks the cursors of armed records.
const ARMED: u128 = 1 << 96;

/// Which page to list.
#[derive(Clone, Copy, Debug)]
pub struct RiskQuery {
    /// The `next` of the page before.
    pub after: Option<u128>,
    /// The most for one page, which may have fewer.
    pub limit: usize,
    /// The account that asks, unless it may see all.
    pub viewer: Option<Submitter>,
}

/// The answer to a [`RiskQuery`].
#[derive(Debug)]
pub struct RiskPage {
    /// The tip that it goes by.
    pub height: u32,
    /// The price that it goes by.
    pub going_price: FeeRate,
    /// How many there are on all pages.
    pub stats: RiskStats,
    /// The worst comes first.
    pub records: Vec<AtRisk>,
    /// Where the rest start, if there may be any. It means the same to every member of a group.
    pub next: Option<u128>,
    /// Whether the node may lack records or blocks, or has yet to look at some records since its start.
    pub may_be_stale: bool,
}

/// One record of a [`RiskPage`].
#[derive(Debug)]
pub struct AtRisk {
    /// The package, or the rung that it shows.
    pub txids: Vec<Txid>,
    /// Whose it is.
    pub submitter: Submitter,
    /// Where it stands.
    pub state: PackageState,
    /// Its label, hazard and deadline.
    pub warning: Warning,
    /// What it pays. For an armed record, the most that it can.
    pub feerate: FeeRate,
    /// What it must add to pay the going price, and to outbid its rivals. Absent if no fee is known to help.
    pub shortfall_sat: Option<u64>,
    /// Why this node's pool would not take it.
    pub refusal: Option<Refusal>,
    /// Present if it is a ladder.
    pub ladder: Option<Rungs>,
    /// The channel that its arming named.
    pub funding: Option<OutPoint>,
    /// The deadline of an armed record, which is counted from its start.
    pub blocks: Option<u32>,
    /// Its name in delivery's hands.
    pub parcel: Option<ParcelId>,
}

/// What a ladder has left.
#[derive(Clone, Copy, Debug)]
pub struct Rungs {
    /// The one that it shows, from 0.
    pub shown: usize,
    /// How many there are.
    pub count: usize,
    /// What the last one pays.
    pub top: Priority,
}

impl RiskQuery {
    /// Reads a `next` that is written in hex.
    pub fn parse_cursor(text: &str) -> Option<u128> {
        u128::from_str_radix(text, 16).ok().filter(|cursor| *cursor <= ARMED | u128::from(u32::MAX))
    }
}

impl Saved {
    /// How much is at risk, if armed records must pay `price`.
    pub fn risk_stats(&self, price: FeeRate, viewer: Option<Submitter>) -> RiskStats {
        let Reconciler { risks, records, ladders, .. } = &self.reconciler;
        let ((at_risk, missed), first) = (risks.counts(viewer), risks.after(None, viewer));
        let worst = first.and_then(|(_, slot)| {
            let record = records.get(slot).ok()?;
            Some((record.txids(ladders.shown(slot)).last()?, record.label()))
        });
        RiskStats {
            at_risk: at_risk + self.watcher.stranded_count(viewer),
            missed,
            armed_under_price: self.watcher.census().count_under(price.into(), viewer),
            held: self.watcher.held_count(viewer),
            nearest_deadline_height: first.and_then(|it| risks.standing(it.1)?.deadline_height),
            worst,
        }
    }

    /// One page. It costs no more among many records than among few.
    pub fn at_risk(
        &mut self,
        RiskQuery { after, limit, viewer }: RiskQuery,
        cx: &mut Context<'_>,
    ) -> Result<RiskPage, StorageError> {
        let (reconciler, price) = (&mut self.reconciler, cx.saving_price);
        if !reconciler.risks.follow_price(price.into(), 4 * PASSED_PER_SLICE, cx.clock.now) {
            reconciler.risks.review_soon();
        }
        let (chain, disk) = (cx.chain, DiskAllowance::new(cx.chain));
        let last_effort = reconciler.records.effort.get() + MAX_EFFORT;
        let (mut records, mut cursor, mut has_room) = (Vec::new(), after, true);
        while cursor < Some(ARMED)
            && let Some((place, slot)) = reconciler.risks.after(cursor.map(place_at), viewer)
        {
            has_room = cursor == after
                || records.len() < limit
                    && reconciler.records.effort.get() < last_effort
                    && disk.is_left(chain);
            if !has_room {
                break;
            }
            cursor = Some(cursor_of(place));
            records.extend(describe(slot, reconciler, cx)?);
        }
        if has_room {
            let start = after.and_then(|it| it.checked_sub(ARMED)).unwrap_or(0) as u32;
            let wanted = (start, limit.saturating_sub(records.len()));
            let (page, hazards) =
                self.watcher.at_risk((price.into(), viewer), wanted, &reconciler.records)?;
            let listed = page.records.iter().zip(hazards);
            records.extend(listed.map(|((armed, _), hazard)| describe_armed(armed, hazard, price)));
            cursor = page.next.map(|slot| ARMED | u128::from(slot));
        }
        let (height, stats) = (cx.tip_height(), self.risk_stats(price, viewer));
        let may_be_stale = self.stats().unjudged > 0 || self.incomplete().is_some();
        Ok(RiskPage { height, going_price: price, stats, records, next: cursor, may_be_stale })
    }
}

/// `None` if a second look finds it safe, or settled.
fn describe(
    slot: RecordSlot,
    reconciler: &mut Reconciler,
    cx: &mut Context<'_>,
) -> Result<Option<AtRisk>, StorageError> {
    reconciler.reassess(slot, cx);
    let (record, rung) = (reconciler.records.get(slot)?, reconciler.ladders.shown(slot));
    let Some(warning) = reconciler.warning_of(slot, &record) else { return Ok(None) };
    let outlook = RungOutlook::of(record.txids(rung), &record, cx.pool, cx.chain);
    let txs = &outlook.unconfirmed;
    if txs.is_empty() && outlook.withheld.is_empty() {
        return Ok(None);
    }
    let refusal = match outlook.dormancy() {
        None if !cx.is_pooled(txs) => why_out(txs, record.is_verified, reconciler, cx)?,
        dormancy => dormancy,
    };
    let feerate = pooled_feerate((&record, rung), txs, cx)
        .unwrap_or_else(|| txs.iter().map(|tx| record.feerate(tx, cx.chain)).sum());
    let quote_sat = refusal.as_ref().and_then(|refusal| refusal.shortfall_sat);
    let top = record.priority_of(record.rung_count() - 1);
    Ok(Some(AtRisk {
        txids: record.txids(rung).collect(),
        submitter: record.submitter,
        state: PackageState::of(&reconciler.records.catalog[slot]),
        warning,
        feerate,
        shortfall_sat: shortfall_sat(feerate, cx.saving_price).max(quote_sat),
        refusal,
        ladder: record.rungs().first().map(|_| Rungs {
            shown: rung,
            count: record.rung_count(),
            top,
        }),
        funding: record.fuse.as_ref().and_then(|fuse| fuse.funding),
        blocks: None,
        parcel: reconciler.records.cache.whole_parcel(slot),
    }))
}

fn describe_armed(armed: &Armed, hazard: Hazard, price: FeeRate) -> AtRisk {
    let (feerate, label) = (armed.best.unwrap_or(FeeRate::new(0, 1)), armed.memo.label.clone());
    let rungs = |(count, _)| Rungs { shown: 0, count: count as usize, top: feerate.into() };
    AtRisk {
        txids: armed.shown_txids().into(),
        submitter: armed.owner,
        state: PackageState::Armed,
        warning: Warning { label, hazard, deadline_height: None },
        feerate,
        shortfall_sat: armed.best.and_then(|best| shortfall_sat(best, price)),
        refusal: None,
        ladder: armed.ladder.map(rungs),
        funding: armed.funding,
        blocks: armed.blocks(),
        parcel: None,
    }
}

/// What a chunk that pays `own` must add to pay `price`, if anything.
fn shortfall_sat(own: FeeRate, price: FeeRate) -> Option<u64> {
    let needed_sat =
        (u128::try_from(price.fee).ok()? * u128::from(own.size)).div_ceil(price.size.max(1).into());
    let lacking_sat = u64::try_from(needed_sat).ok()?.saturating_sub(own.fee.try_into().ok()?);
    (lacking_sat > 0).then_some(lacking_sat)
}

fn cursor_of((deadline_height, PackageId(id)): Place) -> u128 {
    u128::from(deadline_height) << u64::BITS | u128::from(id)
}

fn place_at(cursor: u128) -> Place {
    ((cursor >> u64::BITS) as u32, PackageId(cursor as u64))
}
