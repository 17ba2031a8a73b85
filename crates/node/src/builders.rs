//! What the builders have, by their heartbeats and their receipts.

use std::time::Duration;

use ferro_chain::{ChainView, HeaderId};
use ferro_delivery::{BuilderRefusal, Delivery};
use ferro_relay::heartbeats::{Freshness, ReceivedBeat, bit_of};
use ferro_saved::{Builders, LocalStatus, PackageState};
use ferro_sync::readiness::Context;
use ferro_wire::courier::BuilderSet;

/// The highest block of the active chain that more than half of the builders have been heard to have.
/// Above that, this node may be on the losing side of a partition, however many blocks it has seen.
pub(crate) fn agreed_height(cx: &Context<'_>) -> u32 {
    let beats = cx.listener.histories().filter_map(|history| history.last_ready());
    let others = beats.filter_map(|beat| shared_height(cx.chain.tip_id(), beat, cx));
    let mut heights: Vec<_> = others.chain(cx.is_builder.then(|| cx.chain.tip().height)).collect();
    heights.sort_unstable_by(|a, b| b.cmp(a));
    heights.get(cx.chain.params().builders.len() / 2).copied().unwrap_or(0)
}

/// The other builders that have lately been heard to have this node's best block, or its parent: the newest may
/// still be on its way. So a builder that is cut off knows it after two blocks, however short the interval.
pub(crate) fn followers(cx: &Context<'_>) -> BuilderSet {
    let best = cx.chain.best_block();
    let parent_height = cx.chain.tree()[best].height().saturating_sub(1);
    let follows = |beat: &ReceivedBeat| {
        beat.is_fresh(cx.clock.now) && shared_height(best, beat, cx) >= Some(parent_height)
    };
    let builders = (0..).zip(cx.listener.histories());
    let following = builders.filter(|(_, history)| history.last_ready().is_some_and(follows));
    following.map(|(builder, _)| bit_of(builder)).sum()
}

/// The height of the last block that leads both to `ours` and to a builder's tip, if that is known.
fn shared_height(ours: HeaderId, beat: &ReceivedBeat, cx: &Context<'_>) -> Option<u32> {
    let tree = cx.chain.tree();
    Some(tree[tree.fork(ours, tree.find(&beat.status.tip.hash)?)].height())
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
    let asked = delivery.asks_builders()
        && match status.state {
            PackageState::Armed => false,
            PackageState::Confirmed | PackageState::Conflicted => true,
            // Only a parcel with all of the record brings answers. A sole builder needs none.
            _ => parcel.is_some() || me.network.builders == [me.id],
        };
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
