//! A node whose disk has lost the only copy of a block in its chain.
//!
//! Nobody else can ever follow that branch, and a builder would go on adding to it. So the node gives up its
//! chain, and fetches the one that the others have. A lost block that they have built on costs nothing.

use std::time::Duration;

use ferro_chain::HeaderId;
use ferro_relay::Moment;
use ferro_relay::peers::Trust;

use crate::{Node, Output};

/// How long a peer that has the block gets to show it.
const PATIENCE: Duration = Duration::from_secs(3);
/// Lost blocks that are looked at. Peers ask for the lowest that they lack, so that one is found first.
const MOST_LOST: usize = 64;

impl Node {
    /// Stops the node if it has been marooned for long enough, and says when to look again.
    pub(crate) fn review_marooning(&mut self) -> Moment {
        let now = self.clock.now;
        let is_marooned =
            self.chain.lost_bodies(MOST_LOST).into_iter().any(|it| self.is_only_ours(it));
        self.marooned_since =
            if is_marooned { self.marooned_since.min(now) } else { Moment::NEVER };
        if now >= self.marooned_since + PATIENCE {
            self.marooned_since = Moment::NEVER;
            let why = "the only copy of a block is lost, so no peer can follow this chain";
            self.outputs.push_back(Output::Stop(self.chain.give_up(why)));
        }
        if is_marooned { now + PATIENCE / 10 } else { Moment::NEVER }
    }

    /// Whether a peer whose word counts is ready without this block, and no builder or such peer may have it.
    fn is_only_ours(&self, block: HeaderId) -> bool {
        let tree = self.chain.tree();
        let may_have = |tip: Option<HeaderId>| tip.is_none_or(|tip| tree.leads_to(block, tip));
        let counts = |link| {
            self.peers.info(link).is_some_and(|it| self.peers.trust(&it.peer) > Trust::Stranger)
        };
        let peers = || self.blocks.shown(&self.chain).filter(|it| counts(it.link));
        let mut builders = self.readiness.builders_tips.values().flatten();
        peers().any(|it| it.is_ready)
            && !peers().any(|it| may_have(it.tip))
            && !builders.any(|it| may_have(tree.find(&it.hash)))
    }
}
