//! What is left of a ladder's [goal](super::goal) at this tip.

use std::collections::{BTreeMap, BTreeSet};

use ferro_chain::{Tx, Txid};
use ferro_linearize::FeeRate;

use super::goal::{Goal, taken_from};
use crate::ancestors::parents;
use crate::chain_status::RungOutlook;
use crate::context::Context;
use crate::record::Record;

/// The parents that are a ladder's goal and have yet to confirm, with their unconfirmed ancestors.
pub(super) struct Awaited {
    pub parents: Vec<Txid>,
    family: Vec<Tx>,
}

impl Awaited {
    /// `None` if the goal is the rung.
    pub fn of(ladder: &Record, cx: &Context<'_>) -> Option<Self> {
        (ladder.goal == Goal::Parents).then_some(())?;
        let children = ladder.rungs().iter().map(|rung| &rung.child);
        let taken = taken_from(ladder.members.iter().chain(&ladder.ancestors), children);
        let anchored =
            BTreeSet::from_iter(taken.filter_map(|(txid, is_anchor)| is_anchor.then_some(txid)));
        let RungOutlook { unconfirmed: mut family, withheld, .. } =
            RungOutlook::of(anchored.iter().copied(), ladder, cx.pool, cx.chain);
        family.extend(withheld);
        let mut parents =
            Vec::from_iter(family.iter().map(Tx::txid).filter(|it| anchored.contains(it)));
        // A full disk keeps blocks from the tip, and the deadline goes by those.
        if let Some(ahead) = cx.chain.ahead() {
            parents.retain(|txid| ahead.confirmed_height(txid).is_none());
        }
        Some(Self { parents, family })
    }

    pub fn is_confirmed(&self) -> bool {
        self.parents.is_empty()
    }

    /// Whether each of them pays for the next block with no rung, and for its ancestors too.
    pub fn pays_its_way(&self, ladder: &Record, cx: &Context<'_>) -> bool {
        let pays = |txs: &[Tx]| {
            let feerate: FeeRate = txs.iter().map(|tx| ladder.feerate(tx, cx.chain)).sum();
            feerate.cmp_rate(safe_price(cx)).is_ge()
        };
        let mut parents = self.family.chunks(1).filter(|tx| self.parents.contains(&tx[0].txid()));
        parents.all(|tx| pays(tx) && pays(&lineage(&self.family, [tx[0].txid()])))
    }
}

/// A rung that pays more than this makes the next block.
pub(super) fn safe_price(cx: &Context<'_>) -> FeeRate {
    if cx.is_builder { cx.pool.next_block_feerate() } else { cx.going_price }
}

/// What has yet to confirm for a ladder on this rung to have met its goal. `None` if the record is no ladder.
pub(crate) fn goal_txids(ladder: &Record, rung: usize, cx: &Context<'_>) -> Option<Vec<Txid>> {
    let child = &ladder.rungs().get(rung)?.child;
    Some(Awaited::of(ladder, cx).map_or_else(|| vec![child.txid()], |awaited| awaited.parents))
}

/// Those of `txs` that are among `heirs` or their ancestors, in the same order. The others are *side members*.
pub(super) fn lineage(txs: &[Tx], heirs: impl IntoIterator<Item = Txid>) -> Vec<Tx> {
    let mut others = BTreeMap::from_iter(txs.iter().map(|tx| (tx.txid(), tx)));
    let mut wanted = Vec::from_iter(heirs);
    while let Some(txid) = wanted.pop() {
        wanted.extend(others.remove(&txid).into_iter().flat_map(parents));
    }
    txs.iter().filter(|tx| !others.contains_key(&tx.txid())).cloned().collect()
}
