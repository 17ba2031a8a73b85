//! What other nodes have said about the chain, on gossip links and on the courier's.

use ferro_chain::HeaderId;
use ferro_relay::blocks::{Shown, Standing};
use ferro_relay::peers::Trust;
use ferro_wire::courier::BuildersTip;
use ferro_wire::{Moment, NodeId};

use super::Doubt;
use crate::Node;

/// What one of them has said.
pub(super) struct Word {
    pub(super) id: NodeId,
    pub(super) trust: Trust,
    pub(super) is_builder: bool,
    /// Its tip, if that is in our tree.
    pub(super) tip: Option<HeaderId>,
    pub(super) standing: Standing,
    pub(super) is_ready: bool,
    /// Whether it has pruned nothing.
    pub(super) is_whole: bool,
}

impl Word {
    pub(super) fn counts(&self) -> bool {
        self.trust > Trust::Stranger
    }

    pub(super) fn is_ahead(&self) -> bool {
        self.standing == Standing::Ahead
    }

    pub(super) fn says(&self, standing: Standing) -> bool {
        self.is_ready && self.standing == standing && self.counts()
    }
}

impl Node {
    /// One word for each node.
    pub(super) fn words(&self) -> Vec<Word> {
        let mut words: Vec<_> = self.peers_words(None).collect();
        for word in self.builders_words() {
            match words.iter_mut().find(|it| it.id == word.id) {
                Some(same) if same.standing == Standing::Unknown => *same = word,
                Some(_) => {}
                None => words.push(word),
            }
        }
        words
    }

    /// The same, without what a node that has just woken heard before its pause.
    pub(super) fn fresh_words(&self) -> Vec<Word> {
        match self.readiness.doubt {
            Some(Doubt::Woken(at)) => self.peers_words(Some(at)).collect(),
            _ => self.words(),
        }
    }

    /// What each gossip peer has said. After a pause, only what it has stood by since.
    pub(super) fn peers_words(&self, since: Option<Moment>) -> impl Iterator<Item = Word> {
        self.blocks.shown(&self.chain).filter_map(move |shown| {
            let Shown { link, tip, standing, is_ready, is_whole } = shown;
            let peer = &self.peers.info(link)?.peer;
            let is_fresh = since.is_none_or(|at| self.peers.has_answered_since(link, at));
            let standing = if is_fresh { standing } else { Standing::Unknown };
            let (id, trust, is_builder) = (peer.id, self.peers.trust(peer), peer.is_builder);
            Some(Word { id, trust, is_builder, tip, standing, is_ready, is_whole })
        })
    }

    /// What builders have said on the courier's links, which reach them even from an island.
    pub(super) fn builders_words(&self) -> impl Iterator<Item = Word> {
        let tree = self.chain.tree();
        self.readiness.builders_tips.iter().filter_map(|(link, tip)| {
            let BuildersTip { hash, height } = (*tip)?;
            let tip = tree.find(&hash);
            let is_had =
                height <= self.best_height() || tip.is_some_and(|it| tree[it].is_invalid());
            Some(Word {
                id: self.peers.info(*link)?.peer.id,
                trust: Trust::Named,
                is_builder: true,
                tip,
                standing: if is_had { Standing::Had } else { Standing::Ahead },
                is_ready: true,
                is_whole: true,
            })
        })
    }
}
