//! Builders that publish no address never link to each other. They learn each other's tips from the relays
//! that they name, which is what a network needs where no node is ready.

use ferro_relay::blocks::Standing;
use ferro_relay::peers::Trust;
use ferro_wire::NodeId;
use ferro_wire::blocks::Roll;

use crate::Node;

impl Node {
    /// Whether a named peer has seen the tip of this builder, and we have as much.
    pub(super) fn is_heard_of(&self, builder: NodeId) -> bool {
        self.blocks.rolls().any(|(link, roll)| {
            roll.height <= self.best_height()
                && roll.builders.contains(&builder)
                && self
                    .peers
                    .info(link)
                    .is_some_and(|it| self.peers.trust(&it.peer) == Trust::Named)
        })
    }

    /// Until a node can vouch for a tip, it tells such builders whose tips it has seen.
    pub(super) fn review_hearsay(&mut self) {
        if self.vouches() {
            return;
        }
        let mut words = self.fresh_words();
        if words.iter().any(|it| it.trust == Trust::Named && it.says(Standing::Had)) {
            self.readiness.is_presuming = false;
        }
        if !self.peers.membership().network.published.is_empty() {
            return;
        }
        words.retain(|it| it.is_builder && it.standing == Standing::Had);
        let builders = words.iter().map(|it| it.id).collect();
        let roll = Roll { builders, height: self.best_height() };
        for peer in self.peers.iter().map(|it| it.peer) {
            if peer.is_builder {
                self.blocks.send_roll(peer.link, &roll, &mut self.outbox);
            }
        }
    }
}
