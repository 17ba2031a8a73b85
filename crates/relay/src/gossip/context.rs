//! What every part of gossip can see.

use std::collections::BTreeMap;

use ferro_chain::ChainView;
use ferro_pool::Pool;
use ferro_wire::{Clock, LinkId};

use super::feed::Roots;
use super::inventory::Inventory;
use super::neighbour::Neighbour;
use super::sketching::Sketcher;
use super::stats::GossipStats;
use crate::Outbox;
use crate::forks::Forks;
use crate::intake::Intake;

/// The rest of the node, as gossip sees it for the length of one call.
pub struct Context<'a> {
    /// The time.
    pub clock: Clock,
    /// The pool, which gossip reads.
    pub pool: &'a mut Pool,
    /// The chain under the pool.
    pub view: &'a dyn ChainView,
    /// Where packages go to be judged.
    pub intake: &'a mut Intake,
    /// What is known of rival branches.
    pub forks: &'a Forks,
    /// Whether the node has caught up with the chain. Until then it fetches nothing.
    pub is_ready: bool,
    /// Whether the node has lately begun to fetch or validate a better block.
    pub is_connecting: bool,
    /// Whether delivery is failing, or could not take a neighbour's package straight to a builder.
    pub is_unanswered: bool,
    /// What the feed needs.
    pub roots: Roots<'a>,
    /// Where messages go.
    pub outbox: &'a mut Outbox,
}

/// What the parts have in common: who the neighbours are, and who has which transaction.
pub(super) struct Common {
    pub(super) neighbours: BTreeMap<LinkId, Neighbour>,
    pub(super) inventory: Inventory,
    pub(super) sketcher: Sketcher,
    pub(super) stats: GossipStats,
}
