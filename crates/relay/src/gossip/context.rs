//! What every part of gossip can see.

use std::collections::BTreeMap;

use ferro_chain::{BuilderKey, ChainParams, ChainView};
use ferro_pool::Pool;
use ferro_wire::courier::ParcelId;
use ferro_wire::{Clock, LinkId};

use super::effort::Effort;
use super::inventory::Inventory;
use super::neighbour::Neighbour;
use super::sketching::Sketcher;
use super::stats::GossipStats;
use crate::forks::Forks;
use crate::intake::Intake;
use crate::{Outbox, Strain};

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
    /// What this node is short of, if it is a builder.
    pub strain: Strain,
    /// Whether most builders have said that they hold a parcel.
    pub is_delivered: &'a dyn Fn(ParcelId) -> bool,
    /// What the feed needs.
    pub roots: Roots<'a>,
    /// Where messages go.
    pub outbox: &'a mut Outbox,
}

/// What a node needs to take part in feeds.
#[derive(Clone, Copy)]
pub struct Roots<'a> {
    /// The builders, whose stamps show that a feed is alive.
    pub params: &'a ChainParams,
    /// This node's key, if it is one.
    pub key: Option<&'a BuilderKey>,
    /// Whether it has lost its usual way to them: its courier's links, or without a courier its carriers' receipts.
    pub is_cut_off: bool,
    /// Whether it has no courier among several builders, so that only gossip can show a builder that it hears the others.
    pub needs_fellows: bool,
    /// Whether most of them have lately failed to answer for a parcel in time.
    pub lacks_receipts: bool,
}

/// What the parts have in common: who the neighbours are, and who has which transaction.
pub(super) struct Common {
    pub(super) neighbours: BTreeMap<LinkId, Neighbour>,
    pub(super) inventory: Inventory,
    pub(super) sketcher: Sketcher,
    pub(super) effort: Effort,
    pub(super) stats: GossipStats,
}
