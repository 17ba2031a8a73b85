//! Chooses what an armed ladder's deadline is counted from.

use ferro_chain::{ChainView, GENESIS_TXID, Txid};
use ferro_pool::Pool;

use super::armed::{Armed, Arming, first_open};
use crate::ancestors::pooled_tx;
use crate::reached::Reached;
use crate::record::CountStart;

/// For a ladder that is firing. If it is clear which parent its wallet means, the count waits for that one to
/// confirm. Otherwise an unconfirmed parent may be only that of a fee coin, and must not put the deadline off.
pub(super) fn count_start(
    (arming, armed): (&Arming, &Armed),
    pool: &Pool,
    chain: &Reached<'_>,
) -> CountStart {
    let (tip_height, had_parents) = (chain.tip().height, armed.awaited.is_empty());
    let mut parents = armed.awaited.clone();
    if had_parents {
        let genesis = arming.coins().map(|coin| coin.txid).find(|txid| *txid == *GENESIS_TXID);
        parents.extend(arming.parents().into_iter().chain(genesis));
    }
    let closes_channel = |txid: &Txid| {
        armed.funding.is_some_and(|funding| {
            let parent = pooled_tx(pool, txid).or_else(|| chain.confirmed_tx(txid, 0));
            parent.is_some_and(|tx| tx.outpoints().any(|coin| coin == funding))
        })
    };
    if parents.len() > 1
        && let Some(closing) = parents.iter().copied().find(closes_channel)
    {
        parents = vec![closing];
    }
    let spends_genesis = parents.pop_if(|txid| *txid == *GENESIS_TXID).is_some();
    let heights = parents.iter().map(|txid| chain.confirmed_height(txid).unwrap_or(tip_height));
    let latest = heights.max().unwrap_or(armed.height);
    if spends_genesis {
        parents.clear();
    }
    let mut least_height = if parents.len() == 1 { 0 } else { latest };
    let locked_height = locked_height(arming, &**chain);
    // It was armed for its lock: that had yet to end, or its parents were too old to be meant.
    let is_past =
        latest.saturating_add(armed.ladder.map_or(0, |(_, blocks)| blocks)) <= armed.height;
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
