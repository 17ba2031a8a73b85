//! Who is on each gossip link.

use ferro_wire::gossip::Salt;
use ferro_wire::gossip::feed::Reliance;

use super::stats::PeerStats;
use crate::{Direction, Peer};

/// A bit for each neighbour.
///
/// A set can outlive a member, and then names whoever has its bit next. That costs the newcomer at most a round
/// trip, and the pool sync of a new link makes up for any offer that it missed.
pub(super) type NeighbourSet = u128;

/// One peer on a gossip link.
pub(super) struct Neighbour {
    pub(super) peer: Peer,
    pub(super) bit: NeighbourSet,
    /// The salt of the ids that we offer.
    pub(super) our_salt: Salt,
    /// The salt of the ids that it offers, once it has said.
    pub(super) their_salt: Option<Salt>,
    pub(super) floor_sat_per_kvb: u64,
    /// Its feed brings what pays this or more, so that is not offered to it.
    pub(super) offered_below_sat_per_kvb: u64,
    /// Whether it is a relay with that feature, and so has a use for hearing what is left to the feeds.
    pub(super) knows_feeds: bool,
    /// How far we have said that we rely on its offers, if it is a builder that can be told.
    pub(super) our_reliance: Option<Reliance>,
    pub(super) their_reliance: Reliance,
    pub(super) stats: PeerStats,
    /// What we have lately offered it, less what it has fetched. That much is free for it to fetch.
    pub(super) credit_bytes: u64,
}

impl Neighbour {
    pub(super) fn new(peer: Peer, bit: NeighbourSet, our_salt: Salt) -> Self {
        let (their_salt, floor_sat_per_kvb, stats, credit_bytes) = Default::default();
        Self {
            peer,
            bit,
            our_salt,
            their_salt,
            floor_sat_per_kvb,
            offered_below_sat_per_kvb: u64::MAX,
            knows_feeds: false,
            our_reliance: None,
            their_reliance: Reliance::Partly,
            stats,
            credit_bytes,
        }
    }

    /// Whether it is a relay with a feed, at least for what pays enough.
    pub(super) fn is_fed(&self) -> bool {
        !self.peer.is_builder && self.offered_below_sat_per_kvb != u64::MAX
    }

    /// Whether anyone could have opened this link: we did not choose it, and it is no builder.
    pub(super) fn is_stranger(&self) -> bool {
        self.peer.direction == Direction::Inbound && !self.peer.is_builder
    }

    /// The salt of its offers.
    pub(super) fn salt(&self) -> Salt {
        self.their_salt.expect("a link is opened before anything else is said on it")
    }
}
