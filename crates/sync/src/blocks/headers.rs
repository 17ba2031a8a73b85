//! Announcing our tip, and placing the tips of peers in the tree.

use std::time::Duration;

use ferro_chain::{BlockError, BlockHash, Chain, HeaderId, SignedHeader};
use ferro_relay::Direction;
use ferro_wire::blocks::{BlockMessage, BlockRequest, MAX_LOCATOR_HASHES};
use ferro_wire::{LinkId, Moment};

use super::neighbour::HeaderSearch;
use super::{Blocks, Context, Misbehaviour};

/// The pause between telling one peer and the next, for each transaction in the block: about half
/// the time that its short id takes at 100 Mbit/s. If all were told at once they would all finish
/// last. This way the first ones finish early, and serve the others.
const STAGGER_PER_TX: Duration = Duration::from_nanos(250);

impl Blocks {
    /// Makes `block` the tip that peers are told about. The node must have it and all before it.
    pub fn announce(&mut self, block: HeaderId, context: &mut Context<'_>) {
        let pruned_height = context.chain.pruned_height();
        // Pruning follows every block, and matters only to a peer that still lacks what has gone.
        let is_cut_short = std::mem::replace(&mut self.pruned_height, pruned_height)
            != pruned_height
            && self.neighbours.values().any(|it| it.is_below(pruned_height, context.chain));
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

    fn tell_all(&mut self, context: &mut Context<'_>) {
        self.neighbours.values_mut().for_each(|neighbour| neighbour.needs_our_tip = true);
        self.announce_at = context.now;
        self.advance(context);
    }

    pub(super) fn send_tip(&self, link: LinkId, context: &mut Context<'_>) {
        let header = Box::new(context.chain.tree()[self.announced].header().clone());
        let (pruned_height, is_caught_up) = (context.chain.pruned_height(), self.is_caught_up);
        context.outbox.send(link, BlockMessage::Tip { header, pruned_height, is_caught_up });
    }

    /// Tells the peers whose turn has come: outbound ones first.
    pub(super) fn send_announcements(&mut self, context: &mut Context<'_>) {
        while self.announce_at <= context.now {
            let untold = self.neighbours.iter_mut().filter(|(_, peer)| peer.needs_our_tip);
            let next = untold.min_by_key(|(_, peer)| peer.direction == Direction::Inbound);
            let Some((&link, neighbour)) = next else {
                self.announce_at = Moment::NEVER;
                return;
            };
            neighbour.needs_our_tip = false;
            let pause = STAGGER_PER_TX * context.chain.tree()[self.announced].tx_count();
            if pause >= Duration::from_millis(2) && !neighbour.has(self.announced, context.chain) {
                self.announce_at = context.now + pause;
            }
            self.send_tip(link, context);
        }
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
