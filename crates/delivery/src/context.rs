//! What delivery borrows from the node.

use ferro_chain::ChainView;
use ferro_pool::Pool;
use ferro_relay::Outbox;
use ferro_relay::intake::Intake;
use ferro_wire::{LinkId, Moment};

/// The rest of the node, for the length of one call.
pub struct Context<'a> {
    /// The time.
    pub now: Moment,
    /// What judges the parcels, and keeps each sender's account.
    pub intake: &'a mut Intake,
    /// The pool.
    pub pool: &'a Pool,
    /// The chain under the pool.
    pub view: &'a dyn ChainView,
    /// Whether the node has caught up with the chain.
    pub is_ready: bool,
    /// The gossip links that lead to a builder, best first.
    pub routes: &'a [LinkId],
    /// Where messages go.
    pub outbox: &'a mut Outbox,
}
