//! Which rung to show.

use ferro_chain::Tx;
use ferro_linearize::FeeRate;
use ferro_pool::blockers::Blockers;
use ferro_relay::connected_parts;

use super::Alarm;
use super::climb::Climb;
use crate::chain_status::Outlook;
use crate::context::{Context, worst_chunk};
use crate::record::Record;
use crate::siblings::joined_to;

/// The rung to show, and why.
#[derive(Debug)]
pub(crate) struct Choice {
    pub rung: usize,
    pub is_acceptable: bool,
    /// The move of the market that could change the choice.
    pub alarm: Option<Alarm>,
    /// What keeps out the rungs that would be chosen instead.
    pub blockers: Blockers,
}

/// Of an open ladder's rungs from its least up, the cheapest acceptable one that makes the next block.
/// Failing that, the dearest acceptable one, even below that. Failing that too, the one that would
/// be tried first: the builders' pools may take what this one does not. The `siblings` may help to pay for a rung.
pub(crate) fn choose(
    record: &Record,
    outlook: &Outlook,
    climb: &Climb,
    siblings: &[Tx],
    cx: &mut Context<'_>,
) -> Choice {
    let open = (0..outlook.rungs.len()).filter(|rung| outlook.rungs[*rung].is_open());
    let (below, above): (Vec<usize>, Vec<usize>) = open.partition(|rung| *rung < climb.least());
    let txs = |rung: usize| &outlook.rungs[rung].unconfirmed;
    let (mut blockers, mut acceptable) = (Blockers::default(), None);
    for &rung in &above {
        let Some(feerate) =
            feerate_if_accepted((txs(rung), siblings), record.is_verified, &mut blockers, cx)
        else {
            continue;
        };
        let is_steady = cx.is_builder && climb.is_steady_on(rung, cx.clock.now);
        if is_steady || makes_next_block(txs(rung), feerate, cx) {
            // A top rung has nowhere to climb, but one that is not pooled is acceptable only at this price.
            let is_final = rung + 1 == outlook.rungs.len() && cx.is_pooled(txs(rung));
            let alarm = (!is_final).then(|| Alarm::RisesTo(feerate.into()));
            return Choice { rung, is_acceptable: true, alarm, blockers: Blockers::default() };
        }
        acceptable = Some((rung, feerate));
    }
    let mut try_rung = |rung: &usize| {
        Some((
            *rung,
            feerate_if_accepted((txs(*rung), siblings), record.is_verified, &mut blockers, cx)?,
        ))
    };
    let acceptable = acceptable.or_else(|| below.iter().rev().find_map(&mut try_rung));
    let first_tried = above.first().or(below.last()).copied();
    let rung = acceptable.map(|choice| choice.0).or(first_tried).expect("some rung is open");
    // After a reorganization a relay saves below the going price for a while, and blocks end that.
    blockers.next_block |= acceptable.is_some() && cx.rung_price() != cx.going_price;
    // A rung that a relay's floor refuses is acceptable for just as long as the builders ask no more.
    let alarm = match acceptable {
        _ if cx.is_builder => None,
        Some((_, feerate))
            if !cx.is_pooled(txs(rung)) && makes_next_block(txs(rung), feerate, cx) =>
        {
            Some(Alarm::RisesTo(feerate.into()))
        }
        _ => blockers.room.map(|room| Alarm::FallsTo(room.feerate().into())),
    };
    Choice { rung, is_acceptable: acceptable.is_some(), alarm, blockers }
}

/// A rung that pays more than this makes the next block.
pub(super) fn safe_price(cx: &Context<'_>) -> FeeRate {
    if cx.is_builder { cx.pool.next_block_feerate() } else { cx.going_price }
}

/// A builder goes by its own template. A relay's pool may be full of what no builder will take, so it
/// goes by their price.
fn makes_next_block(txs: &[Tx], feerate: FeeRate, cx: &mut Context<'_>) -> bool {
    if !cx.is_builder {
        return feerate.cmp_rate(cx.going_price).is_ge();
    }
    connected_parts(txs).iter().all(|part| cx.pool.would_make_next_block(part, cx.chain))
}

/// The worst chunk that a rung would have, if this pool or the builders would take it.
fn feerate_if_accepted(
    (txs, siblings): (&[Tx], &[Tx]),
    is_verified: bool,
    blockers: &mut Blockers,
    cx: &mut Context<'_>,
) -> Option<FeeRate> {
    let mut feerates = Vec::new();
    for part in connected_parts(txs) {
        match cx.dry_run((&part, &joined_to(&part, siblings)), is_verified, cx.rung_price(), false)
        {
            Ok(verdict) => feerates.extend(worst_chunk(&verdict.accepted)),
            Err(refusal) => {
                blockers.add_refusal(&part, &refusal, cx.pool);
                return None;
            }
        }
    }
    feerates.into_iter().min_by(|a, b| a.cmp_rate(*b))
}
