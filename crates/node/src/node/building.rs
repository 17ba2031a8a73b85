//! The orders' place in the node: clients' calls about blocks go to them, and they change the chain.

use crate::builders::followers;
use crate::building::{Context, Orders};
use crate::{BlockCall, CallId, Node, Reply};

impl Node {
    /// Whether this node can sign blocks.
    pub fn is_builder(&self) -> bool {
        self.orders.can_sign()
    }

    pub(super) fn handle_block_call(&mut self, id: CallId, call: BlockCall) {
        // A node that has started is unready only for a while, and the order waits.
        if let Some(why) = self.why_not_ready().filter(|_| !self.has_started()) {
            return self.reply(id, Reply::NotReady(why));
        }
        self.orders.push(id, call);
        self.follow();
    }

    /// Gives the orders an input.
    pub(super) fn drive_orders<T>(
        &mut self,
        input: impl FnOnce(&mut Orders, &mut Context<'_>) -> T,
    ) -> T {
        let (clock, is_ready) = (self.clock, self.is_ready());
        let followers = if self.orders.takes_turns() { followers(&self.situation()) } else { 0 };
        let Self { orders, pool, peers, chain, blocks, gossip, outputs, .. } = self;
        input(
            orders,
            &mut Context {
                clock,
                is_ready,
                followers,
                pool,
                peers,
                chain,
                blocks,
                gossip,
                outputs,
            },
        )
    }
}
