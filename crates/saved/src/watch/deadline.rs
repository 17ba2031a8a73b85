//! Chooses what an armed ladder's deadline is counted from.

use ferro_chain::{ChainView, GENESIS_TXID, Txid};

use super::armed::{Armed, Arming, first_open};
use super::parents::Parents;
use crate::context::Context;
use crate::reached::Reached;
use crate::record::CountStart;

/// For a ladder that is firing. If it is clear which parent its wallet means, the count waits for that one to
/// confirm. Otherwise an unconfirmed parent may be only that of a fee coin, and must not put the deadline off.
pub(super) fn count_start(
    (arming, armed): (&Arming, &Armed),
    present: &Parents,
    cx: &Context<'_>,
) -> CountStart {
    let (chain, had_parents) = (Reached::of(cx.chain), armed.awaited.is_empty());
    let mut parents = armed.awaited.clone();
    if had_parents {
        let genesis = arming.coins().map(|coin| coin.txid).find(|txid| *txid == *GENESIS_TXID);
        parents.extend(arming.parents().into_iter().chain(genesis));
    }
    let closes_channel = |txid: &Txid| {
        armed.funding.is_some_and(|funding| {
            let parent = present.unconfirmed(txid, cx.pool).or_else(|| chain.confirmed_tx(txid, 0));
            parent.is_some_and(|tx| tx.outpoints().any(|coin| coin == funding))
        })
    };
    if parents.len() > 1
        && let Some(closing) = parents.iter().copied().find(closes_channel)
    {
        parents = vec![closing];
    }
    if parents == [*GENESIS_TXID] {
        parents.clear();
    }
    let heights = parents.iter().map(|txid| chain.height_of(txid).unwrap_or(cx.reached_height()));
    let latest = heights.max().unwrap_or(armed.height);
    let mut least_height = if parents.len() == 1 { 0 } else { latest };
    let locked_height = locked_height(arming, &*chain);
    // It was armed for its lock: that had yet to end, or its parents were too old to be meant.
    let is_past = latest.saturating_add(armed.blocks().unwrap_or(0)) <= armed.height;
    if had_parents && (locked_height > armed.height || is_past) {
        least_height = least_height.max(locked_height);
    }
    CountStart { parents: parents.into(), least_height, locked_height }
}

/// See [`CountStart::locked_height`].
fn locked_height(arming: &Arming, chain: &dyn ChainView) -> u32 {
    let test = arming.lock_test(0, chain);
    let is_open = |height| test(height, chain.median_time_at(height));
    if is_open(0) { 0 } else { first_open(0, chain.tip().height, is_open) }
}
