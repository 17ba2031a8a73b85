//! Fetching pruned blocks again, for a builder that has no other way to get them.
//!
//! Builders that are cut off from each other may meet only at a relay that has pruned what one of them
//! lacks. The relay then gets those blocks from a peer that has them, checks them like any other, and
//! holds them in memory until the builder has taken them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{Block, Chain, HeaderId};

use super::neighbour::Neighbour;
use super::{Blocks, Context};
use crate::{LinkId, Moment};

/// What is held at a time, beyond the builder's own height. It bounds the memory that a builder can take
/// by claiming to be behind. There is room for one block in any case.
const MAX_BLOCKS: u32 = 64;
const MAX_BYTES: u64 = 256 << 20;
/// A builder that takes nothing for this long is left alone for as long again. So is one that has kept
/// another waiting for this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// The blocks for one builder.
pub(super) struct Errand {
    link: LinkId,
    /// Parents come before their children.
    bodies: BTreeMap<HeaderId, Option<Arc<Block>>>,
    /// The builder's tip, and until when that may stay as it is.
    claim: Option<HeaderId>,
    ends_at: Moment,
    /// The block that the builder has been told of, and the height above which we can serve its branch.
    offer: Option<(HeaderId, u32)>,
}

impl Errand {
    pub(super) fn lacking(&self) -> impl Iterator<Item = HeaderId> {
        self.bodies.iter().filter(|(_, body)| body.is_none()).map(|(id, _)| *id)
    }

    pub(super) fn includes(&self, id: HeaderId) -> bool {
        self.bodies.contains_key(&id)
    }

    /// Where this block goes, if it is one of the errand's.
    pub(super) fn place_of(&mut self, id: HeaderId) -> Option<&mut Option<Arc<Block>>> {
        self.bodies.get_mut(&id)
    }

    pub(super) fn body(&self, id: HeaderId) -> Option<Arc<Block>> {
        self.bodies.get(&id)?.clone()
    }

    pub(super) fn offer_to(&self, link: LinkId) -> Option<(HeaderId, u32)> {
        self.offer.filter(|_| link == self.link)
    }

    /// The end of the blocks that are here without a gap, if the builder would fetch that far.
    fn best_offer(&self, announced: HeaderId, chain: &Chain) -> Option<(HeaderId, u32)> {
        let height = |id: HeaderId| chain.tree()[id].height();
        let (last, _) = self.bodies.iter().take_while(|(_, body)| body.is_some()).last()?;
        let end = if height(*last) == chain.pruned_height() { announced } else { *last };
        let base_height = height(*self.bodies.keys().next()?) - 1;
        (height(end) > height(self.claim?)).then_some((end, base_height))
    }
}

impl Blocks {
    /// Starts, moves on or ends the errand.
    pub(super) fn run_errand(&mut self, context: &mut Context<'_>) {
        let (chain, now) = (&*context.chain, context.now);
        let Some(mut errand) = self.errand.take().or_else(|| self.new_errand(chain, now)) else {
            return;
        };
        let is_alone = self.stuck_builders(chain, now).all(|(link, _)| link == errand.link);
        let Some(builder) = self.neighbours.get_mut(&errand.link) else { return };
        if std::mem::replace(&mut errand.claim, builder.claim) != builder.claim && is_alone {
            errand.ends_at = now + GIVE_UP_AFTER;
        }
        let mut wanted = pruned_way(builder, self.announced, chain);
        if errand.ends_at <= now {
            builder.is_stuck_from = now + GIVE_UP_AFTER;
            wanted.clear();
        }
        errand.bodies = wanted.into_iter().map(|id| (id, errand.body(id))).collect();
        let offer = errand.best_offer(self.announced, chain);
        if std::mem::replace(&mut errand.offer, offer) != offer {
            (builder.needs_our_tip, self.announce_at) = (true, self.announce_at.min(now));
        }
        self.errand = Some(errand).filter(|it| !it.bodies.is_empty());
    }

    /// When an errand may next begin or end.
    pub(super) fn errand_at(&self, chain: &Chain, now: Moment) -> Moment {
        let builders = self.neighbours.values().filter(|it| it.is_builder && chain.is_pruning());
        let begins_at = builders.map(|it| it.is_stuck_from).filter(|at| *at > now).min();
        self.errand.as_ref().map(|it| it.ends_at).or(begins_at).unwrap_or(Moment::NEVER)
    }

    fn new_errand(&self, chain: &Chain, now: Moment) -> Option<Errand> {
        let (link, builder) =
            self.stuck_builders(chain, now).min_by_key(|(_, it)| it.is_stuck_from)?;
        let (bodies, claim, ends_at) = (BTreeMap::new(), builder.claim, now + GIVE_UP_AFTER);
        Some(Errand { link, bodies, claim, ends_at, offer: None })
    }

    /// The builders that are stuck below the pruned blocks, if some peer has what they lack.
    fn stuck_builders(
        &self,
        chain: &Chain,
        now: Moment,
    ) -> impl Iterator<Item = (LinkId, &Neighbour)> {
        let is_stuck = move |it: &Neighbour| self.has_source_for(it, chain, now) == Some(true);
        self.neighbours.iter().map(|(link, it)| (*link, it)).filter(move |(_, it)| is_stuck(it))
    }

    /// Whether a builder is making blocks below the pruned ones, and no peer has what it lacks.
    pub fn lacks_source_for_builder(&self, chain: &Chain, now: Moment) -> bool {
        let mut ready = self.neighbours.values().filter(|it| it.is_caught_up);
        ready.any(|it| self.has_source_for(it, chain, now) == Some(false))
    }

    /// Present for a builder that is stuck below the pruned blocks.
    fn has_source_for(&self, peer: &Neighbour, chain: &Chain, now: Moment) -> Option<bool> {
        (chain.is_pruning() && peer.is_builder && peer.is_stuck_from <= now).then_some(())?;
        let first = *pruned_way(peer, self.announced, chain).first()?;
        Some(self.neighbours.values().any(|it| it.has(first, chain)))
    }
}

/// The first of the pruned blocks that lie between a builder's tip and ours. A builder gets none while it is
/// below a tip that it has shown, or it could have the same blocks fetched again and again.
fn pruned_way(builder: &Neighbour, announced: HeaderId, chain: &Chain) -> Vec<HeaderId> {
    let tree = chain.tree();
    let is_lower = |id: &HeaderId| {
        (builder.highest_claim..tree[announced].height()).contains(&tree[*id].height())
    };
    let Some(claim) = builder.claim.filter(is_lower) else { return Vec::new() };
    let (fork, last) = (tree.fork(claim, announced), tree[claim].height() + MAX_BLOCKS);
    let last = last.min(chain.pruned_height());
    if last <= tree[fork].height() {
        return Vec::new();
    }
    let mut bytes = 0;
    let fits = |id: &HeaderId| {
        let is_first = bytes == 0;
        bytes += u64::from(tree[*id].size());
        is_first || bytes <= MAX_BYTES
    };
    tree.path(fork, tree.ancestor(announced, last)).into_iter().take_while(fits).collect()
}
