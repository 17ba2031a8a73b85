//! Reading the branch of a peer that stays apart, when it is too long to be stored as a rival.
//!
//! Its blocks are fetched one at a time, oldest first, and dropped once their transactions have been judged.
//! A stranger's branch is read like that however short it is.

use std::sync::Arc;

use ferro_chain::{Block, BlockReader, Chain, HeaderId};
use ferro_relay::forks::FarPeer;
use ferro_wire::{LinkId, Moment};

use super::Blocks;
use super::neighbour::Neighbour;

/// The branches whose place is remembered. A builder can sign any number, and each is looked at after every message.
const MAX_BRANCHES: usize = 32;

#[derive(Default)]
pub(super) struct FarReading {
    /// The last block that has been read of each branch, so that no peer can have one read twice.
    pub(super) read: Vec<HeaderId>,
    /// The block whose turn it is.
    next: Option<HeaderId>,
    body: Option<BlockReader>,
}

impl FarReading {
    pub(super) fn lacking(&self) -> Option<HeaderId> {
        self.next.filter(|_| self.body.is_none())
    }

    pub(super) fn take(&mut self, block: Arc<Block>) {
        self.body = Some(BlockReader::of(block));
    }

    /// The first block on the way to a peer's tip that we have not seen, and that it has not pruned. One that is ruled
    /// out counts even if it is stored, since the pool loses its transactions at a restart.
    fn first_unread(&self, tip: HeaderId, peer: &Neighbour, chain: &Chain) -> Option<HeaderId> {
        let tree = chain.tree();
        let seen = tree.last_ancestor(tip, |id| {
            tree[id].is_complete() && !tree[id].is_invalid()
                || tree[id].height() <= peer.pruned_height
                || self.read.iter().any(|last| tree.leads_to(id, *last))
        });
        (seen != tip).then(|| tree.ancestor(tip, tree[seen].height() + 1))
    }
}

impl Blocks {
    /// The peers that stay apart, and are too far to be [`rivals`](Self::rivals).
    pub fn far_peers(&self, chain: &Chain, now: Moment) -> Vec<FarPeer> {
        let peers = self.neighbours.iter().filter(|_| chain.is_settled());
        let far = peers.filter_map(|(link, peer)| {
            let tip = peer.far_block(chain, now)?;
            let has_unread = self.far.first_unread(tip, peer, chain).is_some();
            let is_heeded = !peer.is_stranger()
                || chain.tree()[tip].is_invalid()
                || self.far_body().is_some_and(|(id, _)| peer.is_past(id, chain));
            Some(FarPeer { link: *link, tip, has_unread, is_heeded })
        });
        far.collect()
    }

    /// The block of theirs that waits to be read.
    pub fn far_body(&self) -> Option<(HeaderId, &BlockReader)> {
        self.far.next.zip(self.far.body.as_ref())
    }

    /// Drops that block, and goes on to the next.
    pub fn finish_far_body(&mut self, chain: &Chain, now: Moment) {
        if let Some(id) = self.far.body.take().and(self.far.next.take()) {
            self.far.read.retain(|last| !chain.tree().leads_to(*last, id));
            self.far.read.push(id);
            self.far.read.drain(..self.far.read.len().saturating_sub(MAX_BRANCHES));
            self.wake_at = self.wake_at.min(now);
        }
    }

    /// The peers that we dialled, and that stay on a branch which we have ruled out. To them we are a stranger, whose
    /// tip is not believed, so they ask for our pool at their own height.
    pub fn ruled_out(&self, chain: &Chain, now: Moment) -> Vec<LinkId> {
        let peers = self.neighbours.iter().filter(|(_, peer)| peer.is_ruled_out(chain, now));
        peers.map(|(link, _)| *link).collect()
    }

    /// A peer that fails to serve, or whose branch has no end, waits for the others. Strangers come last, and
    /// count only for what no other peer has, which may be on its way to be stored.
    pub(super) fn choose_far_block(&mut self, chain: &Chain, now: Moment) {
        if self.far.body.is_some() {
            return;
        }
        let unread = self.neighbours.values().filter_map(|peer| {
            let tip = peer.far_block(chain, now)?;
            let id = self.far.first_unread(tip, peer, chain)?;
            let mut chosen = self.neighbours.values().filter(|neighbour| !neighbour.is_stranger());
            let left = chain.tree()[tip].height() - chain.tree()[id].height();
            let is_spare = peer.is_stranger() && chosen.any(|neighbour| neighbour.has(id, chain));
            (!is_spare).then_some((peer.is_stranger(), peer.strikes, left, id))
        });
        self.far.next = unread.min().map(|(.., id)| id);
        self.far.body = self.far.next.and_then(|id| chain.reader(id));
    }
}
