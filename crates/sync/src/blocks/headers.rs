//! Announcing our tip, and placing the tips of peers in the tree.

use std::sync::Arc;
use std::time::Duration;

use ferro_chain::{BlockError, BlockHash, Chain, HeaderId, SignedHeader};
use ferro_relay::Direction;
use ferro_wire::blocks::{BlockMessage, BlockRequest, MAX_LOCATOR_HASHES, Preview};
use ferro_wire::{LinkId, Moment};

use super::neighbour::{HeaderSearch, Neighbour};
use super::{Blocks, Context, Misbehaviour};

/// The pause between telling one peer and the next, for each transaction in the block: a sixth of
/// the time that its short id takes at 100 Mbit/s. If all were told at once they would all finish
/// last. This way the first ones finish early, and serve the others. Most peers have heard from another by their turn,
/// so a longer pause only slows each hop: `journal/blocks-at-scale.md`.
const STAGGER_PER_TX: Duration = Duration::from_nanos(80);
/// Builders have faster links, and a rescue may wait for their tips.
const BUILDERS_HASTE: u32 = 3;

impl Blocks {
    /// Makes `block` the tip that peers are told about. The node must have it and all before it.
    pub fn announce(&mut self, block: HeaderId, context: &mut Context<'_>) {
        let pruned_height = context.chain.pruned_height();
        // Pruning follows every block, and matters only to a peer that lacks what has gone, however high its own branch.
        let last_pruned = context.chain.active_at(pruned_height);
        let is_cut_short = std::mem::replace(&mut self.pruned_height, pruned_height)
            != pruned_height
            && last_pruned.is_none_or(|id| {
                self.neighbours.values().any(|peer| !peer.is_past(id, context.chain))
            });
        if std::mem::replace(&mut self.announced, block) != block || is_cut_short {
            self.tell_all(context);
        }
    }

    /// Tells peers whether this node is ready, and so whether those that are not can trust its tip.
    pub fn announce_readiness(&mut self, is_ready: bool, context: &mut Context<'_>) {
        if std::mem::replace(&mut self.is_caught_up, is_ready) != is_ready {
            self.tell_all(context);
        }
    }

    pub(super) fn tell_all(&mut self, context: &mut Context<'_>) {
        self.neighbours.values_mut().for_each(|neighbour| neighbour.needs_our_tip = true);
        self.announce_at = context.now;
        self.advance(context);
    }

    pub(super) fn send_tip(&self, link: LinkId, context: &mut Context<'_>) {
        let header = Box::new(context.chain.tree()[self.announced].header().clone());
        let (pruned_height, is_caught_up) = (context.chain.pruned_height(), self.is_caught_up);
        context.outbox.send(link, BlockMessage::Tip { header, pruned_height, is_caught_up });
    }

    /// Tells the peers whose turn has come: those that need no ids, then builders, then outbound ones.
    pub(super) fn send_announcements(&mut self, context: &mut Context<'_>) {
        if self.announce_at > context.now {
            return;
        }
        let untold = self.neighbours.iter().filter(|(_, peer)| peer.needs_our_tip);
        let mut turns = Vec::from_iter(untold.map(|(link, peer)| {
            let (previews, pause) = self.news_for(*link, peer, context.chain);
            let rank = (pause.is_some(), !peer.is_builder, peer.direction == Direction::Inbound);
            (rank, *link, previews, pause)
        }));
        turns.sort_by_key(|(rank, ..)| *rank);
        self.announce_at = Moment::NEVER;
        for (_, link, previews, pause) in turns {
            for preview in previews {
                let known = self.previews.of_mut(preview.outline.hash());
                known.into_iter().for_each(|known| _ = known.told.insert(link));
                context.outbox.send(link, BlockMessage::Preview(preview));
            }
            self.neighbours.entry(link).and_modify(|peer| peer.needs_our_tip = false);
            self.send_tip(link, context);
            if let Some(pause) = pause {
                return self.announce_at = context.now + pause;
            }
        }
    }

    /// The previews that a peer lacks, and the pause for the ids that it will then want, unless they are few.
    fn news_for(
        &self,
        link: LinkId,
        peer: &Neighbour,
        chain: &Chain,
    ) -> (Vec<Arc<Preview>>, Option<Duration>) {
        let servable = self.previews.servable(chain, self.announced);
        let lacked =
            servable.filter(|(id, known)| !known.told.contains(&link) && !peer.is_past(*id, chain));
        let previews = Vec::from_iter(lacked.map(|(_, known)| known.preview.clone()));
        let tip = &chain.tree()[self.announced];
        let has_tip_ids =
            self.previews.of(tip.hash()).is_some() || peer.is_past(self.announced, chain);
        let ids = previews
            .iter()
            .map(|preview| preview.outline.tx_count())
            .chain((!has_tip_ids).then(|| tip.tx_count()));
        let pause = STAGGER_PER_TX * ids.sum() / if peer.is_builder { BUILDERS_HASTE } else { 1 };
        (previews, Some(pause).filter(|pause| *pause >= Duration::from_millis(2)))
    }

    pub(super) fn handle_tip(
        &mut self,
        link: LinkId,
        header: SignedHeader,
        context: &mut Context<'_>,
    ) -> Result<(), Misbehaviour> {
        let Some(neighbour) = self.neighbours.get_mut(&link) else { return Ok(()) };
        if let Some(search) = &mut neighbour.search {
            search.newer = Some(header);
            return Ok(());
        }
        let is_new = context.chain.tree().find(&header.hash()).is_none();
        match context.chain.add_header(&header) {
            Ok(id) => {
                if neighbour.claim.replace(id) != Some(id)
                    && context.chain.tree().leads_to(id, context.chain.best_block())
                {
                    neighbour.stays_apart_from = Moment::NEVER;
                }
                if neighbour.repeats_itself(context.chain.tree()[id].height(), context.now) {
                    context.outbox.pause(link, context.now + Duration::from_secs(1));
                }
                if is_new {
                    self.wait.note_header(context.now);
                }
            }
            Err(BlockError::UnknownParent) => {
                let reached = HeaderId::GENESIS;
                neighbour.search = Some(HeaderSearch { target: header, reached, newer: None });
                if !neighbour.is_stranger() {
                    self.wait.note_header(context.now);
                }
                self.ask_for_headers(link, context);
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    pub(super) fn handle_headers(
        &mut self,
        link: LinkId,
        headers: &[SignedHeader],
        context: &mut Context<'_>,
    ) -> Result<(), Misbehaviour> {
        let Some(neighbour) = self.neighbours.get_mut(&link) else { return Ok(()) };
        let Some(mut search) = neighbour.search.take() else { return Ok(()) };
        let chain = &mut *context.chain;
        let before = chain.tree()[search.reached].height();
        for header in headers {
            if chain.tree().find(&header.hash()).is_none() {
                self.wait.note_header(context.now);
            }
            search.reached = chain.add_header(header)?;
        }
        if chain.tree().find(&search.target.parent()).is_some() {
            let mut tips = std::iter::once(search.target).chain(search.newer);
            return tips.try_for_each(|tip| self.handle_tip(link, tip, context));
        }
        if chain.tree()[search.reached].height() <= before {
            return Err(Misbehaviour("headers that lead nowhere"));
        }
        // Bodies can be fetched this far while the search goes on.
        neighbour.claim = Some(search.reached);
        neighbour.search = Some(search);
        self.ask_for_headers(link, context);
        Ok(())
    }

    fn ask_for_headers(&mut self, link: LinkId, context: &mut Context<'_>) {
        let Some(neighbour) = self.neighbours.get_mut(&link) else { return };
        let Some(search) = &neighbour.search else { return };
        let starts = [Some(search.reached), neighbour.claim];
        let locator = locator(context.chain, starts.into_iter().flatten());
        let request = BlockRequest::Headers { locator, target: search.target.hash() };
        context.outbox.send(link, BlockMessage::Request(request.clone()));
        neighbour.note_ask(request, None, context.now);
    }
}

/// `known`, then our best header and its ancestors in doubling steps.
fn locator(chain: &Chain, known: impl Iterator<Item = HeaderId>) -> Vec<BlockHash> {
    let (tree, best) = (chain.tree(), chain.best_header());
    let depths = (0..u32::BITS).map(|bits| (1 << bits) - 1);
    let heights = depths.map_while(|depth| tree[best].height().checked_sub(depth));
    let ids = known.chain(heights.map(|height| tree.ancestor(best, height)));
    ids.take(MAX_LOCATOR_HASHES).map(|id| tree[id].hash()).collect()
}

impl From<BlockError> for Misbehaviour {
    /// An honest node checks a header before it passes it on.
    fn from(error: BlockError) -> Self {
        Self(if error == BlockError::Forged { "forged block" } else { "invalid header" })
    }
}
