//! What other nodes have said about the chain: builders in their heartbeats, and gossip peers on their links.

use ferro_chain::HeaderId;
use ferro_relay::heartbeats::{self, Round};
use ferro_relay::peers::Trust;
use ferro_wire::courier::BuildersTip;
use ferro_wire::{Moment, NodeId};

use super::Context;
use crate::blocks::{Shown, TipRelation};

/// What one of them has said.
pub(super) struct PeerTip {
    pub(super) id: NodeId,
    pub(super) trust: Trust,
    pub(super) is_builder: bool,
    /// Its tip, if that is in our tree.
    pub(super) tip: Option<HeaderId>,
    pub(super) relation: TipRelation,
    pub(super) is_ready: bool,
    /// Whether it has pruned nothing.
    pub(super) is_whole: bool,
}

impl PeerTip {
    pub(super) fn counts(&self) -> bool {
        self.trust > Trust::Stranger
    }

    pub(super) fn is_ahead(&self) -> bool {
        self.relation == TipRelation::Ahead
    }

    pub(super) fn says(&self, relation: TipRelation) -> bool {
        self.is_ready && self.relation == relation && self.counts()
    }
}

impl<'a> Context<'a> {
    /// The last heartbeat of each other builder that has lately been heard, and was ready.
    pub fn fresh_beats(
        &self,
    ) -> impl Iterator<Item = &'a heartbeats::ReceivedBeat> + Clone + use<'a> {
        let now = self.clock.now;
        self.listener
            .histories()
            .filter_map(move |history| history.last_ready().filter(|beat| beat.is_fresh(now)))
    }

    /// The last moment at which a block's builder was heard to have nothing as high. The block is newer than that.
    pub fn last_lacked_at(&self, block: HeaderId) -> Option<Moment> {
        let block = &self.chain.tree()[block];
        let history = self.listener.history_of(block.header().builder())?;
        history.last_at_most(block.height().checked_sub(1)?).map(|(_, at)| at)
    }

    pub(super) fn other_builders(&self) -> usize {
        self.chain.params().builders.len() - usize::from(self.is_builder)
    }

    pub(super) fn best_height(&self) -> u32 {
        self.chain.tree()[self.chain.best_block()].height()
    }

    /// One for each node.
    pub(super) fn all_tips(&self) -> Vec<PeerTip> {
        let mut tips: Vec<_> = self.peer_tips().collect();
        for peer in self.builder_tips() {
            match tips.iter_mut().find(|known| known.id == peer.id) {
                Some(same) if same.relation == TipRelation::Unknown => *same = peer,
                Some(_) => {}
                None => tips.push(peer),
            }
        }
        tips
    }

    /// What each gossip peer has said.
    pub(super) fn peer_tips(&self) -> impl Iterator<Item = PeerTip> {
        self.blocks.shown(self.chain).filter_map(|shown| {
            let Shown { link, tip, relation, is_ready, pruned_height } = shown;
            let is_whole = pruned_height == 0;
            let peer = &self.peers.info(link)?.peer;
            let (id, trust, is_builder) = (peer.id, self.peers.trust(peer), peer.is_builder);
            Some(PeerTip { id, trust, is_builder, tip, relation, is_ready, is_whole })
        })
    }

    /// What the builders that are ready have lately said.
    pub(super) fn builder_tips(&self) -> impl Iterator<Item = PeerTip> {
        self.builder_tips_since(Round::default()).filter(|peer| peer.is_ready)
    }

    /// What builders have lately said, ready or not, in answer to this question or a later one.
    pub(super) fn builder_tips_since(&self, round: Round) -> impl Iterator<Item = PeerTip> {
        let builders = self.listener.histories().zip(self.chain.params().builders.iter());
        builders.filter_map(move |(history, key)| {
            let last = history
                .last()
                .filter(|beat| beat.round >= round && beat.is_fresh(self.clock.now))?;
            let tip = &last.status.tip;
            let is_had = tip.height <= self.best_height() || self.is_ruled_out(tip);
            Some(PeerTip {
                id: NodeId(*key),
                trust: Trust::Named,
                is_builder: true,
                tip: self.chain.tree().find(&tip.hash),
                relation: if is_had { TipRelation::Had } else { TipRelation::Ahead },
                is_ready: last.status.is_ready,
                is_whole: true,
            })
        })
    }

    pub(super) fn is_ruled_out(&self, tip: &BuildersTip) -> bool {
        self.chain.tree().find(&tip.hash).is_some_and(|id| self.chain.tree()[id].is_invalid())
    }
}
