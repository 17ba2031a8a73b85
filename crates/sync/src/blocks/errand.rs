//! Fetching pruned blocks again, for a builder that has no other way to get them.
//!
//! Builders that are cut off from each other may meet only at a relay that has pruned what one of them
//! lacks. The relay then gets those blocks from a peer that has them, checks them like any other, and
//! holds them in memory until the builder has taken them. It does the same for a relay that brings a builder's
//! [plea](super::pleas).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{Block, Chain, HeaderId};
use ferro_wire::blocks::BlockMessage;
use ferro_wire::{LinkId, Moment};

use super::neighbour::Neighbour;
use super::{Blocks, Context};

/// What is held at a time, beyond the builder's own height. It bounds the memory that a builder can take
/// by claiming to be behind. There is room for one block in any case.
const MAX_BLOCKS: u32 = 64;
const MAX_BYTES: u64 = 256 << 20;
/// A builder that takes nothing for this long, and has not pleaded, is left alone for as long again. So is one
/// that has kept another waiting for this long.
pub(super) const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    /// The builder on this link shows a low tip, and has not pleaded to us.
    Tip(LinkId),
    /// This builder has pleaded.
    Plea(u16),
}

/// Who is to be given blocks, how far the builder has got, and which blocks are next.
#[derive(Default)]
struct Need {
    link: Option<LinkId>,
    claim: Option<HeaderId>,
    wanted: Vec<HeaderId>,
}

/// The blocks for one builder.
pub(super) struct Errand {
    cause: Cause,
    /// Parents come before their children.
    bodies: BTreeMap<HeaderId, Option<Arc<Block>>>,
    /// The builder's tip or its plea's base, and until when that may stay as it is.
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
        self.offer.filter(|_| self.cause == Cause::Tip(link))
    }

    /// What has been fetched for a builder's tip serves its plea too.
    pub(super) fn note_plea(&mut self, link: LinkId, builder: u16) {
        if self.cause == Cause::Tip(link) {
            self.cause = Cause::Plea(builder);
        }
    }

    /// The heights of the blocks that are here without a gap.
    fn held(&self, chain: &Chain) -> Range<u32> {
        let here = self.bodies.iter().take_while(|(_, body)| body.is_some());
        let heights = here.map(|(id, _)| chain.tree()[*id].height());
        heights.clone().next().map_or(0..0, |first| first..first + heights.count() as u32)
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
        let is_alone = self
            .waiting(chain, now)
            .all(|(_, cause)| cause == errand.cause || !self.is_pressing(cause, now));
        let Need { link, claim, mut wanted } =
            self.need(errand.cause, chain, now).unwrap_or_default();
        let has_moved = std::mem::replace(&mut errand.claim, claim) != claim;
        // Along a row of relays a plea's base may stay as it is for minutes.
        if (has_moved || matches!(errand.cause, Cause::Plea(_))) && is_alone {
            errand.ends_at = now + GIVE_UP_AFTER;
        }
        if errand.ends_at <= now && !std::mem::take(&mut wanted).is_empty() {
            self.give_up(errand.cause, now);
        }
        if let Cause::Plea(builder) = errand.cause
            && let Some(trail) = self.trails.get_mut(&builder)
        {
            let new = wanted.iter().filter(|id| !errand.includes(**id));
            let bytes: u64 = new.map(|id| u64::from(chain.tree()[*id].size())).sum();
            if bytes > 0 && !trail.try_borrow(bytes, now) {
                wanted.retain(|id| errand.includes(*id));
            }
        }
        errand.bodies = wanted.into_iter().map(|id| (id, errand.body(id))).collect();
        let (offer, held) = match errand.cause {
            Cause::Tip(_) => (errand.best_offer(self.announced, chain), 0..0),
            Cause::Plea(_) => (None, errand.held(chain)),
        };
        let is_new_offer = std::mem::replace(&mut errand.offer, offer) != offer;
        for (other, peer) in &mut self.neighbours {
            let is_asker = Some(*other) == link;
            if is_asker && is_new_offer {
                (peer.needs_our_tip, self.announce_at) = (true, self.announce_at.min(now));
            }
            let held = if is_asker { held.clone() } else { 0..0 };
            if std::mem::replace(&mut peer.our_held, held.clone()) != held {
                context.outbox.send(*other, BlockMessage::Held(held));
            }
        }
        self.errand = Some(errand).filter(|it| !it.bodies.is_empty());
    }

    /// When an errand may next begin or end.
    pub(super) fn errand_at(&self, chain: &Chain, now: Moment) -> Moment {
        let begins_at = self.causes(chain).map(|it| it.0).filter(|at| *at > now).min();
        self.errand.as_ref().map(|it| it.ends_at).or(begins_at).unwrap_or(Moment::NEVER)
    }

    fn new_errand(&self, chain: &Chain, now: Moment) -> Option<Errand> {
        let (_, cause) = self.waiting(chain, now).min_by_key(|it| it.0)?;
        let (bodies, ends_at) = (BTreeMap::new(), now + GIVE_UP_AFTER);
        Some(Errand { cause, bodies, claim: None, ends_at, offer: None })
    }

    fn give_up(&mut self, cause: Cause, now: Moment) {
        match cause {
            Cause::Tip(link) => {
                _ = self
                    .neighbours
                    .entry(link)
                    .and_modify(|it| it.is_stuck_from = now + GIVE_UP_AFTER)
            }
            Cause::Plea(builder) => {
                _ = self.trails.entry(builder).and_modify(|it| it.rests_until = now + GIVE_UP_AFTER)
            }
        }
    }

    /// Whether another errand has to make way for it.
    fn is_pressing(&self, cause: Cause, now: Moment) -> bool {
        let Cause::Plea(builder) = cause else { return true };
        self.trails.get(&builder).is_some_and(|it| it.is_fresh(now))
    }

    /// All that could call for an errand, and from when.
    fn causes(&self, chain: &Chain) -> impl Iterator<Item = (Moment, Cause)> {
        let builders = self.neighbours.iter().filter(|(_, it)| it.is_builder && chain.is_pruning());
        let pleas =
            self.trails.iter().map(|(builder, it)| (it.fetches_from(), Cause::Plea(*builder)));
        builders.map(|(link, it)| (it.is_stuck_from, Cause::Tip(*link))).chain(pleas)
    }

    /// Those that do, if some peer has what is lacking.
    fn waiting(&self, chain: &Chain, now: Moment) -> impl Iterator<Item = (Moment, Cause)> {
        self.causes(chain).filter(move |(from, cause)| {
            let first = || self.need(*cause, chain, now)?.wanted.first().copied();
            *from <= now && first().is_some_and(|first| self.has_source_of(first, chain))
        })
    }

    fn need(&self, cause: Cause, chain: &Chain, now: Moment) -> Option<Need> {
        match cause {
            Cause::Tip(link) => {
                let builder = self.neighbours.get(&link)?;
                let has_pleaded = self.trails.values().any(|it| it.asker(now) == Some(link));
                let way = if has_pleaded {
                    Vec::new()
                } else {
                    way_from_tip(builder, self.announced, chain)
                };
                Some(Need { link: Some(link), claim: builder.claim, wanted: way })
            }
            Cause::Plea(builder) => {
                let trail = self.trails.get(&builder)?;
                let link = trail.asker(now).filter(|it| self.neighbours.contains_key(it))?;
                let wanted = pruned_way(trail.base, self.announced, chain);
                Some(Need { link: Some(link), claim: Some(trail.base), wanted })
            }
        }
    }

    /// Whether a builder is making blocks below the pruned ones, and no peer has what it lacks.
    pub fn lacks_source_for_builder(&self, chain: &Chain, now: Moment) -> bool {
        let mut ready = self.neighbours.values().filter(|it| it.is_caught_up);
        ready.any(|it| {
            let first = || way_from_tip(it, self.announced, chain).first().copied();
            (chain.is_pruning() && it.is_builder && it.is_stuck_from <= now)
                && first().is_some_and(|first| !self.has_source_of(first, chain))
        })
    }

    fn has_source_of(&self, block: HeaderId, chain: &Chain) -> bool {
        self.neighbours.values().any(|it| it.has(block, chain))
    }
}

/// A builder gets no blocks while it is below a tip that it has shown, or it could have the same ones fetched
/// again and again.
fn way_from_tip(builder: &Neighbour, announced: HeaderId, chain: &Chain) -> Vec<HeaderId> {
    let tree = chain.tree();
    let is_lower = |id: &HeaderId| {
        (builder.highest_claim..tree[announced].height()).contains(&tree[*id].height())
    };
    builder
        .claim
        .filter(is_lower)
        .map_or_else(Vec::new, |claim| pruned_way(claim, announced, chain))
}

/// The first of the pruned blocks that lie between `claim` and our tip.
fn pruned_way(claim: HeaderId, announced: HeaderId, chain: &Chain) -> Vec<HeaderId> {
    let tree = chain.tree();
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
