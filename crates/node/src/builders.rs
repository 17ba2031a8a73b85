//! What the builders have, by their heartbeats and their receipts.

use std::time::Duration;

use ferro_chain::ChainView;
use ferro_delivery::{BuilderRefusal, Delivery};
use ferro_relay::heartbeats::{Freshness, ReceivedBeat};
use ferro_saved::{Builders, LocalStatus, PackageState};
use ferro_sync::readiness::Context;

/// The highest block of the active chain that more than half of the builders have been heard to have.
/// Above that, this node may be on the losing side of a partition, however many blocks it has seen.
pub(crate) fn agreed_height(cx: &Context<'_>) -> u32 {
    let (tree, tip) = (cx.chain.tree(), cx.chain.tip_id());
    let shared_height = |beat: &ReceivedBeat| {
        Some(tree[tree.fork(tip, tree.find(&beat.status.tip.hash)?)].height())
    };
    let others = cx.listener.histories().filter_map(|history| shared_height(history.last_ready()?));
    let mut heights: Vec<_> = others.chain(cx.is_builder.then(|| cx.chain.tip().height)).collect();
    heights.sort_unstable_by(|a, b| b.cmp(a));
    heights.get(cx.chain.params().builders.len() / 2).copied().unwrap_or(0)
}

/// Which builders hold a package, and which refuse it. A builder's own node counts itself.
pub(crate) fn holders(
    LocalStatus { status, parcel, own_refusal, .. }: &LocalStatus,
    delivery: &Delivery,
    freshness: Freshness,
    cx: &Context<'_>,
) -> Builders {
    let me = cx.peers.membership();
    let total = me.network.builders.len();
    let asked = delivery.asks_builders() && status.state != PackageState::Armed;
    let mut holding = parcel.map_or(0, |id| delivery.receipts(id, cx.clock.now).holding);
    let refusing = parcel.map(|id| delivery.refusals(id, cx.clock.now)).unwrap_or_default();
    // A confirmed package is not asked after. Whoever's tip leads back to its block has it.
    if asked && status.state == PackageState::Confirmed {
        let (tree, height) = (cx.chain.tree(), cx.chain.tip().height + 1 - status.confirmations);
        let block = cx.chain.hash_at(height).and_then(|hash| tree.find(&hash));
        let tips = cx.fresh_beats().filter_map(|beat| tree.find(&beat.status.tip.hash));
        holding = tips.filter(|tip| block.is_some_and(|block| tree.leads_to(block, *tip))).count();
    }
    let mut builders = Builders { asked, total, holding, refusing, freshness };
    if me.network.is_builder(me.id) {
        let is_held = matches!(status.state, PackageState::Pooled | PackageState::Confirmed);
        builders.holding += usize::from(is_held && own_refusal.is_none());
        let own = |refusal| BuilderRefusal { builder: me.id, refusal, age: Duration::ZERO };
        builders.refusing.extend(own_refusal.clone().map(own));
    }
    builders
}
