//! What every part of gossip can see.

use ferro_chain::ChainView;
use ferro_pool::Pool;
use ferro_wire::Clock;
use ferro_wire::gossip::GossipMessage;

use super::inventory::Inventory;
use super::listing::Listing;
use super::neighbour::Neighbours;
use super::sketching::Sketcher;
use super::slots::PeerSlot;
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
    /// Whether the node has been fetching or validating blocks for too long.
    pub is_tip_late: bool,
    /// Where messages go.
    pub outbox: &'a mut Outbox,
}

/// What the parts have in common: who the neighbours are, and who has which transaction.
pub(super) struct Common {
    pub(super) neighbours: Neighbours,
    pub(super) inventory: Inventory,
    pub(super) sketcher: Sketcher,
    /// As of the last tick, the pool is taking in more than links can carry.
    pub(super) is_flood: bool,
    pub(super) stats: GossipStats,
}

impl Common {
    /// A rank says a little of where a payment began, so only a flood's offers show theirs.
    pub(super) fn shown(&self, mut listing: Listing) -> Listing {
        listing.rank.take_if(|_| !self.is_flood);
        listing
    }

    pub(super) fn send(&self, slot: PeerSlot, message: GossipMessage, outbox: &mut Outbox) {
        outbox.send(self.neighbours[slot].link, message);
    }
}
